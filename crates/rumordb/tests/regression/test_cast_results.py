"""Casts of tiny floats and of catalog vectors. Each expected result is that of PostgreSQL 15."""

from decimal import Decimal

import psycopg
import pytest
from conftest import fetch_rows, fetch_value


@pytest.mark.parametrize(
    "expression",
    ["1e-50::float8::numeric", "100 * weight::numeric", "sum(weight::numeric)", "weight::numeric"],
    ids=["constant", "product", "sum", "control"],
)
def test_tiny_float_rounds_to_zero(start_cluster, expression):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE scores AS SELECT exp(-100::float8) AS weight")
    assert fetch_value(cluster.connect(), f"SELECT round({expression}, 2) FROM scores") == 0


@pytest.mark.parametrize("vector", ["indkey::int2[]", "indkey"], ids=["cast", "control"])
def test_key_columns_of_an_index_start_at_subscript_zero(start_cluster, vector):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE stock (store int, item int, PRIMARY KEY (store, item))")
    query = (
        f"SELECT ({vector})[0], ({vector})[1], array_position({vector}, 2::int2) "
        "FROM pg_index WHERE indrelid = 'stock'::regclass"
    )
    assert fetch_rows(cluster.connect(), query) == [(1, 2, 1)]


def test_rounding_of_tiny_floats_is_exact_or_fails(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE scores (id int PRIMARY KEY, weight float8)",
        "INSERT INTO scores VALUES (1, 0.005), (2, -1e-50), (3, 0.126), (4, NULL), (5, 0)",
    )
    connection = cluster.connect()
    for query, expected in [
        ("round(id * weight::numeric * 0.5, 3) FROM scores ORDER BY id", "0.003 0 0.189 NULL 0"),
        ("round(sum(weight::numeric), 2) FROM scores", "0.13"),
        ("round(sum(weight::numeric) FILTER (WHERE id IN (1, 5)), 2) FROM scores", "0.01"),
        ("round(sum(weight::numeric), 2) FROM scores GROUP BY id ORDER BY id", "0.01 0 0.13 NULL 0"),
        ("round(weight::numeric, 2) FROM scores WHERE id = 3 GROUP BY weight::numeric", "0.13"),
        ("round(2 * weight::numeric, 2) FROM scores WHERE id = 3 GROUP BY 2 * weight::numeric", "0.25"),
        ("count(*) FROM scores WHERE id = 3 GROUP BY weight::numeric HAVING weight::numeric > 0", "1"),
        ("count(*) FROM scores GROUP BY round(2 * weight::numeric, 0) ORDER BY 1", "1 4"),
    ]:  # fmt: skip
        rows = [(None if text == "NULL" else Decimal(text),) for text in expected.split()]
        assert fetch_rows(connection, f"SELECT {query}") == rows, query
    # PostgreSQL's results depend on digits that a NUMERIC cannot hold here.
    for query in [
        "round(sum(weight::numeric), 2) FROM scores WHERE id < 3",
        "round(1e25 * weight::numeric * 1e25, 2) FROM scores WHERE id = 2",
        "floor(2 * weight::numeric) FROM scores WHERE id = 2",
        "1e-50::float8::numeric",
    ]:
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            connection.execute(f"SELECT {query}")


def test_array_from_a_vector_keeps_its_lower_bound(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE stock (store int, item int, PRIMARY KEY (store, item))")
    connection = cluster.connect()
    source = "(SELECT indkey::int2[] AS keys FROM pg_index WHERE indrelid = 'stock'::regclass) i"
    for expression, expected in [
        ("keys", [1, 2]),
        ("pg_typeof(keys)::text", "smallint[]"),
        ("ARRAY[array_lower(keys, 1), array_upper(keys, 1)]", [0, 1]),
        ("(keys::int[])[0]", 1),
        ("keys[0:0]", [1]),
        ("(keys[1:])[1]", 2),
        ("(keys || 3::int2)[2]", 3),
        ("(array_remove(keys, 1::int2))[0]", 2),
        ("2 = ANY (keys)", True),
        ("coalesce(keys, ARRAY[1::int2])", [1, 2]),
        ("keys @> ARRAY[2::int2] AND keys <@ '{1,2,3}'", True),
        ("array_to_string(keys, ' ')", "1 2"),
        ("ARRAY(SELECT unnest(keys) ORDER BY 1)", [1, 2]),
        ("ARRAY(SELECT generate_subscripts(keys, 1) ORDER BY 1)", [0, 1]),
    ]:
        assert fetch_value(connection, f"SELECT {expression} FROM {source}") == expected, expression
    for expression in ["keys::text", "keys = '{1,2}'", "coalesce(keys, '{1}')"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"SELECT {expression} FROM {source}")
    mixed = "coalesce(keys, ARRAY[9::int2])"
    for expression in [f"({mixed})[0]", f"({mixed}::int[])[1]", f"array_lower({mixed}, 1)"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"SELECT {expression} FROM {source}")
