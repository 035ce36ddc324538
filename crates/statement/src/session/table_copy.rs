//! Executes an `INSERT`, `UPDATE`, `DELETE` or `MERGE` whose writes do not fit in one commit.
//!
//! The statement [stages](super::staging) the whole table as it is after the change, and replaces the
//! rows by those. As for any [rewrite](super::rewrite), its commit fails if others have written the table.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use rumordb_catalog::{CatalogTable, Privilege};
use rumordb_query::is_repeatable;
use rumordb_transaction::{TableUse, measure_blocks};
use rumordb_types::{
    Mutation, MutationBody, Operation, RetryReason, SqlError, SqlResult, SqlState, Value,
};

use super::cut::ReadKind;
use super::merge::{add_source_hint, build_repeated_match_error};
use super::rewrite::{RewrittenTable, build_copy_mapping, build_copy_query, build_query};
use super::{Arguments, Session};
use crate::parser::syntax::quote_relation_name;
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
    /// Fails with [`RetryReason::LargeWrite`] if the commit cannot hold the `encoded_size` bytes of a
    /// statement beside the earlier writes of the transaction.
    pub(super) fn check_statement_fits_commit(&mut self, encoded_size: usize) -> SqlResult<()> {
        // No write is smaller in memory than in a commit.
        let max_size = encoded_size + self.transaction.writes.get_byte_count();
        if max_size <= self.node.replication.get_max_commit_size() {
            return Ok(());
        }
        let size = encoded_size + self.measure_earlier_writes();
        let result = self.node.replication.check_commit_size(size);
        result.map_err(|error| error.with_retry_reason(RetryReason::LargeWrite))
    }

    /// Returns the bytes that the rows of the transaction take in its commit. That omits the writes to the
    /// generations that it has staged, or has removed without a copy.
    fn measure_earlier_writes(&mut self) -> usize {
        let catalog = self.get_transaction_catalog();
        let (writes, sizes) = (&self.transaction.writes, &mut self.scope.encoded_sizes);
        while let Some(Mutation { schema, body }) = writes.get_mutation(sizes.len()) {
            let size = match body {
                MutationBody::Operations(operations) => measure_encoding(operations),
                MutationBody::Blocks(blocks) => measure_blocks(blocks),
            };
            sizes.push((schema.id, size));
        }
        let sizes = self.scope.encoded_sizes.iter().filter(|(id, _)| {
            let is_copied = self.scope.copies.steps.iter().any(|step| step.source == *id);
            self.find_staging_cut(*id).is_none()
                && (is_copied || !catalog.has_ended_generation(*id))
        });
        sizes.map(|(_, size)| size).sum()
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
        Ok(self.finish_table_copy((table, command), rewritten, sources, arguments).await?[1])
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
        let mut rewritten = self.start_table_copy(table, command).await?;
        if let Some(rewritten) = &mut rewritten {
            self.check_earlier_reads(rewritten, actions).await?;
        }
        let [changed_count, max_match_count] = self.fetch_counts(&count_query, arguments).await?;
        if command == "MERGE" && max_match_count > 1 {
            return Err(build_repeated_match_error());
        }
        let mut sources =
            vec![(build_copy_mapping(table, &[])?, changed_rows.build_unmatched_query()?)];
        let (mut inserts, mut changes_key) = (Vec::new(), false);
        for action in actions {
            if let PlanKind::Modify(plan) = action
                && let Some(rows) = &plan.matched_rows
                && let Some((columns, query)) = rows.build_updated_query(max_match_count > 1)?
            {
                changes_key |= columns.iter().any(|index| table.schema.primary_key.contains(index));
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
        let row_counts =
            self.finish_table_copy((table, command), rewritten, sources, arguments).await?;
        if changes_key {
            self.check_keys_are_unique(table, command, row_counts.iter().sum()).await?;
        }
        Ok(changed_count + row_counts[first_insert..].iter().sum::<usize>())
    }

    /// Fails unless the copy of `table` has all its `row_count` rows. A staged row counts as a resend of an
    /// equal one with its key, so the two would merge without a conflict.
    async fn check_keys_are_unique(
        &mut self,
        table: &CatalogTable,
        command: &str,
        row_count: usize,
    ) -> SqlResult<()> {
        let name = quote_relation_name(&table.sql_name);
        let query = build_query(&format!("SELECT count(*) FROM {name}"))?;
        let [key_count] = self.fetch_counts(&query, &Arguments::default()).await?;
        if key_count == row_count {
            return Ok(());
        }
        let message = format!(
            "{command} would leave {row_count} rows with {key_count} primary keys in table \"{}\"",
            table.name
        );
        Err(SqlError::new(SqlState(*b"23505"), message))
    }

    /// Returns the only row of `query`, which has `N` counts.
    async fn fetch_counts<const N: usize>(
        &mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
    ) -> SqlResult<[usize; N]> {
        let batches = self.collect_query(query, arguments, Vec::new()).await?;
        let rows: Vec<_> = batches.iter().map(|batch| read_rows(batch.columns())).try_collect()?;
        let counts = rows.concat().concat().into_iter().filter_map(|value| match value {
            Value::Integer(count) => Some(count as usize),
            _ => None,
        });
        let error = || SqlError::internal(format!("expected a row of {N} counts"));
        counts.collect_array().ok_or_else(error)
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
        (table, command): (&CatalogTable, &str),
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
        let rewritten_count = self.scope.copies.rewritten_tables.len();
        self.scope.copies.rewritten_tables.extend(rewritten);
        let generation = generation.expect("the generation is open");
        let adoption = self.adopt_generation(table, generation, Some(command)).await;
        adoption.inspect_err(|_| self.scope.copies.rewritten_tables.truncate(rewritten_count))?;
        Ok(row_counts)
    }
}
