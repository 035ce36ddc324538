//! Decides whether an empty catalog is that of a new cluster, or only that of an empty disk.
//!
//! Replaced machines that reach only each other have the same files and get the same messages as the first
//! nodes of a new cluster. So an empty catalog counts only once every member has answered this process,
//! or an earlier one on the same data directory. An operator who knows that the cluster is new can
//! *bootstrap* it instead, which gives the catalog its first entry.

use std::time::{Duration, Instant};

use rumordb_catalog::Catalog;
use rumordb_replication::{CommitRequest, NodeState};
use rumordb_types::{Cut, SqlError, SqlResult, SqlState};

use super::Session;

/// How long a node on an empty disk waits for the catalog of a peer, if some node is down.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long it waits otherwise, as while the nodes of a large new cluster greet each other.
const GREETING_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a bootstrap waits for the other nodes to see its entry.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(30);

impl Session {
    /// Returns whether the catalog is empty, and another node may have one that is not.
    pub(super) fn lacks_catalog(&self) -> bool {
        let replication = &self.node.replication;
        // A node is also ready if all replicas of its partitions are empty.
        let is_verified =
            || self.node.has_joined_new_cluster || replication.get_view().is_disk_verified();
        replication.get_storage().get_catalog().get_version().is_empty()
            && !(replication.is_ready() && is_verified())
            && replication.list_node_states().len() > 1
    }

    /// Waits until this node has a catalog or all members have answered, unless all its peers are down.
    pub(super) async fn wait_for_first_catalog(&mut self) {
        let start_time = Instant::now();
        while self.lacks_catalog() {
            let states = self.node.replication.list_node_states();
            let down_count = states.iter().filter(|&&(_, state)| state == NodeState::Down).count();
            let timeout = if down_count == 0 { GREETING_TIMEOUT } else { OUTAGE_TIMEOUT };
            if down_count + 1 >= states.len() || start_time.elapsed() >= timeout {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            self.synchronize_catalog().await;
        }
    }

    /// Fails if the catalog may be empty only because the disk is. Call it after [`Self::refresh_catalog`].
    pub(super) fn check_catalog_is_received(&self) -> SqlResult<()> {
        if !self.lacks_catalog() {
            return Ok(());
        }
        let own_node = self.node.replication.get_network().get_node_id();
        let message = format!(
            "node {} has an empty disk, and reaches no node that knows the tables",
            self.format_node_names(&[own_node])
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_hint(
            "Connect to another node. If the cluster is new, start all its nodes or run `rumordb admin bootstrap`.",
        ))
    }

    /// Declares the cluster to be new, unless a reachable node knows of a commit.
    pub(super) async fn bootstrap_cluster(&mut self) -> SqlResult<()> {
        self.refresh_catalog().await?;
        let replication = self.node.replication.clone();
        if !replication.get_storage().get_catalog().get_version().is_empty()
            || !replication.get_view().build_newest_cut().vector.is_empty()
        {
            let message = "the cluster needs no bootstrap, because it already has commits";
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        replication.trust_empty_disk().await?;
        let (token, mutations) = (Cut::default(), vec![Catalog::build_bootstrap_mutation()]);
        let metadata = Default::default();
        let request = CommitRequest { token, mutations, metadata, ..CommitRequest::default() };
        let token = replication.commit(request).await?.token;
        self.join_token(&token);
        replication.wait_until_visible(&token, BOOTSTRAP_TIMEOUT).await
    }
}
