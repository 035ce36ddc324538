//! The *recycle bin*: the generations that a `DROP TABLE` or `TRUNCATE` has *retired*.
//!
//! Such a statement knows only the commits of its side of a network partition, so it destroys
//! nothing. To storage a retired generation is a table like any other, which its owner reads under a
//! generated name. A later *purge* discards the rows that the statement has seen.
//!
//! The entries of earlier releases, and those of temporary tables, discard these rows at once.

use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{
    CommitId, Cut, HybridTimestamp, Metadata, Mutation, SqlResult, TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{
    Catalog, CatalogTable, Creation, EntryCommit, RelationName, SchemaId, TEMPORARY_SCHEMA_PREFIX,
    TableAlterations,
};

/// The full name of a retired generation is this, followed by its id in hexadecimal.
const NAME_PREFIX: &str = "system.recycled_";

/// The content of an [`Entry::RetireGeneration`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Retirement {
    pub table: TableId,
    pub generation: TableId,
    /// The commits whose rows the statement has seen. `None` stands for the dependencies of its commit.
    pub read_cut: Option<VersionVector>,
    /// The nonce and the timestamp of the generation that a `TRUNCATE` starts. A `DROP` has none.
    pub successor: Option<(u64, HybridTimestamp)>,
    /// The id of the rename whose name the statement has used, unless it has used the first name.
    used_rename: Option<u64>,
    /// The wall time of its node, in microseconds since the Unix epoch.
    unix_microseconds: u64,
    metadata: Metadata,
}

/// A generation in the recycle bin.
#[derive(Clone, Debug)]
pub struct RetiredGeneration {
    /// The id under which its rows are stored.
    pub id: TableId,
    /// The full name that its table had.
    pub table_name: String,
    /// Whether a `TRUNCATE` has retired it, and not a `DROP`.
    pub is_truncated: bool,
    /// The wall time of that statement, in microseconds since the Unix epoch.
    pub unix_microseconds: u64,
    /// The commits that have retired it, and their dependencies.
    pub cut: Cut,
    /// The statements that have retired it. Several are concurrent.
    pub removals: Vec<Removal>,
    definition: FormerTable,
    /// A node has several copies of the catalog, and few generations are ever read.
    relation: OnceLock<Arc<CatalogTable>>,
}

/// The entries of a table at its removal.
#[derive(Clone, Debug)]
struct FormerTable {
    id: TableId,
    creation: Arc<Creation>,
    alterations: Option<Arc<TableAlterations>>,
    schema_id: SchemaId,
}

/// One `DROP TABLE` or `TRUNCATE` of a [`RetiredGeneration`].
#[derive(Clone, Debug)]
pub struct Removal {
    /// `None` until its transaction commits.
    pub commit: Option<CommitId>,
    /// The commits whose rows it has removed.
    pub read_cut: VersionVector,
    /// The id of the rename that gave the table the name which the statement has used.
    pub used_rename: Option<u64>,
}

/// A commit that purges generations.
#[derive(Debug)]
pub struct Purge {
    /// `None` until it is committed.
    pub commit: Option<CommitId>,
    /// Its dependencies, at which the generations are still in the recycle bin.
    pub dependencies: VersionVector,
}

impl Retirement {
    /// Returns the entry that stands for this one in a session token, which release 0.2 must be able to read.
    /// No replica discards rows for the entries of a token.
    pub fn build_token_entry(&self) -> Entry {
        let Self { table, generation, .. } = *self;
        match self.successor {
            None => Entry::DropGeneration { table, generation, read_cut: None },
            Some((nonce, timestamp)) => {
                Entry::ReplaceGeneration { table, generation, nonce, timestamp, read_cut: None }
            }
        }
    }
}

impl RetiredGeneration {
    /// Returns the table by which queries read it. That has the columns and the owner of the time of its
    /// removal, and no grants.
    pub fn get_relation(&self) -> &Arc<CatalogTable> {
        self.relation.get_or_init(|| {
            let FormerTable { id, creation, alterations, schema_id } = &self.definition;
            let alterations = alterations.iter().map(|all| (*id, all.clone())).collect();
            let catalog = Catalog { alterations, ..Catalog::default() };
            let mut relation = catalog.resolve_table(*id, creation).expect("the entry creates one");
            let name = format!("{NAME_PREFIX}{:016x}", self.id.0);
            relation.sql_name = RelationName::from_full_name("system", &name);
            relation.schema_id = *schema_id;
            relation.privilege_id = TableId(hash_to_integer(&("retired", self.id)));
            relation.creation.join(&self.cut);
            Arc::make_mut(&mut relation.schema).id = self.id;
            relation.propagate_names();
            relation.stored_schema = relation.schema.clone();
            Arc::new(relation)
        })
    }

    /// Iterates over the commits that have retired it.
    pub fn list_commits(&self) -> impl Iterator<Item = CommitId> {
        self.removals.iter().filter_map(|removal| removal.commit)
    }

    /// Returns the commits whose rows its removals have seen. Other rows are conflicts.
    pub fn join_read_cuts(&self) -> VersionVector {
        let mut seen = VersionVector::default();
        self.removals.iter().for_each(|removal| seen.join(&removal.read_cut));
        seen
    }
}

/// Returns the write that purges `generations`. Its commit must depend on their cuts, and on the
/// copies of their conflicts.
pub fn build_generation_purge(generations: &[Arc<RetiredGeneration>]) -> Mutation {
    let build_entry = |retired: &Arc<RetiredGeneration>| Entry::PurgeGeneration {
        table: retired.definition.id,
        generation: retired.id,
        metadata: Metadata::default(),
    };
    Entry::build_batch_mutation(&generations.iter().map(build_entry).collect_vec())
}

impl Catalog {
    /// Iterates over the recycle bin.
    pub fn list_retired_generations(&self) -> impl Iterator<Item = &Arc<RetiredGeneration>> {
        self.retired_generations.values().filter(|retired| self.find_drop(retired.id).is_none())
    }

    /// Returns the generation `id`, if it is in the recycle bin.
    pub fn find_retired_generation(&self, id: TableId) -> Option<&Arc<RetiredGeneration>> {
        // A concurrent statement of an earlier release has discarded rows. The others are then conflicts.
        let is_intact = self.ended_generations.get(&id).is_none_or(VersionVector::is_empty);
        self.retired_generations.get(&id).filter(|_| is_intact)
    }

    /// Returns the generation in the recycle bin whose relation has the full name `name`.
    pub fn find_retired_relation(&self, name: &str) -> Option<&Arc<RetiredGeneration>> {
        let id = u64::from_str_radix(name.strip_prefix(NAME_PREFIX)?, 16).ok()?;
        self.find_retired_generation(TableId(id))
            .filter(|retired| retired.get_relation().name == name)
    }

    /// Returns whether the generation `id` has been purged.
    pub fn is_purged(&self, id: TableId) -> bool {
        self.purged_generations.contains_key(&id)
    }

    /// Returns the first purge of the generation `id`.
    pub fn find_purge(&self, id: TableId) -> Option<&Purge> {
        self.purged_generations.get(&id).map(Arc::as_ref)
    }

    /// Makes the statements in `mutations` that would discard rows of permanent tables retire them.
    /// They belong to the transaction with this catalog, which commits at `unix_microseconds`.
    pub fn retire_removed_generations(
        &self,
        mutations: &mut [Mutation],
        unix_microseconds: u64,
    ) -> SqlResult<()> {
        for mutation in mutations {
            let entries: Vec<_> = Entry::parse_mutation(mutation).try_collect()?;
            if !entries.is_empty() {
                let convert_entry = |entry: Entry| {
                    let retirement = self.build_retirement(&entry, unix_microseconds);
                    retirement.map_or(entry, Entry::RetireGeneration)
                };
                let entries = entries.into_iter().map(convert_entry).collect_vec();
                *mutation = Entry::build_batch_mutation(&entries);
            }
        }
        Ok(())
    }

    fn build_retirement(&self, entry: &Entry, unix_microseconds: u64) -> Option<Retirement> {
        let successor = match *entry {
            Entry::DropGeneration { .. } => None,
            Entry::ReplaceGeneration { nonce, timestamp, .. } => Some((nonce, timestamp)),
            _ => return None,
        };
        let (table, read_cut) = (entry.get_table_id(), entry.get_read_cut());
        let (_, schema_name) = self.creations.get(&table)?.entry.get_definition()?;
        if read_cut.is_some_and(VersionVector::is_empty)
            || self.is_view(table)
            || schema_name.starts_with(TEMPORARY_SCHEMA_PREFIX)
        {
            return None;
        }
        Some(Retirement {
            table,
            generation: entry.find_ended_generation()?,
            read_cut: read_cut.cloned(),
            successor,
            used_rename: self.alterations.get(&table).and_then(|all| all.last_rename),
            unix_microseconds,
            metadata: Metadata::default(),
        })
    }

    /// Records `retirement`, whose statement has read `seen`.
    pub(super) fn retire_generation(
        &mut self,
        retirement: &Retirement,
        commit: &EntryCommit,
        seen: &VersionVector,
    ) {
        let id = retirement.generation;
        if self.is_purged(id) {
            return self.end_generation(id, seen);
        }
        let known = self.retired_generations.get(&id).map(|known| RetiredGeneration::clone(known));
        let Some(mut retired) = known.or_else(|| self.describe_retirement(retirement)) else {
            // The creation of the table is void, so all its rows are conflicts.
            return self.end_generation(id, &VersionVector::default());
        };
        retired.cut.join(&commit.cut);
        let (read_cut, used_rename) = (seen.clone(), retirement.used_rename);
        retired.removals.push(Removal { commit: commit.id, read_cut, used_rename });
        self.retired_generations.insert(id, Arc::new(retired));
    }

    pub(super) fn purge_generation(&mut self, id: TableId, commit: &EntryCommit) {
        self.last_purge.take_if(|purge| purge.commit != commit.id);
        let purge = self.last_purge.get_or_insert_with(|| {
            let mut dependencies = commit.cut.vector.clone();
            if let Some(CommitId { origin, sequence }) = commit.id {
                dependencies.remove_origin(origin);
                dependencies.advance_origin(origin, sequence.saturating_sub(1));
            }
            Arc::new(Purge { commit: commit.id, dependencies })
        });
        self.purged_generations.entry(id).or_insert_with(|| purge.clone());
        if let Some(retired) = self.retired_generations.remove(&id) {
            self.end_generation(id, &retired.join_read_cuts());
        }
    }

    fn describe_retirement(&self, retirement: &Retirement) -> Option<RetiredGeneration> {
        let (id, creation) = (retirement.table, self.creations.get(&retirement.table)?.clone());
        let CatalogTable { name, schema_id, .. } = self.resolve_table(id, &creation)?;
        let alterations = self.alterations.get(&id).cloned();
        Some(RetiredGeneration {
            id: retirement.generation,
            table_name: name,
            is_truncated: retirement.successor.is_some(),
            unix_microseconds: retirement.unix_microseconds,
            cut: Cut::default(),
            removals: Vec::new(),
            definition: FormerTable { id, creation, alterations, schema_id },
            relation: OnceLock::new(),
        })
    }
}
