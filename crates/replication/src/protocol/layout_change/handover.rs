//! Drops the replicas that no layout assigns to this node any longer (I8).
//!
//! Such a replica takes no more deltas. It is dropped once every node that stores any of its hashes
//! has confirmed, for the same layout state, that it holds the replica's whole vector. A node that
//! lacks commits pulls them from the replica first.

use std::collections::BTreeSet;
use std::time::Duration;

use rumordb_types::{HashRange, NodeId, Partition, PartitionId, VersionVector};
use serde::{Deserialize, Serialize};

use crate::protocol::context::Context;
use crate::protocol::replicas::Replicas;
use crate::protocol::{Message, Protocol, Topology};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);

/// A replica that its node would drop under the layout state with `layout_digest`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    layout_digest: u64,
    partition: Partition,
    vector: VersionVector,
}

pub(in crate::protocol) struct Handovers {
    /// Each with the nodes that have yet to confirm it.
    handovers: Vec<(Handover, BTreeSet<NodeId>)>,
    send_time: Duration,
}

impl Handovers {
    /// Returns the handovers of the `stored` replicas that are not among `assigned`.
    pub fn new(
        context: &Context,
        assigned: &Replicas,
        mut stored: Vec<(Partition, VersionVector)>,
    ) -> Self {
        stored.retain(|(partition, _)| assigned.get_replica(partition.id).is_none());
        let build_handover = |(partition, vector): (Partition, _)| {
            let successors = list_successors(&context.topology, &partition.hash_range);
            let nodes = successors.flat_map(|successor| successor.replicas.clone()).collect();
            (Handover { layout_digest: context.topology.digest, partition, vector }, nodes)
        };
        Self { handovers: stored.into_iter().map(build_handover).collect(), send_time: context.now }
    }

    pub fn is_empty(&self) -> bool {
        self.handovers.is_empty()
    }

    /// Iterates over the replicas and their vectors.
    pub fn list_replicas(&self) -> impl Iterator<Item = (&Partition, &VersionVector)> {
        self.handovers.iter().map(|(handover, _)| (&handover.partition, &handover.vector))
    }

    /// Returns whether no handover can end in this layout. One to a dead node waits for the next.
    pub fn is_finished(&self, context: &Context) -> bool {
        let is_removed = |&node: &NodeId| context.peers.states.removed.contains(node);
        self.handovers.iter().all(|(_, nodes)| nodes.iter().any(is_removed))
    }

    pub fn handle_reply(&mut self, sender: NodeId, confirmed: &Handover) {
        for (_, nodes) in self.handovers.iter_mut().filter(|(handover, _)| handover == confirmed) {
            nodes.remove(&sender);
        }
    }

    /// Asks for the missing confirmations, and returns the replicas that have all.
    pub fn advance_handovers(
        &mut self,
        context: &mut Context,
    ) -> Vec<(PartitionId, VersionVector)> {
        if self.is_empty()
            || context.topology.state.target.is_some()
            || !context.is_due(self.send_time)
        {
            return Vec::new();
        }
        self.send_time = context.start_timer(RESEND_INTERVAL);
        for (handover, nodes) in &self.handovers {
            let question = Message::HandoverQuestion(handover.clone());
            for &node in nodes {
                context.send_control_message(node, question.clone());
                if context.peers.states.down.contains(node) {
                    context.search_proxies(&[node], &question);
                }
            }
        }
        let confirmed = self.handovers.iter().filter(|(_, nodes)| nodes.is_empty());
        confirmed.map(|(handover, _)| (handover.partition.id, handover.vector.clone())).collect()
    }
}

impl Protocol {
    /// Confirms `handover`, or pulls the commits that the local replicas lack from `sender`.
    pub(super) fn answer_handover(&mut self, sender: NodeId, handover: Handover) {
        let topology = self.context.topology.clone();
        if handover.layout_digest != topology.digest {
            return;
        }
        let mut is_held = true;
        for successor in list_successors(&topology, &handover.partition.hash_range) {
            let Some(replica) = self.replicas.get_replica(successor.id) else { continue };
            let mut required = handover.vector.clone();
            // A replica of a target that was given up may have only some rows of `successor`.
            if !handover.partition.contains_range(&successor.hash_range) {
                required.meet(&self.gossiper.get_frontier().build_vector());
            }
            if !replica.vector.covers(&required) {
                is_held = false;
                self.anti_entropy.request_pull(successor.id, sender, required);
            }
        }
        if is_held {
            self.context.send_control_message(sender, Message::HandoverReply(handover));
        }
    }
}

/// Iterates over the partitions of the current layout that overlap `hash_range`.
fn list_successors<'a>(
    topology: &'a Topology,
    hash_range: &HashRange,
) -> impl Iterator<Item = &'a Partition> + use<'a> {
    let layout = &topology.state.current;
    let find_index = |&hash| layout.find_partition(hash).get_index();
    let indices = find_index(hash_range.start())..=find_index(hash_range.end());
    layout.partitions.get(indices).into_iter().flatten()
}
