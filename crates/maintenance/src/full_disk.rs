//! Tells a node with a full disk which tables were dropped.
//!
//! A `DROP` can follow rows that no replica has room for, and then arrives only once they have. So the
//! node fetches the DDL of the commits that it lacks, and storage discards by that catalog.

use std::sync::Arc;
use std::time::Duration;

use rumordb_replication::service::convert_join_error;
use rumordb_replication::{NodeState, Replication};
use rumordb_types::{SqlResult, VersionVector};

use crate::expiry::compute_round_interval;
use crate::remote::{fetch_acknowledged_commits, fetch_catalog_entries};

/// The time between two fetches, in rounds of expiry. Each calls all nodes.
const ROUNDS_PER_FETCH: u32 = 5;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs until it is cancelled.
pub async fn run_full_disk_rounds(replication: Arc<Replication>) {
    loop {
        let node_count = replication.list_node_states().len();
        tokio::time::sleep(ROUNDS_PER_FETCH * compute_round_interval(node_count)).await;
        if let Err(error) = fetch_ddl_if_disk_is_full(&replication).await {
            tracing::warn!(%error, "cannot fetch the DDL that a full disk has no room for");
        }
    }
}

async fn fetch_ddl_if_disk_is_full(replication: &Replication) -> SqlResult<()> {
    let storage = replication.get_storage().clone();
    let is_disk_full = tokio::task::spawn_blocking(move || storage.is_disk_full());
    if !is_disk_full.await.map_err(convert_join_error)? {
        return Ok(());
    }
    let acknowledged = fetch_acknowledged_commits(replication).await;
    let commits = replication.get_storage().list_missing_commits(&acknowledged.commits);
    let own_node = replication.get_network().get_node_id();
    let states = replication.list_node_states().into_iter();
    let peers = states.filter(|&(node, state)| node != own_node && state != NodeState::Down);
    let (peers, known_commits) =
        (peers.map(|(node, _)| node).collect(), &mut VersionVector::default());
    fetch_catalog_entries(replication, peers, commits, known_commits, FETCH_TIMEOUT).await.map(drop)
}
