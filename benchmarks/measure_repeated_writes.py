"""Measures price feeds and stock counters on a local cluster, and checks their results.

rumordb cluster start --data-dir DIR
python benchmarks/measure_repeated_writes.py --data-dir DIR feed --rows 20000 --updates 1000
python benchmarks/measure_repeated_writes.py --data-dir DIR counter --connections 48
python benchmarks/measure_repeated_writes.py --data-dir DIR backlog --decrements 10000000
"""

import argparse
import os
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import cycle, islice, repeat
from pathlib import Path
from statistics import mean, median

import psycopg
from local_cluster import read_nodes, run_rumordb

INITIAL_QUANTITY = 1_000_000_000
DECREMENT = "UPDATE stock SET quantity = quantity - 1 WHERE item = 1"
DECREMENTS_PER_TRANSACTION = 1000


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes = read_nodes(directory)
        self.dsns: list[str] = [node["dsn"] for node in self.nodes]

    def run_command(self, command: str, *arguments: str) -> None:
        run_rumordb("cluster", command, "--data-dir", self.directory, *arguments)

    def run_statements(self, *statements: str) -> None:
        """Runs `statements` at the first node, and waits until they are visible at all."""
        with psycopg.connect(self.dsns[0], autocommit=True) as connection:
            for statement in (*statements, "CALL rumordb.wait_until_visible()"):
                connection.execute(statement)

    def read_cpu_seconds(self) -> float:
        fields = [
            Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
            for node in self.nodes
        ]
        return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")

    def measure_call(self, function: Callable[[], object]) -> tuple[float, float]:
        """Returns the wall time of `function`, and the CPU time of all nodes meanwhile."""
        start_time, start_cpu_seconds = time.monotonic(), self.read_cpu_seconds()
        function()
        return time.monotonic() - start_time, self.read_cpu_seconds() - start_cpu_seconds

    def wait_for_row(self, query: str, expected: tuple[int, ...]) -> None:
        """Waits until `query` returns `expected` to a client of its own at each node."""
        deadline = time.monotonic() + 300
        for dsn in self.dsns:
            with psycopg.connect(dsn, autocommit=True) as connection:
                connection.execute("SET rumordb.session_token = ''")
                while (row := connection.execute(query).fetchone()) != expected:
                    assert time.monotonic() < deadline, (
                        f"{query} returns {row}, expected {expected}"
                    )
                    time.sleep(0.1)


def run_feed(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.run_statements(
        "DROP TABLE IF EXISTS prices",
        "CREATE TABLE prices (item_id bigint PRIMARY KEY, category text, brand text, "
        "price numeric(10, 2), unit_cost numeric(10, 2))",
        "INSERT INTO prices SELECT i, 'category-' || i % 100, 'brand-' || i % 5000, 0, i % 997 "
        f"FROM generate_series(1, {options.rows}) i",
    )
    samples = []
    for number in range(1, options.updates + 1):
        statement = f"UPDATE prices SET price = unit_cost + {number}"
        samples.append(cluster.measure_call(partial(cluster.run_statements, statement)))
    cluster.wait_for_row(
        "SELECT min(price - unit_cost), max(price - unit_cost) FROM prices", (options.updates,) * 2
    )
    for name, selected in [
        ("updates 2 to 21", samples[1:21]),
        ("last 20 updates", samples[-20:]),
        ("all updates", samples),
    ]:
        seconds, cpu_seconds = zip(*selected, strict=True)
        print(
            f"{name}: visible after a median of {median(seconds):.2f} s, "
            f"at most {max(seconds):.2f} s; "
            f"CPU median {median(cpu_seconds):.2f} s, mean {mean(cpu_seconds):.2f} s"
        )


def create_stock(cluster: Cluster) -> None:
    cluster.run_statements(
        "DROP TABLE IF EXISTS stock",
        "CREATE TABLE stock (item int PRIMARY KEY, quantity bigint CHECK (quantity >= 0))",
        f"INSERT INTO stock VALUES (1, {INITIAL_QUANTITY})",
    )


def send_single_decrements(dsn: str, seconds: float) -> int:
    count, end_time = 0, time.monotonic() + seconds
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("SET rumordb.session_token = ''")
        while time.monotonic() < end_time:
            count += connection.execute(DECREMENT, prepare=True).rowcount
    return count


def send_transactions(dsn: str, transaction_count: int) -> int:
    with psycopg.connect(dsn) as connection:
        for _ in range(transaction_count):
            connection.cursor().executemany(DECREMENT, [()] * DECREMENTS_PER_TRANSACTION)
            connection.commit()
    return transaction_count * DECREMENTS_PER_TRANSACTION


def run_counter(cluster: Cluster, options: argparse.Namespace) -> None:
    create_stock(cluster)
    dsns = islice(cycle(cluster.dsns), options.connections)
    counts: list[int] = []
    with ProcessPoolExecutor(options.connections) as pool:
        seconds, cpu_seconds = cluster.measure_call(
            lambda: counts.extend(pool.map(send_single_decrements, dsns, repeat(options.seconds)))
        )
    cluster.wait_for_row("SELECT quantity FROM stock", (INITIAL_QUANTITY - sum(counts),))
    print(
        f"{sum(counts) / seconds:.0f} decrements/s, {cpu_seconds / sum(counts) * 1e6:.0f} µs of CPU each"
    )


def run_backlog(cluster: Cluster, options: argparse.Namespace) -> None:
    """The first node is cut off and takes `options.decrements`. The others take a quarter as many."""
    create_stock(cluster)
    cluster.run_command("partition", cluster.nodes[0]["name"])
    dsns = [cluster.dsns[0]] * 8 + cluster.dsns[1:3]
    with ProcessPoolExecutor(len(dsns)) as pool:
        count = sum(
            pool.map(
                send_transactions,
                dsns,
                repeat(options.decrements // 8 // DECREMENTS_PER_TRANSACTION),
            )
        )
    cluster.run_command("heal")
    seconds, cpu_seconds = cluster.measure_call(
        lambda: cluster.wait_for_row("SELECT quantity FROM stock", (INITIAL_QUANTITY - count,))
    )
    print(
        f"{count} decrements are visible at every node {seconds:.1f} s after the heal; CPU {cpu_seconds:.1f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--data-dir", type=Path, required=True)
    commands = parser.add_subparsers(required=True)
    for name, function, defaults in [
        ("feed", run_feed, {"rows": 20_000, "updates": 1000}),
        ("counter", run_counter, {"connections": 48, "seconds": 20}),
        ("backlog", run_backlog, {"decrements": 10_000_000}),
    ]:
        command = commands.add_parser(name)
        command.set_defaults(function=function)
        for option, default in defaults.items():
            command.add_argument(f"--{option}", type=int, default=default)
    options = parser.parse_args()
    options.function(Cluster(options.data_dir), options)


if __name__ == "__main__":
    main()
