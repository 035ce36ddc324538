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

use super::Distributor;
use crate::ShuffleScope;

/// The assumed speed of the link between two regions, in each direction, and that at which one node
/// routes, sends, receives and processes rows.
const LINK_BYTES_PER_SECOND: f64 = 125e6;
const NODE_BYTES_PER_SECOND: f64 = 50e6;
const SCAN_SECONDS_PER_ROW: f64 = 20e-9;
/// The encoded size of rows, as a fraction of their transfer cost.
const ENCODED_FRACTION: f64 = 0.35;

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
    /// Returns the time of all nodes together, if the stage's tables are scanned `scan_count` times.
    fn compute_node_seconds(self, scan_count: f64) -> f64 {
        scan_count * self.scanned_row_count * SCAN_SECONDS_PER_ROW
            + ENCODED_FRACTION * self.transfer_cost / NODE_BYTES_PER_SECOND
    }

    /// Returns the time of each link, if the output is hashed among `region_count` regions.
    fn compute_link_seconds(self, region_count: f64) -> f64 {
        ENCODED_FRACTION * self.transfer_cost / region_count.powi(2) / LINK_BYTES_PER_SECOND
    }

    fn is_faster_in_each_region(self, node_count: f64, region_count: f64) -> bool {
        self.compute_node_seconds(region_count) / node_count
            < self.compute_link_seconds(region_count)
    }
}

impl<'a> Distributor<'a> {
    /// Keeps the shuffles within regions where `rumordb.shuffle_scope` or their estimated times ask for it.
    pub(super) fn choose_regions(&mut self) {
        let environment = self.environment;
        let layout = environment.layout;
        let region_count = layout.group_partitions_by_region().len();
        let complete_regions = self.list_complete_regions();
        if region_count == 1 || environment.has_backlog {
            return;
        }
        let mut splittable_stages =
            (0..self.stages.len()).filter(|&index| self.is_splittable(index)).collect_vec();
        match environment.settings.shuffle_scope {
            ShuffleScope::Cluster => return,
            ShuffleScope::OneRegion => return self.move_to_one_region(),
            ShuffleScope::EachRegion => {}
            // A setting that forces a strategy asks for a comparison on the same nodes.
            ShuffleScope::Auto if environment.settings != Default::default() => return,
            ShuffleScope::Auto => {
                let mut large_shuffles = self.list_large_shuffles();
                splittable_stages.retain(|index| {
                    complete_regions.len() == region_count
                        && large_shuffles.contains(index)
                        && self.stage_work[*index]
                            .is_faster_in_each_region(self.count_nodes(), region_count as f64)
                });
                large_shuffles.retain(|index| !splittable_stages.contains(index));
                let own_region = get_region(layout, environment.node);
                let nearby_count =
                    layout.nodes.iter().filter(|node| Some(&node.region) == own_region).count();
                let node_seconds =
                    self.stage_work.iter().map(|work| work.compute_node_seconds(1.0));
                let link_seconds = large_shuffles
                    .iter()
                    .map(|&index| self.stage_work[index].compute_link_seconds(region_count as f64));
                if complete_regions.contains(&own_region)
                    && node_seconds.sum::<f64>() / (nearby_count as f64) < link_seconds.sum()
                {
                    return self.move_to_one_region();
                }
            }
        }
        splittable_stages.into_iter().for_each(|index| self.split_among_regions(index));
    }

    /// Returns the regions in which every partition has a replica that can read the query's cut at once.
    fn list_complete_regions(&self) -> Vec<Option<&'a String>> {
        let (layout, read_plan) = (self.environment.layout, self.environment.read_plan);
        let mut regions = layout.nodes.iter().map(|node| Some(&node.region)).unique().collect_vec();
        for partition in &layout.partitions {
            let replicas = read_plan.get_replicas(partition.id).iter();
            let replicas = replicas.filter(|node| !read_plan.avoided_nodes.contains(node));
            regions
                .retain(|&region| replicas.clone().any(|&node| get_region(layout, node) == region));
        }
        regions
    }

    /// Returns the stages that hash much output among all regions, and have no regional combiner.
    fn list_large_shuffles(&self) -> Vec<StageIndex> {
        let min_byte_count = self.environment.thresholds.bytes_per_task * self.count_nodes();
        let is_regional = |&producer: &StageIndex| {
            matches!(self.stages[producer].routing, Routing::RegionalHash { .. })
        };
        let stages = self.stages.iter().zip(&self.stage_work);
        let indices = stages.positions(|(stage, work)| {
            matches!(stage.routing, Routing::Hash { .. })
                && ENCODED_FRACTION * work.transfer_cost >= min_byte_count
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
        let is_broadcast =
            |&producer: &StageIndex| matches!(self.stages[producer].routing, Routing::Broadcast);
        let mut consumers =
            self.stages.iter().filter(|other| list_producers(&other.plan).contains(&index));
        matches!(stage.routing, Routing::Hash { .. } | Routing::RegionalHash { .. })
            && self.stage_work[index].is_repeatable
            && has_all_partitions(&stage.placement)
            && stage.key_outputs.is_empty()
            && list_producers(&stage.plan).iter().all(is_broadcast)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_shuffle_on_many_nodes_is_split_among_the_regions() {
        for (node_count, byte_count, expected) in
            [(300.0, 8e9, true), (300.0, 4e8, false), (12.0, 8e9, false)]
        {
            let transfer_cost = byte_count / ENCODED_FRACTION;
            let work = StageWork { scanned_row_count: 3e9, transfer_cost, is_repeatable: true };
            assert_eq!(
                work.is_faster_in_each_region(node_count, 3.0),
                expected,
                "{node_count} nodes"
            );
        }
    }
}
