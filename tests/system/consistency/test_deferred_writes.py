"""Writes that wait for an earlier write of their client at an unreachable node."""

import time

import psycopg
import pytest
from support.clocks import restart_with_clock_offset
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_observer
from support.network_faults import start_with_unreachable_writer
from support.node_states import wait_until_node_reports_down_nodes


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=6, memory_mib=256, thread_count=1)


def cut_off_first_region(cluster):
    cluster.partition_nodes(0, 3)
    wait_until_node_reports_down_nodes(cluster, 1, 2)


def run_ddl_beside_silent_writer(cluster, statement, has_token):
    """Run `statement` at n1, without `has_token` after its refusal, and return the connection that has run it."""
    if not has_token:
        return run_refused_ddl(cluster, 1, cluster.connect(1), statement)
    connection = connect_observer(cluster, 1)
    connection.execute(statement)
    return connection


def run_refused_ddl(cluster, index, connection, statement):
    """Check that `connection` cannot run `statement`. Run it on a new connection to node `index`, and return that."""
    message = "cannot change definitions.*new connection after SET rumordb.session_token = ''"
    with pytest.raises(psycopg.DatabaseError, match=message) as error:
        connection.execute(statement)
    assert error.value.sqlstate == "58R01"
    other = connect_observer(cluster, index)
    other.execute(statement)
    return other


def fetch_order_ids(connection):
    return [order_id for (order_id,) in fetch_rows(connection, "SELECT id FROM orders ORDER BY id")]


def wait_for_other_write(cluster, index):
    """Wait until a write of another client at node `index` is visible there. It follows all earlier commits."""
    connect_observer(cluster, index).execute("INSERT INTO markers DEFAULT VALUES")
    observer = connect_observer(cluster, index)
    query = "SELECT count(*) FROM markers"
    wait_until(lambda: fetch_value(observer, query), description="the marker is visible")


@pytest.mark.parametrize("store_count", [17, 16], ids=["17_stores", "control"])
def test_rename_keeps_the_write_order_of_other_clients(cluster, store_count):
    roles = [f"store{index}" for index in range(store_count)]
    cluster.create_roles(*roles)
    cluster.run_statements("CREATE TABLE sales (store text, step int); CREATE TABLE draft (id int)")
    insert = "INSERT INTO sales VALUES (%s, %s)"
    for role in roles:
        cluster.connect(0, role).execute(insert, [role, 1])
    time.sleep(2)
    cut_off_first_region(cluster)
    for role in roles:
        cluster.connect(0, role).execute(insert, [role, 2])
        cluster.connect(1, role).execute(insert, [role, 3])
    run_refused_ddl(cluster, 1, cluster.connect(1, roles[-1]), "ALTER TABLE draft RENAME TO report")
    time.sleep(4)
    query = "SELECT store, step FROM sales WHERE step > 1"
    assert fetch_rows(connect_observer(cluster, 2), query) == []
    assert fetch_rows(connect_observer(cluster, 2), "TABLE report") == []


@pytest.mark.parametrize("has_token", [False, True], ids=["deferred", "control"])
def test_table_is_readable_after_create_if_not_exists_beside_deferred_ddl(cluster, has_token):
    cluster.run_statements("CREATE TABLE sales (id int)")
    cut_off_first_region(cluster)
    statement = "CREATE TABLE IF NOT EXISTS migrations (version int PRIMARY KEY)"
    run_ddl_beside_silent_writer(cluster, statement, has_token)
    time.sleep(4)
    other = connect_observer(cluster, 2)
    other.execute(statement)
    assert fetch_rows(other, "TABLE migrations") == []


@pytest.mark.load_sensitive
@pytest.mark.parametrize("has_token", [False, True], ids=["deferred", "control"])
def test_deferred_ddl_does_not_wait_for_its_visibility(cluster, has_token):
    cluster.run_statements("CREATE TABLE sales (id int)")
    cut_off_first_region(cluster)
    connection = connect_observer(cluster, 1) if has_token else cluster.connect(1)
    connection.execute("INSERT INTO sales VALUES (1)")
    if not has_token:
        start_time = time.monotonic()
        connection = run_refused_ddl(cluster, 1, connection, "CREATE TEMP TABLE scratch (id int)")
        assert time.monotonic() - start_time < 10  # The limit for the failure of a read.
    start_time = time.monotonic()
    for index in range(3):
        connection.execute(f"CREATE TEMP TABLE scratch{index} (id int)")
    assert time.monotonic() - start_time < 4


@pytest.mark.parametrize("has_token", [False, True], ids=["deferred", "control"])
def test_writes_after_a_deferred_truncate_survive_the_heal(cluster, has_token):
    cluster.create_roles("store")
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (0, 10)"
    )
    cut_off_first_region(cluster)
    statement = "TRUNCATE stock; INSERT INTO stock VALUES (0, 100)"
    loader = run_ddl_beside_silent_writer(cluster, statement, has_token)
    store = cluster.connect(1, "store")
    for key in range(1, 5):
        time.sleep(5)
        store.execute("UPDATE stock SET quantity = greatest(quantity - 1, 0) WHERE id = 0")
        store.execute(
            f"INSERT INTO stock SELECT {key}, 1 WHERE NOT EXISTS (SELECT 1 FROM stock WHERE id = {key})"
        )
    assert fetch_value(store, "SELECT count(*) FROM stock") == 5
    cluster.heal_partition()
    loader.execute("CALL rumordb.wait_until_visible()")
    conflicts = fetch_rows(store, "SELECT kind, count(*) FROM system.conflicts GROUP BY kind")
    rows = fetch_rows(store, "TABLE stock ORDER BY id")
    assert rows == [(0, 96), (1, 1), (2, 1), (3, 1), (4, 1)], (rows, conflicts)


@pytest.mark.parametrize("sets_token", [True, False], ids=["token", "control"])
def test_ddl_after_a_deferred_write_and_a_token_does_not_hide_other_writes(
    start_cluster, sets_token
):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)", "INSERT INTO sales VALUES (1)"
    )
    cluster.partition_nodes(0, 3)
    wait_until_node_reports_down_nodes(cluster, 1, 2)
    connection = cluster.connect(1)
    connection.execute("INSERT INTO sales VALUES (2)")
    if sets_token:  # The advice in the error of this connection's reads.
        connection.execute("SET rumordb.session_token = ''")
    run_refused_ddl(cluster, 1, connection, "ALTER TABLE sales ADD COLUMN note text")
    time.sleep(2)
    connect_observer(cluster, 2).execute("INSERT INTO sales VALUES (3)")
    observer = connect_observer(cluster, 4)
    wait_until(
        lambda: (3,) in fetch_rows(observer, "SELECT id FROM sales"), 15, "sale 3 is visible"
    )


@pytest.mark.parametrize("store_count", [64, 50], ids=["64_stores", "control"])
def test_deferred_writes_of_many_stores_do_not_hide_another_pool(start_cluster, store_count):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    roles = [f"store{index}" for index in range(store_count)]
    cluster.create_roles("pool", *roles)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    for index, role in enumerate(roles):
        cluster.connect(0, role).execute("INSERT INTO sales VALUES (%s)", [index])
    time.sleep(2)
    cluster.partition_nodes(0, 3)
    wait_until_node_reports_down_nodes(cluster, 1, 2)
    for index, role in enumerate(roles):
        cluster.connect(1, role).execute("INSERT INTO sales VALUES (%s)", [100 + index])
    pool = [cluster.connect(index, "pool") for index in (2, 1)]  # It never writes in region r0.
    for index in range(10):
        pool[index % 2].execute("INSERT INTO sales VALUES (%s)", [1000 + index])
    observer = connect_observer(cluster, 4)
    query = "SELECT count(*) FROM sales WHERE id >= 1000"
    wait_until(lambda: fetch_value(observer, query) == 10, 15, "the pool's sales are visible")


@pytest.mark.load_sensitive
@pytest.mark.parametrize("has_deferred_write", [True, False], ids=["deferred", "control"])
def test_vacuum_returns_beside_a_deferred_write_of_another_client(
    start_cluster, has_deferred_write
):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)", "INSERT INTO sales VALUES (1)"
    )
    cluster.partition_nodes(0, 3)
    wait_until_node_reports_down_nodes(cluster, 1, 2)
    if has_deferred_write:
        cluster.connect(1).execute("INSERT INTO sales VALUES (2)")
    time.sleep(2)
    operator = connect_observer(cluster, 2)
    operator.execute("SET statement_timeout = '80s'")
    operator.execute("DELETE FROM sales WHERE id = 1")
    start_time = time.monotonic()
    operator.execute("VACUUM")
    assert time.monotonic() - start_time < 15


@pytest.mark.parametrize("has_deferred_write", [True, False], ids=["deferred", "control"])
def test_majority_expires_rows_beside_a_deferred_write(start_cluster, has_deferred_write):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "CREATE TABLE events (created_at timestamptz NOT NULL) "
        "WITH (retention_column = 'created_at', retention_period = '5 seconds')",
    )
    cluster.partition_nodes(0, 3)
    wait_until_node_reports_down_nodes(cluster, 1, 2)
    if has_deferred_write:
        cluster.connect(1).execute("INSERT INTO sales VALUES (2)")
    observer = connect_observer(cluster, 2)
    observer.execute("INSERT INTO events VALUES (now())")
    wait_until(
        lambda: fetch_value(observer, "SELECT count(*) FROM events") == 0, 45, "the row expires"
    )


def test_deferred_write_delays_only_the_expiry_of_its_table(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    definition = (
        "(id int PRIMARY KEY, created_at timestamptz NOT NULL) "
        "WITH (retention_column = 'created_at', retention_period = '5 seconds')"
    )
    cluster.run_statements(f"CREATE TABLE carts {definition}", f"CREATE TABLE events {definition}")
    cluster.partition_nodes(0, 3)
    wait_until_node_reports_down_nodes(cluster, 1, 2)
    deferring, observer = cluster.connect(1), connect_observer(cluster, 2)
    deferring.execute("INSERT INTO carts VALUES (1, now() + interval '1 day')")
    observer.execute(
        "INSERT INTO carts VALUES (2, now()), (3, now()); INSERT INTO events VALUES (1, now())"
    )
    deferring.execute("UPDATE carts SET created_at = now() + interval '1 day' WHERE id = 2")
    wait_until(lambda: fetch_rows(observer, "TABLE events") == [], 45, "the event expires")
    cluster.heal_partition()
    query = "SELECT id FROM carts ORDER BY id"
    wait_until(lambda: fetch_rows(observer, query) == [(1,), (2,)], 90, "only cart 3 expires")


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
