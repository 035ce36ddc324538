"""Upserts that are concurrent with the expiry of their row."""

import json
import time

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_separate_client, connect_with_token
from support.erasure import (
    ASSIGNED_TIMES,
    discard_expired_rows,
    expire_upserts_and_compare_digests,
    set_retention_period,
    upsert_expired_keys_and_refill_node,
)
from support.network_faults import heal_cluster
from support.node_states import wait_for_down_nodes

UPDATE = "UPDATE accounts SET points = points + 1, used_at = '2100-01-01' WHERE id = 1"
CREATE_TABLE = (
    "CREATE TABLE accounts (id int PRIMARY KEY, points int, used_at timestamptz NOT NULL)"
)
SET_POLICY = "ALTER TABLE accounts SET (retention_column = used_at, retention_period = '{} days')"
REFRESH = (
    "INSERT INTO accounts SELECT id, 1, now() - interval '{age} days' FROM generate_series({ids}) id "
    "ON CONFLICT (id) DO UPDATE SET points = accounts.points + 5, used_at = EXCLUDED.used_at"
)
SELECT_POINTS = "SELECT id, points FROM accounts ORDER BY id"


def refresh_rows(connection, ids, age=0):
    return connection.execute(REFRESH.format(ids=ids, age=age)).rowcount


def list_conflicts(connection):
    """Return the id, the kind and the lost points of each conflict."""
    rows = fetch_rows(connection, "SELECT primary_key, kind, lost_values FROM system.conflicts")
    return sorted(
        (json.loads(key)["id"], kind, json.loads(values or "{}").get("points"))
        for key, kind, values in rows
    )


def expire_rows(connection, day_count):
    connection.execute(SET_POLICY.format(day_count))
    query = f"SELECT id FROM accounts WHERE used_at < now() - interval '{day_count} days'"
    wait_until(lambda: not fetch_rows(connection, query), description="the rows have expired")


@ASSIGNED_TIMES
def test_replicas_converge_after_the_expiry_of_an_upsert(start_cluster, assigned_time):
    connection = upsert_expired_keys_and_refill_node(start_cluster(), assigned_time)
    expire_upserts_and_compare_digests(connection)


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


UPSERT = (
    "INSERT INTO accounts VALUES (1, 1, '2100-01-01') ON CONFLICT (id) "
    "DO UPDATE SET points = accounts.points + 1, used_at = EXCLUDED.used_at"
)


@pytest.mark.parametrize("statement", [UPSERT, UPDATE], ids=["upsert", "control_update"])
def test_row_that_is_refreshed_before_it_is_due_keeps_its_values_or_has_a_conflict(
    start_cluster, statement
):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE accounts (id int PRIMARY KEY, points int, used_at timestamptz NOT NULL) "
        "WITH (retention_column = used_at, retention_period = '10 seconds')",
        "INSERT INTO accounts VALUES (1, 100, now())",
    )
    store, reader = cluster.connect(2), cluster.connect(0)
    for connection in (store, reader):
        connection.execute("SET rumordb.session_token = ''")
    query = "SELECT points FROM accounts WHERE id = 1"
    cluster.partition_nodes(2)
    store.execute(statement)
    store.execute("INSERT INTO accounts VALUES (2, 0, '2100-01-01')")
    assert fetch_rows(store, query) == [(101,)]
    wait_until(lambda: not fetch_rows(reader, query), description="n0 has expired the row")
    cluster.heal_partition()
    wait_until(lambda: fetch_rows(reader, "SELECT * FROM accounts WHERE id = 2"))
    time.sleep(2)
    rows, conflicts = fetch_rows(store, query), fetch_rows(store, "SELECT * FROM system.conflicts")
    assert rows == [(101,)] or conflicts


@pytest.mark.parametrize("has_policy", [True, False], ids=["known_policy", "unknown_policy"])
def test_refreshes_of_expired_rows_are_listed_and_new_keys_are_not(start_cluster, has_policy):
    cluster = start_cluster()
    cluster.run_statements(
        CREATE_TABLE,
        *([SET_POLICY.format(100)] if has_policy else []),
        "INSERT INTO accounts VALUES (1, 100, now() - interval '50 days'), (2, 100, now() - interval '1 day')",
    )
    store, reader = connect_with_token(cluster, 2), connect_with_token(cluster, 0)
    cluster.partition_nodes(2)
    assert refresh_rows(store, "1, 3") == 3
    assert refresh_rows(store, "1, 3") == 3
    assert fetch_rows(store, SELECT_POINTS) == [(1, 110), (2, 110), (3, 6)]
    expire_rows(reader, 10)
    cluster.heal_partition()
    connections = [reader, connect_with_token(cluster, 1), store]
    for connection in connections:
        wait_until(lambda c=connection: fetch_rows(c, SELECT_POINTS) == [(1, 6), (2, 110), (3, 6)])
        assert list_conflicts(connection) == [(1, "missing_row", 5)]
    # An erasure in each partition also discards the expired operations.
    reader.execute("INSERT INTO accounts SELECT id, 0, now() FROM generate_series(-20, -1) id")
    reader.execute("DELETE FROM accounts WHERE id < 0")
    reader.execute("VACUUM")
    cluster.restart_nodes(0, 1, 2)
    for index in range(3):
        connection = connect_with_token(cluster, index)
        assert fetch_rows(connection, SELECT_POINTS) == [(1, 6), (2, 110), (3, 6)]
        assert list_conflicts(connection) == [(1, "missing_row", 5)]


def test_refreshes_of_one_session_are_no_conflicts_before_or_after_their_expiry(start_cluster):
    connection = connect_with_token(start_cluster(), 0)
    connection.execute(CREATE_TABLE)
    connection.execute(SET_POLICY.format(100))
    refresh_rows(connection, "1, 4", age=90)
    with connection.transaction():
        assert refresh_rows(connection, "2, 5", age=70) == 4
        assert refresh_rows(connection, "3, 5", age=50) == 3
        assert fetch_rows(connection, SELECT_POINTS) == [(1, 1), (2, 6), (3, 11), (4, 11), (5, 6)]
    statement = REFRESH.format(ids="4, 4", age=30)
    assert fetch_rows(connection, f"{statement} RETURNING id, points") == [(4, 16)]
    for day_count, row_count in [(80, 4), (60, 3), (40, 1), (20, 0)]:
        expire_rows(connection, day_count)
        assert fetch_value(connection, "SELECT count(*) FROM accounts") == row_count
        assert list_conflicts(connection) == []
    for age in [2, 1]:
        refresh_rows(connection, "1, 5", age=age)
    assert fetch_rows(connection, SELECT_POINTS) == [(key, 6) for key in range(1, 6)]
    assert list_conflicts(connection) == []


def test_refresh_beside_a_deletion_inserts_its_row(start_cluster):
    cluster = start_cluster(node_count=1)
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    cluster.run_statements(
        CREATE_TABLE,
        SET_POLICY.format(100),
        "INSERT INTO accounts VALUES (1, 100, now() - interval '1 day')",
    )
    with first.transaction():
        refresh_rows(first, "1, 1")
        second.execute("DELETE FROM accounts WHERE id = 1")
    wait_until(lambda: fetch_rows(first, SELECT_POINTS) == [(1, 1)])
    assert list_conflicts(first) == [(1, "insert_after_delete", None), (1, "missing_row", 5)]


def test_refreshes_of_unreachable_rows_are_listed(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        CREATE_TABLE,
        SET_POLICY.format(100),
        "INSERT INTO accounts SELECT id, 100, now() - interval '50 days' FROM generate_series(1, 20) id",
    )
    store, reader = connect_with_token(cluster, 2), connect_with_token(cluster, 0)
    cluster.partition_nodes(2)
    assert refresh_rows(store, "1, 20") == 20
    expire_rows(reader, 10)
    cluster.heal_partition()
    wait_until(lambda: len(fetch_rows(reader, SELECT_POINTS)) == 20)
    assert list_conflicts(reader) == [(key, "missing_row", 5) for key in range(1, 21)]
