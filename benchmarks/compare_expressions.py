"""Find the queries and the functions in which rumordb is slowest relative to DuckDB.

`stars` generates star queries from a seed. `functions` applies each function, operator, cast and
aggregate to the sales. Both check every answer against DuckDB's, and print a Markdown table with
the lowest speedup first. The exit status is 1 if an answer differs or a query fails.
"""

import argparse
import math
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import psycopg
from function_queries import list_function_queries
from local_cluster import connect_to_cluster, start_loaded_cluster, wait_until_compacted
from peers import load_duckdb
from star_queries import EXTRA_TABLES_SQL, generate_star_queries
from workload import QueryExecutor, generate_files

# Gives DuckDB the meaning that the queries have in PostgreSQL.
DUCKDB_SETUP_SQL = Path(__file__).with_name("duckdb_compatibility.sql").read_text()
# DuckDB computes quotients and averages in floating point. Exact results must be equal.
FLOAT_TOLERANCE = 1e-8


@dataclass
class Measurement:
    """The runs of one query on one engine. A failed query has no rows and infinite times."""

    rows: list[Sequence[object]] | None = None
    first_seconds: float = math.inf
    seconds: float = math.inf
    cpu_seconds: float = math.inf


@dataclass
class Comparison:
    """One query on both engines."""

    name: str
    rumordb: Measurement
    duckdb: Measurement
    is_correct: bool

    def compute_speedup(self, metric: str) -> float:
        """Return DuckDB's time over rumordb's, for the field `metric` of a measurement."""
        return float(getattr(self.duckdb, metric) / getattr(self.rumordb, metric))


def main() -> int:
    """Run the comparison and return the exit status."""
    arguments = parse_arguments()
    queries = list_function_queries()
    if arguments.suite == "stars":
        queries = generate_star_queries(arguments.seed, arguments.count)
    with ExitStack() as stack:
        work_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        data_directory = arguments.data_directory or work_directory
        if not arguments.data_directory:
            generate_files(arguments.scale, data_directory)
        if arguments.cluster_directory:
            connection = stack.enter_context(connect_to_cluster(arguments.cluster_directory))
        else:
            cluster = start_loaded_cluster(data_directory, work_directory / "c", arguments.nodes)
            connection = stack.enter_context(cluster)
            wait_until_compacted(work_directory)
        query_duckdb = stack.enter_context(load_duckdb(data_directory, work_directory, False))
        query_duckdb(DUCKDB_SETUP_SQL + EXTRA_TABLES_SQL)
        for statement in EXTRA_TABLES_SQL.split(";"):
            connection.execute(statement)
        connection.execute(f"SET statement_timeout = {1000 * arguments.timeout_seconds}")
        comparisons = [
            compare_query(
                name, sql, lambda sql: connection.execute(sql), query_duckdb, arguments.runs
            )
            for name, sql in queries.items()
            if re.search(arguments.filter, name)
        ]
        [(sale_count,)] = query_duckdb("SELECT count(*) FROM sales")
    print_report(comparisons, arguments.metric, int(str(sale_count)))
    return 0 if all(comparison.is_correct for comparison in comparisons) else 1


def parse_arguments() -> argparse.Namespace:
    """Parse the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=("stars", "functions"))
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    source.add_argument("--data-directory", type=Path, help="output of rumordb-bench generate")
    parser.add_argument("--cluster-directory", type=Path, help="a running cluster with that data")
    parser.add_argument("--nodes", type=int, default=12, help="the node count of a new cluster")
    parser.add_argument("--seed", type=int, default=1, help="of the star queries")
    parser.add_argument("--count", type=int, default=300, help="of the star queries")
    parser.add_argument("--filter", default="", help="a regular expression for the queries to run")
    parser.add_argument("--runs", type=int, default=2, help="repetitions after the first run")
    parser.add_argument("--timeout-seconds", type=int, default=60, help="for one run on rumordb")
    metrics = ("seconds", "first_seconds", "cpu_seconds")
    parser.add_argument("--metric", choices=metrics, default="seconds", help="ranks the queries")
    return parser.parse_args()


def compare_query(
    name: str, sql: str, query_rumordb: QueryExecutor, query_duckdb: QueryExecutor, run_count: int
) -> Comparison:
    """Run `sql` on both engines."""

    def read_cluster_cpu_seconds(_: float) -> float:
        [(seconds,)] = query_rumordb("SELECT sum(cpu_seconds) FROM system.last_query")
        return float(str(seconds))

    duckdb = measure_query(query_duckdb, sql, run_count, lambda start: time.process_time() - start)
    try:
        rumordb = measure_query(query_rumordb, sql, run_count, read_cluster_cpu_seconds)
    except psycopg.Error as error:
        print(f"{sql}: {error}", file=sys.stderr)
        rumordb = Measurement()
    is_correct = rumordb.rows is not None and are_answers_equal(rumordb.rows, duckdb.rows or [])
    rumordb.rows = duckdb.rows = None
    return Comparison(name, rumordb, duckdb, is_correct)


def measure_query(
    execute_query: QueryExecutor,
    sql: str,
    run_count: int,
    read_cpu_seconds: Callable[[float], float],
) -> Measurement:
    """Time a first run and `run_count` more. `read_cpu_seconds` gets a run's process_time()."""
    seconds, cpu_seconds = [], []
    for _ in range(1 + run_count):
        start, cpu_start = time.perf_counter(), time.process_time()
        rows = list(execute_query(sql))
        seconds.append(time.perf_counter() - start)
        cpu_seconds.append(read_cpu_seconds(cpu_start))
    return Measurement(rows, seconds[0], statistics.median(seconds[-run_count:]), min(cpu_seconds))


def are_answers_equal(left: list[Sequence[object]], right: list[Sequence[object]]) -> bool:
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


def print_report(comparisons: list[Comparison], metric: str, sale_count: int) -> None:
    """Print one row for each of `comparisons`, ranked by the speedup in `metric`, and a summary."""
    comparisons.sort(key=lambda comparison: comparison.compute_speedup(metric))
    print("| speedup | first s | s | DuckDB s | CPU ns/row | DuckDB CPU ns/row | query |")
    print("| --: | --: | --: | --: | --: | --: | --- |")
    for comparison in comparisons:
        ours, theirs = comparison.rumordb, comparison.duckdb
        cells = [f"{comparison.compute_speedup(metric):.2f}"]
        cells += [f"{value:.3f}" for value in (ours.first_seconds, ours.seconds, theirs.seconds)]
        cells += [f"{1e9 * run.cpu_seconds / sale_count:.1f}" for run in (ours, theirs)]
        name = comparison.name.replace("|", "\\|")
        print("|", " | ".join(cells), f"| `{name}`{'' if comparison.is_correct else ' WRONG'} |")
    speedups = [entry.compute_speedup(metric) for entry in comparisons if entry.is_correct]
    print(f"\n{len(comparisons) - len(speedups)} of {len(comparisons)} queries failed or differ.")
    if speedups:
        print(
            f"Speedup of the others in {metric}: geometric mean"
            f" {statistics.geometric_mean(speedups):.2f}, first percentile"
            f" {speedups[len(speedups) // 100]:.2f}, worst {speedups[0]:.2f}."
        )


if __name__ == "__main__":
    sys.exit(main())
