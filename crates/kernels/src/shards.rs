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
const SHARD_COUNT: usize = DIVIDED_SHARD_COUNT + 1;
/// The entry count from which the ranges of a dictionary have similar numbers of groups.
const MIN_DIVIDED_ENTRY_COUNT: usize = 1 << 10;
/// Hashing a group costs about as much as this many bytes of a window.
const WINDOW_BYTES_PER_HASHED_GROUP: u128 = 48;
const MAX_SLOT_COUNT: u128 = 1 << 21;
/// A larger shard probably has a frequent key, and is merged in a table of only its distinct keys.
const MAX_CACHED_GROUP_COUNT: usize = 1 << 17;
/// The hashes of this many groups fit in the first-level cache.
const HASHED_ROW_COUNT: usize = 2048;

/// Groups in the order of their shards. One buffer serves all shards, and is freed with the last.
#[derive(Debug)]
pub(crate) struct ShardRun {
    groups: Groups,
    /// The first group of each shard, and then the group count.
    starts: [usize; SHARD_COUNT + 1],
    /// The shards before this one have been taken.
    next_shard: usize,
}

impl ShardRun {
    /// Orders `groups` by shard.
    pub(crate) fn divide_groups(groups: Groups) -> Self {
        let shards = compute_shards(&groups);
        let mut starts = [groups.group_count; SHARD_COUNT + 1];
        if shards.is_sorted() {
            for (shard, start) in starts.iter_mut().enumerate() {
                *start = shards.partition_point(|&other| usize::from(other) < shard);
            }
            return Self { groups, starts, next_shard: 0 };
        }
        let (indices, ends) = sort_by_shard(&shards);
        starts[0] = 0;
        starts[1..SHARD_COUNT].copy_from_slice(&ends);
        let groups =
            groups.map_vectors(indices.len(), |values| values.take_stored_values(&indices));
        Self { groups, starts, next_shard: 0 }
    }

    /// Puts all of `groups` into the last shard.
    pub(crate) fn from_few_groups(groups: Groups) -> Self {
        let mut starts = [0; SHARD_COUNT + 1];
        starts[SHARD_COUNT] = groups.group_count;
        Self { groups, starts, next_shard: DIVIDED_SHARD_COUNT }
    }

    fn count_groups(&self, shard: usize) -> usize {
        if shard < self.next_shard { 0 } else { self.starts[shard + 1] - self.starts[shard] }
    }

    fn read_shard(&self, shard: usize) -> Option<Groups> {
        let (start, count) = (self.starts[shard], self.count_groups(shard));
        (count > 0)
            .then(|| self.groups.map_vectors(count, |values| values.slice_values(start, count)))
    }
}

/// Groups that wait in their shards to be merged.
#[derive(Debug, Default)]
pub(crate) struct ShardedGroups {
    runs: Vec<ShardRun>,
    byte_count: usize,
}

impl ShardedGroups {
    pub(crate) fn add_run(&mut self, run: ShardRun) {
        self.byte_count += size_of::<ShardRun>() + run.groups.get_byte_count();
        self.runs.push(run);
    }

    /// Removes and returns the groups of one shard, or `None` if all are empty.
    pub(crate) fn take_shard(&mut self) -> Option<Vec<Groups>> {
        let find_first_shard = |run: &ShardRun| {
            (run.next_shard..SHARD_COUNT).find(|&shard| run.count_groups(shard) > 0)
        };
        let shard = self.runs.iter().filter_map(find_first_shard).min()?;
        let batches = self.read_shard(shard);
        self.runs.retain_mut(|run| {
            run.next_shard = run.next_shard.max(shard + 1);
            let has_groups = run.starts[run.next_shard] < run.groups.group_count;
            if !has_groups {
                self.byte_count -= size_of::<ShardRun>() + run.groups.get_byte_count();
            }
            has_groups
        });
        Some(batches)
    }

    /// Returns the groups of the shard that has most.
    pub(crate) fn read_largest_shard(&self) -> Vec<Groups> {
        let count_groups =
            |&shard: &usize| self.runs.iter().map(|run| run.count_groups(shard)).sum::<usize>();
        self.read_shard((0..SHARD_COUNT).max_by_key(count_groups).unwrap_or(0))
    }

    pub(crate) fn count_groups(&self) -> usize {
        self.runs.iter().map(|run| run.groups.group_count - run.starts[run.next_shard]).sum()
    }

    /// Returns the size of the buffers, which is 0 only without a group.
    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn read_shard(&self, shard: usize) -> Vec<Groups> {
        self.runs.iter().filter_map(|run| run.read_shard(shard)).collect()
    }
}

/// Concatenates those of `batches` that have the same dictionaries.
pub(crate) fn concatenate_similar_groups(batches: Vec<Groups>) -> Vec<Groups> {
    classify_by_dictionaries(batches).into_iter().map(concatenate_groups).collect()
}

/// Merges the largest class of `batches` that have the same dictionaries, if a dense window covers
/// it. Removes that class from `batches`.
pub(crate) fn merge_dense_groups(
    functions: &[AggregateFunction],
    batches: &mut Vec<Groups>,
) -> SqlResult<Option<Groups>> {
    // A window needs the narrow range of codes that a shard has.
    let keys = batches.iter_mut().flat_map(|groups| &mut groups.keys);
    keys.filter(|key| key.dictionary.is_some()).for_each(|key| key.values.narrow_bounds());
    let classes = batches.iter().into_group_map_by(|groups| list_dictionaries(groups));
    let count_class =
        |class: &[&Groups]| class.iter().map(|groups| groups.group_count).sum::<usize>();
    let largest_class = classes.into_iter().max_by_key(|(_, class)| count_class(class));
    let Some((dictionaries, class)) = largest_class else { return Ok(None) };
    let ranges =
        class.iter().map(|groups| groups.keys.iter().map(KeyRange::from_key).collect_vec());
    let ranges = ranges.reduce(|all, more| merge_ranges(&all, &more)).unwrap_or_default();
    let measure_state = |values: &IntegerVector| match values.bounds.get_magnitude() {
        0..0x1_0000 => 4,
        0x1_0000..0x1_0000_0000_0000 => 8,
        _ => 16,
    };
    let slot_size = class[0].results.iter().map(measure_state).sum::<u128>().max(4);
    let max_size = WINDOW_BYTES_PER_HASHED_GROUP * count_class(&class) as u128;
    if count_slots(&ranges) > MAX_SLOT_COUNT.min(max_size / slot_size) {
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
fn concatenate_groups(mut batches: Vec<Groups>) -> Groups {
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
