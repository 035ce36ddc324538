"""Filters above the row numbers of a lateral join's input, and the order of a correlated list.

Each expected result is that of PostgreSQL 15.
"""

import contextlib

import psycopg
import pytest
from conftest import fetch_rows, fetch_value


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE events (id int PRIMARY KEY, kind text, value text)",
        "INSERT INTO events VALUES (1, 'number', '3'), (2, 'list', 'z,a,m'), (3, 'number', '2')",
    )
    return cluster.connect()


COUNTS = "id, kind, value::int AS count FROM events"
COUNT_SOURCES = {
    "control": f"SELECT {COUNTS}",
    "distinct": f"SELECT DISTINCT {COUNTS}",
    "union": f"SELECT {COUNTS} WHERE id < 3 UNION ALL SELECT {COUNTS} WHERE id >= 3",
}


@pytest.mark.parametrize("source", COUNT_SOURCES)
def test_filter_precedes_a_cast_below_a_list_with_two_references(connection, source):
    query = f"""WITH lists AS (
                    SELECT id, array_agg(n) AS list
                    FROM ({COUNT_SOURCES[source]}) counts, generate_series(1, count) n
                    WHERE kind = 'number' GROUP BY id)
                SELECT a.list, b.list FROM lists a JOIN lists b ON a.id < b.id"""
    assert fetch_rows(connection, query) == [([1, 2, 3], [1, 2])]


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"], ids=["control", "left_join"])
def test_filter_precedes_the_argument_of_a_lateral_function(connection, join_type):
    query = f"""SELECT count(n) FROM events {join_type} JOIN LATERAL generate_series(1, value::int) n ON true
                WHERE kind = 'number'"""
    assert fetch_value(connection, query) == 5


@pytest.mark.parametrize(
    "join", ["a JOIN items b USING (id)", "a, items b"], ids=["control", "comma"]
)
def test_join_before_lateral_values_uses_its_equality(connection, join):
    """The cross product has 10 billion rows."""
    connection.execute("CREATE TABLE items (id int PRIMARY KEY, price int)")
    connection.execute("INSERT INTO items SELECT generate_series(1, 100000), 1")
    connection.execute("SET statement_timeout = '10s'")
    query = f"""SELECT sum(amount) FROM items {join}, LATERAL (VALUES (a.price), (b.price)) prices (amount)
                WHERE a.id = b.id"""
    assert fetch_value(connection, query) == 200_000


@pytest.mark.parametrize("order", ["ORDER BY index", ""], ids=["control", "unsorted"])
def test_correlated_array_over_a_table_keeps_the_order_of_unnest(connection, order):
    ordinality = "WITH ORDINALITY tags (tag, index)" if order else "tag"
    query = f"""SELECT id, ARRAY(SELECT tag FROM events e, unnest(string_to_array(e.value, ',')) {ordinality}
                                 WHERE e.id = events.id {order})
                FROM events ORDER BY id"""
    assert fetch_rows(connection, query) == [(1, ["3"]), (2, ["z", "a", "m"]), (3, ["2"])]


@pytest.mark.parametrize(
    "action", ["RENAME TO renamed", "SET (security_invoker = true)"], ids=["control", "option"]
)
def test_alter_view_succeeds_or_is_unsupported(connection, action):
    connection.execute("CREATE VIEW kinds AS SELECT kind FROM events")
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        connection.execute(f"ALTER VIEW kinds {action}")
