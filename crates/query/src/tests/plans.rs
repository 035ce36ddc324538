//! Tests of the decisions of the planner, as `EXPLAIN` and the per-node usage show them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::DateTime;
use itertools::Itertools;
use rumordb_execution::TableOverlay;
use rumordb_types::{Operation, Value};

use super::fixture::{Fixture, TINY_THRESHOLDS};
use super::tables::generate_tables;
use crate::distribute::Thresholds;
use crate::{JoinStrategy, QueryRequest, QuerySettings, ShuffleScope};

const THRESHOLDS: Thresholds = Thresholds {
    bytes_per_task: 10_000.0,
    rows_per_thread: 500.0,
    merge_fan_in: 4,
    max_broadcast_bytes: 1e6,
    link_bytes_per_second: 125e6,
};
const AUTO: QuerySettings = QuerySettings {
    join_strategy: JoinStrategy::Auto,
    skew_handling: true,
    combiner: true,
    partial_aggregates: crate::PartialAggregates::Off,
    shuffle_scope: ShuffleScope::Auto,
};
const SHUFFLE: QuerySettings = QuerySettings { join_strategy: JoinStrategy::Shuffle, ..AUTO };
const RAW_SHUFFLE: QuerySettings = QuerySettings { combiner: false, ..SHUFFLE };

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strategies_follow_statistics_and_settings() {
    let broadcast = QuerySettings { join_strategy: JoinStrategy::Broadcast, ..AUTO };
    let semi_join = QuerySettings { join_strategy: JoinStrategy::SemiJoin, ..AUTO };
    let self_join = "SELECT * FROM sales a JOIN sales b ON a.amount = b.amount";
    let cases = [
        ("SELECT * FROM lines l JOIN sales s ON s.id = l.k", SHUFFLE, ": local"),
        ("SELECT * FROM sales s JOIN stores t ON s.k = t.k", AUTO, ": local"),
        ("SELECT * FROM sales s JOIN returns r ON s.k = r.k WHERE r.id < 9", AUTO, ": broadcast"),
        (self_join, AUTO, ": hash shuffle\n"),
        (self_join, AUTO, "both inputs of a self-join"),
        (self_join, broadcast, ": broadcast"),
        (self_join, semi_join, "semi-join reduction"),
        (
            "SELECT * FROM lines l JOIN sales s ON l.k = s.amount::int",
            SHUFFLE,
            ": hash shuffle of the",
        ),
        (
            "SELECT * FROM returns r LEFT JOIN sales s ON s.amount = r.amount WHERE r.id < 9",
            AUTO,
            "semi-join reduction",
        ),
        ("SELECT * FROM sales s JOIN items i ON s.k = i.id", SHUFFLE, "heavy hitters kept local"),
        (
            "SELECT * FROM items i LEFT JOIN sales s ON s.k = i.id",
            SHUFFLE,
            "heavy hitters kept local",
        ),
        (
            "SELECT id, (SELECT max(amount) FROM sales s WHERE s.k = i.k) FROM items i WHERE id < 9",
            AUTO,
            " IN ",
        ),
        (
            "SELECT id, (SELECT max(amount) FROM sales s WHERE s.k = i.k) FROM items i WHERE id < 200",
            AUTO,
            "LeftSemi join",
        ),
        ("SELECT id FROM sales WHERE (k, tag) IN (SELECT k, tag FROM returns)", AUTO, "Semi join"),
        (
            "WITH g AS (SELECT k, count(*) AS n FROM sales GROUP BY k) SELECT k FROM g WHERE n = (SELECT max(n) FROM g)",
            AUTO,
            "DataSourceExec",
        ),
        (
            "WITH g AS (SELECT k, count(*) AS n FROM sales GROUP BY k) SELECT * FROM g a JOIN g b ON a.n = b.k",
            AUTO,
            "computed once for several readers",
        ),
        (
            "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM sales",
            AUTO,
            "logarithmic_bucket",
        ),
        (
            "SELECT * FROM (SELECT id, rank() OVER (PARTITION BY tag ORDER BY amount) AS n FROM sales) r WHERE n <= 3",
            AUTO,
            "RankFilterExec",
        ),
        (
            "SELECT s.id FROM sales s LEFT JOIN returns r ON r.amount = s.amount WHERE r.id IS NULL",
            SHUFFLE,
            "LeftAnti join",
        ),
        (
            "SELECT k, count(DISTINCT id / 2), count(DISTINCT tag) FROM sales GROUP BY k ORDER BY 2 DESC LIMIT 2",
            AUTO,
            "DataSourceExec",
        ),
        (
            "SELECT id FROM returns r WHERE amount > (SELECT 1.2 * avg(amount) + avg(id) + avg(quantity) FROM sales s WHERE s.tag = r.tag)",
            SHUFFLE,
            "__scalar_sq",
        ),
        ("SELECT * FROM sales WHERE id = 5", AUTO, "1 of 9 partitions"),
        ("SELECT tag, count(*) FROM sales GROUP BY 1", SHUFFLE, "combiner"),
        ("SELECT tag, count(*) FROM sales GROUP BY 1", SHUFFLE, "merged by relays"),
        ("SELECT tag, count(*) FROM sales GROUP BY 1", RAW_SHUFFLE, "salted hash shuffle"),
        (
            "SELECT id % 300, count(*), sum(amount), avg(quantity), max(tag), min(amount) FROM sales GROUP BY 1",
            SHUFFLE,
            "regional combiner",
        ),
        (
            "SELECT id + 1, count(*) FROM sales GROUP BY 1",
            QuerySettings { shuffle_scope: ShuffleScope::EachRegion, ..AUTO },
            "split among the regions",
        ),
        ("SELECT id + 1, count(*) FROM sales GROUP BY 1", SHUFFLE, "aggregate of raw rows"),
        (
            "SELECT count(DISTINCT k), count(DISTINCT amount) FROM sales",
            SHUFFLE,
            "hash shuffle by value@",
        ),
        (
            "SELECT sum(s.amount * t.amount) FROM sales s JOIN items t ON s.quantity = t.k",
            SHUFFLE,
            "__partial_",
        ),
        ("SELECT id FROM items WHERE tag IN (SELECT tag FROM sales)", SHUFFLE, "combiner"),
        (
            "SELECT rank() OVER (PARTITION BY amount ORDER BY id) FROM sales",
            AUTO,
            "hash shuffle by amount",
        ),
    ];
    let fixture = Fixture::start(9, THRESHOLDS, generate_tables(20)).await;
    for (sql, settings, expected) in cases {
        let plan = fixture.explain_query(sql, settings).await;
        assert!(plan.contains(expected), "expected {expected:?} in the plan of {sql}:\n{plan}");
    }
    fixture.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn integer_product_is_computed_for_each_row() {
    let fixture = Fixture::start(9, THRESHOLDS, generate_tables(20)).await;
    let sql = "SELECT sum(s.k * t.k) FROM sales s JOIN items t ON s.quantity = t.quantity";
    let plan = fixture.explain_query(sql, SHUFFLE).await;
    assert!(!plan.contains("__partial_"), "a sum of factors would hide an overflow:\n{plan}");
    fixture.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn join_order_does_not_depend_on_the_written_order() {
    let fixture = Fixture::start(3, THRESHOLDS, generate_tables(5)).await;
    for tables in ["sales a", "sales b", "items i"].into_iter().permutations(3) {
        let tables = tables.join(", ");
        let sql = format!(
            "SELECT * FROM {tables} WHERE a.tag = b.tag AND a.amount = i.amount AND i.id = 1"
        );
        let plan = fixture.explain_query(&sql, SHUFFLE).await;
        let first_join = plan.lines().find(|line| line.contains("Inner join on"));
        assert!(first_join.is_some_and(|line| line.contains("amount")), "{sql}:\n{plan}");
    }
    fixture.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn skew_handling_balances_bytes_and_the_combiner_reduces_them() {
    let fixture = Fixture::start(9, THRESHOLDS, generate_tables(60)).await;
    let measure_bytes = async |sql, settings| {
        // The tasks of a slow node move to others, which then receive two shares of the shuffle.
        let deadline = Instant::now() + Duration::from_secs(120);
        let mut nodes = loop {
            let request = QueryRequest { settings, ..QueryRequest::default() };
            let (_, usage) = fixture.run_request(sql, request).await.unwrap();
            let task_nodes = usage.list_last_worker_nodes();
            if task_nodes.iter().all_unique() {
                break usage.list_nodes();
            }
            assert!(Instant::now() < deadline, "tasks of {sql} share a node: {task_nodes:?}");
        };
        // The coordinator relays exchanges that are as small as these.
        nodes.remove(fixture.choose_coordinator(sql));
        let byte_counts = nodes.iter().map(|node| node.1.bytes_received as f64).collect_vec();
        let total: f64 = byte_counts.iter().sum();
        (total, byte_counts.iter().copied().fold(0.0, f64::max) * nodes.len() as f64 / total)
    };
    let join = "SELECT sum(s.amount - i.amount), max(s.id), max(s.tag) FROM sales s LEFT JOIN items i ON s.k = i.id";
    let (_, plain_ratio) =
        measure_bytes(join, QuerySettings { skew_handling: false, ..RAW_SHUFFLE }).await;
    let (_, handled_ratio) = measure_bytes(join, RAW_SHUFFLE).await;
    let analysis = fixture.explain_query(&format!("ANALYZE {join}"), RAW_SHUFFLE).await;
    assert!(
        plain_ratio > 1.3 && handled_ratio < 1.1,
        "ratios {plain_ratio} and {handled_ratio}:\n{analysis}"
    );
    let grouping = "SELECT tag, sum(amount), max(id) FROM sales GROUP BY 1";
    let (raw_byte_count, _) = measure_bytes(grouping, RAW_SHUFFLE).await;
    let (combined_byte_count, _) = measure_bytes(grouping, SHUFFLE).await;
    assert!(
        raw_byte_count > 5.0 * combined_byte_count,
        "{raw_byte_count} and {combined_byte_count} bytes"
    );

    assert!(
        analysis.contains("in the last task on n")
            && analysis.contains("times the mean")
            && analysis.contains(" tasks: ended by ")
            && analysis.contains("actual output: 1 rows"),
        "{analysis}"
    );
    fixture.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn query_sees_the_start_time_and_the_writes_of_its_transaction() {
    let tables = generate_tables(1);
    let (rows, deleted_keys) = ([&build_row(1), &build_row(5000)], [&vec![Value::Integer(0)]]);
    let writes =
        rumordb_execution::EncodedWrites::encode(&tables[0].0, &rows, &deleted_keys).unwrap();
    let overlay = TableOverlay { writes: vec![writes], ..TableOverlay::default() };
    let request = QueryRequest {
        start_time: DateTime::from_timestamp(86_400, 0),
        uncommitted: HashMap::from([(tables[0].0.id, Arc::new(overlay))]),
        ..QueryRequest::default()
    };
    let fixture = Fixture::start(3, TINY_THRESHOLDS, tables).await;
    let sql = "SELECT count(*), min(s.id), max(s.id), max(now()::date) FROM sales s LEFT JOIN items i ON i.id = s.k";
    assert_eq!(fixture.run_request(sql, request).await.unwrap().0, ["900|1|5000|1970-01-02"]);
    fixture.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn order_of_a_subquery_is_computed_only_where_it_is_used() {
    let first_sales = "(SELECT DISTINCT ON (amount) amount, k FROM sales ORDER BY amount, id) s";
    let groups = "(SELECT amount, max(k) AS k FROM sales GROUP BY 1 ORDER BY 1) s";
    let cases = [
        (
            format!(
                "SELECT i.tag, count(*) FROM {first_sales} JOIN items i ON i.id = s.k GROUP BY 1"
            ),
            false,
        ),
        (format!("SELECT i.tag, s.amount FROM {groups} JOIN items i ON i.id = s.k"), false),
        (format!("SELECT * FROM {groups}"), true),
        (
            format!(
                "SELECT count(*) FROM (SELECT * FROM {groups} LIMIT 5) t JOIN items i ON i.id = t.k"
            ),
            true,
        ),
    ];
    let fixture = Fixture::start(3, THRESHOLDS, generate_tables(20)).await;
    for (sql, expects_merge) in cases {
        let plan = fixture.explain_query(&sql, AUTO).await;
        assert_eq!(plan.contains("SortPreservingMergeExec"), expects_merge, "{sql}\n{plan}");
    }
    fixture.shutdown().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_that_becomes_frequent_after_the_load_is_a_heavy_hitter() {
    let tables = generate_tables(20);
    let items = tables[2].0.clone();
    let mut fixture =
        Fixture::start(3, Thresholds { rows_per_thread: 10_000.0, ..THRESHOLDS }, tables).await;
    let sql = "SELECT * FROM items a JOIN items b ON a.amount = b.amount";
    let count_heavy_hitters = async |fixture: &Fixture| {
        let plan = fixture.explain_query(sql, SHUFFLE).await;
        let (_, text) = plan.split_once("heavy hitters kept local: ").unwrap_or(("", "0)"));
        text.split(')').next().unwrap().parse::<usize>().unwrap()
    };
    let initial_count = count_heavy_hitters(&fixture).await;
    let inserts = (10_000..10_300).map(|id| Operation::Insert { row: build_row(id) });
    fixture.commit_operations(items, inserts.collect()).await;
    assert_eq!((initial_count, count_heavy_hitters(&fixture).await), (0, 1));
    fixture.shutdown().await;
}

fn build_row(id: i64) -> Vec<Value> {
    vec![Value::Integer(id), Value::Integer(0), Value::Null, Value::Decimal(0), Value::Null]
}
