"""Measure a small aggregate, a burst of 50 queries, and a result of a million rows.

Exits with status 1 if an answer differs from DuckDB's on the Parquet files.
"""

import argparse
import csv
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import cycle, islice
from pathlib import Path

import peers
from local_cluster import (
    Connection,
    connect_to_node,
    read_dsn,
    read_nodes,
    start_loaded_cluster,
    wait_until_compacted,
)
from workload import (
    SQL_DIRECTORY,
    QueryExecutor,
    Rows,
    generate_files,
    normalize_rows,
    read_queries,
)

SMALL_AGGREGATES = {
    "stores by region": "SELECT region, count(*) FROM stores GROUP BY 1 ORDER BY 1",
    "one hour of one store": """SELECT count(*), sum(quantity) FROM sales WHERE store_id = 7
        AND sold_at >= TIMESTAMP '2026-10-05 12:00' AND sold_at < TIMESTAMP '2026-10-05 13:00'""",
}
SAMPLE_COUNT = 1000
BURST_SIZE = 50
LARGE_RESULT_COLUMNS = "sale_id, store_id, item_id, sold_at, quantity, discount"


def main() -> None:
    """Load a cluster and print one line for each measurement."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--runs", type=int, default=3, help="of the burst and the large result")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        data_directory, cluster_directory = Path(directory, "data"), Path(directory, "cluster")
        generate_files(arguments.scale, data_directory)
        with (
            start_loaded_cluster(data_directory, cluster_directory, arguments.nodes) as connection,
            peers.open_parquet_files(data_directory) as query_peer,
        ):
            wait_until_compacted(cluster_directory)
            for name, sql in SMALL_AGGREGATES.items():
                measure_latency(connection, name, sql, query_peer(sql))
            measure_bursts(cluster_directory, query_peer, arguments.runs)
            dsn = read_dsn(cluster_directory)
            measure_large_result(connection, dsn, query_peer, arguments.runs)


def measure_latency(connection: Connection, name: str, sql: str, expected: Rows) -> None:
    """Run `sql` SAMPLE_COUNT times in a row."""
    runs = [time_query(connection, sql) for _ in range(SAMPLE_COUNT)]
    for _, rows in runs:
        check_answer(sql, rows, expected)
    percentiles = statistics.quantiles((1000 * seconds for seconds, _ in runs), n=100)
    print(f"{name}: median {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms")


def measure_bursts(cluster_directory: Path, query_peer: QueryExecutor, run_count: int) -> None:
    """Run a mix of long and short queries one by one, and then at once through all nodes."""
    queries = read_queries(SQL_DIRECTORY / "queries.sql")
    queries |= read_queries(SQL_DIRECTORY / "fact_join.sql") | SMALL_AGGREGATES
    expected = {sql: query_peer(sql) for sql in queries.values()}
    mix = list(islice(cycle(expected), BURST_SIZE))
    nodes = islice(cycle(read_nodes(cluster_directory)), BURST_SIZE)
    with ExitStack() as stack, ThreadPoolExecutor(BURST_SIZE) as pool:
        connections = [stack.enter_context(connect_to_node(node["dsn"])) for node in nodes]
        for _ in range(run_count):
            serial_runs = list(map(time_query, connections, mix))
            start = time.perf_counter()
            runs = list(pool.map(time_query, connections, mix))
            burst_seconds = time.perf_counter() - start
            for sql, (_, rows) in zip(2 * mix, serial_runs + runs, strict=True):
                check_answer(sql, rows, expected[sql])
            serial_seconds = sum(seconds for seconds, _ in serial_runs)
            short_runs = [
                1000 * seconds
                for sql, (seconds, _) in zip(mix, runs, strict=True)
                if sql in SMALL_AGGREGATES.values()
            ]
            print(
                f"burst: {burst_seconds:.2f} s, {burst_seconds / serial_seconds:.2f} times serial;"
                f" short queries {statistics.median(short_runs):.0f} ms, max {max(short_runs):.0f}"
            )


def measure_large_result(
    connection: Connection, dsn: str, query_peer: QueryExecutor, run_count: int
) -> None:
    """Time a query until the client library holds its rows, and a COPY from psql's start to end."""
    psql = ["psql", "--no-psqlrc", dsn]
    [(last_id,)] = query_peer("SELECT sale_id FROM sales ORDER BY 1 LIMIT 1 OFFSET 999999")
    sql = f"SELECT {LARGE_RESULT_COLUMNS} FROM sales WHERE sale_id <= {last_id}"
    expected = sorted(list(map(str, row)) for row in query_peer(sql))
    for _ in range(run_count):
        start = time.perf_counter()
        cursor = connection.execute(sql)
        middle = time.perf_counter()
        output = subprocess.check_output([*psql, f"--command=COPY ({sql}) TO STDOUT CSV"])
        end = time.perf_counter()
        lines = output.splitlines()
        answers: list[Rows] = [cursor, csv.reader(line.decode() for line in lines)]
        if any(sorted(list(map(str, row)) for row in rows) != expected for rows in answers):
            raise SystemExit(f"the answer differs from DuckDB's: {sql}")
        print(f"{len(lines)} rows: SELECT {middle - start:.2f} s, COPY TO {end - middle:.2f} s")


def time_query(connection: Connection, sql: str) -> tuple[float, Rows]:
    """Return the seconds that `sql` takes, and its rows."""
    start = time.perf_counter()
    rows = connection.execute(sql, prepare=False).fetchall()
    return time.perf_counter() - start, rows


def check_answer(sql: str, rows: Rows, expected: Rows) -> None:
    """Exit unless `rows` equal `expected`."""
    if normalize_rows(rows) != normalize_rows(expected):
        raise SystemExit(f"the answer differs from DuckDB's: {sql}")


if __name__ == "__main__":
    main()
