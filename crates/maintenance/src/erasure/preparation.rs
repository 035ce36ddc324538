//! Commits erasures after the copies of the conflicts that they remove: once a day as a job of
//! [`crate::purge`], and for `VACUUM`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_replication::Replication;
use rumordb_storage::{ErasureReport, build_erasure};
use rumordb_types::{Cut, PartitionId, SqlError, SqlResult, TableId, VersionVector};
use tokio::time::Instant;

use crate::Maintenance;
use crate::conflict_copies::{CONCURRENT_PARTITION_COUNT, commit_local_copies};
use crate::purge::{ForceReason, PurgeFrontier, PurgeJob, Urgency};
use crate::remote::{fetch_erasure_needs, request_erasure_preparation, request_sweep_preparation};

/// The number of times in each interval at which a node asks whether rows were deleted.
const CHECKS_PER_INTERVAL: u32 = 24;

/// When this node has last asked for deletions, and the stable frontier of that time if there were any.
pub struct ErasureSchedule(Mutex<(Instant, Option<VersionVector>)>);

impl Default for ErasureSchedule {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), None)))
    }
}

/// Returns an erasure if rows were deleted, and the last one is an interval old. A member that blocks
/// it delays it by one more interval at most.
pub async fn list_purge_jobs(maintenance: &Arc<Maintenance>) -> Option<PurgeJob> {
    let (replication, schedule) = (&maintenance.replication, &maintenance.erasure_schedule.0);
    let (storage, cut) = (replication.get_storage(), replication.get_stable_cut());
    let interval = storage.get_erasure_interval();
    if storage.find_last_erasure(&cut.vector).is_some_and(|last| {
        Duration::from_micros(replication.get_cluster_time().0.saturating_sub(last.0)) < interval
    }) {
        schedule.lock().1 = None;
        return None;
    }
    let (check_time, deletions) = schedule.lock().clone();
    if deletions.is_none() && check_time.elapsed() >= interval / CHECKS_PER_INTERVAL {
        let has_deletions = fetch_erasure_needs(replication, &cut).await.contains(&true);
        *schedule.lock() = (Instant::now(), has_deletions.then_some(cut.vector));
    }
    let (check_time, Some(deletions)) = schedule.lock().clone() else { return None };
    let urgency = match check_time.elapsed() < interval {
        true => Urgency::Due,
        false => Urgency::Forced(ForceReason::TimeBound),
    };
    let maintenance = maintenance.clone();
    Some(PurgeJob::new(deletions, Vec::new(), urgency, move |frontier| async move {
        run_erasure_job(&maintenance, frontier, urgency).await
    }))
}

async fn run_erasure_job(
    maintenance: &Maintenance,
    frontier: PurgeFrontier,
    urgency: Urgency,
) -> SqlResult<()> {
    let _cut_pin = maintenance.cut_pins.pin_cuts();
    // The cut of a forced purge may hold a deletion that becomes void.
    let cut = maintenance.replication.get_stable_cut();
    let (mutations, token) = match prepare_erasure(&maintenance.replication, &cut, false).await {
        Ok((report, token)) => (report.build_mutations(&cut.vector), token),
        Err(error) if urgency == Urgency::Due => return Err(error),
        Err(error) => {
            tracing::warn!(%error, "an overdue erasure keeps the writes that deletions have not seen");
            (vec![build_erasure(&cut.vector, &cut.vector)], cut.clone())
        }
    };
    frontier.commit_purge(&maintenance.replication, &token, mutations).await?;
    // The erasure may take several rounds to become stable.
    *maintenance.erasure_schedule.0.lock() = (Instant::now(), None);
    Ok(())
}

/// Lets one replica of each partition copy the conflicts that an erasure at the stable `cut` removes.
/// Returns their reports, and `cut` with the commits of the copies. With `is_full`, the erasure also
/// sweeps the ids of deleted conflicts.
pub(super) async fn prepare_erasure(
    replication: &Replication,
    cut: &Cut,
    is_full: bool,
) -> SqlResult<(ErasureReport, Cut)> {
    let read_plan = replication.choose_lookup_cut(cut);
    let requests = (read_plan.layout.partitions.iter())
        .map(|partition| request_erasure_preparation(replication, &read_plan, partition.id, cut));
    let results = stream::iter(requests.collect_vec()).buffer_unordered(CONCURRENT_PARTITION_COUNT);
    let (mut token, results) = (cut.clone(), results.try_collect::<Vec<_>>().await?);
    results.iter().for_each(|(_, copies)| token.join(copies));
    let report = results.into_iter().map(|(report, _)| report).reduce(ErasureReport::merge_report);
    let mut report = report.ok_or_else(|| SqlError::internal("the layout has no partition"))?;
    if is_full {
        report.sweep_deleted_conflicts();
    }
    let generations = &report.swept_generations;
    if !generations.is_empty() {
        let requests = read_plan.layout.partitions.iter().map(|partition| {
            request_sweep_preparation(replication, &read_plan, partition.id, cut, generations)
        });
        let results =
            stream::iter(requests.collect_vec()).buffer_unordered(CONCURRENT_PARTITION_COUNT);
        results.try_collect::<Vec<_>>().await?.iter().for_each(|copies| token.join(copies));
    }
    Ok((report, token))
}

/// Does the part of the local replica of `partition`, and returns its report and the token of its commits.
pub async fn prepare_local_erasure(
    replication: Arc<Replication>,
    partition: PartitionId,
    cut: Cut,
) -> SqlResult<(ErasureReport, Cut)> {
    let cuts = (cut.vector.clone(), cut);
    commit_local_copies(replication, partition, cuts, move |storage, cut, commit_copies| {
        storage.prepare_erasure(partition, cut, commit_copies)
    })
    .await
}

/// Commits the copies that must precede a sweep of `generations` in the local replica of `partition`, and
/// returns their token.
pub async fn prepare_local_sweep(
    replication: Arc<Replication>,
    partition: PartitionId,
    cut: Cut,
    generations: BTreeSet<TableId>,
) -> SqlResult<Cut> {
    let cuts = (cut.vector.clone(), cut);
    let copies = commit_local_copies(replication, partition, cuts, move |storage, cut, commit| {
        storage.prepare_sweep(partition, cut, &generations, commit)
    });
    Ok(copies.await?.1)
}
