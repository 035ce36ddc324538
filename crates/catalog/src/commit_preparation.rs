//! Turns the mutations of a transaction with DDL into those of its commit.
//!
//! Equal concurrent statements create one object. So an entry on an object that the transaction has
//! created also applies to that of another client, and must not discard what that client has written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{HybridTimestamp, Mutation, SqlResult, TableId, VersionVector};

use super::copy_sources::list_written_sources;
use super::entry::Entry;
use super::staging::remove_superseded_adoptions;
use super::{Alteration, CATALOG_TABLE_ID, Catalog, CatalogTable, Permission, SchemaId};

impl Catalog {
    /// Completes the `mutations` of the transaction with this catalog, which commits at `commit_time`.
    ///
    /// The rows of a new table get a generation with `nonce` if the table replaces another, or has one
    /// of the `dropped_names`. So they do not merge with those of an equal concurrent transaction.
    ///
    /// Returns the *first loads*: the other tables with a private generation and rows, staged ones included.
    pub fn finish_transaction(
        &self,
        mutations: &mut Vec<Mutation>,
        dropped_names: &[&str],
        nonce: u64,
        mut commit_time: HybridTimestamp,
    ) -> SqlResult<Vec<Arc<CatalogTable>>> {
        let entries: Vec<_> = mutations.iter().flat_map(Entry::parse_mutation).try_collect()?;
        let (private_entries, mut entries): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(Entry::starts_private_generation);
        let private_generations: BTreeMap<_, _> = private_entries
            .iter()
            .filter_map(|entry| Some((entry.find_started_generation()?.id, entry.get_table_id())))
            .collect();
        let private_tables: BTreeSet<_> = private_generations.values().copied().collect();

        // No cut holds the transaction's own rows, so they would be conflicts. A copy has their effect, so
        // its source keeps them, and with them the conflicts that they cause.
        let written_sources = list_written_sources(&entries);
        let kept: BTreeSet<_> = written_sources.iter().map(|source| source.generation).collect();
        let ended = &entries.iter().filter_map(Entry::find_ended_generation).collect() - &kept;
        mutations.retain(|mutation| {
            mutation.schema.id != CATALOG_TABLE_ID && !ended.contains(&mutation.schema.id)
        });
        for mutation in mutations.iter_mut() {
            if let Some(&table) = private_generations.get(&mutation.schema.id) {
                Arc::make_mut(&mut mutation.schema).id = table;
            }
        }
        remove_superseded_adoptions(&mut entries, &kept);
        let kept_tables = collect_tables(&entries, |entry| {
            entry.find_ended_generation().is_some_and(|id| kept.contains(&id))
        });
        self.remove_transient_objects(&mut entries, &private_tables, &kept_tables);
        clear_read_cuts(&mut entries, &private_tables);
        self.adopt_equal_columns(&mut entries, mutations);

        let created = collect_tables(&entries, |entry| entry.get_definition().is_some());
        let replaced = &collect_tables(&entries, |entry| {
            entry.is_drop()
                || matches!(entry, Entry::AlterTable { alteration: Alteration::Rename(_), .. })
        }) - &created;
        let truncated =
            collect_tables(&entries, |entry| matches!(entry, Entry::ReplaceGeneration { .. }));
        let adopted: BTreeSet<_> =
            entries.iter().filter_map(Entry::find_adopted_generation).collect();
        let mut first_loads = Vec::new();
        for table in self.list_tables().filter(|table| created.contains(&table.original_id)) {
            let id = table.original_id;
            let follows_drop = dropped_names.contains(&table.name.as_str());
            // A script fills the table in later commits, and no key would merge the rows of two runs.
            // After a `TRUNCATE`, it has its own generation, which another would replace.
            let starts_reload = follows_drop
                && table.has_generated_key()
                && private_tables.contains(&id)
                && !truncated.contains(&id);
            let is_replacement = follows_drop
                || self.names.list_objects(&table.name).any(|other| replaced.contains(&other));
            if !starts_reload && mutations.iter().all(|mutation| mutation.schema.id != id) {
                let is_staged = adopted.contains(&table.schema.id) && private_tables.contains(&id);
                first_loads.extend((is_staged && !is_replacement).then(|| table.clone()));
                continue;
            }
            if !is_replacement {
                if private_tables.contains(&id) {
                    first_loads.push(table.clone());
                    entries.extend(
                        table.has_generated_key().then_some(Entry::LoadTable { table: id }),
                    );
                }
                continue;
            }
            let (timestamp, read_cut) = (commit_time, Some(VersionVector::default()));
            let entry =
                Entry::ReplaceGeneration { table: id, generation: id, nonce, timestamp, read_cut };
            let generation = entry.find_started_generation().expect("the entry starts one");
            for mutation in mutations.iter_mut().filter(|mutation| mutation.schema.id == id) {
                Arc::make_mut(&mut mutation.schema).id = generation.id;
            }
            entries.push(entry);
        }

        for entry in &mut entries {
            if let Entry::ReplaceGeneration { timestamp, .. } = entry {
                commit_time = commit_time.compute_successor(timestamp.0);
                *timestamp = commit_time;
            }
        }
        if !entries.is_empty() {
            mutations.insert(0, Entry::build_batch_mutation(&entries));
        }
        Ok(first_loads)
    }

    /// Returns the id and the generation of each table that `mutations` create for a reload, and leave empty.
    pub fn list_unfilled_reloads(mutations: &[Mutation]) -> Vec<(TableId, TableId)> {
        let entries = mutations.iter().flat_map(Entry::parse_mutation).flatten().collect_vec();
        let created = collect_tables(&entries, |entry| entry.get_definition().is_some());
        let generations = entries
            .iter()
            .filter_map(|entry| Some((entry.get_table_id(), entry.find_started_generation()?.id)));
        let last_generations: BTreeMap<_, _> = generations.collect();
        let is_unfilled = |(table, generation): &(TableId, TableId)| {
            created.contains(table)
                && mutations.iter().all(|mutation| mutation.schema.id != *generation)
        };
        last_generations.into_iter().filter(is_unfilled).collect()
    }

    /// Returns whether an entry has created `table`, also if another has dropped it.
    pub fn has_creation(&self, table: &CatalogTable) -> bool {
        self.creations.contains_key(&table.original_id)
    }

    /// Removes the entries of the tables, views, indexes and schemas that `entries` both create and drop.
    fn remove_transient_objects(
        &self,
        entries: &mut Vec<Entry>,
        private_tables: &BTreeSet<TableId>,
        kept_tables: &BTreeSet<TableId>,
    ) {
        // After `IF NOT EXISTS`, the transaction has used a table that another has committed in its cut.
        let drops_committed_table = |entry: &Entry| match entry {
            Entry::DropGeneration { table, read_cut: Some(read_cut), .. } => {
                let creation = self.creations.get(table).map(|creation| &creation.cut.vector);
                !private_tables.contains(table)
                    && !self.is_view(*table)
                    && creation.is_some_and(|cut| !cut.is_empty() && read_cut.covers(cut))
            }
            _ => false,
        };
        let mut tables = &collect_tables(entries, |entry| entry.get_definition().is_some())
            & &collect_tables(entries, |entry| entry.is_drop() && !drops_committed_table(entry));
        tables.retain(|table| !kept_tables.contains(table));
        // A store's value would reach the column that a later copy has under the former name of its own.
        let copies = collect_tables(entries, |entry| entry.get_inherited_privilege_id().is_some());
        let renamed = collect_tables(entries, |entry| {
            matches!(entry, Entry::AlterTable { alteration: Alteration::RenameColumn(..), .. })
        });
        tables.retain(|&id| !copies.contains(&id) || !renamed.contains(&id) || self.is_view(id));
        // The id of a replaced view stays in use, so its name must stay claimed.
        for id in entries.iter().filter_map(Entry::get_inherited_privilege_id) {
            tables.remove(&id);
        }

        let (mut schemas, mut indexes) = (Vec::new(), Vec::new());
        for entry in entries.iter() {
            match entry {
                Entry::SetSchema { name, generation, .. } => {
                    schemas.push(SchemaId::derive(name, *generation))
                }
                Entry::SetIndex { index, exists, version, .. } => {
                    indexes.push(identify_index(&index.name, *exists, *version))
                }
                _ => {}
            }
        }
        let schemas: BTreeSet<_> = schemas.into_iter().duplicates().collect();
        let indexes: BTreeSet<_> = indexes.into_iter().duplicates().collect();

        let created_names = entries.iter().filter_map(|entry| match entry {
            Entry::SetIndex { index, exists: true, version, .. } => Some((
                index.name.clone(),
                indexes.contains(&identify_index(&index.name, true, *version)),
            )),
            _ => None,
        });
        let is_transient_by_name: std::collections::BTreeMap<_, _> = created_names.collect();

        entries.retain(|entry| match entry {
            _ if tables.contains(&entry.get_table_id()) => false,
            _ if let Some(name) = entry.find_built_index() => {
                is_transient_by_name.get(&name) != Some(&true)
            }
            Entry::SetSchema { name, generation, .. } => {
                !schemas.contains(&SchemaId::derive(name, *generation))
            }
            Entry::SetIndex { index, exists, version, .. } => {
                !indexes.contains(&identify_index(&index.name, *exists, *version))
            }
            Entry::ChangeAccess(change) => match change.find_permission() {
                Some(Permission::Table(_, table, _)) => !tables.contains(&table),
                Some(Permission::Schema(_, schema, _)) => !schemas.contains(&schema),
                Some(Permission::Default(scope, ..)) => {
                    scope.schema.is_none_or(|schema| !schemas.contains(&schema))
                }
                _ => true,
            },
            _ => true,
        });
    }
}

/// Returns the name of an index and the version of its creation, given an entry that creates or drops it.
fn identify_index(name: &str, exists: bool, version: u64) -> (String, u64) {
    (name.to_owned(), version.wrapping_sub(u64::from(!exists)))
}

/// Makes the entries that discard values of `private_tables`, or of a column that `entries` add, count
/// as having read no commit. Any such values are those of another transaction.
fn clear_read_cuts(entries: &mut [Entry], private_tables: &BTreeSet<TableId>) {
    let added_columns: BTreeSet<_> = entries.iter().filter_map(Entry::find_added_column).collect();
    for entry in entries {
        if private_tables.contains(&entry.get_table_id())
            || matches!(entry, Entry::DropColumn { column, .. } if added_columns.contains(column))
        {
            entry.set_read_cut(Some(&VersionVector::default()));
        }
    }
}

fn collect_tables(entries: &[Entry], is_selected: impl Fn(&Entry) -> bool) -> BTreeSet<TableId> {
    entries.iter().filter(|entry| is_selected(entry)).map(Entry::get_table_id).collect()
}
