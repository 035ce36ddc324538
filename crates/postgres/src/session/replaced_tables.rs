//! Guards the steps of a table swap, a rotation or a reload against concurrent statements.
//!
//! Statements apply to ids, whereas jobs coordinate by names. PostgreSQL's locks keep the two the same.

use std::collections::VecDeque;
use std::sync::Arc;

use rumordb_storage::{CATALOG_TABLE_ID, Catalog, CatalogTable};
use rumordb_types::{Mutation, SqlResult, TableId, VersionVector};

use super::Session;
use super::transaction_catalog::build_replacement_error;
use crate::plan::ModifyPlan;

const MAX_DROPPED_NAME_COUNT: usize = 4096;

/// What a transaction assumes about the names of tables.
#[derive(Default)]
pub(super) struct NameAssumptions {
    /// The catalog without the transaction's DDL, at its first write of rows.
    first_write_catalog: Option<Arc<Catalog>>,
    /// The tables that it renames or removes, as then committed, each with the index of its mutation.
    ddl_targets: Vec<(usize, Arc<CatalogTable>, TableUse)>,
    /// The tables from which it deletes other than by key, each with the index of its first such mutation.
    cleanup_targets: Vec<(usize, Arc<CatalogTable>)>,
    /// The generations that it has read, of tables whose declared names belong to others.
    rotated_generations: Vec<TableId>,
}

/// What a DDL statement does to a table.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TableUse {
    /// `DROP TABLE` or `TRUNCATE`.
    Removal,
    Rename,
    /// A rename to the name of a committed table.
    Replacement,
}

/// The earlier steps of a session's script, whose statements commit one by one.
#[derive(Default)]
pub(super) struct ScriptSteps {
    /// The full names in its `DROP TABLE` statements that it has not used again, oldest first.
    pub dropped_names: VecDeque<String>,
    /// The rotated generations that its last commit has read and not written, and the cut of that read.
    copied: (Vec<TableId>, VersionVector),
}

impl NameAssumptions {
    /// Forgets the statements after the first `mutation_count` mutations.
    pub fn truncate_mutations(&mut self, mutation_count: usize) {
        self.ddl_targets.retain(|(index, ..)| *index < mutation_count);
        self.cleanup_targets.retain(|(index, _)| *index < mutation_count);
    }
}

impl ScriptSteps {
    /// Records a transaction that has dropped `names`. `catalog` is its own, if it has DDL.
    pub fn record_drops(&mut self, names: Vec<String>, catalog: Option<&Catalog>) {
        self.dropped_names.extend(names);
        if let Some(catalog) = catalog {
            self.dropped_names.retain(|name| catalog.find_relation(name).is_none());
        }
        self.dropped_names.drain(..self.dropped_names.len().saturating_sub(MAX_DROPPED_NAME_COUNT));
    }

    /// Records a transaction with `assumptions` that writes `mutations` after it has read `cut`.
    pub fn record_copy(
        &mut self,
        assumptions: NameAssumptions,
        mutations: &[Mutation],
        cut: Option<&VersionVector>,
    ) {
        // The copy of an empty table writes nothing. Such a write must not replace an earlier copy.
        if mutations.is_empty() && !self.copied.0.is_empty() {
            return;
        }
        let mut generations = assumptions.rotated_generations;
        generations.retain(|&id| mutations.iter().all(|mutation| mutation.schema.id != id));
        let cut = cut.filter(|_| !generations.is_empty()).cloned();
        self.copied = cut.map(|cut| (generations, cut)).unwrap_or_default();
    }

    /// Returns the cut at which the last commit has copied a table of `catalog` that `mutation` changes.
    /// A writer from before the rotation can commit later, and a removal must list its rows.
    pub fn find_copy_cut(&self, catalog: &Catalog, mutation: &Mutation) -> Option<&VersionVector> {
        let (generations, cut) = &self.copied;
        let mut tables =
            catalog.list_tables().filter(|table| generations.contains(&table.schema.id));
        tables.any(|table| table.is_altered_by(mutation)).then_some(cut)
    }
}

impl Session {
    /// Records that the next mutation does `table_use` to `table`.
    pub(super) fn record_ddl_target(&mut self, table: &CatalogTable, table_use: TableUse) {
        let index = self.transaction.writes.get_mutation_count();
        if table.view.is_none()
            && let Some(committed) = find_same_table(&self.get_committed_catalog(), table)
        {
            self.transaction.assumptions.ddl_targets.push((index, committed.clone(), table_use));
        }
    }

    /// Fails if the transaction removes a table that another has since renamed, or renames one that
    /// another has removed. The cleanup of a staging table would then remove the published one.
    pub(super) fn check_ddl_targets(&self) -> SqlResult<()> {
        for (_, table, table_use) in &self.transaction.assumptions.ddl_targets {
            let is_changed = match find_same_table(&self.get_committed_catalog(), table) {
                None => *table_use == TableUse::Replacement,
                Some(newest) if *table_use == TableUse::Removal => {
                    newest.get_claimed_name() != table.get_claimed_name()
                }
                Some(newest) => newest.schema.id != table.schema.id,
            };
            if is_changed {
                return Err(build_replacement_error(&table.name));
            }
        }
        Ok(())
    }

    /// Records the table of `plan`, if that is a `DELETE` by a query and has added the mutation with `index`.
    pub(super) fn record_cleanup(&mut self, plan: &ModifyPlan, index: usize) {
        let (table, writes) = (&plan.table, &self.transaction.writes);
        if plan.assignments.is_some()
            || plan.by_key.is_some()
            || writes.get_mutation_count() == index
            || (self.transaction.assumptions.cleanup_targets.iter())
                .any(|(_, target)| target.privilege_id == table.privilege_id)
        {
            return;
        }
        // The transaction's own rename is not in the committed catalog.
        let target =
            match writes.list_mutations(CATALOG_TABLE_ID).any(|ddl| table.is_altered_by(ddl)) {
                true => find_same_table(&self.get_committed_catalog(), table).cloned(),
                false => Some(table.clone()),
            };
        self.transaction.assumptions.cleanup_targets.extend(target.map(|target| (index, target)));
    }

    /// Fails if the transaction deletes by a query from a table that another has renamed, as
    /// [`Self::check_ddl_targets`] does for a `TRUNCATE`. The statement can also follow the rename, at a
    /// cut that lacks it. If no cut includes the rename yet, a retry would fail too, so the write is accepted.
    pub(super) async fn check_cleanup_targets(&mut self) -> SqlResult<()> {
        for (_, table) in std::mem::take(&mut self.transaction.assumptions.cleanup_targets) {
            let newest = find_same_table(&self.get_committed_catalog(), &table).cloned();
            if let Some(newest) = newest
                && newest.get_claimed_name() != table.get_claimed_name()
                && self.wait_for_definition(&newest).await
            {
                return Err(build_replacement_error(&table.name));
            }
        }
        Ok(())
    }

    /// Fails if other transactions have replaced both `target` and a table that this one has written,
    /// so that a write to `target` would divide it between the old tables and the new ones.
    pub(super) fn check_written_tables_match(&mut self, target: &CatalogTable) -> SqlResult<()> {
        let newest = match self.transaction.catalog {
            Some(_) => self.get_committed_catalog(),
            None => self.statement_catalog.clone(),
        };
        let first = &mut self.transaction.assumptions.first_write_catalog;
        let first = first.get_or_insert_with(|| newest.clone());
        let find_id = |catalog: &Catalog, name: &str| Some(catalog.find_table(name)?.schema.id);
        if Arc::ptr_eq(first, &newest)
            || find_id(&newest, &target.name) != Some(target.schema.id)
            || find_id(first, &target.name).is_none_or(|id| id == target.schema.id)
        {
            return Ok(());
        }
        let replaced = first.list_tables().find(|table| {
            find_id(&newest, &table.name) != Some(table.schema.id)
                && self.transaction.writes.list_mutations(table.schema.id).next().is_some()
        });
        replaced.map_or(Ok(()), |table| Err(build_replacement_error(&table.name)))
    }

    /// Records that the transaction reads `relations`.
    pub(super) fn record_rotated_tables(&mut self, relations: &[Arc<CatalogTable>]) {
        for table in relations.iter().filter(|table| table.name != table.stored_schema.name) {
            let has_successor = self.get_catalog().find_table(&table.stored_schema.name).is_some();
            let generations = &mut self.transaction.assumptions.rotated_generations;
            if has_successor && table.view.is_none() && !generations.contains(&table.schema.id) {
                generations.push(table.schema.id);
            }
        }
    }
}

fn find_same_table<'a>(
    catalog: &'a Catalog,
    table: &CatalogTable,
) -> Option<&'a Arc<CatalogTable>> {
    catalog.list_tables().find(|other| other.privilege_id == table.privilege_id)
}
