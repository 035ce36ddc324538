//! Converts the entries of the outbox to operations on the local tables.
//!
//! The tables can have changed since an entry was written. An operation that no longer fits is left out,
//! because the cluster decides about it.

use std::sync::Arc;

use rumordb_catalog::CatalogTable;
use rumordb_types::{Assignment, DefaultColumns, Operation, TableSchema, Value};

use super::keys::{Position, Row};
use crate::message::PublishedTable;
use crate::transaction::{Transaction, WriteKind, WrittenRow, parse_value};

/// An operation of the outbox. Its row lacks the pending column.
pub(super) struct PendingOperation {
    pub table_index: usize,
    pub position: Position,
    pub key: Row,
    pub operation: Operation,
}

/// Iterates over the operations of `transactions` on `tables`, whose copies are `local_tables`.
pub(super) fn iter_operations<'a>(
    tables: &'a [Arc<PublishedTable>],
    local_tables: &'a [Arc<CatalogTable>],
    transactions: &'a [(u64, Transaction)],
) -> impl Iterator<Item = PendingOperation> + Send + 'a {
    transactions.iter().flat_map(move |(sequence, transaction)| {
        let operations = transaction.writes.iter().filter_map(move |write| {
            let target = &write.target;
            let table_index = tables.iter().position(|table| table.name == target.table_name)?;
            let (table, schema) = (&tables[table_index], &local_tables[table_index].schema);
            let mut sources = vec![None; table.columns.len()];
            for (source, column) in target.columns.iter().enumerate() {
                table.find_column(target, column).inspect(|&index| sources[index] = Some(source));
            }
            let is_key_source = |&index: &usize| {
                sources[index].is_some_and(|source| write.key_columns.contains(&source))
            };
            let has_key = table.primary_key.len() == write.key_columns.len()
                && table.primary_key.iter().all(is_key_source);
            let is_applicable = write.kind == WriteKind::Insert || has_key;
            Some(write.iter_rows().filter_map(move |row| {
                let operation = convert_row(table, schema, &sources, write.kind, &row);
                let operation = operation.filter(|_| is_applicable);
                if operation.is_none() {
                    tracing::warn!(
                        sequence,
                        table = table.name,
                        "a pending write no longer fits its table"
                    );
                }
                Some((table_index, operation?))
            }))
        });
        operations.flatten().enumerate().map(|(index, (table_index, operation))| {
            let key = operation.iter_key(&local_tables[table_index].schema).cloned().collect();
            PendingOperation { table_index, position: (*sequence, index), key, operation }
        })
    })
}

/// Returns the operation of `row`, which has the columns of `table` at `sources`, if that is valid.
fn convert_row(
    table: &PublishedTable,
    schema: &TableSchema,
    sources: &[Option<usize>],
    kind: WriteKind,
    row: &WrittenRow,
) -> Option<Operation> {
    let convert_value = |index: usize| {
        let (_, column) = &table.columns[index];
        let value = match sources[index] {
            Some(source) => parse_value(column.column_type, row.values[source]).ok()?,
            None => column.missing_value.clone(),
        };
        (column.is_nullable || value != Value::Null).then_some(value)
    };
    let values: Row = match kind.has_row() {
        true => (0..sources.len()).map(convert_value).collect::<Option<_>>()?,
        false => table.primary_key.iter().copied().map(convert_value).collect::<Option<_>>()?,
    };
    let mut assignments = Vec::new();
    for (source, action) in row.iter_actions() {
        let Some(index) = sources.iter().position(|&other| other == Some(source)) else { continue };
        let column = &schema.columns[index];
        let action = action.parse_action(column.column_type, action.get_bounds(column.column_type));
        let action = action
            .ok()
            .filter(|action| column.is_nullable || *action.get_operand() != Value::Null)?;
        assignments.push(Assignment { column: column.id, action });
    }
    Some(match kind {
        WriteKind::Insert => Operation::InsertNew { row: values },
        WriteKind::Upsert => {
            let defaults = DefaultColumns::default();
            Operation::Upsert { row: values, assignments, branch: row.branch, defaults }
        }
        WriteKind::Update => Operation::Update { key: values, assignments },
        WriteKind::Delete => Operation::Delete { key: values },
    })
}
