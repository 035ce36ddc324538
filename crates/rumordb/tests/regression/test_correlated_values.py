"""Correlated subqueries whose result or failure depends on the exact value of an outer column.

Each expected result is that of PostgreSQL 15.
"""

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
