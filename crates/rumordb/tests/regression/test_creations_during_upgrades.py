"""Equal concurrent creations of a table at an upgraded node and at one of $PREVIOUS_RUMORDB."""

import pytest
from conftest import fetch_rows
from test_membership import connect_with_token
from test_upgrade import assert_rows_at_all_nodes, start_previous_cluster, upgrade_nodes

pytestmark = pytest.mark.upgrade

CREATE_EVENTS = "CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL)"
POLICY = "(retention_column = day, retention_period = '1 year')"
CREATE_PRICES = "CREATE TABLE prices (run_number int)"


@pytest.mark.parametrize("policy_index", [0, 1], ids=["upgraded", "older"])
def test_creation_without_a_policy_keeps_its_rows_during_an_upgrade(start_cluster, policy_index):
    """Only n0 is upgraded. The node `policy_index` creates the table with a policy, and the other without."""
    cluster = start_previous_cluster(start_cluster)
    upgrade_nodes(cluster, 0)
    connect_with_token(cluster, policy_index).execute(f"{CREATE_EVENTS} WITH {POLICY}")
    writer = connect_with_token(cluster, 1 - policy_index)
    writer.execute(CREATE_EVENTS)
    writer.execute("INSERT INTO events VALUES (1, '2000-01-01')")
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(
        cluster, "SELECT kind FROM system.conflicts", [("concurrent_alteration",)]
    )
    assert_rows_at_all_nodes(
        cluster, "SELECT reloptions FROM pg_class WHERE relname = 'events'", [(None,)]
    )
    assert_rows_at_all_nodes(cluster, "SELECT id FROM events", [(1,)])


@pytest.mark.parametrize("node_indexes", [(0, 1), (1, 0)], ids=["older_last", "upgraded_last"])
def test_later_reload_in_separate_commits_applies_after_an_upgrade(start_cluster, node_indexes):
    """Only n0 is upgraded while the script runs at each of `node_indexes`."""
    cluster = start_previous_cluster(start_cluster, CREATE_PRICES)
    upgrade_nodes(cluster, 0)
    for run_number, index in enumerate(node_indexes, start=1):
        writer = connect_with_token(cluster, index)
        writer.execute("DROP TABLE prices")
        writer.execute(CREATE_PRICES)
        writer.execute(f"INSERT INTO prices VALUES ({run_number})")
    upgrade_nodes(cluster, 1, 2)
    query = """SELECT kind, lost_values LIKE '{"run_number": 1,%' FROM system.conflicts"""
    assert_rows_at_all_nodes(cluster, query, [("dropped_table", True)])
    cluster.run_statements("INSERT INTO prices VALUES (3)")
    cluster.restart_nodes()
    assert_rows_at_all_nodes(cluster, "TABLE prices ORDER BY 1", [(2,), (3,)])
    cluster.run_statements("TRUNCATE prices", "INSERT INTO prices VALUES (4)")
    assert_rows_at_all_nodes(cluster, "TABLE prices", [(4,)])


def test_later_first_load_at_an_older_node_applies_after_an_upgrade(start_cluster):
    """The `DROP` finds no table, so the commit of the older node equals a plain creation."""
    cluster = start_previous_cluster(start_cluster)
    upgrade_nodes(cluster, 0)
    for index in (0, 1):
        connect_with_token(cluster, index).execute(
            f"DROP TABLE IF EXISTS prices; {CREATE_PRICES}; INSERT INTO prices VALUES ({index})"
        )
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, "SELECT kind FROM system.conflicts", [("dropped_table",)])
    assert fetch_rows(cluster.connect(), "TABLE prices") == [(1,)]
