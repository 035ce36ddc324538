//! Mergeable column statistics for the planner.
//!
//! The distinct count comes from the lowest values of a second hash (a k-minimum-values sketch):
//! it is exact below 1,024 and has a standard error of 3% above. Heavy hitters are exact for a
//! dictionary and sampled otherwise.

use arrow::buffer::NullBuffer;
use rumordb_types::Value;
use serde::{Deserialize, Serialize};

const SKETCH_SIZE: usize = 1024;
/// With 32, the tail of a Zipf distribution still unbalances a shuffle over 30 nodes by 15%.
const MAX_HEAVY_HITTER_COUNT: usize = 256;
/// A heavy hitter has at least one in this many of a segment's rows.
const HEAVY_HITTER_ROW_RATIO: u64 = 4096;
/// The same without a dictionary. Among millions of values, so rare a key can dominate a self-join.
const SAMPLED_HITTER_ROW_RATIO: u64 = 16_384;
/// A prime, so that it rarely aligns with a period of the data.
const SAMPLE_STRIDE: usize = 61;
const MIN_SAMPLE_OCCURRENCES: usize = 4;

/// A summary of the values of a column, in one segment or in several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnStatistics {
    /// The number of rows, NULLs included.
    pub row_count: u64,
    /// The number of NULLs.
    pub null_count: u64,
    /// The approximate total size of the values in Arrow arrays.
    pub byte_count: u64,
    /// A lower and an upper bound of the values. None if all are NULL or the bounds are unknown.
    pub bounds: Option<(Value, Value)>,
    /// The most frequent non-NULL values, most frequent first.
    pub heavy_hitters: Vec<HeavyHitter>,
    /// The lowest distinct sketch hashes, in ascending order.
    distinct_sketch: Vec<u32>,
}

/// A frequent value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeavyHitter {
    /// The `hash_value` of the value.
    pub hash: u64,
    /// The estimated number of rows that have it.
    pub row_count: u64,
}

impl ColumnStatistics {
    /// Adds the rows that `other` describes.
    pub fn merge_statistics(&mut self, other: &Self) {
        self.bounds = match (self.bounds.take(), other.bounds.clone()) {
            (Some(first), Some(second)) => Some((first.0.min(second.0), first.1.max(second.1))),
            (bounds, None) if other.null_count == other.row_count => bounds,
            (None, bounds) if self.null_count == self.row_count => bounds,
            _ => None,
        };
        self.row_count = self.row_count.saturating_add(other.row_count);
        self.null_count = self.null_count.saturating_add(other.null_count);
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
        if !other.heavy_hitters.is_empty() {
            self.heavy_hitters.extend(&other.heavy_hitters);
            self.compact_heavy_hitters();
        }
        let limit = self.get_sketch_limit();
        self.distinct_sketch
            .extend(other.distinct_sketch.iter().take_while(|&&hash| hash <= limit));
        self.compact_sketch();
    }

    /// Returns the approximate number of distinct non-NULL values.
    pub fn estimate_distinct_count(&self) -> u64 {
        if self.distinct_sketch.len() < SKETCH_SIZE {
            return self.distinct_sketch.len() as u64;
        }
        let estimate = ((SKETCH_SIZE as u64 - 1) << 32) / (u64::from(self.get_sketch_limit()) + 1);
        estimate.min(self.row_count.saturating_sub(self.null_count))
    }

    /// Returns the value above which a sketch hash cannot change the sketch.
    fn get_sketch_limit(&self) -> u32 {
        self.distinct_sketch.get(SKETCH_SIZE - 1).copied().unwrap_or(u32::MAX)
    }

    fn compact_sketch(&mut self) {
        // The stable sort merges the sorted prefix in linear time.
        self.distinct_sketch.sort();
        self.distinct_sketch.dedup();
        self.distinct_sketch.truncate(SKETCH_SIZE);
    }

    fn compact_heavy_hitters(&mut self) {
        self.heavy_hitters.sort_unstable_by_key(|hitter| hitter.hash);
        self.heavy_hitters.dedup_by(|duplicate, first| {
            let is_duplicate = duplicate.hash == first.hash;
            if is_duplicate {
                first.row_count = first.row_count.saturating_add(duplicate.row_count);
            }
            is_duplicate
        });
        self.heavy_hitters.sort_by_key(|hitter| std::cmp::Reverse(hitter.row_count));
        self.heavy_hitters.truncate(MAX_HEAVY_HITTER_COUNT);
    }
}

/// Collects the statistics of the non-NULL values of a column.
#[derive(Default)]
pub struct StatisticsBuilder {
    statistics: ColumnStatistics,
    sampled_hashes: Vec<u64>,
    row_count: usize,
}

impl StatisticsBuilder {
    /// Adds one row for each of `hashes` that is not NULL.
    pub fn add_rows(&mut self, hashes: &[u64], nulls: Option<&NullBuffer>) {
        if let Some(nulls) = nulls {
            let valid_hashes: Vec<u64> = nulls.valid_indices().map(|index| hashes[index]).collect();
            return self.add_rows(&valid_hashes, None);
        }
        self.update_sketch(hashes);
        let first_sample = self.row_count.next_multiple_of(SAMPLE_STRIDE) - self.row_count;
        self.sampled_hashes.extend(hashes.iter().skip(first_sample).step_by(SAMPLE_STRIDE));
        self.row_count += hashes.len();
    }

    /// Adds the rows of a dictionary with the entries `hashes`. Higher `codes` are NULL.
    pub fn add_codes(&mut self, hashes: &[u64], codes: &[u32]) {
        self.update_sketch(hashes);
        let mut row_counts = vec![0_u32; hashes.len() + 1];
        codes.iter().for_each(|&code| row_counts[(code as usize).min(hashes.len())] += 1);
        let min_row_count = (codes.len() as u64 / HEAVY_HITTER_ROW_RATIO).max(2);
        let entries = hashes.iter().zip(row_counts);
        let hitters = entries.map(|(&hash, count)| HeavyHitter { hash, row_count: count.into() });
        self.statistics
            .heavy_hitters
            .extend(hitters.filter(|hitter| hitter.row_count >= min_row_count));
    }

    /// Adds the size and the bounds of `value_count` non-NULL values.
    pub fn add_extent(
        &mut self,
        value_count: usize,
        byte_count: u64,
        bounds: Option<(Value, Value)>,
    ) {
        let row_count = value_count as u64;
        self.add_statistics(&ColumnStatistics {
            row_count,
            byte_count,
            bounds,
            ..Default::default()
        });
    }

    /// Adds the values of another column.
    pub fn add_statistics(&mut self, other: &ColumnStatistics) {
        self.statistics.merge_statistics(other);
    }

    pub fn finish_statistics(mut self, row_count: usize, null_count: usize) -> ColumnStatistics {
        self.sampled_hashes.sort_unstable();
        let runs = self.sampled_hashes.chunk_by(u64::eq);
        self.statistics.heavy_hitters.extend(
            runs.filter(|run| run.len() >= MIN_SAMPLE_OCCURRENCES)
                .map(|run| HeavyHitter {
                    hash: run[0],
                    row_count: (run.len() * SAMPLE_STRIDE) as u64,
                })
                .filter(|hitter| hitter.row_count * SAMPLED_HITTER_ROW_RATIO >= row_count as u64),
        );
        self.statistics.compact_heavy_hitters();
        self.statistics.heavy_hitters.shrink_to_fit();
        self.statistics.distinct_sketch.shrink_to_fit();
        let (row_count, null_count) = (row_count as u64, null_count as u64);
        ColumnStatistics { row_count, null_count, ..self.statistics }
    }

    fn update_sketch(&mut self, mut hashes: &[u64]) {
        while !hashes.is_empty() {
            let limit = self.statistics.get_sketch_limit();
            let sketch = &mut self.statistics.distinct_sketch;
            let old_length = sketch.len();
            let max_length = old_length + SKETCH_SIZE;
            // Skipping recently added hashes keeps a column with few values from filling the list.
            let mut recent_hashes = [u64::MAX; 256];
            while let Some(&hash) = hashes.split_off_first() {
                let hash = compute_sketch_hash(hash);
                if hash <= limit && recent_hashes[hash as usize % 256] != u64::from(hash) {
                    recent_hashes[hash as usize % 256] = hash.into();
                    sketch.push(hash);
                    if sketch.len() == max_length {
                        break;
                    }
                }
            }
            if sketch.len() > old_length {
                self.statistics.compact_sketch();
            }
        }
    }
}

/// Mixes `hash` again, because the key hashes of one partition are not uniform.
fn compute_sketch_hash(hash: u64) -> u32 {
    let mixed = (hash ^ hash >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    ((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as u32
}
