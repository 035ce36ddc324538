//! Compares aggregates, sorts and windows over many batches with single-process DataFusion.

use itertools::iproduct;
use rumordb_execution::ExecutorOptions;

use super::fixture::{Fixture, TINY_THRESHOLDS};
use super::tables::generate_tables;
use crate::distribute::Thresholds;
use crate::{JoinStrategy, QuerySettings};

/// Runs `queries` without fused scans, on two nodes with `memory_limit` bytes and 900 sales per `scale`.
async fn compare_queries(
    thresholds: Thresholds,
    memory_limit: usize,
    scale: i64,
    queries: impl IntoIterator<Item: AsRef<str>>,
) {
    let directory = tempfile::tempdir().unwrap();
    let spill_directory = Some(directory.path().to_owned());
    let options = ExecutorOptions {
        query_thread_count: 2,
        memory_limit,
        spill_directory,
        ..Default::default()
    };
    let fixture = Fixture::start_with_options(2, thresholds, options, generate_tables(scale)).await;
    let settings = QuerySettings { join_strategy: JoinStrategy::Shuffle, ..Default::default() };
    for sql in queries {
        let sql = sql.as_ref();
        let results = [fixture.run_query(sql, settings).await, fixture.run_reference(sql).await];
        let [mut actual, mut expected] = results.map(|rows| rows.expect(sql));
        if !sql.contains("sales ORDER BY") {
            actual.sort();
            expected.sort();
        }
        assert!(
            !expected.is_empty() && actual.len() == expected.len(),
            "{sql}: {} rows",
            actual.len()
        );
        assert_eq!(actual.iter().zip(&expected).find(|rows| rows.0 != rows.1), None, "{sql}");
    }
    fixture.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn aggregates_that_spill_equal_the_reference() {
    // The groups of one thread may take an eighth of the limit, and each key needs several times that.
    let keys = [
        "nullif(id % 29000, 5) * 1000003",
        "nullif(id % 9000, 5), tag",
        "repeat(tag, 20) || id % 7000",
        "(id % 30000)::numeric * 100000000000000000000, quantity > 2",
        "md5((id % 25000)::text)::uuid",
    ];
    let calls = "count(*), count(tag), sum(amount), min(quantity), max(k), \
        sum(100 / (quantity - 2)) FILTER (WHERE quantity > 2), count(*) FILTER (WHERE k > 9)";
    let queries = keys.map(|key| format!("SELECT {key}, {calls} FROM sales GROUP BY {key}"));
    let rollups = ["sales", "empty"].map(|table| {
        format!("SELECT tag, id, grouping(tag, id), {calls} FROM {table} GROUP BY ROLLUP (tag, id)")
    });
    compare_queries(TINY_THRESHOLDS, 1 << 20, 50, queries.iter().chain(&rollups)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partial_aggregate_that_stops_hashing_equals_the_reference() {
    // The groups are nearly unique, but the planner adds a combiner because `k` is skewed.
    let sql = "SELECT count(*), sum(n * n), sum(total * n) FROM (SELECT count(*) AS n, sum(s.quantity) AS total \
        FROM sales s, stores t GROUP BY CASE WHEN s.k = 7 THEN 0 ELSE s.id * 1000003 + t.id END, s.k) g";
    compare_queries(TINY_THRESHOLDS, 1 << 30, 30, [sql]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sorts_equal_the_reference() {
    let orderings = [
        "k DESC, tag NULLS FIRST, id",
        "quantity > 2, -amount::float8, amount::real, id DESC",
        "repeat(tag, 20) || k DESC NULLS LAST, id",
    ];
    let queries = iproduct!(orderings, ["", "LIMIT 1500", "OFFSET 30000 LIMIT 2"])
        .map(|(ordering, limit)| format!("SELECT id, tag FROM sales ORDER BY {ordering} {limit}"));
    compare_queries(Thresholds::new(1 << 30), 1 << 30, 40, queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn windows_equal_the_reference() {
    let calls = [
        "row_number() OVER t, rank() OVER p, dense_rank() OVER p, ntile(3) OVER t, lag(amount) OVER t, \
         lead(quantity, 2, -1) OVER t, lag(id, -3) OVER t, sum(quantity) OVER p, count(tag) OVER p, \
         max(quantity) OVER t, first_value(k) OVER t, count(*) OVER w, min(amount) OVER w",
        "sum(amount) OVER (t ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), \
         count(quantity) OVER (t ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING), \
         min(quantity) OVER (t ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING), \
         last_value(k) OVER (t ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING)",
        "lag(tag) OVER t, sum(quantity) FILTER (WHERE k > 9) OVER t",
        "lead(tag, 2) OVER t, max(amount) OVER (t ROWS BETWEEN 5 PRECEDING AND 1 PRECEDING), \
         min(quantity) OVER (t ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING), sum(amount::float8) OVER t, \
         sum(quantity::float8 / 3) OVER (t ROWS 2 PRECEDING), ntile(1000) OVER t",
        "count(*) OVER (w ORDER BY quantity RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING), \
         max(id) OVER (w ORDER BY quantity DESC RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING), \
         sum(id) OVER (w ORDER BY quantity NULLS FIRST RANGE BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING), \
         min(id) OVER (w ORDER BY amount DESC RANGE 1.25 PRECEDING), \
         count(*) OVER (w ORDER BY DATE '2026-01-01' + quantity RANGE INTERVAL '1 day 25 hours' PRECEDING)",
    ];
    let queries = iproduct!(calls, ["k", "id < 100"]).map(|(calls, keys)| {
        format!(
            "SELECT id, {calls} FROM sales \
             WINDOW w AS (PARTITION BY {keys}), p AS (w ORDER BY tag), t AS (w ORDER BY tag, id)"
        )
    });
    compare_queries(Thresholds::new(1 << 30), 1 << 30, 30, queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rank_filters_that_sort_several_times_equal_the_reference() {
    let queries = ["rank", "dense_rank"].map(|function| {
        format!(
            "SELECT * FROM (SELECT s.id, t.id AS store, {function}() OVER \
             (PARTITION BY s.tag ORDER BY s.amount + t.id DESC) AS n FROM sales s, stores t) r WHERE n <= 3"
        )
    });
    compare_queries(Thresholds::new(1 << 30), 1 << 30, 10, queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_rows_of_a_scan_equal_the_reference() {
    let orderings = [
        "id DESC",
        "k NULLS FIRST, id DESC",
        "k DESC NULLS LAST, id",
        "quantity DESC, tag DESC NULLS LAST, amount, id",
        "amount DESC, id",
        "tag, -id",
        "quantity > 2, amount::float8 / 3 DESC, id",
    ];
    let cases =
        [("", "LIMIT 1"), ("WHERE tag <> 'a' OR k > 9", "LIMIT 9 OFFSET 4"), ("", "LIMIT 5000")];
    let queries = iproduct!(orderings, cases).map(|(ordering, (filter, limit))| {
        format!("SELECT * FROM (SELECT * FROM sales {filter}) sales ORDER BY {ordering} {limit}")
    });
    compare_queries(Thresholds::new(1 << 30), 1 << 30, 100, queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rank_filters_that_hash_equal_the_reference() {
    let windows = [
        "PARTITION BY k % 500 ORDER BY quantity DESC, tag NULLS FIRST, id",
        "PARTITION BY tag, quantity ORDER BY k DESC NULLS LAST",
        "PARTITION BY (k % 500)::numeric * 100000000000000000000 ORDER BY amount",
        "PARTITION BY k % 500 ORDER BY amount * 100000000000000000000 DESC",
    ];
    let queries = iproduct!(windows, [("rank", 1), ("rank", 3), ("dense_rank", 2)]).map(
        |(window, (function, limit))| {
            format!(
                "SELECT * FROM (SELECT id, {function}() OVER ({window}) AS n FROM sales) r \
                 WHERE n <= {limit}"
            )
        },
    );
    compare_queries(Thresholds::new(1 << 30), 1 << 30, 40, queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn join_conditions_with_one_sided_parts_equal_the_reference() {
    // The last divides by zero for some build rows, whose pairs the `CASE` guards.
    let conditions = [
        "s.amount * 2 > i.amount / 3 + i.quantity",
        "CASE WHEN s.quantity * i.quantity <> s.quantity THEN s.amount > 100 / (i.quantity - 1) END",
    ];
    let queries = iproduct!(conditions, ["INNER", "FULL"]).map(|(condition, join_type)| {
        format!(
            "SELECT s.id, i.id FROM sales s {join_type} JOIN items i ON s.k = i.id AND {condition}"
        )
    });
    compare_queries(Thresholds::new(1 << 30), 1 << 30, 40, queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn float_sums_that_spill_equal_the_reference() {
    // Multiples of 0.25 have the same sum in any order.
    let sql = "SELECT id % 29000, sum(quantity::float8 / 4 - 1), sum(-0.0::float8 * id), \
        sum(CASE WHEN k = 7 THEN 'infinity'::float8 END), count(*) FROM sales GROUP BY 1";
    compare_queries(TINY_THRESHOLDS, 1 << 20, 50, [sql]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_rows_of_a_join_equal_the_reference() {
    let fixture = Fixture::start(3, TINY_THRESHOLDS, generate_tables(30)).await;
    // The first rows of `sales` suffice, except for the last three joins.
    let joins = [
        ("JOIN items i ON i.id = s.k", true),
        ("LEFT JOIN items i ON i.id = s.k WHERE i.id IS NULL OR i.amount > 5", true),
        ("JOIN lines i ON i.k = s.k WHERE s.tag > 'tag-2'", true),
        ("JOIN items i ON i.id = s.k AND (i.id + s.id) % 1000 = 7", false),
        ("RIGHT JOIN items i ON i.id = s.k", false),
        ("FULL JOIN items i ON i.id = s.k", false),
    ];
    let orderings = ["s.id DESC", "s.quantity NULLS FIRST, s.amount * 2 DESC, s.id"];
    for ((join, uses_candidates), ordering) in iproduct!(joins, orderings) {
        // Rows that are tied have equal columns.
        let sql = format!(
            "SELECT s.id, s.amount, i.id IS NULL FROM sales s {join} ORDER BY {ordering} LIMIT 4 OFFSET 1"
        );
        let actual = fixture.run_query(&sql, QuerySettings::default()).await.expect(&sql);
        assert_eq!(actual, fixture.run_reference(&sql).await.unwrap(), "{sql}");
        let plan = fixture.explain_query(&sql, QuerySettings::default()).await;
        let last_stages = plan.rsplit("\nStage 0").next().unwrap();
        assert_eq!(last_stages.contains("sales"), !uses_candidates, "{sql}\n{plan}");
    }
    fixture.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extremes_of_texts_equal_the_reference() {
    let queries = ["k", "id / 2", "ROLLUP (quantity)"].map(|key| {
        format!(
            "SELECT min(tag), max(repeat(tag, quantity) || id) FILTER (WHERE k > 9), count(*) \
             FROM sales GROUP BY {key}"
        )
    });
    compare_queries(Thresholds::new(1 << 30), 1 << 30, 40, queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn existence_tests_with_repeated_keys_equal_the_reference() {
    // `returns` is the smaller input, and so the build side.
    let conditions = ["s.k = r.k", "s.k = r.k AND s.tag = r.tag", "s.k IS NOT DISTINCT FROM r.k"];
    let tests = ["EXISTS", "NOT EXISTS", "r.id = 3 OR EXISTS"];
    let queries = iproduct!(tests, conditions).map(|(test, condition)| {
        format!("SELECT id FROM returns r WHERE {test} (SELECT 1 FROM sales s WHERE {condition})")
    });
    compare_queries(Thresholds::new(1 << 30), 1 << 30, 30, queries).await;
}
