//! Detects, within about half a second, that a node on which a query depends has stopped.
//!
//! Membership gossip takes seconds. A query therefore probes each node that it waits for and that
//! has been silent for a while; a short query sends no probe. Nodes answer probes outside their
//! query threads, so busy cores do not cause suspicion.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::NodeId;

use super::Action;

/// The silence after which a watched node is probed.
const PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// The interval grows with the age of the query. The probes of all queries that wait for an overloaded
/// node would otherwise take a good part of its cores.
const AGE_DIVISOR: u32 = 4;
const MAX_AGED_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval per watched node where that is longer, which limits a query to 500 probes a second.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
/// The interval at which every participant is probed, to renew the query's lease.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The time to answer a probe. It doubles whenever a node answers late.
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(1600);
/// How long a query waits for an unresponsive node if no other can run a task.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(4);
/// The same while its probe is still pending. The network fails the calls to a node that is down
/// sooner than this, so the node is more likely overloaded, as by the handshakes of a first query.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(8);
/// The query's deadline does not end a wait that would then be shorter than this.
const MIN_UNAVAILABLE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Such a wait ends after that minimum instead, if that is at most this long after the deadline. The
/// error then still arrives within 10 s.
const DEADLINE_MARGIN: Duration = Duration::from_millis(1200);

#[derive(Debug)]
pub(super) struct Liveness {
    coordinator: NodeId,
    nodes: BTreeMap<NodeId, NodeLiveness>,
    probe_timeout: Duration,
    pub deadline: Duration,
}

#[derive(Debug, Default)]
struct NodeLiveness {
    is_suspected: bool,
    /// When this query found the node unresponsive. `None` if only an earlier one did.
    failed_at: Option<Duration>,
    /// When the node last answered after it had failed.
    recovered_at: Option<Duration>,
    /// Whether the network reported the last probe as failed.
    has_failed_probe: bool,
    /// Whether the node was sent a task.
    is_participant: bool,
    /// When the node last started a task or answered, or a probe failed.
    checked_at: Duration,
    /// When the unanswered probe was sent.
    probed_at: Option<Duration>,
    /// When the query's lease on the node was last renewed.
    renewed_at: Duration,
}

impl Liveness {
    pub fn new(coordinator: NodeId, suspected_nodes: impl IntoIterator<Item = NodeId>) -> Self {
        let nodes = suspected_nodes
            .into_iter()
            .filter(|&node| node != coordinator)
            .map(|node| (node, NodeLiveness { is_suspected: true, ..NodeLiveness::default() }))
            .collect();
        Self { coordinator, nodes, probe_timeout: INITIAL_PROBE_TIMEOUT, deadline: Duration::MAX }
    }

    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_none_or(|state| !state.is_suspected)
    }

    /// Returns whether `node` has been responsive since `time`.
    pub fn is_responsive_since(&self, time: Duration, node: NodeId) -> bool {
        self.nodes
            .get(&node)
            .is_none_or(|state| !state.is_suspected && state.recovered_at < Some(time))
    }

    /// Returns whether `node` has been unresponsive for so long that the query stops waiting for it.
    pub fn is_unavailable(&self, now: Duration, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|state| {
            let timeout =
                if state.has_failed_probe { UNAVAILABLE_TIMEOUT } else { OVERLOAD_TIMEOUT };
            state.failed_at.is_some_and(|time| {
                let end_time = self.deadline.max(time + MIN_UNAVAILABLE_TIMEOUT);
                now >= time + timeout
                    || (now >= end_time && end_time - self.deadline <= DEADLINE_MARGIN)
            })
        })
    }

    pub fn add_participant(&mut self, now: Duration, node: NodeId) {
        let state = self.nodes.entry(node).or_default();
        if !state.is_participant {
            (state.is_participant, state.checked_at, state.renewed_at) = (true, now, now);
        }
    }

    /// Counts the silence of `node` from `now`, because nothing was expected of it earlier.
    pub fn postpone_probe(&mut self, now: Duration, node: NodeId) {
        self.nodes.entry(node).or_default().checked_at = now;
    }

    /// Records that a message from `node` arrived.
    pub fn record_contact(&mut self, now: Duration, node: NodeId) {
        let state = self.nodes.entry(node).or_default();
        state.recovered_at = state.failed_at.map(|_| now).or(state.recovered_at);
        (state.is_suspected, state.failed_at, state.checked_at) = (false, None, now);
    }

    pub fn record_probe_result(
        &mut self,
        now: Duration,
        node: NodeId,
        has_answered: bool,
        actions: &mut Vec<Action>,
    ) {
        let state = self.nodes.entry(node).or_default();
        let is_late = state.probed_at.take().is_some_and(|time| now >= time + self.probe_timeout);
        (state.checked_at, state.has_failed_probe) = (now, !has_answered);
        if !has_answered {
            return self.suspect_node(now, node, actions);
        }
        self.record_contact(now, node);
        if is_late {
            self.probe_timeout = (self.probe_timeout * 2).min(MAX_PROBE_TIMEOUT);
        }
    }

    pub fn suspect_node(&mut self, now: Duration, node: NodeId, actions: &mut Vec<Action>) {
        let state = self.nodes.entry(node).or_default();
        if node != self.coordinator && state.failed_at.is_none() {
            (state.is_suspected, state.failed_at) = (true, Some(now));
            actions.push(Action::Suspect(node));
        }
    }

    /// Suspects the nodes that have sent nothing within the timeout of their probe.
    pub fn expire_probes(&mut self, now: Duration, actions: &mut Vec<Action>) {
        let is_expired = |state: &NodeLiveness| {
            state
                .probed_at
                .is_some_and(|time| now >= time.max(state.checked_at) + self.probe_timeout)
        };
        let expired_nodes = self.nodes.iter().filter(|(_, state)| is_expired(state));
        for node in expired_nodes.map(|(&node, _)| node).collect::<Vec<_>>() {
            self.suspect_node(now, node, actions);
        }
    }

    /// Probes the silent ones among `watched_nodes`, and the participants whose lease is due.
    pub fn send_probes(
        &mut self,
        now: Duration,
        mut watched_nodes: Vec<NodeId>,
        actions: &mut Vec<Action>,
    ) {
        watched_nodes.sort_unstable();
        watched_nodes.dedup();
        let interval = (now / AGE_DIVISOR).clamp(PROBE_INTERVAL, MAX_AGED_PROBE_INTERVAL);
        let interval = interval.max(PROBE_INTERVAL_PER_NODE * watched_nodes.len() as u32);
        for (&node, state) in &mut self.nodes {
            let is_silent =
                now >= state.checked_at + interval && watched_nodes.binary_search(&node).is_ok();
            let is_renewal_due = state.is_participant && now >= state.renewed_at + RENEWAL_INTERVAL;
            if state.probed_at.is_none() && (is_silent || is_renewal_due) {
                (state.probed_at, state.renewed_at) = (Some(now), now);
                actions.push(Action::Probe(node));
            }
        }
    }
}
