//! Finds equal keys among rows that fit a core's cache, without a branch that depends on the data.
//!
//! The keys of a row are packed into as few 64-bit words as their bounds allow. A *round* stores each
//! row's index at its hash, and then reads that slot back. A row whose words equal those of the row in
//! its slot takes that row as its *representative*. The others enter the next round, with another hash.

use crate::loops::{
    gather_values, map_values, pack_flags, scatter_values, update_values, zip_values,
};
use crate::selection::list_set_bits;
use crate::vector::IntegerVector;

/// A round leaves about `1 / (2 * SLOTS_PER_ROW)` of the distinct keys to the next.
const SLOTS_PER_ROW: usize = 2;

/// Returns, for each of `row_count` rows, the index of one row with equal `keys`. It is the same for
/// all those rows. Each key must fit 64 bits.
pub(crate) fn find_representatives<'a>(
    row_count: usize,
    keys: impl IntoIterator<Item = &'a IntegerVector>,
) -> Vec<u32> {
    let words = pack_keys(row_count, keys);
    let mut table = vec![0; count_slots(row_count)];
    let rows = Vec::from_iter(0..row_count as u32);
    let (mut representatives, mut pending_rows) = run_round(&mut table, &words, &words, &rows, 0);
    for round in 1.. {
        if pending_rows.is_empty() {
            break;
        }
        let gather_words = |all: &Vec<u64>| gather_values(all, &pending_rows, |word| word);
        let pending_words = Vec::from_iter(words.iter().map(gather_words));
        let (candidates, unmatched) =
            run_round(&mut table, &words, &pending_words, &pending_rows, round);
        scatter_values(&mut representatives, &pending_rows, &candidates, |_, row| row);
        pending_rows = gather_values(&pending_rows, &unmatched, |row| row);
    }
    representatives
}

fn count_slots(row_count: usize) -> usize {
    (SLOTS_PER_ROW * row_count).next_power_of_two().max(64)
}

/// Returns the row in the slot of each of `rows`, which have `words`, and the positions in `rows` of
/// those that differ from it. `all_words` are those of all rows.
fn run_round(
    table: &mut [u32],
    all_words: &[Vec<u64>],
    words: &[Vec<u64>],
    rows: &[u32],
    round: u64,
) -> (Vec<u32>, Vec<u32>) {
    let (seed, shift) = (mix_word(round, 1), u64::BITS - count_slots(rows.len()).ilog2());
    let slots = match words {
        [words] => map_values(words, move |word| (mix_word(seed, word) >> shift) as u32),
        _ => {
            let mut hashes = vec![seed; rows.len()];
            words.iter().for_each(|words| update_values(&mut hashes, words, mix_word));
            map_values(&hashes, move |hash| (hash >> shift) as u32)
        }
    };
    scatter_values(table, &slots, rows, |_, row| row);
    let candidates = gather_values(table, &slots, |row| row);
    let mut is_different = vec![0; rows.len()];
    for (all_words, words) in all_words.iter().zip(words) {
        let others = gather_values(all_words, &candidates, |word| word);
        let flags = zip_values(&others, words, |other, own| u8::from(other != own));
        update_values(&mut is_different, &flags, |all, flag| all | flag);
    }
    (candidates, list_set_bits(&pack_flags(&is_different)))
}

#[inline(always)]
fn mix_word(hash: u64, word: u64) -> u64 {
    let product = (hash.rotate_left(32) ^ word).wrapping_mul(0xff51_afd7_ed55_8ccd);
    (product ^ product >> 32).wrapping_mul(0xc4ce_b9fe_1a85_ec53)
}

/// Returns columns of words that are equal for two rows exactly if their `keys` are.
fn pack_keys<'a>(
    row_count: usize,
    keys: impl IntoIterator<Item = &'a IntegerVector>,
) -> Vec<Vec<u64>> {
    let (mut columns, mut used_bit_count) = (vec![vec![0; row_count]], 0);
    let mut add_field = |values: &[i64], base: i64, bit_count: u32| {
        if used_bit_count + bit_count > u64::BITS {
            columns.push(vec![0; row_count]);
            used_bit_count = 0;
        }
        let (words, shift) = (columns.last_mut().expect("there is a column"), used_bit_count);
        update_values(words, values, move |word, value| {
            word | (value.wrapping_sub(base) as u64) << shift
        });
        used_bit_count += bit_count;
    };
    for key in keys {
        let (base, bit_count) =
            (key.bounds.min as i64, u128::BITS - key.bounds.get_span().leading_zeros());
        if bit_count > 0 {
            add_field(&key.replace_nulls(base), base, bit_count);
        }
        if let Some(nulls) = &key.nulls {
            add_field(&IntegerVector::from_bits(nulls.inner()).to_integers(), 0, 1);
        }
    }
    columns
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow::array::Int64Array;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn rows_share_a_representative_exactly_if_their_keys_are_equal(
            rows in vec(vec(prop::option::weighted(0.9, -4..4_i64), 3), 0..900),
            shifts in vec(0..62_u32, 0..=3),
        ) {
            let build_key = |(index, shift): (usize, &u32)| {
                let values = rows.iter().map(|row| row[index].map(|value| value << shift));
                IntegerVector::from_array(&Int64Array::from_iter(values)).unwrap()
            };
            let keys = Vec::from_iter(shifts.iter().enumerate().map(build_key));
            let mut expected = HashMap::new();
            for (row, actual) in rows.iter().zip(find_representatives(rows.len(), &keys)) {
                let key = &row[..keys.len()];
                prop_assert_eq!(key, &rows[actual as usize][..keys.len()]);
                prop_assert_eq!(*expected.entry(key).or_insert(actual), actual);
            }
        }
    }
}
