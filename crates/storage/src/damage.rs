//! Finds damage, and sets a damaged replica aside.
//!
//! Every read verifies checksums, and a failure raises a flag, whoever the reader is. The caller then
//! verifies whole replicas. It sets one aside only once another node has shown an intact copy: until
//! then the undamaged pages may be the only ones (`repair`). Nothing that is set aside is ever removed.
//!
//! Damage to a page that no query reads is found by the background verification. It reads one
//! segment after another at a limited rate: quickly those of earlier boots, and then all, repeatedly.
//! While scans read the disk too, it continues at the lower rate.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rumordb_types::error::build_corruption_error;
use rumordb_types::{PartitionId, SqlError, SqlResult, SqlState, TableId, VersionVector};

use crate::digest::compute_cut_digest;
use crate::manifest::Manifest;
use crate::replica::Replica;
use crate::state::State;
use crate::storage::Storage;
use crate::stored_segment::StoredSegment;

/// The stored bytes per second at which the segments of earlier boots are first verified.
const BOOT_VERIFICATION_RATE: u64 = 32 << 20;
/// The rate of all later passes.
const PERIODIC_VERIFICATION_RATE: u64 = 1 << 20;
/// The time for which the verification waits after a scan has read the disk.
const YIELD_MICROSECONDS: u64 = 1_000_000;
const PASS_INTERVAL_MICROSECONDS: u64 = 60_000_000;

/// The progress of the background verification.
#[derive(Debug, Default)]
pub(crate) struct Verification {
    /// The ids of the segments of earlier boots, and of damaged ones, until they are found intact.
    unverified_ids: BTreeSet<u64>,
    /// Those of them whose last verification has failed.
    damaged_ids: BTreeSet<u64>,
    /// The partitions whose replica this process has set aside.
    emptied_partitions: BTreeSet<PartitionId>,
    /// The lowest segment id that this pass has not visited.
    next_id: u64,
    /// The wall-clock microseconds during which no segment is due. A clock that is set back ends it.
    pause: Range<u64>,
    /// The longer pause of the periodic rate, during which the verification yields to scans.
    longest_pause: Range<u64>,
}

impl Verification {
    /// Returns the progress of a process that has found `state` on its disk.
    pub fn new(state: &State) -> Self {
        let unverified_ids = list_file_segments(state).map(|segment| segment.id).collect();
        Self { unverified_ids, ..Self::default() }
    }
}

impl Storage {
    /// Returns whether a read of a stored page has failed since the previous call.
    pub fn take_read_failure(&self) -> bool {
        self.files.page_cache.take_read_failure()
            | self.files.commit_cache.has_read_failure.swap(false, Ordering::Relaxed)
    }

    /// Makes the node scrub its replicas, as it does after a failed read.
    pub fn request_scrub(&self) {
        self.files.commit_cache.has_read_failure.store(true, Ordering::Relaxed);
    }

    /// Reads every page of the replica of `partition`, and fails if one is damaged.
    pub fn verify_replica(&self, partition: PartitionId) -> SqlResult<()> {
        // Each segment is released after its turn, so that merged files do not stay open.
        let mut segments = self.list_replica_segments(partition)?.into_iter();
        segments.try_for_each(|segment| self.verify_segment(&segment))
    }

    /// Returns whether a verification has found a segment of the generation `table_id` damaged.
    pub fn is_table_damaged(&self, table_id: TableId) -> bool {
        let (state, verification) = (self.state.load_full(), self.verification.lock());
        let tables = state.replicas.values().filter_map(|replica| replica.tables.get(&table_id));
        let mut segments = tables.flat_map(|table| &table.segments);
        segments.any(|segment| verification.damaged_ids.contains(&segment.id))
    }

    /// Returns the damaged segments of `partition` among those that satisfy `is_selected`.
    pub(crate) fn list_damaged_segments(
        &self,
        partition: PartitionId,
        is_selected: fn(&StoredSegment) -> bool,
    ) -> SqlResult<Vec<Arc<StoredSegment>>> {
        let mut segments = self.list_replica_segments(partition)?;
        segments.retain(|segment| is_selected(segment) && self.verify_segment(segment).is_err());
        Ok(segments)
    }

    fn list_replica_segments(&self, partition: PartitionId) -> SqlResult<Vec<Arc<StoredSegment>>> {
        let replica = self.get_replica(partition)?;
        Ok(replica.tables.values().flat_map(|table| &table.segments).cloned().collect())
    }

    /// Continues the background verification. Call it a few times per second. Damage is reported
    /// by [`Self::take_read_failure`].
    pub fn verify_due_segment(&self) {
        let (mut verification, now) =
            (self.verification.lock(), self.clock.get_unix_microseconds());
        if verification.pause.contains(&now) {
            return;
        } else if self.files.page_cache.take_scan_miss()
            && verification.longest_pause.contains(&now)
        {
            verification.pause = now..verification.longest_pause.end.min(now + YIELD_MICROSECONDS);
            return;
        }
        let segment = list_file_segments(&self.state.load())
            .filter(|segment| segment.id >= verification.next_id)
            .min_by_key(|segment| segment.id)
            .cloned();
        let Some(segment) = segment else {
            (verification.next_id, verification.pause) = (0, now..now + PASS_INTERVAL_MICROSECONDS);
            return;
        };
        let is_unverified = verification.unverified_ids.contains(&segment.id);
        let rate = if is_unverified { BOOT_VERIFICATION_RATE } else { PERIODIC_VERIFICATION_RATE };
        verification.next_id = segment.id + 1;
        [verification.pause, verification.longest_pause] = [rate, PERIODIC_VERIFICATION_RATE]
            .map(|rate| now..now + segment.get_byte_count() * 1_000_000 / rate);
        drop(verification);
        if let Err(error) = self.verify_segment(&segment) {
            tracing::error!(%error, "a segment is damaged");
        }
    }

    /// Fails if a segment of `replica` is damaged that has not been found intact. A stored digest
    /// describes the files only if they are. It also fails from the moment that the replica is set
    /// aside until its refill begins, by when the node reports that it is recovering.
    pub(crate) fn verify_unverified_segments(&self, replica: &Replica) -> SqlResult<()> {
        let partition = replica.partition.id;
        if replica.vector.is_empty()
            && self.verification.lock().emptied_partitions.contains(&partition)
        {
            let description = format!("the replica of partition {partition}");
            return Err(build_corruption_error(&description, "it was set aside"));
        }
        let segments = replica.tables.values().flat_map(|table| &table.segments);
        segments
            .filter(|segment| self.verification.lock().unverified_ids.contains(&segment.id))
            .try_for_each(|segment| self.verify_segment(segment))
    }

    fn verify_segment(&self, segment: &StoredSegment) -> SqlResult<()> {
        let result =
            segment.data.verify_pages().and_then(|()| segment.commits.visit_runs(|_| Ok(())));
        let Verification { unverified_ids, damaged_ids, .. } = &mut *self.verification.lock();
        for ids in [unverified_ids, damaged_ids] {
            match result {
                Ok(()) => ids.remove(&segment.id),
                Err(_) => ids.insert(segment.id),
            };
        }
        result
    }

    /// Returns a digest of the operations in `cut`, which is equal on all intact replicas of
    /// `partition`. Fails with 58R01 if the replica cannot reproduce `cut`.
    pub fn compute_cut_digest(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
    ) -> SqlResult<u128> {
        let replica = self.get_replica(partition)?;
        // What an erasure or an expiry erases depends on which of its dependencies a replica holds.
        let mut dependencies = replica.erasures.join_frontiers(cut);
        replica.list_expiry_frontiers(cut).for_each(|seen| dependencies.join(seen));
        if !cut.covers(&self.state.load().seals.select_valid_commits(&dependencies)) {
            let message = format!(
                "partition {partition} has no digest at a cut that lacks a dependency of one of \
                 its erasures or expiries"
            );
            return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
        }
        compute_cut_digest(&replica, cut)
    }

    /// Moves the replica of `partition` to the directory `damaged`, and replaces it by an empty one.
    /// After an error the replica is unchanged. Running reads continue on the old one.
    pub fn quarantine_replica(&self, partition: PartitionId) -> SqlResult<()> {
        let _maintenance = self.maintenance.lock();
        let checkpoint_lock = self.checkpoint_lock.lock();
        let mut writer = self.writer.lock();
        let replica = self.get_replica(partition)?;
        let manifest = Manifest::describe_replicas(
            self.files.allocate_number(),
            [&*replica].into_iter(),
            StoredSegment::build_descriptor,
        );
        let files = manifest.list_referenced_files();
        let directory = self.files.quarantine_files(Some(&manifest.encode_contents()?), &files)?;
        tracing::error!(%partition, ?directory, "set aside a damaged replica");
        self.verification.lock().emptied_partitions.insert(partition);
        let mut state = State::clone(&self.state.load());
        state.replace_replicas(vec![Replica::new(replica.partition.clone())]);
        self.state.store(Arc::new(state));
        // If the checkpoint fails, this makes maintenance write one.
        writer.merge_count += 1;
        drop((writer, checkpoint_lock));
        if let Err(error) = self.write_checkpoint(|_| true) {
            tracing::warn!(%error, "cannot write a checkpoint");
        }
        Ok(())
    }
}

fn list_file_segments(state: &State) -> impl Iterator<Item = &Arc<StoredSegment>> {
    let segments = state.list_tables().flat_map(|(_, table)| &table.segments);
    segments.filter(|segment| segment.location.get_file().is_some())
}
