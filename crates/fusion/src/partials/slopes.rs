//! Applies the change of a price to the groups of a partial aggregate without reading a row.
//!
//! `sum(quantity * price - discount)` is an affine function of each item's price, whose *slope* is the
//! item's `sum(quantity)` in that group. A build computes the slopes of the frequent keys, or of all
//! keys (`covered_keys`, `slope_collector`, `slope_table`), which are then *covered*. The *shift* of such a key costs its
//! groups, and that of any other key costs a search for its rows.
//!
//! Rows that change later add signed *slope groups*, so that the built slopes stay valid.

use std::sync::Arc;

use arrow::array::Decimal128Array;
use arrow::buffer::BooleanBuffer;
use itertools::Itertools;
use rumordb_kernels::{Groups, IntegerVector};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::slope_cache::SlopeCache;
use super::slope_table::SlopeTable;

/// The difference of the affine output, for the ascending hashes of the keys in whose rows nothing
/// else differs. None is zero.
pub(super) type Shifts = Vec<(u64, i128)>;

/// Adds the effect of `shifts`, whose keys `slopes` covers, to the results with `result_indices` of `base`.
pub(super) fn apply_shifts(
    shifts: &Shifts,
    (slopes, cache): (&Arc<SlopeTable>, &SlopeCache),
    base: &mut Groups,
    result_indices: &[usize],
) -> SqlResult<()> {
    // For each group, one more than its index in `group_indices`, or 0.
    let mut positions = vec![0_u32; base.group_count];
    let (mut group_indices, mut sums) = (Vec::new(), vec![Vec::new(); result_indices.len()]);
    cache.visit_entries(
        slopes,
        &shifts.iter().map(|&(hash, _)| hash).collect_vec(),
        |shift_index, group_index, slopes| {
            if positions[group_index] == 0 {
                group_indices.push(group_index as u32);
                positions[group_index] = group_indices.len() as u32;
                for (sums, &result_index) in sums.iter_mut().zip(result_indices) {
                    // The count of a sum decides whether it is NULL.
                    sums.push(base.results[result_index].get_value(group_index).unwrap_or(0));
                }
            }
            for (sums, &slope) in sums.iter_mut().zip(slopes) {
                let sum = &mut sums[positions[group_index] as usize - 1];
                *sum = add_product(*sum, slope.into(), shifts[shift_index].1)?;
            }
            Ok(())
        },
    )?;
    for (sums, &result_index) in sums.into_iter().zip(result_indices) {
        base.results[result_index].replace_values(&group_indices, &build_vector(sums)?);
    }
    Ok(())
}

/// Returns the effect of `shifts` on the rows of `slope_groups`, as groups with `result_count` results,
/// of which those with `result_indices` are affine.
pub(super) fn compute_effect(
    shifts: &Shifts,
    slope_groups: &Groups,
    result_indices: &[usize],
    result_count: usize,
) -> SqlResult<Option<Groups>> {
    let hashes = slope_groups.keys.last().expect("one key is the hash").values.to_integers();
    let find_shift = |&hash: &i64| {
        let index = shifts.binary_search_by_key(&(hash as u64), |&(other, _)| other);
        index.ok().map(|index| shifts[index].1)
    };
    let mask: BooleanBuffer = hashes.iter().map(|hash| find_shift(hash).is_some()).collect();
    let Some(group_count) = Some(mask.count_set_bits()).filter(|&count| count > 0) else {
        return Ok(None);
    };
    let mut effect = slope_groups.map_vectors(group_count, |values| values.filter_values(&mask));
    effect.keys.pop();
    let zeros = vec![IntegerVector::repeat_value(Some(0), group_count); result_count];
    for (slopes, &result_index) in
        std::mem::replace(&mut effect.results, zeros).iter().zip(result_indices)
    {
        let products = (mask.set_indices().filter_map(|row| find_shift(&hashes[row])).enumerate())
            .map(|(index, shift)| add_product(0, slopes.get_value(index).unwrap_or(0), shift));
        effect.results[result_index] = build_vector(products.try_collect()?)?;
    }
    Ok(Some(effect))
}

#[inline]
fn add_product(sum: i128, slope: i128, shift: i128) -> SqlResult<i128> {
    let product = match (i64::try_from(slope), i64::try_from(shift)) {
        (Ok(slope), Ok(shift)) => Some(i128::from(slope) * i128::from(shift)),
        _ => slope.checked_mul(shift),
    };
    let result = product.and_then(|product| product.checked_add(sum));
    result.ok_or_else(|| SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "sum out of range"))
}

fn build_vector(values: Vec<i128>) -> SqlResult<IntegerVector> {
    IntegerVector::from_array(&Decimal128Array::from(values))
}
