//! Tracks the lagging nodes: for how long they lag, and whether this node reaches their peers.
//!
//! The frontier of the far side of a failed link may still arrive, with the replicas of the near side
//! as lagging: until the link fails in both directions, or through a node that reaches both sides.
//! Membership reports the far side as up, but this node cannot read there, and a session that has read
//! a cut cannot go back. So a replica stands in for a lagging one only once it has answered a ping.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rumordb_types::NodeId;

use super::Message;
use super::context::{Context, compute_repetition_interval};
use super::frontier::Frontier;
use super::node_set::NodeSet;
use super::peers::Peers;

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// A node that lags for this long has a backlog.
const BACKLOG_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LagReports {
    /// The nodes that lag in the last frontier.
    lagging: NodeSet,
    /// The time from which each of them counts as having a backlog.
    backlog_times: BTreeMap<NodeId, Duration>,
    /// Those of them that were up at the last check.
    lagging_up_nodes: NodeSet,
    /// When each other member of their replica sets is next pinged, until it answers.
    ping_times: BTreeMap<NodeId, Duration>,
    /// The earliest of those times in the future, or zero after a change.
    update_time: Duration,
}

impl LagReports {
    /// Records the nodes that lag in `frontier` and did not in the previous one.
    pub fn add_frontier(&mut self, context: &Context, frontier: &Frontier) {
        let previous = std::mem::replace(&mut self.lagging, frontier.collect_lagging_nodes());
        if previous == self.lagging {
            return;
        }
        self.update_time = Duration::ZERO;
        self.backlog_times.retain(|&node, _| self.lagging.contains(node));
        let delay = BACKLOG_DELAY * u32::from(context.peers.states.returning.is_empty());
        let is_new = |&node: &NodeId| self.lagging.contains(node) && !previous.contains(node);
        for node in context.topology.list_nodes().filter(is_new) {
            self.backlog_times.insert(node, context.now + delay);
        }
    }

    pub fn handle_ping_reply(&mut self, node: NodeId) {
        self.ping_times.remove(&node);
        self.update_time = Duration::ZERO;
    }

    /// Pings the unconfirmed nodes, and updates the peers' states.
    pub fn advance_reports(&mut self, context: &mut Context) {
        if !context.peers.is_changed && !context.is_due(self.update_time) {
            return;
        }
        self.update_unconfirmed_nodes(context);
        let interval = compute_repetition_interval(RESEND_INTERVAL, self.ping_times.len());
        for (&node, time) in &mut self.ping_times {
            if !context.peers.is_down(node) && context.is_due(*time) {
                *time = context.start_timer(interval);
                context.send_control_message(node, Message::Ping);
            }
        }
        let unconfirmed = self.ping_times.keys().copied().collect();
        let backlogged = self.backlog_times.iter().filter(|(_, time)| context.is_due(**time));
        let backlogged = backlogged.map(|(&node, _)| node).collect();
        let times = self.ping_times.values().chain(self.backlog_times.values()).copied();
        self.update_time = times.filter(|&time| time > context.now).min().unwrap_or(Duration::MAX);
        let Peers { states, is_changed, .. } = &mut context.peers;
        *is_changed |= states.unconfirmed != unconfirmed || states.backlogged != backlogged;
        (states.unconfirmed, states.backlogged) = (unconfirmed, backlogged);
    }

    /// A replica must answer again after it was down, and whenever a peer of it begins to lag.
    fn update_unconfirmed_nodes(&mut self, context: &Context) {
        let states = &context.peers.states;
        let lagging = self.backlog_times.keys().copied().filter(|&node| states.is_up(node));
        let previous = std::mem::replace(&mut self.lagging_up_nodes, lagging.collect());
        if previous == self.lagging_up_nodes && !context.peers.is_changed {
            return;
        }
        let pending_times = std::mem::take(&mut self.ping_times);
        for (_, set) in context.topology.list_read_sets() {
            for (&lagging, &peer) in set.nodes.iter().cartesian_product(&set.nodes) {
                if peer == lagging
                    || peer == context.node
                    || !self.lagging_up_nodes.contains(lagging)
                {
                    continue;
                }
                let is_new = !previous.contains(lagging) || states.down.contains(peer);
                let time = pending_times.get(&peer).copied().or(is_new.then_some(Duration::ZERO));
                self.ping_times.extend(time.map(|time| (peer, time)));
            }
        }
    }
}
