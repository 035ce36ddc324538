"""The first start of a node and of a cluster."""

import shutil
import socket
import subprocess
import threading
import time
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import psycopg
import pytest
from support.cluster import (
    ROLE_PASSWORD,
    fetch_rows,
    fetch_value,
    get_binary_path,
    get_node_paths,
    is_ready,
    run_rumordb,
    wait_until,
)
from support.connections import connect_with_token, try_connect
from support.upgrades import (
    RELEASE_0_2,
    assert_rows_at_all_nodes,
    start_previous_cluster,
    upgrade_nodes,
    use_previous_release,
)

CREATION = "CREATE TABLE sales (id int PRIMARY KEY); INSERT INTO sales VALUES (1)"


def start_some_nodes(start_cluster, spawn_node, node_count, started_count):
    """Return a cluster of which only the first `started_count` nodes have ever run, and connections to those."""
    cluster = start_cluster(node_count, memory_mib=256)
    cluster.kill_nodes()
    for node in cluster.nodes:
        shutil.rmtree(node["data_directory"])
    indexes = range(started_count)
    for index in indexes:
        spawn_node(*get_node_paths(cluster, index))
    return cluster, [wait_until(lambda i=index: try_connect(cluster, i)) for index in indexes]


def check_creation_is_refused(connection):
    with pytest.raises(psycopg.Error) as error:
        connection.execute(CREATION)
    assert error.value.sqlstate == "58R01"
    assert "rumordb admin bootstrap" in error.value.diag.message_hint


def test_first_ddl_waits_for_the_last_node(start_cluster, spawn_node):
    cluster, [connection, _] = start_some_nodes(start_cluster, spawn_node, 3, 2)
    check_creation_is_refused(connection)
    spawn_node(*get_node_paths(cluster, 2))
    wait_until(lambda: try_connect(cluster, 2))
    connection.execute(CREATION)
    assert fetch_rows(connection, "TABLE sales") == [(1,)]


@pytest.mark.parametrize(("node_count", "started_count"), [(3, 2), (3, 1), (6, 5)])
def test_bootstrapped_cluster_takes_statements_before_its_last_node_has_started(
    start_cluster, spawn_node, node_count, started_count
):
    cluster, connections = start_some_nodes(start_cluster, spawn_node, node_count, started_count)
    connection = connections[-1]
    check_creation_is_refused(connection)
    run_rumordb("admin", "bootstrap", "--data-dir", cluster.directory)
    assert fetch_rows(connection, "SELECT * FROM pg_tables WHERE schemaname = 'public'") == []
    connection.execute(CREATION)
    assert fetch_rows(connection, "TABLE sales") == [(1,)]
    for index in range(started_count, node_count):
        spawn_node(*get_node_paths(cluster, index))
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == node_count)
    connection.execute("CALL rumordb.wait_until_visible()")
    last_connection = wait_until(lambda: try_connect(cluster, node_count - 1))
    assert fetch_rows(last_connection, "TABLE sales") == [(1,)]


def test_bootstrap_survives_a_restart_and_a_backup(start_cluster, spawn_node, tmp_path):
    cluster, _ = start_some_nodes(start_cluster, spawn_node, 3, 1)
    run_rumordb("admin", "bootstrap", "--dsn", cluster.nodes[0]["dsn"])
    cluster.kill_nodes(0)
    spawn_node(*get_node_paths(cluster, 0))
    wait_until(lambda: try_connect(cluster, 0)).execute(CREATION)
    run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], tmp_path / "backup")
    target = start_cluster(1, memory_mib=256)
    run_rumordb("restore", "--dsn", target.nodes[0]["dsn"], tmp_path / "backup")
    assert fetch_rows(target.connect(), "TABLE sales") == [(1,)]


def test_bootstrap_needs_a_superuser_and_a_cluster_without_commits(start_cluster, spawn_node):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(f"CREATE ROLE shop LOGIN PASSWORD '{ROLE_PASSWORD}'")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.connect(0, "shop").execute("CALL rumordb.bootstrap()")
    cluster.kill_nodes(2)
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    spawn_node(*get_node_paths(cluster, 2))
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        wait_until(lambda: try_connect(cluster, 2)).execute("CALL rumordb.bootstrap()")


@pytest.mark.parametrize("node_count", [3, 6])
def test_node_of_a_new_cluster_takes_ddl_after_a_restart_in_a_partition(start_cluster, node_count):
    cluster = start_cluster(node_count, memory_mib=256)
    wait_until((Path(cluster.nodes[0]["data_directory"]) / "joined_new_cluster").exists)
    cluster.partition_nodes(0)
    cluster.restart_nodes(0)
    connect_with_token(cluster, 0).execute(CREATION)
    cluster.heal_partition()
    assert_rows_at_all_nodes(cluster, "TABLE sales", [(1,)])


@pytest.mark.upgrade
def test_upgraded_node_of_a_new_cluster_takes_ddl_after_a_second_restart(start_cluster):
    cluster = start_previous_cluster(start_cluster, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    upgrade_nodes(cluster, 0)
    connect_with_token(cluster, 0).execute(CREATION)
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, "TABLE sales", [(1,)])


@pytest.mark.parametrize(
    ("use_first_release", "node_count", "replaces_keys"),
    [
        pytest.param(nullcontext, 9, True, id="machines"),
        pytest.param(
            partial(use_previous_release, RELEASE_0_2),
            3,
            True,
            id="older_machines",
            marks=pytest.mark.upgrade,
        ),
        pytest.param(
            partial(use_previous_release, RELEASE_0_2),
            9,
            False,
            id="older_disks",
            marks=pytest.mark.upgrade,
        ),
    ],
)
def test_replaced_majority_refuses_ddl_after_a_restart(
    start_cluster, spawn_node, use_first_release, node_count, replaces_keys
):
    """Only n0, which is down, has the table. Among nine nodes, the others become ready without it."""
    indexes = range(1, node_count)

    def start_replaced_nodes():
        processes = [spawn_node(*get_node_paths(cluster, index)) for index in indexes]
        return processes, [wait_until(lambda i=index: try_connect(cluster, i)) for index in indexes]

    def list_catalog_markers():
        return list(cluster.directory.glob("config/*/**/cluster_has_catalog"))

    with use_first_release():
        cluster = start_cluster(node_count, memory_mib=256, thread_count=1)
        cluster.run_statements(CREATION)
        if not replaces_keys:
            wait_until(lambda: len(list_catalog_markers()) == node_count)
        cluster.kill_nodes()
        for path in list_catalog_markers() if replaces_keys else []:
            path.unlink()
        for index in indexes:
            shutil.rmtree(cluster.nodes[index]["data_directory"])
        processes, _ = start_replaced_nodes()
        time.sleep(3)  # Longer than the greeting and the first checkpoint.
        if node_count == 9:
            wait_until(lambda: is_ready(cluster.nodes[-1]))
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()
    _, connections = start_replaced_nodes()
    for connection in connections[-2:]:
        check_creation_is_refused(connection)


def test_start_waits_for_a_port_that_is_about_to_be_released(start_cluster):
    """A killed process keeps its sockets for longer than the lock of its data directory."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.kill_nodes()
    host, port = cluster.nodes[0]["http_address"].split(":")
    threading.Timer(1, socket.create_server((host, int(port))).close).start()
    config_path = cluster.directory / "config" / "n0" / "node.toml"
    command = [get_binary_path(), "node", "--config", config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        is_serving = any("serving SQL" in line for line in process.stderr)
        process.kill()
    assert is_serving
