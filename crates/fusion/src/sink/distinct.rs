//! Emits the grouping keys, a bucket, and the compressed list of the argument's distinct values in
//! that bucket. A group can have several lists per bucket.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, LargeBinaryBuilder, RecordBatch};
use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::build_batch;
use rumordb_kernels::{DistinctCollector, DistinctSets};
use rumordb_types::SqlResult;

use super::{GroupMemory, Sink};
use crate::distinct_lists::encode_lists;
use crate::scan::{IntegerExpression, VectorReader};
use crate::specification::Buckets;

/// The size of the sets that one output batch is made of.
const BATCH_BYTE_COUNT: usize = 1 << 18;

pub(crate) struct DistinctCount {
    pub(super) keys: Vec<IntegerExpression>,
    pub(super) argument: IntegerExpression,
    pub(super) buckets: Buckets,
    /// The sets that the workers share.
    pub(super) sets: Mutex<(DistinctSets, GroupMemory)>,
}

pub(super) struct DistinctSink<'a> {
    program: &'a DistinctCount,
    schema: SchemaRef,
    collector: DistinctCollector,
    memory: GroupMemory,
    is_emitting: bool,
}

impl<'a> DistinctSink<'a> {
    pub fn new(program: &'a DistinctCount, schema: SchemaRef, memory: GroupMemory) -> Self {
        let collector = DistinctCollector::new(program.keys.len());
        Self { program, schema, collector, memory, is_emitting: false }
    }
}

impl Sink for DistinctSink<'_> {
    fn start_segment(&mut self, _row_count: usize) -> SqlResult<()> {
        self.finish_input()
    }

    fn add_rows(&mut self, reader: &mut VectorReader) -> SqlResult<()> {
        reader.visit_slices(&mut |reader| {
            let keys = IntegerExpression::evaluate_all(&self.program.keys, reader)?;
            self.collector.add_rows(&keys, self.program.argument.evaluate_key(reader)?);
            Ok(())
        })?;
        if self.memory.reserve_bytes(self.collector.get_byte_count()) {
            Ok(())
        } else {
            self.finish_input()
        }
    }

    fn finish_input(&mut self) -> SqlResult<()> {
        let empty_collector = DistinctCollector::new(self.program.keys.len());
        let (keys, new_sets) =
            std::mem::replace(&mut self.collector, empty_collector).finish_sets();
        let (sets, memory) = &mut *self.program.sets.lock();
        sets.add_sets(&keys, new_sets);
        self.is_emitting |= !memory.reserve_bytes(sets.get_byte_count());
        Ok(())
    }

    fn emit_shared_groups(&mut self) {
        self.is_emitting = true;
    }

    fn take_batch(&mut self) -> SqlResult<Option<RecordBatch>> {
        if !self.is_emitting {
            return Ok(None);
        }
        let (keys, sets) = self.program.sets.lock().0.take_sets(BATCH_BYTE_COUNT);
        if sets.is_empty() {
            self.is_emitting = false;
            return Ok(None);
        }
        let (mut ids, mut buckets, mut lists) = (Vec::new(), Vec::new(), LargeBinaryBuilder::new());
        for (set, id) in sets.into_iter().zip(0..) {
            // A group whose values are all NULL gets one empty list.
            for (bucket, list) in encode_lists(set, self.program.buckets)?
                .into_iter()
                .pad_using(1, |_| Default::default())
            {
                ids.push(id);
                buckets.push(bucket);
                lists.append_value(list);
            }
        }
        let keys = self.program.keys.iter().zip(&keys);
        let mut arrays: Vec<ArrayRef> = keys
            .map(|(key, values)| key.encoding.decode_vector(&values.take_values(&ids)))
            .try_collect()?;
        arrays.extend([Arc::new(Int32Array::from(buckets)) as ArrayRef, Arc::new(lists.finish())]);
        build_batch(&self.schema, arrays, ids.len()).map(Some)
    }
}
