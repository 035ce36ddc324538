//! `system.conflicts` with more rows than one page or one commit holds.

use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use tokio_postgres::Client;

use crate::harness::{SqlCluster, check_sql, run_sql};

/// Returns a cluster in which each of `row_count` items has one conflict.
async fn start_with_conflicts(node_count: u16, row_count: usize) -> (SqlCluster, Client) {
    let cluster = SqlCluster::start(node_count, node_count.min(3)).await;
    let client = cluster.connect_client(0).await;
    check_sql(&client, "CREATE TABLE items (id int PRIMARY KEY, note text)", "0").await;
    for note in ["'old'", "'new'"] {
        let sql =
            format!("INSERT INTO items SELECT i, {note} FROM generate_series(1, {row_count}) i");
        check_sql(&client, &sql, &row_count.to_string()).await;
    }
    check_sql(&client, "CALL rumordb.wait_until_visible()", "0").await;
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conflicts_are_filtered_joined_and_deleted_in_several_commits() {
    let (_cluster, client) = start_with_conflicts(1, 130_000).await;
    let sql = r#"SELECT conflict_id FROM system.conflicts WHERE primary_key = '{"id": 7}'"#;
    let id = run_sql(&client, sql).await.replace(['[', ']'], "'");
    for (condition, expected) in [
        (format!("conflict_id = {id}"), "[1]"),
        (format!("conflict_id IN ({id}, 'x') AND table_name IN ('items', 'sales')"), "[1]"),
        (format!("conflict_id = {id} AND kind = 'missing_row'"), "[0]"),
        (format!("conflict_id = {id} OR table_name = 'sales'"), "[1]"),
        ("table_name = 'sales'".into(), "[0]"),
        (r#"primary_key IN (SELECT '{"id": ' || id || '}' FROM items WHERE id < 4)"#.into(), "[3]"),
    ] {
        check_sql(
            &client,
            &format!("SELECT count(*) FROM system.conflicts WHERE {condition}"),
            expected,
        )
        .await;
    }
    let sql = "DELETE FROM system.conflicts \
               WHERE conflict_id IN (SELECT conflict_id FROM system.conflicts LIMIT 10)";
    check_sql(&client, sql, "10").await;
    check_sql(&client, "BEGIN; DELETE FROM system.conflicts", "129990").await;
    check_sql(&client, "ROLLBACK", "0").await;
    check_sql(&client, "DELETE FROM system.conflicts", "129990").await;
    check_sql(&client, "SELECT count(*) FROM system.conflicts", "[0]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scan_returns_each_conflict_once_if_a_replica_stops_between_two_pages() {
    let (mut cluster, client) = start_with_conflicts(6, 120_000).await;
    let sql =
        "SELECT conflict_id, lost_values, winning_values, repeat(kind, 200) FROM system.conflicts";
    let rows = client.query_raw(sql, [""; 0]).await.unwrap();
    let mut ids = Box::pin(rows.map_ok(|row| row.get::<_, String>(0)));
    let first_ids: Vec<_> = ids.by_ref().take(15_000).try_collect().await.unwrap();
    // Node 3 is the nearest replica of the partitions that node 0 lacks.
    cluster.cluster.stop_node(3).await;
    let other_ids: Vec<_> = ids.try_collect().await.unwrap();
    assert_eq!(first_ids.len() + other_ids.len(), 120_000);
    assert!(first_ids.iter().chain(&other_ids).all_unique());
}
