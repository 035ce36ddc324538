"""The literal `'now'` in a view, which PostgreSQL evaluates once, at `CREATE VIEW`."""

import pytest
from support.cluster import fetch_value
from support.connections import FEATURE_NOT_SUPPORTED, capture_error


def count_later_rows_in_view(start_cluster, format_bound):
    """Create a view of the rows up to `format_bound(current time)`, and then insert a later row.

    Return the row count of the view, or the SQLSTATE with which its creation has failed.
    """
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz)")
    bound = format_bound(fetch_value(connection, "SELECT now()::text"))
    statement = f"CREATE VIEW earlier_sales AS SELECT * FROM sales WHERE sold_at <= '{bound}'"
    if error := capture_error(connection, statement):
        return error.sqlstate
    connection.execute("INSERT INTO sales VALUES (1, now())")
    return fetch_value(connection, "SELECT count(*) FROM earlier_sales")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A view evaluates the literal 'now' at each read instead of at its creation.",
)
def test_view_fixes_or_refuses_the_literal_now(start_cluster):
    assert count_later_rows_in_view(start_cluster, lambda _: "now") in (0, FEATURE_NOT_SUPPORTED)


def test_view_with_an_absolute_time_control(start_cluster):
    assert count_later_rows_in_view(start_cluster, lambda time_text: time_text) == 0
