//! Fetches the DDL of published commits ahead of a backlog of rows.
//!
//! Logins and inserts use the newest catalog of their node, and read no cut that would show it to be old. So
//! while the replicas lack published commits, the node asks its peers for their catalog entries once a second.
//! Statements wait only for the first request of a backlog, so a failed link delays them once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use rumordb_replication::protocol::View;
use rumordb_replication::{NodeState, Replication};
use rumordb_types::{NodeId, OriginId, SqlResult, VersionVector};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::Maintenance;
use crate::remote::fetch_catalog_entries;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const FETCH_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a statement waits for the first request. It leaves time for the commit of a node that was just cut off.
const STATEMENT_TIMEOUT: Duration = Duration::from_millis(350);
/// The most nodes that one request asks for the DDL of their own commits.
const MAX_WRITER_COUNT: usize = 16;

/// The progress of [`run_fetch_rounds`].
#[derive(Default)]
pub(crate) struct PublishedDdl {
    /// Whether the current backlog has had a request, or a statement has given up waiting for one.
    is_requested: watch::Sender<bool>,
    /// Starts the next round early.
    demand: Notify,
    is_initial_fetch_complete: AtomicBool,
}

impl Maintenance {
    /// Waits briefly for the DDL in the backlog of this node, unless it has been requested before.
    pub async fn wait_for_published_ddl(&self) {
        let PublishedDdl { is_requested, demand, .. } = &self.published_ddl;
        if *is_requested.borrow() || !is_catching_up(&self.replication.get_view()) {
            return;
        }
        demand.notify_one();
        let mut receiver = is_requested.subscribe();
        _ = timeout(STATEMENT_TIMEOUT, receiver.wait_for(|&is_requested| is_requested)).await;
        is_requested.send_replace(true);
    }

    /// Returns whether the reachable peers have supplied the DDL that was published when this node became ready.
    pub fn has_initial_ddl(&self) -> bool {
        self.published_ddl.is_initial_fetch_complete.load(Ordering::Relaxed)
    }
}

/// The statements at a node that is not ready fetch the whole catalog of a peer themselves.
fn is_catching_up(view: &View) -> bool {
    view.has_backlog() && view.is_ready()
}

/// Runs until it is cancelled.
pub async fn run_fetch_rounds(maintenance: Arc<Maintenance>) {
    let Maintenance { replication, published_ddl: state, .. } = &*maintenance;
    let mut fetched = VersionVector::default();
    replication.set_fetched_ddl(fetched.clone()).await;
    for round_index in 0.. {
        let (view, start_time) = (replication.get_view(), Instant::now());
        let mut missing = VersionVector::default();
        if view.has_backlog() || !view.is_ready() || !maintenance.has_initial_ddl() {
            let commits =
                replication.get_storage().list_missing_commits(&view.build_newest_cut().vector);
            let is_new =
                |&(origin, sequence): &(OriginId, u64)| fetched.get_sequence(origin) < sequence;
            missing = commits.iter().filter(is_new).collect();
        }
        let interval = if missing.is_empty() { POLL_INTERVAL } else { FETCH_INTERVAL };
        if !missing.is_empty() {
            if let Err(error) = fetch_ddl(replication, missing, &mut fetched, round_index).await {
                tracing::warn!(%error, "cannot fetch the DDL of the commits that the replicas lack");
            }
            replication.set_fetched_ddl(fetched.clone()).await;
        }
        state.is_requested.send_replace(is_catching_up(&view));
        if view.is_ready() && start_time.elapsed() < FETCH_TIMEOUT {
            state.is_initial_fetch_complete.store(true, Ordering::Relaxed);
        }
        // A view keeps the replicas of its layout.
        drop(view);
        tokio::select! {
            () = sleep(interval) => {}
            () = state.demand.notified() => {}
        }
    }
}

/// Asks the other replicas of one local partition for the DDL of `commits`, and then some of the nodes that have
/// made the remaining ones. Those nodes change with `round_index`.
async fn fetch_ddl(
    replication: &Replication,
    commits: VersionVector,
    fetched: &mut VersionVector,
    round_index: usize,
) -> SqlResult<()> {
    let (network, own_node) = (replication.get_network(), replication.get_network().get_node_id());
    let is_reachable =
        |node: &NodeId| replication.get_view().get_node_state(*node) != NodeState::Down;
    let layout = network.get_layout();
    let partition = layout.list_node_partitions(own_node).next();
    let partition = partition.unwrap_or(&layout.partitions[round_index % layout.partitions.len()]);
    let peers = partition.replicas.iter().copied().filter(|&node| node != own_node);
    let peers = peers.filter(is_reachable).collect();
    let commits =
        fetch_catalog_entries(replication, peers, commits, fetched, FETCH_TIMEOUT).await?;
    let writers = commits.iter().map(|(origin, _)| origin.get_node()).dedup();
    let writers = writers.filter(is_reachable).collect_vec();
    let group_index = round_index % writers.len().div_ceil(MAX_WRITER_COUNT).max(1);
    let group = writers.chunks(MAX_WRITER_COUNT).nth(group_index).unwrap_or_default().to_vec();
    fetch_catalog_entries(replication, group, commits, fetched, FETCH_TIMEOUT).await.map(drop)
}
