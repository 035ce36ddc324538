"""The earlier disk of a node that has left the cluster on a replacement disk."""

import shutil

import pytest
from conftest import fetch_rows, run_rumordb, wait_until
from test_membership import (
    CREATE_TABLE,
    connect_with_token,
    count_nodes,
    count_sales,
    get_node_paths,
    is_ready,
    poll_until,
)


@pytest.mark.parametrize("is_drained", [True, pytest.param(False, id="control")])
def test_commits_apply_when_the_earlier_disk_of_a_removed_node_returns(
    start_cluster, spawn_node, tmp_path, is_drained
):
    """n3 restarts on an empty disk, and is then drained, or in the control removed as dead."""
    cluster = start_cluster(4, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    node, remove_node = cluster.nodes[3], ("admin", "remove-node", "--dsn", cluster.nodes[0]["dsn"])
    cluster.partition_nodes(3)
    connect_with_token(cluster, 3).execute("INSERT INTO sales SELECT generate_series(1, 100)")
    cluster.kill_nodes(3)
    shutil.move(node["data_directory"], tmp_path / "earlier_disk")
    cluster.heal_partition()
    cluster.start_nodes()
    wait_until(lambda: is_ready(node), description="n3 is ready")
    if is_drained:
        run_rumordb(*remove_node, "n3")
    cluster.kill_nodes(3)
    wait_until(lambda: count_nodes(cluster, 0, "up") == 3, description="n3 is not up")
    wait_until(lambda: run_rumordb(*remove_node, "--dead", "n3", check=False).returncode == 0)

    shutil.rmtree(node["data_directory"])
    shutil.move(tmp_path / "earlier_disk", node["data_directory"])
    config_path, log_path = get_node_paths(cluster, 3)
    spawn_node(config_path, log_path)
    row_count = poll_until(lambda: count_sales(cluster, 0), 100, 45)
    conflicts = fetch_rows(connect_with_token(cluster, 0), "SELECT kind FROM system.conflicts")
    assert row_count == 100, (conflicts, log_path.read_text().splitlines()[-1])


@pytest.mark.parametrize("is_drained", [True, pytest.param(False, id="control")])
def test_write_that_a_removed_node_acknowledges_on_an_earlier_disk_applies(
    start_cluster, spawn_node, tmp_path, is_drained
):
    """n3 starts behind a partition, on a snapshot of its disk from before its removal."""
    cluster = start_cluster(4, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    node, remove_node = cluster.nodes[3], ("admin", "remove-node", "--dsn", cluster.nodes[0]["dsn"])
    cluster.kill_nodes(3)
    shutil.copytree(node["data_directory"], tmp_path / "snapshot")
    if is_drained:
        cluster.start_nodes()
        run_rumordb(*remove_node, "n3")
        cluster.kill_nodes(3)
    wait_until(lambda: run_rumordb(*remove_node, "--dead", "n3", check=False).returncode == 0)

    shutil.rmtree(node["data_directory"])
    shutil.move(tmp_path / "snapshot", node["data_directory"])
    cluster.partition_nodes(3)
    spawn_node(*get_node_paths(cluster, 3))
    wait_until(lambda: is_ready(node), description="n3 is ready")
    connect_with_token(cluster, 3).execute("INSERT INTO sales VALUES (1)")
    cluster.heal_partition()
    assert poll_until(lambda: count_sales(cluster, 0), 1, 30) == 1


def test_drained_nodes_on_erased_disks_do_not_form_an_empty_cluster(start_cluster, spawn_node):
    """n0, n1 and n2 start with the configuration of the first layout, which lists only them."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    config_texts = [get_node_paths(cluster, index)[0].read_text() for index in range(3)]
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 3)
    cluster.run_command("start")
    run_rumordb("admin", "remove-node", "--dsn", cluster.nodes[3]["dsn"], "n0", "n1", "n2")
    cluster.kill_nodes(0, 1, 2)
    processes = []
    for index, config_text in enumerate(config_texts):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        get_node_paths(cluster, index)[0].write_text(config_text)
        processes.append(spawn_node(*get_node_paths(cluster, index)))
    for index, process in enumerate(processes):
        wait_until(lambda p=process, i=index: p.poll() is not None or is_ready(cluster.nodes[i]))
        assert process.returncode == 1, f"n{index} serves an empty database"
        assert "was removed from its cluster" in get_node_paths(cluster, index)[1].read_text()
