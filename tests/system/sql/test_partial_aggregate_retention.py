"""Partial aggregates outlast faults and unrelated DDL. The cases count scanned rows, not time."""

import time
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_value, wait_until

QUERY = "SELECT s.store_id, sum(s.quantity * i.price) FROM sales s JOIN items i USING (item_id) GROUP BY 1"


MAX_SCANNED_ROW_COUNT = 20_000


def connect_client(cluster, index=0):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def count_scanned_rows(connection):
    connection.execute(QUERY)
    return fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")


def start_warm_cluster(start_cluster):
    """Return six nodes whose replicas, standbys included, have the partial aggregates of QUERY. n0 and n3 form a region."""
    cluster = start_cluster(node_count=6, region_count=3, memory_mib=400, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, price numeric(10, 2))",
        "CREATE TABLE sales (id bigint PRIMARY KEY, item_id int, store_id int, quantity int)",
        "CREATE TABLE notes (id bigint PRIMARY KEY)",
        "INSERT INTO items SELECT n, 1 FROM generate_series(1, 100000) n",
        *(
            f"INSERT INTO sales SELECT n, 1 + n % 100000, n % 7, 1 FROM generate_series({start + 1}, {start + 500_000}) n"
            for start in range(0, 2_000_000, 500_000)
        ),
    )
    analyst = connect_client(cluster)
    for _ in range(20):
        scanned_row_count = count_scanned_rows(analyst)
        time.sleep(1)
    assert scanned_row_count <= MAX_SCANNED_ROW_COUNT, "the set-up has built no partial aggregates"
    return cluster


def count_scanned_rows_after_a_heal(start_cluster, kills_node):
    cluster = start_warm_cluster(start_cluster)
    if kills_node:
        cluster.kill_nodes(3)
        time.sleep(4)
    cluster.partition_nodes(0, 3)
    writer = connect_client(cluster)
    for note_id in range(8):
        writer.execute("INSERT INTO notes VALUES (%s)", (note_id,))
        with suppress(psycopg.Error):
            connect_client(cluster).execute(QUERY)
        time.sleep(1)
    cluster.heal_partition()
    counts = []

    def record_query():
        with suppress(psycopg.Error):
            counts.append(count_scanned_rows(writer))
        return len(counts) >= 5

    wait_until(record_query, 60, "five queries have succeeded")
    return max(counts)


@pytest.mark.xfail(strict=True, reason="an unreachable dimension discards the aggregates")
def test_partial_aggregates_survive_a_region_cut_beside_a_dead_node(start_cluster):
    assert count_scanned_rows_after_a_heal(start_cluster, kills_node=True) <= MAX_SCANNED_ROW_COUNT


def test_partial_aggregates_survive_a_region_cut_control(start_cluster):
    assert count_scanned_rows_after_a_heal(start_cluster, kills_node=False) <= MAX_SCANNED_ROW_COUNT


def count_scanned_rows_after_a_new_column(start_cluster, table):
    analyst = connect_client(start_warm_cluster(start_cluster))
    analyst.execute(f"ALTER TABLE {table} ADD COLUMN till int")
    return count_scanned_rows(analyst)


@pytest.mark.xfail(strict=True, reason="any change of the table discards the aggregates")
def test_partial_aggregates_survive_an_unused_column(start_cluster):
    assert count_scanned_rows_after_a_new_column(start_cluster, "sales") <= MAX_SCANNED_ROW_COUNT


def test_partial_aggregates_survive_an_unused_column_control(start_cluster):
    assert count_scanned_rows_after_a_new_column(start_cluster, "notes") <= MAX_SCANNED_ROW_COUNT
