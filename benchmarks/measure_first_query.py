"""Measure the first execution of the main query on nodes that have cached nothing.

All nodes are in one region, so they look keys up at each other. The sales are one shard of the workload at
`--scale`, which sets the number of items that they are drawn from. The defaults give each node an eighth
of two years of sales, in which a key is in three segments on average, as it is at the full size. Each run starts the nodes without their
saved dimension columns. Exits with status 1 if an answer differs from DuckDB's. Needs Linux, and 9 GB on a disk.
"""

import argparse
import pickle
import re
import shutil
from pathlib import Path

import local_cluster
from local_cluster import Connection, load_table, start_cluster, wait_until_compacted
from measure_history import MAIN_QUERY, compute_answer, generate_shard, run_cluster
from measure_queries import check_answer, time_query
from workload import TABLE_NAMES, Rows

SALE_COUNT_AT_SCALE_ONE = 3e9


def main() -> None:
    """Print one Markdown row for each run of each binary."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the data for later calls")
    parser.add_argument("--binaries", type=Path, nargs="+", default=[local_cluster.node_binary])
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--scale", type=float, default=0.04)
    parser.add_argument("--shard-count", type=int, default=1)
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    local_cluster.node_binary = arguments.binaries[0]
    cluster_directory = arguments.directory / "cluster"
    expected = load_cluster(arguments, cluster_directory)
    sale_count = SALE_COUNT_AT_SCALE_ONE * arguments.scale / arguments.shard_count
    for path in cluster_directory.glob("config/*/node.toml"):
        setting = f"memory_limit_mib = {arguments.memory_mib}"
        path.write_text(re.sub(r"memory_limit_mib = \d+", setting, path.read_text()))
    print("| binary | first: CPU ns/row, ms, MB shipped | with cached dimension columns |")
    for binary in arguments.binaries * arguments.runs:
        local_cluster.node_binary = binary
        for path in cluster_directory.rglob("dimension-cache"):
            path.unlink()
        with run_cluster(cluster_directory) as connection:
            cells = [measure_query(connection, expected, sale_count) for _ in range(2)]
        print("|", *(f"{cell} |" for cell in [binary, *cells]), flush=True)


def load_cluster(arguments: argparse.Namespace, cluster_directory: Path) -> Rows:
    """Load the cluster unless that has been done, and return the answer of the main query."""
    answer_path = arguments.directory / "answer.pickle"
    if not answer_path.exists():
        data_directory = arguments.directory / "data"
        generate_shard(arguments.scale, arguments.shard_count, data_directory)
        options = ("--threads=2", "--memory-mib=2048")
        with start_cluster(cluster_directory, arguments.nodes, *options, region_count=1):
            for table in TABLE_NAMES:
                load_table(data_directory, cluster_directory, table)
            answer_path.write_bytes(pickle.dumps(compute_answer(data_directory, MAIN_QUERY)))
            shutil.rmtree(data_directory)
            wait_until_compacted(cluster_directory)
    return list(pickle.loads(answer_path.read_bytes()))


def measure_query(connection: Connection, expected: Rows, sale_count: float) -> str:
    """Return the CPU nanoseconds for each sale, the milliseconds and the shipped megabytes."""
    seconds, rows = time_query(connection, MAIN_QUERY)
    check_answer(MAIN_QUERY, rows, expected)
    usage = connection.execute("SELECT sum(cpu_seconds), sum(bytes_sent) FROM system.last_query")
    cpu_seconds, byte_count = (float(str(value)) for value in usage.fetchall()[0])
    return f"{cpu_seconds / sale_count * 1e9:.1f}, {seconds * 1e3:.0f}, {byte_count / 1e6:.0f}"


if __name__ == "__main__":
    main()
