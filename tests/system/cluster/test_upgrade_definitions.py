"""Views and tokens keep their meaning across the upgrade from release 0.2.0."""

import time

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.upgrades import RELEASE_0_2, use_previous_release

pytestmark = pytest.mark.upgrade


def check_view_keeps_its_result(start_cluster, statement, query):
    with use_previous_release(RELEASE_0_2):
        cluster = start_cluster(1)
        cluster.run_statements(statement)
        expected = fetch_rows(cluster.connect(), query)
    cluster.restart_nodes()
    connection = cluster.connect()
    wait_until(
        lambda: fetch_value(connection, "SELECT state FROM system.nodes") == "up",
        description="the node is up",
    )
    assert fetch_rows(connection, query) == expected


HEALTH_VIEW = "CREATE VIEW health (node, region, state, host, port, version, is_up) AS SELECT {}, state = 'up' FROM system.nodes"


def test_view_with_a_wildcard_keeps_its_columns_after_an_upgrade(start_cluster):
    check_view_keeps_its_result(
        start_cluster, HEALTH_VIEW.format("*"), "SELECT node, is_up FROM health"
    )


def test_view_with_a_wildcard_keeps_its_columns_after_an_upgrade_control(start_cluster):
    statement = HEALTH_VIEW.format("node, region, state, host, port, protocol_version")
    check_view_keeps_its_result(start_cluster, statement, "SELECT node, is_up FROM health")


@pytest.mark.parametrize("options", ["", "WITH (security_invoker = true)"])
def test_join_of_system_tables_in_a_view_keeps_its_columns_after_an_upgrade(start_cluster, options):
    query = "SELECT * FROM system.nodes JOIN system.layout USING (node, region)"
    statement = f"CREATE VIEW members {options} AS {query}"
    check_view_keeps_its_result(start_cluster, statement, "SELECT node, role, phase FROM members")


def test_new_view_with_a_wildcard_has_all_columns(unprepared_connection):
    unprepared_connection.execute("CREATE VIEW health AS SELECT *, 7 AS code FROM system.nodes")
    query = "SELECT DISTINCT blocks_purge, code FROM health"
    assert fetch_rows(unprepared_connection, query) == [(False, 7)]


def check_token_opens_at_an_earlier_node(start_cluster, statement):
    with use_previous_release(RELEASE_0_2):
        cluster = start_cluster(3, memory_mib=256)
        cluster.run_statements(
            "CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int)",
            "CREATE INDEX ON sales (store_id)",
        )
    cluster.restart_nodes(0)
    operator, till, earlier_till = cluster.connect(0), cluster.connect(0), cluster.connect(1)
    for connection in [operator, till]:
        connection.execute("SET rumordb.session_token = ''")
    operator.execute(statement)
    wait_until(
        lambda: (
            fetch_value(operator, "SELECT count(*) FROM system.nodes WHERE state = 'down'") == 2
        ),
        description="n0 is alone",
    )
    time.sleep(3)
    till.execute("INSERT INTO sales VALUES (1, 17)")
    till.execute("SELECT count(*) FROM sales")
    earlier_till.execute(
        f"SET rumordb.session_token = '{fetch_value(till, 'SHOW rumordb.session_token')}'"
    )
    earlier_till.execute("INSERT INTO sales VALUES (2, 17)")


def test_token_opens_at_an_earlier_node_after_another_client_creates_an_index(start_cluster):
    check_token_opens_at_an_earlier_node(
        start_cluster, "CREATE INDEX sales_by_key ON sales (sale_id)"
    )


def test_token_opens_at_an_earlier_node_after_another_client_creates_an_index_control(
    start_cluster,
):
    check_token_opens_at_an_earlier_node(start_cluster, "ALTER TABLE sales ADD COLUMN note text")


@pytest.mark.xfail(strict=True, reason="release 0.2.0 cannot decode the type in the token")
def test_token_opens_at_an_earlier_node_after_another_client_uses_a_new_type(start_cluster):
    check_token_opens_at_an_earlier_node(start_cluster, "CREATE TABLE receipts (payload jsonb)")
