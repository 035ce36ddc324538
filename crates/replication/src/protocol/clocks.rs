//! Keeps the cluster clocks of the nodes equal, and across restarts. `cluster_clock` has the clock itself.
//!
//! Two nodes exchange *readings* when one of them boots, returns or has its wall clock set. A node that a
//! reading makes jump passes it on to a few others. The requests of `gossip` and the messages about clients
//! carry a reading too, which follows a drift. A delayed reading is too low, and so has no effect.
//!
//! A node stores its clock every few seconds, and never starts below that time or below the timestamp of its
//! last commit. It cannot tell the time for which it was stopped from a change of its wall clock. So if it had
//! a lead, it takes the time of a peer, and only without an answer adds the stored lead to its wall clock. Its
//! commits wait for that.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_types::{HybridTimestamp, NodeId};
use serde::{Deserialize, Serialize};

use super::cluster_clock::{ClusterClock, JUMP_MICROSECONDS, RunningClock, SLOWDOWN_DIVISOR};
use super::context::Context;
use super::{Lane, Message, Time};
use crate::worker::Job;

const STORE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a node that has had a lead waits for the time of a peer after its boot.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// The cluster clock is slowed while the lead of every member exceeds this.
const MAX_LEAD_MICROSECONDS: u64 = 20_000;
/// The number of nodes to which a node passes a jump on.
const JUMP_RECEIVER_COUNT: usize = 8;

/// The cluster clock of the sender of a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    time: u64,
    /// The sender's lead, which no delay of the message changes. It is `None` until its clock has started.
    lead: Option<u64>,
}

/// The clock state that survives a restart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredClock {
    time: u64,
    lead: u64,
    is_slowed: bool,
    is_lower_bound: bool,
    peer_leads: BTreeMap<NodeId, u64>,
}

pub(super) struct Clocks {
    cluster: ClusterClock,
    /// The wall clock of each other node that has reported its lead.
    wall_clocks: BTreeMap<NodeId, RunningClock>,
    /// Until the clock has started: the stored state, and the time that it implies at the boot.
    pending_start: Option<(StoredClock, RunningClock)>,
    /// Whether the clock has jumped to a commit's timestamp, of unknown age, and no peer has confirmed it since.
    is_lower_bound: bool,
    /// Whether the wall clock has jumped, or the clock has started without a peer, and the peers do not know.
    is_exchange_due: bool,
    store_time: Duration,
    pub is_storing: bool,
}

/// The clocks of a node at the moment at which it has built a view.
#[derive(Clone, Debug)]
pub(super) struct ClockSnapshot {
    pub clock: RunningClock,
    pub time: u64,
    /// It is `None` if the clock may be behind by any amount.
    lead: Option<u64>,
    /// The leads of other nodes that exceed `lead` by over a jump.
    higher_leads: BTreeMap<NodeId, u64>,
}

impl ClockSnapshot {
    /// Returns a wall-clock time that is not after the moment at which the cluster clock showed `time`, by the
    /// clock of `node` and by that of this node. It is up to a second too late, so that it rarely changes.
    pub fn convert_to_wall_time(&self, node: NodeId, time: u64) -> Option<u64> {
        let lead = self.higher_leads.get(&node).copied().or(self.lead)?;
        // A jump since then has raised the lead, and the slowdown may have lowered it.
        let past_lead = lead.saturating_add(self.time.saturating_sub(time) / SLOWDOWN_DIVISOR);
        Some(time.saturating_sub(past_lead - past_lead % 1_000_000))
    }
}

impl Clocks {
    /// `last_timestamp` is that of the node's last commit, which can be later than the `stored` time.
    pub fn new(stored: StoredClock, last_timestamp: HybridTimestamp, time: Time) -> Self {
        let stored_wall_time = stored.time.saturating_sub(stored.lead);
        let downtime = time.unix_microseconds.saturating_sub(stored_wall_time);
        let stored_clock = RunningClock::new(stored.time, Duration::ZERO);
        let implied_time = RunningClock { is_slowed: stored.is_slowed, ..stored_clock }
            .get_time(Duration::from_micros(downtime));
        let jump = last_timestamp.0.saturating_sub(implied_time.max(time.unix_microseconds));
        Self {
            cluster: ClusterClock::new(stored.time.max(last_timestamp.0), time),
            wall_clocks: BTreeMap::new(),
            is_lower_bound: stored.is_lower_bound || jump > JUMP_MICROSECONDS,
            pending_start: Some((stored, RunningClock::new(implied_time, time.monotonic))),
            is_exchange_due: false,
            store_time: time.monotonic,
            is_storing: false,
        }
    }

    /// Returns whether commits may take timestamps.
    pub fn is_started(&self) -> bool {
        self.pending_start.is_none()
    }

    /// Does what [`ClusterClock::find_lowest_time`] does.
    pub fn find_lowest_time(&self, window_microseconds: u64) -> u64 {
        self.cluster.find_lowest_time(Duration::from_micros(window_microseconds))
    }
}

impl Context {
    /// Moves all clocks to `time`.
    pub fn set_time(&mut self, time: Time) {
        (self.now, self.unix_microseconds) = (time.monotonic, time.unix_microseconds);
        if self.clocks.cluster.advance_to(time) {
            self.clocks.is_exchange_due = true;
            self.record_clock_change();
        }
        let Some((stored, implied_clock)) = &self.clocks.pending_start else { return };
        let implied_time = implied_clock.get_time(self.now);
        let has_lead =
            stored.lead > JUMP_MICROSECONDS || self.clocks.cluster.get_lead() > JUMP_MICROSECONDS;
        if !has_lead || self.peers.neighbors.is_empty() {
            self.start_clock(implied_time);
        } else if self.now >= self.boot_time + START_TIMEOUT {
            self.start_clock(implied_time);
            self.clocks.is_exchange_due = true;
        }
    }

    /// Returns the time of the cluster clock, in microseconds. Only this time compares with timestamps.
    pub fn get_cluster_time(&self) -> u64 {
        self.clocks.cluster.get_time()
    }

    pub fn read_clock(&self) -> ClockReading {
        let lead = self.clocks.is_started().then(|| self.clocks.cluster.get_lead());
        ClockReading { time: self.get_cluster_time(), lead }
    }

    pub(super) fn build_clock_snapshot(&self) -> ClockSnapshot {
        let lead = self.read_clock().lead.filter(|_| !self.clocks.is_lower_bound);
        let is_higher = |&(_, other): &(NodeId, u64)| {
            lead.is_some_and(|lead| other.saturating_sub(lead) > JUMP_MICROSECONDS)
        };
        ClockSnapshot {
            clock: self.clocks.cluster.clock,
            time: self.get_cluster_time(),
            lead,
            higher_leads: self.list_peer_leads().filter(is_higher).collect(),
        }
    }

    /// Adopts the time of `sender` if it is later, and returns whether it is over a jump behind.
    pub fn record_clock_reading(&mut self, sender: NodeId, reading: ClockReading) -> bool {
        let ClockReading { time, lead: Some(lead) } = reading else { return false };
        if sender == self.node {
            return false;
        }
        // A peer that is behind the stored time has lost its own.
        if self.clocks.pending_start.as_ref().is_some_and(|(stored, _)| time >= stored.time) {
            self.start_clock(time);
        }
        if self.clocks.cluster.raise_to(time) {
            self.announce_jump();
            self.start_clock_exchange(sender);
        }
        let wall_time = self.get_cluster_time().saturating_sub(lead);
        self.clocks.wall_clocks.insert(sender, RunningClock::new(wall_time, self.now));
        let is_lagging = self.clocks.cluster.record_lagging_time(time);
        self.clocks.is_lower_bound &= is_lagging;
        is_lagging
    }

    /// Raises the clock to the `timestamp` of a commit if that is a jump, as for the data of a release without
    /// this clock. Each commit of a burst adds a microsecond to the timestamps, which must not move the clock.
    pub fn record_timestamp(&mut self, timestamp: HybridTimestamp) {
        if self.clocks.is_started()
            && timestamp.0.saturating_sub(self.get_cluster_time()) > JUMP_MICROSECONDS
        {
            self.clocks.cluster.raise_to(timestamp.0);
            self.clocks.is_lower_bound = true;
            self.announce_jump();
        }
    }

    pub fn start_clock_exchange(&mut self, node: NodeId) {
        self.send_control_message(node, Message::ClockRequest(self.read_clock()));
    }

    pub fn answer_clock_request(&mut self, sender: NodeId, reading: ClockReading) {
        self.record_clock_reading(sender, reading);
        self.send_control_message(sender, Message::ClockReply(self.read_clock()));
    }

    /// Starts the exchanges and the write that are due.
    pub fn advance_clocks(&mut self) {
        if !self.clocks.is_started() {
            self.is_due(self.boot_time + START_TIMEOUT);
            return;
        }
        if std::mem::take(&mut self.clocks.is_exchange_due) {
            let nodes: Vec<_> = self.peers.list_live_neighbors().collect();
            nodes.into_iter().for_each(|node| self.start_clock_exchange(node));
        }
        if self.clocks.is_storing || !self.is_due(self.clocks.store_time) {
            return;
        }
        let (lead, peer_leads) = (self.clocks.cluster.get_lead(), self.list_peer_leads().collect());
        let is_slowed = lead > MAX_LEAD_MICROSECONDS
            && self.list_peer_leads().all(|(_, lead)| lead > MAX_LEAD_MICROSECONDS);
        // Readers of the view must not run ahead of the clock.
        self.peers.is_changed |= is_slowed != self.clocks.cluster.clock.is_slowed;
        self.clocks.cluster.set_slowed(is_slowed);
        let (time, is_lower_bound) = (self.get_cluster_time(), self.clocks.is_lower_bound);
        let stored = StoredClock { time, lead, is_slowed, is_lower_bound, peer_leads };
        self.run_job(Lane::Live, Job::StoreClock(stored));
        (self.clocks.store_time, self.clocks.is_storing) = (self.start_timer(STORE_INTERVAL), true);
    }

    /// Starts the clock at `time` or later. No commit has taken an earlier time, so this is no jump.
    fn start_clock(&mut self, time: u64) {
        let Some((stored, _)) = self.clocks.pending_start.take() else { return };
        let now = Time { monotonic: self.now, unix_microseconds: self.unix_microseconds };
        self.clocks.cluster = ClusterClock::new(time.max(self.get_cluster_time()), now);
        for (node, lead) in stored.peer_leads {
            let wall_time = self.get_cluster_time().saturating_sub(lead);
            self.clocks.wall_clocks.insert(node, RunningClock::new(wall_time, self.now));
        }
        self.record_clock_change();
    }

    fn announce_jump(&mut self) {
        for node in self.peers.list_live_neighbors().sample(&mut self.random, JUMP_RECEIVER_COUNT) {
            self.start_clock_exchange(node);
        }
        self.record_clock_change();
    }

    /// Has the clock stored, and a new view built.
    fn record_clock_change(&mut self) {
        (self.clocks.store_time, self.peers.is_changed) = (self.now, true);
    }

    fn list_peer_leads(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let (time, clocks) = (self.get_cluster_time(), self.clocks.wall_clocks.iter());
        (clocks.filter(|&(&node, _)| !self.peers.states.removed.contains(node)))
            .map(move |(&node, clock)| (node, time.saturating_sub(clock.get_time(self.now))))
    }
}
