//! The second copy of a commit, beside slow and replaced disks.

use rumordb_filesystem::MemoryFileSystem;
use rumordb_simulator::history::{BASKET, LOAD};
use rumordb_types::{Cut, NodeId};

use crate::support::*;

#[test]
fn a_connected_node_waits_for_mirrors_with_slow_disks() {
    for node_count in [3, 24] {
        let (mut cluster, mut history) = start_cluster(node_count, 3);
        for node in list_other_nodes(&cluster, &[FIRST]) {
            cluster.get_node(node).disk_delay = 3 * SECOND;
        }
        for _ in 0..5 {
            let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
            assert!(cluster.mirrored_commits.contains_commit(receipt.id));
        }
        let index = history.start_write(&mut cluster, FIRST, &Cut::default(), BASKET);
        cluster.run_for(SECOND);
        cluster.partition_nodes(&[FIRST]);
        history.wait_for_outcome(&mut cluster, index).unwrap();
        assert!(history.writes[index].latency < 4 * SECOND);
        history.check_convergence(&mut cluster);
    }
}

#[test]
fn a_replaced_mirror_is_ready_once_it_has_copied_the_stalled_commits() {
    for (node_count, mirror) in [(3, NodeId(1)), (6, NodeId(3))] {
        let (mut cluster, mut history) = start_cluster(node_count, 3);
        // Without a published commit, an empty disk counts as one of a new cluster.
        history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
        history.check_convergence(&mut cluster);
        cluster.partition_nodes(&[NodeId(2)]);
        cluster.run_for(10 * SECOND);
        let mut token =
            history.execute_write(&mut cluster, NodeId(2), &Cut::default()).unwrap().token;
        let mut commits = Vec::new();
        for shape in [BASKET, LOAD, BASKET, LOAD, LOAD] {
            let index = history.start_write(&mut cluster, FIRST, &token, shape);
            let receipt = history.wait_for_outcome(&mut cluster, index).unwrap();
            commits.push(receipt.id);
            token = receipt.token;
        }
        cluster.replace_disk(mirror, MemoryFileSystem::default());
        cluster.start_node(mirror);
        cluster.run_until("the mirror is ready", 30 * SECOND, |cluster| {
            cluster.get_view(mirror).unwrap().has_restored_redundancy()
        });
        let nodes = list_other_nodes(&cluster, &[FIRST]).into_iter();
        let disks: Vec<_> = nodes.map(|node| cluster.recover_durable_state(node)).collect();
        assert!(commits.iter().all(|&commit| disks.iter().any(|disk| disk.is_in_log(commit))));
        cluster.replace_disk(FIRST, MemoryFileSystem::default());
        history.check_convergence(&mut cluster);
        assert!(cluster.seals.is_empty());
    }
}
