//! Scripts of statements, each followed by a line `--> result`.
//!
//! The results in all scripts but `differences.sql` are those of PostgreSQL 15.

use itertools::Itertools;

use crate::harness::{SqlCluster, check_sql};

pub async fn run_script(script: &str) {
    let cluster = SqlCluster::start(3, 3).await;
    let client = cluster.connect_client(0).await;
    for (sql, result) in script.lines().tuples() {
        check_sql(&client, sql, result.strip_prefix("--> ").unwrap()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_have_the_results_of_postgresql() {
    run_script(include_str!("scripts/writes.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn assignments_convert_types_as_in_postgresql() {
    run_script(include_str!("scripts/assignments.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_and_settings_have_the_results_of_postgresql() {
    run_script(include_str!("scripts/transactions.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_statements_have_the_sqlstates_of_postgresql_and_store_nothing() {
    run_script(include_str!("scripts/errors.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_system_tables_and_refusals_are_as_documented() {
    run_script(include_str!("scripts/differences.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn views_and_changes_of_tables_have_the_results_of_postgresql() {
    run_script(include_str!("scripts/definitions.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn renamed_and_dropped_columns_have_the_results_of_postgresql() {
    run_script(include_str!("scripts/migrations.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn schemas_and_temporary_tables_have_the_results_of_postgresql() {
    run_script(include_str!("scripts/schemas.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn check_constraints_have_the_results_of_postgresql() {
    run_script(include_str!("scripts/checks.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cursors_have_the_results_of_postgresql() {
    run_script(include_str!("scripts/cursors.sql")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cursor_takes_parameters_and_returns_binary_rows_in_the_extended_protocol() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    let sql = "CREATE TABLE t AS SELECT n FROM generate_series(1, 30000) AS n WHERE n::int <= $1";
    assert_eq!(client.execute(sql, &[&20_000]).await.unwrap(), 20_000);
    check_sql(&client, "BEGIN", "0").await;
    let sql = "DECLARE c CURSOR FOR SELECT n::int FROM t WHERE n::int > $1 ORDER BY 1";
    client.execute(sql, &[&5]).await.unwrap();
    let fetch = client.prepare("FETCH 7000 FROM c").await.unwrap();
    let mut values: Vec<i32> = Vec::new();
    for expected_count in [7000, 7000, 5995, 0] {
        let rows = client.query(&fetch, &[]).await.unwrap();
        assert_eq!(rows.len(), expected_count);
        values.extend(rows.iter().map(|row| row.get::<_, i32>(0)));
    }
    assert!(values.into_iter().eq(6..=20_000));
}
