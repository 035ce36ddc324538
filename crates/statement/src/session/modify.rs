//! Executes `UPDATE` and `DELETE`.
//!
//! A statement that lists full primary keys reads their rows only to report what PostgreSQL would,
//! and is accepted if that read fails. If its predicate or an assignment needs stored values, it
//! runs a query, and writes one operation for each row. Either way an increment is written as an
//! increment.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use datafusion::sql::sqlparser::ast;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_sql::{assign_array_in_zone, check_allocation};
use rumordb_transaction::{
    Reservation, apply_assignments, check_transaction_size, measure_operations,
};
use rumordb_types::provenance::measure_values;
use rumordb_types::{
    Assignment, MutationBody, Operation, RetryReason, SqlError, SqlResult, SqlState, TableSchema,
    Value,
};

use super::bulk::{measure_null_row, slice_batches};
use super::insert::{Writes, yield_periodically};
use super::table_copy::measure_encoding;
use super::{Arguments, BatchStream, Outcome, Session};
use crate::plan::{AssignmentPlan, Bindings, ModifyPlan, PlanKind};
use crate::values::{
    Argument, Row, build_projected_batch, check_assigned_columns, describe_columns, extract_key,
    format_value, read_rows,
};

/// The writes of a statement so far.
#[derive(Default)]
pub(super) struct Modification {
    pub writes: Writes,
    /// The rows whose key changes. They are inserted after all old keys are deleted.
    pub moved_rows: Vec<Operation>,
    /// The listed keys whose rows the statement may have missed. They do not count as rows.
    skipped_keys: Vec<Operation>,
}

impl Session {
    pub(super) async fn execute_modify(
        &mut self,
        plan: &Arc<ModifyPlan>,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        let command = if plan.assignments.is_some() { "UPDATE" } else { "DELETE" };
        self.check_transaction_is_writable(command)?;
        let arguments = &self.append_constants(plan.constant_query.as_ref(), arguments).await?;
        let schema = &plan.table.schema;
        let (Modification { mut writes, moved_rows, skipped_keys }, returned_schema) =
            match self.modify_by_key(plan, arguments).await? {
                Some(result) => result,
                None => match (self.modify_by_scan(plan, arguments).await, &plan.matched_rows) {
                    (Err(cause), Some(rows)) => {
                        let (write, actions) =
                            ((&plan.table, command, cause), [PlanKind::Modify(plan.clone())]);
                        let row_count =
                            Box::pin(self.change_rows_by_copy(write, rows, &actions, arguments))
                                .await?;
                        return Ok(Outcome::Completed(format!("{command} {row_count}")));
                    }
                    (result, _) => result?,
                },
            };
        for operations in [&writes.operations, &moved_rows] {
            self.check_operations(schema, &plan.conditions, operations).await?;
        }
        self.check_row_growth(&plan.table, &writes.operations).await?;
        let outcome = self
            .report_writes(command, &writes, &returned_schema, plan.returning.as_ref(), arguments)
            .await?;
        self.record_omitted_rows(schema, &writes.operations).await;
        writes.operations.extend(moved_rows.into_iter().chain(skipped_keys));
        self.buffer_writes(&plan.table, MutationBody::Operations(writes.operations))?;
        Ok(outcome)
    }

    /// Cancels the queries whose ids `query` returns. A rollback does not undo that.
    pub(super) async fn cancel_queries(
        &mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        let ids = self.collect_ids(query, arguments).await?;
        let count = crate::system::cancel_queries(&self.node.replication, ids).await;
        Ok(Outcome::Completed(format!("DELETE {count}")))
    }

    /// Returns `arguments`, followed by the values that the `constant_query` of a plan computes.
    pub(super) async fn append_constants(
        &mut self,
        constant_query: Option<&Arc<ast::Statement>>,
        arguments: &Arguments,
    ) -> SqlResult<Arguments> {
        let Some(query) = constant_query else { return Ok(arguments.clone()) };
        let rows = self.run_query(query, arguments, Vec::new()).await?;
        let batches =
            rows.source.into_stream().try_filter(|batch| std::future::ready(batch.num_rows() > 0));
        let batches: Vec<_> = self.node.run_stream(batches.take(2).boxed()).try_collect().await?;
        match &batches[..] {
            [batch] if batch.num_rows() == 1 => {
                let constants = batch.columns().iter().map(Argument::from_array);
                arguments
                    .iter()
                    .cloned()
                    .map(Ok)
                    .chain(constants)
                    .collect::<SqlResult<_>>()
                    .map(Arc::new)
            }
            _ => Err(SqlError::unsupported("a set-returning function in SET or WHERE")),
        }
    }

    /// Returns the values of the one text column of `query`.
    async fn collect_ids(
        &mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
    ) -> SqlResult<Vec<String>> {
        let batches = self.collect_query(query, arguments, Vec::new()).await?;
        let ids =
            batches.iter().flat_map(|batch| batch.column(0).as_string::<i32>().iter().flatten());
        Ok(ids.map(str::to_owned).collect())
    }

    /// Returns the same as [`Self::modify_by_query`] without a scan, if the statement allows that.
    async fn modify_by_key(
        &mut self,
        plan: &Arc<ModifyPlan>,
        arguments: &Arguments,
    ) -> SqlResult<Option<(Modification, Arc<TableSchema>)>> {
        let (schema, Some(by_key)) = (&plan.table.schema, &plan.by_key) else { return Ok(None) };
        if !self.list_dependent_columns(plan.get_assignments(), arguments, &[]).await?.is_empty() {
            return Ok(None);
        }
        let Ok(keys) = self.list_keys(schema, &by_key.predicate, arguments).await else {
            return Ok(None);
        };
        let bindings = self.build_bindings(arguments);
        if !keeps_keys(plan, &keys, &bindings) {
            return Ok(None);
        }
        let assignments = match by_key.predicate.is_exact {
            true => AssignmentPlan::bind_list_directly(plan.get_assignments(), schema, &bindings),
            false => Ok(None),
        };
        let (rows, has_unread_rows) = self.read_listed_rows(plan, &keys, true).await?;
        let mut skipped_keys = self.list_skipped_keys(plan, &bindings, &keys, &rows);
        // PostgreSQL checks `NOT NULL` only in a row that it writes.
        let assignments = match assignments {
            Err(error) if error.state == SqlState::NOT_NULL_VIOLATION && rows.is_empty() => None,
            result => result?,
        };
        let Some(assignments) = assignments else {
            let input = build_keyed_input(plan, &rows)?;
            drop((keys, rows));
            let query = if has_unread_rows { &by_key.unread_row_query } else { &by_key.query };
            let modification = self.modify_by_query(plan, query, arguments, vec![input]);
            let (modification, schema) = Box::pin(modification).await?;
            Box::pin(self.compute_skipped_writes(plan, by_key, arguments, &mut skipped_keys))
                .await?;
            return Ok(Some((Modification { skipped_keys, ..modification }, schema)));
        };
        let mut modification = Modification::default();
        let (mut reservation, mut byte_count) = (Reservation::default(), 0);
        for (index, row) in rows.into_iter().enumerate() {
            modification.add_row(plan, row, assignments.clone())?;
            let Writes { operations, returned_rows } = &modification.writes;
            byte_count += measure_operations(&operations[index..])
                + returned_rows.last().map_or(0, |row| measure_values(row));
            self.reserve_statement_memory(&mut reservation, byte_count)?;
            yield_periodically(index).await;
        }
        Ok(Some((Modification { skipped_keys, ..modification }, schema.clone())))
    }

    /// Does what [`Self::modify_by_query`] does for a scan, and adds the keys that it may have missed.
    async fn modify_by_scan(
        &mut self,
        plan: &Arc<ModifyPlan>,
        arguments: &Arguments,
    ) -> SqlResult<(Modification, Arc<TableSchema>)> {
        let (mut modification, schema) =
            self.modify_by_query(plan, &plan.query, arguments, Vec::new()).await?;
        let operations = &modification.writes.operations;
        modification.skipped_keys =
            Box::pin(self.list_keys_skipped_by_scan(plan, arguments, operations)).await?;
        Ok((modification, schema))
    }

    /// Reserves `byte_count` bytes for rows that the statement has not yet added to its transaction.
    pub(super) fn reserve_statement_memory(
        &self,
        reservation: &mut Reservation,
        byte_count: usize,
    ) -> SqlResult<()> {
        let mark_error = |error: SqlError| error.with_retry_reason(RetryReason::LargeWrite);
        check_transaction_size(self.transaction.writes.get_byte_count() + byte_count)
            .map_err(mark_error)?;
        let result = reservation.resize_buffer(&self.node, byte_count);
        result.map_err(|error| self.classify_memory_error(error, byte_count))
    }

    /// Returns the columns of `plans` with a sum whose amount turns out to depend on the row.
    pub(super) async fn list_dependent_columns(
        &mut self,
        plans: &[AssignmentPlan],
        arguments: &Arguments,
        inputs: &[RecordBatch],
    ) -> SqlResult<Vec<usize>> {
        let mut columns = Vec::new();
        for plan in plans {
            let Some(increment) = plan.get_increment() else { continue };
            let mut is_dependent = false;
            if let Some(query) = increment.independence_query.clone() {
                match Box::pin(self.bind_query(query, arguments.clone(), inputs.to_vec())).await {
                    Err(error) if error.state == SqlState::UNDEFINED_COLUMN => is_dependent = true,
                    result => drop(result?),
                }
            }
            if let Some(casts) = &increment.casts {
                let binding =
                    self.bind_query(casts.query.clone(), arguments.clone(), inputs.to_vec());
                is_dependent |= casts.may_round(&Box::pin(binding).await?.columns);
            }
            columns.extend(is_dependent.then_some(plan.column));
        }
        Ok(columns)
    }

    /// Returns the writes to the rows of `query`, and the columns of their returned rows.
    pub(super) async fn modify_by_query(
        &mut self,
        plan: &Arc<ModifyPlan>,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
        inputs: Vec<RecordBatch>,
    ) -> SqlResult<(Modification, Arc<TableSchema>)> {
        let dependent_columns =
            self.list_dependent_columns(plan.get_assignments(), arguments, &inputs).await?;
        let rows = self.run_query(query, arguments, inputs).await?;
        check_assigned_columns(
            &plan.table.schema,
            &AssignmentPlan::list_computed_columns(plan.get_assignments()),
            &rows.columns[plan.read_columns.len()..],
        )?;
        let (returned_schema, batches) =
            (plan.build_returned_schema(&rows.columns)?, rows.source.into_stream());
        let schema = returned_schema.clone();
        let bindings = self.build_bindings(arguments);
        let row_size = measure_null_row(&schema)
            + AssignmentPlan::measure_list(plan.get_assignments(), &schema, &bindings);
        let Bindings { transaction_timestamp, time_zone, id_generator, .. } = bindings;
        let (plan, arguments) = (plan.clone(), arguments.clone());
        let batches = if plan.has_join { remove_repeated_keys(&plan, batches) } else { batches };
        let convert_batch = move |batch: &RecordBatch| {
            let bindings = Bindings {
                arguments: &arguments,
                transaction_timestamp,
                time_zone,
                id_generator: id_generator.clone(),
                excluded_row: &[],
            };
            let part =
                Modification::from_batch(&plan, &schema, &bindings, batch, &dependent_columns)?;
            Ok((part.measure_writes(), part))
        };
        let mut parts = self.node.convert_stream(slice_batches(batches, row_size), convert_batch);
        let mut modification = Modification::default();
        let (mut reservation, mut byte_count) = (Reservation::default(), 0);
        let mut encoded_size = 0;
        while let Some(part) = parts.next().await {
            let (size, Modification { writes, moved_rows, .. }) =
                part.map_err(|error| self.classify_memory_error(error, byte_count))?;
            byte_count += size;
            self.reserve_statement_memory(&mut reservation, byte_count)?;
            // The pool does not count the batches of the query, which are large for a wide table.
            check_allocation(size)
                .map_err(|error| self.classify_memory_error(error, byte_count))?;
            encoded_size += measure_encoding(&writes.operations) + measure_encoding(&moved_rows);
            self.check_statement_fits_commit(encoded_size)?;
            modification.writes.operations.extend(writes.operations);
            modification.writes.returned_rows.extend(writes.returned_rows);
            modification.moved_rows.extend(moved_rows);
        }
        Ok((modification, returned_schema))
    }
}

impl Modification {
    /// Returns the approximate size in memory.
    fn measure_writes(&self) -> usize {
        let returned_sizes = self.writes.returned_rows.iter().map(|row| measure_values(row));
        measure_operations(&self.writes.operations)
            + measure_operations(&self.moved_rows)
            + returned_sizes.sum::<usize>()
    }

    /// Converts a batch of the plan's query.
    fn from_batch(
        plan: &ModifyPlan,
        schema: &TableSchema,
        bindings: &Bindings,
        batch: &RecordBatch,
        dependent_columns: &[usize],
    ) -> SqlResult<Self> {
        let (plans, joined_columns) =
            (plan.get_assignments(), plan.table.schema.columns.len()..schema.columns.len());
        let columns =
            [AssignmentPlan::list_computed_columns(plans), joined_columns.clone().collect()]
                .concat();
        for (column, array) in joined_columns.clone().rev().zip(batch.columns().iter().rev()) {
            let target = schema.columns[column].column_type;
            if array.data_type().is_decimal()
                && assign_array_in_zone(array, target, bindings.time_zone).is_err()
            {
                return Err(SqlError::unsupported(
                    "RETURNING of a joined table's NUMERIC with more digits than a NUMERIC column holds",
                ));
            }
        }
        let mut modification = Self::default();
        // The old values are not checked: those of a row that could not be read are NULL.
        let (old_arrays, computed_arrays) = batch.columns().split_at(plan.read_columns.len());
        let new_arrays = AssignmentPlan::convert_computed_arrays(
            plans,
            schema,
            &columns,
            computed_arrays,
            bindings.time_zone,
        )?;
        let old_arrays = old_arrays.iter().zip(&plan.read_columns).map(|(array, &column)| {
            assign_array_in_zone(array, schema.columns[column].column_type, bindings.time_zone)
        });
        let rows = read_rows(&[old_arrays.collect::<SqlResult<_>>()?, new_arrays].concat())?;
        for (index, values) in rows.into_iter().enumerate() {
            let mut values = values.into_iter();
            let mut old_row = expand_row(schema, &plan.read_columns, values.by_ref());
            for (column, value) in joined_columns.clone().rev().zip(values.by_ref().rev()) {
                old_row[column] = value;
            }
            let mut assignments = AssignmentPlan::bind_list(
                plans,
                schema,
                bindings,
                &old_row,
                values,
                dependent_columns,
            )?;
            let (amounts, is_unknown) =
                ((computed_arrays, index), |column: usize| old_row[column] == Value::Null);
            AssignmentPlan::defer_rounding(plans, schema, &mut assignments, amounts, is_unknown);
            modification.add_row(plan, old_row, assignments)?;
        }
        Ok(modification)
    }

    /// Adds the write to `old_row`, in which a column that was not read is NULL.
    fn add_row(
        &mut self,
        plan: &ModifyPlan,
        old_row: Row,
        mut assignments: Vec<Assignment>,
    ) -> SqlResult<()> {
        let schema = &plan.table.schema;
        let key = extract_key(schema, &old_row);
        let row = apply_assignments(schema, old_row, &assignments, format_value)?;
        self.writes.returned_rows.extend(plan.returning.as_ref().map(|_| row.clone()));
        self.writes.operations.push(if plan.assignments.is_none() {
            Operation::Delete { key }
        } else if extract_key(schema, &row) == key {
            let is_key_column =
                |id| schema.primary_key.iter().any(|&column| schema.columns[column].id == id);
            assignments.retain(|assignment| !is_key_column(assignment.column));
            Operation::Update { key, assignments }
        } else {
            let new_key = extract_key(schema, &row);
            self.moved_rows.push(Operation::InsertMoved { row, old_key: key.clone() });
            Operation::ChangeKey { key, new_key }
        });
        Ok(())
    }
}

/// Returns `rows` as the input of a query of `plan` by key.
pub(super) fn build_keyed_input(plan: &ModifyPlan, rows: &[Row]) -> SqlResult<RecordBatch> {
    let columns = describe_columns(&plan.table.schema, &plan.read_columns);
    build_projected_batch(&columns, plan.read_columns.iter().copied(), rows)
}

/// Returns whether `plan` assigns to each of `keys` only the values that it has, as an ORM does that
/// writes all columns.
fn keeps_keys(plan: &ModifyPlan, keys: &[Row], bindings: &Bindings) -> bool {
    let schema = &plan.table.schema;
    plan.get_assignments().iter().all(|assignment| {
        let index = schema.primary_key.iter().position(|&column| column == assignment.column);
        index.zip(assignment.get_operand()).is_none_or(|(index, operand)| {
            let value = operand.evaluate_for_column(bindings, schema, assignment.column);
            value.is_ok_and(|value| keys.iter().all(|key| key[index] == value))
        })
    })
}

/// A primary key. Most fit inline, so a set of millions grows without following pointers.
#[derive(PartialEq, Eq, Hash)]
enum EncodedKey {
    Inline([u8; 23]),
    Allocated(Box<[u8]>),
}

impl EncodedKey {
    fn new(bytes: &[u8]) -> Self {
        let mut inline = [0; 23];
        let Some(prefix) = inline.get_mut(..bytes.len()) else {
            return Self::Allocated(bytes.into());
        };
        prefix.copy_from_slice(bytes);
        Self::Inline(inline)
    }
}

/// Keeps the first row of each key in `batches`, the result of the query of `plan`. A join can
/// return a row several times, and PostgreSQL modifies it once.
fn remove_repeated_keys(plan: &ModifyPlan, batches: BatchStream) -> BatchStream {
    let is_key_column = |column| plan.table.schema.primary_key.contains(column);
    let key_columns: Vec<_> = plan.read_columns.iter().positions(is_key_column).collect();
    let mut modified_keys = HashSet::new();
    let filter_batch = move |batch: SqlResult<RecordBatch>| {
        let batch = batch?;
        let keys = batch.project(&key_columns)?;
        let fields = keys.columns().iter().map(|array| SortField::new(array.data_type().clone()));
        let keys = RowConverter::new(fields.collect())?.convert_columns(keys.columns())?;
        let mask = keys.iter().map(|key| Some(modified_keys.insert(EncodedKey::new(key.data()))));
        Ok(filter_record_batch(&batch, &BooleanArray::from_iter(mask))?)
    };
    batches.map(filter_batch).boxed()
}

/// Returns the row that has `values` in `columns`, and NULL in all others.
pub(super) fn expand_row(
    schema: &TableSchema,
    columns: &[usize],
    values: impl Iterator<Item = Value>,
) -> Row {
    let mut row = vec![Value::Null; schema.columns.len()];
    columns.iter().zip(values).for_each(|(&column, value)| row[column] = value);
    row
}
