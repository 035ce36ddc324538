"""Large protocol messages stay within the memory limit, and a stalled one blocks no other."""

import os
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_value
from support.resources import assert_memory_is_within_limit

COPY_CONNECTION_COUNT = 24


def check_statement_beside_stalled_message(start_cluster, stalled_length):
    cluster = start_cluster(node_count=1, memory_mib=256)
    stalled = cluster.connect(sslmode="disable")
    os.write(stalled.pgconn.socket, b"Q" + struct.pack("!I", stalled_length) + b"SELECT 1")
    time.sleep(1)
    text = "x" * (2 << 20)
    assert fetch_value(cluster.connect(), "SELECT length(%s)", [text]) == len(text)


def test_stalled_large_message_blocks_no_other_statement(start_cluster):
    check_statement_beside_stalled_message(start_cluster, 60 << 20)


def test_stalled_large_message_blocks_no_other_statement_control(start_cluster):
    check_statement_beside_stalled_message(start_cluster, 1000)


def check_concurrent_copies(start_cluster, message_length):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    data = b"".join(b"%d\t%s\n" % (key, b"x" * 1000) for key in range(30_000))
    connections = [cluster.connect() for _ in range(COPY_CONNECTION_COUNT)]
    barrier = threading.Barrier(COPY_CONNECTION_COUNT, timeout=60)

    def copy_notes(connection):
        with suppress(psycopg.Error), connection.cursor().copy("COPY notes FROM STDIN") as copy:
            barrier.wait()
            for offset in range(0, len(data), message_length):
                # `copy.write` would divide the data into small messages.
                connection.pgconn.put_copy_data(data[offset : offset + message_length])
            copy.write(b"")

    with ThreadPoolExecutor(COPY_CONNECTION_COUNT) as executor:
        list(executor.map(copy_notes, connections))
    assert_memory_is_within_limit(cluster)


def test_concurrent_large_copy_messages_stay_within_memory_limit(start_cluster):
    check_concurrent_copies(start_cluster, 32 << 20)


def test_concurrent_large_copy_messages_stay_within_memory_limit_control(start_cluster):
    check_concurrent_copies(start_cluster, 64 << 10)


def test_large_message_is_executed_after_a_stall(start_cluster):
    connection = start_cluster(node_count=1, memory_mib=256).connect(sslmode="disable")
    connection.execute("CREATE TABLE notes (body text)")
    text_length = 3 << 20
    body = b"INSERT INTO notes VALUES (%s'done')\0" % (b" " * text_length)
    message = b"Q" + struct.pack("!I", 4 + len(body)) + body
    with socket.socket(fileno=os.dup(connection.pgconn.socket)) as stream:
        stream.settimeout(60)
        for part in [message[:1000], message[1000:-10]]:
            stream.sendall(part)
            time.sleep(1.5)
        stream.sendall(message[-10:])
        assert b"INSERT 0 1" in stream.recv(1000)


@pytest.mark.parametrize("message_length", [256 << 10, (256 << 10) + 1, 512 << 10, 8 << 20])
def test_large_copy_messages_keep_all_rows(start_cluster, message_length):
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    rows = [(key, str(key) * 50) for key in range(10_000)]
    data = "".join(f"{key}\t{body}\n" for key, body in rows).encode()
    with connection.cursor().copy("COPY notes FROM STDIN"):
        for offset in range(0, len(data), message_length):
            connection.pgconn.put_copy_data(data[offset : offset + message_length])
    assert connection.execute("SELECT * FROM notes ORDER BY id").fetchall() == rows
