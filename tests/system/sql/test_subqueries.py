"""Correlated and uncorrelated subqueries.

Each expected result is that of PostgreSQL 15, unless the test accepts SQLSTATE 0A000.
"""

import math
from decimal import Decimal

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import assert_rows_or_refusal
from support.datasets import CASTING_SUBQUERY, JOIN_TYPES, REGION_SUBQUERY, group_events

FIRST_AMOUNT = "(SELECT amount FROM sales WHERE store_id = {} ORDER BY sale_id LIMIT 1)"
# PostgreSQL 15's texts of `amount / 3` for the two amounts.
QUOTIENTS = {Decimal("0.0000000033333333333333333333"), Decimal("33333333333.33333333")}


@pytest.fixture
def offers_connection(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, quantity int)",
        "INSERT INTO items VALUES (1, 5), (2, 0)",
        "CREATE TABLE offers (id int PRIMARY KEY, code text, discount float8, period interval)",
        "INSERT INTO offers VALUES (1, '1', 0, '1 month'), (2, 'x', '-0', '30 days')",
    )
    return cluster.connect()


@pytest.mark.parametrize(
    "item_id",
    ["length(discount::text)", "2 - extract(month FROM period)::int"],
    ids=["negative_zero", "control"],
)
def test_subquery_in_an_outer_join_distinguishes_equal_values(offers_connection, item_id):
    query = (
        "SELECT items.id, offers.id FROM items LEFT JOIN offers "
        f"ON items.id = (SELECT {item_id} FROM items first_item WHERE first_item.id = 1)"
    )
    assert sorted(fetch_rows(offers_connection, query)) == [(1, 1), (2, 2)]


@pytest.mark.parametrize(
    "condition",
    ["EXISTS (SELECT FROM items WHERE id = offers.id AND quantity > 0)", "code <> 'x'"],
    ids=["exists", "control"],
)
def test_case_guards_the_cast_of_a_correlation_key(offers_connection, condition):
    count = "(SELECT count(*) FROM items WHERE id = code::int)"
    query = f"SELECT id, CASE WHEN {condition} THEN {count} END FROM offers ORDER BY id"
    assert fetch_rows(offers_connection, query) == [(1, 1), (2, None)]


@pytest.mark.parametrize("join", ["items LEFT JOIN v", "v RIGHT JOIN items", "v LEFT JOIN items"])
@pytest.mark.parametrize(
    "first, second",
    [
        ("0::real", "'-0'::real"),
        ("ARRAY[0::float8]", "ARRAY['-0'::float8]"),
        ("interval '1 month'", "interval '30 days'"),
        ("interval '1 day'", "interval '24 hours'"),
        ("'a'::bpchar", "'a '::bpchar"),
    ],
)
def test_outer_join_distinguishes_equal_values_of_each_type(offers_connection, join, first, second):
    item_id = f"CASE format('%s|', value) WHEN format('%s|', {first}) THEN 1 ELSE 2 END"
    query = (
        f"WITH v AS (SELECT 1 AS id, {first} AS value UNION ALL SELECT 2, {second}) "
        f"SELECT items.id, v.id FROM {join} "
        f"ON items.id = (SELECT {item_id} FROM items first_item WHERE first_item.id = 1)"
    )
    assert sorted(fetch_rows(offers_connection, query)) == [(1, 1), (2, 2)]


def test_outer_join_refuses_the_text_of_equal_numerics_with_different_scales(offers_connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="scale varies by row"):
        offers_connection.execute(
            "SELECT * FROM items LEFT JOIN (SELECT 1.0 AS value UNION ALL SELECT 1.00) v "
            "ON items.id = (SELECT length(value::text) - 2 FROM items f WHERE f.id = 1)"
        )


@pytest.mark.parametrize("join_type", JOIN_TYPES)
def test_where_guards_a_subquery_in_the_select_list(settings_connection, join_type):
    query = (
        f"SELECT s.id, {CASTING_SUBQUERY} FROM settings s {join_type} JOIN kinds k ON k.kind = s.kind "
        "WHERE s.value ~ '^[0-9]+$'"
    )
    assert fetch_rows(settings_connection, query) == [(1, 1)]


def test_window_function_is_an_operand_of_a_correlated_membership_test(cluster_events_connection):
    query = """SELECT (kind, lag(id) OVER (ORDER BY id)) IN (SELECT kind, id FROM events e WHERE e.id <> events.id)
               FROM events ORDER BY id"""
    assert fetch_rows(cluster_events_connection, query) == [
        (None,),
        (False,),
        (False,),
        (False,),
        (True,),
    ]


@pytest.mark.parametrize(
    "element",
    [
        pytest.param("n", id="control"),
        pytest.param("(SELECT max(n) FROM t b WHERE b.id = a.id)", id="subquery"),
    ],
)
def test_correlated_subquery_in_a_list_is_not_a_constant(start_cluster, element):
    """The only constant of an IN list is compared with a REAL as DOUBLE PRECISION, as in PostgreSQL."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE t (id int PRIMARY KEY, r real, n numeric(10, 2))",
        "INSERT INTO t VALUES (1, 0.1, 5)",
    )
    assert fetch_rows(cluster.connect(), f"SELECT id FROM t a WHERE r IN (0.1, {element})") == []


@pytest.mark.parametrize(
    "store_id", [pytest.param("1", id="control"), pytest.param("stores.id", id="correlated")]
)
def test_aggregate_has_a_subquery_of_a_correlated_query(stores_connection, store_id):
    query = f"""SELECT (WITH chosen AS (SELECT id FROM stores other WHERE other.id = {store_id})
                        SELECT count(*) FILTER (WHERE EXISTS (SELECT FROM chosen)) FROM generate_series(1, 3))
                FROM stores"""
    assert fetch_rows(stores_connection, query) == [(3,), (3,)]


@pytest.mark.parametrize(
    "order_clause",
    [
        pytest.param("ORDER BY required_key", id="outer_order"),
        pytest.param("", id="control_no_outer_order"),
    ],
)
def test_distinct_on_reads_order_of_subquery(shared_connection, order_clause):
    """The ORDER BY of a subquery orders the rows from which DISTINCT ON keeps the first."""
    rows = fetch_rows(
        shared_connection,
        f"""
        SELECT DISTINCT ON (required_key) required_key, id FROM (SELECT * FROM events ORDER BY required_key, id DESC) ordered {order_clause}""",
    )
    assert sorted(rows) == [(key, group[-1][0]) for key, group in group_events("required_key")]


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("1 <> ALL (ARRAY[(SELECT 1 WHERE false)])", id="not_equal_all"),
        pytest.param("1 = ANY (ARRAY[(SELECT 1 WHERE false)])", id="equal_any"),
        pytest.param("1 = ANY (ARRAY[(SELECT 1 WHERE false), 2])", id="control_two_elements"),
    ],
)
def test_array_of_empty_scalar_subquery_holds_null(shared_connection, expression):
    """A scalar subquery without a row is NULL, also as the only element of an array."""
    assert_rows_or_refusal(shared_connection, f"SELECT {expression}", [(None,)])


@pytest.mark.parametrize(
    "table_name, values",
    [
        pytest.param("both_zeros", ["0", "-0"], id="both_zeros"),
        pytest.param("one_zero", ["0", "-1"], id="control_one_zero"),
    ],
)
def test_correlated_subquery_keeps_sign_of_zero(shared_connection, table_name, values):
    """A correlated subquery reads the outer value of its own row, also if another row has an equal value."""
    shared_connection.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY, y float8)")
    shared_connection.execute(
        f"INSERT INTO {table_name} VALUES (1, '{values[0]}'), (2, '{values[1]}')"
    )
    rows = fetch_rows(
        shared_connection,
        f"SELECT (SELECT max(atan2(y, -events.id)) FROM events WHERE events.id = 1) FROM {table_name} ORDER BY id",
    )
    assert [angle for (angle,) in rows] == pytest.approx(
        [math.atan2(float(value), -1) for value in values]
    )


def test_keys_repeat_a_select_item_with_a_subquery(sales_connection):
    expected_rows = {
        f"SELECT DISTINCT {REGION_SUBQUERY} FROM sales ORDER BY {REGION_SUBQUERY} DESC": [
            ("south",),
            ("north",),
        ],
        f"SELECT {REGION_SUBQUERY}, count(*) FROM sales GROUP BY 1 HAVING {REGION_SUBQUERY} < 's'": [
            ("north", 2)
        ],
        f"SELECT {REGION_SUBQUERY}, count(*) FROM sales GROUP BY ROLLUP ({REGION_SUBQUERY}) ORDER BY {REGION_SUBQUERY}": [
            ("north", 2),
            ("south", 1),
            (None, 3),
        ],
    }
    assert {query: fetch_rows(sales_connection, query) for query in expected_rows} == expected_rows


def test_subquery_of_an_ungrouped_column_is_a_grouping_error(sales_connection):
    with pytest.raises(psycopg.errors.GroupingError):
        sales_connection.execute(f"SELECT {REGION_SUBQUERY} FROM sales GROUP BY amount")


def test_correlated_aggregate_reads_a_correlated_subquery(sales_connection):
    query = f"""SELECT (SELECT max({FIRST_AMOUNT.format("s.store_id")}) FROM stores s
                        WHERE s.store_id = stores.store_id) FROM stores ORDER BY store_id"""
    assert fetch_rows(sales_connection, query) == [(5,), (10,)]


def test_outer_aggregate_of_a_subquery_is_refused(sales_connection):
    """PostgreSQL aggregates `stores`, and returns one row."""
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="an aggregate of a subquery"):
        sales_connection.execute(
            f"SELECT (SELECT max({FIRST_AMOUNT.format('stores.store_id')})) FROM stores"
        )


@pytest.mark.parametrize(
    "clause",
    ["", "WHERE id < 3 ORDER BY random()", "ORDER BY id"],
    ids=["unordered", "random", "control"],
)
def test_text_of_a_scalar_subquery_is_the_value_of_one_of_its_rows(start_cluster, clause):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE amounts (id int PRIMARY KEY, amount numeric(20,8))",
        "INSERT INTO amounts SELECT id, CASE WHEN id % 2 = 0 THEN 0.00000001 ELSE 100000000000 END"
        " FROM generate_series(1, 300000) id",
    )
    connection = cluster.connect()
    query = f"SELECT (SELECT amount / 3 FROM amounts {clause} LIMIT 1)::text"
    try:
        values = {Decimal(fetch_value(connection, query)) for _ in range(300)}
    except psycopg.errors.FeatureNotSupported:
        return  # A refusal is the documented result for an unknown scale.
    assert values <= QUOTIENTS


@pytest.mark.parametrize("column", ["id", pytest.param("quantity", id="control")])
def test_update_refuses_an_ambiguous_source_column(start_cluster, column):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, quantity int)",
        "CREATE TABLE corrections (old_id int PRIMARY KEY, id int, quantity int)",
        "INSERT INTO items VALUES (1, 1); INSERT INTO corrections VALUES (1, 2, 2)",
    )
    with pytest.raises(psycopg.errors.AmbiguousColumn):
        cluster.connect().execute(
            f"UPDATE items SET {column} = {column} FROM corrections WHERE old_id = items.id"
        )


def test_update_with_a_join_accepts_an_unambiguous_assignment_of_a_key_to_itself(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, quantity int)", "INSERT INTO items VALUES (1, 1)"
    )
    connection = cluster.connect()
    for source in ["id", "items.id"]:
        connection.execute(
            f"UPDATE items SET id = {source}, quantity = quantity + 1"
            " FROM (VALUES (1)) corrections (old_id) WHERE old_id = id"
        )
    assert fetch_rows(connection, "SELECT * FROM items") == [(1, 3)]


def test_text_of_a_scalar_subquery_needs_a_deterministic_plan(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE amounts (id int PRIMARY KEY, shop int, amount numeric(20,8))",
        "INSERT INTO amounts VALUES (1, 1, 100000000000)",
    )
    connection = cluster.connect()
    query = "SELECT (SELECT amount / 3 FROM amounts WHERE id = 1)::text"
    assert fetch_value(connection, query) == "33333333333.33333333"
    for subquery in [
        "SELECT amount / 3 FROM amounts LIMIT 1",
        "SELECT amount / 3 FROM amounts WHERE random() < 2",
        "SELECT DISTINCT ON (shop) amount / 3 FROM amounts",
        "SELECT first_value(amount) OVER () / 3 FROM amounts",
        "SELECT (SELECT amount FROM amounts WHERE shop = a.shop LIMIT 1) / 3 FROM amounts a",
    ]:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="scale varies by row"):
            connection.execute(f"SELECT ({subquery})::text")
        query = f"SELECT round(({subquery}) / 3, 2)::text"
        assert fetch_value(connection, query) == "11111111111.11"


def test_limited_lateral_join_in_a_subquery_of_a_volatile_with_query(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE stores (id int PRIMARY KEY, duration interval, token uuid)",
        "INSERT INTO stores VALUES (1, '1 day', NULL)",
    )
    query = """WITH common AS (SELECT duration FROM stores), drawn AS (
                   SELECT duration, random() AS draw FROM common WHERE (
                       SELECT 15 FROM common c JOIN LATERAL (
                           SELECT token FROM stores s WHERE s.duration = c.duration ORDER BY 1 LIMIT 2
                       ) l ON true ORDER BY 1 LIMIT 1) > 14)
               SELECT 1 FROM drawn WHERE draw < 0.5 UNION ALL SELECT 1 FROM drawn WHERE draw >= 0.5"""
    assert cluster.connect().execute(query).fetchall() == [(1,)]


def test_row_in_a_subquery_differs_from_its_negation_only_by_null(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE pairs (id int PRIMARY KEY, a int, b int)",
        "INSERT INTO pairs VALUES (1, 1, 1), (2, 1, NULL), (3, 2, 2), (4, 3, 3)",
        "CREATE TABLE known (id int PRIMARY KEY, a int, b int)",
        "INSERT INTO known VALUES (1, 1, 1), (2, 1, 1), (3, 2, NULL)",
    )
    connection = cluster.connect()
    is_known = "(a, b) IN (SELECT a, b FROM known)"
    for condition, expected_ids in [
        (is_known, [1]),
        (f"id = 3 OR id < 3 AND {is_known}", [1, 3]),
        (f"NOT (id > 0 AND {is_known})", [4]),
        (f"({is_known}) IS NULL", [2, 3]),
        ("(a, b) <> ALL (SELECT a, b FROM known)", [4]),
    ]:
        rows = fetch_rows(connection, f"SELECT id FROM pairs WHERE {condition} ORDER BY 1")
        assert [row[0] for row in rows] == expected_ids, condition
