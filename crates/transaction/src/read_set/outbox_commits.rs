//! The read set of a till, whose commits go to the outbox of its store.
//!
//! Such a commit has no id in the local copy, which applies it later together with those of other tills. But each
//! later read has it. So the session numbers its commits in an origin of its own, and the cuts of its read set have
//! that origin. A read of rows must omit it.

use rumordb_catalog::CatalogTable;
use rumordb_replication::CommitReceipt;
use rumordb_types::{CommitId, Cut, OriginId, VersionVector};

use super::ReadSet;
use crate::PendingCommit;

impl ReadSet {
    /// The origin of a till's commits. No node has it.
    pub const OUTBOX_ORIGIN: OriginId = OriginId(u64::MAX);

    /// Adds the till's commits to `cut`, which it has read after them.
    pub fn add_outbox_commits(&self, cut: &mut VersionVector) {
        cut.advance_origin(Self::OUTBOX_ORIGIN, self.get_outbox_sequence());
    }

    /// Makes the queries of the local table that a reload has replaced by `table` count as for a copy.
    pub fn follow_reload(&mut self, table: &CatalogTable) {
        let commit = self.get_next_outbox_commit();
        if self.selections.follow_reload(table, commit, &mut self.returned_rows) {
            self.last_commit = Some(commit);
        }
    }

    /// Returns whether the transaction of the running commit has selected values that it had written.
    pub fn has_reselected_values(&self) -> bool {
        self.selections.reselection.is_some()
    }

    /// Records that the outbox has `commit`. With [`Self::has_reselected_values`], `applied_cut` is a cut of the
    /// local copy that has it, unless there is none.
    pub fn record_outbox_commit(
        &mut self,
        commit: PendingCommit,
        applied_cut: Option<VersionVector>,
    ) {
        let values = self.selections.reselection.take().map(|(values, _)| values);
        self.selections.reselection = values.zip(applied_cut);
        let (id, token) = (self.get_next_outbox_commit(), commit.cut.clone().unwrap_or_default());
        let Cut { timestamp, .. } = token;
        commit.record_result(self, Some(&CommitReceipt { id, timestamp, token }));
        // No pair of cuts shows which values the commit has changed, so they would count as another till's.
        if !self.selections.writes.unlisted_tables.is_empty() {
            self.selections.end_run();
        }
    }

    /// The first sequence stands for no commit, so that [`is_till_cut`] holds from the start.
    fn get_outbox_sequence(&self) -> u64 {
        self.last_commit.map_or(1, |commit| commit.sequence)
    }

    fn get_next_outbox_commit(&self) -> CommitId {
        CommitId { origin: Self::OUTBOX_ORIGIN, sequence: self.get_outbox_sequence() + 1 }
    }
}

/// Returns whether `cut` is that of a till. The cluster cannot read its earlier cuts, so its commit can only name
/// the values that have changed.
pub(super) fn is_till_cut(cut: &VersionVector) -> bool {
    cut.get_sequence(ReadSet::OUTBOX_ORIGIN) > 0
}

/// Returns `cut` with `last_commit`, if that is the commit of a till.
pub(super) fn include_outbox_commit(
    mut cut: VersionVector,
    last_commit: Option<CommitId>,
) -> VersionVector {
    if let Some(CommitId { origin: ReadSet::OUTBOX_ORIGIN, sequence }) = last_commit {
        cut.advance_origin(ReadSet::OUTBOX_ORIGIN, sequence);
    }
    cut
}
