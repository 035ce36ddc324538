"""A write of a row that its connection has selected."""

import time

import pytest
from conftest import fetch_rows, fetch_value


@pytest.mark.parametrize(("row_count", "delay_seconds"), [(1000, 0), (2, 61)])
def test_lost_update_is_listed_after_many_queries_or_a_delay(
    start_cluster, row_count, delay_seconds
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        f"INSERT INTO stock SELECT id, 10 FROM generate_series(1, {row_count}) id",
    )
    editor, other = cluster.connect(), cluster.connect()
    other.execute("UPDATE stock SET quantity = 7 WHERE id = 2")
    for key in range(1, row_count + 1):
        editor.execute("SELECT quantity FROM stock WHERE id = %s", [key])
    other.execute("UPDATE stock SET quantity = 8 WHERE id = 1")
    time.sleep(delay_seconds)
    for key in [2, 1]:
        editor.execute("UPDATE stock SET quantity = 9 WHERE id = %s", [key])
    conflicts = fetch_rows(editor, "SELECT primary_key, lost_values FROM system.conflicts")
    assert conflicts == [('{"id": 1}', '{"quantity": 8}')]


def start_sessions(start_cluster):
    """Return a connection that has selected user 1 before another one changed users 1 and 2."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE users (id int PRIMARY KEY, email text)",
        "INSERT INTO users SELECT i, 'old' FROM generate_series(1, 100) i",
    )
    connection = cluster.connect()
    connection.execute("SELECT * FROM users WHERE id = 1")
    cluster.run_statements("UPDATE users SET email = 'secret' WHERE id IN (1, 2)")
    return connection


@pytest.mark.parametrize("query_count", [40, pytest.param(20, id="control")])
@pytest.mark.parametrize("write", ["UPDATE users SET email = 'new'", "DELETE FROM users"])
def test_write_after_further_lookups_is_no_conflict(start_cluster, query_count, write):
    connection = start_sessions(start_cluster)
    assert fetch_value(connection, "SELECT email FROM users WHERE id = 2") == "secret"
    for user_id in range(3, 3 + query_count):
        connection.execute("SELECT * FROM users WHERE id = %s", [user_id])
    connection.execute(f"{write} WHERE id = 2")
    connection.execute("VACUUM")
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []


@pytest.mark.parametrize("delay_seconds", [62])
def test_write_long_after_a_scan_that_returned_the_newest_value_is_no_conflict(
    start_cluster, delay_seconds
):
    connection = start_sessions(start_cluster)
    assert (1, "secret") in fetch_rows(connection, "SELECT * FROM users")
    time.sleep(delay_seconds)
    connection.execute("DELETE FROM users WHERE id = 1")
    connection.execute("VACUUM")
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []


@pytest.mark.parametrize("cleanup", ["VACUUM", pytest.param("SELECT 1", id="control")])
@pytest.mark.parametrize(
    "query", ["TABLE stock", "SELECT * FROM stock WHERE id = 1"], ids=["scan", "lookup"]
)
def test_own_writes_do_not_conflict_after_an_erasure(start_cluster, query, cleanup):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 10), (2, 10)",
    )
    connection = cluster.connect()
    connection.execute(query)
    connection.execute("UPDATE stock SET quantity = quantity - 1 WHERE id = 1")
    cluster.run_statements("DELETE FROM stock WHERE id = 2", cleanup)
    connection.execute("UPDATE stock SET quantity = 50 WHERE id = 1")
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []
