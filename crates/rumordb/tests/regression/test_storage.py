"""The stored state: retention, erasure, the conflict rule and wrong clocks."""

import glob
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, get_binary_path, wait_until


def connect_session(cluster, index=0, role=None):
    """Open a connection that is a client of its own."""
    connection = cluster.connect(index, role=role)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def write_backlog(cluster, index, mebibyte_count=64):
    """Insert incompressible rows at node `index`. An absent node needs mebibyte_count / 16 s to pull them."""
    with connect_session(cluster, index) as connection:
        for batch_index in range(mebibyte_count // 4):
            with connection.cursor().copy("COPY backlog FROM STDIN (FORMAT binary)") as copy:
                copy.set_types(["int4", "bytea"])
                for row_index in range(1024):
                    copy.write_row((batch_index * 1024 + row_index, os.urandom(4096)))


def disconnect_node(cluster, index, fault):
    cluster.partition_nodes(index) if fault == "partition" else cluster.kill_nodes(index)


def reconnect_node(cluster, fault):
    cluster.heal_partition() if fault == "partition" else cluster.start_nodes()


def check_refreshed_rows_stay(cluster, absent_index, fault):
    cluster.run_statements(
        "CREATE TABLE sessions (id int PRIMARY KEY, last_seen timestamptz NOT NULL)"
        " WITH (retention_column = last_seen, retention_period = '10 seconds')",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO sessions SELECT id, now() FROM generate_series(1, 100) id",
    )
    connection = connect_session(cluster, 1)

    def refresh_rows(duration_seconds):
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            assert connection.execute("UPDATE sessions SET last_seen = now()").rowcount == 100
            time.sleep(0.5)

    refresh_rows(2)
    disconnect_node(cluster, absent_index, fault)
    with ThreadPoolExecutor(1) as executor:
        backlog = executor.submit(write_backlog, cluster, 1)
        refresh_rows(14)
        backlog.result()
        reconnection = executor.submit(reconnect_node, cluster, fault)
        refresh_rows(10)
        reconnection.result()


@pytest.mark.parametrize("fault", ["partition", "kill"])
def test_return_of_the_first_node_keeps_refreshed_rows(start_cluster, fault):
    """Rows whose time the connected majority raises twice a second stay when n0 returns from an outage."""
    check_refreshed_rows_stay(start_cluster(), 0, fault)


def test_control_return_of_another_node_keeps_refreshed_rows(start_cluster):
    """The same outage of n2 expires no row."""
    check_refreshed_rows_stay(start_cluster(), 2, "partition")


@pytest.mark.parametrize("backlog_mib", [192, 0], ids=["reconciling", "control_no_backlog"])
def test_update_before_the_due_time_keeps_a_row_while_another_node_reconciles(
    start_cluster, backlog_mib
):
    """A row whose time is raised 3 s before it is due stays, also while n2 catches up. n0 and n1 have no fault."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE sessions (id int PRIMARY KEY, last_seen timestamptz NOT NULL)"
        " WITH (retention_column = last_seen, retention_period = '1 hour')",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
    )
    connection = connect_session(cluster, 0)
    cluster.partition_nodes(2)
    write_backlog(cluster, 1, backlog_mib)
    time.sleep(5)
    connection.execute(
        "INSERT INTO sessions VALUES (1, now() - interval '1 hour' + interval '7 seconds')"
    )
    time.sleep(2)
    cluster.heal_partition()
    time.sleep(2)
    assert connection.execute("UPDATE sessions SET last_seen = now() WHERE id = 1").rowcount == 1
    time.sleep(8)
    assert fetch_rows(connection, "SELECT id FROM sessions") == [(1,)]


def check_removed_policy_expires_nothing(cluster, absent_index, fault, action):
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz NOT NULL)"
        " WITH (retention_column = sold_at, retention_period = '1 hour')",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO sales SELECT id, now() - interval '1 hour' + interval '20 seconds' FROM generate_series(1, 100) id",
    )
    due_time = time.monotonic() + 20
    connection = connect_session(cluster, 1)
    time.sleep(1.5)
    disconnect_node(cluster, absent_index, fault)
    write_backlog(cluster, 1)
    connection.execute(f"ALTER TABLE sales {action}")
    assert time.monotonic() < due_time - 2, (
        "the setup was too slow: the rows were due before the ALTER TABLE"
    )
    time.sleep(due_time + 2 - time.monotonic())
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 100
    reconnect_node(cluster, fault)
    time.sleep(10)
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 100


@pytest.mark.load_sensitive
@pytest.mark.parametrize(
    "fault, action",
    [
        ("partition", "RESET (retention_column, retention_period)"),
        ("kill", "SET (retention_period = '10 years')"),
    ],
)
def test_return_of_the_first_node_applies_no_replaced_policy(start_cluster, fault, action):
    """After the majority has removed or lengthened a policy, a returning n0 expires no row by the old one."""
    check_removed_policy_expires_nothing(start_cluster(), 0, fault, action)


@pytest.mark.load_sensitive
def test_control_return_of_another_node_applies_no_replaced_policy(start_cluster):
    """The same outage of n2 expires no row."""
    check_removed_policy_expires_nothing(
        start_cluster(), 2, "partition", "RESET (retention_column, retention_period)"
    )


@pytest.mark.parametrize("is_column_dropped", [True, False], ids=["dropped", "control_kept"])
def test_insert_is_visible_after_a_former_retention_column_is_dropped(
    start_cluster, is_column_dropped
):
    """A table without a policy shows its new rows, also if an added column once was its retention column."""
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE events (id int PRIMARY KEY, payload text)")
    connection.execute("INSERT INTO events VALUES (1, 'old')")
    connection.execute(
        "ALTER TABLE events ADD COLUMN created_at timestamptz NOT NULL DEFAULT now()"
    )
    connection.execute(
        "ALTER TABLE events SET (retention_column = created_at, retention_period = '1 second')"
    )
    wait_until(
        lambda: not fetch_rows(connection, "SELECT id FROM events"),
        description="the old row has expired",
    )
    connection.execute("ALTER TABLE events RESET (retention_column, retention_period)")
    if is_column_dropped:
        connection.execute("ALTER TABLE events DROP COLUMN created_at")
    connection.execute("INSERT INTO events VALUES (2, 'new')")
    assert fetch_rows(connection, "SELECT id, payload FROM events") == [(2, "new")]


@pytest.mark.parametrize(
    "privileges",
    ["SELECT, INSERT", "SELECT, INSERT, UPDATE"],
    ids=["insert_only", "control_update"],
)
def test_insert_without_update_privilege_does_not_yield_to_an_expired_row(
    start_cluster, privileges
):
    """The key of an expired row has no row, so an acknowledged INSERT of that key is visible."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE carts (id int PRIMARY KEY, changed_at timestamptz NOT NULL, content text)"
        " WITH (retention_column = changed_at, retention_period = '20 seconds')",
        f"CREATE ROLE store LOGIN PASSWORD '{ROLE_PASSWORD}'",
        f"GRANT {privileges} ON carts TO store",
    )
    owner, store = connect_session(cluster), connect_session(cluster, role="store")
    store.execute("INSERT INTO carts VALUES (1, now() - interval '17 seconds', 'first')")
    store.execute("CALL rumordb.wait_until_visible()")
    assert (
        owner.execute(
            "UPDATE carts SET changed_at = now() - interval '13 seconds' WHERE id = 1"
        ).rowcount
        == 1
    )
    wait_until(
        lambda: not fetch_rows(owner, "SELECT id FROM carts"),
        description="the first row has expired",
    )
    time.sleep(3)
    store.execute("INSERT INTO carts VALUES (1, now(), 'second')")
    assert fetch_rows(store, "SELECT content FROM carts") == [("second",)]


def restart_with_clock_offset(cluster, index, offset_seconds):
    """Restart node `index` with a wall clock that is `offset_seconds` ahead."""
    restart_with_faketime(cluster, index, {"FAKETIME": f"{offset_seconds:+}s"})


def restart_with_faketime(cluster, index, variables):
    """Restart node `index` with libfaketime, which the environment `variables` configure."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    cluster.kill_nodes(index)
    environment = {
        **os.environ,
        "LD_PRELOAD": libraries[0],
        **variables,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    command = [
        get_binary_path(),
        "cluster",
        "start",
        "--data-dir",
        str(cluster.directory),
        *map(str, cluster.start_options),
    ]
    subprocess.run(command, env=environment, check=True, capture_output=True, timeout=120)


@pytest.mark.parametrize("offset_seconds", [60, 0], ids=["clock_ahead", "control_correct_clock"])
def test_insert_overrides_an_old_deletion_of_a_node_with_a_fast_clock(
    start_cluster, offset_seconds
):
    """An insert has seen a deletion that has been visible for over 10 s, so no wrong clock lets that win."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, label text)")
    restart_with_clock_offset(cluster, 1, offset_seconds)
    inserter, deleter = connect_session(cluster, 0), connect_session(cluster, 1)
    inserter.execute("INSERT INTO items VALUES (1, 'first')")
    inserter.execute("CALL rumordb.wait_until_visible()")
    assert deleter.execute("DELETE FROM items WHERE id = 1").rowcount == 1
    deleter.execute("CALL rumordb.wait_until_visible()")
    time.sleep(12)
    inserter.execute("INSERT INTO items VALUES (1, 'second')")
    assert fetch_rows(inserter, "SELECT label FROM items") == [("second",)]


@pytest.mark.parametrize(
    "update_clause",
    [
        pytest.param(
            "total = t.total + EXCLUDED.total, highest = greatest(t.highest, EXCLUDED.highest)",
            id="other_assignment",
        ),
        pytest.param(
            "total = t.total + EXCLUDED.total WHERE EXCLUDED.total <> 0", id="condition_on_excluded"
        ),
        pytest.param("total = t.total + EXCLUDED.total", id="control_only_increment"),
    ],
)
def test_concurrent_upserts_of_a_new_key_count_each_increment(start_cluster, update_clause):
    """Concurrent increments in DO UPDATE all count, also if the statement finds no row yet."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE totals (id int PRIMARY KEY, total int, highest int)")
    statement = (
        f"INSERT INTO totals AS t VALUES (1, 5, 5) ON CONFLICT (id) DO UPDATE SET {update_clause}"
    )
    first, second = connect_session(cluster), connect_session(cluster)
    with first.transaction():
        first.execute(statement)
        second.execute(statement)
        second.execute(statement)
    second.execute("CALL rumordb.wait_until_visible()")
    assert fetch_value(first, "SELECT total FROM totals") == 15


@pytest.mark.parametrize("has_expiry", [True, False], ids=["unrelated_expiry", "control_no_expiry"])
def test_conflict_of_an_erased_row_outlasts_an_unrelated_expiry(start_cluster, has_expiry):
    """An update that a DELETE had not seen stays a conflict after VACUUM, until its row's time has expired."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, created_at timestamptz NOT NULL, status text)"
        " WITH (retention_column = created_at, retention_period = '2 years')",
        "INSERT INTO orders VALUES (1, now(), 'open')",
    )
    updater, deleter = connect_session(cluster), connect_session(cluster)
    with updater.transaction():
        updater.execute("UPDATE orders SET status = 'paid' WHERE id = 1")
        deleter.execute("DELETE FROM orders WHERE id = 1")
    updater.execute("CALL rumordb.wait_until_visible()")
    deleter.execute("VACUUM")
    query = "SELECT kind, lost_values FROM system.conflicts WHERE primary_key = '{\"id\": 1}'"
    assert fetch_rows(deleter, query) == [("missing_row", '{"status": "paid"}')]
    if has_expiry:
        deleter.execute("INSERT INTO orders VALUES (2, now() - interval '3 years', 'closed')")
        wait_until(
            lambda: not fetch_rows(deleter, "SELECT id FROM orders"),
            description="row 2 has expired",
        )
    assert fetch_rows(deleter, query) == [("missing_row", '{"status": "paid"}')]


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


@pytest.mark.parametrize(
    "periods", [["60 days", "90 days"], ["90 days"]], ids=["two_changes", "control_one_change"]
)
def test_longer_of_concurrent_policies_applies_after_several_changes(start_cluster, periods):
    """Of concurrent policies the longer applies, however often the other side has changed its own."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz NOT NULL)"
        " WITH (retention_column = sold_at, retention_period = '1 year')",
        "INSERT INTO sales SELECT id, now() - interval '100 days' FROM generate_series(1, 5) id",
    )
    majority, minority = connect_session(cluster, 0), connect_session(cluster, 2)
    cluster.partition_nodes(2)
    for period in periods:
        minority.execute(f"ALTER TABLE sales SET (retention_period = '{period}')")
    majority.execute("ALTER TABLE sales SET (retention_period = '10 years')")
    cluster.heal_partition()
    time.sleep(8)
    assert fetch_value(majority, "SELECT count(*) FROM sales") == 5


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "control_not_restarted"])
def test_insert_over_an_unseen_deletion_is_listed_after_a_restart_in_a_partition(
    start_cluster, is_restarted
):
    """A DELETE that loses to an insert on the other side of a partition is in system.conflicts."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)", "INSERT INTO items VALUES (1, 5)"
    )
    deleter = connect_session(cluster, 2)
    cluster.partition_nodes(2)
    assert deleter.execute("DELETE FROM items WHERE id = 1").rowcount == 1
    time.sleep(18)
    if is_restarted:
        cluster.restart_nodes(1)
    time.sleep(6)
    inserter = connect_session(cluster, 1)
    inserter.execute("INSERT INTO items VALUES (1, 6)")
    cluster.heal_partition()
    deleter.execute("CALL rumordb.wait_until_visible()")
    wait_until(
        lambda: fetch_rows(deleter, "SELECT price FROM items") == [(6,)],
        description="the insert is visible at n2",
    )
    assert fetch_rows(deleter, "SELECT kind FROM system.conflicts") == [("insert_after_delete",)]


@pytest.mark.parametrize("has_expiry", [True, False], ids=["unrelated_expiry", "control_no_expiry"])
def test_updates_of_a_hot_row_stay_within_the_memory_limit_after_an_expiry(
    start_cluster, has_expiry
):
    """Reads and writes of a row with 150,000 updates stay within the memory limit when another row expires."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection = connect_session(cluster)
    connection.execute(
        "CREATE TABLE counters (id int PRIMARY KEY, created_at timestamptz NOT NULL, total bigint)"
        " WITH (retention_column = created_at, retention_period = '30 days')"
    )
    connection.execute("INSERT INTO counters VALUES (1, now(), 0)")
    increment = "UPDATE counters SET total = total + 1 WHERE id = 1;"
    for _ in range(150):
        connection.execute(increment * 1000)
    connection.execute("CALL rumordb.wait_until_visible()")
    if has_expiry:
        connection.execute("INSERT INTO counters VALUES (2, now() - interval '40 days', 0)")
        wait_until(
            lambda: fetch_rows(connection, "SELECT bound FROM system.expiries"),
            description="row 2 has expired",
        )
    connection.execute(increment)
    connection.execute("CALL rumordb.wait_until_visible()")
    cluster.reset_peak_memory()

    def run_increments(worker):
        with suppress(psycopg.Error):
            for _ in range(5):
                worker.execute(increment)

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(run_increments, [connect_session(cluster) for _ in range(32)]))
    assert cluster.peak_memory_mib <= cluster.memory_mib


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "control_not_restarted"])
def test_notice_names_the_start_of_a_partition_after_a_restart(start_cluster, is_restarted):
    """The time since which an answer may lack writes is not after a write that it lacks."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY)")
    writer = connect_session(cluster, 2)
    cluster.partition_nodes(2)
    writer.execute("INSERT INTO items VALUES (1)")
    write_time = datetime.now(UTC)
    time.sleep(22)
    if is_restarted:
        cluster.restart_nodes(1)
    time.sleep(6)
    reader, notices = connect_session(cluster, 1), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_value(reader, "SELECT count(*) FROM items") == 0
    times = re.findall(r"region r2 since (\S+ \S+) UTC", "\n".join(notices))
    assert datetime.fromisoformat(min(times) + "+00:00") <= write_time


def test_sum_of_reals_rounds_a_tie_to_even(start_cluster):
    """real + real is the IEEE 754 sum, as in PostgreSQL."""
    connection = start_cluster(node_count=1).connect()
    assert fetch_value(connection, "SELECT (32.1::real + (-2.13)::real)::text") == "29.969997"


UPSERT = "INSERT INTO carts VALUES (%s, coalesce(%s::timestamptz, now()), 1) ON CONFLICT (id) DO UPDATE SET item_count = carts.item_count + 1"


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
