//! Executes the first step of `VACUUM FULL`, which copies the rows of a table into a new generation.
//!
//! It is one transaction with a `TRUNCATE` and an `INSERT`. The `VACUUM` that follows purges the old
//! generation with its deleted keys, overwritten values and dropped columns. No lock can keep writers
//! out, so the statement fails if it finds one, and a write that races with its commit is a conflict.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use rumordb_catalog::CatalogTable;
use rumordb_maintenance::wait_for_acknowledged_commits;
use rumordb_storage::{WriteFilter, WriteSummary};
use rumordb_types::{HybridTimestamp, SqlError, SqlResult, SqlState, VersionVector};

use super::{Arguments, Session};
use crate::parser::parse_query;
use crate::parser::syntax::{TableName, quote_relation_name};
use crate::plan::ColumnMapping;
use crate::plan::ddl::DdlPlan;
use crate::system::fetch_write_summary;
use crate::values::list_visible_columns;

/// How long a replica waits for a stable cut.
const CUT_TIMEOUT: Duration = Duration::from_secs(3);

impl Session {
    /// Replaces the generation of the table `name` by one with only its rows, and commits that.
    pub(super) async fn rewrite_table(&mut self, name: &TableName) -> SqlResult<()> {
        self.check_transaction_is_writable("VACUUM FULL")?;
        self.join_acknowledged_commits().await?;
        self.refresh_catalog().await?;
        self.statement_catalog = self.get_catalog();
        let (table, arguments) = (self.find_target_table(name)?, Arguments::default());
        let query =
            parse_query(&format!("SELECT * FROM {}", quote_relation_name(&table.sql_name)))?;
        let query = Arc::new(datafusion::sql::sqlparser::ast::Statement::Query(query));
        let rows = self.run_query(&query, &arguments, Vec::new()).await?;
        let read_cut = self.transaction.cut.as_ref().unwrap_or(&self.token).vector.clone();
        let read_table = self.find_target_table(name)?;
        self.execute_ddl(&DdlPlan::Truncate(vec![name.clone()]), &arguments).await?;

        let new_table = self.find_target_table(name)?;
        if table.schema != read_table.schema || table.schema.columns != new_table.schema.columns {
            return Err(build_use_error(&table));
        }
        let mut mapping = ColumnMapping::build(&new_table, list_visible_columns(&table.schema))?;
        // Concurrent updates can have left a row that violates a `CHECK`.
        mapping.conditions.clear();
        let batches = self.node.run_stream(rows.source.into_stream());
        self.insert_batches(mapping.into(), batches).await?;
        if self.has_later_writes(&table, &read_cut).await? {
            return Err(build_use_error(&table));
        }
        self.commit_implicit_transaction().await?;
        if self.has_later_writes(&table, &read_cut).await != Ok(false) {
            let message = format!(
                "table \"{}\" may have been written while VACUUM FULL committed; such writes are in \
                 system.conflicts as dropped_table, and must be repeated",
                table.name
            );
            self.add_warning(SqlState::WARNING, message);
        }
        Ok(())
    }

    /// Adds a stable frontier with all acknowledged commits to the token. Fails unless all nodes answer.
    async fn join_acknowledged_commits(&mut self) -> SqlResult<()> {
        let replication = self.node.replication.clone();
        if !wait_for_acknowledged_commits(&replication, &self.token.vector).await {
            let message = "VACUUM FULL needs every node to be up, and its writes to be visible";
            return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
        }
        self.join_token(&replication.get_stable_cut());
        Ok(())
    }

    /// Returns whether an acknowledged commit outside `read_cut` has written or altered `table`.
    async fn has_later_writes(
        &mut self,
        table: &CatalogTable,
        read_cut: &VersionVector,
    ) -> SqlResult<bool> {
        self.join_acknowledged_commits().await?;
        let filter = WriteFilter {
            generation: table.schema.id,
            excluded_commits: read_cut.clone(),
            min_timestamp: HybridTimestamp(0),
        };
        let (replication, plan) = (&self.node.replication, self.build_fixed_read_plan(&self.token));
        let summaries = (plan.layout.partitions.iter()).map(|partition| {
            fetch_write_summary(replication, &plan, partition.id, &filter, CUT_TIMEOUT)
        });
        let summaries = try_join_all(Vec::from_iter(summaries)).await.map_err(|cause| {
            let message = format!("cannot list the writes of table \"{}\": {cause}", table.name);
            SqlError::new(SqlState::DATA_UNAVAILABLE, message)
        })?;
        // After the commit, no relation has the generation. Before it, another statement has then replaced it.
        let catalog = replication.get_storage().get_catalog();
        let is_unchanged = catalog.list_tables().any(|newest| newest.schema == table.schema);
        Ok(summaries.iter().any(|&summary| summary != WriteSummary::Unchanged)
            || self.scope.catalog.is_some() && !is_unchanged)
    }
}

fn build_use_error(table: &CatalogTable) -> SqlError {
    let message = format!(
        "table \"{}\" has been written during VACUUM FULL, which has changed nothing",
        table.name
    );
    SqlError::new(SqlState::OBJECT_IN_USE, message)
        .with_hint("Stop its writers, and repeat the statement.")
}
