//! The choice of free loopback addresses and ports for a local cluster.
//!
//! On Linux all of 127.0.0.0/8 is local, so each node has its own address and all use the same
//! ports. Other systems have only 127.0.0.1, so there each node has its own ports.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result, ensure};

use crate::config::Member;
use crate::init::{DEFAULT_PORTS, Ports, build_member};

const PREFERRED_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);
const ATTEMPT_COUNT: u16 = 20;

/// The attempts with the default ports. They all fail if a server listens on a wildcard address.
const DEFAULT_PORT_ATTEMPT_COUNT: u16 = 5;

/// Keeps other `cluster start` commands from choosing the same addresses before the nodes listen.
/// It binds the first node's SQL port for UDP, which the node does not use.
pub struct AddressReservation {
    _socket: UdpSocket,
}

/// Returns the members of a new cluster, dealt in turn to the regions.
pub fn allocate_members(
    node_count: u16,
    region_count: u16,
    first_address: Option<Ipv4Addr>,
) -> Result<(Vec<Member>, AddressReservation)> {
    if let Some(address) = first_address {
        let last_address = Ipv4Addr::from_bits(address.to_bits().saturating_add(node_count.into()));
        ensure!(
            address.is_loopback() && last_address.is_loopback(),
            "--first-address {address} is not the start of {node_count} loopback addresses"
        );
    }
    let mut attempts = (0..ATTEMPT_COUNT).map(|attempt| {
        let default_address =
            if attempt == 0 { PREFERRED_ADDRESS } else { choose_random_address() };
        let port_offset =
            if attempt < DEFAULT_PORT_ATTEMPT_COUNT { 0 } else { rand::random_range(1..20_000) };
        let first_address = first_address.unwrap_or(default_address);
        let ports = DEFAULT_PORTS.add_offset(port_offset);
        let build = |index| {
            build_local_member(index, format!("r{}", index % region_count), first_address, ports)
        };
        let members: Vec<_> = (0..node_count).map(build).collect();
        reserve_addresses(&members).map(|reservation| (members, reservation))
    });
    attempts.find_map(Result::ok).context("cannot find free loopback addresses and ports")
}

/// Returns the first of 1,000 loopback addresses that no other cluster is likely to use.
pub fn choose_random_address() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..128), rand::random_range(0..64) * 4, 1)
}

/// Returns a free address for a store beside a local cluster. Without an address of its own, it gets a port.
pub fn choose_store_address() -> Result<SocketAddr> {
    let address = Ipv4Addr::new(
        127,
        rand::random_range(128..255),
        rand::random(),
        rand::random_range(1..255),
    );
    let listener = TcpListener::bind((address, DEFAULT_PORTS.sql_port))
        .or_else(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)));
    listener
        .and_then(|listener| listener.local_addr())
        .context("cannot find a free loopback address")
}

/// Returns the node with `index` of the cluster of `members`. Its `region` is by default the one
/// with the fewest nodes.
pub fn allocate_added_member(
    members: &[Member],
    index: u16,
    region: Option<String>,
) -> Result<Member> {
    let regions =
        || members.iter().filter(|member| !member.is_removed).map(|member| &member.region);
    let count_nodes = |region: &&String| regions().filter(|other| other == region).count();
    let region = region.or_else(|| regions().min_by_key(count_nodes).cloned()).unwrap_or_default();
    let (first_address, ports) = (members[0].host.parse()?, Ports::from_member(&members[0]));
    let member =
        Member { is_added: true, ..build_local_member(index, region, first_address, ports) };
    reserve_addresses(std::slice::from_ref(&member)).with_context(|| {
        format!("cannot use the ports of {} for node {}", member.host, member.name)
    })?;
    Ok(member)
}

fn build_local_member(
    index: u16,
    region: String,
    first_address: Ipv4Addr,
    first_ports: Ports,
) -> Member {
    let (address, ports) = if cfg!(target_os = "linux") {
        (Ipv4Addr::from_bits(first_address.to_bits() + u32::from(index)), first_ports)
    } else {
        (Ipv4Addr::LOCALHOST, first_ports.add_offset(index))
    };
    build_member(index, region, address.to_string(), ports)
}

/// Fails if an address and port of `members` is in use.
pub fn reserve_addresses(members: &[Member]) -> std::io::Result<AddressReservation> {
    let socket = UdpSocket::bind((members[0].host.as_str(), members[0].sql_port))?;
    for Member { host, peer_port, sql_port, http_port, .. } in members {
        TcpListener::bind((host.as_str(), *http_port))?;
        TcpListener::bind((host.as_str(), *sql_port))?;
        TcpListener::bind((host.as_str(), *peer_port))?;
        UdpSocket::bind((host.as_str(), *peer_port))?;
    }
    Ok(AddressReservation { _socket: socket })
}
