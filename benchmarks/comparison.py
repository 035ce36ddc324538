"""Time queries on rumordb and DuckDB on the same cores, and compare every answer.

Both engines are loaded first, and then run each query in turn. The result is a Markdown table. The
exit status is 1 if an answer differs.
"""

import argparse
import math
import statistics
import tempfile
import time
from collections.abc import Callable, Sequence
from decimal import Decimal
from pathlib import Path

import duckdb
from compare_peers import print_row
from local_cluster import load_table, start_cluster, wait_until_compacted
from workload import QueryExecutor, Rows

NUMBER = int | float | Decimal
# Writes a Parquet file for each table into a directory. Returns the DDL and the queries by name.
WorkloadGenerator = Callable[[Path], tuple[str, dict[str, str]]]


def build_argument_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser of the options that all comparisons have."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--scale-factor", type=Decimal, default=Decimal(1))
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--runs", type=int, default=5, help="timed runs after one warm-up run")
    return parser


def run_comparison(
    generate_workload: WorkloadGenerator,
    node_count: int,
    run_count: int,
    inexact_names: Sequence[str] = (),
) -> None:
    """Generate and load the tables, and print the times of each query.

    DuckDB's answers to the queries `inexact_names` are not exact, so only row counts are compared.
    """
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory, "cluster"), node_count) as connection,
        duckdb.connect(Path(directory, "peer.duckdb")) as peer,
    ):
        schema_sql, queries = generate_workload(Path(directory))
        connection.execute(schema_sql)
        peer.execute("SET enable_progress_bar = false")
        peer.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        for path in sorted(Path(directory).glob("*.parquet")):
            load_table(path.parent, Path(directory, "cluster"), path.stem)
            peer.read_parquet(str(path)).create(path.stem)
            path.unlink()
        peer.execute("CHECKPOINT")
        wait_until_compacted(Path(directory, "cluster"))
        engines: list[QueryExecutor] = [
            lambda sql: connection.execute(sql).fetchall(),
            lambda sql: peer.execute(sql).fetchall(),
        ]
        print_row(["median (max), ms", "rumordb", "DuckDB", "ratio"])
        print_row(["---"] * 4)
        medians = [
            compare_query(engines, name, sql, run_count, name not in inexact_names)
            for name, sql in queries.items()
        ]
    means = [statistics.geometric_mean(column) for column in zip(*medians, strict=True)]
    print_row(["geometric mean", *(f"{mean:.1f}" for mean in means), f"{means[0] / means[1]:.2f}"])


def compare_query(
    engines: list[QueryExecutor], name: str, sql: str, run_count: int, is_exact: bool
) -> list[float]:
    """Print the row of one query, and return the median milliseconds of each engine."""
    samples: list[list[float]] = [[] for _ in engines]
    for _ in range(1 + run_count):
        answers = []
        for execute_query, milliseconds in zip(engines, samples, strict=True):
            start = time.perf_counter()
            answers.append(execute_query(sql))
            milliseconds.append(1000 * (time.perf_counter() - start))
        if not is_exact:
            answers = [[(True,) for _ in rows] for rows in answers]
        if not are_answers_equal(*answers):
            raise SystemExit(f"the answers to {name} differ")
    medians = [statistics.median(runs[1:]) for runs in samples]
    cells = [f"{statistics.median(runs[1:]):.0f} ({max(runs[1:]):.0f})" for runs in samples]
    print_row([name, *cells, f"{medians[0] / medians[1]:.2f}"])
    return medians


def are_answers_equal(actual: Rows, expected: Rows) -> bool:
    """Compare rows in any order, since ties have none. DuckDB's quotients are floats."""

    def build_sort_key(row: Sequence[object]) -> list[str]:
        return [f"{float(value):.6g}" if isinstance(value, NUMBER) else str(value) for value in row]

    actual_values, expected_values = (
        [value for row in sorted(rows, key=build_sort_key) for value in row]
        for rows in (actual, expected)
    )
    return len(actual_values) == len(expected_values) and all(
        math.isclose(value, other)
        if isinstance(other, float) and isinstance(value, NUMBER)
        else value == other
        for value, other in zip(actual_values, expected_values, strict=True)
    )
