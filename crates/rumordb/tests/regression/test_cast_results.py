"""Casts of tiny floats and of catalog vectors. Each expected result is that of PostgreSQL 15."""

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
