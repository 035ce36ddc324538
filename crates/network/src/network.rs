//! The public interface of one node's network.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};

use bytes::Bytes;
use futures::FutureExt;
use rumordb_types::{Layout, NodeId};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::state::NetworkState;
use crate::{
    MAX_CALL_SIZE, MAX_MESSAGE_SIZE, NetworkError, NetworkSockets, NodeKeys, ServiceId,
    TrafficClass, TrafficCounts, gossip, incoming, tcp_check,
};

/// The number of messages from a node to itself that can wait for their handlers.
const LOCAL_QUEUE_LENGTH: usize = 65_536;

/// The parameters of [`Network::start`].
pub struct NetworkConfig {
    /// This node.
    pub node: NodeId,
    /// The first layout of the cluster. [`Network::set_layout`] replaces it.
    pub layout: Arc<Layout>,
    /// The TCP and UDP address of each member.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
    /// The credentials of this node.
    pub keys: NodeKeys,
    /// It differs from [`crate::PROTOCOL_VERSION`] only in tests.
    pub protocol_version: u8,
}

/// Whether this node can reach another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// No failure is known. Every node starts in this state.
    Up,
    /// Its heartbeat has stopped, or the link from this node has failed.
    Down,
}

/// The nodes that are [`NodeState::Down`] as seen from this node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MembershipView {
    /// The unreachable nodes. This node is never among them.
    pub down_nodes: BTreeSet<NodeId>,
    /// Those that were reachable until their machine began to refuse connections, and still refuse them.
    /// Their process has ended, so they take no writes behind a partition.
    pub exited_nodes: BTreeSet<NodeId>,
}

/// One node's connections and view of the membership. Its methods work on any thread or runtime.
pub struct Network {
    state: Arc<NetworkState>,
    local_messages: mpsc::Sender<(ServiceId, Bytes)>,
}

impl Network {
    /// Starts serving `sockets`. All I/O and all handlers run on the calling tokio runtime.
    pub fn start(config: NetworkConfig, sockets: NetworkSockets) -> io::Result<Arc<Self>> {
        let source_address = sockets.get_local_address()?.ip();
        let state = Arc::new(NetworkState::new(config, source_address)?);
        let (local_messages, local_receiver) = mpsc::channel(LOCAL_QUEUE_LENGTH);
        let network = Self { state: state.clone(), local_messages };
        let listener = tokio::net::TcpListener::from_std(sockets.listener)?;
        state.spawn_task(incoming::accept_connections(state.clone(), listener));
        state.spawn_task(deliver_local_messages(state.clone(), local_receiver));
        state.spawn_task(tcp_check::check_links(state.clone()));
        gossip::start_thread(state, sockets.gossip_socket)?;
        Ok(Arc::new(network))
    }

    /// Makes `runtime` serve the later connections of queries, loads and reconciliation, and their
    /// handlers. A runtime polls its tasks in order, so a burst on hundreds of these connections
    /// would otherwise delay each step of a commit.
    pub fn set_transfer_runtime(&self, runtime: tokio::runtime::Handle) {
        self.state.transfer_runtime.get_or_init(|| runtime);
    }

    /// Returns the runtime that serves the connections of `class`. Calls from there wake no other thread.
    pub fn get_runtime(&self, class: TrafficClass) -> &tokio::runtime::Handle {
        self.state.get_runtime(class)
    }

    /// Sets the handler of calls to `service`. It receives the calling node and the request.
    ///
    /// Each future runs as a task of the network runtime, so it must not block. It is dropped when
    /// the caller drops the call or the connection fails.
    pub fn register_handler<H, F>(&self, service: ServiceId, handler: H)
    where
        H: Fn(NodeId, Bytes) -> F + Send + Sync + 'static,
        F: Future<Output = Bytes> + Send + 'static,
    {
        let handler = move |node, request| handler(node, request).boxed();
        self.state.services.set_call_handler(service, Arc::new(handler));
    }

    /// Sets the handler of one-way messages to `service`. It receives the sender and the payload.
    ///
    /// The connection's reader calls it in the order of sending, so it must not block.
    pub fn register_message_handler<H>(&self, service: ServiceId, handler: H)
    where
        H: Fn(NodeId, Bytes) + Send + Sync + 'static,
    {
        self.state.services.set_message_handler(service, Arc::new(handler));
    }

    /// Queues a one-way message. Messages of one destination and class arrive in order and at
    /// most once; those in transit are lost if the connection fails.
    pub fn send_message(
        &self,
        node: NodeId,
        class: TrafficClass,
        service: ServiceId,
        payload: Bytes,
    ) -> Result<(), NetworkError> {
        self.check_payload(&payload, MAX_MESSAGE_SIZE)?;
        if node == self.state.node {
            let result = self.local_messages.try_send((service, payload));
            return result.map_err(|_| NetworkError::QueueFull(node));
        }
        self.state
            .get_peer(node)?
            .get_connection(&self.state, class)?
            .send_message(service, payload)
    }

    /// Sends `request` to the handler of `service` on `node`, which may be this node, and returns
    /// the response. Dropping the future cancels the handler.
    ///
    /// There is no timeout while `node` is reachable. The call fails at once if `node` is down,
    /// and within a few seconds if it stops responding.
    pub async fn call_service(
        &self,
        node: NodeId,
        class: TrafficClass,
        service: ServiceId,
        request: Bytes,
    ) -> Result<Bytes, NetworkError> {
        self.check_payload(&request, MAX_CALL_SIZE)?;
        if node == self.state.node {
            return self.call_local_service(class, service, request).await;
        }
        let peer = self.state.get_member(node)?;
        let connection = peer.get_connection(&self.state, class)?;
        let _pending_call = peer.record_pending_call();
        connection.call_service(service, request).await
    }

    /// Returns the state of `node`. A node outside the layout is down.
    pub fn get_node_state(&self, node: NodeId) -> NodeState {
        let is_up = node == self.state.node
            || self.state.get_member(node).is_ok_and(|peer| !peer.is_down());
        if is_up { NodeState::Up } else { NodeState::Down }
    }

    /// Returns a receiver that is notified whenever the state of a node changes.
    pub fn subscribe_membership(&self) -> watch::Receiver<MembershipView> {
        self.state.membership_view.subscribe()
    }

    /// Returns the protocol version of `node`, or `None` if no packet of it has arrived.
    pub fn get_protocol_version(&self, node: NodeId) -> Option<u8> {
        self.state.get_protocol_version(node)
    }

    /// Returns whether every member understands the messages and commits of protocol `version`.
    pub fn is_version_common(&self, version: u8) -> bool {
        self.state.default_peer_version.load(Relaxed) >= version
            || self.state.has_layout_version(version)
    }

    /// Returns whether all members have this node's protocol version. The layout of one node can lack
    /// a member, so most nodes must have found that.
    pub fn is_upgrade_complete(&self) -> bool {
        let (version, layout) = (self.state.protocol_version, self.get_layout());
        let agrees = |node| {
            node == self.state.node
                || self.state.get_peer(node).is_ok_and(|peer| peer.has_layout_version.load(Relaxed))
        };
        let agreeing_count = layout.nodes.iter().filter(|node| agrees(node.id)).count();
        self.state.default_peer_version.load(Relaxed) == version
            || (self.state.has_layout_version(version) && 2 * agreeing_count > layout.nodes.len())
    }

    /// Records that no node of the layout knows of a member that it lacks. Until then, the versions of its
    /// nodes do not show that a version is common.
    pub fn mark_layout_verified(&self) {
        self.state.is_layout_verified.store(true, Release);
    }

    /// Records that all members have had `version`. Peers learn that, and refuse any earlier version too.
    pub fn set_default_peer_version(&self, version: u8) {
        self.state.default_peer_version.store(version, Relaxed);
    }

    /// Returns whether the peers communicate with another process that runs as this node.
    pub fn is_superseded(&self) -> bool {
        self.state.duplicates.read().is_superseded
    }

    /// Records that `nodes` have left the cluster. Each is told so when it sends a heartbeat.
    pub fn add_removed_nodes(&self, nodes: impl Iterator<Item = NodeId>) {
        self.state.removed_nodes.write().extend(nodes);
    }

    /// Returns whether this node has left the cluster.
    pub fn is_removed(&self) -> bool {
        self.state.removed_nodes.read().contains(&self.state.node)
    }

    /// Returns whether heartbeats of `node` arrive. They also do if only the link to it has failed.
    pub fn has_heartbeat(&self, node: NodeId) -> bool {
        self.state.update_membership(|membership| membership.has_heartbeat(node))
    }

    /// Returns the peers that also run in a second process, whose writes reach no node.
    pub fn list_duplicated_nodes(&self) -> Vec<NodeId> {
        self.state.duplicates.read().list_duplicated_nodes()
    }

    /// Returns the id of this node.
    pub fn get_node_id(&self) -> NodeId {
        self.state.node
    }

    /// Returns all nodes, and the partitions that new queries read. Both change when the layout does,
    /// so a query uses the layout of its read plan.
    pub fn get_layout(&self) -> Arc<Layout> {
        self.state.layout.read().clone()
    }

    /// Replaces the layout, and so the nodes whose failures are detected.
    pub fn set_layout(&self, layout: Arc<Layout>) {
        self.state.set_layout(layout);
    }

    /// Sets the TCP and UDP address of `node`, for new connections.
    pub fn set_address(&self, node: NodeId, address: SocketAddr) {
        *self.state.open_peer(node).address.lock() = Some(address);
    }

    /// Returns whether an attempt to connect to `node` has failed since the previous call. Another node may
    /// have taken its address, while its own connections show it as up.
    pub fn take_connection_failure(&self, node: NodeId) -> bool {
        self.state
            .open_peer(node)
            .has_failed_connection
            .swap(false, std::sync::atomic::Ordering::Relaxed)
    }

    /// Returns the traffic totals of `class`.
    pub fn get_traffic_counts(&self, class: TrafficClass) -> TrafficCounts {
        self.state.counters[class as usize].get_counts()
    }

    /// Silently drops all traffic to and from `nodes`, as a packet filter would. It replaces the
    /// previous set. This injects link failures without root privileges.
    pub fn set_blocked_nodes(&self, nodes: BTreeSet<NodeId>) {
        self.state.blocked_nodes.send_replace(nodes);
    }

    /// Closes all sockets, fails pending calls and drops the handlers.
    pub async fn shutdown(&self) {
        self.state.begin_shutdown();
        self.state.tasks.wait().await;
    }

    fn check_payload(&self, payload: &Bytes, limit: usize) -> Result<(), NetworkError> {
        if self.state.shutdown.is_cancelled() {
            return Err(NetworkError::ShutDown);
        }
        if payload.len() > limit {
            return Err(NetworkError::PayloadTooLarge { size: payload.len(), limit });
        }
        Ok(())
    }

    async fn call_local_service(
        &self,
        class: TrafficClass,
        service: ServiceId,
        request: Bytes,
    ) -> Result<Bytes, NetworkError> {
        let node = self.state.node;
        // The handler of a session's call stays on the session's threads.
        let is_main_runtime =
            tokio::runtime::Handle::current().id() == self.get_runtime(TrafficClass::Control).id();
        let class = if is_main_runtime { TrafficClass::Control } else { class };
        let response = self.state.services.run_call_handler(node, service, request);
        match AbortOnDropHandle::new(self.state.spawn_class_task(class, response)).await {
            Ok(Some(result)) => result.map_err(|failure| failure.to_error(node, service)),
            Ok(None) | Err(_) => Err(NetworkError::ShutDown),
        }
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.state.begin_shutdown();
    }
}

async fn deliver_local_messages(
    state: Arc<NetworkState>,
    mut messages: mpsc::Receiver<(ServiceId, Bytes)>,
) {
    while let Some((service, payload)) = messages.recv().await {
        state.services.run_message_handler(state.node, service, payload);
    }
}
