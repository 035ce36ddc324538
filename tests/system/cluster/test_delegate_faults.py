"""Faults at the coordinator or the delegate of a shared execution."""

import os
import time
from contextlib import contextmanager

import pytest
from support.cluster import fetch_rows
from support.network_faults import (
    block_links,
    drop_packets,
    limit_incoming_bandwidth,
    write_backlog,
)

JOIN_QUERY = "SELECT category, sum(quantity * price) FROM sales JOIN items USING (item_id) WHERE quantity < {} GROUP BY 1 ORDER BY 1"
# The limit selects the delegate, so six of them reach each node of a region.
JOIN_QUERIES = [JOIN_QUERY.format(limit) for limit in range(5, 11)]


def start_with_reader(start_cluster):
    """Return a cluster of 9 nodes in 3 regions, and a connection to n0 that has run each query once."""
    cluster = start_cluster(9, memory_mib=384, thread_count=1)
    cluster.create_roles("reader", "writer")
    cluster.run_statements(
        "CREATE TABLE sales (id bigint PRIMARY KEY, item_id bigint, quantity int)",
        "CREATE TABLE items (item_id bigint PRIMARY KEY, category text, price numeric(10, 2))",
        "INSERT INTO sales SELECT n, n % 1000, 1 FROM generate_series(1, 60000) n",
        "INSERT INTO items SELECT n, 'c' || n % 2, 1 FROM generate_series(0, 999) n",
    )
    reader = cluster.connect(0, "reader")
    for query in JOIN_QUERIES:
        reader.execute(query)
    return cluster, reader


def check_answers(connection, queries):
    for query in queries:
        assert fetch_rows(connection, query) == [("c0", 30000), ("c1", 30000)]


@contextmanager
def isolate_first_node(cluster, reader):
    """Cut n0 off from the other regions, and slow its incoming link."""
    reader.execute("SET rumordb.session_token = ''")
    with block_links(cluster, [0], [1, 2, 4, 5, 7, 8]), limit_incoming_bandwidth(cluster, 0):
        time.sleep(7)
        yield


@pytest.mark.load_sensitive
def test_query_succeeds_at_a_node_that_lags_its_delegate(start_cluster):
    """n0 reaches only its own region, over a slow link, while n4 loads a table that no query reads."""
    cluster, reader = start_with_reader(start_cluster)
    cluster.run_statements("CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)")
    with isolate_first_node(cluster, reader):
        write_backlog(cluster, 4, 48)
        time.sleep(2)
        check_answers(reader, JOIN_QUERIES[:3])


@pytest.mark.load_sensitive
def test_query_leaves_a_delegate_that_receives_only_small_packets(start_cluster):
    cluster, reader = start_with_reader(start_cluster)
    reader.execute("SET statement_timeout = '20s'")
    with drop_packets(f"ip daddr {cluster.nodes[6]['address']} meta length > 400"):
        check_answers(reader, JOIN_QUERIES)


def insert_key_of_partition(connection, partition_id):
    """Insert rows into `notes` until one is in `partition_id`, and return its key."""
    query = f"SELECT max(row_count) FROM system.replicas WHERE partition_id = {partition_id}"
    initial_row_count = connection.execute(query).fetchone()
    for key in range(200):
        connection.execute(f"INSERT INTO notes VALUES ({key}, '')")
        connection.execute("CALL rumordb.wait_until_visible()")
        if connection.execute(query).fetchone() != initial_row_count:
            return key
    raise AssertionError(f"none of 200 keys is in partition {partition_id}")


@pytest.mark.load_sensitive
def test_shared_execution_adds_no_unreadable_commit_to_the_token(start_cluster):
    """Only n0's replica of partition 2 lags, so the check of the catalog at partition 0 succeeds."""
    cluster, reader = start_with_reader(start_cluster)
    cluster.run_statements("CREATE TABLE notes (id bigint PRIMARY KEY, payload bytea)")
    writer = cluster.connect(4, "writer")
    key = insert_key_of_partition(writer, 2)
    with isolate_first_node(cluster, reader):
        for _ in range(20):
            writer.execute(f"UPDATE notes SET payload = %b WHERE id = {key}", [os.urandom(1 << 20)])
        time.sleep(2)
        check_answers(reader, JOIN_QUERIES[:1])
        assert fetch_rows(reader, "SELECT id FROM sales WHERE id % 50000 = 0") == [(50000,)]
