"""Statements at a majority of the nodes whose disks were replaced during a network partition."""

import shutil
import time

import psycopg
import pytest
from conftest import fetch_rows, wait_until
from test_replaced_disks import try_connect

TABLE_QUERY = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"


@pytest.mark.parametrize(
    ("node_count", "replaces_config"),
    [(3, False), (9, False), (3, True)],
    ids=["disks_of_3_nodes", "disks_of_9_nodes", "machines"],
)
def test_replaced_majority_does_not_answer_from_its_empty_catalog(
    start_cluster, spawn_node, tmp_path, node_count, replaces_config
):
    cluster = start_cluster(node_count=node_count, memory_mib=256)
    shutil.copytree(cluster.directory / "config", tmp_path / "first_config")
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    time.sleep(1)
    cluster.partition_nodes(0)
    indexes = range(1, node_count)
    cluster.kill_nodes(*indexes)
    for index in indexes:
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        config_directory = cluster.directory / f"config/n{index}"
        if replaces_config:
            shutil.rmtree(config_directory)
            shutil.copytree(tmp_path / f"first_config/n{index}", config_directory)
        spawn_node(config_directory / "node.toml", cluster.directory / f"logs/n{index}.log")

    connections = [wait_until(lambda index=index: try_connect(cluster, index)) for index in indexes]
    # With 9 nodes, some share no partition with node 0, and become ready without it.
    for connection in connections[-2:]:
        for statement in (TABLE_QUERY, "TABLE sales", "CREATE TABLE IF NOT EXISTS sales (id int)"):
            with pytest.raises(psycopg.Error) as error:
                connection.execute(statement)
            assert error.value.sqlstate == "58R01", statement

    def try_list_tables(connection):
        try:
            return [fetch_rows(connection, TABLE_QUERY)]
        except psycopg.Error as error:
            assert error.sqlstate == "58R01"
            return None

    cluster.heal_partition()
    for connection in reversed(connections):
        [tables] = wait_until(lambda connection=connection: try_list_tables(connection))
        assert tables == [("sales",)]
