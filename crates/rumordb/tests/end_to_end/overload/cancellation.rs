//! Each way to end a query frees it on every node.

use std::time::Duration;

use tokio::task::JoinHandle;
use tokio_postgres::{Client, NoTls};

use super::{create_numbers, query_outcome, wait_until_released};
use crate::harness::{Cluster, query_lines, query_rows, wait_for_lines};

const FOUR_TABLES: &str = "numbers a, numbers b, numbers c, numbers d";
const BUSY_NODE_COUNT: &str = "SELECT count(*) FROM system.resources WHERE reserved_bytes > 0";

/// Starts a query that would compare 5e12 rows.
fn start_endless_query(client: Client) -> JoinHandle<String> {
    let sql = format!("SELECT count(*) FROM {FOUR_TABLES} WHERE a.id + b.id < c.id * d.id");
    tokio::spawn(async move { query_outcome(&client, &sql).await })
}

/// Returns a client whose joins run on all nodes.
async fn connect_analyst(cluster: &Cluster, index: usize) -> Client {
    let client = cluster.connect_client(index).await;
    query_rows(&client, "SET rumordb.join_strategy = broadcast").await;
    client
}

/// Calls `start_query`, which starts a query at n1, until one holds memory on all nodes. Returns its last result.
///
/// A node that is slow at the start of a query loses its tasks to the others, and gets none back.
async fn start_on_all_nodes<T>(operator: &Client, mut start_query: impl AsyncFnMut() -> T) -> T {
    for timeout in [10, 10, 20, 20, 30, 60].map(Duration::from_secs) {
        let query = start_query().await;
        let wait_for_memory = wait_for_lines(operator, BUSY_NODE_COUNT, &["3"]);
        if tokio::time::timeout(timeout, wait_for_memory).await.is_ok() {
            return query;
        }
        query_rows(operator, "DELETE FROM system.queries WHERE node = 'n1'").await;
        wait_until_released(operator).await;
    }
    panic!("no execution of the query has held memory on all 3 nodes");
}

#[tokio::test]
async fn cancel_request_deletion_and_timeout_free_a_running_query() {
    let cluster = Cluster::start(3, 3).await;
    let operator = create_numbers(&cluster).await;

    let start_query = async || {
        let client = connect_analyst(&cluster, 1).await;
        (client.cancel_token(), start_endless_query(client))
    };
    let (cancel_token, query) = start_on_all_nodes(&operator, start_query).await;
    cancel_token.cancel_query(NoTls).await.unwrap();
    assert_eq!(query.await.unwrap(), "57014");
    wait_until_released(&operator).await;

    let (_, query) = start_on_all_nodes(&operator, start_query).await;
    let sql = "SELECT node, user_name, left(query, 11) FROM system.queries ORDER BY started_at";
    let expected = ["n1|rumordb|SELECT coun", "n0|rumordb|SELECT node"];
    assert_eq!(query_lines(&operator, sql).await, expected);
    let deletion = operator.execute("DELETE FROM system.queries WHERE node = $1", &[&"n1"]);
    assert_eq!(deletion.await.unwrap(), 1);
    assert_eq!(query.await.unwrap(), "57014");
    wait_until_released(&operator).await;

    let client = connect_analyst(&cluster, 1).await;
    query_rows(&client, "SET statement_timeout = '2s'").await;
    assert_eq!(start_endless_query(client).await.unwrap(), "57014");
    wait_until_released(&operator).await;
}

#[tokio::test]
async fn disconnect_frees_a_running_query() {
    let cluster = Cluster::start(3, 3).await;
    let operator = create_numbers(&cluster).await;
    let dsn = cluster.get_node(1).dsn;
    let start_query = async || {
        let (client, connection) = tokio_postgres::connect(&dsn, NoTls).await.unwrap();
        let connection = tokio::spawn(connection);
        query_rows(&client, "SET rumordb.join_strategy = broadcast").await;
        (start_endless_query(client), connection)
    };
    let (query, connection) = start_on_all_nodes(&operator, start_query).await;
    query.abort();
    connection.abort();
    wait_until_released(&operator).await;
}

#[tokio::test]
async fn query_whose_client_does_not_read_is_freed_too() {
    let cluster = Cluster::start(3, 3).await;
    let operator = create_numbers(&cluster).await;
    let sql = format!("SELECT a.id, b.id, c.id, d.id FROM {FOUR_TABLES}");

    let open_cursor = async || {
        let client = connect_analyst(&cluster, 1).await;
        let script = format!("BEGIN; DECLARE result CURSOR FOR {sql}; FETCH 1 FROM result");
        query_rows(&client, &script).await;
        client
    };
    let client = start_on_all_nodes(&operator, open_cursor).await;
    query_rows(&operator, "DELETE FROM system.queries WHERE node = 'n1'").await;
    wait_until_released(&operator).await;
    assert_eq!(query_outcome(&client, "FETCH ALL FROM result").await, "57014");

    let start_query = async || {
        let client = connect_analyst(&cluster, 1).await;
        query_rows(&client, "SET statement_timeout = '10s'").await;
        (client.simple_query_raw(&sql).await.unwrap(), client)
    };
    let (_unread_rows, _client) = start_on_all_nodes(&operator, start_query).await;
    wait_until_released(&operator).await;
}

#[tokio::test]
async fn long_queries_wait_for_each_other_while_short_ones_and_writes_proceed() {
    let cluster = Cluster::start(3, 3).await;
    let client = create_numbers(&cluster).await;
    let mut queries = Vec::new();
    for index in 0..12 {
        queries.push(start_endless_query(connect_analyst(&cluster, index % 3).await));
    }
    wait_for_lines(&client, "SELECT count(*) FROM system.queries", &["13"]).await;
    // A query has no task at a node that was suspected when it started.
    let sql = "SELECT max(query_count - paused_query_count) <= 4, sum(paused_query_count) >= 8 FROM system.resources";
    wait_for_lines(&client, sql, &["t|t"]).await;
    query_rows(&client, "INSERT INTO numbers VALUES (-1)").await;
    assert_eq!(query_lines(&client, "SELECT min(id) FROM numbers").await, ["-1"]);
    query_rows(&client, "DELETE FROM system.queries WHERE query LIKE 'SELECT count%'").await;
    for query in queries {
        assert_eq!(query.await.unwrap(), "57014");
    }
    wait_until_released(&client).await;
}
