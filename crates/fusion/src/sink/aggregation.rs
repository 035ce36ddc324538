//! Emits the grouping keys and the partial result of each aggregate.
//!
//! Each worker reduces its rows as far as its cache allows, and divides the groups among the shards
//! of the task. Any worker then merges and emits whole shards. Groups that turn out to be unique
//! bypass the shards.

use std::collections::VecDeque;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::build_batch;
use rumordb_kernels::{
    AggregateFunction, GroupKey, Groups, PartialAggregator, SPLIT_GROUP_COUNT, ShardedGroups,
    concatenate_similar_groups, count_groups, merge_dense_groups, merge_sparse_groups,
    split_into_shards,
};
use rumordb_types::SqlResult;

use super::arguments::AggregateArguments;
use super::{BATCH_ROW_COUNT, GroupMemory, Sink};
use crate::scan::{IntegerExpression, OutputCompiler, VectorReader};
use crate::specification::{Aggregate, Expression};

/// The number of hashed groups from which their reduction is judged.
const SAMPLE_GROUP_COUNT: usize = 1 << 17;
/// Hashing costs more than it saves in later stages if it leaves a larger share of the groups.
const MAX_REMAINING_PERCENTAGE: usize = 80;
/// The number of divided groups at which one shard is searched for repeated keys.
const UNIQUENESS_SAMPLE_GROUP_COUNT: usize = 1 << 18;
/// Keys count as unique if the sample has more than this many groups for each repetition.
const MIN_GROUPS_PER_REPETITION: usize = 200;

pub(crate) struct Aggregation {
    keys: Vec<IntegerExpression>,
    functions: Vec<AggregateFunction>,
    arguments: AggregateArguments,
    shards: Mutex<Shards>,
}

struct Shards {
    /// `None` until the shards have held a sample.
    has_unique_keys: Option<bool>,
    groups: ShardedGroups,
    memory: GroupMemory,
    /// The number of groups that were hashed, and how many remained of them.
    hashed_count: usize,
    remaining_count: usize,
    /// The group count of the shard that was taken last.
    previous_count: usize,
}

impl Aggregation {
    pub(super) fn compile_aggregation(
        keys: &[Expression],
        aggregates: &[Aggregate],
        compiler: &mut OutputCompiler,
        memory: GroupMemory,
    ) -> Result<Self> {
        Ok(Self {
            keys: compiler.compile_group_keys(keys)?,
            functions: aggregates.iter().map(|aggregate| aggregate.function).collect(),
            shards: Shards::new(memory).into(),
            arguments: AggregateArguments::compile_arguments(aggregates, compiler)?,
        })
    }

    /// Returns whether the shards may keep `batches` and all their earlier groups.
    fn add_to_shards(&self, batches: Vec<Groups>) -> bool {
        let pieces = split_into_shards(batches);
        let shards = &mut *self.shards.lock();
        shards.groups.add_pieces(pieces);
        shards.memory.reserve_bytes(shards.groups.get_byte_count())
    }

    /// Returns whether the groups in the shards show that merging further ones would gain nothing.
    fn has_unique_keys(&self) -> SqlResult<bool> {
        let mut shards = self.shards.lock();
        let group_counts = shards.groups.get_shards().iter().map(|batches| count_groups(batches));
        if shards.has_unique_keys.is_none()
            && group_counts.sum::<usize>() >= UNIQUENESS_SAMPLE_GROUP_COUNT
        {
            let largest_shard =
                shards.groups.get_shards().iter().max_by_key(|batches| count_groups(batches));
            let sample = largest_shard.cloned().unwrap_or_default();
            // The codes of one segment are distinct, however often other segments repeat them.
            let has_codes =
                sample.iter().flat_map(|groups| &groups.keys).any(|key| key.dictionary.is_some());
            let sample_count = count_groups(&sample);
            let merged_count =
                count_groups(merge_sparse_groups(&self.functions, sample)?.as_slice());
            shards.has_unique_keys = Some(
                !has_codes
                    && (sample_count - merged_count) * MIN_GROUPS_PER_REPETITION < sample_count,
            );
        }
        Ok(shards.has_unique_keys == Some(true))
    }

    /// Removes the groups of one shard, and returns them merged. Returns `None` if all are empty.
    fn merge_next_shard(&self) -> SqlResult<Option<Vec<Groups>>> {
        let Some((mut batches, is_hashing_useful)) = self.shards.lock().take_shard() else {
            return Ok(None);
        };
        let dense_groups = merge_dense_groups(&self.functions, &mut batches)?;
        if is_hashing_useful {
            let hashed_count = count_groups(&batches);
            batches = Vec::from_iter(merge_sparse_groups(&self.functions, batches)?);
            let mut shards = self.shards.lock();
            shards.hashed_count += hashed_count;
            shards.remaining_count += count_groups(&batches);
        } else {
            batches = concatenate_similar_groups(batches);
        }
        batches.extend(dense_groups);
        Ok(Some(batches))
    }
}

impl Shards {
    fn new(memory: GroupMemory) -> Self {
        Self {
            has_unique_keys: None,
            groups: ShardedGroups::default(),
            memory,
            hashed_count: 0,
            remaining_count: 0,
            previous_count: 0,
        }
    }

    /// Also returns whether to hash its groups: if that has reduced those of earlier shards, or if the
    /// shard is so much larger than the previous one that it has a frequent key, such as NULL.
    fn take_shard(&mut self) -> Option<(Vec<Groups>, bool)> {
        let batches = self.groups.take_shard()?;
        self.memory.reserve_bytes(self.groups.get_byte_count());
        let is_reducing =
            100 * self.remaining_count <= MAX_REMAINING_PERCENTAGE * self.hashed_count;
        let group_count = count_groups(&batches);
        let is_skewed = group_count > 2 * std::mem::replace(&mut self.previous_count, group_count);
        Some((batches, is_reducing || is_skewed || self.hashed_count < SAMPLE_GROUP_COUNT))
    }
}

pub(super) struct AggregationSink<'a> {
    program: &'a Aggregation,
    schema: SchemaRef,
    aggregator: PartialAggregator,
    memory: GroupMemory,
    /// The groups that have left `aggregator`, and are not yet in the shards.
    undivided_groups: Vec<Groups>,
    /// Each has at most [`BATCH_ROW_COUNT`] groups.
    output_groups: VecDeque<Groups>,
    is_emitting: bool,
    has_unique_keys: bool,
}

impl<'a> AggregationSink<'a> {
    pub fn new(program: &'a Aggregation, schema: SchemaRef, memory: GroupMemory) -> Self {
        let max_slot_count = memory.byte_limit / (16 * (1 + program.functions.len()));
        let aggregator = PartialAggregator::new(
            program.keys.len() + program.arguments.count_hidden_keys(),
            program.functions.clone(),
            max_slot_count as u32,
        );
        Self {
            program,
            schema,
            aggregator,
            memory,
            undivided_groups: Vec::new(),
            output_groups: VecDeque::new(),
            is_emitting: false,
            has_unique_keys: false,
        }
    }

    fn share_groups(&mut self, min_group_count: usize) -> SqlResult<()> {
        let finished_groups = self.aggregator.take_finished_groups();
        if self.has_unique_keys {
            self.emit_groups(finished_groups);
            return Ok(());
        }
        self.undivided_groups.extend(finished_groups);
        if count_groups(&self.undivided_groups) >= min_group_count {
            self.is_emitting |=
                !self.program.add_to_shards(std::mem::take(&mut self.undivided_groups));
            self.has_unique_keys = self.program.has_unique_keys()?;
        }
        Ok(())
    }

    fn emit_groups(&mut self, batches: Vec<Groups>) {
        for groups in batches {
            self.output_groups.extend(groups.split_groups(BATCH_ROW_COUNT));
        }
    }

    fn convert_groups(&self, groups: &Groups) -> SqlResult<RecordBatch> {
        let keys = self.program.keys.iter().zip(groups.keys.iter().map(GroupKey::decode_values));
        let keys = keys.map(|(key, values)| key.encoding.decode_vector(&values));
        let results = self
            .program
            .arguments
            .convert_results(groups, &self.schema.fields()[self.program.keys.len()..])?;
        build_batch(
            &self.schema,
            keys.chain(results.into_iter().map(Ok)).try_collect()?,
            groups.group_count,
        )
    }
}

impl Sink for AggregationSink<'_> {
    fn start_segment(&mut self, row_count: usize) -> SqlResult<()> {
        self.aggregator.announce_rows(row_count);
        Ok(())
    }

    fn add_rows(&mut self, reader: &mut VectorReader) -> SqlResult<()> {
        reader.visit_slices(&mut |reader| {
            let keys: Vec<_> =
                self.program.keys.iter().map(|key| key.evaluate_key(reader)).try_collect()?;
            let row_count = reader.get_row_count();
            self.program.arguments.evaluate_arguments(reader, |hidden_keys, arguments| {
                self.aggregator.add_rows(row_count, &[&keys, hidden_keys].concat(), arguments)
            })
        })?;
        self.share_groups(SPLIT_GROUP_COUNT)?;
        let undivided_byte_count: usize =
            self.undivided_groups.iter().map(Groups::get_byte_count).sum();
        match self.memory.reserve_bytes(self.aggregator.get_byte_count() + undivided_byte_count) {
            true => Ok(()),
            false => self.finish_input(),
        }
    }

    fn finish_input(&mut self) -> SqlResult<()> {
        self.aggregator.finish_groups()?;
        self.share_groups(1)
    }

    fn emit_shared_groups(&mut self) {
        self.is_emitting = true;
    }

    fn take_batch(&mut self) -> SqlResult<Option<RecordBatch>> {
        while self.is_emitting && self.output_groups.is_empty() {
            let batches = self.program.merge_next_shard()?;
            self.is_emitting = batches.is_some();
            self.emit_groups(batches.unwrap_or_default());
        }
        self.output_groups.pop_front().map(|groups| self.convert_groups(&groups)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::datatypes::Schema;
    use datafusion::execution::memory_pool::{MemoryPool, UnboundedMemoryPool};
    use rumordb_kernels::IntegerVector;
    use rumordb_segment::VECTOR_SIZE;

    use super::*;

    /// Spreads the keys beyond the range of a dense window.
    const KEY_FACTOR: i64 = 1 << 30;

    /// Counts the rows of each of `keys`, checks the counts, and returns how many groups bypassed
    /// the shards.
    fn count_bypassing_groups(keys: impl Iterator<Item = usize>) -> usize {
        let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let program = Aggregation {
            keys: Vec::new(),
            functions: vec![AggregateFunction::Count],
            arguments: AggregateArguments::default(),
            shards: Shards::new(GroupMemory::new(&pool, 1)).into(),
        };
        let mut sink =
            AggregationSink::new(&program, Schema::empty().into(), GroupMemory::new(&pool, 1));
        sink.aggregator = PartialAggregator::new(1, program.functions.clone(), 0);
        let keys = keys.collect_vec();
        let (mut expected, mut actual) = (vec![0; keys.len()], vec![0; keys.len()]);
        for chunk in keys.chunks(VECTOR_SIZE) {
            chunk.iter().for_each(|&key| expected[key] += 1);
            let values = chunk.iter().map(|&key| key as i64 * KEY_FACTOR).collect();
            let values = IntegerVector::from_integers(values);
            sink.aggregator.add_rows(chunk.len(), &[values.clone().into()], &[values]).unwrap();
            sink.share_groups(SPLIT_GROUP_COUNT).unwrap();
        }
        sink.finish_input().unwrap();
        let bypassing_groups = Vec::from(sink.output_groups);
        let merged_groups = std::iter::from_fn(|| program.merge_next_shard().unwrap()).concat();
        for groups in bypassing_groups.iter().chain(&merged_groups) {
            let (keys, counts) =
                (groups.keys[0].values.to_integers(), groups.results[0].to_integers());
            for (key, count) in keys.iter().zip(&counts) {
                actual[(key / KEY_FACTOR) as usize] += count;
            }
        }
        assert!(actual == expected);
        count_groups(&bypassing_groups)
    }

    #[test]
    fn unique_groups_bypass_the_shards_and_later_repetitions_still_count() {
        let keys = (0..400_000).chain(0..10_000).chain(390_000..400_000);
        assert_eq!(count_bypassing_groups(keys), 420_000 - UNIQUENESS_SAMPLE_GROUP_COUNT);
    }

    #[test]
    fn shard_with_a_frequent_key_is_hashed_although_earlier_ones_were_not_reduced() {
        let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let mut shards = Shards::new(GroupMemory::new(&pool, 1));
        (shards.hashed_count, shards.remaining_count) = (SAMPLE_GROUP_COUNT, SAMPLE_GROUP_COUNT);
        let build_groups =
            |group_count| Groups { group_count, keys: Vec::new(), results: Vec::new() };
        shards
            .groups
            .add_pieces([100, 110, 900, 90].map(build_groups).into_iter().enumerate().collect());
        let decisions = std::iter::from_fn(|| shards.take_shard()).map(|(_, is_hashed)| is_hashed);
        assert_eq!(decisions.skip(1).collect_vec(), [false, true, false]);
    }

    #[test]
    fn repeated_groups_stay_in_the_shards() {
        assert_eq!(count_bypassing_groups((0..400_000).map(|row| row % 250_000)), 0);
    }
}
