//! Finds the writes that a void commit may have hidden from an operation.
//!
//! A void commit can have overwritten a value without having seen it. A client that has read both then
//! has that value in its cut, but has not read it. The void commit may have reached no replica, so its keys
//! are unknown. An operation that has seen void commits therefore counts as having seen only the values
//! whose writers have seen those too.

use std::collections::BTreeMap;

use itertools::Itertools;
use rumordb_types::{CommitId, ConflictRule, ExclusiveTable, Seals, VersionVector};

use crate::operation::CommitHeader;
use crate::replay::KeyState;

/// The writers of one key that have seen void commits, each with those commits.
#[derive(Default)]
pub(super) struct VoidReads(BTreeMap<CommitId, VersionVector>);

impl VoidReads {
    /// Adds the next operation, of `commit`, and returns the writers in `state` whose values it may not have read.
    pub fn add_operation(
        &mut self,
        seals: &Seals,
        commit: &CommitHeader,
        state: &KeyState,
    ) -> Vec<CommitId> {
        let void_commits = list_seen_void_commits(seals, commit);
        if void_commits.is_empty() {
            return Vec::new();
        }
        self.0.retain(|reader, _| state.list_writers().contains(reader));
        self.0.insert(commit.id, void_commits.clone());
        let is_later = |writer| self.0.get(writer).is_some_and(|seen| seen.covers(&void_commits));
        state.list_writers().filter(|&writer| !is_later(writer)).copied().collect()
    }
}

/// Returns the last void commit of each origin that `commit` has seen.
///
/// The result is empty for a commit of release 0.1, and for a store's transaction that a node before protocol
/// version 9 has committed, because their conflicts must not change. Only a store's has an [`ExclusiveTable`].
pub(crate) fn list_seen_void_commits(seals: &Seals, commit: &CommitHeader) -> VersionVector {
    let CommitHeader { id, dependencies, .. } = commit;
    if dependencies.rule == ConflictRule::Version1
        || dependencies.rule.has_field::<ExclusiveTable>() && !commit.lists_unread_values()
    {
        return VersionVector::default();
    }
    let find_void_commit = |(origin, end)| {
        let sequence = dependencies.get_seen_sequence(id.origin, origin);
        (sequence > end).then_some((origin, sequence))
    };
    seals.iter().filter_map(find_void_commit).collect()
}
