//! The rows and values that the operations of a commit replace.

use rumordb_types::hash::hash_key;
use rumordb_types::{
    Assignment, ColumnId, Mutation, MutationBody, Operation, TableId, TableSchema, UpsertBranch,
};

/// A table and the hash of a primary key.
pub(super) type RowId = (TableId, u64);

/// A row, and a column or with `None` all.
pub(super) type Cell = (RowId, Option<ColumnId>);

pub(super) fn list_operations(
    mutations: &[Mutation],
) -> impl Iterator<Item = (&TableSchema, &Operation)> {
    mutations.iter().flat_map(|Mutation { schema, body }| {
        get_operations(body).iter().map(|operation| (&**schema, operation))
    })
}

/// Returns the operations of `body`. Blocks have none.
pub(super) fn get_operations(body: &MutationBody) -> &[Operation] {
    match body {
        MutationBody::Operations(operations) => operations,
        MutationBody::Blocks(_) => &[],
    }
}

pub(super) fn identify_row(schema: &TableSchema, operation: &Operation) -> RowId {
    (schema.id, hash_key(operation.iter_key(schema)))
}

/// Returns whether the statement of `operation` has written a whole row.
pub(super) fn inserts_row(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Insert { .. }
            | Operation::InsertIfAbsent { .. }
            | Operation::InsertMoved { .. }
            | Operation::InsertNew { .. }
            | Operation::Upsert { branch: UpsertBranch::Insert, .. }
    )
}

/// Returns whether the statement of `operation` has written or removed a whole row.
pub(super) fn replaces_row(operation: &Operation) -> bool {
    inserts_row(operation)
        || !matches!(
            operation,
            Operation::Update { .. } | Operation::Upsert { .. } | Operation::Skip { .. }
        )
}

/// Returns whether `operation` replaces values without a conflict if it has seen them.
pub(super) fn overwrites_values(operation: &Operation) -> bool {
    match operation {
        Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. } => {
            assignments.iter().any(|assigned| !assigned.action.is_increment())
        }
        Operation::Delete { .. } | Operation::ChangeKey { .. } => true,
        _ => false,
    }
}

/// Returns whether `operation` does that to `column`.
pub(super) fn overwrites_column(operation: &Operation, column: ColumnId) -> bool {
    match operation {
        Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. } => {
            assignments
                .iter()
                .any(|assigned| assigned.column == column && !assigned.action.is_increment())
        }
        _ => overwrites_values(operation),
    }
}

/// Returns the assignments of `operation`, which only an update and an upsert have.
pub(super) fn get_assignments(operation: &Operation) -> &[Assignment] {
    match operation {
        Operation::Update { assignments, .. } | Operation::Upsert { assignments, .. } => {
            assignments
        }
        _ => &[],
    }
}
