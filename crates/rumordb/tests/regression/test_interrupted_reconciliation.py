"""A node fails again while the others still fetch the backlog of its partition."""

import time

import pytest
from conftest import fetch_value, wait_until


def connect_with_token(cluster, index):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def count_down_nodes(connection):
    return fetch_value(connection, "SELECT count(*) FROM system.nodes WHERE state = 'down'")


def fail_node_after_heal(cluster, fault, is_interrupted):
    """Give n2 a backlog of 10 MB in a partition, heal it, and apply `fault` to n2.

    With `is_interrupted` that happens as soon as n0 reports n2 as up, else after the reconciliation."""
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
        "CREATE TABLE orders (id int PRIMARY KEY, state text)",
    )
    observer, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    cluster.partition_nodes(2)
    wait_until(lambda: count_down_nodes(observer) == 1)
    for first_id in range(0, 300_000, 5000):
        writer.execute(
            "INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text) "
            f"FROM generate_series({first_id}, {first_id + 4999}) AS id"
        )
    time.sleep(2)
    cluster.heal_partition()
    wait_until(lambda: count_down_nodes(observer) == 0)
    if is_interrupted:
        time.sleep(0.2)
    else:
        wait_until(lambda: fetch_value(observer, "SELECT count(*) FROM sales") == 300_000)
        time.sleep(2)
    {"kill": cluster.kill_nodes, "partition": cluster.partition_nodes}[fault](2)
    wait_until(lambda: count_down_nodes(observer) == 1)


@pytest.mark.parametrize("is_interrupted", [True, False], ids=["interrupted", "control"])
@pytest.mark.parametrize("node_count, fault", [(3, "partition"), (3, "kill"), (6, "partition")])
def test_healthy_nodes_see_the_writes_of_each_other(
    start_cluster, node_count, fault, is_interrupted
):
    """n0 and n1 are healthy and connected throughout, and each partition has two reachable replicas."""
    cluster = start_cluster(node_count=node_count)
    fail_node_after_heal(cluster, fault, is_interrupted)
    connect_with_token(cluster, 0).execute("INSERT INTO orders VALUES (1, 'new')")
    time.sleep(20)
    row_counts = [
        fetch_value(connect_with_token(cluster, index), "SELECT count(*) FROM orders")
        for index in (0, 1)
    ]
    updater = connect_with_token(cluster, 0)
    updated_count = updater.execute("UPDATE orders SET state = 'paid' WHERE id = 1").rowcount
    assert (row_counts, updated_count) == ([1, 1], 1)
