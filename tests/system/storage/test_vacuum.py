"""`VACUUM` returns in time, and warns about what it could not erase."""

import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, get_node_paths, run_rumordb, wait_until
from support.connections import connect_session, connect_with_notices, connect_with_token
from support.datasets import CREATE_SALE_IDS
from support.disk_faults import copy_events, create_events, limit_free_space
from support.erasure import find_files
from support.network_faults import (
    block_links,
    limit_incoming_bandwidth,
    needs_nftables,
    write_backlog,
)
from support.node_states import count_down_nodes, count_nodes, wait_for_down_nodes

# The replicas discard a table a minute after its purge.
DISCARD_DELAY_SECONDS = 70
# docs/fault-testing.md requires a response within this time.
RESPONSE_TIMEOUT_SECONDS = 30
SETUP = (
    "CREATE TABLE sales (id int PRIMARY KEY)",
    "INSERT INTO sales SELECT generate_series(1, 100)",
)


def insert_secret(connection, table):
    """Insert a row with id 0 into `table`, and return bytes that its files hold."""
    secret = os.urandom(32)
    # The padding keeps compression from changing the bytes of `secret`.
    padded_secret = os.urandom(5000) + secret + os.urandom(5000)
    connection.execute(f"INSERT INTO {table} (id, secret) VALUES (0, %s)", [padded_secret])
    return secret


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


def connect_with_severities(cluster):
    connection, notices = connect_with_token(cluster, 0), []
    connection.execute("SET statement_timeout = '90s'")
    connection.add_notice_handler(lambda notice: notices.append(notice.severity))
    return connection, notices


@needs_nftables
@pytest.mark.parametrize("is_node_added", [True, False], ids=["added_node", "control"])
def test_vacuum_warns_about_an_unreachable_node(start_cluster, spawn_node, is_node_added):
    """VACUUM waits for n3, which copies its replicas over a slow link. n0 does not reach n2."""
    cluster, secret = start_cluster(memory_mib=256), os.urandom(32)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, secret bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
        "INSERT INTO sales SELECT id, md5(id::text) FROM generate_series(1, 600000) AS id",
    )
    operator, notices = connect_with_notices(cluster, 0, has_token=True)
    observer, reader = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    # The padding keeps compression from changing the bytes of `secret`.
    padded_secret = os.urandom(5000) + secret + os.urandom(5000)
    operator.execute("INSERT INTO customers VALUES (1, %s)", [padded_secret])
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    with ThreadPoolExecutor() as pool, ExitStack() as faults:
        with limit_incoming_bandwidth(cluster, 3):
            spawn_node(*get_node_paths(cluster, 3))
            time.sleep(4)
            # This transaction delays the erasure until the link is blocked.
            reader.execute("BEGIN; SELECT count(*) FROM customers")
            operator.execute("DELETE FROM customers")
            notices.clear()
            vacuum = pool.submit(operator.execute, "VACUUM")
            time.sleep(3)
            faults.enter_context(block_links(cluster, [0], [2]))
            reader.execute("COMMIT")
            wait_for_down_nodes(observer, 1)
            time.sleep(2.5)
            if is_node_added:
                run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
                spawn_node(*get_node_paths(cluster, 4))
                time.sleep(2)
        vacuum.result()
        assert notices or find_files(cluster, secret) == []


def test_vacuum_returns_after_many_dropped_tables(start_cluster):
    cluster = start_cluster(memory_mib=1024)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, secret bytea)")
    connection, notices = connect_with_notices(cluster, 0, has_token=True)
    secret, tables = insert_secret(connection, "customers"), [f"stage{i}" for i in range(50)]
    load = (
        "CREATE TABLE {0} (id int PRIMARY KEY, note text);"
        "INSERT INTO {0} SELECT id, md5(id::text) FROM generate_series(1, 300) AS id;"
    )
    for _ in range(30):
        connection.execute("".join(map(load.format, tables)), prepare=False)
        connection.execute(
            "".join(map("DELETE FROM {} WHERE id % 5 = 0;".format, tables)), prepare=False
        )
        connection.execute(f"DROP TABLE {', '.join(tables)}")
    connection.execute("DELETE FROM customers")
    connection.execute("CALL rumordb.wait_until_visible()")
    assert find_files(cluster, secret)
    notices.clear()
    connection.execute("SET statement_timeout = '90s'")
    connection.execute("VACUUM")
    assert (notices, find_files(cluster, secret)) == ([], [])


@pytest.mark.load_sensitive
def test_vacuum_returns_during_expiries_beside_refreshed_keys(start_cluster):
    """The negative ids cause one expiry a second. The positive ones have 500 upserts each."""
    cluster = start_cluster(memory_mib=1024)
    cluster.run_statements(
        "CREATE TABLE visits (id int PRIMARY KEY, secret bytea, hit_count int DEFAULT 0,"
        " seen_at timestamptz NOT NULL DEFAULT '2100-01-01')"
        " WITH (retention_column = seen_at, retention_period = '5 s')",
        "INSERT INTO visits (id) SELECT generate_series(1, 2000)",
    )
    connection, notices = connect_with_notices(cluster, 0, has_token=True)
    secret = insert_secret(connection, "visits")
    # The upserts precede the expiries, each of which would make the next upsert replay the history of its keys.
    for _ in range(500):
        connection.execute(
            "INSERT INTO visits (id, seen_at) SELECT id, now() FROM generate_series(1, 2000) AS id"
            " ON CONFLICT (id) DO UPDATE SET hit_count = visits.hit_count + 1"
        )
    connection.execute(
        "INSERT INTO visits (id, seen_at)"
        " SELECT -id, now() + id * interval '0.2 s' FROM generate_series(1, 2500) AS id"
    )
    # Maintenance applies an expiry 60 s after its commit.
    time.sleep(85)
    connection.execute("DELETE FROM visits WHERE id IN (0, 1)")
    connection.execute("CALL rumordb.wait_until_visible()")
    assert find_files(cluster, secret)
    notices.clear()
    connection.execute("SET statement_timeout = '60s'")
    connection.execute("VACUUM")
    assert (notices, find_files(cluster, secret)) == ([], [])
    assert fetch_value(connection, "SELECT sum(hit_count) FROM visits") == 1999 * 500


@pytest.mark.parametrize("down_indexes", [(0, 1), pytest.param((0,), id="control")])
def test_vacuum_warns_while_a_partition_has_one_reachable_replica(start_cluster, down_indexes):
    """If a partition has fewer than two reachable replicas, VACUUM returns with a warning."""
    cluster, notices = start_cluster(6, memory_mib=256), []
    cluster.run_statements(
        CREATE_SALE_IDS,
        "INSERT INTO sales SELECT generate_series(1, 100)",
        "DELETE FROM sales WHERE id < 50",
    )
    cluster.kill_nodes(*down_indexes)
    wait_until(
        lambda: count_nodes(cluster, 3, "down") == len(down_indexes),
        description=f"nodes {down_indexes} are down",
    )
    connection = cluster.connect(3)
    connection.add_notice_handler(lambda notice: notices.append(notice.severity))
    connection.execute("SET statement_timeout = '45s'")
    connection.execute("VACUUM")
    assert "WARNING" in notices


def test_node_that_missed_a_vacuum_answers_queries_while_it_catches_up(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY)",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO stock SELECT generate_series(1, 100)",
    )
    writer, reader = connect_session(cluster, 0), connect_session(cluster, 1)
    cluster.partition_nodes(1)
    wait_until(lambda: count_down_nodes(writer) == 1)
    write_backlog(cluster, 0, 192)
    writer.execute("DELETE FROM stock WHERE id > 50")
    writer.execute("VACUUM")
    cluster.heal_partition()
    wait_until(lambda: count_down_nodes(reader) == 0)
    wait_until(lambda: fetch_value(reader, "SELECT count(*) FROM stock") == 50, 120)


@pytest.mark.parametrize("table", ["system.conflicts", "stock"], ids=["conflicts", "control"])
def test_node_that_missed_a_vacuum_lists_conflicts_while_it_catches_up(start_cluster, table):
    """After a heal, no query fails because the other replicas have discarded erased rows."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY)",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO stock SELECT generate_series(1, 100)",
    )
    writer, reader = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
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


@pytest.mark.load_sensitive
@pytest.mark.parametrize("free_mib", [100, pytest.param(256, id="control")])
def test_vacuum_finishes_beside_small_copies(small_cluster, free_mib):
    """No table has a retention policy. The reserve is 32 MiB."""
    connection, notices = connect_with_notices(small_cluster, 0, has_token=True)
    for table in ("events", "uploads"):
        create_events(connection, table)
    copy_events(connection, "events", range(1100), "2100-01-01")
    limit_free_space(small_cluster, free_mib)
    writer, is_stopped = small_cluster.connect(), threading.Event()

    def copy_uploads():
        for first_id in itertools.count(step=2):
            if is_stopped.wait(0.05):
                return
            copy_events(writer, "uploads", [first_id, first_id + 1], "2100-01-01")

    thread = threading.Thread(target=copy_uploads)
    thread.start()
    try:
        connection.execute("DELETE FROM events WHERE id = 1")
        connection.execute("VACUUM")
    finally:
        is_stopped.set()
        thread.join()
    assert notices == []


@pytest.mark.parametrize("stopped_count", [2, 1], ids=["one_replica", "control_two_replicas"])
def test_vacuum_returns_while_a_partition_has_one_reachable_replica(start_cluster, stopped_count):
    """If a partition has fewer than two reachable replicas, VACUUM returns with a warning."""
    cluster = start_cluster(node_count=5, memory_mib=256, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, name text)",
        "INSERT INTO customers VALUES (1, 'Ada')",
    )
    connection = connect_session(cluster)
    nodes = fetch_rows(
        connection,
        "SELECT node FROM system.replicas WHERE partition_id = 0 AND node <> 'n0' ORDER BY node",
    )
    cluster.kill_nodes(*(int(node[1:]) for (node,) in nodes[:stopped_count]))
    time.sleep(6)
    connection.execute("DELETE FROM customers WHERE id = 1")
    connection.execute("SET statement_timeout = '45s'")
    connection.execute("VACUUM")


@pytest.mark.parametrize(
    "is_log_damaged", [True, False], ids=["void_commits", "control_intact_log"]
)
def test_vacuum_returns_after_commits_have_become_void(start_cluster, is_log_damaged):
    """Once a healthy cluster has sealed a damaged log, VACUUM returns, with or without a warning."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, name text)",
        "INSERT INTO customers VALUES (0, 'Ada')",
    )
    connection = connect_session(cluster)
    cluster.partition_nodes(0)
    for row_id in range(1, 6):
        connection.execute(
            "INSERT INTO customers VALUES (%s, %s)", (row_id, f"unmirrored-{row_id}")
        )
    cluster.kill_nodes(0)
    if is_log_damaged:
        data_directory = Path(cluster.nodes[0]["data_directory"])
        for path in [*data_directory.glob("log/*/*.log"), *data_directory.glob("storage/*.log")]:
            path.write_bytes(path.read_bytes().replace(b"unmirrored-2", b"UNMIRRORED-2"))
    cluster.heal_partition()
    cluster.start_nodes()
    connection = connect_session(cluster, 1)
    if is_log_damaged:
        log_path = cluster.directory / "logs" / "n0.log"
        wait_until(
            lambda: "its later commits are void" in log_path.read_text(), 90, "the origin is sealed"
        )
    time.sleep(5)
    connection.execute("DELETE FROM customers WHERE id = 0")
    connection.execute("SET statement_timeout = '45s'")
    connection.execute("VACUUM")


def test_vacuum_erases_the_deleted_values_of_discarded_tables(start_cluster):
    cluster, secrets = start_cluster(memory_mib=256), [os.urandom(32), os.urandom(32)]
    connection, notices = connect_with_severities(cluster)
    for index, command in enumerate(["DROP TABLE", "TRUNCATE"]):
        connection.execute(f"CREATE TABLE customers_{index} (id int PRIMARY KEY, secret bytea)")
        connection.execute(f"INSERT INTO customers_{index} VALUES (1, %s)", [secrets[index]])
        connection.execute(f"DELETE FROM customers_{index} WHERE id = 1")
        connection.execute(f"{command} customers_{index}")
    connection.execute("PURGE system.recycle_bin")
    time.sleep(DISCARD_DELAY_SECONDS)
    assert all(find_files(cluster, secret) for secret in secrets)
    connection.execute("VACUUM")
    assert "WARNING" not in notices
    assert not any(find_files(cluster, secret) for secret in secrets)


def test_added_node_does_not_count_as_an_unreachable_one(start_cluster, spawn_node):
    """The slow link to n3 prolongs the VACUUM. Meanwhile n2 stops answering it, and n4 is added."""
    cluster, secret = start_cluster(memory_mib=256), os.urandom(32)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, secret bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
        "INSERT INTO sales SELECT i, md5(i::text) FROM generate_series(1, 600000) i",
    )
    connection, notices = connect_with_severities(cluster)
    value = os.urandom(5000) + secret + os.urandom(5000)
    connection.execute("INSERT INTO customers VALUES (1, %s)", [value])
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    with ThreadPoolExecutor() as executor, ExitStack() as faults:
        with limit_incoming_bandwidth(cluster, 3):
            spawn_node(*get_node_paths(cluster, 3))
            time.sleep(4)
            reader = connect_with_token(cluster, 1)
            reader.execute("BEGIN; SELECT count(*) FROM customers")
            connection.execute("DELETE FROM customers")
            vacuum = executor.submit(connection.execute, "VACUUM")
            time.sleep(3)
            faults.enter_context(block_links(cluster, [0], [2]))
            reader.execute("COMMIT")
            time.sleep(6)
            run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
            spawn_node(*get_node_paths(cluster, 4))
            time.sleep(2)
        vacuum.result()
    assert "WARNING" in notices or not find_files(cluster, secret)


@pytest.mark.load_sensitive
def test_vacuum_responds_in_time_while_nodes_fail_one_after_another(start_cluster):
    """An acknowledged commit depends on a cut-off node, and a partition has one reachable replica.

    A further node stops answering before each of two calls to all nodes.
    """
    cluster, severities = start_cluster(6, memory_mib=256), []
    cluster.run_statements(*SETUP)
    writer, connection = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    query = "SELECT node FROM system.replicas WHERE partition_id = 0 AND node <> 'n0' LIMIT 2"
    cut_off_indexes = [int(node[1:]) for (node,) in fetch_rows(writer, query)]
    cut_off = connect_with_token(cluster, cut_off_indexes[0])
    cluster.partition_nodes(*cut_off_indexes)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2)
    cut_off.execute("INSERT INTO sales VALUES (101)")
    token = fetch_value(cut_off, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO sales VALUES (102)")
    connection.add_notice_handler(lambda notice: severities.append(notice.severity))
    paused_indexes = [index for index in range(1, 6) if index not in cut_off_indexes][:2]
    process_ids = [cluster.get_process_ids()[index] for index in paused_indexes]
    timers = [
        threading.Timer(delay_seconds, os.kill, [process_id, signal.SIGSTOP])
        for delay_seconds, process_id in zip((0, 16), process_ids, strict=True)
    ]
    for timer in timers:
        timer.start()
    start_time = time.monotonic()
    connection.execute("VACUUM")
    elapsed_seconds = time.monotonic() - start_time
    for timer in timers:
        timer.join()
    assert "WARNING" in severities
    assert elapsed_seconds < RESPONSE_TIMEOUT_SECONDS


def test_cancelled_vacuum_reports_the_commit_of_its_query_string(start_cluster):
    """An earlier transaction makes the VACUUM wait for longer than `statement_timeout`."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(*SETUP)
    reader, writer = cluster.connect(), cluster.connect()
    reader.execute("BEGIN; TABLE sales")
    writer.execute("SET statement_timeout = '3s'")
    with pytest.raises(psycopg.errors.QueryCanceled, match="statements .* are committed"):
        writer.execute("DELETE FROM sales WHERE id = 1; VACUUM")
    assert fetch_value(writer, "SELECT count(*) FROM sales") == 99
