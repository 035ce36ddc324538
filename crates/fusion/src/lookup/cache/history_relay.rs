//! Combines the requests for histories, so that their traffic does not grow with the number of queries.
//!
//! The tasks of a node, the nodes of a group and the groups of a region each have one call in flight.
//! A request shares the latest call if that answers it, and otherwise joins the next. The relays change
//! every second, so a slow or silent one delays few requests.
//!
//! The calls for old cuts have batches of their own. They are larger, and lack a table if one floor is too old.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::{Executor, QueryId};
use rumordb_types::hash::hash_integer;
use rumordb_types::{Cut, SqlResult};
use tokio::time::{Instant, sleep_until};

use super::gather::{
    OwnerResponse, RequestSender, RowCaller, build_unavailable_error, read_partitions,
    register_service, uses_relays,
};
use super::history_protocol::{EncodedHistories, HistoryResponse};
use super::protocol::{EncodedRequest, Role, RowRequest};
use crate::wire::{build_protocol_error, decode_message};

/// A region of more nodes has groups.
const MAX_UNGROUPED_NODE_COUNT: usize = 12;
/// The time for which a relay waits for further requests after the first.
const BATCH_WINDOW: Duration = Duration::from_millis(1);
/// The least time between two calls of a relay, for each node of the cluster.
const INTERVAL_PER_NODE: Duration = Duration::from_micros(80);
/// The time after which the next relay is asked too. Each exceeds the hedge delays below it.
const REGION_HEDGE_DELAY: Duration = Duration::from_millis(250);
const GROUP_HEDGE_DELAY: Duration = Duration::from_millis(300);

/// A call for old cuts takes longer, and its hedges cost more.
const PAST_HEDGE_DELAY_FACTOR: u32 = 3;

/// The cuts that a call adds to the histories.
#[derive(Clone, Copy)]
pub(super) enum Period {
    /// Those above their ceiling.
    Recent,
    /// Those below their floor too.
    Past,
}

pub(super) type HistoryResult = SqlResult<Arc<HistoryResponse>>;

/// The union of some requests, and its future result.
#[derive(Clone)]
struct Batch {
    request: Arc<RowRequest>,
    result: Shared<BoxFuture<'static, HistoryResult>>,
}

/// Makes one call at a time, for all requests that have arrived since the previous one.
#[derive(Default)]
pub(super) struct RequestBatcher {
    /// The batch that accepts requests.
    open_batch: Mutex<Option<Batch>>,
    /// The batch of the running or the last call.
    last_batch: Mutex<Option<(Batch, Instant)>>,
    /// When the last call started. It is locked during a call.
    start_time: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
pub(super) struct Relays {
    /// Each by [`Period`].
    group: [Arc<RequestBatcher>; 2],
    region: [Arc<RequestBatcher>; 2],
}

impl RequestBatcher {
    /// Returns a response with the tables of `request` and a floor within its label's. It covers the cut of
    /// `request`, or else its call has started after this one. `make_call` gets the union of a batch.
    pub async fn submit_request<F: Future<Output = HistoryResult> + Send + 'static>(
        self: &Arc<Self>,
        request: &RowRequest,
        min_interval: Duration,
        make_call: impl FnOnce(Arc<RowRequest>) -> F + Send + 'static,
    ) -> HistoryResult {
        let last_batch = self.last_batch.lock().clone();
        if let Some((batch, _)) =
            last_batch.filter(|(last, _)| last.request.includes_tables(request))
            && let Ok(response) = batch.result.await
            && response.range.ceiling.covers(&request.cut.vector)
            && request.label.iter().all(|label| label.floor.covers(&response.range.floor))
            && request.tables.iter().all(|table| response.find_table(table.schema.id).is_some())
        {
            return Ok(response);
        }
        let result = {
            let mut open_batch = self.open_batch.lock();
            let batch = open_batch.get_or_insert_with(|| {
                let task = tokio::spawn(Arc::clone(self).run_batch(min_interval, make_call));
                let result = task.map(|result| result.map_err(build_unavailable_error)?);
                Batch { request: request.clone().into(), result: result.boxed().shared() }
            });
            let union = Arc::make_mut(&mut batch.request);
            union.extend_request(request.label.as_ref(), &request.tables);
            union.cut.join(&request.cut);
            batch.result.clone()
        };
        result.await
    }

    /// Forgets the last response if it is older than `max_age`.
    pub fn evict_response(&self, max_age: Duration) {
        self.last_batch.lock().take_if(|(_, time)| time.elapsed() > max_age);
    }

    async fn run_batch<F: Future<Output = HistoryResult>>(
        self: Arc<Self>,
        min_interval: Duration,
        make_call: impl FnOnce(Arc<RowRequest>) -> F,
    ) -> HistoryResult {
        let mut start_time = self.start_time.lock().await;
        if !min_interval.is_zero() {
            let window_end = Instant::now() + BATCH_WINDOW;
            sleep_until(start_time.map_or(window_end, |time| window_end.max(time + min_interval)))
                .await;
        }
        let batch = self.open_batch.lock().take().expect("only this task closes its batch");
        let request = Arc::clone(&batch.request);
        *self.last_batch.lock() = Some((batch, *start_time.insert(Instant::now())));
        make_call(request).await
    }
}

impl Relays {
    pub fn evict_responses(&self, max_age: Duration) {
        self.group.iter().chain(&self.region).for_each(|batcher| batcher.evict_response(max_age));
    }
}

pub(super) fn start_history_service(executor: &Arc<Executor>) {
    register_service(executor, HistoryResponse::SERVICE, answer_request);
}

async fn answer_request(executor: Arc<Executor>, request: Bytes) -> SqlResult<EncodedHistories> {
    let (role, request): (Role, EncodedRequest) = decode_message(&request)?;
    let (request, relays) =
        (request.decode_request(&executor)?, executor.get_node_state::<Relays>());
    let interval = INTERVAL_PER_NODE * executor.get_network().get_layout().nodes.len() as u32;
    let period = match role {
        Role::PastRegionRelay | Role::PastGroupRelay => Period::Past,
        _ => Period::Recent,
    };
    let response: Arc<HistoryResponse> = match role {
        Role::Owner(partitions) => {
            Arc::new(read_partitions(&executor, request.clone(), partitions).await?)
        }
        Role::Collector(groups) => {
            let sender =
                RequestSender { executor: &executor, environment: None, request: &request };
            Arc::new(sender.call_owners(&groups).await?)
        }
        Role::RefreshRelay | Role::PastRegionRelay => {
            let make_call = async move |request: Arc<RowRequest>| {
                call_owners(&create_caller(executor).await?, &request).await
            };
            relays.region[period as usize].submit_request(&request, interval, make_call).await?
        }
        Role::GroupRelay | Role::PastGroupRelay => {
            let make_call = async move |request: Arc<RowRequest>| {
                call_region_relay(&create_caller(executor).await?, &request, period).await
            };
            relays.group[period as usize].submit_request(&request, interval, make_call).await?
        }
        Role::QueryRelay(_) => return Err(build_protocol_error("expected a role for histories")),
    };
    Ok(response.encode_response(&request))
}

/// Returns a caller whose cut is this node's newest readable one.
pub(super) async fn create_caller(executor: Arc<Executor>) -> SqlResult<RowCaller> {
    let read_plan = executor.get_replication().choose_cut(&Cut::default()).await?;
    Ok(RowCaller { executor, query: QueryId::generate_random(), read_plan, environment: None })
}

/// Asks for the histories above the floor of the label of `request`, through as many relays as the region needs.
pub(super) async fn fetch_histories(
    caller: &RowCaller,
    request: &RowRequest,
    period: Period,
) -> HistoryResult {
    let (layout, node) = (&caller.read_plan.layout, caller.executor.get_network().get_node_id());
    let region = layout.get_node(node).map(|node| &node.region);
    let nodes = layout.nodes.iter().filter(|other| Some(&other.region) == region).collect_vec();
    if !uses_relays(layout) {
        return call_owners(caller, request).await;
    } else if nodes.len() <= MAX_UNGROUPED_NODE_COUNT {
        return call_region_relay(caller, request, period).await;
    }
    let group = nodes.iter().position(|other| other.id == node).unwrap_or(0) / nodes.len().isqrt();
    let (role, hedge_delay) = match period {
        Period::Recent => (Role::GroupRelay, GROUP_HEDGE_DELAY),
        Period::Past => (Role::PastGroupRelay, GROUP_HEDGE_DELAY * PAST_HEDGE_DELAY_FACTOR),
    };
    caller.call_relay(request, &role, compute_seed(1 + group), hedge_delay).await.map(Arc::new)
}

async fn call_region_relay(
    caller: &RowCaller,
    request: &RowRequest,
    period: Period,
) -> HistoryResult {
    let (role, hedge_delay) = match period {
        Period::Recent => (Role::RefreshRelay, REGION_HEDGE_DELAY),
        Period::Past => (Role::PastRegionRelay, REGION_HEDGE_DELAY * PAST_HEDGE_DELAY_FACTOR),
    };
    caller.call_relay(request, &role, compute_seed(0), hedge_delay).await.map(Arc::new)
}

/// The owners wait only for the caller's cut, because that of one request may have unreachable commits.
async fn call_owners(caller: &RowCaller, request: &RowRequest) -> HistoryResult {
    let mut request = RowRequest { cut: caller.read_plan.cut.clone(), ..request.clone() };
    request.label.iter_mut().for_each(|label| label.ceiling.clone_from(&request.cut.vector));
    let response: HistoryResponse = caller.gather_responses(&request).await?;
    if response.range.ceiling.covers(&response.range.floor) {
        return Ok(Arc::new(response));
    }
    // An owner lacks a commit of the floor.
    request.label.iter_mut().for_each(|label| label.floor.meet(&request.cut.vector));
    caller.gather_responses(&request).await.map(Arc::new)
}

/// Selects the relay with `index` for the current second. A wrong clock only costs further calls.
fn compute_seed(index: usize) -> u64 {
    let second = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    hash_integer((second << 16) as i64 + index as i64)
}
