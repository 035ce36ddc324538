//! The space of retired generations: which are purged early, and when their rows have left the files.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use rumordb_types::{TableId, VersionVector};

use crate::disk_space::is_space_ample;
use crate::replica::Table;
use crate::state::State;
use crate::storage::Storage;

/// The memory of the recycle bin is limited to the capacity of the caches, divided by this.
const MEMORY_DIVISOR: u64 = 4;
/// An estimate of the memory of an open segment without its rows.
const SEGMENT_MEMORY_BYTE_COUNT: u64 = 4 << 10;

impl Storage {
    /// Returns the oldest generations of the recycle bin, until the disk has ample space beside the others.
    /// Until those fit their share of memory, it adds the ones that stay in memory before the ones in files.
    pub fn list_excess_generations(&self) -> Vec<TableId> {
        self.evict_derived_files();
        let (mut space, state) = (self.files.measure_space(), self.state.load());
        let (mut sizes, mut kept_size) = (BTreeMap::<_, (u64, u64)>::new(), 0);
        for (_, table) in state.list_tables() {
            let id = table.schema.id;
            let byte_counts = table.segments.iter().map(|segment| segment.get_byte_count());
            if !state.has_purged_rows(table) {
                kept_size += byte_counts.clone().sum::<u64>();
            }
            if let Some(retired) = state.catalog.find_retired_generation(id) {
                let (disk, memory) = sizes.entry((retired.cut.timestamp, id)).or_default();
                for byte_count in byte_counts {
                    let is_embedded = !self.files.needs_file(byte_count);
                    *disk += byte_count;
                    *memory += SEGMENT_MEMORY_BYTE_COUNT + u64::from(is_embedded) * byte_count;
                }
            }
        }
        let mut disk_size: u64 = sizes.values().map(|(disk, _)| disk).sum();
        if let Some(space) = space.as_mut().filter(|space| !is_space_ample(**space, disk_size)) {
            // The logs, the inputs of merges and the purged rows are about to be removed.
            space.free_byte_count += self.files.measure_files().saturating_sub(kept_size);
        }
        let mut ids = Vec::new();
        while space.is_some_and(|space| !is_space_ample(space, disk_size))
            && let Some(((_, id), (disk, _))) = sizes.pop_first()
        {
            disk_size -= disk;
            space.iter_mut().for_each(|space| space.free_byte_count += disk);
            ids.push(id);
        }
        let mut memory_size: u64 = sizes.values().map(|(_, memory)| memory).sum();
        // The sort is stable, so the oldest go first among those with a similar ratio.
        let compute_ratio = |(disk, memory): (u64, u64)| (disk / memory.max(1)).max(1).ilog2();
        for ((_, id), (_, memory)) in
            sizes.into_iter().sorted_by_key(|&(_, size)| compute_ratio(size))
        {
            if memory_size <= self.options.cache_byte_count as u64 / MEMORY_DIVISOR {
                break;
            }
            memory_size -= memory;
            ids.push(id);
        }
        ids
    }

    /// Returns whether a replica stores rows of the swept `generation` that `cut` holds and its sweeps lack.
    pub fn has_unswept_rows(&self, generation: TableId, cut: &VersionVector) -> bool {
        let state = self.state.load();
        let Some(swept) = state.catalog.find_drop(generation) else { return false };
        let tables = state.replicas.values().filter_map(|replica| replica.tables.get(&generation));
        let segments = tables.flat_map(|table| &table.segments);
        segments.filter(|segment| segment.has_operations()).any(|segment| {
            let summary = segment.commits.get_summary();
            !summary.is_covered_by(swept) && summary.is_covered_by(cut)
        })
    }

    /// Lets maintenance discard removed generations without the usual delay. Returns whether the rows have left all
    /// segments that are purged or swept, or that a removal before the erasures in `commits` has discarded without
    /// the recycle bin. The files then go with the checkpoint that an erasure waits for.
    pub(crate) fn expedite_discards(&self, commits: &VersionVector) -> bool {
        let state = self.state.load();
        let has_awaited_rows = state.replicas.values().any(|replica| {
            let erased_catalog = LazyCell::new(|| {
                replica.build_catalog(&replica.erasures.join_dependencies(commits))
            });
            replica.tables.iter().any(|(&id, table)| {
                state.has_removed_rows(table)
                    && (state.catalog.is_purged_or_swept(id)
                        || erased_catalog.find_drop(id).is_some_and(|seen| !seen.is_empty()))
            })
        });
        let was_awaited = self.is_discard_awaited.swap(has_awaited_rows, Ordering::Relaxed);
        if was_awaited && !has_awaited_rows {
            let mut writer = self.writer.lock();
            writer.erasure_file_number = self.files.allocate_number();
            writer.merge_count += 1;
        }
        !has_awaited_rows
    }
}

impl State {
    fn has_purged_rows(&self, table: &Table) -> bool {
        self.catalog.is_purged_or_swept(table.schema.id) && self.has_removed_rows(table)
    }

    fn has_removed_rows(&self, table: &Table) -> bool {
        self.catalog.find_drop(table.schema.id).is_some_and(|seen| {
            table.segments.iter().any(|segment| {
                !segment.has_operations() || segment.commits.get_summary().intersects(seen)
            })
        })
    }
}
