//! Waits until the queries of every reachable node include a vector.
//!
//! Once the local frontier covers the vector, the node sends that frontier to all others. Each
//! replies when its own queries include the vector and its replicas hold it, so that its catalog
//! does too. A node whose replicas are far behind replies after a short time, once it has fetched the DDL
//! of the vector. A node that takes writes and answers no query needs only that DDL.
//!
//! Repeated requests omit the frontier, and have a limited rate. Encoding it for hundreds of lagging nodes
//! twice a second would leave a slow node no time to apply the commits that they wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{NodeId, SqlError, SqlState, VersionVector};

use super::context::Context;
use super::frontier::Frontier;
use super::message::Gossip;
use super::replicas::Replicas;
use super::{Message, RequestId, Response, View};

const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// It is shorter than [`REQUEST_EXPIRY`].
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(3);
/// The time until the next round for each request of a round.
const INTERVAL_PER_REQUEST: Duration = Duration::from_millis(10);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);

/// A request that its sender has not repeated for this long is forgotten.
const REQUEST_EXPIRY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Visibility {
    waiters: BTreeMap<u64, Waiter>,
    /// The requests that this node has yet to answer, by sender and id.
    requests: BTreeMap<(NodeId, u64), PeerRequest>,
    /// The commits whose DDL the node has fetched ahead of its replicas, if it does that.
    pub fetched_ddl: Option<VersionVector>,
}

struct Waiter {
    request: RequestId,
    vector: VersionVector,
    unanswered_nodes: BTreeSet<NodeId>,
    /// The time of the next round, or `None` before the first.
    send_time: Option<Duration>,
    deadline: Duration,
}

struct PeerRequest {
    vector: VersionVector,
    replica_deadline: Duration,
    expiry_time: Duration,
}

impl Visibility {
    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn add_waiter(
        &mut self,
        context: &mut Context,
        request: RequestId,
        vector: VersionVector,
        timeout: Duration,
    ) {
        let unanswered_nodes = context.topology.list_nodes().collect();
        let deadline = context.now.saturating_add(timeout);
        let waiter = Waiter { request, vector, unanswered_nodes, send_time: None, deadline };
        self.waiters.insert(context.generate_id(), waiter);
    }

    pub fn add_request(
        &mut self,
        context: &Context,
        sender: NodeId,
        id: u64,
        vector: VersionVector,
    ) {
        let (replica_deadline, expiry_time) =
            (context.now + REPLICA_TIMEOUT, context.now + REQUEST_EXPIRY);
        let peer_request = PeerRequest { vector, replica_deadline, expiry_time };
        self.requests.entry((sender, id)).or_insert(peer_request).expiry_time = expiry_time;
    }

    pub fn handle_reply(&mut self, node: NodeId, id: u64) {
        self.waiters.entry(id).and_modify(|waiter| _ = waiter.unanswered_nodes.remove(&node));
    }

    /// Answers the requests that `view`, its `readable` frontier and `replicas` satisfy, or all of them
    /// without `readable`.
    pub fn answer_requests(
        &mut self,
        context: &mut Context,
        (view, readable): (&View, Option<&Frontier>),
        replicas: &Replicas,
    ) {
        let has_ddl = |vector: &VersionVector| {
            self.fetched_ddl.as_ref().is_none_or(|fetched| {
                let mut known = fetched.clone();
                replicas.list_vectors().for_each(|(_, held)| known.join(held));
                known.covers(&view.get_seals().select_valid_commits(vector))
            })
        };
        self.requests.retain(|&(sender, id), peer_request| {
            let PeerRequest { vector, replica_deadline, .. } = peer_request;
            let is_recovering = context.peers.states.recovering.contains(context.node);
            let is_visible = readable.is_none_or(|readable| {
                if !view.is_in_query_layout() || (is_recovering && sender != context.node) {
                    return has_ddl(vector);
                }
                readable.covers(vector)
                    && (replicas.get_common_vector().covers(vector)
                        || (context.is_due(*replica_deadline) && has_ddl(vector)))
            });
            if is_visible {
                context.send_control_message(sender, Message::VisibilityReply { id });
            }
            !is_visible && !context.is_due(peer_request.expiry_time)
        });
    }

    pub fn advance_waiters(&mut self, context: &mut Context, gossip: &Gossip) {
        self.waiters.retain(|&id, waiter| !waiter.advance_wait(context, id, gossip));
    }
}

impl Waiter {
    /// Asks the remaining nodes, or sends the response and returns true.
    fn advance_wait(&mut self, context: &mut Context, id: u64, gossip: &Gossip) -> bool {
        let is_awaited = |node: &NodeId| *node == context.node || !context.peers.is_down(*node);
        let nodes: Vec<_> = self.unanswered_nodes.iter().copied().filter(is_awaited).collect();
        if nodes.is_empty() {
            context.send_response(self.request, Ok(Response::Finished));
            return true;
        }
        if context.is_due(self.deadline) {
            let names: Vec<_> =
                nodes.iter().map(|&node| context.topology.get_node_name(node)).collect();
            let message = format!(
                "the writes are durable, but not yet visible at nodes {}",
                names.join(", ")
            );
            context.send_response(
                self.request,
                Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message)),
            );
            return true;
        }
        if gossip.frontier.covers(&self.vector)
            && self.send_time.is_none_or(|time| context.is_due(time))
        {
            let gossip = self.send_time.is_none().then_some(gossip);
            let interval = (INTERVAL_PER_REQUEST * nodes.len() as u32)
                .clamp(MIN_RESEND_INTERVAL, MAX_RESEND_INTERVAL);
            self.send_time = Some(context.start_timer(interval));
            for node in nodes {
                let (vector, gossip) = (self.vector.clone(), gossip.cloned());
                context
                    .send_control_message(node, Message::VisibilityRequest { id, vector, gossip });
            }
        }
        false
    }
}
