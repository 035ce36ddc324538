"""`system.tables` beside a replica that has missed writes."""

import time

import pytest
from support.backlogs import CREATE_SALES_TABLE, wait_for_replication
from support.cluster import get_node_paths, wait_until
from support.connections import (
    connect_with_token,
    fetch_rows_or_sqlstate,
    run_until_visible,
    try_connect,
)
from support.node_states import wait_for_down_count


@pytest.mark.parametrize("index", [2, 3], ids=["lagging_node", "other_node"])
def test_row_count_is_exact_or_fails_beside_a_lagging_replica(start_cluster, spawn_node, index):
    """n2 misses 1,000 rows, and starts while the other replicas of its partitions are down."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(CREATE_SALES_TABLE)
    writer = connect_with_token(cluster, 0)
    time.sleep(2)
    cluster.kill_nodes(2)
    wait_for_down_count(writer, 1)
    run_until_visible(writer, "INSERT INTO sales SELECT generate_series(1, 1000)")
    wait_for_replication(writer, 5)
    time.sleep(4)
    cluster.kill_nodes(0, 1)
    spawn_node(*get_node_paths(cluster, 2))
    wait_until(lambda: try_connect(cluster, 2))
    time.sleep(8)
    query = "SELECT row_count FROM system.tables WHERE table_name = 'sales'"
    result = fetch_rows_or_sqlstate(connect_with_token(cluster, index), query)
    assert result in ([(1000,)], "58R01")
