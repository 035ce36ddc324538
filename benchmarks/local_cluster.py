"""A local rumordb cluster that holds the workload."""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import psycopg
from workload import BINARY_DIRECTORY, SCHEMA_SQL, TABLE_NAMES

# A comparison of builds assigns the binary of each.
node_binary = BINARY_DIRECTORY / "rumordb"

Connection = psycopg.Connection[tuple[object, ...]]

# Compaction has ended when no file has changed for this long.
COMPACTION_IDLE_SECONDS = 10


def run_rumordb(*arguments: str | Path) -> None:
    """Run the rumordb binary. Its output goes to standard error."""
    command = [node_binary, *arguments]
    subprocess.run(command, check=True, stdout=sys.stderr)


def connect_to_cluster(cluster_directory: Path) -> Connection:
    """Connect to the first node, as `connect_to_node` does."""
    return connect_to_node(read_dsn(cluster_directory))


def connect_to_node(dsn: str) -> Connection:
    """Open a connection on which no statement is prepared, and a repeated query scans again."""
    connection = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    # Release 0.2 has no partial aggregates, and refuses the parameter.
    with suppress(psycopg.errors.UndefinedObject):
        connection.execute("SET rumordb.partial_aggregates = off")
    return connection


def read_nodes(cluster_directory: Path) -> list[dict[str, Any]]:
    """Return the entries of cluster.json."""
    return list(json.loads((cluster_directory / "cluster.json").read_text())["nodes"])


def read_dsn(cluster_directory: Path) -> str:
    """Return the connection string of the first node."""
    return str(read_nodes(cluster_directory)[0]["dsn"])


@contextmanager
def run_cluster(
    cluster_directory: Path, node_count: int, *options: str, region_count: int = 3
) -> Iterator[Connection]:
    """Start or restart a cluster, and stop it on exit."""
    size_options = (f"--nodes={node_count}", f"--regions={min(region_count, node_count)}")
    run_rumordb("cluster", "start", "--data-dir", cluster_directory, *size_options, *options)
    try:
        with connect_to_cluster(cluster_directory) as connection:
            yield connection
    finally:
        run_rumordb("cluster", "stop", "--data-dir", cluster_directory)


@contextmanager
def start_cluster(
    cluster_directory: Path, node_count: int, *options: str, region_count: int = 3
) -> Iterator[Connection]:
    """Start a cluster in three regions, create the tables, and stop it on exit."""
    with run_cluster(
        cluster_directory, node_count, *options, region_count=region_count
    ) as connection:
        connection.execute(SCHEMA_SQL)
        yield connection


def load_table(data_directory: Path, cluster_directory: Path, table: str) -> None:
    """Load the Parquet file of `table`."""
    path = data_directory / f"{table}.parquet"
    run_rumordb("load", "--dsn", read_dsn(cluster_directory), "--table", table, path)


@contextmanager
def start_loaded_cluster(
    data_directory: Path, cluster_directory: Path, node_count: int, *options: str
) -> Iterator[Connection]:
    """Start a cluster, load the files of `data_directory`, and stop it on exit."""
    with start_cluster(cluster_directory, node_count, *options) as connection:
        for table in TABLE_NAMES:
            load_table(data_directory, cluster_directory, table)
        yield connection


def run_driver(cluster_file: Path, *arguments: str) -> list[dict[str, Any]]:
    """Run a subcommand of rumordb-bench, and return the lines of its report."""
    command = [str(BINARY_DIRECTORY / "rumordb-bench"), *arguments, f"--cluster={cluster_file}"]
    return [json.loads(line) for line in subprocess.check_output(command).splitlines()]


def wait_until_compacted(cluster_directory: Path) -> None:
    """Return once the nodes have stopped creating and removing files."""
    previous_paths: set[Path] = set()
    while (paths := set(cluster_directory.rglob("*"))) != previous_paths:
        previous_paths = paths
        time.sleep(COMPACTION_IDLE_SECONDS)
