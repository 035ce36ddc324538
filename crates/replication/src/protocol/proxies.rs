//! Fetches the commits of a waiting read through a third node, if the direct link has failed.
//!
//! In a partial partition, a session at a node that reaches both sides can depend on recent commits of
//! both. No replica of a partition may then reach all of them. So a request for sources (`sources`)
//! that has no reply is also sent through a sample of nodes. One that delivers it or its reply becomes
//! the *proxy* for that peer. For a while, the messages that a read waits for then take both paths.
//!
//! A replica with a lasting backlog does the same. It would else hold back the stable and the readable
//! frontier for as long as the partition lasts. The handover of a replica also uses proxies.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_network::TrafficClass;
use rumordb_types::NodeId;

use super::context::Context;
use super::{Lane, Message, Protocol};

const PROXY_LIFETIME: Duration = Duration::from_secs(10);
/// The nodes that one search tries as proxies, and the peers for which it does.
const SAMPLE_SIZE: usize = 6;

/// The proxy for each peer, and when it expires.
#[derive(Default)]
pub(super) struct Proxies(BTreeMap<NodeId, (NodeId, Duration)>);

impl Context {
    pub fn find_proxy(&self, node: NodeId) -> Option<NodeId> {
        let &(proxy, expiry_time) = self.proxies.0.get(&node)?;
        (self.now < expiry_time && !self.peers.is_down(proxy)).then_some(proxy)
    }

    /// Returns whether `node` may answer a pull or a demand on `lane`.
    pub fn can_fetch_from(&self, node: NodeId, lane: Lane) -> bool {
        !self.peers.is_down(node) || (lane == Lane::Live && self.find_proxy(node).is_some())
    }

    /// Sends `request` to some of `silent_nodes`, each through a sample of the other nodes.
    pub fn search_proxies(&mut self, silent_nodes: &[NodeId], request: &Message) {
        for &target in silent_nodes.iter().sample(&mut self.random, SAMPLE_SIZE) {
            let candidates = self.peers.list_live_neighbors().filter(|&node| node != target);
            for proxy in candidates.sample(&mut self.random, SAMPLE_SIZE) {
                self.send_through_proxy(proxy, target, request);
            }
        }
    }

    pub fn send_through_proxy(&mut self, proxy: NodeId, target: NodeId, message: &Message) {
        let message = Message::Proxied { source: self.node, target, encoding: message.encode() };
        self.send_message(proxy, TrafficClass::Delta, message);
    }
}

impl Protocol {
    /// Passes on or unwraps a proxied message. Returns any other.
    pub(super) fn handle_proxied_message(
        &mut self,
        sender: NodeId,
        message: Message,
    ) -> Option<Message> {
        let Message::Proxied { source, target, ref encoding } = message else {
            return Some(message);
        };
        if target != self.context.node {
            self.context.send_message(target, TrafficClass::Delta, message);
        } else if let Some(message) = Message::decode(encoding).ok().filter(can_use_proxy) {
            if matches!(
                message,
                Message::SourceRequest { .. }
                    | Message::SourceReply { .. }
                    | Message::HandoverRequest(_)
            ) {
                self.context.proxies.0.insert(source, (sender, self.context.now + PROXY_LIFETIME));
            }
            self.handle_message(source, message);
        }
        None
    }
}

pub(super) fn can_use_proxy(message: &Message) -> bool {
    match message {
        Message::SourceRequest { .. } | Message::SourceReply { .. } => true,
        Message::HandoverRequest(_) | Message::HandoverReply(_) => true,
        Message::Demand { is_repair, .. } => !is_repair,
        Message::DemandReply { lane, .. } | Message::PullReply { lane, .. } => *lane == Lane::Live,
        Message::Pull(request) => request.lane == Lane::Live,
        _ => false,
    }
}
