//! The merge of more groups than a core's cache holds.
//!
//! Groups are divided into shards, each of which is merged on its own. If a key has a large
//! dictionary, a shard is a range of its codes, and can then be merged without hashing. The result
//! is still partial: equal groups in different dictionaries need not meet.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::SqlResult;

use crate::accumulator::AggregateFunction;
use crate::aggregator::{Groups, HashedGroups};
use crate::dictionary::GroupKey;
use crate::group_table::hash_rows;
use crate::loops::map_values;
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
/// The entries for this many groups fill a core's cache.
const MAX_RESERVED_GROUP_COUNT: usize = 60_000;
/// The number of groups that are best divided among the shards together.
pub const SPLIT_GROUP_COUNT: usize = 1 << 16;

/// Returns the groups of `batches`, each with the index of its shard.
pub fn split_into_shards(batches: Vec<Groups>) -> Vec<(usize, Groups)> {
    let mut pieces = Vec::new();
    for groups in classify_by_dictionaries(batches).into_iter().map(concatenate_groups) {
        match groups.group_count < MIN_DIVIDED_GROUP_COUNT {
            true => pieces.push((DIVIDED_SHARD_COUNT, groups)),
            false => pieces.extend(divide_groups(groups)),
        }
    }
    pieces
}

/// Iterates over the shards that have some of `groups`, each with those groups.
pub(crate) fn divide_groups(groups: Groups) -> impl Iterator<Item = (usize, Groups)> {
    let (groups, ends) = sort_by_shard(groups);
    let ranges = [0].into_iter().chain(ends).tuple_windows().enumerate();
    ranges.filter(|(_, (start, end))| start < end).map(move |(shard, (start, end))| {
        (
            shard,
            groups.map_vectors(end - start, |values| {
                values.slice_values(start, end - start).compact_values()
            }),
        )
    })
}

/// Merges the largest class of `batches` that have the same dictionaries, if a dense window covers
/// it. Removes that class from `batches`.
pub fn merge_dense_groups(
    functions: &[AggregateFunction],
    batches: &mut Vec<Groups>,
) -> SqlResult<Option<Groups>> {
    let mut classes = classify_by_dictionaries(batches.clone());
    classes.sort_by_key(|class| count_groups(class));
    let Some(class) = classes.pop() else { return Ok(None) };
    let ranges =
        class.iter().map(|groups| groups.keys.iter().map(KeyRange::from_key).collect_vec());
    let ranges = ranges.reduce(|all, more| merge_ranges(&all, &more)).unwrap_or_default();
    if count_slots(&ranges)
        > MAX_SLOT_COUNT.min(SLOTS_PER_HASHED_GROUP * count_groups(&class) as u128)
    {
        return Ok(None);
    }
    let functions = functions.iter().map(|function| function.get_merge_function()).collect_vec();
    let mut window = DenseWindow::new(ranges, &functions, 1);
    for groups in class {
        window.add_rows(groups.group_count, &groups.keys, &groups.results)?;
    }
    *batches = classes.concat();
    Ok(Some(window.read_groups()))
}

/// Merges `batches` in a hash table.
pub fn merge_sparse_groups(
    functions: &[AggregateFunction],
    batches: Vec<Groups>,
) -> SqlResult<Option<Groups>> {
    let mut table =
        HashedGroups::new(batches.first().map_or(0, |groups| groups.keys.len()), functions);
    table.table.reserve_entries(count_groups(&batches).min(MAX_RESERVED_GROUP_COUNT));
    batches.into_iter().try_for_each(|groups| table.add_groups(&groups))?;
    Ok(table.read_groups())
}

/// Returns the total number of groups of `batches`.
pub fn count_groups(batches: &[Groups]) -> usize {
    batches.iter().map(|groups| groups.group_count).sum()
}

fn classify_by_dictionaries(batches: Vec<Groups>) -> Vec<Vec<Groups>> {
    let list_dictionaries = |groups: &Groups| {
        groups.keys.iter().map(|key| key.dictionary.as_ref().map(Arc::as_ptr)).collect_vec()
    };
    batches.into_iter().into_group_map_by(list_dictionaries).into_values().collect()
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

/// Returns `groups` in the order of their shards, and where each shard ends.
fn sort_by_shard(groups: Groups) -> (Groups, [usize; DIVIDED_SHARD_COUNT]) {
    let shards = compute_shards(&groups);
    if shards.is_sorted() {
        let find_end = |shard| shards.partition_point(|&other| usize::from(other) <= shard);
        return (groups, std::array::from_fn(find_end));
    }
    let (mut positions, mut start) = ([0; DIVIDED_SHARD_COUNT], 0);
    shards.iter().for_each(|&shard| positions[usize::from(shard)] += 1);
    positions.iter_mut().for_each(|position| start += std::mem::replace(position, start));
    let mut indices = vec![0; shards.len()];
    for (index, &shard) in shards.iter().enumerate() {
        let position = &mut positions[usize::from(shard)];
        indices[*position] = index as u32;
        *position += 1;
    }
    (groups.map_vectors(indices.len(), |values| values.take_values(&indices)), positions)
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
    let columns =
        groups.keys.iter().map(|key| key.decode_values().replace_nulls(0_i64)).collect_vec();
    // A hash table uses the highest bits.
    map_values(&hash_rows(groups.group_count, &columns), |hash| {
        ((hash >> 32) as usize % DIVIDED_SHARD_COUNT) as u8
    })
}
