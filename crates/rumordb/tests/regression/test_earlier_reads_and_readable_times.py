"""Conflicts and erasures of commits that name earlier reads, or the readable commits of late nodes."""

import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_definitions import connect_two_clients, run_until_visible
from test_upserts_and_clocks import connect_separate_client, wait_for_down_nodes

CREATION = "CREATE TABLE visitors (id int PRIMARY KEY, label text, visits int)"
KEY_COUNT = 30


@pytest.mark.parametrize(
    "has_later_commit", [True, False], ids=["later_commit", "control_no_later_commit"]
)
def test_upsert_without_a_read_conflicts_with_an_invisible_insert(start_cluster, has_later_commit):
    """The insert at node 1 depends on a write of a cut-off node, so a later commit is visible first."""
    cluster = start_cluster(6, memory_mib=256)
    cluster.run_statements(CREATION, "CREATE TABLE events (id int PRIMARY KEY)")
    upserter, inserter, other, remote = (
        connect_separate_client(cluster, index) for index in (0, 1, 1, 2)
    )
    cluster.partition_nodes(2)
    for connection in (upserter, inserter):
        wait_for_down_nodes(connection, 1)
    remote.execute("INSERT INTO events VALUES (1)")
    token = fetch_value(remote, "SHOW rumordb.session_token")
    inserter.execute(f"SET rumordb.session_token = '{token}'")
    rows = ", ".join(f"({key}, 'first', 1)" for key in range(KEY_COUNT))
    inserter.execute(f"INSERT INTO visitors VALUES {rows}")
    if has_later_commit:
        other.execute("INSERT INTO events VALUES (2)")
        wait_until(lambda: fetch_rows(upserter, "TABLE events") == [(2,)])
    assert fetch_rows(upserter, "TABLE visitors") == []
    cluster.partition_nodes(0)
    wait_for_down_nodes(upserter, 5)
    for key in range(KEY_COUNT):
        upserter.execute(
            f"""INSERT INTO visitors VALUES ({key}, 'second', 1)
                ON CONFLICT (id) DO UPDATE SET visits = visitors.visits + 1"""
        )
    cluster.heal_partition()
    query = "SELECT label, visits, count(*) FROM visitors GROUP BY 1, 2"
    wait_until(lambda: fetch_rows(other, query) == [("first", 2, KEY_COUNT)], 90)
    query = "SELECT kind, lost_values, count(*) FROM system.conflicts GROUP BY 1, 2"
    assert fetch_rows(other, query) == [("skipped_insert", '{"label": "second"}', KEY_COUNT)]


@pytest.mark.parametrize(
    "has_lost_update", [True, False], ids=["lost_update", "control_no_lost_update"]
)
def test_vacuum_erases_the_assignment_of_the_deleting_transaction(start_cluster, has_lost_update):
    connection, other = connect_two_clients(
        start_cluster, f"{CREATION}; INSERT INTO visitors VALUES (1, 'first', 1)"
    )
    run_until_visible(
        connection, "UPDATE visitors SET visits = visits + 1 WHERE id = 1 RETURNING visits"
    )
    if has_lost_update:
        run_until_visible(other, "UPDATE visitors SET visits = visits + 1 WHERE id = 1")
    with connection.transaction():
        connection.execute("UPDATE visitors SET label = 'private' WHERE id = 1")
        connection.execute("DELETE FROM visitors WHERE id = 1")
    connection.execute("VACUUM")
    query = "SELECT kind, lost_values FROM system.conflicts WHERE lost_values LIKE '%private%'"
    assert fetch_rows(connection, query) == []


@pytest.mark.parametrize(
    "read",
    [
        "SELECT * FROM visitors WHERE id = 1",
        "UPDATE visitors SET visits = visits + 1 WHERE id = 1 RETURNING visits",
    ],
    ids=["query", "returning"],
)
@pytest.mark.parametrize(
    "writes",
    [
        "UPDATE visitors SET label = 'private' WHERE id = 1; COMMIT",
        "UPDATE visitors SET label = 'private', visits = 7 WHERE id = 1",
        "INSERT INTO visitors VALUES (1, 'private', 1) ON CONFLICT (id) DO UPDATE SET label = 'private'; COMMIT",
    ],
    ids=["earlier_update", "changed_column", "earlier_upsert"],
)
def test_vacuum_keeps_only_the_write_that_the_deleting_connection_has_not_read(
    start_cluster, read, writes
):
    connection, other = connect_two_clients(
        start_cluster, f"{CREATION}; INSERT INTO visitors VALUES (1, 'first', 1)"
    )
    run_until_visible(connection, read)
    run_until_visible(other, "UPDATE visitors SET visits = 50 WHERE id = 1")
    connection.execute(f"{writes}; DELETE FROM visitors WHERE id = 1")
    connection.execute("VACUUM")
    query = "SELECT kind, lost_values FROM system.conflicts"
    assert fetch_rows(connection, query) == [("missing_row", '{"visits": 50}')]
