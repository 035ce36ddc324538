//! The scan below `ORDER BY ... LIMIT`, which emits only rows that can be among the first.
//!
//! Each thread reads the sort keys, and keeps the locations of its first rows as *candidates*. The keys
//! of the last candidate are a *threshold*. It rules out vectors by their bounds, and rows by as few
//! keys as decide the comparison. The other columns are decoded at the end, for the candidates alone.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, Scalar, UInt64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp;
use arrow::compute::{SortOptions, concat_batches};
use arrow::datatypes::{DataType, UInt64Type};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::projection::{ProjectionExec, update_expr};
use itertools::Itertools;
use rumordb_kernels::{IntegerVector, filter_values};
use rumordb_segment::{Segment, VECTOR_SIZE};
use rumordb_types::{ColumnId, SqlResult};

use super::TableScanExec;
use super::pruning::ScanRange;
use super::reader::{ScanProgram, SegmentReader};
use super::selection::FoundRows;
use super::work::{MORSEL_VECTOR_COUNT, ScanWork};
use crate::TaskEnvironment;
use crate::batch::{BatchEmitter, compute_batch_size, take_rows};
use crate::key_filter::is_integer_type;
use crate::narrow_expression::NarrowExpression;
use crate::runtime::TimeSlice;
use crate::sort::{can_convert_keys, sort_rows};

/// With a higher limit, the candidates are in most pages, and sorting them repeatedly gains nothing.
const MAX_LIMIT: usize = 20_000;

/// The order and the number of the rows that the consumer of a scan needs.
#[derive(Debug)]
pub struct TopRows {
    keys: Vec<SortKey>,
    limit: usize,
    /// The first key, if it is a column whose vectors have integer bounds.
    bounded_column: Option<ColumnId>,
}

#[derive(Debug)]
struct SortKey {
    value: NarrowExpression,
    /// The table column of each column of `value`.
    table_columns: Vec<usize>,
    options: SortOptions,
}

/// The first rows that one thread has found.
#[derive(Default)]
struct Candidates {
    /// The sort keys, and then the part index in the upper half of an integer and the row in the lower.
    batches: Vec<RecordBatch>,
    /// The size of `batches`.
    byte_count: usize,
    /// The keys of a row that `limit` rows do not follow.
    threshold: Option<RecordBatch>,
}

/// If `plan` is a scan below projections, returns a copy that may omit all rows but the first `limit`
/// in `ordering`.
pub fn limit_scan(
    plan: &Arc<dyn ExecutionPlan>,
    ordering: &[PhysicalSortExpr],
    limit: usize,
) -> Result<Option<Arc<dyn ExecutionPlan>>> {
    if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
        let top_rows = TopRows::new(&scan.program, ordering, limit)?;
        return Ok(top_rows.map(|top_rows| Arc::new(scan.with_top_rows(top_rows)) as _));
    }
    let mut ordering = ordering.to_vec();
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        for key in &mut ordering {
            let Some(source) = update_expr(&key.expr, projection.expr(), true)? else {
                return Ok(None);
            };
            key.expr = source;
        }
    } else if !plan.is::<CooperativeExec>() {
        return Ok(None);
    }
    let input = limit_scan(plan.children()[0], &ordering, limit)?;
    input.map(|input| replace_children_if_necessary(plan.clone(), vec![input])).transpose()
}

impl TopRows {
    fn new(
        program: &ScanProgram,
        ordering: &[PhysicalSortExpr],
        limit: usize,
    ) -> Result<Option<Self>> {
        if !(1..=MAX_LIMIT).contains(&limit)
            || !can_convert_keys(ordering, &program.output_schema)
            || ordering.iter().any(|key| is_volatile(&key.expr))
        {
            return Ok(None);
        }
        let convert_key = |key: &PhysicalSortExpr| -> Result<_> {
            let value = NarrowExpression::new(&key.expr, &program.output_schema)?;
            let table_columns = value.columns.iter().map(|&index| program.projection[index]);
            Ok(SortKey { table_columns: table_columns.collect(), value, options: key.options })
        };
        let first_column = ordering[0].expr.downcast_ref::<Column>().map(Column::index);
        let bounded_column = first_column.filter(|&index| {
            let data_type = program.output_schema.field(index).data_type();
            is_integer_type(data_type) || matches!(data_type, DataType::Decimal128(..))
        });
        Ok(Some(Self {
            keys: ordering.iter().map(convert_key).try_collect()?,
            limit,
            bounded_column: bounded_column
                .map(|index| program.table.columns[program.projection[index]].id),
        }))
    }

    /// Returns whether the bounds of the vectors rule out so many of the `found` rows that scanning the other
    /// vectors costs less than copying all.
    pub(super) fn skips_most_rows(&self, found: &FoundRows) -> bool {
        /// Copying a row costs about as much as filtering this many.
        const FILTERED_ROWS_PER_COPIED_ROW: usize = 128;
        let mut vectors = Vec::new();
        for (part, rows) in &found.sources {
            let column = self.bounded_column.and_then(|id| part.segment.get_column(id));
            for rows in rows
                .chunk_by(|&one, &other| one as usize / VECTOR_SIZE == other as usize / VECTOR_SIZE)
            {
                let index = rows[0] as usize / VECTOR_SIZE;
                let bounds = column.and_then(|column| column.get_vector_bounds(index));
                let last_ordinal = bounds.map_or(i128::MAX, |(min, max)| {
                    self.compute_ordinal(Some(min.into()))
                        .max(self.compute_ordinal(Some(max.into())))
                });
                vectors.push((last_ordinal, self.bound_vector(&part.segment, index), rows.len()));
            }
        }
        vectors.sort_unstable();
        let mut row_count = 0;
        let threshold = vectors.iter().find(|(.., count)| {
            row_count += count;
            row_count >= 2 * self.limit
        });
        threshold.is_some_and(|(threshold, ..)| {
            let read_count = vectors.iter().filter(|(_, first, _)| first <= threshold).count();
            (read_count + MORSEL_VECTOR_COUNT) * VECTOR_SIZE
                < found.row_count * FILTERED_ROWS_PER_COPIED_ROW
        })
    }

    /// Emits at least the first rows of the morsels of `work` that `thread` claims.
    pub async fn run_thread(
        &self,
        work: &ScanWork,
        thread: usize,
        program: &ScanProgram,
        environment: Arc<TaskEnvironment>,
        mut emitter: BatchEmitter,
    ) -> SqlResult<()> {
        work.sort_morsels(thread, |morsel| {
            let segment = work.get_segment(morsel.part_index);
            let bounds =
                morsel.vector_indices.iter().map(|&index| self.bound_vector(segment, index));
            bounds.min().unwrap_or_default()
        });
        let consumer = MemoryConsumer::new("first rows of a scan").with_can_spill(true);
        let reservation = consumer.register(environment.get_memory_pool());
        let key_columns = self.keys.iter().flat_map(|key| key.table_columns.clone()).collect_vec();
        let (mut candidates, mut time_slice) = (Candidates::default(), TimeSlice::start());
        let mut open_reader = None;
        while let Some(ScanRange { part_index, mut vector_indices }) = work.claim_morsel(thread) {
            let (segment, threshold) =
                (work.get_segment(part_index), self.bound_rows(&candidates)?);
            vector_indices.retain(|&index| self.bound_vector(segment, index) <= threshold);
            if vector_indices.is_empty() {
                continue;
            }
            let reader = match &mut open_reader {
                Some((index, reader)) if *index == part_index => reader,
                slot => {
                    &mut slot.insert((part_index, work.open_reader(part_index, program).await)).1
                }
            };
            let rows = reader.list_rows(&vector_indices);
            environment.add_rows_scanned(rows.len() as u64);
            let rows = reader.filter_rows(rows)?;
            let batch_row_count = reader.choose_batch_row_count(&key_columns, VECTOR_SIZE)?;
            for rows in reader.split_into_batches(&key_columns, &rows, batch_row_count)? {
                self.add_rows(&mut candidates, reader, part_index, rows)?;
                if reservation.try_resize(2 * candidates.byte_count).is_err() {
                    emit_candidates(&mut candidates, work, program, &mut emitter).await?;
                }
                time_slice.yield_if_expired().await;
            }
            time_slice.yield_if_expired().await;
        }
        self.truncate_candidates(&mut candidates, self.limit)?;
        emit_candidates(&mut candidates, work, program, &mut emitter).await
    }

    /// Makes those of the ascending `rows` candidates that precede the threshold.
    fn add_rows(
        &self,
        candidates: &mut Candidates,
        reader: &mut SegmentReader,
        part_index: usize,
        rows: &[u32],
    ) -> SqlResult<()> {
        let (mut tied_rows, mut selected_rows) = (rows.to_vec(), Vec::new());
        match &candidates.threshold {
            None => selected_rows = tied_rows,
            Some(threshold) => {
                for (key, threshold) in self.keys.iter().zip(threshold.columns()) {
                    let values = key.evaluate_rows(reader, &tied_rows)?;
                    let [is_earlier, is_tied] = compare_values(&values, threshold, key.options)?;
                    selected_rows.extend(filter_values(&tied_rows, &is_earlier));
                    tied_rows = filter_values(&tied_rows, &is_tied);
                    if tied_rows.is_empty() {
                        break;
                    }
                }
                selected_rows.sort();
            }
        }
        if selected_rows.is_empty() {
            return Ok(());
        }
        let mut columns: Vec<_> =
            self.keys.iter().map(|key| key.evaluate_rows(reader, &selected_rows)).try_collect()?;
        let locations = selected_rows.iter().map(|&row| (part_index as u64) << 32 | u64::from(row));
        columns.push(Arc::new(UInt64Array::from_iter_values(locations)));
        let columns = columns.into_iter().map(|values| ("", values, true));
        let batch = RecordBatch::try_from_iter_with_nullable(columns)?;
        candidates.byte_count += compute_batch_size(&batch);
        candidates.batches.push(batch);
        self.truncate_candidates(candidates, 2 * self.limit)
    }

    /// Keeps the first `limit` of `candidates`, if they are at least `min_row_count`.
    fn truncate_candidates(
        &self,
        candidates: &mut Candidates,
        min_row_count: usize,
    ) -> SqlResult<()> {
        let batches = &candidates.batches;
        if batches.iter().map(RecordBatch::num_rows).sum::<usize>() < min_row_count {
            return Ok(());
        }
        let rows = concat_batches(batches[0].schema_ref(), batches)?;
        let ordering = self.keys.iter().enumerate().map(|(index, key)| {
            PhysicalSortExpr::new(Arc::new(Column::new("", index)), key.options)
        });
        let (sorted_rows, _) = sort_rows(&rows, &ordering.collect_vec())?;
        let indices = sorted_rows.flatten().take(self.limit).collect_vec();
        let first_rows = take_rows(&rows, &indices)?;
        *candidates = Candidates {
            byte_count: compute_batch_size(&first_rows),
            batches: vec![first_rows],
            threshold: Some(take_rows(&rows, &indices[self.limit - 1..])?),
        };
        Ok(())
    }

    /// Returns the highest ordinal of the first key with which a row can become one of `candidates`.
    fn bound_rows(&self, candidates: &Candidates) -> SqlResult<i128> {
        let Some(threshold) =
            candidates.threshold.as_ref().filter(|_| self.bounded_column.is_some())
        else {
            return Ok(i128::MAX);
        };
        Ok(self.compute_ordinal(IntegerVector::from_array(threshold.column(0))?.get_value(0)))
    }

    /// Returns a lower bound on the ordinals of the first key in one vector of `segment`.
    fn bound_vector(&self, segment: &Segment, vector_index: usize) -> i128 {
        let column = self.bounded_column.and_then(|id| segment.get_column(id));
        let Some(column) = column.filter(|column| column.has_integer_values()) else {
            return i128::MIN;
        };
        let has_null = column.get_vector_null_count(vector_index) != Some(0);
        let bounds = column.get_vector_bounds(vector_index).into_iter().flat_map(<[_; 2]>::from);
        let values = bounds.map(|value| Some(value.into())).chain(has_null.then_some(None));
        values.map(|value| self.compute_ordinal(value)).min().unwrap_or(i128::MIN)
    }

    /// Maps a `value` of the first key to an integer that ascends in the order of that key.
    fn compute_ordinal(&self, value: Option<i128>) -> i128 {
        match (value, self.keys[0].options) {
            (None, SortOptions { nulls_first: true, .. }) => i128::MIN,
            (None, _) => i128::MAX,
            (Some(value), SortOptions { descending: true, .. }) => !value,
            (Some(value), _) => value,
        }
    }
}

impl SortKey {
    fn evaluate_rows(&self, reader: &mut SegmentReader, rows: &[u32]) -> SqlResult<ArrayRef> {
        self.value.evaluate_rows(reader.read_columns(&self.table_columns, rows)?, rows.len())
    }
}

/// Returns which of `values` precede the only value of `threshold` in the order of `options`, and
/// which equal it.
fn compare_values(
    values: &ArrayRef,
    threshold: &ArrayRef,
    options: SortOptions,
) -> SqlResult<[BooleanBuffer; 2]> {
    let row_count = values.len();
    let is_valid = values
        .nulls()
        .map_or_else(|| BooleanBuffer::new_set(row_count), |nulls| nulls.inner().clone());
    if threshold.is_null(0) {
        let is_null = !&is_valid;
        return Ok([
            if options.nulls_first { BooleanBuffer::new_unset(row_count) } else { is_valid },
            is_null,
        ]);
    }
    let precedes = if options.descending { cmp::gt } else { cmp::lt };
    let threshold = Scalar::new(threshold);
    let [is_earlier, is_tied] = [precedes(values, &threshold)?, cmp::eq(values, &threshold)?]
        .map(|result: BooleanArray| result.values() & &is_valid);
    Ok([if options.nulls_first { &is_earlier | &!&is_valid } else { is_earlier }, is_tied])
}

/// Emits the output columns of `candidates`, and removes all of them but the threshold.
async fn emit_candidates(
    candidates: &mut Candidates,
    work: &ScanWork,
    program: &ScanProgram,
    emitter: &mut BatchEmitter,
) -> SqlResult<()> {
    let mut locations = Vec::<u64>::new();
    candidates.byte_count = 0;
    for batch in std::mem::take(&mut candidates.batches) {
        locations
            .extend(batch.column(batch.num_columns() - 1).as_primitive::<UInt64Type>().values());
    }
    locations.sort_unstable();
    let mut time_slice = TimeSlice::start();
    for locations in locations.chunk_by(have_equal_parts) {
        let mut reader = work.open_reader((locations[0] >> 32) as usize, program).await;
        let rows = locations.iter().map(|&location| location as u32).collect_vec();
        let batch_row_count = reader.choose_batch_row_count(&program.projection, VECTOR_SIZE)?;
        for rows in reader.split_into_batches(&program.projection, &rows, batch_row_count)? {
            emitter.emit(reader.read_batch(rows)?).await;
            time_slice.yield_if_expired().await;
        }
    }
    Ok(())
}

fn have_equal_parts(left: &u64, right: &u64) -> bool {
    left >> 32 == right >> 32
}
