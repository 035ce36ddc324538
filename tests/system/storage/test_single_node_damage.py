"""Damage in a cluster of one node, which no peer can refill."""

import os
import time
from pathlib import Path

import psycopg
import pytest
from support.cluster import get_node_paths, wait_until
from support.connections import (
    connect_with_token,
    fetch_rows_or_sqlstate,
    poll_until,
    try_connect,
)


def flip_middle_bit(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


@pytest.mark.parametrize("pattern", ["manifest", "ecc"])
def test_single_node_repairs_its_manifest(start_cluster, spawn_node, pattern):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "INSERT INTO sales SELECT generate_series(1, 100)",
    )
    time.sleep(3)
    cluster.run_command("stop")
    [path] = Path(cluster.nodes[0]["data_directory"], "storage").glob(pattern)
    flip_middle_bit(path)
    process = spawn_node(*get_node_paths(cluster, 0))
    wait_until(lambda: process.poll() is not None or try_connect(cluster, 0))
    assert process.poll() is None, "the node has refused to start"
    reader, query = connect_with_token(cluster, 0), "SELECT count(*) FROM sales"
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, query), [(100,)], 20) == [(100,)]


def zero_last_block(path):
    path.write_bytes(path.read_bytes()[:-4096] + bytes(4096))


def remove_second_half(path):
    os.truncate(path, path.stat().st_size // 2)


def kill_with_rows_in_log(cluster, pattern):
    """Insert 100 rows and kill the node. Repeat that if a checkpoint has removed any from the log.

    Return the file that matches `pattern` and contains those rows, and the row count of `sales`.
    """
    directory = Path(cluster.nodes[0]["data_directory"], "storage")
    for first_id in range(0, 1000, 100):
        receipts = [os.urandom(16) for _ in range(100)]
        with connect_with_token(cluster, 0) as writer:
            for row in enumerate(receipts, first_id):
                writer.execute("INSERT INTO sales VALUES (%s, %s)", row)
                time.sleep(0.02)
            writer.execute("CALL rumordb.wait_until_visible()")
        time.sleep(3)  # The commit log releases the commits.
        cluster.kill_nodes()
        for path in directory.glob(pattern):
            contents = path.read_bytes()
            if all(receipt in contents for receipt in receipts):
                return path, first_id + 100
        cluster.start_nodes()
    pytest.fail(f"no {pattern} file contained the last 100 rows in 10 attempts")


@pytest.mark.parametrize(
    ("pattern", "damage_file"),
    [
        ("*.log", flip_middle_bit),
        ("*.log", zero_last_block),
        ("*.log", remove_second_half),
        ("*.log", Path.unlink),
        ("*.copy", flip_middle_bit),
    ],
    ids=["bit", "last_block", "truncation", "removal", "copy"],
)
def test_single_node_answers_queries_after_damage_in_a_storage_log(
    start_cluster, spawn_node, pattern, damage_file
):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, receipt bytea)")
    path, row_count = kill_with_rows_in_log(cluster, pattern)
    damage_file(path)
    spawn_node(*get_node_paths(cluster, 0))
    wait_until(lambda: try_connect(cluster, 0))
    reader, query = connect_with_token(cluster, 0), "SELECT count(*) FROM sales"
    expected = [(row_count,)]
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, query), expected, 15) == expected


def start_with_lost_log_records(start_cluster, spawn_node):
    """Return a connection to a node that has a damaged record in its storage log, and has lost the copy."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, receipt bytea)")
    writer, marker = connect_with_token(cluster, 0), os.urandom(32)
    for index in range(100):
        writer.execute("INSERT INTO sales VALUES (%s, %s)", [index, marker if index == 50 else b""])
        writer.execute("CALL rumordb.wait_until_visible()")
    time.sleep(3)  # The commit log releases the commits.
    cluster.kill_nodes()
    directory = Path(cluster.nodes[0]["data_directory"], "storage")
    for path in directory.glob("*.copy"):
        path.unlink()
    paths = [path for path in directory.glob("*.log") if marker in path.read_bytes()]
    if not paths:
        pytest.skip("a checkpoint has replaced the storage log")
    for path in paths:
        path.write_bytes(path.read_bytes().replace(marker, bytes(len(marker))))
    spawn_node(*get_node_paths(cluster, 0))
    wait_until(lambda: try_connect(cluster, 0))
    return connect_with_token(cluster, 0)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="no copy of the record is left")
def test_single_node_answers_queries_after_the_loss_of_a_log_record(start_cluster, spawn_node):
    reader = start_with_lost_log_records(start_cluster, spawn_node)
    assert fetch_rows_or_sqlstate(reader, "SELECT count(*) FROM sales") == [(100,)]


def test_single_node_acknowledges_no_insert_that_it_cannot_read(start_cluster, spawn_node):
    connection = start_with_lost_log_records(start_cluster, spawn_node)
    if fetch_rows_or_sqlstate(connection, "SELECT count(*) FROM sales") == [(100,)]:
        pytest.skip("the commit log had not released the damaged record")
    with pytest.raises(psycopg.OperationalError, match="no query could read this write") as error:
        connection.execute("INSERT INTO sales VALUES (100)")
    assert error.value.sqlstate == "58R01"
