"""A replica whose disk other nodes have filled recovers once a table is dropped."""

import os
import subprocess

import pytest
from conftest import fetch_value, wait_until
from test_guards import capture_error
from test_review import insert_blobs, start_cluster_with_small_disk  # noqa: F401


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
