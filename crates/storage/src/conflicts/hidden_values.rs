//! Finds the values whose commits an operation has seen, but that it may not have been able to read.
//!
//! The effect of most operations is *conditional*: an update needs a row, an `ON CONFLICT` depends on whether there
//! is one, and a failed increment cancels the other assignments of its statement. So in a cut with only some
//! of the operations that are concurrent with it, an operation can have another effect than both at its own cut and in
//! the full replay. For example, an update has no effect after a concurrent deletion, until an insert arrives between them.
//!
//! A reader of such a cut has read neither the values that the operation writes in the full replay, nor those that it
//! fails to overwrite there. A [void commit](super::void_reads) hides values in the same way.

use itertools::Itertools;
use rumordb_types::short_list::find_or_append;
use rumordb_types::{CommitId, OriginId, Seals, VersionVector};

use super::void_reads::VoidReads;
use crate::operation::{Action, CommitHeader, Provenance};
use crate::replay::{ConflictKind, KeyState};

/// What the operations of one key so far may hide from later ones.
#[derive(Default)]
pub(super) struct HiddenValues {
    void_reads: VoidReads,
    /// The commits with an operation on the key, and those with a deletion.
    commits: VersionVector,
    deletions: VersionVector,
    /// Whether the replay has had a conflict. Before that, a summary may report the key to have none.
    has_conflict: bool,
    values: Vec<ConditionalValue>,
}

/// A writer of the row whose value is readable or not, by the effect of the operation of `condition`.
struct ConditionalValue {
    writer: CommitId,
    condition: CommitId,
    /// The earlier operations on the key that `condition` has not seen.
    concurrent_commits: VersionVector,
    /// The last sequence of their origins that it has seen.
    seen_sequences: Vec<(OriginId, u64)>,
}

/// The writers that the effect of the next operation can hide, if it applies and if an increment of it fails.
pub(super) struct Conditions {
    is_conditional: bool,
    overwritten_writers: Vec<CommitId>,
}

impl HiddenValues {
    /// Sets the hidden writers of `state` for the next `operation`. `seals` may be absent if no
    /// operation has seen a void commit.
    pub fn start_operation(
        &mut self,
        operation: &Provenance,
        seals: Option<&Seals>,
        state: &mut KeyState,
    ) -> Conditions {
        let commit = &operation.commit;
        let mut hidden_writers =
            seals.map_or(Vec::new(), |seals| self.void_reads.add_operation(seals, commit, state));
        self.values.retain(|value| state.list_writers().contains(&value.writer));
        if commit.lists_unread_values() {
            let hidden = self.values.iter().filter(|value| value.is_hidden_from(commit, state));
            hidden_writers.extend(hidden.map(|value| value.writer));
        }
        state.hidden_writers = hidden_writers;
        let assignments = operation.action.get_assignments().unwrap_or_default().iter();
        let overwritten_writers = assignments
            .filter(|assignment| !assignment.action.is_increment())
            .flat_map(|assignment| state.list_unread_writers(commit, assignment.column));
        Conditions {
            is_conditional: state.has_conditional_assignment(operation),
            overwritten_writers: overwritten_writers.collect(),
        }
    }

    /// Records `operation`, which has applied with a conflict of `kind`.
    pub fn finish_operation(
        &mut self,
        Provenance { commit, action, .. }: &Provenance,
        conditions: Conditions,
        kind: Option<ConflictKind>,
    ) {
        self.has_conflict |= kind.is_some();
        let depends_on_row =
            *action == Action::InsertIfAbsent || action.get_assignments().is_some();
        if depends_on_row && commit.lists_unread_values() {
            if kind == Some(ConflictKind::FailedIncrement) {
                for writer in conditions.overwritten_writers {
                    self.add_value(writer, commit);
                }
            } else if conditions.is_conditional
                || self.has_conflict
                    && list_unseen_commits(&self.deletions, commit).next().is_some()
            {
                self.add_value(commit.id, commit);
            }
        }
        let CommitId { origin, sequence } = commit.id;
        self.commits.advance_origin(origin, sequence);
        if action.is_deletion() {
            self.deletions.advance_origin(origin, sequence);
        }
    }

    /// The first condition of an origin stands for its later ones, because each reader of those has seen it.
    fn add_value(&mut self, writer: CommitId, commit: &CommitHeader) {
        let is_same = |value: &ConditionalValue| {
            value.writer == writer && value.condition.origin == commit.id.origin
        };
        let value = find_or_append(&mut self.values, is_same, || ConditionalValue {
            writer,
            condition: commit.id,
            concurrent_commits: VersionVector::default(),
            seen_sequences: Vec::new(),
        });
        for CommitId { origin, sequence } in list_unseen_commits(&self.commits, commit) {
            if value.concurrent_commits.get_sequence(origin) == 0 {
                let seen_sequence = commit.dependencies.get_seen_sequence(commit.id.origin, origin);
                value.seen_sequences.push((origin, seen_sequence));
            }
            value.concurrent_commits.advance_origin(origin, sequence);
        }
    }
}

impl ConditionalValue {
    /// Returns whether `reader` has seen the condition, and may have seen some but not all of its concurrent commits.
    fn is_hidden_from(&self, reader: &CommitHeader, state: &KeyState) -> bool {
        let has_seen_more = |&(origin, sequence): &(OriginId, u64)| {
            reader.dependencies.get_seen_sequence(reader.id.origin, origin) > sequence
        };
        reader.id != self.condition
            && state.has_seen_commit(reader, self.condition)
            && self.seen_sequences.iter().any(has_seen_more)
            && list_unseen_commits(&self.concurrent_commits, reader).next().is_some()
    }
}

/// Iterates over the last commit of each origin of `commits`, unless `reader` has seen it.
fn list_unseen_commits(
    commits: &VersionVector,
    reader: &CommitHeader,
) -> impl Iterator<Item = CommitId> {
    let last_commits = commits.iter().map(|(origin, sequence)| CommitId { origin, sequence });
    last_commits.filter(|&commit| !reader.has_seen(commit))
}
