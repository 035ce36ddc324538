//! Detects a node that runs in two processes, as after a move whose old machine was not stopped.
//!
//! The peers send to one address, so the other process gets no replies and behaves as if it were cut
//! off for ever. A peer that gets its requests tells it to refuse clients. Addresses alone prove
//! nothing behind a NAT, but the ticks of different boots are far apart.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rumordb_types::NodeId;

use crate::membership::Packet;

/// The ticks of one boot advance by less than this between two packets.
const MAX_TICK_DISTANCE: u64 = 1 << 28;
/// A packet of a process arrives at most this long after that has ended.
const MAX_PACKET_DELAY: Duration = Duration::from_secs(2);
/// A second process counts as running for this long after its last request.
const DUPLICATE_EXPIRY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Duplicates {
    nodes: BTreeMap<NodeId, Processes>,
    /// Whether the peers send to another process of this node.
    pub is_superseded: bool,
}

#[derive(Default)]
struct Processes {
    /// The source of the node's last reply.
    reply_source: Option<SocketAddr>,
    /// The tick and the arrival time of the last request from that address.
    last_request: Option<(u64, Instant)>,
    /// The same for the first request of the last boot that has sent from another address.
    first_other_request: Option<(u64, Instant)>,
    /// The arrival time of the last request of a second process.
    duplicate_time: Option<Instant>,
}

impl Duplicates {
    /// Records `packet`, and returns whether a second process of `sender` has sent it.
    pub fn record_packet(&mut self, sender: NodeId, source: SocketAddr, packet: &Packet) -> bool {
        let (processes, now) = (self.nodes.entry(sender).or_default(), Instant::now());
        let tick = match *packet {
            Packet::Probe { tick } | Packet::Pull { tick } => tick,
            Packet::Reply { .. } => {
                (processes.reply_source, self.is_superseded) = (Some(source), false);
                return false;
            }
            Packet::Removed { .. }
            | Packet::Superseded { .. }
            | Packet::VersionRequest
            | Packet::CommonVersion
            | Packet::LayoutVersion => return false,
        };
        let is_other_boot = |other: u64| other.abs_diff(tick) > MAX_TICK_DISTANCE;
        if processes.reply_source == Some(source) {
            processes.last_request = Some((tick, now));
            processes.first_other_request.take_if(|(other, _)| !is_other_boot(*other));
            return false;
        }
        processes.first_other_request.take_if(|(other, _)| is_other_boot(*other));
        let &mut (_, first_time) = processes.first_other_request.get_or_insert((tick, now));
        let is_duplicate = (processes.last_request).is_some_and(|(other, time)| {
            is_other_boot(other) && time > first_time + MAX_PACKET_DELAY
        });
        if is_duplicate {
            if !processes.has_duplicate() {
                tracing::error!(node = %sender, %source, "a second process runs as this node; stop it");
            }
            processes.duplicate_time = Some(now);
        }
        is_duplicate
    }

    /// Returns the nodes that run in a second process.
    pub fn list_duplicated_nodes(&self) -> Vec<NodeId> {
        let nodes = self.nodes.iter().filter(|(_, processes)| processes.has_duplicate());
        nodes.map(|(&node, _)| node).collect()
    }
}

impl Processes {
    fn has_duplicate(&self) -> bool {
        self.duplicate_time.is_some_and(|time| time.elapsed() < DUPLICATE_EXPIRY)
    }
}
