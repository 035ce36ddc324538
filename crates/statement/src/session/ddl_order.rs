//! Refuses DDL that would have to wait for the writes of a client at unreachable nodes.
//!
//! The catalog shows DDL before it is published, and other clients' writes then depend on it. DDL that
//! follows a deferred commit would therefore either hide their writes until the outage ends, or publish
//! its client's writes out of order. So it waits as a read does, and then fails.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rumordb_replication::{CommitRequest, DeferredCommits, NodeState, Replication};
use rumordb_types::{SqlError, SqlResult, SqlState, VersionVector};

use super::Session;
use super::cut::{SILENT_WRITER_RETRY_INTERVAL, SILENT_WRITER_TIMEOUT};
use crate::system::fetch_deferred_commits;

/// How long another node may take to list its deferred commits.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

impl Session {
    /// Waits until the client of `request`, which has DDL, has no silent writer, and its token no deferred
    /// commit. Fails with SQLSTATE 58R01 after [`SILENT_WRITER_TIMEOUT`].
    pub(super) async fn wait_for_ddl_order(
        &mut self,
        request: &mut CommitRequest,
    ) -> SqlResult<()> {
        let (replication, notice_count) = (self.node.replication.clone(), self.notices.len());
        let deadline = Instant::now() + self.snapshot.deadline.limit_timeout(SILENT_WRITER_TIMEOUT);
        loop {
            let writers = &self.client_writes.silent_commit_writers;
            let cause = if request.client.is_some() && !writers.is_empty() {
                format!(
                    "no answer from the nodes that took this client's latest writes ({}) or from their \
                     mirrors",
                    self.format_node_names(writers)
                )
            } else if has_deferred_commit(&replication, &request.token.vector).await? {
                "the session depends on a write that waits for nodes that did not answer".to_owned()
            } else {
                return Ok(());
            };
            self.notices.truncate(notice_count);
            if Instant::now() >= deadline {
                let message = format!(
                    "cannot change definitions: {cause}; repeat the transaction later, or on a new \
                     connection after SET rumordb.session_token = ''"
                );
                return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
            }
            tokio::time::sleep(SILENT_WRITER_RETRY_INTERVAL).await;
            self.join_client_writes().await;
            request.token.join(&self.token);
        }
    }
}

/// Returns whether a reachable log shows that `token` holds an unpublished deferred commit. If none that
/// has the commit answers, DDL depends on it as on any unreachable commit, and is published after it.
async fn has_deferred_commit(replication: &Replication, token: &VersionVector) -> SqlResult<bool> {
    let published = replication.get_view().build_newest_cut().vector;
    let unpublished = token.iter().filter(|&(origin, end)| published.get_sequence(origin) < end);
    let owners: BTreeSet<_> = unpublished.map(|(origin, _)| origin.get_node()).collect();
    let states = replication.list_node_states().into_iter();
    let mut nodes: BTreeSet<_> =
        states.filter_map(|(node, state)| (state != NodeState::Down).then_some(node)).collect();
    // Any node may be the mirror of one that is down.
    if owners.is_subset(&nodes) {
        nodes = owners;
    }
    nodes.remove(&replication.get_network().get_node_id());
    let mut commits = replication.list_deferred_commits().await?;
    commits.extend(fetch_deferred_commits(replication, nodes, REQUEST_TIMEOUT).await);
    Ok(commits.iter().any(|DeferredCommits { predecessor, .. }| {
        token.get_sequence(predecessor.origin) > predecessor.sequence
    }))
}
