"""Cursors in a query string of several statements, which PostgreSQL runs as a transaction block."""

import psycopg
import pytest

CURSOR_STATEMENTS = "DECLARE numbers CURSOR FOR SELECT 7; FETCH ALL FROM numbers"


def fetch_last_result(start_cluster, query_string):
    cursor = start_cluster(node_count=1).connect().execute(query_string)
    while cursor.nextset():
        pass
    return cursor.fetchall()


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.NoActiveSqlTransaction,
    reason="DECLARE CURSOR fails with 25P01 in the implicit transaction block of a query string.",
)
def test_query_string_declares_and_fetches_a_cursor(start_cluster):
    assert fetch_last_result(start_cluster, CURSOR_STATEMENTS) == [(7,)]


def test_cursor_after_begin_control(start_cluster):
    assert fetch_last_result(start_cluster, f"BEGIN; {CURSOR_STATEMENTS}") == [(7,)]
