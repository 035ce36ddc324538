"""A table copy between a query and a later write neither hides a lost update nor invents one."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values
from support.connections import run_until_visible
from support.large_writes import connect_client, is_refused

SET_NOT_NULL = "ALTER TABLE stock ALTER quantity SET NOT NULL"
COPIES = {
    "alter": SET_NOT_NULL,
    "vacuum": "VACUUM FULL stock",
    "control": "ALTER TABLE stock ALTER quantity SET DEFAULT 0",
}


def start_with_selected_row(start_cluster):
    """Return a client that has selected the only row of `stock`, and another client."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)", "INSERT INTO stock VALUES (1, 10)"
    )
    editor, other = connect_client(cluster, 0), connect_client(cluster, 0)
    assert fetch_rows(editor, "SELECT quantity FROM stock WHERE id = 1") == [(10,)]
    return editor, other


@pytest.mark.parametrize("statement", COPIES.values(), ids=COPIES)
def test_lost_update_is_listed_after_an_own_copy(start_cluster, statement):
    editor, other = start_with_selected_row(start_cluster)
    run_until_visible(other, "UPDATE stock SET quantity = 777 WHERE id = 1")
    editor.execute(statement)
    if not is_refused(editor, "UPDATE stock SET quantity = 9 WHERE id = 1"):
        assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 777})]


@pytest.mark.xfail_cases(
    "vacuum", strict=True, raises=AssertionError, reason="the source of the copy is purged"
)
@pytest.mark.parametrize("statement", COPIES.values(), ids=COPIES)
def test_overwriting_a_selected_value_is_no_conflict_after_a_copy(start_cluster, statement):
    editor, other = start_with_selected_row(start_cluster)
    run_until_visible(other, statement)
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize(
    "statement", ["INSERT INTO stock VALUES (2, 20)", "SELECT 1"], ids=["own_insert", "control"]
)
def test_migration_of_the_only_writer_is_not_refused(start_cluster, statement):
    editor, _ = start_with_selected_row(start_cluster)
    editor.execute(statement)
    migration = f"BEGIN; {SET_NOT_NULL}; UPDATE stock SET quantity = 0 WHERE id = 1; COMMIT"
    assert not is_refused(editor, migration)


@pytest.mark.parametrize(
    "statement", ["VACUUM FULL stock", "SELECT 1"], ids=["two_copies", "control"]
)
def test_lost_update_in_a_migration_is_listed_after_another_copy(start_cluster, statement):
    editor, other = start_with_selected_row(start_cluster)
    run_until_visible(other, "UPDATE stock SET quantity = 777 WHERE id = 1")
    run_until_visible(other, statement)
    migration = f"BEGIN; {SET_NOT_NULL}; UPDATE stock SET quantity = 9 WHERE id = 1; COMMIT"
    if not is_refused(editor, migration):
        assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 777})]


@pytest.mark.parametrize("row_count", [5000, 50], ids=["large", "control"])
def test_lost_update_is_listed_after_a_backfill_of_another_column(start_cluster, row_count):
    """A commit holds 32 MiB, which 5,000 notes of 8 KiB exceed."""
    editor, other = start_with_selected_row(start_cluster)
    other.execute("ALTER TABLE stock ADD note text")
    other.execute(f"INSERT INTO stock (id) SELECT generate_series(2, {row_count})")
    run_until_visible(other, "UPDATE stock SET quantity = 777 WHERE id = 1")
    backfill = "UPDATE stock SET note = repeat(md5(id::text), 256)"
    if is_refused(editor, backfill):
        editor.execute(backfill)
    if not is_refused(editor, "UPDATE stock SET quantity = 9 WHERE id = 1"):
        assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 777})]
