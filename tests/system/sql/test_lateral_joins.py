"""Lateral joins, and the filters that must precede them.

Each expected result is that of PostgreSQL 15, unless the test accepts SQLSTATE 0A000.
"""

import pytest
from support.cluster import fetch_rows, fetch_value
from support.datasets import CASTING_SUBQUERY, JOIN_TYPES

COUNTS = "id, kind, value::int AS count FROM events"


@pytest.mark.xfail_cases("left_join", reason="a known issue", strict=True)
@pytest.mark.parametrize("join_type", JOIN_TYPES)
def test_condition_on_a_joined_table_guards_a_lateral_join(settings_connection, join_type):
    query = (
        f"SELECT s.id, smaller.count FROM settings s {join_type} JOIN kinds k ON k.kind = s.kind "
        f"LEFT JOIN LATERAL {CASTING_SUBQUERY} smaller ON true WHERE k.name = 'number'"
    )
    assert fetch_rows(settings_connection, query) == [(1, 1)]


COUNT_SOURCES = {
    "control": f"SELECT {COUNTS}",
    "distinct": f"SELECT DISTINCT {COUNTS}",
    "union": f"SELECT {COUNTS} WHERE id < 3 UNION ALL SELECT {COUNTS} WHERE id >= 3",
}


@pytest.mark.parametrize("source", COUNT_SOURCES)
def test_filter_precedes_a_cast_below_a_list_with_two_references(events_connection, source):
    query = f"""WITH lists AS (
                    SELECT id, array_agg(n) AS list
                    FROM ({COUNT_SOURCES[source]}) counts, generate_series(1, count) n
                    WHERE kind = 'number' GROUP BY id)
                SELECT a.list, b.list FROM lists a JOIN lists b ON a.id < b.id"""
    assert fetch_rows(events_connection, query) == [([1, 2, 3], [1, 2])]


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"], ids=["control", "left_join"])
def test_filter_precedes_the_argument_of_a_lateral_function(events_connection, join_type):
    query = f"""SELECT count(n) FROM events {join_type} JOIN LATERAL generate_series(1, value::int) n ON true
                WHERE kind = 'number'"""
    assert fetch_value(events_connection, query) == 5


@pytest.mark.parametrize(
    "join", ["a JOIN items b USING (id)", "a, items b"], ids=["control", "comma"]
)
def test_join_before_lateral_values_uses_its_equality(events_connection, join):
    """The cross product has 10 billion rows."""
    events_connection.execute("CREATE TABLE items (id int PRIMARY KEY, price int)")
    events_connection.execute("INSERT INTO items SELECT generate_series(1, 100000), 1")
    events_connection.execute("SET statement_timeout = '10s'")
    query = f"""SELECT sum(amount) FROM items {join}, LATERAL (VALUES (a.price), (b.price)) prices (amount)
                WHERE a.id = b.id"""
    assert fetch_value(events_connection, query) == 200_000


def test_filter_of_a_view_precedes_its_lateral_join(cluster_events_connection):
    cluster_events_connection.execute(
        """CREATE VIEW steps AS
           SELECT kind, n FROM events LEFT JOIN LATERAL (SELECT generate_series(1, value::int) n LIMIT 2) s ON true"""
    )
    assert (
        fetch_value(cluster_events_connection, "SELECT count(n) FROM steps WHERE kind = 'number'")
        == 4
    )


def test_filter_keeps_the_references_to_a_volatile_lateral_join_equal(cluster_events_connection):
    query = """WITH sample AS (SELECT id, weight FROM events, LATERAL (VALUES (random() + id), (id)) w (weight))
               SELECT count(*) FROM sample a JOIN sample b USING (id, weight) WHERE a.id < 3"""
    assert fetch_value(cluster_events_connection, query) == 4


@pytest.mark.xfail_cases("filtered", reason="a known issue")
@pytest.mark.parametrize("filter_count", [8, 0], ids=["filtered", "control"])
def test_conditions_do_not_expand_a_chain_of_lateral_joins(
    parallel_events_connection, filter_count
):
    names = ["first", "first", *(f"step{index}" for index in range(8))]
    joins = " ".join(
        f"LEFT JOIN LATERAL (SELECT max(id) AS id FROM events WHERE id <= {source}.id) {name} ON true"
        for source, name in zip(names, names[2:], strict=False)
    )
    conditions = "".join(f" AND step{index}.id > 0" for index in range(filter_count))
    query = f"SELECT count(*) FROM events first {joins} WHERE first.id > 1 {conditions}"
    assert fetch_value(parallel_events_connection, query) == 2
