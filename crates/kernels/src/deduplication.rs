//! Sorts and deduplicates hashes without comparing most of them.
//!
//! The range of the hashes is divided into many more *slots* than there are hashes, and a bitmap marks
//! the slots that have one. The rank of a slot in that bitmap is then the index of its hash in the
//! result. Only the few hashes that share a slot with a different one are sorted.

use multiversion::multiversion;
use rumordb_segment::sort_hashes;

use crate::loops::{find_extremes, gather_values, map_values};

/// There are between this many and twice this many slots for each hash.
const MIN_SLOTS_PER_HASH: usize = 8;
/// More hashes are first divided into buckets, whose slots fit a core's cache.
const MAX_UNDIVIDED_COUNT: usize = 1 << 15;
const HASHES_PER_BUCKET: usize = 4096;
const MAX_BUCKET_COUNT: usize = 1024;

/// Returns the distinct `hashes` in ascending order, and the index among those of each of `hashes`.
pub fn deduplicate_hashes(hashes: &[u64]) -> (Vec<u64>, Vec<u32>) {
    if hashes.len() <= MAX_UNDIVIDED_COUNT {
        return deduplicate_bucket(hashes);
    }
    let (mut indices, bucket_count) =
        divide_range(hashes, MAX_BUCKET_COUNT.min(hashes.len() / HASHES_PER_BUCKET));
    let mut bucket_ends = vec![0_u32; bucket_count];
    indices.iter().for_each(|&bucket| bucket_ends[bucket as usize] += 1);
    let mut total = 0;
    bucket_ends.iter_mut().for_each(|end| total += std::mem::replace(end, total));
    let mut divided = vec![0; hashes.len()];
    for (index, &hash) in indices.iter_mut().zip(hashes) {
        let end = &mut bucket_ends[*index as usize];
        (*index, divided[*end as usize]) = (*end, hash);
        *end += 1;
    }
    let (mut divided_indices, mut distinct_count) = (Vec::with_capacity(hashes.len()), 0);
    for end in bucket_ends {
        let (distinct, indices) = deduplicate_bucket(&divided[divided_indices.len()..end as usize]);
        divided_indices.extend(indices.iter().map(|index| distinct_count as u32 + index));
        divided[distinct_count..][..distinct.len()].copy_from_slice(&distinct);
        distinct_count += distinct.len();
    }
    divided.truncate(distinct_count);
    divided.shrink_to_fit();
    indices.iter_mut().for_each(|index| *index = divided_indices[*index as usize]);
    (divided, indices)
}

/// Divides the range of `hashes` into at most `max_count` equal parts. Returns the part of each hash,
/// and the number of parts.
fn divide_range(hashes: &[u64], max_count: usize) -> (Vec<u32>, usize) {
    let (lowest_hash, highest_hash) = find_extremes(hashes).unwrap_or_default();
    let (span, max_count) = (highest_hash - lowest_hash, max_count.clamp(2, u32::MAX as usize));
    let shift = u64::BITS - (span / max_count as u64).leading_zeros();
    let parts = map_values(hashes, move |hash| ((hash - lowest_hash) >> shift) as u32);
    (parts, (span >> shift) as usize + 1)
}

fn deduplicate_bucket(hashes: &[u64]) -> (Vec<u64>, Vec<u32>) {
    let (mut ranks, slot_count) = divide_range(hashes, 2 * MIN_SLOTS_PER_HASH * hashes.len());
    let (slot_hashes, collisions) = rank_slots(hashes, &mut ranks, slot_count);
    if collisions.is_empty() {
        return (slot_hashes, ranks);
    }
    let sorted = sort_hashes(&gather_values(hashes, &collisions, |hash| hash));
    let mut distinct = Vec::with_capacity(slot_hashes.len() + collisions.len());
    let mut rank_indices = Vec::<u32>::with_capacity(slot_hashes.len());
    let mut append_slots = |distinct: &mut Vec<u64>, end_rank: usize| {
        let first_index = distinct.len() as u32;
        distinct.extend_from_slice(&slot_hashes[rank_indices.len()..end_rank]);
        rank_indices.extend(first_index..distinct.len() as u32);
    };
    let mut collision_indices = Vec::with_capacity(collisions.len());
    for (&hash, &collision) in sorted.hashes.iter().zip(&sorted.row_indices) {
        let position = collisions[collision as usize] as usize;
        if distinct.last() != Some(&hash) {
            let rank = ranks[position] as usize;
            append_slots(&mut distinct, rank + usize::from(slot_hashes[rank] < hash));
            distinct.push(hash);
        }
        collision_indices.push((position, distinct.len() as u32 - 1));
    }
    append_slots(&mut distinct, slot_hashes.len());
    let mut indices = gather_values(&rank_indices, &ranks, |index| index);
    collision_indices.into_iter().for_each(|(position, index)| indices[position] = index);
    distinct.shrink_to_fit();
    (distinct, indices)
}

/// Replaces each of `slots`, which are those of `hashes`, by its rank. Returns one hash for each rank,
/// and the positions of the `hashes` that differ from the one of their rank.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn rank_slots(hashes: &[u64], slots: &mut [u32], slot_count: usize) -> (Vec<u64>, Vec<u32>) {
    // Each element has 32 bits of the bitmap, and the rank of the first.
    let mut words = vec![[0_u32; 2]; slot_count.div_ceil(32)];
    for &slot in slots.iter() {
        words[slot as usize / 32][0] |= 1 << (slot % 32);
    }
    let mut rank_count = 0;
    for [bits, first_rank] in &mut words {
        *first_rank = rank_count;
        rank_count += bits.count_ones();
    }
    let (mut slot_hashes, mut collisions) = (vec![0; rank_count as usize], Vec::new());
    for (slot, &hash) in slots.iter_mut().zip(hashes) {
        let [bits, first_rank] = words[*slot as usize / 32];
        *slot = first_rank + (bits & !(u32::MAX << (*slot % 32))).count_ones();
        slot_hashes[*slot as usize] = hash;
    }
    for (position, (&rank, &hash)) in slots.iter().zip(hashes).enumerate() {
        if slot_hashes[rank as usize] != hash {
            collisions.push(position as u32);
        }
    }
    (slot_hashes, collisions)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use rumordb_types::hash::hash_integer;

    use super::*;

    proptest! {
        // Shifted hashes are skewed, so that many share a slot.
        #[test]
        fn result_equals_a_sorted_set(
            values in vec((any::<u64>(), prop_oneof![Just(0), 0_u32..64]), 1..600),
            choices in vec(any::<prop::sample::Index>(), 0..1500),
        ) {
            let hashes = choices.iter().map(|choice| choice.get(&values));
            let hashes = Vec::from_iter(hashes.map(|(value, shift)| value >> shift));
            let (distinct, indices) = deduplicate_hashes(&hashes);
            prop_assert_eq!(&distinct, &Vec::from_iter(BTreeSet::from_iter(hashes.clone())));
            prop_assert_eq!(Vec::from_iter(indices.iter().map(|&index| distinct[index as usize])), hashes);
        }
    }

    #[test]
    fn many_uniform_and_skewed_hashes_are_divided_into_buckets() {
        for max_shift in [1, 64] {
            let build_hash = |key: i64| hash_integer(key % 70_001) >> (key % max_shift);
            let hashes = Vec::from_iter((0..200_000).map(build_hash));
            let (distinct, indices) = deduplicate_hashes(&hashes);
            assert_eq!(distinct, Vec::from_iter(BTreeSet::from_iter(hashes.clone())));
            assert_eq!(gather_values(&distinct, &indices, |hash| hash), hashes);
        }
    }

    #[test]
    fn extreme_hashes_are_kept() {
        let expected = (vec![0, 1, u64::MAX], vec![2, 0, 1, 2]);
        assert_eq!(deduplicate_hashes(&[u64::MAX, 0, 1, u64::MAX]), expected);
        assert_eq!(deduplicate_hashes(&[7, 7]), (vec![7], vec![0, 0]));
    }
}
