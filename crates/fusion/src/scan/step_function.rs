//! An expression of one integer column as a step function, found by bisection.
//!
//! Each round evaluates the expression's determinants near the middle of every interval at whose ends
//! they differ. DataFusion thus evaluates a few values per step instead of one per row.

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::DataType;
use rumordb_kernels::{
    IntegerVector, RunTable, filter_values, get_type_bounds, map_values, update_values,
};
use rumordb_segment::OffsetFrame;
use rumordb_types::SqlResult;

use super::Encoding;
use super::expression::ArrowExpression;

/// A [`StepTable`] costs about as much as vectorized comparisons with this many steps.
const MAX_COMPARED_STEP_COUNT: usize = 5;
/// Steps whose lengths need more buckets for each are found by binary search.
const MAX_BUCKETS_PER_STEP: u64 = 64;
/// A search that could find no more steps than this costs more than evaluating its rows.
const MIN_STEP_LIMIT: usize = 16;
/// Most steps of a timestamp begin at a whole day, hour, quarter of an hour or second, in microseconds.
const TIMESTAMP_UNITS: [i64; 4] = [86_400_000_000, 3_600_000_000, 900_000_000, 1_000_000];

#[derive(Debug)]
pub(super) struct StepFunction {
    /// The first column value of each step, in ascending order.
    starts: Vec<i64>,
    /// The last column value of the last step.
    max: i64,
    values: IntegerVector,
    table: Option<StepTable>,
}

/// Buckets of column values with equal lengths, each of which overlaps at most two steps.
#[derive(Debug)]
struct StepTable {
    shift: u32,
    /// The first step of each bucket, and the last column value of that step.
    buckets: Vec<(u32, i64)>,
}

impl StepTable {
    /// The steps with `starts` end at `max`.
    fn build_table(starts: &[i64], max: i64) -> Option<Self> {
        let shift = starts[1..].windows(2).map(|pair| pair[1].abs_diff(pair[0])).min()?.ilog2();
        let last_bucket = max.abs_diff(starts[0]) >> shift;
        let build_bucket = |index: u64| {
            let value = starts[0].wrapping_add_unsigned(index << shift);
            let next_step = starts.partition_point(|&start| start <= value);
            (next_step as u32 - 1, starts.get(next_step).map_or(i64::MAX, |start| start - 1))
        };
        (last_bucket < MAX_BUCKETS_PER_STEP * starts.len() as u64)
            .then(|| Self { shift, buckets: (0..=last_bucket).map(build_bucket).collect() })
    }
}

/// What the search for steps needs to know of an expression.
pub(super) struct StepSearch<'a> {
    pub expression: &'a ArrowExpression,
    pub determinants: &'a [ArrowExpression],
    pub encoding: &'a Encoding,
    pub column_type: DataType,
    pub max_step_count: usize,
}

impl StepSearch<'_> {
    /// Returns the steps from `min` to `max` together with `known_steps`, unless they are too many.
    pub fn find_steps(
        &self,
        (mut min, mut max): (i64, i64),
        known_steps: Option<&StepFunction>,
    ) -> SqlResult<Option<StepFunction>> {
        // A function can be NULL or NaN for both `-infinity` and `infinity`, and not between them.
        let limits = get_type_bounds(&self.column_type).filter(|_| self.column_type.is_temporal());
        if self.max_step_count <= MIN_STEP_LIMIT
            || limits.is_some_and(|limits| i128::from(min) <= -limits.max)
        {
            return Ok(None);
        }
        let (mut starts, mut intervals) = (Vec::new(), vec![(min, max)]);
        if let Some(known) = known_steps {
            (min, max) = (min.min(known.starts[0]), max.max(known.max));
            intervals = vec![(min, known.starts[0]), (known.max, max)];
        }
        while !intervals.is_empty() {
            let has_step = self.find_differences(&intervals)?;
            if starts.len() + has_step.count_set_bits() > self.max_step_count {
                return Ok(None);
            }
            let mut parts = Vec::new();
            for (low, high) in has_step.set_indices().map(|index| intervals[index]) {
                match (low + 1 == high, self.guess_step(low, high)) {
                    (true, _) => starts.push(high),
                    (_, Some(guess)) => {
                        parts.extend([(low, guess - 1), (guess - 1, guess), (guess, high)])
                    }
                    (_, None) => {
                        parts.extend([(low, low.midpoint(high)), (low.midpoint(high), high)])
                    }
                }
            }
            intervals = parts;
        }
        starts.extend(known_steps.iter().flat_map(|known| &known.starts).chain([&min]));
        starts.sort_unstable();
        let values =
            self.encoding.encode_array(&self.evaluate_at(self.expression, starts.clone())?)?;
        // A determinant can change where the expression does not, such as the day within a week.
        let changes = BooleanBuffer::collect_bool(starts.len(), |step| values.is_run_start(step));
        let (starts, values) = (filter_values(&starts, &changes), values.filter_values(&changes));
        Ok(Some(StepFunction { table: StepTable::build_table(&starts, max), starts, max, values }))
    }

    /// Returns the roundest timestamp near the middle that is above `low` and not above `high`.
    fn guess_step(&self, low: i64, high: i64) -> Option<i64> {
        matches!(self.column_type, DataType::Timestamp(..)).then_some(())?;
        let round_middle = |unit: i64| {
            low.midpoint(high).saturating_add(unit / 2).div_euclid(unit).saturating_mul(unit)
        };
        TIMESTAMP_UNITS.into_iter().map(round_middle).find(|&guess| low < guess && guess <= high)
    }

    /// Returns whether some determinant differs between the ends of each of `intervals`.
    fn find_differences(&self, intervals: &[(i64, i64)]) -> SqlResult<BooleanBuffer> {
        let count = intervals.len();
        let ends: Vec<i64> = intervals
            .iter()
            .map(|ends| ends.0)
            .chain(intervals.iter().map(|ends| ends.1))
            .collect();
        self.determinants.iter().try_fold(
            BooleanBuffer::new_unset(count),
            |differences, determinant| {
                let values = self.evaluate_at(determinant, ends.clone())?;
                Ok(&differences
                    | distinct(&values.slice(0, count), &values.slice(count, count))?.values())
            },
        )
    }

    fn evaluate_at(&self, expression: &ArrowExpression, values: Vec<i64>) -> SqlResult<ArrayRef> {
        let array = IntegerVector::from_integers(values).to_array(&self.column_type)?;
        expression.apply_to_arrays(vec![array.clone()], array.len())
    }
}

impl StepFunction {
    pub fn covers_range(&self, (min, max): (i64, i64)) -> bool {
        self.starts[0] <= min && max <= self.max
    }

    /// Returns whether any gap between these steps and the range is shorter than the range.
    pub fn is_near_range(&self, (min, max): (i64, i64)) -> bool {
        let length = max.abs_diff(min);
        self.starts[0] <= max.saturating_add_unsigned(length)
            && min.saturating_sub_unsigned(length) <= self.max
    }

    /// Returns the value if it is the same from `min` to `max`.
    pub fn find_constant(&self, (min, max): (i64, i64)) -> Option<Option<i128>> {
        let step = self.find_step(min);
        (step == self.find_step(max)).then(|| self.values.get_value(step))
    }

    /// Returns the value for each offset of `frame`, unless it has too many steps.
    pub fn build_run_table(&self, frame: OffsetFrame) -> Option<RunTable> {
        let max = frame.base.wrapping_add_unsigned(u64::from(frame.max_offset) * frame.step);
        let first_step = self.find_step(frame.base);
        let starts = &self.starts[first_step + 1..=self.find_step(max)];
        (starts.len() < RunTable::MAX_RUN_COUNT).then(|| {
            let offsets =
                starts.iter().map(|start| start.abs_diff(frame.base).div_ceil(frame.step) as u32);
            RunTable::new(
                offsets.collect(),
                &self.values.slice_values(first_step, starts.len() + 1),
            )
        })
    }

    /// Returns the value for each of `column`, which are from `min` to `max`.
    pub fn evaluate_values(&self, column: &[i64], (min, max): (i64, i64)) -> IntegerVector {
        let first_step = self.find_step(min);
        let starts = &self.starts[first_step + 1..=self.find_step(max)];
        let steps = if starts.len() <= MAX_COMPARED_STEP_COUNT {
            let mut steps = vec![0; column.len()];
            for &start in starts {
                update_values(&mut steps, column, move |step, value| {
                    step + u32::from(value >= start)
                });
            }
            steps
        } else if let Some(StepTable { shift, buckets }) = &self.table {
            let (base, shift, buckets) = (self.starts[0], *shift, buckets.as_slice());
            Vec::from_iter(column.iter().map(move |&value| {
                let (step, last_value) =
                    buckets[(value.wrapping_sub(base) as u64 >> shift) as usize];
                step + u32::from(value > last_value) - first_step as u32
            }))
        } else {
            map_values(column, |value| starts.partition_point(|&start| start <= value) as u32)
        };
        self.values.slice_values(first_step, starts.len() + 1).compact_values().take_values(&steps)
    }

    fn find_step(&self, value: i64) -> usize {
        self.starts.partition_point(|&start| start <= value).saturating_sub(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_finds_the_step_of_every_value() {
        for offset in [i64::MIN, -20, i64::MAX - 60] {
            let starts =
                Vec::from([0, 1, 5, 9, 17, 22, 26, 30, 39, 44, 50, 59].map(|start| offset + start));
            let table = StepTable::build_table(&starts, offset + 60);
            assert!(table.is_some());
            let function = StepFunction {
                starts,
                max: offset + 60,
                table,
                values: IntegerVector::from_integers((0..12).collect()),
            };
            for min in offset..offset + 60 {
                let column = Vec::from_iter(min..=offset + 60);
                let expected = map_values(&column, |value| function.find_step(value) as i64);
                assert_eq!(
                    function.evaluate_values(&column, (min, offset + 60)).to_integers(),
                    expected
                );
            }
        }
    }
}
