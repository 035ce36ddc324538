//! The registers, which many commits update, and the definitions of the tables that DDL creates.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use rumordb_catalog::{ColumnSpecification, TableDefinition};
use rumordb_replication::testing::table::SCHEMA;
use rumordb_storage::SnapshotPart;
use rumordb_types::{
    Assignment, AssignmentAction, ColumnDefinition, ColumnId, ColumnType, Distribution, Mutation,
    MutationBody, Operation, SqlResult, TableId, TableSchema, UpsertBranch, Value,
};

pub const REGISTER_COUNT: i64 = 4;

/// A key, the number of updates, and the index of the last one in the history.
pub static REGISTER_SCHEMA: LazyLock<Arc<TableSchema>> = LazyLock::new(|| {
    let columns = ["id", "update_count", "writer"].into_iter().zip(1..).map(|(name, id)| {
        ColumnDefinition { id: ColumnId(id), name: name.to_owned(), ..SCHEMA.columns[0].clone() }
    });
    let (id, name) = (TableId(1001), "registers".to_owned());
    Arc::new(TableSchema { id, name, columns: columns.collect(), ..TableSchema::clone(&SCHEMA) })
});

/// Returns the upsert that increments the count of register `key` and sets its `writer`.
pub fn build_update(key: i64, writer: usize) -> Mutation {
    let (one, writer) = (Value::Integer(1), Value::Integer(writer as i64));
    let operation = Operation::Upsert {
        row: vec![Value::Integer(key), one.clone(), writer.clone()],
        assignments: vec![
            Assignment { column: ColumnId(2), action: AssignmentAction::Increment(one) },
            Assignment { column: ColumnId(3), action: AssignmentAction::Set(writer) },
        ],
        branch: UpsertBranch::Unknown,
        defaults: Default::default(),
    };
    Mutation { schema: REGISTER_SCHEMA.clone(), body: MutationBody::Operations(vec![operation]) }
}

pub fn build_definition(name: &str, key_name: &str) -> TableDefinition {
    let key = ColumnSpecification { is_nullable: false, ..build_nullable_column(key_name) };
    TableDefinition {
        name: name.to_owned(),
        columns: vec![key],
        primary_key: vec![0],
        distribution: Distribution::Hash(vec![0]),
        checks: Vec::new(),
    }
}

pub fn build_nullable_column(name: &str) -> ColumnSpecification {
    ColumnSpecification {
        name: name.to_owned(),
        column_type: ColumnType::BigInt,
        is_nullable: true,
        is_hidden: false,
        missing_value: Value::Null,
        default: None,
    }
}

/// Returns the keys of the visible rows of `part`, which belongs to [`SCHEMA`].
pub fn read_keys(part: &SnapshotPart) -> SqlResult<Vec<i64>> {
    let column = (SCHEMA.columns[0].id, ColumnType::BigInt);
    let arrays = part.segment.read_rows(&[column], 0..part.segment.get_row_count())?;
    let is_visible = |row| part.excluded_rows.as_ref().is_none_or(|rows| !rows.contains(row));
    let keys = (0..).zip(arrays[0].as_primitive::<Int64Type>().values());
    Ok(keys.filter(|&(row, _)| is_visible(row)).map(|(_, &key)| key).collect())
}
