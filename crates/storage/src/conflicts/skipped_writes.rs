//! The conflicts of updates and deletions that found no row while nodes of their client did not answer.
//!
//! Such a write has reported 0 rows, so it never applies: its client may have repeated it. It is a
//! conflict if one of those nodes has inserted the row concurrently. The two clocks may differ, so the
//! insert can be on either side of it in the replay order.

use std::collections::VecDeque;

use rumordb_types::{CommitId, TableSchema};

use super::operation_id::OperationId;
use crate::operation::{Action, Provenance};
use crate::replay::{ConflictKind, KeyState, ReplayConflict, list_assigned_values};

/// The size of the latest skipped writes of one key that are compared with a later insert.
const MAX_PENDING_BYTE_COUNT: usize = 16 << 20;

/// The skipped writes of one key that are no conflict so far.
#[derive(Default)]
pub(super) struct SkippedWrites {
    pending: VecDeque<(OperationId, Provenance)>,
    pub byte_count: usize,
}

impl SkippedWrites {
    /// Returns the conflicts that the next `operation` reveals. `state` is that after the operation.
    pub fn add_operation(
        &mut self,
        schema: &TableSchema,
        id: OperationId,
        operation: &Provenance,
        state: &KeyState,
    ) -> Vec<(OperationId, ReplayConflict)> {
        let (Provenance { commit, action, .. }, mut conflicts) = (operation, Vec::new());
        if matches!(action, Action::Skip(_)) {
            let inserter = state.get_inserter();
            match inserter.and_then(|inserter| build_conflict(schema, operation, inserter, state)) {
                Some(conflict) => conflicts.push((id, conflict)),
                None => self.add_pending_write(id, operation),
            }
        } else if action.has_row() && state.get_inserter() == Some(commit.id) {
            self.pending.retain(|(id, skipped)| {
                if !commit.is_concurrent_with(skipped.commit.id, skipped.commit.timestamp) {
                    return true;
                }
                let Some(conflict) = build_conflict(schema, skipped, commit.id, state) else {
                    return true;
                };
                conflicts.push((*id, conflict));
                self.byte_count -= measure_write(skipped);
                false
            });
        }
        conflicts
    }

    fn add_pending_write(&mut self, id: OperationId, operation: &Provenance) {
        while self.byte_count > MAX_PENDING_BYTE_COUNT
            && let Some((_, oldest)) = self.pending.pop_front()
        {
            self.byte_count -= measure_write(&oldest);
        }
        self.byte_count += measure_write(operation);
        self.pending.push_back((id, operation.clone()));
    }
}

fn measure_write(operation: &Provenance) -> usize {
    size_of::<(OperationId, Provenance)>() + operation.action.measure_assignments()
}

/// Returns the conflict of `skipped`, if it has missed the row of `state`, which `inserter` has written.
fn build_conflict(
    schema: &TableSchema,
    skipped: &Provenance,
    inserter: CommitId,
    state: &KeyState,
) -> Option<ReplayConflict> {
    let (Action::Skip(write), Some(row)) = (&skipped.action, &state.row) else { return None };
    if skipped.commit.has_seen(inserter)
        || !write.unanswered_nodes.contains(&inserter.origin.get_node())
    {
        return None;
    }
    let (kind, lost_values) = match &write.assignments {
        Some(assigned) => (ConflictKind::SkippedUpdate, list_assigned_values(schema, assigned)),
        None => (ConflictKind::SkippedDelete, Vec::new()),
    };
    let winning_values = row.iter().cloned().enumerate().collect();
    Some(ReplayConflict { kind, losers: Vec::new(), lost_values, winning_values })
}
