//! Rows of a table: their columns, their constraints, and conversion to batches.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Decimal128Type, Field, Schema};
use rumordb_sql::{ResultColumn, TimeZone, assign_array_in_zone, check_assignment};
use rumordb_transaction::{Row, build_range_error, check_column_value};
use rumordb_types::array::{build_array, read_value};
use rumordb_types::increment::is_within_type_range;
use rumordb_types::{
    ColumnDefinition, ColumnId, ColumnType, SqlError, SqlResult, SqlState, TableSchema, Value,
};

use super::{add_location, format_value};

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

/// Checks that each of `sources`, the columns of a query, can be assigned to that of `columns`.
pub fn check_assigned_columns(
    schema: &TableSchema,
    columns: &[usize],
    sources: &[ResultColumn],
) -> SqlResult<()> {
    for (&column, source) in columns.iter().zip(sources).filter(|(_, source)| !source.is_untyped) {
        let target = match (schema.columns[column].column_type, source.find_element_type()) {
            (ColumnType::Array(element), Some(_)) => element.to_column_type(),
            (target, _) => target,
        };
        if let Err(error) = check_assignment(source.column_type, target) {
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
