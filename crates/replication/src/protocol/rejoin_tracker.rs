//! Keeps a node in the staleness notice after an outage or a stall, until its writes are visible here.
//!
//! Membership reports a node as up before its frontier has arrived, and before it has published
//! what it wrote meanwhile. So it is asked for its last commits.
//!
//! A node that was stopped or paused itself has seen no outage, and lacks the writes of all others.
//! It treats a sample of them in the same way. Their commits arrive in whole frontiers, which hold
//! those of the remaining nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rumordb_types::{CommitId, NodeId, Seals, VersionVector};

use super::Message;
use super::context::Context;
use super::frontier::Frontier;

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLE_SIZE: usize = 32;
/// The most requests in one [`RESEND_INTERVAL`]. Each reply carries a whole frontier, and in an
/// overloaded cluster the stalls of all nodes keep ending, so that every node would ask every other.
const MAX_REQUEST_COUNT: u32 = 32;
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A node whose last check for a pause is older than this was paused. A shorter pause adds to the time
/// in which it detects a stall or an outage.
pub(super) const PAUSE_THRESHOLD: Duration = Duration::from_millis(2500);

/// A node whose commits are not visible after this long is asked again, since it may have lost them.
/// The batches after a gap in its log then no longer count: the mirror that holds the missing batch
/// reports a stall, or no node has it.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// What is known of a returned node.
#[derive(Default)]
struct ReturnedNode {
    /// Its last commits, once it has answered.
    commits: Option<VersionVector>,
    /// One of `commits` that was not visible at the last check. There is a check for each node and
    /// event, so it must not pass over a whole vector.
    awaited_commit: Option<CommitId>,
    request_time: Duration,
    /// When it was last asked, or else added. The node that has waited longest is asked first.
    queue_time: Duration,
}

impl ReturnedNode {
    fn check_visibility(&mut self, readable: &Frontier, seals: &Seals) -> bool {
        let Some(commits) = &self.commits else { return false };
        let is_missing = |&commit: &CommitId| !readable.covers_commit(commit);
        let is_awaited = |commit: &CommitId| is_missing(commit) && !seals.is_void(*commit);
        self.awaited_commit = self.awaited_commit.filter(is_awaited).or_else(|| {
            let valid = seals.select_valid_commits(commits);
            valid.iter().map(|(origin, sequence)| CommitId { origin, sequence }).find(is_missing)
        });
        self.awaited_commit.is_none()
    }
}

#[derive(Default)]
pub(super) struct RejoinTracker {
    nodes: BTreeMap<NodeId, ReturnedNode>,
    /// The nodes whose publication was overdue at the last check.
    stalled_nodes: BTreeSet<NodeId>,
    send_time: Duration,
    /// No request is sent before this time, even if it is expedited.
    rate_limit_time: Duration,
    last_pause_check_time: Duration,
}

impl RejoinTracker {
    /// With `is_restart`, the node has a checkpoint from an earlier boot.
    pub fn new(context: &mut Context, is_restart: bool) -> Self {
        let mut rejoin_tracker = Self { last_pause_check_time: context.now, ..Self::default() };
        if is_restart {
            rejoin_tracker.record_own_outage(context);
        }
        rejoin_tracker
    }

    /// Records that this node has restarted, was paused, or has lost its disk.
    pub fn record_own_outage(&mut self, context: &mut Context) {
        self.add_sample(context);
        // Its last commits may be unpublished.
        self.add_node(context, context.node);
    }

    /// Returns whether a check was due. A new view must then show that this node still runs.
    pub fn detect_own_pause(&mut self, context: &mut Context) -> bool {
        if !context.is_due(self.last_pause_check_time + PAUSE_CHECK_INTERVAL) {
            return false;
        }
        if context.now > self.last_pause_check_time + PAUSE_THRESHOLD {
            self.record_own_outage(context);
        }
        self.last_pause_check_time = context.now;
        context.start_timer(PAUSE_CHECK_INTERVAL);
        true
    }

    pub fn add_sample(&mut self, context: &mut Context) {
        let sample = context.peers.neighbors.sample(&mut context.random, SAMPLE_SIZE);
        for node in sample.copied().collect::<Vec<_>>() {
            self.add_node(context, node);
        }
    }

    pub fn add_node(&mut self, context: &mut Context, node: NodeId) {
        context.peers.set_returning(node, true);
        self.nodes.insert(node, ReturnedNode { queue_time: context.now, ..Default::default() });
        self.expedite_requests();
    }

    pub fn expedite_requests(&mut self) {
        self.send_time = Duration::ZERO;
    }

    pub fn handle_reply(
        &mut self,
        context: &Context,
        node: NodeId,
        mut commits: VersionVector,
        log_ends: &VersionVector,
    ) {
        let is_asked = |known: &&mut ReturnedNode| known.request_time <= context.now;
        let Some(known) = self.nodes.get_mut(&node).filter(is_asked) else { return };
        match &known.commits {
            Some(previous) => commits.meet(previous),
            None => commits.join(log_ends),
        }
        *known = ReturnedNode {
            commits: Some(commits),
            awaited_commit: None,
            queue_time: context.now,
            request_time: context.now + REFRESH_INTERVAL,
        };
    }

    /// Forgets the nodes whose commits `readable` holds, and asks those that have not answered.
    pub fn advance_returns(&mut self, context: &mut Context, readable: &Frontier, seals: &Seals) {
        let stalled_nodes = context.peers.states.stall_starts.keys().copied().collect();
        for node in std::mem::replace(&mut self.stalled_nodes, stalled_nodes) {
            if !self.stalled_nodes.contains(&node) {
                self.add_node(context, node);
            }
        }
        self.nodes.retain(|&node, known| {
            let is_finished =
                context.peers.is_down(node) || known.check_visibility(readable, seals);
            context.peers.set_returning(node, !is_finished);
            !is_finished
        });
        let due_nodes =
            self.nodes.iter_mut().filter(|(_, known)| context.is_due(known.request_time));
        let mut due_nodes: Vec<_> = due_nodes.collect();
        if !due_nodes.is_empty() && context.is_due(self.send_time.max(self.rate_limit_time)) {
            due_nodes.sort_by_key(|(_, known)| known.queue_time);
            due_nodes.truncate(MAX_REQUEST_COUNT as usize);
            self.send_time = context.start_timer(RESEND_INTERVAL);
            self.rate_limit_time = context.now
                + context.scale_frontier_interval(RESEND_INTERVAL) * due_nodes.len() as u32
                    / MAX_REQUEST_COUNT;
            for (&node, known) in due_nodes {
                known.queue_time = context.now;
                context.send_control_message(node, Message::LastCommitsRequest);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::Arc;

    use rumordb_types::Layout;

    use super::*;
    use crate::LayoutState;
    use crate::protocol::{Action, Event, Protocol, RecoveredState, Time, Topology};

    const MESSAGES_PER_TICK: usize = 15;

    /// The returned nodes are too overloaded to answer, and each reply would carry a whole frontier.
    #[test]
    fn requests_to_returned_nodes_are_rate_limited_and_reach_all() {
        let state = LayoutState::new(Arc::new(Layout::build_uniform(300, 3)));
        let mut recovered = RecoveredState::new(NodeId(0));
        let partitions = state.list_node_partitions(NodeId(0)).into_iter();
        recovered.replicas = partitions.map(|partition| (partition, Default::default())).collect();
        let topology = Arc::new(Topology::new(state.into()));
        let mut protocol =
            Protocol::new(recovered, topology, &Default::default(), 1, Time::default());
        let mut events = Vec::from(
            [(1..300).map(NodeId).collect(), BTreeSet::new()].map(Event::MembershipChanged),
        );
        let mut receivers = Vec::new();
        for milliseconds in (0..5000).step_by(100) {
            let time =
                Time { monotonic: Duration::from_millis(milliseconds), unix_microseconds: 0 };
            for action in protocol.handle_events(time, events.drain(..)) {
                if let Action::Send(node, _, Message::LastCommitsRequest) = action {
                    receivers.push(node);
                }
            }
        }
        assert!(receivers.len() <= 5 * 64, "{} requests in 5 s", receivers.len());
        assert!(BTreeSet::from_iter(receivers).len() > 280);
    }

    /// Each of 300 nodes has seen all others return, and handles 150 requests or replies a second, in
    /// the order of their arrival. A lasting queue would delay its pushes until it reports a stall, after
    /// which all nodes ask it again.
    #[test]
    fn overloaded_nodes_answer_all_requests_within_20_seconds() {
        simulate_overload(300, 200);
    }

    /// A queue of 3 s, which is 30 ticks, would make a node report a stall.
    #[test]
    fn overloaded_nodes_answer_all_requests_without_a_growing_queue() {
        let max_queue_length = simulate_overload(100, 100);
        assert!(max_queue_length < 30 * MESSAGES_PER_TICK, "{max_queue_length} queued messages");
    }

    /// Asserts that all requests are answered after `tick_count` ticks, and returns the maximum
    /// queue length of any tick.
    fn simulate_overload(node_count: u16, tick_count: u32) -> usize {
        const TICK: Duration = Duration::from_millis(100);
        let state = LayoutState::new(Arc::new(Layout::build_uniform(node_count, 3)));
        let topology = Arc::new(Topology::new(state.into()));
        let start_node = |node| {
            let (options, time) = (Default::default(), Time::default());
            let mut context = Context::new(
                NodeId(node),
                topology.clone(),
                &options,
                1,
                (time, Default::default(), Default::default()),
            );
            let mut rejoin_tracker = RejoinTracker::new(&mut context, false);
            for neighbor in context.peers.neighbors.clone() {
                rejoin_tracker.add_node(&mut context, neighbor);
            }
            (context, rejoin_tracker)
        };
        let mut nodes: Vec<_> = (0..node_count).map(start_node).collect();
        // The sender of each queued message, and whether that is a request.
        let mut queues = vec![VecDeque::<(NodeId, bool)>::new(); nodes.len()];
        let mut max_queue_length = 0;
        for tick in 0..tick_count {
            for (index, (context, rejoin_tracker)) in nodes.iter_mut().enumerate() {
                context.now = tick * TICK;
                for _ in 0..MESSAGES_PER_TICK {
                    match queues[index].pop_front() {
                        Some((sender, true)) => {
                            queues[usize::from(sender.0)].push_back((context.node, false))
                        }
                        Some((sender, false)) => {
                            let commits = VersionVector::default();
                            rejoin_tracker.handle_reply(context, sender, commits.clone(), &commits)
                        }
                        None => break,
                    }
                }
                rejoin_tracker.advance_returns(context, &Frontier::default(), &Seals::default());
                for action in context.actions.drain(..) {
                    let Action::Send(receiver, ..) = action else { continue };
                    queues[usize::from(receiver.0)].push_back((context.node, true));
                }
            }
            max_queue_length = queues.iter().map(VecDeque::len).fold(max_queue_length, usize::max);
        }
        assert_eq!(queues.iter().map(VecDeque::len).max(), Some(0));
        assert!(nodes.iter().all(|(_, rejoin_tracker)| rejoin_tracker.nodes.is_empty()));
        max_queue_length
    }
}
