//! The views of a node, and the limit on their memory.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use datafusion::execution::memory_pool::MemoryPool;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::Executor;
use rumordb_types::{PartitionId, ReclaimableCache};

use super::definition::normalize_view;
use super::discards::{DiscardCounts, DiscardReason};
use super::search_cache::SearchCache;
use super::slope_cache::SlopeCache;
use super::view::{Purpose, View};
use crate::resources::get_memory_limit;
use crate::specification::ScanSpecification;

/// The capacity, as a divisor of the memory limit of the node's queries.
const MEMORY_LIMIT_DIVISOR: usize = 12;
/// The share of the capacity that one view may fill, as a divisor.
const VIEW_SHARE_DIVISOR: usize = 3;
pub(super) const MAX_VIEW_COUNT: usize = 512;
/// The time after which a view that serves no query is discarded.
pub(super) const RETENTION_PERIOD: Duration = Duration::from_secs(3600);
/// The same for a view that has never served one on this node, and that no task has opened.
const UNUSED_RETENTION_PERIOD: Duration = Duration::from_secs(900);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ViewCache {
    /// It is unset if the cache is disabled.
    max_capacity: OnceLock<usize>,
    /// The bytes by which [`ReclaimableCache::set_size_limit`] has lowered the capacity.
    reclaimed_size: AtomicUsize,
    views: Mutex<HashMap<ViewKey, Arc<View>>>,
    pub discard_counts: Arc<DiscardCounts>,
    pub slopes: SlopeCache,
    pub searches: SearchCache,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct ViewKey {
    /// It includes the columns that it reads, so a query never meets a view from before a change of those.
    specification: ScanSpecification,
    pub partition: PartitionId,
    /// The number of erasures in the cuts of its tasks. So no view outlives an erasure.
    pub erasure_count: usize,
}

impl ViewKey {
    pub fn new(view: &ScanSpecification, partition: PartitionId, erasure_count: usize) -> Self {
        Self { specification: normalize_view(view), partition, erasure_count }
    }

    /// Returns a hash that is valid within this process. Unlike the key, it holds no literal.
    pub fn compute_hash(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(self)
    }
}

impl ViewCache {
    pub fn enable_cache(&self, query_pool: &Arc<dyn MemoryPool>) {
        self.max_capacity.get_or_init(|| get_memory_limit(query_pool) / MEMORY_LIMIT_DIVISOR);
    }

    pub fn get_capacity(&self) -> usize {
        self.max_capacity.get().map_or(0, |capacity| capacity - self.reclaimed_size.load(Relaxed))
    }

    /// Returns whether `view` may get further partial aggregates. Those of a view that has served no
    /// query would be evicted first, so they need free capacity.
    pub fn has_room(&self, view: &View, purpose: Purpose) -> bool {
        let capacity = self.get_capacity();
        let is_standby = purpose == Purpose::Maintenance && !view.has_served_query();
        view.measure_size() < capacity.min(self.get_max_capacity() / VIEW_SHARE_DIVISOR)
            && !(is_standby && self.measure_size() > capacity / 4 * 3)
    }

    /// Returns the number of bytes that the slopes of `view` may take. They leave room for further views.
    /// A brief shortage of memory does not lower it, because omitted slopes are not built later.
    pub fn compute_slope_capacity(&self, view: &View) -> usize {
        let other_size = self.measure_size().saturating_sub(view.measure_size());
        let capacity = self.get_max_capacity();
        (capacity / VIEW_SHARE_DIVISOR / 2).min(capacity.saturating_sub(other_size) / 4)
    }

    fn get_max_capacity(&self) -> usize {
        self.max_capacity.get().copied().unwrap_or(0)
    }

    /// Returns the view of `specification`, and creates it on first use.
    pub fn open_view(
        &self,
        specification: &ScanSpecification,
        partition: PartitionId,
        erasure_count: usize,
    ) -> Arc<View> {
        let key = ViewKey::new(specification, partition, erasure_count);
        let interner_limit = self.get_max_capacity() / VIEW_SHARE_DIVISOR;
        let mut is_new = false;
        let create_view = || {
            is_new = true;
            Arc::new(View::new(
                specification.clone(),
                partition,
                erasure_count,
                interner_limit,
                Arc::clone(&self.discard_counts),
            ))
        };
        let view = Arc::clone(self.views.lock().entry(key).or_insert_with(create_view));
        view.record_opening();
        if is_new {
            self.evict_views();
        }
        view
    }

    pub fn list_views(&self) -> Vec<Arc<View>> {
        self.views.lock().values().cloned().collect()
    }

    /// Returns whether the maintenance is making steps for a view that has served a query on this node.
    pub fn has_serving_steps(&self) -> bool {
        self.views.lock().values().any(|view| view.has_running_steps() && view.has_served_query())
    }

    /// Returns each view with [`ViewKey::compute_hash`].
    pub fn list_keyed_views(&self) -> Vec<(u64, Weak<View>)> {
        self.views
            .lock()
            .iter()
            .map(|(key, view)| (key.compute_hash(), Arc::downgrade(view)))
            .collect()
    }

    /// Discards views until the rest fits: first those that have served no query, such as a standby's.
    pub fn evict_views(&self) {
        let (mut views, capacity) = (self.views.lock(), self.get_capacity());
        let mut size: usize = views.values().map(|view| view.measure_size()).sum();
        self.slopes.evict_entries(capacity.saturating_sub(size));
        self.searches.evict_rows(capacity.saturating_sub(size + self.slopes.get_byte_count()));
        if size <= capacity && views.len() <= MAX_VIEW_COUNT {
            return;
        }
        let entries = views.drain().sorted_by_cached_key(|(_, view)| view.get_usage());
        let mut view_count = entries.len();
        views.extend(entries.skip_while(|(_, view)| {
            let is_evicted = size > capacity || view_count > MAX_VIEW_COUNT;
            (size, view_count) = (size.saturating_sub(view.measure_size()), view_count - 1);
            if is_evicted {
                view.record_discard(DiscardReason::Evicted);
            }
            is_evicted
        }));
    }
}

impl ReclaimableCache for ViewCache {
    fn measure_size(&self) -> usize {
        let view_size: usize = self.views.lock().values().map(|view| view.measure_size()).sum();
        view_size + self.slopes.get_byte_count() + self.searches.get_byte_count()
    }

    fn set_size_limit(&self, size_limit: usize) {
        self.reclaimed_size.store(self.get_max_capacity().saturating_sub(size_limit), Relaxed);
        self.evict_views();
    }
}

/// Discards what is unused, erased or obsolete, until `executor` is dropped.
pub(super) async fn sweep_periodically(executor: Weak<Executor>) {
    loop {
        tokio::time::sleep(SWEEP_INTERVAL).await;
        let Some(executor) = executor.upgrade() else { return };
        let (cache, storage) =
            (executor.get_node_state::<ViewCache>(), executor.get_replication().get_storage());
        cache.views.lock().retain(|key, view| {
            let usage = view.get_usage();
            let is_used = usage.open_time.elapsed() < UNUSED_RETENTION_PERIOD
                || usage.hit_time.is_some_and(|time| time.elapsed() < RETENTION_PERIOD);
            let erasure_count = storage.count_erasures(key.partition, None);
            let reason = if erasure_count.ok() != Some(key.erasure_count) {
                DiscardReason::Erased
            } else if !is_used {
                DiscardReason::Unused
            } else if view.is_exhausted() {
                DiscardReason::Exhausted
            } else {
                return true;
            };
            view.record_discard(reason);
            false
        });
        let has_disk_space = storage.has_space_for_cache(0);
        cache.list_views().iter().for_each(|view| view.remove_obsolete_partials(has_disk_space));
        cache.evict_views();
    }
}
