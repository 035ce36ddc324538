//! Retention policies on running nodes.

use rumordb_types::NodeId;

use crate::harness::{SqlCluster, check_sql, wait_for_result, wait_until};
use crate::statements::run_script;

const CREATE_TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, at timestamptz NOT NULL, n int); \
    INSERT INTO t VALUES (1, now() - interval '3 days', 0), (2, now(), 0)";
const SET_RETENTION: &str =
    "ALTER TABLE t SET (retention_column = at, retention_period = '2 days')";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn storage_parameters_are_validated_and_shown() {
    run_script(include_str!("scripts/retention.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_expire_by_each_type_of_time_column_and_by_an_added_one() {
    let cluster = SqlCluster::start(3, 3).await;
    let client = cluster.connect_client(1).await;
    for (column_type, distribution) in
        [("date", ""), ("timestamp", "DISTRIBUTED REPLICATED"), ("timestamptz", "")]
    {
        let sql = format!(
            "CREATE TABLE t (id int PRIMARY KEY) {distribution}; INSERT INTO t VALUES (1); \
             ALTER TABLE t ADD at {column_type} NOT NULL DEFAULT '2001-01-01'; \
             INSERT INTO t VALUES (2, now() - interval '3 days'), (3, now() - interval '47 hours'); \
             {SET_RETENTION}"
        );
        check_sql(&client, &sql, "0").await;
        wait_for_result(&client, "SELECT id FROM t", "[3]").await;
        check_sql(&client, "SELECT id FROM t WHERE id = 1", "[]").await;
        check_sql(&client, "SELECT count(*) FROM t JOIN t AS u USING (id)", "[1]").await;
        check_sql(&client, "SELECT count(*) FROM system.conflicts", "[0]").await;
        let sql = "SELECT table_name, column_name, bound <= now() - interval '2 days' FROM system.expiries";
        check_sql(&client, sql, "[t|at|t]").await;
        check_sql(&client, "DROP TABLE t", "0").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn majority_expires_rows_and_late_writes_of_an_isolated_node_are_conflicts() {
    let cluster = SqlCluster::start(3, 3).await;
    let [isolated, connected] = [cluster.connect_client(0).await, cluster.connect_client(1).await];
    check_sql(&isolated, CREATE_TABLE, "2").await;
    wait_for_result(&connected, "SELECT count(*) FROM t", "[2]").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(0)]);
    let sql =
        "UPDATE t SET at = now() WHERE id = 1; INSERT INTO t VALUES (3, '2001-01-01'), (4, now())";
    check_sql(&isolated, sql, "2").await;
    check_sql(&connected, SET_RETENTION, "0").await;
    wait_for_result(&connected, "SELECT id FROM t", "[2]").await;
    check_sql(&isolated, "SELECT id FROM t ORDER BY 1", "[1; 2; 3; 4]").await;
    cluster.cluster.get_networks().heal_partition();
    for client in [&isolated, &connected] {
        wait_for_result(client, "SELECT id FROM t ORDER BY 1", "[2; 4]").await;
        let expected = r#"[{"id": 1}|missing_row; {"id": 3}|expired_row]"#;
        check_sql(client, "SELECT primary_key, kind FROM system.conflicts ORDER BY 1", expected)
            .await;
    }
    let sql = "SELECT count(DISTINCT (partition_id || digest)) = count(DISTINCT partition_id), sum(row_count) FROM system.replicas";
    wait_for_result(&connected, sql, "[t|6]").await;
    check_sql(&connected, "DELETE FROM system.conflicts", "2").await;
    check_sql(&connected, "SELECT count(*) FROM system.conflicts", "[0]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_transaction_delays_the_release_of_an_expiry_at_other_nodes() {
    let cluster = SqlCluster::start(3, 3).await;
    let [writer, reader] = [cluster.connect_client(0).await, cluster.connect_client(0).await];
    let control_reader = cluster.connect_client(2).await;
    let node = cluster.cluster.get_node(1);
    let list_unreleased =
        || node.get_storage().list_unreleased_expiries(&node.get_stable_cut().vector);
    let add_expiry = async |table: &str| {
        let earlier_expiries = list_unreleased();
        check_sql(&writer, &SET_RETENTION.replace(" t ", &format!(" {table} ")), "0").await;
        wait_until(|| !earlier_expiries.covers(&list_unreleased())).await;
        list_unreleased()
    };
    for table in ["t", "first_control", "second_control"] {
        check_sql(&writer, &CREATE_TABLE.replace(" t ", &format!(" {table} ")), "2").await;
    }
    check_sql(&control_reader, "BEGIN; SELECT count(*) FROM t", "[2]").await;
    let control_expiry = add_expiry("first_control").await;
    // Node 0 commits a second expiry only when its new transactions no longer delay the first.
    add_expiry("second_control").await;
    check_sql(&reader, "BEGIN; SELECT count(*) FROM t", "[2]").await;
    let delayed_expiry = add_expiry("t").await;

    // The release of `control_expiry` proves that node 1 has had a round of confirmations.
    check_sql(&control_reader, "COMMIT", "0").await;
    wait_until(|| node.get_storage().list_unreleased_expiries(&control_expiry).is_empty()).await;
    // Later commits may be unreleased too: the purge of `control_expiry` follows that `COMMIT`.
    assert_eq!(node.get_storage().list_unreleased_expiries(&delayed_expiry), delayed_expiry);
    check_sql(&reader, "SELECT count(*) FROM t", "[2]").await;
    check_sql(&reader, "COMMIT", "0").await;
    wait_until(|| list_unreleased().is_empty()).await;
}
