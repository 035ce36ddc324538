//! The cuts and notices of queries at the start and the end of an outage.

use rumordb_replication::CommitReceipt;
use rumordb_replication::protocol::{Request, Response};
use rumordb_simulator::cluster::{Cluster, FailureDetector};
use rumordb_simulator::history::{BASKET, History, Shape, get_client};
use rumordb_simulator::node::Options;
use rumordb_types::{Cut, NodeId};

use crate::support::*;

#[test]
fn the_receiving_side_of_a_one_way_partition_chooses_only_cuts_that_it_holds() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let side = cluster.list_region_nodes("r0");
    let other_side = list_other_nodes(&cluster, &side);
    history.run_writes(&mut cluster, &other_side, BASKET, (100 * MILLISECOND, SECOND));
    for &node in &side {
        cluster.faults.broken_links.extend(other_side.iter().map(|&other| (node, other)));
    }
    // As with a full TCP window, one node of the side receives nothing either.
    cluster.faults.broken_links.extend(other_side.iter().map(|&other| (other, side[1])));
    for _ in 0..30 {
        history.run_writes(&mut cluster, &other_side, BASKET, (50 * MILLISECOND, 50 * MILLISECOND));
        let plan = choose_cut(&mut cluster, FIRST);
        let storage = &cluster.get_process(side[1]).unwrap().storage;
        for partition in cluster.layout.list_node_partitions(side[1]) {
            assert!(storage.get_vector(partition.id).covers(&plan.cut.vector), "{plan:?}");
        }
    }
    history.check_convergence(&mut cluster);
}

#[test]
fn a_replica_set_that_returns_has_a_notice_until_it_shows_the_writes_of_its_outage() {
    for is_paused in [true, false] {
        let (mut cluster, mut history) = start_cluster(6, 3);
        history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, SECOND));
        history.check_convergence(&mut cluster);
        let nodes = [3, 4, 5].map(NodeId);
        let end_time = cluster.now + 16 * SECOND;
        for node in nodes {
            if is_paused { cluster.pause_node(node, 16 * SECOND) } else { cluster.crash_node(node) }
        }
        history.run_writes(&mut cluster, &[FIRST], BASKET, (20 * MILLISECOND, 5 * SECOND));
        cluster.run_for(end_time - cluster.now - MILLISECOND);
        cluster.remove_faults();
        let acknowledged = history.build_acknowledged_vector();
        for _ in 0..3000 {
            if cluster.get_view(nodes[0]).unwrap().is_ready() {
                let plan = choose_cut(&mut cluster, nodes[0]);
                let has_notice = plan.notices.iter().any(|notice| notice.contains("region r0"));
                assert!(plan.cut.vector.covers(&acknowledged) || has_notice, "{plan:?}");
            }
            cluster.run_for(MILLISECOND);
        }
        history.check_convergence(&mut cluster);
        cluster.run_for(SECOND);
        assert_eq!(choose_cut(&mut cluster, nodes[0]).notices, [""; 0]);
    }
}

#[test]
fn after_a_heal_only_a_client_with_writes_on_the_other_side_waits_for_them() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.partition_nodes(&cluster.list_region_nodes("r0"));
    let (other, timing) = (NodeId(1), (200 * MILLISECOND, 8 * SECOND));
    history.run_writes(&mut cluster, &[FIRST, other], Shape(4, 2000), timing);
    cluster.run_for(SECOND);
    cluster.remove_faults();
    cluster.faults.reconciliation_delay = 3 * SECOND;
    let acknowledged = history.build_acknowledged_vector();
    let (mut is_complete, detection_time) = (false, cluster.now + 4 * SECOND);
    for _ in 0..60 {
        cluster.run_for(SECOND / 2);
        let response = cluster.execute_request(FIRST, Request::FetchClientToken(get_client(other)));
        let Ok(Response::ClientToken(answer)) = response else { panic!("expected a token") };
        let plan = cluster.get_view(FIRST).unwrap().choose_cut(&answer.token, 0);
        let has_own_writes = plan.cut.vector.covers(&acknowledged);
        let is_down = cluster.get_process(FIRST).unwrap().down_nodes.contains(&other);
        assert!(has_own_writes || (is_down && answer.unanswered_nodes.contains(&other)));
        assert!(has_own_writes || cluster.now < detection_time, "node {other} stays down");
        is_complete = has_own_writes && history.check_rows(&cluster, &plan);

        let reader = get_client(NodeId(4));
        let response = cluster.execute_request(FIRST, Request::FetchClientToken(reader));
        let Ok(Response::ClientToken(answer)) = response else { panic!("expected a token") };
        let plan = cluster.get_view(FIRST).unwrap().choose_cut(&answer.token, 0);
        assert!(history.check_rows(&cluster, &plan), "{plan:?} would wait for reconciliation");
    }
    assert!(is_complete);
}

#[test]
fn a_notice_returns_if_the_cut_falls_back_behind_a_write_that_had_waited_for_a_heal() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let [near_side, far_side] = ["r0", "r1"].map(|region| cluster.list_region_nodes(region));
    let (writer, reader) = (NodeId(3), NodeId(5));
    cluster.nodes.iter_mut().for_each(|node| node.clock_offset = 3600 * SECOND);
    cluster.partition_nodes(&far_side);
    let token = history.execute_write(&mut cluster, far_side[0], &Cut::default()).unwrap().token;
    let receipt = history.execute_write(&mut cluster, writer, &token).unwrap();
    history.run_writes(&mut cluster, &[FIRST], BASKET, (SECOND, 16 * SECOND));
    let first_notice = choose_cut(&mut cluster, reader).notices.remove(0);
    // Only the replicas of region r2 get the writes of both sides, and one of them then fails.
    cluster
        .faults
        .broken_links
        .retain(|(from, to)| near_side.contains(from) || near_side.contains(to));
    cluster.faults.reconciliation_delay = 8 * SECOND;
    for node in cluster.list_region_nodes("r2") {
        for partition in cluster.layout.clone().list_node_partitions(node) {
            let (partition, vector) = (partition.id, token.vector.clone());
            let request = Request::WaitForCut { partition, vector, timeout: 4 * SECOND };
            cluster.send_request(node, request);
        }
    }
    wait_until_visible(&mut cluster, &[reader], &receipt.token.vector, 8 * SECOND);
    cluster.run_for(200 * MILLISECOND);
    cluster.crash_node(NodeId(2));
    let mut has_needed_notice = false;
    for _ in 0..300 {
        cluster.run_for(10 * MILLISECOND);
        if history.check_notices(&cluster, reader) {
            let notice = choose_cut(&mut cluster, reader).notices.remove(0);
            assert!(notice <= first_notice, "{notice} has a later time than {first_notice}");
            has_needed_notice = true;
        }
    }
    assert!(has_needed_notice);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_node_that_stopped_before_the_first_commit_has_a_notice_after_its_restart() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.run_for(SECOND);
    cluster.crash_node(FIRST);
    history.run_writes(&mut cluster, &[NodeId(1)], BASKET, (SECOND, 12 * SECOND));
    cluster.faults.broken_links.extend([1, 2].map(|node| (NodeId(node), FIRST)));
    cluster.start_node(FIRST);
    cluster.run_until("the node is ready", 5 * SECOND, |cluster| cluster.is_ready());
    assert!(history.check_notices(&cluster, FIRST));
}

#[test]
fn a_pause_does_not_remove_the_notice_for_a_nodes_own_unpublished_write() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.partition_nodes(&[FIRST]);
    let token = history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap().token;
    history.execute_write(&mut cluster, FIRST, &token).unwrap();
    cluster.run_for(8 * SECOND);
    cluster.pause_node(FIRST, 6 * SECOND);
    cluster.run_for(5 * SECOND);
    assert!(history.check_notices(&cluster, FIRST));
}

#[test]
fn a_side_that_a_bridge_connects_chooses_only_cuts_that_it_can_reach() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    let (side, bridge) = (cluster.list_region_nodes("r0"), NodeId(1));
    cluster.partition_nodes(&side);
    cluster.faults.broken_links.retain(|&(from, to)| from != bridge && to != bridge);
    for _ in 0..100 {
        history.run_writes(&mut cluster, &[bridge], BASKET, (100 * MILLISECOND, 100 * MILLISECOND));
        for &node in &side {
            let mut plan = choose_cut(&mut cluster, node);
            for replicas in &mut plan.replicas {
                replicas.retain(|replica| side.contains(replica) || *replica == bridge);
            }
            assert!(history.check_rows(&cluster, &plan), "{plan:?}");
        }
    }
    history.check_convergence(&mut cluster);
}

#[test]
fn idle_nodes_behind_one_bridge_show_a_write_or_a_notice() {
    for seed in 0..8 {
        let (mut cluster, mut history) = start_with_failure_detector(12, seed);
        // No node of the side is a finger of the bridge, which relays all heartbeats.
        let (side, bridge) = ([4, 5].map(NodeId), NodeId(10));
        cluster.partition_nodes(&side);
        cluster.faults.broken_links.retain(|&(from, to)| from != bridge && to != bridge);
        let token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
        history.run_writes(&mut cluster, &[FIRST], BASKET, (20 * MILLISECOND, 9 * SECOND));
        for node in side {
            let plan = choose_cut(&mut cluster, node);
            let has_notice = plan.notices.iter().any(|notice| notice.contains("region r0"));
            assert!(plan.cut.vector.covers(&token.vector) || has_notice, "seed {seed}: {plan:?}");
        }
        history.check_convergence(&mut cluster);
    }
}

#[test]
fn a_cut_that_falls_back_at_a_restart_has_a_notice() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let (writer, reader, lagging) = (FIRST, NodeId(2), NodeId(3));
    cluster.get_node(lagging).disk.set_full(true);
    let token = history.execute_write(&mut cluster, writer, &Cut::default()).unwrap().token;
    cluster.run_for(12 * SECOND);
    assert!(choose_cut(&mut cluster, reader).cut.vector.covers(&token.vector));
    // The peers of the lagging replica do not answer the pings of the new process.
    cluster.faults.broken_links.extend([4, 5].map(|node| (NodeId(node), reader)));
    cluster.crash_node(reader);
    cluster.get_node(reader).disk_delay = 300 * MILLISECOND;
    cluster.start_node(reader);
    let mut has_needed_notice = false;
    for _ in 0..400 {
        cluster.run_for(10 * MILLISECOND);
        has_needed_notice |= history.check_notices(&cluster, reader);
    }
    assert!(has_needed_notice);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_node_with_a_new_disk_has_a_notice_before_it_detects_an_earlier_outage() {
    // A node that shares a partition with the writer waits for its greeting. Its recovery then
    // begins and ends in one step.
    for (region_count, reader) in [(3, NodeId(5)), (1, NodeId(0))] {
        let options =
            Options { failure_detector: FailureDetector::Production, ..Options::default() };
        let mut cluster = Cluster::start_with_options(6, region_count, 1, options);
        let (mut history, writer) = (History::default(), NodeId(1));
        cluster.partition_nodes(&[writer]);
        history.run_writes(&mut cluster, &[NodeId(4), writer], BASKET, (SECOND, 16 * SECOND));
        cluster.replace_disk(reader, Default::default());
        cluster.start_node(reader);
        cluster.run_until("the node is ready", 3 * SECOND, |cluster| cluster.is_ready());
        assert!(history.check_notices(&cluster, reader));
    }
}

#[test]
fn a_returning_mirror_stays_in_the_notice_until_the_commits_of_a_lost_disk_are_visible() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    let (writer, mirror, reader) = (NodeId(1), NodeId(4), NodeId(5));
    cluster.partition_nodes(&[writer, mirror]);
    let token = history.execute_write(&mut cluster, writer, &Cut::default()).unwrap().token;
    cluster.crash_node(mirror);
    cluster.replace_disk(writer, Default::default());
    cluster.faults.broken_links.clear();
    cluster.start_node(writer);
    cluster.run_for(16 * SECOND);
    cluster.remove_faults();
    let mut has_needed_notice = false;
    for _ in 0..500 {
        cluster.run_for(10 * MILLISECOND);
        has_needed_notice |= history.check_notices(&cluster, reader);
    }
    assert!(has_needed_notice);
    history.check_convergence(&mut cluster);
    assert!(choose_cut(&mut cluster, reader).cut.vector.covers(&token.vector));
}

#[test]
fn a_cut_relies_on_other_regions_only_with_two_copies_and_a_backlog_in_its_own() {
    for slow_nodes in [&[NodeId(5)][..], &[NodeId(4), NodeId(5)]] {
        let (mut cluster, mut history) = start_cluster(6, 3);
        let reader = NodeId(2);
        slow_nodes.iter().for_each(|&node| cluster.get_node(node).disk_delay = 20 * SECOND);
        let id = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().id;
        let is_visible = |cluster: &Cluster, node| {
            cluster.get_view(node).unwrap().get_readable_cut().vector.contains_commit(id)
        };
        cluster.run_until("r0 has the commit", 5 * SECOND, |cluster| is_visible(cluster, FIRST));
        cluster.run_for(SECOND / 2);
        assert!(!is_visible(&cluster, reader));
        cluster.run_for(3 * SECOND);
        assert_eq!(is_visible(&cluster, reader), slow_nodes.len() == 1);
    }
}

/// Asserts that a write with `token` at `node` does not inherit `foreign` from concurrent writes.
fn assert_separate_origins(
    cluster: &mut Cluster,
    history: &mut History,
    node: NodeId,
    token: &Cut,
    foreign: &CommitReceipt,
) {
    let tokens = [&foreign.token, &foreign.token, &foreign.token, token];
    let indices = tokens.map(|token| history.start_write(cluster, node, token, BASKET));
    let receipt = history.wait_for_outcome(cluster, indices[3]).unwrap();
    assert!(!receipt.token.vector.contains_commit(foreign.id));
}

#[test]
fn a_session_whose_cut_has_fallen_back_does_not_inherit_a_roaming_token() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let (reader, isolated, lagging) = (NodeId(2), NodeId(4), NodeId(5));
    cluster.get_node(lagging).disk_delay = 20 * SECOND;
    let receipt = history.execute_write(&mut cluster, isolated, &Cut::default()).unwrap();
    wait_until_visible(&mut cluster, &[reader], &receipt.token.vector, 5 * SECOND);
    let read_cut = choose_cut(&mut cluster, reader).cut;
    cluster.partition_nodes(&[isolated]);
    let foreign = history.execute_write(&mut cluster, isolated, &Cut::default()).unwrap();
    cluster.run_for(5 * SECOND);
    assert!(!choose_cut(&mut cluster, reader).cut.vector.covers(&read_cut.vector));
    assert_separate_origins(&mut cluster, &mut history, reader, &read_cut, &foreign);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_session_at_a_restarted_bridge_does_not_inherit_a_roaming_token() {
    let (mut cluster, mut history) = start_with_failure_detector(6, 1);
    let (side, bridge) = (cluster.list_region_nodes("r1"), NodeId(2));
    cluster.partition_nodes(&side);
    cluster.faults.broken_links.retain(|&(from, to)| from != bridge && to != bridge);
    history.run_writes(&mut cluster, &[FIRST, side[0]], BASKET, (SECOND / 2, 8 * SECOND));
    // An unreadable dependency keeps the commit out of the bridge's partial frontier.
    let dependency = history.execute_write(&mut cluster, side[0], &Cut::default()).unwrap();
    let own = history.execute_write(&mut cluster, bridge, &dependency.token).unwrap();
    cluster.crash_node(bridge);
    cluster.start_node(bridge);
    // The log releases the commit within 30 s.
    cluster.run_for(40 * SECOND);
    assert!(!choose_cut(&mut cluster, bridge).cut.vector.contains_commit(own.id));
    let foreign = history.execute_write(&mut cluster, side[0], &Cut::default()).unwrap();
    assert_separate_origins(&mut cluster, &mut history, bridge, &own.token, &foreign);
    history.check_convergence(&mut cluster);
}

#[test]
fn queries_avoid_a_region_until_nearly_all_of_it_has_caught_up() {
    let (mut cluster, mut history) = start_cluster(12, 3);
    let region = cluster.list_region_nodes("r2");
    for (lagging_count, avoided_count) in [(2, 4), (1, 1), (0, 0)] {
        for (index, &node) in region.iter().enumerate() {
            cluster.get_node(node).disk.set_full(index < lagging_count);
        }
        history.run_writes(&mut cluster, &[FIRST], BASKET, (SECOND, 15 * SECOND));
        let avoided_nodes = choose_cut(&mut cluster, FIRST).avoided_nodes;
        assert_eq!(Vec::from_iter(avoided_nodes), region[..avoided_count]);
    }
}
