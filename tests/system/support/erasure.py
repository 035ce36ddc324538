"""Expiry and `VACUUM`, and the search for erased values on disk."""

import shutil
import time
from contextlib import suppress
from pathlib import Path

import pytest

from support.cluster import fetch_value, wait_until
from support.connections import connect_separate_client
from support.node_states import fetch_unequal_partitions

ASSIGNED_TIMES = pytest.mark.parametrize(
    "assigned_time", ["now()", "excluded.seen_at"], ids=["later_time", "control_inserted_time"]
)


def find_files(cluster, secret):
    """Return the files of all nodes that hold the bytes `secret`."""
    while True:
        # A file that disappears may have been renamed, so the search starts again.
        with suppress(FileNotFoundError):
            return [
                str(path.relative_to(cluster.directory))
                for node in cluster.nodes
                for path in Path(node["data_directory"]).rglob("*")
                if not path.is_dir() and secret in path.read_bytes()
            ]


def run_vacuum(connection, statement="VACUUM"):
    """Run `statement`, and return its warnings."""
    notices = []
    connection.add_notice_handler(
        lambda notice: notices.append((notice.severity, notice.message_primary))
    )
    connection.execute("SET statement_timeout = '45s'")
    connection.execute(statement)
    return [message for severity, message in notices if severity == "WARNING"]


def set_retention_period(connection, day_count):
    """Shorten the period of `devices`, and wait until its expiry has removed all rows."""
    connection.execute(
        f"ALTER TABLE devices SET (retention_column = seen_at, retention_period = '{day_count} days')"
    )
    wait_until(
        lambda: fetch_value(connection, "SELECT count(*) FROM devices WHERE id > 0") == 0,
        description="all rows have expired",
    )


def discard_expired_rows(connection):
    """VACUUM discards the expired rows of a table with deletions at once, instead of after a minute."""
    connection.execute("INSERT INTO devices SELECT -i, now() FROM generate_series(1, 30) i")
    connection.execute("DELETE FROM devices WHERE id < 0")
    connection.execute("VACUUM")
    time.sleep(3)


def upsert_expired_keys_and_refill_node(cluster, assigned_time):
    """n2 is refilled after the first rows have left the disks, so only there the upserts are the first operations."""
    connection = connect_separate_client(cluster, 0)
    connection.execute("CREATE TABLE devices (id int PRIMARY KEY, seen_at timestamptz NOT NULL)")
    insert = (
        "INSERT INTO devices SELECT i, now() - interval '{} days' FROM generate_series(1, 100) i"
    )
    connection.execute(insert.format(100))
    set_retention_period(connection, 90)
    connection.execute(
        f"{insert.format(80)} ON CONFLICT (id) DO UPDATE SET seen_at = {assigned_time}"
    )
    discard_expired_rows(connection)
    cluster.kill_nodes(2)
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.start_nodes()
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 3, description="n2 is refilled")
    return connection


def expire_upserts_and_compare_digests(connection):
    set_retention_period(connection, 70)
    connection.execute("CALL rumordb.wait_until_visible()")
    wait_until(
        lambda: not fetch_unequal_partitions(connection),
        timeout_seconds=20,
        description="the replicas of each partition have equal digests",
    )
