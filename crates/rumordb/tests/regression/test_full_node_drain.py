"""A layout change with a node whose disk is full."""

import pytest
from conftest import fetch_value, run_rumordb, wait_until
from test_guards import capture_error
from test_membership import get_node_paths
from test_review import insert_blobs, start_cluster_with_small_disk  # noqa: F401


@pytest.mark.load_sensitive
def test_node_with_a_full_disk_can_be_drained(start_cluster_with_small_disk, spawn_node):  # noqa: F811
    cluster, _ = start_cluster_with_small_disk(2)
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory)
    spawn_node(*get_node_paths(cluster, 3))
    run_rumordb("admin", "status", "--data-dir", cluster.directory, "--wait")
    cluster.run_statements("CREATE TABLE blobs (id int PRIMARY KEY, data bytea)")
    insert_blobs(cluster.connect(0), range(2000))
    connection = cluster.connect(2)
    wait_until(
        lambda: capture_error(connection, "INSERT INTO blobs VALUES (-1, '')"),
        description="n2 refuses writes",
    )
    run_rumordb("admin", "remove-node", "--data-dir", cluster.directory, "n2", timeout_seconds=120)
    assert fetch_value(cluster.connect(0), "SELECT count(*) FROM blobs WHERE id >= 0") == 2000
