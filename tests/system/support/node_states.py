"""The states and replicas that the system tables report."""

from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_observer, connect_with_token


def wait_for_node_state(connection, name, state):
    query = "SELECT state FROM system.nodes WHERE node = %s"
    wait_until(
        lambda: fetch_value(connection, query, [name]) == state,
        description=f"node {name} is {state}",
    )


def count_down_nodes(connection):
    return fetch_value(connection, "SELECT count(*) FROM system.nodes WHERE state = 'down'")


def count_nodes(cluster, index, state):
    with cluster.connect(index) as connection:
        return fetch_value(
            connection, "SELECT count(*) FROM system.nodes WHERE state = %s", [state]
        )


def wait_for_up_counts(cluster, expected_counts):
    """Wait until node i considers expected_counts[i] nodes up."""
    connections = [cluster.connect(index) for index in range(len(expected_counts))]
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(
        lambda: [fetch_value(connection, query) for connection in connections] == expected_counts
    )


def wait_until_node_reports_down_nodes(cluster, index, node_count):
    observer = connect_observer(cluster, index)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(lambda: fetch_value(observer, query) == node_count)


def wait_for_equal_digests(connection):
    query = "SELECT count(*), count(DISTINCT digest) FROM system.replicas GROUP BY partition_id"
    wait_until(
        lambda: set(fetch_rows(connection, query)) == {(3, 1)}, 120, "the replicas have converged"
    )


def wait_for_down_nodes(connection, node_count):
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(connection, query) == node_count,
        description=f"{node_count} nodes are down",
    )


def fetch_unequal_partitions(connection):
    query = "SELECT partition_id FROM system.replicas GROUP BY 1 HAVING count(DISTINCT digest) > 1"
    return fetch_rows(connection, query)


def wait_for_unavailable_count(cluster, index, expected_count):
    with connect_with_token(cluster, index) as connection:
        query = "SELECT count(*) FROM system.nodes WHERE state <> 'up'"
        wait_until(
            lambda: fetch_value(connection, query) == expected_count,
            60,
            f"n{index} reports {expected_count} nodes that are not up",
        )


def wait_for_down_count(connection, expected_count):
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(connection, query) == expected_count,
        description=f"{expected_count} nodes are down",
    )
