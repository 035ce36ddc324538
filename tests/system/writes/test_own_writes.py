"""A connection does not conflict with its own reads and writes."""

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.conflicts import count_conflicts_by_kind, fetch_conflicts, fetch_lost_values
from support.connections import (
    connect_observer,
    connect_two_clients,
    connect_with_token,
    run_until_visible,
)
from support.datasets import CREATE_SALES_WITH_NOTES, CREATE_VISITORS

CREATE_CUSTOMERS = "CREATE TABLE customers (id int PRIMARY KEY, visits int, email text)"
COUNT_VISIT = (
    "INSERT INTO customers VALUES (1, 1, 'old@example.com') "
    "ON CONFLICT (id) DO UPDATE SET visits = customers.visits + 1"
)
CHANGE_EMAIL = (
    "INSERT INTO customers VALUES (1, 0, 'new@example.com') "
    "ON CONFLICT (id) DO UPDATE SET email = excluded.email"
)
LIST_CONFLICTS = "SELECT kind, lost_values FROM system.conflicts"


def run_beside_unrelated_commits(start_cluster, has_query, statements):
    """Run `statements` on one connection, and return it. Before each, another inserts into `sales`."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_CUSTOMERS, CREATE_SALES_WITH_NOTES)
    connection, other_connection = (connect_with_token(cluster, 0) for _ in range(2))
    if has_query:
        connection.execute("SELECT count(*) FROM customers")
    for sale_id, statement in enumerate(statements):
        other_connection.execute(f"INSERT INTO sales VALUES ({sale_id}, '')")
        connection.execute(statement)
    return connection


@pytest.mark.parametrize("condition", ["true", "id = 1"], ids=["scan", "control_lookup"])
@pytest.mark.parametrize(
    "read",
    ["TABLE visitors", "UPDATE visitors SET visits = visits + 1 RETURNING *"],
    ids=["query", "returning"],
)
def test_recreated_row_is_no_conflict_after_a_query_shows_its_deletion(
    start_cluster, read, condition
):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_VISITORS, "INSERT INTO visitors VALUES (1, 'first', 5)")
    editor, other = cluster.connect(), cluster.connect()
    editor.execute(read)
    other.execute("DELETE FROM visitors")
    assert fetch_rows(editor, f"SELECT * FROM visitors WHERE {condition}") == []
    editor.execute(
        "INSERT INTO visitors VALUES (1, 'second', 1) ON CONFLICT (id) DO UPDATE SET label = 'second'"
    )
    editor.execute("UPDATE visitors SET visits = 9 WHERE id = 1")
    assert count_conflicts_by_kind(editor) == {}


@pytest.mark.parametrize("condition", ["true", "id = 1"], ids=["scan", "control_lookup"])
def test_vacuum_erases_a_recreated_row_after_a_query_shows_its_deletion(start_cluster, condition):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_VISITORS, "INSERT INTO visitors VALUES (1, 'first', 5)")
    editor, other = cluster.connect(), cluster.connect()
    editor.execute("TABLE visitors")
    other.execute("DELETE FROM visitors")
    assert fetch_rows(editor, f"SELECT * FROM visitors WHERE {condition}") == []
    editor.execute(
        "INSERT INTO visitors VALUES (1, 'secret', 1) ON CONFLICT (id) DO UPDATE SET label = 'secret'"
    )
    editor.execute("DELETE FROM visitors WHERE id = 1")
    editor.execute("VACUUM")
    assert fetch_rows(editor, "SELECT lost_values FROM system.conflicts") == []


@pytest.mark.parametrize("row_count", [10_000, 9_999], ids=["blocks", "control"])
def test_bulk_insert_does_not_conflict_with_a_deletion_of_its_connection(start_cluster, row_count):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY)",
        "CREATE TABLE jobs (id int PRIMARY KEY, state text)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "INSERT INTO items SELECT generate_series(1, 100)",
        "INSERT INTO jobs VALUES (1, 'new')",
    )
    loader, store = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    loader.execute("SELECT state FROM jobs WHERE id = 1")
    store.execute("INSERT INTO sales VALUES (1)")
    loader.execute("DELETE FROM items")
    with loader.transaction():
        loader.execute(f"INSERT INTO items SELECT generate_series(1, {row_count})")
        loader.execute("UPDATE jobs SET state = 'done' WHERE id = 1")
    assert fetch_conflicts(loader) == []


@pytest.mark.parametrize(
    ("query", "keys"),
    [
        pytest.param("SELECT count(*) FROM stock", "2", id="unchanged_row"),
        pytest.param("SELECT count(*) FROM stock", "1, 2", id="beside_a_lost_update"),
        pytest.param("SELECT 1", "1, 2", id="control"),
    ],
)
def test_connection_does_not_conflict_with_itself_after_a_computed_update(
    start_cluster, query, keys
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 10), (2, 10)",
    )
    connection = cluster.connect()
    connection.execute(query)
    cluster.run_statements("UPDATE stock SET quantity = quantity + 7 WHERE id = 1")
    connection.execute("UPDATE stock SET quantity = greatest(quantity - 1, 0) WHERE id IN (1, 2)")
    connection.execute(f"UPDATE stock SET quantity = 50 WHERE id IN ({keys})")
    assert ('{"id": 2}',) not in fetch_rows(connection, "SELECT primary_key FROM system.conflicts")


@pytest.mark.parametrize("changed_id", [1, 2], ids=["other_column", "control"])
def test_connection_does_not_conflict_with_its_computed_value(start_cluster, changed_id):
    connection, other = connect_two_clients(
        start_cluster,
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int, reserved int);"
        "INSERT INTO stock VALUES (1, 10, 10), (2, 10, 10)",
    )
    connection.execute("TABLE stock")
    run_until_visible(other, f"UPDATE stock SET quantity = quantity + 7 WHERE id = {changed_id}")
    connection.execute(
        "UPDATE stock SET quantity = greatest(quantity - 1, 0), reserved = greatest(reserved - 1, 0)"
        " WHERE id IN (1, 2)"
    )
    run_until_visible(connection, "UPDATE stock SET reserved = 50 WHERE id = 1")
    assert fetch_lost_values(connection) == []


def test_write_without_a_read_does_not_conflict_with_an_increment_of_its_connection(start_cluster):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 0), (2, 0)",
    )
    connection = cluster.connect(1)
    connection.execute("SELECT * FROM stock")
    connection.execute("UPDATE stock SET quantity = quantity + 1 WHERE id IN (1, 2)")
    connection.execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(0, 3)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    observer = connect_observer(cluster, 1)
    wait_until(lambda: fetch_value(observer, query) == 2, description="region r0 is down")
    connection.execute("UPDATE stock SET quantity = 7 WHERE id = 1")
    connection.execute("DELETE FROM stock WHERE id = 2")
    cluster.heal_partition()
    wait_until(lambda: fetch_rows(observer, "SELECT * FROM stock") == [(1, 7)])
    assert fetch_rows(observer, "SELECT kind FROM system.conflicts") == []


@pytest.mark.parametrize("other_write", ["none", "same_row", "other_table"])
def test_connection_does_not_conflict_with_itself_at_a_cut_off_node(start_cluster, other_write):
    """n0 stores half of the rows. Only a value of another connection may be listed."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE markers (id int)",
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int, note text)",
        "INSERT INTO stock SELECT generate_series(1, 20), 10, ''",
    )
    store, other = connect_observer(cluster, 0), connect_observer(cluster, 0)
    store.execute("SELECT * FROM stock")
    cluster.partition_nodes(0)
    if other_write == "same_row":
        other.execute("UPDATE stock SET quantity = 3 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10)")
    elif other_write == "other_table":
        other.execute("INSERT INTO markers VALUES (1)")
    for key in range(1, 11):
        store.execute("UPDATE stock SET quantity = quantity - 1 WHERE id = %s", [key])
        store.execute("UPDATE stock SET quantity = 50 WHERE id = %s", [key])
        store.execute("UPDATE stock SET note = 'recalled' WHERE id = %s", [key + 10])
        store.execute("DELETE FROM stock WHERE id = %s", [key + 10])
    cluster.heal_partition()
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(store, query) == 6, description="all nodes are up")
    conflicts = fetch_rows(store, "SELECT primary_key, lost_values FROM system.conflicts")
    if other_write == "same_row":
        assert {(f'{{"id": {key}}}', '{"quantity": 2}') for key in range(1, 11)} <= set(conflicts)
    else:
        assert conflicts == []


@pytest.mark.parametrize("has_query", [True, False], ids=["query", "control"])
def test_upsert_does_not_conflict_with_an_earlier_upsert_of_its_connection(
    start_cluster, has_query
):
    """The first upsert inserts the row, and the second assigns a column outside the first's SET."""
    connection = run_beside_unrelated_commits(start_cluster, has_query, [COUNT_VISIT, CHANGE_EMAIL])
    assert fetch_rows(connection, "SELECT * FROM customers") == [(1, 1, "new@example.com")]
    assert fetch_rows(connection, LIST_CONFLICTS) == []


@pytest.mark.parametrize("has_query", [True, False], ids=["query", "control"])
def test_vacuum_erases_a_row_that_is_deleted_beside_a_second_upsert(start_cluster, has_query):
    """Only one connection writes the table, so its DELETE has seen the row."""
    statements = [
        COUNT_VISIT,
        "INSERT INTO customers VALUES (2, 1, 'erased@example.com')",
        f"BEGIN; {CHANGE_EMAIL}; DELETE FROM customers WHERE id = 2; COMMIT",
    ]
    connection, notices = run_beside_unrelated_commits(start_cluster, has_query, statements), []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute("VACUUM")
    assert notices or "erased@example.com" not in str(fetch_rows(connection, LIST_CONFLICTS))
