//! The sort operator. It sorts in memory, and hands a larger input to DataFusion's external sort.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::rank;
use arrow::datatypes::{DataType, Schema};
use datafusion::execution::async_try_stream;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::{StreamExt, TryStreamExt, stream};
use rumordb_kernels::{IntegerVector, SortedRows, ValueInterner, gather_values, get_type_bounds};
use rumordb_sql::{MAX_UNRESERVED_SIZE, convert_error};
use rumordb_types::SqlResult;

use crate::batch::*;
use crate::batch_size::{RowSizes, list_byte_offsets, list_large_value_offsets};
use crate::evaluate_expression;
use crate::operators::{Operator, OperatorInput};
use crate::rank_filter::RankFilter;

/// Up to this `LIMIT`, DataFusion's heap keeps the first rows.
const MAX_HEAP_ROW_COUNT: usize = 1000;
/// The bytes of a row's words, and of its integer keys.
const SORT_BYTES_PER_ROW: usize = 24;
/// Longer values rarely repeat, so they are ranked without first removing duplicates.
const MAX_INTERNED_VALUE_SIZE: usize = 48;

/// Returns the equivalent of `plan`, if it is a sort whose keys can be converted to integers.
pub fn convert_plan(plan: &Arc<dyn ExecutionPlan>) -> Option<Operator> {
    let sort = plan.downcast_ref::<SortExec>()?;
    let is_sorted = sort.input().equivalence_properties().ordering_satisfy(sort.expr().clone());
    if is_sorted.ok()?
        || sort.fetch().is_some_and(|limit| limit <= MAX_HEAP_ROW_COUNT)
        || !can_convert_keys(sort.expr(), &sort.schema())
    {
        return None;
    }
    let (limit, sort) = (sort.fetch(), Arc::new(sort.with_fetch(None)));
    Some(Arc::new(move |input| {
        let (sort, mut batches) = (sort.clone(), input.read_batches()?);
        if let Some(limit) = limit {
            let filter = RankFilter::for_limit(sort.expr().to_vec(), limit);
            batches = Arc::new(filter).filter_stream(batches, &input.context);
        }
        let sorted_batches = async_try_stream(move |mut emitter| async move {
            emit_sorted_rows(sort, input, batches, &mut emitter).await
        });
        Ok(truncate_stream(sorted_batches.boxed(), limit.unwrap_or(usize::MAX)))
    }))
}

async fn emit_sorted_rows(
    sort: Arc<SortExec>,
    input: OperatorInput,
    mut batches: BatchStream,
    emitter: &mut BatchEmitter,
) -> SqlResult<()> {
    let consumer = MemoryConsumer::new("sort").with_can_spill(true);
    let mut buffer = BatchBuffer::new(consumer.register(input.context.memory_pool()));
    while let Some(batch) = batches.try_next().await? {
        if !buffer_for_sort(&mut buffer, batch) {
            // DataFusion holds a batch of each sorted run, and would size those by their rows alone.
            let row_count = MAX_UNRESERVED_SIZE / buffer.compute_row_size().max(1);
            let input = input.with_batch_size(row_count.clamp(1, BATCH_ROW_COUNT))?;
            let batches = buffer.into_stream().chain(batches).boxed();
            return emit_stream(input.run_fallback(sort, batches)?, emitter).await;
        }
    }
    drop(batches);
    let rows = buffer.concatenate_batches(&sort.schema())?;
    let (sorted_rows, _) = sort_rows(&rows, sort.expr())?;
    emit_rows(&rows, sorted_rows, emitter).await
}

/// Adds `batch` to `buffer`, and returns whether there is enough memory to sort all its rows.
pub fn buffer_for_sort(buffer: &mut BatchBuffer, batch: RecordBatch) -> bool {
    buffer.push_batch(batch, SORT_BYTES_PER_ROW).is_ok()
}

/// Returns the indices of `rows` in `ordering`, and each key as integers of the same order.
pub fn sort_rows(
    rows: &RecordBatch,
    ordering: &[PhysicalSortExpr],
) -> SqlResult<(SortedRows, Vec<IntegerVector>)> {
    let keys = ordering.iter().map(|key| Ok((evaluate_sort_key(rows, key)?, key.options)));
    let keys = keys.collect::<SqlResult<Vec<_>>>()?;
    Ok((SortedRows::new(rows.num_rows(), &keys), keys.into_iter().map(|(key, _)| key).collect()))
}

/// Returns `key` for `rows`, as integers of the same order.
pub fn evaluate_sort_key(rows: &RecordBatch, key: &PhysicalSortExpr) -> SqlResult<IntegerVector> {
    convert_key(&evaluate_expression(&key.expr, rows).map_err(convert_error)?)
}

/// Emits the `rows` with each list of `index_lists`, in batches with a bounded amount of text.
pub async fn emit_rows(
    rows: &RecordBatch,
    index_lists: impl Iterator<Item = impl AsRef<[u32]>>,
    emitter: &mut BatchEmitter,
) -> SqlResult<()> {
    let columns = rows.columns().iter();
    let large_columns = Vec::from_iter(columns.filter_map(|one| list_large_value_offsets(one)));
    for indices in index_lists {
        let (indices, mut sizes) = (indices.as_ref(), RowSizes::new(indices.as_ref().len()));
        large_columns.iter().for_each(|offsets| sizes.add_values(offsets, indices));
        for slice in sizes.split_rows() {
            emitter.emit(take_rows(rows, &indices[slice.offset..][..slice.row_count])?).await;
        }
    }
    Ok(())
}

/// Returns whether [`sort_rows`] supports `ordering` over rows with `schema`.
pub fn can_convert_keys(ordering: &[PhysicalSortExpr], schema: &Schema) -> bool {
    ordering.iter().all(|key| {
        key.expr.data_type(schema).is_ok_and(|data_type| {
            data_type.is_primitive()
                || matches!(data_type, DataType::Boolean | DataType::Utf8 | DataType::Binary)
        })
    })
}

fn convert_key(values: &ArrayRef) -> SqlResult<IntegerVector> {
    let data_type = values.data_type();
    if get_type_bounds(data_type).is_some() || *data_type == DataType::Float64 {
        return IntegerVector::from_array(values);
    }
    let text_size = list_byte_offsets(values).map(|offsets| offsets[values.len()] - offsets[0]);
    let ranks =
        if text_size.is_some_and(|size| size as usize <= MAX_INTERNED_VALUE_SIZE * values.len()) {
            let mut interner = ValueInterner::new(data_type)?;
            let mut ids = Vec::with_capacity(values.len());
            for start in (0..values.len()).step_by(BATCH_ROW_COUNT) {
                let slice = values.slice(start, BATCH_ROW_COUNT.min(values.len() - start));
                ids.extend_from_slice(&interner.intern_values(&slice)?.to_indices(0, 0));
            }
            gather_values(&rank(&interner.get_values()?, None)?, &ids, |rank| rank)
        } else {
            rank(values, None)?
        };
    let max_rank = ranks.iter().copied().max().unwrap_or(0);
    Ok(IntegerVector::from_offsets(ranks, 0, 1, max_rank).with_nulls(values.logical_nulls()))
}

fn truncate_stream(batches: BatchStream, row_limit: usize) -> BatchStream {
    let read_batch = async |(mut batches, row_limit): (BatchStream, usize)| {
        let batch = if row_limit > 0 { batches.try_next().await? } else { None };
        Ok(batch.map(|batch| {
            let row_count = batch.num_rows().min(row_limit);
            (batch.slice(0, row_count), (batches, row_limit - row_count))
        }))
    };
    stream::try_unfold((batches, row_limit), read_batch).boxed()
}
