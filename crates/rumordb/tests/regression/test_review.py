"""Failures that are reported as success, and logic whose copies differ."""

import os
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until


def list_files_with_value(cluster, value):
    """Return the files of all data directories that hold `value` uncompressed."""
    paths = (path for node in cluster.nodes for path in Path(node["data_directory"]).rglob("*"))
    matches = []
    for path in paths:
        try:
            if path.is_file() and value.encode() in path.read_bytes():
                matches.append(str(path.relative_to(cluster.directory)))
        except FileNotFoundError:
            pass
    return matches


@pytest.mark.parametrize("fault", ["partition", pytest.param(None, id="control_without_fault")])
def test_vacuum_warns_if_the_replicas_of_a_deleted_row_are_unreachable(start_cluster, fault):
    """When VACUUM returns without a warning, the deleted values are in no file of any node."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, secret text)")
    secret = os.urandom(24).hex()
    cluster.run_statements(f"INSERT INTO customers VALUES (1, '{secret}')")
    with cluster.connect() as connection:
        query = "SELECT node FROM system.replicas WHERE row_count > 0"
        wait_until(
            lambda: len(fetch_rows(connection, query)) == 3,
            description="three replicas hold the row",
        )
        replica_indexes = [int(name[1:]) for (name,) in fetch_rows(connection, query)]
    connection = cluster.connect(min(set(range(6)) - set(replica_indexes)))
    connection.execute("SET rumordb.session_token = ''")
    connection.execute("DELETE FROM customers WHERE id = 1")
    connection.execute("CALL rumordb.wait_until_visible()")
    time.sleep(3)  # The deletion enters the stable frontier.
    assert list_files_with_value(cluster, secret)
    if fault:
        cluster.partition_nodes(*replica_indexes)
        time.sleep(6)  # The failure detector reports the replicas as down.
    messages = []
    connection.add_notice_handler(
        lambda notice: messages.append((notice.severity, notice.message_primary))
    )
    try:
        connection.execute("VACUUM")
    except psycopg.Error as error:
        messages.append(("ERROR", str(error)))
    if all(severity == "NOTICE" for severity, _ in messages):
        assert list_files_with_value(cluster, secret) == [], (
            f"VACUUM returned without a warning; notices: {messages}"
        )


def send_statements(connection, statements, mode):
    """Run `statements` and return the first row of the last one, if it has rows."""
    if mode == "query_string":
        cursor = connection.execute("; ".join(statements))
        while cursor.nextset():
            pass
    elif mode == "pipeline":
        with connection.pipeline():
            cursor = [connection.execute(statement) for statement in statements][-1]
    else:
        cursor = [connection.execute(statement) for statement in statements][-1]
    return cursor.fetchone() if cursor.description else None


MODES = ["query_string", "pipeline", pytest.param("separate", id="control_separate_requests")]


@pytest.mark.parametrize("mode", MODES)
def test_wait_until_visible_covers_a_write_of_the_same_request(start_cluster, mode):
    """After CALL rumordb.wait_until_visible() has returned, every node's queries include the client's writes."""
    cluster = start_cluster()
    cluster.create_roles("reader")
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    writer, reader = cluster.connect(0), cluster.connect(1, role="reader")
    missing_ids = []
    for row_id in range(10):
        try:
            send_statements(
                writer,
                [f"INSERT INTO sales VALUES ({row_id})", "CALL rumordb.wait_until_visible()"],
                mode,
            )
        except psycopg.errors.ActiveSqlTransaction:
            return
        if not fetch_rows(reader, f"SELECT id FROM sales WHERE id = {row_id}"):
            missing_ids.append(row_id)
    assert missing_ids == []


@pytest.mark.parametrize("mode", MODES)
def test_session_token_covers_a_write_of_the_same_request(start_cluster, mode):
    """A query with the token that the writer returned after its INSERT reflects that INSERT."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    writer, reader = cluster.connect(0), cluster.connect(1)
    missing_ids = []
    for row_id in range(10):
        try:
            (token,) = send_statements(
                writer, [f"INSERT INTO sales VALUES ({row_id})", "SHOW rumordb.session_token"], mode
            )
        except psycopg.errors.ActiveSqlTransaction:
            return
        reader.execute(f"SET rumordb.session_token = '{token}'")
        if not fetch_rows(reader, f"SELECT id FROM sales WHERE id = {row_id}"):
            missing_ids.append(row_id)
    assert missing_ids == []


@pytest.mark.parametrize("expression", ["abs(-4)", pytest.param("4", id="control_literal")])
def test_parameter_without_a_value_is_an_error(start_cluster, expression):
    """`$1` in a simple query is 42P02. It must not take the value of another assignment."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int, stock int)",
        "INSERT INTO items VALUES (1, 100, 0)",
    )
    connection = cluster.connect()
    result = connection.pgconn.exec_(
        f"UPDATE items SET price = $1, stock = {expression} WHERE id = 1".encode()
    )
    assert fetch_rows(connection, "SELECT price FROM items") == [(100,)]
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"42P02"


@pytest.fixture
def start_cluster_with_small_disk(start_cluster, tmp_path):
    """A function that starts three nodes, of which node `index` stores its data on a tmpfs of 64 MiB."""
    mounts = []

    def create_cluster(index):
        cluster = start_cluster()
        cluster.run_command("stop")
        data_directory = Path(cluster.nodes[index]["data_directory"])
        shutil.move(data_directory, tmp_path / "copy")
        data_directory.mkdir()
        if (
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data_directory], check=False
            ).returncode
            != 0
        ):
            pytest.skip("mounting a tmpfs needs root")
        mounts.append((cluster, data_directory))
        shutil.copytree(tmp_path / "copy", data_directory, dirs_exist_ok=True)
        cluster.start_nodes()
        return cluster, data_directory

    yield create_cluster
    for cluster, data_directory in mounts:
        cluster.kill_nodes()
        subprocess.run(["umount", data_directory], check=True)


def insert_blobs(connection, row_ids):
    """Insert 64 KiB of incompressible data for each of `row_ids` into the table `blobs`, one commit each."""
    for row_id in row_ids:
        connection.execute("INSERT INTO blobs VALUES (%s, %s)", (row_id, os.urandom(64 << 10)))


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


@pytest.mark.parametrize(
    "column_name", ["days", pytest.param("day_count", id="control_other_column_name")]
)
def test_increment_with_a_named_argument_counts(start_cluster, column_name):
    """Concurrent `SET c = c + x` all count if `x` does not read the row."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE TABLE loans (id int PRIMARY KEY, term interval, {column_name} int)",
        "INSERT INTO loans VALUES (1, '1 day', 0)",
    )
    connections = [cluster.connect(autocommit=False) for _ in range(2)]
    for connection in connections:
        connection.execute("UPDATE loans SET term = term + make_interval(days => 2) WHERE id = 1")
    for connection in connections:
        connection.commit()
    assert fetch_value(cluster.connect(), "SELECT term::text FROM loans") == "5 days"


@pytest.mark.parametrize("row_count", [100_000, pytest.param(200, id="control_small_table")])
def test_comparison_of_a_product_with_infinity_sees_nan(start_cluster, row_count):
    """0 * Infinity is NaN, which is greater than Infinity, in a stored table of any size."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE readings (id int PRIMARY KEY, n int)",
        f"INSERT INTO readings SELECT id, id - {row_count // 2} FROM generate_series(1, {row_count}) id",
    )
    query = (
        "SELECT n * 'Infinity'::float8 <= 'Infinity', count(*) FROM readings GROUP BY 1 ORDER BY 1"
    )
    assert fetch_rows(cluster.connect(), query) == [(False, 1), (True, row_count - 1)]


@pytest.mark.parametrize("statement", ["VACUUM", pytest.param("SELECT 1", id="control_query")])
def test_query_string_with_vacuum_is_atomic(start_cluster, statement):
    """The statements of one query string are one transaction, which is visible whole or not at all."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    connection = cluster.connect()
    with pytest.raises(psycopg.Error):
        connection.execute(
            f"INSERT INTO sales VALUES (1); {statement}; INSERT INTO sales VALUES (1 / 0)"
        )
    assert fetch_rows(connection, "SELECT id FROM sales") == []
