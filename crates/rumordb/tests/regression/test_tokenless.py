"""A connection pool without a session token, whose writes are at a node that is silent together with its mirror."""

import os
import signal
import threading

import psycopg
from conftest import fetch_rows, fetch_value, wait_until

DATA_UNAVAILABLE = "58R01"
WRITER_REGION_INDEXES = (0, 3)


def start_pool(start_cluster):
    """Return a cluster of six nodes, and two connections of one client: at n0, where it has written, and at n1."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY, status text)")
    cluster.create_roles("shop", "analyst")
    writer, reader = cluster.connect(0, "shop"), cluster.connect(1, "shop")
    writer.execute("INSERT INTO orders VALUES (1, 'new')")
    writer.execute("CALL rumordb.wait_until_visible()")
    return cluster, writer, reader


def fetch_order_ids(connection):
    """Return the ids of all orders, or None if the query fails with 58R01."""
    try:
        return [
            order_id for (order_id,) in fetch_rows(connection, "SELECT id FROM orders ORDER BY id")
        ]
    except psycopg.DatabaseError as error:
        assert error.sqlstate == DATA_UNAVAILABLE
        return None


def write_behind_region_cut(cluster, writer):
    cluster.partition_nodes(*WRITER_REGION_INDEXES)
    observer = cluster.connect(1, "analyst")
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(observer, query) == len(WRITER_REGION_INDEXES),
        description="region r0 is down",
    )
    writer.execute("INSERT INTO orders VALUES (2, 'new')")


def test_read_reflects_write_behind_region_cut_or_fails(start_cluster):
    """The node at which the client is known to write is unreachable, and so is its mirror."""
    cluster, writer, reader = start_pool(start_cluster)
    write_behind_region_cut(cluster, writer)
    assert fetch_order_ids(reader) in ([1, 2], None)


def test_update_of_own_row_behind_region_cut_applies_after_heal(start_cluster):
    """The acknowledged update of a row that the same client has inserted applies, or is listed."""
    cluster, writer, reader = start_pool(start_cluster)
    write_behind_region_cut(cluster, writer)
    reader.execute("UPDATE orders SET status = 'paid' WHERE id = 2")
    cluster.heal_partition()
    observer = cluster.connect(2, "analyst")
    query = "SELECT count(*) FROM orders WHERE id = 2 AND (status = 'paid' OR EXISTS (SELECT 1 FROM system.conflicts))"
    wait_until(
        lambda: fetch_value(observer, query) == 1,
        description="order 2 is paid, or the update is a conflict",
    )


def test_read_reflects_write_at_briefly_paused_nodes_or_fails(start_cluster):
    """The writer's node and its mirror stall for 1.5 s right after the acknowledgement, without a partition."""
    cluster, writer, reader = start_pool(start_cluster)
    process_ids = [cluster.get_process_ids()[index] for index in WRITER_REGION_INDEXES]

    def send_signal(signal_number):
        for process_id in process_ids:
            os.kill(process_id, signal_number)

    writer.execute("INSERT INTO orders VALUES (2, 'new')")
    send_signal(signal.SIGSTOP)
    timer = threading.Timer(1.5, send_signal, [signal.SIGCONT])
    timer.start()
    order_ids = fetch_order_ids(reader)
    timer.join()
    assert order_ids in ([1, 2], None)


def test_control_client_without_writes_reads_during_region_cut(start_cluster):
    """An analyst who is connected on both sides, and has never written, still gets an answer."""
    cluster, writer, _ = start_pool(start_cluster)
    connections = [cluster.connect(index, "analyst") for index in (0, 1)]
    assert [fetch_order_ids(connection) for connection in connections] == [[1], [1]]
    write_behind_region_cut(cluster, writer)
    assert fetch_order_ids(connections[1]) == [1]


def test_control_pool_reads_its_write_after_the_node_is_killed(start_cluster):
    """The mirror answers for a killed node."""
    cluster, writer, reader = start_pool(start_cluster)
    writer.execute("INSERT INTO orders VALUES (2, 'new')")
    cluster.kill_nodes(0)
    assert fetch_order_ids(reader) == [1, 2]
