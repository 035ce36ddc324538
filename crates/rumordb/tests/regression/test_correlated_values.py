"""Correlated subqueries whose result or failure depends on the exact value of an outer column.

Each expected result is that of PostgreSQL 15.
"""

import psycopg
import pytest
from conftest import fetch_rows


@pytest.fixture
def connection(start_cluster):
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
def test_subquery_in_an_outer_join_distinguishes_equal_values(connection, item_id):
    query = (
        "SELECT items.id, offers.id FROM items LEFT JOIN offers "
        f"ON items.id = (SELECT {item_id} FROM items first_item WHERE first_item.id = 1)"
    )
    assert sorted(fetch_rows(connection, query)) == [(1, 1), (2, 2)]


@pytest.mark.parametrize(
    "condition",
    ["EXISTS (SELECT FROM items WHERE id = offers.id AND quantity > 0)", "code <> 'x'"],
    ids=["exists", "control"],
)
def test_case_guards_the_cast_of_a_correlation_key(connection, condition):
    count = "(SELECT count(*) FROM items WHERE id = code::int)"
    query = f"SELECT id, CASE WHEN {condition} THEN {count} END FROM offers ORDER BY id"
    assert fetch_rows(connection, query) == [(1, 1), (2, None)]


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
def test_outer_join_distinguishes_equal_values_of_each_type(connection, join, first, second):
    item_id = f"CASE format('%s|', value) WHEN format('%s|', {first}) THEN 1 ELSE 2 END"
    query = (
        f"WITH v AS (SELECT 1 AS id, {first} AS value UNION ALL SELECT 2, {second}) "
        f"SELECT items.id, v.id FROM {join} "
        f"ON items.id = (SELECT {item_id} FROM items first_item WHERE first_item.id = 1)"
    )
    assert sorted(fetch_rows(connection, query)) == [(1, 1), (2, 2)]


def test_outer_join_refuses_the_text_of_equal_numerics_with_different_scales(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="scale varies by row"):
        connection.execute(
            "SELECT * FROM items LEFT JOIN (SELECT 1.0 AS value UNION ALL SELECT 1.00) v "
            "ON items.id = (SELECT length(value::text) - 2 FROM items f WHERE f.id = 1)"
        )
