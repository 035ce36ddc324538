"""Reads between `add-node` and the end of the new node's join."""

import time

import pytest
from support.backlogs import CREATE_SALES_TABLE
from support.cluster import get_node_paths, run_admin_at_node, wait_until
from support.connections import connect_with_token, fetch_rows_or_sqlstate, poll_until, try_connect
from support.network_faults import block_links
from support.node_states import wait_for_down_count

COUNT_SALES = "SELECT count(*) FROM sales"


@pytest.mark.xfail_cases("unstarted_node", reason="a known issue")
@pytest.mark.parametrize("adds_node", [True, False], ids=["unstarted_node", "control"])
def test_max_staleness_fails_no_query_after_a_restart(start_cluster, spawn_node, adds_node):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALES_TABLE)
    if adds_node:
        run_admin_at_node(cluster, "add-node")
    time.sleep(2)
    cluster.kill_nodes(0)
    spawn_node(*get_node_paths(cluster, 0))
    wait_until(lambda: try_connect(cluster, 0))
    time.sleep(20)
    dashboard = connect_with_token(cluster, 0)
    dashboard.execute("SET rumordb.max_staleness = '25s'")
    assert poll_until(lambda: fetch_rows_or_sqlstate(dashboard, COUNT_SALES), [(0,)], 15) == [(0,)]


@pytest.mark.parametrize(
    "starts_before_partition", [False, True], ids=["started_behind_partition", "control"]
)
def test_client_misses_no_write_that_a_new_node_mirrors(
    start_cluster, spawn_node, starts_before_partition
):
    """A client without a token writes at n0, which is cut off together with the new n3, and then reads at n1."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALES_TABLE)
    writer, observer = cluster.connect(0), connect_with_token(cluster, 1)
    writer.execute("INSERT INTO sales VALUES (1)")
    time.sleep(2)
    run_admin_at_node(cluster, "add-node")
    if starts_before_partition:
        spawn_node(*get_node_paths(cluster, 3))
        wait_for_down_count(observer, 0)
    time.sleep(2)
    with block_links(cluster, [0, 3], [1, 2]):
        if not starts_before_partition:
            spawn_node(*get_node_paths(cluster, 3))
        wait_for_down_count(observer, 2)
        wait_for_down_count(connect_with_token(cluster, 0), 2)
        time.sleep(3)
        writer.execute("INSERT INTO sales VALUES (2)")
        assert fetch_rows_or_sqlstate(cluster.connect(1), COUNT_SALES) in ([(2,)], "58R01")
