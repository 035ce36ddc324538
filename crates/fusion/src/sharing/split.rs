//! Cuts ranges of values off the unscanned part of a task.

use rumordb_segment::Column;

use crate::scan::{SegmentScan, ValueRange};

/// The vectors whose values in one column all exceed those of the claimed vectors.
pub(super) struct MovableVectors {
    /// The rows that the task has kept so far.
    pub own_range: ValueRange,
    /// The lowest value and the row count of each vector, in ascending order.
    vectors: Vec<(i64, usize)>,
}

impl MovableVectors {
    /// Uses the column of `own_range`, or else that with the most such rows, such as the time of a sale.
    pub fn find_vectors(scans: &[SegmentScan], own_range: Option<ValueRange>) -> Option<Self> {
        let first = scans.first()?;
        let ranges = match own_range {
            Some(range) => vec![range],
            None => (0..first.program.table.columns.len())
                .filter(|&index| first.get_column(index).is_some_and(Column::has_integer_values))
                .map(ValueRange::new)
                .collect(),
        };
        ranges.into_iter().map(|range| Self::for_range(scans, range)).max_by_key(Self::count_rows)
    }

    pub fn count_rows(&self) -> usize {
        self.vectors.iter().map(|(_, row_count)| row_count).sum()
    }

    /// Removes the highest values from [`Self::own_range`], with about `row_count` rows if it has them.
    pub fn split_range(&mut self, row_count: usize) -> Option<ValueRange> {
        let (mut removed_count, mut min) = (0, None);
        while let Some(vector) = self.vectors.pop_if(|_| removed_count < row_count) {
            (removed_count, min) = (removed_count + vector.1, Some(vector.0));
        }
        self.own_range.split_above(min?.checked_sub(1)?)
    }

    fn for_range(scans: &[SegmentScan], own_range: ValueRange) -> Self {
        let (mut vectors, mut claimed_max) = (Vec::new(), None);
        for scan in scans {
            let Some(column) = scan.get_column(own_range.column) else { continue };
            let claimed_count = scan.vector_indices.len() - scan.count_unclaimed_vectors();
            for (position, &index) in scan.vector_indices.iter().enumerate() {
                let Some((min, max)) = column.get_vector_bounds(index) else { continue };
                if !own_range.may_intersect_vector(scan, index) {
                    continue;
                } else if position < claimed_count {
                    claimed_max = claimed_max.max(Some(max));
                } else {
                    vectors.push((min, scan.count_vector_rows(index)));
                }
            }
        }
        vectors.retain(|&(min, _)| Some(min) > claimed_max);
        vectors.sort_unstable();
        Self { own_range, vectors }
    }
}
