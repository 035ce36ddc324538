//! The DDL of an open transaction: its effect on the transaction's catalog.
//!
//! A commit depends on all that precedes it at its node, which is more than its statements have
//! read. And two statements with equal entries may load different rows. So an entry that removes
//! rows gets the cut and a nonce of its statement.
//!
//! A new table can have a *private generation*, which lasts until the commit. It hides the rows of an
//! equal table that another transaction commits meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{HybridTimestamp, Mutation, SqlResult, TableId, VersionVector};

use super::entry::Entry;
use super::{Alteration, Catalog, CatalogChange, CatalogTable, EntryCommit};

/// The nonce of a private generation. No commit has it.
const PRIVATE_NONCE: u64 = u64::MAX;

/// Completes the DDL `mutation` for a statement that has read `cut`. `new_nonce` must be random.
pub fn bind_ddl_to_statement(
    mutation: &mut Mutation,
    cut: &VersionVector,
    new_nonce: u64,
) -> SqlResult<()> {
    let mut entries: Vec<_> = Entry::parse_mutation(mutation).try_collect()?;
    // The id of a staged generation already derives from a random nonce.
    let is_adoption = entries.iter().any(|entry| entry.find_adopted_generation().is_some());
    for entry in entries.iter_mut().filter(|entry| !entry.starts_private_generation()) {
        if let (Entry::ReplaceGeneration { nonce, .. }, false) = (&mut *entry, is_adoption) {
            *nonce = new_nonce;
        }
        match entry {
            Entry::DropGeneration { read_cut: Some(read_cut), .. } => read_cut.join(cut),
            _ => entry.set_read_cut(Some(cut)),
        }
    }
    let annotate_entry = |entry: Entry| {
        let annotation = entry.build_rename_annotation(cut);
        std::iter::once(entry).chain(annotation)
    };
    *mutation =
        Entry::build_batch_mutation(&entries.into_iter().flat_map(annotate_entry).collect_vec());
    Ok(())
}

impl Entry {
    pub(super) fn starts_private_generation(&self) -> bool {
        matches!(self, Self::ReplaceGeneration { nonce: PRIVATE_NONCE, .. })
    }
}

impl Catalog {
    /// Returns the catalog that a transaction sees after its own DDL, `mutation`.
    pub fn apply_uncommitted(&self, mutation: &Mutation) -> SqlResult<Self> {
        self.apply_transaction([mutation])
    }

    /// Returns the catalog with all `mutations` of an open transaction, which may have been built for an
    /// older catalog.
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
                if catalog.has_lost_generation(id) {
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
}

impl CatalogTable {
    /// Returns the change that starts the private generation of this new table.
    pub fn build_private_generation_mutation(&self) -> CatalogChange {
        let entry = Entry::ReplaceGeneration {
            table: self.original_id,
            generation: self.original_id,
            nonce: PRIVATE_NONCE,
            timestamp: HybridTimestamp(0),
            read_cut: None,
        };
        (entry.build_mutation(), self.creation.clone())
    }

    /// Returns whether `mutation` starts the private generation of this table.
    pub fn gets_private_generation(&self, mutation: &Mutation) -> bool {
        let mut entries = Entry::parse_mutation(mutation).flatten();
        entries.any(|entry| {
            entry.starts_private_generation() && entry.get_table_id() == self.original_id
        })
    }

    /// Returns whether `mutation` creates this relation.
    pub fn is_created_by(&self, mutation: &Mutation) -> bool {
        let mut entries = Entry::parse_mutation(mutation).flatten();
        entries.any(|entry| {
            entry.get_definition().is_some() && entry.get_table_id() == self.original_id
        })
    }

    /// Returns whether `mutation` has DDL on this relation.
    pub fn is_altered_by(&self, mutation: &Mutation) -> bool {
        Entry::parse_mutation(mutation)
            .any(|entry| entry.is_ok_and(|entry| entry.get_table_id() == self.original_id))
    }
}
