//! The choice of the nodes among which large shuffles move rows.
//!
//! The links between regions do not grow with the cluster, and replication shares them. A region that
//! has a replica of every partition can avoid them, in one of two ways.
//!
//! - *Each region*: every region scans all partitions, keeps the rows of its part of the keys, and
//!   shuffles them among its own nodes. With three regions, the scan runs three times.
//! - *One region*: the whole query runs in the coordinator's region, and the other nodes are idle.
//!   Unlike the first way, this also covers a shuffle of rows that were shuffled before.

use std::sync::Arc;

use datafusion::physical_plan::ExecutionPlan;
use itertools::Itertools;
use rumordb_execution::{ExchangeReadExec, Placement, Routing, StageIndex};
use rumordb_types::{Layout, NodeId};

use super::fragment::Fragment;
use super::join_strategy::compute_transfer_cost;
use super::{Distributor, PlanningEnvironment};
use crate::ShuffleScope;

/// The assumed speed at which one node routes, sends, receives and processes rows.
const NODE_BYTES_PER_SECOND: f64 = 50e6;
const SCAN_SECONDS_PER_ROW: f64 = 10e-9;
/// The encoded size of rows, as a fraction of their transfer cost.
const ENCODED_FRACTION: f64 = 0.35;
/// Time on the links counts more than that of nodes, because commits and other queries wait behind it.
const LINK_TIME_WEIGHT: f64 = 2.0;
/// A region counts as complete if it can read this fraction of the partitions.
const MIN_READABLE_FRACTION: f64 = 0.9;

/// What the planner knows of the work of a closed stage.
#[derive(Clone, Copy)]
pub(super) struct StageWork {
    /// The stored rows that the stage reads.
    pub scanned_row_count: f64,
    /// The estimated cost of sending its output.
    pub transfer_cost: f64,
    /// Whether two runs of a task produce equivalent rows for each key of its routing.
    pub is_repeatable: bool,
}

impl StageWork {
    pub fn new(fragment: &Fragment) -> Self {
        let has_scan = !fragment.table_names.is_empty();
        Self {
            scanned_row_count: if has_scan { fragment.input_row_count } else { 0.0 },
            transfer_cost: compute_transfer_cost(&fragment.estimate),
            is_repeatable: fragment.is_repeatable,
        }
    }

    /// Returns the time of all nodes together, if the stage's tables are scanned `scan_count` times.
    fn compute_node_seconds(self, scan_count: f64) -> f64 {
        scan_count * self.scanned_row_count * SCAN_SECONDS_PER_ROW
            + ENCODED_FRACTION * self.transfer_cost / NODE_BYTES_PER_SECOND
    }
}

impl PlanningEnvironment<'_> {
    /// Returns how many times longer the links between regions take than `task_count` nodes, for
    /// bytes that those receive from all regions. It is at least 1.
    pub fn compute_link_penalty(&self, task_count: f64) -> f64 {
        (task_count * NODE_BYTES_PER_SECOND * self.compute_link_seconds(1.0)).max(1.0)
    }

    /// Returns the time of each link, if `byte_count` bytes move between random nodes.
    pub fn compute_link_seconds(&self, byte_count: f64) -> f64 {
        match self.region_count {
            1 => 0.0,
            count => byte_count / count.pow(2) as f64 / self.thresholds.link_bytes_per_second,
        }
    }
}

impl<'a> Distributor<'a> {
    /// Returns whether a hash shuffle of `fragment` to all partitions will be split among the regions.
    pub(super) fn is_split_expected(&self, fragment: &Fragment) -> bool {
        fragment.is_repeatable
            && self.prefers_split(StageWork::new(fragment))
            && self.reads_only_broadcasts(&fragment.plan)
    }

    fn prefers_split(&self, work: StageWork) -> bool {
        let environment = self.environment;
        let (region_count, byte_count) =
            (environment.region_count, ENCODED_FRACTION * work.transfer_cost);
        match environment.settings.shuffle_scope {
            _ if region_count == 1 || environment.has_backlog => false,
            ShuffleScope::EachRegion => true,
            // A setting that forces a strategy asks for a comparison on the same nodes.
            _ if environment.settings.forces_strategy() => false,
            _ => {
                self.is_large_shuffle(work)
                    && environment.compute_link_penalty(self.count_nodes()) > 1.0
                    && work.compute_node_seconds(region_count as f64) / self.count_nodes()
                        < LINK_TIME_WEIGHT * environment.compute_link_seconds(byte_count)
                    && self.list_complete_regions().len() == region_count
            }
        }
    }

    fn is_large_shuffle(&self, work: StageWork) -> bool {
        ENCODED_FRACTION * work.transfer_cost
            >= self.environment.thresholds.bytes_per_task * self.count_nodes()
    }

    fn reads_only_broadcasts(&self, plan: &Arc<dyn ExecutionPlan>) -> bool {
        let is_broadcast =
            |stage: StageIndex| matches!(self.stages[stage].routing, Routing::Broadcast);
        list_producers(plan).into_iter().all(is_broadcast)
    }

    /// Keeps the shuffles within regions where `rumordb.shuffle_scope` or their estimated times ask for it.
    pub(super) fn choose_regions(&mut self) {
        let PlanningEnvironment { settings, region_count, has_backlog, .. } = *self.environment;
        if region_count == 1 || has_backlog {
            return;
        }
        let is_split = |&index: &usize| {
            self.prefers_split(self.stage_work[index]) && self.is_splittable(index)
        };
        let split_stages = (0..self.stages.len()).filter(is_split).collect_vec();
        if settings.shuffle_scope == ShuffleScope::OneRegion
            || !settings.forces_strategy() && self.is_faster_in_one_region(&split_stages)
        {
            return self.move_to_one_region();
        }
        split_stages.into_iter().for_each(|index| self.split_among_regions(index));
    }

    /// Returns whether the coordinator's region needs less time for the whole query than the links
    /// need for its large shuffles other than `split_stages`.
    fn is_faster_in_one_region(&self, split_stages: &[StageIndex]) -> bool {
        let (environment, layout) = (self.environment, self.environment.layout);
        let own_region = get_region(layout, environment.node);
        let nearby_count =
            layout.nodes.iter().filter(|node| Some(&node.region) == own_region).count();
        let node_seconds: f64 =
            self.stage_work.iter().map(|work| work.compute_node_seconds(1.0)).sum();
        let shuffles =
            self.list_large_shuffles().into_iter().filter(|index| !split_stages.contains(index));
        let transfer_cost: f64 = shuffles.map(|index| self.stage_work[index].transfer_cost).sum();
        node_seconds / (nearby_count as f64)
            < environment.compute_link_seconds(ENCODED_FRACTION * transfer_cost)
            && self.list_complete_regions().contains(&own_region)
    }

    /// Returns the regions in which nearly every partition has a replica that can read the query's cut
    /// at once. The tasks of the other partitions run in another region.
    fn list_complete_regions(&self) -> Vec<Option<&'a String>> {
        let (layout, read_plan) = (self.environment.layout, self.environment.read_plan);
        let regions = layout.partitions.iter().flat_map(|partition| {
            let replicas = read_plan.get_replicas(partition.id).iter();
            let replicas = replicas.filter(|node| !read_plan.avoided_nodes.contains(node));
            replicas.map(|&node| get_region(layout, node)).unique()
        });
        let min_count = MIN_READABLE_FRACTION * layout.partitions.len() as f64;
        let counts = regions.counts().into_iter();
        counts.filter(|&(_, count)| count as f64 >= min_count).map(|(region, _)| region).collect()
    }

    /// Returns the stages that hash much output among all regions, and have no regional combiner.
    fn list_large_shuffles(&self) -> Vec<StageIndex> {
        let is_regional = |&producer: &StageIndex| {
            matches!(self.stages[producer].routing, Routing::RegionalHash { .. })
        };
        let stages = self.stages.iter().zip(&self.stage_work);
        let indices = stages.positions(|(stage, work)| {
            matches!(stage.routing, Routing::Hash { .. })
                && self.is_large_shuffle(*work)
                && !list_producers(&stage.plan).iter().any(is_regional)
        });
        indices.collect()
    }

    /// Returns whether stage `index` meets the requirements of [`Routing::RegionSplitHash`].
    fn is_splittable(&self, index: StageIndex) -> bool {
        let stage = &self.stages[index];
        let has_all_partitions = |placement: &Placement| {
            matches!(placement, Placement::Partitions { partitions: None, .. })
        };
        let mut consumers =
            self.stages.iter().filter(|other| list_producers(&other.plan).contains(&index));
        matches!(stage.routing, Routing::Hash { .. } | Routing::RegionalHash { .. })
            && self.stage_work[index].is_repeatable
            && has_all_partitions(&stage.placement)
            && stage.key_outputs.is_empty()
            && self.reads_only_broadcasts(&stage.plan)
            && consumers.all(|consumer| has_all_partitions(&consumer.placement))
    }

    fn split_among_regions(&mut self, index: StageIndex) {
        let routing = &mut self.stages[index].routing;
        *routing = match routing.clone() {
            Routing::Hash { keys, heavy_hitters } => {
                Routing::RegionSplitHash { keys, heavy_hitters }
            }
            Routing::RegionalHash { keys } => {
                Routing::RegionSplitHash { keys, heavy_hitters: None }
            }
            other => other,
        };
    }

    fn move_to_one_region(&mut self) {
        for stage in &mut self.stages {
            if let Placement::Partitions { prefers_nearest, .. } = &mut stage.placement {
                *prefers_nearest = true;
                stage.description.insert_str(0, "within the coordinator's region\n");
            }
        }
    }
}

fn get_region(layout: &Layout, node: NodeId) -> Option<&String> {
    layout.get_node(node).map(|node| &node.region)
}

/// Returns the stages whose rows `plan` reads.
fn list_producers(plan: &Arc<dyn ExecutionPlan>) -> Vec<StageIndex> {
    let own_producer = plan.downcast_ref::<ExchangeReadExec>().map(ExchangeReadExec::get_stage);
    plan.children().into_iter().flat_map(list_producers).chain(own_producer).collect()
}
