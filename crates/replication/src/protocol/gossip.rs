//! Spreads the frontier and the nodes' states: recovering, or holding overdue commits.
//!
//! After a change, a node sends its whole state to one of its fingers per round, until each finger
//! has it. The fingers are the responsive nodes at distances 1, 2, 4, ... in id order, so a change
//! reaches all n nodes in about log n rounds over log n connections per node. Rounds are faster after
//! an idle period, since the nodes of a large cluster publish at the same time. A finger behind a
//! slow link gets fewer rounds, because those would take the bandwidth that its backlog needs.
//!
//! Every node also asks the others for their states, one every few seconds, which repairs losses. If a
//! node that is up does not answer, some links have failed and the fingers may not connect the
//! cluster. The next exchanges then follow quickly and in both directions, to use the remaining links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rand::seq::{IteratorRandom, SliceRandom};
use rumordb_types::{CommitId, NodeId, OriginId, VersionVector};

use super::Message;
use super::completeness::{REPORT_INTERVAL, ReportRound};
use super::context::Context;
use super::frontier::{Entry, Frontier};
use super::layout_change::LayoutProgress;
use super::message::Gossip;
use super::node_set::NodeSet;
use super::topology::LayoutVersions;
use crate::LayoutPhase;

/// The sustained number of rounds in a gossip interval. A burst has twice that rate.
const ROUNDS_PER_INTERVAL: u32 = 2;
/// The number of unused rounds that a burst may make up for.
const BURST_ROUND_COUNT: u32 = 8;
const IDLE_EXCHANGE_INTERVAL: Duration = Duration::from_secs(4);
const BUSY_EXCHANGE_INTERVAL: Duration = Duration::from_secs(2);
const FAST_EXCHANGE_INTERVAL: Duration = Duration::from_millis(150);
const SLOW_LINK_ROUND_INTERVAL: Duration = Duration::from_millis(500);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);

/// The number of nodes that are drawn at once, and of the fast exchanges after an unanswered one.
const EXCHANGE_SAMPLE_SIZE: usize = 32;

pub(super) struct Gossiper {
    state: Gossip,
    /// The members whose suspension this node approves in its next report.
    pub approved_suspensions: NodeSet,
    /// Counts the changes of the frontier.
    frontier_version: u64,
    /// The number of fingers that have received the current state, or `None` once all have.
    informed_count: Option<usize>,
    next_finger: usize,
    /// When each finger behind a slow link gets the state of its rounds.
    delayed_fingers: BTreeMap<NodeId, Duration>,
    /// When this node starts the next report round, unless another node has.
    report_time: Duration,
    /// The value of `frontier_version` at the last report.
    reported_version: u64,
    /// Whether the next idle exchange is with the next node in id order.
    is_successor_due: bool,
    next_round_time: Duration,
    /// When the next round would start at the sustained rate.
    sustained_round_time: Duration,
    last_exchange_time: Duration,
    /// The value of `frontier_version` at that time.
    exchanged_version: u64,
    /// The nodes of the next exchanges.
    exchange_nodes: Vec<NodeId>,
    fast_exchange_count: usize,
    /// When the reply to each unanswered exchange is overdue.
    reply_deadlines: BTreeMap<NodeId, Duration>,
    /// The sequence of an origin that each node has asked to be told about.
    requests: BTreeMap<(NodeId, OriginId), u64>,
}

impl Gossiper {
    pub fn new(context: &Context, frontier: Arc<Frontier>) -> Self {
        Self {
            state: Gossip { frontier, ..Gossip::default() },
            approved_suspensions: NodeSet::default(),
            frontier_version: 1,
            informed_count: Some(0),
            next_finger: 0,
            delayed_fingers: BTreeMap::new(),
            report_time: Duration::ZERO,
            reported_version: 0,
            is_successor_due: false,
            next_round_time: Duration::ZERO,
            sustained_round_time: Duration::ZERO,
            last_exchange_time: context.now,
            exchanged_version: 0,
            exchange_nodes: Vec::new(),
            fast_exchange_count: 0,
            reply_deadlines: BTreeMap::new(),
            requests: BTreeMap::new(),
        }
    }

    pub fn get_state(&self) -> &Gossip {
        &self.state
    }

    pub fn get_frontier(&self) -> &Arc<Frontier> {
        &self.state.frontier
    }

    pub fn get_frontier_version(&self) -> u64 {
        self.frontier_version
    }

    /// Sends the state to all fingers again.
    pub fn restart_rounds(&mut self) {
        self.informed_count = Some(0);
    }

    /// Starts to collect the confirmations of a new layout state. The frontier so far refers to the
    /// layouts `previous`. If those are others, each node must confirm its commits again.
    pub fn adopt_topology(&mut self, context: &Context, previous: LayoutVersions) {
        self.state.layout = LayoutProgress::new(&context.topology);
        self.restart_rounds();
        if !previous.is_compatible(context.topology.versions) {
            let nodes = Arc::new(context.topology.list_nodes().collect());
            Arc::make_mut(&mut self.state.frontier).set_lagging_nodes(&nodes);
        } else if let Some(nodes) = context.topology.find_unwritten_nodes(previous) {
            Arc::make_mut(&mut self.state.frontier).add_lagging_nodes(nodes);
        }
        self.frontier_version += 1;
    }

    pub fn confirm_layout(&mut self, node: NodeId) {
        self.state.layout.confirmed.insert(node);
        self.restart_rounds();
    }

    /// Stops listing removed nodes as lagging, once no layout has them.
    pub fn forget_departed_nodes(&mut self, context: &Context) {
        let mut departed = context.peers.states.removed.clone();
        if departed.is_empty() || context.topology.state.phase != LayoutPhase::Stable {
            return;
        }
        departed.intersect(&self.state.frontier.collect_lagging_nodes());
        if !departed.is_empty() && context.topology.state.is_settled() {
            self.update_frontier(|frontier| {
                frontier.retain_lagging_nodes(context.topology.list_nodes().collect())
            });
        }
    }

    pub fn publish_entry(&mut self, origin: OriginId, entry: &Entry) {
        self.update_frontier(|frontier| frontier.merge_entry(origin, entry));
    }

    /// Removes this node from the entries that `held` covers.
    pub fn confirm_held_commits(&mut self, node: NodeId, held: &VersionVector) {
        if self.state.frontier.iter().any(|(_, entry)| entry.lagging.contains(node)) {
            self.update_frontier(|frontier| {
                frontier.remove_lagging_nodes(&[node].into_iter().collect(), held)
            });
        }
    }

    fn update_frontier(&mut self, update: impl FnOnce(&mut Frontier) -> bool) {
        if update(Arc::make_mut(&mut self.state.frontier)) {
            self.frontier_version += 1;
            self.restart_rounds();
        }
    }

    /// Merges the state of `sender`. An idle node replies if it knows more.
    pub fn merge_state(&mut self, context: &mut Context, sender: NodeId, other: &Gossip) {
        self.reply_deadlines.remove(&sender);
        if self.state == *other {
            return;
        }
        let mut other_frontier = other.frontier.clone();
        if let Some(nodes) = context.topology.find_unwritten_nodes(other.layout.versions) {
            Arc::make_mut(&mut other_frontier).add_lagging_nodes(nodes);
        }
        self.update_frontier(|frontier| frontier.merge(&other_frontier));
        let is_recovering = context.peers.states.recovering.contains(context.node);
        for (&node, &counter) in &other.recovery_counters {
            if counter > self.state.recovery_counters.get(&node).copied().unwrap_or(0) {
                self.state.recovery_counters.insert(node, counter);
                self.restart_rounds();
            }
        }
        self.set_recovering(context, is_recovering);
        for (&node, stall) in &other.stalls {
            if Some(stall) > self.state.stalls.get(&node) {
                self.store_stall(context, node, *stall);
            }
        }
        if self.state.reports.merge(&other.reports) {
            self.restart_rounds();
        }
        // Different layout states have their own exchange.
        if self.state.layout.digest != other.layout.digest {
            return;
        }
        let confirmed = self.state.layout.confirmed.clone();
        self.state.layout.confirmed.unite(&other.layout.confirmed);
        if self.state.layout.confirmed != confirmed {
            self.restart_rounds();
        }
        if self.informed_count.is_none() {
            self.send_state(context, sender);
        }
    }

    /// Sets the state of this node, also if an earlier boot left a different one.
    pub fn set_recovering(&mut self, context: &mut Context, is_recovering: bool) {
        let counters = &mut self.state.recovery_counters;
        let counter = counters.get(&context.node).copied().unwrap_or(0);
        if (counter % 2 == 1) != is_recovering {
            counters.insert(context.node, counter.wrapping_add(1));
            self.informed_count = Some(0);
        }
        let recovering = counters.iter().filter(|(_, counter)| *counter % 2 == 1);
        context.peers.set_recovering_nodes(recovering.map(|(&node, _)| node).collect());
    }

    /// Sets the time since which this node has held unpublished commits, if they are overdue.
    pub fn set_stall_start(&mut self, context: &mut Context, start_time: Option<u64>) {
        let (version, previous) = self.state.stalls.get(&context.node).copied().unwrap_or_default();
        if previous != start_time {
            self.store_stall(context, context.node, (version.saturating_add(1), start_time));
        }
    }

    /// Joins the newest report round, or starts the next one. The stall of this node must be current.
    pub fn advance_reports(&mut self, context: &mut Context) {
        let round = &mut self.state.reports;
        if round.nodes.contains(context.node) {
            if !context.is_due(self.report_time) {
                return;
            }
            let is_healthy = |node| round.nodes.contains(node) && context.peers.is_responsive(node);
            if self.reported_version == self.frontier_version
                && self.fast_exchange_count == 0
                && context.topology.list_nodes().all(is_healthy)
            {
                return;
            }
            *round = ReportRound {
                number: round.number.saturating_add(1),
                nodes: NodeSet::default(),
                approved_suspensions: self.approved_suspensions.clone(),
            };
        }
        round.approved_suspensions.intersect(&self.approved_suspensions);
        round.nodes.insert(context.node);
        self.reported_version = self.frontier_version;
        self.report_time = context.start_timer(REPORT_INTERVAL);
        self.restart_rounds();
    }

    fn store_stall(&mut self, context: &mut Context, node: NodeId, stall: (u32, Option<u64>)) {
        self.state.stalls.insert(node, stall);
        self.restart_rounds();
        context.peers.set_stall_start(node, stall.1);
    }

    pub fn add_request(&mut self, sender: NodeId, commit: CommitId) {
        let sequence = self.requests.entry((sender, commit.origin)).or_insert(u64::MAX);
        *sequence = commit.sequence.min(*sequence);
    }

    pub fn advance_gossip(&mut self, context: &mut Context) {
        let frontier = &self.state.frontier;
        let is_answered = |&(_, origin): &_, &mut sequence: &mut u64| {
            frontier.covers_commit(CommitId { origin, sequence })
        };
        let mut receivers: Vec<_> =
            self.requests.extract_if(.., is_answered).map(|((node, _), _)| node).collect();
        if self.informed_count.is_some() && context.is_due(self.next_round_time) {
            let delay = context.topology.get_gossip_interval() / ROUNDS_PER_INTERVAL;
            let burst_start = context.now.saturating_sub(BURST_ROUND_COUNT * delay);
            self.sustained_round_time = self.sustained_round_time.max(burst_start) + delay;
            self.next_round_time = self.sustained_round_time.max(context.now + delay / 2);
            context.is_due(self.next_round_time);
            match self.choose_finger(context) {
                Some(node) if context.is_link_slow(node) => {
                    let send_time = context.now + SLOW_LINK_ROUND_INTERVAL;
                    self.delayed_fingers.entry(node).or_insert(send_time);
                }
                finger => receivers.extend(finger),
            }
        }
        let due_fingers = self.delayed_fingers.extract_if(.., |_, time| context.is_due(*time));
        receivers.extend(due_fingers.map(|(node, _)| node));
        for node in receivers.into_iter().unique() {
            self.send_state(context, node);
        }
        self.advance_exchanges(context);
    }

    pub fn send_state(&self, context: &mut Context, receiver: NodeId) {
        context.send_control_message(receiver, Message::Gossip(self.state.clone()));
    }

    fn advance_exchanges(&mut self, context: &mut Context) {
        self.reply_deadlines.retain(|&node, _| !context.peers.is_down(node));
        if self.reply_deadlines.extract_if(.., |_, time| context.is_due(*time)).count() > 0 {
            self.fast_exchange_count = EXCHANGE_SAMPLE_SIZE;
        }
        if !context.is_due(self.last_exchange_time + self.get_exchange_interval(context)) {
            return;
        }
        let is_idle = self.get_exchange_interval(context) == IDLE_EXCHANGE_INTERVAL;
        self.is_successor_due = is_idle && !self.is_successor_due;
        (self.last_exchange_time, self.exchanged_version) = (context.now, self.frontier_version);
        self.fast_exchange_count = self.fast_exchange_count.saturating_sub(1);
        context.start_timer(self.get_exchange_interval(context));
        self.exchange_nodes.retain(|&node| !context.peers.is_down(node));
        if self.exchange_nodes.is_empty() {
            let nodes = context.peers.list_live_neighbors();
            self.exchange_nodes = nodes.sample(&mut context.random, EXCHANGE_SAMPLE_SIZE);
            self.exchange_nodes.shuffle(&mut context.random);
        }
        // So in an idle cluster, some node notices a silent one within two intervals.
        let nodes = context.peers.list_live_neighbors().filter(|_| self.is_successor_due);
        let successor = nodes.min_by_key(|&node| (node < context.node, node));
        if let Some(node) = successor.or_else(|| self.exchange_nodes.pop()) {
            self.reply_deadlines.entry(node).or_insert(context.start_timer(EXCHANGE_TIMEOUT));
            if self.fast_exchange_count > 0 {
                self.send_state(context, node);
            }
            let clock = context.read_clock();
            context.send_control_message(node, Message::GossipRequest { clock });
        }
    }

    fn get_exchange_interval(&self, context: &Context) -> Duration {
        if self.fast_exchange_count > 0 {
            context.scale_frontier_interval(FAST_EXCHANGE_INTERVAL)
        } else if self.exchanged_version != self.frontier_version {
            BUSY_EXCHANGE_INTERVAL
        } else {
            IDLE_EXCHANGE_INTERVAL
        }
    }

    fn choose_finger(&mut self, context: &Context) -> Option<NodeId> {
        let nodes = context.topology.list_nodes();
        let ring: Vec<_> = nodes.filter(|&node| context.peers.is_responsive(node)).collect();
        let own_index = ring.partition_point(|&node| node < context.node);
        let finger_count = ring.len().next_power_of_two().ilog2() as usize;
        let informed_count = self.informed_count.map(|count| count + 1);
        self.informed_count = informed_count.filter(|&count| count < finger_count);
        self.next_finger = (self.next_finger + 1).checked_rem(finger_count)?;
        Some(ring[(own_index + (1 << self.next_finger)) % ring.len()])
    }
}
