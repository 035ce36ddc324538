//! A stable sort of row indices by several integer keys.
//!
//! The keys of a row form one string of bits, in which each key takes only the bits that its bounds
//! need. A *word* holds the next bits of that string, the *prefix*, above the row's index. Words are
//! sorted by radix, and rows with equal prefixes are then sorted again by their next prefixes.

use std::ops::Range;

use arrow::buffer::ScalarBuffer;
use arrow::compute::SortOptions;
use itertools::Itertools;
use rumordb_segment::compute_bit_width;

use crate::loops::{find_extremes, gather_values, map_values, update_values};
use crate::vector::IntegerVector;

/// The most rows that are sorted in one step. Their words fit in a core's cache.
const MAX_STEP_ROW_COUNT: usize = 8192;
/// Up to this many words are sorted by comparisons.
const MAX_COMPARED_COUNT: usize = 64;
const MAX_RADIX_BIT_COUNT: u32 = 10;

/// Iterates over consecutive pieces of the sorted row indices, and sorts each when it is requested.
pub struct SortedRows {
    fields: Vec<BitField>,
    key_bit_count: u32,
    index_bit_count: u32,
    words: Vec<u64>,
    /// The unsorted ranges of `words`, last first, each with the key bits that its words have consumed.
    pending_ranges: Vec<(Range<usize>, u32)>,
}

/// A part of the keys: the lower `bit_count` bits of `(value - base) ^ inversion`.
struct BitField {
    values: ScalarBuffer<i64>,
    base: i64,
    inversion: u64,
    bit_count: u32,
}

impl SortedRows {
    /// Prepares the sort of `row_count` rows, at most `u32::MAX`, by `keys`.
    pub fn new(row_count: usize, keys: &[(IntegerVector, SortOptions)]) -> Self {
        let fields =
            keys.iter().flat_map(|(key, options)| list_fields(key, *options)).collect_vec();
        Self {
            key_bit_count: fields.iter().map(|field| field.bit_count).sum(),
            fields,
            index_bit_count: compute_bit_width(row_count as u64),
            words: (0..row_count as u64).collect(),
            pending_ranges: Vec::from_iter((row_count > 0).then_some((0..row_count, 0))),
        }
    }

    fn list_rows(&self, words: &[u64]) -> Vec<u32> {
        let mask = (1 << self.index_bit_count) - 1;
        map_values(words, move |word| (word & mask) as u32)
    }

    fn count_prefix_bits(&self) -> u32 {
        u64::BITS - self.index_bit_count
    }

    /// Returns the words of `rows` whose prefixes start at key bit `first_bit`.
    fn build_words(&self, rows: &[u32], first_bit: u32) -> Vec<u64> {
        let (mut words, mut field_end) = (map_values(rows, u64::from), 0);
        for &BitField { ref values, base, inversion, bit_count } in &self.fields {
            let start = first_bit.max(field_end);
            field_end += bit_count;
            let end = field_end.min(first_bit + self.count_prefix_bits());
            if start < end {
                let (mask, source_shift) = (u64::MAX >> (64 - (end - start)), field_end - end);
                let target_shift = 64 - (end - first_bit);
                let values = gather_values(values, rows, |value| value);
                update_values(&mut words, &values, move |word, value| {
                    let bits = value.wrapping_sub(base) as u64 ^ inversion;
                    word | (bits >> source_shift & mask) << target_shift
                });
            }
        }
        words
    }

    /// Divides a large `range` into smaller ones, or loads its next prefixes if all are equal.
    fn divide_range(&mut self, range: Range<usize>, consumed_bit_count: u32) {
        let (min, max) = find_extremes(&self.words[range.clone()]).unwrap_or_default();
        let has_more_bits = consumed_bit_count < self.key_bit_count;
        if has_more_bits && (min ^ max) >> self.index_bit_count == 0 {
            for start in range.clone().step_by(MAX_STEP_ROW_COUNT) {
                let step = start..range.end.min(start + MAX_STEP_ROW_COUNT);
                let rows = self.list_rows(&self.words[step.clone()]);
                let words = self.build_words(&rows, consumed_bit_count);
                self.words[step].copy_from_slice(&words);
            }
            return self
                .pending_ranges
                .push((range, consumed_bit_count + self.count_prefix_bits()));
        }
        let ignored_bit_count = if has_more_bits { self.index_bit_count } else { 0 };
        let ends = partition_words(&mut self.words[range.clone()], ignored_bit_count);
        let buckets = [0].into_iter().chain(ends).map(|end| range.start + end).tuple_windows();
        let ranges = buckets.filter(|(start, end)| start < end).coalesce(|first, second| {
            let fits_step = second.1 - first.0 <= MAX_STEP_ROW_COUNT;
            if fits_step { Ok((first.0, second.1)) } else { Err((first, second)) }
        });
        let ranges = ranges.map(|(start, end)| (start..end, consumed_bit_count)).collect_vec();
        self.pending_ranges.extend(ranges.into_iter().rev());
    }

    /// Returns the sorted rows of `words`, whose prefixes end at key bit `consumed_bit_count`.
    fn sort_rows(&self, mut words: Vec<u64>, mut consumed_bit_count: u32) -> Vec<u32> {
        let (mut rows, mut ties) = (vec![0; words.len()], Vec::from_iter(Some(0..words.len())));
        while !ties.is_empty() {
            let (mut remaining_words, mut tied_words) = (&mut words[..], Vec::new());
            for tie in std::mem::take(&mut ties) {
                let words = remaining_words.split_off_mut(..tie.len()).unwrap_or_default();
                sort_words(words);
                let (mask, mut start) = ((1 << self.index_bit_count) - 1, tie.start);
                rows[tie]
                    .iter_mut()
                    .zip(&*words)
                    .for_each(|(row, word)| *row = (word & mask) as u32);
                if consumed_bit_count >= self.key_bit_count {
                    continue;
                }
                for run in words.chunk_by(|one, next| one ^ next <= mask) {
                    if run.len() > 1 {
                        ties.push(start..start + run.len());
                        tied_words.extend_from_slice(run);
                    }
                    start += run.len();
                }
            }
            words = self.build_words(&self.list_rows(&tied_words), consumed_bit_count);
            consumed_bit_count += self.count_prefix_bits();
        }
        rows
    }
}

impl Iterator for SortedRows {
    type Item = Vec<u32>;

    fn next(&mut self) -> Option<Vec<u32>> {
        loop {
            let (range, consumed_bit_count) = self.pending_ranges.pop()?;
            if range.len() <= MAX_STEP_ROW_COUNT {
                return Some(self.sort_rows(self.words[range].to_vec(), consumed_bit_count));
            }
            self.divide_range(range, consumed_bit_count);
        }
    }
}

fn list_fields(key: &IntegerVector, options: SortOptions) -> Vec<BitField> {
    let build_field = |values, base, is_inverted, bit_count| {
        let inversion = if is_inverted { u64::MAX } else { 0 };
        BitField { values, base, inversion, bit_count }
    };
    let mut fields = Vec::from_iter(key.nulls.as_ref().map(|nulls| {
        let validity = IntegerVector::from_bits(nulls.inner()).to_integers();
        build_field(validity, 0, !options.nulls_first, 1)
    }));
    let (min, is_descending) = (key.bounds.min, options.descending);
    let bit_count = u128::BITS - key.bounds.get_span().leading_zeros();
    if bit_count > 64 {
        let upper_halves =
            map_values(&key.replace_nulls(min), |value| (value.wrapping_sub(min) >> 64) as i64);
        fields.push(build_field(upper_halves.into(), 0, is_descending, bit_count - 64));
    }
    let lower_halves = key.replace_nulls(min as i64);
    fields.push(build_field(lower_halves, min as i64, is_descending, bit_count.min(64)));
    fields
}

fn sort_words(words: &mut [u64]) {
    if words.len() <= MAX_COMPARED_COUNT {
        words.sort_unstable();
    } else if !words.is_sorted() {
        for (start, end) in [0].into_iter().chain(partition_words(words, 0)).tuple_windows() {
            sort_words(&mut words[start..end]);
        }
    }
}

/// Moves `words` into buckets of equal ranges of values, and returns where each bucket ends. Words
/// that differ only in their lowest `ignored_bit_count` bits share a bucket.
fn partition_words(words: &mut [u64], ignored_bit_count: u32) -> Vec<usize> {
    let (min, max) = find_extremes(words).unwrap_or_default();
    let base = min >> ignored_bit_count << ignored_bit_count;
    let radix_bit_count = MAX_RADIX_BIT_COUNT.min(words.len().ilog2() - 3);
    let shift =
        compute_bit_width(max - base).saturating_sub(radix_bit_count).max(ignored_bit_count);
    let find_bucket = |word: u64| ((word - base) >> shift) as usize;
    let (mut positions, mut start) = (vec![0; find_bucket(max) + 1], 0);
    words.iter().for_each(|&word| positions[find_bucket(word)] += 1);
    positions.iter_mut().for_each(|position| start += std::mem::replace(position, start));
    for word in Vec::from(&*words) {
        let position = &mut positions[find_bucket(word)];
        words[*position] = word;
        *position += 1;
    }
    positions
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Decimal128Array;
    use arrow::compute::{LexicographicalComparator, SortColumn};
    use proptest::prelude::*;
    use rumordb_types::hash::hash_integer;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn order_equals_that_of_a_stable_comparison_sort(
            row_count in prop_oneof![0..300_usize, 20_000..30_000_usize],
            shapes in prop::collection::vec((0..20_u32, 0..105_u32, any::<[bool; 3]>(), any::<i32>()), 1..5),
        ) {
            let build_column = |&(bit_count, shift, flags, seed): &(u32, u32, [bool; 3], i32)| {
                let generate_value = |row| {
                    let bits = hash_integer(row as i64 + i64::from(seed)) >> 32;
                    let value = (i128::from(bits % (1 << bit_count)) - 5) << shift;
                    (!flags[0] || bits >> 30 > 0).then_some(value)
                };
                let values = Arc::new(Decimal128Array::from_iter((0..row_count).map(generate_value)));
                SortColumn { values, options: Some(SortOptions::new(flags[1], flags[2])) }
            };
            let columns = shapes.iter().map(build_column).collect_vec();
            let comparator = LexicographicalComparator::try_new(&columns).unwrap();
            let expected = (0..row_count).sorted_by(|&left, &right| comparator.compare(left, right));
            let keys = columns.iter().map(|column| {
                (IntegerVector::from_array(&column.values).unwrap(), column.options.unwrap())
            });
            let rows = SortedRows::new(row_count, &keys.collect_vec()).flatten();
            prop_assert!(rows.map(|row| row as usize).eq(expected));
        }
    }
}
