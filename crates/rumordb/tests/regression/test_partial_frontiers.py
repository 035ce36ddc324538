"""Visibility at the healthy nodes n0 and n1, after n2 has failed with a backlog that they have not fetched."""

import itertools
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime

import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_interrupted_reconciliation import connect_with_token, fail_node_after_heal
from test_membership import get_node_paths, is_ready, poll_until

CREATE_EVENTS = "CREATE TABLE events (id int PRIMARY KEY, state text)"
with_control = pytest.mark.parametrize("is_interrupted", [True, False], ids=["fault", "control"])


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
