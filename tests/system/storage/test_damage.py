"""Damaged pages, footers, manifests and logs."""

import os
import random
import time
from pathlib import Path

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_with_token, fetch_rows_or_sqlstate, poll_until
from support.datasets import CREATE_SALE_IDS
from support.disk_faults import DISTRIBUTIONS, replace_in_files
from support.lost_nodes import count_sales
from support.node_states import count_nodes, wait_for_equal_digests

ROW_COUNT = 30_000
QUERY = "SELECT name, payload, version FROM files ORDER BY name"


def start_with_files(start_cluster):
    """Return a stopped cluster and its rows in insertion order. Every fifth row was updated."""
    cluster, generator = start_cluster(memory_mib=384), random.Random(1)
    cluster.run_statements(
        "CREATE TABLE files (owner int DEFAULT 0, name bytea, payload bytea, version int,"
        " PRIMARY KEY (owner, name)) DISTRIBUTED BY (owner)"
    )
    rows = [(generator.randbytes(32), generator.randbytes(96), i) for i in range(ROW_COUNT)]
    writers = [connect_with_token(cluster, index) for index in range(3)]
    for start in range(0, ROW_COUNT, 5000):
        writer = writers[start % 3]
        with writer.cursor().copy("COPY files (name, payload, version) FROM STDIN") as copy:
            for row in rows[start : start + 5000]:
                copy.write_row(row)
        writer.execute("CALL rumordb.wait_until_visible()")
    cluster.run_statements("UPDATE files SET version = version + 1 WHERE version % 5 = 0")
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.kill_nodes()
    return cluster, [(name, payload, i + (i % 5 == 0)) for name, payload, i in rows]


def wait_for_repair(reader, expected):
    """Wait until `QUERY` returns `expected`. Until then, its only allowed result is `XX001`."""
    deadline = time.monotonic() + 60
    while (result := fetch_rows_or_sqlstate(reader, QUERY)) == "XX001":
        assert time.monotonic() < deadline
        time.sleep(0.5)
    assert result == expected


@pytest.mark.parametrize("file_id", [5, 11_000], ids=["damaged_row", "control"])
def test_insert_over_an_irreparable_row_does_not_hide_writes_of_other_tables(
    start_cluster, file_id
):
    """No replica can read the page with the payload of row 5."""
    cluster, generator = start_cluster(memory_mib=384), random.Random(1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "CREATE TABLE files (owner int DEFAULT 0, id int, payload bytea, PRIMARY KEY (owner, id))"
        " DISTRIBUTED BY (owner)",
    )
    rows = [(index, generator.randbytes(96)) for index in range(12_000)]
    with cluster.connect().cursor().copy("COPY files (id, payload) FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.kill_nodes()
    for index in range(3):
        replace_in_files(cluster, index, rows[5][1])
    cluster.start_nodes()
    connect_with_token(cluster, 0).execute("INSERT INTO files VALUES (0, %s, 'new')", [file_id])
    time.sleep(2)
    connect_with_token(cluster, 0).execute("INSERT INTO sales SELECT generate_series(1, 50)")
    reader = connect_with_token(cluster, 2)
    assert poll_until(lambda: fetch_value(reader, "SELECT count(*) FROM sales"), 50, 15) == 50


@pytest.mark.parametrize("damaged_copy_count", [1, 2])
def test_damaged_keys_values_and_updated_rows_are_repaired(start_cluster, damaged_copy_count):
    cluster, rows = start_with_files(start_cluster)
    for index in range(3):
        start = 10_000 * index
        for marker in (rows[start + 1001][0], rows[start + 3001][1], rows[start + 6000][1]):
            for offset in range(damaged_copy_count):
                replace_in_files(cluster, (index + offset) % 3, marker)
    cluster.start_nodes()
    reader, expected = connect_with_token(cluster, 0), sorted(rows)
    wait_for_repair(reader, expected)
    wait_for_equal_digests(reader)
    cluster.restart_nodes()
    reader = connect_with_token(cluster, 1)
    # A repair that was killed before its checkpoint is repeated.
    wait_for_repair(reader, expected)
    wait_for_equal_digests(reader)
    assert fetch_rows(reader, QUERY) == expected


def test_value_that_no_replica_can_read_fails_its_queries(start_cluster):
    cluster, rows = start_with_files(start_cluster)
    for index in range(3):
        replace_in_files(cluster, index, rows[1][1])
    cluster.start_nodes()
    reader = connect_with_token(cluster, 0)
    for _ in range(10):
        assert fetch_rows_or_sqlstate(reader, QUERY) == "XX001"
        time.sleep(1)
    assert fetch_rows(reader, "SELECT count(DISTINCT name) FROM files") == [(ROW_COUNT,)]


def test_replicas_with_damaged_footers_of_different_segments_are_combined(start_cluster):
    cluster = start_cluster(memory_mib=256)
    payloads = [random.randbytes(1 << 20) for _ in range(3)]
    for index, payload in enumerate(payloads):
        cluster.run_statements(f"CREATE TABLE files{index} (payload bytea)")
        cluster.connect().execute(f"INSERT INTO files{index} VALUES (%b)", [payload])
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.run_statements("INSERT INTO files0 VALUES ('logged')")
    time.sleep(2)  # The commit logs release it.
    cluster.kill_nodes()
    for index, payload in enumerate(payloads):
        paths = cluster.directory.glob(f"n{index}/storage/*.segment")
        [path] = [path for path in paths if payload in path.read_bytes()]
        contents = path.read_bytes()
        path.write_bytes(contents[: contents.index(payload) + len(payload)].ljust(len(contents)))
    cluster.start_nodes(timeout_seconds=20)
    reader = connect_with_token(cluster, 0)
    query = "SELECT count(*) FROM (TABLE files0 UNION TABLE files1 UNION TABLE files2) files"
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, query), [(4,)], 15) == [(4,)]
    wait_for_equal_digests(reader)


@pytest.mark.parametrize("lost_table", ["first_files", "last_files", None])
def test_value_that_no_replica_can_read_does_not_stop_other_repairs(start_cluster, lost_table):
    """Each replica of `files` lacks another payload, and all lack that of `lost_table`."""
    cluster, generator = start_cluster(memory_mib=256), random.Random(1)
    row_counts = {"first_files": 1, "files": 3, "last_files": 1}
    payloads, writer = {}, cluster.connect()
    for table, row_count in row_counts.items():
        writer.execute(
            f"CREATE TABLE {table} (owner int, id int, payload bytea, PRIMARY KEY (owner, id))"
            " DISTRIBUTED BY (owner)"
        )
        payloads[table] = [generator.randbytes(1 << 20) for _ in range(row_count)]
        for row in enumerate(payloads[table]):
            writer.execute(f"INSERT INTO {table} VALUES (0, %s, %b)", row)
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.kill_nodes()
    for index in range(3):
        for payload in [payloads["files"][index], *payloads.get(lost_table, [])]:
            replace_in_files(cluster, index, payload[1000:1032])
    cluster.start_nodes()
    reader = connect_with_token(cluster, 0)

    def is_table_correct(table):
        expected = "XX001" if table == lost_table else [(value,) for value in payloads[table]]
        query = f"SELECT payload FROM {table} ORDER BY id"
        return fetch_rows_or_sqlstate(reader, query) == expected

    assert poll_until(lambda: all(map(is_table_correct, row_counts)), True, 30)


@pytest.mark.parametrize("column_index", [0, 1], ids=["key", "value"])
def test_writes_of_an_irreparable_row_fail_only_its_reads(start_cluster, column_index):
    cluster, rows = start_with_files(start_cluster)
    for index in range(3):
        replace_in_files(cluster, index, rows[1][column_index])
    cluster.start_nodes()
    writer, name = connect_with_token(cluster, 0), rows[1][0]
    writer.execute("INSERT INTO files VALUES (0, %s, 'new', 0)", [name])
    writer.execute("CREATE TABLE sales AS SELECT 1 AS id")
    writer.execute("UPDATE sales SET id = 2")
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.restart_nodes()  # The replicas replay the insert from their logs.
    reader = connect_with_token(cluster, 2)
    assert fetch_rows(reader, "TABLE sales") == [(2,)]
    assert fetch_rows_or_sqlstate(reader, QUERY) == "XX001"
    reader.execute("DROP TABLE files")
    cluster.run_statements("INSERT INTO sales VALUES (3)")
    assert fetch_rows(reader, "SELECT sum(id) FROM sales") == [(5,)]


@DISTRIBUTIONS
def test_scan_of_a_damaged_page_continues_at_another_replica(start_cluster, distribution):
    check_scan_of_a_damaged_page(
        start_cluster, distribution, "SELECT count(DISTINCT payload) FROM files"
    )


def test_write_that_scans_a_damaged_page_continues_at_another_replica(start_cluster):
    statement = "INSERT INTO files SELECT -count(DISTINCT payload), NULL FROM files RETURNING -id"
    check_scan_of_a_damaged_page(start_cluster, "DISTRIBUTED REPLICATED", statement)


@pytest.mark.parametrize(
    "statement", ["VACUUM FULL files", "ALTER TABLE files ALTER id TYPE bigint"]
)
def test_rewrite_reads_a_damaged_page_at_another_replica(start_cluster, statement):
    query = "SELECT count(DISTINCT payload) FROM files"
    check_scan_of_a_damaged_page(start_cluster, "DISTRIBUTED REPLICATED", query, [statement])


def check_scan_of_a_damaged_page(start_cluster, distribution, query, earlier_statements=()):
    cluster, generator = start_cluster(memory_mib=256), random.Random(1)
    cluster.run_statements(f"CREATE TABLE files (id int PRIMARY KEY, payload bytea) {distribution}")
    payloads, writer = [generator.randbytes(64) for _ in range(20_000)], cluster.connect()
    with writer.cursor().copy("COPY files FROM STDIN") as copy:
        for row in enumerate(payloads):
            copy.write_row(row)
    writer.execute("CALL rumordb.wait_until_visible()")
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.run_command("stop")
    cluster.start_nodes()
    time.sleep(5)  # n0 has verified its segments.
    paths = Path(cluster.nodes[0]["data_directory"]).glob("storage/*.segment")
    paths = [path for path in paths if payloads[5000] in path.read_bytes()]
    assert paths
    for path in paths:
        with open(path, "r+b") as file:
            file.seek(file.read().index(payloads[5000]))
            file.write(bytes(64))
    connection = connect_with_token(cluster, 0)
    for statement in earlier_statements:
        connection.execute(statement)
    assert fetch_rows_or_sqlstate(connection, query) == [(20_000,)]


@pytest.mark.parametrize("name", ["identity.json", "identity-copy.json"])
def test_node_with_a_damaged_identity_keeps_its_unmirrored_commits(start_cluster, name):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS, "INSERT INTO sales VALUES (1)")
    cluster.kill_nodes()
    path = Path(cluster.nodes[0]["data_directory"]) / name
    contents = path.read_bytes()
    path.write_bytes(contents.replace(b'"node":0', b'"node":1'))
    assert path.read_bytes() != contents
    cluster.start_nodes()
    assert fetch_rows(cluster.connect(), "TABLE sales") == [(1,)]
    assert path.read_bytes() == contents


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "running"])
def test_damaged_frame_of_a_cut_off_node_loses_no_commit(start_cluster, is_restarted):
    """Half of the partitions are on nodes that n0 does not reach."""
    cluster, marker = start_cluster(6, memory_mib=256), os.urandom(32)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, payload bytea)")
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 5)
    writer = connect_with_token(cluster, 0)
    for batch in range(5):
        rows = ", ".join(f"({20 * batch + index}, NULL)" for index in range(1, 20))
        payload = marker if batch == 1 else b""
        writer.execute(f"INSERT INTO sales VALUES ({20 * batch}, %s), {rows}", [payload])
    time.sleep(2)
    if is_restarted:
        cluster.kill_nodes(0)
    [path] = [p for p in (cluster.directory / "n0/log/live").iterdir() if marker in p.read_bytes()]
    with path.open("r+b") as log_file:
        log_file.seek(path.read_bytes().index(marker))
        log_file.write(bytes(len(marker)))
    cluster.heal_partition()
    cluster.start_nodes()
    assert poll_until(lambda: count_sales(cluster, 1), 100, 40) == 100


def test_replicas_that_are_damaged_in_different_pages_are_combined(start_cluster):
    cluster, payloads = start_cluster(memory_mib=256), [os.urandom(1 << 20) for _ in range(3)]
    cluster.run_statements(
        "CREATE TABLE files (owner int, id int, payload bytea, PRIMARY KEY (owner, id))"
        " DISTRIBUTED BY (owner)"
    )
    writer = cluster.connect()
    for index, payload in enumerate(payloads):
        writer.execute("INSERT INTO files VALUES (0, %s, %b)", (index, payload))
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.kill_nodes()
    for index, payload in enumerate(payloads):
        replace_in_files(cluster, index, payload[1000:1032])
    cluster.start_nodes()
    reader, query = connect_with_token(cluster, 0), "SELECT count(DISTINCT payload) FROM files"
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, query), [(3,)], 15) == [(3,)]


@pytest.mark.xfail_cases("without_parity", reason="a known issue")
@pytest.mark.parametrize("has_parity", [True, False], ids=["one_block", "without_parity"])
def test_replicas_with_damaged_manifests_are_combined(start_cluster, has_parity):
    """Each copy of a manifest has a flipped bit at another offset. A lost parity acts like a second damaged block."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE files (payload bytea)")
    for _ in range(3):
        cluster.connect().execute("INSERT INTO files VALUES (%b)", [os.urandom(1 << 20)])
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.run_statements("INSERT INTO files VALUES ('logged')")
    time.sleep(2)  # The commit logs release it.
    cluster.kill_nodes()
    for index in range(3):
        [path] = cluster.directory.glob(f"n{index}/storage/manifest*")
        contents = bytearray(path.read_bytes())
        contents[len(contents) * (index + 1) // 4] ^= 1
        path.write_bytes(contents)
        if not has_parity:
            path.with_name("ecc").unlink()
    cluster.start_nodes(timeout_seconds=20)
    reader, query = connect_with_token(cluster, 0), "SELECT count(*) FROM files"
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, query), [(4,)], 15) == [(4,)]
