//! The delegate's side: the messages, and one execution of a merged scan.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow::compute::concat_batches;
use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use rumordb_execution::{CompactCut, Executor, NodeMetrics, ReadDeadline, ResourceShare};
use rumordb_network::ServiceId;
use rumordb_replication::ReadPlan;
use rumordb_sql::convert_error;
use rumordb_types::array::compute_batch_size;
use rumordb_types::hash::hash_bytes;
use rumordb_types::{Cut, NodeId, SqlResult};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::queue::{ScanQueue, Waiter};
use super::{ScanMap, wait_until_readable};
use crate::partials::MergedScan;
use crate::wire::{decode_message, encode_batch, encode_message};

/// Takes a [`DelegateRequest`], and returns a [`DelegateResponse`].
pub(super) const DELEGATE_SERVICE: ServiceId = ServiceId(58);
const MAX_RESULT_SIZE: usize = 4 << 20;
/// An execution gives up unavailable data this long before a statement would, so that each of its
/// queries can still run by itself and fail within its own deadline.
const FALLBACK_TIME: Duration = Duration::from_secs(4);
/// How long a query waits for its writes to become readable. It is part of [`FALLBACK_TIME`].
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub(super) struct DelegateRequest {
    pub encoded_scan: Bytes,
    pub cut: CompactCut,
    pub options: ExecutionOptions,
    /// Whether the coordinator has not run the scan before.
    pub is_new: bool,
    /// Whether a node of the region has found `cut` readable.
    pub is_readable: bool,
}

/// An execution uses the options of one of its queries. They do not change its result.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ExecutionOptions {
    pub worker_count: usize,
    pub has_combiner: bool,
    pub share: ResourceShare,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum DelegateResponse {
    /// Only one query of an execution gets the metrics of its `nodes`.
    Groups {
        cut: CompactCut,
        groups: Bytes,
        nodes: BTreeMap<NodeId, NodeMetrics>,
    },
    TooLarge,
    Failed,
}

/// An encoded scan, and the CPU weight of its queries.
type QueueKey = (Bytes, u16);

/// The scans for which this node is the delegate.
#[derive(Default)]
struct DelegatedScans {
    /// The sender to the task of each queue that has a waiting query.
    queues: Mutex<HashMap<QueueKey, mpsc::UnboundedSender<Waiter>>>,
    /// By the hash of a scan, the duration of its recent undisturbed executions.
    durations: ScanMap<Duration>,
    /// The scans that any coordinator has requested.
    known_scans: ScanMap<()>,
    /// By the hash of a scan, the one permit for an execution at a cut that is not readable.
    private_permits: Mutex<HashMap<u64, Weak<Semaphore>>>,
}

impl DelegatedScans {
    fn open_private_permit(&self, hash: u64) -> Arc<Semaphore> {
        let mut permits = self.private_permits.lock();
        permits.retain(|_, permit| permit.strong_count() > 0);
        permits.get(&hash).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permit = Arc::new(Semaphore::new(1));
            permits.insert(hash, Arc::downgrade(&permit));
            permit
        })
    }
}

/// Makes the node of `executor` run merged scans for the other nodes of its region.
pub fn start_delegate_service(executor: &Arc<Executor>) {
    let weak_executor = Arc::downgrade(executor);
    executor.get_network().register_handler(DELEGATE_SERVICE, move |_, request: Bytes| {
        let executor = weak_executor.upgrade();
        async move {
            let response =
                async { encode_message(&serve_request(executor?, &request).await?).ok() };
            // An empty response makes the caller try the next delegate.
            response.await.unwrap_or_default()
        }
    });
}

async fn serve_request(executor: Arc<Executor>, request: &[u8]) -> Option<DelegateResponse> {
    let DelegateRequest { encoded_scan, cut, options, is_new, is_readable } =
        decode_message(request).ok()?;
    let replication = Some(executor.get_replication()).filter(|node| node.is_ready())?;
    let (scans, hash) = (executor.get_node_state::<DelegatedScans>(), hash_bytes(&encoded_scan));
    // A scan that may never repeat runs on its coordinator, where a late one is not run twice.
    if scans.known_scans.get_or_insert_value(hash, ()).is_none() && is_new {
        return Some(DelegateResponse::Failed);
    }
    let cut = replication.expand_cut(&cut).ok()?;
    if !is_readable {
        let permit = scans.open_private_permit(hash);
        tokio::select! {
            biased;
            () = wait_until_readable(&executor, &cut) => {}
            _permit = permit.acquire() => {
                return Some(start_execution(&executor, encoded_scan, cut.clone(), options).await);
            }
            () = tokio::time::sleep(PUBLICATION_TIMEOUT) => return Some(DelegateResponse::Failed),
        }
    }
    add_waiter(executor, encoded_scan, cut, options)?.await.ok()
}

fn add_waiter(
    executor: Arc<Executor>,
    encoded_scan: Bytes,
    cut: Cut,
    options: ExecutionOptions,
) -> Option<oneshot::Receiver<DelegateResponse>> {
    let (sender, response) = oneshot::channel();
    let scans = executor.get_node_state::<DelegatedScans>();
    let mut queues = scans.queues.lock();
    let queue = queues.entry((encoded_scan, options.share.cpu_weight)).or_insert_with_key(|key| {
        let (sender, arrivals) = mpsc::unbounded_channel();
        tokio::spawn(run_queue(executor.clone(), key.clone(), arrivals));
        sender
    });
    queue.send(Waiter { cut, options, sender }).ok().map(|()| response)
}

/// Serves the `arrivals` of the queue with `key` until no query waits.
async fn run_queue(
    executor: Arc<Executor>,
    key: QueueKey,
    mut arrivals: mpsc::UnboundedReceiver<Waiter>,
) {
    let (scans, hash) = (executor.get_node_state::<DelegatedScans>(), hash_bytes(&key.0));
    let start_execution = |cut, options| start_execution(&executor, key.0.clone(), cut, options);
    let mut queue = ScanQueue::new(scans.durations.get_value(hash));
    loop {
        queue.serve_waiters(&mut arrivals, &start_execution).await;
        queue.typical_duration.inspect(|&duration| scans.durations.insert_value(hash, duration));
        let mut queues = scans.queues.lock();
        if arrivals.is_empty() {
            queues.remove(&key);
            return;
        }
    }
}

/// Starts [`execute_scan`]. Dropping the result cancels it.
fn start_execution(
    executor: &Arc<Executor>,
    encoded_scan: Bytes,
    cut: Cut,
    options: ExecutionOptions,
) -> BoxFuture<'static, DelegateResponse> {
    let execution = execute_scan(executor.clone(), encoded_scan, cut, options);
    let task = AbortOnDropHandle::new(executor.get_short_query_runtime().spawn(execution));
    let convert_error = |error| {
        tracing::debug!(%error, "a merged scan has failed");
        DelegateResponse::Failed
    };
    task.map(move |result| {
        result.map_or(DelegateResponse::Failed, |result| result.unwrap_or_else(convert_error))
    })
    .boxed()
}

/// Runs `encoded_scan` at the join of `cut` and the newest readable frontier.
async fn execute_scan(
    executor: Arc<Executor>,
    encoded_scan: Bytes,
    cut: Cut,
    options: ExecutionOptions,
) -> SqlResult<DelegateResponse> {
    let graph = MergedScan::build_graph(&encoded_scan, options.worker_count, options.has_combiner)?;
    let (replication, deadline) =
        (executor.get_replication(), ReadDeadline::from(Some(FALLBACK_TIME)));
    let read_plan = replication.choose_cut_by_deadline(&cut, deadline).await?;
    let cut = replication.compact_cut(&read_plan.cut);
    let read_plan = ReadPlan { deadline, ..read_plan };
    let mut rows = executor.execute_in_share(graph, read_plan, options.share)?;
    let reservation = MemoryConsumer::new("merged scan").register(executor.get_memory_pool());
    let (mut batches, mut size) = (Vec::new(), 0);
    while let Some(batch) = rows.try_next().await? {
        size += compute_batch_size(&batch);
        if size > MAX_RESULT_SIZE {
            return Ok(DelegateResponse::TooLarge);
        }
        // The rows also exist in their concatenation and its encoding.
        reservation.try_resize(3 * size).map_err(convert_error)?;
        batches.push(batch);
    }
    let groups = encode_batch(&concat_batches(&rows.get_schema(), &batches)?)?;
    let nodes = rows.get_metrics_handle().get_metrics().sum_by_node();
    Ok(DelegateResponse::Groups { cut, groups, nodes })
}
