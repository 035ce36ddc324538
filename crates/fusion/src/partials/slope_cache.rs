//! The decoded slopes of the keys that have just changed.
//!
//! A node learns of a changed price before a cut holds it. It then reads that key's page of each slope table, so
//! no query waits for the disk, and the queries at the cuts around that change decode nothing.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::Executor;
use rumordb_types::SqlResult;
use tokio::sync::broadcast::error::RecvError;

use super::cache::ViewCache;
use super::slope_table::SlopeTable;
use crate::lookup::{ChangedKeys, subscribe_to_changed_keys};

/// By then the labels of all views have passed the change.
const RETENTION_PERIOD: Duration = Duration::from_secs(4);
/// Slopes are read ahead for the views that have served a query within this time.
const QUERY_PERIOD: Duration = Duration::from_secs(120);
/// The share of the capacity of the views that the slopes may take, as a divisor.
const CAPACITY_DIVISOR: usize = 16;
/// So many missing keys usually follow a restart, when the kernel has not cached their pages.
const MIN_PREFETCHED_KEY_COUNT: usize = 128;
const ESTIMATED_BYTES_PER_KEY: usize = 128;

#[derive(Default)]
pub(super) struct SlopeCache(Mutex<CacheState>);

#[derive(Default)]
struct CacheState {
    /// By the address of the table, and the hash of the key.
    keys: HashMap<(usize, u64), Arc<KeyEntries>>,
    byte_count: usize,
}

/// The entries of one key in one table.
struct KeyEntries {
    /// Keeps any other table from getting the address.
    _table: Weak<SlopeTable>,
    group_indices: Vec<u32>,
    /// Those of the first entry, then those of the second, and so on.
    slopes: Vec<i64>,
    read_time: Instant,
}

impl KeyEntries {
    fn get_byte_count(&self) -> usize {
        ESTIMATED_BYTES_PER_KEY
            + size_of_val(&self.group_indices[..])
            + size_of_val(&self.slopes[..])
    }
}

impl SlopeCache {
    /// Does what [`SlopeTable::visit_entries`] does, in any order.
    pub fn visit_entries(
        &self,
        table: &Arc<SlopeTable>,
        hashes: &[u64],
        mut visit: impl FnMut(usize, usize, &[i64]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let mut missing_indices = Vec::new();
        for (index, entries) in self.find_entries(table, hashes).into_iter().enumerate() {
            let Some(entries) = entries else {
                missing_indices.push(index);
                continue;
            };
            let result_count = entries.slopes.len().checked_div(entries.group_indices.len());
            let slopes = entries.slopes.chunks_exact(result_count.unwrap_or(1).max(1));
            for (&group_index, slopes) in entries.group_indices.iter().zip(slopes) {
                visit(index, group_index as usize, slopes)?;
            }
        }
        let missing_hashes = missing_indices.iter().map(|&index| hashes[index]);
        if missing_indices.len() >= MIN_PREFETCHED_KEY_COUNT {
            table.prefetch_pages(missing_hashes.clone());
        }
        table.visit_entries(missing_hashes, |index, group_index, slopes| {
            visit(missing_indices[index], group_index, slopes)
        })
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.lock().byte_count
    }

    /// Removes the old entries, and all if they exceed `capacity`.
    pub fn evict_entries(&self, capacity: usize) {
        let CacheState { keys, byte_count } = &mut *self.0.lock();
        let fits = *byte_count <= capacity;
        keys.retain(|_, entries| fits && entries.read_time.elapsed() < RETENTION_PERIOD);
        keys.shrink_to(2 * keys.len());
        *byte_count = keys.values().map(|entries| entries.get_byte_count()).sum();
    }

    fn find_entries(
        &self,
        table: &Arc<SlopeTable>,
        hashes: &[u64],
    ) -> Vec<Option<Arc<KeyEntries>>> {
        let (state, address) = (self.0.lock(), Arc::as_ptr(table).addr());
        hashes.iter().map(|&hash| state.keys.get(&(address, hash)).cloned()).collect()
    }

    /// Reads those of `hashes` that `table` covers, until the cache has `capacity` bytes.
    fn read_entries(
        &self,
        table: &Arc<SlopeTable>,
        hashes: &[u64],
        capacity: usize,
    ) -> SqlResult<()> {
        let cached = self.find_entries(table, hashes);
        for (&hash, _) in hashes.iter().zip(cached).filter(|(_, cached)| cached.is_none()) {
            if self.get_byte_count() >= capacity || !table.covers_key(hash) {
                continue;
            }
            let (mut group_indices, mut slopes) = (Vec::new(), Vec::new());
            table.visit_entries([hash], |_, group_index, entry_slopes| {
                group_indices.push(group_index as u32);
                slopes.extend_from_slice(entry_slopes);
                Ok(())
            })?;
            group_indices.shrink_to_fit();
            slopes.shrink_to_fit();
            let (_table, read_time) = (Arc::downgrade(table), Instant::now());
            let entries = KeyEntries { _table, group_indices, slopes, read_time };
            let mut state = self.0.lock();
            state.byte_count += entries.get_byte_count();
            state.keys.insert((Arc::as_ptr(table).addr(), hash), entries.into());
        }
        Ok(())
    }
}

/// Reads the slopes of each key that changes, until `executor` is dropped.
pub(super) async fn read_slopes_ahead(executor: Weak<Executor>) {
    let subscribe = |executor: Arc<Executor>| {
        (executor.get_node_state::<ViewCache>(), subscribe_to_changed_keys(&executor))
    };
    let Some((cache, mut receiver)) = executor.upgrade().map(subscribe) else { return };
    loop {
        let changed_keys = match receiver.recv().await {
            Ok(changed_keys) => changed_keys,
            Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        let (tables, cache) = (list_slope_tables(&cache, &changed_keys), Arc::clone(&cache));
        if !tables.is_empty() {
            let capacity = cache.get_capacity() / CAPACITY_DIVISOR;
            // A task that needs a damaged page reports the error.
            let read_tables = move || {
                let read_table =
                    |table| cache.slopes.read_entries(table, &changed_keys.hashes, capacity);
                tables.iter().try_for_each(read_table)
            };
            _ = tokio::task::spawn_blocking(read_tables).await;
        }
    }
}

/// Returns the tables of the recently used views whose sums are affine in the dimension of `changed_keys`.
fn list_slope_tables(cache: &ViewCache, changed_keys: &ChangedKeys) -> Vec<Arc<SlopeTable>> {
    let mut views = cache.list_views();
    views.retain(|view| {
        view.get_usage().hit_time.is_some_and(|time| time.elapsed() < QUERY_PERIOD)
            && (view.load_program().ok().and_then(|compiled| compiled.affine_output))
                .and_then(|output| view.specification.list_lookups().nth(output.dimension))
                .is_some_and(|lookup| lookup.dimension.table.id == changed_keys.table)
    });
    views.sort_by_cached_key(|view| std::cmp::Reverse(view.get_usage()));
    views.iter().flat_map(|view| view.list_slope_tables()).collect_vec()
}

#[cfg(test)]
mod tests {
    use super::super::slope_table::{PageStorage, SlopeEntries, SlopeWriter};
    use super::*;

    fn list_entries(cache: &SlopeCache, table: &Arc<SlopeTable>) -> Vec<(usize, usize, Vec<i64>)> {
        let mut entries = Vec::new();
        let add_entry = |index, group_index, slopes: &[i64]| {
            entries.push((index, group_index, slopes.to_vec()));
            Ok(())
        };
        cache.visit_entries(table, &[1, 2, 3, 4], add_entry).unwrap();
        entries.into_iter().sorted().collect()
    }

    #[test]
    fn cached_keys_have_the_entries_of_their_own_table() {
        let tables = [1, 7].map(|factor| {
            let storage = PageStorage { max_memory_size: usize::MAX, file: None };
            let mut writer = SlopeWriter::new(None, 2, 5, storage);
            let entries = SlopeEntries {
                entry_ends: vec![2, 4, 6],
                group_indices: vec![0, 1, 0, 3, 0, 4],
                slopes: (0..12).map(|slope| slope * factor).collect(),
            };
            writer.write_entries(&[1, 3, 4], &entries).unwrap();
            Arc::new(writer.finish_table().unwrap())
        });
        let cache = SlopeCache::default();
        let expected = tables.each_ref().map(|table| list_entries(&cache, table));
        assert_eq!(expected[0].len(), 6);
        cache.read_entries(&tables[0], &[2, 3], usize::MAX).unwrap();
        cache.read_entries(&tables[1], &[1, 3], cache.get_byte_count() + 1).unwrap();
        assert_eq!(cache.0.lock().keys.len(), 3);
        assert_eq!(tables.each_ref().map(|table| list_entries(&cache, table)), expected);
        cache.evict_entries(0);
        assert_eq!(cache.get_byte_count(), 0);
    }
}
