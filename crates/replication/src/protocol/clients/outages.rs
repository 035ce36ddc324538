//! Since when nodes are down, and so which of them may be the mirror of a silent writer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::NodeId;

use super::mirror_reports::MirrorReport;
use crate::protocol::context::Context;

/// A node that was down this long before another fell silent holds none of its unpublished commits.
const EARLIER_OUTAGE_MARGIN: Duration = Duration::from_secs(10);

/// The number of a node's nearest neighbors that count as its likely mirrors. Its search for a mirror tries them first.
const LIKELY_MIRROR_COUNT: usize = 8;

/// The age of an outage at one time. Its start may precede the zero of this node's clock.
#[derive(Clone, Copy)]
struct Outage {
    time: Duration,
    age: Duration,
}

#[derive(Default)]
pub(super) struct Outages {
    /// The nodes that membership reports as down.
    observed: BTreeMap<NodeId, Outage>,
    /// The outages that began before this boot, as other nodes have observed them.
    reported: BTreeMap<NodeId, Outage>,
    /// The nodes that have sent a message to this boot.
    contacted_nodes: BTreeSet<NodeId>,
    /// The nodes whose process has ended while this node reached them.
    pub exited_nodes: BTreeSet<NodeId>,
    /// The latest report of each node on its mirrors (`mirror_reports`).
    pub mirror_reports: BTreeMap<NodeId, MirrorReport>,
}

impl Outages {
    pub fn update_membership(&mut self, context: &Context) {
        self.observed.retain(|&node, _| context.peers.is_down(node));
        for &node in context.peers.neighbors.iter().filter(|&&node| context.peers.is_down(node)) {
            self.observed.entry(node).or_insert(Outage { time: context.now, age: Duration::ZERO });
        }
    }

    pub fn record_contact(&mut self, node: NodeId) {
        self.contacted_nodes.insert(node);
        self.reported.remove(&node);
    }

    /// Records the result of another node's [`Self::list_ages`]. The first report of each outage counts.
    pub fn add_reported_ages(&mut self, context: &Context, ages: Vec<(NodeId, Duration)>) {
        for (node, age) in ages.into_iter().filter(|(node, _)| !self.contacted_nodes.contains(node))
        {
            self.reported.entry(node).or_insert(Outage { time: context.now, age });
        }
    }

    pub fn list_ages(&self, context: &Context) -> Vec<(NodeId, Duration)> {
        self.observed.keys().map(|&node| (node, self.get_age(context, node))).collect()
    }

    fn get_age(&self, context: &Context, node: NodeId) -> Duration {
        let outage = self.reported.get(&node).or(self.observed.get(&node));
        outage.map_or(Duration::ZERO, |outage| outage.age.saturating_add(context.now - outage.time))
    }

    /// Returns whether `node` has taken no write since its last message.
    fn has_exited(&self, node: NodeId) -> bool {
        self.exited_nodes.contains(&node)
    }

    /// Records `report`, unless a later one of the same boot of `node` has overtaken it.
    pub fn add_mirror_report(&mut self, node: NodeId, report: MirrorReport) {
        if self.mirror_reports.get(&node).is_none_or(|known| !known.supersedes(&report)) {
            self.mirror_reports.insert(node, report);
        }
    }

    /// Returns the last report of `node`, if that has exited and the report has all its mirrors.
    pub fn find_exit_report(&self, node: NodeId) -> Option<&MirrorReport> {
        self.mirror_reports.get(&node).filter(|report| report.is_complete && self.has_exited(node))
    }

    /// Returns the nearest neighbors of `writer`, and the mirrors in its last report.
    pub fn list_likely_mirrors(&self, context: &Context, writer: NodeId) -> BTreeSet<NodeId> {
        let nearest = context.topology.list_neighbors(writer).into_iter().take(LIKELY_MIRROR_COUNT);
        let reported =
            self.mirror_reports.get(&writer).into_iter().flat_map(|report| &report.mirrors);
        nearest.chain(reported.copied()).collect()
    }

    /// Returns the nodes that may have the second copy of a write at `writer`, which is silent.
    ///
    /// Behind a partition, `writer` takes any node that it reaches as its mirror. So only the nodes
    /// with an earlier outage are excluded, unless `writer` would prefer them to all running ones.
    /// If `writer` has exited, it was behind no partition, and its report names its mirrors.
    pub fn list_possible_mirrors(&self, context: &Context, writer: NodeId) -> Vec<NodeId> {
        let report = self.find_exit_report(writer);
        let age_limit = self.get_age(context, writer).saturating_add(EARLIER_OUTAGE_MARGIN);
        let mut is_preferred = true;
        let mut nodes = context.topology.list_neighbors(writer);
        nodes.retain(|&node| {
            let is_down = context.peers.is_down(node);
            is_preferred &= is_down;
            (is_preferred || !is_down || self.get_age(context, node) < age_limit)
                && report.is_none_or(|report| report.mirrors.contains(&node))
                && !context.peers.states.removed.contains(node)
        });
        nodes
    }
}
