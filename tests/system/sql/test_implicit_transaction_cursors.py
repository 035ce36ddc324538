"""Cursors in a query string of several statements, which PostgreSQL runs as a transaction block."""

import psycopg
import pytest

CURSOR_STATEMENTS = "DECLARE numbers CURSOR FOR SELECT 7; FETCH ALL FROM numbers"


def fetch_last_result(start_cluster, query_string):
    cursor = start_cluster(node_count=1).connect().execute(query_string)
    while cursor.nextset():
        pass
    return cursor.fetchall()


def test_query_string_declares_and_fetches_a_cursor(start_cluster):
    assert fetch_last_result(start_cluster, CURSOR_STATEMENTS) == [(7,)]


def test_cursor_after_begin_control(start_cluster):
    assert fetch_last_result(start_cluster, f"BEGIN; {CURSOR_STATEMENTS}") == [(7,)]


def test_cursor_ends_with_its_query_string(shared_connection):
    shared_connection.execute("DECLARE numbers CURSOR FOR SELECT 7; SELECT 1")
    with pytest.raises(psycopg.errors.InvalidCursorName):
        shared_connection.execute("FETCH ALL FROM numbers")
    for parameters, query in [(None, "SELECT 7"), ([7], "SELECT %s")]:
        shared_connection.execute("SELECT 1; SELECT 2")
        with pytest.raises(psycopg.errors.NoActiveSqlTransaction):
            shared_connection.execute(f"DECLARE numbers CURSOR FOR {query}", parameters)
