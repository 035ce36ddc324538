//! A compact superset of some integers.

use arrow::buffer::BooleanBuffer;
use datafusion::execution::memory_pool::MemoryReservation;
use rumordb_kernels::{find_extremes, map_values, pack_bits, scatter_values};
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use super::mix_fingerprint;
use crate::batch::BATCH_ROW_COUNT;

/// A bitmap of this size stays in the cache of one core, however few its keys.
const SMALL_BIT_COUNT: u64 = 1 << 21;
/// Sparser keys get a Bloom filter.
const MAX_BITMAP_BITS_PER_KEY: u64 = 128;
/// A Bloom filter has at least 16 bits per key, and so at most 1% false positives.
const MAX_KEYS_PER_WORD: usize = 4;
const MIN_WORD_COUNT: usize = 1024;

/// A bitmap over the range of the keys, or a Bloom filter with three bits of one word for each key.
#[derive(Debug)]
pub struct KeySet {
    words: Vec<u64>,
    /// The lowest key of a bitmap, whose last word is empty.
    bitmap_base: Option<i64>,
    _reservation: MemoryReservation,
}

impl KeySet {
    /// Returns the set of the keys of all `partitions`, whose memory it adds to `reservation`.
    pub fn build(
        partitions: &[impl AsRef<[i64]>],
        reservation: MemoryReservation,
    ) -> SqlResult<Self> {
        let partitions = partitions.iter().map(AsRef::as_ref);
        let bounds = partitions.clone().filter_map(find_extremes);
        let bounds = bounds.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
        let key_count = partitions.clone().map(<[_]>::len).sum();
        let mut set = Self::new(bounds.unwrap_or_default(), key_count, reservation)?;
        partitions.for_each(|keys| set.insert_keys(keys));
        Ok(set)
    }

    /// Returns an empty set for `key_count` keys between `base` and `highest`.
    pub fn new(
        (base, highest): (i64, i64),
        key_count: usize,
        reservation: MemoryReservation,
    ) -> SqlResult<Self> {
        let span = highest.abs_diff(base);
        let is_bitmap = span < SMALL_BIT_COUNT.max(MAX_BITMAP_BITS_PER_KEY * key_count as u64);
        let word_count = match is_bitmap {
            true => span as usize / 64 + 2,
            false => key_count.div_ceil(MAX_KEYS_PER_WORD).next_power_of_two().max(MIN_WORD_COUNT),
        };
        reservation.try_grow(8 * word_count).map_err(convert_error)?;
        Ok(Self {
            words: vec![0; word_count],
            bitmap_base: is_bitmap.then_some(base),
            _reservation: reservation,
        })
    }

    /// Adds `keys`, which must lie within the bounds of [`Self::new`].
    pub fn insert_keys(&mut self, keys: &[i64]) {
        let (words, bitmap_base) = (&mut self.words[..], self.bitmap_base);
        let word_count = words.len();
        let locate_bits = move |key| match bitmap_base {
            Some(base) => locate_bitmap_bit(key, base, word_count),
            None => locate_bloom_bits(key, word_count),
        };
        for keys in keys.chunks(BATCH_ROW_COUNT) {
            let indices = map_values(keys, move |key| locate_bits(key).0 as u32);
            scatter_values(words, &indices, keys, |word, key| word | locate_bits(key).1);
        }
    }

    /// Returns, for each of `keys`, whether it may be in the set.
    pub fn test_keys(&self, keys: &[i64]) -> BooleanBuffer {
        let words = &self.words[..];
        // SAFETY: both functions below return an index less than the word count, which is not 0.
        let has_bits =
            move |(index, mask): (usize, u64)| unsafe { words.get_unchecked(index) } & mask == mask;
        match self.bitmap_base {
            Some(base) => {
                pack_bits(keys, move |key| has_bits(locate_bitmap_bit(key, base, words.len())))
            }
            None => pack_bits(keys, move |key| has_bits(locate_bloom_bits(key, words.len()))),
        }
    }
}

#[inline(always)]
fn locate_bitmap_bit(key: i64, base: i64, word_count: usize) -> (usize, u64) {
    let offset = key.wrapping_sub(base) as u64;
    ((offset / 64).min(word_count as u64 - 1) as usize, 1 << (offset % 64))
}

#[inline(always)]
fn locate_bloom_bits(key: i64, word_count: usize) -> (usize, u64) {
    let hash = mix_fingerprint(key);
    let mask = 1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63);
    ((hash >> 18) as usize & (word_count - 1), mask)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::execution::memory_pool::{MemoryConsumer, UnboundedMemoryPool};
    use proptest::prelude::*;

    use super::*;

    fn build_set(keys: &[i64]) -> KeySet {
        let pool = Arc::new(UnboundedMemoryPool::default()) as _;
        KeySet::build(&Vec::from_iter(keys.chunks(7)), MemoryConsumer::new("").register(&pool))
            .unwrap()
    }

    #[test]
    fn most_other_keys_are_rejected() {
        for (step, max_false_count) in [(2, 0), (1 << 40, 160)] {
            let list_keys =
                |shift: i64| Vec::from_iter((-8000i64..8000).map(|index| index * step + shift));
            let false_count = build_set(&list_keys(0)).test_keys(&list_keys(-1)).count_set_bits();
            assert!(false_count <= max_false_count, "{false_count} at step {step}");
        }
    }

    proptest! {
        #[test]
        fn every_key_is_found(base: i64, offsets: Vec<i64>, shift in 0..64) {
            let keys = Vec::from_iter(offsets.iter().map(|offset| base.wrapping_add(offset >> shift)));
            prop_assert_eq!(build_set(&keys).test_keys(&keys).count_set_bits(), keys.len());
        }
    }
}
