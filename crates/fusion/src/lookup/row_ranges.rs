//! Keys with several rows, as in a price history.
//!
//! The rows of a key are consecutive. So the result of its lookup is again a fixed number of values,
//! its first row and its row count, which pass through the lookup as two outputs would.

use std::sync::Arc;

use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use rumordb_kernels::{IntegerVector, gather_values};
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use super::dimension::decode_columns;
use super::protocol::ReplyColumn;
use crate::resources::reserve_memory;
use crate::scan::{Encoding, MatchingRows, build_index_vector, expand_ranges};
use crate::wire::build_protocol_error;

/// The first row and the row count of each position of an index.
pub(super) struct RowRanges(Vec<(u32, u32)>);

impl RowRanges {
    /// `starts` divides `row_count` rows into runs, and `runs` has the run at each position.
    pub fn new(mut starts: Vec<u32>, row_count: usize, runs: &[u32]) -> Self {
        starts.push(row_count as u32);
        let get_range = |run: usize| (starts[run], starts[run + 1] - starts[run]);
        Self(runs.iter().map(|&run| get_range(run as usize)).collect())
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Returns the first rows and the row counts of `positions`.
    pub fn take_ranges(&self, positions: &[u32]) -> Vec<IntegerVector> {
        let starts = gather_values(&self.0, positions, |(start, _)| start);
        vec![
            build_index_vector(starts),
            build_index_vector(gather_values(&self.0, positions, |range| range.1)),
        ]
    }

    /// Returns all rows of `positions`, and the row count of each position.
    pub fn list_rows(&self, positions: &[u32]) -> (Vec<u32>, IntegerVector) {
        let counts = gather_values(&self.0, positions, |(_, count)| count);
        let starts = gather_values(&self.0, positions, |(start, _)| start);
        (expand_ranges(&starts, &counts), build_index_vector(counts))
    }
}

/// Concatenates the rows of the replies to one segment group.
pub(super) struct RowCollector {
    /// The number of rows, and the outputs of each reply.
    pieces: Mutex<(usize, Vec<Vec<IntegerVector>>)>,
    reservation: MemoryReservation,
}

impl RowCollector {
    pub fn new(pool: &Arc<dyn MemoryPool>) -> SqlResult<Self> {
        let reservation = reserve_memory(pool, "matching rows of a lookup", 0)?;
        Ok(Self { pieces: Mutex::default(), reservation })
    }

    /// Adds the rows of `match_count` keys, and returns their ranges. `columns` are the outputs and
    /// then the row counts.
    pub fn add_reply(
        &self,
        columns: &[ReplyColumn],
        match_count: usize,
        encodings: &[Encoding],
    ) -> SqlResult<Vec<IntegerVector>> {
        let (counts, outputs) =
            columns.split_last().ok_or_else(|| build_protocol_error("expected row counts"))?;
        let count_vector = counts.decode_integers(match_count)?;
        let counts = count_vector.to_indices(0, 0);
        let row_count: usize = counts.iter().map(|&count| count as usize).sum();
        let outputs = decode_columns(outputs, row_count, encodings)?;
        // The concatenation is a second copy.
        let byte_count = 2 * outputs.iter().map(IntegerVector::get_byte_count).sum::<usize>();
        self.reservation.try_grow(byte_count).map_err(convert_error)?;
        let end = {
            let (total_count, pieces) = &mut *self.pieces.lock();
            pieces.push(outputs);
            *total_count += row_count;
            i32::try_from(*total_count).map_err(build_protocol_error)? as u32
        };
        let mut next_row = end - row_count as u32;
        let take_start = |&count: &u32| {
            next_row += count;
            next_row - count
        };
        Ok(vec![build_index_vector(counts.iter().map(take_start).collect()), count_vector])
    }

    /// Returns the rows, which have `output_count` columns.
    pub fn finish_rows(&self, output_count: usize) -> Arc<MatchingRows> {
        let (_, pieces) = std::mem::take(&mut *self.pieces.lock());
        let build_column = |index: usize| {
            let pieces: Vec<_> = pieces.iter().map(|outputs| outputs[index].clone()).collect();
            IntegerVector::build_table(&pieces)
        };
        let columns: Vec<_> = (0..output_count).map(build_column).collect();
        let reservation = self.reservation.new_empty();
        self.reservation.free();
        reservation.grow(columns.iter().map(IntegerVector::get_byte_count).sum());
        Arc::new(MatchingRows { columns, _reservation: Some(reservation) })
    }
}
