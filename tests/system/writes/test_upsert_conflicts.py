"""The conflicts that each branch of a concurrent upsert lists."""

import json

import pytest
from support.clocks import CLOCK_OFFSETS, start_stock_with_clock_offset
from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_conflicts, fetch_lost_values, run_concurrently
from support.connections import connect_separate_client, connect_two_clients, run_until_visible
from support.datasets import CREATE_VISITORS, VISITORS_SETUP
from support.network_faults import heal_cluster, partition_cluster

INCREMENT = "visits = visitors.visits + 1"
# `KEYS_PER_READ` in `session/key_list.rs`.
READ_CHUNK_KEY_COUNT = 16_384


def format_upsert(values, assignments=INCREMENT):
    return f"INSERT INTO visitors VALUES {values} ON CONFLICT (id) DO UPDATE SET {assignments}"


@pytest.mark.parametrize(
    ("setup", "label", "expected_row", "expected_conflicts"),
    [
        (CREATE_VISITORS, "'b'", (1, "a", 2), [("skipped_insert", {"label": "b"})]),
        (CREATE_VISITORS, "'a'", (1, "a", 2), []),
        (CREATE_VISITORS, "NULL", (1, "a", 2), [("skipped_insert", {"label": None})]),
        (VISITORS_SETUP, "'b'", (1, "old", 102), []),
    ],
    ids=["different_value", "equal_value", "null", "existing_row"],
)
def test_concurrent_counter_upserts_list_only_discarded_values(
    start_cluster, setup, label, expected_row, expected_conflicts
):
    statements = [format_upsert(f"(1, {value}, 1)") for value in ("'a'", label)]
    assert run_concurrently(start_cluster, setup, *statements) == (
        [expected_row],
        expected_conflicts,
    )


def test_inserted_value_is_listed_if_the_assignment_sets_another(start_cluster):
    statements = [format_upsert(f"(1, '{label}', 1)", "label = 'seen'") for label in "ab"]
    assert run_concurrently(start_cluster, CREATE_VISITORS, *statements) == (
        [(1, "seen", 1)],
        [("concurrent_update", {"label": "a"}), ("skipped_insert", {"label": "b"})],
    )


@pytest.mark.parametrize(
    ("assignments", "expected_conflicts"),
    [("visits = 55", [("missing_row", {"visits": 55})]), (INCREMENT, [])],
    ids=["other_value", "inserted_value"],
)
def test_assignments_beside_a_deletion_are_listed_unless_inserted(
    start_cluster, assignments, expected_conflicts
):
    first, second = connect_two_clients(start_cluster, VISITORS_SETUP)
    upsert = format_upsert("(1, 'new', 1)", assignments)
    second.execute(f"BEGIN; {upsert}")
    run_until_visible(first, "DELETE FROM visitors")
    run_until_visible(second, "COMMIT")
    assert fetch_rows(second, "TABLE visitors") == [(1, "new", 1)]
    query = "SELECT kind FROM system.conflicts WHERE lost_values IS NULL OR lost_values = '{}'"
    assert fetch_rows(second, query) == [("insert_after_delete",)]
    second.execute("DELETE FROM system.conflicts WHERE kind = 'insert_after_delete'")
    assert fetch_lost_values(second) == expected_conflicts


def test_upserts_beside_a_truncate_are_listed_with_the_values_of_their_branch(start_cluster):
    upsert = format_upsert("(1, 'a', 1), (2, 'b', 2)", "visits = 55")
    assert run_concurrently(start_cluster, VISITORS_SETUP, "TRUNCATE visitors", upsert) == (
        [],
        [
            ("dropped_table", {"id": 2, "label": "b", "visits": 2}),
            ("dropped_table", {"visits": 55}),
        ],
    )


def test_upserts_of_unreachable_keys_list_only_the_first_insert_of_a_new_key(start_cluster):
    """Keys 1 to 20 have long had rows, and both sides insert keys 21 to 40."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        CREATE_VISITORS, "INSERT INTO visitors SELECT id, 'old', 100 FROM generate_series(1, 20) id"
    )
    isolated, other = (connect_separate_client(cluster, index) for index in (0, 1))
    assert fetch_value(isolated, "SELECT count(*) FROM visitors") == 20
    partition_cluster(cluster, [0], isolated, other)
    for connection, label in [(other, "other"), *[(isolated, "isolated")] * 3]:
        values = ", ".join(f"({key}, '{label}', 1)" for key in range(1, 41))
        connection.execute(format_upsert(values))
    heal_cluster(cluster, isolated, other)
    query = "SELECT label, visits, count(*) FROM visitors GROUP BY 1, 2 ORDER BY 1"
    assert fetch_rows(isolated, query) == [("old", 104, 20), ("other", 4, 20)]
    assert fetch_lost_values(isolated) == [("skipped_insert", {"label": "isolated"})] * 20


def test_lost_update_of_a_refresh_is_listed_after_the_first_read_chunk(start_cluster):
    """The row that the query has not found is inserted concurrently, and starts the second chunk."""
    writer, other = connect_two_clients(
        start_cluster,
        "CREATE TABLE carts (id int PRIMARY KEY, note text, used_at timestamptz NOT NULL)"
        " WITH (retention_column = used_at, retention_period = '9 days')",
    )
    key = READ_CHUNK_KEY_COUNT
    run_until_visible(
        writer, f"INSERT INTO carts SELECT generate_series(0, {key - 1}), 'old', now()"
    )
    assert len(fetch_rows(writer, "SELECT id, note FROM carts")) == key
    run_until_visible(other, f"INSERT INTO carts VALUES ({key}, 'unread', now())")
    run_until_visible(
        writer,
        f"INSERT INTO carts SELECT id, 'new', now() FROM generate_series(0, {key}) id"
        " ORDER BY id ON CONFLICT (id) DO UPDATE SET note = EXCLUDED.note, used_at = EXCLUDED.used_at",
    )
    notes = [(kind, values.get("note")) for kind, values in fetch_lost_values(writer)]
    assert notes == [("concurrent_update", "unread")]


@pytest.mark.parametrize(
    ("returned_columns", "expected_columns"),
    [("id", []), ("visits", []), ("*", [["label"]])],
    ids=["key", "constant_default", "generated_default"],
)
def test_default_of_an_omitted_column_is_listed_only_if_generated_and_returned(
    start_cluster, returned_columns, expected_columns
):
    setup = (
        "CREATE TABLE visitors"
        " (id int PRIMARY KEY, label uuid DEFAULT gen_random_uuid(), visits int DEFAULT 0)"
    )
    upsert = (
        "INSERT INTO visitors (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET id = excluded.id"
        f" RETURNING {returned_columns}"
    )
    insert = "INSERT INTO visitors (id, visits) VALUES (1, 7)"
    _, conflicts = run_concurrently(start_cluster, setup, insert, upsert)
    assert [list(values) for _, values in conflicts] == expected_columns


@pytest.mark.parametrize("clause", ["", "ON CONFLICT (id) DO UPDATE SET label = 'new'"])
def test_transaction_recreates_and_updates_a_row_after_a_scan_shows_its_deletion(
    start_cluster, clause
):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(VISITORS_SETUP)
    editor, other = cluster.connect(), cluster.connect()
    editor.execute("TABLE visitors")
    other.execute("DELETE FROM visitors")
    assert fetch_rows(editor, "TABLE visitors") == []
    editor.execute(
        f"INSERT INTO visitors VALUES (1, 'new', 1) {clause}; UPDATE visitors SET visits = 9 WHERE id = 1"
    )
    assert fetch_rows(editor, "SELECT kind FROM system.conflicts") == []


@pytest.mark.parametrize(
    ("label", "expected_conflicts"),
    [
        ("NULL", [("skipped_insert", {"label": None})]),
        ("DEFAULT", []),
        ("'b'", [("skipped_insert", {"label": "b"})]),
    ],
    ids=["null", "default", "control"],
)
def test_upsert_lists_its_discarded_values_except_defaults(
    start_cluster, label, expected_conflicts
):
    setup = "CREATE TABLE visitors (id int PRIMARY KEY, label text DEFAULT 'guest', visits int)"
    target, values = ("(id, visits)", "(1, 1)") if label == "DEFAULT" else ("", f"(1, {label}, 1)")
    upsert = format_upsert(values).replace("visitors VALUES", f"visitors {target} VALUES")
    assert run_concurrently(start_cluster, setup, format_upsert("(1, 'a', 1)"), upsert) == (
        [(1, "a", 2)],
        expected_conflicts,
    )


def test_each_unread_upsert_is_listed_and_all_increments_count(start_cluster):
    """The isolated node has no replica of some keys, and neither of its clients has seen the other."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(CREATE_VISITORS, "CREATE TABLE events (id int)")
    other, first, second = (connect_separate_client(cluster, index) for index in (1, 0, 0))
    # The first commit of `second` would have seen that of `first`, if that is visible at n0 by then.
    run_until_visible(second, "INSERT INTO events VALUES (1)")
    partition_cluster(cluster, [0], first, other)
    upserts = [
        format_upsert(", ".join(f"({key}, '{label}', 1)" for key in range(20)))
        for label in ("other", "first", "second")
    ]
    other.execute(upserts[0])
    with second.transaction():
        second.execute(upserts[2])
        first.execute(upserts[1])
    heal_cluster(cluster, first, second, other)
    assert fetch_rows(other, "SELECT label, visits, count(*) FROM visitors GROUP BY 1, 2") == [
        ("other", 3, 20)
    ]
    expected = [("skipped_insert", {"label": label}) for label in ("first", "second")]
    assert fetch_lost_values(other) == sorted(expected * 20, key=str)


@pytest.mark.parametrize(
    "action",
    ["UPDATE SET visits = customers.visits + 1", "UPDATE SET id = excluded.id", "NOTHING"],
    ids=["increment", "get_or_create", "control_do_nothing"],
)
def test_inserted_value_of_an_upsert_is_stored_or_listed(start_cluster, action):
    """Neither statement finds a row, so each inserts its own email and returns it."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, email text, visits int)")
    connections = [connect_separate_client(cluster, index) for index in (0, 1)]
    partition_cluster(cluster, [0], *connections)
    emails = ["first@example.com", "second@example.com"]
    statement = f"INSERT INTO customers VALUES (1, %s, 1) ON CONFLICT (id) DO {action}"
    for connection, email in zip(connections, emails, strict=True):
        connection.execute(statement, [email])
        assert fetch_value(connection, "SELECT email FROM customers WHERE id = 1") == email
    heal_cluster(cluster, *connections)
    conflicts = fetch_conflicts(connections[0])
    listed_emails = {json.loads(values).get("email") for _, values in conflicts}
    stored_email = fetch_value(connections[0], "SELECT email FROM customers")
    assert listed_emails | {stored_email} == set(emails), f"conflicts={conflicts}"


@CLOCK_OFFSETS
def test_upsert_over_an_unseen_deletion_is_listed(start_cluster, offset_seconds):
    """The deletion follows the start of the partition, and precedes the upsert by milliseconds."""
    cluster, inserter, deleter = start_stock_with_clock_offset(start_cluster, offset_seconds)
    partition_cluster(cluster, [0], inserter, deleter)
    deleter.execute("DELETE FROM stock WHERE id = 1")
    inserter.execute(
        "INSERT INTO stock VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET quantity = stock.quantity + 5"
    )
    assert fetch_rows(inserter, "SELECT * FROM stock") == [(1, 105)]
    heal_cluster(cluster, inserter, deleter)
    rows = fetch_rows(deleter, "SELECT * FROM stock")
    assert fetch_conflicts(deleter), f"rows={rows}"
