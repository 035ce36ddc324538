//! Guards the steps of a table swap, a rotation or a reload against concurrent statements.
//!
//! The [`CommitValidator`](rumordb_transaction::CommitValidator) compares catalogs. This module adds the checks that wait or read rows.

use std::sync::Arc;
use std::time::Duration;

use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::LogicalPlanBuilder;
use futures::TryStreamExt;
use rumordb_catalog::CatalogTable;
use rumordb_query::{QueryRequest, StoredTable};
use rumordb_replication::Replication;
use rumordb_sql::convert_error;
use rumordb_storage::{WriteFilter, WriteSummary};
use rumordb_transaction::{TableUse, build_replacement_error, find_same_table};
use rumordb_types::{Cut, SqlResult};

use super::Session;
use crate::plan::ModifyPlan;

/// How long a publication searches its table for a row.
const ROW_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

impl Session {
    /// Records that the next mutation does `table_use` to `table`.
    pub(super) fn record_ddl_target(&mut self, table: &CatalogTable, table_use: TableUse) {
        let index = self.transaction.writes.get_mutation_count();
        let (committed, replication) = (self.get_committed_catalog(), &self.node.replication);
        let build_filter = || {
            let cut = build_visible_cut(replication, &self.token);
            WriteFilter {
                generation: table.schema.id,
                excluded_commits: cut.vector,
                min_timestamp: cut.timestamp.compute_successor(replication.get_cluster_time().0),
            }
        };
        self.transaction.validator.record_ddl_target(
            (index, table, table_use),
            &committed,
            build_filter,
        );
    }

    /// Records the table of `plan`, if that is a `DELETE` by a query and has added the mutation with `index`.
    pub(super) fn record_cleanup(&mut self, plan: &ModifyPlan, index: usize) {
        if plan.assignments.is_none()
            && plan.by_key.is_none()
            && self.transaction.writes.get_mutation_count() != index
        {
            let committed = self.get_committed_catalog();
            self.transaction.validator.record_cleanup(
                (index, &plan.table),
                &committed,
                &self.transaction.writes,
            );
        }
    }

    /// Fails if the transaction deletes by a query from a table that another has renamed, as
    /// the validator does for a `TRUNCATE`. The statement can also follow the rename, at a
    /// cut that lacks it. If no cut includes the rename yet, a retry would fail too, so the write is accepted.
    pub(super) async fn check_cleanup_targets(&mut self) -> SqlResult<()> {
        for table in self.transaction.validator.list_cleanup_targets() {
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
        for (table, filter) in self.transaction.validator.take_publications() {
            let mut cut = build_visible_cut(&self.node.replication, &self.token);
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
}

/// Returns the readable cut of this node, joined with `token`.
fn build_visible_cut(replication: &Replication, token: &Cut) -> Cut {
    let mut cut = replication.get_view().get_readable_cut().clone();
    cut.join(token);
    cut
}
