"""The element order of list aggregates, and the columns that a `RETURNING` subquery reads.

Each expected query result is that of PostgreSQL 15.
"""

import pytest
from conftest import fetch_rows, fetch_value
from test_conflict_and_repair_gaps import DECREMENT, OTHER_WRITE, OVERWRITE, SETUP
from test_definitions import connect_two_clients, fetch_lost_values, run_until_visible
from test_tie_breaking_side_effects import REFERENCE_COUNTS, fetch_references

TAGS = "unnest(string_to_array(tags, ',')) tag"
SECOND_AGGREGATES = pytest.mark.parametrize(
    "second_aggregate",
    ["array_agg(tag ORDER BY tag)", "array_agg(DISTINCT tag)", "max(tag)"],
    ids=["sorted", "distinct", "control"],
)


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, tags text)",
        "INSERT INTO items VALUES (1, 'z,a,m')",
    )
    return cluster.connect()


@SECOND_AGGREGATES
def test_references_have_equal_lists_beside_another_aggregate(connection, second_aggregate):
    """The query reads `summary` from only one of the references."""
    query = f"""WITH lists AS (
                    SELECT list, summary FROM items, LATERAL (
                        SELECT array_agg(tag) AS list, {second_aggregate} AS summary FROM {TAGS}) aggregated)
                SELECT count(a.summary) FROM lists a JOIN lists b USING (list)"""
    assert fetch_value(connection, query) == 1


@SECOND_AGGREGATES
def test_correlated_count_reads_a_list_beside_another_aggregate(connection, second_aggregate):
    query = f"""SELECT summary, (SELECT count(*) FROM items WHERE id < cardinality(list))
                FROM (SELECT array_agg(tag) AS list, {second_aggregate} AS summary
                      FROM unnest(ARRAY['z', 'a', 'm']) tag) aggregated"""
    assert [row_count for _, row_count in fetch_rows(connection, query)] == [1]


@REFERENCE_COUNTS
@pytest.mark.parametrize(
    ("subquery", "expected_array"),
    [
        (f"SELECT tag FROM {TAGS} LIMIT 2", ["z", "a"]),
        (f"SELECT upper(name) FROM unnest(ARRAY(SELECT tag FROM {TAGS})) name", ["Z", "A", "M"]),
        ("SELECT n FROM generate_series(3, 1, -1) n WHERE n > id", [3, 2]),
    ],
    ids=["limit", "nested_array", "series"],
)
def test_correlated_array_keeps_the_order_of_its_source(
    connection, subquery, expected_array, reference_count
):
    rows = fetch_references(connection, f"SELECT ARRAY({subquery}) FROM items", reference_count)
    assert rows == [(expected_array,)] * reference_count


@pytest.mark.parametrize(
    "source",
    ["(VALUES (id + 3), (id), (id + 2), (id + 1))", "unnest(ARRAY[id + 3, id, id + 2, id + 1])"],
    ids=["values", "control"],
)
def test_array_keeps_the_order_of_correlated_values(connection, source):
    query = f"SELECT ARRAY(SELECT n FROM {source} numbers (n)) FROM items"
    assert [fetch_value(connection, query) for _ in range(50)] == [[4, 1, 3, 2]] * 50


@pytest.mark.parametrize(
    "select_list", ["stock.*", "id, quantity, note"], ids=["wildcard", "control"]
)
def test_lost_update_is_listed_after_a_row_subquery_in_returning(start_cluster, select_list):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, f"{DECREMENT} RETURNING (1, 9, 'first') IN (SELECT {select_list})")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 5})]


@pytest.mark.parametrize(
    "expression",
    ["(SELECT count(*) FROM orders)", "EXISTS (SELECT FROM orders)"],
    ids=["scalar_subquery", "control"],
)
def test_returning_subquery_of_another_table_causes_no_conflict(start_cluster, expression):
    editor, other = connect_two_clients(
        start_cluster, f"CREATE TABLE orders (order_id int PRIMARY KEY); {SETUP}"
    )
    run_until_visible(editor, f"UPDATE stock SET note = 'a' WHERE id = 1 RETURNING {expression}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == []
