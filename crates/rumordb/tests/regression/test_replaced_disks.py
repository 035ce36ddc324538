"""Statements at, and with commits of, a node whose disk was replaced."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from conftest import fetch_value, wait_until


def try_connect(cluster, index):
    try:
        return cluster.connect(index)
    except psycopg.OperationalError:
        return None


def test_isolated_node_does_not_take_its_empty_catalog_for_the_database(start_cluster, spawn_node):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "ALTER TABLE sales ADD COLUMN quantity int",
        "INSERT INTO sales SELECT generate_series(1, 1000)",
    )
    cluster.partition_nodes(2)
    cluster.kill_nodes(2)
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    spawn_node(cluster.directory / "config/n2/node.toml", cluster.directory / "logs/n2.log")

    connection = wait_until(lambda: try_connect(cluster, 2))
    creation = "CREATE TABLE IF NOT EXISTS sales (id int PRIMARY KEY, quantity int)"
    for delay_seconds in (0, 6):
        time.sleep(delay_seconds)
        for statement in ("SELECT * FROM pg_tables", "SELECT * FROM pg_class", creation):
            with pytest.raises(psycopg.Error) as error:
                connection.execute(statement)
            assert error.value.sqlstate == "58R01"
    cluster.heal_partition()
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 3)
    connection.execute(creation)
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 1000


@pytest.mark.load_sensitive
@pytest.mark.parametrize("is_other_node_down", [False, True])
def test_write_by_key_with_a_lost_commit_in_its_token_is_accepted_at_once(
    start_cluster, spawn_node, is_other_node_down
):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 20), 0",
    )
    store = cluster.connect(0)
    store.execute("SET rumordb.session_token = ''")
    cluster.partition_nodes(0)
    store.execute("INSERT INTO stock VALUES (0, 0)")
    token = fetch_value(store, "SHOW rumordb.session_token")
    cluster.kill_nodes(0)
    cluster.heal_partition()
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    if is_other_node_down:
        cluster.kill_nodes(5)
    spawn_node(cluster.directory / "config/n0/node.toml", cluster.directory / "logs/n0.log")
    wait_until(lambda: try_connect(cluster, 0))

    def measure_update(index, delay_seconds):
        time.sleep(delay_seconds)
        connection = cluster.connect(index)
        connection.execute(f"SET rumordb.session_token = '{token}'")
        start_time = time.monotonic()
        try:
            connection.execute(
                "UPDATE stock SET quantity = quantity + 1 WHERE id IN (1, 2, 3, 4, 5, 6)"
            )
        except psycopg.Error as error:
            assert error.sqlstate == "58R01" and "lost" in str(error)
        return round(time.monotonic() - start_time, 1)

    cases = [(index, delay_seconds) for index in (0, 1) for delay_seconds in (0, 1, 2, 6)]
    with ThreadPoolExecutor(len(cases)) as executor:
        durations = dict(
            zip(cases, executor.map(measure_update, *zip(*cases, strict=True)), strict=True)
        )
    assert max(durations.values()) < 5, f"seconds by (node index, delay): {durations}"
