"""Upgrade six nodes one region at a time, write at every node in each phase, and check the rows."""

import argparse
import tempfile
import time
from pathlib import Path

import local_cluster
import psutil
import psycopg
from local_cluster import read_nodes, run_rumordb, start_cluster

NODE_COUNT = 6
ROWS_PER_INSERT = 1000
CONVERGENCE_TIMEOUT_SECONDS = 120


def wait_for_rows(dsn: str, query: str, expected_rows: list[tuple[object, ...]]) -> None:
    """Repeat `query` until it returns `expected_rows`."""
    deadline = time.monotonic() + CONVERGENCE_TIMEOUT_SECONDS
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("SET rumordb.session_token = ''")
        while (rows := connection.execute(query).fetchall()) != expected_rows:
            assert time.monotonic() < deadline, f"{query}: expected {expected_rows}, got {rows}"
            time.sleep(0.2)


def write_at_each_node(directory: Path) -> None:
    """Insert ROWS_PER_INSERT rows and increment the counter at each node."""
    for node in read_nodes(directory):
        with psycopg.connect(node["dsn"], autocommit=True) as connection:
            connection.execute("SET rumordb.session_token = ''")
            connection.execute(f"INSERT INTO events SELECT generate_series(1, {ROWS_PER_INSERT})")
            connection.execute("UPDATE counter SET total = total + 1 WHERE id = 1")
            print(node["name"], connection.execute("SELECT count(*) FROM events").fetchone())


def restart_region(directory: Path, region: str) -> None:
    """Stop the nodes of `region`, and start them with `local_cluster.node_binary`."""
    nodes = [node for node in read_nodes(directory) if node["region"] == region]
    processes = [psutil.Process(node["pid"]) for node in nodes]
    for process in processes:
        process.terminate()
    psutil.wait_procs(processes, timeout=30)
    run_rumordb("cluster", "start", "--data-dir", directory)


def main() -> None:
    """Print the row count that each node sees in each phase. Fail if a write is refused or lost."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path)
    arguments = parser.parse_args()
    local_cluster.node_binary = arguments.old_binary.resolve()
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(
            directory := Path(name), NODE_COUNT, "--threads=2", "--memory-mib=512"
        ) as connection,
    ):
        connection.execute(
            "CREATE TABLE events (n int); CREATE TABLE counter (id int PRIMARY KEY, total int); "
            "INSERT INTO counter VALUES (1, 0)"
        )
        connection.execute("CALL rumordb.wait_until_visible()")
        write_at_each_node(directory)
        local_cluster.node_binary = arguments.new_binary.resolve()
        regions = sorted({node["region"] for node in read_nodes(directory)})
        for region in regions:
            restart_region(directory, region)
            write_at_each_node(directory)
        write_count = NODE_COUNT * (1 + len(regions))
        for node in read_nodes(directory):
            query = "SELECT total, (SELECT count(*) FROM events) FROM counter"
            wait_for_rows(node["dsn"], query, [(write_count, write_count * ROWS_PER_INSERT)])
        query = "SELECT DISTINCT count(*), count(DISTINCT digest) FROM system.replicas"
        wait_for_rows(node["dsn"], f"{query} GROUP BY partition_id", [(3, 1)])
        print(f"every node has all {write_count} inserts and increments, and the digests are equal")


if __name__ == "__main__":
    main()
