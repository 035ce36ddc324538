"""Tokens, backups and data directories across a rolling upgrade."""

import itertools
import json
import time
from contextlib import nullcontext
from pathlib import Path

import psycopg
import pytest
from support.cluster import (
    ROLE_PASSWORD,
    fetch_rows,
    fetch_value,
    get_node_paths,
    is_ready,
    run_rumordb,
    wait_until,
)
from support.connections import connect_with_token
from support.datasets import CREATE_SALE_IDS
from support.lost_nodes import import_dead_node_log
from support.node_states import wait_for_equal_digests
from support.upgrades import (
    COMMIT_629D09A,
    CREATE_CARTS,
    PREVIOUS_RELEASE,
    RELEASE_0_2,
    SELECT_CARTS,
    SHORTEN_PERIOD,
    assert_rows_at_all_nodes,
    start_previous_cluster,
    upgrade_nodes,
    use_previous_release,
)

CREATE_ROLE = f"CREATE ROLE clerk LOGIN PASSWORD '{ROLE_PASSWORD}'"
GRANT = "GRANT INSERT ON sales TO clerk"
REVOKE = "REVOKE INSERT ON sales FROM clerk"
ROLLING_RELEASES = pytest.mark.parametrize(
    "release", [PREVIOUS_RELEASE, RELEASE_0_2], ids=["previous", "b7bc9374"]
)


@pytest.mark.upgrade
def test_nodes_of_both_releases_read_all_writes_and_converge(start_cluster):
    """Each node writes in each phase of an upgrade that restarts one node at a time."""
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE TABLE sales (id int PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY, sold int)",
    )
    sale_ids = itertools.count(1)
    for upgraded_index in range(3):
        upgrade_nodes(cluster, upgraded_index)
        for index in range(3):
            sale_id = next(sale_ids)
            cluster.run_statements(
                f"INSERT INTO sales VALUES ({sale_id})",
                "INSERT INTO stock VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET sold = stock.sold + 1",
                index=index,
            )
        query = "SELECT count(*), min(sold) FROM sales, stock"
        assert_rows_at_all_nodes(cluster, query, [(sale_id, sale_id)])
        wait_for_equal_digests(cluster.connect(upgraded_index))


@pytest.mark.upgrade
def test_upgraded_majority_commits_no_expiry_before_the_last_node_is_upgraded(start_cluster):
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0, 1)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    previous.execute("UPDATE carts SET used_at = now() WHERE id = 1")
    upgraded.execute(SHORTEN_PERIOD)
    time.sleep(10)
    assert fetch_rows(upgraded, "SELECT bound FROM system.expiries") == []
    upgrade_nodes(cluster, 2)
    assert_rows_at_all_nodes(cluster, SELECT_CARTS, [(1, 10)])


@pytest.mark.upgrade
@ROLLING_RELEASES
def test_tokens_move_between_releases(start_cluster, release):
    cluster = start_previous_cluster(
        start_cluster, "CREATE TABLE sales (id int PRIMARY KEY)", release=release
    )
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


@pytest.mark.upgrade
@pytest.mark.parametrize(
    "release",
    [PREVIOUS_RELEASE, RELEASE_0_2, COMMIT_629D09A],
    ids=["previous", "b7bc9374", "629d09a"],
)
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


@pytest.mark.upgrade
@ROLLING_RELEASES
def test_previous_release_refuses_an_upgraded_directory(start_cluster, release):
    """The new entries are only in the logs, because no checkpoint has replaced the manifest."""
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS, release=release)
    upgrade_nodes(cluster, 0, 1, 2)
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM carts") == 4
    cluster.run_statements("TRUNCATE carts", "INSERT INTO carts VALUES (5, now(), 50)")
    cluster.kill_nodes()
    directory = Path(cluster.nodes[0]["data_directory"])

    def read_files():
        return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    files = read_files()
    with use_previous_release(release):
        config_path, _ = get_node_paths(cluster, 0)
        result = run_rumordb("node", "--config", config_path, check=False, timeout_seconds=20)
    version = json.loads(files[directory / "identity.json"])["version"]
    assert f"has version {version}, but" in result.stderr
    assert read_files() == files
    cluster.start_nodes()
    assert_rows_at_all_nodes(cluster, SELECT_CARTS, [(5, 50)])


@pytest.mark.upgrade
@pytest.mark.parametrize("case", ["token", "rename", "control"])
def test_refreshed_rows_stay_during_an_upgrade(start_cluster, case):
    """The older majority commits no expiry while n0 has another protocol version."""
    cluster = start_previous_cluster(
        start_cluster,
        *CREATE_CARTS,
        "CREATE TABLE visits (id int PRIMARY KEY)",
        release=RELEASE_0_2,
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


@pytest.mark.upgrade
@pytest.mark.parametrize("is_upgraded", [True, pytest.param(False, id="control")])
def test_upgrade_does_not_apply_a_lost_commit_that_was_repeated(
    start_cluster, spawn_node, is_upgraded
):
    """An increment was listed as lost and repeated. The dead node stays stopped."""
    dead_processes = []
    with use_previous_release(COMMIT_629D09A):
        cluster = start_cluster(3, memory_mib=256)
        cluster.run_statements(
            CREATE_SALE_IDS,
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


@pytest.mark.upgrade
def test_previous_release_accepts_a_token_if_the_roles_precede_the_upgrade(start_cluster):
    """n2 lags behind the origin of the roles when n0 stops, so n0 never learns that n2 has them."""
    cluster = start_previous_cluster(
        start_cluster, "CREATE TABLE sales (id int PRIMARY KEY)", release=RELEASE_0_2
    )
    cluster.run_statements("CREATE ROLE clerk", "GRANT SELECT ON sales TO clerk", index=1)
    cluster.partition_nodes(2)
    cluster.run_statements("INSERT INTO sales VALUES (1)", index=1)
    time.sleep(3)
    cluster.kill_nodes(0)
    cluster.heal_partition()
    upgrade_nodes(cluster, 0)
    upgraded, previous = connect_with_token(cluster, 0), cluster.connect(1)
    assert fetch_rows(upgraded, "TABLE sales") == [(1,)]
    token = fetch_value(upgraded, "SHOW rumordb.session_token")
    previous.execute(f"SET rumordb.session_token = '{token}'")
    previous.execute("INSERT INTO sales VALUES (2)")
    upgraded.execute("REVOKE SELECT ON sales FROM clerk")
    token = fetch_value(upgraded, "SHOW rumordb.session_token")
    previous.execute(f"SET rumordb.session_token = '{token}'")
    previous.execute("INSERT INTO sales VALUES (3)")


@pytest.mark.upgrade
@pytest.mark.parametrize(
    ("setup", "first_statement", "second_statement"),
    [
        pytest.param([CREATE_ROLE], GRANT, REVOKE, id="revoke"),
        pytest.param([CREATE_ROLE, GRANT], REVOKE, GRANT, id="grant"),
        pytest.param([], CREATE_ROLE, GRANT, id="new_role"),
    ],
)
@pytest.mark.parametrize("is_restarted", [True, False], ids=["restart", "control"])
def test_privilege_change_follows_its_token_after_a_restart_during_an_upgrade(
    start_cluster, is_restarted, setup, first_statement, second_statement
):
    """n0 and n1 are upgraded and n2 is not. n1 is cut off when n0 takes `first_statement`."""
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE TABLE sales (id int PRIMARY KEY)",
        *setup,
        release=RELEASE_0_2,
    )
    upgrade_nodes(cluster, 0, 1)
    cluster.partition_nodes(1)
    connection = connect_with_token(cluster, 0)
    connection.execute(first_statement)
    token = fetch_value(connection, "SHOW rumordb.session_token")
    if is_restarted:
        cluster.restart_nodes(0)
    connection = cluster.connect(0)
    connection.execute(f"SET rumordb.session_token = '{token}'")
    query = "SELECT count(DISTINCT protocol_version) FROM system.nodes"
    wait_until(lambda: fetch_value(connection, query) == 2)
    token = fetch_value(connection, "SHOW rumordb.session_token")

    connection = cluster.connect(1)
    connection.execute(f"SET rumordb.session_token = '{token}'")
    connection.execute(second_statement)
    cluster.heal_partition()
    upgrade_nodes(cluster, 2)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 3)
    connection.execute("CALL rumordb.wait_until_visible()")
    time.sleep(5)
    try:
        is_granted = bool(cluster.connect(1, role="clerk").execute("INSERT INTO sales VALUES (1)"))
    except psycopg.errors.InsufficientPrivilege:
        is_granted = False
    conflict_count = fetch_value(connection, "SELECT count(*) FROM system.conflicts")
    assert (is_granted, conflict_count) == (second_statement == GRANT, 0)
