//! One session's unavailable or large dependency neither delays nor fails other sessions.

use std::collections::BTreeSet;

use rumordb_replication::WriteOrder;
use rumordb_replication::protocol::{Lane, Request, RequestId};
use rumordb_replication::worker::Role;
use rumordb_simulator::cluster::{Cluster, FailureDetector};
use rumordb_simulator::history::{BASKET, History, LOAD};
use rumordb_simulator::node::Options;
use rumordb_simulator::tables::build_definition;
use rumordb_types::{Cut, NodeId, PartitionId, SqlState};

use crate::support::*;

const SHARED_NODE: NodeId = NodeId(1);

#[test]
fn a_session_inherits_nothing_from_sessions_that_come_from_another_region() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    // The first session alternates between nodes 2 and 1, and the others between nodes 0 and 1.
    let other_nodes = [2, 0, 0, 0, 0].map(NodeId);
    let mut tokens = vec![Cut::default(); other_nodes.len()];
    for round in 0..60 {
        if round == 30 {
            cluster.partition_nodes(&cluster.list_region_nodes("r0"));
        }
        let nodes = if round % 2 == 0 { other_nodes } else { [SHARED_NODE; 5] };
        let indices: Vec<_> = nodes
            .iter()
            .zip(&tokens)
            .map(|(&node, token)| history.start_write(&mut cluster, node, token, BASKET))
            .collect();
        for (token, index) in tokens.iter_mut().zip(indices) {
            *token = history.wait_for_outcome(&mut cluster, index).unwrap().token;
        }
        cluster.run_for(20 * MILLISECOND);
    }
    wait_until_visible(&mut cluster, &[SHARED_NODE], &tokens[0].vector, 10 * SECOND);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_commit_inherits_nothing_from_a_later_commit_of_its_group_commit() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.partition_nodes(&[FIRST]);
    let foreign = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    let shared_token =
        history.execute_write(&mut cluster, NodeId(2), &Cut::default()).unwrap().token;
    let mut larger_token = foreign.token;
    larger_token.join(&shared_token);
    // The first write occupies the log, so that the others start together.
    let indices = [&Cut::default(), &shared_token, &larger_token]
        .map(|token| history.start_write(&mut cluster, SHARED_NODE, token, BASKET));
    let [_, earlier, later] =
        indices.map(|index| history.wait_for_outcome(&mut cluster, index).unwrap());
    assert_eq!(earlier.id.origin, later.id.origin);
    wait_until_visible(&mut cluster, &[SHARED_NODE], &earlier.token.vector, 10 * SECOND);
}

#[test]
fn origins_are_capped_and_reused_and_a_local_session_never_overflows() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let mut origins = BTreeSet::new();
    for _ in 0..2 {
        cluster.partition_nodes(&[FIRST]);
        let receipts =
            [(); 70].map(|()| history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap());
        // Each token lacks a commit of all those before it.
        for receipt in receipts.iter().rev() {
            origins.insert(
                history.execute_write(&mut cluster, SHARED_NODE, &receipt.token).unwrap().id.origin,
            );
        }
        let local = history.execute_write(&mut cluster, SHARED_NODE, &Cut::default()).unwrap();
        origins.insert(local.id.origin);
        assert_eq!(origins.len(), 64);
        wait_until_visible(&mut cluster, &[SHARED_NODE], &local.token.vector, 10 * SECOND);
        history.check_convergence(&mut cluster);
    }
}

#[test]
fn ddl_never_enters_the_overflow_origin_behind_a_deferred_commit() {
    const DEFERRED_INDEX: usize = 70 + 69;
    let choose_order =
        |index| if index == DEFERRED_INDEX { WriteOrder::Deferred } else { WriteOrder::Known };
    let (mut cluster, mut history) = (start_cluster(3, 3).0, History::with_orders(choose_order));
    cluster.partition_nodes(&[FIRST]);
    let receipts =
        [(); 70].map(|()| history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap());
    for receipt in receipts.iter().rev() {
        history.execute_write(&mut cluster, SHARED_NODE, &receipt.token).unwrap();
    }
    let deferred = history.writes[DEFERRED_INDEX].get_receipt().unwrap().id;
    let recent = history.execute_write(&mut cluster, NodeId(2), &Cut::default()).unwrap();
    let creation =
        get_catalog(&cluster, SHARED_NODE).build_create_mutation(build_definition("returns", "id"));
    let token = commit_mutation(&mut cluster, SHARED_NODE, (creation.unwrap().0, recent.token));
    assert!(!token.vector.contains_commit(deferred));
    wait_until_visible(&mut cluster, &[SHARED_NODE], &token.vector, 10 * SECOND);
}

#[test]
fn a_session_that_has_read_one_deferred_commit_does_not_inherit_the_next() {
    let choose_order = |index| if index < 2 { WriteOrder::Deferred } else { WriteOrder::Known };
    let (mut cluster, mut history) = (start_cluster(3, 3).0, History::with_orders(choose_order));
    let first = history.execute_write(&mut cluster, SHARED_NODE, &Cut::default()).unwrap();
    let second = history.execute_write(&mut cluster, SHARED_NODE, &first.token).unwrap();
    let other = history.execute_write(&mut cluster, SHARED_NODE, &first.token).unwrap();
    assert!(!other.token.vector.contains_commit(second.id));
    history.check_convergence(&mut cluster);
}

#[test]
fn a_slow_large_commit_delays_only_its_own_session_and_fails_no_read() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.worker_delays.insert((Lane::Bulk, Role::Read), 20 * SECOND);
    let index = history.start_write(&mut cluster, SHARED_NODE, &Cut::default(), LOAD);
    let large = history.wait_for_outcome(&mut cluster, index).unwrap();
    let dependent = history.execute_write(&mut cluster, SHARED_NODE, &large.token).unwrap();
    let remote = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    let small = history.execute_write(&mut cluster, SHARED_NODE, &remote.token).unwrap();
    wait_until_visible(&mut cluster, &[FIRST], &small.token.vector, SECOND);

    let (partition, vector) = (PartitionId(0), dependent.token.vector);
    cluster
        .execute_request(
            FIRST,
            Request::CatchUpToCut {
                partition,
                vector,
                timeout: 3 * SECOND,
                decision_timeout: 8 * SECOND,
            },
        )
        .unwrap();
}

#[test]
fn a_read_that_is_catching_up_fails_soon_after_its_source_becomes_unreachable() {
    let (mut cluster, id) = start_read_of_a_slow_load(start_with_near_mirrors(6));
    cluster.partition_nodes(&cluster.list_region_nodes("r1"));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.responses[&id].0.as_ref().unwrap_err().state, SqlState::DATA_UNAVAILABLE);
}

/// The remote mirror stays reachable, and may take over the commit in time.
#[test]
fn a_read_that_is_catching_up_ends_soon_if_only_the_remote_mirror_stays_reachable() {
    for seed in 1..=20 {
        let (mut cluster, id) =
            start_read_of_a_slow_load((Cluster::start(6, 3, seed), History::default()));
        // A read waits for 120 s while a reachable node has its large commit, so the mirror must not be slow.
        cluster.worker_delays.clear();
        cluster.partition_nodes(&cluster.list_region_nodes("r1"));
        cluster.run_for(10 * SECOND);
        let response = cluster.responses.get(&id);
        let state = response.map(|(result, _)| result.as_ref().err().map(|error| error.state));
        assert!(
            matches!(state, Some(None | Some(SqlState::DATA_UNAVAILABLE))),
            "seed {seed}: {state:?}"
        );
    }
}

/// Returns the cluster and a read that has waited for 12 s for a load at a node of the region r1.
fn start_read_of_a_slow_load(
    (mut cluster, mut history): (Cluster, History),
) -> (Cluster, RequestId) {
    cluster.worker_delays.insert((Lane::Bulk, Role::Read), 60 * SECOND);
    let index = history.start_write(&mut cluster, SHARED_NODE, &Cut::default(), LOAD);
    let vector = history.wait_for_outcome(&mut cluster, index).unwrap().token.vector;
    let request = Request::CatchUpToCut {
        partition: PartitionId(0),
        vector,
        timeout: 3 * SECOND,
        decision_timeout: 8 * SECOND,
    };
    let id = cluster.send_request(FIRST, request);
    cluster.run_for(12 * SECOND);
    assert!(!cluster.responses.contains_key(&id));
    (cluster, id)
}

/// The link of the source fails for 5 s, at or after the deadline of the read.
#[test]
fn a_read_behind_a_flapping_link_fails_by_its_deadline_or_not_at_all() {
    for (outage_time, is_answered) in [(5 * SECOND, false), (9 * SECOND, true)] {
        let options =
            Options { failure_detector: FailureDetector::Production, ..Options::default() };
        let (mut cluster, mut history) =
            (Cluster::start_with_options(6, 3, 1, options), History::default());
        cluster.worker_delays.insert((Lane::Live, Role::Apply), 16 * SECOND);
        let token =
            history.execute_write(&mut cluster, SHARED_NODE, &Cut::default()).unwrap().token;
        let (partition, timeout) = (PartitionId(0), 8 * SECOND);
        let request = Request::CatchUpToCut {
            partition,
            vector: token.vector,
            timeout,
            decision_timeout: timeout,
        };
        let (id, start_time) = (cluster.send_request(FIRST, request), cluster.now);
        cluster.run_for(outage_time);
        cluster.partition_nodes(&cluster.list_region_nodes("r0"));
        cluster.run_for(5 * SECOND);
        cluster.faults.broken_links.clear();
        cluster.run_until("a response", 60 * SECOND, |cluster| cluster.responses.contains_key(&id));
        let (response, time) = &cluster.responses[&id];
        assert_eq!(response.is_ok(), is_answered, "{response:?} at {:?}", *time - start_time);
        assert_eq!(*time > start_time + 10 * SECOND, is_answered, "{:?}", *time - start_time);
    }
}

#[test]
fn idle_origins_leave_the_encoded_cut_also_after_they_were_used_again() {
    let (mut cluster, mut history) = start_cluster(9, 3);
    let nodes = cluster.list_nodes();
    for idle_time in [30 * SECOND, 90 * SECOND] {
        history.run_writes(&mut cluster, &nodes, BASKET, (SECOND, SECOND));
        let [active_size, idle_size] = [SECOND, idle_time].map(|duration| {
            history.run_writes(&mut cluster, &[FIRST], BASKET, (SECOND, duration));
            let view = cluster.get_view(SHARED_NODE).unwrap();
            postcard::to_vec(&view.get_bases().compact_cut(view.get_stable_cut())).unwrap().len()
        });
        assert!(idle_size < active_size / 2, "{active_size} and {idle_size} bytes");
    }
}

/// Link by link, with 15 ms between the regions, each chain would take over 15 s.
#[test]
fn a_chain_of_commits_across_a_partition_is_published_soon_after_the_heal() {
    for writer_count in [2, 5] {
        let (mut cluster, mut history) = start_cluster(6, 3);
        cluster.partition_nodes(&cluster.list_region_nodes("r0"));
        let mut token = Cut::default();
        for index in 0..1500 {
            let node = NodeId(index % writer_count);
            token = history.execute_write(&mut cluster, node, &token).unwrap().token;
        }
        cluster.remove_faults();
        let nodes = cluster.list_nodes();
        wait_until_visible(&mut cluster, &nodes, &token.vector, 6 * SECOND);
        history.check_convergence(&mut cluster);
    }
}
