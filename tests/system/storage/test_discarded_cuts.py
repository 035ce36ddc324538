"""Transactions at a cut whose versions are about to be discarded."""

import os
import signal
import time
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_value, wait_until
from support.connections import connect_session
from support.network_faults import write_backlog
from support.node_states import count_down_nodes

LARGE_FILE_SIZE = 1 << 20
PURGE = "PURGE system.recycle_bin"


def has_large_file(cluster):
    with suppress(FileNotFoundError):
        paths = cluster.directory.glob("**/storage/*")
        return any(path.stat().st_size >= LARGE_FILE_SIZE for path in paths)
    return True


def test_transaction_that_missed_a_vacuum_succeeds_when_it_is_repeated(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stores (id int PRIMARY KEY)",
        "CREATE TABLE stock (id int PRIMARY KEY)",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO stock SELECT generate_series(1, 100)",
    )
    writer, reader = connect_session(cluster, 0), connect_session(cluster, 1)
    reader.execute("BEGIN; SELECT count(*) FROM stores")
    cluster.partition_nodes(1)
    wait_until(lambda: count_down_nodes(writer) == 1)
    write_backlog(cluster, 0)
    writer.execute("DELETE FROM stock WHERE id > 50")
    writer.execute("VACUUM")
    cluster.heal_partition()
    observer = connect_session(cluster, 1)
    wait_until(lambda: count_down_nodes(observer) == 0)
    wait_until(lambda: fetch_value(observer, "SELECT count(*) FROM stock") == 50, 120)
    with pytest.raises(psycopg.errors.SerializationFailure, match="erased or expired"):
        reader.execute("SELECT count(*) FROM stock")
    reader.execute("ROLLBACK; BEGIN; SELECT count(*) FROM stores")
    assert fetch_value(reader, "SELECT count(*) FROM stock") == 50


def test_transaction_reads_its_cut_over_a_minute_after_a_reload(start_cluster):
    """The nodes of the other partitions keep the rows too, until the transaction ends."""
    cluster = start_cluster(node_count=4, memory_mib=256)
    for table in ("truncated", "dropped", "unrelated"):
        cluster.run_statements(
            f"CREATE TABLE {table} (id int PRIMARY KEY, data bytea)",
            f"INSERT INTO {table} (id) SELECT generate_series(1, 1000)",
        )
    blob, reader = os.urandom(LARGE_FILE_SIZE), cluster.connect(1)
    cluster.connect().execute("INSERT INTO dropped VALUES (0, %b)", [blob])
    reader.execute("BEGIN; SELECT count(*) FROM unrelated")
    cluster.run_statements("TRUNCATE truncated", "DROP TABLE dropped", PURGE)
    time.sleep(70)
    expected = {"truncated": 1000, "dropped": 1001, "system.conflicts": 0}
    assert {
        name: fetch_value(reader, f"SELECT count(*) FROM {name}") for name in expected
    } == expected

    assert has_large_file(cluster)
    reader.execute("COMMIT")
    wait_until(lambda: not has_large_file(cluster), 50, "the rows have left the disks")


def test_transaction_from_before_a_discarded_truncate_succeeds_when_it_is_repeated(start_cluster):
    """Its node is cut off until the replicas of the other partitions have discarded the rows."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY)",
        "INSERT INTO stock SELECT generate_series(1, 100)",
    )
    writer, reader = connect_session(cluster, 0), connect_session(cluster, 1)
    query = "SELECT count(*) FROM stock"
    reader.execute(f"BEGIN; {query}")
    cluster.partition_nodes(1)
    wait_until(lambda: count_down_nodes(writer) == 1)
    writer.execute("TRUNCATE stock")
    writer.execute(PURGE)
    time.sleep(80)
    cluster.heal_partition()
    observer = connect_session(cluster, 1)
    wait_until(lambda: count_down_nodes(observer) == 0)
    wait_until(lambda: fetch_value(observer, query) == 0)
    with pytest.raises(psycopg.errors.SerializationFailure, match="dropped or truncated"):
        reader.execute(query)
    reader.execute("ROLLBACK; BEGIN")
    assert fetch_value(reader, query) == 0


def test_failed_transaction_keeps_dropped_rows_only_for_a_savepoint(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE blobs (data bytea)", "CREATE TABLE stock AS SELECT 1 AS id"
    )
    failed, recoverable = cluster.connect(), cluster.connect()
    failed.execute("INSERT INTO blobs VALUES (%b)", [os.urandom(LARGE_FILE_SIZE)])
    with pytest.raises(psycopg.errors.DivisionByZero):
        failed.execute("BEGIN; TABLE stock; SELECT 1 / 0")
    cluster.run_statements("DROP TABLE blobs", PURGE)
    time.sleep(5)  # A transaction pins the frontier of the last round.
    with pytest.raises(psycopg.errors.DivisionByZero):
        recoverable.execute("BEGIN; TABLE stock; SAVEPOINT before_error; SELECT 1 / 0")
    cluster.run_statements("TRUNCATE stock", PURGE)
    assert has_large_file(cluster)
    time.sleep(70)
    wait_until(lambda: not has_large_file(cluster), 50, "the rows have left the disk")
    recoverable.execute("ROLLBACK TO before_error")
    assert fetch_value(recoverable, "TABLE stock") == 1


@pytest.mark.parametrize("pause_start_seconds", [0, 65])
def test_transaction_reads_its_cut_after_a_pause_of_its_node(start_cluster, pause_start_seconds):
    """The pause starts `pause_start_seconds` after a TRUNCATE and an expiry; with 0, before them."""
    cluster, tables = start_cluster(node_count=6, memory_mib=256), ("truncated", "expired")
    for table in tables:
        cluster.run_statements(
            f"CREATE TABLE {table} (id int PRIMARY KEY, sold_at timestamptz NOT NULL)",
            f"INSERT INTO {table} SELECT id, '2000-01-01' FROM generate_series(1, 100) id",
        )
    writer, reader = connect_session(cluster, 0), connect_session(cluster, 1)
    reader.execute("BEGIN; TABLE truncated")

    def remove_rows():
        writer.execute(
            "TRUNCATE truncated; "
            "ALTER TABLE expired SET (retention_column = sold_at, retention_period = '1 day')"
        )
        writer.execute(PURGE)
        wait_until(lambda: fetch_value(writer, "SELECT count(*) FROM expired") == 0)

    if pause_start_seconds:
        remove_rows()
        time.sleep(pause_start_seconds)
    os.kill(cluster.nodes[1]["pid"], signal.SIGSTOP)
    wait_until(lambda: count_down_nodes(writer) == 1)
    if not pause_start_seconds:
        remove_rows()
    time.sleep(12)
    os.kill(cluster.nodes[1]["pid"], signal.SIGCONT)
    time.sleep(70 - pause_start_seconds)
    wait_until(lambda: count_down_nodes(writer) == 0)
    assert [fetch_value(reader, f"SELECT count(*) FROM {table}") for table in tables] == [100, 100]
