//! The local replicas: what they hold durably (I3), what they are known to lack, and the bounded
//! queue of deltas on their way to storage.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use rumordb_network::TrafficClass;
use rumordb_types::{NodeId, OriginId, Partition, PartitionId, Seals, VersionVector};

use super::context::Context;
use super::event::{ApplyReason, ApplyTicket};
use super::frontier::Frontier;
use super::message::PushedRange;
use super::{Lane, Message, SetId};
use crate::codec::CompressedDeltas;
use crate::worker::Job;

/// Deltas count as at least this many bytes, so that the number of empty ones is limited too.
const MIN_QUEUED_SIZE: u64 = 1 << 10;

#[derive(Default)]
pub(super) struct Replicas {
    replicas: BTreeMap<PartitionId, Replica>,
    /// The replicas to which writes go. The others are being copied for the next layout.
    written_partitions: BTreeSet<PartitionId>,
    /// The commits that all of those hold.
    common_vector: VersionVector,
    queued_sizes: [u64; 2],
    reset_count: u32,
}

#[derive(Default)]
pub(super) struct Replica {
    pub vector: VersionVector,
    /// Commits that have reached other replicas: the frontier, and ranges that arrived after a gap.
    pub expected: VersionVector,
    /// Whether `vector` lacks any of `expected`.
    pub is_behind: bool,
}

impl Replicas {
    pub fn new(context: &Context, stored: &[(Partition, VersionVector)]) -> Self {
        let mut replicas = Self::default();
        replicas.adopt_topology(context, stored);
        replicas
    }

    /// Keeps those of the `stored` replicas that the current layout or the target has.
    pub fn adopt_topology(&mut self, context: &Context, stored: &[(Partition, VersionVector)]) {
        let is_assigned = |id| context.topology.is_member(context.find_set(id), context.node);
        self.replicas.retain(|&id, _| is_assigned(id));
        for (partition, vector) in stored.iter().filter(|(partition, _)| is_assigned(partition.id))
        {
            let replica = Replica { vector: vector.clone(), ..Replica::default() };
            self.replicas.entry(partition.id).or_insert(replica);
        }
        let sets =
            context.topology.list_sets().filter(|(_, set)| set.nodes.contains(&context.node));
        self.written_partitions = sets.flat_map(|(_, set)| set.partitions.clone()).collect();
        self.update_vectors([]);
    }

    pub fn get_replica(&self, partition: PartitionId) -> Option<&Replica> {
        self.replicas.get(&partition)
    }

    pub fn list_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.replicas.keys().copied()
    }

    pub fn list_vectors(&self) -> impl Iterator<Item = (PartitionId, &VersionVector)> {
        self.replicas.iter().map(|(&partition, replica)| (partition, &replica.vector))
    }

    /// Returns whether storage has yet to apply some deltas.
    pub fn has_queued_deltas(&self) -> bool {
        self.queued_sizes != [0; 2]
    }

    pub fn get_common_vector(&self) -> &VersionVector {
        &self.common_vector
    }

    /// Returns the commits for which this node lacks no row. Without a replica that is `frontier`.
    pub fn get_held_vector(&self, frontier: &Frontier) -> Cow<'_, VersionVector> {
        match self.written_partitions.is_empty() {
            true => Cow::Owned(frontier.build_vector()),
            false => Cow::Borrowed(&self.common_vector),
        }
    }

    /// Returns the same for only the replicas that queries read.
    pub fn build_read_vector(
        &self,
        context: &Context,
        frontier: &Frontier,
    ) -> Cow<'_, VersionVector> {
        if context.topology.state.target.is_none() {
            return self.get_held_vector(frontier);
        }
        let mut held = frontier.build_vector();
        let partitions = context.topology.layout.list_node_partitions(context.node);
        let replicas = partitions.filter_map(|partition| self.replicas.get(&partition.id));
        replicas.for_each(|replica| held.meet(&replica.vector));
        Cow::Owned(held)
    }

    /// Returns the sequence of `origin` that all local partitions of `set` hold.
    pub fn get_set_sequence(&self, context: &Context, set: SetId, origin: OriginId) -> u64 {
        let partitions = context.topology.get_set(set).partitions.iter();
        let replicas = partitions.filter_map(|partition| self.replicas.get(partition));
        replicas.map(|replica| replica.vector.get_sequence(origin)).min().unwrap_or(0)
    }

    /// Records that `vector` has reached other replicas of every partition.
    pub fn expect_vector(&mut self, vector: &VersionVector) {
        self.replicas.values_mut().for_each(|replica| replica.expect_vector(vector));
    }

    /// Records that the replica of `partition` was replaced by an empty one.
    pub fn reset_replica(&mut self, partition: PartitionId) {
        self.reset_count += 1;
        self.replicas.entry(partition).and_modify(|replica| *replica = Replica::default());
        self.update_vectors([]);
    }

    /// Stops expecting the commits that are void.
    pub fn apply_seals(&mut self, seals: &Seals) {
        for replica in self.replicas.values_mut() {
            if seals.remove_void_commits(&mut replica.expected).is_some() {
                replica.is_behind = !replica.vector.covers(&replica.expected);
            }
        }
    }

    pub fn handle_forward(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        id: u64,
        (set, lane): (SetId, Lane),
        ranges: Vec<PushedRange>,
    ) {
        let ends = ranges.iter().map(|range| (range.origin, range.to)).collect();
        let payloads = ranges.into_iter().filter_map(|range| range.payload).collect();
        self.queue_deltas(
            context,
            (set, lane),
            payloads,
            ApplyReason::Forward { sender, id, set, ends },
        );
    }

    /// Queues `payloads` for storage. A full queue drops them, and anti-entropy fetches them later.
    pub fn queue_deltas(
        &mut self,
        context: &mut Context,
        (set, lane): (SetId, Lane),
        payloads: Vec<CompressedDeltas>,
        reason: ApplyReason,
    ) {
        let queued_size = &mut self.queued_sizes[lane as usize];
        if *queued_size < lane.get_queue_size(context.buffer_size) {
            let size = payloads.iter().map(|payload| payload.get_size() as u64).sum();
            let size = MIN_QUEUED_SIZE.max(size);
            *queued_size += size;
            context.run_job(
                lane,
                Job::ApplyDeltas {
                    ticket: ApplyTicket { size, reset_count: self.reset_count, reason },
                    set,
                    payloads,
                },
            );
        }
    }

    /// Stores the result of an application, and replies if the deltas were forwarded.
    pub fn handle_applied_deltas(
        &mut self,
        context: &mut Context,
        lane: Lane,
        ticket: &ApplyTicket,
        vectors: Vec<(PartitionId, VersionVector)>,
    ) {
        self.queued_sizes[lane as usize] -= ticket.size;
        // Vectors from before a reset would claim commits that are gone (I3).
        if ticket.reset_count == self.reset_count {
            self.update_vectors(vectors);
        }
        let ApplyReason::Forward { sender, id, set, ends } = &ticket.reason else { return };
        let sequences =
            ends.iter().map(|&(origin, _)| self.get_set_sequence(context, *set, origin));
        let message = Message::ForwardReply { id: *id, sequences: sequences.collect() };
        context.send_message(*sender, TrafficClass::Delta, message);
        let ends: VersionVector = ends.iter().copied().collect();
        for partition in &context.topology.get_set(*set).partitions {
            self.replicas.entry(*partition).and_modify(|replica| replica.expect_vector(&ends));
        }
    }

    fn update_vectors(&mut self, vectors: impl IntoIterator<Item = (PartitionId, VersionVector)>) {
        for (partition, vector) in vectors {
            self.replicas.entry(partition).and_modify(|replica| {
                replica.vector.join(&vector);
                replica.is_behind = !replica.vector.covers(&replica.expected);
            });
        }
        let mut vectors = self.written_partitions.iter().map(|id| &self.replicas[id].vector);
        self.common_vector = vectors.next().cloned().unwrap_or_default();
        vectors.for_each(|vector| self.common_vector.meet(vector));
    }
}

impl Replica {
    fn expect_vector(&mut self, vector: &VersionVector) {
        if !self.vector.covers(vector) {
            self.expected.join(vector);
            self.is_behind = true;
        }
    }
}
