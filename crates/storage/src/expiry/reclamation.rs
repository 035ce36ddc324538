//! The removal of erased operations from a replica.
//!
//! The node *releases* an expiry once the cuts in use hold it. After a delay the replica refuses all
//! other cuts (I6), makes its flags reflect the expiry, and rewrites the segments that it has emptied.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_types::{CommitId, PartitionId, SqlError, SqlResult, SqlState, TableId, VersionVector};
use serde::{Deserialize, Serialize};

use crate::merge::Omission;
use crate::replica::{Replica, Table};
use crate::storage::Storage;
use crate::stored_segment::{SegmentKind, StoredSegment};

/// A segment is rewritten once one row in this many is erased.
const ERASED_SHARE_DIVISOR: u64 = 4;
/// The ratio of the pause before segments are checked again to the duration of their checks.
const CHECK_PAUSE_FACTOR: u64 = 9;
const MAX_CHECK_PAUSE_MICROSECONDS: u64 = 60_000_000;

/// The segments that have too few erased operations for a rewrite. A check reads the whole histories
/// of updated keys, which can take longer than the interval between two expiries.
#[derive(Debug, Default)]
pub(crate) struct SegmentChecks {
    segment_ids: HashSet<u64>,
    /// Whether an expiry or an erasure has become due since `reset_time`.
    pub are_outdated: bool,
    /// When `segment_ids` was last cleared, in microseconds since the Unix epoch.
    reset_time: u64,
    /// The total duration of the checks that have added to `segment_ids` since then.
    duration_microseconds: u64,
}

impl SegmentChecks {
    fn reset_if_due(&mut self, now: u64, can_pause: bool) {
        let duration = self.duration_microseconds;
        let pause = (duration * CHECK_PAUSE_FACTOR).min(MAX_CHECK_PAUSE_MICROSECONDS);
        if self.are_outdated && (!can_pause || now.abs_diff(self.reset_time) >= duration + pause) {
            *self = Self { reset_time: now, ..Self::default() };
        }
    }
}

/// The released expiries that are not yet due.
pub(crate) type ReleaseTimes = BTreeMap<CommitId, Release>;

#[derive(Debug)]
pub(crate) struct Release {
    /// In microseconds since the Unix epoch.
    time: u64,
    /// Whether a node that did not answer at `time` reads a cut without the expiry.
    is_withheld: bool,
}

impl Release {
    pub fn new(time: u64) -> Self {
        Self { time, is_withheld: false }
    }
}

/// What a replica may lack of one table. It travels with the ranges that the replica supplies (I3).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reclamation {
    /// The expiries and erasures that a cut must hold.
    pub expiry_commits: VersionVector,
    /// Holds the commit of each removed operation.
    pub erased_commits: VersionVector,
}

impl Reclamation {
    pub fn join(&mut self, other: &Self) {
        self.expiry_commits.join(&other.expiry_commits);
        self.erased_commits.join(&other.erased_commits);
    }
}

impl Table {
    /// Returns whether the table has expiries, and its flags allow the removal of their rows.
    pub fn is_reclaimable(&self) -> bool {
        !self.expiries.is_empty() && self.discarded.is_none() && !self.has_pending_rows()
    }

    /// Returns the rows that a rewrite of the segment with `index` can omit because of expiries. It
    /// fails with the first error of `check_cancellation`.
    pub fn find_reclaimable_rows(
        &self,
        index: usize,
        check_cancellation: impl Fn() -> SqlResult<()>,
    ) -> SqlResult<RoaringBitmap> {
        check_cancellation()?;
        match self.segments[index].has_operations() {
            true => self.search_erased_rows(index, check_cancellation),
            false => self.expiries.find_hidden_rows(&self.segments[index]),
        }
    }
}

impl Replica {
    /// Returns a copy of `table` whose flags reflect the expiries in `cut`. The keys whose rows those
    /// may change become pending, and all summaries are discarded.
    pub fn apply_expiries(&self, table: &Table, cut: &VersionVector) -> SqlResult<Table> {
        let mut table = self.add_pending_expiries(table, cut).into_owned();
        if table.discarded.is_none() && !table.are_expiries_resolved() {
            table.segments.retain(|segment| segment.kind != SegmentKind::Summaries);
            for index in 0..table.segments.len() {
                let rows = table.find_unresolved_rows(&table.segments[index])?;
                *Arc::make_mut(&mut Arc::make_mut(&mut table.segments[index]).flags.pending) |=
                    rows;
            }
        }
        table.expiries.seen_by_pending = None;
        Ok(table)
    }
}

impl Storage {
    /// Returns the commits in `cut` of the expiries and erasures that await [`Self::release_expiries`].
    pub fn list_unreleased_expiries(&self, cut: &VersionVector) -> VersionVector {
        let commits = self.list_unreleased_commits(cut).into_iter();
        commits.map(|commit| (commit.origin, commit.sequence)).collect()
    }

    /// Returns the same, and the released commits that are not yet due.
    pub fn list_unapplied_expiries(&self, cut: &VersionVector) -> VersionVector {
        let mut commits = self.list_unreleased_expiries(cut);
        for commit in self.release_times.lock().keys() {
            commits.advance_origin(commit.origin, commit.sequence);
        }
        commits
    }

    /// Keeps the released expiries outside `confirmed` from becoming due, until the next call.
    pub fn set_confirmed_expiries(&self, confirmed: &VersionVector) {
        for (&commit, release) in self.release_times.lock().iter_mut() {
            release.is_withheld = !confirmed.contains_commit(commit);
        }
    }

    fn list_unreleased_commits(&self, cut: &VersionVector) -> Vec<CommitId> {
        let (state, release_times) = (self.state.load(), self.release_times.lock());
        let expiries = state.list_tables().flat_map(|(replica, table)| {
            let released = &table.reclamation.expiry_commits;
            let expiries = replica.list_expiries(table.schema.id, cut).into_iter();
            expiries.map(|expiry| expiry.commit).filter(|&commit| !released.contains_commit(commit))
        });
        let replicas = state.replicas.values();
        let erasures = replicas.flat_map(|replica| replica.erasures.list_unfinished_commits(cut));
        expiries.chain(erasures).filter(|commit| !release_times.contains_key(commit)).collect()
    }

    /// Lets maintenance discard the rows of some expiries. Each of the `confirmations` is the part of
    /// [`Self::list_unreleased_expiries`] that one node's stable frontier and cuts in use hold.
    ///
    /// They must be from a majority of `node_count`, so that no expiry is void with one lost disk.
    pub fn release_expiries(&self, confirmations: &[VersionVector], node_count: usize) {
        if confirmations.len() <= node_count / 2 {
            return;
        }
        let now = self.clock.get_unix_microseconds();
        for commit in self.list_unreleased_commits(&confirmations[0]) {
            if confirmations.iter().all(|held| held.contains_commit(commit)) {
                self.release_times.lock().entry(commit).or_insert(Release::new(now));
            }
        }
    }

    /// Removes and returns the released commits whose delay has passed.
    pub(crate) fn take_due_commits(&self, now: u64) -> VersionVector {
        let is_due = |_: &_, release: &mut Release| {
            !release.is_withheld
                && now.abs_diff(release.time) >= self.options.discard_delay_microseconds
        };
        let due = self.release_times.lock().extract_if(.., is_due).collect_vec();
        due.iter().map(|(commit, _)| (commit.origin, commit.sequence)).collect()
    }

    /// Makes the flags of the tables reflect the expiries in `due`. Returns whether there were any.
    pub(crate) fn apply_released_expiries(&self, due: &VersionVector) -> SqlResult<bool> {
        let (state, mut has_applied) = (self.state.load_full(), false);
        for (replica, table) in state.list_tables() {
            let (partition, id) = (replica.partition.id, table.schema.id);
            let mut released = table.reclamation.expiry_commits.clone();
            for expiry in replica.list_expiries(id, due) {
                released.advance_origin(expiry.commit.origin, expiry.commit.sequence);
            }
            let expiries = replica.list_expiries(id, &released);
            if expiries.iter().all(|expiry| table.expiries.commits.contains_commit(expiry.commit)) {
                continue;
            }
            // Until the replica holds all that an expiry has seen, it cannot tell which keys are live.
            let is_complete = replica.vector.covers(&released)
                && expiries.iter().all(|expiry| {
                    replica
                        .vector
                        .covers(&state.seals.select_valid_commits(expiry.entry.get_frontier()))
                });
            if is_complete {
                let mut writer = self.writer.lock();
                let replica = self.get_replica(partition)?;
                let Some(table) = replica.tables.get(&id) else { continue };
                let mut applied = replica.apply_expiries(table, &released)?;
                applied.reclamation.expiry_commits.join(&released);
                self.change_table(&mut writer, partition, id, |table| *table = applied);
                has_applied = true;
            }
        }
        Ok(has_applied)
    }

    /// Rewrites one segment without its erased operations, and returns false if none has enough.
    /// With `can_pause`, so does a search while `VACUUM` waits. It continues in a later call.
    pub(crate) fn reclaim_segment(
        &self,
        checks: &mut SegmentChecks,
        can_pause: bool,
    ) -> SqlResult<bool> {
        checks.reset_if_due(self.clock.get_unix_microseconds(), can_pause);
        let check_cancellation = || match can_pause && self.is_erasure_awaited() {
            true => Err(SqlError::new(SqlState::QUERY_CANCELED, "an erasure is awaited")),
            false => Ok(()),
        };
        let (state, mut stored_ids) = (self.state.load_full(), HashSet::new());
        for (replica, table) in state.list_tables().filter(|(_, table)| table.is_reclaimable()) {
            for (index, segment) in table.segments.iter().enumerate() {
                stored_ids.insert(segment.id);
                if checks.segment_ids.contains(&segment.id) {
                    continue;
                }
                let check_time = self.clock.get_unix_microseconds();
                let rows = match table.find_reclaimable_rows(index, check_cancellation) {
                    Err(error) if error.state == SqlState::QUERY_CANCELED => return Ok(false),
                    result => result?,
                };
                if rows.len() * ERASED_SHARE_DIVISOR < segment.get_row_count().into() {
                    let now = self.clock.get_unix_microseconds();
                    checks.segment_ids.insert(segment.id);
                    checks.duration_microseconds += now.saturating_sub(check_time);
                    continue;
                }
                self.rewrite_segment(
                    replica.partition.id,
                    table.schema.id,
                    segment.clone(),
                    &rows,
                )?;
                return Ok(true);
            }
        }
        checks.segment_ids = stored_ids;
        Ok(false)
    }

    /// Replaces `segment` of the table `id` by one without the erased `rows`.
    pub(crate) fn rewrite_segment(
        &self,
        partition: PartitionId,
        id: TableId,
        segment: Arc<StoredSegment>,
        rows: &RoaringBitmap,
    ) -> SqlResult<()> {
        let mut commits = VersionVector::default();
        segment.commits.visit_runs(|run| {
            let CommitId { origin, sequence } = run.first.commit.id;
            if rows.range_cardinality(run.rows) > 0 {
                commits.advance_origin(origin, sequence);
            }
            Ok(())
        })?;
        self.change_table(&mut self.writer.lock(), partition, id, |table| {
            table.reclamation.erased_commits.join(&commits)
        });
        self.run_background_merge(partition, id, vec![segment], Omission::Rows(rows))
    }
}
