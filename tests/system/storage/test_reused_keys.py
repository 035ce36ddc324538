"""Keys that are written again after the expiry of their row.

With RUMORDB_WRITE_FIXTURE=1 and the binary of that commit, the repair test writes its archives instead.
"""

import os
import shutil
import tarfile
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_session, run_until_visible
from support.network_faults import connect_across_partition, heal_partition

DATED_UPSERT = (
    "INSERT INTO carts VALUES (%s, %s, 1)"
    " ON CONFLICT (id) DO UPDATE SET item_count = carts.item_count + 1"
)
INCREMENT = "UPDATE carts SET item_count = item_count + 1"
LIVE_TIME = "9000-01-01"
UPSERT = "INSERT INTO carts VALUES (%s, coalesce(%s::timestamptz, now()), 1) ON CONFLICT (id) DO UPDATE SET item_count = carts.item_count + 1"
SETUP = (
    "CREATE TABLE carts (id int PRIMARY KEY, day date NOT NULL); "
    "ALTER TABLE carts SET (retention_column = day, retention_period = '1 year')"
)


def write_reused_keys(cluster, is_crashed):
    """Reuse the keys 0 (one upsert), 1 (two) and 2 (two and a DELETE). The keys 3 to 99 get two upserts."""
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE carts (id int PRIMARY KEY, created_at timestamptz NOT NULL, item_count int)"
    )
    for row_id in [0, 1, 2] * 200 + [*range(3, 100)] * 2:
        connection.execute(DATED_UPSERT, (row_id, "2000-01-01" if row_id < 3 else LIVE_TIME))
    connection.execute(
        "ALTER TABLE carts SET (retention_column = created_at, retention_period = '1 year')"
    )
    wait_until(lambda: not fetch_rows(connection, "SELECT id FROM carts WHERE id = 0"))
    cluster.run_statements(
        f"INSERT INTO carts SELECT id, '{LIVE_TIME}', 0 FROM generate_series(-20, -1) id",
        "DELETE FROM carts WHERE id < 0",
        "VACUUM",
    )
    time.sleep(2)
    for row_id in [0, 1, 1, 2, 2]:
        connection.execute(DATED_UPSERT, (row_id, LIVE_TIME))
        connection.execute("CALL rumordb.wait_until_visible()")
    cluster.run_statements("DELETE FROM carts WHERE id = 2")
    assert fetch_rows(connection, "SELECT id FROM carts WHERE id < 3 ORDER BY id") == [
        (0,),
        (1,),
        (1,),
        (2,),
    ]
    time.sleep(35)  # A checkpoint stores the wrong flags.
    if is_crashed:
        cluster.run_statements(DATED_UPSERT % (0, f"'{LIVE_TIME}'"))
        with suppress(psycopg.OperationalError):
            connection.execute(
                f"{INCREMENT} WHERE id IN ({', '.join(map(str, [0, *range(3, 100)]))})"
            )
        wait_until(lambda: not cluster.get_process_ids(), description="the node has crashed")


def start_cluster_with_discarded_key(start_cluster, node_count, expired_write_count):
    """Return a cluster and a connection. Key 0 of carts has expired and is discarded; the keys 1 to 40 are live."""
    cluster = start_cluster(node_count=node_count)
    connection = connect_session(cluster)
    connection.execute(
        "CREATE TABLE carts (id int PRIMARY KEY, created_at timestamptz NOT NULL, item_count int)"
        " WITH (retention_column = created_at, retention_period = '1 hour')"
    )
    creation_time = fetch_value(connection, "SELECT now() - interval '3590 seconds'")
    for _ in range(expired_write_count):
        connection.execute(UPSERT, (0, creation_time))
    for row_id in [*range(1, 41)] * 2:
        connection.execute(UPSERT, (row_id, None))
    wait_until(
        lambda: not fetch_rows(connection, "SELECT id FROM carts WHERE id = 0"),
        description="key 0 has expired",
    )
    # An erasure in each partition discards the expired operations at once. Without it that takes a minute.
    connection.execute("INSERT INTO carts SELECT id, now(), 0 FROM generate_series(-20, -1) id")
    connection.execute("DELETE FROM carts WHERE id < 0")
    connection.execute("VACUUM")
    time.sleep(2)
    return cluster, connection


def run_and_publish(connection, statement, parameters=None):
    connection.execute(statement, parameters)
    connection.execute("CALL rumordb.wait_until_visible()")


@pytest.mark.parametrize("state", ["wrong-rows", "crashed"])
def test_start_repairs_a_directory_with_reused_keys(start_cluster, state):
    archive_path = Path(__file__).with_name(f"629d09a-reused-keys-{state}.tar.gz")
    cluster = start_cluster(node_count=1)
    cluster.kill_nodes()
    # The cluster id derives from the secret, so a constant one lets any cluster open the archive.
    (cluster.directory / "config/n0/cluster.secret").write_text("0" * 64)
    shutil.rmtree(cluster.directory / "n0")
    if "RUMORDB_WRITE_FIXTURE" in os.environ:
        cluster.start_nodes()
        write_reused_keys(cluster, state == "crashed")
        cluster.kill_nodes()
        with tarfile.open(archive_path, "w:gz") as archive:
            archive.add(cluster.directory / "n0", "n0")
        pytest.skip(f"wrote {archive_path}")
    shutil.unpack_archive(archive_path, cluster.directory)
    cluster.start_nodes()

    connection = cluster.connect()
    first_count, other_count = (3, 3) if state == "crashed" else (1, 2)
    expected = [(0, first_count), (1, 2), *((row_id, other_count) for row_id in range(3, 100))]
    query = "SELECT id, item_count FROM carts"
    wait_until(lambda: fetch_rows(connection, f"{query} WHERE id = 99") == expected[-1:])
    for _ in range(2):
        assert fetch_rows(connection, f"{query} ORDER BY id") == expected
        lookups = [
            fetch_rows(connection, f"{query} WHERE id = %s", (row_id,)) for row_id in range(100)
        ]
        assert [row for rows in lookups for row in rows] == expected
        assert connection.execute(INCREMENT).rowcount == len(expected)
        expected = [(row_id, count + 1) for row_id, count in expected]
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == []


@pytest.mark.parametrize(
    "expired_write_count", [100, 1], ids=["updated_before_expiry", "control_never_updated"]
)
def test_reused_key_of_an_expired_row_has_exactly_one_row(start_cluster, expired_write_count):
    """A key whose expired row was discarded takes a new row, which lookups find once and a DELETE removes."""
    _, connection = start_cluster_with_discarded_key(start_cluster, 1, expired_write_count)
    observed = []
    for statement, parameters in [
        (UPSERT, (0, None)),
        (UPSERT, (0, None)),
        ("DELETE FROM carts WHERE id = 0", None),
    ]:
        run_and_publish(connection, statement, parameters)
        lookup_rows = fetch_rows(connection, "SELECT item_count FROM carts WHERE id = 0")
        scan_rows = [
            (item_count,)
            for row_id, item_count in fetch_rows(connection, "SELECT id, item_count FROM carts")
            if row_id == 0
        ]
        observed.append((lookup_rows, scan_rows))
    assert observed == [([(1,)], [(1,)]), ([(2,)], [(2,)]), ([], [])]


@pytest.mark.parametrize(
    "expired_write_count", [100, 1], ids=["updated_before_expiry", "control_never_updated"]
)
def test_update_of_a_reused_key_ends_no_node(start_cluster, expired_write_count):
    """An UPDATE that includes the reused key of an expired row ends no node, now or after a restart."""
    cluster, connection = start_cluster_with_discarded_key(start_cluster, 3, expired_write_count)
    run_and_publish(connection, UPSERT, (0, None))
    run_and_publish(connection, UPSERT, (0, None))
    with suppress(psycopg.OperationalError):
        run_and_publish(connection, "UPDATE carts SET item_count = item_count + 1")
    time.sleep(3)
    running_counts = [len(cluster.get_process_ids())]
    cluster.start_nodes(check=False)
    time.sleep(3)
    running_counts.append(len(cluster.get_process_ids()))
    assert running_counts == [3, 3]


@pytest.mark.parametrize("deleted_id", [7, 8], ids=["reused_key", "control"])
def test_vacuum_changes_no_row_after_an_expiry_across_a_partition(start_cluster, deleted_id):
    def start_cluster_with_deletion():
        cluster = start_cluster()
        cluster.run_statements(
            SETUP,
            f"INSERT INTO carts VALUES ({deleted_id}, current_date)",
            f"DELETE FROM carts WHERE id = {deleted_id}",
        )
        return cluster

    cluster, majority, cut_off = connect_across_partition(start_cluster_with_deletion, "SELECT 1")
    cut_off.execute("INSERT INTO carts VALUES (7, current_date)")
    majority.execute("INSERT INTO carts VALUES (7, '2000-01-01')")
    wait_until(lambda: not fetch_rows(majority, "TABLE carts"), 60, "the row has expired")
    heal_partition(cluster, majority, cut_off)
    run_until_visible(majority, "SELECT 1")
    expected_rows = fetch_rows(majority, "TABLE carts")
    run_until_visible(majority, "VACUUM")
    assert fetch_rows(majority, "TABLE carts") == expected_rows


def test_vacuum_changes_no_row_after_a_deletion_that_the_expiry_has_not_seen(start_cluster):
    def start_cluster_with_row():
        cluster = start_cluster()
        cluster.run_statements(SETUP, "INSERT INTO carts VALUES (7, current_date)")
        return cluster

    cluster, majority, cut_off = connect_across_partition(start_cluster_with_row, "SELECT 1")
    cut_off.execute("DELETE FROM carts WHERE id = 7")
    cut_off.execute("INSERT INTO carts VALUES (7, current_date)")
    majority.execute("INSERT INTO carts VALUES (7, '2000-01-01')")
    wait_until(lambda: not fetch_rows(majority, "TABLE carts"), 60, "the row has expired")
    heal_partition(cluster, majority, cut_off)
    run_until_visible(majority, "SELECT 1")
    expected_rows = fetch_rows(majority, "TABLE carts")
    run_until_visible(majority, "VACUUM")
    assert fetch_rows(majority, "TABLE carts") == expected_rows
