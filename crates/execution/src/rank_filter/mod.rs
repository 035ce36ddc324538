//! Drops the rows that cannot be among the first of their window partition, before they are sorted.
//!
//! For a low limit, [`candidates`] drops rows by their first sort key alone. Unless that suffices,
//! the filter buffers the rest. Whenever the buffer has grown by a constant factor, it keeps the first
//! rows of each window partition. For a low limit it finds their sort keys by hashing, and sorts at most
//! the rows that remain. It emits the kept rows and starts anew when it lacks memory.
//! The kept rows stay in the order of the input, whose properties the operator declares.

mod candidates;

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext, async_try_stream};
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rumordb_kernels::{
    GroupTable, IntegerVector, LeadingRows, PartialAggregator, filter_values, gather_values,
};
use rumordb_sql::wrap_error;
use rumordb_types::SqlResult;

use self::candidates::{can_find_candidates, find_candidates};
use crate::batch::*;
use crate::runtime::{TimeSlice, yield_periodically};
use crate::sort::{buffer_for_sort, can_convert_keys, emit_rows, evaluate_sort_key, sort_rows};

/// The rows are filtered when they have reserved this size, and this multiple of what the last pass kept.
const MIN_FILTERED_SIZE: usize = 4 << 20;
const GROWTH_FACTOR: usize = 6;
/// Without a sort, a row can take time in proportion to the limit.
const MAX_HASHED_LIMIT: usize = 128;

/// Keeps at least the rows whose `rank`, or `dense_rank` if `is_dense`, is at most `limit`.
#[derive(Clone, Debug)]
pub struct RankFilterExec {
    /// Each of its partitions is filtered by itself.
    pub input: Arc<dyn ExecutionPlan>,
    /// The keys of `PARTITION BY`.
    pub partition_keys: Vec<Arc<dyn PhysicalExpr>>,
    /// The keys of `ORDER BY`.
    pub ordering: LexOrdering,
    /// The highest rank.
    pub limit: std::num::NonZeroU16,
    /// Whether equal sort keys count once.
    pub is_dense: bool,
}

impl DisplayAs for RankFilterExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        let keys = self.partition_keys.iter().join(", ");
        write!(
            formatter,
            "RankFilterExec: first {} of each [{keys}] by [{}]",
            self.limit, self.ordering
        )
    }
}

impl ExecutionPlan for RankFilterExec {
    define_unary_plan_methods!();

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { input: children.remove(0), ..Self::clone(&self) }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let input = self.input.execute(partition, context.clone())?;
        let partition_keys = self.partition_keys.iter().cloned().map(PhysicalSortExpr::new_default);
        let sort_keys = self.ordering.iter().filter(|key| !self.partition_keys.contains(&key.expr));
        let filter = RankFilter {
            keys: partition_keys.chain(sort_keys.cloned()).collect(),
            partition_key_count: self.partition_keys.len(),
            limit: self.limit.get().into(),
            ranking: if self.is_dense { Ranking::DenseRank } else { Ranking::Rank },
        };
        if !can_convert_keys(&filter.keys, &self.schema()) {
            return Ok(input);
        }
        let input = convert_stream(Ok(input)).map_err(wrap_error)?;
        let batches = match can_find_candidates(&filter, &self.schema()) {
            true => filter.filter_candidates(input, context),
            false => Arc::new(filter).filter_stream(input, &context),
        };
        Ok(wrap_stream(self.schema(), yield_periodically(batches)))
    }
}

/// Keeps at least the rows whose rank is at most `limit`.
pub struct RankFilter {
    /// The partition keys, and then the sort keys.
    keys: Vec<PhysicalSortExpr>,
    partition_key_count: usize,
    limit: usize,
    ranking: Ranking,
}

/// The SQL function that numbers the rows.
enum Ranking {
    RowNumber,
    Rank,
    DenseRank,
}

fn register_consumer(context: &TaskContext) -> MemoryReservation {
    MemoryConsumer::new("rank filter").with_can_spill(true).register(context.memory_pool())
}

impl RankFilter {
    /// Returns the filter for `ORDER BY keys LIMIT limit`.
    pub fn for_limit(keys: Vec<PhysicalSortExpr>, limit: usize) -> Self {
        Self { keys, partition_key_count: 0, limit, ranking: Ranking::RowNumber }
    }

    /// Filters `input` by the first sort key, and by all keys if the first candidates are tied.
    fn filter_candidates(self, input: BatchStream, context: Arc<TaskContext>) -> BatchStream {
        let filter = Arc::new(self);
        let mut candidates =
            find_candidates(filter.clone(), input, register_consumer(&context)).fuse();
        let batches = async move {
            let first = candidates.try_next().await?;
            let are_tied = matches!(first, Some((_, true)));
            let candidates = stream::iter(first.map(Ok)).chain(candidates);
            let batches = coalesce_batches(candidates.map_ok(|(batch, _)| batch).boxed());
            SqlResult::Ok(if are_tied { filter.filter_stream(batches, &context) } else { batches })
        };
        stream::once(batches).try_flatten().boxed()
    }

    pub fn filter_stream(
        self: Arc<Self>,
        input: BatchStream,
        context: &TaskContext,
    ) -> BatchStream {
        let reservation = register_consumer(context);
        let batches = async_try_stream(move |mut emitter| async move {
            self.emit_output(input, reservation, &mut emitter).await
        });
        batches.boxed()
    }

    async fn emit_output(
        &self,
        mut input: BatchStream,
        reservation: MemoryReservation,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let mut buffer = BatchBuffer::new(reservation.new_empty());
        let (mut row_count, mut max_size) = (0, MIN_FILTERED_SIZE);
        let mut next_batch = input.try_next().await?;
        while let Some(batch) = next_batch {
            let schema = batch.schema();
            row_count += batch.num_rows();
            let has_memory = buffer_for_sort(&mut buffer, batch);
            next_batch = input.try_next().await?;
            if has_memory && buffer.reservation.size() < max_size && next_batch.is_some() {
                continue;
            }
            let rows = buffer.concatenate_batches(&schema)?;
            let mut kept_rows = self.select_rows(&rows).await?;
            if next_batch.is_none() || (!has_memory && 4 * kept_rows.len() > row_count) {
                let indices = std::mem::take(&mut kept_rows);
                emit_rows(&rows, indices.chunks(BATCH_ROW_COUNT), emitter).await?;
            }
            row_count = kept_rows.len();
            buffer = BatchBuffer::new(reservation.new_empty());
            buffer_for_sort(&mut buffer, take_rows(&rows, &kept_rows)?);
            max_size = max_size.max(GROWTH_FACTOR * buffer.reservation.size());
        }
        Ok(())
    }

    /// Returns the ascending indices of the `rows` whose rank is at most the limit.
    async fn select_rows(&self, rows: &RecordBatch) -> SqlResult<Vec<u32>> {
        let Some((indices, is_exact)) = self.select_by_hashing(rows).await? else {
            return self.select_by_sorting(rows).await;
        };
        if is_exact {
            return Ok(indices);
        }
        let positions = self.select_by_sorting(&take_rows(rows, &indices)?).await?;
        Ok(gather_values(&indices, &positions, |index| index))
    }

    /// Returns a superset of [`Self::select_rows`], and whether it has no other rows.
    async fn select_by_hashing(&self, rows: &RecordBatch) -> SqlResult<Option<(Vec<u32>, bool)>> {
        if self.limit > MAX_HASHED_LIMIT {
            return Ok(None);
        }
        let Some((mut ids, group_count)) = self.number_partitions(rows).await? else {
            return Ok(None);
        };
        if group_count * self.limit > rows.num_rows() {
            return Ok(None);
        }
        let is_dense = matches!(self.ranking, Ranking::DenseRank);
        let search = LeadingRows { group_count, limit: self.limit, is_dense };
        let mut indices = Vec::from_iter(0..rows.num_rows() as u32);
        for (position, key) in self.keys[self.partition_key_count..].iter().enumerate() {
            if indices.len() <= group_count {
                break;
            }
            // A later key only orders the rows that are tied in all earlier ones.
            if position > 0 && self.limit > 1 {
                return Ok(Some((indices, false)));
            }
            let values = match position {
                0 => evaluate_sort_key(rows, key)?,
                _ => evaluate_sort_key(&take_rows(rows, &indices)?, key)?,
            };
            let Some(is_kept) = search.select_rows(&ids, &values, key.options) else {
                return Ok(Some((indices, false)));
            };
            (ids, indices) = (filter_values(&ids, &is_kept), filter_values(&indices, &is_kept));
        }
        Ok(Some((indices, true)))
    }

    /// Returns an id of the window partition of each of `rows`, and an upper bound on those ids.
    /// Returns `None` if a [`GroupTable`] cannot hold the keys.
    async fn number_partitions(&self, rows: &RecordBatch) -> SqlResult<Option<(Vec<u32>, usize)>> {
        let keys = self.keys[..self.partition_key_count].iter();
        let keys: Vec<_> = keys.map(|key| evaluate_sort_key(rows, key)).try_collect()?;
        let is_narrow = |key: &IntegerVector| key.get_bounds().get_span() <= u64::MAX.into();
        if keys.len() > PartialAggregator::MAX_KEY_COUNT || !keys.iter().all(is_narrow) {
            return Ok(None);
        }
        let (mut table, mut time_slice) = (GroupTable::new(keys.len()), TimeSlice::start());
        let mut ids = Vec::with_capacity(rows.num_rows());
        for start in (0..rows.num_rows()).step_by(BATCH_ROW_COUNT) {
            let row_count = BATCH_ROW_COUNT.min(rows.num_rows() - start);
            let keys = keys.iter().map(|key| key.slice_values(start, row_count)).collect_vec();
            ids.extend(table.assign_ids(row_count, &keys));
            time_slice.yield_if_expired().await;
        }
        Ok(Some((ids, table.get_group_count())))
    }

    async fn select_by_sorting(&self, rows: &RecordBatch) -> SqlResult<Vec<u32>> {
        let (sorted_rows, keys) = sort_rows(rows, &self.keys)?;
        let (partition_keys, sort_keys) = keys.split_at(self.partition_key_count);
        let are_equal = |keys: &[IntegerVector], left: usize, right: usize| {
            keys.iter().all(|key| key.get_value(left) == key.get_value(right))
        };
        let (mut kept_rows, mut time_slice) = (Vec::new(), TimeSlice::start());
        let (mut previous_row, mut row_number, mut rank) = (None, 1, 1);
        for mut indices in sorted_rows {
            match previous_row.replace(indices[indices.len() - 1]) {
                Some(row) => indices.insert(0, row),
                None => kept_rows.push(indices[0]),
            }
            let partition_keys =
                partition_keys.iter().map(|key| key.take_values(&indices)).collect_vec();
            for (position, (&previous, &row)) in indices.iter().tuple_windows().enumerate() {
                row_number += 1;
                if !are_equal(&partition_keys, position, position + 1) {
                    (row_number, rank) = (1, 1);
                } else if rank <= self.limit {
                    rank = match self.ranking {
                        Ranking::RowNumber => row_number,
                        _ if are_equal(sort_keys, previous as usize, row as usize) => rank,
                        Ranking::Rank => row_number,
                        Ranking::DenseRank => rank + 1,
                    };
                }
                kept_rows.extend((rank <= self.limit).then_some(row));
            }
            time_slice.yield_if_expired().await;
        }
        kept_rows.sort_unstable();
        Ok(kept_rows)
    }
}
