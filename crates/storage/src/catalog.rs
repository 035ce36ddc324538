//! The catalog: a replicated table of entries that is only ever inserted into.
//!
//! An entry creates, changes or drops one table, and its key is its hash, so equal concurrent
//! statements are one entry. A view is a table with a query and without rows.
//!
//! An entry refers to a table by id. [`names`] decides which table has a name that concurrent
//! statements claim, [`alteration`] merges the changes of one table, and [`table`] applies them.
//!
//! `TRUNCATE` starts a new *generation* of a table, whose rows are stored under a new id. To storage
//! the previous generation is a dropped table.

mod access;
mod alteration;
mod conflicts;
mod definition;
mod dump;
mod entry;
mod mutations;
mod names;
mod node_catalog;
mod retention;
mod schemas;
mod table;
mod table_changes;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use access::{
    AccessChange, AccessControl, ChangeId, DatabasePrivilege, PasswordVerifier, Permission,
    Privilege, RoleId, SchemaPrivilege,
};
pub use alteration::Alteration;
pub(crate) use alteration::TableAlterations;
pub use definition::{ColumnSpecification, IndexDefinition, TableDefinition, ViewQuery};
pub(crate) use definition::{build_internal_schema, validate_schema};
pub use dump::{
    CatalogDump, GrantDump, RelationDump, RetentionDump, RoleDump, SchemaDump, TableDump,
};
pub(crate) use entry::{CatalogRecord, build_entry_mutation, build_entry_schema, parse_entry_row};
use itertools::Itertools;
pub use mutations::NewRelation;
pub use names::{PUBLIC_SCHEMA, RelationName};
pub use retention::{RetentionPeriod, RetentionPolicy};
use rumordb_types::{ColumnId, CommitId, Cut, Mutation, Seals, SqlResult, TableId, VersionVector};
pub use schemas::{SchemaId, TEMPORARY_SCHEMA_PREFIX};
pub use table::CatalogTable;
pub(crate) use table::is_placeholder;
pub use table_changes::TableChanges;
pub use view::{CatalogView, ViewSource};

use self::alteration::Change;
use self::entry::Entry;
use self::names::NameClaims;
use self::retention::rank_policy;
use self::table::derive_generation_id;
use crate::encoding::hash_to_integer;
use crate::operation::CommitHeader;

/// The table that DDL writes to.
pub const CATALOG_TABLE_ID: TableId = TableId(1);

/// The write of a DDL statement, and the cut that its commit must depend on.
pub type CatalogChange = (Mutation, Cut);

/// The tables and views at one cut. Except in `ended_generations`, an id is that of generation 0.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    tables: BTreeMap<String, Arc<CatalogTable>>,
    /// All schemas but `public`.
    schemas: BTreeMap<String, SchemaId>,
    /// For each schema name: its generation, and whether that is dropped.
    schema_versions: BTreeMap<String, (u64, bool)>,
    /// All tables and views, dropped ones included.
    creations: BTreeMap<TableId, Arc<Creation>>,
    names: NameClaims<TableId>,
    alterations: BTreeMap<TableId, TableAlterations>,
    /// The dropping commits and their dependencies.
    drops: BTreeMap<TableId, Cut>,
    /// The generations that have ended, each with the commits that its `DROP` or `TRUNCATE` has seen.
    ended_generations: BTreeMap<TableId, VersionVector>,
    /// The last commit of each origin with an entry for each id.
    changes: BTreeMap<TableId, VersionVector>,
    version: VersionVector,
    /// For each index name: its version, and its table and definition unless it is dropped.
    indexes: BTreeMap<String, (u64, Option<(TableId, IndexDefinition)>)>,
    /// For each table: the version of its policy, and the policy unless it is removed.
    retention_policies: BTreeMap<TableId, (u64, Option<RetentionPolicy>)>,
    access: Arc<AccessControl>,
    /// The commits that changed `access` or a schema, and their dependencies.
    access_cut: Cut,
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

    /// Returns the table or the view with the full name `name`.
    pub fn find_relation(&self, name: &str) -> Option<&Arc<CatalogTable>> {
        self.tables.get(name)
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

    /// Returns the roles and their permissions.
    pub fn get_access_control(&self) -> &AccessControl {
        &self.access
    }

    /// Returns the last commit of each origin that has an entry here. The catalog has the entries
    /// of all earlier commits too.
    pub fn get_version(&self) -> &VersionVector {
        &self.version
    }

    /// Returns the part of the version that determines what `names` refer to, and who may read them.
    pub fn get_name_version(&self, names: &[String]) -> VersionVector {
        let tables = names.iter().flat_map(|name| self.names.list_claimants(name));
        let mut version = self.changes.get(&CATALOG_TABLE_ID).cloned().unwrap_or_default();
        let changes = tables.filter_map(|table| self.changes.get(&table));
        changes.for_each(|changes| version.join(changes));
        version
    }

    /// Returns the catalog that a transaction sees after its own DDL, `mutation`.
    pub fn apply_uncommitted(&self, mutation: &Mutation) -> SqlResult<Self> {
        let mut catalog = self.clone();
        for entry in Entry::parse_mutation(mutation) {
            catalog.add_entry(&Arc::new(entry?), &EntryCommit::default());
        }
        catalog.resolve_tables();
        Ok(catalog)
    }

    /// Builds the catalog that `records` describe. They may repeat, and be in any order.
    pub(crate) fn from_records<'a>(records: impl Iterator<Item = &'a CatalogRecord>) -> Self {
        Self::from_valid_records(records, &Seals::default())
    }

    /// Does the same without the commits that `seals` make void.
    pub(crate) fn from_valid_records<'a>(
        records: impl Iterator<Item = &'a CatalogRecord>,
        seals: &Seals,
    ) -> Self {
        let mut catalog = Self::default();
        let get_key =
            |record: &&CatalogRecord| (record.provenance.get_position(), record.is_provisional);
        for record in
            records.sorted_by_key(get_key).dedup_by(|left, right| get_key(left) == get_key(right))
        {
            let CommitHeader { id, dependencies, .. } = &record.provenance.commit;
            let sequence = if record.is_provisional { 0 } else { id.sequence };
            catalog.version.advance_origin(id.origin, sequence);
            if seals.is_void(*id) {
                continue;
            }
            let mut cut = record.build_dependency_cut();
            let seen = cut.vector.clone();
            cut.vector.advance_origin(id.origin, id.sequence);
            // A commit has seen its own rows, but a vector can only hold it with its predecessors.
            let has_seen_predecessors = dependencies.own_sequence.saturating_add(1) >= id.sequence;
            let seen = if has_seen_predecessors { cut.vector.clone() } else { seen };
            seals.remove_void_commits(&mut cut.vector);
            let table = catalog.add_entry(&record.entry, &EntryCommit { id: Some(*id), seen, cut });
            catalog.changes.entry(table).or_default().advance_origin(id.origin, sequence);
        }
        catalog.resolve_tables();
        catalog
    }

    /// Returns this catalog with the roles and permissions of `newer`.
    pub(crate) fn adopt_access_control(self, newer: &Self) -> Self {
        Self { access: newer.access.clone(), access_cut: newer.access_cut.clone(), ..self }
    }

    /// Returns the commits that a `DROP` or `TRUNCATE` of the generation `table` has seen, or None
    /// if it has not ended. Rows of any other commit are conflicts.
    pub(crate) fn find_drop(&self, table: TableId) -> Option<&VersionVector> {
        self.ended_generations.get(&table)
    }

    /// Returns the alterations of the table with the generation `table`, if they rename or drop anything.
    pub(crate) fn find_alterations(&self, table: TableId) -> Option<&TableAlterations> {
        let mut candidates = self.alterations.iter().filter(|(_, all)| !all.changes.is_empty());
        let has_generation =
            |id, last| (0..=last).any(|number| derive_generation_id(id, number) == table);
        candidates.find(|(id, all)| has_generation(**id, all.generation)).map(|(_, all)| all)
    }

    /// Records `entry`, whose table may not be known yet, and returns the id that it names.
    fn add_entry(&mut self, entry: &Arc<Entry>, commit: &EntryCommit) -> TableId {
        let EntryCommit { seen, cut, .. } = commit;
        let id = entry.get_table_id();
        match &**entry {
            Entry::CreateTable { definition, .. }
            | Entry::CreateView { definition, .. }
            | Entry::CreateRelation { definition, .. } => {
                self.add_relation(id, &definition.name, entry, cut.clone())
            }
            Entry::SetSchema { name, generation, is_dropped } => {
                self.add_schema_entry(name, (*generation, *is_dropped), cut)
            }
            Entry::AlterTable { alteration, replaced_change, .. } => {
                let change_id = hash_to_integer(entry);
                let change = Change {
                    id: change_id,
                    replaced_change: *replaced_change,
                    alteration: alteration.clone(),
                };
                if self.alterations.entry(id).or_default().add_change(change, commit)
                    && let Alteration::Rename(name) = alteration
                {
                    self.names.add_claim(name.to_string(), change_id, id);
                }
            }
            Entry::DropTable { generation, .. } => {
                self.end_generation(id, *generation, seen);
                self.drops.entry(id).or_default().join(cut);
            }
            Entry::AddColumn { column, .. } => self.alterations.entry(id).or_default().add_column(
                column.derive_id(id),
                column,
                cut,
            ),
            Entry::AddColumnAgain { column, .. } => {
                let column_id = ColumnId(hash_to_integer(entry));
                self.alterations.entry(id).or_default().add_column(column_id, column, cut);
            }
            Entry::SetIndex { index, exists, version, .. } => {
                let current = self.indexes.entry(index.name.clone()).or_default();
                if *version >= current.0 {
                    *current = (*version, exists.then(|| (id, index.clone())));
                }
            }
            Entry::SetRetention { policy, version, .. } => {
                let new = (*version, *policy);
                let current = self.retention_policies.entry(id).or_insert(new);
                *current = std::cmp::max_by_key(*current, new, rank_policy);
            }
            Entry::ChangeAccess(change) => {
                Arc::make_mut(&mut self.access).apply_change(change.clone());
                self.access_cut.join(cut);
            }
            Entry::TruncateTable { generation, .. } => {
                self.end_generation(id, *generation, seen);
                let alterations = self.alterations.entry(id).or_default();
                if *generation >= alterations.generation {
                    alterations.generation = generation.saturating_add(1);
                    alterations.cut.join(cut);
                }
            }
        }
        id
    }

    fn end_generation(&mut self, original_id: TableId, generation: u64, seen: &VersionVector) {
        let id = derive_generation_id(original_id, generation);
        self.ended_generations.entry(id).or_default().join(seen);
    }

    fn add_relation(&mut self, id: TableId, name: &str, entry: &Arc<Entry>, cut: Cut) {
        if self.creations.contains_key(&id) {
            return;
        }
        let find_source = |name: &String| {
            let id = self.names.find_last_claim(name)?.object;
            let inherited_id = self.creations.get(&id)?.entry.get_inherited_privilege_id();
            Some((name.clone(), inherited_id.unwrap_or(id)))
        };
        let named_sources = match &**entry {
            Entry::CreateView { query, .. } => {
                query.dependencies.keys().filter_map(find_source).collect()
            }
            _ => BTreeMap::new(),
        };
        self.creations.insert(id, Arc::new(Creation { entry: entry.clone(), cut, named_sources }));
        self.names.add_claim(name.to_owned(), id.0, id);
    }

    /// Derives the existing tables, views and schemas from the entries.
    fn resolve_tables(&mut self) {
        let existing = self.creations.iter().filter(|(id, _)| !self.drops.contains_key(id));
        let tables = existing.filter_map(|(&id, creation)| self.resolve_table(id, creation));
        // Concurrent replacements of a view share a privilege id. The one that has the name is last.
        let tables = tables.sorted_by_key(|table| table.successor.is_none()).collect_vec();
        let tables_by_id = tables.iter().map(|table| (table.privilege_id, table)).collect();
        let resolve_view = |table: &CatalogTable| {
            self.resolve_view(&self.creations[&table.original_id], &tables_by_id)
        };
        let views = tables.iter().map(resolve_view).collect_vec();
        let tables =
            tables.into_iter().zip(views).map(|(table, view)| CatalogTable { view, ..table });
        self.tables = tables.map(|table| (table.name.clone(), Arc::new(table))).collect();
        self.resolve_schemas();
        // A `DROP` also ends the generation that a concurrent `TRUNCATE` has started.
        for (&id, alterations) in &self.alterations {
            if self.drops.contains_key(&id) {
                let generation_id = derive_generation_id(id, alterations.generation);
                self.ended_generations.entry(generation_id).or_default();
            }
        }
    }
}
