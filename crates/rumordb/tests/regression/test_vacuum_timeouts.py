"""The response time of VACUUM during faults, and its cancellation after a commit."""

import os
import signal
import threading
import time

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_membership import connect_with_token, count_nodes

# docs/guarantees.md requires a response within this time.
RESPONSE_TIMEOUT_SECONDS = 30
SETUP = (
    "CREATE TABLE sales (id int PRIMARY KEY)",
    "INSERT INTO sales SELECT generate_series(1, 100)",
)


@pytest.mark.load_sensitive
def test_vacuum_responds_in_time_while_nodes_fail_one_after_another(start_cluster):
    """An acknowledged commit depends on a cut-off node, and a partition has one reachable replica.

    A further node stops answering before each of two calls to all nodes.
    """
    cluster, severities = start_cluster(6, memory_mib=256), []
    cluster.run_statements(*SETUP)
    writer, connection = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    query = "SELECT node FROM system.replicas WHERE partition_id = 0 AND node <> 'n0' LIMIT 2"
    cut_off_indexes = [int(node[1:]) for (node,) in fetch_rows(writer, query)]
    cut_off = connect_with_token(cluster, cut_off_indexes[0])
    cluster.partition_nodes(*cut_off_indexes)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2)
    cut_off.execute("INSERT INTO sales VALUES (101)")
    token = fetch_value(cut_off, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO sales VALUES (102)")
    connection.add_notice_handler(lambda notice: severities.append(notice.severity))
    paused_indexes = [index for index in range(1, 6) if index not in cut_off_indexes][:2]
    process_ids = [cluster.get_process_ids()[index] for index in paused_indexes]
    timers = [
        threading.Timer(delay_seconds, os.kill, [process_id, signal.SIGSTOP])
        for delay_seconds, process_id in zip((0, 16), process_ids, strict=True)
    ]
    for timer in timers:
        timer.start()
    start_time = time.monotonic()
    connection.execute("VACUUM")
    elapsed_seconds = time.monotonic() - start_time
    for timer in timers:
        timer.join()
    assert "WARNING" in severities
    assert elapsed_seconds < RESPONSE_TIMEOUT_SECONDS


def test_cancelled_vacuum_reports_the_commit_of_its_query_string(start_cluster):
    """An earlier transaction makes the VACUUM wait for longer than `statement_timeout`."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(*SETUP)
    reader, writer = cluster.connect(), cluster.connect()
    reader.execute("BEGIN; TABLE sales")
    writer.execute("SET statement_timeout = '3s'")
    with pytest.raises(psycopg.errors.QueryCanceled, match="statements .* are committed"):
        writer.execute("DELETE FROM sales WHERE id = 1; VACUUM")
    assert fetch_value(writer, "SELECT count(*) FROM sales") == 99
