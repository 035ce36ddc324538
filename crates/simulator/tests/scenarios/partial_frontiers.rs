//! A node fails after its frontier has spread, and before its commits have.

use rumordb_replication::protocol::Lane;
use rumordb_replication::worker::Role;
use rumordb_types::{Cut, NodeId, VersionVector};

use crate::support::*;

const FAILING_NODE: NodeId = NodeId(2);

#[test]
fn unreachable_published_commits_hide_only_their_dependents() {
    for node_count in [3, 6, 30] {
        let (mut cluster, mut history) = start_cluster(node_count, 3);
        let healthy_nodes = list_other_nodes(&cluster, &[FAILING_NODE]);
        cluster.partition_nodes(&[FAILING_NODE]);
        cluster.run_for(10 * SECOND);
        let backlog = history.execute_write(&mut cluster, FAILING_NODE, &Cut::default()).unwrap();
        cluster.run_for(5 * SECOND);
        for lane in [Lane::Live, Lane::Bulk] {
            cluster
                .worker_delays
                .extend([Role::Read, Role::Supply].map(|role| ((lane, role), 10 * SECOND)));
        }
        cluster.faults.broken_links.clear();
        cluster.run_until("the frontier has spread", 10 * SECOND, |cluster| {
            cluster.get_view(FIRST).unwrap().build_newest_cut().vector.contains_commit(backlog.id)
        });
        cluster.crash_node(FAILING_NODE);
        cluster.worker_delays.clear();
        cluster.run_for(20 * SECOND);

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
