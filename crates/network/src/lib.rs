//! Communication between the nodes of a cluster.
//!
//! [`Network`] carries one-way messages and calls over mutual TLS, on one lazily opened TCP
//! connection per destination and [`TrafficClass`]. It also reports which nodes are reachable,
//! from heartbeats that spread by gossip over UDP on the same port.

mod connection;
mod duplicates;
mod error;
mod frame;
#[cfg(test)]
mod fuzz_tests;
mod gossip;
mod incoming;
mod keys;
#[doc(hidden)] // Only the simulator drives it from outside.
pub mod membership;
mod network;
mod outgoing;
mod peer;
mod send_queue;
mod service;
mod socket;
mod state;
mod tcp_check;
pub mod testing;
mod traffic;
mod version;

pub use error::NetworkError;
pub use keys::{ClusterKeys, KeyError, NodeKeys};
pub use network::{MembershipView, Network, NetworkConfig, NodeState};
pub use service::ServiceId;
pub use socket::NetworkSockets;
pub use traffic::{TrafficClass, TrafficCounts};
pub use version::PROTOCOL_VERSION;

/// The largest payload of a one-way message, in bytes.
pub const MAX_MESSAGE_SIZE: usize = 32 << 20;

/// The largest payload of a request or response, in bytes.
pub const MAX_CALL_SIZE: usize = 1 << 30;
