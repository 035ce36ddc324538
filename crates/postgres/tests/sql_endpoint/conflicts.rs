//! The writes that `system.conflicts` lists, and those that it does not.

use tokio_postgres::Client;

use crate::consistency::OWN_CLIENT;
use crate::harness::{SqlCluster, check_sql};

const SELECT: &str = "SELECT quantity FROM stock WHERE id = 1";
const UPDATE: &str = "UPDATE stock SET quantity = 9 WHERE id = 1";
const UPSERT: &str =
    "INSERT INTO stock VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity";
const WAIT: &str = "CALL rumordb.wait_until_visible()";
const LOST_UPDATE: &str = r#"concurrent_update|{"quantity": 9}"#;

/// Returns a cluster with the table `stock`, and connections without a token to `nodes`.
async fn start_pool(nodes: [usize; 2]) -> (SqlCluster, [Client; 2]) {
    let cluster = SqlCluster::start(3, 3).await;
    let clients = [cluster.connect_client(nodes[0]).await, cluster.connect_client(nodes[1]).await];
    let sql = "CREATE TABLE stock (id int PRIMARY KEY, quantity int); \
               INSERT INTO stock VALUES (1, 10), (2, 10)";
    check_sql(&clients[0], sql, "2").await;
    check_sql(&clients[0], WAIT, "0").await;
    (cluster, clients)
}

async fn run_on_each(clients: &[Client; 2], sql: &str) {
    for client in clients {
        client.batch_execute(sql).await.unwrap();
    }
}

/// Checks the kinds and the lost values of all conflicts, and deletes them.
async fn take_conflicts(clients: &[Client; 2], expected: &[&str]) {
    run_on_each(clients, WAIT).await;
    let sql = "SELECT kind, lost_values FROM system.conflicts ORDER BY 1, 2";
    check_sql(&clients[0], sql, &format!("[{}]", expected.join("; "))).await;
    check_sql(&clients[0], "DELETE FROM system.conflicts", &expected.len().to_string()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_transactions_that_write_an_equal_value_record_a_conflict() {
    for (nodes, setup) in [([0, 0], ""), ([0, 1], ""), ([0, 1], OWN_CLIENT)] {
        let (_cluster, clients) = start_pool(nodes).await;
        run_on_each(&clients, setup).await;
        let with_ddl = format!("{UPDATE}; CREATE TABLE IF NOT EXISTS log (id int)");
        for write in [UPDATE, UPSERT, &with_ddl] {
            run_on_each(&clients, &format!("BEGIN; {SELECT}; {write}")).await;
            run_on_each(&clients, "COMMIT").await;
            take_conflicts(&clients, &[LOST_UPDATE]).await;
        }
        run_on_each(&clients, &format!("BEGIN; {SELECT}")).await;
        run_on_each(&clients, &format!("{UPDATE}; COMMIT")).await;
        take_conflicts(&clients, &[LOST_UPDATE]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_is_judged_against_the_query_that_selected_its_row() {
    let (_cluster, clients) = start_pool([0, 0]).await;
    let in_transaction = format!("BEGIN; {UPDATE}; COMMIT");
    for (query, write) in
        [(SELECT, UPDATE), (SELECT, &*in_transaction), ("SELECT * FROM stock", UPSERT)]
    {
        run_on_each(&clients, query).await;
        run_on_each(&clients, "UPDATE stock SET quantity = quantity + 1 WHERE id = 2").await;
        run_on_each(&clients, write).await;
        take_conflicts(&clients, &[LOST_UPDATE]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequential_writes_of_one_pool_record_no_conflict() {
    let (_cluster, clients) = start_pool([0, 0]).await;
    run_on_each(&clients, "SELECT quantity FROM stock WHERE id = 2").await;
    run_on_each(&clients, UPDATE).await;
    for client in &clients {
        for sql in [SELECT, UPDATE, UPSERT] {
            client.batch_execute(sql).await.unwrap();
        }
    }
    run_on_each(&clients, UPDATE).await;
    run_on_each(&clients, SELECT).await;
    run_on_each(&clients, "UPDATE stock SET quantity = quantity * 2").await;
    take_conflicts(&clients, &[]).await;

    // The first connection has selected 9, and no query has shown it the product of the second.
    run_on_each(&clients, UPDATE).await;
    take_conflicts(&clients, &[r#"concurrent_update|{"quantity": 36}"#]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_changes_of_one_primary_key_record_a_conflict() {
    let (_cluster, clients) = start_pool([0, 0]).await;
    check_sql(&clients[0], "BEGIN; UPDATE stock SET id = 102 WHERE id = 2", "1").await;
    check_sql(&clients[1], "BEGIN; UPDATE stock SET id = 202 WHERE id = 2", "1").await;
    run_on_each(&clients, "COMMIT").await;
    take_conflicts(&clients, &[r#"concurrent_key_change|{"id": 202}"#]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn insert_after_a_visible_deletion_records_no_conflict() {
    let (_cluster, clients) = start_pool([0, 1]).await;
    run_on_each(&clients, OWN_CLIENT).await;
    check_sql(&clients[0], "DELETE FROM stock", "2").await;
    check_sql(&clients[0], WAIT, "0").await;
    check_sql(&clients[1], "INSERT INTO stock VALUES (1, 10), (2, 10)", "2").await;
    take_conflicts(&clients, &[]).await;
}
