//! Keeps the views that serve queries on this node current, on all replicas of their partitions.
//!
//! It runs each view as a query without columns that only one replica may answer. So a standby replica
//! learns of the view, builds and corrects it as the serving one does, and can take over at once.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arrow::datatypes::Schema;
use futures::TryStreamExt;
use rumordb_execution::{ExchangeReadExec, Executor, Placement, Routing, Stage, StageGraph};
use rumordb_replication::ReadPlan;
use rumordb_types::{NodeId, SqlResult, VersionVector};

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
            let (start_time, own_node) = (Instant::now(), executor.get_network().get_node_id());
            let run = run_if_due(executor, view, node, &mut last_runs);
            match tokio::time::timeout(RUN_TIMEOUT, run).await {
                // That build has run on the background thread of the standby, and has delayed no query.
                Ok(Ok(true)) if node != own_node => continue,
                Ok(Err(error)) => tracing::debug!(%error, "cannot maintain partial aggregates"),
                _ => {}
            }
            tokio::time::sleep(MAX_PAUSE.min(start_time.elapsed() * PAUSE_FACTOR)).await;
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

/// Returns whether a further run would build more.
async fn run_if_due(
    executor: Arc<Executor>,
    view: Arc<View>,
    node: NodeId,
    last_runs: &mut LastRuns,
) -> SqlResult<bool> {
    let key = (Arc::as_ptr(&view).addr(), node);
    let is_due = match node == executor.get_network().get_node_id() {
        true => view.get_usage().open_time.elapsed() >= LOCAL_INTERVAL,
        false => last_runs.get(&key).is_none_or(|(time, _)| time.elapsed() >= STANDBY_INTERVAL),
    };
    if !is_due || !executor.get_replication().is_ready() {
        return Ok(false);
    }
    let mut read_plan = executor.get_replication().choose_cut(&Default::default()).await?;
    // The runs of all nodes at that cut share one call to the owners of the dimensions.
    if let Some(cut) = executor.get_node_state::<RefreshCut>().find_recent_cut() {
        read_plan.cut = cut;
    }
    if !read_plan.get_replicas(view.partition).contains(&node)
        || read_plan.avoided_nodes.contains(&node)
        || last_runs.get(&key).is_some_and(|(_, cut)| *cut == read_plan.cut.vector)
    {
        return Ok(false);
    }
    last_runs.insert(key, (Instant::now(), read_plan.cut.vector.clone()));
    read_plan.replicas[view.partition.get_index()] = vec![node];
    let is_incomplete = run_view(&executor, &view, read_plan).await?;
    if is_incomplete {
        last_runs.remove(&key);
    }
    Ok(is_incomplete)
}

/// Returns whether a further run would build more.
async fn run_view(executor: &Arc<Executor>, view: &View, read_plan: ReadPlan) -> SqlResult<bool> {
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
