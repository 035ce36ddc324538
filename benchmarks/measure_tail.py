"""Measure the repeated main query on many small nodes in distant regions, by rate and under faults.

Each phase prints one JSON line, and the last line is the verdict on all answers. It needs root, for
a network namespace.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import local_cluster
from fault_runs import (
    BENCH_BINARY,
    Node,
    enter_network_namespace,
    fetch_metrics,
    kill_node,
    list_nodes,
)
from workload import REPOSITORY_DIRECTORY, generate_files

sys.path.append(str(REPOSITORY_DIRECTORY / "tests" / "system"))
from support.network_faults import delay_region_links

# Each partition then has enough rows for partial aggregates.
SCALE_PER_NODE = 0.0001
# A driver continues after the baskets that it sees, so those of the previous one must be visible.
VISIBILITY_SECONDS = 2
FAULT_DELAY_SECONDS = 3
# A slowed node runs for a tenth of each period.
SLOWDOWN_PERIOD_SECONDS = 0.1


def parse_arguments() -> argparse.Namespace:
    """Parse the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=local_cluster.node_binary)
    parser.add_argument("--nodes", type=int, default=36)
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--round-trip-ms", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=12, help="the length of each phase")
    parser.add_argument("--rows-per-second", type=int, default=600)
    parser.add_argument("--price-updates-per-second", type=int, default=20)
    parser.add_argument(
        "phases",
        nargs="*",
        default=["5", "5", "30", "200", "10:slowed", "10:paused", "10:killed"],
        help="queries a second, optionally with the fault of one node. The first warms the caches",
    )
    return parser.parse_args()


@contextmanager
def inject_fault(fault: str, node: Node, seconds: int) -> Iterator[None]:
    """Apply `fault` to `node` from FAULT_DELAY_SECONDS after the start until `seconds` after it."""
    end_time = time.time() + seconds

    def apply_fault() -> None:
        if fault == "killed":
            kill_node(node)
        while fault in ("paused", "slowed") and time.time() < end_time:
            os.kill(node.pid, signal.SIGSTOP)
            is_paused = fault == "paused"
            time.sleep(end_time - time.time() if is_paused else SLOWDOWN_PERIOD_SECONDS * 0.9)
            os.kill(node.pid, signal.SIGCONT)
            time.sleep(SLOWDOWN_PERIOD_SECONDS * 0.1)

    thread = threading.Timer(FAULT_DELAY_SECONDS, apply_fault)
    thread.start()
    try:
        yield
    finally:
        thread.join()


def count_query_messages(nodes: list[Node]) -> float:
    """Return the number of messages that `nodes` have sent for queries."""
    return sum(fetch_metrics(node)['peer_sent_messages_total{class="query"}'] for node in nodes)


def run_phase(
    arguments: argparse.Namespace, phase: str, cluster_directory: Path, record_path: Path
) -> None:
    """Drive the cluster through all nodes but the last, which has the fault, and print the result."""
    rate, _, fault = phase.partition(":")
    cluster = json.loads((cluster_directory / "cluster.json").read_text())
    cluster_file = cluster_directory / "clients.json"
    cluster_file.write_text(json.dumps(cluster | {"nodes": cluster["nodes"][:-1]}))
    command = [
        *(str(BENCH_BINARY), "drive", f"--scale={arguments.nodes * SCALE_PER_NODE}"),
        *(f"--cluster={cluster_file}", f"--record={record_path}", "--connections=70"),
        f"--rows-per-second={arguments.rows_per_second}",
        f"--price-updates-per-second={arguments.price_updates_per_second}",
        *(f"--queries-per-second={rate}", f"--seconds={arguments.seconds}"),
        "--probes-per-second=1",
    ]
    *healthy_nodes, faulty_node = list_nodes(cluster_directory)
    message_count = count_query_messages(healthy_nodes)
    with inject_fault(fault, faulty_node, arguments.seconds):
        *samples, report = map(json.loads, subprocess.check_output(command).splitlines())
    line = {
        "phase": phase,
        "completed": report["achieved_queries_per_second"],
        "query_ms": report["all_query_milliseconds"],
        "cpu_seconds": round(samples[-1]["cpu_seconds"] - samples[0]["cpu_seconds"], 1),
        "query_messages": round(count_query_messages(healthy_nodes) - message_count),
        "load_average": round(os.getloadavg()[0]),
    }
    print(json.dumps(line, separators=(",", ":")), flush=True)
    time.sleep(VISIBILITY_SECONDS)


def main() -> None:
    """Load a new cluster, run the phases and check their answers."""
    arguments = parse_arguments()
    enter_network_namespace()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "65536"], check=True)
    local_cluster.node_binary = arguments.binary
    scale = arguments.nodes * SCALE_PER_NODE
    options = (f"--memory-mib={arguments.memory_mib}", "--threads=2")
    with tempfile.TemporaryDirectory() as directory:
        data_directory, cluster_directory = Path(directory, "data"), Path(directory, "cluster")
        record_paths = [Path(directory, str(index)) for index in range(len(arguments.phases))]
        generate_files(scale, data_directory)
        with local_cluster.start_loaded_cluster(
            data_directory, cluster_directory, arguments.nodes, *options
        ):
            cluster = SimpleNamespace(nodes=local_cluster.read_nodes(cluster_directory))
            with delay_region_links(cluster, arguments.round_trip_ms / 1000):
                for phase, record_path in zip(arguments.phases, record_paths, strict=True):
                    run_phase(arguments, phase, cluster_directory, record_path)
        subprocess.run([BENCH_BINARY, "verify", f"--scale={scale}", *record_paths], check=True)


if __name__ == "__main__":
    main()
