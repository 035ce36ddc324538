//! Merges the small pushes within a large region, so that a round costs a node about 4√n messages
//! instead of 2n.
//!
//! The n nodes of a region form a grid. A push first travels along its sender's row to the *router*,
//! the node in its receiver's column. The router merges the pushes of its row into one message for each
//! node of its column, and the replies into one message for each sender.
//!
//! That needs the rounds of a row to coincide, so they start at multiples of the push interval on the
//! wall clock. A replica then also applies a whole round at once. A wrong clock only costs messages.
//! A push that has failed, or whose router is suspected, travels directly.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_types::NodeId;

use super::context::Context;
use super::message::{Push, PushReply};
use super::{Message, Topology};

const MIN_GRID_SIZE: usize = 16;
/// A second transfer of a larger push would cost more than the message that it saves.
const MAX_ROUTED_SIZE: usize = 16 << 10;

/// The longest wait of a router for the other senders of its row, and for the other replies to one.
const MAX_PUSH_DELAY: Duration = Duration::from_millis(50);
const MAX_REPLY_DELAY: Duration = Duration::from_millis(200);
/// A router forgets an unanswered push after one to two of these intervals.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);

/// The grid of this node's region.
#[derive(Default)]
pub(super) struct Grid {
    /// By row, in id order. It is empty in a small region.
    nodes: Vec<NodeId>,
    width: usize,
    /// The row of this node.
    row: Vec<NodeId>,
    /// When each node of the row last delivered a reply.
    reply_times: BTreeMap<NodeId, Duration>,
}

impl Grid {
    pub fn new(node: NodeId, topology: &Topology) -> Self {
        let is_nearby = |&other: &NodeId| topology.get_distance(node, other) < 2;
        let nodes: Vec<_> = topology.list_nodes().filter(is_nearby).collect();
        if nodes.len() < MIN_GRID_SIZE {
            return Self::default();
        }
        let width = nodes.len().isqrt();
        let row = nodes.chunks(width).find(|row| row.contains(&node)).unwrap_or_default().to_vec();
        Self { nodes, width, row, reply_times: BTreeMap::new() }
    }
}

impl Context {
    /// Returns the router for a push of `size` bytes to `head`, unless it must travel directly.
    pub fn find_router(&self, head: NodeId, size: usize) -> Option<NodeId> {
        let Grid { nodes, width, row, .. } = &self.grid;
        let router = *row.get(nodes.binary_search(&head).ok()? % width)?;
        (size <= MAX_ROUTED_SIZE && self.peers.is_responsive(router)).then_some(router)
    }

    /// Returns whether `router` has shown since `time` that it works.
    pub fn has_router_replied(&self, router: NodeId, time: Duration) -> bool {
        router == self.node || self.grid.reply_times.get(&router) > Some(&time)
    }

    /// Returns the start of the regular round of pushes that follows one that starts now.
    pub fn compute_next_round_time(&self) -> Duration {
        let interval = self.topology.push_interval;
        if self.grid.nodes.is_empty() {
            return self.now + interval;
        }
        // The margin keeps a round that starts slightly early from being repeated at once.
        let margin = interval / 20;
        let phase =
            (self.unix_microseconds + margin.as_micros() as u64) % interval.as_micros() as u64;
        self.now + margin + interval - Duration::from_micros(phase)
    }
}

/// The duties of this node as a router.
#[derive(Default)]
pub(super) struct Router {
    /// The pushes that wait, by their receiver.
    pushes: BTreeMap<NodeId, Vec<Push>>,
    /// When the first of those arrived.
    first_push_time: Option<Duration>,
    /// When each sender's last pushes arrived. Only the senders of the previous round are awaited.
    push_times: BTreeMap<NodeId, Duration>,
    /// For each unanswered push, the key in `replies` and the time of its arrival.
    unanswered_pushes: BTreeMap<u64, (ReplyKey, Duration)>,
    replies: BTreeMap<ReplyKey, Replies>,
    expiry_time: Duration,
}

/// The sender of a message, and the id of its first push.
type ReplyKey = (NodeId, u64);

/// The replies to the pushes of one message.
#[derive(Default)]
struct Replies {
    received: Vec<PushReply>,
    missing_count: usize,
    deadline: Option<Duration>,
}

impl Router {
    pub fn queue_pushes(&mut self, now: Duration, sender: NodeId, pushes: Vec<(NodeId, Push)>) {
        let Some(key) = pushes.first().map(|(_, push)| (sender, push.id)) else { return };
        self.push_times.insert(sender, now);
        self.first_push_time.get_or_insert(now);
        for (head, push) in pushes {
            if self.unanswered_pushes.insert(push.id, (key, now)).is_none() {
                self.replies.entry(key).or_default().missing_count += 1;
                self.pushes.entry(head).or_default().push(push);
            }
        }
    }

    /// Takes the `replies` to routed pushes, and returns the others.
    pub fn take_replies(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        replies: Vec<PushReply>,
    ) -> Vec<PushReply> {
        if context.grid.row.contains(&sender) {
            context.grid.reply_times.insert(sender, context.now);
        }
        let mut own_replies = Vec::new();
        for reply in replies {
            let push = self.unanswered_pushes.remove(&reply.id);
            match push.and_then(|(key, _)| self.replies.get_mut(&key)) {
                Some(replies) => {
                    replies.received.push(reply);
                    replies.missing_count = replies.missing_count.saturating_sub(1);
                    replies.deadline.get_or_insert(context.now + MAX_REPLY_DELAY);
                }
                None => own_replies.push(reply),
            }
        }
        own_replies
    }

    /// Sends the pushes and the replies that are complete or overdue.
    pub fn advance_routes(&mut self, context: &mut Context) {
        if let Some(start_time) = self.first_push_time {
            let previous_round =
                start_time.saturating_sub(context.topology.push_interval * 3 / 2)..start_time;
            let is_awaited = |time| previous_round.contains(time);
            if !self.push_times.values().any(is_awaited)
                || context.is_due(start_time + MAX_PUSH_DELAY)
            {
                self.first_push_time = None;
                for (head, pushes) in std::mem::take(&mut self.pushes) {
                    context.send_message(head, TrafficClass::Delta, Message::Pushes(pushes));
                }
            }
        }
        if context.now >= self.expiry_time {
            self.expiry_time = context.now + EXPIRY_INTERVAL;
            let is_expired =
                |_: &u64, push: &mut (_, Duration)| push.1 + EXPIRY_INTERVAL <= context.now;
            for (_, (key, _)) in self.unanswered_pushes.extract_if(.., is_expired) {
                self.replies.remove(&key);
            }
        }
        self.replies.retain(|&(sender, _), replies| {
            let is_complete = replies.missing_count == 0;
            if replies.deadline.take_if(|time| is_complete || context.is_due(*time)).is_some() {
                let message = Message::PushReplies(std::mem::take(&mut replies.received));
                context.send_message(sender, TrafficClass::Delta, message);
            }
            !is_complete
        });
    }
}
