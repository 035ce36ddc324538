//! Compares distributed results with those of single-process DataFusion.
//!
//! Each query runs under a few combinations of settings, which rotate from query to query. With
//! `RUMORDB_EXHAUSTIVE_TESTS=1` it runs under all of them. `RUMORDB_RANDOM_QUERY_COUNT` sets the
//! number of random queries.

use itertools::{Itertools, iproduct};
use rumordb_execution::ExecutorOptions;

use super::fixture::{Fixture, TINY_THRESHOLDS};
use super::random_queries::generate_query;
use super::tables::generate_tables;
use crate::distribute::Thresholds;
use crate::{JoinStrategy, QuerySettings, ShuffleScope};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_on_one_node_equal_the_reference() {
    compare_queries(1, TINY_THRESHOLDS, list_fixed_queries()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_with_default_thresholds_equal_the_reference() {
    compare_queries(3, Thresholds::new(1 << 30), list_fixed_queries()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_on_seven_nodes_equal_the_reference() {
    compare_queries(7, TINY_THRESHOLDS, list_fixed_queries()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joins_of_every_type_equal_the_reference() {
    compare_queries(4, TINY_THRESHOLDS, generate_join_queries()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_queries_equal_the_reference() {
    let query_count =
        std::env::var("RUMORDB_RANDOM_QUERY_COUNT").map_or(40, |count| count.parse().unwrap());
    compare_queries(5, TINY_THRESHOLDS, (0..query_count).map(generate_query).collect()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joins_that_spill_equal_the_reference() {
    // Each input of each task needs over 2 MB as a hash table.
    let inputs = "(SELECT id, nullif(id % 29000, 5) AS k, tag FROM sales) a";
    let other = "(SELECT id, nullif(id % 31000, 9) - 2000 AS k, tag FROM sales) b";
    let settings = QuerySettings {
        join_strategy: JoinStrategy::Shuffle,
        combiner: false,
        ..QuerySettings::default()
    };
    for (node_count, condition) in
        [(1, "a.k = b.k AND a.tag <= b.tag"), (2, "a.k = b.k AND a.tag = b.tag")]
    {
        let directory = tempfile::tempdir().unwrap();
        let spill_directory = Some(directory.path().to_owned());
        let options = ExecutorOptions {
            memory_limit: 2 << 20,
            spill_directory,
            ..ExecutorOptions::default()
        };
        let fixture =
            Fixture::start_with_options(node_count, TINY_THRESHOLDS, options, generate_tables(80))
                .await;
        let joins = ["INNER", "LEFT", "RIGHT", "FULL"].map(|join_type| {
            format!("SELECT a.id, b.id FROM {inputs} {join_type} JOIN {other} ON {condition}")
        });
        let tests = ["EXISTS", "NOT EXISTS", "a.id = 3 OR EXISTS"].map(|test| {
            format!(
                "SELECT a.id FROM {inputs} WHERE {test} (SELECT 1 FROM {other} WHERE {condition})"
            )
        });
        for sql in joins.iter().chain(&tests) {
            let results =
                [fixture.run_query(sql, settings).await, fixture.run_reference(sql).await];
            let [actual, expected] = results.map(|rows| rows.unwrap().into_iter().sorted());
            assert!(actual.eq(expected), "{sql}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volatile_keys_are_evaluated_once_per_row() {
    // Each of the 900 sales draws one of 5 keys, which are ids of items.
    let cases = [
        (
            "SELECT count(*) FROM (SELECT $KEY AS k FROM sales s) s JOIN items i ON i.id = s.k",
            "900",
        ),
        (
            "SELECT count(i.id) FROM items i RIGHT JOIN (SELECT $KEY AS k FROM sales s) s ON i.id = s.k",
            "900",
        ),
        ("SELECT count(*) FROM sales s WHERE $KEY IN (SELECT id FROM items)", "900"),
        ("SELECT count(*) FROM sales s WHERE $KEY NOT IN (SELECT id FROM items)", "0"),
        ("SELECT count(*) FROM items WHERE id = 9 OR id IN (SELECT $KEY FROM sales s)", "6"),
        ("SELECT count(*) FROM sales s WHERE id = 9 OR $KEY IN (SELECT id FROM items)", "900"),
        ("SELECT count(DISTINCT $KEY), count(*) FROM sales s", "5|900"),
        ("SELECT count(*) FROM (SELECT $KEY, count(*) FROM sales s GROUP BY 1) t", "5"),
        (
            "SELECT count(*) FROM (SELECT array_agg(id ORDER BY id) FROM sales s GROUP BY $KEY) t",
            "5",
        ),
        ("SELECT count(*) FROM (SELECT count(*) FROM sales s GROUP BY ROLLUP ($KEY)) t", "6"),
        (
            "SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY $KEY) n FROM sales s) t WHERE n = 1",
            "5",
        ),
        (
            "SELECT count(DISTINCT n), max(n) FROM (SELECT row_number() OVER (ORDER BY $KEY) n FROM sales s) t",
            "900|900",
        ),
        (
            "SELECT count(DISTINCT n) FROM (SELECT count(*) OVER (ORDER BY $KEY) n FROM generate_series(1, 900) s (id)) t",
            "5",
        ),
        (
            "SELECT count(*) FROM (SELECT n, lag(n) OVER (ORDER BY id) m FROM (SELECT id, sum($KEY) OVER (ORDER BY id) n FROM sales s) t) u WHERE n - m BETWEEN 0 AND 4",
            "899",
        ),
    ];
    let fixture = Fixture::start(4, TINY_THRESHOLDS, generate_tables(1)).await;
    for ((sql, expected), join_strategy, combiner, shuffle_scope) in iproduct!(
        cases,
        [JoinStrategy::Auto, JoinStrategy::Shuffle],
        [true, false],
        [ShuffleScope::Auto, ShuffleScope::EachRegion]
    ) {
        let sql = sql.replace("$KEY", "floor(s.id * 0 + random() * 5)::bigint");
        let settings = QuerySettings {
            join_strategy,
            combiner,
            skew_handling: true,
            shuffle_scope,
            ..QuerySettings::default()
        };
        let actual = fixture.run_query(&sql, settings).await;
        assert_eq!(actual.unwrap(), [expected], "{sql} with {settings:?}");
    }
    fixture.shutdown().await;
}

fn list_fixed_queries() -> Vec<String> {
    let lines = include_str!("queries.sql").lines();
    lines.filter(|line| !line.starts_with("--")).map(str::to_owned).collect()
}

fn generate_join_queries() -> Vec<String> {
    let inputs = [
        ("sales", "items", "a.k = b.id"),
        ("items", "sales", "a.id = b.k"),
        ("items", "sales", "a.id = b.k AND b.quantity = 9"),
        ("items", "sales", "a.id = b.k AND a.amount < b.amount - 90"),
        ("sales", "returns", "a.k = b.k"),
        ("returns", "sales", "a.k = b.k AND a.tag = b.tag AND a.amount < b.amount"),
        ("lines", "items", "a.k = b.id"),
        ("lines", "sales", "a.k = b.k AND a.quantity = b.quantity"),
        ("items", "returns", "a.tag = b.tag AND a.quantity = 1"),
        ("stores", "sales", "a.k = b.k"),
        ("sales", "stores", "a.quantity = b.id"),
        ("stores", "stores", "a.k = b.id"),
        ("empty", "sales", "a.id = b.k"),
        ("returns", "empty", "a.k = b.k"),
        ("items", "returns", "a.amount > b.amount + 95"),
        ("stores", "items", "a.k > b.id + 10"),
    ];
    let mut queries = Vec::new();
    for (left, right, condition) in inputs {
        for join_type in ["INNER", "LEFT", "RIGHT", "FULL"] {
            queries.push(format!(
                "SELECT a.id, a.tag, b.id, b.amount FROM {left} a {join_type} JOIN {right} b ON {condition}"
            ));
        }
        for test in ["EXISTS", "NOT EXISTS", "a.quantity = 3 OR EXISTS"] {
            let subquery = format!("SELECT 1 FROM {right} b WHERE {condition}");
            queries.push(format!("SELECT a.id, a.k FROM {left} a WHERE {test} ({subquery})"));
        }
    }
    queries
}

async fn compare_queries(node_count: u16, thresholds: Thresholds, queries: Vec<String>) {
    let fixture = Fixture::start(node_count, thresholds, generate_tables(1)).await;
    let mut failures = Vec::new();
    for (index, sql) in queries.iter().enumerate() {
        let expected = normalize_rows(sql, fixture.run_reference(sql).await);
        for settings in choose_settings(index + usize::from(node_count)) {
            let actual = normalize_rows(sql, fixture.run_query(sql, settings).await);
            if let Some(difference) = describe_difference(&expected, &actual) {
                let plan = fixture.explain_query(sql, settings).await;
                failures.push(format!("{sql}\n{settings:?}\n{difference}\n{plan}"));
                break;
            }
        }
    }
    fixture.shutdown().await;
    assert!(failures.is_empty(), "{} failures:\n\n{}", failures.len(), failures.join("\n\n"));
}

fn choose_settings(rotation: usize) -> Vec<QuerySettings> {
    let all = iproduct!(ShuffleScope::ALL, [true, false], [true, false], JoinStrategy::ALL)
        .map(|(shuffle_scope, skew_handling, combiner, join_strategy)| QuerySettings {
            shuffle_scope,
            join_strategy,
            skew_handling,
            combiner,
            partial_aggregates: crate::PartialAggregates::Always,
        })
        .collect_vec();
    if std::env::var_os("RUMORDB_EXHAUSTIVE_TESTS").is_some() {
        return all;
    }
    vec![all[rotation % 4], all[4 + rotation * 5 % 12], all[32 + rotation * 7 % 32]]
}

type Rows = rumordb_types::SqlResult<Vec<String>>;

fn normalize_rows(sql: &str, rows: Rows) -> Rows {
    let is_ordered = sql.rsplit_once("ORDER BY").is_some_and(|(_, clause)| !clause.contains(')'));
    rows.map(|rows| if is_ordered { rows } else { rows.into_iter().sorted().collect() })
}

fn describe_difference(expected: &Rows, actual: &Rows) -> Option<String> {
    match (expected, actual) {
        (Ok(expected), Ok(actual)) if expected == actual => None,
        // Only errors in the data are expected. Any other error is a mistake in the test.
        (Err(expected), Err(actual))
            if expected.state == actual.state && expected.state.0[0] == b'2' =>
        {
            None
        }
        (Ok(expected), Ok(actual)) => Some(format!(
            "expected {} rows, got {}; first difference: {:?}",
            expected.len(),
            actual.len(),
            expected.iter().zip(actual).find(|pair| pair.0 != pair.1),
        )),
        _ => Some(format!(
            "expected {:?}, got {:?}",
            expected.as_ref().map(Vec::len),
            actual.as_ref().map(Vec::len)
        )),
    }
}
