"""A write is checked against the cut of the earlier query that read its row."""

import json

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import (
    connect_as_own_client,
    connect_separate_client,
    connect_two_clients,
    run_until_visible,
)
from support.node_states import wait_for_down_nodes

SETUP = (
    "CREATE TABLE stock (id int PRIMARY KEY, quantity int, note text);"
    "INSERT INTO stock SELECT generate_series(1, 3), 10, 'first'"
)
CREATION = "CREATE TABLE visitors (id int PRIMARY KEY, label text, visits int)"
KEY_COUNT = 30


def fetch_conflicts(connection):
    query = "SELECT primary_key, kind, lost_values FROM system.conflicts ORDER BY 1, 2"
    rows = fetch_rows(connection, query)
    return [(json.loads(key)["id"], kind, json.loads(values)) for key, kind, values in rows]


with_read = pytest.mark.parametrize(
    "read",
    [
        "SELECT * FROM stock WHERE id = 1",
        "UPDATE stock SET quantity = quantity - 1 WHERE id = 1 RETURNING *",
    ],
    ids=["query", "returning"],
)


@with_read
def test_only_the_changed_value_of_a_read_row_is_listed(start_cluster, read):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(SETUP)
    editor, other = [connect_as_own_client(cluster, 0)[0] for _ in range(2)]
    run_until_visible(editor, read)
    run_until_visible(other, "UPDATE stock SET quantity = 5")
    editor.execute("UPDATE stock SET note = 'second'")
    run_until_visible(
        editor,
        "UPDATE stock SET quantity = 8, note = 'third'; UPDATE stock SET quantity = 7;"
        "DELETE FROM stock WHERE id = 3",
    )
    expected = [(1, "concurrent_update", {"quantity": 5})]
    assert fetch_conflicts(editor) == expected
    cluster.kill_nodes()
    cluster.start_nodes()
    for index in range(3):
        assert fetch_conflicts(cluster.connect(index)) == expected
    query = "SELECT count(DISTINCT digest) = count(DISTINCT partition_id) FROM system.replicas"
    connection = cluster.connect()
    wait_until(lambda: fetch_value(connection, query))


@with_read
def test_vacuum_keeps_only_the_lost_value_of_a_deletion(start_cluster, read):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, read)
    run_until_visible(other, "UPDATE stock SET quantity = 5")
    run_until_visible(editor, "DELETE FROM stock")
    row = {"id": 1, "quantity": 5, "note": "first"}
    assert fetch_conflicts(editor) == [(1, "concurrent_delete", row)]
    editor.execute("VACUUM")
    assert [(key, values["quantity"]) for key, _, values in fetch_conflicts(editor)] == [(1, 5)]


@with_read
def test_write_at_another_node_is_listed_after_an_own_computed_write(start_cluster, read):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(SETUP)
    editor, other = [connect_as_own_client(cluster, index)[0] for index in (0, 1)]
    run_until_visible(editor, read)
    run_until_visible(other, "UPDATE stock SET quantity = 5 WHERE id = 1")
    editor.execute("UPDATE stock SET quantity = quantity * 3 WHERE id = 1")
    editor.execute("UPDATE stock SET quantity = 8 WHERE id = 1")
    assert fetch_conflicts(editor) == [(1, "concurrent_update", {"quantity": 15})]


def test_upsert_over_a_deletion_since_its_query_is_listed_beside_other_writes(start_cluster):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("SELECT * FROM stock WHERE id = 1")
    run_until_visible(other, "DELETE FROM stock")
    editor.execute(
        "INSERT INTO stock VALUES (1, 9), (2, 9) ON CONFLICT (id) DO UPDATE SET quantity = 9"
    )
    assert fetch_conflicts(editor) == [(1, "insert_after_delete", {})]


@pytest.mark.parametrize("removal", ["DELETE FROM stock", "UPDATE stock SET id = id + 10"])
def test_own_writes_are_no_conflict_if_a_vacuum_has_discarded_the_cut_of_the_query(
    start_cluster, removal
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("TABLE stock")
    run_until_visible(other, "DELETE FROM stock WHERE id = 3")
    other.execute("VACUUM")
    editor.execute("UPDATE stock SET note = 'second'")
    editor.execute("UPDATE stock SET quantity = quantity - 1")
    editor.execute("INSERT INTO stock VALUES (4, 1)")
    editor.execute(removal)
    assert fetch_conflicts(editor) == []


@pytest.mark.parametrize("row_count", [1000, 5000])
def test_each_lost_update_of_a_large_commit_is_listed(start_cluster, row_count):
    editor, other = connect_two_clients(
        start_cluster, f"{SETUP}; INSERT INTO stock SELECT generate_series(4, {row_count}), 10"
    )
    editor.execute("TABLE stock")
    run_until_visible(other, "UPDATE stock SET quantity = 5")
    editor.execute("UPDATE stock SET quantity = 8")
    assert fetch_value(editor, "SELECT count(*) FROM system.conflicts") == row_count


@pytest.mark.parametrize("own_write", ["first", "last"])
def test_connection_does_not_conflict_with_two_own_increments_after_a_vacuum(
    start_cluster, own_write
):
    """The comparison fails, and the session's writes follow the other's commits if they are last."""
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("TABLE stock")
    steps = [
        (editor, ["UPDATE stock SET quantity = quantity - 1 WHERE id = 1"] * 2),
        (other, ["DELETE FROM stock WHERE id = 3", "VACUUM"]),
    ]
    for connection, statements in steps if own_write == "first" else reversed(steps):
        for statement in statements:
            run_until_visible(connection, statement)
    editor.execute("UPDATE stock SET quantity = 3 WHERE id = 1")
    assert fetch_conflicts(editor) == []


@pytest.mark.parametrize("position", [None, 0, 2, 5], ids=["none", "first", "middle", "last"])
def test_only_a_write_of_another_session_among_own_increments_is_listed_after_a_vacuum(
    start_cluster, position
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("TABLE stock")
    run_until_visible(other, "DELETE FROM stock WHERE id = 3")
    other.execute("VACUUM")
    connections = [editor] * 5
    if position is not None:
        connections.insert(position, other)
    for connection in connections:
        run_until_visible(connection, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1")
    editor.execute("UPDATE stock SET quantity = 3 WHERE id = 1")
    expected = [] if position is None else [(1, "concurrent_update", {"quantity": 4})]
    assert fetch_conflicts(editor) == expected


@pytest.mark.parametrize("row_count", [20_000, 100], ids=["bulk", "control"])
@pytest.mark.parametrize("has_lost_update", [False, True], ids=["unchanged", "changed"])
def test_copy_beside_a_selected_row_does_not_conflict_with_an_own_deletion(
    start_cluster, row_count, has_lost_update
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("SELECT * FROM stock WHERE id = 1")
    run_until_visible(
        other, f"UPDATE stock SET quantity = 5 WHERE id = {1 if has_lost_update else 2}"
    )
    editor.execute("DELETE FROM stock WHERE id IN (2, 3)")
    with editor.transaction():
        editor.execute("UPDATE stock SET quantity = 8 WHERE id = 1")
        with editor.cursor().copy("COPY stock FROM STDIN") as copy:
            copy.write("".join(f"{key}\t1\tsecond\n" for key in range(2, row_count)))
    assert fetch_conflicts(editor) == [(1, "concurrent_update", {"quantity": 5})] * has_lost_update


@pytest.mark.parametrize("increment_count", [2, 1], ids=["two_increments", "control"])
def test_vacuum_erases_the_own_increments_of_a_row_that_was_selected_before_another(
    start_cluster, increment_count
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("TABLE stock")
    run_until_visible(other, "DELETE FROM stock WHERE id = 3")
    other.execute("VACUUM")
    for _ in range(increment_count):
        run_until_visible(editor, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1")
    run_until_visible(editor, "DELETE FROM stock WHERE id = 1")
    other.execute("VACUUM")
    assert fetch_conflicts(editor) == []


@pytest.mark.parametrize("position", [None, 0, 1, 2], ids=["none", "first", "middle", "last"])
def test_only_a_write_of_another_session_around_an_own_computed_value_is_listed_after_a_vacuum(
    start_cluster, position
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("TABLE stock")
    run_until_visible(other, "DELETE FROM stock WHERE id = 3")
    steps = [
        (editor, "UPDATE stock SET quantity = quantity * 3 WHERE id % 2 = 1"),
        (editor, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1"),
    ]
    if position is not None:
        steps.insert(position, (other, "UPDATE stock SET quantity = quantity + 7 WHERE id = 1"))
    for connection, statement in steps:
        run_until_visible(connection, statement)
    other.execute("VACUUM")
    editor.execute("UPDATE stock SET quantity = 3 WHERE id = 1")
    expected = [] if position is None else [(1, "concurrent_update")]
    assert [conflict[:2] for conflict in fetch_conflicts(editor)] == expected


@pytest.mark.parametrize("statement", ["VACUUM", "SELECT 1"], ids=["vacuum", "control"])
def test_vacuum_erases_the_own_computed_value_of_a_selected_and_deleted_row(
    start_cluster, statement
):
    """A `VACUUM` as `statement` makes the cut of the query unreadable before the deletion."""
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("SELECT sum(quantity) FROM stock")
    run_until_visible(other, "DELETE FROM stock WHERE id = 3")
    run_until_visible(editor, "UPDATE stock SET quantity = quantity * 3 WHERE id % 2 = 1")
    other.execute(statement)
    run_until_visible(editor, "DELETE FROM stock WHERE id % 2 = 1")
    conflicts_before_erasure = fetch_conflicts(editor)
    other.execute("VACUUM")
    assert (conflicts_before_erasure, fetch_conflicts(editor)) == ([], [])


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


@pytest.mark.parametrize(
    "query", ["SELECT count(*) FROM stock", "SELECT 1"], ids=["query", "control"]
)
def test_deletion_of_own_unread_upserts_is_no_conflict(start_cluster, query):
    cluster = start_cluster(6, memory_mib=256, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(100, 140), 0",
    )
    connection = connect_separate_client(cluster, 0)
    connection.execute(query)
    cluster.run_statements("DELETE FROM stock", "VACUUM")
    cluster.partition_nodes(0)
    wait_for_down_nodes(connection, 5)
    for key in range(12):
        connection.execute(
            f"INSERT INTO stock VALUES ({key}, 1) ON CONFLICT (id) DO UPDATE SET quantity = 1"
        )
    cluster.heal_partition()
    wait_for_down_nodes(connection, 0)
    observer = connect_separate_client(cluster, 1)
    wait_until(lambda: fetch_value(observer, "SELECT count(*) FROM stock") == 12, 90)
    connection.execute("CALL rumordb.wait_until_visible()")
    run_until_visible(connection, "DELETE FROM stock")
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []
