"""DDL that loses to concurrent DDL is listed as a conflict."""

import json

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible
from support.network_faults import connect_across_partition, heal_partition

SETUP = (
    f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'; CREATE ROLE till; "
    "CREATE TABLE items (id int PRIMARY KEY, note text, sold_at timestamptz NOT NULL DEFAULT now()); "
    "INSERT INTO items VALUES (1), (2); CREATE TABLE staging (id int); "
    "CREATE VIEW report AS SELECT id FROM items"
)
REPLACEMENT = "CREATE OR REPLACE VIEW report AS SELECT id FROM items WHERE id > 1"
SET_RETENTION = "ALTER TABLE items SET (retention_column = sold_at, retention_period = '{}')"
CHANGES = [
    "GRANT SELECT ON items TO analyst",
    "ALTER ROLE till LOGIN",
    "ALTER TABLE staging ADD amount int",
    "ALTER TABLE items ALTER note SET DEFAULT 'none'",
    "COMMENT ON VIEW report IS 'weekly'",
    SET_RETENTION.format("1 day"),
]
REMOVALS = [
    "REVOKE SELECT ON items FROM analyst",
    "DROP ROLE till",
    "DROP TABLE staging",
    "ALTER TABLE items DROP note",
    REPLACEMENT,
    SET_RETENTION.format("2 days"),
]


def test_changes_that_lose_across_a_partition_are_listed(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, SETUP)
    # Half of the changes precede their removals, and half follow them.
    first.execute(";".join(CHANGES[::2]))
    second.execute(";".join(REMOVALS))
    first.execute(";".join(CHANGES[1::2]))
    heal_partition(cluster, first, second)
    assert fetch_lost_values(first) == [
        ("concurrent_alteration", {"column": "note", "default": "'none'"}),
        ("concurrent_alteration", {"comment": "weekly"}),
        ("concurrent_alteration", {"name": "amount", "type": "integer"}),
        ("concurrent_alteration", {"retention_column": "sold_at", "retention_period": "1 day"}),
        ("concurrent_role_change", {"role": "analyst", "statement": "GRANT SELECT ON items"}),
        ("concurrent_role_change", {"role": "till", "statement": "ALTER ROLE LOGIN"}),
    ]
    first.execute("DELETE FROM system.conflicts")
    assert fetch_lost_values(first) == []


def test_changes_that_their_removals_have_seen_are_not_listed(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(SETUP)
    cluster.create_roles("other")
    for change, removal in zip(CHANGES, REMOVALS, strict=True):
        cluster.connect(0).execute(change)
        cluster.connect(1, "other").execute(removal)
    cluster.run_statements(REPLACEMENT, "DROP VIEW report", REPLACEMENT, REPLACEMENT)
    assert fetch_lost_values(cluster.connect()) == []


@pytest.mark.parametrize(
    ("change", "lost_values"),
    [
        ("ALTER VIEW report RENAME TO old_report", {"name": "old_report"}),
        ("ALTER VIEW report OWNER TO analyst", {"owner": "analyst"}),
        ("DROP VIEW report", {"statement": "DROP VIEW"}),
    ],
)
def test_change_beside_the_replacement_of_a_view_is_listed(start_cluster, change, lost_values):
    first, second = connect_two_clients(start_cluster, SETUP)
    first.execute(f"BEGIN; {REPLACEMENT}")
    run_until_visible(second, change)
    first.execute("COMMIT")
    assert fetch_lost_values(first) == [("concurrent_alteration", lost_values)]


def test_grant_does_not_reach_the_losing_replacement_of_a_view(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(SETUP)
    connection = cluster.connect()
    connection.execute(f"BEGIN; {REPLACEMENT}")
    cluster.run_statements("CREATE OR REPLACE VIEW report AS SELECT id FROM items WHERE true")
    connection.execute("COMMIT")
    loser = fetch_value(connection, "SELECT viewname FROM pg_views WHERE viewname ~ '_conflict_'")
    cluster.run_statements("GRANT SELECT ON report TO analyst")
    analyst = cluster.connect(role="analyst")
    assert fetch_rows(analyst, "TABLE report") == [(2,)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        analyst.execute(f"TABLE {loser}")


def test_conflict_stays_after_a_change_of_the_column_type(start_cluster):
    first, second = connect_two_clients(start_cluster, SETUP)
    first.execute("BEGIN; UPDATE items SET note = '7' WHERE id = 1")
    run_until_visible(second, "UPDATE items SET note = '6' WHERE id = 1")
    run_until_visible(first, "COMMIT")
    query = "SELECT conflict_id, kind, lost_values, winning_values FROM system.conflicts"
    [conflict] = fetch_rows(first, query)
    first.execute(
        "ALTER TABLE items ADD new_note int; UPDATE items SET new_note = note::int; "
        "ALTER TABLE items DROP note; ALTER TABLE items RENAME new_note TO note"
    )
    assert fetch_rows(first, query) == [conflict]


@pytest.mark.parametrize("is_added_before_conflict", [False, True])
def test_lost_row_has_each_column_name_once_after_a_change_of_the_type(
    start_cluster, is_added_before_conflict
):
    first, second = connect_two_clients(
        start_cluster, "CREATE TABLE items (id int PRIMARY KEY, note text)"
    )
    addition = "ALTER TABLE items ADD new_note int DEFAULT 0"
    if is_added_before_conflict:
        run_until_visible(first, addition)
    first.execute("BEGIN; INSERT INTO items VALUES (2, '7')")
    run_until_visible(
        second, f"INSERT INTO items VALUES (2, '6'{', 6' if is_added_before_conflict else ''})"
    )
    run_until_visible(first, "COMMIT")
    if not is_added_before_conflict:
        first.execute(addition)
    first.execute(
        "UPDATE items SET new_note = note::int; ALTER TABLE items DROP note; ALTER TABLE items RENAME new_note TO note"
    )
    text = fetch_value(first, "SELECT lost_values FROM system.conflicts")
    pairs = [
        (name.rsplit("_", 1)[0], value) for name, value in json.loads(text, object_pairs_hook=list)
    ]
    expected_pairs = (
        [("note_dropped", "6"), ("note", 6)] if is_added_before_conflict else [("note", "6")]
    )
    assert pairs == [("id", 2), *expected_pairs]


@pytest.mark.parametrize(
    "reload",
    [
        "TRUNCATE items; INSERT INTO items (id, note) VALUES (1, '7')",
        "CREATE TABLE copied AS TABLE items; DROP TABLE items CASCADE; ALTER TABLE copied RENAME TO items",
    ],
    ids=["truncate", "swap"],
)
def test_conflict_stays_after_a_reload(start_cluster, reload):
    first, second = connect_two_clients(start_cluster, SETUP)
    first.execute("BEGIN; UPDATE items SET note = '7' WHERE id = 1")
    run_until_visible(second, "UPDATE items SET note = '6' WHERE id = 1")
    run_until_visible(first, "COMMIT")
    [conflict] = fetch_lost_values(first)
    first.execute(reload)
    assert fetch_lost_values(first) == [conflict]
