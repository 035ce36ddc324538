//! The consumer's side of an exchange.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, LexOrdering};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PhysicalExpr, PlanProperties,
};
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rumordb_sql::wrap_error;
use rumordb_types::{NodeId, SqlError, SqlResult, SqlState};

use super::encoding::decode_batch;
use super::fetch::{FetchError, FetchRequest, Page, fetch_page};
use super::{Chunk, ExchangeKind, PAGE_SIZE, Source, StageInput};
use crate::batch::{coalesce_batches, wrap_stream};
use crate::runtime::yield_periodically;
use crate::{SelfJoinInput, StageIndex, TaskEnvironment};

/// The bytes that one partition has in flight: enough for 1 Gbit/s at a round trip of 30 ms.
const FETCH_WINDOW_SIZE: usize = 4 << 20;
/// A hash share up to this size is fetched in one call for all buckets, instead of one per bucket.
const SHARED_FETCH_LIMIT: u64 = 256 << 10;

/// Reads this task's share of another stage's output.
///
/// From a hash exchange each partition reads its own keys. Otherwise partition `p` reads every
/// `partition_count`-th of this task's producers, starting with the `p`-th. The rows of one
/// producer partition keep their order.
#[derive(Debug)]
pub struct ExchangeReadExec {
    stage: StageIndex,
    self_join_input: Option<SelfJoinInput>,
    properties: Arc<PlanProperties>,
}

impl ExchangeReadExec {
    /// Returns a reader of `stage`, whose plan has `schema`.
    pub fn new(stage: StageIndex, schema: SchemaRef, partition_count: usize) -> Self {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(partition_count.max(1)),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Self {
            stage,
            self_join_input: None,
            properties: Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative)),
        }
    }

    /// Declares that each partition is sorted. The producer's plan must have one partition, with
    /// this `ordering`, and this reader must have a partition for each of its producers.
    pub fn with_ordering(self, ordering: LexOrdering) -> Self {
        let equivalences = EquivalenceProperties::new_with_orderings(self.schema(), [ordering]);
        let properties = Arc::unwrap_or_clone(self.properties).with_eq_properties(equivalences);
        Self { properties: Arc::new(properties), ..self }
    }

    /// Declares which input of a self-join this is, if the stage has [`crate::HeavyHitterRouting::SelfJoin`].
    pub fn with_self_join_input(self, self_join_input: Option<SelfJoinInput>) -> Self {
        Self { self_join_input, ..self }
    }

    /// Returns which of two readers of its stage this is, if there are two.
    pub fn get_self_join_input(&self) -> Option<SelfJoinInput> {
        self.self_join_input
    }

    /// Returns the stage that this reads.
    pub fn get_stage(&self) -> StageIndex {
        self.stage
    }
}

impl DisplayAs for ExchangeReadExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        let partition_count = self.properties.partitioning.partition_count();
        write!(formatter, "ExchangeReadExec: stage={}, partitions={partition_count}", self.stage)
    }
}

impl ExecutionPlan for ExchangeReadExec {
    fn name(&self) -> &str {
        Self::static_name()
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

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let environment = TaskEnvironment::from_context(&context)?;
        let input = environment.find_input(self.stage).map_err(wrap_error)?;
        let partition_count = self.properties.partitioning.partition_count();
        let pages =
            read_pages(&environment, input, partition, partition_count, self.self_join_input);
        Ok(wrap_stream(self.schema(), yield_periodically(decode_pages(pages, self.schema()))))
    }
}

type PageStream = BoxStream<'static, SqlResult<Vec<Chunk>>>;

/// Returns the chunks of `partition`, from as many sources at once as the fetch window allows.
pub(super) fn read_pages(
    environment: &Arc<TaskEnvironment>,
    input: &StageInput,
    partition: usize,
    partition_count: usize,
    self_join_input: Option<SelfJoinInput>,
) -> PageStream {
    let is_hashed = input.kind == ExchangeKind::Hash;
    let (first_source, step) = if is_hashed { (0, 1) } else { (partition, partition_count) };
    let mut sources: Vec<_> = input.sources.iter().skip(first_source).step_by(step).collect();
    // Different consumers start with different producers, so that none serves all at once.
    let rotation = (environment.assignment.task_index + partition) % sources.len().max(1);
    sources.rotate_left(rotation);
    let page_size = sources.iter().map(|source| estimate_page_size(source)).max().unwrap_or(0);
    let window_size = FETCH_WINDOW_SIZE
        .min(environment.get_executor().options.memory_limit / 64 / partition_count);
    let concurrency = (window_size / page_size.max(1)).clamp(1, sources.len().max(1));
    let reservation = MemoryConsumer::new("exchange input").register(environment.get_memory_pool());
    reservation.grow(concurrency * page_size);
    let bucket = if is_hashed { partition } else { 0 };
    let streams: Vec<_> = sources
        .into_iter()
        .map(|source| read_source(environment, input, source, bucket, self_join_input.is_some()))
        .collect();
    // The closure owns the reservation for as long as the stream exists.
    let keep_bucket = move |mut chunks: Vec<Chunk>| {
        let _ = &reservation;
        chunks.retain(|chunk| {
            chunk.bucket == bucket && chunk.input.is_none_or(|input| Some(input) == self_join_input)
        });
        chunks
    };
    stream::iter(streams).flatten_unordered(concurrency).map_ok(keep_bucket).boxed()
}

fn estimate_page_size(source: &Source) -> usize {
    match *source {
        Source::Inline(_) => 0,
        Source::Stored { byte_count, .. } => byte_count.min(PAGE_SIZE as u64) as usize,
        Source::Streaming { .. } => PAGE_SIZE,
    }
}

/// Returns the pages of `source` that hold the chunks of `bucket`, and possibly others.
fn read_source(
    environment: &Arc<TaskEnvironment>,
    input: &StageInput,
    source: &Source,
    bucket: usize,
    is_read_twice: bool,
) -> PageStream {
    let (node, attempt, is_shared) = match *source {
        Source::Inline(ref chunks) => return stream::iter([Ok(chunks.clone())]).boxed(),
        Source::Streaming { node, attempt } => (node, attempt, false),
        Source::Stored { node, attempt, byte_count } => {
            let has_several_readers = input.kind == ExchangeKind::Broadcast
                || (input.kind == ExchangeKind::Hash && byte_count <= SHARED_FETCH_LIMIT);
            (node, attempt, has_several_readers && node != environment.get_executor().get_node_id())
        }
    };
    let (query, bucket) = (environment.get_query_id(), (!is_shared).then_some(bucket));
    let is_shared =
        is_shared || (is_read_twice && node != environment.get_executor().get_node_id());
    let request = FetchRequest { query, attempt, share: input.share, bucket, position: 0 };
    let (environment, stage, page_size) =
        (environment.clone(), input.stage, estimate_page_size(source));
    // Only a few tasks read a gathered stage, so they cannot fill a link.
    let window_share = (input.kind != ExchangeKind::Gather).then_some(page_size);
    let read_next_page = move |position: Option<usize>| {
        let environment = environment.clone();
        async move {
            let Some(position) = position else { return Ok(None) };
            let request = FetchRequest { position, ..request };
            let page = match is_shared {
                true => fetch_shared_page(&environment, node, request, page_size).await,
                false => fetch_page(&environment, node, request, window_share)
                    .await
                    .map(|page| unpack_page(&environment, stage, page)),
            };
            page.map(Some).map_err(|error| convert_fetch_error(&environment, node, error))
        }
    };
    stream::try_unfold(Some(0), read_next_page).boxed()
}

/// The chunks of a page, and the position of the next.
type PageContent = (Vec<Chunk>, Option<usize>);

fn unpack_page(environment: &TaskEnvironment, stage: StageIndex, page: Page) -> PageContent {
    if let (Some(metrics), Some(report)) = (&environment.query_metrics, page.report) {
        metrics.add_report(stage, report);
    }
    (page.chunks, page.next_position)
}

type SharedPage = Shared<BoxFuture<'static, Result<PageContent, FetchError>>>;

/// The pages of one query that several threads or tasks of this node read.
#[derive(Default)]
struct SharedPages(Mutex<HashMap<FetchRequest, (SharedPage, MemoryReservation)>>);

/// Fetches a page once per node, as long as memory allows keeping it until the query ends.
fn fetch_shared_page(
    environment: &Arc<TaskEnvironment>,
    node: NodeId,
    request: FetchRequest,
    page_size: usize,
) -> SharedPage {
    let pages = environment.query_state.get_value::<SharedPages>();
    let mut pages = pages.0.lock();
    if let Some((page, _)) = pages.get(&request) {
        return page.clone();
    }
    let pool = environment.get_memory_pool();
    let (executor, environment) = (environment.get_executor(), environment.clone());
    let fetch = async move {
        fetch_page(&environment, node, request, Some(page_size))
            .await
            .map(|page| (page.chunks, page.next_position))
    };
    let page = fetch.boxed().shared();
    if !executor.is_memory_short(page_size) {
        let reservation = MemoryConsumer::new("exchange page").register(pool);
        reservation.grow(page_size);
        pages.insert(request, (page.clone(), reservation));
    }
    page
}

/// Notes a lost input for the scheduler. The client sees the error only if rows were already sent.
fn convert_fetch_error(environment: &TaskEnvironment, node: NodeId, error: FetchError) -> SqlError {
    match error {
        FetchError::Fatal(error) => error,
        FetchError::Lost { attempt, reason } => {
            environment.lost_input.get_or_init(|| attempt);
            let node = environment.get_executor().format_nodes([node]);
            let message =
                format!("the result is incomplete: the rows from node {node} were lost ({reason})");
            SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_hint("Run the query again.")
        }
    }
}

/// Decodes one chunk at a time, since a page can expand a hundredfold, and concatenates small ones.
pub(super) fn decode_pages(
    pages: PageStream,
    schema: SchemaRef,
) -> BoxStream<'static, SqlResult<RecordBatch>> {
    let chunks = pages.map_ok(|chunks| stream::iter(chunks).map(SqlResult::Ok)).try_flatten();
    coalesce_batches(chunks.map(move |chunk| decode_batch(&chunk?.bytes, &schema)).boxed())
}
