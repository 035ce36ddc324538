//! Comparisons with long lists.

use itertools::Itertools;
use rumordb_sql::MAX_EXPANDED_ARRAY_LENGTH;

use crate::harness::{SqlCluster, check_sql, run_sql};

/// Returns `item_count` copies of `template`, with the numbers from 100 up in place of `#`.
fn build_list(template: &str, item_count: usize) -> String {
    (100..100 + item_count).map(|number| template.replace('#', &number.to_string())).join(", ")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_list_has_the_result_of_the_equivalent_short_list() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    let sql = "CREATE TABLE t AS SELECT a, b, 1 - a::float8 AS f, a * interval '1 month' AS i \
               FROM (VALUES (1), (2), (NULL)) x (a), (VALUES ('x'), ('y'), (NULL)) y (b)";
    check_sql(&client, sql, "9").await;
    for (predicate, filler) in [
        ("(a, b) IN ((1, 'x'), (2.5, 'y'), ...)", "(#, '#')"),
        ("(a, b) NOT IN ((1, NULL), (NULL, 'y'), (1, 'y'), ...)", "(#, '#')"),
        ("(a, b) IN ((NULL, NULL), ('2', 'x'), ...)", "(#, '#')"),
        ("(a, b) IN ((a, 'x'), (2::float8, 'y'), ...)", "(#, '#')"),
        ("(-f, i) IN ((0, '30 days'), ...)", "(#, '# years')"),
        ("(a, b::char(3)) IN ((1, 'x '), ...)", "(#, '#')"),
        ("(1, NULL) IN ((1, 2), ...)", "(#, #)"),
        ("(a, b) IN ((1, 'x'), ...)", "(a + #, b)"),
        ("b LIKE ANY (ARRAY['x%', ...])", "'#%'"),
        ("a < ALL (ARRAY[2, NULL, ...])", "#"),
    ] {
        let build_query = |item_count| {
            let predicate = predicate.replace("...", &build_list(filler, item_count));
            format!("SELECT {predicate} FROM t ORDER BY a, b")
        };
        let expected = run_sql(&client, &build_query(1)).await;
        assert!(expected.starts_with('['), "{predicate}: {expected}");
        check_sql(&client, &build_query(40), &expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn list_of_10000_composite_keys_is_planned() {
    let cluster = SqlCluster::start(3, 3).await;
    let client = cluster.connect_client(0).await;
    let sql = "CREATE TABLE t (a int, b int, PRIMARY KEY (a, b)); \
               INSERT INTO t VALUES (100, 100), (100, 101), (10099, 10099), (10100, 10100)";
    check_sql(&client, sql, "4").await;
    let list = build_list("(#, #)", 10_000);
    for (operator, expected) in [("IN", "[100; 10099]"), ("NOT IN", "[101; 10100]")] {
        let sql = format!("SELECT b FROM t WHERE (a, b) {operator} ({list}) ORDER BY b");
        check_sql(&client, &sql, expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_array_literal_has_the_result_of_the_equivalent_short_one() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    let sql = "CREATE TABLE t AS SELECT * FROM (VALUES (1, 'x'), (2, 'y'), (NULL, NULL)) v (a, b)";
    check_sql(&client, sql, "3").await;
    for expression in [
        "a = ANY ('{..., 2}')",
        "a <> ALL ('{1, NULL, ..., 5000000000}'::bigint[])",
        "a / 2.0 = ANY ('{..., 0.5}'::numeric[])",
        "1 - a::float8 = ANY ('{NaN, ..., -0}'::float8[])",
        "b::char(3) = ANY ('{..., \"x \"}'::varchar[])",
        "(SELECT min(n) FROM unnest('{NULL, ..., 0.25}'::numeric[]) AS n)",
    ] {
        let build_query = |item_count| {
            let expression = expression.replace("...", &build_list("#", item_count));
            format!("SELECT {expression} FROM t ORDER BY a")
        };
        let expected = run_sql(&client, &build_query(1)).await;
        assert!(expected.starts_with('['), "{expression}: {expected}");
        check_sql(&client, &build_query(MAX_EXPANDED_ARRAY_LENGTH), &expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_array_parameter_keeps_its_elements() {
    let cluster = SqlCluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    let samples = [Some("NULL"), None, Some(""), Some(" a,\"b\"\\{}")];
    let elements = samples.into_iter().cycle().take(MAX_EXPANDED_ARRAY_LENGTH + 1).collect_vec();
    let row = client.query_one("SELECT $1::text[], '' = ANY ($1)", &[&elements]).await.unwrap();
    assert!(row.get::<_, Vec<Option<&str>>>(0) == elements && row.get::<_, bool>(1));
}
