"""Writes become visible while other nodes restart or catch up."""

import itertools
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime

import psycopg
import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_node_paths,
    is_ready,
    wait_until,
    with_control,
)
from support.connections import (
    connect_observer,
    connect_with_token,
    fetch_rows_or_sqlstate,
    poll_until,
)
from support.network_faults import (
    fail_node_after_heal,
    limit_outgoing_bandwidth,
    needs_nftables,
    partition_cluster,
)
from support.node_states import wait_for_down_nodes, wait_until_node_reports_down_nodes

CREATE_EVENTS = "CREATE TABLE events (id int PRIMARY KEY, state text)"


@contextmanager
def repeat_in_background(*functions):
    """Call each of `functions` every 10 ms on a thread of its own."""
    stop_event = threading.Event()

    def repeat_function(function):
        while not stop_event.wait(0.01):
            function()

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def count_events(cluster):
    """Return the row count of `events` in new sessions at n0 and n1."""
    row_counts = []
    for index in (0, 1):
        with connect_with_token(cluster, index) as connection:
            row_counts.append(fetch_value(connection, "SELECT count(*) FROM events"))
    return row_counts


def restart_node(cluster, spawn_node, index, process=None):
    if process:
        process.kill()
        process.wait()
    cluster.kill_nodes(index)
    process = spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: is_ready(cluster.nodes[index]), 90, f"n{index} is ready")
    return process


@contextmanager
def reconcile_backlog(start_cluster, has_restart, last_statement):
    """Yield a cluster in which only n2 has its backlog. With `has_restart`, n0 has restarted since the heal."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE receipts (id int PRIMARY KEY, body bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "CREATE TABLE stock (id int PRIMARY KEY)",
    )
    observer, writer = connect_with_token(cluster, 1), connect_with_token(cluster, 2)
    partition_cluster(cluster, [2], writer, observer)
    for receipt_id in range(300):
        writer.execute("INSERT INTO receipts VALUES (%s, %b)", (receipt_id, os.urandom(200_000)))
    writer.execute(last_statement)
    with limit_outgoing_bandwidth(cluster, 2):
        cluster.heal_partition()
        wait_for_down_nodes(observer, 0)
        time.sleep(8)  # n0 stores the joint frontier.
        if has_restart:
            cluster.restart_nodes(0)
            time.sleep(3)  # n2 confirms its replicas to n0.
        yield cluster


@pytest.mark.parametrize("is_interrupted", [True, False], ids=["interrupted", "control"])
@pytest.mark.parametrize("node_count, fault", [(3, "partition"), (3, "kill"), (6, "partition")])
def test_healthy_nodes_see_the_writes_of_each_other(
    start_cluster, node_count, fault, is_interrupted
):
    """n0 and n1 are healthy and connected throughout, and each partition has two reachable replicas."""
    cluster = start_cluster(node_count=node_count)
    fail_node_after_heal(cluster, fault, is_interrupted)
    connect_with_token(cluster, 0).execute("INSERT INTO orders VALUES (1, 'new')")
    time.sleep(20)
    row_counts = [
        fetch_value(connect_with_token(cluster, index), "SELECT count(*) FROM orders")
        for index in (0, 1)
    ]
    updater = connect_with_token(cluster, 0)
    updated_count = updater.execute("UPDATE orders SET state = 'paid' WHERE id = 1").rowcount
    assert (row_counts, updated_count) == ([1, 1], 1)


def test_earlier_frontier_has_the_stable_write_of_a_killed_writer(start_cluster, spawn_node):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.create_roles("store")
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 100), 0",
    )
    time.sleep(2)
    cluster.kill_nodes(1)
    wait_until_node_reports_down_nodes(cluster, 0, 1)
    with cluster.connect(0, "store") as connection:
        connection.execute("UPDATE stock SET quantity = quantity + 1")
        connection.execute("CALL rumordb.wait_until_visible()")
    time.sleep(125)  # The mirror forgets a stable write after at most 120 s.
    cluster.kill_nodes(0, 2)  # n3, the mirror of n0, keeps running.
    spawn_node(cluster.directory / "config/n1/node.toml", cluster.directory / "logs/n1-restart.log")
    wait_until_node_reports_down_nodes(cluster, 4, 2)
    time.sleep(2)
    try:
        assert fetch_value(cluster.connect(4, "store"), "SELECT sum(quantity) FROM stock") == 100
    except psycopg.DatabaseError as error:
        assert error.sqlstate == "58R01"


@pytest.mark.parametrize("restarts", [True, False], ids=["restart", "control"])
def test_restarted_node_publishes_the_writes_of_a_killed_writers_client(
    start_cluster, spawn_node, restarts
):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)", "INSERT INTO sales VALUES (1)"
    )
    cluster.kill_nodes(0, 5)  # n3, the mirror of n0, keeps running.
    wait_until_node_reports_down_nodes(cluster, 1, 2)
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


@with_control
@pytest.mark.parametrize("workload", ["inserts", "updates", "pool"])
def test_continuous_writes_become_visible(start_cluster, workload, is_interrupted):
    """`inserts` and `updates` have sessions that stay at one node. `pool` is one client at both nodes."""
    cluster, row_ids = start_cluster(), itertools.count()
    cluster.create_roles("shop")
    cluster.run_statements(CREATE_EVENTS)

    def create_writer(index):
        is_pool = workload == "pool"
        connection = (
            cluster.connect(index, "shop") if is_pool else connect_with_token(cluster, index)
        )

        def write_row():
            row_id = next(row_ids)
            connection.execute("INSERT INTO events VALUES (%s, 'new')", [row_id])
            if workload == "updates":
                fetch_rows(connection, "SELECT * FROM events WHERE id = %s", [row_id])
                connection.execute("UPDATE events SET state = 'paid' WHERE id = %s", [row_id])

        return write_row

    with repeat_in_background(*map(create_writer, (0, 0, 1, 1))):
        fail_node_after_heal(cluster, "kill", is_interrupted)
        time.sleep(10)
    expected = [next(row_ids)] * 2
    assert poll_until(lambda: count_events(cluster), expected, 30) == expected


@with_control
def test_writes_become_visible_after_a_restart_of_their_node(
    start_cluster, spawn_node, is_interrupted
):
    cluster = start_cluster()
    cluster.create_roles("shop")
    cluster.run_statements(CREATE_EVENTS)
    fail_node_after_heal(cluster, "kill", is_interrupted)
    cluster.connect(0, "shop").execute("INSERT INTO events VALUES (0, 'new')")
    restart_node(cluster, spawn_node, 0)
    writer = cluster.connect(0, "shop")
    for row_id in range(1, 10):
        writer.execute("INSERT INTO events VALUES (%s, 'new')", [row_id])
    assert poll_until(lambda: count_events(cluster), [10, 10], 30) == [10, 10]


@with_control
def test_last_write_before_a_restart_becomes_visible(start_cluster, spawn_node, is_interrupted):
    """No later write depends on it."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_EVENTS)
    fail_node_after_heal(cluster, "kill", is_interrupted)
    connect_with_token(cluster, 0).execute("INSERT INTO events VALUES (0, 'new')")
    restart_node(cluster, spawn_node, 0)
    assert poll_until(lambda: count_events(cluster), [1, 1], 30) == [1, 1]


@with_control
def test_notice_time_precedes_a_missing_write(start_cluster, spawn_node, is_interrupted):
    """n0 restarts just after write 0, and takes write 1 at least 25 s later. Then n1 restarts."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_EVENTS)
    fail_node_after_heal(cluster, "kill", is_interrupted)
    connect_with_token(cluster, 0).execute("INSERT INTO events VALUES (0, 'new')")
    write_time = datetime.now(UTC)
    restart_node(cluster, spawn_node, 0)
    time.sleep(max(0, 25 - (datetime.now(UTC) - write_time).total_seconds()))
    connect_with_token(cluster, 0).execute("INSERT INTO events VALUES (1, 'new')")
    time.sleep(4)
    restart_node(cluster, spawn_node, 1)
    reader, notices = connect_with_token(cluster, 1), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    rows = fetch_rows(reader, "SELECT id FROM events")
    pattern = rf"region {cluster.nodes[0]['region']} since (.{{19}}) UTC"
    notice_times = re.findall(pattern, "\n".join(notices))
    is_covered = any(text <= f"{write_time:%F %T}" for text in notice_times)
    assert (0,) in rows or is_covered, f"{rows=}, write_time={write_time}, {notices=}"


@needs_nftables
@pytest.mark.parametrize("has_restart", [True, False], ids=["restart", "control"])
def test_transaction_stays_independent_of_a_backlog_that_its_node_has_not_shown(
    start_cluster, has_restart
):
    """The link of n2 fails again. The client uses only n0 and has no token."""
    with reconcile_backlog(start_cluster, has_restart, "SELECT 1") as cluster:
        observer = connect_with_token(cluster, 1)
        with cluster.connect(0, autocommit=False) as connection:
            assert fetch_rows(connection, "TABLE sales") == []
            connection.execute("INSERT INTO sales VALUES (1)")
        cluster.partition_nodes(2)
        wait_for_down_nodes(observer, 1)
        own_rows = fetch_rows_or_sqlstate(cluster.connect(0), "TABLE sales")
        other_rows = poll_until(lambda: fetch_rows_or_sqlstate(observer, "TABLE sales"), [(1,)], 10)
    assert (own_rows, other_rows) == ([(1,)], [(1,)])


@needs_nftables
@pytest.mark.parametrize("has_restart", [True, False], ids=["restart", "control"])
def test_transaction_reads_a_table_that_a_backlog_truncates(start_cluster, has_restart):
    with reconcile_backlog(start_cluster, has_restart, "TRUNCATE stock") as cluster:
        connection = connect_with_token(cluster, 0)
        connection.execute("BEGIN")
        assert fetch_rows(connection, "TABLE sales") == []
        assert fetch_rows_or_sqlstate(connection, "TABLE stock") == []
