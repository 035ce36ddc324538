//! The one task that destroys hidden data (I9).
//!
//! A statement only hides data. Each kind of hidden data is listed as [`PurgeJob`]s, which run at a
//! frontier that every member has confirmed. That holds each acknowledged write which had not seen
//! the hiding commit, so the job can keep what those writes need, and then commits the purge.
//!
//! A member that does not confirm blocks the purge, unless it is *forced*. That is recorded.
//!
//! The first node that is up runs the jobs in each round. The others look less often, and take over
//! the jobs that were already pending in their previous turn. So two nodes can run the same job.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rumordb_replication::service::get_node_name;
use rumordb_replication::{CommitReceipt, CommitRequest, ConfirmationRequest, Replication};
use rumordb_storage::build_forced_purge_conflicts;
use rumordb_types::{Cut, Mutation, NodeId, SqlResult, VersionVector};

use crate::Maintenance;
use crate::expiry::{
    TAKEOVER_ROUNDS_PER_RANK, compute_round_interval, find_node_rank, list_expiry_purges,
};
use crate::remote::has_full_disk;

/// The timeout of a confirmation is this, plus [`CONFIRMATION_ROUND_COUNT`] rounds.
const BASE_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A node learns once per round that its earlier transactions have ended.
const CONFIRMATION_ROUND_COUNT: u32 = 5;

/// Hidden data, and the function that destroys it.
pub struct PurgeJob {
    /// The commits that have hidden the data.
    pub hiding_commits: VersionVector,
    /// The part of `hiding_commits` that must be confirmed. A job that can purge a part of its data
    /// lowers it, and reads [`PurgeFrontier::hiding_commits`].
    pub required_commits: VersionVector,
    /// Whether a forced purge may run before `required_commits` are published. A full disk can keep
    /// them from being published until the purge has freed it.
    pub can_precede_publication: bool,
    /// The tables for which a forced purge lists a conflict.
    pub table_names: Vec<String>,
    pub urgency: Urgency,
    run: Box<dyn FnOnce(PurgeFrontier) -> BoxFuture<'static, SqlResult<()>> + Send>,
}

/// When a job runs. While the disk of any node is full, every job is forced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Only while a disk is full.
    Optional,
    /// At a confirmed frontier.
    Due,
    /// Also if a member blocks the confirmation.
    Forced(ForceReason),
}

/// Why a purge does not wait for all members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForceReason {
    /// The disk of a node is full.
    FullDisk,
    /// A `PURGE` statement.
    Operator,
    /// An erasure has waited as long as it may.
    TimeBound,
}

/// The frontier at which one job runs.
pub struct PurgeFrontier {
    /// Holds `hiding_commits`. Unless the purge is forced, it is stable, and holds every acknowledged
    /// write that had not seen those.
    pub cut: Cut,
    /// The job's hiding commits whose data may be destroyed.
    pub hiding_commits: VersionVector,
    /// The members that a forced purge overrides. It is empty if the frontier is confirmed.
    pub blocking_nodes: BTreeSet<NodeId>,
    /// It is set exactly if there are such members.
    force_reason: Option<ForceReason>,
    table_names: Vec<String>,
    forced_purge_counter: prometheus_client::metrics::counter::Counter,
}

impl PurgeJob {
    /// `run` copies the conflicts that the purge would destroy, and ends with
    /// [`PurgeFrontier::commit_purge`]. It must be harmless to run it again, also concurrently.
    pub fn new<F: Future<Output = SqlResult<()>> + Send + 'static>(
        hiding_commits: VersionVector,
        table_names: Vec<String>,
        urgency: Urgency,
        run: impl FnOnce(PurgeFrontier) -> F + Send + 'static,
    ) -> Self {
        let (required_commits, run) = (hiding_commits.clone(), |frontier| run(frontier).boxed());
        Self {
            hiding_commits,
            required_commits,
            can_precede_publication: false,
            table_names,
            urgency,
            run: Box::new(run),
        }
    }

    fn get_force_reason(&self) -> Option<ForceReason> {
        if let Urgency::Forced(reason) = self.urgency { Some(reason) } else { None }
    }
}

impl ForceReason {
    fn get_name(self) -> &'static str {
        match self {
            Self::FullDisk => "full_disk",
            Self::Operator => "operator",
            Self::TimeBound => "time_bound",
        }
    }
}

impl PurgeFrontier {
    /// Commits `mutations`, which destroy the data, after this frontier and `dependencies`. The same
    /// commit records a forced purge.
    pub async fn commit_purge(
        &self,
        replication: &Replication,
        dependencies: &Cut,
        mut mutations: Vec<Mutation>,
    ) -> SqlResult<CommitReceipt> {
        let (mut token, layout) = (self.cut.clone(), replication.get_network().get_layout());
        token.join(dependencies);
        let node_names = self.blocking_nodes.iter().map(|&node| get_node_name(&layout, node));
        let node_names = Vec::from_iter(node_names).join(", ");
        let reason = self.force_reason.map(ForceReason::get_name);
        mutations.extend(reason.and_then(|reason| {
            build_forced_purge_conflicts(
                &self.table_names,
                &self.hiding_commits,
                reason,
                &node_names,
            )
        }));
        let request = CommitRequest { token, mutations, ..CommitRequest::default() };
        let receipt = replication.commit(request).await?;
        if let Some(reason) = reason {
            let (tables, blocking_nodes) = (self.table_names.join(", "), node_names);
            tracing::warn!(reason, tables, blocking_nodes, commit = %receipt.id, "forced a purge");
            self.forced_purge_counter.inc();
        }
        Ok(receipt)
    }
}

/// Returns all hidden data whose purge is not yet committed.
async fn list_purge_jobs(maintenance: &Arc<Maintenance>) -> Vec<PurgeJob> {
    let mut jobs = list_expiry_purges(&maintenance.replication);
    jobs.extend(crate::recycle_bin::list_purge_jobs(maintenance).await);
    jobs.extend(crate::erasure::preparation::list_purge_jobs(maintenance).await);
    jobs
}

/// Runs until it is cancelled.
pub async fn run_purge_rounds(maintenance: Arc<Maintenance>) {
    let (replication, mut previous_commits) = (&maintenance.replication, VersionVector::default());
    for round_number in 1_usize.. {
        let interval = compute_round_interval(replication.list_node_states().len());
        tokio::time::sleep(interval).await;
        let Some(rank) = find_node_rank(replication).filter(|&rank| {
            replication.is_ready()
                && (rank == 0 || round_number.is_multiple_of(rank * TAKEOVER_ROUNDS_PER_RANK))
        }) else {
            continue;
        };
        let mut jobs = list_purge_jobs(&maintenance).await;
        if !jobs.is_empty() && has_full_disk(replication).await {
            jobs.iter_mut().for_each(|job| job.urgency = Urgency::Forced(ForceReason::FullDisk));
        }
        jobs.retain(|job| job.urgency != Urgency::Optional);
        let pending_commits = std::mem::replace(&mut previous_commits, join_hiding_commits(&jobs));
        jobs.retain(|job| rank == 0 || pending_commits.covers(&job.required_commits));
        let timeout = BASE_CONFIRMATION_TIMEOUT + CONFIRMATION_ROUND_COUNT * interval;
        if let Err(error) = run_purge_jobs(&maintenance, jobs, timeout).await {
            tracing::warn!(%error, "cannot purge hidden data");
        }
    }
}

/// Confirms a frontier within `timeout`, and runs the `jobs` that it permits or that are forced.
/// Returns the members that have blocked any of them, or the first error of a job.
pub async fn run_purge_jobs(
    maintenance: &Maintenance,
    jobs: Vec<PurgeJob>,
    timeout: Duration,
) -> SqlResult<BTreeSet<NodeId>> {
    if jobs.is_empty() {
        return Ok(BTreeSet::new());
    }
    let is_forced = jobs.iter().any(|job| job.get_force_reason().is_some());
    let request =
        ConfirmationRequest { hiding_commits: join_hiding_commits(&jobs), is_forced, timeout };
    let confirmation = maintenance.replication.confirm_frontier(request).await?;
    let mut result = Ok(());
    for job in jobs {
        let is_confirmed = |commits: &VersionVector| {
            confirmation.blocking_nodes.is_empty()
                || !commits.is_empty() && confirmation.hiding_commits.covers(commits)
        };
        let force_reason = job.get_force_reason().filter(|_| !is_confirmed(&job.hiding_commits));
        let mut hiding_commits = job.hiding_commits;
        let blocking_nodes = if force_reason.is_some() {
            hiding_commits.meet(&confirmation.cut.vector);
            confirmation.blocking_nodes.clone()
        } else if is_confirmed(&job.required_commits) {
            hiding_commits.meet(&confirmation.hiding_commits);
            BTreeSet::new()
        } else {
            continue;
        };
        if hiding_commits.covers(&job.required_commits)
            || force_reason.is_some() && job.can_precede_publication
        {
            let frontier = PurgeFrontier {
                cut: confirmation.cut.clone(),
                hiding_commits,
                blocking_nodes,
                force_reason,
                table_names: job.table_names,
                forced_purge_counter: maintenance.forced_purges.clone(),
            };
            result = result.and((job.run)(frontier).await);
        }
    }
    result.map(|()| confirmation.blocking_nodes)
}

fn join_hiding_commits(jobs: &[PurgeJob]) -> VersionVector {
    jobs.iter().flat_map(|job| job.hiding_commits.iter()).collect()
}
