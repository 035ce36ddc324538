"""Measure many main queries a second under the full write load, from cold caches and then warm.

Each phase prints one JSON line. The last line is the verdict on the answers of both phases.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import local_cluster
from fault_runs import fetch_metrics, list_nodes
from workload import BINARY_DIRECTORY, TABLE_NAMES

DRIVER = str(BINARY_DIRECTORY / "rumordb-bench")
# A driver continues after the baskets that it sees, so those of the previous one must be visible.
VISIBILITY_SECONDS = 3
# The time from the end of the load until the first query.
DELAY_SECONDS = 15


def parse_arguments() -> argparse.Namespace:
    """Parse the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=local_cluster.node_binary)
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory-mib", type=int, default=5120)
    parser.add_argument("--seconds", type=int, default=30, help="the length of each phase")
    parser.add_argument("--rate", type=int, default=50, help="the offered queries a second")
    parser.add_argument("--rows-per-second", type=int, default=60_000)
    parser.add_argument(
        "--ordinary-price-percent",
        type=int,
        default=0,
        help="the share of the price changes that go to ordinary items instead of popular ones",
    )
    parser.add_argument(
        "--shard-count",
        type=int,
        default=1,
        help="load the sales in this many parts, each of which has every week",
    )
    return parser.parse_args()


def sum_metrics(cluster_directory: Path) -> Counter[str]:
    """Return the sum of each metric over all nodes."""
    totals = Counter[str]()
    for node in list_nodes(cluster_directory):
        totals.update({name: round(value) for name, value in fetch_metrics(node).items()})
    return totals


def run_phase(arguments: argparse.Namespace, cluster_directory: Path, record_path: Path) -> None:
    """Drive the cluster, and print the latencies and the resources of the nodes."""
    command = [
        *(DRIVER, "drive", f"--scale={arguments.scale}", "--price-updates-per-second=100"),
        f"--cluster={cluster_directory / 'cluster.json'}",
        f"--rows-per-second={arguments.rows_per_second}",
        f"--queries-per-second={arguments.rate}",
        f"--ordinary-price-percent={arguments.ordinary_price_percent}",
        f"--seconds={arguments.seconds}",
        f"--record={record_path}",
    ]
    start_metrics = sum_metrics(cluster_directory)
    *samples, report = map(json.loads, subprocess.check_output(command).splitlines())
    metrics = sum_metrics(cluster_directory) - start_metrics
    cpu_seconds = samples[-1]["cpu_seconds"] - samples[0]["cpu_seconds"]
    line = {
        "phase": record_path.name,
        "completed": report["achieved_queries_per_second"],
        "query_ms": report["all_query_milliseconds"],
        "cores": round(cpu_seconds / arguments.seconds, 1),
        "resident_mib": samples[-1]["resident_mebibytes"],
        "rows": report["achieved_rows_per_second"],
        "commit_p99": report["commit_milliseconds"]["p99"],
        "stale_p99": report["staleness_milliseconds"]["p99"],
        "query_mib": metrics['peer_sent_bytes_total{class="query"}'] >> 20,
        "dimension_requests": [
            metrics[f'dimension_requests_total{{source="{source}"}}']
            for source in ("history", "shared_call", "owners")
        ],
    }
    print(json.dumps(line, separators=(",", ":")), flush=True)
    time.sleep(VISIBILITY_SECONDS)


def main() -> None:
    """Load a new cluster, run both phases and check their answers."""
    arguments = parse_arguments()
    local_cluster.node_binary = arguments.binary
    scale_option = f"--scale={arguments.scale}"
    with tempfile.TemporaryDirectory() as directory:
        data_directory, cluster_directory = Path(directory, "data"), Path(directory, "cluster")
        record_paths = [Path(directory, "cold"), Path(directory, "warm")]
        memory_option = f"--memory-mib={arguments.memory_mib}"
        with local_cluster.start_cluster(cluster_directory, arguments.nodes, memory_option):
            for shard_index in range(arguments.shard_count):
                command = [DRIVER, "generate", scale_option, str(data_directory)]
                command += [
                    f"--shard-count={arguments.shard_count}",
                    f"--shard-index={shard_index}",
                ]
                subprocess.run(command, check=True, stdout=sys.stderr)
                for table in TABLE_NAMES:
                    local_cluster.load_table(data_directory, cluster_directory, table)
            time.sleep(DELAY_SECONDS)
            for record_path in record_paths:
                run_phase(arguments, cluster_directory, record_path)
        subprocess.run([DRIVER, "verify", scale_option, *record_paths], check=True)


if __name__ == "__main__":
    main()
