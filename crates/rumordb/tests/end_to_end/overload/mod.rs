//! More work than the nodes have memory, threads or disk space for.

mod bulk_writes;
mod cancellation;
mod disk;
mod memory;
mod retained_memory;

use tokio_postgres::Client;

use crate::harness::{Cluster, query_rows, try_query_lines, wait_for_lines};

/// The rows of the table `numbers`. Joining it with itself gives inputs of any size.
const ROW_COUNT: u64 = 1500;

async fn create_numbers(cluster: &Cluster) -> Client {
    let client = cluster.connect_client(0).await;
    query_rows(&client, "CREATE TABLE numbers (id BIGINT PRIMARY KEY)").await;
    query_rows(
        &client,
        &format!("INSERT INTO numbers SELECT * FROM generate_series(1, {ROW_COUNT})"),
    )
    .await;
    // The plans of these tests depend on the statistics of each node's own replicas.
    query_rows(&client, "CALL rumordb.wait_until_visible()").await;
    client
}

/// Returns the rows of `sql`, one per line, or its SQLSTATE.
async fn query_outcome(client: &Client, sql: &str) -> String {
    match try_query_lines(client, sql).await {
        Ok(lines) => lines.join("\n"),
        Err(error) => {
            let error = error.as_db_error().unwrap_or_else(|| panic!("{sql:.100}: {error}"));
            println!("{sql:.100}: {error}");
            error.code().code().to_owned()
        }
    }
}

/// Waits until no node holds a query, memory or a temporary file.
async fn wait_until_released(client: &Client) {
    let sql = "SELECT query_count, reserved_bytes, spilled_bytes FROM system.resources";
    wait_for_lines(client, sql, &["0|0|0"; 3]).await;
}

#[tokio::test]
async fn statements_past_a_limit_are_refused_and_the_connection_stays_usable() {
    let cluster = Cluster::start(1, 1).await;
    let client = create_numbers(&cluster).await;
    let cases = [
        (format!("SELECT {}1{}", "(".repeat(100_000), ")".repeat(100_000)), "54001"),
        (format!("SELECT id{} FROM numbers", " + id".repeat(100_000)), "54001"),
        (format!("SELECT 1 FROM numbers{}", ", numbers".repeat(5000)), "54001"),
        (format!("SELECT 1{}", ",1".repeat(500_000)), "54000"),
        (format!("SELECT '{}'", "a".repeat(64 << 20)), "54000"),
        ("SELECT min(id) FROM numbers".into(), "1"),
    ];
    for (sql, expected) in cases {
        assert_eq!(query_outcome(&client, &sql).await, expected);
    }
}
