//! Drops the replicas that no layout assigns to this node any longer (I8).
//!
//! Such a replica takes no more deltas. It is dropped once every node that stores any of its hashes
//! has confirmed, for the same layout state, that it holds the replica's whole vector. A node that
//! lacks commits pulls them from the replica first. It also does during a layout change, which may wait
//! for a commit that only a returned node has.
//!
//! No frontier has the void commits, and a dead node hands nothing over. So the replicas that stay
//! hand their void commits over in the same way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{HashRange, NodeId, OriginId, Partition, PartitionId, VersionVector};
use serde::{Deserialize, Serialize};

use crate::protocol::context::Context;
use crate::protocol::frontier::Frontier;
use crate::protocol::replicas::Replicas;
use crate::protocol::{Message, Protocol, Topology};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);

/// A replica that its node would drop under the layout state with `layout_digest`, or the void commits
/// of one that it keeps.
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
    /// The last reply of each node about each partition.
    replies: BTreeMap<(NodeId, PartitionId), Handover>,
    void_send_time: Duration,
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
        Self {
            handovers: stored.into_iter().map(build_handover).collect(),
            send_time: context.now,
            replies: BTreeMap::new(),
            void_send_time: context.now,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.handovers.is_empty()
    }

    /// Iterates over the replicas and their vectors.
    pub fn list_replicas(&self) -> impl Iterator<Item = (&Partition, &VersionVector)> {
        self.handovers.iter().map(|(handover, _)| (&handover.partition, &handover.vector))
    }

    /// Returns whether no handover can end in this layout. One to a dead or suspended node waits for the next.
    /// A resuming node keeps its replicas for the next layout.
    pub fn is_finished(&self, context: &Context) -> bool {
        let is_resuming = context.topology.is_resuming(context.node);
        let is_absent = |&node: &NodeId| !context.topology.state.requires_confirmation(node);
        self.handovers
            .iter()
            .all(|(_, nodes)| (is_resuming && nodes.is_empty()) || nodes.iter().any(is_absent))
    }

    pub fn handle_reply(&mut self, sender: NodeId, confirmed: &Handover) {
        for (_, nodes) in self.handovers.iter_mut().filter(|(handover, _)| handover == confirmed) {
            nodes.remove(&sender);
        }
        self.replies.insert((sender, confirmed.partition.id), confirmed.clone());
    }

    /// Asks the peers of the local `replicas` to store their void commits, and returns whether all have
    /// confirmed that. The unpublished commits of a removed node count too: its seal may follow.
    pub fn replicate_void_commits(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        frontier: &Frontier,
    ) -> bool {
        let topology = context.topology.clone();
        let may_be_void = |&(origin, sequence): &(OriginId, u64)| {
            frontier.get_sequence(origin) < sequence
                && (topology.state.is_removed(origin.get_node())
                    || frontier.get_entry(origin).is_some_and(|entry| entry.is_sealed))
        };
        let mut requests = Vec::new();
        for partition in topology.state.current.list_node_partitions(context.node) {
            let Some(replica) = replicas.get_replica(partition.id) else { continue };
            let vector: VersionVector = replica.vector.iter().filter(may_be_void).collect();
            if vector.is_empty() {
                continue;
            }
            let handover =
                Handover { layout_digest: topology.digest, partition: partition.clone(), vector };
            let unconfirmed_nodes = partition.replicas.iter().filter(|&&node| {
                node != context.node
                    && topology.state.requires_confirmation(node)
                    && self.replies.get(&(node, partition.id)) != Some(&handover)
            });
            requests.extend(unconfirmed_nodes.map(|&node| (node, handover.clone())));
        }
        if !requests.is_empty() && context.is_due(self.void_send_time) {
            self.void_send_time = context.start_timer(RESEND_INTERVAL);
            requests.iter().for_each(|(node, handover)| send_request(context, *node, handover));
        }
        requests.is_empty()
    }

    /// Asks for the missing confirmations, and returns the replicas that have all.
    pub fn advance_handovers(
        &mut self,
        context: &mut Context,
    ) -> Vec<(PartitionId, VersionVector)> {
        if self.is_empty() || !context.is_due(self.send_time) {
            return Vec::new();
        }
        self.send_time = context.start_timer(RESEND_INTERVAL);
        for (handover, nodes) in &self.handovers {
            nodes.iter().for_each(|&node| send_request(context, node, handover));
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

fn send_request(context: &mut Context, node: NodeId, handover: &Handover) {
    let request = Message::HandoverRequest(handover.clone());
    context.send_control_message(node, request.clone());
    if context.peers.states.down.contains(node) {
        context.search_proxies(&[node], &request);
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
