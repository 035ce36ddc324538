"""Measure loads, commits, the main query, a till and a large UPDATE with one build.

Each cluster prints one JSON line. A wrong answer ends the run with status 1. Run it for two builds
alternately to compare them.
"""

import argparse
import json
import os
import statistics
import tempfile
from pathlib import Path

import local_cluster
import psutil
import psycopg
from local_cluster import load_table, read_nodes, run_driver, start_cluster, wait_until_compacted
from measure_history import MAIN_QUERY, compute_answer
from measure_queries import check_answer, time_query
from measure_stores import (
    PUBLICATION_SQL,
    SALE_SQL,
    fetch_value,
    measure_call,
    start_store,
    wait_for_value,
)
from workload import TABLE_NAMES, generate_files

REPEAT_COUNT = 30
TILL_COMMIT_COUNT = 2000
UPDATE_PREDICATE = "store_id % 30 = 0"


def main() -> None:
    """Generate the files and measure the three clusters."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=local_cluster.node_binary)
    parser.add_argument(
        "--scale", type=float, default=0.02, help="the small clusters get a quarter"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory-mib", type=int, default=4096)
    parser.add_argument("--seconds", type=int, default=15, help="the duration of the writes")
    parser.add_argument("--rows-per-second", type=int, default=60_000)
    arguments = parser.parse_args()
    local_cluster.node_binary = arguments.binary.resolve()
    local_cluster.COMPACTION_IDLE_SECONDS = 3
    for measure_cluster, scale in (
        (measure_main_job, arguments.scale),
        (measure_single_node, arguments.scale / 4),
        (measure_till_and_update, arguments.scale / 4),
    ):
        with tempfile.TemporaryDirectory() as name:
            data_directory = Path(name, "data")
            generate_files(scale, data_directory, f"--seed={arguments.seed}")
            os.sync()
            report = measure_cluster(arguments, data_directory, Path(name, "cluster"))
        print(json.dumps(round_values(report), separators=(",", ":")), flush=True)


def round_values(report: dict[str, object]) -> dict[str, object]:
    """Return `report` with three decimals in each float."""
    return {
        name: round(value, 3) if isinstance(value, float) else value
        for name, value in report.items()
    }


def time_load(data_directory: Path, cluster_directory: Path) -> float:
    """Load all tables, and return the seconds that it takes."""
    return sum(
        measure_call(load_table, data_directory, cluster_directory, table) for table in TABLE_NAMES
    )


def measure_main_job(
    arguments: argparse.Namespace, data_directory: Path, cluster_directory: Path
) -> dict[str, object]:
    """Time the load, and the main query without writes and then under writes and price changes."""
    expected = compute_answer(data_directory, MAIN_QUERY)
    memory_option = f"--memory-mib={arguments.memory_mib}"
    with start_cluster(cluster_directory, arguments.nodes, memory_option) as connection:
        load_seconds = time_load(data_directory, cluster_directory)
        wait_until_compacted(cluster_directory)
        connection.execute("RESET rumordb.partial_aggregates")
        query_milliseconds = []
        for _ in range(2 + REPEAT_COUNT):
            seconds, rows = time_query(connection, MAIN_QUERY)
            check_answer(MAIN_QUERY, rows, expected)
            query_milliseconds.append(seconds * 1e3)
        *samples, report = run_driver(
            cluster_directory / "cluster.json",
            *("drive", f"--scale={arguments.scale}", f"--seed={arguments.seed}"),
            *(f"--seconds={arguments.seconds}", f"--rows-per-second={arguments.rows_per_second}"),
            *("--price-updates-per-second=100", "--queries-per-second=5"),
        )
        usages = [
            psutil.Process(node["pid"]).memory_info() for node in read_nodes(cluster_directory)
        ]
    paths = [path for path in cluster_directory.rglob("*") if path.is_file()]
    return {
        "load_seconds": load_seconds,
        "first_query_ms": query_milliseconds[0],
        "second_query_ms": query_milliseconds[1],
        "repeated_query_ms": statistics.median(query_milliseconds[2:]),
        "query_under_writes_ms": report["all_query_milliseconds"],
        "commit_ms": report["commit_milliseconds"],
        "rows_per_second": report["achieved_rows_per_second"],
        "answers": report["answers"],
        "cpu_seconds": samples[-1]["cpu_seconds"] - samples[0]["cpu_seconds"],
        "resident_mib_before_writes": samples[0]["resident_mebibytes"],
        "resident_mib": samples[-1]["resident_mebibytes"],
        "anonymous_mib": sum(usage.rss - usage.shared for usage in usages) >> 20,
        "disk_mib": sum(path.stat().st_size for path in paths) >> 20,
    }


def measure_single_node(
    arguments: argparse.Namespace, data_directory: Path, cluster_directory: Path
) -> dict[str, object]:
    """Time the load of one node."""
    expected = compute_answer(data_directory, MAIN_QUERY)
    with start_cluster(cluster_directory, 1, f"--memory-mib={arguments.memory_mib}") as connection:
        load_seconds = time_load(data_directory, cluster_directory)
        check_answer(MAIN_QUERY, time_query(connection, MAIN_QUERY)[1], expected)
    return {"single_node_load_seconds": load_seconds}


def measure_till_and_update(
    arguments: argparse.Namespace, data_directory: Path, cluster_directory: Path
) -> dict[str, object]:
    """Time the commits of a till beside three nodes, and then an UPDATE of a 30th of the sales."""
    with start_cluster(cluster_directory, 3, f"--memory-mib={arguments.memory_mib}") as office:
        time_load(data_directory, cluster_directory)
        office.execute(PUBLICATION_SQL)
        office.execute("GRANT INSERT ON sales TO PUBLIC")
        with (
            start_store(cluster_directory, 1) as (dsn, _),
            psycopg.connect(dsn, autocommit=True) as till,
        ):
            wait_until_compacted(cluster_directory)
            commit_milliseconds = [
                1e3 * measure_call(till.execute, SALE_SQL, (-number, 1, number))
                for number in range(1, TILL_COMMIT_COUNT + 1)
            ]
            wait_for_value(till, "SELECT pending_count FROM system.outbox", 0)
        wait_for_value(office, "SELECT count(*) FROM sales WHERE sale_id < 0", TILL_COMMIT_COUNT)
        row_count = fetch_value(office, f"SELECT count(*) FROM sales WHERE {UPDATE_PREDICATE}")
        expected = fetch_value(office, f"SELECT sum(quantity) + {row_count} FROM sales")
        update_sql = f"UPDATE sales SET quantity = quantity + 1 WHERE {UPDATE_PREDICATE}"
        update_seconds = measure_call(office.execute, update_sql)
        actual = fetch_value(office, "SELECT sum(quantity) FROM sales")
        assert actual == expected, f"sum(quantity) after the UPDATE is {actual}, not {expected}"
    return {
        "till_median_ms": statistics.median(commit_milliseconds),
        "till_p99_ms": statistics.quantiles(commit_milliseconds, n=100)[98],
        "updated_row_count": row_count,
        "update_seconds": update_seconds,
    }


if __name__ == "__main__":
    main()
