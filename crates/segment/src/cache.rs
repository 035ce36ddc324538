//! The bounded cache of decoded index pages, dictionaries and the pages of scanned columns.

use std::any::{Any, TypeId};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use rumordb_types::{ColumnId, ReclaimableCache, SqlError, SqlResult};

use crate::key_filter::FilterBudget;

/// An entry larger than its shard is not cached, so the shards are few.
const SHARD_COUNT: usize = 4;
/// The share of the capacity that the pages of columns have, as a divisor.
const COLUMN_SHARE_DIVISOR: usize = 3;
/// The share of the capacity that key filters have together, as a divisor. They take it from the indexes.
const FILTER_SHARE_DIVISOR: usize = 2;
/// A full cache admits one of this many missed groups of column pages. A scan that is larger than the
/// cache then finds most of it unchanged the next time, and copies few pages in vain.
const MISSES_PER_ADMISSION: usize = 17;
/// The pages of columns count as full if less than this part of their capacity is free, as a divisor.
const MIN_FREE_SHARE_DIVISOR: u64 = 8;
const ESTIMATED_ENTRY_COUNT: usize = 1024;
const ENTRY_OVERHEAD_BYTES: usize = 128;

type Entries = Cache<(u64, CacheKey), CacheEntry, ByteWeighter>;

/// Decoded index pages, dictionaries and pages of columns, shared by the segments of a node.
pub struct PageCache {
    indexes: Entries,
    /// Separate from `indexes`, so that a large scan evicts nothing that a write needs.
    column_pages: Entries,
    /// Separate too, because the index pages that one batch of keys reads would evict them all.
    key_filters: Entries,
    capacity_bytes: usize,
    /// The argument of [`ReclaimableCache::set_size_limit`].
    size_limit: Mutex<usize>,
    has_read_failure: AtomicBool,
    /// The number of groups of column pages that were missed while the cache was full.
    miss_count: AtomicUsize,
    has_scan_miss: AtomicBool,
    pub(crate) filter_budget: Arc<FilterBudget>,
}

/// What an entry holds, within one segment.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum CacheKey {
    KeyFilter,
    KeyIntervals,
    KeyIndex,
    KeyIndexPage { page_index: usize },
    Dictionary { column_index: usize },
    IndexDirectory { column_index: usize },
    PageGroup { column_index: usize, group_index: usize },
    Index { column: ColumnId, kind: TypeId },
}

/// A value that can be cached.
pub trait Cacheable: Any + Send + Sync {
    /// Returns the size of the value on the heap.
    fn get_byte_count(&self) -> usize;
}

type CacheEntry = Arc<dyn Cacheable>;

impl PageCache {
    /// Returns an empty cache that holds at most `capacity_bytes`.
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        let build_entries = |capacity_bytes: usize, shard_count| {
            let options = OptionsBuilder::new()
                .shards(shard_count)
                .estimated_items_capacity(ESTIMATED_ENTRY_COUNT)
                .weight_capacity(capacity_bytes as u64)
                .build()
                .expect("all required options are set");
            let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
            Cache::with_options(options, ByteWeighter, hasher, lifecycle)
        };
        let column_bytes = capacity_bytes / COLUMN_SHARE_DIVISOR;
        let filter_bytes = capacity_bytes / FILTER_SHARE_DIVISOR;
        Arc::new(Self {
            indexes: build_entries(capacity_bytes - column_bytes, SHARD_COUNT),
            column_pages: build_entries(column_bytes, SHARD_COUNT),
            key_filters: build_entries(filter_bytes, 1),
            capacity_bytes,
            size_limit: Mutex::new(usize::MAX),
            has_read_failure: AtomicBool::new(false),
            miss_count: AtomicUsize::new(0),
            has_scan_miss: AtomicBool::new(false),
            filter_budget: FilterBudget::new(filter_bytes / 16 * 15),
        })
    }

    fn get_entries(&self, key: CacheKey) -> &Entries {
        match key {
            CacheKey::PageGroup { .. } => &self.column_pages,
            CacheKey::KeyFilter => &self.key_filters,
            _ => &self.indexes,
        }
    }

    /// Divides the memory below `size_limit`. The pages of columns are evicted first, because they are
    /// the cheapest to read again, and the key filters last.
    fn divide_capacity(&self, size_limit: usize) {
        let filter_limit = size_limit.min(self.capacity_bytes / FILTER_SHARE_DIVISOR);
        self.key_filters.set_capacity(filter_limit as u64);
        let filter_bytes = self.key_filters.weight() as usize;
        let size_limit = size_limit.saturating_sub(filter_bytes);
        let column_bytes = self.capacity_bytes / COLUMN_SHARE_DIVISOR;
        let unused_bytes = size_limit.saturating_sub(self.indexes.weight() as usize);
        let column_limit = column_bytes.min(unused_bytes);
        let index_bytes = (self.capacity_bytes - column_bytes).saturating_sub(filter_bytes);
        self.column_pages.set_capacity(column_limit as u64);
        self.indexes.set_capacity(index_bytes.min(size_limit - column_limit) as u64);
    }

    fn record_change(&self, key: CacheKey) {
        if key == CacheKey::KeyFilter {
            let size_limit = self.size_limit.lock();
            self.divide_capacity(*size_limit);
        }
    }

    /// Returns whether a page of a segment that uses this cache has been unreadable or had a wrong
    /// checksum since the previous call.
    pub fn take_read_failure(&self) -> bool {
        self.has_read_failure.swap(false, Ordering::Relaxed)
    }

    pub(crate) fn record_read_failure(&self) {
        self.has_read_failure.store(true, Ordering::Relaxed);
    }

    /// Returns the total size of the entries.
    pub fn get_byte_count(&self) -> u64 {
        self.indexes.weight() + self.column_pages.weight() + self.key_filters.weight()
    }

    /// Unlike [`Self::find_entry`], this does not count as a use.
    pub(crate) fn has_entry(&self, segment_id: u64, key: CacheKey) -> bool {
        self.get_entries(key).contains_key(&(segment_id, key))
    }

    pub(crate) fn find_entry<T: Cacheable>(
        &self,
        segment_id: u64,
        key: CacheKey,
    ) -> Option<Arc<T>> {
        let entry: Arc<dyn Any + Send + Sync> = self.get_entries(key).get(&(segment_id, key))?;
        entry.downcast().ok()
    }

    /// Returns whether a scan has read column pages from a file since the previous call.
    pub fn take_scan_miss(&self) -> bool {
        self.has_scan_miss.swap(false, Ordering::Relaxed)
    }

    /// Records that a scan has missed a group of column pages, and returns whether that should enter.
    pub(crate) fn admit_column_pages(&self) -> bool {
        self.has_scan_miss.store(true, Ordering::Relaxed);
        let capacity = self.column_pages.capacity();
        self.column_pages.weight() < capacity - capacity / MIN_FREE_SHARE_DIVISOR
            || self.miss_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(MISSES_PER_ADMISSION)
    }

    /// Records that a read of a few values has missed, and returns whether their whole group or dictionary
    /// should enter. One of many misses does, so a rare read loads little in vain. It takes only free capacity.
    pub(crate) fn admit_sparse_read(&self, key: CacheKey, byte_count: usize) -> bool {
        let entries = self.get_entries(key);
        entries.weight() + byte_count as u64 <= entries.capacity() / 2
            && (self.miss_count.fetch_add(1, Ordering::Relaxed) + 1)
                .is_multiple_of(MISSES_PER_ADMISSION)
    }

    pub(crate) fn remove_entry(&self, segment_id: u64, key: CacheKey) {
        self.get_entries(key).remove(&(segment_id, key));
        self.record_change(key);
    }

    /// Returns the cached entry, or caches the result of `load`. Concurrent callers share one load.
    pub(crate) fn get_or_load<T: Cacheable>(
        &self,
        segment_id: u64,
        key: CacheKey,
        load: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<Arc<T>> {
        let load_entry = || load().map(|value| Arc::new(value) as CacheEntry);
        let entry: Arc<dyn Any + Send + Sync> =
            self.get_entries(key).get_or_insert_with(&(segment_id, key), load_entry)?;
        self.record_change(key);
        entry.downcast().map_err(|_| SqlError::internal("a page cache entry has the wrong type"))
    }
}

impl ReclaimableCache for PageCache {
    fn measure_size(&self) -> usize {
        self.get_byte_count() as usize
    }

    fn set_size_limit(&self, size_limit: usize) {
        let mut stored_limit = self.size_limit.lock();
        *stored_limit = size_limit;
        self.divide_capacity(size_limit);
    }
}

impl fmt::Debug for PageCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PageCache").field("byte_count", &self.get_byte_count()).finish()
    }
}

#[derive(Clone)]
struct ByteWeighter;

impl Weighter<(u64, CacheKey), CacheEntry> for ByteWeighter {
    fn weight(&self, _: &(u64, CacheKey), entry: &CacheEntry) -> u64 {
        (entry.get_byte_count() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 12 << 20;

    struct Entry(usize);

    impl Cacheable for Entry {
        fn get_byte_count(&self) -> usize {
            self.0
        }
    }

    #[test]
    fn index_pages_evict_no_key_filter_and_both_stay_within_the_capacity() {
        let cache = PageCache::new(CAPACITY);
        for segment_id in 0..5 {
            cache.get_or_load(segment_id, CacheKey::KeyFilter, || Ok(Entry(1 << 20))).unwrap();
        }
        for page_index in (0..4000).chain(0..4000) {
            let key = CacheKey::KeyIndexPage { page_index };
            cache.get_or_load(0, key, || Ok(Entry(6000))).unwrap();
        }
        assert!((0..5).all(|id| cache.find_entry::<Entry>(id, CacheKey::KeyFilter).is_some()));
        assert!(cache.measure_size() <= CAPACITY / 3 * 2);
        cache.set_size_limit(0);
        assert_eq!(cache.measure_size(), 0);
    }

    #[test]
    fn repeated_scan_of_three_times_the_capacity_admits_few_groups() {
        let cache = PageCache::new(CAPACITY);
        let scan_groups = || {
            let (mut hit_count, mut admitted_count) = (0, 0);
            for group_index in 0..1200 {
                let key = CacheKey::PageGroup { column_index: 0, group_index };
                if cache.find_entry::<Entry>(0, key).is_some() {
                    hit_count += 1;
                } else if cache.admit_column_pages() {
                    cache.get_or_load(0, key, || Ok(Entry(10_000))).unwrap();
                    admitted_count += 1;
                }
            }
            (hit_count, admitted_count)
        };
        scan_groups();
        let (hit_count, admitted_count) = scan_groups();
        assert!(
            hit_count > 250 && admitted_count < 100,
            "{hit_count} hits, {admitted_count} admitted"
        );
    }
}
