//! The rows of the catalog table.

use std::sync::{Arc, LazyLock};

use rumordb_types::encoding::{decode_value, encode_value, hash_to_bytes, hash_to_integer};
use rumordb_types::provenance::{Action, CommitHeader, Provenance};
use rumordb_types::{
    ColumnId, ColumnType, CommitId, Cut, Dependencies, Distribution, HybridTimestamp, Metadata,
    Mutation, MutationBody, Operation, SqlError, SqlResult, TableId, TableSchema, Value,
    VersionVector,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::access::AccessChange;
use super::recycle_bin::Retirement;
use super::table_changes::OptionalKind;
use super::view::BoundView;
use super::{
    ARCHIVE_TABLE_ID, Alteration, CATALOG_TABLE_ID, ColumnSpecification, IndexDefinition,
    PUBLIC_SCHEMA, RetentionPolicy, RoleId, TableDefinition, ViewQuery, build_internal_schema,
};

static CATALOG_SCHEMA: LazyLock<Arc<TableSchema>> =
    LazyLock::new(|| build_entry_schema(CATALOG_TABLE_ID, "catalog"));

/// The stored form of one statement. New kinds of statements are appended as variants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Entry {
    CreateTable {
        definition: TableDefinition,
        replaced_table: Option<TableId>,
    },
    /// An earlier form of [`Self::DropGeneration`], with the number of the generation.
    DropTable {
        table: TableId,
        generation: u64,
    },
    /// A view of release 0.1.0. It reads with the privileges of the session.
    CreateView {
        definition: TableDefinition,
        query: ViewQuery,
        replaced_table: Option<TableId>,
        /// The privilege id of the view that `OR REPLACE` replaces.
        privilege_id: Option<TableId>,
    },
    AddColumn {
        table: TableId,
        column: ColumnSpecification,
    },
    /// An earlier form of [`Self::ReplaceGeneration`]. It starts the generation with the next number.
    TruncateTable {
        table: TableId,
        generation: u64,
    },
    /// Creates or drops an index. Of the entries with its name, the last with the highest `version`
    /// applies.
    SetIndex {
        table: TableId,
        index: IndexDefinition,
        exists: bool,
        version: u64,
    },
    ChangeAccess(AccessChange),
    /// An earlier form of [`Self::ReplaceRetention`]. It replaces those with a lower `version`.
    SetRetention {
        table: TableId,
        policy: Option<RetentionPolicy>,
        version: u64,
    },
    /// Creates a table or a view in any schema.
    CreateRelation {
        definition: TableDefinition,
        schema_name: String,
        owner: Option<RoleId>,
        view: Option<BoundView>,
        /// The last claim of the name, or a nonce. With it, a repeated statement has another id.
        replaced_claim: Option<u64>,
        privilege_id: Option<TableId>,
    },
    /// Adds a column under a name that another column had before.
    AddColumnAgain {
        table: TableId,
        column: ColumnSpecification,
        replaced_claim: Option<u64>,
    },
    AlterTable {
        table: TableId,
        alteration: Alteration,
        replaced_change: Option<u64>,
        replaced_claim: Option<u64>,
    },
    /// Creates or drops a schema. The highest `generation` of its name applies.
    SetSchema {
        name: String,
        generation: u64,
        is_dropped: bool,
    },
    /// Drops a table or a view, and discards the rows of `generation` that are in `read_cut`. In this
    /// variant and the next two, `None` stands for the dependencies of the commit.
    DropGeneration {
        table: TableId,
        generation: TableId,
        read_cut: Option<VersionVector>,
    },
    /// Discards the same rows, and starts a generation whose id derives from `nonce`. Of concurrent
    /// entries, the one with the highest `timestamp` applies.
    ReplaceGeneration {
        table: TableId,
        generation: TableId,
        nonce: u64,
        timestamp: HybridTimestamp,
        read_cut: Option<VersionVector>,
    },
    /// Drops a column, and discards its values that are in `read_cut`.
    DropColumn {
        table: TableId,
        column: ColumnId,
        read_cut: Option<VersionVector>,
    },
    /// Stands for an entry that a session token does not carry. No commit has it.
    Omitted {
        kind: OptionalKind,
    },
    /// Sets or removes the retention policy, in place of those of `replaced_commits`. `version` only
    /// distinguishes equal statements of one transaction.
    ReplaceRetention {
        table: TableId,
        policy: Option<RetentionPolicy>,
        version: u64,
        replaced_commits: Vec<CommitId>,
    },
    /// Records that its commit has created and filled a table with a generated key.
    LoadTable {
        table: TableId,
    },
    /// Adds tagged fields to the entries of its commit on `table`, whose bytes determine ids.
    Annotation {
        table: TableId,
        metadata: Metadata,
    },
    /// Drops or truncates a permanent table, and moves its rows to the recycle bin. A transaction has
    /// [`Self::DropGeneration`] or [`Self::ReplaceGeneration`] in its place until it commits.
    RetireGeneration(Retirement),
    /// Discards the rows of `generation` that the entries which retire it have read.
    PurgeGeneration {
        table: TableId,
        generation: TableId,
        metadata: Metadata,
    },
    /// Discards the operations of `generations` in `frontier`. They have ended, or are internal tables.
    SweepGenerations {
        generations: Vec<TableId>,
        frontier: VersionVector,
        metadata: Metadata,
    },
}

/// An entry with a commit that inserted it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogRecord {
    /// The commit, and the position of the entry in it.
    pub provenance: Provenance,
    pub(super) entry: Arc<Entry>,
    /// Whether it comes from the session that committed it, and not from a replica. Earlier entries of
    /// its origin may then be missing.
    pub is_provisional: bool,
}

impl Entry {
    /// Returns the id of the table or view that the entry creates or changes. Schemas, roles and
    /// privileges have the id of the catalog, and a sweep that of the archive.
    pub fn get_table_id(&self) -> TableId {
        match self {
            Self::CreateTable { definition, replaced_table } => {
                TableId(hash_to_integer(&(definition, replaced_table)))
            }
            Self::CreateView { .. } | Self::CreateRelation { .. } => TableId(hash_to_integer(self)),
            Self::DropTable { table, .. }
            | Self::AddColumn { table, .. }
            | Self::AddColumnAgain { table, .. }
            | Self::AlterTable { table, .. }
            | Self::SetIndex { table, .. }
            | Self::SetRetention { table, .. }
            | Self::DropGeneration { table, .. }
            | Self::ReplaceGeneration { table, .. }
            | Self::DropColumn { table, .. }
            | Self::ReplaceRetention { table, .. }
            | Self::LoadTable { table }
            | Self::Annotation { table, .. }
            | Self::RetireGeneration(Retirement { table, .. })
            | Self::PurgeGeneration { table, .. }
            | Self::TruncateTable { table, .. } => *table,
            Self::ChangeAccess(_) | Self::SetSchema { .. } | Self::Omitted { .. } => {
                CATALOG_TABLE_ID
            }
            Self::SweepGenerations { .. } => ARCHIVE_TABLE_ID,
        }
    }

    /// Returns whether the entry drops a table or a view.
    pub fn is_drop(&self) -> bool {
        matches!(
            self,
            Self::DropTable { .. }
                | Self::DropGeneration { .. }
                | Self::RetireGeneration(Retirement { successor: None, .. })
        )
    }

    /// Returns the cut whose rows or values the entry removes, if it stores one.
    pub fn get_read_cut(&self) -> Option<&VersionVector> {
        match self {
            Self::DropGeneration { read_cut, .. }
            | Self::ReplaceGeneration { read_cut, .. }
            | Self::RetireGeneration(Retirement { read_cut, .. })
            | Self::DropColumn { read_cut, .. } => read_cut.as_ref(),
            _ => None,
        }
    }

    /// Sets that cut, if the entry removes anything.
    pub fn set_read_cut(&mut self, cut: Option<&VersionVector>) {
        if let Self::DropGeneration { read_cut, .. }
        | Self::ReplaceGeneration { read_cut, .. }
        | Self::RetireGeneration(Retirement { read_cut, .. })
        | Self::DropColumn { read_cut, .. } = self
        {
            *read_cut = cut.cloned();
        }
    }

    /// Returns the definition of the table or view that the entry creates, and the name of its schema.
    pub fn get_definition(&self) -> Option<(&TableDefinition, &str)> {
        match self {
            Self::CreateTable { definition, .. } | Self::CreateView { definition, .. } => {
                Some((definition, PUBLIC_SCHEMA))
            }
            Self::CreateRelation { definition, schema_name, .. } => Some((definition, schema_name)),
            _ => None,
        }
    }

    /// Returns the id of the column that the entry adds.
    pub fn find_added_column(&self) -> Option<ColumnId> {
        match self {
            Self::AddColumn { table, column } => Some(column.derive_id(*table)),
            Self::AddColumnAgain { .. } => Some(ColumnId(hash_to_integer(self))),
            _ => None,
        }
    }

    pub fn get_owner(&self) -> Option<RoleId> {
        if let Self::CreateRelation { owner, .. } = self { *owner } else { None }
    }

    pub fn get_inherited_privilege_id(&self) -> Option<TableId> {
        match self {
            Self::CreateView { privilege_id, .. } | Self::CreateRelation { privilege_id, .. } => {
                *privilege_id
            }
            _ => None,
        }
    }

    /// Iterates over the entries that `mutation` inserts.
    pub fn parse_mutation(mutation: &Mutation) -> impl Iterator<Item = SqlResult<Self>> {
        let operations = match &mutation.body {
            MutationBody::Operations(operations) if mutation.schema.id == CATALOG_TABLE_ID => {
                &operations[..]
            }
            _ => &[],
        };
        operations.iter().filter_map(|operation| match operation {
            Operation::Insert { row } => Some(parse_entry_row(row)),
            _ => None,
        })
    }

    pub fn build_mutation(&self) -> Mutation {
        Self::build_batch_mutation(std::slice::from_ref(self))
    }

    pub fn build_batch_mutation(entries: &[Self]) -> Mutation {
        build_entry_mutation(&CATALOG_SCHEMA, entries)
    }
}

/// Builds the schema of an internal table whose rows are a hash and an encoded entry.
pub fn build_entry_schema(id: TableId, name: &str) -> Arc<TableSchema> {
    let columns = [("entry_id", ColumnType::Uuid), ("entry", ColumnType::Bytea)];
    build_internal_schema(id, name, &columns, vec![0], Distribution::Replicated)
}

/// Returns the write of `entries` to a table of [`build_entry_schema`].
pub fn build_entry_mutation(schema: &Arc<TableSchema>, entries: &[impl Serialize]) -> Mutation {
    let build_operation = |entry| Operation::Insert {
        row: vec![Value::Uuid(hash_to_bytes(entry)), Value::Bytes(encode_value(entry))],
    };
    let body = MutationBody::Operations(entries.iter().map(build_operation).collect());
    Mutation { schema: schema.clone(), body }
}

/// Parses a row of [`build_entry_mutation`].
pub fn parse_entry_row<T: DeserializeOwned>(row: &[Value]) -> SqlResult<T> {
    let [_, Value::Bytes(entry)] = row else {
        return Err(SqlError::internal("a row of an internal table has no entry"));
    };
    decode_value(entry, "an entry of an internal table")
}

impl CatalogRecord {
    /// Parses a row of the catalog table.
    pub fn parse_row(provenance: Provenance, row: &[Value]) -> SqlResult<Self> {
        Ok(Self { provenance, entry: parse_entry_row(row)?, is_provisional: false })
    }

    /// Returns the entries of `mutations`, which the commit `id` has written. `token` includes it.
    pub fn list_provisional(
        id: CommitId,
        token: &Cut,
        mutations: &[Mutation],
    ) -> SqlResult<Vec<Self>> {
        let others = token.vector.iter().filter(|(origin, _)| *origin != id.origin);
        let dependencies = Dependencies {
            own_sequence: id.sequence - 1,
            other_origins: Arc::new(others.collect()),
            ..Dependencies::default()
        };
        let commit = CommitHeader { id, timestamp: token.timestamp, dependencies };
        let entries = mutations.iter().flat_map(Entry::parse_mutation).zip(0..);
        entries
            .map(|(entry, ordinal)| {
                let provenance =
                    Provenance { commit: commit.clone(), ordinal, action: Action::Insert };
                Ok(Self { provenance, entry: entry?.into(), is_provisional: true })
            })
            .collect()
    }

    /// Returns the write that inserts the entry again.
    pub fn build_mutation(&self) -> Mutation {
        self.entry.build_mutation()
    }

    /// Returns whether the entry can make a replica discard rows of the generation `id`.
    pub fn discards_generation(&self, id: TableId) -> bool {
        match &*self.entry {
            Entry::PurgeGeneration { generation, .. } => *generation == id,
            Entry::SweepGenerations { generations, .. } => generations.contains(&id),
            entry => entry.find_ended_generation() == Some(id),
        }
    }

    /// Returns the commits whose rows the entry discards, if it ends `generation`. An entry that moves
    /// the generation to the recycle bin discards none unless `is_purged`.
    pub fn find_discarded_commits(
        &self,
        generation: TableId,
        is_purged: bool,
    ) -> Option<&VersionVector> {
        self.entry.get_read_cut().filter(|_| {
            self.entry.find_ended_generation() == Some(generation)
                && (is_purged || !matches!(*self.entry, Entry::RetireGeneration(_)))
        })
    }

    /// Returns the dependencies of the commit, with its own timestamp.
    pub fn build_dependency_cut(&self) -> Cut {
        let CommitHeader { id, timestamp, dependencies } = &self.provenance.commit;
        let mut vector = VersionVector::clone(&dependencies.other_origins);
        vector.advance_origin(id.origin, dependencies.own_sequence);
        Cut { vector, timestamp: *timestamp }
    }
}
