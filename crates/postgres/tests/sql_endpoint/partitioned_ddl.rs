//! DDL of a session that moves its token across a network partition.

use rumordb_types::NodeId;
use tokio_postgres::Client;

use crate::consistency::{OWN_CLIENT, show_setting};
use crate::harness::{SqlCluster, check_sql, wait_for_result};

/// Creates tables `t` and `u` with the row 1, and cuts node 2 off. Returns clients of both sides.
async fn start_partitioned_cluster() -> (SqlCluster, [Client; 2]) {
    let cluster = SqlCluster::start(3, 3).await;
    let [left, right] = [cluster.connect_client(0).await, cluster.connect_client(2).await];
    for name in ["t", "u"] {
        let sql =
            format!("CREATE TABLE {name} (id int PRIMARY KEY); INSERT INTO {name} VALUES (1)");
        check_sql(&left, &format!("{OWN_CLIENT}; {sql}"), "1").await;
        wait_for_result(&right, &format!("TABLE {name}"), "[1]").await;
    }
    cluster.cluster.get_networks().partition_nodes(&[NodeId(2)]);
    (cluster, [left, right])
}

pub async fn move_token(source: &Client, target: &Client) {
    let token = show_setting(source, "session_token").await;
    check_sql(target, &format!("SET rumordb.session_token = '{token}'"), "0").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_follows_the_ddl_of_its_token_at_a_node_that_lacks_it() {
    let (cluster, [left, right]) = start_partitioned_cluster().await;
    let sql =
        "TRUNCATE t; ALTER TABLE t ADD n int; DROP TABLE u; CREATE TABLE u (id int PRIMARY KEY)";
    check_sql(&left, sql, "0").await;
    move_token(&left, &right).await;
    check_sql(&right, "INSERT INTO t (id) VALUES (2)", "1").await;
    let [successor, bystander] = [cluster.connect_client(2).await, cluster.connect_client(2).await];
    move_token(&right, &successor).await;
    check_sql(&successor, "INSERT INTO u VALUES (2); INSERT INTO t VALUES (3, 30)", "1").await;
    check_sql(&bystander, "INSERT INTO t VALUES (4)", "1").await;
    check_sql(&bystander, "SELECT * FROM t ORDER BY id", "[1; 4]").await;
    cluster.cluster.get_networks().heal_partition();

    wait_for_result(&left, "SELECT * FROM t, u ORDER BY 1", "[2|NULL|2; 3|30|2]").await;
    let sql = "SELECT kind, lost_values FROM system.conflicts";
    wait_for_result(&left, sql, r#"[dropped_table|{"id": 4}]"#).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_does_not_grow_with_the_number_of_statements_that_a_node_has_missed() {
    let (_cluster, [left, _]) = start_partitioned_cluster().await;
    let sql = "TRUNCATE t; CREATE TABLE staging (n int); DROP TABLE staging";
    let mut lengths = Vec::new();
    for _ in 0..20 {
        check_sql(&left, sql, "0").await;
        lengths.push(show_setting(&left, "session_token").await.len());
    }
    assert!(lengths[19] < lengths[0] + 60, "{lengths:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ddl_with_an_unreachable_dependency_fails_no_query_of_another_client() {
    let (cluster, [left, right]) = start_partitioned_cluster().await;
    check_sql(&left, "INSERT INTO u VALUES (2)", "1").await;
    move_token(&left, &right).await;
    check_sql(&right, "CREATE TABLE new (n int); ALTER TABLE t ADD n int", "0").await;
    let reader = cluster.connect_client(2).await;
    check_sql(&reader, "TABLE new", "error 42P01").await;
    for sql in ["TABLE u", "TABLE t", "SELECT * FROM t WHERE id = 1"] {
        check_sql(&reader, sql, "[1]").await;
        assert_eq!(reader.query_one(sql, &[]).await.unwrap().len(), 1);
    }
    cluster.cluster.get_networks().heal_partition();
    wait_for_result(&reader, "TABLE new", "[]").await;
    check_sql(&reader, "TABLE t", "[1|NULL]").await;
}
