//! The resources that a query used, per stage and node.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rumordb_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::StageIndex;

/// The resources that one node used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// The stored rows that scans examined after pruning.
    pub rows_scanned: u64,
    /// The payload bytes of the messages to other nodes.
    pub bytes_sent: u64,
    /// The payload bytes of the messages from other nodes.
    pub bytes_received: u64,
    /// The CPU time of query threads.
    pub cpu_time: Duration,
    /// The attempts that started on this node and were not the first of their task.
    pub retry_count: u64,
}

impl AddAssign for NodeMetrics {
    fn add_assign(&mut self, other: Self) {
        self.rows_scanned = self.rows_scanned.saturating_add(other.rows_scanned);
        self.bytes_sent = self.bytes_sent.saturating_add(other.bytes_sent);
        self.bytes_received = self.bytes_received.saturating_add(other.bytes_received);
        self.cpu_time = self.cpu_time.saturating_add(other.cpu_time);
        self.retry_count = self.retry_count.saturating_add(other.retry_count);
    }
}

/// The resources that one stage used.
///
/// The bytes of an exchange count toward the consumer's stage, for both the sending and the
/// receiving node, except those that travel with a completion message.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StageMetrics {
    /// The number of tasks.
    pub task_count: usize,
    /// The rows that the accepted attempts produced.
    pub output_row_count: u64,
    /// The encoded size of those rows, whether or not they left their node.
    pub output_byte_count: u64,
    /// The time from the start of the first attempt to the completion of the last task.
    pub wall_time: Duration,
    /// The use of each node that took part.
    pub nodes: BTreeMap<NodeId, NodeMetrics>,
    /// The time from the start of the query to that of the first attempt.
    pub start_time: Duration,
    /// The stages whose rows or keys this one reads.
    pub inputs: Vec<StageIndex>,
    /// The accepted attempts, in the order of acceptance. The last determined [`Self::wall_time`].
    pub completions: Vec<TaskCompletion>,
}

/// Where and when the accepted attempt of a task ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskCompletion {
    /// The node of the attempt.
    pub node: NodeId,
    /// Its wall time on that node.
    pub run_time: Duration,
    /// The time from the start of the query until the coordinator had its reply.
    pub end_time: Duration,
    /// The time from the start of the stage to the dispatch of that attempt, if it was not the first.
    pub retry_delay: Option<Duration>,
    /// The relay whose batch returned its output, and the wall time of the combiner there.
    pub relay: Option<(NodeId, Duration)>,
}

/// The resources that one query used.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct QueryMetrics {
    /// One entry per stage of the graph.
    pub stages: Vec<StageMetrics>,
    /// The time from the start of execution to the last row.
    pub wall_time: Duration,
}

impl QueryMetrics {
    /// Returns the use of each node, summed over the stages.
    pub fn sum_by_node(&self) -> BTreeMap<NodeId, NodeMetrics> {
        let mut totals = BTreeMap::<NodeId, NodeMetrics>::new();
        for (&node, &metrics) in self.stages.iter().flat_map(|stage| &stage.nodes) {
            *totals.entry(node).or_default() += metrics;
        }
        totals
    }
}

/// The metrics of a running or finished query. They are complete once its stream has ended.
#[derive(Clone, Debug, Default)]
pub struct MetricsHandle(Arc<Mutex<QueryMetrics>>);

impl From<QueryMetrics> for MetricsHandle {
    fn from(metrics: QueryMetrics) -> Self {
        Self(Arc::new(metrics.into()))
    }
}

impl MetricsHandle {
    /// Returns the present values.
    pub fn get_metrics(&self) -> QueryMetrics {
        self.0.lock().clone()
    }

    pub(crate) fn update_query(&self, update: impl FnOnce(&mut QueryMetrics)) {
        update(&mut self.0.lock());
    }

    pub(crate) fn update_stage(&self, stage: StageIndex, update: impl FnOnce(&mut StageMetrics)) {
        update(&mut self.0.lock().stages[stage]);
    }

    pub(crate) fn add_report(&self, stage: StageIndex, report: TaskReport) {
        self.update_stage(stage, |metrics| {
            metrics.output_row_count += report.output_row_count;
            metrics.output_byte_count += report.output_byte_count;
            for (node, node_metrics) in report.nodes {
                *metrics.nodes.entry(node).or_default() += node_metrics;
            }
        });
    }
}

/// What one attempt used and produced since its previous report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TaskReport {
    pub nodes: BTreeMap<NodeId, NodeMetrics>,
    pub output_row_count: u64,
    pub output_byte_count: u64,
}

impl TaskReport {
    pub fn get_node_mut(&mut self, node: NodeId) -> &mut NodeMetrics {
        self.nodes.entry(node).or_default()
    }

    /// Counts a payload at both ends, unless they are the same node.
    pub fn add_transfer(&mut self, sender: NodeId, receiver: NodeId, byte_count: usize) {
        if sender != receiver {
            self.get_node_mut(sender).bytes_sent += byte_count as u64;
            self.get_node_mut(receiver).bytes_received += byte_count as u64;
        }
    }
}
