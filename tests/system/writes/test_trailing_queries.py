"""A query that follows a write of its transaction is the source of the next write of that row."""

import pytest
from support.conflicts import fetch_conflicts, list_lost_values
from support.connections import WAIT_UNTIL_VISIBLE, connect_two_clients, run_until_visible

SETUP = """CREATE TABLE stock (id int PRIMARY KEY, quantity int, shelf int);
    INSERT INTO stock VALUES (1, 10, 1), (2, 20, 2)"""
UPDATE = "UPDATE stock SET quantity = 9 WHERE id = 1"
UPDATE_SHELF = "UPDATE stock SET shelf = 5 WHERE id = 1"
DELETE = "DELETE FROM stock WHERE id = 1"
INSERT = "INSERT INTO stock VALUES (1, 9, 1)"
LOOKUP = "SELECT quantity FROM stock WHERE id = 1"
LAST_UPDATE = "UPDATE stock SET quantity = 8 WHERE id = 1"
TRANSACTIONS = {
    "update_lookup": [UPDATE, LOOKUP],
    "update_scan": [UPDATE, "TABLE stock"],
    "update_scan_without_key": [UPDATE, "SELECT quantity FROM stock"],
    "upsert_lookup": [f"{INSERT} ON CONFLICT (id) DO UPDATE SET quantity = 9", LOOKUP],
    "insert_scan": [DELETE, INSERT, "TABLE stock"],
    "insert_lookup": [DELETE, INSERT, LOOKUP],
    "later_write_of_another_column": [UPDATE, LOOKUP, UPDATE_SHELF],
    "control_after_commit": [UPDATE, "COMMIT", LOOKUP],
}


def run_transaction(connection, statements):
    for statement in ["BEGIN", *statements, "COMMIT", WAIT_UNTIL_VISIBLE]:
        connection.execute(statement)


@pytest.mark.parametrize("statements", TRANSACTIONS.values(), ids=TRANSACTIONS)
@pytest.mark.parametrize("write", [LAST_UPDATE, DELETE], ids=["update", "delete"])
def test_query_after_a_write_of_its_transaction_is_the_source_of_a_later_write(
    start_cluster, statements, write
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_transaction(editor, statements)
    run_until_visible(other, "UPDATE stock SET quantity = quantity + 100 WHERE id = 1")
    run_until_visible(editor, write)
    assert list_lost_values(editor, "quantity") == [109]


def test_write_after_such_a_query_is_no_conflict_without_another_writer(start_cluster):
    editor, _ = connect_two_clients(start_cluster, SETUP)
    for statements in TRANSACTIONS.values():
        run_transaction(editor, statements)
        editor.execute("UPDATE stock SET quantity = quantity + 1 WHERE id = 1")
        editor.execute(LAST_UPDATE)
        assert fetch_conflicts(editor) == [], statements


@pytest.mark.parametrize(
    "statements",
    [[UPDATE, LOOKUP, UPDATE], [UPDATE, "SELECT * FROM stock WHERE id > 1"]],
    ids=["set_again", "other_rows"],
)
def test_query_does_not_count_for_a_value_that_it_has_not_shown(start_cluster, statements):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_transaction(editor, statements)
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    editor.execute(LAST_UPDATE)
    assert fetch_conflicts(editor) == []


def test_write_of_another_column_before_the_commit_is_listed(start_cluster):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(f"BEGIN; {UPDATE}; SELECT * FROM stock WHERE id = 1")
    run_until_visible(other, "UPDATE stock SET shelf = 7 WHERE id = 1")
    run_until_visible(editor, "COMMIT")
    editor.execute(UPDATE_SHELF)
    assert list_lost_values(editor, "shelf") == [7]


@pytest.mark.parametrize("amount", [0, 100], ids=["one_writer", "two_writers"])
def test_own_increment_after_such_a_query_and_a_copy_is_no_conflict(start_cluster, amount):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_transaction(editor, [UPDATE, LOOKUP])
    run_until_visible(editor, "ALTER TABLE stock ALTER shelf SET NOT NULL")
    run_until_visible(editor, "UPDATE stock SET quantity = quantity + 1 WHERE id = 1")
    if amount:
        run_until_visible(other, f"UPDATE stock SET quantity = quantity + {amount} WHERE id = 1")
    editor.execute(LAST_UPDATE)
    assert list_lost_values(editor, "quantity") == ([110] if amount else [])
