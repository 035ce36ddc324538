//! Tells all nodes which clients write at this one.
//!
//! A session acknowledges the first commit of a client that was not active only after a
//! *round*: one announcement to each node, and its reply. One round runs at a time, and the clients
//! that arrive meanwhile share the next, so a burst of new connections costs few messages. A node
//! that misses a round is sent the clients of all rounds since its last reply, also through another node:
//! if only the direct link has failed, membership never tells it that it is missing something.
//! A round does not end while such a node holds a read lease (`read_leases`), or while a relayed
//! announcement may be on its way to it.
//!
//! A late reply counts for the rounds up to its own, and retries back off. So a slow node or link gets
//! less traffic, not more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_types::{ClientId, NodeId};

use super::read_leases::GrantedLeases;
use super::routes::{find_routing_timeout, send_routed_request};
use super::{
    ACTIVITY_DURATION, ANNOUNCEMENT_TIMEOUT, ClientMessage, OverdueNodes, REQUEST_TIMEOUT,
    compute_retry_delay, scale_timeout, send_message,
};
use crate::protocol::context::Context;
use crate::protocol::{Lane, RequestId, Response};

/// Limits the messages for nodes that no relay reaches either, such as a region that is cut off.
const RELAYS_PER_RETRY: usize = 2;

/// Keeps a client active, so that an open connection needs only one announcement.
#[derive(Clone, Debug, Default)]
pub struct WriterLease(Arc<()>);

#[derive(Default)]
struct Activity {
    lease: WriterLease,
    start_time: Duration,
    end_time: Duration,
    /// The number of the round that announces the client.
    round_number: u64,
}

impl Activity {
    fn is_active(&self, now: Duration) -> bool {
        now < self.end_time || Arc::strong_count(&self.lease.0) > 1
    }
}

/// The clients of a round, each with the requests that wait for its end.
type Round = BTreeMap<ClientId, Vec<(RequestId, WriterLease)>>;

#[derive(Default)]
pub(super) struct Announcer {
    pub leases: GrantedLeases,
    /// The leases from before the running round whose holders have not replied. A later lease comes
    /// with the round's clients.
    awaited_leases: BTreeMap<NodeId, Duration>,
    activities: BTreeMap<ClientId, Activity>,
    /// It is empty if no round runs.
    current_round: Round,
    next_round: Round,
    /// The number of the latest round. Its id is the sum of that and `first_round_id`, which is random.
    round_number: u64,
    first_round_id: u64,
    /// The nodes that have not replied to the latest round, each with the last round that it has confirmed.
    uninformed_nodes: BTreeMap<NodeId, u64>,
    /// The retries since all nodes were informed, or since a node has returned.
    retry_count: u32,
    /// When the running round, which has used routers, is repeated directly.
    repetition_time: Option<Duration>,
    /// When the running round is relayed to the nodes that have not replied.
    relay_time: Option<Duration>,
    /// The relays of the running round that have not replied, and when each is overdue. The reply of
    /// a relay to the announcement itself may overtake that reply.
    relay_deadlines: BTreeMap<NodeId, Duration>,
    /// When the latest relayed announcement has arrived.
    relay_arrival_time: Duration,
    /// The end of the running round, or else the time of the next retry.
    deadline: Duration,
}

impl Announcer {
    pub fn is_active(&self, client: ClientId, now: Duration) -> bool {
        self.activities.get(&client).is_some_and(|activity| activity.is_active(now))
    }

    /// Iterates over the clients that have become active at or after `start_time`. Some no longer are.
    pub fn list_clients(&self, start_time: Duration) -> impl Iterator<Item = ClientId> {
        let activities = self.activities.iter();
        let recent = activities.filter(move |(_, activity)| start_time <= activity.start_time);
        recent.map(|(&client, _)| client)
    }

    /// Returns the clients whose announcement any of `nodes` has not confirmed.
    fn list_unconfirmed_clients(&self, nodes: &[NodeId]) -> Vec<ClientId> {
        let confirmed_numbers = nodes.iter().filter_map(|node| self.uninformed_nodes.get(node));
        let Some(&confirmed_number) = confirmed_numbers.min() else { return Vec::new() };
        let activities = self.activities.iter();
        let unconfirmed =
            activities.filter(|(_, activity)| activity.round_number > confirmed_number);
        unconfirmed.map(|(&client, _)| client).collect()
    }

    /// Answers `request` with a lease. Without a request, records that `client` has started a commit.
    pub fn add_writer(
        &mut self,
        context: &mut Context,
        client: ClientId,
        request: Option<RequestId>,
    ) {
        let activity = self.activities.entry(client).or_default();
        if !activity.is_active(context.now) {
            self.next_round.entry(client).or_default();
            (activity.round_number, activity.start_time) = (self.round_number + 1, context.now);
        }
        let Some(request) = request else {
            activity.end_time = context.now + ACTIVITY_DURATION;
            return;
        };
        let lease = activity.lease.clone();
        match self.next_round.get_mut(&client).or(self.current_round.get_mut(&client)) {
            Some(requests) => requests.push((request, lease)),
            None => context.send_response(request, Ok(Response::Announced(lease))),
        }
    }

    pub fn handle_reply(&mut self, node: NodeId, id: u64) {
        let number = id.wrapping_sub(self.first_round_id);
        if number == self.round_number {
            self.uninformed_nodes.remove(&node);
            self.awaited_leases.remove(&node);
            if self.uninformed_nodes.is_empty() {
                self.retry_count = 0;
            }
        } else if let Some(confirmed_number) = self.uninformed_nodes.get_mut(&node)
            && number < self.round_number
        {
            *confirmed_number = number.max(*confirmed_number);
        }
    }

    pub fn handle_relay_reply(&mut self, context: &Context, relay: NodeId, is_forwarded: bool) {
        self.relay_deadlines.remove(&relay);
        if is_forwarded {
            self.relay_arrival_time = context.now + REQUEST_TIMEOUT;
        }
    }

    /// Renews the read lease of `node`, unless that is of an earlier boot, which had other clients.
    pub fn renew_lease(
        &mut self,
        context: &Context,
        node: NodeId,
        id: u64,
        send_time: Duration,
    ) -> Option<ClientMessage> {
        self.leases.has_granted_lease(node).then(|| {
            let clients = self.list_unconfirmed_clients(&[node]);
            let end_time = self.leases.grant_lease(context, node, send_time);
            ClientMessage::LeaseReply { id, end_time, clients }
        })
    }

    pub fn expedite_retry(&mut self) {
        self.retry_count = 0;
        if self.current_round.is_empty() {
            self.deadline = Duration::ZERO;
        }
    }

    pub fn advance_rounds(&mut self, context: &mut Context, overdue_nodes: &mut OverdueNodes) {
        while !self.current_round.is_empty() || !self.next_round.is_empty() {
            if self.current_round.is_empty() {
                let nodes = context.peers.neighbors.iter().copied();
                let silent_nodes =
                    nodes.filter(|&node| overdue_nodes.is_silent(context, node)).collect();
                self.start_round(context, &silent_nodes);
            }
            if self.repetition_time.take_if(|time| context.is_due(*time)).is_some() {
                self.repeat_announcement(context);
            }
            if self.relay_time.take_if(|time| context.is_due(*time)).is_some() {
                self.relay_through_mirrors(
                    context,
                    &self.uninformed_nodes.keys().copied().collect(),
                );
            }
            if self.uninformed_nodes.keys().any(|&node| !overdue_nodes.is_silent(context, node)) {
                if !context.is_due(self.deadline) {
                    return;
                }
                overdue_nodes.0.extend(self.uninformed_nodes.keys());
            }
            self.relay_deadlines.retain(|_, deadline| !context.is_due(*deadline));
            let is_relayed =
                self.relay_deadlines.is_empty() && context.is_due(self.relay_arrival_time);
            if self.awaited_leases.values().max().is_some_and(|&time| !context.is_due(time))
                || !(self.uninformed_nodes.is_empty() || is_relayed)
            {
                return;
            }
            for (request, lease) in std::mem::take(&mut self.current_round).into_values().flatten()
            {
                context.send_response(request, Ok(Response::Announced(lease)));
            }
        }
        if !self.uninformed_nodes.is_empty() && context.is_due(self.deadline) {
            self.deadline = context.start_timer(compute_retry_delay(context, self.retry_count));
            self.retry_count += 1;
            self.uninformed_nodes.retain(|&node, _| !context.peers.states.removed.contains(node));
            self.repeat_announcement(context);
            let targets =
                self.uninformed_nodes.keys().copied().sample(&mut context.random, RELAYS_PER_RETRY);
            let informed_nodes = context
                .peers
                .list_live_neighbors()
                .filter(|node| !self.uninformed_nodes.contains_key(node));
            if let Some(relay) = informed_nodes.choose(&mut context.random) {
                self.relay_announcement(context, relay, targets);
            }
        }
    }

    /// Announces the clients to `targets` through the nearest other nodes, which are the likely mirrors.
    /// A node that reaches a mirror must know the client before its first commit is acknowledged.
    fn relay_through_mirrors(&mut self, context: &mut Context, targets: &BTreeSet<NodeId>) {
        if targets.is_empty() {
            return;
        }
        let others = context.peers.list_live_neighbors().filter(|node| !targets.contains(node));
        for relay in others.take(Lane::Live.get_mirror_count()).collect::<Vec<_>>() {
            self.relay_announcement(context, relay, targets.iter().copied().collect());
            self.relay_deadlines.insert(relay, context.now + REQUEST_TIMEOUT);
        }
    }

    fn relay_announcement(&self, context: &mut Context, relay: NodeId, targets: Vec<NodeId>) {
        if !targets.is_empty() {
            let (writer, clients) = (context.node, self.list_unconfirmed_clients(&targets));
            send_message(
                context,
                relay,
                ClientMessage::RelayedAnnouncement { writer, targets, clients },
            );
        }
    }

    fn start_round(&mut self, context: &mut Context, silent_nodes: &BTreeSet<NodeId>) {
        self.activities.retain(|_, activity| activity.is_active(context.now));
        self.current_round = std::mem::take(&mut self.next_round);
        if self.round_number == 0 {
            self.first_round_id = context.generate_id();
        }
        self.round_number += 1;
        self.repetition_time = find_routing_timeout(context).map(|timeout| context.now + timeout);
        let direct_send_time = self.repetition_time.unwrap_or(context.now);
        self.deadline = direct_send_time + scale_timeout(context, ANNOUNCEMENT_TIMEOUT);
        self.relay_time = Some(direct_send_time + scale_timeout(context, REQUEST_TIMEOUT));
        self.awaited_leases = self.leases.list_end_times(context);
        let nodes = context.peers.neighbors.iter().chain(self.awaited_leases.keys());
        let nodes: BTreeSet<_> = nodes.copied().collect();
        for &node in &nodes {
            self.uninformed_nodes.entry(node).or_insert(self.round_number - 1);
        }
        self.relay_through_mirrors(context, silent_nodes);
        // Only a direct message ends the silence of a node.
        for node in nodes {
            let send =
                if silent_nodes.contains(&node) { send_message } else { send_routed_request };
            self.send_announcement(context, node, send);
        }
    }

    /// Repeats the announcement directly to the nodes that have not replied.
    fn repeat_announcement(&self, context: &mut Context) {
        for &node in self.uninformed_nodes.keys() {
            self.send_announcement(context, node, send_message);
        }
    }

    fn send_announcement(
        &self,
        context: &mut Context,
        node: NodeId,
        send: fn(&mut Context, NodeId, ClientMessage),
    ) {
        if !context.peers.is_down(node) {
            let id = self.first_round_id.wrapping_add(self.round_number);
            let (clients, clock) = (self.list_unconfirmed_clients(&[node]), context.read_clock());
            send(context, node, ClientMessage::Announcement { id, clients, clock });
        }
    }
}
