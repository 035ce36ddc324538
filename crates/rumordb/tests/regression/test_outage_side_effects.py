"""Deferred commits and the earlier frontier must not harm other clients, or hide a client's writes."""

import time

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until


def connect_observer(cluster, index):
    observer = cluster.connect(index)
    observer.execute("SET rumordb.session_token = ''")
    return observer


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
    connection.execute("ALTER TABLE sales ADD COLUMN note text")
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
