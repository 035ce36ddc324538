//! Executes `MERGE`.
//!
//! Each action runs its own query, and none writes before all have ended. A source whose rows can
//! differ between two evaluations is evaluated first, and becomes an input of those queries.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_query::is_repeatable;
use rumordb_sql::{ResultColumn, assign_array_in_zone};
use rumordb_transaction::{Reservation, measure_operations};
use rumordb_types::{MutationBody, Operation, SqlError, SqlResult, SqlState, TableSchema};

use super::bulk::measure_batch;
use super::table_copy::measure_encoding;
use super::{Arguments, Outcome, Session};
use crate::plan::{InsertSource, MergePlan, PlanKind};
use crate::values::build_batch;

/// An evaluated source exists as received, as concatenated, and in the tasks that join it.
const SOURCE_COPY_COUNT: usize = 3;

impl Session {
    pub(super) async fn execute_merge(
        &mut self,
        plan: &Arc<MergePlan>,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        self.check_transaction_is_writable("MERGE")?;
        let row_count = match self.merge_in_one_commit(plan, arguments).await {
            Err(cause) => {
                let change = (&plan.table, "MERGE", cause);
                self.change_rows_by_copy(change, &plan.changed_rows, &plan.actions, arguments)
                    .await?
            }
            Ok(row_count) => row_count,
        };
        Ok(Outcome::Completed(format!("MERGE {row_count}")))
    }

    async fn merge_in_one_commit(
        &mut self,
        plan: &Arc<MergePlan>,
        arguments: &Arguments,
    ) -> SqlResult<usize> {
        self.bind_query(plan.join_query.clone(), arguments.clone(), Vec::new()).await?;
        let mut source_reservation = Reservation::default();
        let (plan, inputs) =
            self.stabilize_source(plan, arguments, &mut source_reservation).await?;
        let (table, schema) = (&plan.table, &plan.table.schema);
        let (mut changes, mut moved_rows, mut inserts) = (Vec::new(), Vec::new(), Vec::new());
        let (mut reservation, mut byte_count) = (Reservation::default(), 0);
        for action in &plan.actions {
            let run_action = async {
                match action {
                    PlanKind::Modify(modify) => {
                        let arguments = self
                            .append_constants(modify.constant_query.as_ref(), arguments)
                            .await?;
                        let (mut part, _) = self
                            .modify_by_query(modify, &modify.query, &arguments, inputs.clone())
                            .await?;
                        for operations in [&part.writes.operations, &part.moved_rows] {
                            self.check_operations(schema, &modify.conditions, operations).await?;
                        }
                        changes.append(&mut part.writes.operations);
                        moved_rows.append(&mut part.moved_rows);
                    }
                    PlanKind::Insert(insert)
                        if let InsertSource::Query { query, mapping, .. } = &insert.source =>
                    {
                        let bound = self
                            .bind_query(query.clone(), arguments.clone(), inputs.clone())
                            .await?;
                        let query = mapping.cast_source(query, &bound.columns)?;
                        let result = self.run_query(&query, arguments, inputs.clone()).await?;
                        let batches = self.node.run_stream(result.source.into_stream());
                        let rows = self.collect_rows(mapping.clone(), batches).await?;
                        inserts.extend(rows.into_iter().map(|row| Operation::Insert { row }));
                    }
                    _ => return Err(SqlError::internal("an action of MERGE is not a write")),
                }
                Ok(())
            };
            let result = run_action.await;
            result.map_err(|error| self.classify_memory_error(error, byte_count))?;
            byte_count =
                [&changes, &moved_rows, &inserts].map(|part| measure_operations(part)).iter().sum();
            self.reserve_statement_memory(&mut reservation, byte_count)?;
        }
        let key_schema = schema.clone();
        let check_changes = move || {
            check_keys_are_distinct(&key_schema, &changes)?;
            let parts = [changes, moved_rows, inserts];
            Ok((parts.iter().map(|part| measure_encoding(part)).sum(), parts))
        };
        let (encoded_size, [mut operations, moved_rows, inserts]) =
            self.node.run_conversion(byte_count, check_changes).await?;
        self.check_statement_fits_commit(encoded_size)?;
        self.check_row_growth(table, &operations).await?;
        self.record_omitted_rows(schema, &operations).await;
        let row_count = operations.len() + inserts.len();
        let has_deletion =
            operations.iter().any(|operation| matches!(operation, Operation::Delete { .. }));
        operations.extend(moved_rows.into_iter().chain(inserts));
        drop(reservation);
        let mutation_index = self.transaction.writes.get_mutation_count();
        self.buffer_writes(table, MutationBody::Operations(operations))?;
        for action in plan.actions.iter().filter(|_| has_deletion) {
            if let PlanKind::Modify(modify) = action {
                self.record_cleanup(modify, mutation_index);
            }
        }
        Ok(row_count)
    }

    /// Returns a plan in which all actions read the same rows of the source, and the inputs of its queries.
    async fn stabilize_source(
        &mut self,
        plan: &Arc<MergePlan>,
        arguments: &Arguments,
        reservation: &mut Reservation,
    ) -> SqlResult<(Arc<MergePlan>, Vec<RecordBatch>)> {
        let source =
            self.bind_query(plan.source_query.clone(), arguments.clone(), Vec::new()).await?;
        if plan.actions.len() < 2 || is_repeatable(&source.plan) {
            return Ok((plan.clone(), Vec::new()));
        }
        let convert_column = |column: &ResultColumn| {
            let column_type = column.storage_type.filter(|_| column.find_element_type().is_none());
            let feature =
                "an array or a CHAR without a length in a nondeterministic source of MERGE";
            Ok(ResultColumn::new(
                &column.name,
                column_type.ok_or_else(|| SqlError::unsupported(feature))?,
            ))
        };
        let columns = source.columns.iter().map(convert_column).collect::<SqlResult<Vec<_>>>()?;
        let (schema, zone) =
            (build_batch(&columns, &[])?.schema(), self.get_settings().get_time_zone());
        let result = self.run_query(&plan.source_query, arguments, Vec::new()).await?;
        let mut stream = self.node.run_stream(result.source.into_stream());
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while let Some(batch) = stream.try_next().await? {
            byte_count += SOURCE_COPY_COUNT * measure_batch(&batch);
            reservation.resize_buffer(&self.node, byte_count).map_err(add_source_hint)?;
            let pairs = batch.columns().iter().zip(&columns);
            let arrays =
                pairs.map(|(array, column)| assign_array_in_zone(array, column.column_type, zone));
            batches.push(RecordBatch::try_new(schema.clone(), arrays.try_collect()?)?);
        }
        let input = self
            .node
            .run_conversion(byte_count, move || Ok(concat_batches(&schema, &batches)?))
            .await?;
        let plan = plan.clone();
        Ok((
            self.node.run_planning(move || plan.replace_source(&columns)).await?.into(),
            vec![input],
        ))
    }
}

fn check_keys_are_distinct(schema: &TableSchema, operations: &[Operation]) -> SqlResult<()> {
    let mut keys = HashSet::with_capacity(operations.len());
    let is_repeated =
        |operation: &'_ Operation| !keys.insert(operation.iter_key(schema).cloned().collect_vec());
    if operations.iter().any(is_repeated) { Err(build_repeated_match_error()) } else { Ok(()) }
}

/// Returns the error for a row that two rows of the source change.
pub(super) fn build_repeated_match_error() -> SqlError {
    SqlError::new(SqlState::CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
        .with_hint("Ensure that not more than one source row matches any one target row.")
}

/// Tells how a statement avoids `error`, which its nondeterministic source has caused.
pub(super) fn add_source_hint(error: SqlError) -> SqlError {
    error.with_hint(
        "Store the result of each LIMIT, window function, volatile function and order-dependent \
         aggregate in a temporary table first.",
    )
}
