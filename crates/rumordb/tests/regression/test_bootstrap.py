"""The first statements of a new cluster, before and after all its nodes have started."""

import shutil

import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, run_rumordb, wait_until
from test_membership import get_node_paths
from test_replaced_disks import try_connect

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
