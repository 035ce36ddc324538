//! Rows of a table: their constraints, the effect of an operation, and conversion to batches.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Decimal128Type, Field, Schema};
use rumordb_sql::{ResultColumn, TimeZone, assign_array_in_zone, check_assignment};
use rumordb_types::array::{build_array, read_value};
use rumordb_types::increment::{IncrementError, is_within_type_range};
use rumordb_types::{
    Assignment, ColumnDefinition, ColumnId, ColumnType, Operation, SqlError, SqlResult, SqlState,
    TableSchema, Value,
};

use super::{add_location, format_value};

/// The values of all columns of a table, or of its primary key.
pub type Row = Vec<Value>;

/// Returns the primary key of `row`.
pub fn extract_key(schema: &TableSchema, row: &[Value]) -> Row {
    schema.primary_key.iter().map(|&column| row[column].clone()).collect()
}

/// Returns the indices of the columns that `SELECT *` lists.
pub fn list_visible_columns(schema: &TableSchema) -> Vec<usize> {
    (0..schema.columns.len()).filter(|&index| !schema.columns[index].is_hidden).collect()
}

/// Returns the index of the visible column called `name`.
pub fn find_visible_column(schema: &TableSchema, name: &str) -> SqlResult<usize> {
    let index = schema.find_column_by_name(name).filter(|&index| !schema.columns[index].is_hidden);
    index.ok_or_else(|| {
        let message = format!("column \"{name}\" of relation \"{}\" does not exist", schema.name);
        SqlError::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

/// Returns the id of the visible column called `name`.
pub fn find_column_id(schema: &TableSchema, name: &str) -> SqlResult<ColumnId> {
    find_visible_column(schema, name).map(|index| schema.columns[index].id)
}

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

/// Checks that each of `sources`, the columns of a query, can be assigned to that of `columns`.
pub fn check_assigned_columns(
    schema: &TableSchema,
    columns: &[usize],
    sources: &[ResultColumn],
) -> SqlResult<()> {
    for (&column, source) in columns.iter().zip(sources).filter(|(_, source)| !source.is_untyped) {
        if let Err(error) = check_assignment(source.column_type, schema.columns[column].column_type)
        {
            check_column_value(schema, column, Err(error))?;
        }
    }
    Ok(())
}

/// Converts `array` for storage in `column`. An error names the row if `first_row_number` is given.
pub fn convert_column_array(
    schema: &TableSchema,
    column: usize,
    array: &ArrayRef,
    first_row_number: Option<usize>,
    zone: TimeZone,
) -> SqlResult<ArrayRef> {
    let column_type = schema.columns[column].column_type;
    let convert_array = |array: &ArrayRef| -> SqlResult<ArrayRef> {
        let converted = assign_array_in_zone(array, column_type, zone)?;
        if let Some(decimals) = converted.as_primitive_opt::<Decimal128Type>()
            && decimals.validate_decimal_precision(decimals.precision()).is_err()
        {
            for unscaled in decimals.iter().flatten() {
                check_range(column_type, Value::Decimal(unscaled))?;
            }
        }
        Ok(converted)
    };
    let converted = convert_array(array);
    let is_valid =
        |converted: &ArrayRef| schema.columns[column].is_nullable || converted.null_count() == 0;
    if !converted.as_ref().is_ok_and(is_valid) {
        for row in 0..array.len() {
            let value = convert_array(&array.slice(row, 1)).and_then(|cell| read_value(&cell, 0));
            check_column_value(schema, column, value).map_err(|error| match first_row_number {
                Some(first) => add_location(error, format_args!("row {}", first + row)),
                None => error,
            })?;
        }
    }
    converted
}

/// Converts the `arrays` that a query has computed for storage in `columns`.
pub fn convert_computed_columns(
    schema: &TableSchema,
    columns: &[usize],
    arrays: &[ArrayRef],
    zone: TimeZone,
) -> SqlResult<Vec<ArrayRef>> {
    let convert_array = |(&column, array)| convert_column_array(schema, column, array, None, zone);
    columns.iter().zip(arrays).map(convert_array).collect()
}

/// Returns `value` if it is within the range of `column_type`.
pub fn check_range(column_type: ColumnType, value: Value) -> SqlResult<Value> {
    if is_within_type_range(column_type, &value) {
        return Ok(value);
    }
    Err(build_range_error(column_type, format_value(column_type, &value)))
}

/// Returns the row that a key holds after `operation`, if it held `old_row` before.
pub fn apply_operation(
    schema: &TableSchema,
    old_row: Option<Row>,
    operation: &Operation,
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
            | Operation::Skip { .. },
            old_row,
        ) => Ok(old_row),
        (Operation::Delete { .. } | Operation::ChangeKey { .. }, _)
        | (Operation::Update { .. }, None) => Ok(None),
        (
            Operation::Upsert { assignments, .. }
            | Operation::UpsertVersion1 { assignments, .. }
            | Operation::Update { assignments, .. },
            Some(row),
        ) => apply_assignments(schema, row, assignments).map(Some),
    }
}

/// Returns `row` after `assignments`.
pub fn apply_assignments(
    schema: &TableSchema,
    mut row: Row,
    assignments: &[Assignment],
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

fn build_range_error(column_type: ColumnType, value: String) -> SqlError {
    let message = format!("value {value} is out of range for type {column_type}");
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

/// Returns the names and types of the columns of `schema` with `indices`.
pub fn describe_columns(schema: &TableSchema, indices: &[usize]) -> Vec<ResultColumn> {
    let columns = indices.iter().map(|&index| &schema.columns[index]);
    let describe_column =
        |column: &ColumnDefinition| ResultColumn::new(column.name.clone(), column.column_type);
    columns.map(describe_column).collect()
}

/// Builds a batch of `columns`, in which column `i` holds the values at `indices[i]` of `rows`.
pub fn build_projected_batch(
    columns: &[ResultColumn],
    indices: impl IntoIterator<Item = usize>,
    rows: &[Row],
) -> SqlResult<RecordBatch> {
    let build_column = |(column, index): (&ResultColumn, usize)| {
        build_array(column.column_type, rows.iter().map(|row| &row[index]))
    };
    let arrays = columns.iter().zip(indices).map(build_column).collect::<SqlResult<_>>()?;
    let build_field =
        |column: &ResultColumn| Field::new(&column.name, column.column_type.to_arrow(), true);
    let schema = Arc::new(Schema::new(columns.iter().map(build_field).collect::<Vec<_>>()));
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    Ok(RecordBatch::try_new_with_options(schema, arrays, &options)?)
}

/// Builds a batch of `columns` from `rows` that have a value for each.
pub fn build_batch(columns: &[ResultColumn], rows: &[Row]) -> SqlResult<RecordBatch> {
    build_projected_batch(columns, 0.., rows)
}

/// Returns the rows of `arrays`, which have equal lengths and the Arrow types of columns.
pub fn read_rows(arrays: &[ArrayRef]) -> SqlResult<Vec<Row>> {
    let read_row = |row| arrays.iter().map(|array| read_value(array, row)).collect();
    (0..arrays.first().map_or(0, |array| array.len())).map(read_row).collect()
}
