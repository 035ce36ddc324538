//! The bounded cache of decoded index pages, dictionaries and the pages of scanned columns.

use std::any::{Any, TypeId};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use rumordb_types::{ColumnId, ReclaimableCache, SqlError, SqlResult};

/// An entry larger than its shard is not cached, so the shards are few.
const SHARD_COUNT: usize = 4;
/// The share of the capacity that the pages of columns have, as a divisor.
const COLUMN_SHARE_DIVISOR: usize = 3;
const ESTIMATED_ENTRY_COUNT: usize = 1024;
const ENTRY_OVERHEAD_BYTES: usize = 128;

type Entries = Cache<(u64, CacheKey), CacheEntry, ByteWeighter>;

/// Decoded index pages, dictionaries and pages of columns, shared by the segments of a node.
pub struct PageCache {
    indexes: Entries,
    /// Separate from `indexes`, so that a large scan evicts nothing that a write needs.
    column_pages: Entries,
    capacity_bytes: usize,
    has_read_failure: AtomicBool,
}

/// What an entry holds, within one segment.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum CacheKey {
    KeyFilter,
    KeyIndex,
    KeyIndexPage { page_index: usize },
    Dictionary { column_index: usize },
    PostingLists { column_index: usize },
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
        let build_entries = |capacity_bytes: usize| {
            let options = OptionsBuilder::new()
                .shards(SHARD_COUNT)
                .estimated_items_capacity(ESTIMATED_ENTRY_COUNT)
                .weight_capacity(capacity_bytes as u64)
                .build()
                .expect("all required options are set");
            let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
            Cache::with_options(options, ByteWeighter, hasher, lifecycle)
        };
        let column_bytes = capacity_bytes / COLUMN_SHARE_DIVISOR;
        Arc::new(Self {
            indexes: build_entries(capacity_bytes - column_bytes),
            column_pages: build_entries(column_bytes),
            capacity_bytes,
            has_read_failure: AtomicBool::new(false),
        })
    }

    fn get_entries(&self, key: CacheKey) -> &Entries {
        if matches!(key, CacheKey::PageGroup { .. }) { &self.column_pages } else { &self.indexes }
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
        self.indexes.weight() + self.column_pages.weight()
    }

    /// Returns whether the indexes, with a further one of `byte_count` bytes, would fill at most
    /// `max_eighths` eighths of their capacity.
    pub(crate) fn has_room_for_index(&self, byte_count: usize, max_eighths: u64) -> bool {
        let (byte_count, capacity) = (byte_count as u64, self.indexes.capacity());
        byte_count <= capacity / (2 * SHARD_COUNT as u64)
            && self.indexes.weight() + byte_count <= capacity / 8 * max_eighths
    }

    pub(crate) fn find_entry<T: Cacheable>(
        &self,
        segment_id: u64,
        key: CacheKey,
    ) -> Option<Arc<T>> {
        let entry: Arc<dyn Any + Send + Sync> = self.get_entries(key).get(&(segment_id, key))?;
        entry.downcast().ok()
    }

    pub(crate) fn remove_entry(&self, segment_id: u64, key: CacheKey) {
        self.get_entries(key).remove(&(segment_id, key));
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
        entry.downcast().map_err(|_| SqlError::internal("a page cache entry has the wrong type"))
    }
}

impl ReclaimableCache for PageCache {
    fn measure_size(&self) -> usize {
        self.get_byte_count() as usize
    }

    /// The pages of columns are evicted first, because they are the cheapest to read again.
    fn set_size_limit(&self, size_limit: usize) {
        let column_bytes = self.capacity_bytes / COLUMN_SHARE_DIVISOR;
        let unused_bytes = size_limit.saturating_sub(self.indexes.weight() as usize);
        let column_limit = column_bytes.min(unused_bytes);
        let index_limit = (self.capacity_bytes - column_bytes).min(size_limit - column_limit);
        self.column_pages.set_capacity(column_limit as u64);
        self.indexes.set_capacity(index_limit as u64);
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
