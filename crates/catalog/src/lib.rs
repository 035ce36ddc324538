//! The catalog: a replicated table of entries that is only ever inserted into.
//!
//! An entry creates, changes or drops one table, and its key is its hash, so equal concurrent
//! statements are one entry. A view is a table with a query and without rows.
//!
//! An entry refers to a table by id. `names` decides which table has a name that concurrent
//! statements claim, `alteration` merges the changes of one table, and `table` applies them.
//!
//! `TRUNCATE` starts another of a table's `generations`. It and `DROP` move the current one to the `recycle_bin`.
//!
//! The crate performs no I/O. A statement asks a [`Catalog`] for the mutation of its DDL. Storage keeps
//! the committed entries as [`CatalogRecord`]s, and replays those of a cut into the catalog of that cut.

mod access;
mod alteration;
mod built_indexes;
mod checkpoints;
mod commit_preparation;
mod conflicts;
mod copy_sources;
mod definition;
mod dump;
mod entry;
mod equal_columns;
mod former_identity;
mod former_names;
mod generations;
mod mutations;
mod names;
mod overridden_changes;
mod recycle_bin;
mod renames;
mod replay;
mod resolution;
mod retention;
mod role_attributes;
mod schemas;
mod staging;
mod table;
mod table_changes;
mod table_copies;
mod uncommitted;
mod view;
mod void_ddl;

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use rumordb_types::provenance::Position;
use rumordb_types::{ColumnId, CommitId, Cut, Mutation, TableId, VersionVector};

use self::entry::Entry;
use self::names::{NameClaims, NameVersions};

pub use access::{
    AccessChange, AccessControl, ChangeId, DatabasePrivilege, DefaultPrivilege, DefaultScope,
    PasswordVerifier, Permission, Privilege, RoleId, SchemaPrivilege,
};
pub use alteration::{Alteration, ColumnDrop, TableAlterations};
pub use copy_sources::{ChangedIds, CopySource};
pub use definition::{
    ColumnSpecification, IndexDefinition, TableDefinition, ViewQuery, build_internal_schema,
    validate_schema,
};
pub use dump::{
    CatalogDump, DefaultGrantDump, GrantDump, RelationDump, RetentionDump, RoleDump, SchemaDump,
    TableDump,
};
pub use entry::{CatalogRecord, build_entry_mutation, build_entry_schema, parse_entry_row};
pub use former_identity::{FormerIdentity, Listing};
pub use generations::build_sweep;
pub use mutations::NewRelation;
pub use names::{PUBLIC_SCHEMA, RelationName};
pub use recycle_bin::{Purge, Removal, RetiredGeneration, build_generation_purge};
pub use renames::TableRename;
pub use retention::{RetentionPeriod, RetentionPolicy, list_tables_with_new_policy};
pub use role_attributes::{AttributeChange, RoleAttribute, RoleAttributes};
pub use schemas::{STORE_SCHEMA, SchemaId, TEMPORARY_SCHEMA_PREFIX};
pub use staging::{
    StagedChunk, StagedTable, build_staging_declaration, extend_read_cuts, list_adopted_generations,
};
pub use table::{CatalogTable, is_placeholder};
pub use table_changes::TableChanges;
pub use uncommitted::bind_ddl_to_statement;
pub use view::{CatalogView, FUNCTION_NAME_SUFFIX, FUNCTION_TEXT_PREFIX, RelationKind, ViewSource};

/// The table that DDL writes to.
pub const CATALOG_TABLE_ID: TableId = TableId(1);

/// The table of the conflicts that outlast the operations which have caused them.
pub const ARCHIVE_TABLE_ID: TableId = TableId(5);

/// The write of a DDL statement, and the cut that its commit must depend on.
pub type CatalogChange = (Mutation, Cut);

/// The tables and views at one cut. Except in the maps of generations, an id is that of generation 0.
///
/// All collections are persistent, so a version shares what is unchanged with the previous one.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    tables: OrdMap<String, Arc<CatalogTable>>,
    resolution: resolution::Resolution,
    checkpoints: checkpoints::Checkpoints,
    /// All schemas but `public`.
    schemas: OrdMap<String, SchemaId>,
    /// For each schema name: its generation, and whether that is dropped.
    schema_versions: OrdMap<String, (u64, bool)>,
    /// All tables and views, dropped ones included.
    creations: OrdMap<TableId, Arc<Creation>>,
    /// The keys of `creations` that are not in `drops`.
    existing_ids: OrdSet<TableId>,
    names: NameClaims<TableId>,
    former_names: former_names::FormerNames,
    commit_start: former_names::CommitStart,
    /// By privilege id and full name, the columns that a table had when it took that name from another.
    takeover_columns: OrdMap<TableId, OrdMap<String, former_identity::NamedColumns>>,
    /// By the privilege id of a restored table.
    former_identities: OrdMap<TableId, Arc<FormerIdentity>>,
    alterations: OrdMap<TableId, Arc<TableAlterations>>,
    /// The dropping commits and their dependencies.
    drops: OrdMap<TableId, Cut>,
    /// The generations that have ended, each with the commits whose rows are discarded.
    ended_generations: OrdMap<TableId, VersionVector>,
    retired_generations: OrdMap<TableId, Arc<RetiredGeneration>>,
    /// The purged generations, each with its first purge. `last_purge` shares that among those of one commit.
    purged_generations: OrdMap<TableId, Arc<Purge>>,
    last_purge: Option<Arc<Purge>>,
    /// The generations that a sweep has named, each with its entry of `ended_generations` without sweeps.
    swept_generations: OrdMap<TableId, VersionVector>,
    /// The `staging` generations that are not adopted, each with the commit that has declared it.
    staged_generations: OrdMap<TableId, CommitId>,
    /// All generations that were ever staged.
    stagings: OrdMap<TableId, Arc<staging::Staging>>,
    /// The committed copies, by the generations and by the relations that they have replaced.
    copied_generations: OrdMap<TableId, Arc<(CommitId, CopySource)>>,
    copied_relations: OrdMap<TableId, Arc<(CommitId, CopySource)>>,
    /// For each table, the statements that a concurrent copy would undo, and that no drop has seen.
    undoable_changes: OrdMap<TableId, imbl::Vector<(CommitId, Arc<Entry>)>>,
    /// The last commit of each origin that has a sweep.
    pub sweep_commits: VersionVector,
    /// The id of generation 0, for each later generation.
    original_ids: OrdMap<TableId, TableId>,
    /// For each privilege id that views have inherited, the last of them.
    privilege_heirs: OrdMap<TableId, TableId>,
    /// The last commit with an [`Entry::DropTable`], which only earlier releases write.
    last_legacy_drop: Option<CommitId>,
    /// The views that such commits have created. They keep an inherited privilege id beside later
    /// heirs, because stored grants and views name them by it.
    legacy_heirs: OrdSet<TableId>,
    unseen_changes: overridden_changes::UnseenChanges,
    name_versions: NameVersions,
    version: VersionVector,
    /// `version` with the commits of provisional records.
    commits: VersionVector,
    /// The positions of the records in the order of replay.
    positions: OrdSet<Position>,
    /// For each index name: its version, and its table and definition unless it is dropped.
    indexes: OrdMap<String, (u64, Option<(TableId, IndexDefinition)>)>,
    /// The names of all indexes that each table has had.
    index_names: OrdMap<TableId, OrdSet<String>>,
    built_index_names: OrdSet<String>,
    retention_policies: OrdMap<TableId, retention::PolicyChanges>,
    access: Arc<AccessControl>,
    /// The commits that changed `access` or a schema, and their dependencies.
    access_cut: Cut,
    history_byte_count: usize,
    /// The number of sealed origins.
    seal_count: u64,
}

/// The commit of an entry. The default is that of an uncommitted one.
#[derive(Default)]
struct EntryCommit {
    id: Option<CommitId>,
    /// The commits whose rows it has seen.
    seen: VersionVector,
    /// Itself and its valid dependencies.
    cut: Cut,
}

/// The first `CREATE` of a table or a view.
#[derive(Debug)]
struct Creation {
    entry: Arc<Entry>,
    /// Its commit and the dependencies of that.
    cut: Cut,
    /// For an [`Entry::CreateView`], the privilege id that each of its dependencies then named.
    named_sources: BTreeMap<String, TableId>,
}

impl Catalog {
    /// Returns the table with the full name `name`, unless it is a view.
    pub fn find_table(&self, name: &str) -> Option<&Arc<CatalogTable>> {
        self.find_relation(name).filter(|table| table.view.is_none())
    }

    /// Returns the table, the view or the retired generation with the full name `name`.
    pub fn find_relation(&self, name: &str) -> Option<&Arc<CatalogTable>> {
        self.find_retired_relation(name)
            .map(|retired| retired.get_relation())
            .or(self.tables.get(name))
    }

    /// Returns the table or the view called `name` in `schema`.
    pub fn find_relation_in(&self, schema: &str, name: &str) -> Option<&Arc<CatalogTable>> {
        let relation = self.find_relation(&RelationName::new(schema, name).to_string());
        relation.filter(|relation| relation.sql_name.schema == schema)
    }

    /// Iterates over the tables and views in name order.
    pub fn list_tables(&self) -> impl Iterator<Item = &Arc<CatalogTable>> {
        self.tables.values()
    }

    /// Returns the table of the index called `name`.
    pub fn find_indexed_table(&self, name: &str) -> Option<&Arc<CatalogTable>> {
        self.list_tables().find(|table| table.indexes.iter().any(|index| index.name == name))
    }

    /// Returns the encoded size of all entries but those of `DROP`, `TRUNCATE` and privileges, replaced ones included.
    pub fn get_history_byte_count(&self) -> usize {
        self.history_byte_count
    }

    /// Returns the roles and their permissions.
    pub fn get_access_control(&self) -> &AccessControl {
        &self.access
    }

    /// Returns the write of an entry without effect, after which the catalog is no longer empty.
    pub fn build_bootstrap_mutation() -> Mutation {
        Entry::Annotation { table: CATALOG_TABLE_ID, metadata: Default::default() }.build_mutation()
    }

    /// Returns the last commit of each origin that has an entry here. The catalog has the entries
    /// of all earlier commits too.
    pub fn get_version(&self) -> &VersionVector {
        &self.version
    }

    /// Returns whether `cut` holds all committed entries.
    pub fn is_within_cut(&self, cut: &VersionVector) -> bool {
        cut.covers(&self.commits)
    }

    /// Returns whether `record` is one of those that were replayed.
    pub fn contains_record(&self, record: &CatalogRecord) -> bool {
        self.positions.contains(&record.provenance.get_position())
    }

    /// Returns the part of the version that determines what `names` refer to, and who may read them.
    pub fn get_name_version(&self, names: &[String]) -> VersionVector {
        self.name_versions.get_version(names)
    }

    /// Returns the commits that a `DROP` or `TRUNCATE` of the generation `table` has seen, or None
    /// if it has not ended or is in the recycle bin. Rows of any other commit are conflicts.
    pub fn find_drop(&self, table: TableId) -> Option<&VersionVector> {
        self.ended_generations.get(&table).filter(|_| self.find_retired_generation(table).is_none())
    }

    /// Returns the columns that were added to the table with the generation `table`, in the order of its definition.
    pub fn list_added_columns(&self, table: TableId) -> Vec<ColumnId> {
        let alterations = self.alterations.get(self.original_ids.get(&table).unwrap_or(&table));
        alterations.iter().flat_map(|all| &all.added_columns).map(|(id, _)| *id).collect()
    }

    /// Returns the alterations of the table with the generation `table`, if they rename or drop anything.
    pub fn find_alterations(&self, table: TableId) -> Option<&TableAlterations> {
        let original_id = self.original_ids.get(&table).unwrap_or(&table);
        let alterations = self.alterations.get(original_id).map(Arc::as_ref);
        alterations.filter(|all| !all.changes.is_empty() || !all.dropped_columns.is_empty())
    }
}
