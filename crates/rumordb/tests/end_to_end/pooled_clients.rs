//! Connections without a session token at several nodes, as in a pool or after a failover.

use futures::future::join_all;
use itertools::Itertools;
use rustix::process::Signal;
use tokio_postgres::Client;

use crate::harness::{Cluster, commit_lines, query_lines, query_rows, wait_for_lines, wait_until};

/// Returns a cluster with the table `stock`, and one client's connections to its first two nodes.
async fn start_with_pool() -> (Cluster, [Client; 2]) {
    let cluster = Cluster::start(6, 3).await;
    let pool = [cluster.connect_client(0).await, cluster.connect_client(1).await];
    query_rows(&pool[0], "CREATE TABLE stock (id int PRIMARY KEY, quantity int)").await;
    query_rows(&pool[0], "CALL rumordb.wait_until_visible()").await;
    (cluster, pool)
}

#[tokio::test]
async fn every_kind_of_read_sees_an_insert_at_another_node() {
    let (_cluster, pool) = start_with_pool().await;
    let statements = [
        "SELECT quantity FROM stock WHERE id = KEY",
        "UPDATE stock SET quantity = quantity + 0 WHERE id = KEY RETURNING quantity",
        "DELETE FROM stock WHERE id = KEY RETURNING quantity",
        "INSERT INTO stock VALUES (KEY, 0) ON CONFLICT (id) \
         DO UPDATE SET quantity = stock.quantity + 0 RETURNING quantity",
        "BEGIN; SELECT 1 FROM stock WHERE id = -1; SELECT quantity FROM stock WHERE id >= KEY; END",
    ];
    for (key, statement) in statements.iter().cycle().take(20).enumerate() {
        query_rows(&pool[key % 2], &format!("INSERT INTO stock VALUES ({key}, 10)")).await;
        let sql = statement.replace("KEY", &key.to_string());
        assert_eq!(query_lines(&pool[1 - key % 2], &sql).await, ["10"], "{sql}");
    }
}

#[tokio::test]
async fn reads_after_a_failover_see_the_write_at_a_killed_or_paused_node() {
    for signal in [Signal::KILL, Signal::STOP] {
        let (cluster, [first, second]) = start_with_pool().await;
        query_rows(&first, "INSERT INTO stock VALUES (1, 10), (2, 20)").await;
        cluster.send_signal(0, signal);
        assert_eq!(query_lines(&second, "SELECT quantity FROM stock WHERE id = 1").await, ["10"]);
        assert_eq!(second.execute("DELETE FROM stock WHERE id = 1", &[]).await.unwrap(), 1);
        assert_eq!(query_lines(&second, "SELECT quantity FROM stock").await, ["20"]);
    }
}

#[tokio::test]
async fn writes_before_and_after_a_failover_become_visible_in_order() {
    let (cluster, [first, second]) = start_with_pool().await;
    let analyst = cluster.connect_client(1).await;
    query_rows(&analyst, "SET rumordb.session_token = ''").await;
    // The later commit belongs to a transaction whose cut precedes the earlier one.
    query_rows(&second, "BEGIN; SELECT * FROM stock; INSERT INTO stock VALUES (2, 10)").await;
    query_rows(&first, "INSERT INTO stock VALUES (1, 10)").await;
    cluster.kill_nodes(&[0]).await;
    query_rows(&second, "COMMIT").await;
    let mut ids = Vec::new();
    wait_until("id 2 is visible", async || {
        ids = query_lines(&analyst, "SELECT id FROM stock ORDER BY id").await;
        ids.contains(&"2".to_owned())
    })
    .await;
    assert_eq!(ids, ["1", "2"]);
}

#[tokio::test]
async fn updates_and_deletions_right_after_a_heal_find_the_rows_of_the_other_side() {
    let (cluster, _) = start_with_pool().await;
    cluster.stop_nodes().await;
    for node in cluster.list_nodes() {
        let path = cluster.get_directory().join(format!("config/{}/node.toml", node.name));
        let settings = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("region_link_mbit_per_second = 1\n{settings}")).unwrap();
    }
    cluster.restart_nodes().await;
    cluster.wait_until_up().await;
    let [near, far] = [cluster.connect_client(0).await, cluster.connect_client(1).await];
    let analyst = cluster.connect_client(0).await;
    query_rows(&analyst, "SET rumordb.session_token = ''").await;
    let statements = [
        "UPDATE stock SET quantity = 1 WHERE id = KEY + 1",
        "UPDATE stock SET quantity = quantity / 5 WHERE id - 2 = KEY",
        "DELETE FROM stock WHERE id = KEY + 3",
        "DELETE FROM stock WHERE id - 4 = KEY",
    ];
    let pool = join_all(statements.map(|_| cluster.connect_client(0))).await;
    // The backlog grows until the statements start before it has been reconciled.
    for key in [20_000, 80_000, 320_000] {
        cluster.partition_network(&[0, 3]).await;
        // With a backlog on both sides, no replica can serve both until it has been reconciled.
        let format_line = |id| format!("{id}\t{}\n", rand::random::<i32>());
        commit_lines(&far, "stock", (key + 5..2 * key).map(format_line)).await;
        commit_lines(&analyst, "stock", (-2 * key..-key).map(format_line)).await;
        let rows = (1..=4).map(|offset| format!("({}, 10)", key + offset)).join(", ");
        query_rows(&far, &format!("INSERT INTO stock VALUES {rows}")).await;
        let sql =
            format!("SELECT quantity FROM stock WHERE id - {key} BETWEEN 1 AND 4 ORDER BY id");
        let lookup = format!("SELECT 1 FROM stock WHERE id = {}", key + 1);
        cluster.heal_network().await;
        wait_for_lines(&analyst, "SELECT state FROM system.nodes WHERE node = 'n1'", &["up"]).await;
        let was_reconciling = query_lines(&analyst, &lookup).await.is_empty();
        let changes = pool.iter().zip(statements).map(async |(client, statement)| {
            client.execute(&statement.replace("KEY", &key.to_string()), &[]).await.unwrap()
        });
        assert_eq!(join_all(changes).await, [1; 4]);
        assert_eq!(query_lines(&near, &sql).await, ["1", "2"]);
        wait_for_lines(&analyst, &sql, &["1", "2"]).await;
        if was_reconciling {
            return;
        }
    }
    panic!("each backlog was reconciled before node 0 reported node 1 as up");
}
