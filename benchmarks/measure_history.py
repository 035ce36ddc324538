"""Measure scans, restarts and inserts on a slice of the fleet, with ample memory and with little.

The slice has 3e7 sales that are drawn from all 4e7 items, so its dictionaries have the fleet's size.
`joins` runs the main query. `pages` runs a query without `items` at 256 MiB, where a node has as many
sales for each MiB as one with two years of them has at 4,096 MiB. `feed` changes a tenth of the
prices at scale 0.01, where a node owns as many items as in the fleet. `inserts` uses a table of random keys.
Exits with status 1 if an answer differs from DuckDB's. Needs Linux, and 4 GB on a disk.
"""

import argparse
import os
import random
import re
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from statistics import median

import duckdb
import local_cluster
import psycopg
from local_cluster import (
    Connection,
    connect_to_cluster,
    load_table,
    read_nodes,
    run_rumordb,
    start_cluster,
    wait_until_compacted,
)
from measure_cold_queries import evict_files
from measure_queries import check_answer, time_query
from workload import SQL_DIRECTORY, TABLE_NAMES, Rows, generate_files, read_queries

MAIN_QUERY = read_queries(SQL_DIRECTORY / "queries.sql")["revenue_by_region_week"]
STORE_QUERY = """SELECT region, date_trunc('week', sold_at), sum(quantity - discount)
                 FROM sales JOIN stores USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2"""
SALE_COUNT = 3e7
SCAN_COUNT = 15
# The time in which a node fetches the prices for the replicas that it does not usually scan.
BACKFILL_SECONDS = 25
STORED_KEY_COUNT = 45_000_000
INSERTED_KEY_COUNT = 60_000
ROWS_PER_INSERT = 20


def main() -> None:
    """Print one Markdown row for each run of each binary."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["joins", "pages", "feed", "inserts"])
    parser.add_argument("directory", type=Path, help="keeps the data for later calls")
    parser.add_argument("--binaries", type=Path, nargs="+", default=[local_cluster.node_binary])
    parser.add_argument(
        "--memory-mib", type=int, help="default: 256 for pages and inserts, or 4096"
    )
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    local_cluster.node_binary = arguments.binaries[0]
    data_directory, directory = arguments.directory / "data", arguments.directory / "sales"
    measure_case: Callable[[Path], list[str]]
    if arguments.case == "joins":
        measure_case = partial(measure_joins, load_slice(data_directory, directory, MAIN_QUERY))
        print("| binary | warm: CPU ns/row, ms | after a restart |")
    elif arguments.case == "pages":
        measure_case = partial(measure_pages, load_slice(data_directory, directory, STORE_QUERY))
        print("| binary | from the kernel's cache: CPU ns/row, ms | from disk |")
    elif arguments.case == "feed":
        data_directory, directory = arguments.directory / "small-data", arguments.directory / "feed"
        if not data_directory.exists():
            generate_files(0.01, data_directory)
        measure_case = partial(measure_feed, load_slice(data_directory, directory, MAIN_QUERY))
        print("| binary | before: CPU ns/row, ms | after a feed |")
    else:
        measure_case, directory = measure_inserts, arguments.directory / "events"
        load_random_keys(data_directory, directory)
        print("| binary | CPU µs/row |")
    memory_mib = arguments.memory_mib or (256 if arguments.case in ("pages", "inserts") else 4096)
    for path in directory.glob("config/*/node.toml"):
        setting = f"memory_limit_mib = {memory_mib}"
        path.write_text(re.sub(r"memory_limit_mib = \d+", setting, path.read_text()))
    for binary in arguments.binaries * arguments.runs:
        local_cluster.node_binary = binary
        print("|", *(f"{cell} |" for cell in [binary, *measure_case(directory)]), flush=True)


def load_slice(data_directory: Path, cluster_directory: Path, sql: str) -> Rows:
    """Load the slice unless that has been done, and return the answer of `sql`."""
    if not (data_directory / "sales.parquet").exists():
        generate_shard(1, 100, data_directory)
    expected = compute_answer(data_directory, sql)
    if not cluster_directory.exists():
        with start_cluster(cluster_directory, 3, "--threads=2", "--memory-mib=4096"):
            for table in TABLE_NAMES:
                load_table(data_directory, cluster_directory, table)
            wait_until_compacted(cluster_directory)
    return expected


def generate_shard(scale: float, shard_count: int, data_directory: Path) -> None:
    """Write one of `shard_count` shards of the sales at `scale`, and the items that they refer to."""
    generate_files(scale, data_directory, f"--shard-count={shard_count}")
    items_path, sales_path = data_directory / "items.parquet", data_directory / "sales.parquet"
    with duckdb.connect(config={"threads": 4}) as peer:
        # The shard lacks most sold items, so each of those gets the values of one that it has.
        peer.execute(f"CREATE TABLE shard AS FROM '{items_path}'")
        [(item_count,)] = peer.execute("SELECT count(*) FROM shard").fetchall()
        peer.execute(f"""
            COPY (SELECT sold.item_id, shard.* EXCLUDE (item_id)
                  FROM (SELECT DISTINCT item_id, (hash(item_id) % {item_count})::BIGINT AS row_id
                        FROM '{sales_path}') sold
                  JOIN shard ON shard.rowid = row_id ORDER BY 1) TO '{items_path}'""")


def compute_answer(data_directory: Path, sql: str) -> Rows:
    """Return DuckDB's answer of `sql` on the files of `data_directory`."""
    with duckdb.connect(config={"threads": 4}) as peer:
        for table in TABLE_NAMES:
            peer.execute(f"CREATE VIEW {table} AS FROM '{data_directory / table}.parquet'")
        return peer.execute(sql).fetchall()


def measure_joins(expected: Rows, cluster_directory: Path) -> list[str]:
    """Return the costs of the main query."""
    with run_cluster(cluster_directory) as connection, update_items(cluster_directory):
        measure_query(connection, MAIN_QUERY, expected, 1)
        time.sleep(BACKFILL_SECONDS)
        warm = measure_query(connection, MAIN_QUERY, expected, SCAN_COUNT)
    with run_cluster(cluster_directory) as connection:
        return [warm, measure_query(connection, MAIN_QUERY, expected, 1)]


def measure_feed(expected: Rows, cluster_directory: Path) -> list[str]:
    """Return the costs of the main query before and after a change of a tenth of the prices."""
    with run_cluster(cluster_directory) as connection:
        warm = measure_query(connection, MAIN_QUERY, expected, SCAN_COUNT)
        # The first feed also makes the owners index `items`, unless the first query has.
        for _ in range(2):
            # The values stay, so that the answer does. The nodes cannot tell that from a change.
            connection.execute("UPDATE items SET price = price * 1 WHERE item_id % 10 = 3")
            connection.execute("CALL rumordb.wait_until_visible()")
            after_feed = measure_query(connection, MAIN_QUERY, expected, 1)
    return [warm, after_feed]


def measure_pages(expected: Rows, cluster_directory: Path) -> list[str]:
    """Return the costs of a scan whose pages exceed the node's own cache."""
    with run_cluster(cluster_directory) as connection:
        warm = measure_query(connection, STORE_QUERY, expected, 3 * SCAN_COUNT)
    evict_files(cluster_directory)
    with run_cluster(cluster_directory) as connection:
        return [warm, measure_query(connection, STORE_QUERY, expected, 1)]


def measure_query(connection: Connection, sql: str, expected: Rows, run_count: int) -> str:
    """Return the medians of the CPU nanoseconds for each sale, and of the milliseconds."""
    cpu_seconds, seconds = measure_seconds(connection, sql, expected, run_count)
    return f"{cpu_seconds / SALE_COUNT * 1e9:.1f}, {seconds * 1e3:.0f}"


def measure_seconds(
    connection: Connection, sql: str, expected: Rows, run_count: int
) -> tuple[float, float]:
    """Return the medians of the CPU seconds and of the elapsed seconds."""
    cpu_seconds, wall_seconds = [], []
    for _ in range(run_count):
        seconds, rows = time_query(connection, sql)
        check_answer(sql, rows, expected)
        usage = connection.execute("SELECT sum(cpu_seconds) FROM system.last_query").fetchall()
        cpu_seconds.append(float(str(usage[0][0])))
        wall_seconds.append(seconds)
    return median(cpu_seconds), median(wall_seconds)


@contextmanager
def run_cluster(cluster_directory: Path) -> Iterator[Connection]:
    """Start an existing cluster, and stop it on exit. Queries on the connection scan every row."""
    run_rumordb("cluster", "start", "--data-dir", cluster_directory)
    try:
        with connect_to_cluster(cluster_directory) as connection:
            connection.execute("SET rumordb.join_strategy = semi_join")
            # An earlier release keeps no aggregates.
            with suppress(psycopg.Error):
                connection.execute("SET rumordb.partial_aggregates = off")
            yield connection
    finally:
        run_rumordb("cluster", "stop", "--data-dir", cluster_directory)


@contextmanager
def update_items(cluster_directory: Path) -> Iterator[None]:
    """Update up to 100 items a second meanwhile, in a column that the main query does not read."""
    has_ended = threading.Event()

    def run_updates(connection: Connection) -> None:
        while not has_ended.wait(0.01):
            statement = "UPDATE items SET unit_cost = 1 WHERE item_id = %s"
            connection.execute(statement, random.choice(items))

    with connect_to_cluster(cluster_directory) as connection:
        connection.execute("SET rumordb.session_token = ''")
        items = connection.execute("SELECT item_id FROM items LIMIT 10000").fetchall()
        thread = threading.Thread(target=run_updates, args=[connection])
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()


def load_random_keys(data_directory: Path, cluster_directory: Path) -> None:
    """Load one node with a table of random keys, unless that has been done."""
    if cluster_directory.exists():
        return
    data_directory.mkdir(parents=True, exist_ok=True)
    path = data_directory / "events.parquet"
    keys = f"SELECT (hash(range) >> 1)::BIGINT AS id FROM range({STORED_KEY_COUNT})"
    duckdb.execute(f"COPY ({keys}) TO '{path}'")
    with start_cluster(cluster_directory, 1, "--threads=2", "--memory-mib=4096") as connection:
        connection.execute("CREATE TABLE events (id BIGINT PRIMARY KEY)")
        load_table(data_directory, cluster_directory, "events")
        wait_until_compacted(cluster_directory)
    path.unlink()


def measure_inserts(cluster_directory: Path) -> list[str]:
    """Return the CPU time of the node for each inserted row, once it has built its key filters."""

    def insert_rows(connection: Connection) -> float:
        for _ in range(INSERTED_KEY_COUNT // ROWS_PER_INSERT):
            rows = ", ".join(f"({random.getrandbits(63)})" for _ in range(ROWS_PER_INSERT))
            connection.execute(f"INSERT INTO events VALUES {rows}")
        connection.execute("CALL rumordb.wait_until_visible()")
        status = Path(f"/proc/{read_nodes(cluster_directory)[0]['pid']}/stat").read_text()
        return sum(map(int, status.rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    with run_cluster(cluster_directory) as connection:
        start_seconds, end_seconds = insert_rows(connection), insert_rows(connection)
    return [f"{(end_seconds - start_seconds) / INSERTED_KEY_COUNT * 1e6:.0f}"]


if __name__ == "__main__":
    main()
