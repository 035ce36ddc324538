//! The groups that one thread of an aggregate holds in memory.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use itertools::Itertools;
use rumordb_kernels::{
    Aggregator, GroupKey, Groups, IntegerVector, Merging, SharedGroups, ValueInterner, fits_64_bits,
};
use rumordb_sql::RowSlice;
use rumordb_types::SqlResult;

use super::program::{AggregateProgram, Phase};
use crate::TaskEnvironment;
use crate::batch::BatchEmitter;
use crate::batch_size::{RowSizes, SMALL_CONSTANT_SIZE};

/// The share of the memory limit that the groups may use, as a divisor.
const MEMORY_SHARE_DIVISOR: usize = 8;
/// The further divisor while the process is nearly full.
const PRESSURE_DIVISOR: usize = 4;
const MAX_BYTE_COUNT: usize = 1 << 30;
/// Larger groups of a partial phase would miss the caches.
const MAX_PARTIAL_BYTE_COUNT: usize = 16 << 20;
const MAX_SLOT_COUNT: u32 = 1 << 17;

pub struct GroupState {
    program: Arc<AggregateProgram>,
    aggregator: Aggregator,
    /// For each key, unless it is an integer.
    interners: Vec<Option<ValueInterner>>,
    byte_limit: usize,
    reservation: MemoryReservation,
}

impl GroupState {
    pub fn new(program: Arc<AggregateProgram>, environment: &TaskEnvironment) -> SqlResult<Self> {
        let create_interner = |data_type| {
            (!fits_64_bits(data_type)).then(|| ValueInterner::new(data_type)).transpose()
        };
        let interners: Vec<_> = program.list_key_types().map(create_interner).try_collect()?;
        let (merging, max_byte_count) = match program.phase {
            Phase::Partial => (Merging::Cached, MAX_PARTIAL_BYTE_COUNT),
            Phase::Intermediate | Phase::Final => (Merging::Complete, MAX_BYTE_COUNT),
        };
        let shared = SharedGroups::new(interners.len(), program.functions.clone(), merging);
        let mut aggregator = Aggregator::new(shared, MAX_SLOT_COUNT);
        if matches!(interners[..], [Some(_)]) {
            aggregator.announce_dense_ids();
        }
        let memory_share = environment.get_executor().options.memory_limit / MEMORY_SHARE_DIVISOR;
        let consumer = MemoryConsumer::new("groups of an aggregate").with_can_spill(true);
        let reservation = consumer.register(environment.get_memory_pool());
        let byte_limit = max_byte_count.min(memory_share);
        Ok(Self { program, aggregator, interners, byte_limit, reservation })
    }

    /// Adds the rows of `keys` and `arguments`, at least one, and emits the groups that a partial phase
    /// passes on. That is every row once the phase has found that hashing does not reduce them.
    pub async fn add_rows(
        &mut self,
        keys: Vec<ArrayRef>,
        arguments: &[IntegerVector],
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let row_count = keys[0].len();
        if self.aggregator.is_passing_rows() {
            let groups =
                Groups::from_rows(row_count, Vec::new(), &self.program.functions, arguments);
            emitter.emit(self.program.build_output(keys, &groups)?).await;
            return Ok(());
        }
        let keys = keys.iter().zip(&mut self.interners).map(|(key, interner)| match interner {
            Some(interner) => interner.intern_values(key),
            None => IntegerVector::from_array(key),
        });
        let keys: Vec<_> = keys.map_ok(GroupKey::from).try_collect()?;
        self.aggregator.announce_rows(row_count);
        self.aggregator.add_rows(row_count, &keys, arguments)?;
        while let Some(groups) = self.aggregator.take_groups()? {
            for groups in self.split_into_batches(groups) {
                emitter.emit(self.convert_groups(&groups)?).await;
            }
        }
        Ok(())
    }

    /// Returns whether the groups may stay in memory, while the process `is_nearly_full` or not.
    pub fn reserve_memory(&self, is_nearly_full: bool) -> bool {
        let (byte_count, divisor) =
            (self.count_bytes(), if is_nearly_full { PRESSURE_DIVISOR } else { 1 });
        byte_count <= self.byte_limit / divisor && self.reservation.try_resize(byte_count).is_ok()
    }

    /// Iterates over the output for all groups.
    pub fn into_batches(mut self) -> SqlResult<impl Iterator<Item = SqlResult<RecordBatch>>> {
        self.aggregator.finish_input()?;
        self.aggregator.emit_shards();
        let mut pending_groups = Vec::new().into_iter();
        Ok(std::iter::from_fn(move || {
            if pending_groups.len() == 0 {
                self.reservation.resize(self.reservation.size().min(self.count_bytes()));
                match self.aggregator.take_groups().transpose()? {
                    Ok(groups) => pending_groups = self.split_into_batches(groups).into_iter(),
                    Err(error) => return Some(Err(error)),
                }
            }
            Some(self.convert_groups(&pending_groups.next()?))
        }))
    }

    fn count_bytes(&self) -> usize {
        let interned_sizes = self.interners.iter().flatten().map(ValueInterner::get_byte_count);
        interned_sizes.sum::<usize>()
            + self.aggregator.get_byte_count()
            + self.aggregator.get_shared_groups().get_byte_count()
    }

    /// Divides `groups` into pieces with a bounded number of bytes of text.
    fn split_into_batches(&self, groups: Groups) -> Vec<Groups> {
        let mut sizes = RowSizes::new(groups.group_count);
        for (key, interner) in groups.keys.iter().zip(&self.interners) {
            if let Some(interner) =
                interner.as_ref().filter(|found| found.get_max_long_size() > SMALL_CONSTANT_SIZE)
            {
                let ids = key.values.to_indices(0, 0);
                sizes.add_column(ids.iter().map(|&id| interner.get_value_size(id)));
            }
        }
        let build_piece = |RowSlice { offset, row_count, .. }| {
            groups.map_vectors(row_count, |values| values.slice_values(offset, row_count))
        };
        sizes.split_rows().into_iter().map(build_piece).collect()
    }

    fn convert_groups(&self, groups: &Groups) -> SqlResult<RecordBatch> {
        let keys = groups.keys.iter().zip(&self.interners).zip(self.program.list_key_types());
        let keys = keys.map(|((key, interner), data_type)| match interner {
            Some(interner) => interner.decode_ids(&key.values),
            None => key.values.to_array(data_type),
        });
        self.program.build_output(keys.try_collect()?, groups)
    }
}
