"""Record query times and answers in separate steps, so that several builds share one DuckDB run.

`load` fills an engine from DIRECTORY/data. `run` restarts it and saves each query's executions as
they end. `report` prints first/repeated milliseconds, and names each failed or differing query.
"""

import argparse
import pickle
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import duckdb
import local_cluster
import psycopg
from peers import limit_duration, load_duckdb
from ranking import DUCKDB_SETUP_SQL, are_answers_equal
from workload import SQL_DIRECTORY, QueryExecutor, read_queries


def main() -> None:
    """Run one step."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("step", choices=("load", "run", "report"))
    parser.add_argument("engine", help="duckdb, or NAME for the binary DIRECTORY/NAME/rumordb")
    parser.add_argument("sets", nargs="*", help="FILE_STEM:EXECUTION_COUNT")
    parser.add_argument("--timeout-seconds", type=int, default=20)
    arguments = parser.parse_args()
    directory = arguments.directory / arguments.engine
    directory.mkdir(exist_ok=True)
    local_cluster.node_binary = directory / "rumordb"
    counts = {stem: int(count) for stem, count in (text.split(":") for text in arguments.sets)}
    if arguments.step == "load":
        load_engine(directory)
    elif arguments.step == "report":
        for stem in counts:
            print_report(directory, stem)
    else:
        for stem in counts:
            for path in directory.glob(f"{stem}.*"):
                path.unlink()
        with open_engine(directory, arguments.timeout_seconds) as execute_query:
            for stem, count in counts.items():
                for name, sql in read_queries(SQL_DIRECTORY / f"{stem}.sql").items():
                    record_query(execute_query, sql, count, directory / f"{stem}.{name}")


def load_engine(directory: Path) -> None:
    """Load the workload into the engine that `directory` names."""
    data_directory = directory.with_name("data")
    if directory.name == "duckdb":
        with load_duckdb(data_directory, directory, False) as execute_query:
            execute_query(DUCKDB_SETUP_SQL)
        return
    with local_cluster.start_loaded_cluster(data_directory, directory / "c", 12):
        local_cluster.wait_until_compacted(directory)


@contextmanager
def open_engine(directory: Path, timeout_seconds: int) -> Iterator[QueryExecutor]:
    """Start the loaded engine of `directory`."""
    if directory.name == "duckdb":
        with duckdb.connect(directory / "workload.duckdb") as peer:
            peer.execute("SET enable_progress_bar = false")
            peer.execute(DUCKDB_SETUP_SQL.replace("CREATE", "CREATE OR REPLACE"))
            # Fills the buffer pool, as a load does.
            peer.execute("SELECT sum(hash(COLUMNS(*))) FROM sales").fetchall()
            yield limit_duration(peer, timeout_seconds)
        return
    options = ("--data-dir", directory / "c")
    local_cluster.run_rumordb("cluster", "start", *options, "--nodes=12", "--regions=3")
    try:
        time.sleep(3)
        with local_cluster.connect_to_cluster(directory / "c") as connection:
            connection.execute(f"SET statement_timeout = {1000 * timeout_seconds}")
            yield lambda sql: connection.execute(sql).fetchall()
    finally:
        local_cluster.run_rumordb("cluster", "stop", *options)


def record_query(execute_query: QueryExecutor, sql: str, count: int, path: Path) -> None:
    """Save the milliseconds and the rows, or the error, of `count` executions to `path`."""
    executions = []
    for _ in range(count):
        start = time.perf_counter()
        try:
            answer: object = execute_query(sql)
        except (psycopg.Error, duckdb.Error) as error:
            answer = str(error)
        executions.append((1000 * (time.perf_counter() - start), answer))
        path.write_bytes(pickle.dumps(executions))
        if isinstance(answer, str):
            return


def print_report(directory: Path, stem: str) -> None:
    """Print the recorded queries of the file `stem`, in order. `?` marks an unchecked answer."""
    cells = []
    for name in read_queries(SQL_DIRECTORY / f"{stem}.sql"):
        path = directory / f"{stem}.{name}"
        if not path.exists():
            break
        times, answers = zip(*pickle.loads(path.read_bytes()), strict=True)
        cell = f"{times[0]:.0f}" + (f"/{statistics.median(times[1:]):.0f}" if times[1:] else "")
        peer_path = directory.with_name("duckdb") / path.name
        expected = pickle.loads(peer_path.read_bytes())[0][1] if peer_path.exists() else ""
        if isinstance(answers[-1], str):
            cell += f"[{name}: {'timeout' if 'timeout' in answers[-1] else answers[-1][:90]}]"
        elif isinstance(expected, str):
            cell += "?"
        elif wrong := [rows for rows in answers if not are_answers_equal(rows, expected)]:
            pairs = zip(wrong[0], expected, strict=False)
            values = (pair for rows in pairs for pair in zip(*rows, strict=False))
            pair = next((p for p in values if not are_answers_equal([p[:1]], [p[1:]])), "row count")
            cell += f"[{name} WRONG {str(pair)[:90]}]"
        cells.append(cell)
    print(directory.name, stem, *cells)


if __name__ == "__main__":
    main()
