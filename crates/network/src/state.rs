//! The state that the tasks of one node's network share.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Buf;
use parking_lot::{Mutex, RwLock};
use rumordb_types::{Layout, NodeId};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::duplicates::Duplicates;
use crate::frame::build_protocol_error;
use crate::membership::Membership;
use crate::peer::Peer;
use crate::service::ServiceRegistry;
use crate::traffic::TrafficCounters;
use crate::version::parse_protocol_name;
use crate::{MembershipView, NetworkConfig, NetworkError, TrafficClass, socket};

/// The delays before the attempts of [`NetworkState::check_listener`]. There are two, because a
/// terminating process can close its listener after its connections.
const LISTENER_CHECK_DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_millis(100)];
const LISTENER_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between the checks that a node which has exited still refuses connections.
const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub struct NetworkState {
    pub node: NodeId,
    pub protocol_version: u8,
    /// The version that all members have had, or 0 if that is unknown. Earlier ones are refused.
    pub default_peer_version: AtomicU8,
    pub layout: RwLock<Arc<Layout>>,
    /// Whether the members have confirmed that `layout` is not that of an old disk or configuration.
    pub is_layout_verified: AtomicBool,
    /// Nodes with different first layouts would store a key in different partitions, so they do not
    /// communicate: the digest is part of the connection preface and of the gossip key.
    pub layout_digest: u64,
    pub source_address: IpAddr,
    pub tls_connector: TlsConnector,
    pub tls_acceptor: TlsAcceptor,
    pub gossip_key: [u8; 32],
    pub services: ServiceRegistry,
    pub counters: [TrafficCounters; TrafficClass::ALL.len()],
    pub membership_view: watch::Sender<MembershipView>,
    pub blocked_nodes: watch::Sender<BTreeSet<NodeId>>,
    pub duplicates: RwLock<Duplicates>,
    /// The nodes that have left the cluster. A peer can add this one.
    pub removed_nodes: RwLock<BTreeSet<NodeId>>,
    pub shutdown: CancellationToken,
    pub tasks: TaskTracker,
    /// The nodes of the layout, and the others that have an address.
    peers: RwLock<BTreeMap<NodeId, Arc<Peer>>>,
    membership: Mutex<Membership>,
    runtime: Handle,
    pub transfer_runtime: OnceLock<Handle>,
}

impl NetworkState {
    pub fn new(config: NetworkConfig, source_address: IpAddr) -> io::Result<Self> {
        let NetworkConfig { node, layout, addresses, keys, protocol_version } = config;
        let (tls_client, tls_server) =
            keys.build_tls_configs(node, protocol_version).map_err(io::Error::other)?;
        let layout_hash = blake3::hash(&postcard::to_vec(&layout).map_err(io::Error::other)?);
        let gossip_key = keys.derive_key("rumordb gossip packets");
        let state = Self {
            node,
            protocol_version,
            default_peer_version: AtomicU8::new(0),
            layout_digest: layout_hash.as_slice().get_u64_le(),
            membership: Mutex::new(Membership::new(node, &layout, rand::random())),
            layout: RwLock::new(layout.clone()),
            is_layout_verified: AtomicBool::new(false),
            source_address,
            tls_connector: Arc::new(tls_client).into(),
            tls_acceptor: Arc::new(tls_server).into(),
            gossip_key: blake3::keyed_hash(&gossip_key, layout_hash.as_bytes()).into(),
            services: ServiceRegistry::default(),
            counters: Default::default(),
            membership_view: watch::Sender::default(),
            blocked_nodes: watch::Sender::default(),
            duplicates: RwLock::default(),
            removed_nodes: RwLock::default(),
            shutdown: CancellationToken::new(),
            tasks: TaskTracker::new(),
            peers: RwLock::default(),
            runtime: Handle::current(),
            transfer_runtime: OnceLock::new(),
        };
        state.set_layout(layout);
        for (node, address) in addresses {
            *state.open_peer(node).address.lock() = Some(address);
        }
        Ok(state)
    }

    pub fn set_layout(&self, layout: Arc<Layout>) {
        let mut membership = self.membership.lock();
        layout.nodes.iter().for_each(|node| _ = self.open_peer(node.id));
        membership.set_members(&layout);
        let previous = std::mem::replace(&mut *self.layout.write(), layout.clone());
        for removed in previous.nodes.iter().filter(|node| layout.get_node(node.id).is_none()) {
            // This ends the calls, which no failure detection would end. Messages can still be sent.
            let peer = self.open_peer(removed.id);
            peer.set_down(true);
            peer.set_down(false);
            self.membership_view.send_if_modified(|view| view.down_nodes.remove(&removed.id));
        }
    }

    /// Returns the peer of `node`, and creates it if there is none.
    pub fn open_peer(&self, node: NodeId) -> Arc<Peer> {
        let create_peer =
            |_| self.peers.write().entry(node).or_insert_with(|| Arc::new(Peer::new(node))).clone();
        self.get_peer(node).unwrap_or_else(create_peer)
    }

    /// Returns the peer of `node` if that is in the layout, so that its failures are detected.
    pub fn get_member(&self, node: NodeId) -> Result<Arc<Peer>, NetworkError> {
        self.layout.read().get_node(node).ok_or(NetworkError::UnknownNode(node))?;
        self.get_peer(node)
    }

    pub fn get_peer(&self, node: NodeId) -> Result<Arc<Peer>, NetworkError> {
        self.peers.read().get(&node).cloned().ok_or(NetworkError::UnknownNode(node))
    }

    /// Returns the protocol version of `node`, or `None` if no packet of it has arrived.
    pub fn get_protocol_version(&self, node: NodeId) -> Option<u8> {
        if node == self.node {
            return Some(self.protocol_version);
        }
        *self.get_peer(node).ok()?.protocol_version.lock()
    }

    /// Returns whether the layout is verified, and each of its nodes has reported at least `version`.
    pub fn has_layout_version(&self, version: u8) -> bool {
        if !self.is_layout_verified.load(Acquire) {
            return false;
        }
        let layout = self.layout.read().clone();
        layout.nodes.iter().all(|node| self.get_protocol_version(node.id) >= Some(version))
    }

    /// Returns whether `node` with `version` could receive commits that it would replay wrongly.
    /// A removed node only hands over its own.
    pub fn is_version_retired(&self, node: NodeId, version: u8) -> bool {
        version < self.default_peer_version.load(Relaxed)
            && !self.removed_nodes.read().contains(&node)
    }

    /// Fails unless `session` with `node` has negotiated a protocol version that is not retired.
    pub fn check_session_version(
        &self,
        node: NodeId,
        session: &rustls::CommonState,
    ) -> io::Result<()> {
        match session.alpn_protocol().and_then(parse_protocol_name) {
            Some(version) if !self.is_version_retired(node, version) => Ok(()),
            version => Err(build_protocol_error(format!("refused protocol version {version:?}"))),
        }
    }

    /// Runs `future` on the network runtime. The result is `None` if the network shuts down first.
    pub fn spawn_task<F>(&self, future: F) -> JoinHandle<Option<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.spawn_class_task(TrafficClass::Control, future)
    }

    /// Does what [`Self::spawn_task`] does, on the runtime that serves `class`.
    pub fn spawn_class_task<F>(
        &self,
        class: TrafficClass,
        future: F,
    ) -> JoinHandle<Option<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let future = self.shutdown.clone().run_until_cancelled_owned(Box::pin(future));
        self.tasks.spawn_on(future, self.get_runtime(class))
    }

    /// Returns the runtime that serves `class`.
    pub fn get_runtime(&self, class: TrafficClass) -> &Handle {
        self.transfer_runtime.get().filter(|_| class.is_transfer()).unwrap_or(&self.runtime)
    }

    /// Applies `update` to the membership state machine, and publishes the changes that it causes.
    pub fn update_membership<T>(&self, update: impl FnOnce(&mut Membership) -> T) -> T {
        let mut membership = self.membership.lock();
        let result = update(&mut membership);
        let changes = membership.take_changes();
        if changes.is_empty() {
            return result;
        }
        self.membership_view.send_modify(|view| {
            for &(node, is_down) in &changes {
                if is_down {
                    view.down_nodes.insert(node);
                } else {
                    view.down_nodes.remove(&node);
                    view.exited_nodes.remove(&node);
                }
                self.open_peer(node).set_down(is_down);
            }
        });
        drop(membership);
        let layout = self.layout.read().clone();
        for (node, is_down) in changes {
            let name = layout.get_node(node).map(|member| member.name.as_str());
            tracing::info!(node = name, "peer is {}", if is_down { "down" } else { "up" });
        }
        result
    }

    /// Marks `peer` down at once if it refuses connections. Runs after a connection was lost.
    pub async fn check_listener(self: &Arc<Self>, peer: &Arc<Peer>) {
        for delay in LISTENER_CHECK_DELAYS {
            sleep(delay).await;
            if peer.is_down() || self.is_blocked(peer.id) {
                return;
            }
            let Ok(address) = peer.get_address() else { return };
            let connect = socket::connect_from(self.source_address, address);
            if let Ok(Err(error)) = timeout(LISTENER_CHECK_TIMEOUT, connect).await
                && socket::is_link_failure(&error)
            {
                return self.report_link_failure(peer, &error);
            }
        }
    }

    /// Marks `peer` down because a connection has failed with `error`. If a healthy peer refuses it,
    /// its process has exited.
    pub fn report_link_failure(self: &Arc<Self>, peer: &Arc<Peer>, error: &io::Error) {
        self.update_membership(|membership| {
            if error.kind() == io::ErrorKind::ConnectionRefused && membership.is_healthy(peer.id) {
                self.membership_view.send_modify(|view| _ = view.exited_nodes.insert(peer.id));
                self.spawn_task(self.clone().watch_exited_node(peer.clone()));
            }
            membership.report_link_failure(peer.id);
        });
    }

    /// Removes `peer` from the exited nodes once a connection is not refused. It may then have
    /// restarted behind a partition.
    async fn watch_exited_node(self: Arc<Self>, peer: Arc<Peer>) {
        let is_refused = async || {
            let Ok(address) = peer.get_address() else { return false };
            let probe = socket::probe_listener(self.source_address, address);
            let result = timeout(LISTENER_CHECK_TIMEOUT, probe).await;
            matches!(result, Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
        };
        while !self.is_blocked(peer.id) && self.get_member(peer.id).is_ok() && is_refused().await {
            sleep(EXIT_CHECK_INTERVAL).await;
        }
        self.membership_view.send_if_modified(|view| view.exited_nodes.remove(&peer.id));
    }

    pub fn is_blocked(&self, node: NodeId) -> bool {
        self.blocked_nodes.borrow().contains(&node)
    }

    pub async fn wait_until_unblocked(&self, node: NodeId) {
        if self.is_blocked(node) {
            self.blocked_nodes.subscribe().wait_for(|nodes| !nodes.contains(&node)).await.ok();
        }
    }

    pub fn begin_shutdown(&self) {
        self.shutdown.cancel();
        self.tasks.close();
        self.services.clear_handlers();
    }
}
