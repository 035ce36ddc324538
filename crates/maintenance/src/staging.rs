//! Declares the staged generations of large writes, and sweeps those that no commit adopts.
//!
//! The node that has declared a generation decides. If its transaction has ended before it requested a
//! commit, nothing can adopt the generation. After a crash or a failed commit the node does not know
//! that, so it first confirms a frontier, which holds the adoption if any member does.
//!
//! A node that was removed as dead can still return with the adoption. So its generations stay for a day,
//! as those of the recycle bin do, unless a `VACUUM FULL` or a full disk discards them.
//!
//! A paused or cut-off writer can commit rows after the sweep. The first node then sweeps again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rumordb_catalog::{StagedTable, build_staging_declaration, build_sweep};
use rumordb_replication::service::convert_join_error;
use rumordb_replication::{CommitRequest, Replication};
use rumordb_types::{CommitId, Cut, SqlResult, TableId};

use crate::Maintenance;
use crate::expiry::{compute_round_interval, is_first_node};
use crate::purge::{PurgeJob, Urgency, run_purge_jobs};
use crate::remote::has_full_disk;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const REMOVED_NODE_DELAY: Duration = Duration::from_secs(24 * 3600);

/// The generations of this process that have a lease, or whose transactions have not requested a commit.
#[derive(Default)]
pub struct StagingStates(Mutex<HashMap<TableId, StagingState>>);

#[derive(Clone, Copy, PartialEq)]
enum StagingState {
    Leased,
    Aborted,
}

/// Keeps a staged generation from being swept, until it is dropped.
pub struct StagingLease {
    maintenance: Arc<Maintenance>,
    generation: TableId,
    may_be_adopted: bool,
}

impl StagingLease {
    /// Must precede the request of the commit that adopts the generation.
    pub fn announce_adoption(&mut self) {
        self.may_be_adopted = true;
    }
}

impl Drop for StagingLease {
    fn drop(&mut self) {
        let mut states = self.maintenance.staging_states.0.lock();
        match self.may_be_adopted {
            true => states.remove(&self.generation),
            false => states.insert(self.generation, StagingState::Aborted),
        };
    }
}

impl Maintenance {
    /// Declares the staged `generation` of `table`. Returns its lease, and the token for the commits of its rows.
    pub async fn stage_generation(
        self: &Arc<Self>,
        table: StagedTable,
        generation: TableId,
    ) -> SqlResult<(StagingLease, Cut)> {
        self.staging_states.0.lock().insert(generation, StagingState::Leased);
        let lease = StagingLease { maintenance: self.clone(), generation, may_be_adopted: false };
        let is_upgraded = self.replication.get_network().is_version_common(9);
        let mutations = vec![build_staging_declaration(generation, is_upgraded.then_some(table))];
        // A statement that cannot read the rows still counts as having seen these dependencies.
        let token = self.replication.get_stable_cut();
        let request = CommitRequest { token, mutations, ..CommitRequest::default() };
        Ok((lease, self.replication.commit(request).await?.token))
    }
}

/// Runs until it is cancelled.
pub async fn run_staging_rounds(maintenance: Arc<Maintenance>) {
    let replication = &maintenance.replication;
    loop {
        tokio::time::sleep(compute_round_interval(replication.list_node_states().len())).await;
        if replication.is_ready()
            && let Err(error) = sweep_abandoned_generations(&maintenance).await
        {
            tracing::warn!(%error, "cannot discard the rows of an aborted large write");
        }
    }
}

async fn sweep_abandoned_generations(maintenance: &Maintenance) -> SqlResult<()> {
    let (replication, states) = (&maintenance.replication, &maintenance.staging_states.0);
    let (storage, view) = (replication.get_storage(), replication.get_view());
    let (catalog, cut) = (storage.get_catalog(), view.get_readable_cut());
    let (own_node, is_first) =
        (replication.get_network().get_node_id(), is_first_node(replication));
    let (mut aborted, mut orphans) = (Vec::new(), Vec::new());
    for (generation, declaration) in catalog.list_staged_generations() {
        let (owner, state) =
            (declaration.origin.get_node(), states.lock().get(&generation).copied());
        if catalog.is_purged_or_swept(generation) {
            states.lock().remove(&generation);
            let has_late_rows = is_first && storage.has_unswept_rows(generation, &cut.vector);
            aborted.extend(has_late_rows.then_some(generation));
        } else if state == Some(StagingState::Aborted) {
            aborted.push(generation);
        } else if state.is_none() && owner == own_node {
            orphans.push(build_orphan_job(
                replication.clone(),
                generation,
                declaration,
                Urgency::Due,
            ));
        }
    }
    if is_first {
        let mut jobs = list_removed_node_sweeps(replication, REMOVED_NODE_DELAY);
        if !jobs.is_empty() && !has_full_disk(replication).await {
            jobs.retain(|job| job.urgency != Urgency::Optional);
        }
        orphans.extend(jobs);
    }
    if !aborted.is_empty() {
        commit_sweep(replication, aborted, cut).await?;
    }
    run_purge_jobs(maintenance, orphans, CONFIRMATION_TIMEOUT).await.map(drop)
}

/// Returns the jobs for the generations of removed nodes. Those that were declared `min_age` ago are due.
pub fn list_removed_node_sweeps(
    replication: &Arc<Replication>,
    min_age: Duration,
) -> Vec<PurgeJob> {
    let (catalog, view) = (replication.get_storage().get_catalog(), replication.get_view());
    let is_orphan = |(generation, declaration): &(TableId, CommitId)| {
        view.get_layout_state().is_removed(declaration.origin.get_node())
            && !catalog.is_purged_or_swept(*generation)
    };
    let build_job = |(generation, declaration)| {
        let time = catalog.find_declaration_time(generation).unwrap_or_default();
        let age = Duration::from_micros(replication.get_cluster_time().0.saturating_sub(time.0));
        let urgency = if age >= min_age { Urgency::Due } else { Urgency::Optional };
        build_orphan_job(replication.clone(), generation, declaration, urgency)
    };
    catalog.list_staged_generations().filter(is_orphan).map(build_job).collect()
}

/// Returns the job that sweeps `generation` unless a confirmed frontier adopts it. Only a full disk forces it.
fn build_orphan_job(
    replication: Arc<Replication>,
    generation: TableId,
    declaration: CommitId,
    urgency: Urgency,
) -> PurgeJob {
    let commits = [(declaration.origin, declaration.sequence)].into_iter().collect();
    PurgeJob::new(commits, Vec::new(), urgency, move |frontier| async move {
        let storage = replication.get_storage();
        if storage.read_catalog(&frontier.cut.vector)?.is_staged(generation)
            && storage.get_catalog().is_staged(generation)
        {
            commit_sweep(&replication, vec![generation], &frontier.cut).await?;
        }
        Ok(())
    })
}

async fn commit_sweep(
    replication: &Replication,
    generations: Vec<TableId>,
    frontier: &Cut,
) -> SqlResult<()> {
    let mutations = vec![build_sweep(generations, &frontier.vector)];
    let (token, ddl) = (frontier.clone(), mutations.clone());
    let receipt =
        replication.commit(CommitRequest { token, mutations, ..Default::default() }).await?;
    let storage = replication.get_storage().clone();
    let addition = move || storage.add_committed_ddl(receipt.id, &receipt.token, &ddl);
    tokio::task::spawn_blocking(addition).await.map_err(convert_join_error)?
}
