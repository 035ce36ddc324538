//! The conflict rule: the replay of the operations on one key.
//!
//! Operations apply in the order of commit timestamp, commit id and position in the commit. Each
//! column remembers the commits that contributed to its value. Whatever an operation overwrites
//! without having seen all of those, and any operation that cannot apply, is a conflict.

use std::fmt;

use rumordb_types::{
    Assignment, AssignmentAction, CommitId, ConflictRule, HybridTimestamp, TableSchema, Value,
};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::expiry::Expiry;
use crate::history::StoredOperation;
use crate::operation::{Action, CommitHeader, Key, Provenance, Row};
use crate::replica::Table;

/// The cause of a conflict. `Display` writes the name in `system.conflicts`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConflictKind {
    /// An insert replaced a different row.
    DuplicateKey,
    /// An insert wrote a row over a deletion that it had not seen.
    InsertAfterDelete,
    /// `ON CONFLICT DO NOTHING` yielded to a different row that it had not seen, or the insert of a
    /// role without `UPDATE` to any different row.
    SkippedInsert,
    /// An update overwrote values that it had not seen.
    ConcurrentUpdate,
    /// A deletion removed values that it had not seen.
    ConcurrentDelete,
    /// An update found no row.
    MissingRow,
    /// An increment overflowed or violated a `CHECK`, so its statement changed nothing in the row.
    FailedIncrement,
    /// The table was dropped by a commit that had not seen the operation.
    DroppedTable,
    /// A concurrent `CREATE TABLE` took the table's name.
    DuplicateTable,
    /// A concurrent `ADD COLUMN` took the column's name.
    DuplicateColumn,
    /// A concurrent statement created a role of the same name, or set the same role's password.
    ConcurrentRoleChange,
    /// The operation is void, because a part of its origin's log was lost with a disk.
    LostCommit,
    /// The row was written with a time below the bound of an expiry that had not seen it.
    ExpiredRow,
    /// A change of the primary key found no row, or a deletion found none because of such a change.
    ConcurrentKeyChange,
}

/// Values with the indices of their columns.
pub(crate) type ColumnValues = Vec<(usize, Value)>;

/// The last two commits of each origin that contributed to a value. A commit that has seen one has
/// seen the earlier ones, unless that one is the commit itself.
type Writers = SmallVec<[CommitId; 1]>;

/// What one operation lost or overwrote.
#[derive(Debug)]
pub(crate) struct ReplayConflict {
    pub kind: ConflictKind,
    /// The commits whose writes were lost, if they are not the operation's own.
    pub losers: Vec<CommitId>,
    pub lost_values: ColumnValues,
    pub winning_values: ColumnValues,
}

/// The state of a key after a prefix of its operations.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeyState {
    pub row: Option<Row>,
    /// One entry for each column of `row`.
    column_writers: Vec<Writers>,
    /// Whether an update has applied since `row` was inserted.
    is_updated: bool,
    /// The deletions since there last was a row.
    deleters: SmallVec<[(CommitId, HybridTimestamp); 1]>,
    /// The last of those that was a change of the primary key, with the new key.
    key_change: Option<(CommitId, Key)>,
}

impl KeyState {
    /// Applies the next operation, whose stored row is `row`.
    pub fn apply_operation(
        &mut self,
        schema: &TableSchema,
        Provenance { commit, action, .. }: &Provenance,
        row: &Row,
    ) -> Option<ReplayConflict> {
        match (action, &self.row) {
            (Action::Delete, _) => self.delete_row(schema, commit, None),
            (Action::ChangeKey(new_key), _) => self.delete_row(schema, commit, Some(new_key)),
            (Action::Update(assignments), None) => {
                let lost_values = list_assigned_values(schema, assignments);
                Some(ReplayConflict::new(ConflictKind::MissingRow, vec![], lost_values, vec![]))
            }
            (_, None) => self.insert_absent_row(commit, row),
            (Action::Upsert(assignments), Some(_))
                if commit.dependencies.rule != ConflictRule::Version1
                    && self.is_resent_upsert(schema, row, assignments) =>
            {
                // Its assignments are writes, which a concurrent update can still lose.
                self.update_row(schema, commit, assignments);
                self.is_updated = false;
                None
            }
            (Action::Update(assignments) | Action::Upsert(assignments), Some(_)) => {
                self.update_row(schema, commit, assignments)
            }
            (_, Some(current)) if current == row => None,
            (Action::InsertNew | Action::InsertIfAbsent, Some(current)) => {
                let differing = (0..row.len()).filter(|&index| row[index] != current[index]);
                let mut writers = differing.flat_map(|index| &self.column_writers[index]);
                let has_unseen_writer = writers.any(|&writer| !commit.has_seen(writer));
                (has_unseen_writer || *action == Action::InsertNew).then(|| {
                    let (lost, winning) = (list_values(row), list_values(current));
                    ReplayConflict::new(ConflictKind::SkippedInsert, vec![], lost, winning)
                })
            }
            (Action::Insert | Action::BulkInsert, Some(current)) => {
                let losers = self.column_writers.iter().flatten().copied().collect();
                let (lost, winning) = (list_values(current), list_values(row));
                self.write_row(commit, row);
                Some(ReplayConflict::new(ConflictKind::DuplicateKey, losers, lost, winning))
            }
        }
    }

    /// Removes the row if an expiry of `table` hides it from `reader`, or from a query without one.
    /// The reader is an operation, with those that follow it.
    pub fn remove_expired_row(
        &mut self,
        Table { schema, expiries, .. }: &Table,
        reader: Option<(&Provenance, &[StoredOperation])>,
    ) -> Option<ReplayConflict> {
        let mut writers = self.column_writers.iter().flatten();
        let is_applicable = |expiry: &Expiry| {
            reader.is_none_or(|(reader, later_operations)| {
                let is_own_row = writers.clone().any(|&writer| writer == reader.commit.id);
                expiry.precedes_operation(reader, later_operations, is_own_row)
            })
        };
        let row = self.row.take_if(|row| expiries.hides_row(schema, row, is_applicable))?;
        writers.any(|&writer| !expiries.has_seen_writer(schema, &row, writer)).then(|| {
            ReplayConflict::new(ConflictKind::ExpiredRow, vec![], list_values(&row), vec![])
        })
    }

    fn insert_absent_row(&mut self, commit: &CommitHeader, row: &Row) -> Option<ReplayConflict> {
        let is_concurrent = |&(id, timestamp): &(CommitId, HybridTimestamp)| {
            let deletion = (id.origin.get_node(), timestamp);
            !commit.has_seen(id)
                && !commit.dependencies.rule.was_visible(commit.timestamp, deletion)
        };
        let losers: Vec<_> =
            self.deleters.drain(..).filter(is_concurrent).map(|(id, _)| id).collect();
        self.write_row(commit, row);
        (!losers.is_empty()).then(|| {
            ReplayConflict::new(ConflictKind::InsertAfterDelete, losers, vec![], list_values(row))
        })
    }

    fn write_row(&mut self, commit: &CommitHeader, row: &Row) {
        (self.row, self.is_updated, self.key_change) = (Some(row.clone()), false, None);
        self.column_writers = vec![smallvec![commit.id]; row.len()];
    }

    /// Removes the row, for a deletion or for the change of its key to `new_key`.
    fn delete_row(
        &mut self,
        schema: &TableSchema,
        commit: &CommitHeader,
        new_key: Option<&Key>,
    ) -> Option<ReplayConflict> {
        add_commit(&mut self.deleters, (commit.id, commit.timestamp), |deleter| deleter.0);
        let conflict = match self.row.take() {
            Some(row) => {
                self.key_change = None;
                let losers = list_unseen(commit, self.column_writers.iter().flatten());
                let kind = ConflictKind::ConcurrentDelete;
                (!losers.is_empty())
                    .then(|| ReplayConflict::new(kind, losers, list_values(&row), vec![]))
            }
            None => {
                let rival = self.key_change.as_ref().filter(|(id, _)| !commit.has_seen(*id));
                (rival.is_some() || new_key.is_some()).then(|| {
                    let losers = Vec::from_iter(rival.map(|(id, _)| *id));
                    let [lost, winning] = [new_key, rival.map(|(_, key)| key)]
                        .map(|key| key.map_or(vec![], |key| list_key_values(schema, key)));
                    ReplayConflict::new(ConflictKind::ConcurrentKeyChange, losers, lost, winning)
                })
            }
        };
        if let Some(new_key) = new_key {
            self.key_change = Some((commit.id, new_key.clone()));
        }
        conflict
    }

    /// Returns whether an upsert of `row` repeats the insert that wrote the current row.
    fn is_resent_upsert(
        &self,
        schema: &TableSchema,
        row: &Row,
        assignments: &[Assignment],
    ) -> bool {
        let keeps_value = |assignment: &Assignment| {
            let value = schema.find_column_by_id(assignment.column).map(|index| &row[index]);
            matches!(&assignment.action, AssignmentAction::Set(new) if Some(new) == value)
        };
        !self.is_updated && self.row.as_ref() == Some(row) && assignments.iter().all(keeps_value)
    }

    fn update_row(
        &mut self,
        schema: &TableSchema,
        commit: &CommitHeader,
        assignments: &[Assignment],
    ) -> Option<ReplayConflict> {
        let row = self.row.as_mut()?;
        let Some(results) = evaluate_assignments(schema, row, assignments) else {
            let lost = list_assigned_values(schema, assignments);
            let winning = lost.iter().map(|&(index, _)| (index, row[index].clone())).collect();
            return Some(ReplayConflict::new(ConflictKind::FailedIncrement, vec![], lost, winning));
        };
        self.is_updated = true;
        let (mut losers, mut lost, mut winning) = (Vec::new(), Vec::new(), Vec::new());
        for ((index, value), assignment) in results.into_iter().zip(assignments) {
            let writers = &mut self.column_writers[index];
            if matches!(assignment.action, AssignmentAction::Set(_)) {
                writers.retain(|writer| !commit.has_seen(*writer));
                // In version 1, the unseen writers of an equal value remain its writers.
                let is_overwritten =
                    value != row[index] || commit.dependencies.rule != ConflictRule::Version1;
                if is_overwritten && !writers.is_empty() {
                    losers.extend(writers.drain(..));
                    lost.push((index, row[index].clone()));
                    winning.push((index, value.clone()));
                }
            }
            add_commit(writers, commit.id, |&writer| writer);
            row[index] = value;
        }
        (!losers.is_empty())
            .then(|| ReplayConflict::new(ConflictKind::ConcurrentUpdate, losers, lost, winning))
    }
}

impl ReplayConflict {
    fn new(
        kind: ConflictKind,
        mut losers: Vec<CommitId>,
        lost_values: ColumnValues,
        winning_values: ColumnValues,
    ) -> Self {
        losers.sort_unstable();
        losers.dedup();
        Self { kind, losers, lost_values, winning_values }
    }

    /// Returns the conflict of an operation that is void, or whose table was dropped concurrently.
    pub fn from_ignored_operation(
        kind: ConflictKind,
        schema: &TableSchema,
        action: &Action,
        row: &Row,
    ) -> Self {
        let lost_values = match action {
            Action::Update(assignments) => list_assigned_values(schema, assignments),
            Action::Delete => Vec::new(),
            Action::ChangeKey(new_key) => list_key_values(schema, new_key),
            _ => list_values(row),
        };
        Self::new(kind, vec![], lost_values, vec![])
    }
}

impl fmt::Display for ConflictKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DuplicateKey => "duplicate_key",
            Self::InsertAfterDelete => "insert_after_delete",
            Self::SkippedInsert => "skipped_insert",
            Self::ConcurrentUpdate => "concurrent_update",
            Self::ConcurrentDelete => "concurrent_delete",
            Self::MissingRow => "missing_row",
            Self::FailedIncrement => "failed_increment",
            Self::DroppedTable => "dropped_table",
            Self::DuplicateTable => "duplicate_table",
            Self::DuplicateColumn => "duplicate_column",
            Self::ConcurrentRoleChange => "concurrent_role_change",
            Self::LostCommit => "lost_commit",
            Self::ExpiredRow => "expired_row",
            Self::ConcurrentKeyChange => "concurrent_key_change",
        })
    }
}

/// Adds `added` to `commits`, and keeps the last two of its origin.
fn add_commit<T: PartialEq>(commits: &mut SmallVec<[T; 1]>, added: T, get_id: fn(&T) -> CommitId) {
    if commits.contains(&added) {
        return;
    }
    let origin = get_id(&added).origin;
    commits.push(added);
    let of_origin = commits.iter().map(get_id).filter(|id| id.origin == origin);
    if of_origin.clone().count() > 2 {
        let earliest = of_origin.min();
        commits.retain(|commit| Some(get_id(commit)) != earliest);
    }
}

pub(crate) fn list_key_values(schema: &TableSchema, key: &Key) -> ColumnValues {
    schema.primary_key.iter().copied().zip(key.iter().cloned()).collect()
}

fn list_unseen<'a>(
    commit: &CommitHeader,
    writers: impl IntoIterator<Item = &'a CommitId>,
) -> Vec<CommitId> {
    writers.into_iter().copied().filter(|&writer| !commit.has_seen(writer)).collect()
}

fn list_values(row: &Row) -> ColumnValues {
    row.iter().cloned().enumerate().collect()
}

/// Returns the value that each assignment sets, or the amount that it adds.
fn list_assigned_values(schema: &TableSchema, assignments: &[Assignment]) -> ColumnValues {
    let get_value = |assignment: &Assignment| {
        let value = assignment.action.get_operand();
        Some((schema.find_column_by_id(assignment.column)?, value.clone()))
    };
    assignments.iter().filter_map(get_value).collect()
}

/// Returns the new value of each assigned column, or None if an increment fails.
fn evaluate_assignments(
    schema: &TableSchema,
    row: &Row,
    assignments: &[Assignment],
) -> Option<ColumnValues> {
    let evaluate_assignment = |assignment: &Assignment| {
        let index = schema.find_column_by_id(assignment.column)?;
        Some((index, assignment.action.compute_value(&schema.columns[index], &row[index]).ok()?))
    };
    assignments.iter().map(evaluate_assignment).collect()
}
