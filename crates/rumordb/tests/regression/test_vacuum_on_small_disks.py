"""VACUUM beside expired rows on a small disk, and the text of conflicts after concurrent DDL."""

import os
import shutil
import subprocess
import time
from datetime import UTC, datetime, timedelta

import pytest
from conftest import fetch_value, wait_until
from test_history import connect_with_notices

RETENTION = "retention_column = seen_at, retention_period = '5 s'"


@pytest.fixture
def small_cluster(start_cluster, tmp_path):
    """One node with a disk of 256 MiB, of which 32 MiB are reserved."""
    directory = tmp_path / "cluster0"
    directory.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory]
    if subprocess.run(mount, check=False).returncode:
        pytest.skip("mounting a tmpfs needs root")
    cluster = start_cluster(node_count=1)
    yield cluster
    cluster.kill_nodes()
    subprocess.run(["umount", directory], check=True)


def create_events(connection, table):
    connection.execute(
        f"CREATE TABLE {table} (id int PRIMARY KEY, seen_at timestamptz NOT NULL, data bytea)"
    )


def copy_events(connection, table, ids, seen_at):
    """Insert rows of 4 KiB. Nine in ten have the time `seen_at`, and the others do not expire."""
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for row_id in ids:
            copy.write_row((row_id, seen_at if row_id % 10 else "2100-01-01", os.urandom(4096)))


def wait_for_expiry(connection, table):
    query = f"SELECT count(*) = 0 FROM {table} WHERE seen_at < '2099-01-01'"
    wait_until(lambda: fetch_value(connection, query), 150, f"the rows of {table} have expired")


def limit_free_space(cluster, free_mib):
    byte_count = shutil.disk_usage(cluster.directory).free - (free_mib << 20)
    (cluster.directory / "other_file").write_bytes(bytes(max(0, byte_count)))


@pytest.mark.load_sensitive
@pytest.mark.parametrize("free_mib", [36, pytest.param(256, id="control")])
def test_vacuum_needs_no_space_for_expired_rows(small_cluster, free_mib):
    """Each of 8 tables has 9 MiB, of which 1 MiB remains."""
    connection, notices = connect_with_notices(small_cluster, 0, has_token=True)
    tables = [f"events{index}" for index in range(8)]
    for table in tables:
        create_events(connection, table)
        copy_events(connection, table, range(2400), "2000-01-01")
    # Maintenance moves the rows from the log to segments.
    time.sleep(8)
    for table in tables:
        connection.execute(f"DELETE FROM {table} WHERE id = 0")
        connection.execute(f"ALTER TABLE {table} SET ({RETENTION})")
    for table in tables:
        wait_for_expiry(connection, table)
    time.sleep(3)
    limit_free_space(small_cluster, free_mib)
    connection.execute("VACUUM")
    assert notices == []


@pytest.mark.load_sensitive
def test_vacuum_needs_no_space_for_rows_that_have_just_expired(small_cluster):
    """The segment has 64 MiB, and the purge task has not yet erased its expired rows."""
    connection, notices = connect_with_notices(small_cluster, 0, has_token=True)
    create_events(connection, "events")
    for first_id in range(0, 16384, 2048):
        copy_events(connection, "events", range(first_id, first_id + 2048), "2000-01-01")
    # Maintenance merges the segments.
    time.sleep(8)
    connection.execute("DELETE FROM events WHERE id % 200 = 0")
    limit_free_space(small_cluster, 48)
    connection.execute(f"ALTER TABLE events SET ({RETENTION})")
    wait_for_expiry(connection, "events")
    connection.execute("VACUUM")
    assert notices == []


@pytest.mark.load_sensitive
@pytest.mark.parametrize("upsert_count", [200, pytest.param(0, id="control")])
def test_vacuum_frees_expired_rows_beside_refreshed_keys(small_cluster, upsert_count):
    """`events` is one segment of 64 MiB. Maintenance checks it after the expiry of id -1."""
    connection, notices = connect_with_notices(small_cluster, 0, has_token=True)
    create_events(connection, "events")
    connection.execute(f"ALTER TABLE events SET ({RETENTION})")
    connection.execute("INSERT INTO events VALUES (-1, now())")
    seen_at = datetime.now(UTC) + timedelta(seconds=80)
    for first_id in range(0, 16384, 2048):
        copy_events(connection, "events", range(first_id, first_id + 2048), seen_at)
    connection.execute(
        "CREATE TABLE visits (id int PRIMARY KEY, hit_count int DEFAULT 0,"
        f" seen_at timestamptz NOT NULL DEFAULT '2100-01-01') WITH ({RETENTION});"
        "INSERT INTO visits (id, seen_at)"
        " SELECT -id, now() + id * interval '0.2 s' FROM generate_series(1, 2500) AS id;"
        "INSERT INTO visits (id) SELECT generate_series(1, 2000)"
    )
    for _ in range(upsert_count):
        connection.execute(
            "INSERT INTO visits (id, seen_at) SELECT id, now() FROM generate_series(1, 2000) AS id"
            " ON CONFLICT (id) DO UPDATE SET hit_count = visits.hit_count + 1"
        )
    connection.execute("DELETE FROM events WHERE id % 200 = 0")
    time.sleep(max(0, (seen_at - datetime.now(UTC)).total_seconds()))
    wait_for_expiry(connection, "events")
    time.sleep(3)
    limit_free_space(small_cluster, 48)
    connection.execute("VACUUM")
    assert notices == []


@pytest.mark.parametrize("is_concurrent", [True, False], ids=["concurrent", "control"])
def test_replicas_list_lost_values_in_one_order(start_cluster, is_concurrent):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY)")
    additions = [f"ALTER TABLE items ADD COLUMN {column} int" for column in ("x", "y")]
    if not is_concurrent:
        cluster.run_statements(*additions)
    connections = [connect_with_notices(cluster, index, has_token=True)[0] for index in (0, 1)]
    cluster.partition_nodes(0)
    for connection, addition, column in zip(connections, additions, ("x", "y"), strict=True):
        if is_concurrent:
            connection.execute(addition)
        connection.execute(f"INSERT INTO items (id, {column}) VALUES (7, 1)")
    cluster.heal_partition()
    count_query, texts = "SELECT count(*) FROM system.conflicts", set()
    for index in (0, 1):
        connection, _ = connect_with_notices(cluster, index, has_token=True)
        wait_until(lambda reader=connection: fetch_value(reader, count_query) == 1, 60)
        # An isolated node reads its own replica.
        cluster.partition_nodes(index)
        time.sleep(5)
        texts.add(fetch_value(connection, "SELECT lost_values FROM system.conflicts"))
        cluster.heal_partition()
    assert len(texts) == 1, texts
