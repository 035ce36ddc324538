//! Applies the rule of [`crate::late_writes`] to the replay of one key.

use rumordb_types::TableId;

use super::operation_id::OperationId;
use crate::late_writes::{LateWrites, has_deletion_by_query};
use crate::operation::{Action, Provenance, Row};
use crate::replay::{ConflictKind, KeyState, ReplayConflict, RowChange, list_values};

/// The last late operation that has contributed to the state of a key, unless a conflict lists it.
#[derive(Default)]
pub(super) struct LateRow(Option<LateOperation>);

struct LateOperation {
    id: OperationId,
    is_deletion: bool,
}

impl LateRow {
    /// Records `operation` on `generation`, which has led to `state`. If it is a deletion, `removed_row` is
    /// the row that it has removed without another conflict. Returns its conflict with that row.
    pub fn add_operation(
        &mut self,
        (writes, generation): (&LateWrites, TableId),
        (id, operation): (OperationId, &Provenance),
        state: &mut KeyState,
        removed_row: Option<Row>,
    ) -> Option<ReplayConflict> {
        let (is_late, change) = (writes.is_late_commit(&operation.commit), state.row_change.take());
        if !operation.action.is_deletion() {
            match change {
                Some(_) if is_late => self.0 = Some(LateOperation { id, is_deletion: false }),
                Some(RowChange::Replaced) => self.0 = None,
                _ => {}
            }
            return None;
        }
        let was_late = self.0.take().is_some();
        if is_deletion_by_query(operation, generation) {
            return removed_row
                .filter(|_| was_late || is_late)
                .map(|row| build_conflict(Some(&row)));
        }
        // A copy of the table may still have the row.
        self.0 = is_late.then_some(LateOperation { id, is_deletion: true });
        None
    }

    /// Returns the conflict of a `DROP` or `TRUNCATE` with the final `state` of the key. If the statement is
    /// late, `last_applied` is the key's last operation.
    pub fn remove_row(
        self,
        state: &KeyState,
        last_applied: Option<OperationId>,
    ) -> Option<(OperationId, ReplayConflict)> {
        // Otherwise the row has expired.
        let late = self.0.filter(|late| late.is_deletion || state.row.is_some());
        let id = late.map(|late| late.id).or(last_applied.filter(|_| state.row.is_some()))?;
        Some((id, build_conflict(state.row.as_ref())))
    }
}

/// Returns the conflict of the deletion `operation` on `generation` with a row whose values are erased.
///
/// The erasure has not copied the conflict if its frontier lacks the rename. The id is that of the conflict
/// with the values, so a copy or a user's deletion of that hides this one.
pub(super) fn find_erased_row(
    (writes, generation): (&LateWrites, TableId),
    operation: &Provenance,
) -> Option<ReplayConflict> {
    (is_deletion_by_query(operation, generation) && writes.is_late_commit(&operation.commit))
        .then(|| build_conflict(None))
}

fn is_deletion_by_query(operation: &Provenance, generation: TableId) -> bool {
    operation.action == Action::Delete && has_deletion_by_query(&operation.commit, generation)
}

fn build_conflict(row: Option<&Row>) -> ReplayConflict {
    let lost_values = row.map(list_values).unwrap_or_default();
    ReplayConflict::new(ConflictKind::LateWrite, Vec::new(), lost_values, Vec::new())
}
