"""The scale of a scalar subquery's quotient, and ambiguous assignments of a key to itself."""

from decimal import Decimal

import psycopg
import pytest
from conftest import fetch_rows, fetch_value

# PostgreSQL 15's texts of `amount / 3` for the two amounts.
QUOTIENTS = {Decimal("0.0000000033333333333333333333"), Decimal("33333333333.33333333")}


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
