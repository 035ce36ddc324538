//! Purges the generations that `DROP TABLE` and `TRUNCATE` have retired, as jobs of [`crate::purge`].
//!
//! One replica of each partition first copies the conflicts that the purge would remove, in as many
//! commits as they need. The purge depends on those commits, so no cut lacks a conflict.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_catalog::{Catalog, RetiredGeneration, build_generation_purge};
use rumordb_replication::Replication;
use rumordb_replication::service::{convert_join_error, get_node_name};
use rumordb_storage::{ConflictFilter, TimeReport, build_forced_purge_conflicts};
use rumordb_types::{
    Clock, Cut, PartitionId, SqlError, SqlResult, SqlState, SystemClock, TableId, VersionVector,
};

use crate::Maintenance;
use crate::conflict_copies::{CONCURRENT_PARTITION_COUNT, commit_local_copies};
use crate::purge::{PurgeFrontier, PurgeJob, Urgency, run_purge_jobs};
use crate::remote::{fetch_excess_generations, fetch_time_reports, request_conflict_copies};

/// The number of generations in one purge, which keeps its commit small.
const JOB_GENERATION_COUNT: usize = 1024;
/// How long a statement waits for the members to confirm its purge.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// The wall time of a majority of the nodes at which this process has first seen each retired generation.
#[derive(Default)]
pub(crate) struct RemovalTimes(Mutex<BTreeMap<TableId, u64>>);

impl RemovalTimes {
    /// Returns a wall time that no single clock has moved before the removal of `retired`. The wall clock of
    /// its node may have been behind. The cluster clock is not, but it can stay ahead for years.
    fn find_time(&self, retired: &RetiredGeneration) -> u64 {
        let first_seen_time = self.0.lock().get(&retired.id).copied().unwrap_or(u64::MAX);
        retired.cut.timestamp.0.max(retired.unix_microseconds).min(first_seen_time)
    }

    fn has_new_generation(&self, catalog: &Catalog) -> bool {
        let times = self.0.lock();
        catalog.list_retired_generations().any(|retired| !times.contains_key(&retired.id))
    }

    /// Keeps an entry for each generation in the recycle bin of `catalog`. The new ones get `majority_time`.
    fn record_generations(&self, catalog: &Catalog, majority_time: u64) {
        let mut times = self.0.lock();
        let ids = catalog.list_retired_generations().map(|retired| retired.id);
        *times = ids.map(|id| (id, times.get(&id).copied().unwrap_or(majority_time))).collect();
    }
}

/// Returns the purges of the whole recycle bin. Those of recent generations are optional while space is ample.
pub async fn list_purge_jobs(maintenance: &Arc<Maintenance>) -> Vec<PurgeJob> {
    let (replication, storage) = (&maintenance.replication, maintenance.replication.get_storage());
    let (catalog, period) = (storage.get_catalog(), storage.get_recycle_bin_period());
    if catalog.list_retired_generations().next().is_none() {
        return Vec::new();
    }
    let mut now = SystemClock.get_unix_microseconds();
    let removal_times = &maintenance.removal_times;
    let is_due = |retired: &RetiredGeneration, now: u64| {
        Duration::from_micros(now.saturating_sub(removal_times.find_time(retired))) >= period
    };
    // One clock that is ahead must not empty the bin.
    if removal_times.has_new_generation(&catalog)
        || catalog.list_retired_generations().any(|retired| is_due(retired, now))
    {
        let reports = fetch_time_reports(replication, Vec::new()).await;
        let node_count = replication.get_view().count_voting_nodes();
        // A period starts at the latest time that can be true, and ends by the earliest.
        if let Some(time) = TimeReport::find_majority_upper_bound(&reports, node_count) {
            removal_times.record_generations(&catalog, time);
        }
        now = TimeReport::find_majority_time(&reports, node_count).unwrap_or(0);
    }
    let excess_ids = fetch_excess_generations(replication).await;
    let (due, recent) = catalog
        .list_retired_generations()
        .cloned()
        .partition(|retired| is_due(retired, now) || excess_ids.contains(&retired.id));
    let groups = [(due, Urgency::Due), (recent, Urgency::Optional)].into_iter();
    groups
        .flat_map(|(group, urgency)| build_jobs(maintenance, group, urgency, &Arc::default()))
        .collect()
}

/// Purges `generations` now. Returns the token of the purges that it has committed, and an error if
/// any generation stays.
pub async fn purge_generations(
    maintenance: &Arc<Maintenance>,
    generations: Vec<Arc<RetiredGeneration>>,
    urgency: Urgency,
) -> (Cut, SqlResult<()>) {
    let (replication, token) = (&maintenance.replication, Arc::default());
    let jobs = build_jobs(maintenance, generations.clone(), urgency, &token);
    let result = run_purge_jobs(maintenance, jobs, STATEMENT_TIMEOUT).await;
    let result = result.and_then(|blocking_nodes| {
        let catalog = replication.get_storage().get_catalog();
        if blocking_nodes.is_empty()
            || generations.iter().all(|retired| catalog.is_purged(retired.id))
        {
            return Ok(());
        }
        let layout = replication.get_network().get_layout();
        let names = blocking_nodes.into_iter().map(|id| get_node_name(&layout, id)).join(", ");
        let message = format!(
            "nodes {names} are unreachable or have an earlier transaction, which only PURGE overrides"
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message))
    });
    (std::mem::take(&mut token.lock()), result)
}

/// Returns the jobs that purge `generations`. Each joins its commit into `token`.
fn build_jobs(
    maintenance: &Arc<Maintenance>,
    mut generations: Vec<Arc<RetiredGeneration>>,
    urgency: Urgency,
    token: &Arc<Mutex<Cut>>,
) -> Vec<PurgeJob> {
    generations.sort_by_key(|retired| retired.cut.timestamp);
    let build_job = |generations: &[Arc<RetiredGeneration>]| {
        let commits = generations.iter().flat_map(|retired| retired.list_commits());
        let hiding_commits = commits.map(|commit| (commit.origin, commit.sequence)).collect();
        let required_commits = generations[0].list_commits();
        let required_commits = required_commits.map(|id| (id.origin, id.sequence)).collect();
        let (maintenance, generations, token) =
            (maintenance.clone(), generations.to_vec(), token.clone());
        let mut job = PurgeJob::new(
            hiding_commits,
            list_table_names(&generations),
            urgency,
            move |frontier| async move {
                let purge = commit_purge(&maintenance, generations, urgency, frontier).await?;
                token.lock().join(&purge);
                Ok(())
            },
        );
        (job.required_commits, job.can_precede_publication) = (required_commits, true);
        job
    };
    generations.chunks(JOB_GENERATION_COUNT).map(build_job).collect()
}

/// Copies the conflicts of those of `generations` that `frontier` permits, purges them, and returns the
/// token of that commit.
async fn commit_purge(
    maintenance: &Maintenance,
    mut generations: Vec<Arc<RetiredGeneration>>,
    urgency: Urgency,
    frontier: PurgeFrontier,
) -> SqlResult<Cut> {
    let replication = &maintenance.replication;
    let is_blocked = !frontier.blocking_nodes.is_empty();
    generations.retain(|retired| {
        is_blocked || retired.list_commits().all(|id| frontier.hiding_commits.contains_commit(id))
    });
    if generations.is_empty() {
        return Ok(Cut::default());
    }
    let mut dependencies = frontier.cut.clone();
    generations.iter().for_each(|retired| dependencies.join(&retired.cut));
    let ids = generations.iter().map(|retired| retired.id).collect_vec();
    let (read_plan, removals) =
        (replication.choose_lookup_cut(&frontier.cut), dependencies.clone());
    let requests = read_plan.layout.partitions.iter().map(|partition| {
        let nodes = read_plan.get_replicas(partition.id);
        request_conflict_copies(replication, nodes, partition.id, [&frontier.cut, &removals], &ids)
    });
    let mut results =
        stream::iter(requests.collect_vec()).buffer_unordered(CONCURRENT_PARTITION_COUNT);
    let mut failure = None;
    while let Some(result) = results.next().await {
        match result {
            Ok(copies) => dependencies.join(&copies),
            Err(error)
                if is_blocked || urgency != Urgency::Due || error.state == SqlState::DISK_FULL =>
            {
                failure = Some(error)
            }
            Err(error) => return Err(error),
        }
    }
    let ddl = [build_generation_purge(&generations)];
    let mut mutations = ddl.to_vec();
    if let Some(error) = failure {
        tracing::warn!(%error, "a forced purge discards conflicts that it could not copy");
        let names = list_table_names(&generations);
        mutations.extend(build_forced_purge_conflicts(
            &names,
            &removals.vector,
            "uncopied_conflicts",
            "",
        ));
    }
    let receipt = frontier.commit_purge(replication, &dependencies, mutations).await?;
    let (storage, token) = (replication.get_storage().clone(), receipt.token.clone());
    let addition = move || storage.add_committed_ddl(receipt.id, &receipt.token, &ddl);
    tokio::task::spawn_blocking(addition).await.map_err(convert_join_error)??;
    Ok(token)
}

/// Commits copies of the conflicts that `generations` have at the first of `cuts` in the local replica of `partition`.
/// The commits depend on the second of `cuts`. Returns their token.
pub async fn copy_local_conflicts(
    replication: Arc<Replication>,
    partition: PartitionId,
    cuts: (VersionVector, Cut),
    generations: Vec<TableId>,
) -> SqlResult<Cut> {
    let copies = commit_local_copies(replication, partition, cuts, move |storage, cut, commit| {
        let filter =
            ConflictFilter { purged_generations: Some(&generations), ..Default::default() };
        storage.copy_conflicts(partition, cut, &filter, commit)
    });
    Ok(copies.await?.1)
}

fn list_table_names(generations: &[Arc<RetiredGeneration>]) -> Vec<String> {
    generations.iter().map(|retired| retired.table_name.clone()).unique().collect()
}
