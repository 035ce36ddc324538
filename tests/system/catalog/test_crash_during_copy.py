"""The writes after a crash, a pause or an isolation of a node that commits a table copy stay in their table."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import capture_error
from support.large_writes import LARGE_ROW_COUNT, connect_client, publish_writes, start_clients
from support.network_faults import drop_packets
from support.node_states import wait_for_down_nodes

ATTEMPT_COUNT = 12
LEASE_SECONDS = 10
COPY = [
    "CREATE TABLE sales (id int PRIMARY KEY, quantity int)",
    "BEGIN; ALTER TABLE sales ALTER quantity SET NOT NULL",
]


def fetch_alteration_state(connection):
    query = (
        "SELECT is_nullable, column_default FROM information_schema.columns "
        "WHERE table_name = 'sales' AND column_name = 'quantity'"
    )
    return connection.execute(query).fetchone()


def kill_node_during_alteration(cluster, migrator, action, delay_seconds):
    """Kill n0 `delay_seconds` after `migrator` has sent the COMMIT of `action`."""
    migrator.execute(f"BEGIN; ALTER TABLE sales ALTER quantity {action}")
    process_id = cluster.get_process_ids()[0]
    with ThreadPoolExecutor() as pool:
        pool.submit(capture_error, migrator, "COMMIT")
        time.sleep(delay_seconds)
        os.kill(process_id, signal.SIGKILL)


@pytest.mark.parametrize("constraint", ["NOT NULL", "DEFAULT"], ids=["copy", "control"])
def test_inserts_during_the_outage_of_a_copying_node_stay(start_cluster, constraint):
    """The delay of the crash converges on the time at which the commit reaches the node's log."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, quantity int)")
    writer, delay_seconds = connect_client(cluster, 1), 0.01
    for attempt in range(ATTEMPT_COUNT if constraint == "NOT NULL" else 3):
        migrator = connect_client(cluster, 0)
        wait_until(
            lambda migrator=migrator: (
                fetch_value(migrator, "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 3
            )
        )
        state = fetch_alteration_state(migrator)
        if constraint == "DEFAULT":
            action = f"SET DEFAULT {attempt}"
        else:
            action = "SET NOT NULL" if state[0] == "YES" else "DROP NOT NULL"
        kill_node_during_alteration(cluster, migrator, action, delay_seconds)
        wait_for_down_nodes(writer, 1)
        writer.execute("INSERT INTO sales VALUES (%s, 1)", [attempt])
        cluster.restart_nodes(0)
        wait_for_down_nodes(writer, 0)
        time.sleep(2)
        publish_writes(writer)
        assert fetch_value(writer, "SELECT count(*) FROM sales") == attempt + 1
        delay_seconds *= 1.25 if fetch_alteration_state(writer) == state else 0.7


@contextmanager
def start_unsent_commit(cluster, migrator, pool, statements, comment_size=200_000):
    """Only small packets leave n0, so it passes all checks of `statements`, but no node receives their commit."""
    for statement in statements:
        migrator.execute(statement)
    migrator.execute(f"COMMENT ON TABLE sales IS '{os.urandom(comment_size // 2).hex()}'")
    condition = f"ip saddr {cluster.nodes[0]['address']} tcp sport != 5433 ip length > 8000"
    with drop_packets(condition):
        commit = pool.submit(capture_error, migrator, "COMMIT")
        time.sleep(2)
        yield commit


def test_copy_that_has_not_left_its_crashed_node_never_applies(start_cluster):
    cluster, migrator, writer, _ = start_clients(start_cluster)
    with ThreadPoolExecutor() as pool, start_unsent_commit(cluster, migrator, pool, COPY) as commit:
        cluster.kill_nodes(0)
        assert commit.result()
    writer.execute("INSERT INTO sales VALUES (1, 1)")
    cluster.restart_nodes(0)
    restarted = connect_client(cluster, 0)
    restarted.execute("INSERT INTO sales VALUES (2, 1)")
    wait_for_down_nodes(writer, 0)
    publish_writes(writer, restarted)
    for connection in (writer, restarted):
        assert fetch_value(connection, "SELECT count(*) FROM sales") == 2
        assert fetch_alteration_state(connection)[0] == "YES"
    assert fetch_value(writer, "SELECT count(*) FROM system.conflicts") == 0


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted_node", "other_node"])
def test_insert_just_after_the_crash_of_a_copying_node_stays(start_cluster, is_restarted):
    """The delay of the crash converges on the time at which the commit leaves its node."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, quantity int)")
    observer, delay_seconds = connect_client(cluster, 1), 0.01
    for attempt in range(ATTEMPT_COUNT // 2):
        migrator, state = connect_client(cluster, 0), fetch_alteration_state(observer)
        action = "SET NOT NULL" if state[0] == "YES" else "DROP NOT NULL"
        wait_for_down_nodes(migrator, 0)
        kill_node_during_alteration(cluster, migrator, action, delay_seconds)
        if is_restarted:
            cluster.restart_nodes(0)
        writer = connect_client(cluster, 0 if is_restarted else 2)
        writer.execute("INSERT INTO sales VALUES (%s, 1)", [attempt])
        if not is_restarted:
            cluster.restart_nodes(0)
        wait_for_down_nodes(observer, 0)
        publish_writes(writer)
        assert fetch_value(observer, "SELECT count(*) FROM sales") == attempt + 1
        delay_seconds *= 2 if fetch_alteration_state(observer) == state else 0.7


@contextmanager
def pause_first_node(cluster):
    process_id = cluster.get_process_ids()[0]
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@contextmanager
def cut_off_first_node(cluster):
    cluster.partition_nodes(0)
    try:
        yield
    finally:
        cluster.heal_partition()


@pytest.mark.parametrize("inject_fault", [pause_first_node, cut_off_first_node])
def test_insert_during_the_outage_of_a_node_with_an_unsent_copy_stays(start_cluster, inject_fault):
    cluster, migrator, writer, _ = start_clients(start_cluster)
    with ThreadPoolExecutor() as pool:
        with start_unsent_commit(cluster, migrator, pool, COPY) as commit, inject_fault(cluster):
            writer.execute("INSERT INTO sales VALUES (1, 1)")
        assert commit.result().sqlstate in {"40003", "58R01", "55006"}
    migrator.execute("INSERT INTO sales VALUES (2, 1)")
    for connection in (migrator, writer):
        wait_for_down_nodes(connection, 0)
    publish_writes(migrator, writer)
    for connection in (migrator, writer):
        assert fetch_value(connection, "SELECT count(*) FROM sales") == 2
        assert fetch_alteration_state(connection)[0] == "YES"
    assert fetch_value(writer, "SELECT count(*) FROM system.conflicts") == 0
    # A copy waits until each commit that any node reports is stable.
    wait_until(lambda: not capture_error(migrator, "VACUUM FULL sales"))


def test_equal_table_during_the_pause_of_an_unsent_first_load_keeps_its_rows(start_cluster):
    cluster, loader, writer, _ = start_clients(start_cluster)
    creation = "CREATE TABLE sales (id int PRIMARY KEY, note text)"
    rows = f"SELECT id, repeat('x', 1024) FROM generate_series(1, {LARGE_ROW_COUNT}) id"
    load = [f"BEGIN; {creation}; INSERT INTO sales {rows}"]
    with ThreadPoolExecutor() as pool:
        with start_unsent_commit(cluster, loader, pool, load) as commit, pause_first_node(cluster):
            writer.execute(f"{creation}; INSERT INTO sales VALUES (-1)")
        error = commit.result()
    wait_for_down_nodes(writer, 0)
    publish_writes(loader, writer)
    assert fetch_rows(writer, "SELECT id FROM sales LIMIT 2") == [(-1,)]
    assert error.sqlstate in {"40003", "40001"}


def test_copy_that_takes_longer_than_its_lease_commits(start_cluster):
    """The commit is in the bulk lane, which waits longer for a mirror. A stall of any node can fail an attempt."""
    cluster, migrator, _, _ = start_clients(start_cluster)

    def try_slow_copy():
        statements = ["DROP TABLE IF EXISTS sales", *COPY]
        wait_for_down_nodes(migrator, 0)
        with ThreadPoolExecutor() as pool:
            with start_unsent_commit(cluster, migrator, pool, statements, 1_200_000) as commit:
                time.sleep(LEASE_SECONDS)
            return commit.result() is None

    assert any(try_slow_copy() for _ in range(4))
    assert fetch_alteration_state(migrator)[0] == "NO"
