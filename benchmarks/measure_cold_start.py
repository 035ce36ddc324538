"""Measure the first main queries on one node that has cached nothing, with partial aggregates.

The node has 1.7e8 sales with the 2.1e7 distinct items of a node of the fleet, and also owns all those items.
`sequence` runs the query three times, with a cold page cache. `backlog` sends three queries a second beside
updates of items, while the node has only a part of one core. Exits with status 1 if an answer differs from
DuckDB's. Needs Linux, and 8 GB on a disk.
"""

import argparse
import re
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

import local_cluster
import psutil
import psycopg
from local_cluster import Connection, connect_to_cluster, read_nodes
from measure_first_query import load_cluster
from measure_full_node import evict_open_files
from measure_history import MAIN_QUERY, measure_seconds, run_cluster, update_items
from measure_queries import check_answer, time_query
from workload import Rows

QUERIES_PER_SECOND = 3
BACKLOG_SECONDS = 20
QUERY_TIMEOUT_SECONDS = 60
# The node is stopped for this share of each period, so that its first lookup takes as long as in a busy fleet.
STOPPED_SHARE = 0.7
STOP_PERIOD_SECONDS = 0.05


def main() -> None:
    """Print one Markdown row for each run of each binary."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["sequence", "backlog"])
    parser.add_argument("directory", type=Path, help="keeps the data for later calls")
    parser.add_argument("--binaries", type=Path, nargs="+", default=[local_cluster.node_binary])
    parser.add_argument("--memory-mib", type=int, default=5000)
    parser.add_argument("--runs", type=int, default=3)
    parser.set_defaults(nodes=1, scale=1, shard_count=18)
    arguments = parser.parse_args()
    local_cluster.node_binary = arguments.binaries[0]
    cluster_directory = arguments.directory / "cluster"
    expected = load_cluster(arguments, cluster_directory)
    for path in cluster_directory.glob("config/*/node.toml"):
        setting = f"memory_limit_mib = {arguments.memory_mib}"
        path.write_text(re.sub(r"memory_limit_mib = \d+", setting, path.read_text()))
    if arguments.case == "sequence":
        print("| binary | first: CPU s, s | second | third | resident MiB |")
    else:
        print("| binary | failed queries | median, s | maximum, s | last query, s |")
    for binary in arguments.binaries * arguments.runs:
        local_cluster.node_binary = binary
        for path in cluster_directory.rglob("dimension-cache"):
            path.unlink()
        for path in cluster_directory.glob("*/derived/*"):
            path.unlink()
        with run_cluster(cluster_directory) as connection:
            process = psutil.Process(read_nodes(cluster_directory)[0]["pid"])
            evict_open_files(process)
            if arguments.case == "sequence":
                cells = measure_sequence(connection, expected, process)
            else:
                cells = measure_backlog(cluster_directory, expected, process)
        print("|", *(f"{cell} |" for cell in [binary, *cells]), flush=True)


def measure_sequence(connection: Connection, expected: Rows, process: psutil.Process) -> list[str]:
    """Return the costs of three executions, and the memory of the node after them."""
    connection.execute("RESET rumordb.partial_aggregates")
    costs = [measure_seconds(connection, MAIN_QUERY, expected, 1) for _ in range(3)]
    cells = [f"{cpu_seconds:.2f}, {seconds:.2f}" for cpu_seconds, seconds in costs]
    return [*cells, str(process.memory_info().rss >> 20)]


def measure_backlog(cluster_directory: Path, expected: Rows, process: psutil.Process) -> list[str]:
    """Return the number of failed queries, and the latencies. A failure counts as infinite."""
    has_ended = threading.Event()

    def slow_down_node() -> None:
        while not has_ended.wait(STOP_PERIOD_SECONDS * (1 - STOPPED_SHARE)):
            process.send_signal(signal.SIGSTOP)
            time.sleep(STOP_PERIOD_SECONDS * STOPPED_SHARE)
            process.send_signal(signal.SIGCONT)

    def run_query(due_time: float) -> float:
        time.sleep(max(0, due_time - time.monotonic()))
        try:
            with connect_to_cluster(cluster_directory) as connection:
                connection.execute(f"SET statement_timeout = '{QUERY_TIMEOUT_SECONDS}s'")
                connection.execute("RESET rumordb.partial_aggregates")
                check_answer(MAIN_QUERY, time_query(connection, MAIN_QUERY)[1], expected)
        except psycopg.Error as error:
            print(f"after {time.monotonic() - due_time:.1f} s: {error}", file=sys.stderr)
            return float("inf")
        return time.monotonic() - due_time

    query_count = QUERIES_PER_SECOND * BACKLOG_SECONDS
    with update_items(cluster_directory), ThreadPoolExecutor(query_count + 1) as pool:
        pool.submit(slow_down_node)
        due_times = [time.monotonic() + index / QUERIES_PER_SECOND for index in range(query_count)]
        try:
            latencies = list(pool.map(run_query, due_times))
        finally:
            has_ended.set()
    figures = (median(latencies), max(latencies), latencies[-1])
    return [str(latencies.count(float("inf"))), *(f"{seconds:.1f}" for seconds in figures)]


if __name__ == "__main__":
    main()
