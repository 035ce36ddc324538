"""An ordinary merge leaves the disk reserve to commits."""

import itertools
import os
import time
from contextlib import suppress

import pytest
from support.cluster import fetch_value, wait_until
from support.connections import capture_error
from support.disk_faults import limit_free_space

ROW_COUNT = 700
# The reserve, and room for a copy of the largest log.
MIN_FREE_MIB = 70


def count_file_mib(cluster, pattern):
    byte_count = 0
    for path in cluster.directory.glob(pattern):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count >> 20


@pytest.mark.load_sensitive
@pytest.mark.parametrize("free_mib", [86, 160], ids=["nearly_full", "control"])
def test_merge_after_a_load_refuses_no_insert(small_cluster, free_mib):
    """A copy of the 70 MB of blocks would leave under 30 MiB, and the reserve is 32 MiB."""
    small_cluster.run_statements(
        "CREATE TABLE uploads (id int PRIMARY KEY, data bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
    )
    limit_free_space(small_cluster, 160)  # Without ample space, each insert stays in a log.
    writer = small_cluster.connect()
    for row_id in range(ROW_COUNT):
        insert = f"INSERT INTO uploads VALUES ({row_id}, '\\x{os.urandom(100 << 10).hex()}')"
        wait_until(lambda insert=insert: capture_error(writer, insert) is None, 120)
    # No merge runs while the free space changes.
    small_cluster.kill_nodes()
    (small_cluster.directory / "other_file").unlink()
    commit_log_mib = count_file_mib(small_cluster, "n0/log/*/*")
    limit_free_space(small_cluster, max(free_mib - commit_log_mib, MIN_FREE_MIB))
    small_cluster.start_nodes()
    writer = small_cluster.connect()
    deadline = time.monotonic() + 240
    for row_id in itertools.count():
        assert capture_error(writer, f"INSERT INTO sales VALUES ({row_id})") is None
        time.sleep(0.02)
        if count_file_mib(small_cluster, "n0/storage/*.log") < 8:
            break
        assert time.monotonic() < deadline, "the blocks are not merged"
    assert fetch_value(writer, "SELECT count(DISTINCT data) FROM uploads") == ROW_COUNT
