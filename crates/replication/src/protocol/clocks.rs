//! Estimates of the wall clocks of the other nodes.
//!
//! A commit cannot learn the timestamps of its client's writes at an unreachable node. Those can follow
//! the clock of any node behind the partition. So during an outage commits take the time of the fastest
//! clock, on both sides, and keep their order in the replay. `completeness` uses the estimates too.
//!
//! Two nodes exchange their times when one of them boots, returns or has its clock set. The questions of
//! `gossip` carry a time too, which follows a drift. A node that boots also gets the estimates of its peers,
//! for the nodes that it cannot reach. An estimate is too low by the delay of its report.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use rumordb_types::{ConflictRule, HybridTimestamp, NodeId};

use super::Message;
use super::context::Context;

/// A larger change of the wall clock against the monotonic one is reported to all nodes.
const MAX_STEP_MICROSECONDS: u64 = 500_000;
/// The interval and the number of the samples of the readable cut's timestamp.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Clocks {
    /// The monotonic start of each sampled interval, and the last timestamp of the readable cut in it.
    readable_timestamps: VecDeque<(Duration, HybridTimestamp)>,
    /// The last wall-clock time that each node has reported, and the monotonic time of its arrival.
    reports: BTreeMap<NodeId, (u64, Duration)>,
    /// The nodes whose process has ended. They take no write behind a partition.
    pub exited_nodes: BTreeSet<NodeId>,
}

impl Context {
    pub fn record_clock_time(&mut self, node: NodeId, unix_microseconds: u64) {
        self.clocks.reports.insert(node, (unix_microseconds, self.now));
    }

    /// Returns the current wall-clock time of `node`, or that of this node if it is unknown.
    pub fn estimate_clock_time(&self, node: NodeId) -> u64 {
        let report = self.clocks.reports.get(&node).filter(|_| node != self.node);
        report.map_or(self.unix_microseconds, |report| self.extrapolate_report(report))
    }

    /// Returns the current time of the fastest wall clock among the members.
    pub fn estimate_latest_time(&self) -> u64 {
        self.estimate_latest_time_of(self.topology.list_nodes())
    }

    /// Returns the same for the members that may be running. An operator may have stopped a node to
    /// correct its clock, and timestamps never decrease.
    pub fn estimate_latest_writer_time(&self) -> u64 {
        let nodes = self.topology.list_nodes();
        self.estimate_latest_time_of(nodes.filter(|node| !self.clocks.exited_nodes.contains(node)))
    }

    fn estimate_latest_time_of(&self, nodes: impl Iterator<Item = NodeId>) -> u64 {
        let members = nodes.filter(|&node| !self.peers.states.removed.contains(node));
        members.map(|node| self.estimate_clock_time(node)).fold(self.unix_microseconds, u64::max)
    }

    /// Returns the microseconds by which the wall clock is ahead of those of half of the nodes.
    pub fn estimate_clock_lead(&self) -> u64 {
        self.estimate_median_time().map_or(0, |time| self.unix_microseconds.saturating_sub(time))
    }

    /// Returns the wall-clock time, or the time that most nodes have reached if that is much later. The
    /// conflict rule takes a deletion with an old timestamp for one that every node has seen.
    pub fn estimate_commit_time(&self) -> u64 {
        let median = self.estimate_median_time();
        let limit = self.unix_microseconds + ConflictRule::VISIBILITY_DELAY_MICROSECONDS / 2;
        median.filter(|&time| time > limit).unwrap_or(self.unix_microseconds)
    }

    /// Returns the latest time that the clocks of more than half of the nodes have reached.
    fn estimate_median_time(&self) -> Option<u64> {
        let nodes = self.topology.list_nodes();
        let mut times = nodes.map(|node| self.estimate_clock_time(node)).sorted();
        times.nth(times.len().saturating_sub(1) / 2)
    }

    pub fn record_readable_timestamp(&mut self, timestamp: HybridTimestamp) {
        let samples = &mut self.clocks.readable_timestamps;
        match samples.back_mut() {
            Some((start, last)) if self.now < *start + SAMPLE_INTERVAL => *last = timestamp,
            _ => samples.push_back((self.now, timestamp)),
        }
        if samples.len() > MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
    }

    /// Returns the timestamp of the readable cut at about `unix_microseconds`, or 0 if it is unknown.
    pub fn find_readable_timestamp(&self, unix_microseconds: u64) -> HybridTimestamp {
        let age = Duration::from_micros(self.unix_microseconds.saturating_sub(unix_microseconds));
        let mut samples = self.clocks.readable_timestamps.iter();
        let sample = samples.rfind(|&&(start, _)| start + age <= self.now);
        sample.map_or(HybridTimestamp(0), |&(_, timestamp)| timestamp)
    }

    fn extrapolate_report(&self, &(time, arrival_time): &(u64, Duration)) -> u64 {
        time.saturating_add(self.now.saturating_sub(arrival_time).as_micros() as u64)
    }

    /// Exchanges times with `node`. With `has_booted` that node also gets the estimates of this one.
    pub fn start_clock_exchange(&mut self, node: NodeId, has_booted: bool) {
        let reports = self.clocks.reports.iter().filter(|_| has_booted);
        let estimates = reports.map(|(&node, report)| (node, self.extrapolate_report(report)));
        let (time, estimates) = (self.unix_microseconds, estimates.collect());
        self.send_control_message(node, Message::ClockQuestion { time, estimates });
    }

    pub fn answer_clock_question(
        &mut self,
        sender: NodeId,
        time: u64,
        estimates: &[(NodeId, u64)],
    ) {
        for &(node, time) in estimates.iter().filter(|(node, _)| *node != self.node) {
            self.clocks.reports.entry(node).or_insert((time, self.now));
        }
        self.record_clock_time(sender, time);
        self.send_control_message(sender, Message::ClockReply { time: self.unix_microseconds });
    }

    /// Exchanges times with all nodes if the wall clock has been set since the last call.
    pub fn detect_clock_step(&mut self) {
        let previous = self.clocks.reports.insert(self.node, (self.unix_microseconds, self.now));
        let expected_time = previous.map(|report| self.extrapolate_report(&report));
        if expected_time
            .is_some_and(|time| time.abs_diff(self.unix_microseconds) > MAX_STEP_MICROSECONDS)
        {
            let nodes: Vec<_> = self.peers.list_live_neighbors().collect();
            nodes.into_iter().for_each(|node| self.start_clock_exchange(node, false));
        }
    }
}
