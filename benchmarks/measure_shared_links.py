"""Measure small queries while six nodes reconcile over links that are as narrow as a large fleet's.

With 100 nodes in a region and 1 Gbit/s between regions, each node has 10 Mbit/s, and 1e8 divergent
rows are about 33 MB for each node and link. This script gives six local nodes the same figures. It
needs root, for the traffic control rules in a network namespace of its own.
"""

import argparse
import itertools
import statistics
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg
from fault_runs import enter_network_namespace, fetch_metrics, is_reconciled, list_nodes
from local_cluster import Connection, read_nodes, run_rumordb, start_cluster

NODE_COUNT = 6
REGION_COUNT = 3
ROWS_PER_COMMIT = 2000
INSERT_SQL = """INSERT INTO events SELECT gen_random_uuid(), gen_random_uuid(), gen_random_uuid(),
    gen_random_uuid(), gen_random_uuid(), gen_random_uuid() FROM generate_series(1, {})"""


def connect_to_node(node: dict[str, Any]) -> Connection:
    """Open a connection that is a client of its own."""
    connection = psycopg.connect(node["dsn"], autocommit=True)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def configure_link_capacity(cluster_directory: Path, mbit_per_second: int) -> None:
    """Restart the nodes with the capacity of the link between two regions in their settings."""
    run_rumordb("cluster", "stop", "--data-dir", cluster_directory)
    for path in cluster_directory.glob("config/*/node.toml"):
        path.write_text(f"region_link_mbit_per_second = {mbit_per_second}\n{path.read_text()}")
    run_rumordb("cluster", "start", "--data-dir", cluster_directory)


def limit_links(nodes: list[dict[str, Any]], mbit_per_second: int) -> None:
    """Give each of `nodes` one queue of `mbit_per_second` towards each other region."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for source, target in itertools.product(range(NODE_COUNT), repeat=2):
        if nodes[source]["region"] != nodes[target]["region"]:
            class_id = f"1:{source + 1}{target % REGION_COUNT}"
            commands += [
                f"class replace dev lo parent 1: classid {class_id} htb rate {mbit_per_second}mbit",
                (
                    f"filter add dev lo parent 1: protocol ip u32 match ip src {nodes[source]['address']}"
                    f" match ip dst {nodes[target]['address']} flowid {class_id}"
                ),
            ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def write_backlog(node: dict[str, Any], row_count: int) -> None:
    """Insert `row_count` incompressible rows at `node`."""
    with connect_to_node(node) as connection:
        for _ in range(row_count // ROWS_PER_COMMIT):
            connection.execute(INSERT_SQL.format(ROWS_PER_COMMIT))


def time_queries(node: dict[str, Any], is_finished: threading.Event) -> list[float]:
    """Return the seconds of each query at `node`, where another client writes too."""
    latencies = []
    with connect_to_node(node) as reader, connect_to_node(node) as writer:
        while not is_finished.wait(0.25):
            writer.execute(INSERT_SQL.format(10))
            start_time = time.monotonic()
            try:
                reader.execute("SELECT count(*) FROM events")
                latencies.append(time.monotonic() - start_time)
            except psycopg.OperationalError:
                latencies.append(float("inf"))
    return latencies


def measure_heal(cluster_directory: Path) -> None:
    """Heal the network, and print the duration of reconciliation and the latencies meanwhile."""
    coordinators, nodes = read_nodes(cluster_directory)[:2], list_nodes(cluster_directory)
    is_finished = threading.Event()
    with ThreadPoolExecutor() as executor:
        results = executor.map(time_queries, coordinators, itertools.repeat(is_finished))
        start_time = time.monotonic()
        try:
            run_rumordb("cluster", "heal", "--data-dir", cluster_directory)
            while not all(map(is_reconciled, nodes)) and time.monotonic() < start_time + 180:
                time.sleep(0.5)
        finally:
            is_finished.set()
        seconds = time.monotonic() - start_time
    metric = 'peer_received_bytes_total{class="reconciliation"}'
    byte_count = sum(fetch_metrics(node)[metric] for node in nodes)
    print(f"reconciliation: {seconds:.1f} s (stops at 180), {byte_count / 1e6:.0f} MB")
    for node, latencies in zip(coordinators, results, strict=True):
        print(
            f"{len(latencies)} queries in {node['region']}: "
            f"median {statistics.median(latencies):.3f} s, maximum {max(latencies):.3f} s"
        )


def main() -> None:
    """Cut region r0 off, write at every node, and measure the heal."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-mbit-per-second", type=int, default=10)
    parser.add_argument("--rows-per-node", type=int, default=340_000)
    parser.add_argument(
        "--unconfigured", action="store_true", help="do not tell the nodes the speed of the links"
    )
    arguments = parser.parse_args()
    enter_network_namespace()
    with tempfile.TemporaryDirectory() as directory:
        cluster_directory = Path(directory)
        with start_cluster(cluster_directory, NODE_COUNT, "--threads=2") as connection:
            columns = ", ".join(f"value{index} uuid" for index in range(5))
            connection.execute(f"CREATE TABLE events (id uuid PRIMARY KEY, {columns})")
            connection.execute("CALL rumordb.wait_until_visible()")
            link_capacity = arguments.node_mbit_per_second * NODE_COUNT // REGION_COUNT
            if not arguments.unconfigured:
                configure_link_capacity(cluster_directory, link_capacity)
            nodes = read_nodes(cluster_directory)
            run_rumordb("cluster", "partition", "--data-dir", cluster_directory, "r0")
            time.sleep(6)
            with ThreadPoolExecutor() as executor:
                list(executor.map(write_backlog, nodes, itertools.repeat(arguments.rows_per_node)))
            time.sleep(6)
            limit_links(nodes, arguments.node_mbit_per_second)
            measure_heal(cluster_directory)


if __name__ == "__main__":
    main()
