"""A replica whose disk other nodes have filled recovers once a table is dropped."""

import math
import os
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from conftest import fetch_value, wait_until
from test_guards import capture_error
from test_retention_model import wait_for_equal_digests
from test_review import insert_blobs, start_cluster_with_small_disk  # noqa: F401
from test_storage import connect_session


@pytest.mark.load_sensitive
def test_drop_table_frees_full_disk_whose_backlog_has_rows_of_other_tables(
    start_cluster_with_small_disk,  # noqa: F811
):
    cluster, _ = start_cluster_with_small_disk(2)
    cluster.run_statements(
        "CREATE TABLE blobs (id int PRIMARY KEY, data bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
    )
    connections = [cluster.connect(0), cluster.connect(1)]
    for index in range(400):
        insert_blobs(connections[index >= 100], range(4 * index, 4 * index + 4))
        connections[1].execute("INSERT INTO sales VALUES (%s)", [index])
    connection = cluster.connect(2)
    wait_until(
        lambda: capture_error(connection, "INSERT INTO sales VALUES (0)"),
        description="n2 refuses writes",
    )
    connections[1].execute("DROP TABLE blobs")
    wait_until(
        lambda: not capture_error(connection, "INSERT INTO sales VALUES (400)"),
        240,
        "n2 accepts writes",
    )
    query = "SELECT bool_and(is_equal) FROM (SELECT count(DISTINCT digest) = 1 AND count(*) = 3 AS is_equal FROM system.replicas GROUP BY partition_id) p"
    wait_until(lambda: fetch_value(connections[0], query), 120, "the replicas are equal")
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 401


@pytest.mark.load_sensitive
@pytest.mark.parametrize("mib_count", [22, pytest.param(12, id="control")])
def test_acknowledged_copy_is_readable_on_a_disk_with_free_space(
    start_cluster, tmp_path, mib_count
):
    """The only node has a disk of 64 MiB, of which over 40 MiB stay free."""
    directory = tmp_path / "cluster0"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, data bytea)")
    with connection.cursor().copy("COPY blobs FROM STDIN") as copy:
        for index in range(256 * mib_count):
            copy.write_row((index, os.urandom(4096)))
    assert fetch_value(connection, "SELECT count(*) FROM blobs") == 256 * mib_count
    connection.execute("DROP TABLE blobs")


@pytest.fixture
def start_cluster_with_small_disks(start_cluster, tmp_path):
    """A function that starts a cluster in which the nodes `indexes` have disks of 64 MiB."""
    mounts = []

    def create_cluster(node_count, indexes):
        cluster = start_cluster(node_count=node_count, memory_mib=256)
        cluster.kill_nodes()
        for index in indexes:
            directory = cluster.nodes[index]["data_directory"]
            copy = shutil.copytree(directory, tmp_path / f"copy{index}")
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True
            )
            mounts.append((cluster, directory))
            shutil.copytree(copy, directory, dirs_exist_ok=True)
        cluster.start_nodes()
        cluster.run_statements(
            "CREATE TABLE blobs (id int PRIMARY KEY, data bytea)",
            "CREATE TABLE sales (id int PRIMARY KEY, data bytea)",
        )
        return cluster

    yield create_cluster
    for cluster, directory in mounts:
        cluster.kill_nodes()
        subprocess.run(["umount", directory], check=True)


def copy_blobs(connection, first_id, mib_count):
    with connection.cursor().copy("COPY blobs FROM STDIN") as copy:
        for index in range(16 * mib_count):
            copy.write_row((first_id + index, os.urandom(64 << 10)))


@pytest.mark.load_sensitive
@pytest.mark.parametrize("mib_count", [1, 9])
def test_single_node_refuses_the_commit_that_does_not_fit_and_drops_its_table(
    start_cluster_with_small_disks, mib_count
):
    cluster = start_cluster_with_small_disks(1, [0])
    connection, directory, row_count = (
        cluster.connect(),
        Path(cluster.nodes[0]["data_directory"]),
        0,
    )
    connection.execute("INSERT INTO sales VALUES (0)")
    with pytest.raises(psycopg.errors.DiskFull):
        while True:
            copy_blobs(connection, row_count, mib_count)
            row_count += 16 * mib_count
    assert fetch_value(connection, "SELECT count(*) FROM blobs") == row_count > 0
    connection.execute("DROP TABLE blobs")

    def measure_replica_size():
        """Count the removed files that are still open too. The commit log keeps files for reuse."""
        with suppress(FileNotFoundError):
            used_size = shutil.disk_usage(directory).used
            log_size = sum(path.stat().st_size for path in directory.glob("log/*/*"))
            return max(used_size, shutil.disk_usage(directory).used) - log_size
        return math.inf

    wait_until(lambda: measure_replica_size() < 1 << 20, 120, "the rows have left the disk")
    connection.execute("INSERT INTO sales VALUES (1, %b)", [os.urandom(1 << 20)])
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 2


@pytest.mark.load_sensitive
def test_open_transaction_keeps_no_dropped_table_on_a_full_disk(start_cluster_with_small_disks):
    cluster = start_cluster_with_small_disks(1, [0])
    cluster.run_statements("INSERT INTO blobs VALUES (1)")
    reader, directory = cluster.connect(), Path(cluster.nodes[0]["data_directory"])
    reader.execute("BEGIN; TABLE blobs")
    (directory / "other_file").write_bytes(bytes(shutil.disk_usage(directory).free - (6 << 20)))
    cluster.run_statements("DROP TABLE blobs")
    assert wait_until(lambda: capture_error(reader, "TABLE blobs"), 120).sqlstate == "40001"


@pytest.mark.load_sensitive
def test_drop_table_behind_rows_that_no_replica_has_room_for_frees_all_disks(
    start_cluster_with_small_disks,
):
    """Each partition has only small disks, or one large disk, that of the writer."""
    cluster = start_cluster_with_small_disks(4, [1, 2, 3])
    writer = cluster.connect(0)
    for index in range(400):
        insert_blobs(writer, range(4 * index, 4 * index + 4))
        writer.execute("INSERT INTO sales VALUES (%s)", [index])
    writer.execute("DROP TABLE blobs")
    reader = cluster.connect(1)
    wait_until(lambda: not capture_error(reader, "TABLE sales"), 180, "the rows have arrived")
    wait_until(lambda: not capture_error(reader, "INSERT INTO sales VALUES (400)"), 60)
    assert fetch_value(reader, "SELECT count(*) FROM sales") == 401
    wait_for_equal_digests(reader)


@pytest.mark.load_sensitive
def test_drop_table_frees_the_disk_after_updates_of_wide_rows(start_cluster_with_small_disks):
    """Each small commit stores a new version of 20 MiB of rows."""
    connection = start_cluster_with_small_disks(1, [0]).connect()
    connection.execute("ALTER TABLE blobs ADD version int DEFAULT 0")
    for first_id in range(0, 5120, 256):
        with connection.cursor().copy("COPY blobs (id, data) FROM STDIN") as copy:
            for row_id in range(first_id, first_id + 256):
                copy.write_row((row_id, os.urandom(4096)))
        time.sleep(0.3)
    time.sleep(10)
    for _ in range(3):
        capture_error(connection, "UPDATE blobs SET version = version + 1")
        time.sleep(1)
    connection.execute("DROP TABLE blobs")
    wait_until(lambda: not capture_error(connection, "INSERT INTO sales VALUES (1)"), 130)
    wait_until(lambda: not capture_error(connection, "TABLE sales"), 130)


@pytest.mark.load_sensitive
def test_acknowledged_small_commits_are_readable_on_a_full_disk(start_cluster_with_small_disks):
    connection, row_count, refusal_count = start_cluster_with_small_disks(1, [0]).connect(), 0, 0
    while refusal_count < 8:
        try:
            connection.execute(
                "INSERT INTO blobs VALUES (%s, %b)", [row_count, os.urandom(128 << 10)]
            )
            row_count, refusal_count = row_count + 1, 0
        except psycopg.errors.DiskFull:
            refusal_count += 1
            time.sleep(1.5)
    wait_until(lambda: not capture_error(connection, "TABLE sales"), 70)
    assert fetch_value(connection, "SELECT count(*) FROM blobs") == row_count


@pytest.mark.load_sensitive
def test_session_reads_other_tables_after_a_refusal_of_a_discarded_one(
    start_cluster_with_small_disks,
):
    cluster = start_cluster_with_small_disks(4, [1, 2, 3])
    cluster.run_statements(
        "CREATE TABLE staging (id int PRIMARY KEY)",
        "INSERT INTO staging SELECT generate_series(1, 100)",
    )
    writer, reader = connect_session(cluster), connect_session(cluster, 1)
    insert_blobs(writer, range(1600))
    writer.execute("TRUNCATE staging")
    wait_until(lambda: capture_error(reader, "TABLE staging"), 150, "the table is discarded")
    for statement in ("BEGIN; TABLE sales; TABLE staging", "TABLE system.conflicts"):
        capture_error(reader, statement)
        reader.execute("ROLLBACK")
        assert not capture_error(reader, "TABLE sales")
