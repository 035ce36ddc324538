"""Notices while an added node has not started."""

import pytest
from conftest import fetch_rows, run_rumordb, wait_until
from test_membership import CREATE_TABLE, connect_with_token, count_nodes, get_node_paths, is_ready


@pytest.mark.parametrize("writer_index", [0, 1], ids=["idle_node", "control"])
def test_notice_of_a_restarted_node_has_a_time(start_cluster, spawn_node, writer_index):
    """n1 restarts while n3 has not started. Only in the control has n1 ever taken a write."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_TABLE, index=writer_index)
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    wait_until(lambda: count_nodes(cluster, 1, "down") == 1)
    cluster.kill_nodes(1)
    spawn_node(*get_node_paths(cluster, 1))
    wait_until(lambda: is_ready(cluster.nodes[1]))
    reader, notices = connect_with_token(cluster, 1), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_rows(reader, "TABLE sales") == []
    [notice] = [notice for notice in notices if "whether its disk is current" in notice]
    assert "since 1970" not in notice
