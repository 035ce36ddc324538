//! The physical leaf and its codec. Each output partition is one worker of the task.

use std::fmt;
use std::sync::{Arc, Weak};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, not_impl_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PhysicalExpr, PlanProperties,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::channel::mpsc;
use futures::{FutureExt, SinkExt, StreamExt, stream};
use parking_lot::Mutex;
use rumordb_execution::{TaskEnvironment, TimeSlice, build_batch, wrap_stream};
use rumordb_segment::VECTOR_SIZE;
use rumordb_sql::wrap_error;
use rumordb_types::{SqlError, SqlResult};
use tokio::sync::OnceCell;

use crate::distinct_lists::COUNT_DISTINCT_VALUES;
use crate::partials::maintain_view;
use crate::scan::{Batches, VectorReader};
use crate::sink::{Sink, SinkProgram};
use crate::specification::ScanSpecification;
use crate::task::ScanTask;
use crate::wire::{decode_batch, decode_message, encode_batch, encode_message};
use datafusion::logical_expr::AggregateUDF;

type SharedTask = Arc<OnceCell<ScanTask>>;
type BatchSender = mpsc::Sender<SqlResult<RecordBatch>>;

pub(crate) struct FusedScanExec {
    pub specification: Arc<ScanSpecification>,
    /// The planner's estimate of the groups of all partitions together. It is not encoded.
    pub group_estimate: u64,
    properties: Arc<PlanProperties>,
    /// The tasks that some, but not all, of their workers have joined. A node can run one plan for
    /// several partitions at once.
    starting_tasks: Mutex<Vec<StartingTask>>,
}

struct StartingTask {
    environment: Weak<TaskEnvironment>,
    task: SharedTask,
    worker_count: usize,
}

impl FusedScanExec {
    pub fn new(
        specification: Arc<ScanSpecification>,
        schema: SchemaRef,
        worker_count: usize,
    ) -> Self {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(worker_count.max(1)),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Self {
            specification,
            group_estimate: u64::MAX,
            properties: Arc::new(properties),
            starting_tasks: Mutex::default(),
        }
    }

    fn join_task(&self, environment: &Arc<TaskEnvironment>) -> SharedTask {
        let mut tasks = self.starting_tasks.lock();
        let environment = Arc::downgrade(environment);
        let index = tasks.iter().position(|task| task.environment.ptr_eq(&environment));
        let index = index.unwrap_or_else(|| {
            tasks.push(StartingTask { environment, task: SharedTask::default(), worker_count: 0 });
            tasks.len() - 1
        });
        tasks[index].worker_count += 1;
        match tasks[index].worker_count == self.properties.partitioning.partition_count() {
            true => tasks.swap_remove(index).task,
            false => Arc::clone(&tasks[index].task),
        }
    }
}

impl fmt::Debug for FusedScanExec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, formatter)
    }
}

impl DisplayAs for FusedScanExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "FusedScanExec: {}", self.specification)
    }
}

impl ExecutionPlan for FusedScanExec {
    fn name(&self) -> &str {
        "FusedScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let environment = TaskEnvironment::from_context(&context)?;
        let shared_task = self.join_task(&environment);
        let (specification, schema) = (Arc::clone(&self.specification), self.schema());
        let (mut sender, batches) = mpsc::channel(0);
        let worker = async move {
            if specification.is_maintenance {
                // A row tells the caller that the view is incomplete.
                let row_count = maintain_view(&specification, &environment).await?.into();
                return send_batch(build_batch(&schema, Vec::new(), row_count)?, &mut sender).await;
            }
            let task = shared_task.get_or_try_init(|| {
                ScanTask::start_task(&specification, schema.clone(), environment)
            });
            run_worker(task.await?, schema, sender).await
        };
        // Polling the stream runs the worker, which pauses while its last batch is not consumed.
        let failure = worker.into_stream().filter_map(async |result| result.err().map(Err));
        Ok(wrap_stream(self.schema(), stream::select(batches, failure)))
    }
}

async fn run_worker(task: &ScanTask, schema: SchemaRef, mut sender: BatchSender) -> SqlResult<()> {
    let pool = task.environment.get_memory_pool();
    let mut sink = task.sink_program.create_sink(schema, pool);
    let mut time_slice = TimeSlice::start();
    let scanning_lock = task.scanning_workers.read().await;
    while let Some(scan) = task.find_segment().await? {
        sink.start_segment(scan.count_unclaimed_vectors() * VECTOR_SIZE)?;
        let mut reader = VectorReader::new(&scan);
        while let (vector_indices @ [_, ..], range) = task.claim_vectors(&scan) {
            let vector_indices = &scan.select_vectors(vector_indices, range);
            reader.value_range = range;
            task.environment.add_rows_scanned(scan.count_rows_of(vector_indices) as u64);
            let mut batches = Batches::new(vector_indices, scan.program.get_steps());
            while batches.select_batch(&mut reader)? {
                if let Some((selection, slices)) = reader.split_joined_rows()? {
                    for slice in slices {
                        reader
                            .select_slice(&selection, slice.offset..slice.offset + slice.row_count);
                        sink.add_rows(&mut reader)?;
                        send_batches(sink.as_mut(), &mut sender).await?;
                        time_slice.yield_if_expired().await;
                    }
                    continue;
                }
                sink.add_rows(&mut reader)?;
                send_batches(sink.as_mut(), &mut sender).await?;
                // A vector has a batch for each match of its keys.
                tokio::task::coop::consume_budget().await;
            }
            task.read_segments_ahead(&reader);
            time_slice.yield_if_expired().await;
        }
    }
    sink.finish_input()?;
    drop(scanning_lock);
    if !matches!(task.sink_program, SinkProgram::Projection(_)) {
        drop(task.scanning_workers.write().await);
        sink.emit_shared_groups();
    }
    send_batches(sink.as_mut(), &mut sender).await?;
    while let Some(batch) = task.take_kept_batch() {
        send_batch(batch, &mut sender).await?;
    }
    while let Some(sharing) = &task.sharing
        && let Some(batches) = sharing.await_subtask().await?
    {
        for batch in batches {
            send_batch(batch, &mut sender).await?;
        }
    }
    Ok(())
}

async fn send_batch(batch: RecordBatch, sender: &mut BatchSender) -> SqlResult<()> {
    sender.send(Ok(batch)).await.map_err(|error| SqlError::internal(error.to_string()))
}

async fn send_batches(sink: &mut dyn Sink, sender: &mut BatchSender) -> SqlResult<()> {
    while let Some(batch) = sink.take_batch()? {
        send_batch(batch, sender).await?;
        tokio::task::coop::consume_budget().await;
    }
    Ok(())
}

/// Encodes and decodes the operators of this crate.
#[derive(Debug, Default)]
pub struct FusionCodec;

impl PhysicalExtensionCodec for FusionCodec {
    fn try_decode(
        &self,
        bytes: &[u8],
        _inputs: &[Arc<dyn ExecutionPlan>],
        _context: &TaskContext,
        _converter: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (specification, empty_batch, worker_count): (_, Bytes, _) =
            decode_message(bytes).map_err(wrap_error)?;
        let schema = decode_batch(&empty_batch).map_err(wrap_error)?.schema();
        Ok(Arc::new(FusedScanExec::new(specification, schema, worker_count)))
    }

    fn try_decode_udaf(&self, name: &str, _bytes: &[u8]) -> Result<Arc<AggregateUDF>> {
        match name == COUNT_DISTINCT_VALUES.name() {
            true => Ok(Arc::clone(&COUNT_DISTINCT_VALUES)),
            false => not_impl_err!("aggregate function {name} does not exist"),
        }
    }

    fn try_encode(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _converter: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let Some(scan) = plan.downcast_ref::<FusedScanExec>() else {
            return not_impl_err!("{} is not a fused scan", plan.name());
        };
        let empty_batch =
            encode_batch(&RecordBatch::new_empty(scan.schema())).map_err(wrap_error)?;
        let message =
            (&scan.specification, empty_batch, scan.properties.partitioning.partition_count());
        bytes.extend(encode_message(&message).map_err(wrap_error)?);
        Ok(())
    }
}
