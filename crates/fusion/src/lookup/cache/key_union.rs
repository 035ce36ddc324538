//! The union of the keys that several segments have in one range of hashes.

use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use itertools::Itertools;
use rumordb_kernels::{build_bitmap, deduplicate_hashes, filter_values};

use super::block::{CachedColumn, EntryValues, SegmentBlock};

/// The number of keys that are deduplicated together, within a core's cache.
const KEYS_PER_STEP: usize = 8000;

pub(super) struct KeyUnion {
    /// For each segment, the index in the union of each of its keys. `None` for a single segment.
    segment_indices: Option<Vec<Vec<u32>>>,
    /// The values that existing blocks have supplied.
    pieces: Vec<EntryValues>,
    /// The index of each key among the entries of `pieces` followed by the unknown keys. It is empty
    /// if there are no pieces.
    entries: Vec<u32>,
}

impl KeyUnion {
    /// Unites the ascending `hash_lists`, and finds their keys in `sources`. Also returns the ascending
    /// hashes that no source has.
    pub fn unite_keys(
        hash_lists: &[ScalarBuffer<u64>],
        sources: &[SegmentBlock],
    ) -> (Self, Vec<u64>) {
        let (mut unknown_keys, segment_indices) = match hash_lists {
            [hashes] => (hashes.to_vec(), None),
            _ => {
                let (keys, indices) = merge_lists(hash_lists);
                (keys, Some(indices))
            }
        };
        let mut union = Self { segment_indices, pieces: Vec::new(), entries: Vec::new() };
        if !sources.is_empty() {
            unknown_keys = union.find_keys(unknown_keys, sources);
        }
        (union, unknown_keys)
    }

    /// Finds the ascending `keys` of the union in `sources`, and returns the others.
    fn find_keys(&mut self, mut keys: Vec<u64>, sources: &[SegmentBlock]) -> Vec<u64> {
        let (key_count, mut next_entry) = (keys.len(), 0..);
        let mut indices = (0..key_count as u32).collect_vec();
        for source in sources {
            // A source fails if compaction has removed its segment. The owners have its keys too.
            let (entries, found) = source.keys.find_entries(&keys).unwrap_or_default();
            if found.is_empty() {
                continue;
            }
            self.pieces.push(source.values.take_entries(&entries));
            self.entries.resize(key_count, 0);
            for (&position, entry) in found.iter().zip(&mut next_entry) {
                self.entries[indices[position as usize] as usize] = entry;
            }
            let is_unknown = !&build_bitmap(keys.len(), found);
            (keys, indices) =
                (filter_values(&keys, &is_unknown), filter_values(&indices, &is_unknown));
        }
        if !self.pieces.is_empty() {
            let entries = indices.iter().zip(next_entry);
            entries.for_each(|(&index, entry)| self.entries[index as usize] = entry);
        }
        keys
    }

    /// Calls `visit` with the index of each segment and the values of its keys. Those of the unknown keys are `entries` of `fetched`.
    pub fn distribute_values(
        mut self,
        fetched: &EntryValues,
        entries: Range<usize>,
        columns: &[Arc<CachedColumn>],
        visit: impl Fn(usize, &EntryValues),
    ) {
        self.pieces.push(fetched.slice_entries(entries));
        let mut values = EntryValues::concatenate_pieces(&self.pieces, columns);
        if !self.entries.is_empty() {
            values = values.take_entries(&self.entries);
        }
        let Some(lists) = self.segment_indices else { return visit(0, &values) };
        // The first values of a segment allocate its block, for which another task would have to wait.
        let first_index = rand::random_range(0..lists.len().max(1));
        for index in (first_index..lists.len()).chain(0..first_index) {
            visit(index, &values.take_entries(&lists[index]));
        }
    }
}

/// Returns the ascending union of the ascending `hash_lists`, and the index in it of each of their hashes.
fn merge_lists(hash_lists: &[ScalarBuffer<u64>]) -> (Vec<u64>, Vec<Vec<u32>>) {
    let mut remaining_lists = hash_lists.iter().map(|hashes| &hashes[..]).collect_vec();
    let mut index_lists =
        hash_lists.iter().map(|list| Vec::with_capacity(list.len())).collect_vec();
    let key_count: usize = hash_lists.iter().map(|hashes| hashes.len()).sum();
    let longest_list = remaining_lists.iter().copied().max_by_key(|hashes| hashes.len());
    let longest_list = longest_list.unwrap_or_default();
    let step_length = longest_list.len().div_ceil(1 + key_count / KEYS_PER_STEP).max(1);
    let last_hashes = longest_list.iter().copied().step_by(step_length).skip(1).chain([u64::MAX]);
    let (mut union, mut step_hashes) = (Vec::with_capacity(key_count), Vec::new());
    for last_hash in last_hashes {
        step_hashes.clear();
        let take_slice = |hashes: &mut &[u64]| {
            let (slice, rest) = hashes.split_at(count_lower_hashes(hashes, last_hash));
            step_hashes.extend_from_slice(slice);
            *hashes = rest;
            slice.len()
        };
        let lengths = remaining_lists.iter_mut().map(take_slice).collect_vec();
        let (distinct, indices) = deduplicate_hashes(&step_hashes);
        let (first_index, mut indices) = (union.len() as u32, &indices[..]);
        for (list, length) in index_lists.iter_mut().zip(lengths) {
            list.extend(indices[..length].iter().map(|index| first_index + index));
            indices = &indices[length..];
        }
        union.extend(distinct);
    }
    (union, index_lists)
}

/// Returns the number of the ascending `hashes` up to `last_hash`, which are few. The cache misses of a
/// binary search would wait for each other, and these load the lines that are copied next.
fn count_lower_hashes(hashes: &[u64], last_hash: u64) -> usize {
    const STRIDE: usize = 16;
    let chunks = hashes.as_chunks::<STRIDE>().0.iter();
    let start = STRIDE * chunks.take_while(|chunk| chunk[STRIDE - 1] <= last_hash).count();
    start + hashes[start..].iter().take(STRIDE).filter(|&&hash| hash <= last_hash).count()
}

#[cfg(test)]
mod tests {
    use rumordb_kernels::gather_values;
    use rumordb_types::hash::hash_integer;

    use super::*;

    #[test]
    fn union_of_many_steps_has_each_key_once() {
        let list_hashes = |(count, step): (i64, i64)| -> ScalarBuffer<u64> {
            (0..count).map(|key| hash_integer(key * step)).sorted().collect()
        };
        let lists = [(40_000, 2), (0, 1), (30_000, 3), (1, 1), (500, 7)].map(list_hashes);
        let (union, index_lists) = merge_lists(&lists);
        assert_eq!(union, lists.iter().flatten().copied().sorted().dedup().collect_vec());
        for (hashes, indices) in lists.iter().zip(index_lists) {
            assert_eq!(gather_values(&union, &indices, |hash| hash), hashes.to_vec());
        }
    }
}
