//! Shrinks the caches of a node when its process nears the memory limit.
//!
//! The process keeps a *headroom* of free memory for as long as the caches can supply it. Each cache
//! gives up the same fraction of its size, and may grow again once more than the headroom is free.
//! If the caches cannot supply even the smaller *spill headroom*, the [`SpillableBuffers`] move to disk.

use std::fmt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_types::ReclaimableCache;

use super::ProcessMemory;
use super::buffers::SpillableBuffers;

/// The headroom, as a divisor of the memory limit of queries.
const HEADROOM_DIVISOR: usize = 4;
/// The free memory that whatever can be spilled leaves to unreserved allocations, as such a divisor.
const SPILL_HEADROOM_DIVISOR: usize = 5;
/// The total size that the caches keep for the key filters of writes, as such a divisor.
const MIN_CACHE_SIZE_DIVISOR: usize = 16;
/// A running query can still hold an evicted entry, so the headroom is restored only this often.
const SHRINK_INTERVAL: Duration = Duration::from_millis(50);

/// The caches of one node, and the process whose size limits them.
pub(crate) struct CacheGovernor {
    process: Option<Arc<dyn ProcessMemory>>,
    query_memory_limit: usize,
    caches: Mutex<Vec<Weak<dyn ReclaimableCache>>>,
    pub buffers: SpillableBuffers,
    /// When the caches were last shrunk, or `None` if they have no limit.
    shrink_time: Mutex<Option<Instant>>,
}

impl CacheGovernor {
    pub fn new(process: Option<Arc<dyn ProcessMemory>>, query_memory_limit: usize) -> Self {
        Self {
            process,
            query_memory_limit,
            caches: Mutex::default(),
            buffers: SpillableBuffers::default(),
            shrink_time: Mutex::default(),
        }
    }

    pub fn register_cache(&self, cache: Weak<dyn ReclaimableCache>) {
        self.caches.lock().push(cache);
    }

    /// Returns the bytes that the caches can still give up.
    pub fn measure_reclaimable_size(&self) -> usize {
        let total_size: usize = self.list_caches().iter().map(|cache| cache.measure_size()).sum();
        total_size.saturating_sub(self.query_memory_limit / MIN_CACHE_SIZE_DIVISOR)
    }

    /// Returns the bytes of the spill headroom.
    pub fn get_spill_headroom(&self) -> usize {
        self.query_memory_limit / SPILL_HEADROOM_DIVISOR
    }

    /// Shrinks the caches, and then spills buffers, so that `required_size` bytes and the headroom are
    /// free, as far as they can. Returns the bytes by which queries may then let the process grow.
    pub fn reclaim_memory(&self, required_size: usize) -> usize {
        let Some(process) = &self.process else { return usize::MAX };
        let free_size = self.reclaim_caches(process.as_ref(), required_size);
        let target_size = required_size.saturating_add(self.get_spill_headroom());
        if free_size >= target_size || !self.buffers.spill_buffers(target_size - free_size) {
            return free_size;
        }
        process.release_free_memory();
        process.measure_free_size()
    }

    fn reclaim_caches(&self, process: &dyn ProcessMemory, required_size: usize) -> usize {
        let (free_size, headroom) =
            (process.measure_free_size(), self.query_memory_limit / HEADROOM_DIVISOR);
        let target_size = required_size.saturating_add(headroom);
        let mut shrink_time = self.shrink_time.lock();
        let is_recent = shrink_time.is_some_and(|time| time.elapsed() < SHRINK_INTERVAL);
        if free_size >= target_size {
            if !is_recent && free_size >= headroom / 2 * 3 && shrink_time.take().is_some() {
                self.list_caches().iter().for_each(|cache| cache.set_size_limit(usize::MAX));
            }
            return free_size;
        }
        let reclaimable_size = self.measure_reclaimable_size();
        let is_urgent = free_size <= required_size;
        // A request that fails anyway must not empty the caches.
        if reclaimable_size == 0
            || free_size.saturating_add(reclaimable_size) < required_size
            || is_recent && !is_urgent
        {
            return free_size;
        }
        // Without free memory, the excess over the limit is unknown, and a query is about to be evicted.
        let missing_size = if free_size == 0 { usize::MAX } else { target_size - free_size };
        self.shrink_caches(reclaimable_size.min(missing_size));
        *shrink_time = Some(Instant::now());
        process.release_free_memory();
        process.measure_free_size()
    }

    fn shrink_caches(&self, evicted_size: usize) {
        let caches = self.list_caches();
        let sizes = caches.iter().map(|cache| cache.measure_size()).collect_vec();
        let total_size = sizes.iter().sum::<usize>().max(1);
        let kept_size = total_size.saturating_sub(evicted_size);
        // An empty cache may still take its share of the minimum size.
        let min_size = self.query_memory_limit / MIN_CACHE_SIZE_DIVISOR / caches.len().max(1);
        for (cache, size) in caches.iter().zip(sizes) {
            let share = size as u128 * kept_size as u128 / total_size as u128;
            cache.set_size_limit(min_size.max(share as usize));
        }
    }

    fn list_caches(&self) -> Vec<Arc<dyn ReclaimableCache>> {
        self.caches.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

impl fmt::Debug for CacheGovernor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CacheGovernor").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::admission::SpillableBuffer;

    /// A process of 2,000 bytes with one cache.
    #[derive(Debug)]
    struct FakeProcess {
        query_size: AtomicUsize,
        cache_size: AtomicUsize,
        cache_limit: AtomicUsize,
    }

    impl ProcessMemory for FakeProcess {
        fn measure_free_size(&self) -> usize {
            2000usize.saturating_sub(self.query_size.load(Relaxed) + self.measure_size())
        }
    }

    impl ReclaimableCache for FakeProcess {
        fn measure_size(&self) -> usize {
            self.cache_size.load(Relaxed)
        }

        fn set_size_limit(&self, size_limit: usize) {
            self.cache_size.fetch_min(size_limit, Relaxed);
            self.cache_limit.store(size_limit, Relaxed);
        }
    }

    /// The headroom is 400 bytes, and the minimum size of the cache 100.
    fn build_governor() -> (Arc<FakeProcess>, CacheGovernor) {
        let (query_size, cache_size, cache_limit) = (0.into(), 1000.into(), usize::MAX.into());
        let process = Arc::new(FakeProcess { query_size, cache_size, cache_limit });
        let governor = CacheGovernor::new(Some(process.clone()), 1600);
        governor.register_cache(Arc::<FakeProcess>::downgrade(&process));
        (process, governor)
    }

    #[test]
    fn cache_shrinks_to_keep_the_headroom_and_grows_again_afterwards() {
        let (process, governor) = build_governor();
        assert_eq!((governor.reclaim_memory(0), governor.measure_reclaimable_size()), (1000, 900));
        process.query_size.store(900, Relaxed);
        assert_eq!((governor.reclaim_memory(0), process.measure_size()), (400, 700));
        process.query_size.store(1900, Relaxed);
        assert_eq!((governor.reclaim_memory(0), process.measure_size()), (0, 100));
        process.query_size.store(0, Relaxed);
        std::thread::sleep(SHRINK_INTERVAL);
        governor.reclaim_memory(0);
        assert_eq!(process.cache_limit.load(Relaxed), usize::MAX);
    }

    impl SpillableBuffer for FakeProcess {
        fn spill_content(&self) -> usize {
            self.query_size.swap(0, Relaxed)
        }
    }

    #[test]
    fn buffers_spill_once_the_caches_cannot_supply_the_spill_headroom() {
        let (process, governor) = build_governor();
        governor.buffers.register_buffer(Arc::<FakeProcess>::downgrade(&process));
        process.query_size.store(1500, Relaxed);
        assert_eq!((governor.reclaim_memory(0), process.query_size.load(Relaxed)), (400, 1500));
        assert_eq!((governor.reclaim_memory(100), process.query_size.load(Relaxed)), (1900, 0));
    }

    #[test]
    fn only_a_request_that_can_succeed_evicts_entries() {
        let (process, governor) = build_governor();
        assert_eq!((governor.reclaim_memory(1901), process.measure_size()), (1000, 1000));
        assert_eq!((governor.reclaim_memory(1200), process.measure_size()), (1600, 400));
    }
}
