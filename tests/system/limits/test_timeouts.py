"""Timeouts and cancellation free the resources of a statement."""

import os
import resource
import signal
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import psycopg
import pytest
from support.cluster import fetch_value, wait_until
from support.connections import capture_error, connect_with_token
from support.resources import create_numbers, measure_busy_core_count

HTTP_PORT = 9433


@pytest.mark.parametrize("setting", ["session_token", "last_commit"])
def test_timeout_does_not_fail_a_query_string_after_its_commit(start_cluster, setting):
    """The first commit of an isolated node takes longer than `statement_timeout`."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    connection = connect_with_token(cluster, 0)
    connection.execute("SET statement_timeout = '200ms'")
    cluster.partition_nodes(0)
    is_acknowledged = False
    with suppress(psycopg.errors.QueryCanceled):
        connection.execute(f"INSERT INTO sales VALUES (1); SHOW rumordb.{setting}")
        is_acknowledged = True
    connection.execute("RESET statement_timeout")
    assert fetch_value(connection, "SELECT count(*) FROM sales") == is_acknowledged


# Cancellation and idle connections


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT count(*) FROM generate_series(1, 9000000000000000000)", id="control"),
        pytest.param("SELECT " + "position(" * 40 + "'a' !" + ")" * 40, id="syntax_error"),
    ],
)
def test_timed_out_statements_do_not_block_writes(start_cluster, query):
    """statement_timeout frees a statement's thread, so 16 timed-out statements do not block another client's INSERT."""
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 0)
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '100ms'")
        for _ in range(16):
            capture_error(connection, query)
    writer = cluster.connect(options="-c statement_timeout=10s")
    assert capture_error(writer, "INSERT INTO numbers VALUES (1, 1, 'a')") is None


@pytest.mark.load_sensitive
@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            "SELECT count(*) FROM numbers a, numbers b, numbers c WHERE a.id + b.id + c.id = 0",
            id="control",
        ),
        pytest.param("SELECT " + "(SELECT " * 40 + "1" + ")" * 40, id="nested_subqueries"),
        pytest.param(
            "SELECT count(*) FROM numbers WHERE id = ANY (ARRAY(SELECT id FROM numbers))",
            id="any_array",
        ),
        pytest.param(
            "SELECT count(*) FROM numbers WHERE strpos((SELECT string_agg(label, ',') FROM numbers WHERE id < 30000), label) > 0",
            id="strpos",
        ),
    ],
)
def test_statement_timeout_frees_query_threads(start_cluster, query):
    """statement_timeout frees a query's threads."""
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 50_000)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '500ms'")
    capture_error(connection, query)
    wait_until(
        lambda: measure_busy_core_count(cluster) < 0.2,
        timeout_seconds=5,
        description="the node is idle",
    )


@pytest.mark.load_sensitive
@pytest.mark.parametrize("request_count", [pytest.param(1, id="control"), 50_000])
def test_terminate_backend_ends_connection_whose_client_does_not_read(start_cluster, request_count):
    """pg_terminate_backend frees a connection and its cursor, also if its client does not read the responses."""
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 20_000)
    administrator, client = cluster.connect(), cluster.connect(sslmode="disable")
    client.execute("BEGIN")
    client.execute(
        "DECLARE pairs CURSOR FOR SELECT a.label, b.label FROM numbers a JOIN numbers b USING (category)"
    )
    query = b"SHOW ALL\0"
    with socket.socket(fileno=os.dup(client.pgconn.socket)) as stream, suppress(TimeoutError):
        stream.settimeout(2)
        stream.sendall((b"Q" + struct.pack("!i", len(query) + 4) + query) * request_count)
    wait_until(lambda: measure_busy_core_count(cluster) < 0.05, description="the node is idle")
    assert fetch_value(administrator, f"SELECT pg_terminate_backend({client.info.backend_pid})")
    wait_until(
        lambda: fetch_value(administrator, "SELECT query_count FROM system.resources") == 0,
        timeout_seconds=5,
        description="the cursor is closed",
    )


@pytest.mark.parametrize("socket_count", [pytest.param(10, id="control"), 1100])
def test_idle_http_connections_do_not_fail_writes(start_cluster, socket_count):
    """Idle connections to the monitoring port do not use up the file descriptors of a node."""
    if resource.getrlimit(resource.RLIMIT_NOFILE)[0] < 2 * socket_count:
        pytest.skip(f"the test needs an open-file limit of {2 * socket_count}")
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    resource.prlimit(cluster.get_process_ids()[0], resource.RLIMIT_NOFILE, (1024, 1024))
    with ExitStack() as sockets:
        for _ in range(socket_count):
            with suppress(OSError):
                sockets.enter_context(
                    socket.create_connection((connection.info.host, HTTP_PORT), timeout=0.05)
                )
        for index in range(1, 3):
            connection.execute(
                f"INSERT INTO numbers SELECT g + {index * 1_000_000}, 1, md5(g::text) || md5(g || 'a') FROM generate_series(1, 500000) g"
            )
        assert fetch_value(connection, "SELECT count(*) FROM numbers") == 1_000_010


def test_commit_that_a_paused_node_reads_after_the_idle_timeout_has_no_effect(start_cluster):
    """The loader relies on that timeout before it sends a chunk to another node."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    connection, process_id = cluster.connect(), cluster.get_process_ids()[0]
    connection.execute("SET idle_in_transaction_session_timeout = 1000")
    connection.execute("BEGIN; INSERT INTO sales VALUES (1)")
    time.sleep(0.3)
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(1.5)
    threading.Timer(0.5, os.kill, [process_id, signal.SIGCONT]).start()
    with pytest.raises(psycopg.Error):
        connection.execute("COMMIT")
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM sales") == 0


@pytest.mark.load_sensitive
def test_cancellation_frees_query_threads_when_all_are_busy(start_cluster):
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 50_000)
    connections = [cluster.connect(options="-c statement_timeout=1s") for _ in range(3)]
    with ThreadPoolExecutor(3) as executor:
        list(
            executor.map(
                capture_error,
                connections,
                ["SELECT count(*) FROM numbers WHERE id = ANY (ARRAY(SELECT id FROM numbers))"] * 3,
            )
        )
    wait_until(
        lambda: measure_busy_core_count(cluster) < 0.2,
        timeout_seconds=10,
        description="the node is idle",
    )


@pytest.mark.load_sensitive
@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(s) FROM (SELECT stddev(value) OVER (ORDER BY day RANGE 30 PRECEDING) s FROM samples) d",
        "SELECT max(a.value * b.value + a.id % (b.id + 1)) FROM samples a, samples b",
    ],
    ids=["moving_frame", "control_cross_join"],
)
def test_statement_timeout_frees_the_query_threads(start_cluster, query):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE samples (id int PRIMARY KEY, day int, value float8)",
        "INSERT INTO samples SELECT n, n % 60, n % 997 / 7.0 FROM generate_series(1, 300000) n",
    )
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '2s'")
    for _ in range(2):
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(query)
    time.sleep(5)
    start_cpu_seconds = cluster.get_cpu_seconds()
    time.sleep(3)
    cpu_seconds = cluster.get_cpu_seconds() - start_cpu_seconds
    assert cpu_seconds < 1, f"the nodes have used {cpu_seconds:.1f} s of CPU in 3 s without a query"
    assert fetch_value(connection, "SELECT count(*) FROM samples") == 300_000
