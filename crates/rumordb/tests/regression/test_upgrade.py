"""Rolling upgrades from the previous release, whose binary is $PREVIOUS_RUMORDB."""

import json
import os
import time
from contextlib import contextmanager, nullcontext
from pathlib import Path

import pytest
from conftest import fetch_rows, fetch_value, run_rumordb, wait_until
from test_lost_commits import fetch_rows_or_sqlstate
from test_membership import (
    CREATE_TABLE,
    connect_with_token,
    get_node_paths,
    import_dead_node_log,
    is_ready,
    poll_until,
)

pytestmark = pytest.mark.upgrade

# The environment variables with the paths of the binaries. Nodes of commit 629d09a are all stopped
# before an upgrade, so that binary only writes stored data.
PREVIOUS_RELEASE, COMMIT_629D09A = "PREVIOUS_RUMORDB", "RUMORDB_629D09A"

CREATE_CARTS = (
    "CREATE TABLE carts (id int PRIMARY KEY, used_at timestamptz NOT NULL, item_count int)",
    "ALTER TABLE carts SET (retention_column = used_at, retention_period = '1000 years')",
    "INSERT INTO carts SELECT id, '2000-01-01', 10 * id FROM generate_series(1, 4) id",
)
SHORTEN_PERIOD = "ALTER TABLE carts SET (retention_period = '1 year')"
SELECT_CARTS = "SELECT id, item_count FROM carts ORDER BY id"


@contextmanager
def use_previous_release(release=PREVIOUS_RELEASE):
    assert release in os.environ, f"${release} is set only for tests with the marker `upgrade`"
    binary_path = os.environ[release]
    assert os.path.exists(binary_path), f"{binary_path} is missing: run .ci/build-previous-releases"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RUMORDB", binary_path)
        yield


def start_previous_cluster(start_cluster, *statements, node_count=3, release=PREVIOUS_RELEASE):
    with use_previous_release(release):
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


def test_tokens_move_between_releases(start_cluster):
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
    pass_token(truncating, previous)
    previous.execute("INSERT INTO stock VALUES (1)")
    upgrade_nodes(cluster, 1, 2)
    pass_token(truncating, cluster.connect(1))
    assert_rows_at_all_nodes(cluster, "TABLE items ORDER BY id", [(1, None), (2, 5)])
    assert_rows_at_all_nodes(cluster, "TABLE sales", [(1,)])
    assert_rows_at_all_nodes(cluster, "TABLE stock", [(1,)])


@pytest.mark.parametrize("release", [PREVIOUS_RELEASE, COMMIT_629D09A], ids=["previous", "629d09a"])
def test_token_and_backup_of_an_earlier_release_open(start_cluster, tmp_path, release):
    """Only the token tells n1 of the table `items`, because n0 is cut off when it creates that."""
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS, release=release)
    with use_previous_release(release):
        run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], tmp_path / "backup")
    cluster.partition_nodes(0)
    writer = connect_with_token(cluster, 0)
    writer.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    token = fetch_value(writer, "SHOW rumordb.session_token")
    cluster.restart_nodes()
    writer = cluster.connect(1)
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO items VALUES (2)")
    cluster.heal_partition()
    assert_rows_at_all_nodes(cluster, "TABLE items ORDER BY id", [(1,), (2,)])

    restored = start_cluster(node_count=1)
    run_rumordb("restore", "--dsn", restored.nodes[0]["dsn"], tmp_path / "backup")
    for source in (cluster, restored):
        assert_rows_at_all_nodes(source, SELECT_CARTS, [(1, 10), (2, 20), (3, 30), (4, 40)])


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
    version = json.loads(files[directory / "identity.json"])["version"]
    assert f"has version {version}, but" in result.stderr
    assert read_files() == files
    cluster.start_nodes()
    assert_rows_at_all_nodes(cluster, SELECT_CARTS, [(5, 50)])


@pytest.mark.parametrize("case", ["token", "rename", "control"])
def test_refreshed_rows_stay_during_an_upgrade(start_cluster, case):
    """The older majority commits no expiry while n0 has another protocol version."""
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
    time.sleep(10)
    assert fetch_rows(previous, "SELECT bound FROM system.expiries") == []
    upgrade_nodes(cluster, 1, 2)
    query = SELECT_CARTS.replace("carts", "baskets") if case == "rename" else SELECT_CARTS
    assert_rows_at_all_nodes(cluster, query, [(1, 10), (2, 21)])


@pytest.mark.parametrize("is_upgraded", [True, pytest.param(False, id="control")])
def test_upgrade_does_not_apply_a_lost_commit_that_was_repeated(
    start_cluster, spawn_node, is_upgraded
):
    """An increment was listed as lost and repeated. The dead node stays stopped."""
    dead_processes = []
    with use_previous_release(COMMIT_629D09A):
        cluster = start_cluster(3, memory_mib=256)
        cluster.run_statements(
            CREATE_TABLE,
            "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
            "INSERT INTO stock VALUES (1, 0)",
        )
        increment = "UPDATE stock SET quantity = quantity + 10 WHERE id = 1"
        import_dead_node_log(
            cluster, lambda *paths: dead_processes.append(spawn_node(*paths)), increment, True
        )
        dead_processes[0].kill()
        operator = connect_with_token(cluster, 0)
        query = "SELECT kind FROM system.conflicts WHERE table_name = 'stock'"
        wait_until(lambda: fetch_rows(operator, query) == [("lost_commit",)])
        cluster.run_statements(increment, "DELETE FROM system.conflicts")
    cluster.kill_nodes(0, 1)
    with nullcontext() if is_upgraded else use_previous_release(COMMIT_629D09A):
        for index in (0, 1):
            spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: all(map(is_ready, cluster.nodes[:2])), description="n0 and n1 are ready")
    time.sleep(12)
    assert fetch_value(connect_with_token(cluster, 1), "SELECT quantity FROM stock") == 10
