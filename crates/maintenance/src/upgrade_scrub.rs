//! Scrubs the replicas that commit 629d09a has stored, if other replicas may have discarded what they hold.
//!
//! Commit 629d09a discards an upsert by the time of its row alone, and later releases keep it until its
//! assigned time has expired too. A replica that differs from both others is refilled by the scrub.

use std::sync::Arc;

use rumordb_replication::service::convert_join_error;
use rumordb_replication::{NodeState, Replication};
use rumordb_types::CommitId;
use tokio::time::sleep;

use crate::expiry::compute_round_interval;
use crate::remote::fetch_acknowledged_commits;

/// Runs once, at the first start on a data directory of commit 629d09a or earlier.
pub async fn scrub_legacy_upserts(replication: Arc<Replication>) {
    wait_for_convergence(&replication).await;
    let storage = replication.get_storage().clone();
    let search = tokio::task::spawn_blocking(move || storage.has_retained_legacy_upserts());
    match search.await.map_err(convert_join_error).flatten() {
        Ok(true) => {
            tracing::info!(
                "scrubbing the replicas, which hold expired upserts of an earlier release"
            );
            replication.get_storage().request_scrub();
        }
        Ok(false) => {}
        Err(error) => tracing::warn!(%error, "cannot search the upserts of earlier releases"),
    }
}

/// Waits until all nodes hold the acknowledged commits. A replica that lags has no digest to compare,
/// and may lack the expiry.
async fn wait_for_convergence(replication: &Replication) {
    let commits = loop {
        // After a start, a node counts as up before it has answered.
        let acknowledged = fetch_acknowledged_commits(replication).await;
        let states = replication.list_node_states();
        if states.iter().all(|(node, state)| {
            *state == NodeState::Up && acknowledged.answering_nodes.contains(node)
        }) {
            break acknowledged.commits;
        }
        sleep(compute_round_interval(states.len())).await;
    };
    loop {
        let view = replication.get_view();
        let valid_commits = view.get_seals().select_valid_commits(&commits);
        let mut ends = valid_commits.iter().map(|(origin, sequence)| CommitId { origin, sequence });
        if view.is_ready() && ends.all(|end| view.is_on_every_node(end)) {
            return;
        }
        sleep(compute_round_interval(replication.list_node_states().len())).await;
    }
}
