//! The stored form of an operation apart from its row: its commit, and what that did with the row.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::conflict_rule::UnreadValueRule;
use crate::{
    Assignment, Commit, CommitId, DefaultColumns, Dependencies, HybridTimestamp, Operation,
    SkippedWrite, SqlError, SqlResult, Stamp, TableSchema, UpsertBranch, Value,
};

/// A commit without its writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitHeader {
    /// The origin and sequence.
    pub id: CommitId,
    /// The timestamp, which orders the replay.
    pub timestamp: HybridTimestamp,
    /// The commits that it has seen.
    pub dependencies: Dependencies,
}

/// An [`Operation`] without its row or key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// See [`Operation::Insert`].
    Insert,
    /// An insert that arrived in a block, and is sent on in one.
    BulkInsert,
    /// See [`Operation::InsertNew`].
    InsertNew,
    /// See [`Operation::InsertIfAbsent`].
    InsertIfAbsent,
    /// See [`Operation::UpsertVersion1`].
    UpsertVersion1(Vec<Assignment>),
    /// See [`Operation::Update`].
    Update(Vec<Assignment>),
    /// See [`Operation::Delete`].
    Delete,
    /// The removal of a row that the commit inserts with this key.
    ChangeKey(Vec<Value>),
    /// See [`Operation::InsertIfExpired`].
    InsertIfExpired,
    /// See [`Operation::Skip`].
    Skip(Arc<SkippedWrite>),
    /// See [`Operation::InsertMovedVersion1`].
    InsertMovedVersion1,
    /// See [`Operation::Upsert`].
    Upsert(Vec<Assignment>, UpsertBranch, DefaultColumns),
    /// The insert of a row that the commit removes from this key.
    InsertMoved(Vec<Value>),
    /// See [`Operation::Stamp`].
    Stamp(Arc<Stamp>),
}

/// The origin of a stored row: which commit did what with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// The commit of the operation.
    pub commit: CommitHeader,
    /// The index among the commit's operations on the table in this partition.
    pub ordinal: u64,
    /// What the operation does with its row.
    pub action: Action,
}

/// The position of an operation in the replay order.
pub type Position = (HybridTimestamp, CommitId, u64);

impl CommitHeader {
    /// Returns the header of `commit`.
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

    /// Returns whether the commit has the [`UnreadValueRule`].
    pub fn lists_unread_values(&self) -> bool {
        self.dependencies.rule.has_field::<UnreadValueRule>()
    }

    /// Returns whether the earlier commit `other`, of `timestamp`, is unseen and had not long been visible.
    pub fn is_concurrent_with(&self, other: CommitId, timestamp: HybridTimestamp) -> bool {
        let earlier = (other.origin.get_node(), timestamp);
        !self.has_seen(other) && !self.dependencies.rule.was_visible(self.timestamp, earlier)
    }
}

impl Provenance {
    /// Returns the position of the operation in the replay order.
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
            Operation::Stamp { key, stamp } => (Self::Stamp(stamp.clone()), key),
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

    /// Returns whether a later deletion of its key erases the action. A stamp must outlast the operations
    /// that it describes, because a second copy of those can still arrive.
    pub fn is_erasable(&self) -> bool {
        !self.is_deletion() && !matches!(self, Self::Stamp(_))
    }

    /// Returns whether the action writes its stored row to a key that has none. Otherwise only the
    /// key columns of the stored row have values.
    pub fn has_row(&self) -> bool {
        !matches!(
            self,
            Self::Update(_) | Self::Delete | Self::ChangeKey(_) | Self::Skip(_) | Self::Stamp(_)
        )
    }
}

/// Returns the length of a text or a byte string, and 0 for any other `value`.
pub fn measure_heap_size(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => 0,
    }
}

/// Returns the size of `values` in memory.
pub fn measure_values(values: &[Value]) -> usize {
    size_of_val(values) + values.iter().map(measure_heap_size).sum::<usize>()
}
