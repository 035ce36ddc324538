//! The resources that a query used on each node, for `system.last_query`.

use std::collections::BTreeMap;
use std::sync::Arc;

use rumordb_execution::{MetricsHandle, NodeMetrics};
use rumordb_types::{Layout, NodeId};

/// The resources that one query and its subqueries have used.
#[derive(Clone, Default)]
pub struct QueryUsage {
    node_ids: Arc<[NodeId]>,
    metrics: Vec<MetricsHandle>,
}

impl QueryUsage {
    pub(crate) fn new(layout: &Layout, metrics: Vec<MetricsHandle>) -> Self {
        Self { node_ids: layout.nodes.iter().map(|node| node.id).collect(), metrics }
    }

    /// Returns one entry for each node of the cluster, sorted by node.
    pub fn list_nodes(&self) -> Vec<(NodeId, NodeMetrics)> {
        let mut totals: BTreeMap<_, _> =
            self.node_ids.iter().map(|&node| (node, NodeMetrics::default())).collect();
        for (node, metrics) in
            self.metrics.iter().flat_map(|handle| handle.get_metrics().sum_by_node())
        {
            *totals.entry(node).or_default() += metrics;
        }
        totals.into_iter().collect()
    }

    /// Returns the node of each accepted attempt of the stage that precedes the last one.
    #[cfg(test)]
    pub(crate) fn list_last_worker_nodes(&self) -> Vec<NodeId> {
        let stages = self.metrics.last().unwrap().get_metrics().stages;
        stages[stages.len() - 2].completions.iter().map(|completion| completion.node).collect()
    }
}
