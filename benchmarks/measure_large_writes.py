"""Time `INSERT ... SELECT` and `CREATE TABLE AS` of all sales against `rumordb load` of the same rows.

Each run starts a new cluster, and prints one JSON line. A second connection commits one small
transaction every 20 ms throughout, and its latency is reported for each phase.
"""

import argparse
import json
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from local_cluster import (
    connect_to_cluster,
    load_table,
    read_nodes,
    start_cluster,
    wait_until_compacted,
)
from workload import generate_files

COMMIT_INTERVAL_SECONDS = 0.02
INSERT_SELECT = "CREATE TABLE keyed (LIKE sales INCLUDING ALL); INSERT INTO keyed TABLE sales"
CHECKSUM = "SELECT count(*), sum(sale_id), sum(item_id), sum(quantity * discount) FROM {}"


def main() -> None:
    """Generate the files and run the measurements."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        generate_files(arguments.scale, data_directory := Path(name))
        for _ in range(arguments.runs):
            report = measure_cluster(data_directory, arguments.nodes, arguments.memory_mib)
            print(json.dumps(report), flush=True)


def measure_cluster(data_directory: Path, node_count: int, memory_mib: int) -> dict[str, object]:
    """Load the sales into a new cluster, copy them, and compare the copy with them."""
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(directory := Path(name), node_count, f"--memory-mib={memory_mib}") as client,
    ):
        client.execute("CREATE TABLE ticks (id bigserial PRIMARY KEY)")
        phases: dict[str, Callable[[], object]] = {
            "idle": lambda: time.sleep(3),
            "load": lambda: load_table(data_directory, directory, "sales"),
            "insert_select": lambda: client.execute(INSERT_SELECT),
            "create_table_as": lambda: client.execute("CREATE TABLE copied AS TABLE sales"),
        }
        report: dict[str, object] = {}
        for phase, run_phase in phases.items():
            report[phase] = measure_phase(directory, run_phase)
            wait_until_compacted(directory)
        expected, actual = (
            client.execute(CHECKSUM.format(table)).fetchall() for table in ("sales", "copied")
        )
        assert actual == expected, f"the copy has the checksum {actual}, and not {expected}"
        sizes = client.execute(
            "SELECT table_name, stored_bytes / row_count FROM system.tables WHERE row_count > 1e6"
        )
        report["bytes_per_row"] = {str(table): size for table, size in sizes}
        return {"row_count": expected[0][0], **report}


def measure_phase(directory: Path, run_phase: Callable[[], object]) -> dict[str, float]:
    """Return the duration of `run_phase`, and what the nodes and a small writer do meanwhile."""
    processes = [psutil.Process(node["pid"]) for node in read_nodes(directory)]

    def sum_cpu_seconds() -> float:
        child_seconds = sum(psutil.Process().cpu_times()[2:4])
        return float(child_seconds + sum(sum(node.cpu_times()[:2]) for node in processes))

    stop_event = threading.Event()
    with ThreadPoolExecutor() as pool:
        latencies = pool.submit(time_commits, directory, stop_event)
        peak_size = pool.submit(sample_peak_memory, processes, stop_event)
        start_time, start_cpu_seconds = time.monotonic(), sum_cpu_seconds()
        try:
            run_phase()
        finally:
            stop_event.set()
        return {
            "seconds": round(time.monotonic() - start_time, 2),
            "cpu_seconds": round(sum_cpu_seconds() - start_cpu_seconds, 1),
            "commit_p99_ms": round(1e3 * statistics.quantiles(latencies.result(), n=100)[98], 1),
            "peak_node_mib": peak_size.result() >> 20,
        }


def time_commits(directory: Path, stop_event: threading.Event) -> list[float]:
    """Return the seconds from the due time of each commit to its acknowledgement."""
    latencies = []
    with connect_to_cluster(directory) as connection:
        connection.execute("SET rumordb.session_token = ''")
        due_time = time.monotonic()
        while not stop_event.wait(max(0, due_time - time.monotonic())):
            connection.execute("INSERT INTO ticks DEFAULT VALUES")
            latencies.append(time.monotonic() - due_time)
            due_time += COMMIT_INTERVAL_SECONDS
    return latencies


def sample_peak_memory(processes: list[psutil.Process], stop_event: threading.Event) -> int:
    """Return the most bytes that one of `processes` has had resident, without mapped files."""
    peak_size = 0
    while not stop_event.wait(0.1):
        usages = [process.memory_info() for process in processes]
        peak_size = max(peak_size, *(usage.rss - usage.shared for usage in usages))
    return peak_size


if __name__ == "__main__":
    main()
