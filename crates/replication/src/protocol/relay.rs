//! Forwards pushes within a replica set, and replies to their holders for the whole set.
//!
//! The pushes of all origins that arrive within a third of the push interval share one forward to
//! each replica, this one included, and so one fsync there. The reply waits for every responsive
//! replica that may have received it, or for the forward timeout and at least one replica. It does not
//! wait for a replica that was sent no deltas (`forward_windows`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_types::{NodeId, OriginId};

use super::context::Context;
use super::forward_windows::ForwardWindows;
use super::message::{Push, PushReply, PushedRange};
use super::{Lane, Message, SetId};

const MAX_FORWARD_INTERVAL: Duration = Duration::from_millis(100);

/// A forward without any reply is forgotten after this many forward timeouts.
const EXPIRY_FACTOR: u32 = 10;

#[derive(Default)]
pub(super) struct Relay {
    queues: BTreeMap<(SetId, Lane), Queue>,
    forwards: BTreeMap<u64, Forward>,
    pub windows: ForwardWindows,
}

#[derive(Default)]
struct Queue {
    pushes: Vec<PushSource>,
    ranges: Vec<PushedRange>,
    next_forward_time: Duration,
}

/// The holder, the id of its push, and the origin.
type PushSource = (NodeId, u64, OriginId);

struct Forward {
    set: SetId,
    pushes: Vec<PushSource>,
    /// The sequences that each replica reported, in the order of `pushes`.
    replies: BTreeMap<NodeId, Vec<u64>>,
    /// The replicas that are known not to have received the deltas.
    unreached_nodes: BTreeSet<NodeId>,
    start_time: Duration,
    request_times: BTreeMap<NodeId, Duration>,
    deadline: Duration,
    expiry_time: Duration,
}

impl Relay {
    pub fn queue_push(&mut self, holder: NodeId, Push { id, set, lane, range }: Push) {
        let queue = self.queues.entry((set, lane)).or_default();
        queue.pushes.push((holder, id, range.origin));
        queue.ranges.push(range);
    }

    pub fn handle_reply(&mut self, node: NodeId, id: u64, sequences: Vec<u64>) {
        if let Some(forward) = self.forwards.get_mut(&id)
            && sequences.len() == forward.pushes.len()
        {
            forward.replies.insert(node, sequences);
        }
    }

    /// Stops waiting for the reply of `node` to the forward `id`.
    pub fn record_loss(&mut self, node: NodeId, id: u64) {
        self.windows.record_loss(node, id);
        self.forwards.entry(id).and_modify(|forward| _ = forward.unreached_nodes.insert(node));
    }

    pub fn advance_forwards(&mut self, context: &mut Context) {
        for (&(set, lane), queue) in &mut self.queues {
            if !queue.pushes.is_empty() && context.is_due(queue.next_forward_time) {
                let id = context.generate_id();
                self.forwards
                    .insert(id, queue.send_forward(context, &mut self.windows, id, (set, lane)));
            }
        }
        self.forwards.retain(|&id, forward| !forward.finish_if_due(context, id));
    }
}

impl Queue {
    fn send_forward(
        &mut self,
        context: &mut Context,
        windows: &mut ForwardWindows,
        id: u64,
        (set, lane): (SetId, Lane),
    ) -> Forward {
        if lane == Lane::Live {
            self.next_forward_time =
                context.now + MAX_FORWARD_INTERVAL.min(context.topology.push_interval / 3);
        }
        let ranges = std::mem::take(&mut self.ranges);
        let mut unreached_nodes = BTreeSet::new();
        for node in context.topology.get_set(set).nodes.clone() {
            if context.peers.is_down(node) {
                unreached_nodes.insert(node);
            } else {
                let mut ranges = ranges.clone();
                if windows.withhold_deltas(context, (node, id), (set, lane), &mut ranges) {
                    unreached_nodes.insert(node);
                }
                let message = Message::Forward { id, set, lane, ranges };
                context.send_message(node, lane.select_class(TrafficClass::Delta), message);
            }
        }
        Forward {
            set,
            pushes: std::mem::take(&mut self.pushes),
            replies: BTreeMap::new(),
            unreached_nodes,
            start_time: context.now,
            request_times: BTreeMap::new(),
            deadline: context.now + lane.get_forward_timeout(),
            expiry_time: context.now + EXPIRY_FACTOR * lane.get_forward_timeout(),
        }
    }
}

impl Forward {
    /// Replies to the holders if the wait is over, and returns whether it is.
    fn finish_if_due(&mut self, context: &mut Context, id: u64) -> bool {
        if self.replies.is_empty() {
            return context.is_due(self.expiry_time);
        }
        let is_awaited = |node: &NodeId| {
            let is_settled = self.replies.contains_key(node) || self.unreached_nodes.contains(node);
            !is_settled && context.peers.is_responsive(*node)
        };
        let nodes = context.topology.get_set(self.set).nodes.iter().copied();
        let awaited_nodes: Vec<_> = nodes.filter(is_awaited).collect();
        if !awaited_nodes.is_empty() && !context.is_due(self.deadline) {
            for node in awaited_nodes {
                let request_time = self.request_times.entry(node).or_default();
                context.watch_transfer(node, id, self.start_time, request_time);
            }
            return false;
        }
        awaited_nodes.into_iter().for_each(|node| context.suspect_node(node));
        for (index, &(holder, id, origin)) in self.pushes.iter().enumerate() {
            let sequences =
                self.replies.iter().map(|(&node, reply)| (node, reply[index])).collect();
            let message =
                Message::PushReplies(vec![PushReply { id, set: self.set, origin, sequences }]);
            context.send_message(holder, TrafficClass::Delta, message);
        }
        true
    }
}
