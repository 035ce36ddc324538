//! The time up to which the readable frontier is known to hold the commits of each node.
//!
//! Gossip carries *report rounds*, which each node joins. A node's report travels with its frontier
//! and its stall, so it shows that the node has no other overdue commits. A node that misses the rounds
//! is *silent*, whatever its heartbeats say. Rounds pause while the cluster is idle and has no fault.
//!
//! The *completeness time* of a node follows the cluster clock for as long as no notice names it. It then
//! stands still, so it precedes each missing write, whichever faults follow one another.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::NodeId;
use serde::{Deserialize, Serialize};

use super::Time;
use super::context::Context;
use super::node_set::NodeSet;
use super::view::DETECTION_DELAY_MICROSECONDS;

pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(2500);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// The newest round, and the nodes that are known to have joined it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReportRound {
    pub number: u64,
    pub nodes: NodeSet,
    /// The members whose suspension all of `nodes` approve (`layout_change::suspension`).
    pub approved_suspensions: NodeSet,
}

impl ReportRound {
    /// Returns whether anything has changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        let previous = self.clone();
        match other.number.cmp(&self.number) {
            Ordering::Less => {}
            Ordering::Equal => {
                self.nodes.unite(&other.nodes);
                self.approved_suspensions.intersect(&other.approved_suspensions);
            }
            Ordering::Greater => self.clone_from(other),
        }
        *self != previous
    }
}

/// A moment before which the readable frontier has the writes of a node, by the cluster clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct CompletenessTime {
    /// It precedes the timestamp of each missing write, also if the writer has missed a recent jump of the clock.
    pub timestamp: u64,
    /// The same moment with the jumps up to now added, so that its distance from the current time is a real duration.
    pub clock_time: u64,
}

#[derive(Default)]
pub(super) struct Completeness {
    /// The round whose reports have been recorded.
    round: ReportRound,
    /// The nodes that have reported to this boot.
    reported_nodes: NodeSet,
    /// When each node that `round` lacks becomes silent.
    expiry_times: BTreeMap<NodeId, Duration>,
    /// The earliest time at which a node can become silent.
    check_time: Duration,
    /// By the cluster clock, with the time of its recording. A node has none until it has reported to this boot.
    times: BTreeMap<NodeId, (u64, Time)>,
    /// For each node without such a time, the earliest estimate so far. A later one may no longer
    /// have the start of a stall, whose commits are not yet readable.
    estimates: BTreeMap<NodeId, u64>,
}

impl Completeness {
    /// Records the reports of `round`, and returns the nodes that are no longer silent.
    pub fn record_reports(&mut self, context: &mut Context, round: &ReportRound) -> Vec<NodeId> {
        if self.round == *round && !context.is_due(self.check_time) {
            return Vec::new();
        }
        self.round.clone_from(round);
        let (mut silent, mut resumed_nodes) = (NodeSet::default(), Vec::new());
        self.check_time = context.now + SILENCE_TIMEOUT;
        for node in context.topology.list_nodes() {
            if round.nodes.contains(node) {
                context.peers.is_changed |= !self.reported_nodes.contains(node);
                self.reported_nodes.insert(node);
                self.expiry_times.remove(&node);
                resumed_nodes.extend(context.peers.states.silent.contains(node).then_some(node));
                continue;
            }
            match *self.expiry_times.entry(node).or_insert(context.now + SILENCE_TIMEOUT) {
                time if time <= context.now => silent.insert(node),
                time => self.check_time = self.check_time.min(time),
            }
        }
        context.is_due(self.check_time);
        context.peers.is_changed |= context.peers.states.silent != silent;
        context.peers.states.silent = silent;
        resumed_nodes
    }

    /// Returns the nodes that have not reported to this boot.
    pub fn collect_unreported_nodes(&self, context: &Context) -> NodeSet {
        let is_unreported = |node: &NodeId| {
            !self.reported_nodes.contains(*node) && !context.topology.is_joining(*node)
        };
        context.topology.list_nodes().filter(is_unreported).collect()
    }

    /// Advances the completeness times of all nodes but `late_nodes`, and returns all times. Those
    /// of nodes that have been late since the boot come from `estimate_time`.
    pub fn advance_times(
        &mut self,
        context: &Context,
        late_nodes: &NodeSet,
        is_new_cluster: bool,
        estimate_time: impl Fn(NodeId) -> Option<u64>,
    ) -> BTreeMap<NodeId, CompletenessTime> {
        let lowest_time = context.clocks.find_lowest_time(DETECTION_DELAY_MICROSECONDS);
        let now = Time { monotonic: context.now, unix_microseconds: context.unix_microseconds };
        let time = (lowest_time.saturating_sub(DETECTION_DELAY_MICROSECONDS), now);
        for node in context.topology.list_nodes() {
            let is_joining = context.topology.is_joining(node);
            if (self.reported_nodes.contains(node) || is_joining) && !late_nodes.contains(node) {
                self.times.insert(node, time);
            } else if is_new_cluster || is_joining {
                self.times.entry(node).or_insert(time);
            } else if let Some(time) = estimate_time(node) {
                let estimate = self.estimates.entry(node).or_insert(time);
                *estimate = time.min(*estimate);
            }
        }
        let mut times: BTreeMap<_, _> = (self.estimates.iter())
            .map(|(&node, &time)| (node, CompletenessTime { timestamp: time, clock_time: time }))
            .collect();
        times.extend(self.times.iter().map(|(&node, &(timestamp, recording_time))| {
            // The monotonic clock omits a suspension of the machine, and the wall clock can be set back.
            let age = (now.monotonic.saturating_sub(recording_time.monotonic).as_micros() as u64)
                .max(now.unix_microseconds.saturating_sub(recording_time.unix_microseconds));
            let clock_time =
                context.get_cluster_time().saturating_sub(age + DETECTION_DELAY_MICROSECONDS);
            (node, CompletenessTime { timestamp, clock_time: clock_time.max(timestamp) })
        }));
        times
    }
}
