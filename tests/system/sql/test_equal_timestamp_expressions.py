"""Expressions that differ only in a TIMESTAMP and an equal TIMESTAMPTZ literal have different texts."""

import pytest
from support.connections import fetch_rows_or_sqlstate

QUERIES = {
    "comparison": (
        "SELECT count(*) FROM events WHERE {local} = {zoned}",
        [(0,)],
    ),
    "group_key": (
        "SELECT {zoned} FROM events GROUP BY id, {local}",
        [("2024-01-01 01:00:00+00",)],
    ),
}


def check_query(start_cluster, case, local_date):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
    connection.execute("SET TimeZone = 'UTC'")
    template, expected_rows = QUERIES[case]
    query = template.format(
        local=f"(TIMESTAMP '{local_date}' + id * INTERVAL '1 hour')::text",
        zoned="(TIMESTAMPTZ '2024-01-01' + id * INTERVAL '1 hour')::text",
    )
    assert fetch_rows_or_sqlstate(connection, query) in (expected_rows, "0A000")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the planner takes both expressions as equal"
)
@pytest.mark.parametrize("case", QUERIES)
def test_equal_timestamp_expressions_stay_distinct(start_cluster, case):
    check_query(start_cluster, case, "2024-01-01")


@pytest.mark.parametrize("case", QUERIES)
def test_equal_timestamp_expressions_stay_distinct_control(start_cluster, case):
    check_query(start_cluster, case, "2024-01-02")
