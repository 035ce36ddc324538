//! Tables that consist of a few runs of equal values.
//!
//! A gather costs one scalar load for each index. If the table has few runs, vectorized comparisons
//! of the indices with the starts of the runs are several times cheaper. The table of the filter
//! `store_id = 617` has three runs, and that of the weeks of one vector of times rarely has more.

use crate::loops::{map_values, update_values};
use crate::vector::{IntegerVector, Lane};

/// The number of runs that one pass over the indices adds.
const RUNS_PER_PASS: usize = 4;

/// A table whose value changes at fewer than [`Self::MAX_RUN_COUNT`] indices.
#[derive(Debug)]
pub struct RunTable {
    /// The ascending first index of each run but the first.
    starts: Vec<u32>,
    values: IntegerVector,
}

impl RunTable {
    /// With more runs, a gather is cheaper.
    pub const MAX_RUN_COUNT: usize = 1 + 4 * RUNS_PER_PASS;

    /// Returns the table with one run for each of `values`. `starts` omits the first run's 0.
    pub fn new(starts: Vec<u32>, values: &IntegerVector) -> Self {
        assert_eq!(starts.len() + 1, values.length);
        Self { starts, values: values.compact_values() }
    }

    /// Returns the runs of `table`, unless it is empty or they are too many.
    pub fn from_table(table: &IntegerVector) -> Option<Self> {
        let changes = (1..table.length).filter(|&index| table.is_run_start(index));
        let starts = Vec::from_iter(changes.take(Self::MAX_RUN_COUNT).map(|index| index as u32));
        let values = table.take_values(&[&[0], &starts[..]].concat());
        (table.length > 0 && starts.len() < Self::MAX_RUN_COUNT).then(|| Self::new(starts, &values))
    }

    /// Returns the value at each of `indices`.
    pub fn take_values(&self, indices: &[u32]) -> IntegerVector {
        let IntegerVector { bounds, length, ref nulls, .. } = self.values;
        if nulls.is_none() && i32::BOUNDS.contains_bounds(bounds) {
            let values = self.select_values(&self.values.to_lanes(), indices);
            return IntegerVector::from_lanes(values, bounds);
        }
        let runs = self.select_values(&Vec::from_iter(0..length as i32), indices);
        self.values.take_values(bytemuck::cast_slice(&runs))
    }

    /// Returns the element of `run_values` for the run of each of `indices`.
    fn select_values(&self, run_values: &[i32], indices: &[u32]) -> Vec<i32> {
        let build_pass = |first_run: usize| {
            let changes: [_; RUNS_PER_PASS] = std::array::from_fn(|offset| {
                let run = first_run + offset;
                let start = self.starts.get(run);
                start.map_or((0, 0), |&start| {
                    (start, run_values[run + 1].wrapping_sub(run_values[run]))
                })
            });
            move |mut value: i32, index: u32| {
                for (start, difference) in changes {
                    value = value.wrapping_add(if index >= start { difference } else { 0 });
                }
                value
            }
        };
        let (first_pass, first_value) = (build_pass(0), run_values[0]);
        let mut values = map_values(indices, move |index| first_pass(first_value, index));
        for first_run in (RUNS_PER_PASS..self.starts.len()).step_by(RUNS_PER_PASS) {
            update_values(&mut values, indices, build_pass(first_run));
        }
        values
    }
}

impl IntegerVector {
    /// Returns whether the value at `index` is the first, or differs from the one before it.
    pub fn is_run_start(&self, index: usize) -> bool {
        index == 0 || self.get_value(index) != self.get_value(index - 1)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn runs_equal_their_table(
            runs in vec((option::weighted(0.95, any::<i64>()), 1..5_usize), 1..=RunTable::MAX_RUN_COUNT),
            shift in prop_oneof![Just(0), Just(32), Just(62)],
        ) {
            let values = runs.iter().flat_map(|&(value, length)| vec![value.map(|value| value >> shift); length]);
            let table = IntegerVector::from_array(&Int64Array::from_iter(values)).unwrap();
            let indices = Vec::from_iter((0..table.length as u32).rev());
            let actual = RunTable::from_table(&table).unwrap().take_values(&indices);
            for (position, &index) in indices.iter().enumerate() {
                prop_assert_eq!(actual.get_value(position), table.get_value(index as usize));
            }
        }
    }
}
