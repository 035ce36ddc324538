"""Run queries on rumordb and DuckDB, check each answer, and rank the queries by their speedup."""

import argparse
import math
import statistics
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import UTC, date, datetime
from decimal import Decimal
from itertools import count
from pathlib import Path
from typing import Literal

import duckdb
import psycopg
from local_cluster import Connection
from peers import limit_duration
from workload import QueryExecutor

# Gives DuckDB the meaning that the queries have in PostgreSQL.
DUCKDB_SETUP_SQL = Path(__file__).with_name("duckdb_compatibility.sql").read_text()
# DuckDB computes quotients and averages in floating point. Exact results must be equal.
FLOAT_TOLERANCE = 1e-8
METRICS = ("first_seconds", "seconds", "cpu_seconds")

Answer = list[Sequence[object]]


@dataclass
class Measurement:
    """The times of one query on one engine. Those of a failed query are infinite."""

    first_seconds: float = math.inf
    seconds: float = math.inf
    cpu_seconds: float = math.inf


@dataclass
class Comparison:
    """One query on both engines. It is unchecked if DuckDB timed out, which counts as its time."""

    name: str
    rumordb: Measurement
    duckdb: Measurement
    status: Literal["equal", "unchecked", "WRONG"]
    sale_count: int

    def compute_speedup(self, metric: str) -> float:
        """Return DuckDB's time over rumordb's, for the field `metric` of a measurement."""
        return float(getattr(self.duckdb, metric) / getattr(self.rumordb, metric))


class Engines:
    """A cluster and a DuckDB database that have the same tables."""

    def __init__(
        self, connection: Connection, peer: duckdb.DuckDBPyConnection, timeout_seconds: int
    ) -> None:
        self.connection, self.peer, self.timeout_seconds = connection, peer, timeout_seconds
        connection.execute(f"SET statement_timeout = {1000 * timeout_seconds}")
        peer.execute(DUCKDB_SETUP_SQL)
        # This also fills DuckDB's buffer pool.
        [(self.sale_count, *_)] = peer.sql(
            "SELECT count(*), sum(hash(COLUMNS(*))) FROM sales"
        ).fetchall()

    def compare_query(self, name: str, sql: str, run_count: int, peer_run_count: int) -> Comparison:
        """Run `sql` on each engine once, and then `run_count` or `peer_run_count` times."""
        query_peer, cpu_start = limit_duration(self.peer, self.timeout_seconds), time.process_time()
        comparison = Comparison(name, Measurement(), Measurement(), "equal", self.sale_count)
        expected = None
        try:
            comparison.duckdb, [expected, *_] = measure_query(
                query_peer, sql, peer_run_count, lambda start: time.process_time() - start
            )
        except duckdb.InterruptException:
            seconds = self.timeout_seconds
            comparison.duckdb = Measurement(seconds, seconds, time.process_time() - cpu_start)
            comparison.status = "unchecked"
        try:
            comparison.rumordb, answers = measure_query(
                self.connection.execute, sql, run_count, lambda _: self.read_cpu_seconds()
            )
            failures = [
                describe_difference(answer, expected)
                for answer in answers
                if expected is not None and not are_answers_equal(answer, expected)
            ]
        except psycopg.Error as error:
            failures = [str(error)]
        if failures:
            print(f"{name}: {failures[0]}", file=sys.stderr)
            comparison.status = "WRONG"
        return comparison

    def read_cpu_seconds(self) -> float:
        """Return the CPU time of the cluster's last query."""
        [(seconds,)] = self.connection.execute("SELECT sum(cpu_seconds) FROM system.last_query")
        return float(str(seconds))


def build_argument_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser of the options that all rankings have."""
    parser = argparse.ArgumentParser(description=description)
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    source.add_argument("--data-directory", type=Path, help="output of rumordb-bench generate")
    parser.add_argument("--nodes", type=int, default=12, help="rumordb's node count")
    parser.add_argument("--filter", default="", help="a regular expression for the queries to run")
    parser.add_argument("--runs", type=int, default=1, help="repetitions after the first run")
    parser.add_argument("--duckdb-runs", type=int, default=0, help="the same for DuckDB")
    parser.add_argument("--timeout-seconds", type=int, default=60, help="for one run")
    parser.add_argument("--metric", choices=METRICS, default="seconds", help="ranks the queries")
    return parser


def measure_query(
    execute_query: QueryExecutor,
    sql: str,
    run_count: int,
    read_cpu_seconds: Callable[[float], float],
) -> tuple[Measurement, list[Answer]]:
    """Time a first run and `run_count` more. `read_cpu_seconds` gets a run's process_time()."""
    seconds, cpu_seconds, answers = [], [], []
    for _ in range(1 + run_count):
        start, cpu_start = time.perf_counter(), time.process_time()
        answers.append(list(execute_query(sql)))
        seconds.append(time.perf_counter() - start)
        cpu_seconds.append(read_cpu_seconds(cpu_start))
    median_seconds = statistics.median(seconds[-run_count:])
    return Measurement(seconds[0], median_seconds, min(cpu_seconds)), answers


def are_answers_equal(left: Answer, right: Answer) -> bool:
    """Return whether the ordered rows `left` and `right` have equal values."""

    def normalize_value(value: object) -> object:
        if isinstance(value, datetime):
            return value.astimezone(UTC).replace(tzinfo=None) if value.tzinfo else value
        return datetime(value.year, value.month, value.day) if isinstance(value, date) else value

    def are_values_equal(one: object, other: object) -> bool:
        if isinstance(one, int | float | Decimal) and isinstance(other, float):
            return math.isclose(one, other, rel_tol=FLOAT_TOLERANCE, abs_tol=FLOAT_TOLERANCE)
        return normalize_value(one) == normalize_value(other)

    return len(left) == len(right) and all(
        all(map(are_values_equal, *rows)) for rows in zip(left, right, strict=True)
    )


def describe_difference(actual: Answer, expected: Answer) -> str:
    """Return the row counts and the first pair of rows that differ."""
    pairs = ((actual[index : index + 1], expected[index : index + 1]) for index in count())
    rows = next(pair for pair in pairs if not are_answers_equal(*pair))
    return f"got {rows[0]} among {len(actual)} rows, expected {rows[1]} among {len(expected)}"


def print_report(comparisons: list[Comparison], metric: str) -> None:
    """Print one row for each of `comparisons`, ranked by the speedup in `metric`, and a summary."""
    print("| speedup | first s | s | DuckDB s | CPU ns/row | DuckDB CPU ns/row | answer | query |")
    print("| --: | --: | --: | --: | --: | --: | --- | --- |")
    for entry in sorted(comparisons, key=lambda entry: entry.compute_speedup(metric)):
        ours, theirs = entry.rumordb, entry.duckdb
        cells = [f"{entry.compute_speedup(metric):.2f}"]
        cells += [f"{value:.3f}" for value in (ours.first_seconds, ours.seconds, theirs.seconds)]
        cells += [f"{1e9 * run.cpu_seconds / entry.sale_count:.1f}" for run in (ours, theirs)]
        cells += [entry.status, "`" + entry.name.replace("|", "\\|") + "`"]
        print("|", " | ".join(cells), "|")
    statuses = [entry.status for entry in comparisons]
    print(
        f"\nOf {len(statuses)} queries, {statuses.count('WRONG')} failed or differ,"
        f" and DuckDB timed out in {statuses.count('unchecked')}."
    )
    completed = [entry for entry in comparisons if entry.status != "WRONG"]
    for name in METRICS if completed else ():
        speedups = [entry.compute_speedup(name) for entry in completed]
        print(
            f"Speedup of {len(speedups)} in {name}: geometric mean"
            f" {statistics.geometric_mean(speedups):.2f}, worst {min(speedups):.2f},"
            f" {sum(speedup < 1 for speedup in speedups)} below 1."
        )
    print(flush=True)
