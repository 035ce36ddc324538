//! Merges the announcements and lease renewals of a large cluster, so that a burst of them costs a
//! node about 4√n messages instead of 2n.
//!
//! The n nodes form a grid, region by region. A request first travels along its source's row to the
//! *router*, the node in its target's column. The router collects the requests of its row, and sends one
//! message to each node of its column. The replies return the same way.
//!
//! Only the target confirms a request, so no guarantee depends on a router. A request without a timely
//! reply is repeated directly, and its usual timeouts start then.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rumordb_types::NodeId;
use serde::{Deserialize, Serialize};

use super::{ClientMessage, REQUEST_TIMEOUT, scale_timeout, send_message};
use crate::protocol::context::Context;
use crate::protocol::{Message, Topology};

/// How long a router waits for further messages.
const COLLECTION_TIME: Duration = Duration::from_millis(20);
/// The shortest time between two forwards of requests. Their replies then arrive together.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(120);

/// A message from `source` to `target`. Any other receiver passes it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoutedMessage {
    pub(super) source: NodeId,
    pub(super) target: NodeId,
    pub(super) message: ClientMessage,
}

/// The messages for each receiver.
type Batches = BTreeMap<NodeId, Vec<RoutedMessage>>;

#[derive(Default)]
pub(in crate::protocol) struct ClientRoutes {
    min_node_count: usize,
    /// The router for each target. It is empty in a small cluster.
    routers: BTreeMap<NodeId, NodeId>,
    /// The messages of this node, which leave at the end of the current step.
    own_batches: Batches,
    requests: Collection,
    replies: Collection,
    /// No requests are forwarded before this time.
    next_request_time: Duration,
}

/// The messages that a router passes on at `forward_time`.
#[derive(Default)]
struct Collection {
    batches: Batches,
    forward_time: Option<Duration>,
}

impl ClientRoutes {
    /// A cluster of fewer than `min_node_count` nodes sends all messages directly.
    pub fn new(node: NodeId, topology: &Topology, min_node_count: usize) -> Self {
        let mut routes = Self { min_node_count, ..Self::default() };
        routes.adopt_topology(node, topology);
        routes
    }

    pub fn adopt_topology(&mut self, node: NodeId, topology: &Topology) {
        let nodes = topology.list_nodes().sorted_by_key(|&other| topology.get_region(other));
        let nodes = nodes.collect_vec();
        let width = nodes.len().isqrt().max(1);
        let row = nodes.chunks(width).find(|row| row.contains(&node));
        let row = row.filter(|_| nodes.len() >= self.min_node_count).unwrap_or_default();
        let list_routers = |targets: &[NodeId]| {
            targets.iter().copied().zip(row.iter().copied().cycle()).collect_vec()
        };
        self.routers = nodes.chunks(width).flat_map(list_routers).collect();
    }
}

/// Returns the time after which a routed request is repeated directly, or `None` in a small cluster.
pub(super) fn find_routing_timeout(context: &Context) -> Option<Duration> {
    let is_routing = !context.client_routes.routers.is_empty();
    is_routing.then(|| {
        scale_timeout(context, REQUEST_TIMEOUT) / 2 + MIN_REQUEST_INTERVAL + COLLECTION_TIME
    })
}

/// Sends `message` through the router for `target`, or directly if there is no responsive one.
pub(super) fn send_routed_request(context: &mut Context, target: NodeId, message: ClientMessage) {
    let router = context.client_routes.routers.get(&target).copied();
    let router = router.filter(|&router| context.peers.is_responsive(router));
    send_through_router(context, router, target, message);
}

/// Sends `message` through `router`, or directly if that is `None`.
pub(super) fn send_through_router(
    context: &mut Context,
    router: Option<NodeId>,
    target: NodeId,
    message: ClientMessage,
) {
    let Some(router) = router else { return send_message(context, target, message) };
    let message = RoutedMessage { source: context.node, target, message };
    context.client_routes.own_batches.entry(router).or_default().push(message);
}

/// Queues `message`, whose router this node is.
pub(super) fn collect_message(context: &mut Context, message: RoutedMessage) {
    let ClientRoutes { requests, replies, next_request_time, .. } = &mut context.client_routes;
    let (collection, earliest_time) = match message.message {
        ClientMessage::Announcement { .. } | ClientMessage::LeaseRequest { .. } => {
            (requests, *next_request_time)
        }
        _ => (replies, Duration::ZERO),
    };
    collection.forward_time.get_or_insert(earliest_time.max(context.now + COLLECTION_TIME));
    collection.batches.entry(message.target).or_default().push(message);
}

/// Sends the messages of this node, and the collected ones that are due.
pub(super) fn send_batches(context: &mut Context) {
    let ClientRoutes { requests, replies, .. } = &context.client_routes;
    let [are_requests_due, are_replies_due] = [requests.forward_time, replies.forward_time]
        .map(|time| time.is_some_and(|time| context.is_due(time)));
    let routes = &mut context.client_routes;
    let mut batches = Vec::from_iter(std::mem::take(&mut routes.own_batches));
    if are_requests_due {
        routes.next_request_time = context.now + MIN_REQUEST_INTERVAL;
        batches.extend(std::mem::take(&mut routes.requests).batches);
    }
    if are_replies_due {
        batches.extend(std::mem::take(&mut routes.replies).batches);
    }
    for (node, messages) in batches {
        context.send_control_message(node, Message::RoutedClientMessages(messages));
    }
}
