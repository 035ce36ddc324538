//! Keeps replicated rows from filling the disk, and lets a `DROP` free a disk that is nearly full.
//!
//! The files of a dropped table go only after a checkpoint, which must write. So a replica refuses rows
//! that would leave less than half of the reserve, and fetches them again once there is room. Close to
//! that limit it also keeps the next checkpoint small: large segments stay in the log, and the others
//! are copied early.
//!
//! The `DROP` itself may follow refused rows of its origin, and so reach no replica. A node that is
//! short of space therefore acts on its newest catalog, and stores no further rows that the `DROP` has seen.

use rumordb_filesystem::DiskSpace;
use rumordb_types::{CommitId, SqlError, SqlState};

use crate::merge_policy::MergeInputs;
use crate::replica::is_internal_table;
use crate::segment_delta::SegmentDelta;
use crate::state::State;
use crate::storage::{Storage, Writer};
use crate::stored_segment::SegmentKind;

/// The parts of the reserve that deltas and merges leave free, as divisors.
const DELTA_RESERVE_DIVISOR: u64 = 2;
const MERGE_RESERVE_DIVISOR: u64 = 4;
/// The part of the reserve that the log may reach on a nearly full disk before a checkpoint is due.
const LOG_RESERVE_DIVISOR: u64 = 8;

impl Storage {
    /// Returns whether commits are refused or about to be, or deltas were refused and still do not fit.
    pub fn is_disk_full(&self) -> bool {
        self.files.measure_space().is_some_and(|space| {
            let refused_byte_count = &mut self.writer.lock().refused_byte_count;
            let is_full = space.free_byte_count < 2 * space.compute_reserve() + *refused_byte_count;
            if !is_full {
                *refused_byte_count = 0;
            }
            is_full
        })
    }

    /// Writes a checkpoint if a later one might not fit. Returns the space for deltas, if it is known.
    pub(crate) fn prepare_disk_space(&self) -> Option<DiskSpace> {
        let space = self.files.measure_space()?;
        let reserve = space.compute_reserve();
        let is_due = |writer: &Writer| {
            writer.log_byte_count > reserve / LOG_RESERVE_DIVISOR
                && space.free_byte_count < reserve + 2 * writer.log_byte_count
        };
        if !is_due(&self.writer.lock()) {
            return Some(space);
        }
        match self.write_checkpoint(is_due) {
            Ok(_) => self.files.measure_space(),
            Err(error) => {
                tracing::warn!(%error, "cannot write a checkpoint to a nearly full disk");
                Some(DiskSpace { free_byte_count: 0, ..space })
            }
        }
    }

    /// Returns whether a copy of `inputs` leaves room for the next checkpoint.
    pub(crate) fn has_space_for_merge(&self, inputs: &MergeInputs) -> bool {
        let byte_count: u64 = inputs.iter().map(|segment| segment.get_byte_count()).sum();
        self.files.measure_space().is_none_or(|space| {
            space.free_byte_count >= space.compute_reserve() / MERGE_RESERVE_DIVISOR + byte_count
        })
    }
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
    if free_byte_count >= reserve + writer.log_byte_count + 2 * byte_count {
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
