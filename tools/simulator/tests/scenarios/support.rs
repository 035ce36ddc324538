//! The steps that scenarios share.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rumordb_replication::protocol::{Request, Response};
use rumordb_replication::{CommitRequest, MirrorPlacement, PreparedCommit, ReadPlan};
use rumordb_simulator::cluster::{Cluster, FailureDetector};
use rumordb_simulator::history::History;
use rumordb_simulator::node::Options;
use rumordb_simulator::tables::build_definition;
use rumordb_storage::Catalog;
use rumordb_types::{
    Cut, Mutation, MutationBody, NodeId, Operation, TableSchema, Value, VersionVector,
};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const FIRST: NodeId = NodeId(0);

pub fn start_cluster(node_count: u16, region_count: u16) -> (Cluster, History) {
    (Cluster::start(node_count, region_count, 1), History::default())
}

/// Starts nodes in three regions, whose commits have no copy in another region's log.
pub fn start_with_near_mirrors(node_count: u16) -> (Cluster, History) {
    let mut options = Options::default();
    options.replication.mirror_placement = MirrorPlacement::Near;
    (Cluster::start_with_options(node_count, 3, 1, options), History::default())
}

/// Starts nodes in three regions, with the production failure detector.
pub fn start_with_failure_detector(node_count: u16, seed: u64) -> (Cluster, History) {
    let options = Options { failure_detector: FailureDetector::Production, ..Options::default() };
    (Cluster::start_with_options(node_count, 3, seed, options), History::default())
}

pub fn choose_cut(cluster: &mut Cluster, node: NodeId) -> ReadPlan {
    let now = cluster.now;
    let time = cluster.get_node(node).get_time(now);
    cluster.get_view(node).unwrap().choose_cut(&Cut::default(), time.unix_microseconds)
}

pub fn wait_until_visible(
    cluster: &mut Cluster,
    nodes: &[NodeId],
    vector: &VersionVector,
    timeout: Duration,
) {
    cluster.run_until("the commits are visible", timeout, |cluster| {
        let get_cut = |&node| cluster.get_view(node).unwrap().choose_cut(&Cut::default(), 0).cut;
        nodes.iter().map(get_cut).all(|cut| cut.vector.covers(vector))
    });
}

pub fn list_other_nodes(cluster: &Cluster, excluded: &[NodeId]) -> Vec<NodeId> {
    cluster.list_nodes().into_iter().filter(|node| !excluded.contains(node)).collect()
}

/// Commits `mutation` with `token` at `node`, and returns the new token.
pub fn commit_mutation(cluster: &mut Cluster, node: NodeId, write: (Mutation, Cut)) -> Cut {
    let request = CommitRequest { token: write.1, mutations: vec![write.0], ..Default::default() };
    let request = Request::Commit(PreparedCommit::new(request).unwrap());
    let Ok(Response::Committed(receipt)) = cluster.execute_request(node, request) else {
        panic!("expected a receipt")
    };
    receipt.token
}

pub fn get_catalog(cluster: &Cluster, node: NodeId) -> Arc<Catalog> {
    cluster.get_process(node).unwrap().storage.get_catalog()
}

/// Creates a table whose only column is `key_name`. Returns its schema and the session's token.
pub fn create_table(
    cluster: &mut Cluster,
    node: NodeId,
    name: &str,
    key_name: &str,
) -> (Arc<TableSchema>, Cut) {
    let creation =
        get_catalog(cluster, node).build_create_mutation(build_definition(name, key_name));
    let token = commit_mutation(cluster, node, creation.unwrap());
    cluster.run_for(5 * SECOND);
    (get_catalog(cluster, node).find_table(name).unwrap().schema.clone(), token)
}

/// Inserts `keys` into a table from [`create_table`], and returns the new token.
pub fn insert_keys(
    cluster: &mut Cluster,
    node: NodeId,
    (schema, token): (Arc<TableSchema>, Cut),
    keys: Range<i64>,
) -> Cut {
    let operations = keys.map(|key| Operation::Insert { row: vec![Value::Integer(key)] });
    let body = MutationBody::Operations(operations.collect());
    commit_mutation(cluster, node, (Mutation { schema, body }, token))
}
