//! Statements at and past the documented limits.

use datafusion::execution::memory_pool::MemoryConsumer;
use itertools::Itertools;
use rumordb_execution::ExecutorOptions;

use crate::harness::{SqlCluster, check_sql, format_error, run_sql, wait_until};

/// Returns statements whose depth grows with `count`.
fn build_operator_chains(count: usize) -> [String; 4] {
    [
        format!("SELECT id{} FROM t", " + id".repeat(count)),
        format!("SELECT id FROM t WHERE id > 0{}", " OR id > 2".repeat(count / 2)),
        format!("SELECT id{} FROM t", "::bigint::int".repeat(count / 2)),
        format!("INSERT INTO t VALUES (0{})", " + 1".repeat(count)),
    ]
}

fn build_nested_statements(depth: usize) -> [String; 3] {
    let nest = |opening: &str, innermost, closing: &str| {
        format!("{}{innermost}{}", opening.repeat(depth), closing.repeat(depth))
    };
    [
        format!("SELECT {} FROM t", nest("abs(", "id", ")")),
        format!("SELECT {} FROM t", nest("CASE WHEN id > 0 THEN ", "id", " END")),
        format!("SELECT * FROM {}", nest("(SELECT * FROM ", "t", ") s")),
    ]
}

fn build_union(count: usize) -> String {
    format!("SELECT count(*) FROM ({}) s", vec!["SELECT id, 2 FROM t"; count].join(" UNION ALL "))
}

/// Returns `count` `WITH` queries, each of which is `query` over the `previous` one.
fn build_chain(count: usize, query: &str) -> String {
    let build_link =
        |index| format!("c{} AS ({})", index + 1, query.replace("previous", &format!("c{index}")));
    let links = (0..count).map(build_link).join(", ");
    format!("WITH c0 AS (SELECT id FROM t), {links} SELECT * FROM c{count}")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statements_within_the_limits_run() {
    let cluster = SqlCluster::start(3, 3).await;
    let client = cluster.connect_client(0).await;
    check_sql(&client, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)", "1").await;
    for sql in build_nested_statements(15) {
        check_sql(&client, &sql, "[1]").await;
    }
    check_sql(&client, &build_union(120), "[120]").await;
    for (sql, expected) in build_operator_chains(30).iter().zip(["[31]", "[1]", "[1]", "1"]) {
        check_sql(&client, sql, expected).await;
    }
    // These just pass the limits on the text and the plan.
    let [_, deepest_disjunction, ..] = build_operator_chains(496);
    let [_, _, deepest_casts, _] = build_operator_chains(148);
    for sql in [&[deepest_disjunction, deepest_casts][..], &build_nested_statements(50)].concat() {
        let result = run_sql(&client, &sql).await;
        assert!(!result.starts_with("error"), "{sql:.100}: {result:.300}");
    }
    let sql =
        format!("INSERT INTO t VALUES {}", (1000..6000).map(|id| format!("({id})")).join(","));
    check_sql(&client, &sql, "5000").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statements_past_the_limits_are_refused_and_the_connection_stays_usable() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    let relations = [build_union(5000), format!("SELECT 1 FROM t{}", ", t".repeat(5000))];
    for sql in
        [&build_operator_chains(50_000)[..], &build_nested_statements(51), &relations].concat()
    {
        check_sql(&client, &sql, "error 54001").await;
    }
    check_sql(&client, "CREATE TABLE t (id int PRIMARY KEY)", "0").await;
    let [deep_sum, _, deep_casts, _] = build_operator_chains(496);
    let deep_chain = build_chain(100, "SELECT id + 1 + 1 + 1 AS id FROM previous");
    let wide_chain = build_chain(40, "SELECT id FROM previous UNION ALL SELECT id FROM previous");
    let [repeated_call, repeated_test] =
        [("nullif(", ", false)"), ("(", " BETWEEN false AND true)")].map(|(opening, closing)| {
            format!("SELECT {}(id > 0){} FROM t", opening.repeat(40), closing.repeat(40))
        });
    for sql in [deep_sum, deep_casts, deep_chain, wide_chain, repeated_call, repeated_test] {
        check_sql(&client, &sql, "error 54001").await;
    }
    check_sql(&client, &format!("SELECT 1{}", ",1".repeat(500_000)), "error 54000").await;
    check_sql(&client, &format!("SELECT '{}'", "a".repeat(64 << 20)), "error 54000").await;
    let result = client.execute("SELECT 1 = ANY($1::int[])", &[&vec![0; 1_000_001]]).await;
    assert!(format_error(&result.unwrap_err()).starts_with("error 54000"));
    check_sql(&client, "SELECT 1", "[1]").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_statements_that_expand_to_large_plans_are_refused() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    let columns = (0..1000).map(|index| format!("c{index} int")).join(", ");
    check_sql(&client, &format!("CREATE TABLE t (id int PRIMARY KEY, {columns})"), "0").await;
    let wildcards = ["*"; 100_000].join(",");
    for sql in [
        format!("SELECT {wildcards} FROM t"),
        format!("SELECT {wildcards} FROM t WHERE id = 1"),
        format!("DELETE FROM t USING t AS u RETURNING {wildcards}"),
    ] {
        check_sql(&client, &sql, "error 54011").await;
    }
    let operand = format!("coalesce({})", ["id"; 5000].join(","));
    for sql in [
        format!("SELECT CASE {operand}{} END FROM t", " WHEN 1 THEN 1".repeat(20_000)),
        format!("SELECT ({operand}, 1) IN ({}) FROM t", ["(1, 1)"; 20_000].join(",")),
    ] {
        check_sql(&client, &sql, "error 54001").await;
    }
    let sql = format!("SELECT concat({})", ["$1::text"; 5000].join(","));
    let result = client.execute(&sql, &[&"a".repeat(8 << 20)]).await;
    assert!(format_error(&result.unwrap_err()).starts_with("error 54001"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_share_the_memory_limit_and_small_writes_do_not_need_it() {
    const MEMORY_LIMIT: usize = 8 << 20;
    let options = ExecutorOptions { memory_limit: MEMORY_LIMIT, ..ExecutorOptions::default() };
    let cluster = SqlCluster::start_with_options(1, 1, options).await;
    let [first, second] = [cluster.connect_client(0).await, cluster.connect_client(0).await];
    let pool = cluster.engines[0].get_executor().get_memory_pool();
    let build_insert = |id| format!("INSERT INTO t VALUES ({id}, '{}')", "a".repeat(3 << 20));
    check_sql(&first, "CREATE TABLE t (id int PRIMARY KEY, note text)", "0").await;
    check_sql(&first, &format!("BEGIN; {}; SAVEPOINT s", build_insert(1)), "0").await;
    check_sql(&first, &build_insert(2), "1").await;
    check_sql(&second, &build_insert(3), "error 53200").await;
    check_sql(&first, "ROLLBACK TO s", "0").await;
    check_sql(&second, &build_insert(3), "1").await;
    check_sql(&first, "COMMIT", "0").await;
    assert_eq!(pool.reserved(), 0);

    // These rows exceed the limit until they are compressed.
    let bulk_insert = "INSERT INTO t SELECT n, repeat('a', 200) FROM generate_series(10, 60009) n";
    check_sql(&first, bulk_insert, "60000").await;
    // With `RETURNING`, the statement cannot copy the table.
    let update = "UPDATE t SET note = note || 'b' WHERE id >= 10 RETURNING id";
    check_sql(&first, update, "error 53200").await;
    wait_until(|| pool.reserved() == 0).await;

    let query_memory = MemoryConsumer::new("query").register(pool);
    query_memory.grow(MEMORY_LIMIT);
    check_sql(&first, "INSERT INTO t VALUES (4, 'small')", "1").await;
    check_sql(&first, "UPDATE t SET note = 'changed' WHERE id = 4", "1").await;
    drop(query_memory);
    check_sql(&first, "SELECT id FROM t WHERE id < 10 ORDER BY id", "[1; 3; 4]").await;
}
