//! Finds the rows that can be among the first of their groups, without sorting.

use arrow::buffer::BooleanBuffer;
use arrow::compute::SortOptions;

use crate::loops::{
    gather_values, map_values, pack_flags, replace_unset_values, scatter_values, zip_values,
};
use crate::vector::IntegerVector;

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
        let thresholds = self.find_thresholds(group_ids, &ordinals);
        let thresholds = gather_values(&thresholds, group_ids, |threshold| threshold);
        Some(pack_flags(&zip_values(&ordinals, &thresholds, |own, last| u8::from(own <= last))))
    }

    /// Returns the highest ordinal of each group that is within the limit.
    fn find_thresholds(self, group_ids: &[u32], ordinals: &[u64]) -> Vec<u64> {
        let mut thresholds = vec![u64::MAX; self.group_count];
        if self.limit == 1 {
            scatter_values(&mut thresholds, group_ids, ordinals, Ord::min);
            return thresholds;
        }
        let mut lowest = vec![u64::MAX; self.group_count * self.limit];
        for (&id, &ordinal) in group_ids.iter().zip(ordinals) {
            if ordinal >= thresholds[id as usize] {
                continue;
            }
            let lowest = &mut lowest[id as usize * self.limit..][..self.limit];
            let position = lowest.partition_point(|&other| other < ordinal);
            if !self.is_dense || lowest[position] != ordinal {
                lowest.copy_within(position..self.limit - 1, position + 1);
                lowest[position] = ordinal;
                thresholds[id as usize] = lowest[self.limit - 1];
            }
        }
        thresholds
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
    if let Some(nulls) = &key.nulls {
        let null_ordinal = if options.nulls_first { 0 } else { u64::MAX };
        replace_unset_values(&mut ordinals, nulls.inner(), null_ordinal);
    }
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
            prop_assert_eq!(actual.unwrap().iter().collect_vec(), rows.iter().map(is_selected).collect_vec());
        }
    }
}
