//! The window operator.
//!
//! Its input is sorted, so the rows of a window partition are adjacent. The operator evaluates many
//! whole partitions at once. If one partition does not fit in memory, DataFusion's operator gets the
//! rest of the input, which it streams for the functions that need only a bounded frame.

mod frames;
mod functions;
mod range_bounds;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat, partition};
use datafusion::common::ScalarValue;
use datafusion::execution::async_try_stream;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode, PhysicalExpr, WindowExpr};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_sql::check_allocation;
use rumordb_types::SqlResult;

use self::functions::evaluate_function;
use crate::batch::*;
use crate::batch_size::{SMALL_CONSTANT_SIZE, has_variable_size, list_large_value_offsets};
use crate::key_filter::evaluate_keys;
use crate::operators::{Operator, OperatorInput};

/// The bytes of a row's frame and partial sum, and of each of its results.
const FRAME_BYTES_PER_ROW: usize = 48;
const RESULT_BYTES_PER_ROW: usize = 16;
/// Functions can copy one long text into all rows, so a partition of more batches is streamed if possible.
const MAX_TEXT_BATCH_COUNT: usize = 2;

struct WindowProgram {
    /// DataFusion's operator.
    plan: Arc<dyn ExecutionPlan>,
    functions: Vec<Arc<dyn WindowExpr>>,
    max_batch_count: usize,
    /// The number of results of variable size, if each is a value of an input column or NULL.
    copied_text_count: Option<usize>,
}

/// Returns the equivalent of `plan`, if it computes window functions over a sorted input.
pub fn convert_plan(plan: &Arc<dyn ExecutionPlan>) -> Option<Operator> {
    let (functions, max_batch_count) = match plan.downcast_ref::<BoundedWindowAggExec>() {
        Some(window) => {
            let (functions, schema) = (window.window_expr(), plan.schema());
            // Without a sort, the input may be endless below a `LIMIT`.
            let has_keys = functions[0].partition_by().len() + functions[0].order_by().len() > 0;
            (has_keys && window.input_order_mode == InputOrderMode::Sorted).then_some(())?;
            let mut results = schema.fields().iter().rev().take(functions.len());
            let adds_text = results.any(|field| has_variable_size(field.data_type()));
            (functions, if adds_text { MAX_TEXT_BATCH_COUNT } else { usize::MAX })
        }
        None => (plan.downcast_ref::<WindowAggExec>()?.window_expr(), usize::MAX),
    };
    let (plan, functions) = (plan.clone(), functions.to_vec());
    let copied_text_count = count_copied_texts(&functions);
    let program = Arc::new(WindowProgram { plan, functions, max_batch_count, copied_text_count });
    Some(Arc::new(move |input| {
        let program = program.clone();
        let batches = async_try_stream(move |mut emitter| async move {
            program.emit_output(&input, &mut emitter).await
        });
        Ok(batches.boxed())
    }))
}

/// Computes [`WindowProgram::copied_text_count`].
fn count_copied_texts(functions: &[Arc<dyn WindowExpr>]) -> Option<usize> {
    let mut count = 0;
    for function in functions {
        if has_variable_size(function.field().ok()?.data_type()) {
            let window = function.as_any().downcast_ref::<StandardWindowExpr>()?;
            let call = window.get_standard_func_expr().as_any().downcast_ref::<WindowUDFExpr>()?;
            // The third argument of `lag` and `lead` is a default value.
            matches!(call.args(), [value] | [value, _] if value.is::<Column>()).then_some(())?;
            count += 1;
        }
    }
    Some(count)
}

impl WindowProgram {
    async fn emit_output(
        &self,
        input: &OperatorInput,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        // DataFusion's other operator holds all rows too, so handing them over early frees nothing.
        let can_stream = self.plan.is::<BoundedWindowAggExec>();
        let consumer = MemoryConsumer::new("window partition").with_can_spill(can_stream);
        let reservation = consumer.register(input.context.memory_pool());
        let create_buffer = || BatchBuffer::new(reservation.new_empty());
        let row_size = FRAME_BYTES_PER_ROW
            + RESULT_BYTES_PER_ROW * self.functions.len()
            + SMALL_CONSTANT_SIZE * self.copied_text_count.unwrap_or(0);
        let (mut batches, mut buffer) = (input.read_batches()?, create_buffer());
        let mut previous_keys = Vec::new();
        let mut has_large_results = self.copied_text_count.is_none();
        while let Some(mut batch) = batches.try_next().await? {
            has_large_results |= self.copied_text_count > Some(0)
                && batch.columns().iter().any(|column| list_large_value_offsets(column).is_some());
            if let Some(start) = self.find_last_partition(&batch, &mut previous_keys)? {
                // Like every operator, this one may hold one batch without a reservation.
                buffer.push_batch(batch.slice(0, start), row_size).ok();
                self.emit_partitions(std::mem::replace(&mut buffer, create_buffer()), emitter)
                    .await?;
                batch = batch.slice(start, batch.num_rows() - start);
            }
            if buffer.push_batch(batch, row_size).is_err()
                || has_large_results && buffer.count_batches() > self.max_batch_count
            {
                let batches =
                    self.check_fallback_memory(buffer.into_stream().chain(batches).boxed());
                return emit_stream(input.run_fallback(self.plan.clone(), batches)?, emitter).await;
            }
        }
        drop(batches);
        self.emit_partitions(buffer, emitter).await
    }

    /// Makes `batches` fail with SQLSTATE 53200 once the process lacks room for a copy of them and for
    /// their results, if DataFusion's operator holds them all. It reserves nothing itself.
    fn check_fallback_memory(&self, batches: BatchStream) -> BatchStream {
        /// `check_allocation` requires room for this many copies.
        const CHECKED_COPY_COUNT: usize = 4;
        if self.plan.is::<BoundedWindowAggExec>() {
            return batches;
        }
        // An aggregate first computes a `ScalarValue` for each row.
        let has_aggregate =
            self.functions.iter().any(|function| !function.as_any().is::<StandardWindowExpr>());
        let row_size = RESULT_BYTES_PER_ROW * self.functions.len()
            + usize::from(has_aggregate) * size_of::<ScalarValue>();
        let mut total_size = 0;
        let check_batch = move |batch: SqlResult<RecordBatch>| {
            let batch = batch?;
            for column in batch.columns() {
                total_size += column.to_data().get_slice_memory_size()?;
            }
            total_size += row_size * batch.num_rows();
            check_allocation(total_size / CHECKED_COPY_COUNT).map(|_| batch)
        };
        batches.map(check_batch).boxed()
    }

    /// Returns the last row of `batch` at which a partition starts. `previous_keys` holds the partition
    /// keys of the row before `batch`, if there is one, and is updated for the next call.
    fn find_last_partition(
        &self,
        batch: &RecordBatch,
        previous_keys: &mut Vec<ArrayRef>,
    ) -> SqlResult<Option<usize>> {
        let Some(last_row) = batch.num_rows().checked_sub(1) else { return Ok(None) };
        let keys = evaluate_keys(self.functions[0].partition_by(), batch)?;
        let last_keys = keys.iter().map(|key| key.slice(last_row, 1)).collect();
        let neighbors = std::mem::replace(previous_keys, last_keys).into_iter().zip(&keys);
        let neighbors: Vec<_> = neighbors
            .map(|(previous, key)| concat(&[&previous, &key.slice(0, 1)]))
            .try_collect()?;
        let start = list_runs(&keys, batch.num_rows())?.pop().map_or(0, |run| run.start);
        Ok((start > 0 || list_runs(&neighbors, 2)?.len() > 1).then_some(start))
    }

    /// Emits the output for `buffer`, which holds whole partitions.
    async fn emit_partitions(
        &self,
        mut buffer: BatchBuffer,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let rows = buffer.concatenate_batches(&self.plan.children()[0].schema())?;
        let (mut columns, row_count) = (rows.columns().to_vec(), rows.num_rows());
        if row_count == 0 {
            return Ok(());
        }
        let partitions = list_key_runs(self.functions[0].partition_by(), &rows)?;
        for function in &self.functions {
            columns.push(evaluate_function(function.as_ref(), &rows, &partitions)?);
        }
        let output = build_batch(&self.plan.schema(), columns, row_count)?;
        for start in (0..row_count).step_by(BATCH_ROW_COUNT) {
            emitter.emit(output.slice(start, BATCH_ROW_COUNT.min(row_count - start))).await;
        }
        Ok(())
    }
}

/// Returns the ranges of adjacent `rows` that have equal `keys`.
fn list_key_runs(
    keys: &[Arc<dyn PhysicalExpr>],
    rows: &RecordBatch,
) -> SqlResult<Vec<Range<usize>>> {
    list_runs(&evaluate_keys(keys, rows)?, rows.num_rows())
}

fn list_runs(columns: &[ArrayRef], row_count: usize) -> SqlResult<Vec<Range<usize>>> {
    match columns {
        [] => Ok(Vec::from_iter(Some(0..row_count))),
        _ => Ok(partition(columns)?.ranges()),
    }
}
