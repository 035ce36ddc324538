//! The keys of a join's build side, which the scans of its probe side apply.

use arrow::buffer::ScalarBuffer;
use datafusion::execution::memory_pool::MemoryConsumer;
use parking_lot::Mutex;

use crate::TaskEnvironment;
use crate::key_filter::{KeySet, SharedKeySet};

/// Collects one key of all partitions of a build side.
pub struct KeySetBuilder {
    /// The index among the keys of the join.
    pub key_index: usize,
    partition_count: usize,
    partitions: Mutex<Vec<ScalarBuffer<i64>>>,
    output: SharedKeySet,
}

impl KeySetBuilder {
    pub fn new(key_index: usize, partition_count: usize, output: SharedKeySet) -> Self {
        Self { key_index, partition_count, partitions: Mutex::default(), output }
    }

    /// Adds the `keys` of one partition, and publishes the set after the last. The scans keep all rows
    /// until then, and forever if a partition spills or the set lacks memory.
    pub fn add_partition(&self, keys: ScalarBuffer<i64>, environment: &TaskEnvironment) {
        let mut partitions = self.partitions.lock();
        partitions.push(keys);
        if partitions.len() < self.partition_count {
            return;
        }
        let reservation = MemoryConsumer::new("hash join").register(environment.get_memory_pool());
        if let Ok(set) = KeySet::build(&std::mem::take(&mut *partitions), reservation) {
            self.output.get_or_init(|| set);
        }
    }
}
