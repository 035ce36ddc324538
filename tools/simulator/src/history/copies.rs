//! Counts the durable copies of each acknowledged commit (I1, I8).

use rumordb_replication::CommitReceipt;
use rumordb_types::{CommitId, NodeId};

use super::History;
use crate::cluster::Cluster;

impl History {
    /// Checks that no commit is void that was acknowledged and has had a second copy.
    pub(super) fn check_void_commits(&self, cluster: &Cluster) {
        for CommitReceipt { id, .. } in self.list_receipts() {
            assert!(
                !(cluster.seals.is_void(*id) && cluster.mirrored_commits.contains_commit(*id)),
                "the mirrored commit {id} is void"
            );
        }
        assert!(cluster.seals.is_empty() || !cluster.replaced_nodes.is_empty());
    }

    /// Recovers a copy of every disk, as after a power loss of all nodes at this moment. Until two
    /// replicas of every partition hold a commit, it must be in the log of its node, and in another
    /// log if a mirror has replied. `lost_nodes` have replaced or damaged disks, and count as holders.
    pub fn check_durable_copies(&self, cluster: &Cluster, lost_nodes: &[NodeId]) {
        let nodes: Vec<_> = cluster.nodes.iter().map(|node| node.id).collect();
        let recover_disk = |node: &NodeId| {
            (!lost_nodes.contains(node)).then(|| cluster.recover_durable_state(*node))
        };
        let disks: Vec<_> = nodes.iter().map(recover_disk).collect();
        let get_disk = |node: NodeId| disks[usize::from(node.0)].as_ref();
        let is_replicated = |commit: CommitId| {
            cluster.layout.partitions.iter().all(|partition| {
                // While the layout changes, the replicas of other layouts count too.
                let holders = nodes.iter().filter(|&&node| match get_disk(node) {
                    Some(disk) => disk.is_in_replica(*partition.hash_range.start(), commit),
                    None => partition.replicas.contains(&node) || cluster.layout.version > 1,
                });
                holders.count() >= partition.replicas.len().min(2)
            })
        };
        for receipt in self.list_receipts() {
            let (commit, writer) = (receipt.id, receipt.id.origin.get_node());
            if cluster.seals.is_void(commit) || is_replicated(commit) {
                continue;
            }
            let is_in_log = |node| get_disk(node).is_none_or(|disk| disk.is_in_log(commit));
            assert!(
                is_in_log(writer) || cluster.replaced_nodes.contains_key(&writer),
                "commit {commit} is neither replicated nor durable in the log of its node"
            );
            let has_second_copy = nodes.iter().any(|&node| node != writer && is_in_log(node));
            assert!(
                has_second_copy || !cluster.mirrored_commits.contains_commit(commit),
                "commit {commit} is neither replicated nor durable in the log of a mirror"
            );
        }
    }
}
