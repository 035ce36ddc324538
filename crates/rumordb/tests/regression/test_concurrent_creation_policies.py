"""Equal concurrent creations of a table, of which only one has a retention policy."""

import time

import pytest
from conftest import fetch_rows, wait_until
from test_interrupted_reconciliation import connect_with_token, count_down_nodes

CREATE_EVENTS = "CREATE TABLE events (id int PRIMARY KEY, happened_at timestamptz NOT NULL)"
POLICY = "(retention_column = happened_at, retention_period = '1 year')"
INSERT_EVENTS = "INSERT INTO events VALUES (1, '2000-01-01'), (2, now())"
LIST_EVENTS = "SELECT id FROM events ORDER BY id"


def run_on_both_sides(start_cluster, minority_statements, majority_statements):
    """Run the statements on the sides of a partition, heal it, and return a connection that has seen both."""
    cluster = start_cluster()
    minority, majority = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    cluster.partition_nodes(0)
    wait_until(lambda: count_down_nodes(majority) == 1)
    for connection, statements in (minority, minority_statements), (majority, majority_statements):
        for statement in statements:
            connection.execute(statement)
    cluster.heal_partition()
    wait_until(lambda: (count_down_nodes(minority), count_down_nodes(majority)) == (0, 0))
    for connection in (minority, majority):
        connection.execute("CALL rumordb.wait_until_visible()")
    return majority


def test_creation_without_a_policy_keeps_its_rows(start_cluster):
    connection = run_on_both_sides(
        start_cluster, [f"{CREATE_EVENTS} WITH {POLICY}"], [CREATE_EVENTS, INSERT_EVENTS]
    )
    time.sleep(12)
    assert fetch_rows(connection, LIST_EVENTS) == [(1,), (2,)]
    conflicts = fetch_rows(connection, "SELECT table_name, kind FROM system.conflicts")
    assert conflicts == [("events", "concurrent_alteration")]
    connection.execute(f"ALTER TABLE events SET {POLICY}")
    wait_until(lambda: fetch_rows(connection, LIST_EVENTS) == [(2,)], 90)


@pytest.mark.parametrize(
    "statements",
    [[f"{CREATE_EVENTS} WITH {POLICY}"], [CREATE_EVENTS, f"ALTER TABLE events SET {POLICY}"]],
    ids=["with", "alter"],
)
def test_policy_applies_if_both_sides_have_set_it(start_cluster, statements):
    connection = run_on_both_sides(
        start_cluster, [f"{CREATE_EVENTS} WITH {POLICY}"], [*statements, INSERT_EVENTS]
    )
    wait_until(lambda: fetch_rows(connection, LIST_EVENTS) == [(2,)], 90)
    assert not fetch_rows(
        connection, "SELECT * FROM system.conflicts WHERE kind = 'concurrent_alteration'"
    )
