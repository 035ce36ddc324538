//! The merge of more groups than a core's cache holds.
//!
//! Groups are divided into shards, each of which is merged on its own. If a key has a large
//! dictionary, a shard is a range of its codes, and can then be merged without hashing. The result
//! is still partial: equal groups in different dictionaries need not meet.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::SqlResult;

use crate::accumulator::{Accumulators, AggregateFunction};
use crate::aggregator::{Groups, HashedGroups};
use crate::dictionary::{GroupKey, KeyDictionary};
use crate::group_table::hash_rows;
use crate::loops::map_values;
use crate::representatives::find_representatives;
use crate::selection::count_set_bits;
use crate::vector::IntegerVector;
use crate::window::{DenseWindow, KeyRange, count_slots, merge_ranges};

/// The number of shards that groups are divided into.
const DIVIDED_SHARD_COUNT: usize = 128;
/// The number of shards. The last one takes groups that are too few to divide.
pub const SHARD_COUNT: usize = DIVIDED_SHARD_COUNT + 1;
const MIN_DIVIDED_GROUP_COUNT: usize = 1 << 13;
/// The entry count from which the ranges of a dictionary have similar numbers of groups.
const MIN_DIVIDED_ENTRY_COUNT: usize = 1 << 10;
/// Hashing a group costs about as much as this many slots of a window.
const SLOTS_PER_HASHED_GROUP: u128 = 8;
const MAX_SLOT_COUNT: u128 = 1 << 21;
/// A larger shard probably has a frequent key, and is merged in a table of only its distinct keys.
const MAX_CACHED_GROUP_COUNT: usize = 1 << 17;
/// The hashes of this many groups fit in the first-level cache.
const HASHED_ROW_COUNT: usize = 2048;
/// The number of groups that are best divided among the shards together.
pub const SPLIT_GROUP_COUNT: usize = 1 << 16;

/// Groups that wait in their shards to be merged.
#[derive(Debug)]
pub struct ShardedGroups {
    shards: Vec<Vec<Groups>>,
    byte_count: usize,
}

impl Default for ShardedGroups {
    fn default() -> Self {
        Self { shards: vec![Vec::new(); SHARD_COUNT], byte_count: 0 }
    }
}

impl ShardedGroups {
    /// Adds a result of [`split_into_shards`].
    pub fn add_pieces(&mut self, pieces: Vec<(usize, Groups)>) {
        for (index, groups) in pieces {
            self.byte_count += groups.get_byte_count();
            self.shards[index].push(groups);
        }
    }

    /// Removes and returns the groups of one shard, or `None` if all are empty.
    pub fn take_shard(&mut self) -> Option<Vec<Groups>> {
        let batches = std::mem::take(self.shards.iter_mut().find(|batches| !batches.is_empty())?);
        self.byte_count -= batches.iter().map(Groups::get_byte_count).sum::<usize>();
        Some(batches)
    }

    /// Returns the groups of each shard.
    pub fn get_shards(&self) -> &[Vec<Groups>] {
        &self.shards
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}

/// Returns the groups of `batches`, each with the index of its shard.
pub fn split_into_shards(batches: Vec<Groups>) -> Vec<(usize, Groups)> {
    let mut pieces = Vec::new();
    for groups in concatenate_similar_groups(batches) {
        match groups.group_count < MIN_DIVIDED_GROUP_COUNT {
            true => pieces.push((DIVIDED_SHARD_COUNT, groups)),
            false => pieces.extend(divide_groups(groups)),
        }
    }
    pieces
}

/// Returns the shards that have some of `groups`, each with those groups.
pub(crate) fn divide_groups(groups: Groups) -> Vec<(usize, Groups)> {
    let (indices, ends) = sort_by_shard(&compute_shards(&groups));
    let ranges = [0].into_iter().chain(ends).tuple_windows().enumerate();
    let build_piece = |(shard, (start, end)): (usize, (usize, usize))| {
        let mut piece = groups
            .map_vectors(end - start, |values| values.take_stored_values(&indices[start..end]));
        // A dense window needs the narrow range of codes that a shard has.
        for key in piece.keys.iter_mut().filter(|key| key.dictionary.is_some()) {
            key.values.narrow_bounds();
        }
        (shard, piece)
    };
    ranges.filter(|(_, (start, end))| start < end).map(build_piece).collect()
}

/// Concatenates those of `batches` that have the same dictionaries.
pub fn concatenate_similar_groups(batches: Vec<Groups>) -> Vec<Groups> {
    classify_by_dictionaries(batches).into_iter().map(concatenate_groups).collect()
}

/// Merges the largest class of `batches` that have the same dictionaries, if a dense window covers
/// it. Removes that class from `batches`.
pub fn merge_dense_groups(
    functions: &[AggregateFunction],
    batches: &mut Vec<Groups>,
) -> SqlResult<Option<Groups>> {
    let classes = batches.iter().into_group_map_by(|groups| list_dictionaries(groups));
    let count_class =
        |class: &[&Groups]| class.iter().map(|groups| groups.group_count).sum::<usize>();
    let largest_class = classes.into_iter().max_by_key(|(_, class)| count_class(class));
    let Some((dictionaries, class)) = largest_class else { return Ok(None) };
    let ranges =
        class.iter().map(|groups| groups.keys.iter().map(KeyRange::from_key).collect_vec());
    let ranges = ranges.reduce(|all, more| merge_ranges(&all, &more)).unwrap_or_default();
    if count_slots(&ranges)
        > MAX_SLOT_COUNT.min(SLOTS_PER_HASHED_GROUP * count_class(&class) as u128)
    {
        return Ok(None);
    }
    let functions = functions.iter().map(|function| function.get_merge_function()).collect_vec();
    let mut window = DenseWindow::new(ranges, &functions, 1);
    for groups in class {
        window.add_rows(groups.group_count, &groups.keys, &groups.results)?;
    }
    batches.retain(|groups| list_dictionaries(groups) != dictionaries);
    Ok(Some(window.read_groups()))
}

/// Merges `batches` by hashing.
pub fn merge_sparse_groups(
    functions: &[AggregateFunction],
    batches: Vec<Groups>,
) -> SqlResult<Option<Groups>> {
    let Some(key_count) = batches.first().map(|groups| groups.keys.len()) else { return Ok(None) };
    if count_groups(&batches) > MAX_CACHED_GROUP_COUNT {
        let mut table = HashedGroups::new(key_count, functions);
        batches.into_iter().try_for_each(|groups| table.add_groups(&groups))?;
        return Ok(table.read_groups());
    }
    let mut classes = concatenate_similar_groups(batches);
    if classes.len() > 1 {
        let keys = classes.iter_mut().flat_map(|groups| &mut groups.keys);
        keys.for_each(|key| *key = key.decode_values().into());
    }
    let groups = concatenate_groups(classes);
    let slots = find_representatives(groups.group_count, groups.keys.iter().map(|key| &key.values));
    if slots.iter().zip(0..).fold(0, |bits, (slot, index)| bits | slot ^ index) == 0 {
        return Ok(Some(groups));
    }
    let mut accumulators =
        Accumulators::new(functions.iter().map(|function| function.get_merge_function()));
    accumulators.add_rows(groups.group_count, &slots, &groups.results)?;
    let is_used = accumulators.find_used_slots();
    let keys = groups.keys.iter().map(|key| key.replace_values(key.values.filter_values(&is_used)));
    let (group_count, results) = (count_set_bits(&is_used), accumulators.read_results(&is_used));
    Ok(Some(Groups { group_count, keys: keys.collect(), results }))
}

/// Returns the total number of groups of `batches`.
pub fn count_groups(batches: &[Groups]) -> usize {
    batches.iter().map(|groups| groups.group_count).sum()
}

fn classify_by_dictionaries(batches: Vec<Groups>) -> Vec<Vec<Groups>> {
    batches.into_iter().into_group_map_by(list_dictionaries).into_values().collect()
}

fn list_dictionaries(groups: &Groups) -> Vec<Option<*const KeyDictionary>> {
    groups.keys.iter().map(|key| key.dictionary.as_ref().map(Arc::as_ptr)).collect()
}

/// `batches` must have the same dictionaries, and must not be empty.
pub(crate) fn concatenate_groups(mut batches: Vec<Groups>) -> Groups {
    if batches.len() == 1 {
        return batches.remove(0);
    }
    let mut vectors = batches.iter().map(Groups::list_vectors).collect_vec();
    batches[0].map_vectors(count_groups(&batches), |_| {
        IntegerVector::build_table(
            &vectors.iter_mut().filter_map(Iterator::next).cloned().collect_vec(),
        )
    })
}

/// Returns the indices of `shards` in the order of their values, and where each shard ends.
fn sort_by_shard(shards: &[u8]) -> (Vec<u32>, [usize; DIVIDED_SHARD_COUNT]) {
    if shards.is_sorted() {
        let find_end = |shard| shards.partition_point(|&other| usize::from(other) <= shard);
        return ((0..shards.len() as u32).collect(), std::array::from_fn(find_end));
    }
    let (mut positions, mut start) = ([0; DIVIDED_SHARD_COUNT], 0);
    shards.iter().for_each(|&shard| positions[usize::from(shard) % DIVIDED_SHARD_COUNT] += 1);
    positions.iter_mut().for_each(|position| start += std::mem::replace(position, start));
    let mut indices = vec![0; shards.len()];
    for (index, &shard) in shards.iter().enumerate() {
        let position = &mut positions[usize::from(shard) % DIVIDED_SHARD_COUNT];
        indices[*position] = index as u32;
        *position += 1;
    }
    (indices, positions)
}

fn compute_shards(groups: &Groups) -> Vec<u8> {
    let count_entries = |key: &GroupKey| {
        key.dictionary.as_ref().map_or(0, |dictionary| dictionary.get_entry_count())
    };
    let key = groups.keys.iter().max_by_key(|key| count_entries(key));
    if let Some(key) = key.filter(|key| count_entries(key) >= MIN_DIVIDED_ENTRY_COUNT) {
        let scale = ((DIVIDED_SHARD_COUNT as u64) << 32) / (count_entries(key) as u64 + 1);
        return map_values(&key.values.to_indices(0, 0), move |code| {
            ((u64::from(code) * scale) >> 32) as u8
        });
    }
    let mut shards = Vec::with_capacity(groups.group_count);
    for start in (0..groups.group_count).step_by(HASHED_ROW_COUNT) {
        let row_count = HASHED_ROW_COUNT.min(groups.group_count - start);
        let read_key = |key: &GroupKey| {
            let key = key.replace_values(key.values.slice_values(start, row_count));
            key.decode_values().replace_nulls(0_i64)
        };
        let hashes = hash_rows(row_count, &groups.keys.iter().map(read_key).collect_vec());
        // A hash table uses the highest bits.
        shards.extend(map_values(&hashes, |hash| {
            ((hash >> 32) as usize % DIVIDED_SHARD_COUNT) as u8
        }));
    }
    shards
}
