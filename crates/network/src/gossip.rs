//! Drives the membership state machine with a timer and a UDP socket.
//!
//! It has its own thread. That thread mostly sleeps, so the scheduler runs it promptly even when
//! all cores are busy, and a burst of TLS handshakes or handlers cannot delay the heartbeat.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use rumordb_types::AbortOnPanic;
use tokio::net::UdpSocket;
use tokio::time::{MissedTickBehavior, interval};

use crate::membership::{
    LinkActivity, MAX_PACKET_SIZE, Outbox, Packet, TICK_INTERVAL, decode_packet, encode_packet,
    find_incompatible_version,
};
use crate::state::NetworkState;
use crate::version::are_compatible;

const VERSION_WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub fn start_thread(state: Arc<NetworkState>, socket: std::net::UdpSocket) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let socket = {
        let _context = runtime.enter();
        UdpSocket::from_std(socket)?
    };
    let task_token = state.tasks.token();
    std::thread::Builder::new().name("gossip".to_owned()).spawn(move || {
        let _abort_on_panic = AbortOnPanic;
        runtime.block_on(state.shutdown.run_until_cancelled(exchange_packets(&state, socket)));
        drop(task_token);
    })?;
    Ok(())
}

async fn exchange_packets(state: &NetworkState, socket: UdpSocket) {
    let mut ticks = interval(TICK_INTERVAL);
    // A pause of this process must count as one tick.
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut buffer = [0; MAX_PACKET_SIZE];
    let mut next_warning_time = Instant::now();
    loop {
        let outbox = tokio::select! {
            _ = ticks.tick() => advance_tick(state),
            result = socket.recv_from(&mut buffer) => match result {
                Ok((size, source)) => {
                    report_incompatible_version(state, &buffer[..size], source, &mut next_warning_time);
                    handle_datagram(state, &socket, &buffer[..size], source)
                }
                Err(_) => continue,
            },
        };
        for (node, packet) in outbox {
            if let Ok(peer) = state.get_peer(node)
                && let Ok(address) = peer.get_address()
                && !state.is_blocked(node)
            {
                let bytes = encode_packet(
                    &state.gossip_key,
                    state.protocol_version,
                    state.node,
                    node,
                    &packet,
                );
                // An error, such as that of a local packet filter, is equivalent to packet loss.
                socket.send_to(&bytes, address).await.ok();
            }
        }
    }
}

fn advance_tick(state: &NetworkState) -> Outbox {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let get_activity =
        |node| state.get_peer(node).map_or(LinkActivity::Idle, |peer| peer.take_activity());
    state.update_membership(|membership| membership.advance_tick(unix_time, get_activity))
}

fn handle_datagram(
    state: &NetworkState,
    socket: &UdpSocket,
    bytes: &[u8],
    source: SocketAddr,
) -> Outbox {
    let decoded = decode_packet(&state.gossip_key, state.protocol_version, state.node, bytes);
    let Some((sender, packet)) = decoded.filter(|&(sender, _)| !state.is_blocked(sender)) else {
        return Vec::new();
    };
    let version = bytes[0];
    if state.is_version_retired(sender, version) {
        return Vec::new();
    }
    let is_upgraded = state.default_peer_version.load(Relaxed) == state.protocol_version;
    let is_duplicate = state.duplicates.write().record_packet(sender, source, &packet);
    let mut replies = Vec::new();
    match packet {
        Packet::Probe { tick } | Packet::Pull { tick } if is_duplicate => {
            let reply = Packet::Superseded { tick };
            socket
                .try_send_to(
                    &encode_packet(
                        &state.gossip_key,
                        state.protocol_version,
                        state.node,
                        sender,
                        &reply,
                    ),
                    source,
                )
                .ok();
            return Vec::new();
        }
        Packet::Superseded { tick } if state.update_membership(|own| own.is_recent_tick(tick)) => {
            if !std::mem::replace(&mut state.duplicates.write().is_superseded, true) {
                tracing::error!("the cluster uses another process as this node; refusing clients");
            }
            return Vec::new();
        }
        Packet::Removed { tick } if state.update_membership(|own| own.is_recent_tick(tick)) => {
            if state.removed_nodes.write().insert(state.node) {
                tracing::warn!(
                    "this node was removed; it can hand over its writes only with current certificates"
                );
            }
            return Vec::new();
        }
        // Without current certificates, a removed node cannot learn the layout.
        Packet::Probe { tick } | Packet::Pull { tick }
            if state.removed_nodes.read().contains(&sender) =>
        {
            replies.push((sender, Packet::Removed { tick }))
        }
        Packet::VersionRequest if is_upgraded => replies.push((sender, Packet::CommonVersion)),
        Packet::VersionRequest if state.has_layout_version(version) => {
            replies.push((sender, Packet::LayoutVersion))
        }
        Packet::LayoutVersion => state.open_peer(sender).has_layout_version.store(true, Relaxed),
        Packet::CommonVersion => state.default_peer_version.store(version, Relaxed),
        // A node on a new disk cannot hear from a member that is down.
        Packet::Reply { .. } if !is_upgraded && version == state.protocol_version => {
            replies.push((sender, Packet::VersionRequest))
        }
        _ => {}
    }
    let peer = state.open_peer(sender);
    if state.get_member(sender).is_ok() {
        peer.address.lock().get_or_insert(source);
    } else {
        // The disk of a removed node may have moved to another machine.
        *peer.address.lock() = Some(source);
    }
    *peer.protocol_version.lock() = Some(version);
    replies.extend(state.update_membership(|membership| membership.handle_packet(sender, packet)));
    replies
}

fn report_incompatible_version(
    state: &NetworkState,
    bytes: &[u8],
    source: SocketAddr,
    next_warning_time: &mut Instant,
) {
    let is_incompatible = |version| {
        !are_compatible(state.protocol_version, version)
            || version < state.default_peer_version.load(Relaxed)
    };
    let Some((sender, version)) =
        find_incompatible_version(&state.gossip_key, is_incompatible, bytes)
    else {
        return;
    };
    if are_compatible(state.protocol_version, version) && !state.is_version_retired(sender, version)
    {
        return;
    }
    *state.open_peer(sender).protocol_version.lock() = Some(version);
    if *next_warning_time <= Instant::now() {
        *next_warning_time = Instant::now() + VERSION_WARNING_INTERVAL;
        tracing::warn!(
            "the node at {source} has protocol version {version}, and this node has version \
             {}; both take writes, and exchange them once they run the same release",
            state.protocol_version
        );
    }
}
