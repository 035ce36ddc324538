//! The requests of one node of 300, all of whose peers are up and too overloaded to answer.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rumordb_types::{Layout, NodeId, VersionVector};

use super::frontier::Entry;
use super::message::Gossip;
use super::{Action, Event, Lane, Message, Protocol, RecoveredState, Request, Time, Topology};
use crate::LayoutState;

const NODE_COUNT: u16 = 300;
const RUN_SECONDS: usize = 10;

fn start_protocol() -> Protocol {
    let state = LayoutState::new(Arc::new(Layout::build_uniform(NODE_COUNT, 3)));
    let mut recovered = RecoveredState::new(NodeId(0));
    let partitions = state.list_node_partitions(NodeId(0)).into_iter();
    recovered.replicas = partitions.map(|partition| (partition, Default::default())).collect();
    let topology = Arc::new(Topology::new(state.into()));
    Protocol::new(recovered, topology, &Default::default(), 1, Time::default())
}

/// Runs `protocol` after `events`, and returns the messages that it sends.
fn collect_messages(protocol: &mut Protocol, mut events: Vec<Event>) -> Vec<Message> {
    let mut messages = Vec::new();
    for milliseconds in (0..RUN_SECONDS as u64 * 1000).step_by(50) {
        let time = Time { monotonic: Duration::from_millis(milliseconds), unix_microseconds: 0 };
        for action in protocol.handle_events(time, events.drain(..)) {
            if let Action::Send(_, _, message) = action {
                messages.push(message);
            }
        }
    }
    messages
}

fn compute_rate(messages: &[Message], is_counted: impl Fn(&Message) -> bool) -> usize {
    messages.iter().filter(|message| is_counted(message)).count() / RUN_SECONDS
}

#[test]
fn probes_of_suspected_nodes_are_rate_limited() {
    let mut protocol = start_protocol();
    (1..NODE_COUNT).for_each(|node| protocol.context.suspect_node(NodeId(node)));
    let messages = collect_messages(&mut protocol, Vec::new());
    let rate = compute_rate(&messages, |message| matches!(message, Message::Probe));
    assert!((30..=120).contains(&rate), "{rate} probes a second");
}

#[test]
fn requests_of_a_read_that_lacks_all_origins_are_rate_limited() {
    let mut protocol = start_protocol();
    let partition = protocol.replicas.list_partitions().next().unwrap();
    let origins = (1..NODE_COUNT).map(|node| (Lane::Live.build_origin(NodeId(node), 1, 0), 1));
    let (vector, timeout) = (VersionVector::from_iter(origins), Duration::from_secs(60));
    let request = Request::CatchUpToCut { partition, vector, timeout, decision_timeout: timeout };
    let messages = collect_messages(&mut protocol, vec![Event::Request(1, request)]);
    // An overdue demand also goes to two mirrors, and the pulls add demands of two kinds.
    let rate = compute_rate(&messages, |message| matches!(message, Message::Demand { .. }));
    assert!((100..=600).contains(&rate), "{rate} demands a second");
    let rate = compute_rate(&messages, |message| matches!(message, Message::SourceRequest { .. }));
    assert!((30..=120).contains(&rate), "{rate} requests for sources a second");
}

#[test]
fn repairs_of_a_stalled_cluster_send_a_large_frontier_less_often() {
    let [small_rate, large_rate] = [1, 12].map(|slot_count| {
        let origins = (1..NODE_COUNT).cartesian_product(0..slot_count);
        let origins = origins.map(|(node, slot)| Lane::Live.build_origin(NodeId(node), 1, slot));
        let entries = origins.map(|origin| (origin, Entry { sequence: 1, ..Entry::default() }));
        let (frontier, stalls) = (Arc::new(entries.collect()), [(NodeId(1), (1, Some(1)))].into());
        let gossip = Message::Gossip(Gossip { frontier, stalls, ..Gossip::default() });
        let mut events = Vec::from(
            [(1..NODE_COUNT).map(NodeId).collect(), [].into()].map(Event::MembershipChanged),
        );
        events.push(Event::Message(NodeId(1), gossip));
        compute_rate(&collect_messages(&mut start_protocol(), events), |message| {
            matches!(message, Message::LastCommitsRequest | Message::GossipRequest { .. })
        })
    });
    assert!(3 * large_rate < small_rate, "{small_rate} and {large_rate} requests a second");
}
