//! A Bloom filter of a segment's key hashes, so that probes for absent keys read no index page.
//!
//! It is not stored: a segment builds it once the probes within its key range have cost about as
//! much as building it does. A key sets one bit in each word of one block. Blocks are in hash order,
//! so sorted probes read the filter sequentially.
//!
//! If the filters of a node exceed their memory, all give up the same number of words. Each word
//! rejects three of five absent keys, so the cost of a probe rises gradually.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::cache::Cacheable;

/// Each word has 2 bits for each key. With all words, about 0.13% of absent keys pass.
const KEYS_PER_BLOCK: usize = 16;
const MAX_WORD_COUNT: usize = MULTIPLIERS.len();
/// Odd multipliers, one for each word of a block, as in Parquet's split block Bloom filter.
const MULTIPLIERS: [u32; 8] = [
    0x47b6_137b,
    0x4497_4d91,
    0x8824_ad5b,
    0xa2b7_289d,
    0x7054_95c7,
    0x2df1_424b,
    0x9efc_4947,
    0x5c6b_fb31,
];

/// The memory for the filters of a node.
#[derive(Debug)]
pub struct FilterBudget {
    capacity_bytes: usize,
    /// The blocks of all filters of open segments, also of those that the cache has evicted.
    block_count: AtomicUsize,
}

/// The part of one segment in a [`FilterBudget`].
#[derive(Debug)]
pub struct FilterShare {
    budget: Arc<FilterBudget>,
    block_count: usize,
}

impl FilterBudget {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self { capacity_bytes, block_count: AtomicUsize::new(0) })
    }

    /// Counts a filter of `key_count` keys until the result is dropped.
    pub fn add_filter(self: &Arc<Self>, key_count: usize) -> FilterShare {
        let block_count = count_blocks(key_count);
        self.block_count.fetch_add(block_count, Ordering::Relaxed);
        FilterShare { budget: Arc::clone(self), block_count }
    }
}

impl FilterShare {
    /// Returns the number of words in a block with which all filters fit.
    pub fn choose_word_count(&self) -> usize {
        let block_count = self.budget.block_count.load(Ordering::Relaxed);
        (self.budget.capacity_bytes / size_of::<u32>() / block_count).clamp(1, MAX_WORD_COUNT)
    }
}

impl Drop for FilterShare {
    fn drop(&mut self) {
        self.budget.block_count.fetch_sub(self.block_count, Ordering::Relaxed);
    }
}

#[derive(Debug)]
pub struct KeyFilter {
    /// The words of one block after those of another.
    words: Vec<u32>,
    word_count: usize,
    block_count: usize,
    lowest_hash: u64,
    /// The number of blocks per unit of a hash's upper half, with 32 fractional bits.
    scale: u64,
}

impl KeyFilter {
    /// Returns an empty filter for `key_count` hashes, nearly all of which are in `hash_range`.
    pub fn new(key_count: usize, hash_range: RangeInclusive<u64>) -> Self {
        let block_count = count_blocks(key_count);
        let width = (hash_range.end().saturating_sub(*hash_range.start()) >> 32) + 1;
        Self {
            words: vec![0; block_count * MAX_WORD_COUNT],
            word_count: MAX_WORD_COUNT,
            block_count,
            lowest_hash: *hash_range.start(),
            scale: ((block_count as u64) << 32) / width,
        }
    }

    pub fn insert_hash(&mut self, hash: u64) {
        let block = self.find_block(hash);
        for (word, bit) in self.words[block].iter_mut().zip(compute_bits(hash)) {
            *word |= bit;
        }
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        let words = self.words[self.find_block(hash)].iter().zip(compute_bits(hash));
        words.fold(0, |missing_bits, (word, bit)| missing_bits | bit & !word) == 0
    }

    /// Returns a copy with `word_count` words in each block, if this filter has more.
    pub fn shrink_blocks(&self, word_count: usize) -> Option<Self> {
        (word_count < self.word_count).then(|| {
            let mut words = Vec::with_capacity(self.block_count * word_count);
            for block in self.words.chunks_exact(self.word_count) {
                words.extend_from_slice(&block[..word_count]);
            }
            Self { words, word_count, ..*self }
        })
    }

    /// Returns the indices of the words for `hash`.
    fn find_block(&self, hash: u64) -> Range<usize> {
        let offset = hash.saturating_sub(self.lowest_hash) >> 32;
        let index = ((offset.saturating_mul(self.scale) >> 32) as usize).min(self.block_count - 1);
        index * self.word_count..(index + 1) * self.word_count
    }
}

impl Cacheable for KeyFilter {
    fn get_byte_count(&self) -> usize {
        size_of_val(&*self.words)
    }
}

fn count_blocks(key_count: usize) -> usize {
    key_count.div_ceil(KEYS_PER_BLOCK).max(1)
}

fn compute_bits(hash: u64) -> [u32; MAX_WORD_COUNT] {
    // The hashes of one block are close to each other, so they are mixed again.
    let mixed = ((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
    MULTIPLIERS.map(|multiplier| 1 << (mixed.wrapping_mul(multiplier) >> 27))
}

#[cfg(test)]
mod tests {
    use rumordb_types::hash::hash_integer;

    use super::*;

    #[test]
    fn filter_of_one_partition_passes_all_its_keys_and_few_others() {
        let hash_range = 1 << 62..=1 << 63;
        let mut hashes = (0..).map(hash_integer).filter(|hash| hash_range.contains(hash));
        let present: Vec<_> = hashes.by_ref().take(20_000).chain([0, u64::MAX]).collect();
        let mut filter = KeyFilter::new(present.len(), hash_range.clone());
        present.iter().for_each(|&hash| filter.insert_hash(hash));
        assert!(present.iter().all(|&hash| filter.may_contain(hash)));
        assert!(hashes.take(100_000).filter(|&hash| filter.may_contain(hash)).count() < 300);
    }

    #[test]
    fn each_smaller_filter_passes_all_its_keys_and_gradually_more_others() {
        let mut filter = KeyFilter::new(20_000, 0..=u64::MAX);
        (0..20_000).for_each(|key| filter.insert_hash(hash_integer(key)));
        for (word_count, max_percentage) in [(6, 1), (4, 4), (2, 18), (1, 42)] {
            filter = filter.shrink_blocks(word_count).unwrap();
            let count_passing_keys = |keys: Range<i64>| {
                keys.filter(|&key| filter.may_contain(hash_integer(key))).count()
            };
            assert_eq!(count_passing_keys(0..20_000), 20_000);
            assert!(count_passing_keys(20_000..120_000) < 1000 * max_percentage);
            assert_eq!(filter.get_byte_count(), 5000 * word_count);
        }
    }

    #[test]
    fn filters_share_their_budget_until_they_are_dropped() {
        let budget = FilterBudget::new(40_000);
        let first = budget.add_filter(20_000);
        assert_eq!(first.choose_word_count(), 8);
        let second = budget.add_filter(30_000);
        assert_eq!(first.choose_word_count(), 3);
        drop(second);
        assert_eq!(first.choose_word_count(), 8);
    }
}
