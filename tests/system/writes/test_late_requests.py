"""A request without a response starts after later acknowledged writes of its client."""

import os
import socket
import threading
import time
from contextlib import contextmanager, suppress

import psycopg
import pytest
from support.cluster import (
    fetch_rows,
    pause_node,
    read_process_file,
    start_small_cluster,
    wait_until,
)
from support.conflicts import assert_value_is_current_or_listed
from support.connections import WAIT_UNTIL_VISIBLE, connect_with_token

# The time for which the client waits for a response. A longer one has the same result.
CLIENT_TIMEOUT_SECONDS = 1.5
FIRST_UPDATE = "UPDATE stock SET quantity = 1 WHERE id = 1"
SECOND_UPDATE = "UPDATE stock SET quantity = 2 WHERE id = 1"
DELETION = "DELETE FROM stock WHERE id = 1"


def start_stock_cluster(start_cluster):
    return start_small_cluster(
        start_cluster,
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 0)",
    )


def prepare_writers(*connections):
    for key, connection in enumerate(connections, 1000):
        connection.execute(f"INSERT INTO stock VALUES ({key}, 0)")
        connection.execute(WAIT_UNTIL_VISIBLE)
    return connections


@contextmanager
def pause_all_threads(cluster, index):
    process_id = cluster.get_process_ids()[index]

    def is_stopped(thread_id):
        status = read_process_file(process_id, f"task/{thread_id}/status")
        return not status or "State:\tT" in status

    with pause_node(cluster, index):
        wait_until(lambda: all(map(is_stopped, os.listdir(f"/proc/{process_id}/task"))))
        yield


@contextmanager
def run_proxy(target_address, is_forwarding):
    """Yield the port of a proxy for one connection. It passes data only while `is_forwarding` is set."""

    def forward_data(source, destination):
        with suppress(OSError):
            while data := source.recv(65536):
                is_forwarding.wait()
                destination.sendall(data)

    def serve_connection():
        with listener.accept()[0] as client, socket.create_connection(target_address) as server:
            threading.Thread(target=forward_data, args=(server, client), daemon=True).start()
            forward_data(client, server)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve_connection, daemon=True).start()
        yield listener.getsockname()[1]


def send_and_time_out(connection, statement):
    connection.pgconn.send_query(statement.encode())
    connection.pgconn.flush()
    time.sleep(CLIENT_TIMEOUT_SECONDS)


def wait_for_result(connection):
    """`get_result` would hold the interpreter's lock while it waits, which stops the proxy."""
    wait_until(lambda: connection.pgconn.consume_input() or not connection.pgconn.is_busy(), 60)


def finish_requests(first, second):
    """Read the late response at `first`, and wait until the writes of both connections are visible."""
    wait_for_result(first)
    while (result := first.pgconn.get_result()) is not None:
        assert result.status == psycopg.pq.ExecStatus.COMMAND_OK, result.error_message
        wait_for_result(first)
    first.execute(WAIT_UNTIL_VISIBLE)
    second.execute(WAIT_UNTIL_VISIBLE)


@pytest.mark.parametrize("has_token", [False, True], ids=["no_token", "token"])
@pytest.mark.parametrize(
    ("late_statement", "next_statement"),
    [(FIRST_UPDATE, SECOND_UPDATE), (DELETION, "INSERT INTO stock VALUES (1, 2)")],
    ids=["update", "delete"],
)
def test_paused_node_lists_the_later_value_that_it_overwrites(
    start_cluster, late_statement, next_statement, has_token
):
    cluster = start_stock_cluster(start_cluster)
    first, second = prepare_writers(
        *(connect_with_token(cluster, i) if has_token else cluster.connect(i) for i in (0, 1))
    )
    with pause_all_threads(cluster, 0):
        send_and_time_out(first, late_statement)
        second.execute(late_statement)
        second.execute(next_statement)
    finish_requests(first, second)
    assert_value_is_current_or_listed(second, "stock", "quantity", 1, 2)


def test_paused_node_lists_the_later_deletion_that_it_undoes(start_cluster):
    cluster = start_stock_cluster(start_cluster)
    first, second = prepare_writers(cluster.connect(0), cluster.connect(1))
    insert = "INSERT INTO stock VALUES (2, 1)"
    with pause_all_threads(cluster, 0):
        send_and_time_out(first, insert)
        second.execute(insert)
        second.execute("DELETE FROM stock WHERE id = 2")
        time.sleep(11)  # A deletion counts as visible everywhere after 10 s.
    finish_requests(first, second)
    assert fetch_rows(second, "SELECT kind FROM system.conflicts") == [("insert_after_delete",)]


def test_paused_node_lists_no_value_that_preceded_the_request(start_cluster):
    cluster = start_stock_cluster(start_cluster)
    first, second = prepare_writers(cluster.connect(0), cluster.connect(1))
    with pause_all_threads(cluster, 0):
        second.execute(FIRST_UPDATE)
        send_and_time_out(first, SECOND_UPDATE)
    finish_requests(first, second)
    assert fetch_rows(second, "SELECT quantity FROM stock WHERE id = 1") == [(2,)]
    assert fetch_rows(second, "SELECT * FROM system.conflicts") == []


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a node cannot see a delay in the network"
)
def test_request_that_a_proxy_delays_lists_the_later_value(start_cluster):
    cluster, is_forwarding = start_stock_cluster(start_cluster), threading.Event()
    is_forwarding.set()
    direct = cluster.connect(0)
    with (
        run_proxy((direct.info.host, direct.info.port), is_forwarding) as port,
        psycopg.connect(
            cluster.nodes[0]["dsn"], host="127.0.0.1", port=port, autocommit=True
        ) as first,
    ):
        first, second = prepare_writers(first, cluster.connect(1))
        is_forwarding.clear()
        send_and_time_out(first, FIRST_UPDATE)
        second.execute(FIRST_UPDATE)
        second.execute(SECOND_UPDATE)
        is_forwarding.set()
        finish_requests(first, second)
    assert_value_is_current_or_listed(second, "stock", "quantity", 1, 2)


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="only the arrival of a socket's last data is known"
)
@pytest.mark.parametrize("variant", ["pipelined_request", "long_request"])
def test_late_request_with_further_input_lists_the_later_value(start_cluster, variant):
    cluster = start_stock_cluster(start_cluster)
    first, second = prepare_writers(cluster.connect(0), cluster.connect(1))

    def send_request(statement):
        first.pgconn.send_query_params(statement.encode(), [])
        first.pgconn.pipeline_sync()
        first.pgconn.flush()

    # 200 KB exceed the initial receive window.
    padding = " " * (200_000 if variant == "long_request" else 0)
    first.pgconn.enter_pipeline_mode()
    with pause_all_threads(cluster, 0):
        send_request(FIRST_UPDATE + padding)
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        second.execute(FIRST_UPDATE)
        second.execute(SECOND_UPDATE)
        time.sleep(1)
        if variant == "pipelined_request":
            send_request("SELECT 1")
        time.sleep(CLIENT_TIMEOUT_SECONDS)
    wait_until(lambda: fetch_rows(second, "SELECT quantity FROM stock WHERE id = 1") == [(1,)])
    assert_value_is_current_or_listed(second, "stock", "quantity", 1, 2)
