"""What a client without a token can still do while a node at which it has written is unreachable with its mirror."""

import time

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, run_rumordb, wait_until
from test_outage_side_effects import run_refused_ddl
from test_storage import restart_with_clock_offset


def start_with_unreachable_writer(start_cluster, *indexes):
    """Return a cluster whose nodes `indexes` are cut off after a write at n0, and a connection of that client at n1."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)"
    )
    cluster.partition_nodes(*indexes)
    connection = cluster.connect(1)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(connection, query) == len(indexes),
        description=f"nodes {indexes} are down",
    )
    return cluster, connection


def test_error_names_the_writer_and_the_way_to_read(start_cluster, tmp_path):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    with pytest.raises(psycopg.DatabaseError, match=r"\(n0\).*SET rumordb.session_token = ''"):
        connection.execute("SELECT * FROM orders")
    connection.execute("SET rumordb.session_token = ''")
    assert fetch_rows(connection, "SELECT * FROM orders") == [(1,)]
    run_rumordb("backup", "--dsn", cluster.nodes[1]["dsn"], tmp_path / "backup")


def test_error_also_names_the_partitions_without_a_replica(start_cluster):
    _, connection = start_with_unreachable_writer(start_cluster, 0, 2, 3, 4, 5)
    with pytest.raises(psycopg.DatabaseError, match=r'partitions .* of table "orders".*\(n0\)'):
        connection.execute("SELECT * FROM orders")


def fetch_order_ids(connection):
    return [order_id for (order_id,) in fetch_rows(connection, "SELECT id FROM orders ORDER BY id")]


def connect_observer(cluster, index):
    observer = cluster.connect(index)
    observer.execute("SET rumordb.session_token = ''")
    return observer


def wait_for_other_write(cluster, index):
    """Wait until a write of another client at node `index` is visible there. It follows all earlier commits."""
    connect_observer(cluster, index).execute("INSERT INTO markers DEFAULT VALUES")
    observer = connect_observer(cluster, index)
    query = "SELECT count(*) FROM markers"
    wait_until(lambda: fetch_value(observer, query), description="the marker is visible")


def test_write_is_not_visible_before_an_earlier_one_beyond_a_region_cut(start_cluster):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    cluster.connect(0).execute("INSERT INTO orders VALUES (2)")
    connection.execute("INSERT INTO orders VALUES (3)")
    observer = cluster.connect(1)
    observer.execute("SET rumordb.session_token = ''")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        assert fetch_rows(observer, "SELECT id FROM orders ORDER BY id") != [(1,), (3,)]
        time.sleep(0.1)


@pytest.mark.parametrize("fault", ["none", "restart", "kill"])
def test_writes_on_both_sides_of_a_region_cut_become_visible_in_order(start_cluster, fault):
    """With "kill", n1 stays down, and its mirror publishes its writes."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE markers (id int)"
    )
    connections = [cluster.connect(index) for index in (0, 1)]
    for order_id in range(2):
        connections[order_id % 2].execute("INSERT INTO orders VALUES (%s)", [order_id])
    connections[0].execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(0, 3)
    for order_id in range(2, 40):
        connections[order_id % 2].execute("INSERT INTO orders VALUES (%s)", [order_id])
    wait_for_other_write(cluster, 1)
    if fault != "none":
        cluster.kill_nodes(1)
    if fault == "restart":
        cluster.start_nodes(check=False)
    observers = [connect_observer(cluster, index) for index in (3, 4)]

    def count_orders():
        results = [fetch_order_ids(observer) for observer in observers]
        assert results == [list(range(len(order_ids))) for order_ids in results]
        return min(map(len, results))

    assert count_orders() == 2
    cluster.heal_partition()
    wait_until(lambda: count_orders() == 40, description="all orders are visible")


def test_ddl_after_a_deferred_write_does_not_hide_the_writes_of_other_clients(start_cluster):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    connection.execute("INSERT INTO orders VALUES (2)")
    run_refused_ddl(cluster, 1, connection, "ALTER TABLE orders ADD COLUMN note text")
    connect_observer(cluster, 1).execute("INSERT INTO orders VALUES (3, 'other')")
    observer = connect_observer(cluster, 2)
    wait_until(lambda: 3 in fetch_order_ids(observer), description="order 3 is visible")


def test_mirror_answers_for_a_writer_that_is_killed_with_an_unrelated_node(start_cluster):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)"
    )
    cluster.kill_nodes(0, 5)
    assert fetch_rows(cluster.connect(1), "SELECT * FROM orders") == [(1,)]


def test_read_fails_if_a_writer_is_killed_with_the_mirror_that_it_took_in_a_partition(
    start_cluster,
):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 5)
    cluster.connect(0).execute("INSERT INTO orders VALUES (2)")
    cluster.kill_nodes(0, 5)
    cluster.run_command("heal", check=False)
    with pytest.raises(psycopg.DatabaseError, match=r"\(n0\).*SET rumordb.session_token = ''"):
        connection.execute("SELECT * FROM orders")


def test_update_of_own_row_at_a_single_cut_off_node_applies_or_is_listed(start_cluster):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock VALUES (1, 0)")
    connection = cluster.connect(1)
    connection.execute("UPDATE stock SET quantity = 5 WHERE id = 1")
    cluster.heal_partition()
    [(quantity,)] = wait_until(lambda: fetch_rows(connection, "SELECT quantity FROM stock"))
    assert quantity == 5 or fetch_rows(connection, "SELECT kind FROM system.conflicts")


@pytest.mark.parametrize("is_insert_first", [True, False], ids=["insert_first", "insert_last"])
def test_write_that_misses_a_row_at_a_cut_off_node_is_listed(start_cluster, is_insert_first):
    """With "insert_last", the timestamps have the order that a fast clock at n0 gives them."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)", "INSERT INTO stock VALUES (0, 0)"
    )
    cluster.partition_nodes(0)
    insert = "INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0)"
    if is_insert_first:
        cluster.connect(0).execute(insert)
    connection = cluster.connect(1)
    with connection.transaction():  # With RETURNING, a slow read is not omitted.
        update = "UPDATE stock SET quantity = quantity + 5 WHERE id IN (0, 1, 8) RETURNING *"
        assert connection.execute(update).rowcount == 1
        assert connection.execute("DELETE FROM stock WHERE id IN (2, 9) RETURNING *").rowcount == 0
        with connection.transaction(force_rollback=True):
            connection.execute("DELETE FROM stock WHERE id = 3")
        assert fetch_rows(connection, "TABLE stock") == [(0, 5)]
    if not is_insert_first:
        cluster.connect(0).execute(insert)
    cluster.heal_partition()
    rows = [(0, 5), (1, 0), (2, 0), (3, 0)]
    query = "SELECT kind, primary_key, lost_values FROM system.conflicts ORDER BY 1"
    conflicts = [
        ("skipped_delete", '{"id": 2}', "{}"),
        ("skipped_update", '{"id": 1}', '{"quantity": 5}'),
    ]
    wait_until(lambda: fetch_rows(connection, "TABLE stock ORDER BY id") == rows)
    assert fetch_rows(connection, query) == conflicts
    cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes()
    connection = cluster.connect(0)
    wait_until(lambda: fetch_rows(connection, "TABLE stock ORDER BY id") == rows)
    connection.execute("INSERT INTO stock VALUES (8, 0)")
    assert fetch_rows(connection, "TABLE stock ORDER BY id") == [*rows, (8, 0)]
    assert fetch_rows(connection, query) == conflicts
    connection.execute("DELETE FROM system.conflicts")
    assert fetch_rows(connection, query) == []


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


def test_write_is_not_visible_before_an_earlier_one_after_ddl_of_its_client(start_cluster):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    cluster.connect(0).execute("INSERT INTO orders VALUES (2)")
    connection.execute("INSERT INTO orders VALUES (3)")
    run_refused_ddl(cluster, 1, connection, "CREATE TABLE markers (id int)")
    other = connect_observer(cluster, 1)
    other.execute("INSERT INTO markers DEFAULT VALUES")
    other.execute("SET statement_timeout = '30s'; CALL rumordb.wait_until_visible()")
    assert fetch_order_ids(connect_observer(cluster, 1)) == [1]


@pytest.mark.parametrize("index", [1, 2, 4], ids=["same_node", "other_region", "mirror"])
def test_ddl_with_a_deferred_write_in_its_token_fails_until_the_heal(start_cluster, index):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    cluster.connect(0).execute("INSERT INTO orders VALUES (2)")
    connection.execute("INSERT INTO orders VALUES (3)")
    token = fetch_value(connection, "SHOW rumordb.session_token")
    other = cluster.connect(index)
    other.execute(f"SET rumordb.session_token = '{token}'")
    run_refused_ddl(cluster, index, other, "CREATE TABLE markers (id int)")
    wait_for_other_write(cluster, index)
    assert fetch_order_ids(connect_observer(cluster, index)) == [1]
    cluster.heal_partition()
    wait_until(lambda: fetch_order_ids(connect_observer(cluster, index)) == [1, 2, 3])
    other.execute("CREATE TABLE returns (id int)")
    connection.execute("CREATE TABLE refunds (id int)")


def test_renamed_table_stays_readable_beside_a_silent_writer(start_cluster):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    connection.execute("INSERT INTO orders VALUES (2)")
    run_refused_ddl(cluster, 1, connection, "ALTER TABLE orders RENAME id TO order_id")
    observer = connect_observer(cluster, 2)
    wait_until(
        lambda: observer.execute("TABLE orders", prepare=False).description[0].name == "order_id"
    )


def test_ddl_that_no_other_client_uses_keeps_the_write_order(start_cluster):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    connect_observer(cluster, 1).execute("CREATE TABLE markers (id int)")
    cluster.connect(0).execute("INSERT INTO orders VALUES (2)")
    connection.execute("INSERT INTO orders VALUES (3)")
    statements = "CREATE TABLE returns (id int); CREATE TEMP TABLE scratch (id int)"
    run_refused_ddl(cluster, 1, connection, statements).execute("DROP TABLE scratch")
    wait_for_other_write(cluster, 1)
    observer = connect_observer(cluster, 1)
    assert fetch_order_ids(observer) == [1]
    cluster.heal_partition()
    wait_until(lambda: fetch_order_ids(observer) == [1, 2, 3])


@pytest.mark.parametrize(
    "offset_seconds", [3, -3, 0], ids=["clock_ahead", "clock_behind", "control_correct_clock"]
)
def test_deferred_delete_applies_after_the_insert_of_its_client(start_cluster, offset_seconds):
    """The DELETE at n1 starts after n0 has acknowledged the INSERT."""
    cluster = start_cluster(node_count=6)
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)")
    inserter, deleter = cluster.connect(0), cluster.connect(1)
    deleter.execute("INSERT INTO orders VALUES (0)")
    deleter.execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(0, 3)
    time.sleep(5)  # Each side reports the other as down.
    inserter.execute("INSERT INTO orders VALUES (1)")
    assert deleter.execute("DELETE FROM orders WHERE id = 1").rowcount == 1
    cluster.heal_partition()
    deleter.execute("CALL rumordb.wait_until_visible()")
    conflicts = fetch_rows(deleter, "SELECT kind FROM system.conflicts")
    assert fetch_rows(deleter, "SELECT * FROM orders WHERE id = 1") == [], f"conflicts={conflicts}"
