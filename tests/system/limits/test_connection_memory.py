"""The statements, parameters and buffers of connections stay within the memory limit."""

import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from support.resources import OUT_OF_MEMORY, assert_memory_is_within_limit

PROGRAM_LIMIT_EXCEEDED = "54000"


def check_idle_connections(start_cluster, is_followed_by_short_statement):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id bigint PRIMARY KEY, a int, b int, c int, d int, e int, f int, g int)"
    )
    for index in range(800):
        # As a driver sends a batch of an ORM: one unnamed statement, whose row count varies.
        connection, row_count = cluster.connect(prepare_threshold=None), 200 + index % 250
        statement = "INSERT INTO sales VALUES " + ", ".join(
            ["(%s, %s, %s, %s, %s, %s, %s, %s)"] * row_count
        )
        try:
            connection.execute(
                statement,
                [value for row in range(row_count) for value in (index * 1000 + row, *range(7))],
            )
        except psycopg.Error as error:
            assert error.sqlstate == OUT_OF_MEMORY, error
        if is_followed_by_short_statement:
            connection.execute("SELECT %s::int", [1])
    time.sleep(5)
    assert_memory_is_within_limit(cluster)


def test_idle_connections_stay_within_memory_limit(start_cluster):
    check_idle_connections(start_cluster, is_followed_by_short_statement=False)


def test_idle_connections_stay_within_memory_limit_control(start_cluster):
    check_idle_connections(start_cluster, is_followed_by_short_statement=True)


def check_large_parameters(start_cluster, concurrency):
    cluster, value = start_cluster(memory_mib=512), os.urandom(16 << 20)
    cluster.run_statements("CREATE TABLE documents (id bigint PRIMARY KEY, content bytea)")
    connections = [cluster.connect() for _ in range(48)]

    def insert_document(index):
        try:
            connections[index].execute("INSERT INTO documents VALUES (%s, %b)", [index, value])
        except psycopg.Error as error:
            assert (
                error.sqlstate in (OUT_OF_MEMORY, PROGRAM_LIMIT_EXCEEDED)
                or cluster.guard_killed_indexes
            ), error

    with ThreadPoolExecutor(concurrency) as pool:
        list(pool.map(insert_document, range(len(connections))))
    assert_memory_is_within_limit(cluster)


def test_concurrent_large_parameters_stay_within_memory_limit(start_cluster):
    check_large_parameters(start_cluster, concurrency=48)


def test_concurrent_large_parameters_stay_within_memory_limit_control(start_cluster):
    check_large_parameters(start_cluster, concurrency=1)


def check_connections(start_cluster, connection_count):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < 2 * connection_count + 100:
        pytest.skip(
            f"the hard limit on open files is {hard_limit}, but connection_count={connection_count} needs twice as many"
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")

    def insert_row(index):
        # A node may refuse a connection or a statement for which it has no memory.
        with suppress(psycopg.OperationalError):
            cluster.connect().execute("INSERT INTO sales VALUES (%s)", [index])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(insert_row, range(connection_count)))
    assert_memory_is_within_limit(cluster)


def test_many_connections_stay_within_memory_limit(start_cluster):
    check_connections(start_cluster, connection_count=5000)


def test_many_connections_stay_within_memory_limit_control(start_cluster):
    check_connections(start_cluster, connection_count=1000)
