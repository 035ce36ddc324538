"""Checks of the memory and CPU time of nodes."""

import time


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
