"""Upserts beside a concurrent insert or an expiry, and writes in a partition with one fast clock."""

import json
import re
import shutil
import time
from datetime import UTC, datetime

import pytest
import test_upgrade
from conftest import fetch_rows, fetch_value, wait_until
from test_storage import restart_with_clock_offset

ASSIGNED_TIMES = pytest.mark.parametrize(
    "assigned_time", ["now()", "excluded.seen_at"], ids=["later_time", "control_inserted_time"]
)
CLOCK_OFFSETS = pytest.mark.parametrize(
    "offset_seconds", [60, 0], ids=["clock_ahead", "control_correct_clock"]
)


def connect_separate_client(cluster, index):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def wait_for_down_nodes(connection, node_count):
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(connection, query) == node_count,
        description=f"{node_count} nodes are down",
    )


def partition_cluster(cluster, indexes, inner_connection, outer_connection):
    """Cut off the nodes `indexes`, and wait until the nodes of both connections report the other side as down."""
    cluster.partition_nodes(*indexes)
    wait_for_down_nodes(inner_connection, cluster.node_count - len(indexes))
    wait_for_down_nodes(outer_connection, len(indexes))


def heal_cluster(cluster, *connections):
    """Heal the partition, and wait until the writes of `connections` are visible at all nodes."""
    cluster.heal_partition()
    for connection in connections:
        wait_for_down_nodes(connection, 0)
    for connection in connections:
        connection.execute("CALL rumordb.wait_until_visible()")


def fetch_conflicts(connection):
    return fetch_rows(connection, "SELECT kind, lost_values::text FROM system.conflicts")


@pytest.mark.parametrize(
    "action",
    ["UPDATE SET visits = customers.visits + 1", "UPDATE SET id = excluded.id", "NOTHING"],
    ids=["increment", "get_or_create", "control_do_nothing"],
)
def test_inserted_value_of_an_upsert_is_stored_or_listed(start_cluster, action):
    """Neither statement finds a row, so each inserts its own email and returns it."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, email text, visits int)")
    connections = [connect_separate_client(cluster, index) for index in (0, 1)]
    partition_cluster(cluster, [0], *connections)
    emails = ["first@example.com", "second@example.com"]
    statement = f"INSERT INTO customers VALUES (1, %s, 1) ON CONFLICT (id) DO {action}"
    for connection, email in zip(connections, emails, strict=True):
        connection.execute(statement, [email])
        assert fetch_value(connection, "SELECT email FROM customers WHERE id = 1") == email
    heal_cluster(cluster, *connections)
    conflicts = fetch_conflicts(connections[0])
    listed_emails = {json.loads(values).get("email") for _, values in conflicts}
    stored_email = fetch_value(connections[0], "SELECT email FROM customers")
    assert listed_emails | {stored_email} == set(emails), f"conflicts={conflicts}"


@CLOCK_OFFSETS
def test_upsert_over_an_unseen_deletion_is_listed(start_cluster, offset_seconds):
    """The deletion follows the start of the partition, and precedes the upsert by milliseconds."""
    cluster = start_cluster()
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 100)",
        index=1,
    )
    inserter, deleter = (connect_separate_client(cluster, index) for index in (0, 1))
    partition_cluster(cluster, [0], inserter, deleter)
    deleter.execute("DELETE FROM stock WHERE id = 1")
    inserter.execute(
        "INSERT INTO stock VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET quantity = stock.quantity + 5"
    )
    assert fetch_rows(inserter, "SELECT * FROM stock") == [(1, 105)]
    heal_cluster(cluster, inserter, deleter)
    rows = fetch_rows(deleter, "SELECT * FROM stock")
    assert fetch_conflicts(deleter), f"rows={rows}"


@CLOCK_OFFSETS
@pytest.mark.parametrize("is_partitioned", [True, False], ids=["partition", "no_fault"])
def test_insert_over_an_unseen_deletion_is_listed(start_cluster, is_partitioned, offset_seconds):
    """Only the first inserts of a connection have seen all that is visible at its node."""
    cluster = start_cluster()
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 100)",
        index=1,
    )
    inserter, deleter = (connect_separate_client(cluster, index) for index in (0, 1))
    if is_partitioned:
        partition_cluster(cluster, [0], inserter, deleter)
    inserter.execute("INSERT INTO stock VALUES (2, 0)")
    inserter.execute("BEGIN; INSERT INTO stock VALUES (1, 5)")
    assert deleter.execute("DELETE FROM stock WHERE id = 1").rowcount == 1
    inserter.execute("COMMIT")
    heal_cluster(cluster, inserter, deleter)
    rows = fetch_rows(deleter, "SELECT * FROM stock")
    assert fetch_conflicts(deleter), f"rows={rows}"


@CLOCK_OFFSETS
def test_deferred_delete_follows_its_insert_beside_a_third_clock(start_cluster, offset_seconds):
    """The client writes at n0 and n1, whose clocks are correct. Another client writes at n3."""
    cluster = start_cluster(node_count=6)
    restart_with_clock_offset(cluster, 3, offset_seconds)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE markers (id int)"
    )
    inserter, deleter = cluster.connect(0), cluster.connect(1)
    deleter.execute("INSERT INTO orders VALUES (0)")
    deleter.execute("CALL rumordb.wait_until_visible()")
    partition_cluster(cluster, [0, 3], inserter, deleter)
    connect_separate_client(cluster, 3).execute("INSERT INTO markers VALUES (1)")
    observer = connect_separate_client(cluster, 0)
    wait_until(lambda: fetch_value(observer, "SELECT count(*) FROM markers"))
    inserter.execute("INSERT INTO orders VALUES (1)")
    assert deleter.execute("DELETE FROM orders WHERE id = 1").rowcount == 1
    heal_cluster(cluster, inserter, deleter)
    rows = fetch_rows(deleter, "SELECT * FROM orders WHERE id = 1")
    assert rows == [], f"conflicts={fetch_conflicts(deleter)}"


@CLOCK_OFFSETS
def test_notice_time_precedes_a_missing_write_at_a_fast_clock(start_cluster, offset_seconds):
    cluster = start_cluster()
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)", index=1)
    reader, writer = (connect_separate_client(cluster, index) for index in (0, 1))
    time.sleep(3)  # All nodes report to n0.
    partition_cluster(cluster, [0], reader, writer)
    writer.execute("INSERT INTO orders VALUES (1)")
    write_time, notices = datetime.now(UTC), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_rows(reader, "SELECT * FROM orders") == []
    [time_text] = re.findall(r"region r1 since (.*?) UTC", "\n".join(notices))
    assert datetime.fromisoformat(time_text).replace(tzinfo=UTC) <= write_time, notices


def set_retention_period(connection, day_count):
    """Shorten the period of `devices`, and wait until its expiry has removed all rows."""
    connection.execute(
        f"ALTER TABLE devices SET (retention_column = seen_at, retention_period = '{day_count} days')"
    )
    wait_until(
        lambda: fetch_value(connection, "SELECT count(*) FROM devices WHERE id > 0") == 0,
        description="all rows have expired",
    )


def discard_expired_rows(connection):
    """VACUUM discards the expired rows of a table with deletions at once, instead of after a minute."""
    connection.execute("INSERT INTO devices SELECT -i, now() FROM generate_series(1, 30) i")
    connection.execute("DELETE FROM devices WHERE id < 0")
    connection.execute("VACUUM")
    time.sleep(3)


def fetch_unequal_partitions(connection):
    query = "SELECT partition_id FROM system.replicas GROUP BY 1 HAVING count(DISTINCT digest) > 1"
    return fetch_rows(connection, query)


def upsert_expired_keys_and_refill_node(cluster, assigned_time):
    """n2 is refilled after the first rows have left the disks, so only there the upserts are the first operations."""
    connection = connect_separate_client(cluster, 0)
    connection.execute("CREATE TABLE devices (id int PRIMARY KEY, seen_at timestamptz NOT NULL)")
    insert = (
        "INSERT INTO devices SELECT i, now() - interval '{} days' FROM generate_series(1, 100) i"
    )
    connection.execute(insert.format(100))
    set_retention_period(connection, 90)
    connection.execute(
        f"{insert.format(80)} ON CONFLICT (id) DO UPDATE SET seen_at = {assigned_time}"
    )
    discard_expired_rows(connection)
    cluster.kill_nodes(2)
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.start_nodes()
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 3, description="n2 is refilled")
    return connection


def expire_upserts_and_compare_digests(connection):
    set_retention_period(connection, 70)
    connection.execute("CALL rumordb.wait_until_visible()")
    wait_until(
        lambda: not fetch_unequal_partitions(connection),
        timeout_seconds=20,
        description="the replicas of each partition have equal digests",
    )


@ASSIGNED_TIMES
def test_replicas_converge_after_the_expiry_of_an_upsert(start_cluster, assigned_time):
    connection = upsert_expired_keys_and_refill_node(start_cluster(), assigned_time)
    expire_upserts_and_compare_digests(connection)


@pytest.mark.upgrade
def test_replicas_converge_after_the_expiry_of_an_upsert_of_commit_629d09a(start_cluster):
    with test_upgrade.use_previous_release(test_upgrade.COMMIT_629D09A):
        cluster = start_cluster()
        upsert_expired_keys_and_refill_node(cluster, "now()")
    test_upgrade.upgrade_nodes(cluster, 0, 1, 2)
    expire_upserts_and_compare_digests(connect_separate_client(cluster, 0))


@ASSIGNED_TIMES
def test_nodes_return_equal_rows_after_the_expiry_of_an_upsert(start_cluster, assigned_time):
    """n4 is cut off and inserts the keys. n1 is down during the first expiry.

    The upserts update the rows of n4, which expire unless they get a later time.
    """
    cluster = start_cluster(node_count=6)
    connection, isolated = (connect_separate_client(cluster, index) for index in (0, 4))
    connection.execute(
        "CREATE TABLE devices (id int PRIMARY KEY, seen_at timestamptz NOT NULL, state text)"
    )
    connection.execute("CALL rumordb.wait_until_visible()")
    cluster.kill_nodes(1)
    cluster.partition_nodes(4)
    wait_for_down_nodes(connection, 2)
    insert = "INSERT INTO devices SELECT i, now() - interval '{} days', '{}' FROM generate_series(1, 300) i"
    connection.execute(insert.format(100, "first"))
    set_retention_period(connection, 90)
    isolated.execute(insert.format(0, "isolated"))
    connection.execute(
        f"{insert.format(80, 'inserted')} ON CONFLICT (id) DO UPDATE SET seen_at = {assigned_time}, state = 'assigned'"
    )
    discard_expired_rows(connection)
    cluster.start_nodes()
    wait_for_down_nodes(connection, 1)
    set_retention_period(connection, 70)
    discard_expired_rows(connection)
    heal_cluster(cluster, connection, isolated)
    time.sleep(3)
    query = "SELECT state FROM devices WHERE id = %s"
    readers = [connect_separate_client(cluster, index) for index in range(6)]
    expected_rows = [("assigned",)] if assigned_time == "now()" else []
    for key in range(1, 41):
        states = [fetch_rows(reader, query, [key]) for reader in readers]
        assert states == 6 * [expected_rows], f"key={key}, states by node: {states}"
    query = "SELECT count(*) FROM system.conflicts WHERE lost_values LIKE '%isolated%'"
    assert fetch_value(connection, query) == 300
