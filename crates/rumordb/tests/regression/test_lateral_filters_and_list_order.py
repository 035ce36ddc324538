"""Conditions above lateral joins, the order of list elements, and references to volatile recursions.

Each expected result is that of PostgreSQL 15, apart from the refusal and the names over 63 bytes.
"""

import psycopg
import pytest
from conftest import fetch_rows, fetch_value


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE events (id int PRIMARY KEY, kind text, value text)",
        """INSERT INTO events VALUES (1, 'number', '3'), (2, 'list', 'z,a,m'), (3, 'number', '2'),
                                     (4, 'list', 'z,a,m'), (5, 'list', 'z,a,m')""",
    )
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '60s'")
    return connection


def test_filter_of_a_view_precedes_its_lateral_join(connection):
    connection.execute(
        """CREATE VIEW steps AS
           SELECT kind, n FROM events LEFT JOIN LATERAL (SELECT generate_series(1, value::int) n LIMIT 2) s ON true"""
    )
    assert fetch_value(connection, "SELECT count(n) FROM steps WHERE kind = 'number'") == 4


def test_filter_keeps_the_references_to_a_volatile_lateral_join_equal(connection):
    query = """WITH sample AS (SELECT id, weight FROM events, LATERAL (VALUES (random() + id), (id)) w (weight))
               SELECT count(*) FROM sample a JOIN sample b USING (id, weight) WHERE a.id < 3"""
    assert fetch_value(connection, query) == 4


def test_correlated_limit_over_a_table_returns_the_first_elements(connection):
    elements = (
        "SELECT tag FROM events e, unnest(string_to_array(e.value, ',')) tag WHERE e.id = events.id"
    )
    query = (
        f"SELECT ({elements} LIMIT 1), ARRAY({elements} LIMIT 2) FROM events WHERE kind = 'list'"
    )
    assert fetch_rows(connection, query) == [("z", ["z", "a"])] * 3


def test_sort_keeps_the_elements_of_equal_rows_adjacent(connection):
    for source in ["events", "(SELECT kind, value FROM events) copy"]:
        query = f"SELECT unnest(string_to_array(value, ',')) FROM {source} WHERE kind = 'list' ORDER BY kind"
        assert "".join(tag for (tag,) in fetch_rows(connection, query)) == "zam" * 3, source


def test_long_list_of_lateral_values_needs_no_more_memory_than_its_result(connection):
    connection.execute("CREATE TABLE sales AS SELECT generate_series(1, 500000) AS id")
    for source in ["LATERAL (VALUES (id * 0 + 3), (1), (2), (0))", "unnest(ARRAY[3, 1, 2, 0])"]:
        query = f"""SELECT string_agg(digit::text, '') = repeat('3120', 500000)
                    FROM sales, {source} digits (digit)"""
        assert fetch_value(connection, query), source


def test_long_list_of_a_union_of_series_needs_no_more_memory_than_its_result(connection):
    query = """SELECT string_agg((n % 4)::text, '') = repeat('1230', 500000) || repeat('0321', 500000)
               FROM (SELECT generate_series(1, 2000000) n UNION ALL SELECT generate_series(2000000, 1, -1)) numbers"""
    assert fetch_value(connection, query)


def build_walk(where_clause=""):
    return f"""WITH RECURSIVE walk (n, value) AS (
                   SELECT 1, 0::float8 UNION ALL SELECT n + 1, random() FROM walk {where_clause})"""


def test_limits_end_a_volatile_recursion_with_a_condition(connection):
    queries = [
        """SELECT n FROM (SELECT * FROM walk LIMIT 4) a
           JOIN (SELECT * FROM walk LIMIT 9 OFFSET 1) b USING (n, value) WHERE n % 2 = 0""",
        """, steps AS (SELECT * FROM walk WHERE n % 2 = 0 LIMIT 2)
           SELECT n FROM steps a JOIN steps b USING (n, value)""",
    ]
    for query in queries:
        assert sorted(fetch_rows(connection, build_walk("WHERE n > 0") + query)) == [(2,), (4,)], (
            query
        )


def test_references_to_an_endless_volatile_recursion_are_equal_or_refused(connection):
    walk = build_walk()
    query = "SELECT count(*) FROM (SELECT * FROM walk {} LIMIT 4) a JOIN (SELECT * FROM walk LIMIT 9) b USING (n, value)"
    assert fetch_value(connection, walk + query.format("")) == 4
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(walk + query.format("WHERE n > 1"))


def test_window_function_is_an_operand_of_a_correlated_membership_test(connection):
    query = """SELECT (kind, lag(id) OVER (ORDER BY id)) IN (SELECT kind, id FROM events e WHERE e.id <> events.id)
               FROM events ORDER BY id"""
    assert fetch_rows(connection, query) == [(None,), (False,), (False,), (False,), (True,)]


def test_long_column_names_that_differ_after_63_bytes_stay_distinct(connection):
    prefix = "a" * 63
    query = f"SELECT {prefix}y, {prefix}x FROM (SELECT 1 AS {prefix}x, 2 AS {prefix}y) names"
    assert fetch_rows(connection, query) == [(2, 1)]
