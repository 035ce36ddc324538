//! The DDL of an open transaction: its effect on the transaction's catalog, and its final entries.
//!
//! A commit depends on all that precedes it at its node, which is more than its statements have
//! read. And two statements with equal entries may load different rows. So an entry that removes
//! rows gets the cut and a nonce of its statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{HybridTimestamp, Mutation, SqlResult, TableId, VersionVector};

use super::entry::Entry;
use super::{Alteration, CATALOG_TABLE_ID, Catalog, CatalogTable, EntryCommit};

/// Completes the DDL `mutation` for a statement that has read `cut`. `new_nonce` must be random.
pub fn bind_ddl_to_statement(
    mutation: &mut Mutation,
    cut: &VersionVector,
    new_nonce: u64,
) -> SqlResult<()> {
    edit_entries(mutation, |entry| {
        if let Entry::ReplaceGeneration { nonce, .. } = entry {
            *nonce = new_nonce;
        }
        entry.set_read_cut(Some(cut));
    })
}

impl Catalog {
    /// Returns the catalog that a transaction sees after its own DDL, `mutation`.
    pub fn apply_uncommitted(&self, mutation: &Mutation) -> SqlResult<Self> {
        self.apply_transaction([mutation])
    }

    /// Does the same for all its `mutations`, which may have been built for an older catalog.
    pub fn apply_transaction<'a>(
        &self,
        mutations: impl IntoIterator<Item = &'a Mutation>,
    ) -> SqlResult<Self> {
        let mut catalog = self.clone();
        for entry in mutations.into_iter().flat_map(Entry::parse_mutation) {
            let entry = Arc::new(entry?);
            // An equal concurrent transaction has the same id. Its load has a generation of its own.
            if entry.get_definition().is_some() {
                let id = entry.get_table_id();
                if catalog.find_drop(id).is_some_and(VersionVector::is_empty) {
                    catalog.edit_alterations(id).generation = None;
                }
            }
            catalog.add_entry(&entry, &EntryCommit::default());
        }
        catalog.resolve_tables();
        Ok(catalog)
    }

    /// Returns the name of a table that `mutations` create and keep, if an equal statement in this
    /// catalog has created it too, and it has since been dropped or has got another name.
    pub fn find_lost_creation<'a>(
        &self,
        mutations: impl IntoIterator<Item = &'a Mutation>,
    ) -> SqlResult<Option<String>> {
        let mut names = BTreeMap::new();
        for entry in mutations.into_iter().flat_map(Entry::parse_mutation) {
            let entry = entry?;
            let id = entry.get_table_id();
            if let Some((definition, _)) = entry.get_definition() {
                let is_table = !definition.primary_key.is_empty();
                names.extend(is_table.then(|| (id, definition.name.clone())));
            } else if entry.is_drop() {
                names.remove(&id);
            } else if let Entry::AlterTable { alteration: Alteration::Rename(name), .. } = entry {
                names.entry(id).and_modify(|current| *current = name.to_string());
            }
        }
        let is_lost = |(id, name): &(TableId, String)| {
            let new_name = self.alterations.get(id).and_then(|all| all.find_new_name(None));
            self.drops.contains_key(id) || new_name.is_some_and(|new_name| new_name != *name)
        };
        Ok(names.into_iter().find(is_lost).map(|(_, name)| name))
    }

    /// Completes the `mutations` of the transaction with this catalog, which commits at `commit_time`.
    ///
    /// The rows of a new table get a generation with `nonce` if the table replaces another.
    /// So they do not merge with those of an equal concurrent transaction.
    pub fn finish_transaction(
        &self,
        mutations: &mut Vec<Mutation>,
        nonce: u64,
        mut commit_time: HybridTimestamp,
    ) -> SqlResult<()> {
        let entries: Vec<_> = mutations.iter().flat_map(Entry::parse_mutation).try_collect()?;
        // No cut holds the transaction's own rows, so they would be conflicts.
        let ended: BTreeSet<_> = entries.iter().filter_map(Entry::find_ended_generation).collect();
        mutations.retain(|mutation| !ended.contains(&mutation.schema.id));

        let collect_tables = |is_selected: fn(&&Entry) -> bool| -> BTreeSet<TableId> {
            entries.iter().filter(is_selected).map(Entry::get_table_id).collect()
        };
        let created = collect_tables(|entry| entry.get_definition().is_some());
        let replaced = &collect_tables(|entry| {
            entry.is_drop()
                || matches!(entry, Entry::AlterTable { alteration: Alteration::Rename(_), .. })
        }) - &created;
        for table in self.list_tables().filter(|table| created.contains(&table.schema.id)) {
            let id = table.schema.id;
            let is_replacement =
                self.names.list_objects(&table.name).any(|other| replaced.contains(&other));
            if !is_replacement || mutations.iter().all(|mutation| mutation.schema.id != id) {
                continue;
            }
            let (timestamp, read_cut) = (commit_time, Some(VersionVector::default()));
            let entry =
                Entry::ReplaceGeneration { table: id, generation: id, nonce, timestamp, read_cut };
            let generation = entry.find_started_generation().expect("the entry starts one");
            for mutation in mutations.iter_mut().filter(|mutation| mutation.schema.id == id) {
                Arc::make_mut(&mut mutation.schema).id = generation.id;
            }
            mutations.push(entry.build_mutation());
        }

        let mut ddl =
            mutations.iter_mut().filter(|mutation| mutation.schema.id == CATALOG_TABLE_ID);
        ddl.try_for_each(|mutation| {
            edit_entries(mutation, |entry| {
                if let Entry::ReplaceGeneration { timestamp, .. } = entry {
                    commit_time = commit_time.compute_successor(timestamp.0);
                    *timestamp = commit_time;
                }
            })
        })
    }
}

impl CatalogTable {
    /// Returns whether `mutation` has DDL on this relation.
    pub fn is_altered_by(&self, mutation: &Mutation) -> bool {
        Entry::parse_mutation(mutation)
            .any(|entry| entry.is_ok_and(|entry| entry.get_table_id() == self.original_id))
    }
}

fn edit_entries(mutation: &mut Mutation, edit_entry: impl FnMut(&mut Entry)) -> SqlResult<()> {
    let mut entries: Vec<_> = Entry::parse_mutation(mutation).try_collect()?;
    entries.iter_mut().for_each(edit_entry);
    *mutation = Entry::build_batch_mutation(&entries);
    Ok(())
}
