"""The memory and the CPU time of DDL beside many tables and connections."""

import time

import psycopg
import pytest
from conftest import fetch_value

COLUMN_DEFINITIONS = ", ".join(f"column_{index} int" for index in range(20))
JOIN_QUERY = "SELECT count(*) FROM sales a JOIN sales b ON a.quantity = b.sale_id"


def create_tables(cluster, first_index, end_index):
    """Create the tables model_`first_index` to model_`end_index - 1`, with 21 columns each and 100 tables per commit."""
    for start in range(first_index, end_index, 100):
        cluster.run_statements(
            "; ".join(
                f"CREATE TABLE model_{index} (id int PRIMARY KEY, {COLUMN_DEFINITIONS})"
                for index in range(start, min(start + 100, end_index))
            )
        )


def start_cluster_with_500_tables(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_tables(cluster, 0, 500)
    cluster.run_statements(
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, quantity bigint)",
        "INSERT INTO sales SELECT i, i FROM generate_series(1, 100000) i",
    )
    return cluster


def run_ddl_between_statements(cluster, run_statement, statement_count=90):
    """Alternate between one small DDL statement and `run_statement(index)`. Then require that a join succeeds."""
    ddl_connection = cluster.connect(prepare_threshold=None)
    initial_memory_mib = cluster.get_memory_mib()[0]
    for index in range(statement_count):
        ddl_connection.execute(f"CREATE OR REPLACE VIEW report AS SELECT {index} AS version")
        run_statement(index)
    time.sleep(2)
    final_memory_mib = cluster.get_memory_mib()[0]
    try:
        assert fetch_value(ddl_connection, JOIN_QUERY) == 100000
    except psycopg.errors.OutOfMemory as error:
        pytest.fail(
            f"RssAnon rose from {initial_memory_mib} to {final_memory_mib} MiB with memory_mib={cluster.memory_mib}: {error}",
            pytrace=False,
        )


def test_idle_connections_do_not_retain_catalog_versions(start_cluster):
    """Each of 90 connections inserts one row after a different DDL statement, and then stays idle."""
    cluster = start_cluster_with_500_tables(start_cluster)
    store_connections = [cluster.connect(prepare_threshold=None) for _ in range(90)]
    run_ddl_between_statements(
        cluster,
        lambda index: store_connections[index].execute(
            "INSERT INTO sales VALUES (%s, 0)", [-1 - index]
        ),
    )


def test_prepared_statements_do_not_retain_catalog_versions(start_cluster):
    """One connection prepares 90 statements, which is below the default cache size of psycopg, asyncpg and JDBC."""
    cluster = start_cluster_with_500_tables(start_cluster)
    connection = cluster.connect()
    run_ddl_between_statements(
        cluster,
        lambda index: connection.execute(
            f"SELECT id FROM model_{index} WHERE id = %s", [1], prepare=True
        ),
    )


def test_unprepared_statements_do_not_retain_catalog_versions(start_cluster):
    cluster = start_cluster_with_500_tables(start_cluster)
    connection = cluster.connect()
    run_ddl_between_statements(
        cluster,
        lambda index: connection.execute(
            f"SELECT id FROM model_{index} WHERE id = %s", [1], prepare=False
        ),
    )


@pytest.mark.load_sensitive
def test_cpu_time_of_ddl_does_not_grow_with_unrelated_tables(start_cluster):
    """The CPU time of 30 CREATE TABLE statements beside 1,000 tables is at most 5 times that beside none."""
    cluster = start_cluster(node_count=3)
    connection = cluster.connect()

    def measure_cpu_seconds(prefix):
        initial_cpu_seconds = cluster.get_cpu_seconds()
        for index in range(30):
            connection.execute(f"CREATE TABLE {prefix}_{index} (id int PRIMARY KEY)")
        connection.execute("CALL rumordb.wait_until_visible()")
        return cluster.get_cpu_seconds() - initial_cpu_seconds

    small_catalog_cpu_seconds = measure_cpu_seconds("first")
    create_tables(cluster, 0, 1000)
    large_catalog_cpu_seconds = measure_cpu_seconds("second")
    assert large_catalog_cpu_seconds <= 5 * small_catalog_cpu_seconds


def test_transactions_at_earlier_cuts_do_not_retain_catalog_versions(start_cluster):
    """Each of 90 open transactions reads a view that was replaced after its first read."""
    cluster = start_cluster_with_500_tables(start_cluster)
    cluster.run_statements("CREATE VIEW report AS SELECT -1 AS version")
    connections = [cluster.connect(prepare_threshold=None) for _ in range(91)]

    def start_transaction(index):
        connections[index].execute("BEGIN; SELECT quantity FROM sales WHERE sale_id = 1")

    def read_replaced_view(index):
        assert fetch_value(connections[index], "SELECT version FROM report") == index - 1
        start_transaction(index + 1)

    start_transaction(0)
    run_ddl_between_statements(cluster, read_replaced_view)
