//! Tells each node which others are down.

use std::collections::BTreeSet;
use std::time::Duration;

use rumordb_network::PROTOCOL_VERSION;
use rumordb_network::membership::{
    LinkActivity, Membership, Outbox, TICK_INTERVAL, decode_packet, encode_packet,
};
use rumordb_replication::protocol::Event;
use rumordb_types::NodeId;

use super::{Cluster, LocalStep};
use crate::node::Node;

const PACKET_KEY: [u8; 32] = [0; 32];

#[derive(Clone, Copy, PartialEq)]
pub enum FailureDetector {
    /// The production state machine, whose packets share the faults of the network.
    Production,
    /// Reports, within 2 s and without messages, the nodes that are stopped, paused, or cut off in
    /// both directions. A scripted one-way fault thus stays undetected.
    Oracle,
}

impl Cluster {
    pub(super) fn consult_oracle(&mut self, node: NodeId) {
        let is_down = |other: &&Node| {
            let links = [(node, other.id), (other.id, node)];
            other.process.is_none()
                || self.is_paused(other.id)
                || links.iter().all(|link| self.is_link_broken(*link))
        };
        let Some(process) = self.get_process(node) else { return };
        let members =
            process.layout.nodes.iter().map(|member| &self.nodes[usize::from(member.id.0)]);
        let down_nodes = members.filter(is_down).map(|other| other.id).collect();
        self.report_down_nodes(node, down_nodes);
    }

    pub(super) fn advance_membership_tick(&mut self, node: NodeId) {
        let now = self.now;
        let unix_time = Duration::from_micros(self.get_node(node).get_time(now).unix_microseconds);
        let Some(process) = &mut self.get_node(node).process else { return };
        let activities = std::mem::take(&mut process.link_activities);
        let get_activity = |other| activities.get(&other).copied().unwrap_or(LinkActivity::Idle);
        self.schedule_local_step(TICK_INTERVAL, node, LocalStep::MembershipTick);
        self.update_membership(node, |membership| membership.advance_tick(unix_time, get_activity));
    }

    pub(super) fn deliver_packet(&mut self, node: NodeId, bytes: &[u8]) {
        let (sender, packet) = decode_packet(&PACKET_KEY, PROTOCOL_VERSION, node, bytes).unwrap();
        self.update_membership(node, |membership| membership.handle_packet(sender, packet));
    }

    /// Tells `node` that a connection with `other` was established, or refused.
    pub(super) fn report_handshake(&mut self, node: NodeId, other: NodeId, is_established: bool) {
        self.update_membership(node, |membership| {
            match is_established {
                true => membership.report_round_trip(other),
                false => membership.report_link_failure(other),
            }
            Outbox::new()
        });
    }

    pub(super) fn record_link_activity(
        &mut self,
        node: NodeId,
        other: NodeId,
        activity: LinkActivity,
    ) {
        if let Some(process) = &mut self.get_node(node).process
            && process.link_activities.get(&other) != Some(&LinkActivity::Received)
        {
            process.link_activities.insert(other, activity);
        }
    }

    fn update_membership(&mut self, node: NodeId, update: impl FnOnce(&mut Membership) -> Outbox) {
        let Some(process) = &mut self.get_node(node).process else { return };
        let Some(membership) = &mut process.membership else { return };
        let (outbox, changes) = (update(membership), membership.take_changes());
        if !changes.is_empty() {
            let changed_nodes: BTreeSet<_> = changes.into_iter().map(|(other, _)| other).collect();
            let down_nodes = &process.down_nodes ^ &changed_nodes;
            self.report_down_nodes(node, down_nodes);
        }
        for (receiver, packet) in outbox {
            let bytes = encode_packet(&PACKET_KEY, PROTOCOL_VERSION, node, receiver, &packet);
            self.transmit_bytes((node, receiver), None, bytes.into());
        }
    }

    fn report_down_nodes(&mut self, node: NodeId, down_nodes: BTreeSet<NodeId>) {
        if let Some(process) = &mut self.get_node(node).process
            && process.down_nodes != down_nodes
        {
            process.down_nodes.clone_from(&down_nodes);
            self.handle_events(node, vec![Event::MembershipChanged(down_nodes)]);
        }
    }
}
