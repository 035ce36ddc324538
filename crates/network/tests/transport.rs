//! Messages, calls and failures over real sockets.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, pending};
use rumordb_network::testing::{TestNetworks, bind_sockets};
use rumordb_network::{
    ClusterKeys, MAX_MESSAGE_SIZE, Network, NetworkConfig, NetworkError, NetworkSockets, NodeState,
    PROTOCOL_VERSION, ServiceId, TrafficClass,
};
use rumordb_types::{Layout, NodeId};
use tokio::sync::mpsc;

const ECHO: ServiceId = ServiceId(1);
const PENDING: ServiceId = ServiceId(2);
const CLASS: TrafficClass = TrafficClass::Query;
const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

fn start_networks() -> (TestNetworks, [Arc<Network>; 3]) {
    let cluster = TestNetworks::start(Layout::build_uniform(3, 3));
    let networks = NODES.map(|node| cluster.get_network(node));
    networks.iter().for_each(|network| register_echo(network));
    (cluster, networks)
}

fn register_echo(network: &Network) {
    network.register_handler(ECHO, |_, request| async { request });
}

/// Registers a handler that never responds. Each call yields a channel that closes when it ends.
fn register_pending(network: &Network) -> mpsc::UnboundedReceiver<mpsc::Receiver<()>> {
    let (started_calls, receiver) = mpsc::unbounded_channel();
    network.register_handler(PENDING, move |_, _| {
        let (sender, receiver) = mpsc::channel(1);
        started_calls.send(receiver).unwrap();
        async move {
            let _sender = sender;
            pending().await
        }
    });
    receiver
}

fn spawn_pending_call(
    network: &Arc<Network>,
    node: NodeId,
) -> tokio::task::JoinHandle<Result<Bytes, NetworkError>> {
    let network = network.clone();
    tokio::spawn(async move { network.call_service(node, CLASS, PENDING, Bytes::new()).await })
}

async fn call_echo(network: &Network, node: NodeId) -> Result<Bytes, NetworkError> {
    network.call_service(node, CLASS, ECHO, Bytes::from_static(b"echo")).await
}

async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(25), future).await.expect("timeout")
}

async fn wait_for_down_nodes(network: &Network, nodes: &[NodeId]) {
    let expected = BTreeSet::from_iter(nodes.iter().copied());
    let mut membership = network.subscribe_membership();
    wait_for(membership.wait_for(|view| view.down_nodes == expected)).await.unwrap();
}

fn build_random_payload(size: usize) -> Bytes {
    let mut payload = vec![0; size];
    blake3::Hasher::new().update(&size.to_le_bytes()).finalize_xof().fill(&mut payload);
    payload.into()
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_of_all_sizes_get_their_own_responses() {
    let (_cluster, [caller, ..]) = start_networks();
    let sizes = (0..23).flat_map(|power| [(1 << power) - 1, 1 << power, (1 << power) + 1]);
    let calls = sizes.flat_map(|size| NODES.map(|node| (node, size))).map(async |(node, size)| {
        let request = build_random_payload(size);
        assert!(caller.call_service(node, CLASS, ECHO, request.clone()).await.unwrap() == request);
    });
    let remote_call_count = wait_for(join_all(calls)).await.len() as u64 * 2 / 3;
    let counts = caller.get_traffic_counts(CLASS);
    assert_eq!(
        (counts.messages_sent, counts.messages_received),
        (remote_call_count, remote_call_count)
    );
    assert_eq!(counts.bytes_sent, counts.bytes_received);
    assert_eq!(caller.get_traffic_counts(TrafficClass::Bulk).bytes_sent, 0);
}

#[tokio::test]
async fn messages_arrive_in_order_with_their_sender() {
    let (_cluster, [sender, receiver, _]) = start_networks();
    for network in [&sender, &receiver] {
        let (messages, mut received) = mpsc::unbounded_channel();
        network.register_message_handler(ECHO, move |node, payload| {
            messages.send((node, payload.len())).unwrap();
        });
        let sizes = (0..1000).map(|index| if index % 100 == 0 { 300_000 + index } else { index });
        for size in sizes.clone() {
            sender.send_message(network.get_node_id(), CLASS, ECHO, vec![0; size].into()).unwrap();
        }
        for size in sizes {
            assert_eq!(wait_for(received.recv()).await, Some((NODES[0], size)));
        }
    }
}

#[tokio::test]
async fn dropping_a_call_cancels_its_handler() {
    let (_cluster, [caller, callee, _]) = start_networks();
    for network in [&caller, &callee] {
        let mut started_calls = register_pending(network);
        let call = spawn_pending_call(&caller, network.get_node_id());
        let mut handler = wait_for(started_calls.recv()).await.unwrap();
        call.abort();
        assert_eq!(wait_for(handler.recv()).await, None);
    }
}

#[tokio::test]
async fn errors_name_their_cause_and_leave_the_connection_usable() {
    let (_cluster, [caller, callee, _]) = start_networks();
    let (node, service) = (NODES[1], ServiceId(9));
    let result = caller.call_service(node, CLASS, service, Bytes::new()).await;
    assert_eq!(result, Err(NetworkError::ServiceUnavailable { node, service }));
    callee.register_handler(service, |_, _| async { panic!("expected by the test") });
    let result = caller.call_service(node, CLASS, service, Bytes::new()).await;
    assert_eq!(result, Err(NetworkError::HandlerFailed { node, service }));
    let result = caller.send_message(node, CLASS, ECHO, vec![0; MAX_MESSAGE_SIZE + 1].into());
    assert!(matches!(result, Err(NetworkError::PayloadTooLarge { .. })));
    assert_eq!(call_echo(&caller, NodeId(3)).await, Err(NetworkError::UnknownNode(NodeId(3))));
    assert!(call_echo(&caller, node).await.is_ok());
    caller.shutdown().await;
    assert_eq!(call_echo(&caller, node).await, Err(NetworkError::ShutDown));
}

#[tokio::test]
async fn stopped_node_fails_calls_until_it_restarts() {
    let (cluster, [caller, callee, observer]) = start_networks();
    let mut started_calls = register_pending(&callee);
    let call = spawn_pending_call(&caller, NODES[1]);
    wait_for(started_calls.recv()).await.unwrap();
    cluster.stop_node(NODES[1]).await;
    assert!(matches!(wait_for(call).await.unwrap(), Err(NetworkError::ConnectionLost { .. })));
    wait_for_down_nodes(&caller, &[NODES[1]]).await;
    wait_for_down_nodes(&observer, &[NODES[1]]).await;
    let result = call_echo(&caller, NODES[1]).now_or_never();
    assert_eq!(result, Some(Err(NetworkError::NodeDown(NODES[1]))));

    let callee = cluster.restart_node(NODES[1]).await;
    register_echo(&callee);
    wait_for_down_nodes(&caller, &[]).await;
    assert!(call_echo(&caller, NODES[1]).await.is_ok());
}

#[tokio::test]
async fn silent_partition_ends_calls_on_both_sides_and_heals() {
    let (cluster, [caller, callee, _]) = start_networks();
    let mut started_calls = register_pending(&callee);
    let call = spawn_pending_call(&caller, NODES[1]);
    let mut handler = wait_for(started_calls.recv()).await.unwrap();
    cluster.partition_nodes(&[NODES[1]]);
    assert!(matches!(wait_for(call).await.unwrap(), Err(NetworkError::ConnectionLost { .. })));
    assert_eq!(wait_for(handler.recv()).await, None);
    wait_for_down_nodes(&callee, &[NODES[0], NODES[2]]).await;

    cluster.heal_partition();
    wait_for_down_nodes(&caller, &[]).await;
    assert!(call_echo(&caller, NODES[1]).await.is_ok());
}

#[tokio::test]
async fn failure_of_one_link_is_local_and_does_not_end_other_calls() {
    let (_cluster, [caller, callee, third]) = start_networks();
    let mut started_calls = register_pending(&third);
    let slow_call = spawn_pending_call(&caller, NODES[2]);
    wait_for(started_calls.recv()).await.unwrap();
    callee.set_blocked_nodes([NODES[0]].into());
    assert!(wait_for(call_echo(&caller, NODES[1])).await.is_err());
    assert_eq!(caller.get_node_state(NODES[1]), NodeState::Down);
    assert_eq!(third.get_node_state(NODES[1]), NodeState::Up);

    callee.set_blocked_nodes([].into());
    wait_for_down_nodes(&caller, &[]).await;
    assert!(call_echo(&caller, NODES[1]).await.is_ok());
    assert!(!slow_call.is_finished());
}

#[tokio::test]
async fn certificate_of_another_authority_is_rejected() {
    let (cluster, [_, callee, _]) = start_networks();
    let mut config = cluster.build_config(NODES[0]);
    let foreign = ClusterKeys::generate().unwrap().issue_node_keys(NODES[0], "localhost").unwrap();
    (config.keys.certificate, config.keys.private_key) = (foreign.certificate, foreign.private_key);
    let caller = Network::start(config, bind_sockets()).unwrap();
    let error = call_echo(&caller, NODES[1]).await.unwrap_err();
    assert!(matches!(error, NetworkError::ConnectionLost { .. }), "{error}");
    assert_eq!(callee.get_traffic_counts(CLASS).bytes_received, 0);
}

#[tokio::test]
async fn certificate_of_another_node_is_rejected() {
    let (cluster, _networks) = start_networks();
    let mut config = cluster.build_config(NODES[0]);
    config.addresses.insert(NODES[1], config.addresses[&NODES[2]]);
    let caller = Network::start(config, bind_sockets()).unwrap();
    let error = call_echo(&caller, NODES[1]).await.unwrap_err();
    assert!(error.to_string().contains("certificate not valid for name"), "{error}");

    let mut config = cluster.build_config(NODES[0]);
    config.keys = cluster.build_config(NODES[1]).keys;
    assert!(Network::start(config, bind_sockets()).is_err());
}

#[tokio::test]
async fn node_with_another_layout_is_rejected() {
    let (cluster, _networks) = start_networks();
    let mut config = cluster.build_config(NODES[0]);
    config.layout = Arc::new(Layout::build_uniform(3, 2));
    let caller = Network::start(config, bind_sockets()).unwrap();
    assert!(wait_for(call_echo(&caller, NODES[1])).await.is_err());
}

#[tokio::test]
async fn only_adjacent_protocol_versions_communicate() {
    let cluster = TestNetworks::start(Layout::build_uniform(4, 1));
    // The first is that of release 0.2.0, which does not negotiate.
    let versions = [7, PROTOCOL_VERSION, PROTOCOL_VERSION + 1, PROTOCOL_VERSION + 2];
    let (nodes, mut networks) = ([0, 1, 2, 3].map(NodeId), Vec::new());
    for node in nodes {
        cluster.stop_node(node).await;
    }
    for (node, protocol_version) in nodes.into_iter().zip(versions) {
        let config = NetworkConfig { protocol_version, ..cluster.build_config(node) };
        let sockets = NetworkSockets::bind(config.addresses[&node]).unwrap();
        networks.push(Network::start(config, sockets).unwrap());
    }
    networks.iter().for_each(|network| register_echo(network));
    for (left, right) in [(1, 2), (2, 1), (2, 3), (3, 2)] {
        call_echo(&networks[left], nodes[right]).await.unwrap();
    }
    for (left, right) in [(0, 1), (1, 0), (1, 3), (3, 1)] {
        wait_for(call_echo(&networks[left], nodes[right])).await.unwrap_err();
    }
    wait_for_down_nodes(&networks[2], &nodes[..1]).await;
    assert_eq!(nodes.map(|node| networks[2].get_protocol_version(node)), versions.map(Some));
    assert!(!networks[2].is_version_common(7));
    networks[2].mark_layout_verified();
    assert!(networks[2].is_version_common(7) && !networks[2].is_version_common(PROTOCOL_VERSION));
}

#[tokio::test]
async fn silent_member_has_the_default_protocol_version() {
    let cluster = TestNetworks::start(Layout::build_uniform(2, 1));
    cluster.stop_node(NodeId(0)).await;
    cluster.stop_node(NodeId(1)).await;
    let config = cluster.build_config(NodeId(0));
    let sockets = NetworkSockets::bind(config.addresses[&NodeId(0)]).unwrap();
    let network = Network::start(config, sockets).unwrap();
    network.mark_layout_verified();
    assert!(!network.is_version_common(PROTOCOL_VERSION));
    network.set_default_peer_version(PROTOCOL_VERSION);
    assert!(network.is_version_common(PROTOCOL_VERSION));
}
