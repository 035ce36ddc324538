"""Privileges in the session tokens of a node that restarts twice during a rolling upgrade."""

import time

import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_value, wait_until
from test_membership import connect_with_token
from test_upgrade import start_previous_cluster, upgrade_nodes

pytestmark = pytest.mark.upgrade

CREATE_ROLE = f"CREATE ROLE clerk LOGIN PASSWORD '{ROLE_PASSWORD}'"
GRANT = "GRANT INSERT ON sales TO clerk"
REVOKE = "REVOKE INSERT ON sales FROM clerk"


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
