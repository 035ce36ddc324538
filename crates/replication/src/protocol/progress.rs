//! Spreads how far the replicas with a backlog have come.
//!
//! A frontier stops listing a node as lagging only once that holds the newest commits of an origin. Behind a
//! slow link it never does, although it holds ever later retained frontiers. So a node with a backlog sends its
//! vector to the first node of its region. That tells all nodes which commits the region's lagging nodes
//! all hold. The readable and the stable frontier then advance at the speed of the reconciliation.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{Cut, NodeId, VersionVector};
use serde::{Deserialize, Serialize};

use super::node_set::NodeSet;
use super::topology::LayoutVersions;
use super::{CompactCut, Message, Protocol};

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A node leaves the reports after this many intervals without progress, so that it delays no other.
const RETENTION_INTERVAL_COUNT: u32 = 5;

/// The commits that each of `nodes` holds in all its replicas of the layouts `versions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionProgress {
    pub(super) versions: LayoutVersions,
    pub(super) nodes: NodeSet,
    pub(super) commits: VersionVector,
}

/// The commits that the sender holds in all its replicas of the layouts `versions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeProgress {
    versions: LayoutVersions,
    commits: CompactCut,
}

#[derive(Default)]
pub(super) struct ProgressReporter {
    /// The vector in the last report of this node, and the earliest time of the next.
    own_report: (VersionVector, Duration),
    /// The reports of the region's nodes, each with the time of its arrival.
    node_reports: BTreeMap<NodeId, (LayoutVersions, VersionVector, Duration)>,
    has_new_reports: bool,
    region_report_time: Duration,
}

impl Protocol {
    pub(super) fn handle_node_progress(&mut self, sender: NodeId, progress: &NodeProgress) {
        if let Ok(cut) = self.checkpointer.bases.expand_cut(&progress.commits) {
            let report = (progress.versions, cut.vector, self.context.now);
            self.progress_reporter.node_reports.insert(sender, report);
            self.progress_reporter.has_new_reports = true;
        }
    }

    pub(super) fn handle_region_progress(&mut self, sender: NodeId, progress: RegionProgress) {
        self.checkpointer.retained.record_progress(&self.context, sender, progress);
        self.checkpointer.invalidate_choice();
    }

    pub(super) fn advance_progress_reports(&mut self) {
        let Self { context, progress_reporter: reporter, .. } = self;
        let interval = MIN_REPORT_INTERVAL.max(2 * context.topology.push_interval);
        let interval = context.scale_frontier_interval(interval);
        let (versions, held) = (context.topology.versions, self.replicas.get_common_vector());
        if context.peers.states.backlogged.contains(context.node)
            && self.recovery.is_ready()
            && context.is_due(reporter.own_report.1)
        {
            reporter.own_report.1 = context.start_timer(interval);
            if reporter.own_report.0 != *held {
                reporter.own_report.0.clone_from(held);
                let cut = Cut { vector: held.clone(), ..Cut::default() };
                let commits = self.checkpointer.bases.compact_cut(&cut);
                let receiver = context.topology.list_nodes().find(|&node| {
                    context.topology.get_distance(context.node, node) < 2
                        && context.peers.is_responsive(node)
                });
                let message = Message::NodeProgress(NodeProgress { versions, commits });
                context.send_control_message(receiver.unwrap_or(context.node), message);
            }
        }
        if !reporter.has_new_reports || !context.is_due(reporter.region_report_time) {
            return;
        }
        (reporter.has_new_reports, reporter.region_report_time) = (false, context.now + interval);
        reporter.node_reports.retain(|_, (other_versions, _, time)| {
            *other_versions == versions && context.now < *time + RETENTION_INTERVAL_COUNT * interval
        });
        let entries =
            self.gossiper.get_frontier().iter().filter(|(_, entry)| !entry.lagging.is_empty());
        let mut commits: VersionVector =
            entries.map(|(origin, entry)| (origin, entry.sequence)).collect();
        reporter.node_reports.values().for_each(|(_, held, _)| commits.meet(held));
        let nodes: NodeSet = reporter.node_reports.keys().copied().collect();
        if !nodes.is_empty() && !commits.is_empty() {
            let message = Message::RegionProgress(RegionProgress { versions, nodes, commits });
            let receivers: Vec<_> =
                context.peers.list_live_neighbors().chain([context.node]).collect();
            receivers
                .into_iter()
                .for_each(|node| context.send_control_message(node, message.clone()));
        }
    }
}
