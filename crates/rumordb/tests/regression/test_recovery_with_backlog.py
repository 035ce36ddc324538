"""The disk of n0 is replaced after n2 has failed with a backlog that n0 and n1 have not fetched."""

import shutil
import time

import pytest
from conftest import fetch_rows, wait_until
from test_interrupted_reconciliation import fail_node_after_heal
from test_lost_commits import fetch_rows_or_sqlstate
from test_membership import (
    connect_with_token,
    count_sales,
    get_node_paths,
    is_ready,
    poll_until,
    remove_dead_nodes,
)
from test_partial_frontiers import with_control
from test_replaced_disks import try_connect

QUERY = "SELECT id FROM orders"


def replace_disk(cluster, spawn_node, index):
    cluster.kill_nodes(index)
    shutil.rmtree(cluster.nodes[index]["data_directory"])
    spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: try_connect(cluster, index))


def start_with_replaced_disk(start_cluster, spawn_node, is_interrupted):
    cluster = start_cluster()
    fail_node_after_heal(cluster, "kill", is_interrupted)
    connect_with_token(cluster, 1).execute("INSERT INTO orders VALUES (1, 'new')")
    reader = connect_with_token(cluster, 0)
    wait_until(lambda: fetch_rows(reader, QUERY))
    replace_disk(cluster, spawn_node, 0)
    return cluster


@with_control
def test_replaced_node_answers_while_a_backlog_is_unreachable(
    start_cluster, spawn_node, is_interrupted
):
    cluster = start_with_replaced_disk(start_cluster, spawn_node, is_interrupted)
    reader = connect_with_token(cluster, 0)
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, QUERY), [(1,)], 20) == [(1,)]


@pytest.mark.parametrize("action", ["restart", "remove", "replace"])
def test_recovery_ends_once_the_node_with_the_backlog_is_back_or_removed(
    start_cluster, spawn_node, action
):
    """After /ready at n0, the disk of n1 is replaced too."""
    cluster = start_with_replaced_disk(start_cluster, spawn_node, is_interrupted=True)
    time.sleep(10)
    assert fetch_rows_or_sqlstate(connect_with_token(cluster, 0), QUERY) in ("58R01", [(1,)])
    if action == "restart":
        spawn_node(*get_node_paths(cluster, 2))
    elif action == "replace":
        replace_disk(cluster, spawn_node, 2)
    else:
        result = remove_dead_nodes(cluster, 1, [2])
        assert result.returncode == 0, result.stderr
    wait_until(lambda: is_ready(cluster.nodes[0]), 90, "n0 is ready")
    replace_disk(cluster, spawn_node, 1)
    wait_until(lambda: is_ready(cluster.nodes[1]), 90, "n1 is ready")
    assert fetch_rows(connect_with_token(cluster, 1), QUERY) == [(1,)]
    if action == "restart":
        assert poll_until(lambda: count_sales(cluster, 1), 300_000, 30) == 300_000
