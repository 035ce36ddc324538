//! A part of a table that is the same on all replicas, although their segments differ.

use arrow::buffer::BooleanBuffer;
use rumordb_kernels::{IntegerVector, pack_bits};
use serde::{Deserialize, Serialize};

use super::SegmentScan;

/// The rows whose value in a stored integer column is in `min..=max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ValueRange {
    /// The index of the column in the scanned table.
    pub column: usize,
    min: i64,
    max: i64,
    /// Whether it also has the rows in which the column is NULL.
    has_nulls: bool,
}

impl ValueRange {
    /// Returns the range of all rows.
    pub fn new(column: usize) -> Self {
        Self { column, min: i64::MIN, max: i64::MAX, has_nulls: true }
    }

    /// Removes the values above `max`, and returns their range unless that is empty.
    pub fn split_above(&mut self, max: i64) -> Option<Self> {
        (self.min..self.max).contains(&max).then(|| {
            let upper = Self { min: max + 1, has_nulls: false, ..*self };
            self.max = max;
            upper
        })
    }

    /// Returns false if the bounds of a vector prove that none of its rows is in the range.
    pub fn may_intersect_vector(&self, scan: &SegmentScan, vector_index: usize) -> bool {
        let (bounds, has_nulls) = self.describe_vector(scan, vector_index);
        bounds.is_some_and(|(min, max)| min <= self.max && self.min <= max)
            || (has_nulls && self.has_nulls)
    }

    /// Returns true if the bounds of a vector prove that all its rows are in the range.
    pub fn contains_vector(&self, scan: &SegmentScan, vector_index: usize) -> bool {
        let (bounds, has_nulls) = self.describe_vector(scan, vector_index);
        bounds.is_none_or(|(min, max)| self.min <= min && max <= self.max)
            && (self.has_nulls || !has_nulls)
    }

    /// Returns whether each of the column's `values` is in the range.
    pub fn find_rows(&self, values: &IntegerVector) -> BooleanBuffer {
        let Self { min, max, .. } = *self;
        let rows = pack_bits(&values.to_integers(), move |value| (min..=max).contains(&value));
        match values.get_nulls() {
            None => rows,
            Some(nulls) if self.has_nulls => &rows | &!nulls.inner(),
            Some(nulls) => &rows & nulls.inner(),
        }
    }

    /// Returns the bounds of the column in a vector, and whether it may have a NULL there.
    fn describe_vector(&self, scan: &SegmentScan, index: usize) -> (Option<(i64, i64)>, bool) {
        scan.get_column(self.column).map_or((None, true), |column| {
            (column.get_vector_bounds(index), column.get_vector_null_count(index) != Some(0))
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn each_value_and_null_is_in_exactly_one_of_the_split_ranges() {
        let values = [i64::MIN, -1, 0, 1, 7, 8, i64::MAX].map(Some).into_iter().chain([None]);
        let values = IntegerVector::from_array(&Int64Array::from_iter(values)).unwrap();
        let mut own = ValueRange::new(0);
        let [upper, middle] = [7, 0].map(|max| own.split_above(max).unwrap());
        assert_eq!(own.split_above(0), None);
        let list_rows = |range: ValueRange| Vec::from_iter(range.find_rows(&values).set_indices());
        assert_eq!([own, middle, upper].map(list_rows), [vec![0, 1, 2, 7], vec![3, 4], vec![5, 6]]);
    }
}
