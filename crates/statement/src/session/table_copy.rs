//! Executes an `INSERT`, `UPDATE`, `DELETE` or `MERGE` whose writes do not fit in one commit.
//!
//! The statement [stages](super::staging) the whole table as it is after the change, and replaces the
//! rows by those. As for any [rewrite](super::rewrite), its commit fails if others have written the table.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast;
use rumordb_catalog::{CatalogTable, Privilege};
use rumordb_query::is_repeatable;
use rumordb_transaction::TableUse;
use rumordb_types::{Operation, RetryReason, SqlError, SqlResult, SqlState, Value};

use super::cut::ReadKind;
use super::merge::{add_source_hint, build_repeated_match_error};
use super::rewrite::{RewrittenTable, build_copy_mapping, build_copy_query};
use super::{Arguments, Session};
use crate::plan::{ColumnMapping, InsertSource, MatchedRows, PlanKind};
use crate::values::read_rows;

/// The table of a statement, its command, and the error with which its writes in one commit have failed.
type FailedWrite<'a> = (&'a Arc<CatalogTable>, &'static str, SqlError);
/// A query, and how its rows become rows of the table.
type CopySource = (Arc<ColumnMapping>, Arc<ast::Statement>);

/// Returns the bytes that `operations` take in a commit.
pub(super) fn measure_encoding(operations: &[Operation]) -> usize {
    operations.iter().map(|operation| postcard::serialized_size(operation).unwrap_or(0)).sum()
}

impl Session {
    /// Fails with [`RetryReason::LargeWrite`] if no commit can hold the `encoded_size` bytes of a statement.
    pub(super) fn check_statement_fits_commit(&self, encoded_size: usize) -> SqlResult<()> {
        let result = self.node.replication.check_commit_size(encoded_size);
        result.map_err(|error| error.with_retry_reason(RetryReason::LargeWrite))
    }

    /// Marks `error` as [`RetryReason::LargeWrite`] if the statement lacks memory because its writes take
    /// `byte_count` bytes. A small write lacks it only because other statements hold it.
    pub(super) fn classify_memory_error(&self, error: SqlError, byte_count: usize) -> SqlError {
        let pool_size = self.node.engine.get_executor().get_resource_usage().memory_limit;
        match error.state == SqlState::OUT_OF_MEMORY && byte_count > pool_size / 4 {
            true => error.with_retry_reason(RetryReason::LargeWrite),
            false => error,
        }
    }

    /// Adds the rows of `source` to a copy of the table, and returns their number.
    pub(super) async fn insert_rows_by_copy(
        &mut self,
        (table, command, cause): FailedWrite<'_>,
        source: CopySource,
        arguments: &Arguments,
    ) -> SqlResult<usize> {
        self.check_table_can_be_copied(table, &cause)?;
        let rewritten = self.start_table_copy(table, command).await?;
        let sources = vec![(build_copy_mapping(table, &[])?, build_copy_query(table)?), source];
        Ok(self.finish_table_copy(table, rewritten, sources, arguments).await?[1])
    }

    /// Copies the table without `changed_rows`, and adds the rows that `actions` update or insert. Returns
    /// the number of changed and inserted rows.
    pub(super) async fn change_rows_by_copy(
        &mut self,
        (table, command, cause): FailedWrite<'_>,
        changed_rows: &MatchedRows,
        actions: &[PlanKind],
        arguments: &Arguments,
    ) -> SqlResult<usize> {
        self.check_table_can_be_copied(table, &cause)?;
        // Several queries must agree on which rows change.
        let count_query = changed_rows.build_count_query()?;
        if !is_repeatable(
            &self.bind_query(count_query.clone(), arguments.clone(), Vec::new()).await?.plan,
        ) {
            return Err(add_source_hint(cause));
        }
        let rewritten = self.start_table_copy(table, command).await?;
        let batches = self.collect_query(&count_query, arguments, Vec::new()).await?;
        let rows = batches
            .iter()
            .map(|batch| read_rows(batch.columns()))
            .collect::<SqlResult<Vec<_>>>()?;
        let [Value::Integer(changed_count), Value::Integer(max_match_count)] =
            rows.concat().concat()[..]
        else {
            return Err(SqlError::internal("the count of the changed rows is not two integers"));
        };
        if command == "MERGE" && max_match_count > 1 {
            return Err(build_repeated_match_error());
        }
        let mut sources =
            vec![(build_copy_mapping(table, &[])?, changed_rows.build_unmatched_query()?)];
        let mut inserts = Vec::new();
        for action in actions {
            if let PlanKind::Modify(plan) = action
                && let Some(rows) = &plan.matched_rows
                && let Some((columns, query)) = rows.build_updated_query(max_match_count > 1)?
            {
                sources.push((build_copy_mapping(table, &columns)?, query));
            } else if let PlanKind::Insert(plan) = action
                && let InsertSource::Query { query, mapping, .. } = &plan.source
            {
                let bound = self.bind_query(query.clone(), arguments.clone(), Vec::new()).await?;
                inserts.push((mapping.clone(), mapping.cast_source(query, &bound.columns)?));
            }
        }
        let first_insert = sources.len();
        sources.extend(inserts);
        let row_counts = self.finish_table_copy(table, rewritten, sources, arguments).await?;
        Ok(changed_count as usize + row_counts[first_insert..].iter().sum::<usize>())
    }

    /// Fails with `cause`, unless that is the size of the writes and the role may read and truncate `table`.
    fn check_table_can_be_copied(&self, table: &CatalogTable, cause: &SqlError) -> SqlResult<()> {
        if cause.retry_reason != Some(RetryReason::LargeWrite) || self.node.store.is_some() {
            return Err(cause.clone());
        }
        self.require_privileges(table, &[Privilege::Select, Privilege::Truncate]).map_err(|_| {
            let hint = "Use smaller transactions, or a role with SELECT and TRUNCATE on the table.";
            cause.clone().with_hint(hint)
        })
    }

    /// Fixes the cut of the copy. Fails before any work if `table` is already written after that.
    async fn start_table_copy(
        &mut self,
        table: &CatalogTable,
        command: &'static str,
    ) -> SqlResult<Option<RewrittenTable>> {
        if self.transaction.cut.is_none() {
            self.prepare_rewrite(table, command).await?;
            self.refresh_token(ReadKind::Scan, &[]).await?;
            let read_plan = self.choose_read_plan(ReadKind::Scan).await?;
            self.record_read(read_plan.cut, read_plan.notices, read_plan.completeness);
        }
        let rewritten = self.describe_rewrite(table, command, None);
        if let Some(rewritten) = &rewritten {
            self.add_notice(format!(
                "{command} does not fit in one commit, so it copies table \"{}\"",
                table.name
            ));
            self.check_rewritten_tables(std::slice::from_ref(rewritten)).await?;
        }
        Ok(rewritten)
    }

    /// Replaces the rows of `table` by those of `sources`, and returns the row count of each.
    async fn finish_table_copy(
        &mut self,
        table: &CatalogTable,
        rewritten: Option<RewrittenTable>,
        sources: Vec<CopySource>,
        arguments: &Arguments,
    ) -> SqlResult<Vec<usize>> {
        let (mut generation, mut row_counts) = (None, Vec::new());
        self.open_generation(table, &mut generation).await?;
        for (mapping, query) in sources {
            let source = self.open_write_source(&query, arguments).await?;
            row_counts.push(self.stage_rows(&mapping, source.rows, &mut generation).await?);
        }
        self.record_ddl_target(table, TableUse::Removal);
        self.adopt_generation(table, generation.expect("the generation is open")).await?;
        self.scope.rewritten_tables.extend(rewritten);
        Ok(row_counts)
    }
}
