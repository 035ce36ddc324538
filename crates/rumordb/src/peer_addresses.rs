//! Resolves the hosts of the cluster's members, also of those that are added while a node runs.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use rumordb_network::Network;
use rumordb_replication::{LayoutState, MemberAddress};
use rumordb_types::NodeId;
use tokio::net::TcpSocket;
use tokio::sync::watch;

use crate::config::NodeConfig;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A node whose DNS server is unreachable starts after this time, with the addresses that it has.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Linux releases the lock of a killed process up to seconds before it closes the sockets.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const PORT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Each lookup blocks a thread.
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 16;
/// The file in the data directory with the address to which the node's own host last resolved.
const OWN_ADDRESS_FILE: &str = "address";

pub fn resolve_peer_address(address: &MemberAddress) -> io::Result<SocketAddr> {
    let addresses = (address.host.as_str(), address.peer_port).to_socket_addrs()?;
    // All nodes must choose the same address family, so IPv4 is preferred.
    addresses.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::NotFound.into())
}

/// Returns the addresses of the configured members that resolve within [`STARTUP_TIMEOUT`].
pub async fn resolve_startup_addresses(config: &NodeConfig) -> BTreeMap<NodeId, SocketAddr> {
    let mut addresses: Vec<_> =
        config.nodes.iter().map(|member| (member.id, member.build_address())).collect();
    let own_node = config.get_own_member().id;
    addresses.sort_by_key(|(node, _)| *node != own_node);
    resolve_addresses(addresses).take_until(tokio::time::sleep(STARTUP_TIMEOUT)).collect().await
}

/// Returns the address to bind: `listen_address`, else the node's own in `addresses`, else the one
/// that it had at an earlier start.
pub fn choose_listen_address(
    config: &NodeConfig,
    addresses: &BTreeMap<NodeId, SocketAddr>,
) -> Result<IpAddr> {
    if let Some(address) = config.listen_address {
        return Ok(address);
    }
    let (member, path) = (config.get_own_member(), config.data_directory.join(OWN_ADDRESS_FILE));
    let stored_address = fs::read_to_string(&path).ok().and_then(|text| text.parse().ok());
    let address = match addresses.get(&member.id).map(SocketAddr::ip).or(stored_address) {
        Some(address) => address,
        None => member.resolve_peer_address()?.ip(),
    };
    ensure!(
        !address.is_loopback() || addresses.values().all(|peer| peer.ip().is_loopback()),
        "host {:?} resolves to the loopback address {address}, which the other nodes cannot \
         reach; correct /etc/hosts, or set listen_address",
        member.host
    );
    if stored_address != Some(address)
        && let Err(error) = fs::write(&path, address.to_string())
    {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
    Ok(address)
}

/// Waits for at most [`PORT_RELEASE_TIMEOUT`] while a process, such as this node's previous one, has
/// one of the TCP `ports`, or the first of them for UDP.
pub async fn wait_for_free_ports(address: IpAddr, ports: [u16; 3]) {
    let bind_tcp_port = |port| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(SocketAddr::new(address, port))
    };
    let is_in_use = || {
        let result = ports.into_iter().try_for_each(bind_tcp_port);
        let result = result.and_then(|()| UdpSocket::bind((address, ports[0])));
        result.is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
    };
    let deadline = tokio::time::Instant::now() + PORT_RELEASE_TIMEOUT;
    while is_in_use() && tokio::time::Instant::now() < deadline {
        tokio::time::sleep(PORT_POLL_INTERVAL).await;
    }
}

/// Gives `network` the address of each member of `states`, until replication stops. The `configured`
/// address of a member replaces the one with which it was added. The host of a member that is down, or to
/// which a connection has failed to open, is resolved again, because it may have a new IP address.
pub async fn update_peer_addresses(
    network: Arc<Network>,
    configured: BTreeMap<NodeId, MemberAddress>,
    mut states: watch::Receiver<Arc<LayoutState>>,
) {
    let (mut resolved, membership) = (BTreeMap::new(), network.subscribe_membership());
    loop {
        resolved.retain(|&node, _| {
            !network.take_connection_failure(node)
                && !membership.borrow().down_nodes.contains(&node)
        });
        let state = states.borrow_and_update().clone();
        let members = state.members.iter().filter(|(node, _)| !state.is_removed(**node));
        let unresolved = members.filter_map(|(node, member)| {
            let address = configured.get(node).or(member.address.as_ref())?;
            (resolved.get(node) != Some(address)).then(|| (*node, address.clone()))
        });
        let mut unresolved: BTreeMap<_, _> = unresolved.collect();
        let mut results = resolve_addresses(unresolved.clone().into_iter().collect());
        while let Some((node, socket_address)) = results.next().await {
            network.set_address(node, socket_address);
            resolved.extend(unresolved.remove_entry(&node));
        }
        if let Ok(Err(_)) = tokio::time::timeout(RETRY_INTERVAL, states.changed()).await {
            return;
        }
    }
}

/// Yields each of `addresses` as soon as it is resolved, and logs those that fail.
fn resolve_addresses(
    addresses: Vec<(NodeId, MemberAddress)>,
) -> BoxStream<'static, (NodeId, SocketAddr)> {
    let start_lookup = |(node, address): (NodeId, MemberAddress)| {
        tokio::task::spawn_blocking(move || match resolve_peer_address(&address) {
            Ok(socket_address) => Some((node, socket_address)),
            Err(error) => {
                tracing::warn!(%error, host = address.host, "cannot resolve a host");
                None
            }
        })
    };
    let results =
        stream::iter(addresses).map(start_lookup).buffer_unordered(MAX_CONCURRENT_LOOKUP_COUNT);
    results.filter_map(async |result| result.ok()?).boxed()
}
