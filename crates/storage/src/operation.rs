//! Operations in their stored form: a row of a segment, and the action that a commit did with it.

use std::sync::Arc;

use rumordb_types::{
    Assignment, ColumnId, Commit, CommitId, DefaultColumns, Dependencies, HybridTimestamp,
    Operation, SkippedWrite, SqlError, SqlResult, TableSchema, UpsertBranch, Value,
};
use serde::{Deserialize, Serialize};

/// The values of all columns of a table, in schema order.
pub(crate) type Row = Vec<Value>;
/// The values of the primary key, in key order.
pub(crate) type Key = Vec<Value>;

/// A commit without its writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommitHeader {
    pub id: CommitId,
    pub timestamp: HybridTimestamp,
    pub dependencies: Dependencies,
}

/// An [`Operation`] without its row or key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Action {
    Insert,
    /// An insert that arrived in a block, and is sent on in one.
    BulkInsert,
    InsertNew,
    InsertIfAbsent,
    UpsertVersion1(Vec<Assignment>),
    Update(Vec<Assignment>),
    Delete,
    /// The removal of a row that the commit inserts with this key.
    ChangeKey(Key),
    InsertIfExpired,
    Skip(Arc<SkippedWrite>),
    InsertMovedVersion1,
    Upsert(Vec<Assignment>, UpsertBranch, DefaultColumns),
    /// The insert of a row that the commit removes from this key.
    InsertMoved(Key),
}

/// The origin of a stored row: which commit did what with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Provenance {
    pub commit: CommitHeader,
    /// The index among the commit's operations on the table in this partition.
    pub ordinal: u64,
    pub action: Action,
}

/// The position of an operation in the replay order.
pub(crate) type Position = (HybridTimestamp, CommitId, u64);

impl CommitHeader {
    pub fn from_commit(commit: &Commit) -> Self {
        Self {
            id: commit.id,
            timestamp: commit.timestamp,
            dependencies: commit.dependencies.clone(),
        }
    }

    /// Returns whether `other` is this commit or one of its dependencies.
    pub fn has_seen(&self, other: CommitId) -> bool {
        other == self.id || self.dependencies.has_seen(self.id.origin, other)
    }

    /// Returns whether the earlier commit `other`, of `timestamp`, is unseen and had not long been visible.
    pub fn is_concurrent_with(&self, other: CommitId, timestamp: HybridTimestamp) -> bool {
        let earlier = (other.origin.get_node(), timestamp);
        !self.has_seen(other) && !self.dependencies.rule.was_visible(self.timestamp, earlier)
    }
}

impl Provenance {
    pub fn get_position(&self) -> Position {
        (self.commit.timestamp, self.commit.id, self.ordinal)
    }
}

impl Action {
    /// Splits `operation` into its action and its row, or its key if the action has no row.
    pub fn split_operation<'a>(
        operation: &'a Operation,
        schema: &TableSchema,
    ) -> SqlResult<(Self, &'a [Value])> {
        let (action, values) = match operation {
            Operation::Insert { row } => (Self::Insert, row),
            Operation::InsertMoved { row, old_key } => (Self::InsertMoved(old_key.clone()), row),
            Operation::InsertMovedVersion1 { row } => (Self::InsertMovedVersion1, row),
            Operation::InsertNew { row } => (Self::InsertNew, row),
            Operation::InsertIfAbsent { row } => (Self::InsertIfAbsent, row),
            Operation::InsertIfExpired { row } => (Self::InsertIfExpired, row),
            Operation::Upsert { row, assignments, branch, defaults } => {
                (Self::Upsert(assignments.clone(), *branch, defaults.clone()), row)
            }
            Operation::UpsertVersion1 { row, assignments } => {
                (Self::UpsertVersion1(assignments.clone()), row)
            }
            Operation::Update { key, assignments } => (Self::Update(assignments.clone()), key),
            Operation::Delete { key } => (Self::Delete, key),
            Operation::ChangeKey { key, new_key } => (Self::ChangeKey(new_key.clone()), key),
            Operation::Skip { key, write } => (Self::Skip(write.clone()), key),
        };
        let expected_count =
            if action.has_row() { schema.columns.len() } else { schema.primary_key.len() };
        if values.len() != expected_count {
            return Err(SqlError::internal(format!(
                "an operation on table \"{}\" has {} values, expected {expected_count}",
                schema.name,
                values.len()
            )));
        }
        Ok((action, values))
    }

    /// Returns the assignments of an update or an upsert.
    pub fn get_assignments(&self) -> Option<&[Assignment]> {
        let (Self::Upsert(assignments, ..)
        | Self::UpsertVersion1(assignments)
        | Self::Update(assignments)) = self
        else {
            return None;
        };
        Some(assignments)
    }

    /// Returns the size of the assignments in memory.
    pub fn measure_assignments(&self) -> usize {
        let assignments = match self {
            Self::Skip(write) => write.assignments.as_deref(),
            _ => self.get_assignments(),
        };
        let assignments = assignments.unwrap_or_default();
        let value_sizes =
            assignments.iter().map(|assignment| match assignment.action.get_set_value() {
                Some(value) => measure_heap_size(value),
                _ => 0,
            });
        size_of_val(assignments) + value_sizes.sum::<usize>()
    }

    /// Returns whether the action removes the row of its key.
    pub fn is_deletion(&self) -> bool {
        matches!(self, Self::Delete | Self::ChangeKey(_))
    }

    /// Returns whether the action writes its stored row to a key that has none. Otherwise only the
    /// key columns of the stored row have values.
    pub fn has_row(&self) -> bool {
        !matches!(self, Self::Update(_) | Self::Delete | Self::ChangeKey(_) | Self::Skip(_))
    }
}

/// Returns the length of a text or a byte string, and 0 for any other `value`.
pub(crate) fn measure_heap_size(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => 0,
    }
}

/// Returns the size of `values` in memory.
pub(crate) fn measure_values(values: &[Value]) -> usize {
    size_of_val(values) + values.iter().map(measure_heap_size).sum::<usize>()
}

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
