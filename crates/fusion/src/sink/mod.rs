//! The consumers of the rows that one worker selects.

mod aggregation;
mod arguments;
mod distinct;
mod projection;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use rumordb_kernels::DistinctSets;
use rumordb_types::SqlResult;

use crate::resources::get_memory_limit;
use crate::scan::{Output, OutputCompiler, VectorReader};
use crate::specification::{Reduction, ScanSpecification};
use aggregation::{Aggregation, AggregationSink};
pub(crate) use arguments::find_or_append;
use distinct::{DistinctCount, DistinctSink};
use projection::ProjectionSink;

pub(crate) const BATCH_ROW_COUNT: usize = 8192;
/// The share of the node's memory limit that the groups of one worker may use, as a divisor.
const MEMORY_SHARE_DIVISOR: usize = 16;
const MAX_GROUP_BYTE_COUNT: usize = 256 << 20;
/// The groups that the workers of a task share may use the memory of this many workers.
const SHARED_MEMORY_FACTOR: usize = 3;

pub(crate) trait Sink: Send {
    /// Starts a segment of which this worker can get up to `row_count` rows.
    fn start_segment(&mut self, _row_count: usize) -> SqlResult<()> {
        Ok(())
    }
    /// Consumes the selected rows of `reader`.
    fn add_rows(&mut self, reader: &mut VectorReader) -> SqlResult<()>;
    /// Passes all rows on: to [`Self::take_batch`], or to the groups that the workers share.
    fn finish_input(&mut self) -> SqlResult<()>;
    /// Makes [`Self::take_batch`] return the shared groups that no other worker takes.
    fn emit_shared_groups(&mut self) {}
    fn take_batch(&mut self) -> SqlResult<Option<RecordBatch>>;
}

/// The compiled outputs of a scan.
pub(crate) enum SinkProgram {
    Projection(Vec<Output>),
    Aggregation(Box<Aggregation>),
    DistinctSets(Box<DistinctCount>),
}

impl SinkProgram {
    pub fn compile_sink(
        specification: &ScanSpecification,
        compiler: &mut OutputCompiler,
        pool: &Arc<dyn MemoryPool>,
    ) -> Result<Self> {
        let memory = GroupMemory::new(pool, SHARED_MEMORY_FACTOR);
        let outputs = &specification.outputs;
        Ok(match &specification.reduction {
            Reduction::None => Self::Projection(compiler.compile_outputs(outputs)?),
            Reduction::Aggregates(aggregates) => Self::Aggregation(Box::new(
                Aggregation::compile_aggregation(outputs, aggregates, compiler, memory)?,
            )),
            Reduction::DistinctSets { argument, buckets } => {
                Self::DistinctSets(Box::new(DistinctCount {
                    keys: compiler.compile_group_keys(outputs)?,
                    argument: compiler.compile_join_keys(std::slice::from_ref(argument))?.remove(0),
                    buckets: *buckets,
                    sets: (DistinctSets::new(outputs.len()), memory).into(),
                }))
            }
        })
    }

    pub fn create_sink(&self, schema: SchemaRef, pool: &Arc<dyn MemoryPool>) -> Box<dyn Sink + '_> {
        match self {
            Self::Projection(outputs) => Box::new(ProjectionSink::new(outputs, schema)),
            Self::Aggregation(program) => {
                Box::new(AggregationSink::new(program, schema, GroupMemory::new(pool, 1)))
            }
            Self::DistinctSets(program) => {
                Box::new(DistinctSink::new(program, schema, GroupMemory::new(pool, 1)))
            }
        }
    }
}

/// The memory of some groups. They are partial, so they are passed on if they lack memory.
struct GroupMemory {
    byte_limit: usize,
    reservation: MemoryReservation,
}

impl GroupMemory {
    fn new(pool: &Arc<dyn MemoryPool>, worker_share_count: usize) -> Self {
        let share = MAX_GROUP_BYTE_COUNT.min(get_memory_limit(pool) / MEMORY_SHARE_DIVISOR);
        let reservation =
            MemoryConsumer::new("groups of a fused scan").with_can_spill(true).register(pool);
        Self { byte_limit: share * worker_share_count, reservation }
    }

    /// Returns whether the groups may occupy `byte_count` bytes.
    fn reserve_bytes(&self, byte_count: usize) -> bool {
        let size = byte_count.next_multiple_of(1 << 16);
        size == self.reservation.size()
            || (byte_count <= self.byte_limit && self.reservation.try_resize(size).is_ok())
    }
}
