"""Reconciliation over a link between regions that has little or no spare bandwidth.

The tests need root and their own network namespace, because they shape the loopback device.
"""

import itertools
import os
import random
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from urllib.parse import urlparse

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import capture_error, connect_with_token, pass_token
from support.datasets import CREATE_SALES_WITH_NOTES
from support.network_faults import drop_packets

pytestmark = pytest.mark.load_sensitive


class RegionLink:
    """Limits the bandwidth between the nodes of region r0 and all other nodes, with one htb class for each direction."""

    def run_command(self, command):
        subprocess.run(command.split(), check=True)

    def get_sent_bytes(self):
        """Return the bytes that each direction has carried since limit_bandwidth()."""
        output = subprocess.run(
            ["tc", "-s", "class", "show", "dev", "lo"], capture_output=True, text=True, check=True
        ).stdout
        return [int(line.split()[1]) for line in output.splitlines() if line.startswith(" Sent")]

    def remove_limit(self):
        self.run_command("tc qdisc del dev lo root")

    def limit_bandwidth(self, cluster, rate):
        hosts = {urlparse(node["dsn"]).hostname: node["region"] == "r0" for node in cluster.nodes}
        self.run_command("tc qdisc add dev lo root handle 1: htb")
        for class_number in (1, 2):
            self.run_command(
                f"tc class add dev lo parent 1: classid 1:{class_number} htb rate {rate}"
            )
            self.run_command(f"tc qdisc add dev lo parent 1:{class_number} pfifo limit 100")
        for source, destination in itertools.permutations(hosts, 2):
            if hosts[source] != hosts[destination]:
                self.run_command(
                    f"tc filter add dev lo parent 1: protocol ip u32 match ip src {source} match ip dst {destination} flowid 1:{1 + hosts[source]}"
                )


@pytest.fixture
def region_link():
    if os.geteuid() != 0 or [name for _, name in socket.if_nameindex()] != ["lo"]:
        pytest.skip("requires root and a network namespace whose only interface is lo")
    link = RegionLink()
    link.run_command("ip link set lo mtu 1500")
    yield link
    subprocess.run(
        ["tc", "qdisc", "del", "dev", "lo", "root"], stderr=subprocess.DEVNULL, check=False
    )
    link.run_command("ip link set lo mtu 65536")


@contextmanager
def run_stores(cluster, stores_per_node=1, baskets_per_lookup=None):
    """Insert 25 baskets of 20 rows a second at each node. Yield {store id: acknowledgement times}.

    Each store has its own role, and one connection to the node `store_id % node_count`.
    With `baskets_per_lookup`, it selects one of its rows by key after that many baskets. That lookup may fail with 58R01,
    because a replica behind a saturated link can stop making progress. Any other error, a wrong row, or the failure of
    over a tenth of the lookups fails the test.
    """
    store_ids = range(stores_per_node * cluster.node_count)
    cluster.create_roles("analyst", *(f"store_{store_id}" for store_id in store_ids))
    cluster.run_statements(
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, store_id int, receipt text)"
    )
    acknowledgement_times, is_stopped = {store_id: [] for store_id in store_ids}, threading.Event()
    found_sale_ids, lookup_errors = [], []

    def insert_baskets(store_id, connection):
        generator = random.Random(store_id)
        while not is_stopped.wait(generator.uniform(0.5, 1.5) * (0.04 * stores_per_node - 0.005)):
            first_id = store_id * 10**9 + 20 * len(acknowledgement_times[store_id])
            connection.execute(
                "INSERT INTO sales VALUES "
                + ", ".join(
                    f"({first_id + line}, {store_id}, '{generator.randbytes(100).hex()}')"
                    for line in range(20)
                )
            )
            acknowledgement_times[store_id].append(time.monotonic())
            if baskets_per_lookup and generator.randrange(baskets_per_lookup) == 0:
                query = "SELECT store_id FROM sales WHERE sale_id = %s"
                try:
                    assert fetch_value(connection, query, [first_id]) == store_id
                    found_sale_ids.append(first_id)
                except psycopg.Error as error:
                    if error.sqlstate != "58R01":
                        raise
                    lookup_errors.append(f"lookup of store_id={store_id}: {error}")

    connections = [
        cluster.connect(store_id % cluster.node_count, f"store_{store_id}")
        for store_id in store_ids
    ]
    with ThreadPoolExecutor(len(store_ids)) as pool:
        results = pool.map(insert_baskets, store_ids, connections)
        try:
            time.sleep(3)
            yield acknowledgement_times
        finally:
            is_stopped.set()
        list(results)
    print(f"{len(found_sale_ids)=}, {lookup_errors=}")
    assert 9 * len(lookup_errors) <= len(found_sale_ids)


def assert_staleness_outside_r0_is_bounded(
    cluster, acknowledgement_times, duration_seconds=90, limit_seconds=15
):
    """Query each node outside r0 once a second. Each must show every basket from outside r0 within `limit_seconds`."""
    indexes = [index for index, node in enumerate(cluster.nodes) if node["region"] != "r0"]
    connections = {index: cluster.connect(index, "analyst") for index in indexes}
    fault_start, max_staleness_seconds = time.monotonic(), 0
    while time.monotonic() < fault_start + duration_seconds:
        for reader_index, connection in connections.items():
            query_start = time.monotonic()
            basket_counts = dict(
                fetch_rows(connection, "SELECT store_id, count(*) / 20 FROM sales GROUP BY 1")
            )
            for writer_index in indexes:
                invisible_times = acknowledgement_times[writer_index][
                    basket_counts.get(writer_index, 0) :
                ]
                staleness_seconds = query_start - invisible_times[0] if invisible_times else 0
                max_staleness_seconds = max(max_staleness_seconds, staleness_seconds)
                assert staleness_seconds < limit_seconds, (
                    f"{query_start - fault_start:.0f} s after the fault, n{reader_index} lacks a basket that n{writer_index} acknowledged {staleness_seconds:.1f} s ago"
                )
        time.sleep(1)
    print(f"max_staleness_seconds={max_staleness_seconds:.1f}")


def test_saturated_link_of_one_region_does_not_hide_writes_of_other_regions(
    start_cluster, region_link
):
    """The link of r0 has 2.4 Mbit/s, and the live writes need 2.5. The link between r1 and r2 has no limit."""
    cluster = start_cluster(node_count=6)
    with run_stores(cluster) as acknowledgement_times:
        region_link.limit_bandwidth(cluster, "2400kbit")
        assert_staleness_outside_r0_is_bounded(cluster, acknowledgement_times)


def test_control_partition_of_one_region_does_not_hide_writes_of_other_regions(start_cluster):
    cluster = start_cluster(node_count=6)
    with run_stores(cluster) as acknowledgement_times:
        cluster.partition_nodes(0, 3)
        assert_staleness_outside_r0_is_bounded(cluster, acknowledgement_times, duration_seconds=45)


@pytest.mark.parametrize("rate", ["4500kbit", pytest.param("11mbit", id="control")])
def test_reconciliation_finishes_beside_live_writes(start_cluster, region_link, rate):
    """The live writes need 2.5 Mbit/s. At 4.5 Mbit/s the spare bandwidth carries the backlog of 45 s in about 55 s."""
    cluster = start_cluster(node_count=6)
    with run_stores(cluster) as acknowledgement_times:
        region_link.limit_bandwidth(cluster, rate)
        connection = cluster.connect(0, "analyst")
        time.sleep(5)
        print("live traffic:", region_link.get_sent_bytes(), "bytes in 5 s")
        cluster.partition_nodes(0, 3)
        time.sleep(45)
        cluster.heal_partition()
        heal_time = time.monotonic()
        while True:
            query_start = time.monotonic()
            basket_counts = dict(
                fetch_rows(connection, "SELECT store_id, count(*) / 20 FROM sales GROUP BY 1")
            )
            staleness_seconds = max(
                query_start - invisible_time
                for store_id, times in acknowledgement_times.items()
                for invisible_time in [*times[basket_counts.get(store_id, 0) :][:1], query_start]
            )
            if staleness_seconds < 15:
                print(f"caught up {query_start - heal_time:.0f} s after the heal")
                return
            assert query_start < heal_time + 150, (
                f"150 s after the heal, n0 lacks a basket that was acknowledged {staleness_seconds:.0f} s ago"
            )
            time.sleep(2)


def test_reconciliation_over_slow_link_stays_within_memory_limit(start_cluster, region_link):
    """Region r0 is partitioned for 75 s. After the heal, its link has 1.6 times the bandwidth that the live writes need."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    with run_stores(cluster, stores_per_node=10, baskets_per_lookup=10) as acknowledgement_times:
        region_link.limit_bandwidth(cluster, "4mbit")
        cluster.partition_nodes(0, 3)
        partition_time = time.monotonic()
        time.sleep(75)
        cluster.heal_partition()
        heal_time = time.monotonic()
        while time.monotonic() < heal_time + 150:
            memory_mib = cluster.get_memory_mib()
            assert max(memory_mib.values()) <= cluster.memory_mib, (
                f"{time.monotonic() - heal_time:.0f} s after the heal, RssAnon in MiB by node is {memory_mib}"
            )
            time.sleep(1)
        print(f"peak_memory_mib={cluster.peak_memory_mib}")
    # The memory limit is tested only if the load has continued. Each period is longer than a slow lookup.
    for start_time in (partition_time, heal_time, heal_time + 75):
        basket_counts = {
            store_id: sum(start_time < moment < start_time + 75 for moment in times)
            for store_id, times in acknowledgement_times.items()
        }
        print(f"{sum(basket_counts.values())=}, {min(basket_counts.values())=}")
        assert all(basket_counts.values()), f"{start_time - heal_time=:.0f}, {basket_counts=}"


@pytest.mark.xfail(reason="a known issue")
def test_read_behind_a_link_that_drops_large_packets_ends_within_10_seconds(start_cluster):
    """The reader depends on a commit of region r0. Its nodes answer probes, but no commit or result leaves it."""
    cluster = start_cluster(node_count=6, memory_mib=256, thread_count=1)
    cluster.run_statements(CREATE_SALES_WITH_NOTES)
    writer, reader = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    sources, targets = (
        ", ".join(cluster.nodes[index]["address"] for index in indexes)
        for indexes in [(0, 3), (1, 2, 4, 5)]
    )
    condition = f"ip saddr {{ {sources} }} ip daddr {{ {targets} }} ip length > 400"
    with ThreadPoolExecutor() as pool, drop_packets(condition):
        insert = "INSERT INTO sales SELECT id, %s FROM generate_series(1, 100) AS id"
        writer.execute(insert, (os.urandom(1000).hex(),))
        pass_token(writer, reader)
        read = pool.submit(capture_error, reader, "SELECT count(*) FROM sales")
        assert wait([read], timeout=10).done, "the read has neither succeeded nor failed in 10 s"


@pytest.mark.xfail(reason="a known issue")
def test_read_without_a_token_succeeds_5_seconds_after_a_link_has_recovered(
    start_cluster, region_link
):
    """The client store_0 writes at n0, behind the saturated link. Its reads at the other regions rarely fail."""
    cluster = start_cluster(node_count=6, memory_mib=256, thread_count=1)
    with run_stores(cluster), ThreadPoolExecutor() as pool:
        readers = [cluster.connect(index, "store_0") for index in (1, 2, 4, 5)]
        region_link.limit_bandwidth(cluster, "800kbit")
        time.sleep(10)
        region_link.remove_limit()
        time.sleep(5)
        reads = [
            pool.submit(capture_error, reader, "SELECT count(*) FROM sales") for reader in readers
        ]
        assert [read.result() for read in reads] == [None] * len(readers)
