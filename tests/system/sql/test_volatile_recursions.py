"""A `LIMIT` ends an endless recursion with a volatile function."""

import psycopg
import pytest
from support.cluster import fetch_value


@pytest.mark.xfail_cases(
    "volatile",
    strict=True,
    raises=(psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory),
    reason="the recursion is materialized before the filter",
)
@pytest.mark.parametrize("value", ["random()", "0.5::float8"], ids=["volatile", "control"])
def test_limit_above_a_filter_ends_a_recursion_with_two_references(start_cluster, value):
    connection = start_cluster(node_count=1).connect()
    connection.execute("SET statement_timeout = '10s'")
    query = f"""WITH RECURSIVE samples (id, value) AS
            (SELECT 1, {value} UNION ALL SELECT id + 1, {value} FROM samples WHERE id > 0)
        SELECT count(value) FROM (
            (SELECT value FROM samples WHERE id % 2 = 0 LIMIT 3)
            UNION ALL (SELECT value FROM samples LIMIT 3)) limited"""
    assert fetch_value(connection, query) == 6
