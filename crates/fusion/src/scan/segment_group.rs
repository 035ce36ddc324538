//! Consecutive segments of a partition, and the merged dictionaries of their columns.
//!
//! The dictionaries of a column share many entries. Their union is an index of the node's own data,
//! which the page cache keeps. With it, a key is looked up once per segment group instead of once per
//! segment, and the groups of different segments merge by position.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use arrow::buffer::{BooleanBuffer, Buffer};
use datafusion::execution::memory_pool::MemoryPool;
use itertools::Itertools;
use rumordb_kernels::KeyDictionary;
use rumordb_segment::{Cacheable, Dictionary, Segment, decode_hashes, sort_hashes};
use rumordb_storage::SnapshotPart;
use rumordb_types::layout::split_hash_space;
use rumordb_types::{ColumnId, SqlResult, TableSchema};

use crate::resources::get_memory_limit;

const MAX_SEGMENT_GROUP_ROW_COUNT: usize = 32_000_000;
/// The bytes of the node's memory limit per row of a segment group, which itself needs about 5.
const MEMORY_LIMIT_PER_SEGMENT_GROUP_ROW: usize = 128;
/// A segment is merged if its dictionary has at least this fraction of the largest one's entries,
/// as a divisor. Smaller segments are soon replaced by compaction.
const MIN_SIZE_DIVISOR: usize = 4;
/// A cached merge is used until it lacks this fraction of the entries, as a divisor.
const MAX_UNMERGED_DIVISOR: usize = 8;
/// The number of entries that are sorted together, within a core's cache.
const ENTRIES_PER_RANGE: usize = 24_000;

#[derive(Debug)]
pub(crate) struct SegmentGroup {
    /// Includes the segments that the filters exclude, so that no index depends on a query.
    pub segments: Vec<Arc<Segment>>,
    /// Empty if the query reads only one segment.
    dictionaries: HashMap<ColumnId, OnceLock<SqlResult<Option<Arc<MergedDictionary>>>>>,
}

#[derive(Debug)]
pub(crate) struct MergedDictionary {
    pub root: Arc<KeyDictionary>,
    /// The entries of `root` that each segment has, by segment id.
    pub members: HashMap<u64, BooleanBuffer>,
}

impl Cacheable for MergedDictionary {
    fn get_byte_count(&self) -> usize {
        self.root.get_byte_count() + self.root.get_entry_count() * self.members.len() / 8
    }
}

impl SegmentGroup {
    pub fn new(table: &TableSchema, segments: Vec<Arc<Segment>>, scanned_count: usize) -> Self {
        let columns = table.columns.iter().filter(|_| scanned_count > 1);
        Self {
            segments,
            dictionaries: columns.map(|column| (column.id, OnceLock::new())).collect(),
        }
    }

    /// Returns the merged dictionary of the integer `column`, unless it has under two dictionaries.
    pub fn load_dictionary(&self, column: ColumnId) -> SqlResult<Option<Arc<MergedDictionary>>> {
        let cell = self.dictionaries.get(&column);
        cell.map_or(Ok(None), |cell| cell.get_or_init(|| self.load_from_cache(column)).clone())
    }

    fn load_from_cache(&self, column: ColumnId) -> SqlResult<Option<Arc<MergedDictionary>>> {
        let mut sources = (self.segments.iter())
            .filter_map(|segment| {
                Some((segment.as_ref(), segment.get_column(column)?.get_dictionary()?))
            })
            .collect_vec();
        let count_entries = |(_, dictionary): &(_, &Dictionary)| dictionary.get_entry_count();
        let max_entry_count = sources.iter().map(count_entries).max().unwrap_or(0);
        sources.retain(|source| count_entries(source) >= max_entry_count / MIN_SIZE_DIVISOR);
        let [(first_segment, _), _, ..] = sources[..] else { return Ok(None) };
        let entry_count: usize = sources.iter().map(count_entries).sum();
        let is_current = |merged: &MergedDictionary| {
            let unmerged = sources
                .iter()
                .filter(|(segment, _)| !merged.members.contains_key(&segment.get_id()));
            Ok(unmerged.map(count_entries).sum::<usize>() <= entry_count / MAX_UNMERGED_DIVISOR)
        };
        first_segment
            .load_index(column, is_current, || merge_dictionaries(&sources, entry_count))
            .map(Some)
    }
}

/// Divides `parts` into segment groups whose size suits the limit of `pool`.
pub(crate) fn split_into_segment_groups(
    parts: Vec<SnapshotPart>,
    pool: &Arc<dyn MemoryPool>,
) -> Vec<Vec<SnapshotPart>> {
    let row_limit = MAX_SEGMENT_GROUP_ROW_COUNT
        .min(get_memory_limit(pool) / MEMORY_LIMIT_PER_SEGMENT_GROUP_ROW);
    let mut segment_groups: Vec<Vec<_>> = Vec::new();
    let mut segment_group_row_count = 0;
    for part in parts {
        let row_count = part.segment.get_row_count();
        segment_group_row_count += row_count;
        match segment_groups.last_mut() {
            Some(segment_group) if segment_group_row_count <= row_limit => segment_group.push(part),
            _ => {
                segment_group_row_count = row_count;
                segment_groups.push(vec![part]);
            }
        }
    }
    segment_groups
}

/// `entry_count` is the total of `sources`.
fn merge_dictionaries(
    sources: &[(&Segment, &Dictionary)],
    entry_count: usize,
) -> SqlResult<MergedDictionary> {
    let (mut merged_hashes, mut bitmaps) = (Vec::new(), vec![Vec::<u32>::new(); sources.len()]);
    for range in split_hash_space(1 + entry_count / ENTRIES_PER_RANGE) {
        let (mut hashes, mut source_indices) = (Vec::new(), Vec::new());
        for (index, (_, dictionary)) in sources.iter().enumerate() {
            let mut bytes = Vec::new();
            dictionary.encode_hash_slice(range.clone(), &mut bytes)?;
            decode_hashes(&bytes, &mut hashes)?;
            source_indices.resize(hashes.len(), index as u32);
        }
        let mut sorted = sort_hashes(&hashes);
        let (first_code, mut last_index) = (merged_hashes.len(), 0);
        bitmaps
            .iter_mut()
            .for_each(|words| words.resize((first_code + hashes.len()).div_ceil(32), 0));
        for (index, &unsorted_index) in sorted.row_indices.iter().enumerate() {
            last_index += usize::from(sorted.hashes[index] != sorted.hashes[last_index]);
            sorted.hashes[last_index] = sorted.hashes[index];
            let code = first_code + last_index;
            bitmaps[source_indices[unsorted_index as usize] as usize][code / 32] |=
                1 << (code % 32);
        }
        merged_hashes.extend(sorted.hashes.iter().take(last_index + 1));
    }
    merged_hashes.shrink_to_fit();
    let build_bitmap =
        |words: Vec<u32>| BooleanBuffer::new(Buffer::from_slice_ref(words), 0, merged_hashes.len());
    let segment_ids = sources.iter().map(|(segment, _)| segment.get_id());
    let members = segment_ids.zip(bitmaps.into_iter().map(build_bitmap)).collect();
    Ok(MergedDictionary { root: KeyDictionary::from_hashes(merged_hashes), members })
}
