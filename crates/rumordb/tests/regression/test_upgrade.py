"""Rolling upgrades from commit 629d09a, whose binary is $PREVIOUS_RUMORDB."""

import base64
import os
import time
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, run_rumordb, wait_until
from test_lost_commits import fetch_rows_or_sqlstate
from test_membership import connect_with_token, get_node_paths, poll_until

pytestmark = pytest.mark.skipif(
    "PREVIOUS_RUMORDB" not in os.environ,
    reason="set PREVIOUS_RUMORDB to the binary of commit 629d09a",
)

CREATE_CARTS = (
    "CREATE TABLE carts (id int PRIMARY KEY, used_at timestamptz NOT NULL, item_count int)",
    "ALTER TABLE carts SET (retention_column = used_at, retention_period = '1000 years')",
    "INSERT INTO carts SELECT id, '2000-01-01', 10 * id FROM generate_series(1, 4) id",
)
SHORTEN_PERIOD = "ALTER TABLE carts SET (retention_period = '1 year')"
SELECT_CARTS = "SELECT id, item_count FROM carts ORDER BY id"


@contextmanager
def use_previous_release():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RUMORDB", os.environ["PREVIOUS_RUMORDB"])
        yield


def start_previous_cluster(start_cluster, *statements, node_count=3):
    with use_previous_release():
        cluster = start_cluster(node_count, memory_mib=256)
    cluster.run_statements(*statements)
    return cluster


def upgrade_nodes(cluster, *indexes):
    """Restart the nodes `indexes` with the current binary, and wait until they know the versions of all nodes."""
    cluster.restart_nodes(*indexes)
    query = "SELECT 1 FROM system.nodes WHERE protocol_version IS NULL"
    for index in indexes:
        connection = connect_with_token(cluster, index)
        wait_until(lambda connection=connection: not fetch_rows(connection, query))


def assert_rows_at_all_nodes(cluster, query, expected_rows):
    for index in range(cluster.node_count):
        reader = connect_with_token(cluster, index)
        rows = poll_until(
            lambda reader=reader: fetch_rows_or_sqlstate(reader, query), expected_rows, 30
        )
        assert rows == expected_rows


@pytest.mark.parametrize("is_discarded", [False, True], ids=["hidden", "discarded"])
def test_rows_that_an_upgraded_node_refreshes_survive_an_expiry_of_the_majority(
    start_cluster, is_discarded
):
    """Rows 1 and 2 are refreshed. Row 3 is too, but concurrently deleted. Row 4 expires."""
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS)
    upgrade_nodes(cluster, 0)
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
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, SELECT_CARTS, [(1, 11), (2, 22)])
    assert_rows_at_all_nodes(cluster, "SELECT item_count FROM carts WHERE id = 2", [(22,)])
    query = "SELECT primary_key, kind FROM system.conflicts ORDER BY 1"
    kinds = {1: "expired_row", 2: "expired_row", 3: "missing_row"}
    assert_rows_at_all_nodes(cluster, query, [(f'{{"id": {id}}}', kinds[id]) for id in kinds])
    query = "SELECT 1 FROM system.replicas GROUP BY partition_id HAVING count(DISTINCT digest) > 1"
    assert_rows_at_all_nodes(cluster, query, [])


def test_upgraded_majority_commits_no_expiry_before_the_last_node_is_upgraded(start_cluster):
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS)
    upgrade_nodes(cluster, 0, 1)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    previous.execute("UPDATE carts SET used_at = now() WHERE id = 1")
    upgraded.execute(SHORTEN_PERIOD)
    time.sleep(10)
    assert fetch_rows(upgraded, "SELECT bound FROM system.expiries") == []
    upgrade_nodes(cluster, 2)
    assert_rows_at_all_nodes(cluster, SELECT_CARTS, [(1, 10)])


def test_table_is_readable_after_a_truncate_on_three_sides(start_cluster):
    """The load of n0 loses to that of n2 for over a minute, and wins once the earlier TRUNCATE of n1 arrives."""
    cluster = start_previous_cluster(start_cluster, "CREATE TABLE prices (node int PRIMARY KEY)")
    upgrade_nodes(cluster, 0)
    cluster.partition_nodes(1)
    for index in (1, 0, 2):
        connect_with_token(cluster, index).execute(
            f"BEGIN; TRUNCATE prices; INSERT INTO prices VALUES ({index}); COMMIT"
        )
    cluster.restart_nodes(2)
    reader = connect_with_token(cluster, 0)
    wait_until(lambda: fetch_rows_or_sqlstate(reader, "TABLE prices") == [(2,)])
    time.sleep(65)
    cluster.heal_partition()
    upgrade_nodes(cluster, 1)
    assert_rows_at_all_nodes(cluster, "TABLE prices", [(0,)])
    query = "SELECT kind FROM system.conflicts"
    assert_rows_at_all_nodes(cluster, query, [("dropped_table",)] * 2)
    cluster.kill_nodes(1)  # Its replicas have never seen the load lose.
    assert fetch_rows(reader, "TABLE prices") == [(0,)]


def get_token_version(token):
    return base64.urlsafe_b64decode(token[:4])[0]


def test_tokens_move_between_releases_unless_they_have_new_entries(start_cluster):
    cluster = start_previous_cluster(start_cluster, "CREATE TABLE sales (id int PRIMARY KEY)")
    upgrade_nodes(cluster, 0)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)

    def pass_token(source, target):
        token = fetch_value(source, "SHOW rumordb.session_token")
        target.execute(f"SET rumordb.session_token = '{token}'")

    previous.execute("CREATE TABLE items (id int PRIMARY KEY); TRUNCATE sales")
    pass_token(previous, upgraded)
    upgraded.execute("INSERT INTO items VALUES (1); INSERT INTO sales VALUES (1)")
    upgraded.execute("ALTER TABLE items ADD price int")
    pass_token(upgraded, previous)
    previous.execute("INSERT INTO items VALUES (2, 5)")

    truncating = connect_with_token(cluster, 0)
    truncating.execute("CREATE TABLE stock (id int PRIMARY KEY); TRUNCATE stock")
    assert get_token_version(fetch_value(truncating, "SHOW rumordb.session_token")) == 2
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        pass_token(truncating, previous)
    upgrade_nodes(cluster, 1, 2)
    pass_token(truncating, cluster.connect(1))
    assert_rows_at_all_nodes(cluster, "TABLE items ORDER BY id", [(1, None), (2, 5)])
    assert_rows_at_all_nodes(cluster, "TABLE sales", [(1,)])


def test_previous_release_refuses_an_upgraded_directory(start_cluster):
    """The new entries are only in the logs, because no checkpoint has replaced the manifest."""
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS)
    upgrade_nodes(cluster, 0, 1, 2)
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM carts") == 4
    cluster.run_statements("TRUNCATE carts", "INSERT INTO carts VALUES (5, now(), 50)")
    cluster.kill_nodes()
    directory = Path(cluster.nodes[0]["data_directory"])

    def read_files():
        return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    files = read_files()
    with use_previous_release():
        config_path, _ = get_node_paths(cluster, 0)
        result = run_rumordb("node", "--config", config_path, check=False, timeout_seconds=20)
    assert "has version 6" in result.stderr
    assert read_files() == files
    cluster.start_nodes()
    assert_rows_at_all_nodes(cluster, SELECT_CARTS, [(5, 50)])


@pytest.mark.parametrize("is_expired", [True, pytest.param(False, id="control")])
def test_returned_row_keeps_or_lists_the_writes_of_older_nodes(start_cluster, is_expired):
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS)
    upgrade_nodes(cluster, 0)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    previous.execute("UPDATE carts SET item_count = 99 WHERE id = 1")
    previous.execute("UPDATE carts SET item_count = item_count + 5 WHERE id = 2")
    upgraded.execute("UPDATE carts SET used_at = now() WHERE id IN (1, 2)")
    if is_expired:
        previous.execute(SHORTEN_PERIOD)
        wait_until(lambda: fetch_rows(previous, SELECT_CARTS) == [])
    upgrade_nodes(cluster, 1, 2)
    time.sleep(5)
    reader = connect_with_token(cluster, 1)
    rows = fetch_rows(reader, SELECT_CARTS)[:2]
    conflicts = fetch_rows(reader, "SELECT primary_key, kind, lost_values FROM system.conflicts")
    assert rows == [(1, 99), (2, 25)] or len(conflicts) >= 2, (rows, conflicts)


@pytest.mark.parametrize("case", ["token", "rename", "control"])
def test_refreshed_rows_return_after_the_upgrade(start_cluster, case):
    cluster = start_previous_cluster(
        start_cluster, *CREATE_CARTS, "CREATE TABLE visits (id int PRIMARY KEY)"
    )
    upgrade_nodes(cluster, 0)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    previous.execute("INSERT INTO visits VALUES (1)")
    if case == "token":
        token = fetch_value(previous, "SHOW rumordb.session_token")
        upgraded.execute(f"SET rumordb.session_token = '{token}'")
    with upgraded.transaction():
        upgraded.execute("UPDATE carts SET used_at = now() WHERE id = 1")
        upgraded.execute(
            "INSERT INTO carts VALUES (2, now(), 1) ON CONFLICT (id)"
            " DO UPDATE SET used_at = now(), item_count = carts.item_count + 1"
        )
        if case == "rename":
            upgraded.execute("ALTER TABLE carts RENAME TO baskets")
    previous.execute(SHORTEN_PERIOD)
    wait_until(lambda: fetch_rows(previous, SELECT_CARTS) == [])
    upgrade_nodes(cluster, 1, 2)
    time.sleep(5)
    query = SELECT_CARTS.replace("carts", "baskets") if case == "rename" else SELECT_CARTS
    assert fetch_rows(connect_with_token(cluster, 1), query) == [(1, 10), (2, 21)]


def test_refreshed_row_applies_beside_an_equal_column(start_cluster):
    migration = "ALTER TABLE carts ADD created_at timestamptz DEFAULT now()"
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS)
    upgrade_nodes(cluster, 0)
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    first.execute(f"BEGIN; {migration}")
    second.execute(migration)
    first.execute("UPDATE carts SET used_at = now(), item_count = 11 WHERE id = 1; COMMIT")
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, "SELECT item_count FROM carts WHERE id = 1", [(11,)])
