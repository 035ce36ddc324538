//! Keeps the rows of other nodes from filling the disk.
//!
//! A full disk has no room for the checkpoint that frees the files of a dropped table. So a replica
//! stops taking rows while half of the reserve is free, and fetches them again once there is room.

use rumordb_types::{Delta, SqlError, SqlResult, SqlState};

use crate::encoding::encode_value;
use crate::merge_policy::MergeInputs;
use crate::replica::is_internal_table;
use crate::segment_delta::SegmentDelta;
use crate::storage::{Storage, Writer};

/// Deltas of rows are far smaller than this many reserves, and are measured only below them.
const AMPLE_RESERVE_COUNT: u64 = 8;

impl Storage {
    /// Removes the deltas that write users' tables if the disk has no room for them, and then returns why.
    pub(crate) fn remove_deltas_without_space(
        &self,
        row_deltas: &mut Vec<Delta>,
        segment_deltas: &mut Vec<SegmentDelta>,
    ) -> Option<SqlError> {
        let error = self.check_space(row_deltas, segment_deltas).err()?;
        // The `DROP` may be behind refused rows, so only these markers tell what can be freed.
        for delta in segment_deltas.iter() {
            for (schema, commit) in &delta.discard_markers {
                self.change_table(&mut self.writer.lock(), delta.partition, schema.id, |table| {
                    table.start_discarding().advance_origin(commit.origin, commit.sequence);
                });
            }
        }
        let delta_count = row_deltas.len() + segment_deltas.len();
        row_deltas.retain(|delta| {
            let mut mutations = delta.commits.iter().flat_map(|commit| &commit.mutations);
            mutations.all(|mutation| is_internal_table(mutation.schema.id))
        });
        segment_deltas.retain(|delta| {
            delta.segments.iter().all(|segment| is_internal_table(segment.schema.id))
        });
        (row_deltas.len() + segment_deltas.len() < delta_count).then_some(error)
    }

    /// Returns whether a copy of `inputs` leaves room for the next checkpoint.
    pub(crate) fn has_space_for_merge(&self, inputs: &MergeInputs) -> bool {
        let byte_count: u64 = inputs.iter().map(|segment| segment.get_byte_count()).sum();
        self.files.measure_space().is_none_or(|space| {
            space.free_byte_count
                >= space.compute_reserve() / 2 + byte_count + self.writer.lock().log_byte_count
        })
    }

    fn check_space(&self, row_deltas: &[Delta], segment_deltas: &[SegmentDelta]) -> SqlResult<()> {
        let space = self.files.measure_space();
        let Some(space) = space
            .filter(|space| space.free_byte_count < AMPLE_RESERVE_COUNT * space.compute_reserve())
        else {
            return Ok(());
        };
        let byte_count = encode_value(&row_deltas).len()
            + segment_deltas.iter().map(SegmentDelta::get_byte_count).sum::<usize>();
        // A checkpoint copies the rows of the log into segments before it removes the log.
        let required_byte_count = space.compute_reserve() / 2 + 2 * byte_count as u64;
        let Some(spare_byte_count) = space.free_byte_count.checked_sub(required_byte_count) else {
            let message = format!(
                "the disk is full: {} bytes are free, and the rows need {required_byte_count}",
                space.free_byte_count
            );
            return Err(SqlError::new(SqlState::DISK_FULL, message));
        };
        let is_log_too_large = |writer: &Writer| writer.log_byte_count > spare_byte_count;
        if is_log_too_large(&self.writer.lock()) {
            self.write_checkpoint(is_log_too_large)?;
        }
        Ok(())
    }
}
