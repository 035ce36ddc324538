"""Hung disks, failed disks and slow links.

The tests need root and their own network and mount namespace, because they mount file systems and shape the loopback device.
"""

import fcntl
import os
import select
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import deque
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, nullcontext

import pytest
from conftest import fetch_rows, fetch_value, wait_until

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0
    or not all(map(shutil.which, ["fsfreeze", "mkfs.ext4", "tc"]))
    or len(socket.if_nameindex()) > 1
    or not all(map(os.path.exists, ["/dev/loop-control", "/dev/net/tun"])),
    reason="needs root, fsfreeze, mkfs.ext4, tc, loop and TUN devices, and a network namespace with only the loopback device",
)
CREATE_SALES = "CREATE TABLE sales (id int PRIMARY KEY, note text)"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True)


@pytest.fixture
def mount_disk(tmp_path, start_cluster):
    """A function that moves the data directory of node `index` to a new ext4 file system, and returns that directory."""
    mounts = []

    def mount_data_directory(cluster, index):
        directory, image = cluster.nodes[index]["data_directory"], tmp_path / f"disk{index}.img"
        cluster.run_command("stop")
        run_program("mkfs.ext4", "-d", directory, image, "300M")
        run_program("mount", "-o", "loop", image, directory)
        mounts.append((cluster, directory))
        image.unlink()
        cluster.start_nodes()
        return directory

    yield mount_data_directory
    for cluster, directory in mounts:
        cluster.kill_nodes()
        run_program("umount", directory)


@contextmanager
def freeze_disk(directory):
    """Block all writes to the file system that is mounted at `directory`."""
    assert os.path.ismount(directory)
    run_program("fsfreeze", "--freeze", directory)
    try:
        yield
    finally:
        run_program("fsfreeze", "--unfreeze", directory)


@contextmanager
def pause_node(cluster, index):
    process_id = cluster.get_process_ids()[index]
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@contextmanager
def limit_uplink(cluster, index, mbit_per_second, target_indexes=None):
    """Limit the total rate of the packets from node `index` to `target_indexes` (default: all other nodes)."""
    rate, source = f"rate {mbit_per_second}mbit", cluster.nodes[index]["address"]
    commands = [
        f"class add dev lo parent 1: classid 1:1 htb {rate}",
        f"qdisc add dev lo parent 1:1 tbf {rate} burst 16k latency 100ms",
    ]
    commands += [
        f"filter add dev lo parent 1: protocol ip u32 match ip src {source} match ip dst {node['address']} flowid 1:1"
        for target_index, node in enumerate(cluster.nodes)
        if node["address"] != source and (not target_indexes or target_index in target_indexes)
    ]
    run_program(*["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
    try:
        run_program(*["ip", "link", "set", "lo", "mtu", "1500"])
        for command in commands:
            run_program("tc", *command.split())
        yield
    finally:
        run_program(*["tc", "qdisc", "del", "dev", "lo", "root"])
        run_program(*["ip", "link", "set", "lo", "mtu", "65536"])


def forward_packets(device, delay_seconds, stop_event):
    """Write each packet of the TUN `device` back after `delay_seconds`, until `stop_event` is set."""
    queue = deque()
    while not stop_event.is_set():
        if select.select(
            [device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 0.1
        )[0]:
            queue.append((time.monotonic() + delay_seconds, device.read(65536)))
        while queue and queue[0][0] <= time.monotonic():
            device.write(queue.popleft()[1])


@contextmanager
def delay_region_links(cluster, round_trip_seconds):
    """Route the packets between nodes of different regions through a TUN device that adds `round_trip_seconds`."""
    rules = [
        f"pref 5 iif lo from {source['address']} to {target['address']} lookup 100"
        for source in cluster.nodes
        for target in cluster.nodes
        if source["region"] != target["region"]
    ]
    stop_event = threading.Event()
    with open("/dev/net/tun", "r+b", buffering=0) as device, ThreadPoolExecutor() as pool:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TUN | IFF_NO_PI))
        for name, value in [
            ("wan/accept_local", 1),
            ("wan/route_localnet", 1),
            ("wan/rp_filter", 0),
            ("all/rp_filter", 0),
        ]:
            with open(f"/proc/sys/net/ipv4/conf/{name}", "w") as setting:
                setting.write(str(value))
        for command in [
            "link set wan mtu 16000 txqueuelen 5000 up",
            "route add default dev wan table 100",
            "rule add pref 10 lookup local",
            "rule del pref 0",
            *(f"rule add {rule}" for rule in rules),
        ]:
            run_program("ip", *command.split())
        pool.submit(forward_packets, device, round_trip_seconds / 2, stop_event)
        try:
            yield
        finally:
            stop_event.set()
            for command in [
                *(f"del {rule}" for rule in rules),
                "add pref 0 lookup local",
                "del pref 10",
            ]:
                run_program("ip", "rule", *command.split())


def connect_with_token(cluster, index):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


@pytest.mark.parametrize("commit_count", [1, 100], ids=["one_commit", "control"])
def test_push_over_a_slow_link_stays_within_the_memory_limit(start_cluster, commit_count):
    """n0 acknowledges 30 MB during a partition, and then reaches its peers at 10 Mbit/s."""
    cluster, row_count = start_cluster(memory_mib=256), 900_000 // commit_count
    cluster.run_statements(CREATE_SALES)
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


@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_query_at_a_healthy_node_avoids_a_replica_with_a_hung_disk(
    start_cluster, mount_disk, is_disk_hung
):
    """n4 and n5 store the partitions of n3 and are healthy. The control pauses n3 instead."""
    cluster = start_cluster(node_count=6)
    directory = mount_disk(cluster, 3)
    cluster.run_statements(
        CREATE_SALES, "INSERT INTO sales SELECT id, '' FROM generate_series(1, 1000) AS id"
    )
    connection = connect_with_token(cluster, 0)
    connection.execute("SET statement_timeout = '30s'")
    time.sleep(3)  # No node is suspected after the restart.
    with freeze_disk(directory) if is_disk_hung else pause_node(cluster, 3):
        connection.execute("INSERT INTO sales VALUES (0, '')")
        assert fetch_value(connection, "SELECT count(*) FROM sales") == 1001


@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_resent_insert_does_not_silently_undo_a_later_delete(
    start_cluster, mount_disk, is_disk_hung
):
    """An INSERT gets no response at n0, is resent to n1, and its row is deleted. The control pauses n0 instead."""
    cluster = start_cluster()
    directory = mount_disk(cluster, 0)
    cluster.run_statements(CREATE_SALES)
    other_writer, writer, failover = (connect_with_token(cluster, index) for index in (0, 0, 1))
    time.sleep(3)  # No node is reconciling after the restart.
    with (
        ThreadPoolExecutor() as pool,
        freeze_disk(directory) if is_disk_hung else pause_node(cluster, 0),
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
    assert conflicts or not rows


@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_node_with_a_hung_disk_answers_a_commit_or_is_not_ready(
    start_cluster, mount_disk, is_disk_hung
):
    """After 30 s, either the client has a result or an error, or a load balancer can see that the node is unusable."""
    cluster = start_cluster()
    directory = mount_disk(cluster, 0)
    cluster.run_statements(CREATE_SALES)
    connection = cluster.connect(0)
    with ThreadPoolExecutor() as pool, freeze_disk(directory) if is_disk_hung else nullcontext():
        if wait(
            [pool.submit(connection.execute, "INSERT INTO sales VALUES (1, 'tea')")], timeout=30
        ).not_done:
            with pytest.raises(urllib.error.HTTPError, match="503"):
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                opener.open(f"http://{cluster.nodes[0]['address']}:9433/ready", timeout=5)


@pytest.mark.parametrize("is_disk_hung", [True, False], ids=["hung_disk", "control"])
def test_pool_reads_own_write_at_a_node_with_a_hung_disk(start_cluster, mount_disk, is_disk_hung):
    """A pool writes at n0 and reads at n2, whose disk hangs. Two healthy replicas hold the write."""
    cluster = start_cluster()
    directory = mount_disk(cluster, 2)
    cluster.run_statements(CREATE_SALES)
    writer, reader = cluster.connect(0), cluster.connect(2)
    reader.execute("SET statement_timeout = '30s'")
    time.sleep(3)  # No node is suspected after the restart.
    with freeze_disk(directory) if is_disk_hung else nullcontext():
        writer.execute("INSERT INTO sales VALUES (1, 'tea')")
        time.sleep(5)  # n2 has detected that it cannot write its disk.
        assert fetch_value(reader, "SELECT count(*) FROM sales") == 1


@pytest.mark.parametrize("is_disk_failed", [True, False], ids=["failed_disk", "control"])
def test_system_replicas_lists_the_healthy_nodes_while_one_disk_returns_errors(
    start_cluster, mount_disk, is_disk_failed
):
    """Every read of the disk of n2 fails with EIO. The control kills n2 instead."""
    cluster = start_cluster(memory_mib=256)
    directory = mount_disk(cluster, 2)
    cluster.run_statements(
        CREATE_SALES,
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


@pytest.mark.parametrize("passes_token", [True, False], ids=["token", "control"])
def test_session_that_alternated_between_regions_does_not_hide_other_writes_after_a_heal(
    start_cluster, passes_token
):
    """The round trip between regions is 40 ms. During a partition, one client sends 4,000 inserts to n0 and n1 in turn."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_SALES)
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


@pytest.mark.parametrize("is_reader_paused", [True, False], ids=["paused_reader", "control"])
def test_pool_updates_own_insert_at_a_distant_node_that_has_just_resumed(
    start_cluster, is_reader_paused
):
    """The round trip between regions is 120 ms. The writing node n0 and its mirror are healthy throughout."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_SALES)
    with delay_region_links(cluster, 0.12):
        writer, updater = cluster.connect(0), cluster.connect(1)
        for _ in range(3):
            updater.execute("SELECT * FROM sales")
            time.sleep(1)
        with pause_node(cluster, 1) if is_reader_paused else nullcontext():
            time.sleep(6)
            writer.execute("INSERT INTO sales VALUES (1, 'tea')")
        assert updater.execute("UPDATE sales SET note = 'chai' WHERE id = 1").rowcount == 1


def test_wait_until_visible_returns_beside_a_hung_disk(start_cluster, mount_disk):
    cluster = start_cluster(node_count=6, memory_mib=256)
    directory = mount_disk(cluster, 0)
    cluster.run_statements(CREATE_SALES)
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
