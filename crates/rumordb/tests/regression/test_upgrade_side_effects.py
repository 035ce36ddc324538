"""What a rolling upgrade from the previous release does to session tokens and to erasures."""

import time

import pytest
from conftest import fetch_rows, fetch_value
from test_membership import connect_with_token
from test_upgrade import (
    CREATE_CARTS,
    assert_rows_at_all_nodes,
    start_previous_cluster,
    upgrade_nodes,
)

pytestmark = pytest.mark.upgrade


def test_previous_release_accepts_a_token_if_the_roles_precede_the_upgrade(start_cluster):
    """n2 lags behind the origin of the roles when n0 stops, so n0 never learns that n2 has them."""
    cluster = start_previous_cluster(start_cluster, "CREATE TABLE sales (id int PRIMARY KEY)")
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


def test_vacuum_erases_the_copy_of_a_concurrently_deleted_row(start_cluster):
    """The DELETE has seen `item_count`, and the UPDATE does not assign it."""
    cluster = start_previous_cluster(start_cluster, *CREATE_CARTS)
    upgrade_nodes(cluster, 0)
    connect_with_token(cluster, 0).execute("UPDATE carts SET used_at = now() WHERE id = 1")
    connect_with_token(cluster, 1).execute("DELETE FROM carts WHERE id = 1")
    upgrade_nodes(cluster, 1, 2)
    query = "SELECT kind, lost_values LIKE '%item_count%' FROM system.conflicts"
    assert_rows_at_all_nodes(cluster, query, [("concurrent_delete", True)])
    connection = connect_with_token(cluster, 0)
    connection.execute("VACUUM")
    assert fetch_rows(connection, query) == [("missing_row", False)]
