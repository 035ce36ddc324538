"""Links between nodes with a low bandwidth or a high latency."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest
from support.cluster import fetch_value, pause_node, wait_until
from support.connections import connect_with_token
from support.datasets import CREATE_SALES_WITH_NOTES
from support.disk_faults import needs_loop_devices
from support.network_faults import delay_region_links, limit_uplink

BATCH_COUNT, BATCH_ROW_COUNT = 40, 3000
RESPONSE_TIMEOUT_SECONDS = 30


def insert_batch(connection, batch_index):
    """Insert about 600 kB, which is below the size of a commit of the bulk lane."""
    first_id = 1 + batch_index * BATCH_ROW_COUNT
    sale_ids = range(first_id, first_id + BATCH_ROW_COUNT)
    with connection.cursor().copy("COPY sales FROM STDIN") as copy:
        copy.write("".join(f"{sale_id}\t{os.urandom(100).hex()}\n" for sale_id in sale_ids))


@needs_loop_devices
@pytest.mark.parametrize("commit_count", [1, 100], ids=["one_commit", "control"])
def test_push_over_a_slow_link_stays_within_the_memory_limit(start_cluster, commit_count):
    """n0 acknowledges 30 MB during a partition, and then reaches its peers at 10 Mbit/s."""
    cluster, row_count = start_cluster(memory_mib=256), 900_000 // commit_count
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    writer = connect_with_token(cluster, 0)
    cluster.partition_nodes(0)
    wait_until(
        lambda: fetch_value(writer, "SELECT count(*) FROM system.nodes WHERE state = 'down'") == 2
    )
    for first_id in range(0, 900_000, row_count):
        writer.execute(
            "INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text) "
            f"FROM generate_series({first_id}, {first_id + row_count - 1}) AS id"
        )
    with limit_uplink(cluster, 0, mbit_per_second=10):
        cluster.heal_partition()
        deadline = time.monotonic() + 80
        while time.monotonic() < deadline and not cluster.guard_killed_indexes:
            time.sleep(1)
    assert cluster.peak_memory_mib <= cluster.memory_mib


@needs_loop_devices
@pytest.mark.parametrize("passes_token", [True, False], ids=["token", "control"])
def test_session_that_alternated_between_regions_does_not_hide_other_writes_after_a_heal(
    start_cluster, passes_token
):
    """The round trip between regions is 40 ms. During a partition, one client sends 4,000 inserts to n0 and n1 in turn."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    with delay_region_links(cluster, 0.04):
        connections, token = [connect_with_token(cluster, index) for index in (0, 1)], ""
        cluster.partition_nodes(0, 3)
        time.sleep(5)  # Each side reports the other as down.
        for key in range(4000):
            connections[key % 2].execute(
                f"SET rumordb.session_token = '{token}'; INSERT INTO sales VALUES ({key}, '')"
            )
            token = (
                fetch_value(connections[key % 2], "SHOW rumordb.session_token")
                if passes_token
                else ""
            )
        cluster.heal_partition()
        time.sleep(3)
        connect_with_token(cluster, 2).execute("INSERT INTO sales VALUES (-1, 'unrelated')")
        time.sleep(30)
        updated_count = (
            connect_with_token(cluster, 2)
            .execute("UPDATE sales SET note = '' WHERE id = -1")
            .rowcount
        )
        row_counts = [
            fetch_value(connect_with_token(cluster, index), "SELECT count(*) FROM sales")
            for index in range(6)
        ]
    assert (updated_count, row_counts) == (1, [4001] * 6), (
        f"updated_count={updated_count}, row_counts={row_counts}"
    )


@needs_loop_devices
@pytest.mark.parametrize("is_reader_paused", [True, False], ids=["paused_reader", "control"])
def test_pool_updates_own_insert_at_a_distant_node_that_has_just_resumed(
    start_cluster, is_reader_paused
):
    """The round trip between regions is 120 ms. The writing node n0 and its mirror are healthy throughout."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    with delay_region_links(cluster, 0.12):
        writer, updater = cluster.connect(0), cluster.connect(1)
        for _ in range(3):
            updater.execute("SELECT * FROM sales")
            time.sleep(1)
        with pause_node(cluster, 1) if is_reader_paused else nullcontext():
            time.sleep(6)
            writer.execute("INSERT INTO sales VALUES (1, 'tea')")
        assert updater.execute("UPDATE sales SET note = 'chai' WHERE id = 1").rowcount == 1


@needs_loop_devices
@pytest.mark.parametrize("link_state", ["slow", "cut"])
def test_small_insert_is_answered_behind_batches_on_an_uplink(start_cluster, link_state):
    """One batch reaches its mirror within 10 s, but all of them together need over 30 s."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    connection, *batch_connections = (
        connect_with_token(cluster, 0) for _ in range(1 + BATCH_COUNT)
    )
    if link_state == "cut":
        cluster.partition_nodes(0)
    with (
        ThreadPoolExecutor(1 + BATCH_COUNT) as pool,
        limit_uplink(cluster, 0, mbit_per_second=3) if link_state == "slow" else nullcontext(),
    ):
        for batch_index, batch_connection in enumerate(batch_connections):
            pool.submit(insert_batch, batch_connection, batch_index)
            time.sleep(0.15)
        insert = pool.submit(connection.execute, "INSERT INTO sales VALUES (0, '')")
        assert insert.result(RESPONSE_TIMEOUT_SECONDS).rowcount == 1
