//! Lets the concurrent queries of one region share the execution of a scan, whichever nodes they reach.
//!
//! A query visits every node, so a thousand a second would be a thousand tasks a second on each. A
//! coordinator therefore sends the [`MergedScan`] of a repeated query to the node of its region that the
//! scan's hash selects, its *delegate* (`service`). That node runs the scan once for all queries that are
//! waiting (`queue`), at a cut that includes each of theirs. That cut becomes the cut of each query (I4, I5).
//!
//! Only readable commits are shared. A query whose cut has others, which are its own writes, gets an execution
//! of its own if no other such query has one. Otherwise it waits until those are readable, and then shares.
//!
//! No result is kept, and no query joins an execution that has already started. After any failure, the
//! coordinator runs the query itself.

mod queue;
mod service;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rumordb_execution::{
    Executor, MetricsHandle, QueryMetrics, ResourceShare, StageGraph, StageMetrics,
};
use rumordb_network::TrafficClass;
use rumordb_replication::ReadPlan;
use rumordb_types::hash::hash_bytes;
use rumordb_types::{Cut, NodeId, VersionVector};

pub use self::service::start_delegate_service;
use self::service::{DELEGATE_SERVICE, DelegateRequest, DelegateResponse, ExecutionOptions};
use crate::partials::MergedScan;
use crate::wire::{decode_batch, decode_message, encode_message};

/// On fewer nodes, the call to a delegate costs a good part of what the scan's own calls do.
const MIN_NODE_COUNT: usize = 9;
const FIRST_PROTOCOL_VERSION: u8 = 9;
/// The delegates that a query tries. The next one is called if the previous has failed, is silent or is late.
const MAX_DELEGATE_COUNT: usize = 2;
/// The time after which a delegate that has not responded is probed.
const PROBE_DELAY: Duration = Duration::from_millis(100);
/// The time after which the next delegate is called too. A link can pass probes and lose requests.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How long gossip may take to report the cut of a response as readable.
const GOSSIP_TIMEOUT: Duration = Duration::from_millis(500);
const GOSSIP_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// The cut of a response counts as readable for this long. Gossip has reported it by then.
const READABLE_PERIOD: Duration = Duration::from_secs(5);
const MAX_SCAN_COUNT: usize = 1024;

/// A query whose scan a delegate has run.
pub struct DelegatedQuery {
    /// The remaining stages, which run on the coordinator.
    pub graph: StageGraph,
    /// The cut that the scan has read. It includes the one that the coordinator had chosen.
    pub cut: Cut,
    /// The work of the execution, unless that is reported to another of its queries.
    pub metrics: MetricsHandle,
}

/// A value for each recent scan, by its hash. It is emptied when it has [`MAX_SCAN_COUNT`] entries.
#[derive(Default)]
struct ScanMap<T>(Mutex<HashMap<u64, T>>);

impl<T: Copy> ScanMap<T> {
    fn get_value(&self, hash: u64) -> Option<T> {
        self.0.lock().get(&hash).copied()
    }

    /// Returns the value of `hash`, or inserts `value` and returns `None`.
    fn get_or_insert_value(&self, hash: u64, value: T) -> Option<T> {
        let existing = self.get_value(hash);
        if existing.is_none() {
            self.insert_value(hash, value);
        }
        existing
    }

    fn insert_value(&self, hash: u64, value: T) {
        let mut values = self.0.lock();
        if values.len() >= MAX_SCAN_COUNT {
            values.clear();
        }
        values.insert(hash, value);
    }
}

/// What one coordinator remembers of its delegated scans.
struct DelegationHistory {
    /// By the hash of each scan that has occurred, whether its result is small enough.
    scans: ScanMap<bool>,
    /// The join of the cuts of recent responses, and the time of the first of them.
    recent_cuts: Mutex<(VersionVector, Instant)>,
}

impl Default for DelegationHistory {
    fn default() -> Self {
        let recent_cuts = (VersionVector::default(), Instant::now()).into();
        Self { scans: ScanMap::default(), recent_cuts }
    }
}

impl DelegationHistory {
    /// Returns whether `cut` has only commits that a node of this region has found readable. Any other
    /// could delay or fail the queries of other sessions.
    fn is_readable(&self, executor: &Executor, cut: &Cut) -> bool {
        let mut vector = executor.get_replication().get_view().get_readable_cut().vector.clone();
        let (recent_vector, time) = &*self.recent_cuts.lock();
        if time.elapsed() < 2 * READABLE_PERIOD {
            vector.join(recent_vector);
        }
        vector.covers(&cut.vector)
    }

    fn record_cut(&self, cut: &Cut) {
        let mut recent_cuts = self.recent_cuts.lock();
        match recent_cuts.1.elapsed() < READABLE_PERIOD {
            true => recent_cuts.0.join(&cut.vector),
            false => *recent_cuts = (cut.vector.clone(), Instant::now()),
        }
    }
}

/// Has a delegate run the scan of `graph`, at a cut that includes that of `read_plan`. Returns `None` if
/// the caller must run `graph` itself. The plan must not depend on the cut, or on uncommitted writes.
pub async fn delegate_scan(
    executor: &Arc<Executor>,
    graph: &StageGraph,
    read_plan: &ReadPlan,
    share: ResourceShare,
) -> Option<DelegatedQuery> {
    if read_plan.layout.nodes.len() < MIN_NODE_COUNT
        || read_plan.replicas.iter().any(Vec::is_empty)
        || share.memory_percent != ResourceShare::default().memory_percent
    {
        return None;
    }
    let scan = MergedScan::from_graph(graph)?;
    let (history, hash) =
        (executor.get_node_state::<DelegationHistory>(), hash_bytes(&scan.encoded_scan));
    let is_small = history.scans.get_or_insert_value(hash, true);
    let is_readable = history.is_readable(executor, &read_plan.cut);
    // The delegate may read from replicas that this node cannot reach.
    let lacks_replicas = read_plan.replicas.iter().any(|replicas| replicas.len() == 1);
    if is_small == Some(false) || lacks_replicas && !is_readable {
        return None;
    }
    let has_combiner = graph.stages[0].combiner.is_some();
    let request = DelegateRequest {
        encoded_scan: scan.encoded_scan.clone(),
        cut: executor.get_replication().compact_cut(&read_plan.cut),
        options: ExecutionOptions { worker_count: scan.worker_count, has_combiner, share },
        is_new: is_small.is_none(),
        is_readable,
    };
    let delegates = executor.rank_region_nodes(read_plan, hash);
    let (cut, groups, nodes) = match call_delegates(executor, delegates, &request).await? {
        DelegateResponse::Groups { cut, groups, nodes } => (cut, groups, nodes),
        DelegateResponse::TooLarge => {
            history.scans.insert_value(hash, false);
            return None;
        }
        DelegateResponse::Failed => return None,
    };
    let cut = executor.get_replication().expand_cut(&cut).ok()?;
    // The delegate omits a commit that it knows to be void.
    cut.vector.covers(&read_plan.cut.vector).then_some(())?;
    if lacks_replicas {
        tokio::time::timeout(GOSSIP_TIMEOUT, wait_until_readable(executor, &cut)).await.ok()?;
    }
    let graph = decode_batch(&groups).and_then(|groups| scan.substitute_groups(graph, &groups));
    let graph =
        graph.inspect_err(|error| tracing::debug!(%error, "cannot use a merged scan")).ok()?;
    if is_readable {
        history.record_cut(&cut);
    }
    let stages = vec![StageMetrics { nodes, ..StageMetrics::default() }];
    Some(DelegatedQuery {
        graph,
        cut,
        metrics: QueryMetrics { stages, ..Default::default() }.into(),
    })
}

async fn wait_until_readable(executor: &Executor, cut: &Cut) {
    while !executor.get_replication().get_view().get_readable_cut().vector.covers(&cut.vector) {
        tokio::time::sleep(GOSSIP_CHECK_INTERVAL).await;
    }
}

/// Returns the first response of the first few `delegates`.
async fn call_delegates(
    executor: &Executor,
    delegates: Vec<NodeId>,
    request: &DelegateRequest,
) -> Option<DelegateResponse> {
    let (network, request) = (executor.get_network(), encode_message(request).ok()?);
    let is_supported =
        |&node: &NodeId| network.get_protocol_version(node) >= Some(FIRST_PROTOCOL_VERSION);
    let mut calls = FuturesUnordered::new();
    let delegates =
        Vec::from_iter(delegates.into_iter().filter(is_supported).take(MAX_DELEGATE_COUNT));
    for &delegate in &delegates {
        calls.push(network.call_service(
            delegate,
            TrafficClass::Query,
            DELEGATE_SERVICE,
            request.clone(),
        ));
        let wait_for_silence = async {
            tokio::time::sleep(PROBE_DELAY).await;
            executor.wait_until_silent(delegate).await;
        };
        tokio::select! {
            biased;
            Some(response) = calls.next() => {
                if let Some(response) = response.ok().and_then(|bytes| decode_message(&bytes).ok()) {
                    return Some(response);
                }
            }
            () = wait_for_silence => executor.suspect_node(delegate),
            () = tokio::time::sleep(HEDGE_DELAY), if delegates.last() != Some(&delegate) => {}
        }
    }
    None
}
