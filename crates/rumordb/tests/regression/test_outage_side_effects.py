"""Deferred commits and the earlier frontier must not harm other clients, or hide a client's writes."""

import time

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until


def connect_observer(cluster, index):
    observer = cluster.connect(index)
    observer.execute("SET rumordb.session_token = ''")
    return observer


def run_refused_ddl(cluster, index, connection, statement):
    """Check that `connection` cannot run `statement`. Run it on a new connection to node `index`, and return that."""
    message = "cannot change definitions.*new connection after SET rumordb.session_token = ''"
    with pytest.raises(psycopg.DatabaseError, match=message) as error:
        connection.execute(statement)
    assert error.value.sqlstate == "58R01"
    other = connect_observer(cluster, index)
    other.execute(statement)
    return other


def wait_for_down_nodes(cluster, index, node_count):
    observer = connect_observer(cluster, index)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(lambda: fetch_value(observer, query) == node_count)


def test_earlier_frontier_has_the_stable_write_of_a_killed_writer(start_cluster, spawn_node):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.create_roles("store")
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 100), 0",
    )
    time.sleep(2)
    cluster.kill_nodes(1)
    wait_for_down_nodes(cluster, 0, 1)
    with cluster.connect(0, "store") as connection:
        connection.execute("UPDATE stock SET quantity = quantity + 1")
        connection.execute("CALL rumordb.wait_until_visible()")
    time.sleep(125)  # The mirror forgets a stable write after at most 120 s.
    cluster.kill_nodes(0, 2)  # n3, the mirror of n0, keeps running.
    spawn_node(cluster.directory / "config/n1/node.toml", cluster.directory / "logs/n1-restart.log")
    wait_for_down_nodes(cluster, 4, 2)
    time.sleep(2)
    try:
        assert fetch_value(cluster.connect(4, "store"), "SELECT sum(quantity) FROM stock") == 100
    except psycopg.DatabaseError as error:
        assert error.sqlstate == "58R01"


@pytest.mark.parametrize("sets_token", [True, False], ids=["token", "control"])
def test_ddl_after_a_deferred_write_and_a_token_does_not_hide_other_writes(
    start_cluster, sets_token
):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)", "INSERT INTO sales VALUES (1)"
    )
    cluster.partition_nodes(0, 3)
    wait_for_down_nodes(cluster, 1, 2)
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
    wait_for_down_nodes(cluster, 1, 2)
    for index, role in enumerate(roles):
        cluster.connect(1, role).execute("INSERT INTO sales VALUES (%s)", [100 + index])
    pool = [cluster.connect(index, "pool") for index in (2, 1)]  # It never writes in region r0.
    for index in range(10):
        pool[index % 2].execute("INSERT INTO sales VALUES (%s)", [1000 + index])
    observer = connect_observer(cluster, 4)
    query = "SELECT count(*) FROM sales WHERE id >= 1000"
    wait_until(lambda: fetch_value(observer, query) == 10, 15, "the pool's sales are visible")


@pytest.mark.parametrize("is_cut_off", [True, False], ids=["cut_off", "control"])
def test_update_of_zero_rows_and_its_fallback_upsert_count_once(start_cluster, is_cut_off):
    cluster = start_cluster(memory_mib=384, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, hits int NOT NULL)",
        "INSERT INTO counters VALUES (0, 0)",
    )
    if is_cut_off:
        cluster.partition_nodes(0)
        wait_for_down_nodes(cluster, 1, 1)
    connection = cluster.connect(1)
    connection.execute("INSERT INTO counters VALUES (2, 0)")
    time.sleep(2)
    connect_observer(cluster, 2).execute("INSERT INTO counters VALUES (1, 1)")  # Another client.
    if connection.execute("UPDATE counters SET hits = hits + 1 WHERE id = 1").rowcount == 0:
        connection.execute(
            "INSERT INTO counters VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET hits = counters.hits + 1"
        )
    cluster.heal_partition()
    time.sleep(6)
    observer = connect_observer(cluster, 2)
    conflicts = fetch_rows(observer, "SELECT kind FROM system.conflicts")
    assert (fetch_value(observer, "SELECT hits FROM counters WHERE id = 1"), conflicts) == (2, [])


@pytest.mark.parametrize("restarts", [True, False], ids=["restart", "control"])
def test_restarted_node_publishes_the_writes_of_a_killed_writers_client(
    start_cluster, spawn_node, restarts
):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)", "INSERT INTO sales VALUES (1)"
    )
    cluster.kill_nodes(0, 5)  # n3, the mirror of n0, keeps running.
    wait_for_down_nodes(cluster, 1, 2)
    time.sleep(2)
    if restarts:
        cluster.kill_nodes(1)
        spawn_node(
            cluster.directory / "config/n1/node.toml", cluster.directory / "logs/n1-restart.log"
        )
        time.sleep(10)
    cluster.connect(1).execute("INSERT INTO sales VALUES (2)")
    cluster.connect(2).execute("INSERT INTO sales VALUES (3)")
    observer = connect_observer(cluster, 4)
    query = "SELECT count(*) FROM sales"
    wait_until(lambda: fetch_value(observer, query) == 3, 30, "all sales are visible")
    assert fetch_value(cluster.connect(1), query) == 3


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
    wait_for_down_nodes(cluster, 1, 2)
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
    wait_for_down_nodes(cluster, 1, 2)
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
    wait_for_down_nodes(cluster, 1, 2)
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


@pytest.mark.parametrize(
    ("writer_index", "kind"),
    [(4, "insert"), (0, "update"), (0, "insert")],
    ids=["same_node", "update", "control"],
)
def test_session_reads_own_write_in_a_region_whose_node_has_missed_another(
    start_cluster, writer_index, kind
):
    """n1 and n4 are up and store every partition."""
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.create_roles("store")
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); CREATE TABLE sales (id int)",
        "INSERT INTO stock SELECT generate_series(1, 20), 0",
    )
    cluster.kill_nodes(1)
    wait_for_down_nodes(cluster, 4, 1)
    writer = connect_observer(cluster, writer_index)
    writer.execute("INSERT INTO sales SELECT generate_series(1, 20)")
    writer.execute("CALL rumordb.wait_until_visible()")
    time.sleep(2)
    cluster.partition_nodes(1, 4)
    cluster.start_nodes(check=False)
    observer = connect_observer(cluster, 4)
    query = "SELECT node, state FROM system.nodes WHERE state <> 'down' ORDER BY node"
    wait_until(lambda: fetch_rows(observer, query) == [("n1", "up"), ("n4", "up")])
    store = cluster.connect(4, "store")
    if kind == "insert":
        store.execute("INSERT INTO stock VALUES (21, 20)")
    else:
        for key in range(1, 21):
            store.execute("UPDATE stock SET quantity = 1 WHERE id = %s", [key])
    assert fetch_value(store, "SELECT sum(quantity) FROM stock") == 20
