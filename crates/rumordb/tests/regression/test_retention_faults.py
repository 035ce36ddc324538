"""Expiry behind partial partitions, reads of long key histories, and erasure."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_history import block_links, needs_nftables
from test_storage import write_backlog

RETENTION = "WITH (retention_column = created_at, retention_period = '2 seconds')"


def connect_session(cluster, index):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


@needs_nftables
@pytest.mark.parametrize("has_remote_write", [True, False], ids=["write_at_n2", "control"])
def test_majority_publishes_writes_and_expiries_behind_a_partial_partition(
    start_cluster, has_remote_write
):
    """n2 reaches only n5. The five connected nodes still see each other's writes, and expire rows."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        f"CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz NOT NULL) {RETENTION}",
        "INSERT INTO events VALUES (1, now() + interval '12 seconds')",
    )
    with block_links(cluster, [2], [0, 1, 3, 4]):
        time.sleep(6)
        if has_remote_write:
            connect_session(cluster, 2).execute("INSERT INTO sales SELECT generate_series(1, 20)")
        time.sleep(4)
        connect_session(cluster, 0).execute("INSERT INTO events VALUES (2, '9000-01-01')")
        time.sleep(20)
        assert fetch_rows(connect_session(cluster, 0), "SELECT id FROM events") == [(2,)]


@pytest.mark.load_sensitive
@pytest.mark.parametrize("update_count", [100, 10], ids=["shared_replay", "control"])
def test_lookup_does_not_wait_for_the_replay_of_another_table(start_cluster, update_count):
    """After an expiry, the lookup of a small row does not wait while a long history of another table is replayed."""
    cluster = start_cluster(node_count=1)
    connection = cluster.connect()
    for table, count, size in [("documents", 6000, 100_000), ("counters", update_count, 1)]:
        connection.execute(
            f"CREATE TABLE {table} (id int PRIMARY KEY, created_at timestamptz NOT NULL, data bytea) {RETENTION}"
        )
        connection.execute(f"INSERT INTO {table} VALUES (1, '9000-01-01', '')")
        for _ in range(count):
            connection.execute(
                f"UPDATE {table} SET data = %b WHERE id = 1", (os.urandom(8) + bytes(size),)
            )
    for table in ["documents", "counters"]:
        connection.execute(f"INSERT INTO {table} VALUES (0, now(), '')")
        wait_until(
            lambda table=table: not fetch_rows(connection, f"SELECT id FROM {table} WHERE id = 0")
        )
        cluster.run_statements(
            f"INSERT INTO {table} VALUES (1, '9000-01-01', '') ON CONFLICT (id) DO UPDATE SET data = 'last'"
        )

    def look_up_row(reader, table):
        assert fetch_value(reader, f"SELECT data FROM {table} WHERE id = 1") == b"last"

    readers, cpu_seconds = (
        [connect_session(cluster, 0) for _ in range(2)],
        cluster.get_cpu_seconds(),
    )
    with ThreadPoolExecutor() as executor:
        long_lookup = executor.submit(look_up_row, readers[0], "documents")
        wait_until(lambda: cluster.get_cpu_seconds() > cpu_seconds + 0.05 or long_lookup.done())
        look_up_row(readers[1], "counters")
        short_cpu_seconds = cluster.get_cpu_seconds() - cpu_seconds
        long_lookup.result()
    # Unlike the elapsed time, the node's CPU time does not grow while other processes run.
    assert short_cpu_seconds < max(0.3, (cluster.get_cpu_seconds() - cpu_seconds) / 4)


def find_files(cluster, secret):
    """Return the files of all nodes that hold the bytes `secret`."""
    paths = [
        path
        for node in cluster.nodes
        for path in Path(node["data_directory"]).rglob("*")
        if path.is_file()
    ]
    return [
        str(path.relative_to(cluster.directory)) for path in paths if secret in path.read_bytes()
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


@pytest.mark.parametrize("is_log_damaged", [True, False], ids=["void_commit", "control"])
def test_vacuum_erases_the_void_copy_of_a_deleted_row_or_warns(start_cluster, is_log_damaged):
    """An insert becomes void and is repeated. After a DELETE and a VACUUM without a warning, no file has its value."""
    cluster, marker, secret = start_cluster(), os.urandom(32), os.urandom(32)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, secret bytea)")
    connection, insert = connect_session(cluster, 0), "INSERT INTO customers VALUES (%s, %s)"
    cluster.partition_nodes(0)
    connection.execute(insert, (1, marker))
    connection.execute(insert, (2, secret))
    cluster.kill_nodes(0)
    for name in find_files(cluster, marker) if is_log_damaged else []:
        path = cluster.directory / name
        path.write_bytes(path.read_bytes().replace(marker, marker[::-1]))
    cluster.heal_partition()
    cluster.start_nodes()
    if is_log_damaged:
        wait_until(
            lambda: "its later commits are void" in (cluster.directory / "logs/n0.log").read_text(),
            90,
        )
    time.sleep(5)
    connection = connect_session(cluster, 1)
    connection.execute(insert, (2, secret))
    connection.execute("DELETE FROM customers WHERE id = 2")
    warnings = run_vacuum(connection)
    assert warnings or fetch_rows(connection, "SELECT kind FROM system.conflicts") == []
    cluster.kill_nodes()
    assert warnings or find_files(cluster, secret) == []


@pytest.mark.parametrize("table", ["system.conflicts", "stock"], ids=["conflicts", "control"])
def test_node_that_missed_a_vacuum_lists_conflicts_while_it_catches_up(start_cluster, table):
    """After a heal, no query fails because the other replicas have discarded erased rows."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY)",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO stock SELECT generate_series(1, 100)",
    )
    writer, reader = connect_session(cluster, 0), connect_session(cluster, 1)
    down_query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    cluster.partition_nodes(1)
    wait_until(lambda: fetch_value(writer, down_query) == 1)
    write_backlog(cluster, 0, 192)
    writer.execute("DELETE FROM stock WHERE id > 50")
    writer.execute("VACUUM")
    cluster.heal_partition()
    wait_until(lambda: fetch_value(reader, down_query) == 0)
    for _ in range(20):
        reader.execute(f"SELECT count(*) FROM {table}")
        time.sleep(0.1)
