"""Two nodes on new disks with an outdated node.toml must not complete an upgrade that an added node lacks."""

import shutil
from pathlib import Path

import pytest
from support.cluster import fetch_rows, get_node_paths, is_ready, run_admin, wait_until
from support.connections import connect_session, fetch_rows_or_sqlstate, poll_predicate, poll_until
from support.lost_nodes import restore_first_config
from support.network_faults import block_links
from support.upgrades import use_previous_release

pytestmark = pytest.mark.upgrade
COUNT_SALES = "SELECT count(*) FROM sales"


def list_marked_nodes(cluster):
    return [
        node["name"]
        for node in cluster.nodes
        if Path(node["data_directory"], "members_have_protocol_9").exists()
    ]


@pytest.mark.parametrize("is_outdated", [True, False], ids=["outdated_config", "control"])
def test_added_node_with_the_previous_release_is_accepted(start_cluster, spawn_node, is_outdated):
    with use_previous_release():
        cluster = start_cluster(3, memory_mib=256, thread_count=1)
        cluster.run_statements(
            "CREATE TABLE sales (id int PRIMARY KEY)",
            "INSERT INTO sales SELECT n FROM generate_series(1, 100) n",
        )
        first_configs = {index: get_node_paths(cluster, index)[0].read_text() for index in (1, 2)}
        run_admin(cluster, "add-node", "--count", 1)
        cluster.run_command("start")
        run_admin(cluster, "status", "--wait")
    processes = []
    for index in range(3):
        cluster.kill_nodes(index)
        processes.append(spawn_node(*get_node_paths(cluster, index)))
        wait_until(lambda index=index: is_ready(cluster.nodes[index]), 60, f"n{index} is ready")
    assert fetch_rows(connect_session(cluster, 3), COUNT_SALES) == [(100,)]

    for index, config in first_configs.items():
        processes[index].kill()
        processes[index].wait()
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        if is_outdated:
            restore_first_config(cluster, index, config)
    # The layout arrives over TCP. Without this delay it precedes the UDP version packets in most runs.
    with block_links(cluster, [0, 3], [1, 2], "tcp"):
        for index in first_configs:
            spawn_node(*get_node_paths(cluster, index))
        poll_predicate(lambda: list_marked_nodes(cluster), 5)
    assert list_marked_nodes(cluster) == []
    wait_until(lambda: all(map(is_ready, cluster.nodes)), 60, "all nodes are ready")

    connect_session(cluster, 0).execute("INSERT INTO sales VALUES (101)")
    readers = [connect_session(cluster, index) for index in (0, 3)]
    results = poll_until(
        lambda: [fetch_rows_or_sqlstate(reader, COUNT_SALES) for reader in readers],
        [[(101,)]] * 2,
        10,
    )
    assert (list_marked_nodes(cluster), results) == ([], [[(101,)]] * 2)
