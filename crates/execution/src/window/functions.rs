//! Evaluates one window function for many partitions at once.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{concat, filter_record_batch, is_null, take};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::WindowUDFExpr;
use itertools::Itertools;
use rumordb_kernels::{AggregateFunction, IntegerVector, get_type_bounds, pack_bits, zip_values};
use rumordb_sql::{check_allocation, convert_error, wrap_error};
use rumordb_types::SqlResult;

use super::frames::{Frames, list_peers, map_rows};
use crate::evaluate_expression;

const NO_ROW: u32 = u32::MAX;

/// Returns the result of `function` for each of `rows`, which consist of `partitions`.
pub fn evaluate_function(
    function: &dyn WindowExpr,
    rows: &RecordBatch,
    partitions: &[Range<usize>],
) -> SqlResult<ArrayRef> {
    if let Some(results) = (Evaluation { function, rows, partitions }).run_kernel()? {
        return Ok(results);
    }
    let mut total_size = 0;
    let evaluate_partition = |range: &Range<usize>| {
        let rows = rows.slice(range.start, range.len());
        total_size += measure_filtered_results(function, &rows)?;
        let _allocation = check_allocation(total_size).map_err(wrap_error)?;
        function.evaluate(&rows)
    };
    let results: Vec<_> =
        partitions.iter().map(evaluate_partition).try_collect().map_err(convert_error)?;
    Ok(concat(&results.iter().map(Arc::as_ref).collect_vec())?)
}

/// Returns the bytes of the results for the partition `rows`, if `function` is an aggregate
/// with a `FILTER`. Other aggregates check the memory themselves, but this one does not see all rows.
fn measure_filtered_results(function: &dyn WindowExpr, rows: &RecordBatch) -> Result<usize> {
    let window = function.as_any().downcast_ref::<PlainAggregateWindowExpr>();
    let Some((window, condition)) = window.and_then(|window| Some((window, window.filter_expr()?)))
    else {
        return Ok(0);
    };
    if function.field()?.data_type().is_primitive() {
        return Ok(0);
    }
    let selected = filter_record_batch(rows, evaluate_expression(condition, rows)?.as_boolean())?;
    let mut accumulator = window.get_accumulator()?;
    accumulator.update_batch(&function.evaluate_args(&selected)?)?;
    let result = accumulator.evaluate()?.to_array()?;
    Ok(result.to_data().get_slice_memory_size()? * rows.num_rows())
}

/// The arguments of [`evaluate_function`]. Each method returns `None` for a call without a kernel.
struct Evaluation<'a> {
    function: &'a dyn WindowExpr,
    rows: &'a RecordBatch,
    partitions: &'a [Range<usize>],
}

impl Evaluation<'_> {
    fn run_kernel(&self) -> SqlResult<Option<ArrayRef>> {
        let function = self.function.as_any();
        if let Some(window) = function.downcast_ref::<PlainAggregateWindowExpr>()
            && window.filter_expr().is_none()
        {
            self.evaluate_aggregate(window.get_aggregate_expr())
        } else if let Some(window) = function.downcast_ref::<SlidingAggregateWindowExpr>()
            && window.filter_expr().is_none()
        {
            self.evaluate_aggregate(window.get_aggregate_expr())
        } else if let Some(window) = function.downcast_ref::<StandardWindowExpr>()
            && let Some(call) =
                window.get_standard_func_expr().as_any().downcast_ref::<WindowUDFExpr>()
            && !call.is_reversed()
            && !call.ignore_nulls()
        {
            match call.fun().name() {
                "row_number" => {
                    let numbers =
                        map_rows(self.partitions, |run, row| (row - run.start + 1) as u64);
                    Ok(Some(Arc::new(UInt64Array::from(numbers))))
                }
                name @ ("rank" | "dense_rank") => {
                    self.compute_ranks(name == "dense_rank").map(Some)
                }
                "ntile" => Ok(self.compute_tiles(call)),
                name @ ("lag" | "lead") => self.shift_values(call, name == "lag"),
                name @ ("first_value" | "last_value") => {
                    self.select_values(call, name == "first_value")
                }
                _ => Ok(None),
            }
        } else {
            Ok(None)
        }
    }

    fn compute_ranks(&self, is_dense: bool) -> SqlResult<ArrayRef> {
        let (mut partition_index, mut dense_rank) = (0, 0);
        let ranks = map_rows(&list_peers(self.function, self.rows)?, |peers, row| {
            if row == self.partitions[partition_index].end {
                (partition_index, dense_rank) = (partition_index + 1, 0);
            }
            dense_rank += u64::from(row == peers.start);
            let rank = peers.start - self.partitions[partition_index].start + 1;
            if is_dense { dense_rank } else { rank as u64 }
        });
        Ok(Arc::new(UInt64Array::from(ranks)))
    }

    fn compute_tiles(&self, call: &WindowUDFExpr) -> Option<ArrayRef> {
        let literal = call.args().first()?.downcast_ref::<Literal>()?;
        let &ScalarValue::Int64(Some(tile_count @ 1..)) = literal.value() else { return None };
        let mut tiles = Vec::with_capacity(self.rows.num_rows());
        for partition in self.partitions {
            let tile_count = (tile_count as usize).min(partition.len());
            let (size, larger_count) = (partition.len() / tile_count, partition.len() % tile_count);
            for tile in 1..=tile_count {
                tiles.resize(tiles.len() + size + usize::from(tile <= larger_count), tile as u64);
            }
        }
        Some(Arc::new(UInt64Array::from(tiles)))
    }

    fn shift_values(&self, call: &WindowUDFExpr, is_lag: bool) -> SqlResult<Option<ArrayRef>> {
        let get_literal = |index: usize| {
            call.args().get(index).map(|argument| argument.downcast_ref().map(Literal::value))
        };
        let offset = match get_literal(1) {
            None => 1,
            Some(Some(&ScalarValue::Int64(Some(offset)))) => offset as isize,
            _ => return Ok(None),
        };
        let offset = if is_lag { offset.saturating_neg() } else { offset };
        let indices = build_indices(map_rows(self.partitions, |partition, row| {
            let source = row.checked_add_signed(offset).filter(|source| partition.contains(source));
            source.map_or(NO_ROW, |source| source as u32)
        }));
        let values = self.take_argument(call, &indices)?;
        match get_literal(2) {
            None => Ok(Some(values)),
            Some(Some(default)) if default.data_type() == *values.data_type() => {
                let default = default.to_scalar().map_err(convert_error)?;
                Ok(Some(zip(&is_null(&indices)?, &default, &values)?))
            }
            _ => Ok(None),
        }
    }

    fn select_values(&self, call: &WindowUDFExpr, is_first: bool) -> SqlResult<Option<ArrayRef>> {
        let Some(frames) = self.compute_frames()? else { return Ok(None) };
        let indices = zip_values(&frames.starts, &frames.ends, |start, end| match start < end {
            true if is_first => start,
            true => end - 1,
            false => NO_ROW,
        });
        self.take_argument(call, &build_indices(indices)).map(Some)
    }

    fn evaluate_aggregate(&self, call: &AggregateFunctionExpr) -> SqlResult<Option<ArrayRef>> {
        // The binder gives this prefix to the window aggregates that have an exact inverse.
        let name = call.fun().name().strip_prefix("sliding_").filter(|_| !call.is_distinct());
        let result_field = call.field();
        if let Some(function) = name.and_then(AggregateFunction::from_name)
            && get_type_bounds(result_field.data_type()).is_some()
            && let [argument] = &call.expressions()[..]
            && let Some(frames) = self.compute_frames()?
        {
            let array = evaluate_expression(argument, self.rows).map_err(convert_error)?;
            let values = match function {
                AggregateFunction::Count => IntegerVector::repeat_value(Some(1), array.len())
                    .with_nulls(array.logical_nulls()),
                _ => IntegerVector::from_array(&array)?,
            };
            let results = frames.aggregate_values(function, &values)?;
            return results.map(|results| results.to_array(result_field.data_type())).transpose();
        } else if call.fun().name() == "recomputed_sum"
            && !call.is_distinct()
            && *result_field.data_type() == DataType::Float64
            && let [argument] = &call.expressions()[..]
            && let Some(frames) = self.compute_frames()?
        {
            let values = evaluate_expression(argument, self.rows).map_err(convert_error)?;
            let sums = values.as_primitive_opt().and_then(|values| frames.sum_floats(values));
            return Ok(sums.map(|sums| Arc::new(sums) as _));
        }
        Ok(None)
    }

    fn compute_frames(&self) -> SqlResult<Option<Frames>> {
        Frames::compute_frames(self.function, self.rows, self.partitions)
    }

    fn take_argument(&self, call: &WindowUDFExpr, indices: &UInt32Array) -> SqlResult<ArrayRef> {
        let values = evaluate_expression(&call.args()[0], self.rows).map_err(convert_error)?;
        Ok(take(&values, indices, None)?)
    }
}

/// Returns `rows` with NULL for each [`NO_ROW`].
fn build_indices(rows: Vec<u32>) -> UInt32Array {
    let validity = pack_bits(&rows, |row| row != NO_ROW);
    UInt32Array::new(rows.into(), Some(validity.into()))
}
