//! The first step of a rank filter with a low limit, which looks only at the first sort key.
//!
//! It hashes each row once, and keeps a threshold for each window partition. A row stays a *candidate*
//! for as long as it is within that threshold.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::execution::{TryEmitter, async_try_stream};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use rumordb_kernels::{
    GroupTable, GroupThresholds, IntegerVector, PartialAggregator, ValueInterner, count_set_bits,
    filter_values, fits_64_bits, get_type_bounds, list_set_bits,
};
use rumordb_sql::convert_error;
use rumordb_types::{SqlError, SqlResult};

use super::{MIN_FILTERED_SIZE, RankFilter, Ranking};
use crate::batch::{BatchStream, compute_batch_size, take_rows};
use crate::evaluate_expression;
use crate::runtime::TimeSlice;
use crate::sort::evaluate_sort_key;

/// Each window partition takes memory, and each candidate time, in proportion to the limit.
const MAX_LIMIT: usize = 16;
/// The candidates are tested again when they have this multiple of the size that the last test left.
const GROWTH_FACTOR: usize = 3;

/// Some candidates, and whether so many are tied that the later sort keys should be examined too.
pub type Candidates = (RecordBatch, bool);

/// Rows with the id of each one's window partition, and its ordinal.
struct NumberedRows {
    batch: RecordBatch,
    ids: Vec<u32>,
    ordinals: Vec<u64>,
}

struct CandidateSearch {
    filter: Arc<RankFilter>,
    /// For each partition key, unless it is an integer.
    interners: Vec<Option<ValueInterner>>,
    table: GroupTable,
    thresholds: GroupThresholds,
    candidates: Vec<NumberedRows>,
    candidate_size: usize,
}

/// Returns whether [`find_candidates`] supports `filter` over rows with `schema`.
pub fn can_find_candidates(filter: &RankFilter, schema: &Schema) -> bool {
    let key_type =
        filter.keys.get(filter.partition_key_count).map(|key| key.expr.data_type(schema));
    let is_integer =
        |data_type| get_type_bounds(&data_type).is_some() || data_type == DataType::Float64;
    filter.limit <= MAX_LIMIT
        && filter.partition_key_count <= PartialAggregator::MAX_KEY_COUNT
        && key_type.and_then(Result::ok).is_some_and(is_integer)
}

/// Returns a superset of the rows of `input` that `filter` must keep, in their order.
pub fn find_candidates(
    filter: Arc<RankFilter>,
    mut input: BatchStream,
    reservation: MemoryReservation,
) -> BoxStream<'static, SqlResult<Candidates>> {
    let candidates = async_try_stream(move |mut emitter| async move {
        let (mut search, mut max_size) = (CandidateSearch::new(filter.clone()), MIN_FILTERED_SIZE);
        while let Some(batch) = input.try_next().await? {
            search.add_rows(batch)?;
            let has_memory = reservation.try_resize(search.count_bytes()).is_ok();
            if has_memory && search.candidate_size < max_size {
                continue;
            }
            let size = search.count_bytes();
            let are_tied = search.retest_candidates().await?;
            if !has_memory && 2 * search.count_bytes() > size {
                search.emit_candidates(are_tied, &mut emitter).await;
                search = CandidateSearch::new(filter.clone());
            } else if are_tied {
                search.emit_candidates(are_tied, &mut emitter).await;
            }
            reservation.resize(reservation.size().min(search.count_bytes()));
            max_size = MIN_FILTERED_SIZE.max(GROWTH_FACTOR * search.candidate_size);
        }
        drop(input);
        let are_tied = search.retest_candidates().await?;
        search.emit_candidates(are_tied, &mut emitter).await;
        Ok(())
    });
    candidates.boxed()
}

impl CandidateSearch {
    fn new(filter: Arc<RankFilter>) -> Self {
        let is_dense = matches!(filter.ranking, Ranking::DenseRank);
        Self {
            interners: (0..filter.partition_key_count).map(|_| None).collect(),
            table: GroupTable::new(filter.partition_key_count),
            thresholds: GroupThresholds::new(filter.limit, is_dense),
            candidates: Vec::new(),
            candidate_size: 0,
            filter,
        }
    }

    fn add_rows(&mut self, batch: RecordBatch) -> SqlResult<()> {
        let mut keys = Vec::new();
        for (key, interner) in self.filter.keys.iter().zip(&mut self.interners) {
            let values = evaluate_expression(&key.expr, &batch).map_err(convert_error)?;
            if interner.is_none() && !fits_64_bits(values.data_type()) {
                *interner = Some(ValueInterner::new(values.data_type())?);
            }
            keys.push(match interner {
                Some(interner) => interner.intern_values(&values)?,
                None => IntegerVector::from_array(&values)?,
            });
        }
        let ids = self.table.assign_ids(batch.num_rows(), &keys);
        let key = &self.filter.keys[keys.len()];
        let ordinals =
            GroupThresholds::compute_ordinals(&evaluate_sort_key(&batch, key)?, key.options);
        self.thresholds.add_rows(self.table.get_group_count(), &ids, &ordinals);
        // Copying most of a batch would save little.
        self.append_candidates(NumberedRows { batch, ids, ordinals }, 4)
    }

    /// Keeps the `rows` that are within their thresholds, or all unless one of `divisor` is not.
    fn append_candidates(&mut self, mut rows: NumberedRows, divisor: usize) -> SqlResult<()> {
        let is_kept = self.thresholds.select_rows(&rows.ids, &rows.ordinals);
        let dropped_count = is_kept.len() - count_set_bits(&is_kept);
        if dropped_count == is_kept.len() {
            return Ok(());
        } else if dropped_count.saturating_mul(divisor) >= is_kept.len() {
            rows = NumberedRows {
                batch: take_rows(&rows.batch, &list_set_bits(&is_kept))?,
                ids: filter_values(&rows.ids, &is_kept),
                ordinals: filter_values(&rows.ordinals, &is_kept),
            };
        }
        self.candidate_size += rows.count_bytes();
        self.candidates.push(rows);
        Ok(())
    }

    /// Drops the candidates that later rows have displaced. Returns whether many of the rest are tied.
    async fn retest_candidates(&mut self) -> SqlResult<bool> {
        let mut time_slice = TimeSlice::start();
        self.candidate_size = 0;
        for rows in std::mem::take(&mut self.candidates) {
            self.append_candidates(rows, usize::MAX)?;
            time_slice.yield_if_expired().await;
        }
        let row_count: usize = self.candidates.iter().map(|rows| rows.ids.len()).sum();
        Ok(row_count > self.thresholds.count_leading_rows() / 4 * 5)
    }

    /// Emits and removes all candidates.
    async fn emit_candidates(
        &mut self,
        are_tied: bool,
        emitter: &mut TryEmitter<Candidates, SqlError>,
    ) {
        self.candidate_size = 0;
        for rows in std::mem::take(&mut self.candidates) {
            emitter.emit((rows.batch, are_tied)).await;
        }
    }

    fn count_bytes(&self) -> usize {
        let interned_sizes = self.interners.iter().flatten().map(ValueInterner::get_byte_count);
        interned_sizes.sum::<usize>()
            + self.table.get_byte_count()
            + self.thresholds.get_byte_count()
            + self.candidate_size
    }
}

impl NumberedRows {
    fn count_bytes(&self) -> usize {
        /// The headers of one array and its buffers.
        const ARRAY_SIZE: usize = 256;
        compute_batch_size(&self.batch)
            + ARRAY_SIZE * self.batch.num_columns()
            + 12 * self.ids.len()
    }
}
