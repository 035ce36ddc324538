"""What the fault benchmarks share: load drivers in the background, and the nodes' metrics."""

import csv
import json
import math
import os
import select
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from local_cluster import read_nodes
from workload import BINARY_DIRECTORY

BASKET_ROW_COUNT = 10
COMMIT = "commit"
MAIN_QUERY = "revenue_by_region_week"
BENCH_BINARY = BINARY_DIRECTORY / "rumordb-bench"
NAMESPACE_VARIABLE = "RUMORDB_BENCHMARK_HAS_NAMESPACE"


class Node(NamedTuple):
    """An entry of cluster.json."""

    name: str
    region: str
    pid: int
    http_address: str
    data_directory: str


class Request(NamedTuple):
    """A request of a driver. `due_time` is Unix time, and a failure has an infinite latency."""

    kind: str
    node: str
    due_time: float
    milliseconds: float


def enter_network_namespace() -> None:
    """Start this script again in a network namespace of its own, unless it has one. It needs root."""
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--net", sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", command, os.environ | {NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)


def list_nodes(cluster_directory: Path) -> list[Node]:
    """Return the nodes with their current processes."""
    entries = read_nodes(cluster_directory)
    return [Node(*(entry[field] for field in Node._fields)) for entry in entries]


def fetch_metrics(node: Node) -> dict[str, float]:
    """Return the metrics of `node` by name and labels, without the common prefix."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node.http_address}/metrics") as response:
        lines = response.read().decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name.removeprefix("rumordb_"): float(value) for name, value in samples}


def is_reconciled(node: Node) -> bool:
    """Return whether `node` knows the commits of all regions, and its replicas hold them."""
    prefixes = ("replication_lag_seconds", "missing_commits")
    return not any(
        value for name, value in fetch_metrics(node).items() if name.startswith(prefixes)
    )


def wait_for_query(node: Node) -> None:
    """Return once `node` is working on a query."""
    deadline = time.time() + 120
    while fetch_metrics(node)["running_queries"] == 0:
        if time.time() > deadline:
            raise TimeoutError(f"node {node.name} has run no query for 120 s")
        time.sleep(0.005)


def kill_node(node: Node) -> None:
    """Send SIGKILL to `node`, and wait until its process has ended."""
    with open(os.pidfd_open(node.pid)) as process:
        os.kill(node.pid, signal.SIGKILL)
        select.select([process], [], [])


def sleep_until(unix_time: float) -> None:
    """Return at `unix_time`, or at once if that has passed."""
    time.sleep(max(0, unix_time - time.time()))


@contextmanager
def run_drivers(
    cluster_directory: Path, scale: float, driver_options: list[list[str]]
) -> Iterator[None]:
    """Run one driver of wide rows for each list of options, and wait for them on exit."""
    drivers = []
    try:
        for index, options in enumerate(driver_options):
            command = [
                *(str(BENCH_BINARY), "drive", f"--scale={scale}", "--wide", *options),
                f"--cluster={cluster_directory}/cluster.json",
                f"--record={cluster_directory}/driver{index}.record",
                f"--requests={cluster_directory}/driver{index}.csv",
            ]
            drivers.append(subprocess.Popen(command, stdout=sys.stderr))
        yield
        for driver in drivers:
            if driver.wait() != 0:
                raise subprocess.CalledProcessError(driver.returncode, driver.args)
    finally:
        for driver in drivers:
            driver.kill()


def read_requests(cluster_directory: Path) -> list[Request]:
    """Return the requests of all drivers of `run_drivers`."""
    requests = []
    for path in cluster_directory.glob("driver*.csv"):
        with path.open() as file:
            for row in csv.DictReader(file):
                times = float(row["due_time"]), float(row["milliseconds"])
                requests.append(Request(row["request"], row["node"], *times))
    return requests


def verify_answers(cluster_directory: Path, scale: float) -> bool:
    """Print the verdict on the drivers' answers, and return whether none was wrong."""
    records = cluster_directory.glob("driver*.record")
    command = [str(BENCH_BINARY), "verify", f"--scale={scale}", *map(str, records)]
    verdict = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    print(verdict)
    return bool(verdict["wrong_count"] == 0)


def list_failures(requests: Iterable[Request]) -> list[Request]:
    """Return the queries and commits that failed."""
    return [
        request
        for request in requests
        if request.kind in (MAIN_QUERY, COMMIT) and math.isinf(request.milliseconds)
    ]


def compute_percentile(requests: Iterable[Request], kind: str, percent: int) -> float:
    """Return the nearest-rank percentile of the requests of `kind`, in milliseconds."""
    latencies = sorted(request.milliseconds for request in requests if request.kind == kind)
    return latencies[math.ceil(len(latencies) * percent / 100) - 1] if latencies else math.nan


def print_latencies(title: str, groups: dict[str, list[Request]]) -> None:
    """Print a Markdown table with one row for each group."""
    print(f"| {title} | queries | query median / p99, ms | commit median / p99, ms |")
    print("| --- | --: | --: | --: |")
    for name, requests in groups.items():
        query_count = sum(request.kind == MAIN_QUERY for request in requests)
        query, commit = (
            " / ".join(f"{compute_percentile(requests, kind, rank):.1f}" for rank in (50, 99))
            for kind in (MAIN_QUERY, COMMIT)
        )
        print(f"| {name} | {query_count} | {query} | {commit} |")


def report_conditions(conditions: dict[str, bool]) -> int:
    """Print which conditions hold, and return the exit status."""
    for description, is_met in conditions.items():
        print(f"{'met' if is_met else 'MISSED'}: {description}")
    return int(not all(conditions.values()))
