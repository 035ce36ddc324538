//! The commits of table copies, which a mirror stores only while it admits their fence.

use rumordb_replication::CommitFence;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, LOAD, Shape};
use rumordb_types::{Cut, SqlResult, SqlState, VersionVector};

use crate::support::*;

const FENCE: CommitFence = CommitFence { id: 1, needs_mirror: true };

/// Commits `shape` with `fence` at [`FIRST`] after `inject_fault`, and then another commit, which must succeed.
/// Returns the first result once the cluster has converged, and the number of published commits.
fn run_fenced_commit(
    (fence, shape): (CommitFence, Shape),
    inject_fault: impl FnOnce(&mut Cluster),
) -> (SqlResult<()>, u64) {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.admit_fence(FENCE.id);
    let count_commits = |vector: &VersionVector| vector.iter().map(|(_, end)| end).sum::<u64>();
    let index = history.start_write(&mut cluster, FIRST, &Cut::default(), shape);
    history.wait_for_outcome(&mut cluster, index).unwrap();
    history.check_convergence(&mut cluster);
    let initial_count = count_commits(&cluster.get_first_view().get_stable_cut().vector);
    inject_fault(&mut cluster);
    history.next_fence = Some(fence);
    let [fenced, later] =
        [(); 2].map(|()| history.start_write(&mut cluster, FIRST, &Cut::default(), shape));
    let result = history.wait_for_outcome(&mut cluster, fenced).map(drop);
    history.wait_for_outcome(&mut cluster, later).unwrap();
    cluster.remove_faults();
    cluster.run_for(30 * SECOND);
    history.check_convergence(&mut cluster);
    assert!(cluster.seals.is_empty());
    (result, count_commits(&cluster.get_first_view().get_stable_cut().vector) - initial_count)
}

fn assert_abandoned((result, commit_count): (SqlResult<()>, u64), is_published: bool) {
    assert_eq!(result.unwrap_err().state, SqlState::STATEMENT_COMPLETION_UNKNOWN);
    assert_eq!(commit_count, 1 + u64::from(is_published));
}

fn isolate_first_node(cluster: &mut Cluster) {
    cluster.partition_nodes(&[FIRST]);
}

#[test]
fn an_admitted_commit_is_acknowledged() {
    for shape in [BASKET, LOAD] {
        assert_eq!(run_fenced_commit((FENCE, shape), |_| {}), (Ok(()), 2));
    }
}

#[test]
fn a_refused_commit_never_applies() {
    for (shape, needs_mirror) in [(BASKET, true), (LOAD, false)] {
        let fence = CommitFence { id: FENCE.id + 1, needs_mirror };
        assert_abandoned(run_fenced_commit((fence, shape), |_| {}), false);
    }
}

#[test]
fn an_isolated_node_acknowledges_only_a_commit_that_needs_no_mirror() {
    for shape in [BASKET, LOAD] {
        assert_abandoned(run_fenced_commit((FENCE, shape), isolate_first_node), false);
        let fence = CommitFence { id: FENCE.id + 1, needs_mirror: false };
        assert_eq!(run_fenced_commit((fence, shape), isolate_first_node), (Ok(()), 2));
    }
}

#[test]
fn a_mirror_publishes_an_abandoned_commit_that_it_has_stored() {
    let drop_replies = |cluster: &mut Cluster| {
        let links = list_other_nodes(cluster, &[FIRST]).into_iter().map(|node| (node, FIRST));
        cluster.faults.broken_links.extend(links);
    };
    for shape in [BASKET, LOAD] {
        assert_abandoned(run_fenced_commit((FENCE, shape), drop_replies), true);
    }
}
