//! Emits the grouping keys and the partial result of each aggregate.
//!
//! Each worker is one thread of an [`Aggregator`]. Groups that lack memory are emitted early.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::{RowSizes, build_batch};
use rumordb_kernels::{Aggregator, GroupKey, Groups, Merging, SharedGroups};
use rumordb_sql::RowSlice;
use rumordb_types::SqlResult;

use super::arguments::AggregateArguments;
use super::{GroupMemory, Sink};
use crate::scan::{IntegerExpression, OutputCompiler, VectorReader};
use crate::specification::{Aggregate, Expression};

pub(crate) struct Aggregation {
    keys: Vec<IntegerExpression>,
    function_count: usize,
    arguments: AggregateArguments,
    groups: Arc<SharedGroups>,
    /// That of `groups`.
    memory: Mutex<GroupMemory>,
}

impl Aggregation {
    pub(super) fn compile_aggregation(
        keys: &[Expression],
        aggregates: &[Aggregate],
        compiler: &mut OutputCompiler,
        memory: GroupMemory,
    ) -> Result<Self> {
        let keys = compiler.compile_group_keys(keys)?;
        let arguments = AggregateArguments::compile_arguments(aggregates, compiler)?;
        let functions = aggregates.iter().map(|aggregate| aggregate.function).collect();
        let key_count = keys.len() + arguments.count_hidden_keys();
        let groups = SharedGroups::new(key_count, functions, Merging::Adaptive);
        let (function_count, memory) = (aggregates.len(), memory.into());
        Ok(Self { keys, function_count, arguments, groups, memory })
    }

    /// Returns whether the shared groups may stay in memory.
    fn reserve_memory(&self) -> bool {
        self.memory.lock().reserve_bytes(self.groups.get_byte_count())
    }
}

pub(super) struct AggregationSink<'a> {
    program: &'a Aggregation,
    schema: SchemaRef,
    aggregator: Aggregator,
    memory: GroupMemory,
    /// The slices of the groups that `aggregator` has emitted last, in reverse order.
    output_slices: Vec<Groups>,
}

impl<'a> AggregationSink<'a> {
    pub fn new(program: &'a Aggregation, schema: SchemaRef, memory: GroupMemory) -> Self {
        let max_slot_count = memory.byte_limit / (16 * (1 + program.function_count));
        let aggregator = Aggregator::new(program.groups.clone(), max_slot_count as u32);
        Self { program, schema, aggregator, memory, output_slices: Vec::new() }
    }

    /// Divides `groups` by the size of their decoded keys, and returns the slices in reverse order.
    fn split_groups(&self, groups: Groups) -> Vec<Groups> {
        let mut sizes = RowSizes::new(groups.group_count);
        for (key, values) in self.program.keys.iter().zip(&groups.keys) {
            if key.encoding.may_decode_large_array(groups.group_count) {
                key.encoding.add_value_sizes(&values.decode_values(), &mut sizes);
            }
        }
        let slice_groups = |slice: &RowSlice| groups.slice_groups(slice.offset, slice.row_count);
        match &sizes.split_rows()[..] {
            [_] => vec![groups],
            slices => slices.iter().rev().map(slice_groups).collect(),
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
        if !self.memory.reserve_bytes(self.aggregator.get_byte_count()) {
            self.aggregator.finish_input()?;
        }
        if !self.program.reserve_memory() {
            self.aggregator.emit_shards();
        }
        Ok(())
    }

    fn finish_input(&mut self) -> SqlResult<()> {
        self.aggregator.finish_input()?;
        self.memory.reserve_bytes(0);
        // The shards are about to be emitted in either case.
        self.program.reserve_memory();
        Ok(())
    }

    fn emit_shared_groups(&mut self) {
        self.aggregator.emit_shards();
    }

    fn take_batch(&mut self) -> SqlResult<Option<RecordBatch>> {
        if self.output_slices.is_empty()
            && let Some(groups) = self.aggregator.take_groups()?
        {
            self.output_slices = self.split_groups(groups);
        }
        self.output_slices.pop().map(|groups| self.convert_groups(&groups)).transpose()
    }
}

impl Drop for AggregationSink<'_> {
    /// Frees the reservation of the emitted shards, because the task outlives its workers.
    fn drop(&mut self) {
        self.program.reserve_memory();
    }
}
