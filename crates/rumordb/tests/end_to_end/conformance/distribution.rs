//! Large inputs are spread over the nodes, and large results stream.

use futures::{StreamExt, TryStreamExt};
use tokio_postgres::Client;

use super::random_queries::start_cluster;
use super::reference::ReferenceServer;
use crate::harness::query_lines;

const NODE_COUNT: usize = 7;
const SETUP_SQL: &str = "
    CREATE TABLE facts (id integer PRIMARY KEY, owner_id integer, amount integer);
    CREATE TABLE owners (owner_id integer PRIMARY KEY, group_id integer);
    CREATE TABLE groups (group_id integer PRIMARY KEY, label text);
    INSERT INTO facts SELECT n, n * 31 % 2000, nullif(n * 7919 % 30011, 5) FROM generate_series(1, 40000) n;
    INSERT INTO owners SELECT n, n % 50 FROM generate_series(0, 1999) n;
    INSERT INTO groups SELECT n, 'group ' || n FROM generate_series(0, 49) n";

/// The select lists of queries over `facts`, each with an integer `value`.
const SELECT_LISTS: [&str; 19] = [
    "id, count(amount) OVER (ORDER BY id ROWS 2 PRECEDING EXCLUDE CURRENT ROW) AS value",
    "id, sum(amount) OVER (ORDER BY id ROWS 2 PRECEDING EXCLUDE CURRENT ROW) AS value",
    "id, lag(amount) OVER (ORDER BY id) - lead(id, 3, 0) OVER (ORDER BY id) AS value",
    "id, lag(id, 5) OVER w + row_number() OVER w AS value",
    "id, sum(id) OVER (w ROWS BETWEEN 6 PRECEDING AND 2 FOLLOWING) AS value",
    "id, max(owner_id) OVER (ORDER BY amount DESC RANGE BETWEEN 20 PRECEDING AND 5 PRECEDING) AS value",
    "id, count(*) OVER (ORDER BY date '2000-01-01' + amount RANGE '1 month' PRECEDING) AS value",
    "id, sum(id) OVER (ORDER BY amount GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING) AS value",
    "DISTINCT amount AS id, owner_id AS value",
    "DISTINCT ON (amount) amount AS id, 1 AS value",
    "id, lag(amount) OVER (PARTITION BY owner_id ORDER BY id) AS value",
    "id, sum(amount) OVER (PARTITION BY owner_id ORDER BY id ROWS 3 PRECEDING) AS value",
    "id, row_number() OVER (ORDER BY amount DESC, id) AS value",
    "id, rank() OVER (ORDER BY amount NULLS FIRST) + dense_rank() OVER (ORDER BY owner_id) AS value",
    "id, ntile(7) OVER (ORDER BY amount, id) AS value",
    "id, (1e6 * (percent_rank() OVER (ORDER BY amount) + cume_dist() OVER (ORDER BY amount)))::int AS value",
    "id, sum(amount) OVER (ORDER BY owner_id) - count(amount) OVER (ORDER BY owner_id) AS value",
    "id, min(amount) FILTER (WHERE id > 100) OVER (ORDER BY owner_id, id ROWS UNBOUNDED PRECEDING) AS value",
    "id, sum(amount) OVER () - max(amount) OVER (PARTITION BY owner_id) AS value",
];

#[tokio::test]
async fn large_inputs_are_partitioned_and_large_results_stream() {
    let (cluster, server) =
        tokio::join!(start_cluster(NODE_COUNT, "task_row_count = 500\n"), ReferenceServer::start());
    let (client, reference) = (cluster.connect_client(0).await, server.connect_client().await);
    query_lines(&reference, SETUP_SQL).await;
    query_lines(&client, SETUP_SQL).await;
    query_lines(&client, "CALL rumordb.wait_until_visible()").await;
    for list in SELECT_LISTS {
        let sql = format!(
            "SELECT count(*), sum(id::numeric * value) FROM (SELECT {list} FROM facts WINDOW w AS (ORDER BY amount DESC, id)) t"
        );
        assert_eq!(query_lines(&client, &sql).await, query_lines(&reference, &sql).await, "{list}");
        if list.contains("EXCLUDE") {
            // One node computes such a frame (docs/sql.md). The cases check that no rewrite splits it wrongly.
            continue;
        }
        let share_sql = "SELECT max(bytes_received) / sum(bytes_received) FROM system.last_query";
        let share: f64 = query_lines(&client, share_sql).await[0].parse().unwrap();
        assert!(share < 0.6, "one node receives the fraction {share} of the bytes of {list}");
    }
    assert_sort_is_partitioned(&client, &reference).await;
    assert_join_order_follows_statistics(&client).await;
    assert_result_streams(&client).await;
}

async fn assert_sort_is_partitioned(client: &Client, reference: &Client) {
    let sql = "SELECT id FROM facts ORDER BY amount, id";
    assert!(query_lines(client, sql).await == query_lines(reference, sql).await);
    let plan = query_lines(client, &format!("EXPLAIN {sql}")).await.join("\n");
    let (workers, coordinator) = plan.split_once("on the coordinator").unwrap();
    assert!(workers.contains("SortExec") && !coordinator.contains("SortExec"), "{plan}");
}

/// The selective join of the two small tables comes first, in whatever order they are written.
async fn assert_join_order_follows_statistics(client: &Client) {
    query_lines(client, "SET rumordb.join_strategy = shuffle").await;
    for tables in ["facts, owners, groups", "facts, groups, owners", "groups, owners, facts"] {
        let sql = format!(
            "EXPLAIN SELECT id, label FROM {tables} WHERE facts.owner_id = owners.owner_id \
             AND owners.group_id = groups.group_id AND label = 'group 7'"
        );
        let plan = query_lines(client, &sql).await;
        let first_join = plan.iter().find(|line| line.contains("join on")).unwrap();
        assert!(first_join.contains("groups.group_id"), "{}", plan.join("\n"));
    }
    query_lines(client, "RESET rumordb.join_strategy").await;
}

/// The first rows arrive of a result of 1.6 billion rows, which exceeds the memory of the cluster.
async fn assert_result_streams(client: &Client) {
    let sql = "SELECT a.id, b.id FROM facts a, facts b";
    let rows = client.query_raw(sql, [0i32; 0]).await.unwrap();
    let rows: Vec<_> = rows.take(1000).try_collect().await.unwrap();
    assert_eq!(rows.len(), 1000);
}
