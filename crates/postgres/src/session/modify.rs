//! Executes `UPDATE` and `DELETE`.
//!
//! By full primary key, the statement reads its row only to report what PostgreSQL would, and is
//! accepted if that read fails. With any other predicate or assignment it runs a query, and writes
//! one operation for each row. Either way an increment is written as an increment.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use datafusion::sql::sqlparser::ast;
use futures::{StreamExt, TryStreamExt};
use rumordb_sql::assign_array_in_zone;
use rumordb_types::{Assignment, MutationBody, Operation, SqlError, SqlResult, TableSchema, Value};

use super::insert::Writes;
use super::memory::Reservation;
use super::write_buffer::{check_transaction_size, measure_operations, measure_values};
use super::{Arguments, Outcome, Session};
use crate::plan::{AssignmentPlan, Bindings, ModifyPlan, Returning};
use crate::values::{
    Argument, Row, apply_assignments, check_assigned_columns, convert_computed_columns,
    extract_key, read_rows,
};

/// The writes of a statement so far.
#[derive(Default)]
struct Modification {
    writes: Writes,
    /// The rows whose key changes. They are inserted after all old keys are deleted.
    moved_rows: Vec<Operation>,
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
        let (schema, bindings) = (&plan.table.schema, self.build_bindings(arguments));
        let key = plan.key.as_ref().and_then(|key| key.evaluate_key(schema, &bindings));
        let (Modification { mut writes, moved_rows }, returned_schema) = if let Some(key) = key
            && let Some(assignments) =
                AssignmentPlan::bind_list_directly(plan.get_assignments(), schema, &bindings)?
        {
            (self.modify_by_key(plan, key, assignments).await?, schema.clone())
        } else {
            self.modify_by_query(plan, arguments).await?
        };
        for operations in [&writes.operations, &moved_rows] {
            self.check_operations(schema, &plan.conditions, operations).await?;
        }
        let outcome = self
            .report_writes(command, &writes, &returned_schema, plan.returning.as_ref(), arguments)
            .await?;
        writes.operations.extend(moved_rows);
        self.buffer_writes(&plan.table, MutationBody::Operations(writes.operations))?;
        Ok(outcome)
    }

    pub(super) async fn delete_conflicts(
        &mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        self.check_transaction_is_writable("DELETE")?;
        let ids = self.collect_ids(query, arguments).await?;
        let tag = format!("DELETE {}", ids.len());
        if !ids.is_empty() {
            let mutation_index = self.transaction.writes.get_mutation_count();
            self.transaction
                .writes
                .add_mutation(&self.node, rumordb_storage::build_conflict_deletion(&ids)?)?;
            self.transaction
                .deleted_conflicts
                .extend(ids.into_iter().map(|id| (Value::Text(id), mutation_index)));
        }
        Ok(Outcome::Completed(tag))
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

    async fn modify_by_key(
        &mut self,
        plan: &ModifyPlan,
        key: Row,
        assignments: Vec<Assignment>,
    ) -> SqlResult<Modification> {
        let schema = &plan.table.schema;
        let is_determined =
            |column| AssignmentPlan::determines_column(plan.get_assignments(), schema, column);
        let is_read_required = !Returning::lists_only(plan.returning.as_ref(), is_determined);
        let keys = [key];
        let old_row =
            match self.read_keys_before_write(&plan.table, &keys, is_read_required).await? {
                Some(mut rows) => rows.pop().flatten(),
                None => Some(expand_row(schema, &schema.primary_key, keys.into_iter().flatten())),
            };
        let mut modification = Modification::default();
        old_row.map_or(Ok(()), |row| modification.add_row(plan, row, assignments))?;
        Ok(modification)
    }

    /// Returns the writes, and the columns of their returned rows.
    async fn modify_by_query(
        &mut self,
        plan: &Arc<ModifyPlan>,
        arguments: &Arguments,
    ) -> SqlResult<(Modification, Arc<TableSchema>)> {
        let rows = self.run_query(&plan.query, arguments, Vec::new()).await?;
        check_assigned_columns(
            &plan.table.schema,
            &AssignmentPlan::list_computed_columns(plan.get_assignments()),
            &rows.columns[plan.read_columns.len()..],
        )?;
        let (returned_schema, batches) =
            (plan.build_returned_schema(&rows.columns)?, rows.source.into_stream());
        let schema = returned_schema.clone();
        let Bindings { transaction_timestamp, time_zone, .. } = self.build_bindings(arguments);
        let (plan, arguments) = (plan.clone(), arguments.clone());
        // A join can return a row several times. PostgreSQL modifies it once.
        let mut modified_keys = HashSet::new();
        let convert_batch = move |batch: SqlResult<RecordBatch>| {
            let bindings = Bindings {
                arguments: &arguments,
                transaction_timestamp,
                time_zone,
                excluded_row: &[],
            };
            Modification::from_batch(&plan, &schema, &bindings, &batch?, &mut modified_keys)
        };
        let mut parts = self.node.run_stream(batches.map(convert_batch).boxed());
        let mut modification = Modification::default();
        let (mut reservation, mut byte_count) = (Reservation::default(), 0);
        while let Some(Modification { writes, moved_rows }) = parts.try_next().await? {
            byte_count += measure_operations(&writes.operations) + measure_operations(&moved_rows);
            byte_count += writes.returned_rows.iter().map(|row| measure_values(row)).sum::<usize>();
            check_transaction_size(self.transaction.writes.get_byte_count() + byte_count)?;
            reservation.resize_buffer(&self.node, byte_count)?;
            modification.writes.operations.extend(writes.operations);
            modification.writes.returned_rows.extend(writes.returned_rows);
            modification.moved_rows.extend(moved_rows);
        }
        Ok((modification, returned_schema))
    }
}

impl Modification {
    /// Converts a batch of the plan's query, except for the rows whose key is in `modified_keys`.
    fn from_batch(
        plan: &ModifyPlan,
        schema: &TableSchema,
        bindings: &Bindings,
        batch: &RecordBatch,
        modified_keys: &mut HashSet<Row>,
    ) -> SqlResult<Self> {
        let (plans, joined_columns) =
            (plan.get_assignments(), plan.table.schema.columns.len()..schema.columns.len());
        let columns = [
            plan.read_columns.clone(),
            AssignmentPlan::list_computed_columns(plans),
            joined_columns.clone().collect(),
        ]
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
        for values in read_rows(&convert_computed_columns(
            schema,
            &columns,
            batch.columns(),
            bindings.time_zone,
        )?)? {
            let mut values = values.into_iter();
            let mut old_row = expand_row(schema, &plan.read_columns, values.by_ref());
            for (column, value) in joined_columns.clone().rev().zip(values.by_ref().rev()) {
                old_row[column] = value;
            }
            if modified_keys.insert(extract_key(schema, &old_row)) {
                let assignments = AssignmentPlan::bind_list(plans, schema, bindings, values)?;
                modification.add_row(plan, old_row, assignments)?;
            }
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
        let row = apply_assignments(schema, old_row, &assignments)?;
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
            self.moved_rows.push(Operation::Insert { row });
            Operation::ChangeKey { key, new_key }
        });
        Ok(())
    }
}

/// Returns the row that has `values` in `columns`, and NULL in all others.
fn expand_row(schema: &TableSchema, columns: &[usize], values: impl Iterator<Item = Value>) -> Row {
    let mut row = vec![Value::Null; schema.columns.len()];
    columns.iter().zip(values).for_each(|(&column, value)| row[column] = value);
    row
}
