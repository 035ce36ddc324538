"""Correlated subqueries must not run on the rows that `WHERE` removes above an outer join."""

import pytest
from conftest import fetch_rows

SETUP = """
    CREATE TABLE settings (id int PRIMARY KEY, kind int, value text);
    INSERT INTO settings VALUES (1, 1, '10'), (2, 2, 'abc');
    CREATE TABLE kinds (kind int PRIMARY KEY, name text);
    INSERT INTO kinds VALUES (1, 'number'), (2, 'text');
    CREATE TABLE amounts (amount int PRIMARY KEY);
    INSERT INTO amounts VALUES (5), (20)
"""
SUBQUERY = "(SELECT count(*) FROM amounts WHERE amount < s.value::int)"
JOIN_TYPES = [pytest.param("LEFT", id="left_join"), pytest.param("INNER", id="control")]


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(SETUP)
    return cluster.connect()


@pytest.mark.parametrize("join_type", JOIN_TYPES)
def test_where_guards_a_subquery_in_the_select_list(connection, join_type):
    query = (
        f"SELECT s.id, {SUBQUERY} FROM settings s {join_type} JOIN kinds k ON k.kind = s.kind "
        "WHERE s.value ~ '^[0-9]+$'"
    )
    assert fetch_rows(connection, query) == [(1, 1)]


@pytest.mark.parametrize("join_type", JOIN_TYPES)
def test_condition_on_a_joined_table_guards_a_lateral_join(connection, join_type):
    query = (
        f"SELECT s.id, smaller.count FROM settings s {join_type} JOIN kinds k ON k.kind = s.kind "
        f"LEFT JOIN LATERAL {SUBQUERY} smaller ON true WHERE k.name = 'number'"
    )
    assert fetch_rows(connection, query) == [(1, 1)]
