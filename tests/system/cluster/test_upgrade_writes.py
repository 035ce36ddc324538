"""Writes, expiries and erasures before and during a rolling upgrade.

Beside commit 629d09a, a commit of release 0.2.0 has a copy of each row whose time it assigns, which
undoes an expiry of the older nodes.
"""

import os
import time

import pytest
from support.clocks import check_last_update_wins, restart_with_clock_offset
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_separate_client, connect_with_token, fetch_rows_or_sqlstate
from support.datasets import STOCK_SETUP
from support.erasure import (
    ASSIGNED_TIMES,
    discard_expired_rows,
    expire_upserts_and_compare_digests,
    find_files,
    run_vacuum,
    set_retention_period,
    upsert_expired_keys_and_refill_node,
)
from support.network_faults import partition_cluster
from support.node_states import fetch_unequal_partitions, wait_for_down_nodes
from support.upgrades import (
    COMMIT_629D09A,
    CREATE_CARTS,
    RELEASE_0_2,
    SELECT_CARTS,
    SHORTEN_PERIOD,
    assert_rows_at_all_nodes,
    start_previous_cluster,
    upgrade_nodes,
    use_previous_release,
)


def start_mixed_cluster(start_cluster, statements=CREATE_CARTS):
    """Start n0 with release 0.2.0, and n1 and n2 with commit 629d09a."""
    cluster = start_previous_cluster(start_cluster, *statements, release=COMMIT_629D09A)
    with use_previous_release(RELEASE_0_2):
        upgrade_nodes(cluster, 0)
    return cluster


@pytest.mark.xfail_cases("deleted_row", reason="a known issue")
@pytest.mark.upgrade
@pytest.mark.parametrize(
    "write", ["DELETE FROM stock", "UPDATE stock SET quantity = 0"], ids=["deleted_row", "control"]
)
def test_deleted_conflict_stays_deleted_after_an_upgrade(start_cluster, write):
    duplicate = f"INSERT INTO stock VALUES (1, 11); {write} WHERE id = 1"
    cluster = start_previous_cluster(
        start_cluster, STOCK_SETUP, duplicate, node_count=1, release=COMMIT_629D09A
    )
    assert cluster.connect().execute("DELETE FROM system.conflicts").rowcount == 1
    upgrade_nodes(cluster, 0)
    assert fetch_rows(cluster.connect(), "TABLE system.conflicts") == []


@pytest.mark.upgrade
def test_writes_keep_their_order_after_an_upgrade_with_timestamps_that_are_ahead(start_cluster):
    """The previous release has no clock file, so each upgraded node starts from the stored timestamps."""
    cluster = start_previous_cluster(
        start_cluster, "CREATE TABLE orders (id int PRIMARY KEY, state text)", release=RELEASE_0_2
    )
    with use_previous_release(RELEASE_0_2):
        restart_with_clock_offset(cluster, 2, 86_400)
        cluster.run_statements("INSERT INTO orders VALUES (1, 'new')", index=2)
        cluster.restart_nodes(2)
    for index in range(3):
        upgrade_nodes(cluster, index)
    first, second = cluster.connect(0), cluster.connect(1)
    wait_for_down_nodes(first, 0)
    partition_cluster(cluster, [0], first, second)
    for _ in range(10):
        first.execute("UPDATE orders SET state = 'packed' WHERE id = 1")
    check_last_update_wins(cluster, first, second)


@pytest.mark.upgrade
@pytest.mark.parametrize("is_discarded", [False, True], ids=["hidden", "discarded"])
def test_rows_that_an_upgraded_node_refreshes_survive_an_expiry_of_the_majority(
    start_cluster, is_discarded
):
    """Rows 1 and 2 are refreshed. Row 3 is too, but concurrently deleted. Row 4 expires."""
    cluster = start_mixed_cluster(start_cluster)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    previous.execute("DELETE FROM carts WHERE id = 3")
    upgraded.execute("UPDATE carts SET used_at = now() WHERE item_count IN (10, 30)")
    for _ in range(2):
        upgraded.execute(
            "INSERT INTO carts VALUES (2, now(), 1) ON CONFLICT (id)"
            " DO UPDATE SET used_at = now(), item_count = carts.item_count + 1"
        )
    upgraded.execute("UPDATE carts SET item_count = item_count + 1 WHERE id = 1")
    previous.execute(SHORTEN_PERIOD)
    wait_until(lambda: fetch_rows(previous, SELECT_CARTS) == [])
    if is_discarded:
        time.sleep(70)
    upgrade_nodes(cluster, 0, 1, 2)
    assert_rows_at_all_nodes(cluster, SELECT_CARTS, [(1, 11), (2, 22)])
    assert_rows_at_all_nodes(cluster, "SELECT item_count FROM carts WHERE id = 2", [(22,)])
    query = "SELECT primary_key, kind FROM system.conflicts ORDER BY 1"
    kinds = {1: "expired_row", 2: "expired_row", 3: "missing_row"}
    assert_rows_at_all_nodes(cluster, query, [(f'{{"id": {id}}}', kinds[id]) for id in kinds])
    query = "SELECT 1 FROM system.replicas GROUP BY partition_id HAVING count(DISTINCT digest) > 1"
    assert_rows_at_all_nodes(cluster, query, [])


@pytest.mark.upgrade
@pytest.mark.parametrize("is_expired", [True, pytest.param(False, id="control")])
def test_returned_row_keeps_or_lists_the_writes_of_older_nodes(start_cluster, is_expired):
    cluster = start_mixed_cluster(start_cluster)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    previous.execute("UPDATE carts SET item_count = 99 WHERE id = 1")
    previous.execute("UPDATE carts SET item_count = item_count + 5 WHERE id = 2")
    upgraded.execute("UPDATE carts SET used_at = now() WHERE id IN (1, 2)")
    if is_expired:
        previous.execute(SHORTEN_PERIOD)
        wait_until(lambda: fetch_rows(previous, SELECT_CARTS) == [])
    upgrade_nodes(cluster, 0, 1, 2)
    time.sleep(5)
    reader = connect_with_token(cluster, 1)
    rows = fetch_rows(reader, SELECT_CARTS)[:2]
    conflicts = fetch_rows(reader, "SELECT primary_key, kind, lost_values FROM system.conflicts")
    assert rows == [(1, 99), (2, 25)] or len(conflicts) >= 2, (rows, conflicts)


@pytest.mark.upgrade
def test_refreshed_row_applies_beside_an_equal_column(start_cluster):
    migration = "ALTER TABLE carts ADD created_at timestamptz DEFAULT now()"
    cluster = start_mixed_cluster(start_cluster)
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    first.execute(f"BEGIN; {migration}")
    second.execute(migration)
    first.execute("UPDATE carts SET used_at = now(), item_count = 11 WHERE id = 1; COMMIT")
    upgrade_nodes(cluster, 0, 1, 2)
    assert_rows_at_all_nodes(cluster, "SELECT item_count FROM carts WHERE id = 1", [(11,)])


@pytest.mark.upgrade
@pytest.mark.parametrize("is_expired", [False, True], ids=["stored", "expired"])
def test_row_copy_does_not_undo_a_deletion_in_its_token(start_cluster, is_expired):
    """The upgraded node copies rows 1 and 2, because it cannot read the deletion of row 2."""
    cluster = start_mixed_cluster(start_cluster)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    query = "SELECT 1 FROM system.nodes WHERE state = 'down'"
    wait_until(lambda: len(fetch_rows(upgraded, query)) == 2)
    previous.execute("DELETE FROM carts WHERE id IN (2, 3, 4)")
    token = fetch_value(previous, "SHOW rumordb.session_token")
    upgraded.execute(f"SET rumordb.session_token = '{token}'")
    upgraded.execute("UPDATE carts SET used_at = now() WHERE id IN (1, 2)")
    if is_expired:
        previous.execute(SHORTEN_PERIOD)
        wait_until(lambda: fetch_rows(previous, SELECT_CARTS) == [])
    token = fetch_value(upgraded, "SHOW rumordb.session_token")
    upgrade_nodes(cluster, 0, 1, 2)
    cluster.run_statements(f"SET rumordb.session_token = '{token}'")
    query = "SELECT id, used_at > '2001-01-01' FROM carts"
    assert_rows_at_all_nodes(cluster, query, [(1, True)])


@pytest.mark.upgrade
def test_vacuum_erases_the_row_copy_that_a_deletion_has_not_seen(start_cluster):
    """Only the copy in the commit of n0 gives the conflict the value of `secret`."""
    secret = os.urandom(32)
    cluster = start_mixed_cluster(
        start_cluster,
        (
            *CREATE_CARTS,
            "ALTER TABLE carts ADD secret bytea",
            f"UPDATE carts SET secret = '\\x{secret.hex()}' WHERE id = 1",
        ),
    )
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    upgraded.execute("UPDATE carts SET used_at = now() WHERE id = 1")
    previous.execute("DELETE FROM carts WHERE id = 1")
    upgrade_nodes(cluster, 0, 1, 2)
    query = f"SELECT kind, lost_values LIKE '%{secret.hex()}%' FROM system.conflicts"
    assert_rows_at_all_nodes(cluster, query, [("concurrent_delete", True)])
    assert find_files(cluster, secret)
    run_vacuum(connect_with_token(cluster, 0))
    assert_rows_at_all_nodes(cluster, query, [("missing_row", False)])
    assert find_files(cluster, secret) == []


@pytest.mark.upgrade
def test_table_is_readable_after_a_truncate_on_three_sides(start_cluster):
    """The load of n0 loses to that of n2 for over a minute, and wins once the earlier TRUNCATE of n1 arrives."""
    cluster = start_mixed_cluster(start_cluster, ["CREATE TABLE prices (node int PRIMARY KEY)"])
    cluster.partition_nodes(1)
    for index in (1, 0, 2):
        connect_with_token(cluster, index).execute(
            f"BEGIN; TRUNCATE prices; INSERT INTO prices VALUES ({index}); COMMIT"
        )
    cluster.restart_nodes()
    reader = connect_with_token(cluster, 0)
    wait_until(lambda: fetch_rows_or_sqlstate(reader, "TABLE prices") == [(2,)])
    time.sleep(65)
    cluster.heal_partition()
    assert_rows_at_all_nodes(cluster, "TABLE prices", [(0,)])
    query = "SELECT kind FROM system.conflicts"
    assert_rows_at_all_nodes(cluster, query, [("dropped_table",)] * 2)
    cluster.kill_nodes(1)  # Its replicas have never seen the load lose.
    assert fetch_rows(reader, "TABLE prices") == [(0,)]


@pytest.mark.upgrade
@ASSIGNED_TIMES
def test_replicas_converge_after_older_nodes_discard_an_upsert(start_cluster, assigned_time):
    """n0 is down while n1 and n2 expire and discard the upserts. Then all nodes are upgraded."""
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE TABLE devices (id int PRIMARY KEY, seen_at timestamptz NOT NULL)",
        f"""INSERT INTO devices SELECT i, now() - interval '80 days' FROM generate_series(1, 100) i
            ON CONFLICT (id) DO UPDATE SET seen_at = {assigned_time}""",
        release=COMMIT_629D09A,
    )
    wait_until(lambda: not fetch_unequal_partitions(connect_separate_client(cluster, 0)))
    cluster.kill_nodes(0)
    connection = connect_separate_client(cluster, 1)
    wait_for_down_nodes(connection, 1)
    set_retention_period(connection, 70)
    discard_expired_rows(connection)
    upgrade_nodes(cluster, 0, 1, 2)
    connection = connect_separate_client(cluster, 0)
    wait_for_down_nodes(connection, 0)
    wait_until(
        lambda: not fetch_unequal_partitions(connection),
        timeout_seconds=20,
        description="the replicas of each partition have equal digests",
    )


@pytest.mark.upgrade
@pytest.mark.parametrize("assignment", ["used_at = now()", "count = 1"], ids=["time", "control"])
def test_deletion_during_an_upgrade_has_seen_the_writes_of_its_token(start_cluster, assignment):
    """The deleting transaction also updates a table with a retention policy."""
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE TABLE customers (id int PRIMARY KEY, address text)",
        "CREATE TABLE carts (id int PRIMARY KEY, used_at timestamptz NOT NULL, count int)"
        " WITH (retention_column = used_at, retention_period = '1 year')",
        "INSERT INTO carts VALUES (1, now())",
        release=RELEASE_0_2,
    )
    upgrade_nodes(cluster, 0)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    query = "SELECT 1 FROM system.nodes WHERE state = 'down'"
    wait_until(lambda: len(fetch_rows(upgraded, query)) == 2)
    previous.execute("INSERT INTO customers VALUES (1, 'Main Street')")
    token = fetch_value(previous, "SHOW rumordb.session_token")
    upgraded.execute(f"SET rumordb.session_token = '{token}'")
    upgraded.execute(
        f"DELETE FROM customers WHERE id = 1; UPDATE carts SET {assignment} WHERE id = 1"
    )
    upgrade_nodes(cluster, 1, 2)
    upgraded.execute("CALL rumordb.wait_until_visible()")
    assert not run_vacuum(upgraded)
    query = "SELECT kind, lost_values FROM system.conflicts WHERE table_name = 'customers'"
    assert fetch_rows(upgraded, query) == []


@pytest.mark.upgrade
def test_vacuum_erases_the_copy_of_a_concurrently_deleted_row(start_cluster):
    """The DELETE has seen `item_count`, and the UPDATE does not assign it."""
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    connect_with_token(cluster, 0).execute("UPDATE carts SET used_at = now() WHERE id = 1")
    connect_with_token(cluster, 1).execute("DELETE FROM carts WHERE id = 1")
    upgrade_nodes(cluster, 1, 2)
    query = "SELECT kind, lost_values LIKE '%item_count%' FROM system.conflicts"
    assert_rows_at_all_nodes(cluster, query, [("concurrent_delete", True)])
    connection = connect_with_token(cluster, 0)
    connection.execute("VACUUM")
    assert fetch_rows(connection, query) == [("missing_row", False)]


@pytest.mark.upgrade
def test_replicas_converge_after_the_expiry_of_an_upsert_of_commit_629d09a(start_cluster):
    with use_previous_release(COMMIT_629D09A):
        cluster = start_cluster()
        upsert_expired_keys_and_refill_node(cluster, "now()")
    upgrade_nodes(cluster, 0, 1, 2)
    expire_upserts_and_compare_digests(connect_separate_client(cluster, 0))
