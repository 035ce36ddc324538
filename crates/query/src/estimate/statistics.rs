//! Table estimates from the replicas of this node.
//!
//! A hash partition is a uniform sample of its table, so planning needs no message: the statistics
//! of the local partitions are scaled up. Storage keeps them current under writes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_replication::Replication;
use rumordb_segment::{ColumnStatistics, Segment};
use rumordb_storage::TableStatistics;
use rumordb_types::{ColumnId, Distribution, TableId, TableSchema};

use super::selectivity::convert_to_number;
use super::{ColumnEstimate, Estimate, TableEstimates};

/// The time for which the estimate of a large table is reused.
const CACHE_LIFETIME: Duration = Duration::from_secs(1);
/// A table with fewer rows can change its size many times over within [`CACHE_LIFETIME`].
const MIN_CACHED_ROW_COUNT: f64 = 2e4;
/// Merging the statistics of a partition with this many rows takes milliseconds. The estimate of its table
/// is reused for [`MAX_CACHE_LIFETIME`], unless the rows in its segments change by a hundredth.
const MIN_STABLE_ROW_COUNT: usize = 4 << 20;
const MAX_CHANGE_DIVISOR: usize = 100;
const MAX_CACHE_LIFETIME: Duration = Duration::from_secs(300);
const MAX_SAMPLED_PARTITION_COUNT: usize = 3;

/// Estimates tables, and keeps recent estimates.
pub(crate) struct StatisticsCache {
    replication: Arc<Replication>,
    entries: Mutex<HashMap<TableId, Entry>>,
}

#[derive(Clone)]
struct Entry {
    estimate: Arc<Estimate>,
    column_ids: Arc<[ColumnId]>,
    creation_time: Instant,
    /// The rows in the segments of one partition at that time.
    stored_row_count: usize,
}

impl Entry {
    /// `count_stored_rows` returns the present value of [`Self::stored_row_count`].
    fn is_current(&self, count_stored_rows: impl FnOnce() -> usize) -> bool {
        let max_change = self.stored_row_count / MAX_CHANGE_DIVISOR;
        self.creation_time.elapsed() < CACHE_LIFETIME
            || self.stored_row_count >= MIN_STABLE_ROW_COUNT
                && count_stored_rows().abs_diff(self.stored_row_count) <= max_change
    }
}

impl StatisticsCache {
    pub fn new(replication: Arc<Replication>) -> Self {
        Self { replication, entries: Mutex::default() }
    }

    fn read_estimate(&self, table: &TableSchema) -> Estimate {
        let network = self.replication.get_network();
        let layout = network.get_layout();
        let is_replicated = table.distribution == Distribution::Replicated;
        let storage = self.replication.get_storage();
        let samples: Vec<_> = (layout.list_node_partitions(network.get_node_id()))
            .filter_map(|partition| storage.get_statistics(partition.id, table).ok())
            .take(if is_replicated { 1 } else { MAX_SAMPLED_PARTITION_COUNT })
            .collect();
        scale_samples(table, &samples, if is_replicated { 1 } else { layout.partitions.len() })
    }
}

impl TableEstimates for StatisticsCache {
    fn sample_segments(&self, table: &TableSchema) -> Vec<Arc<Segment>> {
        let (network, storage) = (self.replication.get_network(), self.replication.get_storage());
        let layout = network.get_layout();
        let mut partitions = layout.list_node_partitions(network.get_node_id());
        let segments =
            partitions.find_map(|local| storage.list_scanned_segments(local.id, table).ok());
        segments.unwrap_or_default()
    }

    fn estimate_table(&self, table: &TableSchema) -> Arc<Estimate> {
        let count_stored_rows =
            || self.sample_segments(table).iter().map(|segment| segment.get_row_count()).sum();
        let entry = {
            let mut entries = self.entries.lock();
            entries.retain(|_, entry| entry.creation_time.elapsed() < MAX_CACHE_LIFETIME);
            entries.get(&table.id).cloned()
        };
        if let Some(entry) = entry
            && entry.column_ids.iter().eq(table.columns.iter().map(|column| &column.id))
            && entry.is_current(count_stored_rows)
        {
            return entry.estimate;
        }
        let (stored_row_count, creation_time) = (count_stored_rows(), Instant::now());
        let estimate = Arc::new(self.read_estimate(table));
        if estimate.row_count >= MIN_CACHED_ROW_COUNT {
            let column_ids = table.columns.iter().map(|column| column.id).collect();
            let entry =
                Entry { estimate: estimate.clone(), column_ids, creation_time, stored_row_count };
            self.entries.lock().insert(table.id, entry);
        }
        estimate
    }
}

/// Estimates `table` from `samples`, the statistics of some of its `partition_count` partitions.
fn scale_samples(
    table: &TableSchema,
    samples: &[TableStatistics],
    partition_count: usize,
) -> Estimate {
    let scale = partition_count as f64 / samples.len().max(1) as f64;
    let row_count = samples.iter().map(|sample| sample.row_count as f64).sum::<f64>() * scale;
    let estimate_column = |index: usize| {
        let mut merged = ColumnStatistics::default();
        let mut partition_distinct_count = 1;
        for column in samples.iter().filter_map(|sample| sample.columns.get(index)) {
            partition_distinct_count =
                column.estimate_distinct_count().max(partition_distinct_count);
            merged.merge_statistics(column);
        }
        let sample_row_count = merged.row_count.max(1) as f64;
        let data_type = table.columns[index].column_type.to_arrow();
        let range = merged.bounds.as_ref().and_then(|(lowest, highest)| {
            convert_to_number(lowest, &data_type).zip(convert_to_number(highest, &data_type))
        });
        let sample_distinct_count = merged.estimate_distinct_count() as f64;
        let distinct_count = match &table.distribution {
            _ if table.primary_key == [index] => row_count,
            Distribution::Hash(key) if *key == [index] => sample_distinct_count * scale,
            _ => {
                let value_count = merged.row_count.saturating_sub(merged.null_count) as f64;
                extrapolate_distinct_count(sample_distinct_count, value_count, scale)
            }
        };
        let range_size =
            range.filter(|_| data_type.is_integer()).map(|(low, high)| high - low + 1.0);
        let heavy_hitters = (merged.heavy_hitters.iter().filter(|entry| entry.row_count > 1))
            .map(|entry| (entry.hash, entry.row_count as f64 / sample_row_count));
        ColumnEstimate {
            distinct_count: distinct_count.min(range_size.unwrap_or(f64::INFINITY)),
            partition_distinct_count: partition_distinct_count as f64,
            null_fraction: (merged.null_count as f64 / sample_row_count).min(0.999),
            value_bytes: (merged.byte_count as f64 / sample_row_count).max(1.0),
            range,
            heavy_hitters: heavy_hitters.collect(),
            source_table: Some((table.id, row_count)),
            is_unknown: false,
        }
    };
    let columns = (0..table.columns.len()).map(estimate_column).collect();
    Estimate { row_count, columns }.set_row_count(row_count)
}

/// Returns the number of equally frequent values in `sample_size * scale` rows for which a sample
/// of `sample_size` rows is expected to hold `sample_distinct_count`.
fn extrapolate_distinct_count(sample_distinct_count: f64, sample_size: f64, scale: f64) -> f64 {
    let row_count = sample_size * scale;
    // The sketch errs by about 1%, and near uniqueness the solution is very sensitive to that.
    if sample_distinct_count > 0.97 * sample_size {
        return row_count;
    }
    let (mut low, mut high) = (sample_distinct_count, row_count);
    for _ in 0..20 {
        let middle = (low * high).sqrt();
        let expected_count = middle * (1.0 - (1.0 - 1.0 / scale).powf(row_count / middle));
        *if expected_count < sample_distinct_count { &mut low } else { &mut high } = middle;
    }
    high
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_estimate_is_reused_only_for_a_large_table_that_has_hardly_changed() {
        let is_current = |stored_row_count, present_row_count| {
            let estimate = Arc::new(Estimate { row_count: 1.0, columns: Vec::new() });
            let creation_time = Instant::now() - 2 * CACHE_LIFETIME;
            let entry = Entry { estimate, column_ids: [].into(), creation_time, stored_row_count };
            entry.is_current(|| present_row_count)
        };
        assert!(is_current(100_000_000, 100_500_000));
        assert!(!is_current(100_000_000, 102_000_000) && !is_current(100_000_000, 98_000_000));
        assert!(!is_current(100_000, 100_000));
    }

    #[test]
    fn distinct_count_of_uniform_column_is_recovered_from_a_sample() {
        for (distinct_count, scale) in [(50.0, 100.0), (1e6, 10.0), (2.5e7, 4.0), (1e8, 100.0)] {
            let row_count: f64 = 1e8;
            let miss_probability = (1.0_f64 - 1.0 / scale).powf(row_count / distinct_count);
            let sample_distinct_count = distinct_count * (1.0 - miss_probability);
            let actual =
                extrapolate_distinct_count(sample_distinct_count, row_count / scale, scale);
            assert!((actual / distinct_count - 1.0).abs() < 0.01, "{actual} for {distinct_count}");
        }
    }
}
