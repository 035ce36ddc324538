"""Inserts that are resent, or concurrent with a deletion of their key."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from support.clocks import CLOCK_OFFSETS, restart_with_clock_offset, start_stock_with_clock_offset
from support.cluster import fetch_rows, wait_until
from support.conflicts import count_conflicts_by_kind, fetch_conflicts
from support.connections import (
    connect_separate_client,
    connect_session,
    connect_two_clients,
    connect_with_token,
    run_until_visible,
)
from support.datasets import CREATE_SALES_WITH_NOTES, CREATE_VISITORS, INSERT_VISITORS
from support.disk_faults import freeze_disk, needs_loop_devices
from support.network_faults import VISIBILITY_DELAY_SECONDS, heal_cluster, partition_cluster


@pytest.mark.parametrize("offset_seconds", [120, 0], ids=["clock_ahead", "control_correct_clock"])
def test_insert_over_an_old_deletion_is_no_conflict(start_cluster, offset_seconds):
    cluster = start_cluster(memory_mib=256)
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.run_statements(CREATE_VISITORS, INSERT_VISITORS, index=1)
    inserter, deleter = (connect_separate_client(cluster, index) for index in (0, 1))
    run_until_visible(inserter, "INSERT INTO visitors VALUES (0, 'own', 1)")
    run_until_visible(deleter, "DELETE FROM visitors")
    time.sleep(VISIBILITY_DELAY_SECONDS)
    run_until_visible(inserter, INSERT_VISITORS)
    assert count_conflicts_by_kind(inserter) == {}


@pytest.mark.parametrize("old_key", [101, 1], ids=["changed_key", "control_same_key"])
def test_resent_insert_of_an_identical_row_adds_no_conflict(start_cluster, old_key):
    connection, _ = connect_two_clients(
        start_cluster, f"{CREATE_VISITORS}; INSERT INTO visitors VALUES ({old_key}, 'first', 1)"
    )
    connection.execute("UPDATE visitors SET id = 1")
    counts = []
    for _ in range(2):
        connection.execute("INSERT INTO visitors VALUES (1, 'first', 1)")
        counts.append(count_conflicts_by_kind(connection))
    assert counts[1] == counts[0]


@contextmanager
def cut_off_first_node(cluster):
    cluster.partition_nodes(0)
    yield
    cluster.heal_partition()


@needs_loop_devices
@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_resent_insert_does_not_silently_undo_a_later_delete(
    start_cluster, mount_disk, is_disk_hung
):
    """An INSERT gets no response at n0, is resent to n1, and its row is deleted. The control cuts n0 off instead."""
    cluster = start_cluster()
    directory = mount_disk(cluster, 0)
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    other_writer, writer, failover = (connect_with_token(cluster, index) for index in (0, 0, 1))
    time.sleep(3)  # No node is reconciling after the restart.
    with (
        ThreadPoolExecutor() as pool,
        freeze_disk(directory) if is_disk_hung else cut_off_first_node(cluster),
    ):
        for key, connection in enumerate([other_writer, writer]):
            pool.submit(connection.execute, f"INSERT INTO sales VALUES ({key}, 'tea')")
            time.sleep(1)
        failover.execute("INSERT INTO sales VALUES (1, 'tea')")
        assert failover.execute("DELETE FROM sales WHERE id = 1").rowcount == 1
        time.sleep(12)
    writer.execute("CALL rumordb.wait_until_visible()")
    rows, conflicts = (
        fetch_rows(failover, f"SELECT * FROM {source}")
        for source in ("sales WHERE id = 1", "system.conflicts")
    )
    assert (conflicts and is_disk_hung) or not rows


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "control_not_restarted"])
def test_insert_over_an_unseen_deletion_is_listed_after_a_restart_in_a_partition(
    start_cluster, is_restarted
):
    """A DELETE that loses to an insert on the other side of a partition is in system.conflicts."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)", "INSERT INTO items VALUES (1, 5)"
    )
    deleter = connect_session(cluster, 2)
    cluster.partition_nodes(2)
    assert deleter.execute("DELETE FROM items WHERE id = 1").rowcount == 1
    time.sleep(18)
    if is_restarted:
        cluster.restart_nodes(1)
    time.sleep(6)
    inserter = connect_session(cluster, 1)
    inserter.execute("INSERT INTO items VALUES (1, 6)")
    cluster.heal_partition()
    deleter.execute("CALL rumordb.wait_until_visible()")
    wait_until(
        lambda: fetch_rows(deleter, "SELECT price FROM items") == [(6,)],
        description="the insert is visible at n2",
    )
    assert fetch_rows(deleter, "SELECT kind FROM system.conflicts") == [("insert_after_delete",)]


@CLOCK_OFFSETS
@pytest.mark.parametrize("is_partitioned", [True, False], ids=["partition", "no_fault"])
def test_insert_over_an_unseen_deletion_is_listed(start_cluster, is_partitioned, offset_seconds):
    """Only the first inserts of a connection have seen all that is visible at its node."""
    cluster, inserter, deleter = start_stock_with_clock_offset(start_cluster, offset_seconds)
    if is_partitioned:
        partition_cluster(cluster, [0], inserter, deleter)
    inserter.execute("INSERT INTO stock VALUES (2, 0)")
    inserter.execute("BEGIN; INSERT INTO stock VALUES (1, 5)")
    assert deleter.execute("DELETE FROM stock WHERE id = 1").rowcount == 1
    inserter.execute("COMMIT")
    heal_cluster(cluster, inserter, deleter)
    rows = fetch_rows(deleter, "SELECT * FROM stock")
    assert fetch_conflicts(deleter), f"rows={rows}"
