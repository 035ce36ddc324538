"""Time `rumordb load` of the sales against DuckDB, and then lookups of the loaded rows by key.

The engines alternate. rumordb stores three replicas with a primary key index, and DuckDB one copy
without an index. Prints one JSON line for each load.
"""

import argparse
import json
import os
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import duckdb
import psutil
from local_cluster import load_table, read_nodes, run_driver, start_cluster, wait_until_compacted
from workload import generate_files

SALE_COUNT_AT_SCALE_ONE = 3e9


def main() -> None:
    """Generate the files and run the loads."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    parser.add_argument("--wide", action="store_true", help="rows of about 670 bytes")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument(
        "--memory-mib", type=int, help="of each node; a lower limit makes the blocks smaller"
    )
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--lookup-connections", type=int, nargs="*", default=[1, 12])
    arguments = parser.parse_args()
    node_options = [f"--memory-mib={arguments.memory_mib}"] if arguments.memory_mib else []
    with tempfile.TemporaryDirectory() as name:
        data_directory = Path(name)
        generate_files(arguments.scale, data_directory, *["--wide"] * arguments.wide)
        for _ in range(arguments.runs):
            print(json.dumps({"duckdb": measure_duckdb(data_directory)}), flush=True)
            report = measure_rumordb(
                data_directory,
                arguments.scale,
                arguments.nodes,
                node_options,
                arguments.lookup_connections,
            )
            print(json.dumps({"rumordb": report}), flush=True)


def measure_duckdb(data_directory: Path) -> dict[str, float]:
    """Load a database file, up to its checkpoint."""
    os.sync()
    with tempfile.TemporaryDirectory() as name, duckdb.connect(Path(name, "db")) as connection:
        connection.execute("SET enable_progress_bar = false")
        start, cpu_start = time.time(), time.process_time()
        connection.read_parquet(str(data_directory / "sales.parquet")).create("sales")
        connection.execute("CHECKPOINT")
        seconds, cpu_seconds = time.time() - start, time.process_time() - cpu_start
    return {"seconds": round(seconds, 2), "cpu_seconds": round(cpu_seconds, 1)}


def measure_rumordb(
    data_directory: Path,
    scale: float,
    node_count: int,
    node_options: Sequence[str],
    connection_counts: Sequence[int],
) -> dict[str, object]:
    """Load a cluster. The CPU time of the nodes and the bytes include compaction."""
    os.sync()
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(directory := Path(name), node_count, *node_options),
    ):
        processes = [psutil.Process(node["pid"]) for node in read_nodes(directory)]
        start, cpu_start = time.time(), sum(os.times()[2:4])
        load_table(data_directory, directory, "sales")
        seconds, loader_cpu_seconds = time.time() - start, sum(os.times()[2:4]) - cpu_start
        wait_until_compacted(directory)
        files = {path: path.stat() for path in directory.rglob("*")}
        merge_times = [status.st_mtime for path, status in files.items() if path.match("*.segment")]
        stored_row_count = scale * SALE_COUNT_AT_SCALE_ONE * min(3, node_count)
        stored_byte_count = sum(status.st_size for status in files.values())
        written_byte_count = sum(process.io_counters().write_bytes for process in processes)
        report: dict[str, object] = {
            "seconds": round(seconds, 2),
            "seconds_until_compacted": round(max(merge_times, default=start) - start, 1),
            "loader_cpu_seconds": round(loader_cpu_seconds, 1),
            "node_cpu_seconds": round(sum(sum(node.cpu_times()[:2]) for node in processes), 1),
            "stored_bytes_per_row_and_replica": round(stored_byte_count / stored_row_count, 1),
            "written_bytes_per_row_and_replica": round(written_byte_count / stored_row_count, 1),
        }
        for count in connection_counts:
            options = (f"--scale={scale}", f"--connections={count}", "--seconds=5")
            lines = run_driver(directory / "cluster.json", "saturate", "lookups", *options)
            report[f"lookup_milliseconds_at_{count}_connections"] = lines[-1]["milliseconds"]
        return report


if __name__ == "__main__":
    main()
