//! Automatic erasures, beside open transactions and concurrent writes.

use std::time::Duration;

use rumordb_replication::testing::TestCluster;
use rumordb_storage::StorageOptions;
use rumordb_types::NodeId;

use crate::harness::{SqlCluster, check_sql, run_sql, wait_for_result, wait_until};

/// Returns a cluster that erases every second. Its customer 1 has a conflict with an old email.
async fn start_with_customer() -> SqlCluster {
    start_with_interval(Duration::from_secs(1)).await
}

async fn start_with_interval(erasure_interval: Duration) -> SqlCluster {
    let options =
        StorageOptions { erasure_interval, discard_delay_microseconds: 0, ..Default::default() };
    let cluster = TestCluster::start_with_options(3, 3, options).await;
    let cluster = SqlCluster::start_endpoints(cluster, Default::default()).await;
    let client = cluster.connect_client(0).await;
    check_sql(&client, "CREATE TABLE customers (id int PRIMARY KEY, email text, visits int)", "0")
        .await;
    for email in ["old", "new"] {
        check_sql(&client, &format!("INSERT INTO customers VALUES (1, '{email}', 0)"), "1").await;
    }
    run_sql(&client, "CALL rumordb.wait_until_visible()").await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_transaction_keeps_reading_a_deleted_row_until_it_ends() {
    let cluster = start_with_customer().await;
    let (writer, mut notices) = cluster.connect_with_notices(0).await;
    let reader = cluster.connect_client(1).await;
    let sql = "SELECT email, (SELECT count(*) FROM system.conflicts) FROM customers";
    check_sql(&reader, &format!("BEGIN; {sql}"), "[new|1]").await;
    check_sql(&writer, "DELETE FROM customers WHERE id = 1", "1").await;
    wait_for_result(&writer, "SELECT count(*) FROM system.conflicts", "[0]").await;
    check_sql(&writer, "VACUUM", "0").await;
    let mut notices = std::iter::from_fn(|| notices.try_recv().ok());
    assert!(notices.any(|notice| notice.contains("until earlier transactions")));
    check_sql(&reader, sql, "[new|1]").await;
    check_sql(&reader, "COMMIT", "0").await;
    for node in cluster.cluster.list_nodes() {
        let (storage, cut) = (node.get_storage(), node.get_stable_cut().vector);
        wait_until(|| storage.list_unreleased_expiries(&cut).is_empty()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn update_at_a_node_that_missed_an_erasure_is_a_conflict_without_the_erased_values() {
    let cluster = start_with_customer().await;
    let [connected, isolated] = [cluster.connect_client(0).await, cluster.connect_client(2).await];
    for client in [&connected, &isolated] {
        check_sql(client, "SET rumordb.session_token = ''", "0").await;
    }
    cluster.cluster.get_networks().partition_nodes(&[NodeId(2)]);
    check_sql(&isolated, "UPDATE customers SET visits = 5 WHERE id = 1", "1").await;
    check_sql(&connected, "DELETE FROM customers WHERE id = 1", "1").await;
    wait_for_result(&connected, "SELECT count(*) FROM system.conflicts", "[0]").await;
    cluster.cluster.get_networks().heal_partition();
    for client in [&connected, &isolated] {
        let sql = "SELECT kind, lost_values FROM system.conflicts";
        wait_for_result(client, sql, r#"[missing_row|{"visits": 5}]"#).await;
        check_sql(client, "SELECT * FROM customers", "[]").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_node_commits_the_erasure_that_the_first_has_no_space_for() {
    let cluster = start_with_interval(Duration::from_secs(5)).await;
    let (client, node) = (cluster.connect_client(1).await, cluster.cluster.get_node(1));
    let needs_erasure =
        || node.get_storage().needs_erasure(&node.get_view().get_readable_cut().vector).unwrap();
    // After the first erasure, the next one is not due for an interval.
    let sql = "INSERT INTO customers VALUES (2, '', 0); DELETE FROM customers WHERE id = 2";
    run_sql(&client, sql).await;
    wait_until(|| !node.get_storage().list_erasures(&node.get_stable_cut().vector).is_empty())
        .await;
    check_sql(&client, "DELETE FROM customers WHERE id = 1", "1").await;
    run_sql(&client, "CALL rumordb.wait_until_visible()").await;
    cluster.cluster.fill_disk(0);
    wait_until(|| !needs_erasure()).await;
}
