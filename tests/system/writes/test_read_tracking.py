"""Which earlier query counts as the source of a write."""

import time

import pytest
from support.cluster import fetch_rows, fetch_value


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


@pytest.mark.parametrize(
    "write", ["UPDATE stock SET quantity = 6 WHERE id = 1", "DELETE FROM stock WHERE id = 1"]
)
@pytest.mark.parametrize(
    "has_earlier_write", [pytest.param(True, id="earlier_write"), pytest.param(False, id="control")]
)
def test_query_after_an_unrelated_write_is_the_source_of_the_next_write(
    start_cluster, has_earlier_write, write
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, status text); INSERT INTO orders VALUES (1, 'new')",
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 1)",
    )
    connection = cluster.connect()
    connection.execute("SELECT * FROM orders WHERE id = 1")
    connection.execute("SELECT * FROM stock WHERE id = 1")
    cluster.run_statements("UPDATE stock SET quantity = 5 WHERE id = 1")
    with connection.transaction():
        if has_earlier_write:
            connection.execute("UPDATE orders SET status = 'paid' WHERE id = 1")
        assert fetch_value(connection, "SELECT quantity FROM stock WHERE id = 1") == 5
        connection.execute(write)
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []


def test_scan_after_a_write_is_the_source_of_the_next_write(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 1), (2, 1)"
    )
    connection = cluster.connect()
    connection.execute("SELECT * FROM stock")
    cluster.run_statements("UPDATE stock SET quantity = 5 WHERE id = 2")
    with connection.transaction():
        connection.execute("UPDATE stock SET quantity = 0 WHERE id = 1")
        assert (2, 5) in fetch_rows(connection, "SELECT * FROM stock")
        connection.execute("UPDATE stock SET quantity = 6 WHERE id = 2")
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []


@pytest.mark.parametrize(
    "is_in_transaction", [pytest.param(True, id="transaction"), pytest.param(False, id="control")]
)
def test_lost_update_of_a_row_selected_in_its_inserting_transaction_is_listed(
    start_cluster, is_in_transaction
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    connection = cluster.connect()
    connection.execute("BEGIN" if is_in_transaction else "SELECT 1")
    connection.execute("INSERT INTO stock VALUES (1, 10)")
    quantity = fetch_value(connection, "SELECT quantity FROM stock WHERE id = 1")
    connection.execute("COMMIT")
    cluster.run_statements("UPDATE stock SET quantity = 50 WHERE id = 1")
    connection.execute(f"UPDATE stock SET quantity = {quantity - 1} WHERE id = 1")
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == [
        ("concurrent_update", '{"quantity": 50}')
    ]


SAVEPOINT = (
    "SAVEPOINT attempt; UPDATE stock SET quantity = 9 WHERE id = 1;"
    "SELECT * FROM stock WHERE id = 1; ROLLBACK TO attempt"
)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(SAVEPOINT, id="savepoint"),
        pytest.param("SELECT count(*) FROM stock", id="count"),
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_lost_update_is_listed_after_other_statements(start_cluster, statements):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, status text); INSERT INTO orders VALUES (1, 'new')",
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10), (2, 10)",
    )
    connection = cluster.connect()
    for table, key in (("orders", 1), ("stock", 1), ("stock", 2)):
        connection.execute(f"SELECT * FROM {table} WHERE id = {key}")
    cluster.run_statements("UPDATE stock SET quantity = 50 WHERE id = 2")
    connection.execute("BEGIN; UPDATE orders SET status = 'paid' WHERE id = 1")
    connection.execute(statements)
    connection.execute("UPDATE stock SET quantity = 9 WHERE id = 2")
    connection.execute("SELECT * FROM stock WHERE id = 2; COMMIT")
    assert fetch_rows(connection, "SELECT lost_values FROM system.conflicts") == [
        ('{"quantity": 50}',)
    ]


@pytest.mark.parametrize("source", ["SELECT * FROM stock WHERE id = 1", "SELECT * FROM stock"])
@pytest.mark.parametrize(
    ("query", "expected"),
    [
        pytest.param("SELECT count(*) FROM stock", [('{"quantity": 50}',)], id="count"),
        pytest.param(
            "SELECT id / 10, sum(quantity) FROM stock GROUP BY 1 ORDER BY 2 LIMIT 5",
            [('{"quantity": 50}',)],
            id="groups",
        ),
        pytest.param("SELECT *, count(*) OVER () FROM stock", [], id="control"),
    ],
)
def test_aggregate_does_not_replace_the_source_of_a_write(start_cluster, source, query, expected):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10), (2, 10)"
    )
    connection = cluster.connect()
    connection.execute(source)
    cluster.run_statements("UPDATE stock SET quantity = 50 WHERE id = 1")
    connection.execute(query)
    connection.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_rows(connection, "SELECT lost_values FROM system.conflicts") == expected


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(
            "BEGIN; INSERT INTO stock VALUES (1, 10); SELECT * FROM stock WHERE id = 1; COMMIT",
            id="inserting_transaction",
        ),
        pytest.param(
            "BEGIN; INSERT INTO stock VALUES (1, 10); COMMIT; SELECT * FROM stock WHERE id = 1",
            id="lookup",
        ),
    ],
)
def test_unselected_rows_do_not_conflict_beside_a_selected_row(start_cluster, statements):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (2, 10), (3, 10), (4, 10)",
        "DELETE FROM stock WHERE id = 4",
    )
    connection = cluster.connect()
    connection.execute("SET rumordb.session_token = ''")
    connection.execute(statements)
    cluster.run_statements("UPDATE stock SET quantity = 50 WHERE id = 3")
    with connection.transaction():
        connection.execute("UPDATE stock SET quantity = 0 WHERE id IN (1, 2, 3)")
        connection.execute("INSERT INTO stock VALUES (4, 0)")
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []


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
