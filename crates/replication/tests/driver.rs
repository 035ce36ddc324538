//! Runs the tokio driver on real sockets and threads.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use rumordb_replication::testing::TestCluster;
use rumordb_replication::testing::table::{SCHEMA, build_insertion, find_partition};
use rumordb_replication::{CommitRequest, Replication};
use rumordb_types::{
    Block, ClientId, Cut, Distribution, Mutation, MutationBody, NodeId, SqlState, TableSchema,
    Value,
};

const TIMEOUT: Duration = Duration::from_secs(60);
const CLIENT: ClientId = ClientId(7);

async fn commit_keys(
    node: &Replication,
    keys: std::ops::Range<i64>,
    payload_size: usize,
) -> rumordb_types::SqlResult<Cut> {
    let mutations = vec![build_insertion(keys, payload_size)];
    let request = CommitRequest {
        client: Some(CLIENT),
        token: Cut::default(),
        mutations,
        ..Default::default()
    };
    Ok(node.commit(request).await?.token)
}

/// Returns how many of the keys below `key_count` a query at `node` with `token` finds.
async fn count_rows(cluster: &TestCluster, node: usize, token: &Cut, key_count: i64) -> usize {
    let plan = cluster.get_node(node).choose_cut(token).await.unwrap();
    let layout = cluster.get_node(node).get_network().get_layout();
    let mut row_count = 0;
    for partition in layout.partitions.iter().map(|partition| partition.id) {
        let replica = cluster.get_node(plan.get_replicas(partition)[0].0.into());
        replica.wait_for_cut(partition, &plan.cut.vector, TIMEOUT).await.unwrap();
        let keys = (0..key_count).filter(|&key| find_partition(&layout, key) == partition);
        let keys: Vec<_> = keys.map(|key| vec![Value::Integer(key)]).collect();
        let rows = replica.get_storage().read_rows(partition, &SCHEMA, &keys, &plan.cut.vector);
        row_count += rows.unwrap().iter().flatten().count();
    }
    row_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn publication_delay_ends_by_itself_or_when_a_client_waits() {
    let cluster = TestCluster::start(3, 3).await;
    let node = cluster.get_node(0);
    node.set_publication_delay(Duration::from_millis(50)).await;
    commit_keys(node, 0..5, 10).await.unwrap();
    let wait_for_rows = async {
        for index in 0..3 {
            while count_rows(&cluster, index, &Cut::default(), 10).await < 5 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_rows).await.unwrap();

    // A mirror publishes the commit if the origin's node answers late.
    for node in cluster.list_nodes() {
        node.set_publication_delay(100 * TIMEOUT).await;
    }
    let token = commit_keys(node, 5..10, 10).await.unwrap();
    assert_eq!(count_rows(&cluster, 1, &token, 10).await, 10);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(count_rows(&cluster, 0, &Cut::default(), 10).await, 5);
    node.wait_until_visible(&token, TIMEOUT).await.unwrap();
    assert_eq!(count_rows(&cluster, 1, &Cut::default(), 10).await, 10);
    cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_commits_are_readable_at_every_node() {
    let cluster = TestCluster::start(6, 3).await;
    let commit_basket = |index: i64| {
        commit_keys(cluster.get_node(index as usize % 6), index * 5..index * 5 + 5, 10)
    };
    try_join_all((0..120).map(commit_basket)).await.unwrap();
    let mut token = Cut::default();
    loop {
        let answer = cluster.get_node(0).fetch_client_token(CLIENT).await;
        token.join(&answer.token);
        if answer.unanswered_nodes.is_empty() {
            break;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(count_rows(&cluster, 0, &token, 600).await, 600);
    cluster.get_node(0).wait_until_visible(&token, TIMEOUT).await.unwrap();
    for node in 0..6 {
        assert_eq!(count_rows(&cluster, node, &Cut::default(), 600).await, 600);
    }
    cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_survive_isolation_power_loss_and_an_erased_disk() {
    let mut cluster = TestCluster::start(3, 3).await;
    cluster.get_networks().partition_nodes(&[NodeId(0)]);
    commit_keys(cluster.get_node(0), 0..20, 10).await.unwrap();
    commit_keys(cluster.get_node(0), 20..40, 100_000).await.unwrap();
    let stopped = cluster.get_node(0).clone();
    cluster.stop_node(0).await;
    assert_eq!(commit_keys(&stopped, 0..1, 0).await.unwrap_err().state, SqlState::ADMIN_SHUTDOWN);
    cluster.get_networks().heal_partition();
    cluster.restart_node(0).await;
    let token = cluster.get_node(0).get_client_token(CLIENT);
    assert_eq!(count_rows(&cluster, 0, &token, 40).await, 40);
    for node in [1, 2] {
        cluster.get_node(node).wait_until_visible(&token, TIMEOUT).await.unwrap();
    }
    cluster.stop_node(1).await;
    cluster.erase_disk(1);
    cluster.restart_node(1).await;
    let storage = cluster.get_node(1).get_storage();
    assert!(
        (0..3).all(|index| storage
            .get_vector(rumordb_types::PartitionId(index))
            .covers(&token.vector))
    );
    cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicated_write_whose_copies_exceed_a_message_is_refused() {
    let cluster = TestCluster::start(3, 3).await;
    let schema =
        TableSchema { distribution: Distribution::Replicated, ..TableSchema::clone(&SCHEMA) };
    let block =
        Block { hash_range: 0..=u64::MAX, segment: vec![0; 1 << 20].into(), may_replace: true };
    let mutation =
        Mutation { schema: Arc::new(schema), body: MutationBody::Blocks(vec![block; 350]) };
    let request =
        CommitRequest { token: Cut::default(), mutations: vec![mutation], ..Default::default() };
    let error = cluster.get_node(0).commit(request).await.unwrap_err();
    assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
    assert!(error.message.contains("count 3 times"), "{error}");
    cluster.shutdown().await;
}
