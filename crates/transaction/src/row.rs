//! The effect of an operation on a row, as its own transaction sees it.

use arrow::array::ArrayRef;
use rumordb_types::array::read_value;
use rumordb_types::increment::IncrementError;
use rumordb_types::{
    Assignment, ColumnDefinition, ColumnType, Operation, SqlError, SqlResult, SqlState,
    TableSchema, Value,
};

/// Returns the text of a value, for an error message.
pub type ValueFormatter = fn(ColumnType, &Value) -> String;

/// The values of all columns of a table, or of its primary key.
pub type Row = Vec<Value>;

/// Checks the `NOT NULL` constraint on a `converted` value, and names the column in any error.
pub fn check_column_value(
    schema: &TableSchema,
    column: usize,
    converted: SqlResult<Value>,
) -> SqlResult<Value> {
    let describe_column =
        || format!("column \"{}\" of relation \"{}\"", schema.columns[column].name, schema.name);
    match converted {
        Ok(Value::Null) if !schema.columns[column].is_nullable => Err(SqlError::new(
            SqlState::NOT_NULL_VIOLATION,
            format!("null value in {} violates not-null constraint", describe_column()),
        )),
        Ok(value) => Ok(value),
        Err(error) => {
            Err(SqlError { message: format!("{error} in {}", describe_column()), ..error })
        }
    }
}

/// Returns the row that a key holds after `operation`, if it held `old_row` before.
pub fn apply_operation(
    schema: &TableSchema,
    old_row: Option<Row>,
    operation: &Operation,
    format_value: ValueFormatter,
) -> SqlResult<Option<Row>> {
    match (operation, old_row) {
        (
            Operation::Insert { row }
            | Operation::InsertMoved { row, .. }
            | Operation::InsertMovedVersion1 { row },
            _,
        )
        | (
            Operation::InsertNew { row }
            | Operation::InsertIfAbsent { row }
            | Operation::UpsertVersion1 { row, .. }
            | Operation::Upsert { row, .. },
            None,
        ) => Ok(Some(row.clone())),
        (
            Operation::InsertNew { .. }
            | Operation::InsertIfAbsent { .. }
            | Operation::InsertIfExpired { .. }
            | Operation::Skip { .. }
            | Operation::Stamp { .. },
            old_row,
        ) => Ok(old_row),
        (Operation::Delete { .. } | Operation::ChangeKey { .. }, _)
        | (Operation::Update { .. }, None) => Ok(None),
        (
            Operation::Upsert { assignments, .. }
            | Operation::UpsertVersion1 { assignments, .. }
            | Operation::Update { assignments, .. },
            Some(row),
        ) => apply_assignments(schema, row, assignments, format_value).map(Some),
    }
}

/// Returns `row` after `assignments`.
pub fn apply_assignments(
    schema: &TableSchema,
    mut row: Row,
    assignments: &[Assignment],
    format_value: ValueFormatter,
) -> SqlResult<Row> {
    for assignment in assignments {
        let Some(column) = schema.find_column_by_id(assignment.column) else { continue };
        let (action, old_value) = (&assignment.action, &row[column]);
        // The old value is also NULL in a row that could not be read.
        if *old_value == Value::Null && action.is_increment() {
            continue;
        }
        let definition @ ColumnDefinition { name, column_type, .. } = &schema.columns[column];
        row[column] = action.compute_value(definition, old_value).or_else(|error| match error {
            IncrementError::NullValue => check_column_value(schema, column, Ok(Value::Null)),
            IncrementError::OutOfRange => {
                let terms = [old_value, action.get_operand()];
                let sum = terms.map(|value| format_value(*column_type, value)).join(" + ");
                check_column_value(schema, column, Err(build_range_error(*column_type, sum)))
            }
            IncrementError::OutOfBounds(sum) => {
                let message = format!(
                    "new row for relation \"{}\" violates a check constraint ({name} = {})",
                    schema.name,
                    format_value(*column_type, &sum)
                );
                Err(SqlError::new(SqlState::CHECK_VIOLATION, message))
            }
        })?;
    }
    Ok(row)
}

/// Returns the error for `value`, the text of a value that `column_type` cannot hold.
pub fn build_range_error(column_type: ColumnType, value: String) -> SqlError {
    let message = format!("value {value} is out of range for type {column_type}");
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

/// Returns the rows of `arrays`, which have equal lengths and the Arrow types of columns.
pub fn read_rows(arrays: &[ArrayRef]) -> SqlResult<Vec<Row>> {
    let read_row = |row| arrays.iter().map(|array| read_value(array, row)).collect();
    (0..arrays.first().map_or(0, |array| array.len())).map(read_row).collect()
}
