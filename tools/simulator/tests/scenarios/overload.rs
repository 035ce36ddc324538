//! The work of a cluster in which all messages are late, as they are in the queues of overloaded nodes.

use std::time::Duration;

use rumordb_replication::protocol::{Request, RequestId, Response};
use rumordb_replication::{CommitRequest, PreparedCommit, WriteOrder};
use rumordb_simulator::cluster::{Cluster, Traffic};
use rumordb_simulator::history::BASKET;
use rumordb_types::{ClientId, NodeId, VersionVector};

use crate::support::{
    FIRST, MILLISECOND, SECOND, start_cluster, start_with_failure_detector, wait_until_visible,
};

const NODE_COUNT: u16 = 30;
const REGION_COUNT: u16 = 3;
const COMMIT_INTERVAL: Duration = Duration::from_millis(200);

/// One session at each node. Each client has one in every region, and no session token.
struct PooledLoad {
    cluster: Cluster,
    /// The running request of each node's session.
    requests: Vec<Option<RequestId>>,
    /// The responses that keep the clients announced.
    _leases: Vec<Response>,
    acknowledged: VersionVector,
    deferred_count: usize,
}

impl PooledLoad {
    fn start() -> Self {
        let (mut cluster, _) = start_cluster(NODE_COUNT, REGION_COUNT);
        let ids = cluster.list_nodes().into_iter();
        let ids: Vec<_> = ids
            .map(|node| cluster.send_request(node, Request::AnnounceWriter(get_client(node))))
            .collect();
        cluster.run_for(3 * SECOND);
        let _leases = ids.iter().map(|id| cluster.responses.remove(id).unwrap().0.unwrap());
        let (_leases, acknowledged) = (_leases.collect(), VersionVector::default());
        Self { requests: vec![None; ids.len()], cluster, _leases, acknowledged, deferred_count: 0 }
    }

    /// Commits for `duration`, and returns the traffic of that time.
    fn run_writes(&mut self, duration: Duration) -> Traffic {
        let end_time = self.cluster.now + duration;
        self.cluster.traffic = Traffic::default();
        while self.cluster.now < end_time {
            for node in self.cluster.list_nodes() {
                self.requests[usize::from(node.0)].get_or_insert_with(|| {
                    self.cluster.send_request(node, Request::FetchPrecedingWrites(get_client(node)))
                });
            }
            (0..2).for_each(|_| self.advance_sessions(COMMIT_INTERVAL / 2));
        }
        self.cluster.traffic.clone()
    }

    fn advance_sessions(&mut self, duration: Duration) {
        self.cluster.run_for(duration);
        for node in self.cluster.list_nodes() {
            let request = &mut self.requests[usize::from(node.0)];
            let Some((response, _)) = request.and_then(|id| self.cluster.responses.remove(&id))
            else {
                continue;
            };
            *request = match response.unwrap() {
                Response::ClientToken(answer) => {
                    let (client, token) = (Some(get_client(node)), answer.token);
                    let request = CommitRequest { client, token, ..Default::default() };
                    let mut commit = PreparedCommit::new(request).unwrap();
                    if !answer.silent_writers.is_empty() {
                        commit.order = WriteOrder::Deferred;
                        self.deferred_count += 1;
                    }
                    Some(self.cluster.send_request(node, Request::Commit(commit)))
                }
                Response::Committed(receipt) => {
                    self.acknowledged.join(&receipt.token.vector);
                    None
                }
                response => panic!("expected a token or a receipt, got {response:?}"),
            };
        }
    }

    /// Finishes the running commits, and waits until all nodes read all commits.
    fn wait_until_all_visible(&mut self, timeout: Duration) {
        while self.requests.iter().any(Option::is_some) {
            self.advance_sessions(100 * MILLISECOND);
        }
        let nodes = self.cluster.list_nodes();
        wait_until_visible(&mut self.cluster, &nodes, &self.acknowledged, timeout);
    }
}

fn get_client(node: NodeId) -> ClientId {
    ClientId((node.0 / REGION_COUNT).into())
}

/// Each reply arrives long after its timeout, so all commits are deferred.
#[test]
fn late_messages_hide_no_commit_and_cause_bounded_traffic() {
    let mut load = PooledLoad::start();
    load.cluster.faults.message_delay = SECOND / 2;
    load.run_writes(6 * SECOND);
    let late = load.run_writes(2 * SECOND);
    assert!(load.deferred_count > 0);
    load.wait_until_all_visible(40 * SECOND);
    assert!(late.message_count < 2 * 1000 * u64::from(NODE_COUNT), "{late:?}");
}

/// The mirrors' requests to the origins' nodes have a timeout of 500 ms.
#[test]
fn mirrors_leave_the_pushes_to_a_node_whose_replies_are_late() {
    let (mut cluster, mut history) = start_cluster(12, REGION_COUNT);
    let (nodes, interval) = (cluster.list_nodes(), COMMIT_INTERVAL);
    history.run_writes(&mut cluster, &nodes, BASKET, (interval, SECOND));
    cluster.faults.message_delay = 600 * MILLISECOND;
    history.run_writes(&mut cluster, &nodes, BASKET, (interval, 10 * SECOND));
    cluster.traffic = Traffic::default();
    history.run_writes(&mut cluster, &nodes, BASKET, (interval, 10 * SECOND));
    // A node that has just become a mirror knows no delay yet.
    let push_count = cluster.traffic.indirect_push_count;
    assert!(push_count < 50, "{push_count} pushes of mirrors");
    cluster.remove_faults();
    history.check_convergence(&mut cluster);
}

#[test]
fn lookups_during_a_region_cut_do_not_ask_all_nodes() {
    let mut load = PooledLoad::start();
    let normal = load.run_writes(3 * SECOND);
    load.cluster.partition_nodes(&load.cluster.list_region_nodes("r0"));
    load.run_writes(4 * SECOND);
    let cut = load.run_writes(3 * SECOND);
    load.cluster.remove_faults();
    load.wait_until_all_visible(10 * SECOND);
    assert!(cut.client_message_count < 6 * normal.client_message_count, "{normal:?} {cut:?}");
}

#[test]
fn deferred_commits_become_visible_after_a_heal_with_late_messages() {
    let mut load = PooledLoad::start();
    load.cluster.partition_nodes(&load.cluster.list_region_nodes("r0"));
    load.run_writes(4 * SECOND);
    load.cluster.remove_faults();
    load.cluster.faults.message_delay = SECOND / 2;
    load.run_writes(2 * SECOND);
    load.wait_until_all_visible(40 * SECOND);
}

/// Each pause starts another load of the directory, before the replies to the previous one have arrived.
#[test]
fn late_directory_replies_do_not_repeat_their_clients() {
    const CLIENT_COUNT: u64 = 1000;
    let (mut cluster, _) = start_with_failure_detector(6, 1);
    cluster.run_for(5 * SECOND);
    for client in (0..CLIENT_COUNT).map(ClientId) {
        cluster.send_request(NodeId(1), Request::AnnounceWriter(client));
    }
    cluster.run_for(SECOND);
    cluster.faults.message_delay = 700 * MILLISECOND;
    let [first, last] = [(); 2].map(|()| {
        cluster.traffic = Traffic::default();
        for _ in 0..5 {
            cluster.pause_node(FIRST, SECOND / 2);
            cluster.send_request(FIRST, Request::FetchPrecedingWrites(ClientId(CLIENT_COUNT)));
            cluster.run_for(SECOND);
        }
        cluster.traffic.client_byte_count
    });
    assert!(4 * last < first, "{first} bytes at first, and then {last}");
}
