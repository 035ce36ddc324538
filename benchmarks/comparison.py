"""Time queries on rumordb and DuckDB on the same cores, and compare every answer.

Both engines are loaded and restarted, and then run each query in turn. The result is a Markdown
table. The exit status is 1 if an answer differs.
"""

import argparse
import math
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from decimal import Decimal
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
import local_cluster
import psutil
from compare_peers import print_row
from local_cluster import Connection, load_table, read_nodes, run_cluster, wait_until_compacted
from workload import QueryExecutor, Rows, read_queries

NUMBER = int | float | Decimal
# Returns a time in seconds.
Clock = Callable[[], float]
# Writes a Parquet file for each table into a directory. Returns the DDL.
TableGenerator = Callable[[Path], str]


def build_argument_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser of the options that all comparisons have."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--scale-factor", type=Decimal, default=Decimal(1))
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--runs", type=int, default=5, help="timed runs after the first")
    parser.add_argument("--threads", type=int, help="query threads of each node")
    parser.add_argument("--memory-mib", type=int, help="memory limit of each node")
    parser.add_argument("--cpu-time", action="store_true", help="report CPU time, not wall time")
    parser.add_argument("--binary", type=Path, default=local_cluster.node_binary)
    parser.add_argument(
        "--directory", type=Path, help="keep the loaded tables there, or reuse them if it exists"
    )
    return parser


def write_tables(workload_directory: Path, macros: dict[str, str], output_directory: Path) -> str:
    """Run the queries of tables.sql with `macros`, write their rows, and return the DDL."""
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        for signature, expression in macros.items():
            connection.execute(f"CREATE MACRO {signature} AS {expression}")
        for table, sql in read_queries(workload_directory / "tables.sql").items():
            connection.sql(sql).write_parquet(str(output_directory / f"{table}.parquet"))
    return (workload_directory / "schema.sql").read_text()


@contextmanager
def start_engines(
    directory: Path, arguments: argparse.Namespace
) -> Iterator[tuple[Connection, duckdb.DuckDBPyConnection]]:
    """Open a cluster and a DuckDB database in `directory`, and close them on exit."""
    limits = {"threads": arguments.threads, "memory-mib": arguments.memory_mib}
    options = [f"--{name}={value}" for name, value in limits.items() if value]
    with (
        run_cluster(directory / "cluster", arguments.nodes, *options) as connection,
        duckdb.connect(directory / "peer.duckdb") as peer,
    ):
        peer.execute("SET enable_progress_bar = false")
        peer.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        if arguments.threads:
            peer.execute(f"SET threads = {arguments.nodes * arguments.threads}")
        yield connection, peer


def load_engines(
    generate_tables: TableGenerator, directory: Path, arguments: argparse.Namespace
) -> None:
    """Create `directory`, and load the generated tables into both engines."""
    directory.mkdir(parents=True)
    with start_engines(directory, arguments) as (connection, peer):
        connection.execute(generate_tables(directory))
        for path in sorted(directory.glob("*.parquet")):
            load_table(directory, directory / "cluster", path.stem)
            peer.read_parquet(str(path)).create(path.stem)
            path.unlink()
        peer.execute("CHECKPOINT")
        wait_until_compacted(directory / "cluster")


def run_comparison(
    generate_tables: TableGenerator,
    queries: dict[str, str] | None,
    arguments: argparse.Namespace,
    inexact_names: Sequence[str] = (),
) -> None:
    """Generate and load the tables, restart both engines, and print the times of each query.

    Without `queries`, it runs the file queries.sql that `generate_tables` writes. DuckDB's answers
    to the queries `inexact_names` are not exact, so only row counts are compared.
    """
    local_cluster.node_binary = arguments.binary
    with ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(TemporaryDirectory()), "data")
        if not directory.exists():
            load_engines(generate_tables, directory, arguments)
        connection, peer = stack.enter_context(start_engines(directory, arguments))
        engines: list[QueryExecutor] = [
            lambda sql: connection.execute(sql).fetchall(),
            lambda sql: peer.execute(sql).fetchall(),
        ]
        nodes = [psutil.Process(node["pid"]) for node in read_nodes(directory / "cluster")]
        cpu_clocks: list[Clock] = [
            lambda: time.process_time() + sum(sum(node.cpu_times()[:2]) for node in nodes),
            time.process_time,
        ]
        clocks = cpu_clocks if arguments.cpu_time else [time.perf_counter] * 2
        first_titles = ["first: rumordb", "DuckDB", "ratio"]
        print_row(["ms", *first_titles, "median (max): rumordb", "DuckDB", "ratio"])
        print_row(["---"] * 7)
        times = [
            compare_query(engines, clocks, name, sql, arguments.runs, name not in inexact_names)
            for name, sql in (queries or read_queries(directory / "queries.sql")).items()
        ]
    means = [statistics.geometric_mean(column) for column in zip(*times, strict=True)]
    print_row(["geometric mean", *format_times(means[:2]), *format_times(means[2:])])


def format_times(milliseconds: list[float]) -> list[str]:
    """Return the cells for the times of both engines and their ratio."""
    return [*(f"{value:.1f}" for value in milliseconds), f"{milliseconds[0] / milliseconds[1]:.2f}"]


def compare_query(
    engines: list[QueryExecutor],
    clocks: list[Clock],
    name: str,
    sql: str,
    run_count: int,
    is_exact: bool,
) -> list[float]:
    """Print the row of one query. Return each engine's first, and then median, milliseconds."""
    samples: list[list[float]] = [[] for _ in engines]
    for _ in range(1 + run_count):
        answers = []
        for execute_query, read_clock, milliseconds in zip(engines, clocks, samples, strict=True):
            start = read_clock()
            answers.append(execute_query(sql))
            milliseconds.append(1000 * (read_clock() - start))
        if not is_exact:
            answers = [[(True,) for _ in rows] for rows in answers]
        if not are_answers_equal(*answers):
            raise SystemExit(f"the answers to {name} differ")
    first_times = [runs[0] for runs in samples]
    later_samples = [runs[1:] or runs for runs in samples]
    medians = [statistics.median(runs) for runs in later_samples]
    cells = [f"{statistics.median(runs):.0f} ({max(runs):.0f})" for runs in later_samples]
    print_row([name, *format_times(first_times), *cells, f"{medians[0] / medians[1]:.2f}"])
    return first_times + medians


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
