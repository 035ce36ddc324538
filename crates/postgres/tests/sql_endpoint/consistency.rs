//! What a client sees of its own and of concurrent writes.

use std::time::Instant;

use rumordb_types::NodeId;
use tokio_postgres::Client;

use crate::harness::{SqlCluster, TEST_TIMEOUT, check_sql, run_sql, wait_for_result};

pub const OWN_CLIENT: &str = "SET rumordb.session_token = ''";

pub async fn show_setting(client: &Client, name: &str) -> String {
    client.query_one(&format!("SHOW rumordb.{name}"), &[]).await.unwrap().get(0)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_reads_its_writes_at_other_nodes_with_and_without_a_token() {
    let cluster = SqlCluster::start(6, 3).await;
    let [writer, scanner] = [cluster.connect_client(0).await, cluster.connect_client(4).await];
    let [token_writer, token_reader] =
        [cluster.connect_client(1).await, cluster.connect_client(5).await];
    check_sql(
        &writer,
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)",
        "0",
    )
    .await;
    check_sql(&token_writer, OWN_CLIENT, "0").await;
    for id in 1..=5 {
        let expected = format!("[{id}]");
        check_sql(&writer, &format!("INSERT INTO t VALUES ({id})"), "1").await;
        let new_connection = cluster.connect_client(id).await;
        check_sql(&new_connection, &format!("SELECT id FROM t WHERE id = {id}"), &expected).await;
        check_sql(&scanner, "SELECT count(*) FROM t", &expected).await;

        check_sql(&token_writer, &format!("INSERT INTO u VALUES ({id})"), "1").await;
        let token = show_setting(&token_writer, "session_token").await;
        let sql =
            format!("SET rumordb.session_token = '{token}'; SELECT id FROM u WHERE id = {id}");
        check_sql(&token_reader, &sql, &expected).await;
    }
    let commit: serde_json::Value =
        show_setting(&token_writer, "last_commit").await.parse().unwrap();
    let cut: serde_json::Value = show_setting(&token_reader, "last_cut").await.parse().unwrap();
    assert!(
        cut[commit["origin"].as_str().unwrap()].as_u64().unwrap()
            >= commit["sequence"].as_u64().unwrap()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_reads_one_cut_and_concurrent_increments_all_count() {
    let cluster = SqlCluster::start(3, 3).await;
    let [first, second] = [cluster.connect_client(0).await, cluster.connect_client(0).await];
    check_sql(
        &first,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)",
        "1",
    )
    .await;
    check_sql(&first, "BEGIN; UPDATE t SET n = n + 1 WHERE n < 5; SELECT sum(n) FROM t", "[1]")
        .await;
    check_sql(&second, "UPDATE t SET n = n + 10 WHERE id = 1 RETURNING n", "[10]").await;
    check_sql(&second, "INSERT INTO t VALUES (2, 100)", "1").await;
    check_sql(&first, "SELECT sum(n) FROM t", "[1]").await;
    check_sql(&first, "SELECT n FROM t WHERE id = 2", "[]").await;
    check_sql(&first, "COMMIT; SELECT sum(n) FROM t", "[111]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolated_node_accepts_writes_for_every_key_and_names_what_it_cannot_read() {
    let cluster = SqlCluster::start(6, 3).await;
    let (isolated, mut notices) = cluster.connect_with_notices(0).await;
    let sql = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series, 0 FROM generate_series(1, 8)";
    check_sql(&isolated, sql, "8").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(0)]);
    for id in 1..=8 {
        check_sql(&isolated, &format!("UPDATE t SET n = n + 1 WHERE id = {id}"), "1").await;
    }
    let upsert = "INSERT INTO t VALUES (1, 10), (2, 10), (9, 5 + 5) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n";
    check_sql(&isolated, upsert, "3").await;
    let mut messages = std::iter::from_fn(|| notices.try_recv().ok());
    assert!(messages.any(|message| message.starts_with("the write is accepted without reading")));
    let result = run_sql(&isolated, "DELETE FROM t WHERE n > 0").await;
    assert!(result.starts_with("error 58R01") && result.contains("partition"), "{result}");
    let backlog = "SELECT unreplicated_commits >= 9, unreplicated_commits = 0 \
                   FROM system.replication WHERE node = 'n0'";
    wait_for_result(&isolated, backlog, "[t|f]").await;
    cluster.cluster.get_networks().heal_partition();
    wait_for_result(&cluster.connect_client(1).await, "SELECT count(*), sum(n) FROM t", "[9|38]")
        .await;
    check_sql(&isolated, "SELECT count(*) FROM system.conflicts", "[0]").await;
    wait_for_result(&isolated, backlog, "[f|t]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_that_a_transaction_overwrites_without_seeing_it_is_a_conflict() {
    let cluster = SqlCluster::start(3, 3).await;
    let [first, second] = [cluster.connect_client(0).await, cluster.connect_client(0).await];
    check_sql(
        &first,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)",
        "1",
    )
    .await;
    check_sql(&first, "BEGIN; SELECT n FROM t WHERE id = 1", "[0]").await;
    check_sql(&second, "UPDATE t SET n = 2 WHERE id = 1", "1").await;
    check_sql(&first, "UPDATE t SET n = 1 WHERE id = 1; COMMIT", "0").await;
    check_sql(&second, "SELECT n, lost_values FROM t, system.conflicts", r#"[1|{"n": 2}]"#).await;
    check_sql(&second, "UPDATE t SET n = 3 WHERE id = 1", "1").await;
    check_sql(&first, "SELECT n, count(*) FROM t, system.conflicts GROUP BY n", "[3|1]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_with_a_replaced_table_never_reads_the_old_one() {
    let cluster = SqlCluster::start(3, 3).await;
    let [writer, reader] = [cluster.connect_client(0).await, cluster.connect_client(2).await];
    check_sql(&writer, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)", "1").await;
    check_sql(&reader, "SELECT n FROM t", "[1]").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(2)]);
    check_sql(&writer, "DROP TABLE t; CREATE TABLE t (n int); INSERT INTO t VALUES (2)", "1").await;
    let token = show_setting(&writer, "session_token").await;
    check_sql(&reader, &format!("SET rumordb.session_token = '{token}'"), "0").await;
    check_sql(&reader, "SELECT n FROM t", r#"error 58R01 cannot read table "t""#).await;
    check_sql(&reader, "SELECT n FROM unknown", "error 58R01").await;
    cluster.cluster.get_networks().heal_partition();
    let mut result = run_sql(&reader, "SELECT n FROM t").await;
    let deadline = Instant::now() + TEST_TIMEOUT;
    while result.starts_with("error 58R01") && Instant::now() < deadline {
        result = run_sql(&reader, "SELECT n FROM t").await;
    }
    assert_eq!(result, "[2]");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_whose_cut_is_newer_than_its_catalog_resolves_names_at_the_cut() {
    let cluster = SqlCluster::start(6, 3).await;
    let [writer, reader] = [cluster.connect_client(0).await, cluster.connect_client(4).await];
    let create = "CREATE TABLE t (id int PRIMARY KEY, n int)";
    check_sql(&writer, &format!("{create}; INSERT INTO t VALUES (1, 0)"), "1").await;
    for (query, n) in [("SELECT sum(n) FROM t", 1), ("SELECT n FROM t WHERE id = 1", 2)] {
        // A transaction with DDL keeps the catalog that it has changed, which therefore lags.
        check_sql(&reader, "BEGIN; CREATE TABLE other (n int)", "0").await;
        let replace = format!("DROP TABLE t; {create}; INSERT INTO t VALUES (1, {n})");
        check_sql(&writer, &replace, "1").await;
        check_sql(&reader, query, &format!("[{n}]")).await;
        check_sql(&reader, "SELECT count(*) FROM other", "[0]").await;
        check_sql(&reader, "ROLLBACK", "0").await;
    }
    check_sql(&reader, "BEGIN; CREATE TABLE other (n int)", "0").await;
    check_sql(&writer, "DROP TABLE t", "0").await;
    check_sql(&reader, "SELECT sum(n) FROM t", r#"error 42P01 relation "t" does not exist"#).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn columns_and_views_from_both_sides_of_a_partition_converge_while_old_clients_write() {
    let cluster = SqlCluster::start(3, 3).await;
    let [left, right] = [cluster.connect_client(0).await, cluster.connect_client(2).await];
    let old_client = cluster.connect_client(1).await;
    for client in [&left, &right, &old_client] {
        check_sql(client, OWN_CLIENT, "0").await;
    }
    check_sql(&left, "CREATE TABLE t (id int PRIMARY KEY, n int)", "0").await;
    wait_for_result(&right, "SELECT count(*) FROM t", "[0]").await;
    let old_insert = old_client.prepare("INSERT INTO t VALUES ($1, 0)").await.unwrap();
    check_sql(&old_client, "BEGIN; INSERT INTO t VALUES (1, 0)", "1").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(2)]);
    let sql = "ALTER TABLE t ADD a int, ADD b text; INSERT INTO t VALUES (2, 0, 2, 'left'); \
               CREATE VIEW v AS SELECT 'left' AS side";
    check_sql(&left, sql, "0").await;
    let sql = "ALTER TABLE t ADD c int, ADD b text; INSERT INTO t VALUES (3, 0, 3, 'right'); \
               CREATE VIEW v AS SELECT 'right' AS side";
    check_sql(&right, sql, "0").await;
    old_client.execute(&old_insert, &[&4]).await.unwrap();
    check_sql(&old_client, "SELECT count(*) FROM t WHERE id IN (1, 4)", "[2]").await;
    check_sql(&old_client, "COMMIT", "0").await;
    cluster.cluster.get_networks().heal_partition();

    let expected = "[1|0|NULL|NULL|NULL; 2|0|2|left|NULL; 3|0|NULL|right|3; 4|0|NULL|NULL|NULL]";
    for client in [&left, &right] {
        wait_for_result(client, "SELECT * FROM t ORDER BY id", expected).await;
        let sql = "SELECT side, table_name, kind FROM v, system.conflicts";
        check_sql(client, sql, "[right|v|duplicate_table]").await;
    }
    wait_for_result(
        &left,
        "SELECT count(DISTINCT (partition_id || digest)) FROM system.replicas",
        "[3]",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_writes_that_together_break_a_check_are_conflicts() {
    let cluster = SqlCluster::start(3, 3).await;
    let [first, second] = [cluster.connect_client(0).await, cluster.connect_client(0).await];
    let sql = "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0), low int, high int, \
               CHECK (low < high)); INSERT INTO t VALUES (1, 5, 0, 10)";
    check_sql(&first, sql, "1").await;
    let sql = "BEGIN; UPDATE t SET n = n - 3 WHERE id = 1; UPDATE t SET low = 8 WHERE id = 1";
    check_sql(&first, sql, "1").await;
    check_sql(&second, "UPDATE t SET n = n - 4, high = 2 WHERE id = 1", "1").await;
    check_sql(&first, "COMMIT; SELECT n, low, high FROM t", "[1|8|10]").await;
    let expected = r#"[concurrent_update|{"low": 0, "high": 2}; failed_increment|{"n": -3}]"#;
    check_sql(&first, "SELECT kind, lost_values FROM system.conflicts ORDER BY 1", expected).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_from_a_node_without_the_added_column_have_its_default() {
    let cluster = SqlCluster::start(3, 3).await;
    let [left, right] = [cluster.connect_client(0).await, cluster.connect_client(2).await];
    check_sql(&right, OWN_CLIENT, "0").await;
    check_sql(&left, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)", "1").await;
    wait_for_result(&right, "SELECT count(*) FROM t", "[1]").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(2)]);
    check_sql(&right, "INSERT INTO t VALUES (2), (3)", "2").await;
    let sql = "ALTER TABLE t ADD n text DEFAULT 'right'; INSERT INTO t VALUES (4, 'own')";
    check_sql(&right, sql, "1").await;
    let sql = "ALTER TABLE t ADD n int NOT NULL DEFAULT 5; \
               INSERT INTO t VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET n = t.n + 1";
    check_sql(&left, sql, "2").await;
    cluster.cluster.get_networks().heal_partition();

    for client in [&left, &right] {
        let expected = "[1|right|6; 2|right|6; 3|right|5; 4|own|5]";
        wait_for_result(client, "SELECT * FROM t ORDER BY id", expected).await;
        let sql = "SELECT table_name, kind, winning_values, replace(lost_values, column_name, '?') \
                   FROM system.conflicts JOIN system.columns USING (table_name) WHERE ordinal = 2";
        let expected = concat!(
            r#"[t|duplicate_column|{"name": "n", "type": "integer", "default": "5"}|"#,
            r#"{"name": "?", "type": "text", "default": "'right'"}]"#
        );
        check_sql(client, sql, expected).await;
    }
    check_sql(&left, "DELETE FROM system.conflicts", "1").await;
    wait_for_result(&right, "SELECT count(*) FROM system.conflicts", "[0]").await;
    let sql = "SELECT count(DISTINCT (partition_id || digest)) FROM system.replicas";
    wait_for_result(&left, sql, "[3]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_does_not_see_a_truncation_after_its_cut() {
    let cluster = SqlCluster::start(1, 1).await;
    let [writer, reader] = [cluster.connect_client(0).await, cluster.connect_client(0).await];
    check_sql(&writer, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)", "1").await;
    check_sql(&reader, "BEGIN; TABLE t", "[1]").await;
    check_sql(&writer, "TRUNCATE t", "0").await;
    check_sql(&reader, "TABLE t", "[1]").await;
    check_sql(&reader, "COMMIT; TABLE t", "[]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn notice_names_a_node_whose_open_connection_first_writes_during_a_partition() {
    let cluster = SqlCluster::start(3, 3).await;
    let writer = cluster.connect_client(2).await;
    let (reader, mut notices) = cluster.connect_with_notices(0).await;
    check_sql(&reader, "CREATE TABLE t (id int PRIMARY KEY)", "0").await;
    run_sql(&reader, "CALL rumordb.wait_until_visible()").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(2)]);
    check_sql(&writer, "INSERT INTO t VALUES (1)", "1").await;
    while notices.try_recv().is_ok() {}
    check_sql(&reader, "SELECT id FROM t WHERE id = 1", "[]").await;
    let mut notices = std::iter::from_fn(|| notices.try_recv().ok());
    assert!(notices.any(|notice| notice.contains("this client") && notice.contains("n2")));
}
