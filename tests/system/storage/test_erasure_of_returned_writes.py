"""The erasure of a write that was void until its dead node returned, and that a deletion has seen."""

import shutil
import subprocess

import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_binary_path,
    get_node_paths,
    is_ready,
    start_small_cluster,
    wait_until,
)
from support.connections import connect_with_token, poll_until
from support.erasure import run_vacuum
from support.lost_nodes import IMPORT_MESSAGE, remove_dead_nodes
from support.node_states import fetch_unequal_partitions, wait_for_down_nodes

SECRET = "secret-value"


def erase_void_insert(start_cluster):
    """Insert a row at the cut-off n3, delete it at n0, remove n3 as dead, and run VACUUM."""
    cluster = start_small_cluster(
        start_cluster, "CREATE TABLE carts (id int PRIMARY KEY, note text)", node_count=4
    )
    writer, observer = connect_with_token(cluster, 3), connect_with_token(cluster, 0)
    cluster.partition_nodes(3)
    wait_for_down_nodes(writer, 3)
    writer.execute(f"INSERT INTO carts VALUES (1, '{SECRET}')")
    token = fetch_value(writer, "SHOW rumordb.session_token")
    cluster.kill_nodes(3)
    cluster.heal_partition()
    wait_for_down_nodes(observer, 1)
    connect_with_token(cluster, 0, token).execute("DELETE FROM carts WHERE id = 1")
    wait_until(lambda: remove_dead_nodes(cluster, 0, [3]).returncode == 0, 90, "n3 is removed")
    wait_for_vacuum(cluster)
    return cluster


def wait_for_vacuum(cluster):
    wait_until(
        lambda: run_vacuum(connect_with_token(cluster, 0)) == [], 90, "VACUUM has no warning"
    )


def import_insert(cluster, spawn_node):
    config_path, log_path = get_node_paths(cluster, 3)
    spawn_node(config_path, log_path)
    wait_until(lambda: IMPORT_MESSAGE in log_path.read_text(), 90, "the log of n3 is imported")
    observer = connect_with_token(cluster, 0)
    import_time = fetch_value(observer, "SELECT now()")
    query = "SELECT rumordb.complete_until()"
    wait_until(lambda: fetch_value(observer, query) > import_time, 90, "the insert is visible")
    return observer


def restart_node(cluster, spawn_node, index):
    process = spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: is_ready(cluster.nodes[index]), 90, f"n{index} is ready")
    return process


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_vacuum_erases_a_returned_write(start_cluster, spawn_node, is_restarted):
    cluster = erase_void_insert(start_cluster)
    if is_restarted:
        cluster.kill_nodes(1)
        process = restart_node(cluster, spawn_node, 1)
    observer = import_insert(cluster, spawn_node)
    assert fetch_rows(observer, "SELECT * FROM carts") == []
    wait_for_vacuum(cluster)
    replicas = fetch_rows(observer, "SELECT partition_id FROM system.replicas WHERE node = 'n1'")
    assert replicas
    if is_restarted:
        process.kill()
        process.wait()
    else:
        cluster.kill_nodes(1)
    for (partition_id,) in replicas:
        options = [
            "--data-dir",
            cluster.nodes[1]["data_directory"],
            "--partition",
            str(partition_id),
        ]
        command = [get_binary_path(), "replica", "export", *options]
        export = subprocess.run(command, capture_output=True, check=True).stdout
        assert SECRET.encode() not in export, f"partition {partition_id} has the deleted value"


def test_refilled_replica_converges_after_a_returned_write(start_cluster, spawn_node):
    cluster = erase_void_insert(start_cluster)
    observer = import_insert(cluster, spawn_node)
    cluster.kill_nodes(2)
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    restart_node(cluster, spawn_node, 2)
    assert poll_until(lambda: fetch_unequal_partitions(observer), [], 60) == []
