//! The writes of a client without a token, as other nodes find them.

use std::time::Duration;

use rumordb_filesystem::MemoryFileSystem;
use rumordb_replication::ClientToken;
use rumordb_replication::protocol::{Access, Lane, Request, Response};
use rumordb_replication::worker::Role;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, History, LOAD, get_client};
use rumordb_types::{ClientId, CommitId, Cut, NodeId};

use crate::support::{
    FIRST, MILLISECOND, SECOND, start_cluster, start_with_failure_detector, wait_until_visible,
};

const READER: NodeId = NodeId(1);
/// The other node in the region of [`FIRST`], in a cluster of six.
const MIRROR: NodeId = NodeId(3);

/// Commits at [`FIRST`] as a new connection does.
fn write_as_session(cluster: &mut Cluster, history: &mut History) -> CommitId {
    let _lease = cluster.execute_request(FIRST, Request::AnnounceWriter(get_client(FIRST)));
    history.execute_write(cluster, FIRST, &Cut::default()).unwrap().id
}

/// Returns the answer of `node` about the client of [`FIRST`], and how long that took.
fn fetch_token(cluster: &mut Cluster, node: NodeId) -> (ClientToken, Duration) {
    let start_time = cluster.now;
    let response = cluster.execute_request(node, Request::FetchClientToken(get_client(FIRST)));
    let Ok(Response::ClientToken(answer)) = response else { panic!("expected a token") };
    (answer, cluster.now - start_time)
}

/// Returns whether a read of the client of [`FIRST`] at `node` would need a lookup.
fn needs_lookup(cluster: &mut Cluster, node: NodeId) -> bool {
    may_have_remote_writes(cluster, node, Access::Read)
}

fn may_have_remote_writes(cluster: &mut Cluster, node: NodeId, access: Access) -> bool {
    let now = cluster.now;
    let time = cluster.get_node(node).get_time(now).monotonic;
    let remote_writers = cluster.get_process(node).unwrap().protocol.get_remote_writers();
    remote_writers.may_contain(get_client(FIRST), access, time)
}

#[test]
fn only_a_client_with_recent_writes_at_another_node_needs_a_lookup() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    for node in [FIRST, READER] {
        fetch_token(&mut cluster, node);
        assert!(!needs_lookup(&mut cluster, node));
    }
    for _ in 0..2 {
        let commit = write_as_session(&mut cluster, &mut history);
        assert!(!needs_lookup(&mut cluster, FIRST) && needs_lookup(&mut cluster, READER));
        let (answer, _) = fetch_token(&mut cluster, READER);
        assert!(answer.token.vector.contains_commit(commit) && answer.unanswered_nodes.is_empty());
        cluster.run_for(31 * SECOND);
        fetch_token(&mut cluster, READER);
        assert!(!needs_lookup(&mut cluster, READER));
    }
}

#[test]
fn a_mirror_answers_for_a_paused_node_after_one_timeout_and_after_its_own_restart() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let commit = write_as_session(&mut cluster, &mut history);
    cluster.pause_node(FIRST, 60 * SECOND);
    for limit in [300 * MILLISECOND, 100 * MILLISECOND] {
        let (answer, duration) = fetch_token(&mut cluster, READER);
        assert!(answer.token.vector.contains_commit(commit));
        assert_eq!((answer.unanswered_nodes, answer.silent_writers), (vec![FIRST], vec![]));
        assert!(duration < limit + 100 * MILLISECOND, "{duration:?}");
    }
    cluster.crash_node(MIRROR);
    cluster.start_node(MIRROR);
    cluster.run_for(SECOND);
    assert!(fetch_token(&mut cluster, READER).0.token.vector.contains_commit(commit));
}

#[test]
fn a_node_that_was_paused_during_an_announcement_finds_the_write() {
    // The oracle can report a paused node as down at once, which no real detector does.
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    fetch_token(&mut cluster, READER);
    cluster.pause_node(READER, 700 * MILLISECOND);
    let resumption_time = cluster.now + 699 * MILLISECOND;
    let commit = write_as_session(&mut cluster, &mut history);
    assert!(cluster.now < resumption_time);
    // A session can run as soon as the process resumes, before the state machine does.
    cluster.run_for(resumption_time - cluster.now);
    // A commit uses no read lease, so only the detection of the pause causes its lookup.
    assert!(may_have_remote_writes(&mut cluster, READER, Access::Commit));
    assert!(needs_lookup(&mut cluster, READER));
    assert!(fetch_token(&mut cluster, READER).0.token.vector.contains_commit(commit));
}

#[test]
fn a_write_beyond_a_partition_is_found_or_its_node_is_reported() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    fetch_token(&mut cluster, READER);
    cluster.partition_nodes(&[FIRST, MIRROR]);
    cluster.run_for(8 * SECOND);
    let commit = write_as_session(&mut cluster, &mut history);
    let (answer, duration) = fetch_token(&mut cluster, READER);
    assert_eq!(answer.unanswered_nodes, [FIRST, MIRROR]);
    assert!(duration < 2 * MILLISECOND, "{duration:?}");
    cluster.remove_faults();
    let mut is_found = false;
    for _ in 0..200 {
        let (answer, _) = fetch_token(&mut cluster, READER);
        is_found = answer.token.vector.contains_commit(commit);
        assert!(is_found || answer.unanswered_nodes.contains(&FIRST));
        cluster.run_for(50 * MILLISECOND);
    }
    assert!(is_found);
}

#[test]
fn the_writes_of_a_client_in_two_regions_become_visible_on_its_side_of_a_partition() {
    for round_count in 20..30 {
        let (mut cluster, mut history) = start_with_failure_detector(6, 1);
        let mut token = Cut::default();
        for _ in 0..round_count {
            write_as_session(&mut cluster, &mut history);
            token.join(&fetch_token(&mut cluster, READER).0.token);
            token = history.execute_write(&mut cluster, READER, &token).unwrap().token;
        }
        cluster.partition_nodes(&[FIRST, MIRROR]);
        wait_until_visible(&mut cluster, &[READER], &token.vector, 8 * SECOND);
    }
}

#[test]
fn a_node_behind_one_failed_link_learns_of_a_new_writer() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    fetch_token(&mut cluster, READER);
    cluster.faults.broken_links.insert((FIRST, READER));
    let commit = write_as_session(&mut cluster, &mut history);
    cluster.run_for(50 * MILLISECOND);
    assert!(fetch_token(&mut cluster, READER).0.token.vector.contains_commit(commit));
}

#[test]
fn a_first_write_at_the_start_of_a_partition_is_reported_by_the_next_read() {
    for (node_count, delay) in [(6, 0), (6, 100), (6, 200), (30, 0), (30, 450)] {
        let (mut cluster, mut history) = start_with_failure_detector(node_count, 1);
        fetch_token(&mut cluster, READER);
        for _ in 0..(1500 + delay) / 10 {
            cluster.run_for(10 * MILLISECOND);
            assert!(!needs_lookup(&mut cluster, READER));
        }
        cluster.partition_nodes(&[FIRST, MIRROR]);
        let start_time = cluster.now;
        write_as_session(&mut cluster, &mut history);
        assert!(cluster.now - start_time < SECOND);
        assert!(needs_lookup(&mut cluster, READER));
        let (answer, duration) = fetch_token(&mut cluster, READER);
        assert!(answer.unanswered_nodes.contains(&FIRST) && duration < 2 * MILLISECOND);
    }
}

#[test]
fn a_node_without_recent_reads_also_reports_a_first_write_beyond_a_partition() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    fetch_token(&mut cluster, READER);
    cluster.run_for(70 * SECOND);
    cluster.partition_nodes(&[FIRST, MIRROR]);
    write_as_session(&mut cluster, &mut history);
    assert!(needs_lookup(&mut cluster, READER));
    assert_eq!(fetch_token(&mut cluster, READER).0.unanswered_nodes, [FIRST, MIRROR]);
}

#[test]
fn a_write_after_the_loss_of_a_disk_follows_the_last_write_on_that_disk() {
    for (is_empty, delay) in [true, false]
        .into_iter()
        .flat_map(|is_empty| [0, 50, 150, 400].map(|delay| (is_empty, delay)))
    {
        for node in [FIRST, READER] {
            let (mut cluster, mut history) = start_with_failure_detector(6, 1);
            write_as_session(&mut cluster, &mut history);
            let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
            // The slow replicas keep the commit unpublished.
            cluster.worker_delays.insert((Lane::Live, Role::Apply), 2 * SECOND);
            let commit = write_as_session(&mut cluster, &mut history);
            cluster
                .replace_disk(FIRST, if is_empty { MemoryFileSystem::default() } else { old_disk });
            cluster.start_node(FIRST);
            cluster.run_for(delay * MILLISECOND);
            let request = Request::FetchPrecedingWrites(get_client(FIRST));
            let Ok(Response::ClientToken(answer)) = cluster.execute_request(node, request) else {
                panic!("expected a token")
            };
            assert!(answer.token.vector.contains_commit(commit), "{is_empty} {delay} {node}");
        }
    }
}

#[test]
fn a_node_with_an_empty_disk_reports_itself_while_its_mirror_is_silent() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    write_as_session(&mut cluster, &mut history);
    cluster.pause_node(MIRROR, 10 * SECOND);
    cluster.replace_disk(FIRST, MemoryFileSystem::default());
    cluster.start_node(FIRST);
    assert_eq!(fetch_token(&mut cluster, FIRST).0.unanswered_nodes, [FIRST, MIRROR]);
}

#[test]
fn replicas_fetch_the_writes_of_both_sides_through_a_node_that_reaches_both() {
    let sides = [[0, 3].map(NodeId).to_vec(), [2, 4, 5].map(NodeId).to_vec()];
    for (shape, read_delay) in [(BASKET, 0), (BASKET, 6), (LOAD, 0)] {
        let (mut cluster, mut history) = start_with_failure_detector(6, 1);
        cluster.partition_nodes(&sides[0]);
        cluster.faults.broken_links.retain(|link| link.0 != READER && link.1 != READER);
        let mut token = Cut::default();
        for side in &sides {
            let index = history.start_write(&mut cluster, side[0], &Cut::default(), shape);
            token.join(&history.wait_for_outcome(&mut cluster, index).unwrap().token);
        }
        cluster.run_for(read_delay * SECOND);
        for partition in cluster.layout.partitions.clone() {
            for &node in &partition.replicas {
                let (partition, vector) = (partition.id, token.vector.clone());
                let request = Request::CatchUpToCut {
                    partition,
                    vector,
                    timeout: 3 * SECOND,
                    decision_timeout: 8 * SECOND,
                };
                cluster.execute_request(node, request).unwrap();
            }
        }
    }
}

#[test]
fn all_nodes_that_reach_only_its_mirror_find_the_first_write_of_a_client() {
    let readers = [1, 2, 4, 5].map(NodeId);
    for (reader, is_detected) in readers.into_iter().flat_map(|node| [(node, false), (node, true)])
    {
        let (mut cluster, mut history) = start_with_failure_detector(6, 1);
        fetch_token(&mut cluster, reader);
        cluster
            .faults
            .broken_links
            .extend(readers.iter().flat_map(|&node| [(FIRST, node), (node, FIRST)]));
        if is_detected {
            cluster.execute_request(FIRST, Request::AnnounceWriter(get_client(MIRROR))).unwrap();
        }
        let commit = write_as_session(&mut cluster, &mut history);
        let (answer, _) = fetch_token(&mut cluster, reader);
        assert!(answer.token.vector.contains_commit(commit), "{reader} {is_detected}");
    }
}

#[test]
fn a_writer_that_is_cut_off_with_any_other_node_is_silent_until_the_heal() {
    for (other, idle_time, is_restarted) in
        [(MIRROR, 0, false), (NodeId(5), 0, false), (MIRROR, 100, false), (MIRROR, 0, true)]
    {
        let (mut cluster, mut history) = start_with_failure_detector(6, 1);
        write_as_session(&mut cluster, &mut history);
        cluster.run_for(idle_time * SECOND);
        fetch_token(&mut cluster, READER);
        cluster.partition_nodes(&[FIRST, other]);
        let commit = write_as_session(&mut cluster, &mut history);
        let reader = if is_restarted { NodeId(4) } else { READER };
        if is_restarted {
            cluster.crash_node(reader);
            cluster.start_node(reader);
        }
        for _ in 0..8 {
            assert_eq!(
                fetch_token(&mut cluster, reader).0.silent_writers,
                [FIRST],
                "{other} {idle_time} {is_restarted}"
            );
            cluster.run_for(5 * SECOND);
        }
        cluster.remove_faults();
        cluster.run_for(5 * SECOND);
        let (answer, _) = fetch_token(&mut cluster, reader);
        assert!(answer.silent_writers.is_empty() && answer.token.vector.contains_commit(commit));
    }
}

#[test]
fn a_mirror_answers_for_a_crashed_node_during_an_earlier_outage_of_a_third() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    cluster.crash_node(NodeId(5));
    cluster.run_for(20 * SECOND);
    let commit = write_as_session(&mut cluster, &mut history);
    cluster.crash_node(FIRST);
    let (answer, _) = fetch_token(&mut cluster, READER);
    assert!(answer.silent_writers.is_empty() && answer.token.vector.contains_commit(commit));
}

#[test]
fn a_node_that_reloads_its_directory_gets_only_the_new_clients() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    let announce_client = |index: u64| Request::AnnounceWriter(ClientId(1000 + index));
    (0..1000).for_each(|index| _ = cluster.send_request(FIRST, announce_client(index)));
    cluster.run_for(SECOND);
    fetch_token(&mut cluster, READER);
    cluster.partition_nodes(&[READER]);
    cluster.run_for(8 * SECOND);
    let commit = write_as_session(&mut cluster, &mut history);

    cluster.remove_faults();
    cluster.run_for(3 * SECOND);
    assert!(fetch_token(&mut cluster, READER).0.token.vector.contains_commit(commit));
    cluster.traffic = Default::default();
    cluster.pause_node(READER, SECOND);
    cluster.run_for(SECOND);
    assert!(fetch_token(&mut cluster, READER).0.token.vector.contains_commit(commit));
    // One listing of all clients has 3,000 bytes.
    assert!(cluster.traffic.client_byte_count < 3000, "{:?}", cluster.traffic);
}

/// Node 3 is in the row of node 0, and node 4 in that of node 1.
#[test]
fn failed_routers_cost_no_announcement_and_no_lease() {
    let (mut cluster, mut history) = start_with_failure_detector(48, 1);
    fetch_token(&mut cluster, READER);
    for (node, router) in [(FIRST, NodeId(3)), (READER, NodeId(4))] {
        let others = cluster.list_nodes().into_iter().filter(|other| other.0 % 3 != node.0);
        let others = others.filter(|other| ![FIRST, READER].contains(other));
        cluster.faults.broken_links.extend(others.map(|other| (router, other)));
    }
    for _ in 0..500 {
        cluster.run_for(10 * MILLISECOND);
        assert!(!needs_lookup(&mut cluster, READER), "a lease has ended at {:?}", cluster.now);
    }
    let start_time = cluster.now;
    let commit = write_as_session(&mut cluster, &mut history);
    assert!(cluster.now - start_time < 500 * MILLISECOND, "{:?}", cluster.now - start_time);
    for node in cluster.list_nodes().into_iter().filter(|node| ![0, 3, 4].contains(&node.0)) {
        assert!(may_have_remote_writes(&mut cluster, node, Access::Commit), "node {node}");
    }
    let (answer, _) = fetch_token(&mut cluster, READER);
    assert!(answer.token.vector.contains_commit(commit));
    assert_eq!(answer.unanswered_nodes, []);
}
