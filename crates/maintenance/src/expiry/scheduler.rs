//! Decides when this node commits an expiry.
//!
//! An expiry hides rows for good, so its bound, its policy and the commits that it has seen must describe
//! one moment. The node first reads the clocks, then asks which commits have been acknowledged, and
//! commits only at a cut that holds those. So an expiry has seen each update and each change of the
//! policy that a reachable node acknowledged before the expiry's time. During an outage, a table with
//! deferred commits gets no expiry, and the others do not wait for those.
//!
//! The first node that is up does this in each round. Another one takes over when an expiry has been
//! due in its own replicas for a number of rounds that grows with its rank.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rumordb_replication::{CommitRequest, NodeState, Replication};
use rumordb_storage::{ExpiryRound, TimeProbe, TimeReport};
use rumordb_types::NodeId;
use tokio::time::Instant;

use super::{
    TAKEOVER_ROUNDS_PER_RANK, compute_round_interval, find_node_rank, has_layout_majority,
    poll_condition,
};
use crate::remote::{AcknowledgedCommits, fetch_acknowledged_commits, fetch_time_reports};
use crate::{Maintenance, WriteGuard};

/// The time after which a node stops waiting for the commits of a [`DueExpiry`], and asks again.
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(60);

/// A node runs one round at a time, and the guards of transactions have random ids.
const GUARD_ID: u64 = 0;

#[derive(Default)]
pub(super) struct ExpiryScheduler {
    /// The probes of the last round. They change with each expiry.
    probes: Vec<TimeProbe>,
    /// The number of consecutive rounds with `probes` in which an expiry was due in a local replica.
    due_round_count: usize,
    due_expiry: Option<DueExpiry>,
}

/// An expiry that waits until the readable cut holds `acknowledged_commits`.
struct DueExpiry {
    probes: Vec<TimeProbe>,
    reports: Vec<TimeReport>,
    acknowledged_commits: AcknowledgedCommits,
    /// A node that returns may have further commits, and those of one that fails may never arrive.
    node_states: Vec<(NodeId, NodeState)>,
    deadline: Instant,
}

impl ExpiryScheduler {
    pub async fn run_round(&mut self, maintenance: &Arc<Maintenance>, node_count: usize) {
        let (replication, guard) =
            (&*maintenance.replication, maintenance.create_write_guard(GUARD_ID));
        if self.due_expiry.is_none() {
            self.due_expiry = self.find_due_expiry(replication, node_count).await;
        }
        let Some(mut expiry) = self.due_expiry.take() else { return };
        let is_readable = || async {
            let view = replication.get_view();
            let required =
                view.get_seals().select_valid_commits(&expiry.acknowledged_commits.commits);
            view.get_readable_cut().vector.covers(&required)
        };
        let is_readable = poll_condition(compute_round_interval(node_count), is_readable).await;
        if Instant::now() >= expiry.deadline || replication.list_node_states() != expiry.node_states
        {
            return;
        }
        if !is_readable {
            // A node whose disk has been found to hang reports which commits it has not acknowledged.
            if let Some(latest) = fetch_all_commits(replication, &expiry.node_states).await {
                expiry.acknowledged_commits.commits.meet(&latest.commits);
                expiry.acknowledged_commits.omitted_tables.extend(latest.omitted_tables);
            }
            self.due_expiry = Some(expiry);
        } else if let Some(request) = expiry.build_request(replication, &guard, node_count)
            && let Err(error) = replication.commit(request).await
        {
            tracing::warn!(%error, "cannot commit an expiry");
        }
    }

    async fn find_due_expiry(
        &mut self,
        replication: &Replication,
        node_count: usize,
    ) -> Option<DueExpiry> {
        let (storage, rank) = (replication.get_storage(), find_node_rank(replication)?);
        let round = storage.start_expiry_round(&replication.get_view().get_readable_cut().vector);
        let round = Arc::new(round?);
        if rank > 0 && !self.is_takeover_due(replication, &round, rank).await {
            return None;
        }
        let (node_states, deadline) =
            (replication.list_node_states(), Instant::now() + VISIBILITY_TIMEOUT);
        if is_upgrading(replication) {
            return None;
        }
        let reports = fetch_time_reports(replication, round.probes.clone()).await;
        storage.finish_expiry_round(&round, &reports, node_count)?;
        let acknowledged_commits = fetch_all_commits(replication, &node_states).await?;
        Some(DueExpiry {
            probes: round.probes.clone(),
            reports,
            acknowledged_commits,
            node_states,
            deadline,
        })
    }

    /// Returns whether the nodes before the one with `rank` have failed to commit a due expiry.
    async fn is_takeover_due(
        &mut self,
        replication: &Replication,
        round: &Arc<ExpiryRound>,
        rank: usize,
    ) -> bool {
        let (storage, local_round) = (replication.get_storage().clone(), round.clone());
        let local_expiry = tokio::task::spawn_blocking(move || {
            let report = storage.report_times(&local_round.probes).ok()?;
            storage.finish_expiry_round(&local_round, &[report], 1)
        });
        if matches!(local_expiry.await, Ok(Some(_))) && self.probes == round.probes {
            self.due_round_count += 1;
            return self.due_round_count.is_multiple_of(rank * TAKEOVER_ROUNDS_PER_RANK);
        }
        (self.probes, self.due_round_count) = (round.probes.clone(), 0);
        false
    }
}

/// Returns the acknowledged commits if all nodes that are not down in `node_states` answer, and a
/// majority has no sign of an old disk.
async fn fetch_all_commits(
    replication: &Replication,
    node_states: &[(NodeId, NodeState)],
) -> Option<AcknowledgedCommits> {
    let acknowledged = fetch_acknowledged_commits(replication).await;
    let reachable_nodes = node_states.iter().filter(|(_, state)| *state != NodeState::Down);
    let is_complete =
        reachable_nodes.clone().all(|(node, _)| acknowledged.answering_nodes.contains(node))
            && has_layout_majority(replication, reachable_nodes.map(|(node, _)| *node))
            && acknowledged.current_disk_count > replication.get_view().count_voting_nodes() / 2;
    is_complete.then_some(acknowledged)
}

impl DueExpiry {
    /// Returns the commit at the readable cut, if the expiry is still due by the policies of that.
    fn build_request(
        &self,
        replication: &Replication,
        guard: &WriteGuard,
        node_count: usize,
    ) -> Option<CommitRequest> {
        let (storage, view) = (replication.get_storage(), replication.get_view());
        let token = view.get_readable_cut().clone();
        let round = storage.start_expiry_round(&token.vector);
        let mut round = round.filter(|round| round.probes == self.probes)?;
        round.omitted_tables.clone_from(&self.acknowledged_commits.omitted_tables);
        let fenced = round.list_generations().filter(|&id| !guard.try_add_id(id)).collect_vec();
        round.omitted_tables.extend(fenced);
        let mutations = vec![storage.finish_expiry_round(&round, &self.reports, node_count)?];
        Some(CommitRequest { token, mutations, ..Default::default() })
    }
}

/// Returns whether a member has another protocol version. It may count as down, but takes writes.
fn is_upgrading(replication: &Replication) -> bool {
    let get_version = |(node, _)| replication.get_network().get_protocol_version(node);
    !replication.list_node_states().into_iter().filter_map(get_version).all_equal()
}
