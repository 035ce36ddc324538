"""Network partitions, dropped packets and slow links."""

import fcntl
import os
import select
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from support.cluster import fetch_value, run_program, wait_until
from support.connections import (
    connect_as_own_client,
    connect_session,
    connect_with_token,
    pass_token,
)
from support.node_states import (
    count_down_nodes,
    wait_for_down_nodes,
    wait_for_node_state,
    wait_for_unavailable_count,
    wait_for_up_counts,
)

# Exceeds the 10 s after which a commit counts as visible, and the delay of a node's failure detection.
VISIBILITY_DELAY_SECONDS = 18
needs_nftables = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("nft"), reason="needs root and nft"
)
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def connect_across_partition(start_cluster, setup):
    """Return a cluster in which n2 is cut off, and a connection to each side."""
    cluster = start_cluster()
    cluster.run_statements(setup)
    first, second = [connect_as_own_client(cluster, index)[0] for index in (0, 2)]
    wait_until(
        lambda: fetch_value(
            second,
            "SELECT count(DISTINCT (partition_id || digest)) = count(*) / 3 FROM system.replicas",
        )
    )
    cluster.partition_nodes(2)
    wait_for_node_state(first, "n2", "down")
    return cluster, first, second


def heal_partition(cluster, first, second):
    cluster.heal_partition()
    for connection in (first, second):
        for name in ("n0", "n1", "n2"):
            wait_for_node_state(connection, name, "up")
    pass_token(second, first)


@contextmanager
def block_links(cluster, indexes, other_indexes, protocols="tcp, udp"):
    """Drop the packets of `protocols` between the nodes `indexes` and the nodes `other_indexes`, in both directions."""
    first, second = (
        ",".join(cluster.nodes[index]["address"] for index in group)
        for group in (indexes, other_indexes)
    )
    rules = "".join(
        f"ip saddr {{ {source} }} ip daddr {{ {target} }} ip protocol {{ {protocols} }} drop; "
        for source, target in ((first, second), (second, first))
    )
    table = f"rumordb_test_{time.monotonic_ns()}"
    subprocess.run(
        [
            "nft",
            f"table ip {table} {{ chain input {{ type filter hook input priority 0; {rules} }}; }}",
        ],
        check=True,
    )
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def fail_node_after_heal(cluster, fault, is_interrupted):
    """Give n2 a backlog of 10 MB in a partition, heal it, and apply `fault` to n2.

    With `is_interrupted` that happens as soon as n0 reports n2 as up, else after the reconciliation."""
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
        "CREATE TABLE orders (id int PRIMARY KEY, state text)",
    )
    observer, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    cluster.partition_nodes(2)
    wait_until(lambda: count_down_nodes(observer) == 1)
    for first_id in range(0, 300_000, 5000):
        writer.execute(
            "INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text) "
            f"FROM generate_series({first_id}, {first_id + 4999}) AS id"
        )
    time.sleep(2)
    cluster.heal_partition()
    wait_until(lambda: count_down_nodes(observer) == 0)
    if is_interrupted:
        time.sleep(0.2)
    else:
        wait_until(lambda: fetch_value(observer, "SELECT count(*) FROM sales") == 300_000)
        time.sleep(2)
    {"kill": cluster.kill_nodes, "partition": cluster.partition_nodes}[fault](2)
    wait_until(lambda: count_down_nodes(observer) == 1)


def isolate_last_node(cluster):
    """Cut off n2 of three nodes, without any statement of a client that has no token."""
    cluster.partition_nodes(2)
    observer = connect_with_token(cluster, 2)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(lambda: fetch_value(observer, query) == 2, description="n2 is cut off")


def isolate_first_node(cluster):
    cluster.partition_nodes(0)
    wait_for_up_counts(cluster, [1, 2, 2])


@contextmanager
def drop_packets(*conditions):
    """Drop the packets that match one of the nftables `conditions` until the end of the block."""
    if os.geteuid() != 0 or not shutil.which("nft"):
        pytest.skip("the test needs root and nft")
    table_name = f"rumordb_test_{os.getpid()}"
    chain = "\n".join(
        ["type filter hook input priority 0;", *(f"{condition} drop" for condition in conditions)]
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip {table_name} {{\nchain input {{\n{chain}\n}}\n}}\n",
        text=True,
        check=True,
    )
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table_name], check=True)


def block_link(cluster, first_index, second_index):
    """Drop the traffic between two nodes through their blocked_nodes_file. All other links stay open."""
    for index, peer_index in ((first_index, second_index), (second_index, first_index)):
        (cluster.directory / "config" / f"n{index}" / "blocked_nodes").write_text(f"n{peer_index}")
        if process_id := cluster.get_process_ids().get(index):
            os.kill(process_id, signal.SIGUSR1)


def limit_incoming_bandwidth(cluster, index):
    """Limit the peer connections to node `index` to 300 kB/s."""
    return limit_peer_bandwidth("daddr", cluster.nodes[index]["address"])


def limit_outgoing_bandwidth(cluster, index):
    """Limit the peer connections from node `index` to 300 kB/s."""
    return limit_peer_bandwidth("saddr", cluster.nodes[index]["address"])


@contextmanager
def limit_peer_bandwidth(address_field, address):
    table = f"rumordb_link_{address_field}_{os.getpid()}"
    rule = (
        f"ip {address_field} {address} tcp dport != 5433 tcp sport != 5433 "
        "ip length > 2000 limit rate over 300 kbytes/second drop"
    )
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    subprocess.run(["nft", f"table ip {table} {{ {chain}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def start_with_unreachable_writer(start_cluster, *indexes):
    """Return a cluster whose nodes `indexes` are cut off after a write at n0, and a connection of that client at n1."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)"
    )
    cluster.partition_nodes(*indexes)
    connection = cluster.connect(1)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(connection, query) == len(indexes),
        description=f"nodes {indexes} are down",
    )
    return cluster, connection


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


def write_backlog(cluster, index, mebibyte_count=64):
    """Insert incompressible rows at node `index`. An absent node needs mebibyte_count / 16 s to pull them."""
    with connect_session(cluster, index) as connection:
        for batch_index in range(mebibyte_count // 4):
            with connection.cursor().copy("COPY backlog FROM STDIN (FORMAT binary)") as copy:
                copy.set_types(["int4", "bytea"])
                for row_index in range(1024):
                    copy.write_row((batch_index * 1024 + row_index, os.urandom(4096)))


def disconnect_node(cluster, index, fault):
    cluster.partition_nodes(index) if fault == "partition" else cluster.kill_nodes(index)


def reconnect_node(cluster, fault):
    cluster.heal_partition() if fault == "partition" else cluster.start_nodes()


def partition_cluster(cluster, indexes, inner_connection, outer_connection):
    """Cut off the nodes `indexes`, and wait until the nodes of both connections report the other side as down."""
    cluster.partition_nodes(*indexes)
    wait_for_down_nodes(inner_connection, cluster.node_count - len(indexes))
    wait_for_down_nodes(outer_connection, len(indexes))


def heal_cluster(cluster, *connections):
    """Heal the partition, and wait until the writes of `connections` are visible at all nodes."""
    cluster.heal_partition()
    for connection in connections:
        wait_for_down_nodes(connection, 0)
    for connection in connections:
        connection.execute("CALL rumordb.wait_until_visible()")


def cut_off_last_node(cluster):
    last_index = cluster.node_count - 1
    cluster.partition_nodes(last_index)
    wait_for_unavailable_count(cluster, last_index, last_index)
    wait_for_unavailable_count(cluster, 0, 1)
