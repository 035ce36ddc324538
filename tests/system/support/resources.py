"""Checks of the memory and CPU time of nodes."""

import time

from support.cluster import fetch_value
from support.connections import create_ordinary_role, try_statement


def assert_nodes_are_running(cluster):
    time.sleep(0.5)
    assert not cluster.guard_killed_indexes, (
        f"nodes {cluster.guard_killed_indexes} exceeded twice memory_mib={cluster.memory_mib}"
    )
    assert len(cluster.get_process_ids()) == cluster.node_count, "a node has exited"


def assert_memory_is_within_limit(cluster):
    assert_nodes_are_running(cluster)
    assert cluster.peak_memory_mib <= cluster.memory_mib, (
        f"peak RssAnon={cluster.peak_memory_mib} MiB, memory_mib={cluster.memory_mib}"
    )


def measure_busy_core_count(cluster):
    start_cpu_seconds = cluster.get_cpu_seconds()
    time.sleep(1)
    return cluster.get_cpu_seconds() - start_cpu_seconds


def create_numbers(cluster, row_count):
    cluster.run_statements(
        "CREATE TABLE numbers (id int PRIMARY KEY, category int, label text)",
        f"INSERT INTO numbers SELECT g, g % 10, md5(g::text) FROM generate_series(1, {row_count}) g",
    )


def check_node_survives(start_cluster, statement):
    """Run `statement` as a role without privileges. Any result is accepted if the node keeps running."""
    cluster = start_cluster(1)
    try_statement(create_ordinary_role(cluster), statement)
    time.sleep(1)
    assert not cluster.guard_killed_indexes, (
        f"RssAnon reached {cluster.peak_memory_mib} MiB with memory_mib={cluster.memory_mib}"
    )
    assert 0 in cluster.get_process_ids(), "the node's process has exited"
    assert fetch_value(cluster.connect(), "SELECT 1") == 1


OUT_OF_MEMORY = "53200"
