"""Transactions whose cut the replicas can no longer read."""

import os
import time
from contextlib import suppress

import psycopg
import pytest
from conftest import fetch_value, wait_until
from test_retention import count_down_nodes
from test_storage import connect_session, write_backlog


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
    blob, reader = os.urandom(1 << 20), cluster.connect(1)
    cluster.connect().execute("INSERT INTO dropped VALUES (0, %b)", [blob])
    reader.execute("BEGIN; SELECT count(*) FROM unrelated")
    cluster.run_statements("TRUNCATE truncated", "DROP TABLE dropped")
    time.sleep(70)
    expected = {"truncated": 1000, "dropped": 1001, "system.conflicts": 0}
    assert {
        name: fetch_value(reader, f"SELECT count(*) FROM {name}") for name in expected
    } == expected

    def has_large_file():
        with suppress(FileNotFoundError):
            paths = cluster.directory.glob("**/storage/*")
            return any(path.stat().st_size >= len(blob) for path in paths)
        return True

    assert has_large_file()
    reader.execute("COMMIT")
    wait_until(lambda: not has_large_file(), 50, "the rows have left the disks")
