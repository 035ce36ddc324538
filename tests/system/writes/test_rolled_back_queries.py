"""Lost updates by the retry of a transaction that has read its own write and was rolled back."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10)"
LOOKUP = "SELECT quantity FROM stock WHERE id = 1"
UPDATE = "UPDATE stock SET quantity = 9 WHERE id = 1"
# Each query follows the update of its transaction, so it returns 9.
ATTEMPTS = {
    "rollback": ["BEGIN", UPDATE, LOOKUP, "ROLLBACK"],
    "savepoint": ["BEGIN", "SAVEPOINT attempt", UPDATE, LOOKUP, "ROLLBACK TO attempt", "COMMIT"],
    "scan": ["BEGIN", UPDATE, "TABLE stock", "ROLLBACK"],
    "scan_without_key": ["BEGIN", UPDATE, "SELECT quantity FROM stock", "ROLLBACK"],
    "savepoint_and_insert": [
        "BEGIN",
        "INSERT INTO stock VALUES (2, 1)",
        "SAVEPOINT attempt",
        UPDATE,
        LOOKUP,
        "ROLLBACK TO attempt",
        "COMMIT",
    ],
    "control_without_query": ["BEGIN", UPDATE, "ROLLBACK"],
    "control_with_commit": ["BEGIN", UPDATE, LOOKUP, "COMMIT"],
}


@pytest.mark.parametrize(
    "first_read",
    [LOOKUP, "UPDATE stock SET quantity = quantity + 1 WHERE id = 1 RETURNING quantity"],
    ids=["query", "returning"],
)
@pytest.mark.parametrize("statements", ATTEMPTS.values(), ids=ATTEMPTS)
def test_lost_update_of_a_retried_transaction_is_listed(start_cluster, statements, first_read):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, first_read)
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    for statement in statements:
        editor.execute(statement)
    run_until_visible(editor, UPDATE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]


@pytest.mark.parametrize("query", ["SELECT quantity FROM stock WHERE id = 2", "TABLE stock"])
def test_rolled_back_query_of_an_unwritten_row_replaces_its_earlier_query(start_cluster, query):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}, (2, 10)")
    editor.execute("TABLE stock")
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 2")
    for statement in [
        "BEGIN",
        UPDATE,
        query,
        "ROLLBACK",
        "UPDATE stock SET quantity = 49 WHERE id = 2",
    ]:
        editor.execute(statement)
    assert fetch_lost_values(editor) == []
