"""A node that is catching up uses the current definitions and privileges."""

import shutil
import time
from contextlib import suppress

import psycopg
import pytest
from support.backlogs import (
    CREATE_BACKLOG_TABLE,
    CREATE_SALES_TABLE,
    SALE_COUNT,
    SLOW_LINK_SETTING,
    apply_setting,
    insert_backlog_rows,
    start_nodes,
    wait_for_replication,
)
from support.cluster import (
    ROLE_PASSWORD,
    fetch_rows,
    fetch_value,
    get_node_paths,
    run_admin_at_node,
    wait_until,
)
from support.connections import get_sqlstate
from support.large_writes import connect_client
from support.node_states import wait_for_down_count


def start_with_restarted_node(start_cluster, is_catching_up):
    """Return a cluster whose n2 has missed a backlog and is up again, and a superuser's connection to n0."""
    cluster = start_cluster(memory_mib=256)
    apply_setting(cluster, SLOW_LINK_SETTING)
    cluster.run_statements(
        CREATE_SALES_TABLE,
        CREATE_BACKLOG_TABLE,
        f"CREATE ROLE till LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "GRANT INSERT ON sales TO till",
    )
    administrator = connect_client(cluster, 0)
    cluster.kill_nodes(2)
    wait_for_down_count(administrator, 1)
    insert_backlog_rows(administrator)
    time.sleep(2)
    start_nodes(cluster)
    wait_for_down_count(administrator, 0)
    if not is_catching_up:
        wait_for_replication(administrator, 3)
    return cluster, administrator


def run_ddl(administrator, statement):
    """Run `statement`, and wait until rumordb.wait_until_visible() reports it at all nodes, and for 2 s more."""
    administrator.execute(statement)
    administrator.execute("CALL rumordb.wait_until_visible()")
    time.sleep(2)


def check_inserts_follow_ddl(cluster, administrator, till):
    """Insert rows through `till`, and assert that `sales` gets each acknowledged one."""
    acknowledged_ids = [
        sale_id
        for sale_id in range(SALE_COUNT)
        if get_sqlstate(till, f"INSERT INTO sales VALUES ({sale_id})") is None
    ]
    wait_for_replication(administrator, cluster.node_count)
    time.sleep(2)
    found_ids = [
        sale_id
        for (sale_id,) in fetch_rows(
            administrator, "SELECT id FROM sales WHERE id >= 0 ORDER BY id"
        )
    ]
    conflicts = fetch_rows(
        administrator, "SELECT kind, count(*) FROM system.conflicts GROUP BY kind"
    )
    assert found_ids == acknowledged_ids, (
        f"conflicts: {conflicts}; notices of the inserts: {till.notices}"
    )


def check_insert_after_truncate(start_cluster, is_catching_up):
    cluster, administrator = start_with_restarted_node(start_cluster, is_catching_up)
    run_ddl(administrator, "TRUNCATE sales")
    check_inserts_follow_ddl(cluster, administrator, connect_client(cluster, 2, role="till"))


def test_insert_after_a_truncate_applies_at_a_node_that_catches_up(start_cluster):
    check_insert_after_truncate(start_cluster, is_catching_up=True)


def test_insert_after_a_truncate_applies_at_a_node_that_catches_up_control(start_cluster):
    check_insert_after_truncate(start_cluster, is_catching_up=False)


@pytest.mark.parametrize("fault", ["partition", "lost_disk"])
def test_insert_follows_a_truncate_as_soon_as_that_is_visible(start_cluster, spawn_node, fault):
    cluster = start_cluster(memory_mib=256)
    apply_setting(cluster, SLOW_LINK_SETTING)
    cluster.run_statements(CREATE_SALES_TABLE, CREATE_BACKLOG_TABLE)
    administrator = connect_client(cluster, 0)
    cluster.partition_nodes(2) if fault == "partition" else cluster.kill_nodes(2)
    wait_for_down_count(administrator, 1)
    insert_backlog_rows(administrator)
    if fault == "partition":
        cluster.heal_partition()
    else:
        shutil.rmtree(cluster.nodes[2]["data_directory"])
        spawn_node(*get_node_paths(cluster, 2))
    wait_for_down_count(administrator, 0)
    wait_until(lambda: can_connect(cluster, 2), description="n2 accepts connections")
    till = connect_client(cluster, 2)
    till.execute("INSERT INTO sales VALUES (-1)")
    administrator.execute("TRUNCATE sales")
    administrator.execute("CALL rumordb.wait_until_visible()")
    check_inserts_follow_ddl(cluster, administrator, till)


def can_connect(cluster, index):
    with suppress(psycopg.OperationalError):
        return cluster.connect(index)


def check_revocation(start_cluster, is_catching_up):
    cluster, administrator = start_with_restarted_node(start_cluster, is_catching_up)
    run_ddl(administrator, "REVOKE INSERT ON sales FROM till; ALTER ROLE till NOLOGIN")
    try:
        till = cluster.connect(2, role="till")
    except psycopg.OperationalError:
        return
    sqlstate = get_sqlstate(till, "INSERT INTO sales VALUES (1)")
    pytest.fail(
        f"role till has logged in after NOLOGIN; the SQLSTATE of its INSERT after REVOKE is {sqlstate}"
    )


def test_revocation_applies_at_a_node_that_catches_up(start_cluster):
    check_revocation(start_cluster, is_catching_up=True)


def test_revocation_applies_at_a_node_that_catches_up_control(start_cluster):
    check_revocation(start_cluster, is_catching_up=False)


def check_insert_after_own_truncate(start_cluster, is_suspended):
    cluster = start_cluster(node_count=4, region_count=3, memory_mib=256)
    apply_setting(cluster, SLOW_LINK_SETTING)
    cluster.run_statements(CREATE_SALES_TABLE, CREATE_BACKLOG_TABLE, "INSERT INTO sales VALUES (0)")
    first_connection = connect_client(cluster, 0)
    time.sleep(1)
    cluster.kill_nodes(1)
    wait_for_down_count(first_connection, 1)
    if is_suspended:
        run_admin_at_node(cluster, "suspend-node", "n1")
        query = "SELECT bool_and(phase = 'stable'), count(*) FILTER (WHERE role = 'suspended') FROM system.layout"
        wait_until(
            lambda: fetch_rows(first_connection, query) == [(True, 1)],
            90,
            "the replicas of n1 are rebuilt",
        )
    insert_backlog_rows(first_connection)
    time.sleep(2)
    start_nodes(cluster)
    wait_for_down_count(first_connection, 0)
    time.sleep(2)
    first_connection.execute("TRUNCATE sales")
    time.sleep(1)
    token = fetch_value(first_connection, "SHOW rumordb.session_token")

    # The client continues at n1, which is cut off.
    cluster.partition_nodes(1)
    wait_for_down_count(connect_client(cluster, 1), 3)
    second_connection = connect_client(cluster, 1)
    second_connection.execute(f"SET rumordb.session_token = '{token}'")
    expected_rows = (
        [(1,)] if get_sqlstate(second_connection, "INSERT INTO sales VALUES (1)") is None else []
    )
    token = fetch_value(second_connection, "SHOW rumordb.session_token")

    cluster.heal_partition()
    wait_for_down_count(first_connection, 0)
    wait_for_replication(first_connection, 4)
    time.sleep(3)
    first_connection.execute(f"SET rumordb.session_token = '{token}'")
    rows = fetch_rows(first_connection, "SELECT id FROM sales")
    conflicts = fetch_rows(first_connection, "SELECT kind FROM system.conflicts")
    assert rows == expected_rows, (
        f"conflicts: {conflicts}; notices of the insert: {second_connection.notices}"
    )


def test_insert_follows_its_own_truncate_at_a_node_that_returns(start_cluster):
    check_insert_after_own_truncate(start_cluster, is_suspended=True)


def test_insert_follows_its_own_truncate_at_a_node_that_returns_control(start_cluster):
    check_insert_after_own_truncate(start_cluster, is_suspended=False)
