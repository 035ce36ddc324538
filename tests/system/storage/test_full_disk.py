"""Writes, removals and maintenance on small and full disks."""

import itertools
import math
import os
import random
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, get_node_paths, run_rumordb, wait_until
from support.connections import (
    capture_error,
    connect_session,
    connect_with_notices,
    connect_with_token,
    run_until_visible,
)
from support.disk_faults import copy_events, create_events, limit_free_space
from support.node_states import wait_for_equal_digests

ADD_TIME_COLUMN = "ALTER TABLE blobs ADD created_at timestamptz NOT NULL DEFAULT '2000-01-01'"
SET_RETENTION = "ALTER TABLE blobs SET (retention_column = created_at, retention_period = '1 day')"
RETENTION = "retention_column = seen_at, retention_period = '5 s'"


def copy_blobs(connection, first_id, mib_count):
    with connection.cursor().copy("COPY blobs FROM STDIN") as copy:
        for index in range(16 * mib_count):
            copy.write_row((first_id + index, os.urandom(64 << 10)))


def insert_blobs(connection, row_ids):
    """Insert 64 KiB of incompressible data for each of `row_ids` into the table `blobs`, one commit each."""
    for row_id in row_ids:
        connection.execute("INSERT INTO blobs VALUES (%s, %s)", (row_id, os.urandom(64 << 10)))


def wait_for_expiry(connection, table):
    query = f"SELECT count(*) = 0 FROM {table} WHERE seen_at < '2099-01-01'"
    wait_until(lambda: fetch_value(connection, query), 150, f"the rows of {table} have expired")


@pytest.mark.load_sensitive
def test_node_with_a_full_disk_can_be_drained(start_cluster_with_small_disk, spawn_node):
    cluster, _ = start_cluster_with_small_disk(2)
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory)
    spawn_node(*get_node_paths(cluster, 3))
    run_rumordb("admin", "status", "--data-dir", cluster.directory, "--wait")
    cluster.run_statements("CREATE TABLE blobs (id int PRIMARY KEY, data bytea)")
    insert_blobs(cluster.connect(0), range(2000))
    connection = cluster.connect(2)
    wait_until(
        lambda: capture_error(connection, "INSERT INTO blobs VALUES (-1, '')"),
        description="n2 refuses writes",
    )
    run_rumordb("admin", "remove-node", "--data-dir", cluster.directory, "n2", timeout_seconds=120)
    assert fetch_value(cluster.connect(0), "SELECT count(*) FROM blobs WHERE id >= 0") == 2000


@pytest.mark.xfail(reason="a known issue")
@pytest.mark.load_sensitive
def test_expiry_frees_replicas_that_refuse_rows(start_cluster_with_small_disks):
    cluster = start_cluster_with_small_disks(4, [1, 2, 3])
    cluster.run_statements(ADD_TIME_COLUMN)
    writer, full_writer = connect_session(cluster), connect_session(cluster, 1)
    for index in range(400):
        insert_blobs(writer, range(4 * index, 4 * index + 4))
    wait_until(lambda: capture_error(full_writer, "INSERT INTO sales VALUES (1)"))
    writer.execute(SET_RETENTION)
    wait_until(lambda: not capture_error(full_writer, "INSERT INTO sales VALUES (1)"), 100)


@pytest.mark.xfail(reason="a known issue")
@pytest.mark.load_sensitive
def test_conflicts_are_readable_after_a_truncate_behind_refused_rows(
    start_cluster_with_small_disks,
):
    cluster = start_cluster_with_small_disks(4, [1, 2, 3])
    cluster.run_statements("INSERT INTO sales SELECT generate_series(1, 100)")
    writer, reader = connect_session(cluster), connect_session(cluster, 1)
    insert_blobs(writer, range(1600))
    writer.execute("TRUNCATE sales")
    time.sleep(80)
    assert not capture_error(reader, "TABLE system.conflicts")


@pytest.mark.load_sensitive
def test_drop_table_frees_full_disk_whose_backlog_has_rows_of_other_tables(
    start_cluster_with_small_disk,
):
    cluster, _ = start_cluster_with_small_disk(2)
    cluster.run_statements(
        "CREATE TABLE blobs (id int PRIMARY KEY, data bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
    )
    connections = [cluster.connect(0), cluster.connect(1)]
    for index in range(400):
        insert_blobs(connections[index >= 100], range(4 * index, 4 * index + 4))
        connections[1].execute("INSERT INTO sales VALUES (%s)", [index])
    connection = cluster.connect(2)
    wait_until(
        lambda: capture_error(connection, "INSERT INTO sales VALUES (0)"),
        description="n2 refuses writes",
    )
    connections[1].execute("DROP TABLE blobs")
    wait_until(
        lambda: not capture_error(connection, "INSERT INTO sales VALUES (400)"),
        240,
        "n2 accepts writes",
    )
    query = "SELECT bool_and(is_equal) FROM (SELECT count(DISTINCT digest) = 1 AND count(*) = 3 AS is_equal FROM system.replicas GROUP BY partition_id) p"
    wait_until(lambda: fetch_value(connections[0], query), 120, "the replicas are equal")
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 401


@pytest.mark.load_sensitive
@pytest.mark.parametrize("mib_count", [22, pytest.param(12, id="control")])
def test_acknowledged_copy_is_readable_on_a_disk_with_free_space(
    start_cluster, tmp_path, mib_count
):
    """The only node has a disk of 64 MiB, of which over 40 MiB stay free."""
    directory = tmp_path / "cluster0"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, data bytea)")
    with connection.cursor().copy("COPY blobs FROM STDIN") as copy:
        for index in range(256 * mib_count):
            copy.write_row((index, os.urandom(4096)))
    assert fetch_value(connection, "SELECT count(*) FROM blobs") == 256 * mib_count
    connection.execute("DROP TABLE blobs")


@pytest.mark.load_sensitive
@pytest.mark.parametrize("mib_count", [1, 9])
def test_single_node_refuses_the_commit_that_does_not_fit_and_drops_its_table(
    start_cluster_with_small_disks, mib_count
):
    cluster = start_cluster_with_small_disks(1, [0])
    connection, directory, row_count = (
        cluster.connect(),
        Path(cluster.nodes[0]["data_directory"]),
        0,
    )
    connection.execute("INSERT INTO sales VALUES (0)")
    with pytest.raises(psycopg.errors.DiskFull):
        while True:
            copy_blobs(connection, row_count, mib_count)
            row_count += 16 * mib_count
    assert fetch_value(connection, "SELECT count(*) FROM blobs") == row_count > 0
    connection.execute("DROP TABLE blobs")

    def measure_replica_size():
        """Count the removed files that are still open too. The commit log keeps files for reuse."""
        with suppress(FileNotFoundError):
            used_size = shutil.disk_usage(directory).used
            log_size = sum(path.stat().st_size for path in directory.glob("log/*/*"))
            return max(used_size, shutil.disk_usage(directory).used) - log_size
        return math.inf

    wait_until(lambda: measure_replica_size() < 1 << 20, 120, "the rows have left the disk")
    connection.execute("INSERT INTO sales VALUES (1, %b)", [os.urandom(1 << 20)])
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 2


@pytest.mark.load_sensitive
def test_open_transaction_keeps_no_dropped_table_on_a_full_disk(start_cluster_with_small_disks):
    cluster = start_cluster_with_small_disks(1, [0])
    cluster.run_statements("INSERT INTO blobs VALUES (1)")
    reader, directory = cluster.connect(), Path(cluster.nodes[0]["data_directory"])
    reader.execute("BEGIN; TABLE blobs")
    (directory / "other_file").write_bytes(bytes(shutil.disk_usage(directory).free - (6 << 20)))
    cluster.run_statements("DROP TABLE blobs")
    assert wait_until(lambda: capture_error(reader, "TABLE blobs"), 120).sqlstate == "40001"


@pytest.mark.load_sensitive
@pytest.mark.parametrize("writer_index", [0, 3])
def test_drop_table_behind_rows_that_no_replica_has_room_for_frees_all_disks(
    start_cluster_with_small_disks, writer_index
):
    """Each partition has only small disks, or one large disk, that of the writer.

    n0 runs the purge. With a small disk, it learns of the `DROP` only when that is already due.
    """
    cluster = start_cluster_with_small_disks(4, sorted(set(range(4)) - {writer_index}))
    writer = cluster.connect(writer_index)
    for index in range(400):
        insert_blobs(writer, range(4 * index, 4 * index + 4))
        writer.execute("INSERT INTO sales VALUES (%s)", [index])
    writer.execute("DROP TABLE blobs")
    reader = cluster.connect(1)
    wait_until(lambda: not capture_error(reader, "TABLE sales"), 180, "the rows have arrived")
    wait_until(lambda: not capture_error(reader, "INSERT INTO sales VALUES (400)"), 60)
    assert fetch_value(reader, "SELECT count(*) FROM sales") == 401
    wait_for_equal_digests(reader)


@pytest.mark.load_sensitive
def test_drop_table_frees_the_disk_after_updates_of_wide_rows(start_cluster_with_small_disks):
    """Each small commit stores a new version of 20 MiB of rows."""
    connection = start_cluster_with_small_disks(1, [0]).connect()
    connection.execute("ALTER TABLE blobs ADD version int DEFAULT 0")
    for first_id in range(0, 5120, 256):
        with connection.cursor().copy("COPY blobs (id, data) FROM STDIN") as copy:
            for row_id in range(first_id, first_id + 256):
                copy.write_row((row_id, os.urandom(4096)))
        time.sleep(0.3)
    time.sleep(10)
    for _ in range(3):
        capture_error(connection, "UPDATE blobs SET version = version + 1")
        time.sleep(1)
    connection.execute("DROP TABLE blobs")
    wait_until(lambda: not capture_error(connection, "INSERT INTO sales VALUES (1)"), 130)
    wait_until(lambda: not capture_error(connection, "TABLE sales"), 130)


@pytest.mark.load_sensitive
def test_acknowledged_small_commits_are_readable_on_a_full_disk(start_cluster_with_small_disks):
    connection, row_count, refusal_count = start_cluster_with_small_disks(1, [0]).connect(), 0, 0
    while refusal_count < 8:
        try:
            connection.execute(
                "INSERT INTO blobs VALUES (%s, %b)", [row_count, os.urandom(128 << 10)]
            )
            row_count, refusal_count = row_count + 1, 0
        except psycopg.errors.DiskFull:
            refusal_count += 1
            time.sleep(1.5)
    wait_until(lambda: not capture_error(connection, "TABLE sales"), 70)
    assert fetch_value(connection, "SELECT count(*) FROM blobs") == row_count


@pytest.mark.load_sensitive
def test_session_reads_other_tables_after_a_refusal_of_a_discarded_one(
    start_cluster_with_small_disks,
):
    cluster = start_cluster_with_small_disks(4, [1, 2, 3])
    cluster.run_statements(
        "CREATE TABLE staging (id int PRIMARY KEY)",
        "INSERT INTO staging SELECT generate_series(1, 100)",
    )
    writer, reader = connect_session(cluster), connect_session(cluster, 1)
    insert_blobs(writer, range(1600))
    writer.execute("TRUNCATE staging")
    wait_until(lambda: capture_error(reader, "TABLE staging"), 150, "the table is discarded")
    for statement in ("BEGIN; TABLE sales; TABLE staging", "TABLE system.conflicts"):
        capture_error(reader, statement)
        reader.execute("ROLLBACK")
        assert not capture_error(reader, "TABLE sales")


@pytest.mark.xfail_cases("row_count", reason="a known issue")
@pytest.mark.load_sensitive
@pytest.mark.parametrize("subject", ["copies", "row_count"])
def test_cut_off_node_accepts_130_mb_on_a_disk_of_300_mib(start_cluster, subject):
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, payload bytea)")
    cluster.kill_nodes(0)
    directory = cluster.nodes[0]["data_directory"]
    shutil.move(directory, f"{directory}.saved")
    os.mkdir(directory)
    mount = ["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory]
    if subprocess.run(mount, check=False).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    try:
        shutil.copytree(f"{directory}.saved", directory, dirs_exist_ok=True)
        cluster.start_nodes()
        time.sleep(2)
        cluster.partition_nodes(0)
        time.sleep(4)
        writer, row_count, error_count = connect_with_token(cluster, 0), 0, 0
        while row_count < 130_000 and error_count < 8:
            try:
                with writer.cursor().copy("COPY sales FROM STDIN (FORMAT binary)") as copy:
                    copy.set_types(["int4", "bytea"])
                    for key in range(row_count, row_count + 200):
                        copy.write_row((key, os.urandom(1000)))
                row_count += 200
            except psycopg.errors.DiskFull:
                error_count += 1
                time.sleep(1)
        copies = Path(directory, "log/bulk")
        wait_until(lambda: len(list(copies.iterdir())) <= 2, description="the copies are removed")
        assert subject == "copies" or row_count == 130_000
    finally:
        cluster.kill_nodes()
        subprocess.run(["umount", directory], check=True)


@pytest.mark.load_sensitive
@pytest.mark.parametrize("full_index", [0, pytest.param(2, id="control_full_disk_at_n2")])
def test_rows_expire_while_one_disk_is_full(start_cluster_with_small_disk, full_index):
    """A row stays for its period and at most one step more, while two of three nodes are healthy."""
    cluster, data_directory = start_cluster_with_small_disk(full_index)
    cluster.run_statements(
        "CREATE TABLE blobs (id int PRIMARY KEY, data bytea)",
        "CREATE TABLE events (id int PRIMARY KEY, time timestamptz NOT NULL)"
        " WITH (retention_column = 'time', retention_period = '3 seconds')",
        index=1,
    )
    with suppress(OSError), open(data_directory / "other_file", "wb", buffering=0) as file:
        file.writelines(bytes(4096) for _ in range(20_000))
    # These commits use up the preallocated log file of the node that mirrors them.
    for index in {0, 1, 2} - {full_index}:
        insert_blobs(cluster.connect(index), range(100 * index, 100 * index + 50))
    connection = cluster.connect(1)
    connection.execute("INSERT INTO events VALUES (1, now())")
    wait_until(
        lambda: not fetch_rows(connection, "SELECT id FROM events"), 20, "the row has expired at n1"
    )


@pytest.mark.load_sensitive
@pytest.mark.parametrize("mib_count", [100, pytest.param(10, id="control_below_the_reserve")])
def test_drop_table_frees_a_disk_that_replication_has_filled(
    start_cluster_with_small_disk, mib_count
):
    """The last eighth of a disk lets DROP TABLE commit, and the node then recovers without a restart."""
    cluster, data_directory = start_cluster_with_small_disk(2)
    cluster.run_statements(
        "CREATE TABLE blobs (id int PRIMARY KEY, data bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
        index=1,
    )
    insert_blobs(cluster.connect(1), range(16 * mib_count))
    time.sleep(3)
    cluster.run_statements("DROP TABLE blobs", index=1)
    connection = cluster.connect(2)

    def try_insert():
        try:
            return connection.execute("INSERT INTO sales VALUES (1)")
        except psycopg.errors.DiskFull:
            time.sleep(1)

    try:
        wait_until(try_insert, 130, "n2 accepts a write after DROP TABLE")
    finally:
        print(f"free bytes at n2: {shutil.disk_usage(data_directory).free}")


@pytest.mark.load_sensitive
@pytest.mark.parametrize("is_late", [True, False], ids=["late_rows", "control"])
def test_renamed_table_can_be_dropped_on_a_full_disk(start_cluster_with_small_disks, is_late):
    cluster = start_cluster_with_small_disks(1, [0])
    job, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    writer.execute("BEGIN" if is_late else "SELECT 1")
    for index in range(6):
        writer.execute("INSERT INTO blobs VALUES (%s, %s)", [index, os.urandom(1 << 20)])
    run_until_visible(job, "ALTER TABLE blobs RENAME TO old_blobs")
    job.execute("SELECT count(*) FROM old_blobs")
    run_until_visible(writer, "COMMIT")
    directory = Path(cluster.nodes[0]["data_directory"])
    (directory / "other_file").write_bytes(bytes(shutil.disk_usage(directory).free - (4 << 20)))
    job.execute("DROP TABLE old_blobs")
    wait_until(lambda: not fetch_rows(job, "SELECT 1 FROM pg_class WHERE relname = 'old_blobs'"))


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
    notices.clear()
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
    notices.clear()
    connection.execute("VACUUM")
    assert notices == []


@pytest.mark.xfail(reason="a known issue")
@pytest.mark.load_sensitive
@pytest.mark.parametrize("deletion_tables", [("kept", "events"), ("kept",)], ids=["both", "kept"])
def test_vacuum_leaves_space_for_inserts_beside_expired_rows(small_cluster, deletion_tables):
    """`kept` has 64 MiB, 48 MiB are free, and 43 MiB of `events` have just expired."""
    connection, notices = connect_with_notices(small_cluster, 0, has_token=True)
    for table in ("events", "kept", "sales"):
        create_events(connection, table)
    for table, row_count, year in [("kept", 16384, 2100), ("events", 12288, 2000)]:
        for first_id in range(0, row_count, 2048):
            copy_events(connection, table, range(first_id, first_id + 2048), f"{year}-01-01")
        # Maintenance merges the segments.
        time.sleep(8)
    for table in deletion_tables:
        connection.execute(f"DELETE FROM {table} WHERE id = 10")
    limit_free_space(small_cluster, 48)
    connection.execute(f"ALTER TABLE events SET ({RETENTION})")
    wait_for_expiry(connection, "events")
    writer, insert_errors = small_cluster.connect(), []
    notices.clear()
    with ThreadPoolExecutor(1) as executor:
        vacuum = executor.submit(capture_error, connection, "VACUUM")
        for row_id in itertools.takewhile(lambda _: not vacuum.done(), itertools.count()):
            if error := capture_error(writer, f"INSERT INTO sales VALUES ({row_id}, now())"):
                insert_errors.append(error.sqlstate)
            time.sleep(0.002)
    assert (vacuum.result(), notices, Counter(insert_errors)) == (None, [], {})


@contextmanager
def share_one_core(cluster):
    """Pin all threads of the only node to a core on which a busy loop runs."""
    cores = {random.choice(sorted(os.sched_getaffinity(0)))}
    for thread_id in os.listdir(f"/proc/{cluster.get_process_ids()[0]}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)
    with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as busy_loop:
        try:
            os.sched_setaffinity(busy_loop.pid, cores)
            yield
        finally:
            busy_loop.kill()


def check_vacuum_beside_refreshed_keys(small_cluster, upsert_count, vacuum_context):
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
    notices.clear()
    with vacuum_context:
        connection.execute("VACUUM")
    assert notices == []


@pytest.mark.load_sensitive
@pytest.mark.parametrize("upsert_count", [200, pytest.param(0, id="control")])
def test_vacuum_frees_expired_rows_beside_refreshed_keys(small_cluster, upsert_count):
    check_vacuum_beside_refreshed_keys(small_cluster, upsert_count, nullcontext())


@pytest.mark.load_sensitive
def test_vacuum_finishes_beside_refreshed_keys_on_a_shared_core(small_cluster):
    check_vacuum_beside_refreshed_keys(small_cluster, 200, share_one_core(small_cluster))
