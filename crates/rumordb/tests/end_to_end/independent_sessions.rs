//! The commits of one client fail no query of another.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use tokio_postgres::Client;

use crate::harness::{Cluster, query_lines, query_rows};

async fn start_with_sales(node_count: usize) -> Cluster {
    let cluster = Cluster::start(node_count, node_count.min(3)).await;
    let client = cluster.connect_client(0).await;
    query_rows(&client, "CREATE TABLE sales (writer int)").await;
    query_rows(&client, "CALL rumordb.wait_until_visible()").await;
    cluster
}

/// Opens a connection to node `index` that shares no writes with the other connections.
async fn connect_separate_client(cluster: &Cluster, index: usize) -> Client {
    let client = cluster.connect_client(index).await;
    query_rows(&client, "SET rumordb.session_token = ''").await;
    client
}

/// Inserts `row_count` sales of `writer` through `clients` in turn, and passes the token on.
async fn alternate_writes(clients: &[Client], writer: usize, row_count: usize) {
    for index in 0..row_count {
        let (source, target) = (&clients[index % 2], &clients[(index + 1) % 2]);
        query_rows(source, &format!("INSERT INTO sales VALUES ({writer})")).await;
        let token = query_lines(source, "SHOW rumordb.session_token").await.remove(0);
        query_rows(target, &format!("SET rumordb.session_token = '{token}'")).await;
    }
}

#[tokio::test]
async fn session_does_not_depend_on_unread_writes_of_other_clients() {
    let cluster = &start_with_sales(6).await;
    // Writer 0 uses nodes 2 and 1. The others use nodes 0 and 1, and so depend on region r0.
    let connect_pair =
        |other| join_all([other, 1].map(|index| connect_separate_client(cluster, index)));
    let sessions = join_all([2, 0, 0, 0, 0].map(connect_pair)).await;
    let write_in_all_sessions = |row_count| {
        let sessions = sessions.iter().enumerate();
        join_all(
            sessions.map(move |(writer, clients)| alternate_writes(clients, writer, row_count)),
        )
    };
    write_in_all_sessions(20).await;
    tokio::join!(cluster.partition_network(&[0, 3]), write_in_all_sessions(10));
    write_in_all_sessions(2).await;
    let sql = "SELECT count(*) FROM sales WHERE writer = 0";
    assert_eq!(query_lines(&sessions[0][1], sql).await, ["32"]);
}

#[tokio::test]
async fn repeated_backfills_fail_no_read_of_their_own_or_of_another_client() {
    for node_count in [1, 3] {
        let cluster = start_with_sales(node_count).await;
        let office = connect_separate_client(&cluster, 0).await;
        let till = connect_separate_client(&cluster, node_count - 1).await;
        query_rows(&office, "CREATE TABLE items (id uuid PRIMARY KEY, price int)").await;
        let sql = "INSERT INTO items SELECT gen_random_uuid(), 0 FROM generate_series(1, 40000)";
        query_rows(&office, sql).await;
        let is_finished = AtomicBool::new(false);
        let update_prices = async {
            for price in 1..=2 {
                query_rows(&office, &format!("UPDATE items SET price = {price}")).await;
                let sql = format!("SELECT count(*) FROM items WHERE price = {price}");
                assert_eq!(query_lines(&office, &sql).await, ["40000"]);
            }
            is_finished.store(true, Ordering::Relaxed);
        };
        let count_sales = async {
            for row_count in (1..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                query_rows(&till, "INSERT INTO sales VALUES (0)").await;
                let counts = query_lines(&till, "SELECT count(*) FROM sales").await;
                assert_eq!(counts, [format!("{row_count}")]);
            }
        };
        tokio::join!(update_prices, count_sales);
    }
}
