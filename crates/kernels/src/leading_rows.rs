//! Finds the rows that can be among the first of their groups, without sorting.

use arrow::buffer::BooleanBuffer;
use arrow::compute::SortOptions;
use rumordb_segment::{VECTOR_SIZE, prefetch_address};

use crate::loops::{
    gather_values, map_values, pack_flags, replace_unset_values, scatter_values, zip_values,
};
use crate::selection::list_set_bits;
use crate::vector::{IntegerVector, Lane};

const PREFETCH_ROW_COUNT: usize = 16;

/// The search for the lowest values of one sort key in each group.
#[derive(Clone, Copy, Debug)]
pub struct LeadingRows {
    /// An upper bound on the group ids.
    pub group_count: usize,
    /// The number of values to find in each group, at least 1.
    pub limit: usize,
    /// Whether equal values count once.
    pub is_dense: bool,
}

impl LeadingRows {
    /// Returns the rows whose rank by `key` is at most the limit, among those with equal `group_ids`.
    /// Returns `None` if the range of `key` does not fit 64 bits.
    pub fn select_rows(
        self,
        group_ids: &[u32],
        key: &IntegerVector,
        options: SortOptions,
    ) -> Option<BooleanBuffer> {
        let ordinals = compute_ordinals(key, options)?;
        let mut thresholds = GroupThresholds::new(self.limit, self.is_dense);
        thresholds.add_rows(self.group_count, group_ids, &ordinals);
        Some(thresholds.select_rows(group_ids, &ordinals))
    }
}

/// The lowest *ordinals* of each group so far. An ordinal is an integer with the order of a sort key.
#[derive(Debug)]
pub struct GroupThresholds {
    limit: usize,
    is_dense: bool,
    /// The `limit` lowest ordinals of each group, ascending. Empty for a limit of 1.
    lowest: Vec<u64>,
    /// The last of those.
    thresholds: Vec<u64>,
}

impl GroupThresholds {
    /// Returns thresholds without a group. The arguments are those of [`LeadingRows`].
    pub fn new(limit: usize, is_dense: bool) -> Self {
        Self { limit, is_dense, lowest: Vec::new(), thresholds: Vec::new() }
    }

    /// Returns ordinals for `key` that are comparable among calls. Different keys can have equal
    /// ordinals at the ends of the range of 64 bits, but never the opposite order.
    pub fn compute_ordinals(key: &IntegerVector, options: SortOptions) -> Vec<u64> {
        let inversion = if options.descending { i64::MAX } else { i64::MIN };
        let mut ordinals = match i64::BOUNDS.contains_bounds(key.bounds) {
            true => map_values(&key.to_integers(), move |value| (value ^ inversion) as u64),
            false => map_values(&key.to_lanes::<i128>(), move |value| {
                (value.clamp(i64::MIN.into(), i64::MAX.into()) as i64 ^ inversion) as u64
            }),
        };
        replace_null_ordinals(&mut ordinals, key, options);
        ordinals
    }

    /// Adds one row for each of `group_ids`, which must be below `group_count`.
    pub fn add_rows(&mut self, group_count: usize, group_ids: &[u32], ordinals: &[u64]) {
        let Self { limit, is_dense, lowest, thresholds } = self;
        thresholds.resize(group_count, u64::MAX);
        if *limit == 1 {
            return scatter_values(thresholds, group_ids, ordinals, Ord::min);
        }
        lowest.resize(group_count * *limit, u64::MAX);
        for (group_ids, ordinals) in group_ids.chunks(VECTOR_SIZE).zip(ordinals.chunks(VECTOR_SIZE))
        {
            // Most rows miss even the thresholds from before this vector, which needs no branch.
            let previous = gather_values(thresholds, group_ids, |threshold| threshold);
            let is_lower = zip_values(ordinals, &previous, |own, last| u8::from(own < last));
            let rows = list_set_bits(&pack_flags(&is_lower));
            for (position, &row) in rows.iter().enumerate() {
                if let Some(&later) = rows.get(position + PREFETCH_ROW_COUNT) {
                    prefetch_address(&lowest[group_ids[later as usize] as usize * *limit]);
                }
                let (id, mut ordinal) = (group_ids[row as usize] as usize, ordinals[row as usize]);
                let lowest = &mut lowest[id * *limit..][..*limit];
                if *is_dense && lowest.contains(&ordinal) {
                    continue;
                }
                for other in lowest.iter_mut() {
                    (*other, ordinal) = (ordinal.min(*other), ordinal.max(*other));
                }
                thresholds[id] = lowest[*limit - 1];
            }
        }
    }

    /// Returns those of the added rows whose rank is still at most the limit.
    pub fn select_rows(&self, group_ids: &[u32], ordinals: &[u64]) -> BooleanBuffer {
        let thresholds = gather_values(&self.thresholds, group_ids, |threshold| threshold);
        pack_flags(&zip_values(ordinals, &thresholds, |own, last| u8::from(own <= last)))
    }

    /// Returns about the number of rows within the limit, if no two of a group had equal ordinals.
    pub fn count_leading_rows(&self) -> usize {
        let found_count = self.lowest.iter().filter(|&&ordinal| ordinal < u64::MAX).count();
        found_count.max(self.thresholds.len())
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        8 * (self.lowest.capacity() + self.thresholds.capacity())
    }
}

fn replace_null_ordinals(ordinals: &mut [u64], key: &IntegerVector, options: SortOptions) {
    if let Some(nulls) = &key.nulls {
        let null_ordinal = if options.nulls_first { 0 } else { u64::MAX };
        replace_unset_values(ordinals, nulls.inner(), null_ordinal);
    }
}

/// Returns integers whose ascending order is that of `key` with `options`.
fn compute_ordinals(key: &IntegerVector, options: SortOptions) -> Option<Vec<u64>> {
    let span = u64::try_from(key.bounds.get_span()).ok().filter(|&span| span < u64::MAX - 1)?;
    let base = key.bounds.min as i64;
    let mut ordinals = map_values(&key.to_integers(), move |value| {
        let offset = value.wrapping_sub(base) as u64;
        1 + if options.descending { span - offset } else { offset }
    });
    replace_null_ordinals(&mut ordinals, key, options);
    Some(ordinals)
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use itertools::Itertools;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn selected_rows_are_those_whose_rank_is_within_the_limit(
            rows in vec((0..3_u32, prop::option::of(-4..4_i64)), 1..60),
            limit in 1..5_usize,
            (is_dense, descending, nulls_first) in any::<(bool, bool, bool)>(),
        ) {
            let (ids, values): (Vec<_>, Vec<_>) = rows.iter().copied().unzip();
            let key = IntegerVector::from_array(&Int64Array::from(values)).unwrap();
            let search = LeadingRows { group_count: 3, limit, is_dense };
            let actual = search.select_rows(&ids, &key, SortOptions { descending, nulls_first });
            let compute_ordinal = |value: Option<i64>| match value {
                Some(value) => if descending { -value } else { value },
                None => if nulls_first { i64::MIN } else { i64::MAX },
            };
            let is_selected = |&(id, value): &(u32, Option<i64>)| {
                let group = rows.iter().filter(|row| row.0 == id).map(|row| compute_ordinal(row.1));
                let earlier = group.filter(|&other| other < compute_ordinal(value));
                (if is_dense { earlier.unique().count() } else { earlier.count() }) < limit
            };
            let expected = rows.iter().map(is_selected).collect_vec();
            prop_assert_eq!(&actual.unwrap().iter().collect_vec(), &expected);
            let (mut thresholds, mut ordinals) = (GroupThresholds::new(limit, is_dense), Vec::new());
            for (start, ids) in (0..).step_by(7).zip(ids.chunks(7)) {
                let values = key.slice_values(start, ids.len()).compact_values();
                ordinals.extend(GroupThresholds::compute_ordinals(&values, SortOptions { descending, nulls_first }));
                thresholds.add_rows(3, ids, &ordinals[start..]);
            }
            prop_assert_eq!(thresholds.select_rows(&ids, &ordinals).iter().collect_vec(), expected);
        }
    }
}
