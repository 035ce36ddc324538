//! A node fails after its frontier has spread, and before its commits have.

use rumordb_replication::protocol::{Lane, Request, Response};
use rumordb_replication::worker::Role;
use rumordb_replication::{CommitRequest, PreparedCommit, WriteOrder};
use rumordb_simulator::cluster::Cluster;
use rumordb_types::{ClientId, CommitId, Cut, NodeId, VersionVector};

use crate::support::*;

const FAILING_NODE: NodeId = NodeId(2);

/// Heals the partition, and crashes `nodes` as soon as [`FIRST`] knows that `commit` is published.
fn fail_nodes_after_heal(cluster: &mut Cluster, nodes: &[NodeId], commit: CommitId) {
    for lane in [Lane::Live, Lane::Bulk] {
        cluster
            .worker_delays
            .extend([Role::Read, Role::Supply].map(|role| ((lane, role), 10 * SECOND)));
    }
    cluster.faults.broken_links.clear();
    cluster.run_until("the frontier has spread", 10 * SECOND, |cluster| {
        cluster.get_view(FIRST).unwrap().build_newest_cut().vector.contains_commit(commit)
    });
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.worker_delays.clear();
    cluster.run_for(20 * SECOND);
}

#[test]
fn unreachable_published_commits_hide_only_their_dependents() {
    for node_count in [3, 6, 30] {
        let (mut cluster, mut history) = start_cluster(node_count, 3);
        let healthy_nodes = list_other_nodes(&cluster, &[FAILING_NODE]);
        cluster.partition_nodes(&[FAILING_NODE]);
        cluster.run_for(10 * SECOND);
        let backlog = history.execute_write(&mut cluster, FAILING_NODE, &Cut::default()).unwrap();
        cluster.run_for(5 * SECOND);
        fail_nodes_after_heal(&mut cluster, &[FAILING_NODE], backlog.id);

        let dependent = history.execute_write(&mut cluster, FIRST, &backlog.token).unwrap();
        let indirect = history.execute_write(&mut cluster, NodeId(1), &dependent.token).unwrap();
        for _ in 0..3 {
            let mut commits = VersionVector::default();
            for &node in &healthy_nodes {
                let token = choose_cut(&mut cluster, node).cut;
                commits
                    .join(&history.execute_write(&mut cluster, node, &token).unwrap().token.vector);
            }
            wait_until_visible(&mut cluster, &healthy_nodes, &commits, 5 * SECOND);
        }
        for &node in &healthy_nodes {
            let plan = choose_cut(&mut cluster, node);
            let hidden_commits = [backlog.id, dependent.id, indirect.id];
            assert!(hidden_commits.iter().all(|&commit| !plan.cut.vector.contains_commit(commit)));
            assert!(!plan.notices.is_empty());
        }
        cluster.run_for(20 * SECOND);
        assert!(healthy_nodes.iter().all(|&node| history.check_notices(&cluster, node)));
        history.check_convergence(&mut cluster);
    }
}

#[test]
fn dependent_commit_does_not_reveal_a_deferred_one_before_the_writes_that_it_follows() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let (client, side) = (ClientId(7), cluster.list_region_nodes("r2"));
    let _lease = cluster.execute_request(FAILING_NODE, Request::AnnounceWriter(client));
    cluster.partition_nodes(&side);
    cluster.run_for(10 * SECOND);
    let writes = [(FAILING_NODE, WriteOrder::Known), (FIRST, WriteOrder::Deferred)];
    let [earlier, deferred] = writes.map(|(node, order)| {
        let (client, token) = (Some(client), Cut::default());
        let request = CommitRequest { client, token, mutations: Vec::new(), ..Default::default() };
        let mut commit = PreparedCommit::new(request).unwrap();
        commit.order = order;
        match cluster.execute_request(node, Request::Commit(commit)) {
            Ok(Response::Committed(receipt)) => receipt,
            _ => panic!("expected a receipt"),
        }
    });
    cluster.run_for(5 * SECOND);
    fail_nodes_after_heal(&mut cluster, &side, deferred.id);

    let dependent = history.execute_write(&mut cluster, NodeId(1), &deferred.token).unwrap();
    let independent = history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap();
    wait_until_visible(&mut cluster, &[FIRST, NodeId(1)], &independent.token.vector, 5 * SECOND);
    cluster.run_for(5 * SECOND);
    for node in [FIRST, NodeId(1)] {
        let cut = choose_cut(&mut cluster, node).cut.vector;
        assert!([earlier.id, deferred.id, dependent.id].iter().all(|&id| !cut.contains_commit(id)));
    }
}
