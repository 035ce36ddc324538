"""The disk of a node hangs while that node commits a table copy."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import pytest
from support.cluster import fetch_rows, wait_until
from support.connections import capture_error
from support.disk_faults import freeze_disk, needs_loop_devices
from support.large_writes import connect_client, publish_writes
from support.network_faults import block_links, delay_region_links
from support.node_states import wait_for_down_nodes

ROUND_TRIP_SECONDS = 0.2


@needs_loop_devices
@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_insert_beside_a_copying_node_with_a_hung_disk_stays(
    start_cluster, mount_disk, is_disk_hung
):
    cluster = start_cluster(memory_mib=256)
    directory = mount_disk(cluster, 0)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, quantity int)")
    migrator, writer = connect_client(cluster, 0), connect_client(cluster, 1)
    time.sleep(3)  # No node is suspected after the restart.
    with delay_region_links(cluster, ROUND_TRIP_SECONDS), ThreadPoolExecutor() as pool:
        copy = pool.submit(capture_error, migrator, "ALTER TABLE sales ALTER quantity SET NOT NULL")
        # n0 stores its own fence two round trips before it writes the commit to its log.
        while not Path(directory, "fences").exists() and not copy.done():
            time.sleep(0.002)
        time.sleep(ROUND_TRIP_SECONDS / 2)
        with freeze_disk(directory) if is_disk_hung else nullcontext():
            writer.execute("INSERT INTO sales VALUES (1, 1)")
        copy.result()
        publish_writes(migrator, writer)
        assert fetch_rows(writer, "SELECT kind FROM system.conflicts") == []
        assert fetch_rows(writer, "SELECT id FROM sales") == [(1,)]


@needs_loop_devices
def test_insert_after_a_copy_whose_only_mirror_has_a_hung_disk_stays(start_cluster, mount_disk):
    cluster = start_cluster(2, memory_mib=256)
    directory = mount_disk(cluster, 1)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, quantity int)")
    migrator, writer = connect_client(cluster, 0), connect_client(cluster, 0)
    fence_path = Path(cluster.nodes[0]["data_directory"], "fences")
    wait_for_down_nodes(migrator, 0)
    with delay_region_links(cluster, 2 * ROUND_TRIP_SECONDS), ThreadPoolExecutor() as pool:
        copy = pool.submit(capture_error, migrator, "ALTER TABLE sales ALTER quantity SET NOT NULL")
        while not fence_path.exists() and not copy.done():
            time.sleep(0.002)
        # n1 stores its fence half a round trip after n0, and receives the commit one round trip later.
        time.sleep(2 * ROUND_TRIP_SECONDS)
        with freeze_disk(directory):
            copy.result()
            writer.execute("INSERT INTO sales VALUES (1, 1)")
    wait_for_down_nodes(writer, 0)
    # A copy waits until each commit that any node reports is stable.
    wait_until(lambda: not capture_error(migrator, "VACUUM FULL sales"), 120)
    publish_writes(migrator, writer)
    assert fetch_rows(writer, "SELECT kind FROM system.conflicts") == []
    assert fetch_rows(writer, "SELECT id FROM sales") == [(1,)]


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="the node abandons a mirrored copy")
def test_insert_at_a_node_that_is_cut_off_before_the_reply_of_its_mirror_stays(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, quantity int)")
    migrator, writer = connect_client(cluster, 0), connect_client(cluster, 0)
    fence_path = Path(cluster.nodes[0]["data_directory"], "fences")
    wait_for_down_nodes(migrator, 0)
    with delay_region_links(cluster, 2 * ROUND_TRIP_SECONDS), ThreadPoolExecutor() as pool:
        copy = pool.submit(capture_error, migrator, "ALTER TABLE sales ALTER quantity SET NOT NULL")
        while not fence_path.exists() and not copy.done():
            time.sleep(0.002)
        # The commit reaches the mirror after 1.5 round trips, and its reply reaches n0 after 2.
        time.sleep(1.75 * 2 * ROUND_TRIP_SECONDS)
        with block_links(cluster, [0], [1, 2]):
            copy.result()
            writer.execute("INSERT INTO sales VALUES (1, 1)")
    wait_for_down_nodes(writer, 0)
    wait_until(lambda: not capture_error(migrator, "VACUUM FULL sales"), 120)
    publish_writes(migrator, writer)
    assert fetch_rows(writer, "SELECT id FROM sales") == [(1,)]
