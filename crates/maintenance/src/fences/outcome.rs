//! Ends a fence whose holder has not reported the outcome of its copy.
//!
//! The commit of a copy reaches a mirror before its own node's log. A node first revokes the fence at all
//! nodes, so that none mirrors the commit from then on. Whether the holder has crashed, is paused or has a hung
//! disk, the copy then applies only if another node has it. The node therefore keeps the fence until it can read
//! all commits of the holder that the others report. It also keeps a renewed fence across its own restart.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use rumordb_replication::service::convert_join_error;
use rumordb_replication::{NodeState, Replication};
use rumordb_types::{NodeId, SqlResult, VersionVector};
use tokio::time::{sleep, timeout};

use super::{FenceScope, LocalFence, Request, SERVICE};
use crate::Maintenance;
use crate::remote::{fetch_acknowledged_commits, fetch_catalog_entries};

const FILE_NAME: &str = "fences";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The time in which a batch that a mirror has admitted reaches its log.
const MIRROR_DELAY: Duration = Duration::from_secs(2);
/// How long a node waits until it can read the commits that the others have reported.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(20);

impl Maintenance {
    /// Adds the fences that the previous process has stored, as revoked ones.
    pub(crate) fn restore_fences(self: &Arc<Self>) {
        let scopes = self.replication.read_state_file::<Vec<FenceScope>>(FILE_NAME);
        let scopes = scopes.inspect_err(|error| tracing::warn!(%error, "cannot read the fences"));
        for scope in scopes.ok().flatten().unwrap_or_default() {
            let fence = LocalFence { scope: scope.clone(), lease_end: None, is_renewed: true };
            self.fences.state.lock().fences.push(fence);
            tokio::spawn(watch_fence(Arc::downgrade(self), scope));
        }
    }

    /// Replaces the stored fences by the renewed ones that have not ended.
    pub(super) async fn save_fences(self: &Arc<Self>) -> SqlResult<()> {
        let maintenance = self.clone();
        let write = tokio::task::spawn_blocking(move || {
            let _exclusion = maintenance.fences.file_lock.lock();
            let state = maintenance.fences.state.lock();
            let renewed = state.fences.iter().filter(|fence| fence.is_renewed);
            let scopes = Vec::from_iter(renewed.map(|fence| fence.scope.clone()));
            drop(state);
            maintenance.replication.write_state_file(FILE_NAME, &scopes)
        });
        write.await.map_err(convert_join_error)?
    }

    /// Returns whether no holder will report the outcome of the fence `scope`, or `None` if it has ended.
    fn check_lease(&self, scope: &FenceScope) -> Option<bool> {
        let mut state = self.lock_fences();
        let lease_end = state.find_fence(scope.guard_id)?.lease_end;
        let is_orphaned = !state.guarded_ids.contains_key(&scope.guard_id)
            && (lease_end.is_none_or(|time| time <= Instant::now())
                || self.replication.get_view().get_node_state(scope.node) == NodeState::Down);
        Some(is_orphaned)
    }
}

/// Runs until the fence `scope` has ended, and then removes it from the file.
pub(super) async fn watch_fence(maintenance: Weak<Maintenance>, scope: FenceScope) {
    while let Some(maintenance) = maintenance.upgrade() {
        match maintenance.check_lease(&scope) {
            None => {
                maintenance.revoke_fence(scope.guard_id);
                if let Err(error) = maintenance.save_fences().await {
                    tracing::warn!(%error, "cannot remove a fence from its file");
                }
                return;
            }
            Some(true) => {
                maintenance.revoke_fence(scope.guard_id);
                let request = Request::Revoke(scope.guard_id);
                SERVICE.call_all_nodes::<()>(&maintenance.replication, request).await;
                sleep(MIRROR_DELAY).await;
                let commits = wait_for_commits(&maintenance.replication, scope.node);
                if timeout(OUTCOME_TIMEOUT, commits).await != Ok(true) {
                    tracing::warn!("ending the fence of a table copy whose outcome is unknown");
                }
                maintenance.remove_fence(scope.guard_id);
            }
            Some(false) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Waits until the commits of `holder` that any node reports are readable, and their DDL is in the local catalog.
/// Returns false as soon as a node other than `holder` is down, because that may never happen then.
async fn wait_for_commits(replication: &Replication, holder: NodeId) -> bool {
    let has_other_outage = || {
        let mut states = replication.list_node_states().into_iter();
        states.any(|(node, state)| node != holder && state == NodeState::Down)
    };
    let reports = fetch_acknowledged_commits(replication).await;
    let commits: VersionVector =
        reports.logged_commits.iter().filter(|(origin, _)| origin.get_node() == holder).collect();
    loop {
        let view = replication.get_view();
        let commits = view.get_seals().select_valid_commits(&commits);
        let is_readable = view.get_readable_cut().vector.covers(&commits);
        drop(view);
        if is_readable {
            let missing = replication.get_storage().list_missing_commits(&commits);
            let nodes = Vec::from_iter(reports.answering_nodes.iter().copied());
            let mut known = VersionVector::default();
            let fetch =
                fetch_catalog_entries(replication, nodes, missing, &mut known, MIRROR_DELAY);
            if fetch.await.is_ok_and(|missing| missing.is_empty()) {
                return true;
            }
        }
        if has_other_outage() {
            return false;
        }
        sleep(POLL_INTERVAL).await;
    }
}
