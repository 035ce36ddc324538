"""Nodes whose disk hangs or returns errors."""

import fcntl
import os
import struct
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import nullcontext

import pytest
from support.cluster import fetch_rows, fetch_value, pause_node, wait_until
from support.connections import connect_with_token, fetch_rows_or_sqlstate
from support.datasets import CREATE_SALES_WITH_NOTES
from support.disk_faults import DISTRIBUTIONS, freeze_disk, needs_loop_devices

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


@needs_loop_devices
@pytest.mark.parametrize("hung_index", [0, 3])
def test_rows_expire_while_a_commit_waits_for_a_hung_disk(
    start_cluster,
    mount_disk,
    hung_index,
):
    cluster = start_cluster(node_count=6, memory_mib=256)
    directory = mount_disk(cluster, hung_index)
    writer, hung_writer = connect_with_token(cluster, 1), connect_with_token(cluster, hung_index)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz NOT NULL DEFAULT now()) "
        "WITH (retention_column = created_at, retention_period = '3 s')",
    )
    hung_writer.execute("INSERT INTO sales VALUES (0)")
    hung_writer.execute("CALL rumordb.wait_until_visible()")
    with ThreadPoolExecutor() as executor, freeze_disk(directory):
        executor.submit(hung_writer.execute, "INSERT INTO sales VALUES (1)")
        writer.execute("INSERT INTO events VALUES (1)")
        wait_until(lambda: fetch_value(writer, "SELECT count(*) FROM events") == 0, 55)


@needs_loop_devices
@DISTRIBUTIONS
def test_scan_at_a_node_with_a_hung_disk_uses_another_replica(
    start_cluster,
    mount_disk,
    distribution,
):
    """A pool writes at n0 and reads at n2, before n2 has detected that its disk hangs."""
    cluster = start_cluster(memory_mib=256)
    directory = mount_disk(cluster, 2)
    cluster.run_statements(f"CREATE TABLE stores (id int PRIMARY KEY) {distribution}")
    writer, reader = cluster.connect(0), cluster.connect(2)
    time.sleep(3)  # No node is suspected after the restart.
    with freeze_disk(directory):
        writer.execute("INSERT INTO stores VALUES (1)")
        assert fetch_rows_or_sqlstate(reader, "SELECT id FROM stores") == [(1,)]


@needs_loop_devices
@pytest.mark.parametrize(
    "query",
    ["SELECT count(*) FROM sales", "SELECT count(*) FROM pg_class WHERE relname = 'sales'"],
    ids=["table", "catalog"],
)
@pytest.mark.parametrize("has_ddl", [True, False], ids=["ddl", "control"])
def test_query_at_a_node_with_a_hung_disk_follows_ddl(
    start_cluster,
    mount_disk,
    has_ddl,
    query,
):
    cluster = start_cluster(memory_mib=256)
    directory = mount_disk(cluster, 2)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    writer, reader = cluster.connect(0), cluster.connect(2)
    reader.execute("SET statement_timeout = '15s'")
    time.sleep(3)  # No node is suspected after the restart.
    with freeze_disk(directory):
        writer.execute("INSERT INTO sales VALUES (1)")
        time.sleep(5)  # n2 has detected that it cannot write its disk.
        if has_ddl:
            writer.execute("ALTER TABLE sales ADD COLUMN note text")
        assert fetch_rows_or_sqlstate(reader, query) == [(1,)]


@needs_loop_devices
@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_query_at_a_healthy_node_avoids_a_replica_with_a_hung_disk(
    start_cluster, mount_disk, is_disk_hung
):
    """n4 and n5 store the partitions of n3 and are healthy. The control pauses n3 instead."""
    cluster = start_cluster(node_count=6)
    directory = mount_disk(cluster, 3)
    cluster.run_statements(
        CREATE_SALES_WITH_NOTES,
        "INSERT INTO sales SELECT id, '' FROM generate_series(1, 1000) AS id",
    )
    connection = connect_with_token(cluster, 0)
    connection.execute("SET statement_timeout = '30s'")
    time.sleep(3)  # No node is suspected after the restart.
    with freeze_disk(directory) if is_disk_hung else pause_node(cluster, 3):
        connection.execute("INSERT INTO sales VALUES (0, '')")
        assert fetch_value(connection, "SELECT count(*) FROM sales") == 1001


@needs_loop_devices
@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_node_with_a_hung_disk_answers_a_commit_or_is_not_ready(
    start_cluster, mount_disk, is_disk_hung
):
    """After 30 s, either the client has a result or an error, or a load balancer can see that the node is unusable."""
    cluster = start_cluster()
    directory = mount_disk(cluster, 0)
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    connection = cluster.connect(0)
    with ThreadPoolExecutor() as pool, freeze_disk(directory) if is_disk_hung else nullcontext():
        if wait(
            [pool.submit(connection.execute, "INSERT INTO sales VALUES (1, 'tea')")], timeout=30
        ).not_done:
            with pytest.raises(urllib.error.HTTPError, match="503"):
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                opener.open(f"http://{cluster.nodes[0]['address']}:9433/ready", timeout=5)


@needs_loop_devices
@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_pool_reads_own_write_at_a_node_with_a_hung_disk(start_cluster, mount_disk, is_disk_hung):
    """A pool writes at n0 and reads at n2, whose disk hangs. Two healthy replicas hold the write."""
    cluster = start_cluster()
    directory = mount_disk(cluster, 2)
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    writer, reader = cluster.connect(0), cluster.connect(2)
    reader.execute("SET statement_timeout = '30s'")
    time.sleep(3)  # No node is suspected after the restart.
    with freeze_disk(directory) if is_disk_hung else nullcontext():
        writer.execute("INSERT INTO sales VALUES (1, 'tea')")
        time.sleep(5)  # n2 has detected that it cannot write its disk.
        assert fetch_value(reader, "SELECT count(*) FROM sales") == 1


@needs_loop_devices
@pytest.mark.parametrize("is_disk_failed", [True, False], ids=["failed_disk", "control"])
def test_system_replicas_lists_the_healthy_nodes_while_one_disk_returns_errors(
    start_cluster, mount_disk, is_disk_failed
):
    """Every read of the disk of n2 fails with EIO. The control kills n2 instead."""
    cluster = start_cluster(memory_mib=256)
    directory = mount_disk(cluster, 2)
    cluster.run_statements(
        CREATE_SALES_WITH_NOTES,
        *(
            f"INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text) FROM generate_series({first_id}, {first_id + 99_999}) AS id"
            for first_id in range(0, 2_000_000, 100_000)
        ),
    )
    if is_disk_failed:
        assert os.path.ismount(directory)
        descriptor = os.open(directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    else:
        cluster.kill_nodes(2)
    assert (
        fetch_value(cluster.connect(0), "SELECT count(*) FROM system.replicas WHERE node <> 'n2'")
        == 6
    )


@needs_loop_devices
def test_wait_until_visible_returns_beside_a_hung_disk(start_cluster, mount_disk):
    cluster = start_cluster(node_count=6, memory_mib=256)
    directory = mount_disk(cluster, 0)
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    writer, notices = connect_with_token(cluster, 1), []
    writer.execute("SET statement_timeout = '90s'")
    readers = [connect_with_token(cluster, index) for index in range(6)]
    readers[0].add_notice_handler(lambda notice: notices.append(notice.message_primary))
    with freeze_disk(directory):
        writer.execute("INSERT INTO sales SELECT generate_series(1, 100)")
        writer.execute("CALL rumordb.wait_until_visible()")
        row_counts = [fetch_value(reader, "SELECT count(*) FROM sales") for reader in readers]
    assert row_counts[1:] == [100] * 5
    assert row_counts[0] == 100 or any("n0 cannot write its disk" in text for text in notices)


@needs_loop_devices
def test_node_with_a_hung_disk_scans_a_replicated_table(start_cluster, mount_disk):
    """The session depends on a commit that the replicas of n2 cannot store."""
    cluster = start_cluster(memory_mib=256)
    directory = mount_disk(cluster, 2)
    cluster.run_statements(
        "CREATE TABLE regions (id int PRIMARY KEY) DISTRIBUTED REPLICATED",
        "INSERT INTO regions VALUES (1)",
    )
    writer, reader = cluster.connect(0), cluster.connect(2)
    assert fetch_rows(reader, "TABLE regions") == [(1,)]
    notices = []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    def has_disk_notice():
        reader.execute("SELECT id FROM regions WHERE id = 1")
        return any("cannot write its disk" in notice for notice in notices)

    with freeze_disk(directory):
        writer.execute("INSERT INTO regions VALUES (2)")
        wait_until(has_disk_notice)
        assert fetch_rows(reader, "TABLE regions ORDER BY id") == [(1,), (2,)]
