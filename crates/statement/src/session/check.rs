//! Evaluates the `CHECK` constraints of a table on the values that a statement writes.

use std::sync::Arc;

use arrow::array::RecordBatch;
use itertools::Itertools;
use rumordb_sql::assign_array;
use rumordb_types::array::read_value;
use rumordb_types::increment::is_within_bounds;
use rumordb_types::{Operation, SqlError, SqlResult, SqlState, TableSchema, Value};

use super::Session;
use crate::plan::check::{Condition, Rule};
use crate::values::{Row, build_batch, describe_columns, format_value};

/// The rows that a statement checks before it lets other connections run.
const ROWS_PER_CHECK: usize = 8192;

impl Session {
    /// Checks `rows`, which have all columns of `schema`.
    pub(super) async fn check_rows(
        &mut self,
        schema: &TableSchema,
        conditions: &[Condition],
        rows: &[Row],
    ) -> SqlResult<()> {
        for condition in conditions {
            let project_row = |row: &Row| Some(project_columns(row, condition));
            Box::pin(self.check_items(schema, condition, rows, project_row)).await?;
        }
        Ok(())
    }

    /// Checks the values that the assignments of `operations` set, and the rows that they insert.
    pub(super) async fn check_operations(
        &mut self,
        schema: &TableSchema,
        conditions: &[Condition],
        operations: &[Operation],
    ) -> SqlResult<()> {
        for condition in conditions {
            let get_values =
                |operation: &Operation| get_written_values(schema, condition, operation);
            self.check_items(schema, condition, operations, get_values).await?;
        }
        Ok(())
    }

    /// Checks `batch`, which has the columns of `condition`.
    pub(super) async fn check_batch(
        &mut self,
        schema: &TableSchema,
        condition: &Condition,
        batch: RecordBatch,
    ) -> SqlResult<()> {
        let violation = match &condition.rule {
            Rule::Range(bounds) => {
                let (array, bounds) = (batch.column(0).clone(), bounds.clone());
                let byte_count = array.len() * size_of::<Value>();
                let find_row = move || {
                    let values = (0..array.len()).map(|row| read_value(&array, row));
                    values.process_results(|mut values| {
                        values.position(|value| !is_within_bounds(&value, &bounds))
                    })
                };
                self.node.run_conversion(byte_count, find_row).await?.map(|row| batch.slice(row, 1))
            }
            Rule::Query(query) => {
                let batches = self.collect_query(query, &Arc::default(), vec![batch]).await?;
                batches.into_iter().find(|batch| batch.num_rows() > 0)
            }
        };
        violation.map_or(Ok(()), |rows| Err(build_violation_error(schema, condition, &rows)?))
    }

    async fn check_items<T>(
        &mut self,
        schema: &TableSchema,
        condition: &Condition,
        items: &[T],
        get_values: impl Fn(&T) -> Option<Row>,
    ) -> SqlResult<()> {
        for chunk in items.chunks(ROWS_PER_CHECK) {
            let rows = chunk.iter().filter_map(&get_values).collect_vec();
            if !rows.is_empty() {
                let batch = build_batch(&describe_columns(schema, &condition.columns), &rows)?;
                self.check_batch(schema, condition, batch).await?;
            }
            if chunk.len() == ROWS_PER_CHECK {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }
}

fn project_columns(row: &Row, condition: &Condition) -> Row {
    condition.columns.iter().map(|&column| row[column].clone()).collect()
}

/// Returns the values of the columns of `condition` after `operation`, if that sets them.
fn get_written_values(
    schema: &TableSchema,
    condition: &Condition,
    operation: &Operation,
) -> Option<Row> {
    let assignments = match operation {
        Operation::Insert { row }
        | Operation::InsertMoved { row, .. }
        | Operation::InsertMovedVersion1 { row }
        | Operation::InsertNew { row } => {
            return Some(project_columns(row, condition));
        }
        Operation::Upsert { assignments, .. }
        | Operation::UpsertVersion1 { assignments, .. }
        | Operation::Update { assignments, .. } => assignments,
        Operation::InsertIfAbsent { .. }
        | Operation::InsertIfExpired { .. }
        | Operation::Delete { .. }
        | Operation::ChangeKey { .. }
        | Operation::Skip { .. }
        | Operation::Stamp { .. } => return None,
    };
    let get_value = |&column: &usize| {
        if let Some(position) = schema.primary_key.iter().position(|&index| index == column) {
            return operation.iter_key(schema).nth(position).cloned();
        }
        let id = schema.columns[column].id;
        assignments
            .iter()
            .find(|assignment| assignment.column == id)?
            .action
            .get_set_value()
            .cloned()
    };
    let reads_only_key = condition.columns.iter().all(|column| schema.primary_key.contains(column));
    if reads_only_key { None } else { condition.columns.iter().map(get_value).collect() }
}

/// Returns the error that names the values of the first of `rows`.
fn build_violation_error(
    schema: &TableSchema,
    condition: &Condition,
    rows: &RecordBatch,
) -> SqlResult<SqlError> {
    let mut values = Vec::new();
    for (&index, array) in condition.columns.iter().zip(rows.columns()) {
        let column = &schema.columns[index];
        let text = match read_value(&assign_array(&array.slice(0, 1), column.column_type)?, 0)? {
            Value::Null => "NULL".to_owned(),
            value => format_value(column.column_type, &value),
        };
        values.push(format!("{} = {text:.64}", column.name));
    }
    let message = format!(
        "new row for relation \"{}\" violates check constraint \"{}\" ({})",
        schema.name,
        condition.constraint_name,
        values.join(", ")
    );
    Ok(SqlError::new(SqlState::CHECK_VIOLATION, message))
}
