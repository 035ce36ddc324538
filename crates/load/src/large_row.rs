//! Divides a row of a backup that is too large for one commit. Only updates can have built such a row,
//! so the restore builds it by updates too.

use arrow::array::RecordBatch;
use itertools::Itertools;
use rumordb_types::array::{build_array, compute_batch_size};
use rumordb_types::{ColumnType, SqlResult, Value};

use crate::table::Table;

/// The total size of the values that the insert has besides the key and the largest value.
const MAX_SMALL_VALUE_BYTES: usize = 256 << 10;

/// Returns an insert of `row` in which all large values but the largest are empty, and for each of
/// those an update with the primary key and that value.
pub fn split_row(table: &Table, row: &RecordBatch) -> SqlResult<(RecordBatch, Vec<RecordBatch>)> {
    let (mut key_indexes, mut large_values) = (Vec::new(), Vec::new());
    for (index, field) in row.schema_ref().fields().iter().enumerate() {
        let Some(column) = table.find_column(field.name()) else { continue };
        let size = compute_batch_size(&row.project(&[index])?);
        if column.is_primary_key {
            key_indexes.push(index);
        } else if size > MAX_SMALL_VALUE_BYTES / row.num_columns() {
            large_values.push((size, index, column.column_type));
        }
    }
    let (mut arrays, mut updates) = (row.columns().to_vec(), Vec::new());
    for (_, index, column_type) in
        large_values.into_iter().sorted_by_key(|value| value.0).rev().skip(1)
    {
        let empty_value = match column_type {
            ColumnType::Bytea => Value::Bytes(Vec::new()),
            ColumnType::Text | ColumnType::Varchar { .. } | ColumnType::Char { .. } => {
                Value::Text(String::new())
            }
            ColumnType::Json | ColumnType::Jsonb => Value::Text("null".into()),
            ColumnType::Array(_) => Value::Text("{}".into()),
            _ => continue,
        };
        arrays[index] = build_array(column_type, &[empty_value])?;
        updates.push(row.project(&[&key_indexes[..], &[index]].concat())?);
    }
    Ok((RecordBatch::try_new(row.schema(), arrays)?, updates))
}
