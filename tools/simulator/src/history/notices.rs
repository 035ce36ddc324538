//! Checks that a cut which lacks old writes has a notice for their regions.

use std::time::Duration;

use rumordb_replication::MemberRole;
use rumordb_replication::protocol::Lane;
use rumordb_types::{CommitId, Cut, NodeId};

use super::{History, Write};
use crate::cluster::Cluster;

/// A write may be missing without a notice for this long after its acknowledgement, by lane. The
/// second is the limit of the history checker: a load counts as stalled only after 9.6 s.
const MAX_SILENT_STALENESS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(15)];

impl History {
    /// Checks the plan of a query without a token at `node`. Returns whether it needed a notice.
    pub fn check_notices(&self, cluster: &Cluster, node: NodeId) -> bool {
        let Some(view) = cluster.get_view(node).filter(|view| view.is_ready()) else {
            return false;
        };
        // A node that was removed as dead counts as destroyed, also if it still runs in isolation.
        let is_removal_complete = |writer| {
            let state = view.get_layout_state();
            state.members.get(&writer).is_some_and(|member| member.role == MemberRole::Dead)
                && state.list_recently_removed_nodes().all(|other| other != writer)
        };
        let select_old_commit = |write: &Write| {
            let id = write.get_receipt()?.id;
            let limit = MAX_SILENT_STALENESS[Lane::of_origin(id.origin) as usize];
            // No node may know of a commit whose only copy is destroyed.
            let is_destroyed = (cluster.replaced_nodes.get(&write.node) >= Some(&write.start_time)
                || is_removal_complete(write.node))
                && !cluster.mirrored_commits.contains_commit(id);
            (write.start_time + write.latency + limit < cluster.now && !is_destroyed).then_some(id)
        };
        let missing_commits = (self.writes.iter().filter_map(select_old_commit))
            .filter(|&id| !view.get_readable_cut().vector.contains_commit(id))
            .filter(|&id| !cluster.seals.is_void(id));
        let time = cluster.nodes[usize::from(node.0)].get_time(cluster.now).unix_microseconds;
        let mut notices = None;
        self.check_completeness(cluster, node, missing_commits.clone());
        for commit in missing_commits {
            let writer = commit.origin.get_node();
            let notices =
                notices.get_or_insert_with(|| view.choose_cut(&Cut::default(), time).notices);
            let region = format!("region {} ", cluster.get_region(writer));
            assert!(
                notices.iter().any(|notice| notice.contains(&region)),
                "at {:?} the cut of node {node} lacks commit {commit}, with the notices {notices:?}\n{}{view:?}",
                cluster.now,
                self.describe_commit(cluster, commit)
            );
        }
        notices.is_some()
    }

    /// Checks that `missing_commits` were acknowledged after the time up to which the cut of `node` is complete.
    fn check_completeness(
        &self,
        cluster: &Cluster,
        node: NodeId,
        missing_commits: impl Iterator<Item = CommitId>,
    ) {
        let mut staleness = None;
        for commit in missing_commits {
            let time = cluster.nodes[usize::from(node.0)].get_time(cluster.now).unix_microseconds;
            let staleness = *staleness.get_or_insert_with(|| {
                let plan = cluster.get_view(node).unwrap().choose_cut(&Cut::default(), time);
                plan.completeness.compute_staleness().unwrap_or(Duration::MAX)
            });
            let age = cluster.now - self.find_acknowledgement_time(commit).unwrap();
            assert!(
                age <= staleness,
                "at {:?} the cut of node {node} lacks commit {commit} of age {age:?}, and reports a staleness of {staleness:?}",
                cluster.now
            );
        }
    }

    fn find_acknowledgement_time(&self, commit: CommitId) -> Option<Duration> {
        let has_commit =
            |write: &&Write| write.get_receipt().is_some_and(|receipt| receipt.id == commit);
        self.writes.iter().find(has_commit).map(|write| write.start_time + write.latency)
    }

    /// Returns when `commit` was acknowledged, and which nodes have it in their logs and cuts.
    fn describe_commit(&self, cluster: &Cluster, commit: CommitId) -> String {
        let time = self.find_acknowledgement_time(commit);
        let describe_node = |node| {
            let is_in_log = cluster.recover_durable_state(node).is_in_log(commit);
            let is_readable = (cluster.get_view(node))
                .map(|view| view.get_readable_cut().vector.contains_commit(commit));
            format!("node {node}: in the log {is_in_log}, readable {is_readable:?}\n")
        };
        let nodes: String = cluster.list_nodes().into_iter().map(describe_node).collect();
        format!("acknowledged at {time:?}\n{nodes}")
    }
}
