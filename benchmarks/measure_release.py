"""Measure the main job with one build: loading, commits, the main query and the dashboards.

All phases run on one new cluster, under the full write load, and each prints one JSON line. The
last line is the verdict on all answers. Run it for two builds alternately to compare them.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import local_cluster
from workload import BINARY_DIRECTORY, TABLE_NAMES

DRIVER = str(BINARY_DIRECTORY / "rumordb-bench")
# A driver continues after the baskets that it sees, so those of the previous one must be visible.
VISIBILITY_SECONDS = 3
# The name, the seconds and the driver's options of each phase. Those with a high rate are short,
# because a build that cannot sustain it has to clear the backlog.
PHASES = (
    ("commits", 12, ["--queries-per-second=0"]),
    ("first", 2, ["--queries-per-second=0.5"]),
    ("warm-up", 12, ["--queries-per-second=1"]),
    ("repeated", 20, ["--queries-per-second=2"]),
    ("50 a second", 3, ["--queries-per-second=50"]),
    ("mix warm-up", 10, ["--dashboards", "--queries-per-second=10"]),
    ("mix", 3, ["--dashboards", "--queries-per-second=200"]),
)


def run_phase(cluster_file: Path, record_path: Path, seconds: int, *options: str) -> None:
    """Drive the cluster, and print the rates and the latencies in milliseconds."""
    report = local_cluster.run_driver(
        cluster_file,
        *("drive", "--rows-per-second=60000", "--price-updates-per-second=100", *options),
        *(f"--seconds={seconds}", f"--record={record_path}"),
    )[-1]
    query_milliseconds = report.get("all_query_milliseconds") or {}
    line = {
        "phase": record_path.name,
        "completed": report.get("achieved_queries_per_second"),
        "query": [query_milliseconds.get(name) for name in ("p50", "p99")],
        "rows": report["achieved_rows_per_second"],
        "commit": [report["commit_milliseconds"][name] for name in ("p50", "p99")],
    }
    print(json.dumps(line, separators=(",", ":")), flush=True)
    time.sleep(VISIBILITY_SECONDS)


def main() -> None:
    """Load a new cluster, run the phases and check their answers."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="it is generated if it does not exist")
    parser.add_argument("--binary", type=Path, default=local_cluster.node_binary)
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory-mib", type=int, default=5120)
    arguments = parser.parse_args()
    local_cluster.node_binary = arguments.binary
    dataset_options = (f"--scale={arguments.scale}", f"--seed={arguments.seed}")
    if not arguments.data_directory.exists():
        command = [DRIVER, "generate", *dataset_options, arguments.data_directory]
        subprocess.run(command, check=True, stdout=sys.stderr)
    with tempfile.TemporaryDirectory() as directory:
        cluster_directory = Path(directory, "cluster")
        record_paths = [Path(directory, name) for name, *_ in PHASES]
        memory_option = f"--memory-mib={arguments.memory_mib}"
        with local_cluster.start_cluster(cluster_directory, arguments.nodes, memory_option):
            start_time = time.monotonic()
            for table in TABLE_NAMES:
                local_cluster.load_table(arguments.data_directory, cluster_directory, table)
            print(json.dumps({"load_seconds": round(time.monotonic() - start_time, 1)}), flush=True)
            local_cluster.wait_until_compacted(cluster_directory)
            for record_path, (_, seconds, options) in zip(record_paths, PHASES, strict=True):
                cluster_file = cluster_directory / "cluster.json"
                run_phase(cluster_file, record_path, seconds, *dataset_options, *options)
        subprocess.run([DRIVER, "verify", *dataset_options, *record_paths], check=True)


if __name__ == "__main__":
    main()
