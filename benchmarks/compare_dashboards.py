"""Measure how many queries of the dashboard mix DuckDB and ClickHouse answer in a second, without writes.

Both tables of sales are sorted by week, store and time, and have indexes on the searched columns.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import chdb
import duckdb
from peers import CLICKHOUSE_COLUMNS, quote_text
from workload import BINARY_DIRECTORY, TABLE_NAMES, generate_files

QUERY_COUNT = 20_000
Client = Callable[[str], object]
ClientFactory = Callable[[], Client]


def load_duckdb(stack: ExitStack, directory: Path) -> ClientFactory:
    connection = stack.enter_context(duckdb.connect(directory / "dashboards.duckdb"))
    connection.execute("SET enable_progress_bar = false")
    for table in TABLE_NAMES:
        order = "date_trunc('week', sold_at), store_id, sold_at" if table == "sales" else "1"
        sql = f"CREATE TABLE {table} AS FROM read_parquet(?) ORDER BY {order}"
        connection.execute(sql, [str(directory / f"{table}.parquet")])
    for table, column in [("items", "item_id"), ("sales", "item_id"), ("sales", "customer_id")]:
        connection.execute(f"CREATE INDEX {table}_{column} ON {table} ({column})")
    connection.execute("CHECKPOINT")

    def open_client() -> Client:
        cursor = connection.cursor()
        return lambda sql: cursor.execute(sql).fetchall()

    return open_client


def load_clickhouse(stack: ExitStack, directory: Path) -> ClientFactory:
    def open_client() -> Client:
        connection = stack.enter_context(closing(chdb.connect(str(directory / "clickhouse"))))
        connection.query("SET session_timezone = 'UTC'")
        return lambda sql: connection.query(sql, "TSV").bytes()

    execute_query = open_client()
    for table, columns in CLICKHOUSE_COLUMNS.items():
        indexes, order = "", columns.split()[0]
        if table == "sales":
            order = "(toMonday(sold_at), store_id, sold_at)"
            indexes = (
                ", INDEX by_item item_id TYPE bloom_filter"
                ", INDEX by_customer customer_id TYPE bloom_filter, INDEX by_key sale_id TYPE minmax"
            )
        definition = columns.replace(" String", " LowCardinality(String)") + indexes
        execute_query(f"CREATE TABLE {table} ({definition}) ENGINE MergeTree ORDER BY {order}")
        path = quote_text(str(directory / f"{table}.parquet"))
        execute_query(f"INSERT INTO {table} SELECT * FROM file({path})")
        execute_query(f"OPTIMIZE TABLE {table} FINAL")
    return open_client


def measure_latencies(clients: list[Client], queries: Iterator[str], seconds: float) -> list[float]:
    """Let each client start queries for `seconds`, and return the ascending latencies."""
    deadline = time.monotonic() + seconds

    def run_client(execute_query: Client) -> list[float]:
        latencies = []
        while (start_time := time.monotonic()) < deadline:
            execute_query(next(queries))
            latencies.append(time.monotonic() - start_time)
        return latencies

    with ThreadPoolExecutor(len(clients)) as executor:
        return sorted(itertools.chain.from_iterable(executor.map(run_client, clients)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.02)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--clients", type=int, nargs="+", default=[8, 32])
    arguments = parser.parse_args()
    command = [str(BINARY_DIRECTORY / "rumordb-bench"), "print-dashboards"]
    command += [f"--scale={arguments.scale}", f"--count={QUERY_COUNT}"]
    texts = subprocess.check_output(command, text=True).splitlines()
    with tempfile.TemporaryDirectory() as directory:
        generate_files(arguments.scale, Path(directory))
        for engine, load_engine in [("duckdb", load_duckdb), ("clickhouse", load_clickhouse)]:
            with ExitStack() as stack:
                open_client = load_engine(stack, Path(directory))
                queries = itertools.cycle(texts)
                measure_latencies([open_client()], queries, arguments.seconds / 4)
                for client_count in arguments.clients:
                    clients = [open_client() for _ in range(client_count)]
                    start_time = time.monotonic()
                    latencies = measure_latencies(clients, queries, arguments.seconds)
                    line = {
                        "engine": engine,
                        "clients": client_count,
                        "completed": round(len(latencies) / (time.monotonic() - start_time), 1),
                        "p99_ms": round(1000 * latencies[len(latencies) * 99 // 100]),
                    }
                    print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
