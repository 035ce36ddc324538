//! Keeps replicated rows from filling the disk, and lets a `DROP` free a disk that is nearly full.
//!
//! The files of a purged table go only after a checkpoint, which must write. So a replica refuses rows
//! that would leave less than half of the reserve, and fetches them again once there is room. Close to
//! that limit it also keeps the next checkpoint small: large segments stay in the log, and the others
//! are copied early.
//!
//! The `DROP` itself may follow refused rows of its origin, and so reach no replica. A node that is
//! short of space therefore acts on its newest catalog, and stores no further rows that the `DROP` has seen.

use std::sync::atomic::Ordering;

use itertools::Itertools;
use rumordb_filesystem::DiskSpace;
use rumordb_types::{CommitId, SqlError, SqlResult, SqlState};

use crate::merge_policy::{MergeInputs, count_input_bytes};
use crate::replica::{Table, is_internal_table};
use crate::segment_delta::SegmentDelta;
use crate::state::State;
use crate::storage::{Storage, Writer};
use crate::stored_segment::SegmentKind;

/// The part of the reserve that deltas and merges leave free, as a divisor.
const DELTA_RESERVE_DIVISOR: u64 = 2;
/// With fewer reserves free, the commit log can take the room of a checkpoint between two deltas.
const AMPLE_RESERVE_COUNT: u64 = 4;
const CHECKPOINT_RETRY_MICROSECONDS: u64 = 1_000_000;
/// The part of the reserve that the log may reach on a nearly full disk before a checkpoint is due.
const LOG_RESERVE_DIVISOR: u64 = 8;

impl Storage {
    /// Returns the space of the disk, if it is known. None of it counts as free while a checkpoint does not fit.
    pub fn measure_usable_space(&self) -> Option<DiskSpace> {
        let space = self.files.measure_space()?;
        let is_full = self.lacks_checkpoint_space.load(Ordering::Relaxed);
        Some(if is_full { DiskSpace { free_byte_count: 0, ..space } } else { space })
    }

    /// Returns whether commits are refused or about to be, or deltas were refused and still do not fit.
    pub fn is_disk_full(&self) -> bool {
        self.measure_usable_space().is_some_and(|space| {
            let refused_byte_count = &mut self.writer.lock().refused_byte_count;
            let is_full = space.free_byte_count < 2 * space.compute_reserve() + *refused_byte_count;
            if !is_full {
                *refused_byte_count = 0;
            }
            is_full
        })
    }

    /// Returns whether deltas were refused, and the disk is still full.
    pub fn has_refused_deltas(&self) -> bool {
        self.is_disk_full() && self.writer.lock().refused_byte_count > 0
    }

    /// Writes a checkpoint if a later one might not fit. Returns the space for deltas, if it is known.
    pub(crate) fn prepare_disk_space(&self) -> Option<DiskSpace> {
        let mut space = self.files.measure_space()?;
        if !is_space_ample(space, 0) {
            self.evict_derived_files();
            space = self.files.measure_space()?;
        }
        let is_due = |writer: &Writer| {
            writer.log_byte_count > space.compute_reserve() / LOG_RESERVE_DIVISOR
                && !is_space_ample(space, writer.log_byte_count)
        };
        let writer = self.writer.lock();
        if !is_due(&writer) {
            return Some(space);
        }
        let (failure_time, now) =
            (writer.checkpoint_failure_time, self.clock.get_unix_microseconds());
        drop(writer);
        // Each failed attempt fills the disk for a moment.
        if now.abs_diff(failure_time) >= CHECKPOINT_RETRY_MICROSECONDS {
            let Err(error) = self.write_checkpoint(is_due) else {
                return self.files.measure_space();
            };
            tracing::warn!(%error, "cannot write a checkpoint to a nearly full disk");
            self.writer.lock().checkpoint_failure_time = now;
        }
        Some(DiskSpace { free_byte_count: 0, ..space })
    }

    /// Returns whether space stays ample if the running erasures copy all segments of their tables.
    pub(crate) fn is_space_ample_for_erasures(&self) -> bool {
        let state = self.state.load();
        let tables = state.list_tables().filter(|(_, table)| table.erasure_scope.is_some());
        let segments = tables.flat_map(|(_, table)| &table.segments);
        let byte_count = segments.map(|segment| segment.get_byte_count()).sum();
        self.files.measure_space().is_none_or(|space| is_space_ample(space, byte_count))
    }

    /// Returns whether `byte_count` more bytes leave the reserve free, and room for a log and its checkpoint.
    pub(crate) fn has_space_beside_commits(&self, byte_count: u64) -> bool {
        self.files.measure_space().is_none_or(|space| {
            let reserve = space.compute_reserve();
            space.free_byte_count >= reserve + 2 * (reserve / LOG_RESERVE_DIVISOR) + byte_count
        })
    }

    /// Returns the part of the merge of `inputs` in `table` that may run now. A merge that would make the
    /// node refuse commits waits, or takes the blocks of one log, whose removal makes room for the next.
    pub(crate) fn fit_merge_to_space(
        &self,
        table: &Table,
        inputs: MergeInputs,
    ) -> Option<MergeInputs> {
        let Some(space) = self.files.measure_space() else { return Some(inputs) };
        let byte_count = count_input_bytes(&inputs);
        if table.discarded.is_some() || self.has_space_beside_commits(byte_count) {
            return Some(inputs);
        }
        // Either commits are refused already, or erasures wait for this merge.
        let reserve = space.compute_reserve();
        let may_use_reserve =
            space.free_byte_count < reserve || self.build_merge_policy().has_backlog(table);
        if may_use_reserve && self.check_merge_space(byte_count).is_ok() {
            return Some(inputs);
        }
        let Writer { merge_count, manifest_file_number, erasure_file_number, .. } =
            *self.writer.lock();
        // Small segments must not accumulate, and an erased value must not stay in a log. Such a
        // merge waits only for the checkpoint that removes the inputs of the previous one.
        let can_merge = |inputs: &MergeInputs, is_erased_log: bool| {
            let byte_count = count_input_bytes(inputs);
            let is_required = is_erased_log || byte_count <= 2 * (reserve / LOG_RESERVE_DIVISOR);
            self.has_space_beside_commits(byte_count)
                || is_required && merge_count == 0 && self.check_merge_space(byte_count).is_ok()
        };
        if can_merge(&inputs, false) {
            return Some(inputs);
        }
        let blocks = inputs.into_iter().filter_map(|block| Some((block.find_log_number()?, block)));
        let logs = blocks.into_group_map().into_iter().sorted_by_key(|&(number, _)| number);
        logs.filter(|&(number, _)| number < manifest_file_number)
            .find(|(number, blocks)| can_merge(blocks, *number < erasure_file_number))
            .map(|(_, blocks)| blocks)
    }

    /// Fails unless `byte_count` more bytes of a merge leave room for the checkpoint that frees its inputs.
    pub(crate) fn check_merge_space(&self, byte_count: u64) -> SqlResult<()> {
        let Some(space) = self.files.measure_space() else { return Ok(()) };
        let required_byte_count = space.compute_reserve() / DELTA_RESERVE_DIVISOR + byte_count;
        if space.free_byte_count >= required_byte_count {
            return Ok(());
        }
        let message = format!(
            "the disk is full: {} bytes are free, and a merge needs {required_byte_count}",
            space.free_byte_count
        );
        Err(SqlError::new(SqlState::DISK_FULL, message))
    }
}

/// Returns whether `byte_count` bytes of a log, of replaced segments or of the recycle bin can wait for their usual removal.
pub(crate) fn is_space_ample(space: DiskSpace, byte_count: u64) -> bool {
    space.free_byte_count >= AMPLE_RESERVE_COUNT * space.compute_reserve() + 2 * byte_count
}

/// Removes the `deltas` with rows of users' tables that do not fit in `space`, and then returns why.
pub(crate) fn fit_deltas_to_space(
    deltas: &mut Vec<SegmentDelta>,
    space: DiskSpace,
    state: &State,
    writer: &mut Writer,
) -> Option<SqlError> {
    let (free_byte_count, reserve) = (space.free_byte_count, space.compute_reserve());
    let byte_count = deltas.iter().map(SegmentDelta::get_byte_count).sum::<usize>() as u64;
    if is_space_ample(space, writer.log_byte_count + byte_count) {
        return None;
    }
    let mut spare_byte_count = free_byte_count.saturating_sub(reserve / DELTA_RESERVE_DIVISOR);
    let mut refused_byte_count = 0;
    deltas.retain_mut(|delta| {
        delta.omit_discarded_segments(state);
        if delta.segments.iter().all(|segment| is_internal_table(segment.schema.id)) {
            return true;
        }
        let byte_count = delta.get_byte_count() as u64;
        let Some(remaining_byte_count) = spare_byte_count.checked_sub(byte_count) else {
            refused_byte_count += byte_count;
            return false;
        };
        spare_byte_count = remaining_byte_count;
        for segment in &mut delta.segments {
            segment.is_block |=
                segment.kind == SegmentKind::Inserted && !is_internal_table(segment.schema.id);
        }
        true
    });
    (refused_byte_count > 0).then(|| {
        writer.refused_byte_count = writer.refused_byte_count.max(refused_byte_count);
        let message = format!(
            "the disk is full: {free_byte_count} bytes are free, and replicated rows need \
             {refused_byte_count} besides {} reserved ones",
            reserve / DELTA_RESERVE_DIVISOR
        );
        SqlError::new(SqlState::DISK_FULL, message)
    })
}

impl SegmentDelta {
    /// Replaces each segment whose rows the replica in `state` would discard by markers, which keep
    /// its table unreadable after a restart.
    fn omit_discarded_segments(&mut self, state: &State) {
        let Some(replica) = state.replicas.get(&self.partition) else { return };
        let omitted = self.segments.extract_if(.., |segment| {
            let table = replica.tables.get(&segment.schema.id);
            let discarded = table.and_then(|table| table.discarded.as_ref());
            discarded.is_some_and(|discarded| segment.commits.summary.is_covered_by(discarded))
        });
        for segment in omitted {
            let sequences = segment.commits.summary.sequences.iter();
            self.discard_markers.extend(sequences.map(|(origin, range)| {
                (segment.schema.clone(), CommitId { origin: *origin, sequence: *range.end() })
            }));
        }
    }
}
