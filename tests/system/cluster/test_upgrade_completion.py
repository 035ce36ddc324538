"""When nodes consider an upgrade complete, and refuse the previous release."""

import shutil
import time
from pathlib import Path

import psycopg
import pytest
from support.cluster import fetch_rows, get_node_paths, is_ready, run_admin, wait_until
from support.connections import connect_session
from support.lost_nodes import restore_first_config
from support.upgrades import use_previous_release

pytestmark = pytest.mark.upgrade
SETUP = (
    "CREATE TABLE sales (id int PRIMARY KEY)",
    "INSERT INTO sales SELECT n FROM generate_series(1, 100) n",
)
COUNT_SALES = "SELECT count(*) FROM sales"


def list_marked_nodes(cluster):
    directories = {node["name"]: Path(node["data_directory"]) for node in cluster.nodes}
    return [
        name for name, path in directories.items() if (path / "members_have_protocol_9").exists()
    ]


def start_node(cluster, spawn_node, index):
    process = spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: is_ready(cluster.nodes[index]), 60, f"n{index} is ready")
    return process


def upgrade_first_nodes(cluster, spawn_node):
    processes = []
    for index in range(3):
        cluster.kill_nodes(index)
        processes.append(start_node(cluster, spawn_node, index))
    assert list_marked_nodes(cluster) == []
    return processes


def assert_previous_release_is_accepted(cluster, previous_index):
    time.sleep(10)
    assert list_marked_nodes(cluster) == []
    connect_session(cluster, 0).execute("INSERT INTO sales VALUES (101)")
    reader = connect_session(cluster, previous_index)
    wait_until(lambda: fetch_rows(reader, COUNT_SALES) == [(101,)], 60)


def test_node_that_returns_after_an_addition(start_cluster, spawn_node):
    """n3 is down while n4 is added, so its host misses the new node.toml. It keeps its disk."""
    with use_previous_release():
        cluster = start_cluster(4, memory_mib=256, thread_count=1)
        cluster.run_statements(*SETUP)
        config_path = get_node_paths(cluster, 3)[0]
        first_config = config_path.read_text()
        cluster.kill_nodes(3)
        wait_until(
            lambda: run_admin(cluster, "suspend-node", "n3", check=False).returncode == 0, 60
        )
        run_admin(cluster, "add-node", "--count", 1)
        start_node(cluster, spawn_node, 4)
        run_admin(cluster, "status", "--wait")
    upgrade_first_nodes(cluster, spawn_node)
    config_path.write_text(first_config)
    spawn_node(*get_node_paths(cluster, 3))
    assert_previous_release_is_accepted(cluster, 4)


def test_node_on_a_new_disk(start_cluster, spawn_node):
    with use_previous_release():
        cluster = start_cluster(3, memory_mib=256, thread_count=1)
        cluster.run_statements(*SETUP)
        config_path = get_node_paths(cluster, 2)[0]
        first_config = config_path.read_text()
        run_admin(cluster, "add-node", "--count", 1)
        cluster.run_command("start")
        run_admin(cluster, "status", "--wait")
    process = upgrade_first_nodes(cluster, spawn_node)[2]
    process.kill()
    process.wait()
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    restore_first_config(cluster, 2, first_config)
    spawn_node(*get_node_paths(cluster, 2))
    assert_previous_release_is_accepted(cluster, 3)


def test_removed_node_with_the_previous_release_learns_of_its_removal(start_cluster, spawn_node):
    with use_previous_release():
        cluster = start_cluster(4, memory_mib=256, thread_count=1)
    dsn, (config_path, log_path) = cluster.nodes[3]["dsn"], get_node_paths(cluster, 3)
    first_config = config_path.read_text()
    cluster.kill_nodes(3)
    upgrade_first_nodes(cluster, spawn_node)
    wait_until(
        lambda: run_admin(cluster, "remove-node", "--dead", "n3", check=False).returncode == 0, 60
    )
    wait_until(lambda: len(list_marked_nodes(cluster)) == 3, 60)
    config_path.write_text(first_config)
    with use_previous_release():
        spawn_node(config_path, log_path)

    def is_refused_as_removed():
        try:
            psycopg.connect(dsn, connect_timeout=10).close()
        except psycopg.OperationalError as error:
            return "was removed" in str(error)
        return False

    wait_until(is_refused_as_removed, 60)
