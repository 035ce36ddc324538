"""What a client without a token can still do while a node at which it has written is unreachable with its mirror."""

import time

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, run_rumordb, wait_until


def start_with_unreachable_writer(start_cluster, *indexes):
    """Return a cluster whose nodes `indexes` are cut off after a write at n0, and a connection of that client at n1."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)"
    )
    cluster.partition_nodes(*indexes)
    connection = cluster.connect(1)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(connection, query) == len(indexes),
        description=f"nodes {indexes} are down",
    )
    return cluster, connection


def test_error_names_the_writer_and_the_way_to_read(start_cluster, tmp_path):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    with pytest.raises(psycopg.DatabaseError, match=r"\(n0\).*SET rumordb.session_token = ''"):
        connection.execute("SELECT * FROM orders")
    connection.execute("SET rumordb.session_token = ''")
    assert fetch_rows(connection, "SELECT * FROM orders") == [(1,)]
    run_rumordb("backup", "--dsn", cluster.nodes[1]["dsn"], tmp_path / "backup")


def test_error_also_names_the_partitions_without_a_replica(start_cluster):
    _, connection = start_with_unreachable_writer(start_cluster, 0, 2, 3, 4, 5)
    with pytest.raises(psycopg.DatabaseError, match=r'partitions .* of table "orders".*\(n0\)'):
        connection.execute("SELECT * FROM orders")


def test_write_is_not_visible_before_an_earlier_one_beyond_a_region_cut(start_cluster):
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    cluster.connect(0).execute("INSERT INTO orders VALUES (2)")
    connection.execute("INSERT INTO orders VALUES (3)")
    observer = cluster.connect(1)
    observer.execute("SET rumordb.session_token = ''")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        assert fetch_rows(observer, "SELECT id FROM orders ORDER BY id") != [(1,), (3,)]
        time.sleep(0.1)


def test_mirror_answers_for_a_writer_that_is_killed_with_an_unrelated_node(start_cluster):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)"
    )
    cluster.kill_nodes(0, 5)
    assert fetch_rows(cluster.connect(1), "SELECT * FROM orders") == [(1,)]
