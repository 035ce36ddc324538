//! Keeps the views that serve queries on this node current, on all replicas of their partitions.
//!
//! It runs each view as a query without columns that only one replica may answer. So a standby replica
//! learns of the view, builds and corrects it as the serving one does, and can take over at once.
//!
//! A replica that needs several runs for its builds makes those *steps* by itself. So a slow serving replica
//! does not delay the standbys that can relieve it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arrow::datatypes::Schema;
use futures::TryStreamExt;
use rumordb_execution::{ExchangeReadExec, Executor, Placement, Routing, Stage, StageGraph};
use rumordb_replication::ReadPlan;
use rumordb_types::{NodeId, SqlResult, VersionVector};
use tokio::time::timeout;

use super::cache::{RETENTION_PERIOD, ViewCache};
use super::view::View;
use crate::lookup::RefreshCut;
use crate::physical::FusedScanExec;
use crate::specification::ScanSpecification;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two runs of a view on this node, unless queries use it more often.
const LOCAL_INTERVAL: Duration = Duration::from_secs(1);
/// The same on another replica, whose corrections search for their rows without an index.
const STANDBY_INTERVAL: Duration = Duration::from_secs(2);
/// The same while the cut does not change, for a replica that has restarted or merged segments.
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
/// The pause after a run, as a multiple of its duration. It limits the share of a core that this task takes.
const PAUSE_FACTOR: u32 = 7;
const RUN_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PAUSE: Duration = Duration::from_secs(10);

const DEFERRAL_INTERVAL: Duration = Duration::from_millis(100);

/// Lets the standby replicas of a node make one step at a time.
#[derive(Default)]
struct StandbyLock(tokio::sync::Mutex<()>);

/// The time and the cut of the last run, by the address of the view and the replica.
type LastRuns = HashMap<(usize, NodeId), (Instant, VersionVector)>;

/// Runs until `executor` is dropped.
pub(super) async fn maintain_periodically(executor: Weak<Executor>) {
    let mut last_runs = LastRuns::new();
    loop {
        tokio::time::sleep(ROUND_INTERVAL).await;
        let Some(runs) = executor.upgrade().map(|executor| list_runs(&executor)) else { return };
        last_runs.retain(|_, (time, _)| time.elapsed() < IDLE_INTERVAL);
        for (view, node) in runs {
            let (Some(executor), Some(view)) = (executor.upgrade(), view.upgrade()) else {
                continue;
            };
            let start_time = Instant::now();
            let run = run_if_due(executor, view, node, &mut last_runs);
            if let Ok(Err(error)) = timeout(RUN_TIMEOUT, run).await {
                tracing::debug!(%error, "cannot maintain partial aggregates");
            }
            tokio::time::sleep(MAX_PAUSE.min(start_time.elapsed() * PAUSE_FACTOR)).await;
        }
    }
}

/// Starts to build and replace the partial aggregates of `view` on this node, unless that is in progress.
pub(super) fn start_steps(view: &Arc<View>, executor: &Arc<Executor>) {
    if let Some(lock) = view.try_acquire_step_lock() {
        let (view, executor) = (Arc::clone(view), Arc::clone(executor));
        executor.get_short_query_runtime().clone().spawn(async move {
            if let Err(error) = run_steps(&view, &executor).await {
                tracing::debug!(%error, "cannot build partial aggregates in the background");
            }
            drop(lock);
        });
    }
}

async fn run_steps(view: &View, executor: &Arc<Executor>) -> SqlResult<()> {
    let (node, cache) =
        (executor.get_network().get_node_id(), executor.get_node_state::<ViewCache>());
    let standby_lock = executor.get_node_state::<StandbyLock>();
    loop {
        let mut _standby_guard = None;
        // Queries can wait for the steps of the views that this node serves, and none for those of a standby.
        while !view.has_served_query() && _standby_guard.is_none() {
            match cache.has_serving_steps() {
                true => tokio::time::sleep(DEFERRAL_INTERVAL).await,
                false => {
                    _standby_guard = timeout(DEFERRAL_INTERVAL, standby_lock.0.lock()).await.ok()
                }
            }
        }
        let read_plan = choose_read_plan(executor).await?;
        if !read_plan.get_replicas(view.partition).contains(&node)
            || !run_view(executor, view, node, read_plan).await?
        {
            return Ok(());
        }
    }
}

/// Returns each view that has recently served a query, with each replica of its partition.
fn list_runs(executor: &Executor) -> Vec<(Weak<View>, NodeId)> {
    let (layout, mut runs) = (executor.get_network().get_layout(), Vec::new());
    for view in executor.get_node_state::<ViewCache>().list_views() {
        if view.get_usage().hit_time.is_some_and(|time| time.elapsed() < RETENTION_PERIOD)
            && let Some(partition) = layout.get_partition(view.partition)
        {
            runs.extend(partition.replicas.iter().map(|&node| (Arc::downgrade(&view), node)));
        }
    }
    runs
}

async fn run_if_due(
    executor: Arc<Executor>,
    view: Arc<View>,
    node: NodeId,
    last_runs: &mut LastRuns,
) -> SqlResult<()> {
    let key = (Arc::as_ptr(&view).addr(), node);
    let is_due = match node == executor.get_network().get_node_id() {
        true => view.get_usage().open_time.elapsed() >= LOCAL_INTERVAL && !view.has_running_steps(),
        false => last_runs.get(&key).is_none_or(|(time, _)| time.elapsed() >= STANDBY_INTERVAL),
    };
    if !is_due || !executor.get_replication().is_ready() {
        return Ok(());
    }
    let read_plan = choose_read_plan(&executor).await?;
    if !read_plan.get_replicas(view.partition).contains(&node)
        || read_plan.avoided_nodes.contains(&node)
        || last_runs.get(&key).is_some_and(|(_, cut)| *cut == read_plan.cut.vector)
    {
        return Ok(());
    }
    last_runs.insert(key, (Instant::now(), read_plan.cut.vector.clone()));
    if run_view(&executor, &view, node, read_plan).await? {
        start_steps(&view, &executor);
    }
    Ok(())
}

async fn choose_read_plan(executor: &Executor) -> SqlResult<ReadPlan> {
    let mut read_plan = executor.get_replication().choose_cut(&Default::default()).await?;
    // The runs of all nodes at that cut share one call to the owners of the dimensions.
    if let Some(cut) = executor.get_node_state::<RefreshCut>().find_recent_cut() {
        read_plan.cut = cut;
    }
    Ok(read_plan)
}

/// Runs the maintenance of `view` on `node`, and returns whether a further run would build more.
async fn run_view(
    executor: &Arc<Executor>,
    view: &View,
    node: NodeId,
    mut read_plan: ReadPlan,
) -> SqlResult<bool> {
    // A run after an erasure would open a new view with the same literals, which can be erased values.
    executor.wait_for_cut(view.partition, &read_plan.cut, read_plan.deadline).await?;
    let storage = executor.get_replication().get_storage();
    if storage.count_erasures(view.partition, Some(&read_plan.cut.vector))? != view.erasure_count {
        return Ok(false);
    }
    read_plan.replicas[view.partition.get_index()] = vec![node];
    let specification = ScanSpecification { is_maintenance: true, ..view.specification.clone() };
    let placement = Placement::Partitions {
        table_names: vec![specification.table.name.clone()],
        partitions: Some(vec![view.partition]),
        prefers_nearest: false,
        merges_partitions: false,
    };
    let build_stage = |plan, placement| Stage {
        plan,
        placement,
        routing: Routing::Gather,
        description: "maintenance of partial aggregates".into(),
        key_outputs: Vec::new(),
        combiner: None,
    };
    let schema = Arc::new(Schema::empty());
    let stages = vec![
        build_stage(
            Arc::new(FusedScanExec::new(specification.into(), schema.clone(), 1)),
            placement,
        ),
        build_stage(Arc::new(ExchangeReadExec::new(0, schema, 1)), Placement::Coordinator),
    ];
    let batches = executor.execute(StageGraph { stages }, read_plan)?;
    batches.try_fold(false, async |has_row, batch| Ok(has_row || batch.num_rows() > 0)).await
}
