"""Measure selective queries and the main query before and after all nodes are killed.

The memory limit is as small beside the sales as that of the fleet. Prices change meanwhile. Each phase
prints one JSON line. Exits with status 1 if an answer differs from that of a scan at the same cut.
"""

import argparse
import json
import os
import random
import signal
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import local_cluster
import psutil
import psycopg
from local_cluster import Connection, read_dsn, read_nodes
from measure_history import MAIN_QUERY
from workload import TABLE_NAMES, generate_files

CUSTOMER_QUERY = """SELECT s.sale_id, s.sold_at, i.brand, s.quantity, i.price
    FROM sales s JOIN items i USING (item_id) WHERE {} ORDER BY 2 DESC, 1 LIMIT 100"""
CUSTOMER_QUERY_COUNT = 20
UPDATE_INTERVAL_SECONDS = 0.02


def list_processes(cluster_directory: Path) -> list[psutil.Process]:
    return [psutil.Process(node["pid"]) for node in read_nodes(cluster_directory)]


@contextmanager
def report_phase(name: str, cluster_directory: Path) -> Iterator[dict[str, object]]:
    """Print the time and the nodes' costs of the block, with the entries that it adds to the result."""
    processes, start_time = list_processes(cluster_directory), time.perf_counter()

    def read_counters() -> tuple[float, int]:
        cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
        return cpu_seconds, sum(process.io_counters().read_bytes for process in processes)

    start_cpu_seconds, start_byte_count = read_counters()
    line: dict[str, object] = {"phase": name}
    yield line
    cpu_seconds, byte_count = read_counters()
    derived_paths = cluster_directory.glob("*/derived/*")
    line |= {
        "seconds": round(time.perf_counter() - start_time, 2),
        "cpu_seconds": round(cpu_seconds - start_cpu_seconds, 2),
        "read_mib": (byte_count - start_byte_count) >> 20,
        "rss_mib": max(process.memory_info().rss for process in processes) >> 20,
        "derived_mib": sum(path.stat().st_size for path in derived_paths if path.exists()) >> 20,
    }
    print(json.dumps(line, separators=(",", ":")), flush=True)


def time_queries(name: str, cluster_directory: Path, queries: list[tuple[str, str]]) -> None:
    """Time the first query of each pair, and compare the last answer with that of its second."""
    with psycopg.connect(read_dsn(cluster_directory), autocommit=True) as connection:
        with report_phase(name, cluster_directory) as line:
            durations: list[int] = []
            row_counts: list[int] = []
            for query, _ in queries:
                start_time = time.perf_counter()
                connection.execute(query).fetchall()
                durations.append(round((time.perf_counter() - start_time) * 1e3))
                statement = "SELECT sum(rows_scanned)::bigint FROM system.last_query"
                row_counts += connection.execute(statement).fetchall()[0]
            line |= {"first_ms": durations[0], "median_ms": sorted(durations)[len(durations) // 2]}
            line |= {"max_ms": max(durations), "scanned_rows": sum(row_counts)}
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        rows = connection.execute(queries[-1][0]).fetchall()
        connection.execute("SET LOCAL rumordb.partial_aggregates = off")
        if rows != connection.execute(queries[-1][1]).fetchall():
            raise SystemExit(f"an answer of the phase {name} differs from that of a scan")


@contextmanager
def update_prices(cluster_directory: Path, item_ids: list[object]) -> Iterator[None]:
    has_ended = threading.Event()

    def run_updates() -> None:
        with local_cluster.connect_to_cluster(cluster_directory) as connection:
            while not has_ended.wait(UPDATE_INTERVAL_SECONDS):
                statement = "UPDATE items SET price = price + 0.01 WHERE item_id = %s"
                connection.execute(statement, [random.choice(item_ids)])

    thread = threading.Thread(target=run_updates)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def kill_nodes(cluster_directory: Path) -> None:
    """Kill all nodes, and remove their files from the kernel's page cache, as a power loss does."""
    processes = list_processes(cluster_directory)
    for process in processes:
        process.send_signal(signal.SIGKILL)
    psutil.wait_procs(processes, timeout=10)
    for path in filter(Path.is_file, cluster_directory.glob("*/*/*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def sample_values(connection: Connection, column: str, count: int) -> list[object]:
    query = f"SELECT {column} FROM sales WHERE {column} IS NOT NULL LIMIT {count}"
    return [value for (value,) in connection.execute(query)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=local_cluster.node_binary)
    parser.add_argument("--scale", type=float, default=0.02)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--memory-mib", type=int, default=768)
    parser.add_argument("--pause-seconds", type=int, default=20, help="for background work")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    local_cluster.node_binary = arguments.binary
    options = ("--threads=2", f"--memory-mib={arguments.memory_mib}")
    with tempfile.TemporaryDirectory() as directory:
        data, cluster = Path(directory, "data"), Path(directory, "cluster")
        generate_files(arguments.scale, data)
        with local_cluster.start_cluster(cluster, arguments.nodes, *options) as connection:
            connection.execute("CREATE INDEX ON sales (customer_id)")
            with report_phase("load", cluster):
                for table in TABLE_NAMES:
                    local_cluster.load_table(data, cluster, table)
            with report_phase("pause after the load", cluster):
                time.sleep(arguments.pause_seconds)
            item_ids = sample_values(connection, "item_id", 200)
            conditions = [
                f"s.customer_id = {customer_id}"
                for customer_id in sample_values(connection, "customer_id", CUSTOMER_QUERY_COUNT)
            ]
            customer_queries = [
                (CUSTOMER_QUERY.format(one), CUSTOMER_QUERY.format(one.replace(" =", " + 0 =")))
                for one in conditions
            ]
            main_queries = [(MAIN_QUERY, MAIN_QUERY)] * 3
            with update_prices(cluster, item_ids):
                time_queries("customers", cluster, customer_queries)
                time_queries("main query, cold", cluster, main_queries)
                with report_phase("pause after the queries", cluster):
                    time.sleep(arguments.pause_seconds)
                time_queries("main query, warm", cluster, main_queries)
            kill_nodes(cluster)
            local_cluster.run_rumordb("cluster", "start", "--data-dir", cluster, *options)
            with update_prices(cluster, item_ids):
                time_queries("main query after the crash", cluster, main_queries)
                time_queries("customers after the crash", cluster, customer_queries)


if __name__ == "__main__":
    main()
