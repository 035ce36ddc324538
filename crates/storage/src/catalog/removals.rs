//! The `DROP TABLE` and `TRUNCATE` statements of a transaction, whose read cuts its commit can lower.

use itertools::Itertools;
use rumordb_types::{Mutation, SqlResult, TableId, VersionVector};

use super::alteration::{Alteration, Property};
use super::entry::Entry;
use super::{CATALOG_TABLE_ID, Catalog, TEMPORARY_SCHEMA_PREFIX, TableRename};
use crate::conflicts::build_conflict_deletion;

/// A statement that discards rows of a permanent table.
pub struct Removal {
    /// The generation that it ends.
    pub generation: TableId,
    /// The commits whose rows it discards. Other rows become conflicts.
    pub read_cut: VersionVector,
    /// The id with which its table was created.
    pub table: TableId,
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
                removals.push(Removal { generation, read_cut, table });
            }
        }
        Ok(removals)
    }

    /// Returns the last committed renames of the table that was created with the id `table`, oldest first,
    /// each with the commits that are visible with it.
    pub fn list_renames(&self, table: TableId) -> Vec<&(TableRename, VersionVector)> {
        let alterations = self.alterations.get(&table).into_iter();
        alterations
            .flat_map(|all| all.earlier_renames.iter().chain(&all.committed_rename))
            .collect()
    }

    /// Returns whether another table has got the name that `table` had before `rename`.
    pub fn is_former_name_reused(&self, table: TableId, rename: &TableRename) -> bool {
        let claim =
            self.find_former_name(table, rename).and_then(|name| self.names.find_last_claim(&name));
        claim.is_some_and(|claim| claim.object != table)
    }

    fn find_former_name(&self, table: TableId, rename: &TableRename) -> Option<String> {
        let changes = self.alterations.get(&table)?.changes.get(&Property::Name)?;
        let find_change = |id| changes.iter().rfind(|change| change.id == id);
        match find_change(rename.id)?
            .replaced_change
            .and_then(find_change)
            .map(|change| &change.alteration)
        {
            Some(Alteration::Rename(name)) => Some(name.to_string()),
            _ => Some(self.find_declaration(table)?.name.clone()),
        }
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
