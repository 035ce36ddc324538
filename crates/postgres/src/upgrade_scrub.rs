//! Scrubs the replicas that commit 629d09a has stored, if other replicas may have discarded what they hold.
//!
//! Commit 629d09a discards an upsert by the time of its row alone, and later releases keep it until its
//! assigned time has expired too. A replica that differs from both others is refilled by the scrub.

use std::sync::Arc;
use std::time::Duration;

use rumordb_replication::{NodeState, Replication};
use rumordb_types::CommitId;

use crate::expiry::poll_condition;
use crate::node::convert_join_error;
use crate::system::fetch_acknowledged_commits;

/// How long the scrub waits for the nodes to answer, and then for the replicas to converge.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs once, at the first start on a data directory of commit 629d09a or earlier.
pub async fn scrub_legacy_upserts(replication: Arc<Replication>) {
    wait_for_convergence(&replication).await;
    let storage = replication.get_storage().clone();
    let search = tokio::task::spawn_blocking(move || storage.has_retained_legacy_upserts());
    match search.await.map_err(convert_join_error).flatten() {
        Ok(true) => replication.get_storage().request_scrub(),
        Ok(false) => {}
        Err(error) => tracing::warn!(%error, "cannot search the upserts of earlier releases"),
    }
}

/// Waits until all nodes hold the acknowledged commits. A replica that lags has no digest to compare.
async fn wait_for_convergence(replication: &Replication) {
    let are_nodes_up = || async {
        replication.list_node_states().iter().all(|(_, state)| *state == NodeState::Up)
    };
    poll_condition(CONVERGENCE_TIMEOUT, are_nodes_up).await;
    let acknowledged = fetch_acknowledged_commits(replication).await;
    let has_converged = || async {
        let view = replication.get_view();
        let commits = view.get_seals().select_valid_commits(&acknowledged.commits);
        commits
            .iter()
            .all(|(origin, sequence)| view.is_on_every_node(CommitId { origin, sequence }))
    };
    poll_condition(CONVERGENCE_TIMEOUT, has_converged).await;
}
