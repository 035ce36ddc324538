//! Writes to lists of keys, and increments whose amounts are expressions.

use std::time::Instant;

use rumordb_types::NodeId;

use crate::consistency::{OWN_CLIENT, show_setting};
use crate::harness::{SqlCluster, check_sql, wait_for_result};
use crate::statements::run_script;

const CREATE_STOCK: &str = "CREATE TABLE stock (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0)); \
                            INSERT INTO stock SELECT i, 100 FROM generate_series(1, 8) i";
const LIST_STOCK: &str = "SELECT string_agg(n::text, ' ' ORDER BY id) FROM stock";

/// Each subtracts 1 from the rows 1, 2 and 3, and reads no table but `stock`.
const DECREMENTS: [&str; 14] = [
    "UPDATE stock SET n = n - 1 WHERE id IN (1, 2, 3, 3, NULL)",
    "UPDATE stock SET n = n - 3 + 2 WHERE id = 1 OR 2 = id OR id IN (3)",
    "UPDATE stock SET n = -1 + n WHERE id = ANY ('{1,2,3}')",
    "UPDATE stock SET n = 1 - (2 - n) WHERE id = ANY (ARRAY[1, 2, 1 + 2])",
    "UPDATE stock SET n = n - 0.6 WHERE id IN (SELECT generate_series(1, 3))",
    "UPDATE stock SET n = n - id / id WHERE id IN (1, 2, 3, 4) AND id < 4",
    "UPDATE stock s SET n = s.n - v.n FROM (VALUES (1, 1), (2, 1), (3, 1)) v (id, n) WHERE s.id = v.id",
    "UPDATE stock SET n = x + n FROM unnest('{1,2,3}'::int[], '{-1,-1,-1}'::int[]) v (k, x) WHERE k = id",
    "UPDATE stock SET n = n - x FROM (VALUES (1)) v (x) WHERE id IN (1, 2, 3)",
    "UPDATE stock SET n = n - 1 FROM generate_series(1, 8) k WHERE id = k AND k <= 3",
    "WITH v (k, x) AS (VALUES (1, 1), (2, 1), (3, 1)) UPDATE stock SET n = n - x FROM v WHERE id = k",
    "UPDATE stock SET n = n - (SELECT 1) WHERE id IN (VALUES (1), (2), (3))",
    "UPDATE stock SET n = n - 1 - floor(random()) WHERE id IN (1, 2, 3)",
    "INSERT INTO stock VALUES (1, 2), (2, 2), (3, 2) ON CONFLICT (id) DO UPDATE SET n = stock.n - excluded.n / 2",
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_lists_and_sums_have_the_results_of_postgresql() {
    run_script(include_str!("scripts/key_lists.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_sums_all_count_unless_their_amounts_read_the_row() {
    let cluster = SqlCluster::start(3, 3).await;
    let clients = [cluster.connect_client(0).await, cluster.connect_client(0).await];
    let run_concurrently = async |sql: &str, row_count: &str| {
        for client in &clients {
            check_sql(client, &format!("BEGIN; {sql}"), row_count).await;
        }
        for client in &clients {
            check_sql(client, "COMMIT", "0").await;
        }
    };
    check_sql(&clients[0], CREATE_STOCK, "8").await;
    let sql = "CREATE TABLE lines AS SELECT i AS id, 1 AS n FROM generate_series(1, 3) i";
    check_sql(&clients[0], sql, "3").await;
    let joins = [
        "UPDATE stock SET n = stock.n - lines.n FROM lines WHERE lines.id = stock.id",
        "UPDATE stock SET n = n - (SELECT sum(n) FROM lines WHERE lines.id = stock.id) WHERE id < 4",
        "UPDATE stock SET n = n - (SELECT max(n) FROM lines) WHERE id IN (1, 2, 3)",
        "INSERT INTO stock SELECT * FROM lines ON CONFLICT (id) DO UPDATE SET n = stock.n - (SELECT max(n) FROM lines)",
    ];
    for (index, sql) in DECREMENTS.iter().chain(&joins).enumerate() {
        run_concurrently(sql, "3").await;
        let query = format!("SELECT DISTINCT n FROM stock WHERE id <= 3 /* {sql} */");
        check_sql(&clients[0], &query, &format!("[{}]", 98 - 2 * index)).await;
    }
    let upsert = "INSERT INTO stock VALUES (9, 2) ON CONFLICT (id) DO UPDATE SET n = stock.n + 3 * excluded.n";
    run_concurrently(upsert, "1").await;
    check_sql(&clients[0], "SELECT n FROM stock WHERE id = 9", "[8]").await;
    let sql = "CREATE TABLE t (id int PRIMARY KEY, d numeric(6, 2), f float8, i interval); \
               INSERT INTO t VALUES (1, 1, 1, '1 day')";
    check_sql(&clients[0], sql, "1").await;
    let sql = "UPDATE t SET d = d + x, f = f + x, i = i + x * interval '8 hours' FROM (VALUES (0.125)) v (x)";
    run_concurrently(sql, "1").await;
    check_sql(&clients[0], "SELECT d, f, i FROM t", "[1.26|1.25|1 day 02:00:00]").await;
    check_sql(&clients[0], "SELECT count(*) FROM system.conflicts", "[0]").await;

    for (id, amount) in [(5, "n"), (6, "(SELECT n)")] {
        for (client, constant) in clients.iter().zip(1..) {
            let sql =
                format!("BEGIN; UPDATE stock SET n = n + {amount} + {constant} WHERE id = {id}");
            check_sql(client, &sql, "1").await;
        }
        for client in &clients {
            check_sql(client, "COMMIT", "0").await;
        }
        check_sql(&clients[0], &format!("SELECT n FROM stock WHERE id = {id}"), "[202]").await;
    }
    check_sql(&clients[0], "SELECT count(*) FROM system.conflicts", "[2]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolated_node_accepts_writes_to_lists_of_keys() {
    let cluster = SqlCluster::start(6, 3).await;
    let client = cluster.connect_client(0).await;
    check_sql(&client, CREATE_STOCK, "8").await;
    let sql = "CREATE TABLE shelves (store int, item text, n int, PRIMARY KEY (item, store)); \
               INSERT INTO shelves SELECT i, item, 0 FROM generate_series(1, 4) i, unnest('{a,b}'::text[]) item";
    check_sql(&client, sql, "8").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(0)]);
    for sql in DECREMENTS {
        check_sql(&client, sql, "3").await;
    }
    let sql = "UPDATE stock SET n = CASE id WHEN 4 THEN 40 ELSE 50 END WHERE id = ANY ($1)";
    assert_eq!(client.execute(sql, &[&vec![4, 5]]).await.unwrap(), 2);
    let sql = "DELETE FROM stock WHERE id = ANY ($1::bigint[]) OR id IN ($2, $3)";
    assert_eq!(client.execute(sql, &[&vec![6_i64, 7], &7, &8]).await.unwrap(), 3);
    for sql in [
        "UPDATE shelves SET n = 1 WHERE (store, item) IN ((1, 'a'), ROW(1, 'b'))",
        "UPDATE shelves SET n = 2 WHERE store = 2 AND (item = 'a' OR item = 'b')",
        "DELETE FROM shelves WHERE (store = 3 AND item = 'a') OR (item, store) = ('a', 4)",
        "DELETE FROM shelves USING (VALUES (3), (4)) v (k) WHERE store = k AND item = 'b'",
    ] {
        check_sql(&client, sql, "2").await;
    }
    cluster.cluster.get_networks().heal_partition();
    let reader = cluster.connect_client(1).await;
    wait_for_result(&reader, "SELECT count(*), sum(n) FROM shelves", "[4|6]").await;
    check_sql(&reader, LIST_STOCK, "[86 86 86 40 50]").await;
    check_sql(&reader, "SELECT count(*) FROM system.conflicts", "[0]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_with_an_unreachable_token_does_not_wait_in_each_update() {
    const UPDATE_COUNT: u64 = 200;
    let cluster = SqlCluster::start(3, 3).await;
    let [source, client] = [cluster.connect_client(1).await, cluster.connect_client(0).await];
    check_sql(&source, &format!("{OWN_CLIENT}; {CREATE_STOCK}"), "8").await;
    cluster.cluster.get_networks().partition_nodes(&[NodeId(0)]);
    check_sql(&source, "INSERT INTO stock VALUES (9, 0)", "1").await;
    let token = show_setting(&source, "session_token").await;
    let start_time = Instant::now();
    check_sql(&client, &format!("SET rumordb.session_token = '{token}'; BEGIN"), "0").await;
    for _ in 0..UPDATE_COUNT {
        check_sql(&client, "UPDATE stock SET n = n + 1 WHERE id = 9", "1").await;
    }
    check_sql(&client, "COMMIT", "0").await;
    // One timeout for each update would take more than three times this long.
    assert!(start_time.elapsed().as_secs() < UPDATE_COUNT / 10);
    cluster.cluster.get_networks().heal_partition();
    wait_for_result(&source, "SELECT n FROM stock WHERE id = 9", "[200]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn row_counts_are_exact_when_a_read_takes_many_requests() {
    let cluster = SqlCluster::start(1, 1).await;
    let (client, mut notices) = cluster.connect_with_notices(0).await;
    check_sql(&client, "CREATE TABLE t (id int PRIMARY KEY, n int)", "0").await;
    check_sql(&client, "INSERT INTO t SELECT i, 0 FROM generate_series(1, 60000) i", "60000").await;
    let sql = "INSERT INTO t SELECT i, 0 FROM generate_series(0, 60000) i ON CONFLICT DO NOTHING";
    check_sql(&client, sql, "1").await;
    let sql = "DELETE FROM t USING generate_series(30001, 70000) k WHERE id = k";
    check_sql(&client, sql, "30000").await;
    assert_eq!(notices.try_recv().ok(), None);
}
