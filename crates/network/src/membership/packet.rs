//! The UDP packets of the membership protocol.
//!
//! A packet is a version byte, the postcard encoding of sender, recipient and [`Packet`], and a
//! MAC of those bytes under a key that only the cluster's nodes have. It is not encrypted.

use rumordb_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::version::are_compatible;

/// Fits the minimum MTU of IPv6, so that packets are never fragmented.
pub const MAX_PACKET_SIZE: usize = 1232;

/// Leaves space for the other fields of a reply and the MAC.
const MAX_TABLE_SIZE: usize = MAX_PACKET_SIZE - 96;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Packet {
    /// Requests a reply without heartbeats. The reply repeats `tick`.
    Probe {
        tick: u64,
    },
    /// Requests all heartbeats, in as many replies as they need.
    Pull {
        tick: u64,
    },
    Reply {
        tick: u64,
        recipient_heartbeat: u64,
        table: Option<HeartbeatTable>,
    },
    /// Accompanies the reply to the request with `tick`: the recipient was removed from the cluster.
    Removed {
        tick: u64,
    },
    /// Answers the request with `tick`: the sender communicates with another process of the recipient.
    Superseded {
        tick: u64,
    },
    /// Requests [`Self::CommonVersion`] from a node that knows it. Only equal versions exchange these three.
    VersionRequest,
    /// All members have had the sender's protocol version.
    CommonVersion,
    /// All nodes in the sender's layout, which may be outdated, have the sender's protocol version.
    LayoutVersion,
}

/// The heartbeats of consecutive node ids, usually in one byte each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatTable {
    first_node: NodeId,
    base: u64,
    /// For each node 0 if it has no heartbeat, else its difference from `base`, plus 1 if that is
    /// not negative.
    differences: Vec<i64>,
}

impl HeartbeatTable {
    /// Splits `heartbeats`, which are sorted by node, into tables that each fit in a packet.
    pub fn build_tables(base: u64, heartbeats: Vec<(NodeId, u64)>) -> Vec<Self> {
        let mut tables: Vec<Self> = Vec::new();
        let mut table_size = 0;
        for (node, heartbeat) in heartbeats {
            let difference = heartbeat.wrapping_sub(base) as i64;
            let difference = difference.saturating_add(i64::from(difference >= 0));
            // A zigzag varint has a sign bit and holds 7 bits per byte.
            let entry_size = (difference.unsigned_abs().ilog2() as usize + 2).div_ceil(7);
            if let Some(table) = tables.last_mut() {
                let index = usize::from(node.0 - table.first_node.0);
                table_size += index - table.differences.len() + entry_size;
                if table_size <= MAX_TABLE_SIZE {
                    table.differences.resize(index, 0);
                    table.differences.push(difference);
                    continue;
                }
            }
            tables.push(Self { first_node: node, base, differences: vec![difference] });
            table_size = entry_size;
        }
        tables
    }

    /// Iterates over the heartbeats, sorted by node.
    pub fn list_heartbeats(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let entries = (self.first_node.0..=u16::MAX).zip(&self.differences);
        entries.filter(|&(_, &difference)| difference != 0).map(|(node, &difference)| {
            (NodeId(node), self.base.wrapping_add_signed(difference - i64::from(difference > 0)))
        })
    }
}

pub fn encode_packet(
    key: &[u8; 32],
    version: u8,
    sender: NodeId,
    recipient: NodeId,
    packet: &Packet,
) -> Vec<u8> {
    let mut bytes = postcard::to_vec(&(version, sender, recipient, packet))
        .expect("a packet has only serializable fields");
    let mac = blake3::keyed_hash(key, &bytes);
    bytes.extend_from_slice(mac.as_bytes());
    bytes
}

/// Returns the sender and the packet, if `bytes` is authentic, compatible with `own_version` and addressed
/// to `recipient`.
pub fn decode_packet(
    key: &[u8; 32],
    own_version: u8,
    recipient: NodeId,
    bytes: &[u8],
) -> Option<(NodeId, Packet)> {
    let (&version, content) = verify_packet(key, bytes)?.split_first()?;
    let (sender, addressee, packet): (_, NodeId, _) = postcard::from_bytes_exact(content).ok()?;
    (addressee == recipient && are_compatible(own_version, version)).then_some((sender, packet))
}

/// Returns the sender and the protocol version of `bytes`, if that is an authentic packet of a version
/// for which `is_incompatible` is true. Every version must keep these two fields and the MAC.
pub fn find_incompatible_version(
    key: &[u8; 32],
    is_incompatible: impl Fn(u8) -> bool,
    bytes: &[u8],
) -> Option<(NodeId, u8)> {
    let version = *bytes.first().filter(|&&version| is_incompatible(version))?;
    let sender = postcard::from_bytes(verify_packet(key, bytes)?.get(1..)?).ok()?;
    Some((sender, version))
}

/// Returns `bytes` without their MAC, if that is valid.
fn verify_packet<'a>(key: &[u8; 32], bytes: &'a [u8]) -> Option<&'a [u8]> {
    let (content, mac) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    // The comparison of a `blake3::Hash` takes constant time.
    (blake3::keyed_hash(key, content) == *mac).then_some(content)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::PROTOCOL_VERSION;

    const KEY: [u8; 32] = [7; 32];

    proptest! {
        #[test]
        fn tables_fit_in_packets_and_keep_all_heartbeats(
            base in 0u64..1 << 40,
            heartbeats in prop::collection::btree_map(0u16..3000, 0u64..1 << 40, 0..500),
        ) {
            let expected: Vec<_> = heartbeats.into_iter().map(|(id, value)| (NodeId(id), value)).collect();
            let mut actual = Vec::new();
            for table in HeartbeatTable::build_tables(base, expected.clone()) {
                actual.extend(table.list_heartbeats());
                let packet = Packet::Reply { tick: u64::MAX, recipient_heartbeat: u64::MAX, table: Some(table) };
                let bytes = encode_packet(&KEY, PROTOCOL_VERSION, NodeId(60_000), NodeId(60_001), &packet);
                prop_assert!(bytes.len() <= MAX_PACKET_SIZE);
                prop_assert_eq!(decode_packet(&KEY, PROTOCOL_VERSION, NodeId(60_001), &bytes), Some((NodeId(60_000), packet)));
            }
            prop_assert_eq!(actual, expected);
        }
    }

    #[test]
    fn packet_of_another_version_is_reported_and_not_decoded() {
        let is_incompatible = |version| !are_compatible(PROTOCOL_VERSION, version);
        let mut bytes =
            encode_packet(&KEY, PROTOCOL_VERSION, NodeId(1), NodeId(2), &Packet::Pull { tick: 9 });
        assert_eq!(find_incompatible_version(&KEY, is_incompatible, &bytes), None);
        bytes[0] = 1;
        assert_eq!(find_incompatible_version(&KEY, is_incompatible, &bytes), None);
        let (content, mac) = bytes.split_last_chunk_mut().unwrap();
        *mac = blake3::keyed_hash(&KEY, content).into();
        assert_eq!(find_incompatible_version(&KEY, is_incompatible, &bytes), Some((NodeId(1), 1)));
        assert_eq!(decode_packet(&KEY, PROTOCOL_VERSION, NodeId(2), &bytes), None);
    }

    #[test]
    fn modified_foreign_and_misaddressed_packets_are_rejected() {
        let bytes =
            encode_packet(&KEY, PROTOCOL_VERSION, NodeId(1), NodeId(2), &Packet::Pull { tick: 9 });
        assert_eq!(decode_packet(&[8; 32], PROTOCOL_VERSION, NodeId(2), &bytes), None);
        assert_eq!(decode_packet(&KEY, PROTOCOL_VERSION, NodeId(3), &bytes), None);
        for index in 0..bytes.len() {
            let mut modified = bytes.clone();
            modified[index] ^= 1;
            assert_eq!(decode_packet(&KEY, PROTOCOL_VERSION, NodeId(2), &modified), None);
            assert_eq!(decode_packet(&KEY, PROTOCOL_VERSION, NodeId(2), &bytes[..index]), None);
        }
    }
}
