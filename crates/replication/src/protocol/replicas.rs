//! The local replicas: what they hold durably (I3), what they are known to lack, and the bounded
//! queue of deltas on their way to storage.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use rumordb_network::TrafficClass;
use rumordb_types::{CommitId, NodeId, OriginId, Partition, PartitionId, Seals, VersionVector};

use super::context::Context;
use super::event::{ApplyReason, ApplyTicket};
use super::forward_buffer::ForwardBuffer;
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
    buffer: ForwardBuffer,
    /// When a timeout of `buffer` changes the goals of the pulls, or zero after any other change.
    goal_update_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Replica {
    pub vector: VersionVector,
    /// Commits that have reached other replicas: the frontier, and ranges that arrived after a gap.
    pub expected: VersionVector,
    /// Whether `vector` lacks any of `expected`.
    pub is_behind: bool,
    /// The part of `expected` that no forward brings, if `vector` lacks any of it.
    pub pull_goal: Option<VersionVector>,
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
        self.buffer.discard_ranges(|set, _, _| !context.topology.is_member(set, context.node));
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
        list_set_sequences(&self.replicas, context, set, origin).min().unwrap_or(0)
    }

    /// Records that `vector` has reached other replicas of every partition.
    pub fn expect_vector(&mut self, vector: &VersionVector) {
        self.replicas.values_mut().for_each(|replica| replica.expect_vector(vector));
        self.goal_update_time = Some(Duration::ZERO);
    }

    /// Records that the replica of `partition` was replaced by an empty one.
    pub fn reset_replica(&mut self, partition: PartitionId) {
        self.reset_count += 1;
        self.replicas.entry(partition).and_modify(|replica| *replica = Replica::default());
        self.update_vectors([]);
    }

    /// Stops expecting the commits that are void.
    pub fn apply_seals(&mut self, seals: &Seals) {
        self.buffer
            .discard_ranges(|_, origin, sequence| seals.is_void(CommitId { origin, sequence }));
        self.goal_update_time = Some(Duration::ZERO);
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
        self.release_buffered_deltas(context);
        let is_remote = context.topology.get_distance(context.node, sender) == 2;
        let ends = ranges.iter().map(|range| (range.origin, range.to)).collect();
        let (mut payloads, mut queued_ends) = (Vec::new(), Vec::new());
        for range in ranges {
            let sequences = list_set_sequences(&self.replicas, context, set, range.origin);
            let (lowest, highest) = sequences.minmax().into_option().unwrap_or_default();
            let is_contiguous =
                self.buffer.add_range(context, (set, lane), &range, lowest, is_remote);
            if let Some(payload) = range.payload.filter(|_| is_contiguous || range.from <= highest)
            {
                payloads.push(payload);
                queued_ends.extend(is_contiguous.then_some((range.origin, range.to)));
            }
        }
        let reason = ApplyReason::Forward { sender, id, set, ends, queued_ends };
        self.queue_deltas(context, (set, lane), payloads, reason);
        self.goal_update_time = Some(Duration::ZERO);
    }

    /// Applies the buffered deltas whose gaps have closed, and updates what each replica must pull.
    pub fn advance_buffer(&mut self, context: &mut Context) {
        if !self.goal_update_time.is_some_and(|time| context.is_due(time)) {
            return;
        }
        self.release_buffered_deltas(context);
        let wake_time = context.wake_time.take();
        for (&partition, replica) in &mut self.replicas {
            let (set, vectors) =
                (context.find_set(partition), (&replica.vector, &replica.expected));
            let goal = replica.is_behind.then(|| self.buffer.limit_pull(context, set, vectors));
            replica.pull_goal = goal.filter(|goal| !replica.vector.covers(goal));
        }
        self.goal_update_time = std::mem::replace(&mut context.wake_time, wake_time);
        self.goal_update_time.into_iter().for_each(|time| _ = context.is_due(time));
    }

    fn release_buffered_deltas(&mut self, context: &mut Context) {
        let get_held = |set, origin| {
            list_set_sequences(&self.replicas, context, set, origin).min().unwrap_or(0)
        };
        for ((set, lane), deltas) in self.buffer.release_ranges(context.now, get_held) {
            let reason = ApplyReason::Buffer { set, queued_ends: deltas.ends };
            self.queue_deltas(context, (set, lane), deltas.payloads, reason);
        }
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
            if let ApplyReason::Forward { queued_ends, .. }
            | ApplyReason::Buffer { queued_ends, .. } = &reason
            {
                self.buffer.start_application(set, queued_ends);
            }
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
        if let ApplyReason::Forward { set, queued_ends, .. }
        | ApplyReason::Buffer { set, queued_ends } = &ticket.reason
        {
            for &(origin, to) in queued_ends {
                let held = self.get_set_sequence(context, *set, origin);
                self.buffer.finish_application((*set, origin), to, held);
            }
        }
        self.goal_update_time = Some(Duration::ZERO);
        let ApplyReason::Forward { sender, id, set, ends, .. } = &ticket.reason else { return };
        let origins = ends.iter().map(|&(origin, _)| origin);
        let declined_origins = origins
            .filter(|&origin| self.buffer.is_declined((*set, origin), context.now))
            .collect();
        let sequences =
            ends.iter().map(|&(origin, _)| self.get_set_sequence(context, *set, origin));
        let message =
            Message::ForwardReply { id: *id, sequences: sequences.collect(), declined_origins };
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
        self.goal_update_time = Some(Duration::ZERO);
        let mut vectors = self.written_partitions.iter().map(|id| &self.replicas[id].vector);
        self.common_vector = vectors.next().cloned().unwrap_or_default();
        vectors.for_each(|vector| self.common_vector.meet(vector));
    }
}

/// Iterates over the sequence of `origin` in each local partition of `set`.
fn list_set_sequences(
    replicas: &BTreeMap<PartitionId, Replica>,
    context: &Context,
    set: SetId,
    origin: OriginId,
) -> impl Iterator<Item = u64> {
    let partitions = context.topology.get_set(set).partitions.iter();
    partitions
        .filter_map(move |partition| Some(replicas.get(partition)?.vector.get_sequence(origin)))
}

impl Replica {
    fn expect_vector(&mut self, vector: &VersionVector) {
        if !self.vector.covers(vector) {
            self.expected.join(vector);
            self.is_behind = true;
        }
    }
}
