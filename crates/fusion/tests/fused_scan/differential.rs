//! Results, result types and errors equal those of the plain plan.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rumordb_types::SqlState;

use crate::fixture::{Fixture, Mode};
use crate::tables::{generate_colliding_tables, generate_tables};

const MODES: [Mode; 3] = [Mode::SendKeys, Mode::FetchRows, Mode::WithoutCombiner];
const ITEMS: &str = "FROM sales s JOIN items i ON i.id = s.item_id";

/// Each query, and a part of the description of its leaves.
const QUERIES: &[(&str, &str)] = &[
    (
        "SELECT st.region, date_trunc('week', sold_at), sum(quantity * price - discount) $ITEMS JOIN stores st ON st.id = s.store_id GROUP BY 1, 2",
        "with stores on (store_id), combiner",
    ),
    (
        "SELECT s.item_id, category, price - cost, sum(quantity * price) $ITEMS GROUP BY 1, 2, 3",
        "combiner",
    ),
    (
        "SELECT count(*), sum(price), min(sold_at), avg(quantity) $ITEMS WHERE category = 'absent'",
        "combiner",
    ),
    (
        "SELECT count(*), max(quantity) FROM sales WHERE sold_at > TIMESTAMP '2000-01-01'",
        "combiner",
    ),
    (
        "SELECT round(price / (quantity + 20), 1), price / (quantity + 20) + cost, count(*) $ITEMS GROUP BY 1, 2",
        "combiner",
    ),
    (
        "SELECT CASE WHEN quantity <> 0 THEN round(price / quantity) END, count(*) $ITEMS GROUP BY 1",
        "combiner",
    ),
    ("SELECT store_id, count(DISTINCT item_id) FROM sales GROUP BY 1", "distinct values"),
    ("SELECT quantity, count(DISTINCT id) FROM sales GROUP BY 1", "distinct values"),
    ("SELECT code, count(DISTINCT id / 3 * 7 - 5000) FROM sales GROUP BY 1", "distinct values"),
    ("SELECT quantity, count(DISTINCT large) FROM sales GROUP BY 1", "distinct values"),
    ("SELECT quantity, count(DISTINCT customer_id) FROM sales GROUP BY 1", "distinct values"),
    (
        "SELECT day, count(DISTINCT customer_id) FROM sales WHERE store_id < 9 GROUP BY 1",
        "distinct values",
    ),
    ("SELECT DISTINCT code, quantity FROM sales", "combiner"),
    (
        "SELECT s.id, category, weight, volume, code || category $ITEMS WHERE store_id = 3",
        "with items",
    ),
    ("SELECT category, sum(weight), max(code) $ITEMS GROUP BY 1", "with items"),
    (
        "SELECT country, sum(price) $ITEMS JOIN makers m ON m.id = i.maker_id GROUP BY 1",
        "with makers",
    ),
    (
        "SELECT one, label, count(*) FROM sales s LEFT JOIN (SELECT id, 1 AS one, 'x' AS label FROM items WHERE price > 500) i ON i.id = s.item_id GROUP BY 1, 2",
        "left outer",
    ),
    (
        "SELECT label, count(label), count(*) FROM nothing n RIGHT JOIN sales s ON n.id = s.item_id GROUP BY 1",
        "left outer",
    ),
    ("SELECT count(*) FROM sales s JOIN nothing n ON n.id = s.item_id", "with nothing"),
    (
        "SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM items i WHERE i.id = s.item_id AND price > 300)",
        "anti",
    ),
    (
        "SELECT count(*) FROM sales s WHERE EXISTS (SELECT 1 FROM items i WHERE i.id = s.item_id AND i.cost > s.discount)",
        "with items",
    ),
    (
        "SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM items i WHERE i.id = s.item_id AND i.cost > s.discount)",
        "",
    ),
    (
        "SELECT count(*), count(price) FROM sales s LEFT JOIN items i ON i.id = s.item_id AND i.cost > s.discount",
        "",
    ),
    (
        "SELECT count(*) FROM sales WHERE item_id NOT IN (SELECT id FROM items WHERE price > 300)",
        "",
    ),
    (
        "SELECT category, count(*) FROM items i WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.item_id = i.id AND day > DATE '2025-01-01') GROUP BY 1",
        "by distinct keys",
    ),
    (
        "SELECT id FROM items WHERE price > 100 AND id IN (SELECT item_id FROM sales WHERE id > 6000)",
        "by distinct keys",
    ),
    (
        "SELECT id FROM stores st WHERE NOT EXISTS (SELECT 1 FROM sales WHERE quantity * 2 = st.id)",
        "by distinct keys",
    ),
    (
        "SELECT code FROM codes c WHERE EXISTS (SELECT 1 FROM sales s WHERE s.code = c.code AND quantity = 1)",
        "combiner",
    ),
    ("SELECT category, count(DISTINCT cost) $ITEMS GROUP BY 1", "distinct values"),
    ("SELECT count(DISTINCT item_id) FROM sales WHERE store_id > 100", "distinct values"),
    ("SELECT item_id IS NULL, count(DISTINCT item_id) FROM sales GROUP BY 1", "distinct values"),
    ("SELECT count(*) $ITEMS AND i.divisor = s.quantity", "with items"),
    (
        "SELECT rate, sum(bonus) FROM sales s JOIN codes c ON c.code = s.code LEFT JOIN offers o ON o.code = s.code AND o.store_id = s.store_id GROUP BY 1",
        "with offers",
    ),
    (
        "SELECT region, count(*) FROM sales s JOIN stores st ON st.id = s.quantity * 2 + 1 GROUP BY 1",
        "with stores",
    ),
    (
        "SELECT max(total) FROM (SELECT item_id, count(*) AS total FROM sales GROUP BY 1) t",
        "combiner",
    ),
    (
        "SELECT sum(large), sum(volume), min(volume), sum(large::numeric(38, 0) * quantity) $ITEMS",
        "combiner",
    ),
    (
        "SELECT category, min(code), max(category), bit_or(quantity), max(price / 7), sum(DISTINCT cost), count(*) $ITEMS GROUP BY ROLLUP (1)",
        "combiner",
    ),
    (
        "SELECT min(code), count(DISTINCT cost), sum(weight), sum(price / 3) $ITEMS WHERE category = 'absent'",
        "combiner",
    ),
    ("SELECT s.id, price / 3 * quantity, weight * cost $ITEMS WHERE store_id = 3", "with items"),
    (
        "SELECT quantity, sum(sqrt(discount) * quantity), sum(volume / 3), sum(-large / 7.0 / 3) $ITEMS GROUP BY 1",
        "combiner",
    ),
    // Each group has floats of a very different magnitude, or values that are no multiples of a unit.
    (
        "SELECT store_id, sum(weight * 2::float8 ^ (store_id * 45 - 1060)) FROM sales GROUP BY 1",
        "combiner",
    ),
    (
        "SELECT store_id, sum(x), min(x), max(x), count(x) FROM (SELECT store_id, CASE store_id WHEN 1 THEN 'NaN' WHEN 2 THEN '-0' WHEN 3 THEN '-Infinity' WHEN 4 THEN NULL WHEN 5 THEN 0 ELSE 500 - weight END AS x FROM sales) t GROUP BY 1",
        "combiner",
    ),
    // Joins, filters and projections as dimensions.
    (
        "SELECT one, country, count(*), sum(total) FROM sales s LEFT JOIN (SELECT i.id, 1 AS one, country, price / divisor AS total FROM items i JOIN makers m ON m.id = maker_id WHERE divisor > 0 AND (cost > 100 OR country = 'country-1')) d ON d.id = s.item_id GROUP BY 1, 2",
        "left outer semi-join with makers",
    ),
    (
        "SELECT country, region, count(*), count(d.id) FROM sales s LEFT JOIN (SELECT i.id, divisor, coalesce(country, 'none') AS country FROM items i LEFT JOIN makers m ON m.id = maker_id WHERE price > 300) d ON d.id = s.item_id AND quantity > divisor LEFT JOIN stores st ON st.id = divisor GROUP BY 1, 2",
        "left outer semi-join with makers",
    ),
    (
        "SELECT country, sum(amount) FROM sales s LEFT JOIN prices p ON p.item_id = s.item_id AND amount > quantity LEFT JOIN items i ON i.id = s.item_id LEFT JOIN makers m ON m.id = maker_id + store_id % 2 GROUP BY 1",
        "with makers",
    ),
    (
        "SELECT age, sum(amount), count(*) FROM sales s JOIN (SELECT *, row_number() OVER (PARTITION BY amount > 5, item_id ORDER BY valid_to DESC NULLS LAST, valid_from) AS age FROM prices) p USING (item_id) GROUP BY 1",
        "with prices",
    ),
    (
        "SELECT country, sum(total) FROM sales s JOIN (SELECT i.id, country, price + m.id AS total FROM makers m JOIN items i ON m.id = maker_id WHERE cost > m.id OR country = 'country-1') d ON d.id = s.item_id GROUP BY 1",
        "with makers",
    ),
    (
        "SELECT country, count(*) FROM sales s JOIN (items i LEFT JOIN makers m ON m.id = maker_id) ON i.id = s.item_id GROUP BY 1",
        "left outer semi-join with makers",
    ),
    (
        "SELECT count(*) FROM sales s WHERE item_id IN (SELECT i.id FROM items i JOIN offers o ON o.store_id = maker_id)",
        "",
    ),
    (
        "SELECT b.category, count(*) $ITEMS JOIN items b ON b.id = i.id GROUP BY 1",
        "(item_id), semi-join with items on (item_id)",
    ),
    // Keys of other types.
    (
        "SELECT label, count(*) FROM sales s LEFT JOIN shelves h ON h.code = s.code AND h.store_id = s.store_id GROUP BY 1",
        "with shelves",
    ),
    (
        "SELECT label, count(*) FROM sales s JOIN shelves h ON h.code = lower(s.code) AND h.store_id = quantity WHERE s.store_id = 3 GROUP BY 1",
        "with shelves",
    ),
    // Keys with several rows.
    (
        "SELECT o.code, date_trunc('day', sold_at), sum(bonus) FROM sales s JOIN offers o ON o.store_id = s.store_id AND discount BETWEEN bonus / 20 AND bonus / 10 GROUP BY 1, 2",
        "with offers",
    ),
    (
        "SELECT o.store_id, count(*), sum(price) FROM sales s LEFT JOIN offers o ON o.code = s.code AND bonus < 1 JOIN items i ON i.id = s.item_id + 0 GROUP BY 1",
        "left outer semi-join with offers",
    ),
    (
        "SELECT s.id, label, bonus FROM sales s JOIN shelves h ON h.code = s.code AND h.store_id < quantity JOIN offers o ON o.store_id = s.store_id AND o.code < 'code-10'",
        "with offers",
    ),
    (
        "SELECT count(*), sum(cost) FROM sales s JOIN items i ON i.maker_id = s.quantity WHERE price < 5",
        "with items",
    ),
    (
        "SELECT count(*), sum(rate) FROM sales s JOIN offers o ON o.store_id = s.store_id JOIN codes c ON c.code = o.code WHERE s.id < 2000",
        "with offers",
    ),
    // A price history, and aggregates and windows over it.
    (
        "SELECT total, count(*) FROM sales s LEFT JOIN (SELECT item_id, avg(amount) * 2 AS total FROM prices WHERE amount > 1 GROUP BY 1 HAVING count(*) > 1) p USING (item_id) GROUP BY 1",
        "left outer semi-join with prices",
    ),
    (
        "SELECT sum(amount) FROM sales s JOIN (SELECT DISTINCT ON (item_id) item_id, amount FROM prices ORDER BY item_id, valid_from DESC) p USING (item_id)",
        "with prices",
    ),
    (
        "SELECT sum(amount) FROM sales s JOIN (SELECT *, lead(valid_from) OVER (PARTITION BY item_id ORDER BY valid_from) AS next FROM prices) p ON p.item_id = s.item_id AND sold_at >= valid_from AND (sold_at < next OR next IS NULL)",
        "with prices",
    ),
    (
        "SELECT count(*) FROM sales s WHERE item_id IN (SELECT item_id FROM prices GROUP BY 1 HAVING max(amount) > 8)",
        "with prices",
    ),
    (
        "SELECT sum(n) FROM sales s JOIN (SELECT item_id, count(*) OVER (PARTITION BY amount) AS n FROM prices) p USING (item_id)",
        "",
    ),
    (
        "SELECT s.id, amount FROM sales s JOIN prices p ON p.item_id = s.item_id AND valid_from <= sold_at AND (valid_to IS NULL OR sold_at < valid_to)",
        "with prices",
    ),
    (
        "SELECT category, sum(amount) $ITEMS JOIN prices p ON p.item_id = i.id AND sold_at BETWEEN valid_from AND valid_to GROUP BY 1",
        "with prices on (item_id)",
    ),
    (
        "SELECT s.id, amount, valid_to IS NULL FROM sales s LEFT JOIN prices p ON p.item_id = s.item_id AND valid_from <= sold_at AND (valid_to IS NULL OR sold_at < valid_to)",
        "left outer semi-join with prices",
    ),
    (
        "SELECT count(*), count(amount) FROM prices p RIGHT JOIN sales s ON p.item_id = s.item_id AND (amount IS NULL OR amount > quantity) WHERE valid_to IS NULL OR sold_at < valid_to",
        "left outer semi-join with prices",
    ),
    // Subqueries as dimensions.
    (
        "SELECT upper(name), count(*) FROM sales s JOIN (VALUES (1, 'a'), (2, 'b'), (2, 'c'), (NULL, 'd')) v (k, name) ON k = quantity GROUP BY 1",
        "with a subquery",
    ),
    (
        "SELECT mean, sum(quantity * n) FROM sales s LEFT JOIN (SELECT code, avg(bonus) AS mean, count(*) AS n FROM offers GROUP BY 1) a ON a.code = s.code GROUP BY 1",
        "with a subquery",
    ),
    (
        "SELECT country, count(*) FROM sales s LEFT JOIN (items i JOIN makers m ON m.id = maker_id) ON i.id = s.item_id GROUP BY 1",
        "left outer semi-join with makers",
    ),
    (
        "SELECT count(*) FROM sales s WHERE item_id IN (SELECT id FROM items ORDER BY price, id LIMIT 500)",
        "with a subquery",
    ),
    (
        "SELECT count(*) FROM sales s JOIN (SELECT max(id) AS id FROM nothing GROUP BY label) n ON n.id = s.item_id",
        "with a subquery",
    ),
    // The rows that would cause an error are not used.
    ("SELECT sum(100 / divisor), sum(100 / quantity) $ITEMS WHERE quantity <> 0", "combiner"),
    (
        "SELECT sum(CASE WHEN quantity = 0 THEN 0 ELSE store_id / quantity END), sum(CASE WHEN quantity < 2 THEN large * quantity END) FROM sales",
        "combiner",
    ),
    (
        "SELECT sum(price / divisor), max(ln(divisor::float8)), max(chr(divisor * store_id + divisor)) $ITEMS",
        "combiner",
    ),
];

const FAILING_QUERIES: &[(&str, SqlState)] = &[
    ("SELECT sum(price / cost) $ITEMS", SqlState::DIVISION_BY_ZERO),
    (
        "SELECT sum(CASE WHEN store_id > 3 THEN round(price / quantity) END) $ITEMS",
        SqlState::DIVISION_BY_ZERO,
    ),
    ("SELECT max((price * quantity)::numeric(4, 1)) $ITEMS", SqlState::NUMERIC_VALUE_OUT_OF_RANGE),
    ("SELECT sum(weight * 1e304::float8) FROM sales", SqlState::NUMERIC_VALUE_OUT_OF_RANGE),
    ("SELECT sum(100 / quantity) FROM sales", SqlState::DIVISION_BY_ZERO),
    ("SELECT sum(100 / (divisor - 1)) $ITEMS", SqlState::DIVISION_BY_ZERO),
    ("SELECT max(large * quantity) FROM sales", SqlState::NUMERIC_VALUE_OUT_OF_RANGE),
    ("SELECT max(large::integer) FROM sales", SqlState::NUMERIC_VALUE_OUT_OF_RANGE),
];

const KEYS: &[&str] = &[
    "region",
    "category",
    "upper(category)",
    "coalesce(category, 'none')",
    "s.code",
    "s.item_id",
    "quantity",
    "date_trunc('week', sold_at)",
    "date_trunc('hour', sold_at)",
    "extract(month FROM sold_at)",
    "extract(dow FROM sold_at)",
    "sold_at::date",
    "to_char(sold_at, 'YYYY-MM-DD')",
    "to_char(sold_at, 'DD HH24')",
    "date_trunc('month', day)",
    "s.store_id % 3",
    "quantity > 2",
    "quantity * cost",
    "weight",
    "cost IS NULL",
    "CASE WHEN quantity * price > 900 THEN 'large' WHEN discount > cost THEN 'reduced' END",
    "CASE WHEN s.item_id IS NULL THEN NULL ELSE 'known' END",
    "region || category",
    "floor(quantity * cost / 7)",
    "region || to_char(sold_at, 'IW')",
    "CASE WHEN discount > 0.2 THEN region ELSE s.code END",
    "round(price - cost * 200, -2)",
    "discount / 8",
];
const FILTERS: &[&str] = &[
    "sold_at >= TIMESTAMP '1970-01-09'",
    "sold_at < TIMESTAMP '1970-01-05' OR sold_at > TIMESTAMP '1970-01-17'",
    "sold_at IS NULL",
    "s.code LIKE '%1'",
    "s.store_id IN (1, 2, 30, 44)",
    "s.store_id = 7",
    "NOT (quantity > 2 AND cost < 2)",
    "category = 'category-3'",
    "cost > discount OR quantity IS NULL",
    "day BETWEEN DATE '2025-01-01' AND DATE '2025-03-01'",
    "s.id / 5000 <> 2",
];
const AGGREGATES: &[&str] = &[
    "count(*)",
    "count(s.code)",
    "count(cost)",
    "sum(quantity)",
    "sum(quantity * (price - cost) - discount)",
    "avg(discount + quantity)",
    "min(sold_at)",
    "max(price * 1.5)",
    "min(day)",
    "sum(price) FILTER (WHERE region = 'region-1')",
    "count(*) FILTER (WHERE quantity > 1)",
    "sum(CASE WHEN category LIKE '%2' THEN price WHEN quantity = 1 THEN discount ELSE 0 END)",
    "max(s.item_id)",
    "sum(abs(quantity))",
    "sum(abs(discount - price))",
    "sum(greatest(price - discount, 300))",
    "max(least(quantity, s.store_id))",
    "sum(quantity * price * (1 - discount / 100))",
    "avg((quantity * price - discount) / 1.24)",
    "sum(quantity * price * (1 - discount / 100) / 1.24)",
    "sum(round(quantity * price / 8, 2) + trunc(cost / -0.3) + ceil(quantity * cost))",
    "sum(CASE WHEN cost = 0 THEN 0 WHEN price / cost > 9 THEN discount / cost ELSE -price END)",
    "sum(quantity * price % 0.7 + (s.store_id - 9) % nullif(quantity, 0) + large / (s.store_id - 50))",
    "sum((quantity * price)::int)",
    "avg(weight * quantity)",
    "max(quantity * price::float8)",
    "stddev(quantity * price)",
    "bool_and(cost < price)",
];

/// `@` is a timestamp near a transition of daylight saving time.
const TIME_EXPRESSIONS: &[&str] = &[
    "date_trunc('hour', @::timestamptz AT TIME ZONE 'Europe/Helsinki')",
    "(@::timestamptz AT TIME ZONE 'Europe/Helsinki')::time < '03:30'",
    "(@ AT TIME ZONE 'America/Havana')::time < '05:20'",
    "date_trunc('day', @::timestamptz, 'America/Havana')",
    "to_char(@ + INTERVAL '5 hours', 'IYYY-\"W\"IW AM')",
    "(@ + INTERVAL '1 month')::time > '12:00'",
    "date_bin('12 hours', @ + INTERVAL '1 month', '2000-01-01')",
    "substr(@::text, 9, 2)",
    "@::date - extract(dow FROM @)::int",
    "floor(extract(epoch FROM @) / 50000)",
    "extract(epoch FROM @)::bigint % 86400 < 40000",
    "extract(day FROM @ - TIMESTAMP '2026-04-01')",
    "date_part('isodow', @) IN (1, 3, 6, 7)",
];

fn generate_query(random: &mut StdRng) -> String {
    let mut choose = |choices: &[&'static str], counts: std::ops::Range<usize>| -> Vec<&str> {
        let count = random.random_range(counts);
        choices.sample(random, count).copied().collect()
    };
    let (keys, filters, aggregates) =
        (choose(KEYS, 0..3), choose(FILTERS, 0..3), choose(AGGREGATES, 1..4));
    let [item_join, store_join] = [(); 2].map(|()| choose(&["JOIN", "LEFT JOIN"], 1..2)[0]);
    let columns = [keys.as_slice(), &aggregates].concat().join(", ");
    let filter =
        filters.iter().fold("true".to_owned(), |all, filter| format!("{all} AND ({filter})"));
    let grouping =
        if keys.is_empty() { String::new() } else { format!("GROUP BY {}", keys.join(", ")) };
    format!(
        "SELECT {columns} FROM sales s {item_join} items i ON i.id = s.item_id \
         {store_join} stores st ON st.id = s.store_id WHERE {filter} {grouping}"
    )
}

async fn compare_with_plain_plan(fixture: &Fixture, sql: &str, modes: &[Mode]) {
    let expected =
        fixture.run_sql(sql, Mode::Plain).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    for &mode in modes {
        let answer = fixture
            .run_sql(sql, mode)
            .await
            .unwrap_or_else(|error| panic!("{mode:?}: {sql}: {error}"));
        let difference =
            answer.rows.iter().zip(&expected.rows).find(|(row, expected)| row != expected);
        assert!(answer == expected, "{mode:?}: {sql}: first different row {difference:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_join_and_aggregate_equals_the_plain_plan() {
    compare_each_kind(Fixture::start(6, generate_tables(12_000), 1 << 30).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_join_with_cached_dimensions_equals_the_plain_plan() {
    let fixture = Fixture::start(3, generate_tables(12_000), 1 << 30).await;
    fixture.enable_dimension_cache();
    compare_each_kind(fixture).await;
}

async fn compare_each_kind(fixture: Fixture) {
    for (sql, expected_description) in QUERIES {
        let sql = sql.replace("$ITEMS", ITEMS);
        let description = fixture.describe_leaves(&sql, Mode::SendKeys);
        assert!(description.contains(expected_description), "{sql}: {description}");
        compare_with_plain_plan(&fixture, &sql, &MODES).await;
        compare_with_plain_plan(&fixture, &sql, &[Mode::PartialAggregates; 2]).await;
    }
    for (sql, expected_state) in FAILING_QUERIES {
        for mode in [Mode::Plain, Mode::SendKeys, Mode::FetchRows, Mode::PartialAggregates] {
            let error = fixture.run_sql(&sql.replace("$ITEMS", ITEMS), mode).await.unwrap_err();
            assert_eq!(error.state, *expected_state, "{mode:?}: {sql}: {error}");
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_queries_equal_the_plain_plan() {
    let fixture = Fixture::start(3, generate_tables(45_000), 1 << 30).await;
    let query_count =
        std::env::var("RUMORDB_TEST_CASES").map_or(36, |count| count.parse().unwrap());
    let mut random = StdRng::seed_from_u64(1);
    for index in 0..query_count * 3 / 2 {
        if index == query_count {
            fixture.enable_dimension_cache();
        }
        let sql = generate_query(&mut random);
        assert!(fixture.describe_leaves(&sql, Mode::FetchRows).ends_with("combiner"), "{sql}");
        compare_with_plain_plan(
            &fixture,
            &sql,
            &[MODES[index % MODES.len()], Mode::PartialAggregates],
        )
        .await;
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_aggregate_and_time_expression_equals_the_plain_plan() {
    let fixture = Fixture::start(3, generate_tables(45_000), 1 << 30).await;
    let aggregates = AGGREGATES.join(", ");
    let sql = format!(
        "SELECT region, {aggregates} {ITEMS} JOIN stores st ON st.id = s.store_id GROUP BY 1"
    );
    compare_with_plain_plan(&fixture, &sql, &[Mode::SendKeys]).await;
    // The 20 days of the sales start on March 8 and October 20, 2026.
    for day_count in [20_520, 20_746] {
        for expression in TIME_EXPRESSIONS {
            let key = expression.replace('@', &format!("(sold_at + INTERVAL '{day_count} days')"));
            let sql = format!("SELECT {key}, count(*), sum(id) FROM sales GROUP BY 1");
            compare_with_plain_plan(&fixture, &sql, &[Mode::SendKeys]).await;
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_with_equal_hashes_match_only_themselves() {
    let fixture = Fixture::start(3, generate_colliding_tables(), 1 << 30).await;
    for join in ["strings d USING (bytes)", "pairs d USING (high, low)"] {
        // With one qualifying row, only the checksum shows that the other keys do not match.
        for filter in ["", "WHERE d.id = 7"] {
            let sql =
                format!("SELECT d.id, sum(f.id) FROM facts f JOIN {join} {filter} GROUP BY 1");
            assert!(fixture.describe_leaves(&sql, Mode::SendKeys).contains(" on ("), "{sql}");
            compare_with_plain_plan(&fixture, &sql, &MODES).await;
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_beyond_the_memory_share_are_emitted_early() {
    let fixture = Fixture::start(3, generate_tables(45_000), 4 << 20).await;
    let sql = format!("SELECT s.id, count(*), min(price) {ITEMS} GROUP BY 1");
    compare_with_plain_plan(&fixture, &sql, &[Mode::SendKeys]).await;
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_beyond_the_memory_limit_fails_cleanly() {
    let fixture = Fixture::start(3, generate_tables(3000), 32 << 10).await;
    let error =
        fixture.run_sql(&format!("SELECT sum(price) {ITEMS}"), Mode::SendKeys).await.unwrap_err();
    assert_eq!(error.state, SqlState::OUT_OF_MEMORY, "{error}");
    compare_with_plain_plan(&fixture, "SELECT count(*) FROM sales", &[Mode::SendKeys]).await;
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn long_join_chains_and_large_expressions_are_planned() {
    let fixture = Fixture::start(3, generate_tables(500), 1 << 30).await;
    let repeat = |count, format: fn(usize) -> String| (0..count).map(format).collect::<String>();
    let joins =
        repeat(28, |index| format!(" JOIN stores t{index} ON t{index}.id = s.store_id + {index}"));
    let branches =
        repeat(100, |index| format!(" WHEN store_id + quantity = {index} THEN discount"));
    let alternatives = repeat(40, |index| format!(" OR store_id + {index} < quantity"));
    for sql in [
        format!("SELECT count(*) FROM (SELECT * FROM sales LIMIT 1000) s {joins}"),
        format!("SELECT count(*) FROM sales s {joins}"),
        format!("SELECT sum(CASE {branches} END) FROM sales WHERE quantity = 1 {alternatives}"),
    ] {
        compare_with_plain_plan(&fixture, &sql, &[Mode::FetchRows]).await;
    }
    fixture.cluster.shutdown().await;
}
