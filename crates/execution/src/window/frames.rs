//! The frame of each row of a window, and the aggregates of frames.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{Array, Decimal128Array, Float64Array, RecordBatch};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_plan::WindowExpr;
use itertools::Itertools;
use rumordb_kernels::{AggregateFunction, IntegerVector, pack_bits, zip_values};
use rumordb_types::SqlResult;

use super::list_key_runs;
use super::range_bounds::RangeBound;

/// Frames whose floats are added anew may have this many rows on average, so that a call is short.
const MAX_ADDED_ROW_COUNT: usize = 256;

/// For each row, the index of the first row of its frame and the index after the last. Neither
/// decreases from row to row.
pub struct Frames {
    pub starts: Vec<u32>,
    pub ends: Vec<u32>,
}

impl Frames {
    /// Returns `None` for a `GROUPS` frame with an offset, and for a `RANGE` offset that is no fixed integer.
    pub fn compute_frames(
        function: &dyn WindowExpr,
        rows: &RecordBatch,
        partitions: &[Range<usize>],
    ) -> SqlResult<Option<Self>> {
        use WindowFrameBound::*;
        let frame = function.get_window_frame();
        let list_bounds = |bound: &WindowFrameBound, is_end: bool| -> SqlResult<_> {
            let repeat_bounds = |runs: &[Range<usize>]| {
                map_rows(runs, |run, _| if is_end { run.end } else { run.start } as u32)
            };
            let limit_offset = |offset: u64| offset.min(u32::MAX.into()) as isize;
            let offset = match (bound, frame.units == WindowFrameUnits::Rows) {
                _ if bound.is_unbounded() => return Ok(Some(repeat_bounds(partitions))),
                (CurrentRow, false) => {
                    return Ok(Some(repeat_bounds(&list_peers(function, rows)?)));
                }
                (CurrentRow, true) => 0,
                (&Preceding(ScalarValue::UInt64(Some(offset))), true) => -limit_offset(offset),
                (&Following(ScalarValue::UInt64(Some(offset))), true) => limit_offset(offset),
                (Preceding(offset) | Following(offset), _)
                    if frame.units == WindowFrameUnits::Range =>
                {
                    let range =
                        RangeBound { offset, is_preceding: matches!(bound, Preceding(_)), is_end };
                    return range.list_bounds(function, rows, partitions);
                }
                _ => return Ok(None),
            };
            Ok(Some(map_rows(partitions, |partition, row| {
                let bound = row.saturating_add_signed(offset + isize::from(is_end));
                bound.clamp(partition.start, partition.end) as u32
            })))
        };
        let bounds =
            list_bounds(&frame.start_bound, false)?.zip(list_bounds(&frame.end_bound, true)?);
        Ok(bounds.map(|(starts, ends)| Self { ends: zip_values(&starts, &ends, u32::max), starts }))
    }

    /// Returns `function` of the `values` in each frame, unless that needs a general accumulator.
    pub fn aggregate_values(
        &self,
        function: AggregateFunction,
        values: &IntegerVector,
    ) -> SqlResult<Option<IntegerVector>> {
        let row_count = values.get_length();
        let list_values = || (0..row_count).map(|row| values.get_value(row));
        let counts = match values.get_nulls() {
            Some(nulls) => self.sum_values(nulls.iter().map(i64::from)),
            None => zip_values(&self.starts, &self.ends, |start, end| i64::from(end - start)),
        };
        let nulls = Some(pack_bits(&counts, |count| count > 0).into());
        let max_sum = values.get_bounds().get_magnitude().saturating_mul(row_count as u128);
        let results = match function {
            AggregateFunction::Count => return Ok(Some(IntegerVector::from_integers(counts))),
            AggregateFunction::Sum
                if max_sum <= i64::MAX as u128 && values.get_nulls().is_none() =>
            {
                let sums = self.sum_values(values.to_integers().iter().copied());
                return Ok(Some(IntegerVector::from_integers(sums).with_nulls(nulls)));
            }
            AggregateFunction::Sum if max_sum <= i128::MAX as u128 => {
                self.sum_values(list_values().map(Option::unwrap_or_default))
            }
            AggregateFunction::Min => self.find_extremes(values, |value, other| value <= other),
            AggregateFunction::Max => self.find_extremes(values, |value, other| value >= other),
            _ => return Ok(None),
        };
        IntegerVector::from_array(&Decimal128Array::new(results.into(), nulls)).map(Some)
    }

    /// Computes the sum of each frame as the difference of two running totals.
    fn sum_values<T>(&self, values: impl Iterator<Item = T>) -> Vec<T>
    where
        T: Copy + Default + std::ops::AddAssign + std::ops::Sub<Output = T>,
    {
        let (mut total, mut totals) = (T::default(), vec![T::default()]);
        totals.extend(values.map(|value| {
            total += value;
            total
        }));
        zip_values(&self.starts, &self.ends, |start, end| {
            totals[end as usize] - totals[start as usize]
        })
    }

    /// Returns the value of each frame that `is_better` than its others.
    fn find_extremes(
        &self,
        values: &IntegerVector,
        is_better: impl Fn(i128, i128) -> bool,
    ) -> Vec<i128> {
        // The rows that no later row up to `next_row` is better than, with their values.
        let (mut candidates, mut next_row) = (VecDeque::<(u32, i128)>::new(), 0);
        let find_extreme = |(&start, &end): (&u32, &u32)| {
            for row in std::mem::replace(&mut next_row, end)..end {
                let Some(value) = values.get_value(row as usize) else { continue };
                while candidates.back().is_some_and(|&(_, other)| is_better(value, other)) {
                    candidates.pop_back();
                }
                candidates.push_back((row, value));
            }
            while candidates.front().is_some_and(|&(row, _)| row < start) {
                candidates.pop_front();
            }
            candidates.front().map_or(0, |&(_, value)| value)
        };
        self.starts.iter().zip(&self.ends).map(find_extreme).collect()
    }

    /// Adds the `values` of each frame in the order of its rows. Returns `None` if a sum is not finite,
    /// which may be an overflow, or if the frames are long and do not continue each other.
    pub fn sum_floats(&self, values: &Float64Array) -> Option<Float64Array> {
        let (mut added_rows, mut sum) = (0..0, None);
        let mut remaining_count = MAX_ADDED_ROW_COUNT * values.len();
        let add_frame = |(&start, &end): (&u32, &u32)| {
            if start != added_rows.start {
                (added_rows, sum) = (start..start, None);
            }
            let new_rows = std::mem::replace(&mut added_rows.end, end) as usize..end as usize;
            remaining_count = remaining_count.checked_sub(new_rows.len())?;
            let new_values =
                new_rows.filter(|&row| values.is_valid(row)).map(|row| values.value(row));
            sum = sum.into_iter().chain(new_values).reduce(|sum: f64, value| sum + value);
            sum.is_none_or(f64::is_finite).then_some(sum)
        };
        self.starts.iter().zip(&self.ends).map(add_frame).collect()
    }
}

/// Returns the ranges of `rows` that are equal in the partition keys and sort keys of `function`.
pub fn list_peers(function: &dyn WindowExpr, rows: &RecordBatch) -> SqlResult<Vec<Range<usize>>> {
    let sort_keys = function.order_by().iter().map(|key| &key.expr);
    list_key_runs(&function.partition_by().iter().chain(sort_keys).cloned().collect_vec(), rows)
}

/// Returns `function` of each row of the adjacent `runs`, which it receives after its run.
pub fn map_rows<T>(
    runs: &[Range<usize>],
    mut function: impl FnMut(&Range<usize>, usize) -> T,
) -> Vec<T> {
    let mut results = Vec::with_capacity(runs.last().map_or(0, |run| run.end));
    runs.iter().for_each(|run| results.extend(run.clone().map(|row| function(run, row))));
    results
}
