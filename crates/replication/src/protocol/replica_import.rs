//! Imports the replicas of a removed node that has returned with its disk (`log_import`).
//!
//! A log releases a commit once two replicas of each partition hold it, and both may have been
//! removed. So the node *offers* its replicas to the members that store their hashes, which pull what
//! they lack. Its disk is needed until two replicas of each partition have confirmed that.
//!
//! The members may never have heard of those commits, and a replica does not tell their dependencies.
//! The dead node's frontier holds all of them, so a member publishes that frontier in one step, once
//! each of its commits is in every partition or void.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{
    CommitId, Cut, HybridTimestamp, NodeId, Partition, PartitionId, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::release::DURABLE_REPLICA_COUNT;
use super::{Message, Protocol};

const OFFER_INTERVAL: Duration = Duration::from_millis(250);
/// The unreleased commits come from the replicas too, once the log has sent nothing for this long.
const LOG_IDLE_TIME: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// A replica of a dead node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferedReplica {
    partition: Partition,
    vector: VersionVector,
    /// The part of `vector` that the receiver pulls even if it is not published.
    required: VersionVector,
}

/// The frontier of a dead node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredCut {
    cut: Cut,
    /// The part of `cut` that a member's replica of every partition holds.
    stored: VersionVector,
}

/// The removed node's side of the import.
#[derive(Default)]
pub(super) struct ReplicaExporter {
    /// The last reported vectors of each member's replicas.
    vectors: BTreeMap<NodeId, BTreeMap<PartitionId, VersionVector>>,
    /// The commits that a member has reported as published.
    published: VersionVector,
    offer_time: Duration,
    warning_time: Option<Duration>,
    is_complete: bool,
}

impl ReplicaExporter {
    fn list_vectors(&self, partition: &Partition) -> impl Iterator<Item = &VersionVector> {
        partition.replicas.iter().filter_map(|node| self.vectors.get(node)?.get(&partition.id))
    }
}

impl Protocol {
    /// Sends the next offers if this node is removed, or reports that its disk is no longer needed.
    pub(super) fn advance_replica_export(&mut self) {
        let Self { context, replica_exporter: exporter, .. } = self;
        if !context.peers.states.removed.contains(context.node)
            || exporter.is_complete
            || !context.is_due(exporter.offer_time)
        {
            return;
        }
        exporter.offer_time = context.start_timer(OFFER_INTERVAL);
        let state = &context.topology.state;
        let released: VersionVector = (self.checkpointer.release.get_vector().iter())
            .filter(|(origin, _)| state.is_removed(origin.get_node()))
            .collect();
        let is_drained =
            self.handovers.is_empty() && self.replicas.list_partitions().next().is_none();
        let is_published = is_drained || exporter.published.covers(&released);
        let are_replicas_stored = self.offer_replicas(!is_published);
        if !is_published {
            self.send_stored_cut();
        }
        let Self { context, replica_exporter: exporter, .. } = self;
        exporter.is_complete = self.log_exporter.is_complete && are_replicas_stored && is_published;
        let warning_time = exporter.warning_time.get_or_insert(context.now + WARNING_INTERVAL);
        if exporter.is_complete {
            tracing::info!(
                "this node is removed, and the cluster has all commits of its log and its replicas"
            );
        } else if *warning_time <= context.now {
            *warning_time = context.now + WARNING_INTERVAL;
            tracing::warn!(
                is_log_imported = self.log_exporter.is_complete,
                are_replicas_stored,
                is_published,
                "this node is removed, and the cluster still needs its disk; keep it running, and \
                 start the other dead nodes too"
            );
        }
    }

    /// Offers the local replicas to their successors, or with `asks_all_members` gets the vectors of
    /// every member too. Returns whether enough successors hold each replica.
    fn offer_replicas(&mut self, asks_all_members: bool) -> bool {
        let topology = self.context.topology.clone();
        let is_log_idle = self.log_exporter.is_complete
            || self
                .log_exporter
                .transfer_time
                .is_some_and(|time| time + LOG_IDLE_TIME < self.context.now);
        let assigned = (self.replicas.list_vectors())
            .filter_map(|(id, vector)| Some((topology.find_partition(id)?, vector)));
        let mut offers: BTreeMap<_, Vec<_>> = topology
            .list_nodes()
            .filter(|_| asks_all_members)
            .map(|node| (node, Vec::new()))
            .collect();
        let mut is_stored = true;
        for (partition, vector) in assigned.chain(self.handovers.list_replicas()) {
            let mut required = vector.clone();
            if !is_log_idle {
                required.meet(self.checkpointer.release.get_vector());
            }
            let offer =
                OfferedReplica { partition: partition.clone(), vector: vector.clone(), required };
            let partitions = topology.state.list_layouts().flat_map(|layout| &layout.partitions);
            for successor in partitions.filter(|other| partition.contains_range(&other.hash_range))
            {
                let holders = self
                    .replica_exporter
                    .list_vectors(successor)
                    .filter(|held| held.covers(vector));
                is_stored &= holders.count() >= DURABLE_REPLICA_COUNT.min(successor.replicas.len());
                for &node in
                    successor.replicas.iter().filter(|&&node| !topology.state.is_removed(node))
                {
                    let replicas = offers.entry(node).or_default();
                    if replicas
                        .last()
                        .is_none_or(|last: &OfferedReplica| last.partition.id != partition.id)
                    {
                        replicas.push(offer.clone());
                    }
                }
            }
        }
        for (node, replicas) in offers {
            self.context.send_control_message(node, Message::ReplicaOffer(replicas));
        }
        is_stored
    }

    /// Sends the frontier to the member that seals the origins of removed nodes.
    fn send_stored_cut(&mut self) {
        let Self { context, checkpointer, .. } = self;
        // The seals of the members have lowered the frontier, and its timestamps.
        let mut cut = self.gossiper.get_frontier().build_cut();
        cut.timestamp =
            cut.timestamp.max(self.last_timestamp).max(HybridTimestamp(context.get_cluster_time()));
        cut.vector.join(&checkpointer.once_readable);
        cut.vector.join(checkpointer.release.get_vector());
        let mut stored = cut.vector.clone();
        for partition in &context.topology.layout.partitions {
            let mut held = VersionVector::default();
            self.replica_exporter.list_vectors(partition).for_each(|vector| held.join(vector));
            stored.meet(&held);
        }
        let member = context.topology.list_nodes().next();
        if let Some(member) = member {
            context.send_control_message(member, Message::StoredCut(StoredCut { cut, stored }));
        }
    }

    /// Handles a message about the replicas of a dead node, or returns it.
    pub(super) fn handle_replica_import_message(
        &mut self,
        sender: NodeId,
        message: Message,
    ) -> Option<Message> {
        let is_removed = self.context.topology.state.is_removed(sender);
        match message {
            Message::ReplicaOffer(ref replicas) if is_removed => {
                self.answer_replica_offer(sender, replicas);
                // The sender also gets the current layout, in which it finds the successors.
                return Some(message);
            }
            Message::PullReply { .. } if is_removed => {
                return self.handle_delta_message(sender, message);
            }
            Message::StoredCut(cut) if is_removed => self.publish_stored_cut(&cut),
            Message::ReplicaOfferReply { vectors, published } => {
                self.replica_exporter.vectors.insert(sender, vectors);
                self.replica_exporter.published.join(&published);
            }
            other => return Some(other),
        }
        None
    }

    fn answer_replica_offer(&mut self, sender: NodeId, offers: &[OfferedReplica]) {
        let published = self.gossiper.get_frontier().build_vector();
        for offer in offers {
            let mut required = published.clone();
            required.meet(&offer.vector);
            required.join(&offer.required);
            for (id, _) in self.replicas.list_vectors().filter(|(_, held)| !held.covers(&required))
            {
                let partition = self.context.topology.find_partition(id);
                if partition.is_some_and(|own| offer.partition.contains_range(&own.hash_range)) {
                    self.anti_entropy.request_pull(id, sender, required.clone());
                }
            }
        }
        let vectors = self.replicas.list_vectors().map(|(id, held)| (id, held.clone())).collect();
        self.context
            .send_control_message(sender, Message::ReplicaOfferReply { vectors, published });
    }

    /// Publishes the stored commits of dead nodes, unless another commit of the cut is neither
    /// published nor void. It asks for those, so that each becomes one or the other.
    fn publish_stored_cut(&mut self, StoredCut { cut, stored }: &StoredCut) {
        let (topology, frontier) =
            (self.context.topology.clone(), self.gossiper.get_frontier().clone());
        let (mut entries, mut is_closed) = (Vec::new(), self.recovery.is_ready());
        for (origin, sequence) in cut.vector.iter() {
            let entry = frontier.get_entry(origin).cloned().unwrap_or_default();
            let is_removed = topology.state.is_removed(origin.get_node());
            let end = if is_removed { stored.get_sequence(origin) } else { 0 };
            if end > entry.sequence {
                let lagging = topology.list_nodes().collect();
                entries.push((origin, entry.build_successor(end, cut.timestamp, lagging)));
            }
            let commit = CommitId { origin, sequence };
            if end < sequence && !frontier.covers_commit(commit) {
                is_closed = false;
                let owner = topology.find_origin_owner(origin);
                self.context.send_control_message(owner, Message::FrontierRequest(commit));
            }
        }
        for (origin, entry) in entries.into_iter().filter(|_| is_closed) {
            // The inventories so far may lack these commits.
            self.sealer.cancel_round(origin);
            self.gossiper.publish_entry(origin, &entry);
        }
    }
}
