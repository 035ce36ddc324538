//! The bounded cache of the decoded directories and pages of a node's commit indexes, and of what
//! readers derive from long histories.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use itertools::Itertools;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use roaring::RoaringBitmap;
use rumordb_types::CommitId;

use crate::commit_index::{Page, Run};
use crate::operation::{Key, measure_values};
use crate::summary::{PrefixId, SharedPrefix};

/// Only tables with expiries use this part, which is in addition to the capacity of the cache.
const PREFIX_CACHE_BYTE_COUNT: u64 = 8 << 20;

#[derive(Debug)]
pub(crate) struct CommitCache {
    /// By index.
    pub directories: Cache<u64, Arc<[Page]>, MemoryWeighter>,
    /// By index and first row.
    pub pages: Cache<(u64, u32), Arc<[Run]>, MemoryWeighter>,
    /// The rows of a key that has many in one segment, by segment id and key.
    pub key_rows: Cache<(u64, Key), Arc<RoaringBitmap>, MemoryWeighter>,
    /// The prefix summaries that readers have computed.
    pub prefixes: Cache<PrefixId, SharedPrefix, MemoryWeighter>,
    /// Held by the reader that performs a large replay.
    pub replay_lock: Mutex<()>,
    /// Whether a read of an index has failed since this was last cleared.
    pub has_read_failure: AtomicBool,
}

#[derive(Clone, Debug)]
pub(crate) struct MemoryWeighter;

impl CommitCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            directories: build_cache(capacity_bytes / 8 * 3),
            key_rows: build_cache(capacity_bytes / 8),
            pages: build_cache(capacity_bytes / 2),
            prefixes: build_cache(PREFIX_CACHE_BYTE_COUNT),
            replay_lock: Mutex::default(),
            has_read_failure: AtomicBool::new(false),
        }
    }
}

fn build_cache<K: Eq + Hash, V: Clone>(capacity_bytes: u64) -> Cache<K, V, MemoryWeighter>
where
    MemoryWeighter: Weighter<K, V>,
{
    // One shard, because an entry must fit in its shard and a directory can be large.
    let options = OptionsBuilder::new()
        .shards(1)
        .estimated_items_capacity(256)
        .weight_capacity(capacity_bytes)
        .build()
        .expect("all required options are set");
    Cache::with_options(options, MemoryWeighter, Default::default(), Default::default())
}

impl Weighter<u64, Arc<[Page]>> for MemoryWeighter {
    fn weight(&self, _: &u64, pages: &Arc<[Page]>) -> u64 {
        let sizes =
            pages.iter().map(|page| size_of::<Page>() + size_of_val(&*page.summary.sequences));
        sizes.sum::<usize>().max(1) as u64
    }
}

impl Weighter<(u64, u32), Arc<[Run]>> for MemoryWeighter {
    fn weight(&self, _: &(u64, u32), runs: &Arc<[Run]>) -> u64 {
        // The cache weighs an entry again when it removes it, so the weight must be constant.
        let vectors = runs.iter().map(|run| &run.first.commit.dependencies.other_origins);
        let vectors = vectors.dedup_by(|left, right| Arc::ptr_eq(left, right));
        let entry_counts =
            vectors.unique_by(|&vector| Arc::as_ptr(vector)).map(|vector| vector.iter().len());
        let assignment_sizes = runs.iter().map(|run| run.first.action.measure_assignments());
        let vector_size = entry_counts.sum::<usize>() * size_of::<CommitId>();
        (size_of_val(&**runs) + vector_size + assignment_sizes.sum::<usize>()).max(1) as u64
    }
}

impl Weighter<(u64, Key), Arc<RoaringBitmap>> for MemoryWeighter {
    fn weight(&self, (_, key): &(u64, Key), rows: &Arc<RoaringBitmap>) -> u64 {
        (measure_values(key) + 2 * rows.serialized_size()) as u64
    }
}

impl Weighter<PrefixId, SharedPrefix> for MemoryWeighter {
    fn weight(&self, (_, key): &PrefixId, SharedPrefix { prefix, cut }: &SharedPrefix) -> u64 {
        let cut_size = cut.iter().len() * size_of::<CommitId>();
        (measure_values(key) + prefix.estimate_size() + cut_size) as u64
    }
}

#[cfg(test)]
mod tests {
    use rumordb_filesystem::MemoryFileSystem;
    use rumordb_types::OriginId;

    use super::*;
    use crate::commit_index::{CommitIndex, CommitIndexWriter};
    use crate::files::FileStore;
    use crate::operation::{Action, CommitHeader, Provenance};

    #[test]
    fn dropped_index_leaves_nothing_in_the_cache() {
        let files = FileStore::new(Arc::new(MemoryFileSystem::default()), &Default::default());
        let (id, (timestamp, dependencies)) =
            (CommitId { origin: OriginId(1), sequence: 1 }, Default::default());
        let commit = CommitHeader { id, timestamp, dependencies };
        let mut writer = CommitIndexWriter::default();
        writer.append_rows(Provenance { commit, ordinal: 0, action: Action::Insert }, 1).unwrap();
        let index = CommitIndex::open(writer.finish_index().unwrap(), &files).unwrap();
        index.read_provenances(&[0]).unwrap();
        let count_entries =
            || (files.commit_cache.directories.len(), files.commit_cache.pages.len());
        assert_eq!(count_entries(), (1, 1));
        drop(index);
        assert_eq!(count_entries(), (0, 0));
    }
}
