//! Guards the steps of a table swap, a rotation or a reload against concurrent statements.
//!
//! Statements apply to ids, whereas jobs coordinate by names. PostgreSQL's locks keep the two the same.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::LogicalPlanBuilder;
use futures::TryStreamExt;
use rumordb_query::{QueryRequest, StoredTable};
use rumordb_sql::convert_error;
use rumordb_storage::{
    CATALOG_TABLE_ID, Catalog, CatalogTable, NameUse, WriteFilter, WriteSummary,
};
use rumordb_types::{Cut, Mutation, SqlError, SqlResult, SqlState, TableId};

use super::Session;
use super::transaction_catalog::build_replacement_error;
use crate::plan::ModifyPlan;

const MAX_DROPPED_NAME_COUNT: usize = 4096;
/// How long a publication searches its table for a row.
const ROW_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

/// What a transaction assumes about the names of tables.
#[derive(Default)]
pub(super) struct NameAssumptions {
    /// The catalog without the transaction's DDL, at its first write of rows.
    first_write_catalog: Option<Arc<Catalog>>,
    /// The tables that it renames or removes, as then committed, each with the index of its mutation.
    ddl_targets: Vec<(usize, Arc<CatalogTable>, TableUse)>,
    /// The tables from which it deletes other than by key, each with the index of its first such mutation.
    cleanup_targets: Vec<(usize, Arc<CatalogTable>)>,
    /// The tables that it renames in place of others, each with the index of its mutation, and the
    /// writes that follow that statement.
    publications: Vec<(usize, Arc<CatalogTable>, WriteFilter)>,
    /// The privilege id of each table that it writes, and the last rename before its first write of it.
    written_tables: Vec<(TableId, Option<u64>)>,
}

/// What a DDL statement does to a table.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TableUse {
    /// `DROP TABLE` or `TRUNCATE`.
    Removal,
    Rename,
    /// A rename to the name of a committed table, or of one that the session has dropped.
    Replacement,
}

/// The earlier steps of a session's script, whose statements commit one by one.
#[derive(Default)]
pub(super) struct ScriptSteps {
    /// The full names in its `DROP TABLE` statements that it has not used again, oldest first.
    pub dropped_names: VecDeque<String>,
    /// The id and the generation of each table that it has dropped and created, and not yet written.
    unfilled_reloads: VecDeque<(TableId, TableId)>,
}

impl NameAssumptions {
    /// Returns what the commit records for the rule of late writes.
    pub fn describe_name_use(&self) -> NameUse {
        let targets = self.cleanup_targets.iter();
        NameUse {
            renames: self.written_tables.iter().filter_map(|(_, rename)| *rename).collect(),
            cleaned_generations: targets.map(|(_, table)| table.schema.id).collect(),
        }
    }

    /// Forgets the statements after the first `mutation_count` mutations.
    pub fn truncate_mutations(&mut self, mutation_count: usize) {
        self.ddl_targets.retain(|(index, ..)| *index < mutation_count);
        self.cleanup_targets.retain(|(index, _)| *index < mutation_count);
        self.publications.retain(|(index, ..)| *index < mutation_count);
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

    /// Records the tables that the `mutations` of a transaction with DDL create for a reload.
    pub fn record_reloads(&mut self, mutations: &[Mutation]) {
        let reloads = &mut self.unfilled_reloads;
        reloads.extend(Catalog::list_unfilled_reloads(mutations));
        reloads.drain(..reloads.len().saturating_sub(MAX_DROPPED_NAME_COUNT));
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
            if table_use == TableUse::Replacement {
                let cut = self.build_visible_cut();
                let time = self.node.replication.get_cluster_time().0;
                let filter = WriteFilter {
                    generation: table.schema.id,
                    excluded_commits: cut.vector,
                    min_timestamp: cut.timestamp.compute_successor(time),
                };
                self.transaction.assumptions.publications.push((index, committed.clone(), filter));
            }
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
        for (_, table) in self.transaction.assumptions.cleanup_targets.clone() {
            let newest = find_same_table(&self.get_committed_catalog(), &table).cloned();
            if let Some(newest) = newest
                && newest.get_claimed_name() != table.get_claimed_name()
                && self.wait_for_definition(&newest).await
            {
                return Err(build_replacement_error(&table.name));
            }
        }
        self.check_publications().await
    }

    /// Fails if others have emptied a table by a `DELETE` that is not by key since the transaction has
    /// renamed it in place of another. A table that keeps rows or gets other writes is in use.
    async fn check_publications(&mut self) -> SqlResult<()> {
        for (_, table, filter) in std::mem::take(&mut self.transaction.assumptions.publications) {
            let mut cut = self.build_visible_cut();
            self.node.replication.get_view().get_seals().remove_void_commits(&mut cut.vector);
            if filter.excluded_commits.covers(&cut.vector) {
                continue;
            }
            if Box::pin(self.summarize_writes(&filter, &cut)).await == WriteSummary::Cleaned {
                let search = Box::pin(self.has_committed_row(&table, cut));
                if !matches!(tokio::time::timeout(ROW_SEARCH_TIMEOUT, search).await, Ok(Ok(true))) {
                    return Err(build_replacement_error(&table.name));
                }
            }
        }
        Ok(())
    }

    /// Returns whether `table` has a row at `cut`.
    async fn has_committed_row(&mut self, table: &CatalogTable, cut: Cut) -> SqlResult<bool> {
        let source = provider_as_source(Arc::new(StoredTable::new(table.schema.clone())));
        let key_columns = Some(table.schema.primary_key.clone());
        let plan = LogicalPlanBuilder::scan("published", source, key_columns)
            .and_then(|scan| scan.limit(0, Some(1))?.build())
            .map_err(convert_error)?;
        let request = QueryRequest { token: cut, is_cut_fixed: true, ..Default::default() };
        let batches = self.node.engine.execute_plan(plan, request).await?.stream;
        batches
            .try_any(|batch| std::future::ready(batch.num_rows() > 0))
            .await
            .map_err(convert_error)
    }

    /// Returns the readable cut of this node, joined with the token.
    fn build_visible_cut(&self) -> Cut {
        let mut cut = self.node.replication.get_view().get_readable_cut().clone();
        cut.join(&self.token);
        cut
    }

    /// Records a write to `target`. Fails if it is the first since the session has dropped and created that
    /// table, and a concurrent run of the script has replaced it. The rows of both runs would add up.
    fn record_write_target(&mut self, target: &CatalogTable) -> SqlResult<()> {
        let tables = &mut self.transaction.assumptions.written_tables;
        if tables.iter().any(|(table, _)| *table == target.privilege_id) {
            return Ok(());
        }
        tables.push((target.privilege_id, target.last_rename));
        let reloads = &mut self.script_steps.unfilled_reloads;
        let index = reloads.iter().position(|(table, _)| *table == target.privilege_id);
        if let Some((_, generation)) = index.and_then(|index| reloads.remove(index))
            && self.get_committed_catalog().has_lost_generation(generation)
        {
            let message = format!(
                "relation \"{}\" already exists: another connection has created it at the same time",
                target.name
            );
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message)
                .with_hint("The rows of both would add up. Repeat the load from its DROP TABLE."));
        }
        Ok(())
    }

    /// Fails if other transactions have replaced both `target` and a table that this one has written,
    /// so that a write to `target` would divide it between the old tables and the new ones.
    pub(super) fn check_written_tables_match(&mut self, target: &CatalogTable) -> SqlResult<()> {
        self.record_write_target(target)?;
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
}

fn find_same_table<'a>(
    catalog: &'a Catalog,
    table: &CatalogTable,
) -> Option<&'a Arc<CatalogTable>> {
    catalog.list_tables().find(|other| other.privilege_id == table.privilege_id)
}
