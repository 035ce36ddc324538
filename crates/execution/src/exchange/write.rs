//! The producer's side of an exchange: runs a fragment and collects its chunks.

use std::sync::Arc;

use datafusion::common::runtime::JoinSet;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::ExecutionPlanProperties;
use futures::TryStreamExt;
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;
use tokio::sync::mpsc;

use super::buffer::OutputBuffer;
use super::encoding::encode_chunks;
use super::fetch::{OutputRegistry, RegisteredOutput, StreamingOutput};
use super::keys::KeyCollector;
use super::router::Router;
use super::{Chunk, OutputSummary};
use crate::TaskEnvironment;
use crate::operators::instantiate_plan;
use crate::runtime::convert_join_error;
use crate::scheduler::OutputLocation;
use crate::task::Fragment;

/// A streamable output that exceeds this size pauses until the last stage reads it.
const STREAMING_THRESHOLD: usize = 2 << 20;
/// The batches that a task's threads may encode ahead of their reader.
const CHANNEL_CAPACITY: usize = 8;
/// The same for a hash exchange, whose routers encode megabytes at once.
const ROUTED_CHANNEL_CAPACITY: usize = 1;

/// Chunks, each with its share.
type RoutedChunks = Vec<(usize, Chunk)>;

/// Runs `fragment` until its output is complete or streaming, and registers that output for reading.
pub async fn write_output(
    environment: Arc<TaskEnvironment>,
    fragment: Fragment,
) -> SqlResult<OutputSummary> {
    let output = fragment.output.clone();
    let share_count = output.count_row_shares();
    let mut buffer = OutputBuffer::new(
        &environment,
        share_count + output.key_outputs.len(),
        output.inline_limit,
    );
    let mut producer = ChunkProducer::start(&environment, fragment)?;
    let mut location = OutputLocation::Stored;
    while let Some(chunks) = producer.receive_chunks().await? {
        chunks.into_iter().try_for_each(|(share, chunk)| buffer.append_chunk(share, chunk))?;
        if output.is_streamable && buffer.get_byte_count() > STREAMING_THRESHOLD {
            location = OutputLocation::Streaming;
            break;
        }
    }
    let byte_counts = buffer.get_share_sizes().to_vec();
    let has_all_keys = producer.has_all_keys.clone();
    let registered_output = if location == OutputLocation::Streaming {
        let stream = StreamingOutput::new(environment.clone(), buffer, producer);
        RegisteredOutput::Streaming(Arc::new(stream.into()))
    } else if buffer.get_byte_count() > output.inline_limit {
        RegisteredOutput::Stored(Arc::new(buffer))
    } else {
        let inline_shares = buffer.read_shares()?;
        return Ok(OutputSummary {
            location: OutputLocation::Inline,
            byte_counts,
            inline_shares,
            has_all_keys,
        });
    };
    let registry = environment.query_state.get_value::<OutputRegistry>();
    registry.register_output(environment.assignment.attempt, registered_output);
    Ok(OutputSummary { location, byte_counts, inline_shares: Vec::new(), has_all_keys })
}

/// The running partitions of a fragment. They pause while nobody receives, and stop when dropped.
pub struct ChunkProducer {
    partitions: JoinSet<SqlResult<Vec<bool>>>,
    has_all_keys: Vec<bool>,
    receiver: mpsc::Receiver<RoutedChunks>,
}

impl ChunkProducer {
    fn start(environment: &Arc<TaskEnvironment>, mut fragment: Fragment) -> SqlResult<Self> {
        fragment.plan = instantiate_plan(fragment.plan).map_err(convert_error)?;
        if let Some(filter) = super::SplitFilter::new(&fragment, environment.assignment.task_index)
        {
            environment.split_filter.get_or_init(|| filter.into());
        }
        let is_routed = fragment.output.hash_routing.is_some();
        let (sender, receiver) =
            mpsc::channel(if is_routed { ROUTED_CHANNEL_CAPACITY } else { CHANNEL_CAPACITY });
        let (context, mut partitions) = (environment.build_context(), JoinSet::new());
        for partition in 0..fragment.plan.output_partitioning().partition_count() {
            partitions.spawn(run_partition(
                fragment.clone(),
                partition,
                context.clone(),
                sender.clone(),
            ));
        }
        Ok(Self {
            partitions,
            receiver,
            has_all_keys: vec![true; fragment.output.key_outputs.len()],
        })
    }

    /// Returns the next chunks, or `None` once every partition has ended without an error.
    pub async fn receive_chunks(&mut self) -> SqlResult<Option<RoutedChunks>> {
        loop {
            tokio::select! {
                Some(chunks) = self.receiver.recv() => return Ok(Some(chunks)),
                Some(result) = self.partitions.join_next() => {
                    let flags = self.has_all_keys.iter_mut().zip(result.map_err(convert_join_error)??);
                    flags.for_each(|(flag, partition_flag)| *flag &= partition_flag);
                }
                else => return Ok(None),
            }
        }
    }
}

/// Returns, for each key output, whether it has sent all keys.
async fn run_partition(
    fragment: Fragment,
    partition: usize,
    context: Arc<TaskContext>,
    sender: mpsc::Sender<RoutedChunks>,
) -> SqlResult<Vec<bool>> {
    let environment = TaskEnvironment::from_context(&context).map_err(convert_error)?;
    let mut router = fragment.output.hash_routing.clone().map(|routing| {
        let reservation = MemoryConsumer::new("exchange router").register(context.memory_pool());
        let memory_limit = environment.get_executor().options.memory_limit;
        Router::new(
            routing,
            fragment.keys,
            environment.assignment.task_index,
            reservation,
            memory_limit,
        )
    });
    let send_chunks = async |row_count, chunks: RoutedChunks| {
        environment.add_output(row_count, chunks.iter().map(|(_, chunk)| chunk.bytes.len()).sum());
        if !chunks.is_empty() {
            // The receiver is dropped only together with this task.
            let _ = sender.send(chunks).await;
        }
    };
    let mut collectors = Vec::from_iter(
        fragment.output.key_outputs.iter().map(|output| KeyCollector::new(output, &environment)),
    );
    let mut batches = fragment.plan.execute(partition, context).map_err(convert_error)?;
    while let Some(batch) = batches.try_next().await.map_err(convert_error)? {
        let row_count = batch.num_rows();
        collectors.iter_mut().try_for_each(|collector| collector.add_keys(&batch))?;
        let chunks = match &mut router {
            Some(router) => router.route_batch(batch)?,
            None => {
                let chunks = encode_chunks(&batch, 0..row_count)?.into_iter();
                chunks.map(|bytes| (0, Chunk::from(bytes))).collect()
            }
        };
        send_chunks(row_count, chunks).await;
    }
    if let Some(router) = &mut router {
        send_chunks(0, router.flush_rows()?).await;
    }
    let mut has_all_keys = Vec::new();
    for (collector, share) in collectors.into_iter().zip(fragment.output.count_row_shares()..) {
        let chunks = collector.finish_chunks();
        has_all_keys.push(chunks.is_some());
        send_chunks(0, chunks.into_iter().flatten().map(|chunk| (share, chunk)).collect()).await;
    }
    Ok(has_all_keys)
}
