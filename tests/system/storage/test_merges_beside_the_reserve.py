"""An ordinary merge leaves the disk reserve to commits."""

import itertools
import os
import time
from contextlib import suppress

import pytest
from support.cluster import fetch_value
from support.connections import capture_error
from support.disk_faults import limit_free_space

ROW_COUNT = 700


def count_log_mib(cluster):
    byte_count = 0
    for path in cluster.directory.glob("n0/storage/*.log"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count >> 20


@pytest.mark.load_sensitive
@pytest.mark.parametrize("free_mib", [85, 160], ids=["nearly_full", "control"])
def test_merge_after_a_load_refuses_no_insert(small_cluster, free_mib):
    """A copy of the 70 MB of blocks would leave about 15 MiB, and the reserve is 32 MiB."""
    small_cluster.run_statements(
        "CREATE TABLE uploads (id int PRIMARY KEY, data bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
    )
    writer = small_cluster.connect()
    for row_id in range(ROW_COUNT):
        time.sleep(0.008)
        writer.execute("INSERT INTO uploads VALUES (%s, %s)", [row_id, os.urandom(100 << 10)])
    # No merge runs while the free space changes.
    small_cluster.kill_nodes()
    limit_free_space(small_cluster, free_mib)
    small_cluster.start_nodes()
    writer = small_cluster.connect()
    deadline = time.monotonic() + 240
    for row_id in itertools.count():
        assert capture_error(writer, f"INSERT INTO sales VALUES ({row_id})") is None
        time.sleep(0.02)
        if count_log_mib(small_cluster) < 8:
            break
        assert time.monotonic() < deadline, "the blocks are not merged"
    assert fetch_value(writer, "SELECT count(DISTINCT data) FROM uploads") == ROW_COUNT
