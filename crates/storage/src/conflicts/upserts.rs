//! The conflicts of upserts whose replay takes another branch than their statement.
//!
//! A statement that has found no row has inserted its values, and its client may have read them. If a
//! concurrent insert precedes it, the replay applies only its assignments. A statement that has found a
//! row has applied its assignments. If that row is concurrently removed, the replay only inserts.
//!
//! A statement that could not read its key may have inserted if the row's insert is concurrent with it and it has
//! seen no other upsert, or if the row is hidden from it.
//! Before protocol version 9, only the first statement of a node counts. If it finds a row that a
//! concurrent expiry hides, it may have applied its assignments to that.

use rumordb_types::{Assignment, ColumnId, CommitId, TableSchema, UpsertBranch, Value};

use crate::operation::{Action, Provenance, Row};
use crate::replay::{ConflictKind, KeyState, ReplayConflict, list_assigned_values};
use crate::replica::Table;

/// The commits that have upserted one key since `inserter` has inserted its row.
#[derive(Default)]
pub(super) struct UpsertHistory {
    inserter: Option<CommitId>,
    /// The first such commit of each origin.
    commits: Vec<CommitId>,
    /// The last row of the key, if that has expired.
    expired_row: Option<Row>,
}

impl UpsertHistory {
    /// Returns the assignments of the next `operation`, if it may have applied them to a row that has
    /// expired. `expired_row` is the row that an expiry has removed just before it.
    pub fn find_expired_assignments(
        &mut self,
        Table { schema, expiries, .. }: &Table,
        operation: &Provenance,
        expired_row: Option<Row>,
    ) -> Option<ReplayConflict> {
        let row = expired_row.or(self.expired_row.take())?;
        if matches!(operation.action, Action::Update(_) | Action::Skip(_)) {
            self.expired_row = Some(row);
            return None;
        }
        let is_lost = expiries.hides_upserted_row(schema, &row, operation);
        is_lost.then(|| build_assignment_conflict(schema, &operation.action))
    }

    /// Returns the values that the next `operation`, whose stored row is `row`, loses by its branch.
    /// `state` is that before the operation.
    pub fn add_operation(
        &mut self,
        schema: &TableSchema,
        operation: &Provenance,
        row: &Row,
        state: &KeyState,
    ) -> Option<ReplayConflict> {
        let Provenance { commit, action, .. } = operation;
        let Action::Upsert(assignments, branch, defaults) = action else { return None };
        let Some((current_row, inserter)) = state.row.as_ref().zip(state.get_inserter()) else {
            // After a deletion, `insert_after_delete` already has the values of `row`.
            let is_lost = *branch == UpsertBranch::Update
                && (!state.has_unseen_deletion(commit)
                    || assigns_other_values(schema, action, row));
            return is_lost.then(|| build_assignment_conflict(schema, action));
        };
        if self.inserter.replace(inserter) != Some(inserter) {
            self.commits.clear();
        }
        let node = commit.id.origin.get_node();
        let is_first_of_node = node != inserter.origin.get_node()
            && self.commits.iter().all(|other| other.origin.get_node() != node);
        // After an upsert, the key has a row in every cut.
        let follows_upsert = self.commits.iter().any(|&other| commit.has_seen(other));
        if self.commits.iter().all(|other| other.origin != commit.id.origin) {
            self.commits.push(commit.id);
        }
        let has_inserted = match branch {
            UpsertBranch::Insert => true,
            UpsertBranch::Update => false,
            UpsertBranch::Unknown if commit.lists_unread_values() => {
                !follows_upsert && state.has_concurrent_inserter(commit)
                    || state.is_row_hidden(schema, commit)
            }
            UpsertBranch::Unknown => is_first_of_node && state.has_concurrent_inserter(commit),
        };
        let is_listed = |column, value: &Value| {
            !defaults.contains_column(column)
                && (*value != Value::Null || commit.lists_unread_values())
        };
        has_inserted
            .then(|| find_discarded_values(schema, row, assignments, is_listed, current_row))?
    }
}

/// Returns the assignments of an upsert that is void or whose table was dropped, if it may have applied
/// them and its other conflict has only its `row`.
pub(super) fn find_ignored_assignments(
    schema: &TableSchema,
    action: &Action,
    row: &Row,
) -> Option<ReplayConflict> {
    matches!(action, Action::Upsert(_, UpsertBranch::Unknown, _))
        .then(|| find_other_assignments(schema, action, row))?
}

/// Returns the assignments of the upsert `action` as a conflict, unless its `row` has their values.
pub(super) fn find_other_assignments(
    schema: &TableSchema,
    action: &Action,
    row: &Row,
) -> Option<ReplayConflict> {
    assigns_other_values(schema, action, row).then(|| build_assignment_conflict(schema, action))
}

/// Returns whether `action` sets a value or adds an amount that differs from that column of `row`.
fn assigns_other_values(schema: &TableSchema, action: &Action, row: &Row) -> bool {
    let values = list_assigned_values(schema, action.get_assignments().unwrap_or_default());
    values.iter().any(|(index, value)| *value != row[*index])
}

fn build_assignment_conflict(schema: &TableSchema, action: &Action) -> ReplayConflict {
    let lost_values = list_assigned_values(schema, action.get_assignments().unwrap_or_default());
    ReplayConflict::new(ConflictKind::MissingRow, vec![], lost_values, vec![])
}

/// Returns the values of `row` that `current_row` lacks before and after `assignments`. An increment
/// replaces the inserted value of its column. The result has only the values that satisfy `is_listed`.
fn find_discarded_values(
    schema: &TableSchema,
    row: &Row,
    assignments: &[Assignment],
    is_listed: impl Fn(ColumnId, &Value) -> bool,
    current_row: &Row,
) -> Option<ReplayConflict> {
    let find_values = |(index, (inserted, current)): (usize, (&Value, &Value))| {
        let column = schema.columns[index].id;
        let winning = match assignments.iter().find(|assignment| assignment.column == column) {
            Some(assignment) => assignment.action.get_set_value()?,
            None => current,
        };
        (is_listed(column, inserted) && ![current, winning].contains(&inserted))
            .then(|| ((index, inserted.clone()), (index, winning.clone())))
    };
    let (lost, winning): (Vec<_>, Vec<_>) =
        row.iter().zip(current_row).enumerate().filter_map(find_values).unzip();
    (!lost.is_empty())
        .then(|| ReplayConflict::new(ConflictKind::SkippedInsert, vec![], lost, winning))
}
