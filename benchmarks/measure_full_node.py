"""Measure one node that scans as many sales as a node of the fleet with two years of them.

The node stores one replica of 1.7e8 narrow sales. One node cannot own the fleet's 4e7 items, so it has
3.2 million, and 30% of the sales are spread evenly. A segment then has the fleet's million distinct items.
`scans` runs the main query beside price updates. `growth` compares the node with one that has only the
last tenth of the sales. Exits with status 1 if an answer differs from DuckDB's. Needs Linux, and 8 GB on a disk.
"""

import argparse
import os
import pickle
import re
import time
from contextlib import suppress
from pathlib import Path

import duckdb
import local_cluster
import psutil
import psycopg
from local_cluster import Connection, load_table, read_nodes, start_cluster, wait_until_compacted
from measure_history import MAIN_QUERY, measure_seconds, run_cluster, update_items
from workload import SQL_DIRECTORY, TABLE_NAMES, Rows, generate_files, read_queries

WEEK_QUERY = read_queries(SQL_DIRECTORY / "recent_queries.sql")["recent_last_week"]
SCALE = 1 / 18
SALE_COUNT = 3e9 * SCALE
EVEN_ITEM_COUNT = 1_000_000
LAST_TENTH_START = "2026-11-28 14:00"
WARM_SCAN_COUNT = 7
INSERT_COUNT = 2000
ROWS_PER_INSERT = 20
# The updates that precede the warm scans accumulate for this long.
UPDATE_SECONDS = 10


def main() -> None:
    """Print one Markdown row for each run of each binary."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["scans", "growth"])
    parser.add_argument("directory", type=Path, help="keeps the data for later calls")
    parser.add_argument("--binaries", type=Path, nargs="+", default=[local_cluster.node_binary])
    parser.add_argument("--memory-mib", type=int, nargs="+", default=[4096])
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    local_cluster.node_binary = arguments.binaries[0]
    answers = load_nodes(arguments.directory)
    if arguments.case == "scans":
        print(
            "| binary | MiB | cold: CPU ns/row, ms | warm | after a restart | from disk |",
            "the disk alone: MiB, ms |",
        )
    else:
        print("| binary | MiB | sales | restart, ms | week: CPU ms, ms | insert, CPU µs/row |")
    for binary in arguments.binaries * arguments.runs:
        local_cluster.node_binary = binary
        for memory_mib in arguments.memory_mib:
            for path in arguments.directory.glob("*/config/*/node.toml"):
                setting = f"memory_limit_mib = {memory_mib}"
                path.write_text(re.sub(r"memory_limit_mib = \d+", setting, path.read_text()))
            if arguments.case == "scans":
                rows = [measure_scans(answers[MAIN_QUERY], arguments.directory / "all")]
            else:
                paths = [arguments.directory / name for name in ("tenth", "all")]
                rows = [[path.name, *measure_growth(answers[WEEK_QUERY], path)] for path in paths]
            for cells in rows:
                print("|", *(f"{cell} |" for cell in [binary, memory_mib, *cells]), flush=True)


def load_nodes(directory: Path) -> dict[str, Rows]:
    """Load the nodes `all` and `tenth` unless that has been done, and return the queries' answers."""
    answer_path, data_directory = directory / "answers.pickle", directory / "data"
    if not answer_path.exists():
        with duckdb.connect(config={"threads": 8, "memory_limit": "6GB"}) as peer:
            generate_tables(peer, data_directory)
            answers = {sql: peer.execute(sql).fetchall() for sql in (MAIN_QUERY, WEEK_QUERY)}
            load_node(data_directory, directory / "all")
            tenth_path = data_directory / "tenth.parquet"
            peer.execute(
                f"COPY (FROM sales WHERE sold_at >= '{LAST_TENTH_START}') TO '{tenth_path}'"
            )
        tenth_path.replace(data_directory / "sales.parquet")
        load_node(data_directory, directory / "tenth")
        for path in data_directory.iterdir():
            path.unlink()
        answer_path.write_bytes(pickle.dumps(answers))
    return dict(pickle.loads(answer_path.read_bytes()))


def generate_tables(peer: duckdb.DuckDBPyConnection, data_directory: Path) -> None:
    """Write one file for each table, and give `peer` a view of each."""
    generate_files(SCALE, data_directory)
    # The ids of the generator are positive.
    statements = {
        "items": f"""FROM source UNION ALL
            SELECT * REPLACE (-4000037 * row_number() OVER () AS item_id)
            FROM (FROM source LIMIT {EVEN_ITEM_COUNT})""",
        "sales": f"""SELECT * REPLACE (CASE WHEN hash(sale_id) % 10 >= 3 THEN item_id
            ELSE -4000037 * (1 + hash(sale_id) // 10 % {EVEN_ITEM_COUNT})::BIGINT END AS item_id)
            FROM source""",
    }
    for table in TABLE_NAMES:
        path, new_path = data_directory / f"{table}.parquet", data_directory / "new.parquet"
        if table in statements:
            peer.execute(
                f"COPY (WITH source AS (FROM '{path}') {statements[table]}) TO '{new_path}'"
            )
            new_path.replace(path)
        peer.execute(f"CREATE VIEW {table} AS FROM '{path}'")


def load_node(data_directory: Path, cluster_directory: Path) -> None:
    """Create a cluster of one node with the files of `data_directory`."""
    with start_cluster(cluster_directory, 1, "--threads=2", "--memory-mib=4096"):
        for table in TABLE_NAMES:
            load_table(data_directory, cluster_directory, table)
        wait_until_compacted(cluster_directory)


def measure_scans(expected: Rows, cluster_directory: Path) -> list[str]:
    """Return the costs of the main query. The first execution finds no dimension column."""

    def measure_scan(connection: Connection, run_count: int) -> str:
        try:
            cpu_seconds, seconds = measure_seconds(connection, MAIN_QUERY, expected, run_count)
        except psycopg.errors.OutOfMemory:
            return "53200"
        return f"{cpu_seconds / SALE_COUNT * 1e9:.1f}, {seconds * 1e3:.0f}"

    for path in cluster_directory.rglob("dimension-cache"):
        path.unlink()
    with run_cluster(cluster_directory) as connection, update_items(cluster_directory):
        cells = [measure_scan(connection, 1)]
        time.sleep(UPDATE_SECONDS)
        cells.append(measure_scan(connection, WARM_SCAN_COUNT))
    with run_cluster(cluster_directory) as connection:
        cells.append(measure_scan(connection, 1))
        time.sleep(UPDATE_SECONDS)
        process = psutil.Process(read_nodes(cluster_directory)[0]["pid"])
        evict_open_files(process)
        start_byte_count = process.io_counters().read_bytes
        cells.append(measure_scan(connection, 1))
        byte_count = process.io_counters().read_bytes - start_byte_count
        evict_open_files(process)
    return [*cells, f"{byte_count >> 20}, {time_disk(cluster_directory, byte_count) * 1e3:.0f}"]


def evict_open_files(process: psutil.Process) -> None:
    """Remove the files of a node from the kernel's page cache, also those without a name."""
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if path.readlink().parent.name == "storage":
                with path.open("rb") as file:
                    os.fdatasync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_disk(cluster_directory: Path, byte_count: int) -> float:
    """Return the seconds of a sequential read of `byte_count` bytes of the segment files."""
    start_time, buffer = time.perf_counter(), bytearray(1 << 20)
    for path in sorted(cluster_directory.glob("*/storage/*.segment")):
        with path.open("rb", buffering=0) as file:
            while byte_count > 0 and (length := file.readinto(buffer)):
                byte_count -= length
    return time.perf_counter() - start_time


def measure_growth(expected: Rows, cluster_directory: Path) -> list[str]:
    """Return the costs of a restart, of a query of the last week, and of an insert."""
    start_time = time.perf_counter()
    with run_cluster(cluster_directory) as connection:
        cells = [f"{(time.perf_counter() - start_time) * 1e3:.0f}"]
        cpu_seconds, seconds = measure_seconds(
            connection, WEEK_QUERY, expected, 5 * WARM_SCAN_COUNT
        )
        cells.append(f"{cpu_seconds * 1e3:.1f}, {seconds * 1e3:.1f}")
    for path in cluster_directory.rglob("dimension-cache"):
        path.unlink()
    with run_cluster(cluster_directory) as connection:
        [(last_id,)] = connection.execute("SELECT max(sale_id) FROM sales").fetchall()
        sale_ids = iter(range(int(str(last_id)) + 1, 1 << 62))
        process = psutil.Process(read_nodes(cluster_directory)[0]["pid"])
        start_seconds = sum(process.cpu_times()[:2])
        for _ in range(INSERT_COUNT):
            # No query joins the store 0, so the answers stay.
            ids = [next(sale_ids) for _ in range(ROWS_PER_INSERT)]
            rows = ", ".join(f"({key}, 0, 0, NULL, '2027-01-04', 1, 0, NULL)" for key in ids)
            connection.execute(f"INSERT INTO sales VALUES {rows}")
        connection.execute("CALL rumordb.wait_until_visible()")
        cpu_seconds = sum(process.cpu_times()[:2]) - start_seconds
    return [*cells, f"{cpu_seconds / INSERT_COUNT / ROWS_PER_INSERT * 1e6:.1f}"]


if __name__ == "__main__":
    main()
