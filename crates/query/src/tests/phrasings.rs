//! Ways to write a star query that the planner reduces to a fused scan, and similar queries for which
//! those rewrites would be wrong.

use itertools::Itertools;

use super::fixture::{Fixture, TINY_THRESHOLDS};
use super::tables::generate_tables;
use crate::QuerySettings;

const GROUPS: &str = "(SELECT k, tag, sum(amount) AS a, sum(quantity) AS q, count(quantity) AS n, min(amount) AS m FROM sales GROUP BY 1, 2) g JOIN items i ON i.id = g.k";
const FUSED: &str = "with items on (k), combiner\n";

/// Each query, and whether one scan joins `sales` with `items` and aggregates them.
const QUERIES: &[(&str, bool)] = &[
    (
        "SELECT i.tag, sum(q * i.amount), sum(n * i.amount - a), min(m), max(g.k), sum(CASE WHEN g.tag = 'tag-1' THEN a ELSE 0 END) FROM $GROUPS GROUP BY ROLLUP (1)",
        true,
    ),
    ("SELECT i.tag, sum(q * i.amount - a) FROM $GROUPS GROUP BY 1", false),
    ("SELECT i.tag, sum(a), count(*) FROM $GROUPS GROUP BY 1", false),
    ("SELECT i.tag, sum(a + 1) FROM $GROUPS GROUP BY 1", false),
    ("SELECT i.tag, sum(a * n) FROM $GROUPS GROUP BY 1", false),
    ("SELECT i.tag, max(m) FROM $GROUPS GROUP BY 1", false),
    ("SELECT i.tag, sum(a) FROM $GROUPS WHERE a > i.amount GROUP BY 1", false),
    ("SELECT count(DISTINCT s.id), sum(i.amount) FROM sales s, items i WHERE i.id = s.k", true),
    ("SELECT count(DISTINCT i.id) FROM sales s JOIN items i ON i.id = s.k", false),
    ("SELECT count(DISTINCT s.id) FROM sales s LEFT JOIN lines l ON l.k = s.k", false),
    (
        "SELECT v, s.tag, count(*), sum(s.amount * i.amount / 3) FROM (VALUES (1), (1), (2), (9), (NULL)) t(v) LEFT JOIN sales s ON s.quantity = v LEFT JOIN items i ON i.id = s.k GROUP BY 1, 2",
        true,
    ),
    (
        "SELECT v, count(*), sum(s.amount * i.amount) FROM (VALUES (1), (3), (9)) t(v) JOIN sales s ON s.quantity >= v JOIN items i ON i.id = s.k GROUP BY 1",
        true,
    ),
    (
        "SELECT v, sum(i.amount) FROM (VALUES (1), (9)) t(v) LEFT JOIN sales s ON s.quantity = v LEFT JOIN items i ON i.id = coalesce(s.k, 1) GROUP BY 1",
        false,
    ),
    (
        "SELECT tag, sum(x), count(x), max(x) FROM (SELECT i.tag, s.amount * i.amount AS x FROM sales s JOIN items i ON i.id = s.k UNION ALL SELECT tag, -quantity FROM sales) t GROUP BY 1",
        true,
    ),
    (
        "SELECT DISTINCT left(i.tag, 3), avg(s.amount) OVER w, count(*) OVER w FROM sales s JOIN items i ON i.id = s.k WINDOW w AS (PARTITION BY i.tag)",
        true,
    ),
    (
        "SELECT DISTINCT s.tag, sum(s.amount) OVER (PARTITION BY i.tag) FROM sales s JOIN items i ON i.id = s.k",
        true,
    ),
    (
        "SELECT DISTINCT i.tag, sum(s.amount) OVER (PARTITION BY i.tag ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) FROM sales s JOIN items i ON i.id = s.k",
        false,
    ),
    (
        "SELECT upper(i.tag) || s.quantity, bit_xor(s.id + 1), bit_xor(100 / (s.quantity - 1)) FILTER (WHERE s.quantity > 1) FROM sales s JOIN items i ON i.id = s.k GROUP BY 1",
        false,
    ),
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn phrasings_are_fused_only_where_that_keeps_their_results() {
    let fixture = Fixture::start(3, TINY_THRESHOLDS, generate_tables(10)).await;
    for &(sql, is_fused) in QUERIES {
        let sql = sql.replace("$GROUPS", GROUPS);
        let results = [
            fixture.run_query(&sql, QuerySettings::default()).await,
            fixture.run_reference(&sql).await,
        ];
        let [actual, expected] =
            results.map(|rows| rows.unwrap().into_iter().sorted().collect_vec());
        assert_eq!(actual, expected, "{sql}");
        let plan = fixture.explain_query(&sql, QuerySettings::default()).await;
        assert_eq!(plan.contains(FUSED), is_fused, "{sql}\n{plan}");
    }
    fixture.shutdown().await;
}
