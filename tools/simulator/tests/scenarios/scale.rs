//! Small instances of `rumordb-simulator scaling` and `rumordb-simulator region-cut`.

use rumordb_replication::protocol::Request;
use rumordb_simulator::client_burst::{ClientBurstOptions, simulate_client_burst};
use rumordb_simulator::history::BASKET;
use rumordb_simulator::region_cut::simulate_region_cut;
use rumordb_simulator::scaling::{StoreBehavior, measure_scaling};
use rumordb_types::{Cut, NodeId};

use crate::support::{
    FIRST, MILLISECOND, SECOND, list_other_nodes, start_cluster, start_with_failure_detector,
    wait_until_visible,
};

#[test]
fn a_cut_off_region_keeps_working_and_reconciles_cheaply() {
    for (region_count, unavailable_partition_counts) in [(3, [0, 0]), (6, [6, 0])] {
        let report = simulate_region_cut(12, region_count, 2, 30_000);
        assert_eq!(report.unavailable_partition_counts, unavailable_partition_counts);
        assert!(report.catch_up_time < 30 * SECOND && report.transfer_ratio < 1.5, "{report:?}");
        for [normal, reconciling] in [report.commit_p99, report.query_p99] {
            assert!(reconciling <= 2 * normal, "{report:?}");
        }
    }
}

/// Each node takes as many rows as one of 300 does at the reference rate. Each of its 20 commits a second
/// costs two messages for the remote mirror, beside the budget of the other traffic.
#[test]
fn traffic_stays_within_its_budget() {
    for (has_near_mirrors, max_message_count) in [(true, 360), (false, 360 + 2 * 20)] {
        let behavior = StoreBehavior { is_reading: true, has_near_mirrors, ..Default::default() };
        let report = measure_scaling(12, 2, 12 * 200, behavior);
        assert!(
            report.ingest.message_count < max_message_count && report.ingest.byte_count < 1_000_000,
            "{report:?}"
        );
        assert!(report.idle.message_count < 20 && report.staleness < SECOND, "{report:?}");
    }
}

#[test]
fn gossip_and_cuts_do_not_grow_with_restarts() {
    let [first, later] =
        [2, 10].map(|boot_count| measure_scaling(9, boot_count, 9 * 100, StoreBehavior::default()));
    assert!(later.vector_entry_count >= 10 * 9);
    assert!(later.cut_byte_count < first.cut_byte_count + 10, "{first:?} {later:?}");
    for (first, later) in [(first.ingest, later.ingest), (first.idle, later.idle)] {
        assert!(
            later.frontier_byte_count < first.frontier_byte_count * 5 / 4,
            "{first:?} {later:?}"
        );
    }
}

#[test]
fn more_origins_cost_no_more_pushes() {
    let [staying, roaming] = [false, true].map(|is_roaming| {
        measure_scaling(12, 1, 12 * 400, StoreBehavior { is_roaming, ..Default::default() })
    });
    assert!(roaming.vector_entry_count > 2 * staying.vector_entry_count, "{staying:?} {roaming:?}");
    assert!(
        roaming.ingest.delta_message_count <= staying.ingest.delta_message_count * 11 / 10,
        "{staying:?} {roaming:?}"
    );
}

#[test]
fn routers_merge_the_pushes_of_a_large_region() {
    let report = measure_scaling(48, 1, 48 * 100, StoreBehavior::default());
    // Direct pushes to 16 sets and their replies, in five rounds a second, would be 160 messages,
    // before any forward.
    assert!(report.ingest.delta_message_count < 140 && report.max_staleness < SECOND, "{report:?}");
}

#[test]
fn a_failed_router_delays_commits_by_one_timeout() {
    // The clocks of these nodes differ, and node 3 is in the row of node 0.
    let (mut cluster, mut history) = start_with_failure_detector(48, 1);
    let (writers, router) = ([FIRST, NodeId(6), NodeId(15)], NodeId(3));
    history.run_writes(&mut cluster, &writers, BASKET, (100 * MILLISECOND, SECOND / 2));
    cluster.pause_node(router, 3 * SECOND);
    history.run_writes(&mut cluster, &writers, BASKET, (100 * MILLISECOND, SECOND / 2));
    wait_until_visible(
        &mut cluster,
        &[NodeId(1)],
        &history.build_acknowledged_vector(),
        3 * SECOND / 2,
    );
    cluster.faults.loss_probability = 0.05;
    history.run_writes(&mut cluster, &writers, BASKET, (100 * MILLISECOND, SECOND));
    cluster.remove_faults();
    history.check_convergence(&mut cluster);
}

#[test]
fn routers_merge_the_announcements_and_lease_renewals_of_a_large_cluster() {
    let [routed, direct] = [false, true].map(|is_direct| {
        simulate_client_burst(ClientBurstOptions { node_count: 64, client_count: 1400, is_direct })
    });
    assert!(
        2 * routed.announcement_message_count < direct.announcement_message_count
            && 2 * routed.lease_message_count < direct.lease_message_count
            && routed.max_announcement_time < 400 * MILLISECOND,
        "{routed:?} {direct:?}"
    );
}

#[test]
fn repeated_visibility_requests_omit_the_frontier() {
    let [without_wait, with_wait] = [false, true].map(|is_waiting| {
        let (mut cluster, mut history) = start_cluster(48, 3);
        let nodes = cluster.list_nodes();
        history.run_writes(&mut cluster, &nodes, BASKET, (100 * MILLISECOND, SECOND));
        let vector =
            history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token.vector;
        wait_until_visible(&mut cluster, &nodes, &vector, 5 * SECOND);
        for node in list_other_nodes(&cluster, &[FIRST]) {
            cluster.pause_node(node, 5 * SECOND);
        }
        if is_waiting {
            cluster.send_request(FIRST, Request::WaitUntilVisible { vector, timeout: 10 * SECOND });
        }
        cluster.run_for(100 * MILLISECOND);
        cluster.traffic = Default::default();
        cluster.run_for(SECOND);
        cluster.traffic
    });
    let request_count = with_wait.message_count - without_wait.message_count;
    assert!(request_count >= 47, "{request_count} requests");
    let request_size = (with_wait.byte_count - without_wait.byte_count) / request_count;
    assert!(request_size < 100, "{request_size} bytes");
}
