//! The confirmation of a frontier for a purge (I9).

use std::collections::BTreeSet;

use rumordb_replication::protocol::{Lane, Request, RequestId, Response};
use rumordb_replication::worker::Role;
use rumordb_replication::{ConfirmationRequest, FrontierConfirmation, LayoutRequest};
use rumordb_simulator::cluster::{Cluster, list_names};
use rumordb_simulator::history::{BASKET, History};
use rumordb_types::{CommitId, Cut, NodeId, VersionVector};

use crate::support::{FIRST, MILLISECOND, SECOND, start_cluster, wait_until_visible};

const LAST: NodeId = NodeId(5);

/// Returns a cluster of `node_count` nodes, and a commit that is stable at all of them.
fn start_with_hiding_commit(node_count: u16) -> (Cluster, History, VersionVector) {
    let (mut cluster, mut history) = start_cluster(node_count, 3);
    let commits = commit_at_node(&mut cluster, &mut history, FIRST);
    cluster.run_for(5 * SECOND);
    (cluster, history, commits)
}

fn commit_at_node(cluster: &mut Cluster, history: &mut History, node: NodeId) -> VersionVector {
    let CommitId { origin, sequence } =
        history.execute_write(cluster, node, &Cut::default()).unwrap().id;
    VersionVector::from_iter([(origin, sequence)])
}

fn start_confirmation(
    cluster: &mut Cluster,
    commits: &VersionVector,
    is_forced: bool,
) -> RequestId {
    let request =
        ConfirmationRequest { hiding_commits: commits.clone(), is_forced, timeout: 30 * SECOND };
    cluster.send_request(FIRST, Request::ConfirmFrontier(request))
}

fn wait_for_confirmation(cluster: &mut Cluster, id: RequestId) -> FrontierConfirmation {
    cluster.run_until("a response", 31 * SECOND, |cluster| cluster.responses.contains_key(&id));
    match cluster.responses.remove(&id).unwrap().0 {
        Ok(Response::Confirmation(confirmation)) => confirmation,
        response => panic!("expected a confirmation, got {response:?}"),
    }
}

fn confirm_frontier(cluster: &mut Cluster, commits: &VersionVector) -> FrontierConfirmation {
    let id = start_confirmation(cluster, commits, false);
    wait_for_confirmation(cluster, id)
}

/// It takes writes by a catalog that lacks the hiding commit.
#[test]
fn node_that_returns_from_a_suspension_blocks_until_it_has_replicas() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.partition_nodes(&[LAST]);
    cluster.run_for(10 * SECOND);
    let request = Request::ChangeLayout(LayoutRequest::SuspendNodes(list_names(&[LAST])));
    cluster.execute_request(FIRST, request).unwrap();
    cluster.run_for(20 * SECOND);
    let hiding_commit = commit_at_node(&mut cluster, &mut history, FIRST);
    cluster.run_for(5 * SECOND);
    cluster.worker_delays.insert((Lane::Bulk, Role::Supply), 60 * SECOND);
    cluster.worker_delays.insert((Lane::Live, Role::Layout), 10 * SECOND);
    cluster.faults.broken_links.clear();
    cluster.run_until("the node has adopted the layout", 60 * SECOND, |cluster| {
        !cluster.get_view(LAST).unwrap().is_ready()
    });
    let blocked = confirm_frontier(&mut cluster, &hiding_commit);
    assert_eq!(blocked.blocking_nodes, BTreeSet::from([LAST]));
    cluster.worker_delays.clear();
    history.check_convergence(&mut cluster);
    assert_eq!(confirm_frontier(&mut cluster, &hiding_commit).blocking_nodes, BTreeSet::new());
}

#[test]
fn cut_off_node_blocks_until_its_commits_are_stable() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.partition_nodes(&[LAST]);
    cluster.run_for(10 * SECOND);
    let late_commit = commit_at_node(&mut cluster, &mut history, LAST);
    let hiding_commit = commit_at_node(&mut cluster, &mut history, FIRST);
    let blocked = confirm_frontier(&mut cluster, &hiding_commit);
    assert_eq!(blocked.blocking_nodes, BTreeSet::from([LAST]));
    assert!(blocked.hiding_commits.is_empty());
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(NodeId(3)).unwrap().purge_blockers, blocked.blocking_nodes);

    cluster.remove_faults();
    cluster.run_for(2 * SECOND);
    let confirmed = confirm_frontier(&mut cluster, &hiding_commit);
    assert_eq!((confirmed.blocking_nodes.len(), &confirmed.hiding_commits), (0, &hiding_commit));
    assert!(confirmed.cut.vector.covers(&late_commit));
    cluster.run_for(SECOND);
    assert!(cluster.get_view(NodeId(3)).unwrap().purge_blockers.is_empty());
}

#[test]
fn forced_confirmation_has_the_commits_of_the_reachable_nodes() {
    let (mut cluster, mut history, hiding_commit) = start_with_hiding_commit(6);
    cluster.crash_node(LAST);
    cluster.run_for(10 * SECOND);
    let recent_commit = commit_at_node(&mut cluster, &mut history, NodeId(4));
    let id = start_confirmation(&mut cluster, &hiding_commit, true);
    let forced = wait_for_confirmation(&mut cluster, id);
    assert_eq!(forced.blocking_nodes, BTreeSet::from([LAST]));
    assert!(forced.hiding_commits.is_empty());
    assert!(forced.cut.vector.covers(&recent_commit));
}

#[test]
fn transaction_blocks_only_the_hiding_commits_that_it_lacks() {
    let (mut cluster, mut history, earlier_commit) = start_with_hiding_commit(6);
    cluster.execute_request(LAST, Request::SetTransactionBound(earlier_commit.clone())).unwrap();
    let later_commit = commit_at_node(&mut cluster, &mut history, FIRST);
    let partial = confirm_frontier(&mut cluster, &later_commit);
    assert_eq!(partial.blocking_nodes, BTreeSet::from([LAST]));
    assert_eq!(partial.hiding_commits, earlier_commit);

    let id = start_confirmation(&mut cluster, &later_commit, false);
    cluster.run_for(5 * SECOND);
    let transaction_commit = commit_at_node(&mut cluster, &mut history, LAST);
    cluster.execute_request(LAST, Request::SetTransactionBound(later_commit.clone())).unwrap();
    let confirmed = wait_for_confirmation(&mut cluster, id);
    assert_eq!(confirmed.hiding_commits, later_commit);
    assert!(confirmed.cut.vector.covers(&transaction_commit));
}

/// The mirror answers the first round before it gets the commit, and the commit's node after its loss.
#[test]
fn commit_is_reported_by_its_mirror_after_the_loss_of_its_disk() {
    let (mut cluster, mut history, hiding_commit) = start_with_hiding_commit(6);
    cluster.execute_request(LAST, Request::SetTransactionBound(Default::default())).unwrap();
    let id = start_confirmation(&mut cluster, &hiding_commit, false);
    cluster.run_for(SECOND);
    let mirrored_commit = commit_at_node(&mut cluster, &mut history, LAST);
    cluster.replace_disk(LAST, Default::default());
    cluster.start_node(LAST);
    let confirmed = wait_for_confirmation(&mut cluster, id);
    assert_eq!(confirmed.hiding_commits, hiding_commit);
    assert!(confirmed.cut.vector.covers(&mirrored_commit));
}

#[test]
fn frontier_holds_the_commits_that_are_queued_behind_a_slow_disk() {
    let (mut cluster, mut history, hiding_commit) = start_with_hiding_commit(6);
    cluster.get_node(LAST).disk_delay = 1500 * MILLISECOND;
    history.start_write(&mut cluster, LAST, &Cut::default(), BASKET);
    cluster.run_for(MILLISECOND);
    let index = history.start_write(&mut cluster, LAST, &Cut::default(), BASKET);
    let confirmed = confirm_frontier(&mut cluster, &hiding_commit);
    let receipt = history.wait_for_outcome(&mut cluster, index).unwrap();
    assert_eq!(confirmed.hiding_commits, hiding_commit);
    assert!(confirmed.cut.vector.contains_commit(receipt.id));
}

#[test]
fn three_hundred_nodes_confirm_with_two_requests_each() {
    let (mut cluster, mut history) = start_cluster(300, 3);
    let hiding_commit = commit_at_node(&mut cluster, &mut history, FIRST);
    let nodes = cluster.list_nodes();
    wait_until_visible(&mut cluster, &nodes, &hiding_commit, 10 * SECOND);
    cluster.run_for(5 * SECOND);
    let confirmed = confirm_frontier(&mut cluster, &hiding_commit);
    assert_eq!((confirmed.blocking_nodes.len(), &confirmed.hiding_commits), (0, &hiding_commit));
    assert_eq!(confirmed.cut.vector, hiding_commit, "a confirmation has created a commit");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.traffic.confirmation_message_count, 4 * 299);
}
