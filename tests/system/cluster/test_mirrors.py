"""The second copy of a commit, in the same or another region."""

import itertools
import os
import random
import shutil
import signal
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, use_near_mirrors, wait_until
from support.connections import connect_with_token, poll_until
from support.datasets import CREATE_SALE_IDS
from support.disk_faults import freeze_disk, needs_loop_devices
from support.lost_nodes import count_sales, remove_dead_nodes
from support.network_faults import delay_region_links, limit_uplink
from support.node_states import count_nodes

REGION_INDEXES = (0, 3)
ROUND_TRIP_SECONDS = 0.03
CREATE_SALES = "CREATE TABLE sales (basket int, line int, note text, PRIMARY KEY (basket, line))"


def is_remote_mirror_suspended(cluster, index):
    with urllib.request.urlopen(f"http://{cluster.nodes[index]['http_address']}/metrics") as reply:
        return b"rumordb_remote_mirror_suspended 1" in reply.read().splitlines()


def insert_basket(connection, basket, note=""):
    values = ", ".join(f"({basket}, {line}, %(note)s)" for line in range(4))
    connection.execute(f"INSERT INTO sales VALUES {values}", {"note": note})


@contextmanager
def run_stores(cluster):
    """Insert baskets on eight connections to region r0. Yield the list of the acknowledged ones."""
    baskets, numbers, stop_event = [], itertools.count(), threading.Event()

    def insert_baskets(connection):
        with suppress(psycopg.OperationalError):
            while not stop_event.is_set():
                insert_basket(connection, basket := next(numbers))
                baskets.append(basket)

    connections = [connect_with_token(cluster, index) for index in REGION_INDEXES * 2]
    connections += [cluster.connect(index) for index in REGION_INDEXES * 2]
    with ThreadPoolExecutor(len(connections)) as pool:
        futures = [pool.submit(insert_baskets, connection) for connection in connections]
        try:
            yield baskets
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def wait_for_more_baskets(baskets, basket_count):
    expected_count = len(baskets) + basket_count
    wait_until(lambda: len(baskets) >= expected_count, description="baskets are acknowledged")


def destroy_region(cluster):
    cluster.kill_nodes(*REGION_INDEXES)
    for index in REGION_INDEXES:
        shutil.rmtree(cluster.nodes[index]["data_directory"])


def check_baskets(cluster, expected_baskets):
    """Wait until n2 shows all `expected_baskets`, and check that it shows only whole ones."""
    reader = connect_with_token(cluster, 2)

    def has_all_baskets():
        with suppress(psycopg.DatabaseError):
            line_counts = dict(fetch_rows(reader, "SELECT basket, count(*) FROM sales GROUP BY 1"))
            assert set(line_counts.values()) <= {4}
            return set(expected_baskets) <= set(line_counts)

    wait_until(has_all_baskets, 60, "all acknowledged baskets are visible")


def remove_region(cluster):
    wait_until(lambda: count_nodes(cluster, 1, "down") == len(REGION_INDEXES))
    wait_until(lambda: remove_dead_nodes(cluster, 1, REGION_INDEXES).returncode == 0, 90)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256, thread_count=1)
    cluster.run_statements(CREATE_SALES)
    return cluster


@needs_loop_devices
@pytest.mark.parametrize("repair", ["remove", "replace"])
def test_destroyed_region_loses_no_acknowledged_write(cluster, repair):
    with delay_region_links(cluster, ROUND_TRIP_SECONDS):
        with run_stores(cluster) as baskets:
            wait_for_more_baskets(baskets, 1000)
            destroy_region(cluster)
        check_baskets(cluster, baskets)
        if repair == "remove":
            remove_region(cluster)
        else:
            cluster.start_nodes()
        check_baskets(cluster, baskets)


@needs_loop_devices
def test_destroyed_region_loses_no_acknowledged_load(cluster):
    connection = connect_with_token(cluster, 0)
    with delay_region_links(cluster, ROUND_TRIP_SECONDS):
        connection.execute(
            "INSERT INTO sales SELECT id / 4, id % 4, md5(id::text) FROM generate_series(0, 99999) id"
        )
        destroy_region(cluster)
        remove_region(cluster)
        check_baskets(cluster, range(25_000))


@needs_loop_devices
@pytest.mark.load_sensitive
def test_region_that_is_destroyed_just_after_a_heal_keeps_the_writes_since(cluster):
    with delay_region_links(cluster, ROUND_TRIP_SECONDS):
        with run_stores(cluster) as baskets:
            wait_for_more_baskets(baskets, 100)
            cluster.partition_nodes(*REGION_INDEXES)
            wait_until(lambda: count_nodes(cluster, 0, "down") == 4)
            wait_for_more_baskets(baskets, 1000)
            assert all(is_remote_mirror_suspended(cluster, index) for index in REGION_INDEXES)
            cluster.heal_partition()
            wait_until(
                lambda: not any(is_remote_mirror_suspended(cluster, i) for i in REGION_INDEXES)
            )
            # Each of the 8 connections can have one earlier commit in flight.
            first_basket = max(baskets) + 8 + 1
            wait_for_more_baskets(baskets, 50)
            destroy_region(cluster)
        remove_region(cluster)
        check_baskets(cluster, [basket for basket in baskets if basket >= first_basket])


@needs_loop_devices
def test_saturated_link_suspends_the_remote_mirror_until_it_keeps_up(start_cluster):
    """The near mirror of n0 is n2, and n1 is the only node of the other region."""
    cluster = start_cluster(node_count=3, region_count=2, memory_mib=256, thread_count=1)
    cluster.run_statements(CREATE_SALES)
    connection, note = connect_with_token(cluster, 0), random.randbytes(20_000).hex()
    with limit_uplink(cluster, 0, 1, target_indexes=[1]):
        for basket in range(100):
            insert_basket(connection, basket, note)
        assert is_remote_mirror_suspended(cluster, 0)
    wait_until(lambda: not is_remote_mirror_suspended(cluster, 0))
    insert_basket(connection, 100)
    check_baskets(cluster, range(101))


@needs_loop_devices
def test_read_without_a_token_fails_although_the_remote_mirror_answers(cluster):
    """The cut-off region acknowledges basket 2 without its remote mirror."""
    connection = cluster.connect(0)
    insert_basket(connection, 1)
    cluster.partition_nodes(*REGION_INDEXES)
    insert_basket(connection, 2)
    with pytest.raises(psycopg.DatabaseError, match="cannot read this client's latest writes"):
        cluster.connect(1).execute("TABLE sales")
    check_baskets(cluster, [1])


@needs_loop_devices
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_failed_node_hides_no_write_from_a_client_without_a_token(cluster, signal_number):
    with delay_region_links(cluster, ROUND_TRIP_SECONDS):
        connection = cluster.connect(0)
        for basket in range(10):
            insert_basket(connection, basket)
        os.kill(cluster.get_process_ids()[0], signal_number)
        assert fetch_value(cluster.connect(2), "SELECT count(*) FROM sales") == 40


@needs_loop_devices
def test_near_mirror_needs_no_other_region(cluster):
    use_near_mirrors(cluster)
    connection = connect_with_token(cluster, 0)
    with delay_region_links(cluster, 2):
        insert_basket(connection, 1)
        assert not is_remote_mirror_suspended(cluster, 0)


@needs_loop_devices
def test_write_waits_for_the_slow_disk_of_its_only_mirror(start_cluster, mount_disk):
    cluster = start_cluster(2, memory_mib=256)
    directory = mount_disk(cluster, 1)
    cluster.run_statements(CREATE_SALE_IDS)
    writer = connect_with_token(cluster, 0)
    writer.execute("INSERT INTO sales VALUES (1)")
    time.sleep(2)
    with ThreadPoolExecutor() as executor:
        with freeze_disk(directory):
            write = executor.submit(writer.execute, "INSERT INTO sales VALUES (2)")
            has_single_copy = write in wait([write], timeout=3).done
        write.result()
    assert not has_single_copy
    cluster.kill_nodes(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.start_nodes()
    assert poll_until(lambda: count_sales(cluster, 1), 2, 30) == 2


def test_only_node_of_a_region_reports_that_it_has_no_remote_mirror(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    writer = connect_with_token(cluster, 0)
    cluster.kill_nodes(1, 2)
    writer.execute("INSERT INTO sales VALUES (1)")
    wait_until(lambda: is_remote_mirror_suspended(cluster, 0))
    cluster.start_nodes()
    wait_until(lambda: not is_remote_mirror_suspended(cluster, 0))
