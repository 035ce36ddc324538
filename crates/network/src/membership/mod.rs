//! Failure detection: a state machine without I/O, threads or clocks.
//!
//! Every node has a heartbeat counter that grows once per tick. In each tick a node pulls the
//! heartbeats of the whole cluster from one random node of its region and one of another region,
//! and keeps the highest values. A node is down if either of two conditions holds:
//!
//! - **Its heartbeat has expired:** it has not grown for [`EXPIRY_TICKS`], and the node has
//!   answered no direct probe. All nodes of a disconnected region expire at the same time, and one
//!   pull across the healed link brings all of them back.
//! - **The link to it has failed:** it refused a connection, or neither responded nor answered
//!   probes while a call was pending, or it answers probes and accepts no TCP connection
//!   (`tcp_check`). This evidence is local and is not spread.
//!
//! Heartbeats travel only in replies, so a link that works in one direction carries none.
//! Timeouts count the node's own ticks, so a paused or CPU-starved node does not expire its peers.
//! No node reports another as failed, and the state per node has a fixed size across restarts.

mod packet;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rumordb_types::{Layout, NodeId};

use self::packet::HeartbeatTable;
pub use self::packet::{
    MAX_PACKET_SIZE, Packet, decode_packet, encode_packet, find_incompatible_version,
};

pub const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// The ticks without a newer heartbeat after which a node is down.
const EXPIRY_TICKS: u32 = 14;

/// The ticks without a newer heartbeat after which a node is probed directly.
const STALE_TICKS: u32 = 7;

/// The ticks without a response to a call after which the node is probed directly.
const SILENCE_PROBE_TICKS: u32 = 4;

/// The consecutive unanswered probes of such a node after which the link has failed.
const LINK_FAILURE_PROBE_COUNT: u32 = 12;

/// The limit on probes of stale nodes and failed links in one tick.
const MAX_PROBE_COUNT: usize = 32;

/// The limit on probes of nodes with unanswered calls in one tick. During a slow all-to-all
/// exchange every node is one, and unlimited probes would overload the cluster further.
const MAX_SILENCE_PROBE_COUNT: usize = 8;

/// The limit on pulls in one tick that respond to a request from a node that is down.
const MAX_RECOVERY_PULL_COUNT: usize = 4;

/// What happened on the connections with a node during one tick.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkActivity {
    Idle,
    /// A response was expected, and nothing arrived.
    Waiting,
    Received,
}

/// Packets to send, with their destinations.
pub type Outbox = Vec<(NodeId, Packet)>;

pub struct Membership {
    node: NodeId,
    heartbeat: u64,
    /// The first value of `tick` is random, so replies to an earlier boot are not accepted.
    first_tick: u64,
    tick: u64,
    recovery_pull_count: usize,
    /// The other nodes, sorted by id.
    members: Vec<Member>,
    random: SmallRng,
}

struct Member {
    id: NodeId,
    is_in_same_region: bool,
    /// The highest known heartbeat, or 0.
    heartbeat: u64,
    stale_ticks: u32,
    /// The ticks since a response became due, or 0 if none is.
    silent_ticks: u32,
    /// The probes sent during those ticks.
    silence_probe_count: u32,
    link_failure_tick: Option<u64>,
    /// Whether the last check of TCP has failed. No packet refutes that.
    has_tcp_failure: bool,
    has_had_round_trip: bool,
    is_reported_down: bool,
}

impl Member {
    fn is_expired(&self) -> bool {
        self.stale_ticks >= EXPIRY_TICKS
    }

    fn is_down(&self) -> bool {
        self.is_expired() || self.link_failure_tick.is_some() || self.has_tcp_failure
    }

    fn needs_probe(&self) -> bool {
        !self.is_expired() && (self.stale_ticks >= STALE_TICKS || self.link_failure_tick.is_some())
    }

    fn advance_tick(&mut self, tick: u64, activity: LinkActivity) {
        self.stale_ticks = self.stale_ticks.saturating_add(1);
        if activity == LinkActivity::Received && !self.is_down() {
            self.record_round_trip();
        } else if activity == LinkActivity::Waiting || self.silent_ticks > 0 {
            self.silent_ticks += 1;
        }
        if self.silence_probe_count >= LINK_FAILURE_PROBE_COUNT {
            self.reset_link(Some(tick));
        }
        if self.is_expired() {
            // The expiry explains the local evidence, so a new heartbeat suffices for recovery.
            self.reset_link(None);
            self.has_tcp_failure = false;
        }
    }

    fn record_round_trip(&mut self) {
        (self.stale_ticks, self.has_had_round_trip) = (0, true);
        self.reset_link(None);
    }

    fn reset_link(&mut self, failure_tick: Option<u64>) {
        (self.silent_ticks, self.silence_probe_count, self.link_failure_tick) =
            (0, 0, failure_tick);
    }
}

impl Membership {
    /// Creates the state of `node`, in which all nodes are up.
    pub fn new(node: NodeId, layout: &Layout, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let tick = random.random_range(0..1 << 48);
        let mut membership = Self {
            node,
            heartbeat: 0,
            first_tick: tick,
            tick,
            recovery_pull_count: 0,
            members: Vec::new(),
            random,
        };
        membership.set_members(layout);
        membership
    }

    /// Watches exactly the nodes of `layout`. The new ones are up.
    pub fn set_members(&mut self, layout: &Layout) {
        self.members.retain(|member| layout.get_node(member.id).is_some());
        let region = layout.get_node(self.node).map(|node| &node.region);
        for node in layout.nodes.iter().filter(|node| node.id != self.node) {
            let Err(index) = self.members.binary_search_by_key(&node.id, |member| member.id) else {
                continue;
            };
            let member = Member {
                id: node.id,
                is_in_same_region: Some(&node.region) == region,
                heartbeat: 0,
                stale_ticks: 0,
                silent_ticks: 0,
                silence_probe_count: 0,
                link_failure_tick: None,
                has_tcp_failure: false,
                has_had_round_trip: false,
                is_reported_down: false,
            };
            self.members.insert(index, member);
        }
    }

    /// Advances by one [`TICK_INTERVAL`]. `unix_time` only keeps the heartbeats of different nodes
    /// close to each other, which makes packets small; a wrong value does no other harm.
    pub fn advance_tick(
        &mut self,
        unix_time: Duration,
        get_activity: impl Fn(NodeId) -> LinkActivity,
    ) -> Outbox {
        let is_first_tick = self.tick == self.first_tick;
        self.tick += 1;
        self.recovery_pull_count = 0;
        let clock_ticks = (unix_time.as_millis() / TICK_INTERVAL.as_millis()) as u64;
        self.heartbeat = self.heartbeat.saturating_add(1).max(clock_ticks);
        for member in &mut self.members {
            member.advance_tick(self.tick, get_activity(member.id));
        }

        let pull_targets = [
            self.sample_members(1, |member| !member.is_down() && member.is_in_same_region),
            self.sample_members(1, |member| !member.is_down() && !member.is_in_same_region),
            self.sample_members(1, Member::is_expired),
        ];
        // The probes of the first tick announce this node to peers that consider it down.
        let probe_targets = [
            self.sample_members(MAX_PROBE_COUNT, |member| is_first_tick || member.needs_probe()),
            self.select_silent_members(),
        ];
        let tick = self.tick;
        let pulls = pull_targets.concat().into_iter().map(|node| (node, Packet::Pull { tick }));
        let probes = probe_targets.concat().into_iter().map(|node| (node, Packet::Probe { tick }));
        pulls.chain(probes).collect()
    }

    /// Handles an authenticated packet, and returns the responses.
    pub fn handle_packet(&mut self, sender: NodeId, packet: Packet) -> Outbox {
        // A node with another list of members gets replies too, so that the two exchange their lists.
        let (is_down, recipient_heartbeat) = self
            .find_member(sender)
            .map_or((false, 0), |member| (member.is_down(), member.heartbeat));
        let build_reply = |tick, table| Packet::Reply { tick, recipient_heartbeat, table };
        let mut replies = match packet {
            Packet::Probe { tick } => vec![build_reply(tick, None)],
            Packet::Pull { tick } => {
                let tables = HeartbeatTable::build_tables(self.heartbeat, self.list_heartbeats());
                tables.into_iter().map(|table| build_reply(tick, Some(table))).collect()
            }
            Packet::Reply { tick, recipient_heartbeat, table } => {
                self.handle_reply(sender, tick, recipient_heartbeat, table);
                return Vec::new();
            }
            Packet::Removed { .. }
            | Packet::Superseded { .. }
            | Packet::VersionRequest
            | Packet::CommonVersion
            | Packet::LayoutVersion => return Vec::new(),
        };
        if is_down && self.recovery_pull_count < MAX_RECOVERY_PULL_COUNT {
            self.recovery_pull_count += 1;
            // A request proves only one direction of the link.
            replies.push(Packet::Pull { tick: self.tick });
        }
        replies.into_iter().map(|reply| (sender, reply)).collect()
    }

    /// Records that `node` refused a connection or has no route.
    pub fn report_link_failure(&mut self, node: NodeId) {
        let tick = self.tick;
        if let Some(member) = self.find_member(node) {
            member.link_failure_tick = Some(tick);
        }
    }

    /// Returns whether `node` is up, and nothing suggests that it or its link has failed.
    pub fn is_healthy(&mut self, node: NodeId) -> bool {
        self.find_member(node).is_some_and(|member| {
            !member.is_down()
                && member.has_had_round_trip
                && member.stale_ticks < STALE_TICKS
                && member.silent_ticks < SILENCE_PROBE_TICKS
        })
    }

    /// Records the result of a check of TCP, and returns whether `node` is now down because of it. A
    /// failure does not count if other evidence explains it.
    pub fn report_tcp_check(&mut self, node: NodeId, has_failed: bool) -> bool {
        self.find_member(node).is_some_and(|member| {
            member.has_tcp_failure = has_failed && (member.has_tcp_failure || !member.is_down());
            member.has_tcp_failure
        })
    }

    /// Records that data has just travelled to `node` and back.
    pub fn report_round_trip(&mut self, node: NodeId) {
        if let Some(member) = self.find_member(node) {
            member.record_round_trip();
        }
    }

    /// Returns the nodes whose state has changed since the previous call, and whether each is down.
    pub fn take_changes(&mut self) -> Vec<(NodeId, bool)> {
        let mut changes = Vec::new();
        for member in &mut self.members {
            if member.is_reported_down != member.is_down() {
                member.is_reported_down = member.is_down();
                changes.push((member.id, member.is_down()));
            }
        }
        changes
    }

    /// Returns whether heartbeats of `node` arrive, directly or through other nodes.
    pub fn has_heartbeat(&mut self, node: NodeId) -> bool {
        self.find_member(node).is_some_and(|member| !member.is_expired())
    }

    /// Returns whether `tick` is that of a recent request of this boot.
    pub fn is_recent_tick(&self, tick: u64) -> bool {
        self.tick.checked_sub(tick).is_some_and(|age| age <= u64::from(EXPIRY_TICKS))
    }

    fn handle_reply(
        &mut self,
        sender: NodeId,
        tick: u64,
        own_heartbeat: u64,
        table: Option<HeartbeatTable>,
    ) {
        if !self.is_recent_tick(tick) {
            return;
        }
        // After a restart with an earlier clock, peers know a higher heartbeat of this node.
        self.heartbeat = self.heartbeat.max(own_heartbeat);
        if let Some(member) = self.find_member(sender)
            && member.link_failure_tick.is_none_or(|failure_tick| failure_tick <= tick)
        {
            member.record_round_trip();
        }
        let mut members = self.members.iter_mut().peekable();
        for (node, heartbeat) in table.iter().flat_map(HeartbeatTable::list_heartbeats) {
            while members.next_if(|member| member.id < node).is_some() {}
            if let Some(member) = members.next_if(|member| member.id == node)
                && heartbeat > member.heartbeat
            {
                (member.heartbeat, member.stale_ticks) = (heartbeat, 0);
            }
        }
    }

    /// Lists the heartbeats that have not expired, this node's included, sorted by node.
    fn list_heartbeats(&self) -> Vec<(NodeId, u64)> {
        let members =
            self.members.iter().filter(|member| member.heartbeat > 0 && !member.is_expired());
        let mut heartbeats: Vec<_> = members.map(|member| (member.id, member.heartbeat)).collect();
        let index = heartbeats.partition_point(|&(node, _)| node < self.node);
        heartbeats.insert(index, (self.node, self.heartbeat));
        heartbeats
    }

    /// Selects the nodes whose calls have been unanswered for longest, and counts a probe for each.
    fn select_silent_members(&mut self) -> Vec<NodeId> {
        let silent =
            self.members.iter_mut().filter(|member| member.silent_ticks >= SILENCE_PROBE_TICKS);
        let mut silent: Vec<_> = silent.collect();
        silent.sort_by_key(|member| Reverse(member.silent_ticks));
        silent.truncate(MAX_SILENCE_PROBE_COUNT);
        silent.iter_mut().for_each(|member| member.silence_probe_count += 1);
        silent.iter().map(|member| member.id).collect()
    }

    fn sample_members(&mut self, count: usize, predicate: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        let candidates: Vec<_> = self.members.iter().filter(|member| predicate(member)).collect();
        candidates.sample(&mut self.random, count).map(|member| member.id).collect()
    }

    fn find_member(&mut self, node: NodeId) -> Option<&mut Member> {
        let index = self.members.binary_search_by_key(&node, |member| member.id).ok()?;
        Some(&mut self.members[index])
    }
}
