//! The operator of a grouped aggregate, for every phase from the scan to the final result.
//!
//! Each thread has an [`Aggregator`], which reduces its rows as far as a core's cache allows. It divides
//! the groups that remain among the shards of its [`SharedGroups`]. Any of the threads then merges and
//! emits whole shards. The phases differ only in their [`Merging`].

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use rumordb_types::SqlResult;

use crate::accumulator::AggregateFunction;
use crate::aggregator::{Groups, PartialAggregator};
use crate::dictionary::GroupKey;
use crate::shards::{
    ShardRun, ShardedGroups, concatenate_similar_groups, count_groups, merge_dense_groups,
    merge_sparse_groups,
};
use crate::vector::IntegerVector;

/// The most groups of one result of [`Aggregator::take_groups`].
const OUTPUT_GROUP_COUNT: usize = 8192;
/// The number of groups that are best divided among the shards together.
const RUN_GROUP_COUNT: usize = 1 << 16;
/// A combiner does not divide fewer groups than this.
const MIN_DIVIDED_GROUP_COUNT: usize = 1 << 13;
/// The group count from which dividing groups costs less than the cache misses of one table.
const MAX_FINAL_TABLE_GROUP_COUNT: usize = 120_000;
/// The number of hashed groups from which their reduction is judged.
const SAMPLE_GROUP_COUNT: usize = 1 << 17;
/// Hashing costs more than it saves in later stages if it leaves a larger share of the groups.
const MAX_REMAINING_PERCENTAGE: usize = 80;
/// The number of divided groups at which one shard is searched for repeated keys.
const UNIQUENESS_SAMPLE_GROUP_COUNT: usize = 1 << 18;
/// Keys count as unique if the sample has more than this many rows for each repetition.
const MIN_ROWS_PER_REPETITION: f64 = 200.0;

/// How far the groups of an aggregate are merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Merging {
    /// Only within a core's cache, because another phase follows in the same task.
    Cached,
    /// In shards too, as long as that removes enough groups to pay for itself.
    Adaptive,
    /// Until each group occurs once. The keys must have no dictionary, and only one thread may add rows.
    Complete,
}

/// The groups that the threads of one aggregate have in common.
#[derive(Debug)]
pub struct SharedGroups {
    key_count: usize,
    functions: Vec<AggregateFunction>,
    merging: Merging,
    state: Mutex<SharedState>,
}

#[derive(Debug, Default)]
struct SharedState {
    shards: ShardedGroups,
    /// `None` until the shards have held a sample.
    has_unique_keys: Option<bool>,
    /// The number of groups that were hashed, and how many remained of them.
    hashed_count: usize,
    remaining_count: usize,
    /// The group count of the shard that was taken last.
    previous_count: usize,
}

impl SharedGroups {
    /// Returns the empty state of an aggregate.
    pub fn new(key_count: usize, functions: Vec<AggregateFunction>, merging: Merging) -> Arc<Self> {
        Arc::new(Self { key_count, functions, merging, state: Mutex::default() })
    }

    /// Returns the size of the shards.
    pub fn get_byte_count(&self) -> usize {
        self.state.lock().shards.get_byte_count()
    }

    /// Returns whether merging further groups would gain nothing. `passed_fraction` is the number of
    /// groups that reach the shards for each row.
    fn has_unique_keys(&self, passed_fraction: f64) -> SqlResult<bool> {
        let mut state = self.state.lock();
        if state.has_unique_keys.is_none()
            && state.shards.count_groups() >= UNIQUENESS_SAMPLE_GROUP_COUNT
        {
            let sample = state.shards.read_largest_shard();
            let sample_count = count_groups(&sample);
            let merged_count =
                count_groups(merge_sparse_groups(&self.functions, sample.clone())?.as_slice());
            // The groups of one segment's codes are distinct, however often other segments repeat them.
            let has_codes =
                sample.iter().flat_map(|groups| &groups.keys).any(|key| key.dictionary.is_some());
            let distinct_fraction = merged_count as f64 / sample_count as f64
                * if has_codes { passed_fraction } else { 1.0 };
            state.has_unique_keys = Some((1.0 - distinct_fraction) * MIN_ROWS_PER_REPETITION < 1.0);
        }
        Ok(state.has_unique_keys == Some(true))
    }

    /// Removes the groups of one shard, and returns them merged. Returns `None` if all are empty.
    fn merge_next_shard(&self) -> SqlResult<Option<Vec<Groups>>> {
        let Some((mut batches, is_hashing_useful)) = self.state.lock().take_shard() else {
            return Ok(None);
        };
        let dense_groups = merge_dense_groups(&self.functions, &mut batches)?;
        if is_hashing_useful || self.merging == Merging::Complete {
            let hashed_count = count_groups(&batches);
            batches = Vec::from_iter(merge_sparse_groups(&self.functions, batches)?);
            let mut state = self.state.lock();
            state.hashed_count += hashed_count;
            state.remaining_count += count_groups(&batches);
        } else {
            batches = concatenate_similar_groups(batches);
        }
        batches.extend(dense_groups);
        Ok(Some(batches))
    }
}

impl SharedState {
    /// Also returns whether to hash its groups: if that has reduced those of earlier shards, or if the
    /// shard is so much larger than the previous one that it has a frequent key, such as NULL.
    fn take_shard(&mut self) -> Option<(Vec<Groups>, bool)> {
        let batches = self.shards.take_shard()?;
        let is_reducing =
            100 * self.remaining_count <= MAX_REMAINING_PERCENTAGE * self.hashed_count;
        let group_count = count_groups(&batches);
        let is_skewed = group_count > 2 * std::mem::replace(&mut self.previous_count, group_count);
        Some((batches, is_reducing || is_skewed || self.hashed_count < SAMPLE_GROUP_COUNT))
    }
}

/// One thread of an aggregate.
#[derive(Debug)]
pub struct Aggregator {
    shared: Arc<SharedGroups>,
    partial: PartialAggregator,
    /// The number of rows that `partial` has received, and of groups that have left it.
    row_count: usize,
    passed_count: usize,
    /// The groups that have left `partial`, and are not yet in the shards.
    undivided_groups: Vec<Groups>,
    output_groups: VecDeque<Groups>,
    bypasses_shards: bool,
    is_emitting: bool,
}

impl Aggregator {
    /// Returns a thread of `shared` whose dense window has at most `max_slot_count` slots.
    pub fn new(shared: Arc<SharedGroups>, max_slot_count: u32) -> Self {
        let SharedGroups { key_count, ref functions, merging, .. } = *shared;
        // The copies of a window's slots would change the order in which a few floats are added.
        let has_float_sum = functions.contains(&AggregateFunction::FloatSum);
        let max_slot_count = if has_float_sum { 0 } else { max_slot_count };
        let mut partial = PartialAggregator::new(key_count, functions.clone(), max_slot_count);
        if merging == Merging::Complete {
            partial.max_table_group_count = MAX_FINAL_TABLE_GROUP_COUNT;
        }
        Self {
            shared,
            partial,
            row_count: 0,
            passed_count: 0,
            undivided_groups: Vec::new(),
            output_groups: VecDeque::new(),
            bypasses_shards: merging == Merging::Cached,
            is_emitting: false,
        }
    }

    /// Returns the groups that this thread shares with others.
    pub fn get_shared_groups(&self) -> &SharedGroups {
        &self.shared
    }

    /// Announces that the only key consists of the ids of a [`crate::ValueInterner`] that has no other user.
    /// They index an array, so the groups need neither a second hash table nor shards.
    pub fn announce_dense_ids(&mut self) {
        self.partial.has_dense_ids = true;
    }

    /// See [`PartialAggregator::announce_rows`].
    pub fn announce_rows(&mut self, row_count: usize) {
        self.partial.announce_rows(row_count);
    }

    /// Adds `row_count` rows, at least one, with one argument per function.
    pub fn add_rows(
        &mut self,
        row_count: usize,
        keys: &[GroupKey],
        arguments: &[IntegerVector],
    ) -> SqlResult<()> {
        self.row_count += row_count;
        self.partial.add_rows(row_count, keys, arguments)?;
        self.collect_finished_groups();
        match count_groups(&self.undivided_groups) >= RUN_GROUP_COUNT {
            true => self.fill_shards(),
            false => Ok(()),
        }
    }

    /// Moves all groups of this thread to the shards or the output. Unless the merging is
    /// [`Merging::Complete`], further rows may follow.
    pub fn finish_input(&mut self) -> SqlResult<()> {
        self.partial.finish_groups()?;
        self.collect_finished_groups();
        if self.shared.merging != Merging::Complete || self.shared.get_byte_count() > 0 {
            return self.fill_shards();
        }
        let mut batches = std::mem::take(&mut self.undivided_groups);
        // The first groups that leave a partial aggregator are distinct.
        if batches.len() > 1 {
            batches = Vec::from_iter(merge_sparse_groups(&self.shared.functions, batches)?);
        }
        self.append_output(batches);
        Ok(())
    }

    /// Makes [`Self::take_groups`] empty the shards, together with any other thread that does so.
    pub fn emit_shards(&mut self) {
        self.is_emitting = true;
    }

    /// Removes and returns some groups that no further row updates.
    pub fn take_groups(&mut self) -> SqlResult<Option<Groups>> {
        while self.is_emitting && self.output_groups.is_empty() {
            let batches = self.shared.merge_next_shard()?;
            self.is_emitting = batches.is_some();
            self.append_output(batches.unwrap_or_default());
        }
        Ok(self.output_groups.pop_front())
    }

    /// Returns whether rows with sparse keys become output as they are.
    pub fn is_passing_rows(&self) -> bool {
        self.bypasses_shards && !self.partial.is_hashing_enabled()
    }

    /// Returns the size of the groups that only this thread has, without those that await output.
    pub fn get_byte_count(&self) -> usize {
        let undivided_sizes = self.undivided_groups.iter().map(Groups::get_byte_count);
        self.partial.get_byte_count() + undivided_sizes.sum::<usize>()
    }

    fn collect_finished_groups(&mut self) {
        let batches = self.partial.take_finished_groups();
        self.passed_count += count_groups(&batches);
        match self.bypasses_shards {
            true => self.append_output(batches),
            false => self.undivided_groups.extend(batches),
        }
    }

    fn fill_shards(&mut self) -> SqlResult<()> {
        let is_adaptive = self.shared.merging == Merging::Adaptive;
        for groups in concatenate_similar_groups(std::mem::take(&mut self.undivided_groups)) {
            let run = match is_adaptive && groups.group_count < MIN_DIVIDED_GROUP_COUNT {
                true => ShardRun::from_few_groups(groups),
                false => ShardRun::divide_groups(groups),
            };
            self.shared.state.lock().shards.add_run(run);
        }
        if is_adaptive {
            let passed_fraction = self.passed_count as f64 / self.row_count.max(1) as f64;
            self.bypasses_shards = self.shared.has_unique_keys(passed_fraction)?;
        }
        Ok(())
    }

    fn append_output(&mut self, batches: Vec<Groups>) {
        let pieces = batches.iter().flat_map(|groups| groups.split_groups(OUTPUT_GROUP_COUNT));
        self.output_groups.extend(pieces);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow::array::Int64Array;
    use itertools::Itertools;
    use rumordb_segment::VECTOR_SIZE;

    use super::*;

    /// Spreads the keys beyond the range of a dense window.
    const KEY_FACTOR: i64 = 1 << 30;

    /// Counts the rows of each of `keys`, each multiplied by `factor`, and checks the counts. Returns
    /// how many groups bypassed the shards, and how many the output has.
    fn count_output_groups(
        keys: impl Iterator<Item = usize>,
        factor: i64,
        merging: Merging,
    ) -> (usize, usize) {
        let shared = SharedGroups::new(1, vec![AggregateFunction::Count], merging);
        let (mut aggregator, keys) = (Aggregator::new(shared, 1 << 17), keys.collect_vec());
        let (mut expected, mut actual) = (vec![0; keys.len()], vec![0; keys.len()]);
        for chunk in keys.chunks(VECTOR_SIZE) {
            chunk.iter().for_each(|&key| expected[key] += 1);
            let values = chunk.iter().map(|&key| key as i64 * factor).collect();
            let values = IntegerVector::from_integers(values);
            aggregator.announce_rows(chunk.len());
            aggregator.add_rows(chunk.len(), &[values.clone().into()], &[values]).unwrap();
        }
        aggregator.finish_input().unwrap();
        let bypassing_count = count_groups(aggregator.output_groups.make_contiguous());
        aggregator.emit_shards();
        let output = std::iter::from_fn(|| aggregator.take_groups().unwrap()).collect_vec();
        for groups in &output {
            let (keys, counts) =
                (groups.keys[0].values.to_integers(), groups.results[0].to_integers());
            for (key, count) in keys.iter().zip(&counts) {
                actual[(key / factor) as usize] += count;
            }
        }
        assert!(actual == expected);
        assert_eq!(aggregator.get_shared_groups().get_byte_count(), 0);
        (bypassing_count, count_groups(&output))
    }

    #[test]
    fn unique_groups_bypass_the_shards_and_later_repetitions_still_count() {
        let keys = (0..400_000).chain(0..10_000).chain(390_000..400_000);
        let (bypassing_count, _) = count_output_groups(keys, KEY_FACTOR, Merging::Adaptive);
        assert_eq!(bypassing_count, 420_000 - UNIQUENESS_SAMPLE_GROUP_COUNT);
    }

    #[test]
    fn repeated_groups_stay_in_the_shards() {
        let keys = (0..400_000).map(|row| row % 250_000);
        assert_eq!(count_output_groups(keys, KEY_FACTOR, Merging::Adaptive).0, 0);
    }

    #[test]
    fn complete_merging_emits_each_group_once() {
        for key_count in [1, 300, 700, 5000, 100_000, 130_000, 400_000] {
            for (factor, stride) in [1, 9, KEY_FACTOR].into_iter().cartesian_product([1, 7919]) {
                let keys = (0..key_count * 5 / 4 + 20_000).map(|row| row * stride % key_count);
                let (_, group_count) = count_output_groups(keys, factor, Merging::Complete);
                assert_eq!(group_count, key_count, "factor {factor}, stride {stride}");
            }
        }
    }

    #[test]
    fn dense_ids_have_one_group_each_also_after_few_ids_or_a_null() {
        const ID_COUNT: i64 = 200_000;
        for (first_id_count, null_batch) in [(1000, None), (3, None), (1000, Some(150))] {
            let shared = SharedGroups::new(1, vec![AggregateFunction::Count], Merging::Complete);
            let (mut aggregator, mut expected) = (Aggregator::new(shared, 1 << 17), HashMap::new());
            aggregator.announce_dense_ids();
            for batch in 0..ID_COUNT / 1000 {
                let end = if batch == 0 { first_id_count } else { 1000 * (batch + 1) };
                let ids = (0..1000).chain(1000 * batch..end).filter(|&id| id < end).map(Some);
                let ids =
                    Int64Array::from_iter(ids.chain((null_batch == Some(batch)).then_some(None)));
                ids.iter().for_each(|id| *expected.entry(id.map(i128::from)).or_insert(0) += 1);
                let (row_count, ids) = (ids.len(), IntegerVector::from_array(&ids).unwrap());
                let ones = IntegerVector::repeat_value(Some(1), row_count);
                aggregator.announce_rows(row_count);
                aggregator.add_rows(row_count, &[ids.into()], &[ones]).unwrap();
            }
            let is_one_array = first_id_count == 1000 && null_batch.is_none();
            assert!(!is_one_array || aggregator.passed_count == 0);
            aggregator.finish_input().unwrap();
            aggregator.emit_shards();
            while let Some(Groups { group_count, keys, results }) =
                aggregator.take_groups().unwrap()
            {
                for row in 0..group_count {
                    assert_eq!(
                        results[0].get_value(row),
                        expected.remove(&keys[0].values.get_value(row))
                    );
                }
            }
            assert!(expected.is_empty());
        }
    }

    #[test]
    fn shard_with_a_frequent_key_is_hashed_although_earlier_ones_were_not_reduced() {
        let (hashed_count, remaining_count) = (SAMPLE_GROUP_COUNT, SAMPLE_GROUP_COUNT);
        let mut state = SharedState { hashed_count, remaining_count, ..SharedState::default() };
        let keys = IntegerVector::from_integers((0..60_000).map(|row| row.max(10_000)).collect());
        let groups = Groups { group_count: 60_000, keys: vec![keys.into()], results: Vec::new() };
        state.shards.add_run(ShardRun::divide_groups(groups));
        for (batches, is_hashed) in std::iter::from_fn(|| state.take_shard()).skip(1) {
            assert_eq!(is_hashed, count_groups(&batches) > 10_000);
        }
    }
}
