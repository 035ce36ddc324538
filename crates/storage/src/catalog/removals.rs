//! The `DROP TABLE` and `TRUNCATE` statements of a transaction, whose read cuts its commit can lower.

use itertools::Itertools;
use rumordb_types::{Mutation, SqlResult, TableId, VersionVector};

use super::entry::Entry;
use super::{CATALOG_TABLE_ID, Catalog, TEMPORARY_SCHEMA_PREFIX, TableRename};
use crate::conflicts::build_conflict_deletion;

/// A statement that discards rows of a permanent table.
pub struct Removal {
    /// The generation that it ends.
    pub generation: TableId,
    /// The commits whose rows it discards. Other rows become conflicts.
    pub read_cut: VersionVector,
    /// The last committed rename of the table, and the commits that are visible with it.
    pub rename: Option<(TableRename, VersionVector)>,
}

impl Catalog {
    /// Returns the removals in the `mutations` of the transaction with this catalog.
    pub fn list_removals(&self, mutations: &[Mutation]) -> SqlResult<Vec<Removal>> {
        let mut removals = Vec::new();
        for entry in mutations.iter().flat_map(Entry::parse_mutation) {
            if let Entry::DropGeneration { table, generation, read_cut: Some(read_cut) }
            | Entry::ReplaceGeneration { table, generation, read_cut: Some(read_cut), .. } =
                entry?
                && let Some(creation) = self.creations.get(&table)
                && let Some((_, schema_name)) = creation.entry.get_definition()
                && !(read_cut.is_empty()
                    || self.is_view(table)
                    || schema_name.starts_with(TEMPORARY_SCHEMA_PREFIX))
            {
                let rename =
                    self.alterations.get(&table).and_then(|all| all.committed_rename.clone());
                removals.push(Removal { generation, read_cut, rename });
            }
        }
        Ok(removals)
    }

    /// Gives the entry in `mutations` that ends the generation of `removal` the lower `read_cut`.
    /// The alterations that a `DROP` has seen stay out of `system.conflicts`.
    pub fn lower_read_cut(
        &self,
        mutations: &mut Vec<Mutation>,
        removal: &Removal,
        read_cut: &VersionVector,
    ) -> SqlResult<()> {
        let mut conflict_ids = Vec::new();
        for mutation in mutations.iter_mut().filter(|found| found.schema.id == CATALOG_TABLE_ID) {
            let mut entries: Vec<_> = Entry::parse_mutation(mutation).try_collect()?;
            for entry in &mut entries {
                if entry.find_ended_generation() != Some(removal.generation) {
                    continue;
                }
                entry.set_read_cut(Some(read_cut));
                if entry.is_drop() {
                    conflict_ids.extend(
                        self.list_change_conflict_ids(entry.get_table_id(), |id| {
                            removal.read_cut.contains_commit(id) && !read_cut.contains_commit(id)
                        }),
                    );
                }
            }
            *mutation = Entry::build_batch_mutation(&entries);
        }
        if !conflict_ids.is_empty() {
            mutations.push(build_conflict_deletion(&conflict_ids));
        }
        Ok(())
    }
}
