"""Wrong results of SELECT on a cluster without faults. Each expected result is that of PostgreSQL 15."""

import math
from collections import Counter
from datetime import timedelta

import psycopg
import pytest
from conftest import Cluster, fetch_rows, fetch_value

FEATURE_NOT_SUPPORTED = "0A000"

# The columns id, nullable_key, required_key and amount.
EVENTS = [(id, None if id % 7 == 0 else id % 10, id % 10, id % 4) for id in range(1, 201)]
KEY_COLUMNS = [
    pytest.param("nullable_key", id="null_key"),
    pytest.param("required_key", id="control_no_null_key"),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One cluster for the module. The tests only read `events`, and create other tables under their own names."""
    cluster = Cluster(tmp_path_factory.mktemp("sql") / "cluster", 3, 3, 512, 2)
    try:
        cluster.start_nodes()
        cluster.run_statements(
            "CREATE TABLE events (id int PRIMARY KEY, nullable_key int, required_key int, amount int)",
            "INSERT INTO events SELECT id, CASE WHEN id % 7 <> 0 THEN id % 10 END, id % 10, id % 4 FROM generate_series(1, 200) id",
        )
        yield cluster
    finally:
        cluster.close()


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        yield connection


def assert_rows_or_refusal(connection, query, expected_rows):
    """Accept `expected_rows`, or the refusal of `query` with 0A000."""
    try:
        rows = fetch_rows(connection, query)
    except psycopg.Error as error:
        assert error.sqlstate == FEATURE_NOT_SUPPORTED, error
    else:
        assert rows == expected_rows


def group_events(key_column):
    """Return [(key, rows in the order of id)] in the order of the key, with NULL last."""
    index = 1 if key_column == "nullable_key" else 2
    keys = sorted({row[index] for row in EVENTS}, key=lambda key: (key is None, key))
    return [(key, [row for row in EVENTS if row[index] == key]) for key in keys]


@pytest.mark.parametrize("key_column", KEY_COLUMNS)
def test_rank_filter_keeps_order_of_null_partition(connection, key_column):
    """DISTINCT ON above a window function returns the first groups of ORDER BY, in which NULL is last."""
    rows = fetch_rows(
        connection,
        f"""
        SELECT DISTINCT ON ({key_column}) {key_column}, id, sum(amount) OVER (PARTITION BY {key_column} ORDER BY id DESC)
        FROM events ORDER BY {key_column}, id DESC LIMIT 3""",
    )
    assert rows == [
        (key, group[-1][0], group[-1][3]) for key, group in group_events(key_column)[:3]
    ]


@pytest.mark.parametrize("key_column", KEY_COLUMNS)
def test_window_above_rank_filter_reads_null_partition_last(connection, key_column):
    """A running sum over the first row of each group adds the group of the NULL key last."""
    rows = fetch_rows(
        connection,
        f"""
        SELECT {key_column}, sum(running_id) OVER (ORDER BY {key_column})
        FROM (SELECT {key_column}, row_number() OVER (PARTITION BY {key_column} ORDER BY id) AS position,
                     sum(id) OVER (PARTITION BY {key_column} ORDER BY id, amount) AS running_id FROM events) numbered
        WHERE position = 1""",
    )
    expected_sums, running_sum = {}, 0
    for key, group in group_events(key_column):
        running_sum += group[0][0]
        expected_sums[key] = running_sum
    assert dict(rows) == expected_sums


@pytest.fixture(scope="module")
def order_histogram(cluster):
    """Create `orders`, and return {orders of a customer: number of such customers}."""
    row_count = 100_000
    cluster.run_statements(
        "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint)",
        f"INSERT INTO orders SELECT id, id * id % 30030 FROM generate_series(1::bigint, {row_count}) id",
    )
    return Counter(Counter(id * id % 30030 for id in range(1, row_count + 1)).values())


@pytest.mark.parametrize(
    "last_step",
    [pytest.param("step3", id="three_steps"), pytest.param("step2", id="control_two_steps")],
)
def test_shared_aggregate_keeps_columns_apart(connection, order_histogram, last_step):
    """Two aggregates over one histogram, one of them through a chain of CTEs, each read their own column."""
    rows = fetch_rows(
        connection,
        f"""
        WITH histogram AS (SELECT order_count, count(*) AS customer_count
                           FROM (SELECT customer_id, count(*) AS order_count FROM orders GROUP BY customer_id) customers
                           GROUP BY order_count),
             step1 AS (SELECT order_count, customer_count, customer_count * 2 AS weight FROM histogram),
             step2 AS (SELECT order_count, customer_count, weight + weight AS weight FROM step1),
             step3 AS (SELECT order_count, customer_count, weight + weight AS weight FROM step2)
        SELECT * FROM (SELECT sum(order_count) FROM histogram) first_sums,
                      (SELECT sum(customer_count), sum(weight) FROM {last_step}) second_sums""",
    )
    customer_count = sum(order_histogram.values())
    assert rows == [
        (sum(order_histogram), customer_count, customer_count * (8 if last_step == "step3" else 4))
    ]


@pytest.fixture(scope="module")
def products(cluster):
    cluster.run_statements(
        "CREATE TABLE products (id int PRIMARY KEY, rate real, name varchar(5), code char(3), serial_number bigint, weight float8)",
        "INSERT INTO products VALUES (1, 0.1, 'a', 'b', 9007199254740993, 0), (2, 1.5, 'a ', 'b', 1, 0), (3, 0.3, 'b', 'b', 2, 0)",
    )


@pytest.mark.parametrize(
    "condition, expected_ids",
    [
        pytest.param("rate IN (0.1, 1.5)", [1, 2], id="real_in"),
        pytest.param("rate NOT IN (0.1, 1.5)", [3], id="real_not_in"),
        pytest.param("name IN (code, 'a ')", [2, 3], id="varchar_in_char_and_literal"),
        pytest.param(
            "serial_number IN (9007199254740992, weight)", [], id="bigint_in_bigint_and_float"
        ),
        pytest.param("rate = ANY ('{0.1, 1.5}')", [1, 2], id="control_real_any"),
        pytest.param("name = code OR name = 'a '", [2, 3], id="control_varchar_or"),
        pytest.param(
            "serial_number = 9007199254740992 OR serial_number = weight", [], id="control_bigint_or"
        ),
    ],
)
def test_in_list_resolves_types_as_postgresql(connection, products, condition, expected_ids):
    """The constants of an IN list get their common type with the operand, and each column is compared separately."""
    assert [
        id
        for (id,) in fetch_rows(
            connection, f"SELECT id FROM products WHERE {condition} ORDER BY id"
        )
    ] == expected_ids


@pytest.mark.parametrize(
    "table_name, condition",
    [
        pytest.param("rates_by_list", "rate NOT IN (0.1, 0.2)", id="not_in"),
        pytest.param("rates_by_array", "rate <> ALL ('{0.1, 0.2}')", id="control_not_equal_all"),
    ],
)
def test_delete_keeps_real_values_of_not_in_list(connection, table_name, condition):
    """DELETE with NOT IN over a REAL column keeps the rows that have the listed values."""
    connection.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY, rate real)")
    connection.execute(f"INSERT INTO {table_name} VALUES (1, 0.1), (2, 0.2), (3, 0.3)")
    connection.execute(f"DELETE FROM {table_name} WHERE {condition}")
    assert fetch_rows(connection, f"SELECT id FROM {table_name} ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize(
    "aggregate, expected_value",
    [
        pytest.param("sum(DISTINCT duration)", timedelta(days=5), id="sum"),
        pytest.param("avg(DISTINCT duration)", timedelta(days=2, hours=12), id="avg"),
        pytest.param("count(DISTINCT ARRAY[duration])", 2, id="count_of_arrays"),
        pytest.param("count(DISTINCT duration)", 2, id="control_count"),
    ],
)
def test_distinct_aggregate_merges_equal_intervals(connection, aggregate, expected_value):
    """'1 day' and '24 hours' are equal, so DISTINCT keeps one of them."""
    query = f"SELECT {aggregate} FROM (VALUES (interval '1 day'), ('24 hours'), ('4 days')) durations (duration)"
    assert_rows_or_refusal(connection, query, [(expected_value,)])


@pytest.mark.parametrize("function", ["lpad", "rpad"])
@pytest.mark.parametrize(
    "width", [pytest.param(5, id="negative_length"), pytest.param(8, id="control_zero_length")]
)
def test_padding_accepts_negative_length_from_column(connection, function, width):
    """lpad and rpad return the empty string for a negative length, instead of an internal error."""
    rows = fetch_rows(
        connection,
        f"""
        SELECT {function}('', {width} - length(name), '.'), name FROM (VALUES ('ab'), ('abcdefgh')) names (name) ORDER BY name""",
    )
    assert rows == [("." * (width - 2), "ab"), ("", "abcdefgh")]


@pytest.mark.parametrize(
    "view_name, condition",
    [
        pytest.param(
            "by_array", "instant = ANY ('{2026-01-01 00:00, 2026-01-01 01:00}')", id="array_literal"
        ),
        pytest.param(
            "by_dollar_quotes",
            "instant IN ($$2026-01-01 00:00$$, $$2026-01-01 01:00$$)",
            id="dollar_quotes",
        ),
        pytest.param(
            "by_list",
            "instant IN ('2026-01-01 00:00', '2026-01-01 01:00')",
            id="control_single_quotes",
        ),
    ],
)
def test_view_literal_keeps_time_zone_of_creation(connection, view_name, condition):
    """A TIMESTAMPTZ literal of a view is the same instant in every session."""
    connection.execute(f"""
        CREATE VIEW {view_name} AS SELECT id
        FROM (SELECT id, timestamptz '2025-12-31 00:00+00' + id * interval '1 hour' AS instant FROM events) instants WHERE {condition}""")
    assert fetch_rows(connection, f"SELECT id FROM {view_name} ORDER BY id") == [(24,), (25,)]
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    assert fetch_rows(connection, f"SELECT id FROM {view_name} ORDER BY id") == [(24,), (25,)]


@pytest.mark.parametrize(
    "period, expected_result",
    [
        pytest.param("(date '2026-01-01', date '2026-01-05')", True, id="control_known_bounds"),
        pytest.param(
            "(date '2026-01-01', NULL::date)", None, id="control_open_period_starts_earlier"
        ),
        pytest.param(
            "(date '2026-01-03', NULL::date)", True, id="control_open_period_starts_inside"
        ),
        pytest.param("(date '2026-02-01', NULL::date)", None, id="open_period_starts_later"),
        pytest.param("(NULL::date, date '2026-02-01')", None, id="open_period_ends_later"),
    ],
)
def test_overlaps_is_unknown_for_null_bound(connection, period, expected_result):
    """OVERLAPS is NULL, not false, if the NULL bound of a period decides the result."""
    assert (
        fetch_value(connection, f"SELECT (date '2026-01-02', date '2026-01-10') OVERLAPS {period}")
        is expected_result
    )


@pytest.mark.parametrize(
    "expression, expected_text",
    [
        pytest.param("trim(LEADING FROM '0100', '0')", "100", id="leading_from_with_comma"),
        pytest.param("trim(TRAILING '0100', '0')", "01", id="trailing_with_comma"),
        pytest.param("trim(LEADING '0' FROM '0100')", "100", id="control_standard_syntax"),
    ],
)
def test_trim_with_comma_keeps_its_side(connection, expression, expected_text):
    """trim with LEADING or TRAILING removes characters from one side only."""
    assert_rows_or_refusal(connection, f"SELECT {expression}", [(expected_text,)])


@pytest.mark.parametrize(
    "order_clause",
    [
        pytest.param("ORDER BY required_key", id="outer_order"),
        pytest.param("", id="control_no_outer_order"),
    ],
)
def test_distinct_on_reads_order_of_subquery(connection, order_clause):
    """The ORDER BY of a subquery orders the rows from which DISTINCT ON keeps the first."""
    rows = fetch_rows(
        connection,
        f"""
        SELECT DISTINCT ON (required_key) required_key, id FROM (SELECT * FROM events ORDER BY required_key, id DESC) ordered {order_clause}""",
    )
    assert sorted(rows) == [(key, group[-1][0]) for key, group in group_events("required_key")]


@pytest.mark.parametrize(
    "frame_units", [pytest.param("RANGE", id="range"), pytest.param("ROWS", id="control_rows")]
)
def test_window_frame_reads_order_of_subquery(connection, frame_units):
    """The ORDER BY of a subquery orders the window functions of the query that reads it."""
    rows = fetch_rows(
        connection,
        f"""
        SELECT first_value(id) OVER ({frame_units} BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
        FROM (SELECT id FROM events ORDER BY id DESC) ordered""",
    )
    assert set(rows) == {(200,)}


@pytest.mark.parametrize(
    "query, expected_ids",
    [
        pytest.param(
            "(SELECT id FROM events ORDER BY id LIMIT 3) OFFSET 2",
            [3, 4, 5],
            id="limit_then_offset",
        ),
        pytest.param(
            "(SELECT id FROM events LIMIT 3) ORDER BY id DESC",
            [200, 199, 198],
            id="limit_then_order",
        ),
        pytest.param(
            "(SELECT id FROM events ORDER BY id OFFSET 2) LIMIT 3",
            [3, 4, 5],
            id="control_offset_then_limit",
        ),
    ],
)
def test_clauses_after_parentheses_belong_to_query(connection, query, expected_ids):
    """ORDER BY, LIMIT and OFFSET after a parenthesized query are clauses of that query."""
    assert_rows_or_refusal(connection, query, [(id,) for id in expected_ids])


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("1 <> ALL (ARRAY[(SELECT 1 WHERE false)])", id="not_equal_all"),
        pytest.param("1 = ANY (ARRAY[(SELECT 1 WHERE false)])", id="equal_any"),
        pytest.param("1 = ANY (ARRAY[(SELECT 1 WHERE false), 2])", id="control_two_elements"),
    ],
)
def test_array_of_empty_scalar_subquery_holds_null(connection, expression):
    """A scalar subquery without a row is NULL, also as the only element of an array."""
    assert_rows_or_refusal(connection, f"SELECT {expression}", [(None,)])


@pytest.mark.parametrize(
    "table_name, values",
    [
        pytest.param("both_zeros", ["0", "-0"], id="both_zeros"),
        pytest.param("one_zero", ["0", "-1"], id="control_one_zero"),
    ],
)
def test_correlated_subquery_keeps_sign_of_zero(connection, table_name, values):
    """A correlated subquery reads the outer value of its own row, also if another row has an equal value."""
    connection.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY, y float8)")
    connection.execute(f"INSERT INTO {table_name} VALUES (1, '{values[0]}'), (2, '{values[1]}')")
    rows = fetch_rows(
        connection,
        f"SELECT (SELECT max(atan2(y, -events.id)) FROM events WHERE events.id = 1) FROM {table_name} ORDER BY id",
    )
    assert [angle for (angle,) in rows] == pytest.approx(
        [math.atan2(float(value), -1) for value in values]
    )


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("'first '\n'second'", id="continued_literal"),
        pytest.param("'first ' ||\n'second'", id="control_concatenation"),
    ],
)
def test_string_literal_continues_after_newline(connection, expression):
    """Two string literals that are separated by a newline are one literal, and not a literal with an alias."""
    assert_rows_or_refusal(connection, f"SELECT {expression}", [("first second",)])
