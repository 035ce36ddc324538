//! Decides which blocks a full cache admits, and which it evicts.
//!
//! Each block has a *frequency*: the number of scans of its segment, which halves every five minutes.
//! A block displaces only blocks with at most half of its frequency. So a repeated scan of more
//! segments than fit keeps the same blocks, where eviction by age would discard each just before its
//! next use. The blocks of the recent weeks, which dashboards scan more often, do displace older ones.

use std::time::{Duration, Instant};

const HALF_LIFE: Duration = Duration::from_secs(300);
const DISPLACEMENT_FACTOR: f64 = 2.0;
/// A block is *small* up to this part of the capacity, as a divisor. New segments have no frequency
/// yet, so small blocks are admitted without one, and are evicted last.
const SMALL_BLOCK_DIVISOR: usize = 256;
/// The part of the capacity that small blocks may take in that way, as a divisor.
const SMALL_SHARE_DIVISOR: usize = 8;
/// The part of the capacity for hashes that a stored dictionary has too, as a divisor.
const HASH_SHARE_DIVISOR: usize = 8;
/// Blocks that no query has needed leave this part of the capacity free, as a divisor.
const RESERVED_SHARE_DIVISOR: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Frequency {
    scan_count: f64,
    update_time: Instant,
}

/// What the choice of blocks knows of one.
#[derive(Clone, Copy)]
pub(super) struct BlockUsage {
    /// The bytes without `hash_size`.
    pub size: usize,
    /// The bytes of the hashes that the block can read from its segment instead.
    pub hash_size: usize,
    pub frequency: f64,
}

/// The room for new blocks.
pub(super) struct Budget {
    capacity: usize,
    free_size: usize,
    small_free_size: usize,
    /// The blocks that are not small, by descending frequency.
    displaceable_blocks: Vec<BlockUsage>,
}

/// The indices of the blocks that must release memory.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Evictions {
    pub dropped_hashes: Vec<usize>,
    pub dropped_blocks: Vec<usize>,
}

impl Frequency {
    pub fn new(now: Instant) -> Self {
        Self { scan_count: 0.0, update_time: now }
    }

    pub fn compute_value(self, now: Instant) -> f64 {
        let age = now.saturating_duration_since(self.update_time);
        self.scan_count * (-age.div_duration_f64(HALF_LIFE)).exp2()
    }

    pub fn record_scan(&mut self, now: Instant) {
        *self = Self { scan_count: self.compute_value(now) + 1.0, update_time: now };
    }
}

impl Budget {
    pub fn new(capacity: usize, mut blocks: Vec<BlockUsage>) -> Self {
        let size: usize = blocks.iter().map(|block| block.size).sum();
        blocks.retain(|block| !is_small_block(block.size, capacity));
        blocks.sort_by(|one, other| other.frequency.total_cmp(&one.frequency));
        let small_size = size - blocks.iter().map(|block| block.size).sum::<usize>();
        Self {
            capacity,
            free_size: (capacity - capacity / HASH_SHARE_DIVISOR).saturating_sub(size),
            small_free_size: (capacity / SMALL_SHARE_DIVISOR).saturating_sub(small_size),
            displaceable_blocks: blocks,
        }
    }

    /// Returns whether a block of `size` bytes may be built, and if so deducts it. `frequency` is `None`
    /// if no query has needed the block. It must omit the current scan, which has yet to count for others.
    pub fn admit_block(&mut self, size: usize, frequency: Option<f64>) -> bool {
        let is_admitted = if is_small_block(size, self.capacity) && size <= self.small_free_size {
            self.small_free_size -= size;
            true
        } else if let Some(frequency) = frequency {
            let is_colder =
                |block: &mut BlockUsage| block.frequency * DISPLACEMENT_FACTOR <= frequency;
            while size > self.free_size
                && let Some(block) = self.displaceable_blocks.pop_if(is_colder)
            {
                self.free_size += block.size;
            }
            size <= self.free_size
        } else {
            size + self.capacity / RESERVED_SHARE_DIVISOR <= self.free_size
        };
        if is_admitted {
            self.free_size = self.free_size.saturating_sub(size);
        }
        is_admitted
    }
}

/// Returns how `blocks` come within `capacity`. The largest drop their hashes first: compaction no
/// longer merges their segments, and only a merge needs the hashes of a segment that is gone.
pub(super) fn choose_evictions(capacity: usize, blocks: &[BlockUsage]) -> Evictions {
    let mut size: usize = blocks.iter().map(|block| block.size).sum();
    let mut hash_size: usize = blocks.iter().map(|block| block.hash_size).sum();
    let hash_capacity = (capacity / HASH_SHARE_DIVISOR).min(capacity.saturating_sub(size));
    let (mut evictions, mut indices) = (Evictions::default(), Vec::from_iter(0..blocks.len()));
    indices.sort_by_key(|&index| blocks[index].hash_size);
    for &index in indices.iter().rev() {
        if hash_size > hash_capacity {
            hash_size -= blocks[index].hash_size;
            evictions.dropped_hashes.push(index);
        }
    }
    indices.sort_by(|&one, &other| blocks[one].frequency.total_cmp(&blocks[other].frequency));
    indices.sort_by_key(|&index| is_small_block(blocks[index].size, capacity));
    for index in indices {
        if size > capacity {
            size -= blocks[index].size;
            evictions.dropped_blocks.push(index);
        }
    }
    evictions
}

/// Returns whether `blocks` take memory from the share of the hashes.
pub(super) fn exceeds_block_share(capacity: usize, blocks: &[BlockUsage]) -> bool {
    blocks.iter().map(|block| block.size).sum::<usize>() > capacity - capacity / HASH_SHARE_DIVISOR
}

/// Like [`choose_evictions`], if evicted blocks move to a file. That costs less than the loss of the
/// hashes of the small blocks, so those keep their share.
pub(super) fn choose_spills(capacity: usize, blocks: &[BlockUsage]) -> Evictions {
    let dropped_blocks =
        choose_evictions(capacity - capacity / HASH_SHARE_DIVISOR, blocks).dropped_blocks;
    let mut remaining = blocks.to_vec();
    for &index in &dropped_blocks {
        (remaining[index].size, remaining[index].hash_size) = (0, 0);
    }
    Evictions { dropped_blocks, ..choose_evictions(capacity, &remaining) }
}

fn is_small_block(size: usize, capacity: usize) -> bool {
    size <= capacity / SMALL_BLOCK_DIVISOR
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use super::*;

    const CAPACITY: usize = 8000;
    const BLOCK_SIZE: usize = 100;

    /// A cache of blocks of equal size, for 200 segments.
    struct Model {
        cached: BTreeSet<usize>,
        frequencies: Vec<Frequency>,
        now: Instant,
    }

    impl Model {
        fn new() -> Self {
            let now = Instant::now();
            Self { cached: BTreeSet::new(), frequencies: vec![Frequency::new(now); 200], now }
        }

        fn list_blocks(&self) -> Vec<BlockUsage> {
            let describe_block = |&segment: &usize| {
                let frequency = self.frequencies[segment].compute_value(self.now);
                BlockUsage { size: BLOCK_SIZE, hash_size: 0, frequency }
            };
            self.cached.iter().map(describe_block).collect()
        }

        /// Scans `segments` after `pause_seconds`, and returns the number of blocks that it has built.
        fn scan_segments(&mut self, segments: Range<usize>, pause_seconds: u64) -> usize {
            self.now += Duration::from_secs(pause_seconds);
            let mut built_count = 0;
            for segment in segments {
                let frequency = self.frequencies[segment].compute_value(self.now);
                if !self.cached.contains(&segment)
                    && Budget::new(CAPACITY, self.list_blocks())
                        .admit_block(BLOCK_SIZE, Some(frequency))
                {
                    self.cached.insert(segment);
                    built_count += 1;
                }
                self.frequencies[segment].record_scan(self.now);
                let segments = Vec::from_iter(self.cached.clone());
                for index in choose_evictions(CAPACITY, &self.list_blocks()).dropped_blocks {
                    self.cached.remove(&segments[index]);
                }
            }
            built_count
        }
    }

    #[test]
    fn repeated_scan_of_more_than_the_capacity_keeps_its_blocks() {
        let mut model = Model::new();
        let built_counts = [0, 1, 20, 900, 5].map(|pause| model.scan_segments(0..200, pause));
        assert_eq!(built_counts, [70, 0, 0, 0, 0]);
    }

    #[test]
    fn frequently_scanned_segments_displace_others() {
        let mut model = Model::new();
        model.scan_segments(0..200, 0);
        let built_counts = [1; 4].map(|pause| model.scan_segments(170..200, pause));
        assert_eq!((built_counts.iter().sum(), built_counts[3]), (30, 0));
        assert_eq!(model.cached.len() * BLOCK_SIZE, CAPACITY);
        assert_eq!(model.scan_segments(0..200, 1), 0);
    }

    #[test]
    fn full_cache_admits_the_small_block_of_a_new_segment_only() {
        let blocks = vec![BlockUsage { size: BLOCK_SIZE, hash_size: 0, frequency: 9.0 }; 80];
        let mut budget = Budget::new(CAPACITY, blocks);
        assert_eq!([20, BLOCK_SIZE].map(|size| budget.admit_block(size, None)), [true, false]);
    }

    #[test]
    fn hashes_are_dropped_before_any_block() {
        let blocks = [(20, 100, 0.0), (3000, 800, 2.0), (3000, 700, 1.0)]
            .map(|(size, hash_size, frequency)| BlockUsage { size, hash_size, frequency });
        let expected = Evictions { dropped_hashes: vec![1], dropped_blocks: vec![] };
        assert_eq!(choose_evictions(CAPACITY, &blocks), expected);
        let expected = Evictions { dropped_hashes: vec![1, 2, 0], dropped_blocks: vec![2] };
        assert_eq!(choose_evictions(6000, &blocks), expected);
        let expected = Evictions { dropped_hashes: vec![1], dropped_blocks: vec![2] };
        assert_eq!(choose_spills(6000, &blocks), expected);
    }
}
