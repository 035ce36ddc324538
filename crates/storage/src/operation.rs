//! Operations in their stored form: a row of a segment, and the action that a commit did with it.

pub(crate) use rumordb_types::provenance::{
    Action, CommitHeader, Position, Provenance, measure_heap_size, measure_values,
};
use rumordb_types::{ColumnId, SqlError, SqlResult, TableSchema, Value};

/// The values of all columns of a table, in schema order.
pub(crate) type Row = Vec<Value>;

/// The values of the primary key, in key order.
pub(crate) type Key = Vec<Value>;

pub(crate) fn extract_key(row: &[Value], schema: &TableSchema) -> Key {
    schema.primary_key.iter().map(|&index| row[index].clone()).collect()
}

/// Returns the index of `column`, and fails unless that is a column of `schema` outside its key.
pub(crate) fn find_assignable_column(schema: &TableSchema, column: ColumnId) -> SqlResult<usize> {
    let index =
        schema.find_column_by_id(column).filter(|index| !schema.primary_key.contains(index));
    index.ok_or_else(|| {
        SqlError::internal(format!("table \"{}\" has no assignable column {column}", schema.name))
    })
}
