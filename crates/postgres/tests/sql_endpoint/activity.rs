//! The query history, `pg_stat_activity`, signals between connections, and table sizes.

use tokio_postgres::{Client, NoTls};

use crate::harness::{SqlCluster, check_sql, run_sql, wait_for_result};
use crate::protocol::ENDLESS_QUERY;

/// Creates the role `name`, and connects as it to node 1.
async fn connect_new_role(cluster: &SqlCluster, name: &str) -> Client {
    let sql = format!("CREATE ROLE {name} LOGIN PASSWORD 'hunter2'");
    check_sql(&cluster.connect_client(1).await, &sql, "0").await;
    let mut config = cluster.build_config(1);
    let (client, connection) = config.user(name).password("hunter2").connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_shows_a_role_its_own_statements_and_no_password() {
    let cluster = SqlCluster::start(2, 1).await;
    let administrator = cluster.connect_client(0).await;
    let sql = "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (0), (1), (2)";
    check_sql(&administrator, sql, "3").await;
    administrator.query("SELECT n FROM t WHERE n % 3 >= $1", &[&1]).await.unwrap();
    let analyst = connect_new_role(&cluster, "analyst").await;
    check_sql(&analyst, "SELECT 1 / 0", "error 22012").await;
    check_sql(&analyst, "ALTER ROLE absent PASSWORD 'hunter2'", "error").await;
    check_sql(&analyst, "ALTER ROLE analyst PASSWROD 'hunter2'", "error").await;

    let sql = "SELECT node, row_count, error_code, rows_scanned, duration_seconds > 0 \
               FROM system.query_history WHERE query LIKE 'SELECT n FROM t %$1'";
    check_sql(&administrator, sql, "[n0|2|NULL|3|t]").await;
    let sql =
        "SELECT node, user_name, error_code FROM system.query_history WHERE query = 'SELECT 1 / 0'";
    for client in [&administrator, &analyst] {
        check_sql(client, sql, "[n1|analyst|22012]").await;
    }
    let history = run_sql(&administrator, "TABLE system.query_history").await;
    assert!(history.contains("CREATE ROLE ...") && !history.contains("hunter2"), "{history}");
    let sql = "SELECT DISTINCT user_name FROM system.query_history";
    check_sql(&analyst, sql, "[analyst]").await;
    check_sql(&cluster.connect_client(1).await, "DROP ROLE analyst", "0").await;
    check_sql(&connect_new_role(&cluster, "analyst").await, sql, "[]").await;
}

/// Superset's SQL Lab stops a query with these statements.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connection_is_signalled_from_any_node_by_its_role_or_a_superuser() {
    let cluster = SqlCluster::start(2, 1).await;
    let administrator = cluster.connect_client(0).await;
    let analyst = connect_new_role(&cluster, "analyst").await;
    let other = connect_new_role(&cluster, "other").await;
    let id: i32 = analyst.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let source = format!("FROM pg_stat_activity WHERE pid='{id}'");
    check_sql(&other, "SELECT usename, state FROM pg_stat_activity", "[other|active]").await;
    check_sql(&other, &format!("SELECT pg_terminate_backend({id})"), "error 42501").await;
    check_sql(
        &other,
        "SELECT pg_cancel_backend(n) FROM (VALUES (0), (-1), (NULL)) v (n)",
        "[f; f; NULL]",
    )
    .await;
    check_sql(
        &administrator,
        &format!("SELECT 1 {source} AND pg_cancel_backend(pid)"),
        "error 0A000",
    )
    .await;
    for (function, expected) in
        [("pg_cancel_backend", "error 57014"), ("pg_terminate_backend", "error 57P01")]
    {
        let send_signal = async {
            let expected = format!("[active|{ENDLESS_QUERY}]");
            wait_for_result(&administrator, &format!("SELECT state, query {source}"), &expected)
                .await;
            let row =
                administrator.query_one(&format!("SELECT {function}(pid) {source}"), &[]).await;
            assert!(row.unwrap().get::<_, bool>(function));
        };
        tokio::join!(check_sql(&analyst, ENDLESS_QUERY, expected), send_signal);
    }
    // The connection can end before or after it has sent the result.
    let _ = other.simple_query("BEGIN; SELECT pg_terminate_backend(pg_backend_pid())").await;
    wait_for_result(&administrator, "SELECT usename FROM pg_stat_activity", "[rumordb]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn table_sizes_count_each_row_once() {
    let cluster = SqlCluster::start(4, 2).await;
    let client = cluster.connect_client(0).await;
    let sql = "CREATE TABLE sales (n int PRIMARY KEY); CREATE TABLE empty (n int); \
               CREATE TABLE stores (n int PRIMARY KEY) DISTRIBUTED REPLICATED; \
               CREATE VIEW all_sales AS TABLE sales; GRANT SELECT ON stores TO PUBLIC; \
               INSERT INTO stores VALUES (1), (2); INSERT INTO sales SELECT generate_series(1, 1000)";
    check_sql(&client, sql, "1000").await;
    check_sql(&client, "DELETE FROM sales WHERE n <= 10", "10").await;
    let sql = "SELECT table_name, row_count, replicated_bytes > 2 * stored_bytes, \
               stored_bytes = pg_table_size(table_name) FROM system.tables ORDER BY 1";
    wait_for_result(&client, sql, "[empty|0|f|t; sales|990|t|t; stores|2|t|t]").await;
    let analyst = connect_new_role(&cluster, "analyst").await;
    wait_for_result(&analyst, "SELECT table_name FROM system.tables", "[stores]").await;
}
