"""Measure the dashboard mix under writes: from cold caches, at rising rates, and beside a runaway join.

Each phase prints one JSON line. The last line is the verdict on the answers of all phases.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import local_cluster
import psycopg
from workload import BINARY_DIRECTORY, TABLE_NAMES

WRITE_OPTIONS = [
    "--rows-per-second=3000",
    "--connections=140",
    "--price-updates-per-second=100",
    "--returns-per-second=10",
]
# The join has a row for each pair of sales of one store.
RUNAWAY_QUERY = """SELECT count(*) FROM sales a JOIN sales b ON a.store_id = b.store_id
    WHERE (a.sale_id + b.sale_id) % 7 = 0"""
DRAIN_SECONDS = 2


class DashboardDriver:
    """Runs the phases on one cluster, and keeps their records."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.program = str(BINARY_DIRECTORY / "rumordb-bench")
        self.scale_option = f"--scale={arguments.scale}"
        self.directory = directory
        self.record_paths: list[Path] = []

    def run_phase(self, name: str, rate: int, seconds: int, *options: str) -> None:
        """Offer `rate` queries a second, and print the latencies and the CPU time of the nodes."""
        self.record_paths.append(self.directory / f"record-{len(self.record_paths)}")
        command = [
            *(self.program, "drive", self.scale_option, *WRITE_OPTIONS, "--dashboards", *options),
            f"--cluster={self.directory / 'cluster' / 'cluster.json'}",
            f"--queries-per-second={rate}",
            f"--seconds={seconds}",
            f"--record={self.record_paths[-1]}",
        ]
        *samples, report = map(json.loads, subprocess.check_output(command).splitlines())
        line = {
            "phase": name,
            "offered": rate,
            "completed": report.get("achieved_queries_per_second"),
            "p50_ms": report["all_query_milliseconds"]["p50"],
            "p99_ms": report["all_query_milliseconds"]["p99"],
            "cores": round((samples[-1]["cpu_seconds"] - samples[0]["cpu_seconds"]) / seconds, 1),
            "rows": report["achieved_rows_per_second"],
            "commit_p99": report["commit_milliseconds"]["p99"],
            "stale_p99": report["staleness_milliseconds"]["p99"],
        }
        print(json.dumps(line, separators=(",", ":")), flush=True)
        time.sleep(DRAIN_SECONDS)

    def verify_answers(self) -> None:
        subprocess.run([self.program, "verify", self.scale_option, *self.record_paths], check=True)


@contextmanager
def run_runaway_join(dsn: str) -> Iterator[None]:
    """Run RUNAWAY_QUERY as a role of its own, with default settings, until the block ends."""
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("CREATE USER runaway SUPERUSER PASSWORD 'runaway'")
        connection.execute("CALL rumordb.wait_until_visible()")
    with (
        psycopg.connect(dsn, autocommit=True, user="runaway", password="runaway") as connection,
        ThreadPoolExecutor(1) as executor,
    ):
        query = executor.submit(connection.execute, RUNAWAY_QUERY)
        try:
            yield
        finally:
            connection.cancel_safe()
        with suppress(psycopg.errors.QueryCanceled):
            query.result()
            raise RuntimeError("the runaway join has ended before the phase")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=local_cluster.node_binary)
    parser.add_argument("--scale", type=float, default=0.02)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory-mib", type=int, default=5120)
    parser.add_argument("--seconds", type=int, default=15, help="the length of each phase")
    parser.add_argument(
        "--rates",
        type=int,
        nargs="+",
        default=[1000, 1000, 2000, 3000],
        help="the offered queries a second of each phase, of which the first is cold",
    )
    parser.add_argument(
        "--comparison-rate",
        type=int,
        default=500,
        help="the rate of the phases with a runaway join and with a shared address, or 0 for none",
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    local_cluster.node_binary = arguments.binary
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        driver, seconds = DashboardDriver(arguments, directory), arguments.seconds
        data, cluster = directory / "data", directory / "cluster"
        command = [driver.program, "generate", driver.scale_option, str(data)]
        subprocess.run(command, check=True, stdout=sys.stderr)
        memory_option = f"--memory-mib={arguments.memory_mib}"
        stack.enter_context(local_cluster.start_cluster(cluster, arguments.nodes, memory_option))
        for table in TABLE_NAMES:
            local_cluster.load_table(data, cluster, table)
        time.sleep(2 * DRAIN_SECONDS)
        for index, rate in enumerate(arguments.rates):
            driver.run_phase("warm" if index else "cold", rate, seconds)
        if rate := arguments.comparison_rate:
            driver.run_phase("alone", rate, seconds)
            with run_runaway_join(local_cluster.read_dsn(cluster)):
                driver.run_phase("runaway", rate, seconds)
            driver.run_phase("shared address", rate, seconds, "--shared-address")
        driver.verify_answers()


if __name__ == "__main__":
    main()
