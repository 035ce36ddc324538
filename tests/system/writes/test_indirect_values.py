"""Lost updates of values that reach a client, or return from it, by an indirect path."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = """
    CREATE TABLE stock (id int PRIMARY KEY, name text, quantity int, capacity int);
    CREATE TABLE orders (id int PRIMARY KEY, quantity int);
    INSERT INTO stock VALUES (1, 'tea', 10, 100), (2, 'rice', 20, 100), (3, 'milk', 7, 100)"""
LOOKUP = "SELECT quantity FROM stock WHERE id = 1"
OVERWRITE = "UPDATE stock SET quantity = 9 WHERE id = 1"
EXPECTED_CONFLICTS = [("concurrent_update", {"quantity": 50})]
RETURNING = "UPDATE stock SET name = 'chai' WHERE id = 1 RETURNING quantity"
# Each returns quantity=10 of row 1.
RETURNING_READS = {
    "rollback": ["BEGIN", RETURNING, "ROLLBACK"],
    "savepoint": ["BEGIN", "SAVEPOINT start", RETURNING, "ROLLBACK TO start", "COMMIT"],
    "insert_from_own_table": [
        "INSERT INTO stock (id, quantity) SELECT 4, quantity FROM stock WHERE id = 1 RETURNING quantity"
    ],
    "self_join": [
        "UPDATE stock a SET name = 'x' FROM stock b WHERE a.id = 2 AND b.id = 1 RETURNING b.quantity"
    ],
    "subquery_of_own_table": [f"UPDATE stock SET name = 'x' WHERE id = 2 RETURNING ({LOOKUP})"],
    "control_commit": ["BEGIN", RETURNING, "COMMIT"],
    "control_rolled_back_select": ["BEGIN", LOOKUP, "ROLLBACK"],
    "control_other_table": [
        "INSERT INTO orders SELECT 4, quantity FROM stock WHERE id = 1 RETURNING quantity"
    ],
}
# Each writes the client's constant 9, and none reads `quantity`.
ASSIGNED_VALUES = {
    "searched_case": "CASE WHEN name = 'tea' THEN 9 WHEN name = 'rice' THEN 19 END",
    "least": "least(9, capacity)",
    "control_simple_case": "CASE name WHEN 'tea' THEN 9 WHEN 'rice' THEN 19 END",
    "control_constant": "9",
}
WINDOW_QUERY = "SELECT id, lag(quantity) OVER (ORDER BY id) FROM stock"
WINDOW_READS = {
    "filter": f"SELECT * FROM ({WINDOW_QUERY}) previous WHERE id = 2",
    "offset": f"{WINDOW_QUERY} ORDER BY id OFFSET 1",
    "control_all_rows": WINDOW_QUERY,
}


def list_conflicts_after(start_cluster, reads, later_statements):
    """Run `reads`, then another client's write of quantity=50, then `later_statements`."""
    editor, other = connect_two_clients(start_cluster, SETUP)
    for statement in reads:
        editor.execute(statement)
    run_until_visible(editor, "SELECT 1")
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    for statement in later_statements:
        run_until_visible(editor, statement)
    return fetch_lost_values(editor)


@pytest.mark.parametrize("reads", RETURNING_READS.values(), ids=RETURNING_READS)
def test_lost_update_is_listed_after_returning(start_cluster, reads):
    assert list_conflicts_after(start_cluster, reads, [OVERWRITE]) == EXPECTED_CONFLICTS


@pytest.mark.parametrize("case", ["rollback", "savepoint", "insert_from_own_table", "self_join"])
def test_later_query_replaces_a_returned_value(start_cluster, case):
    assert list_conflicts_after(start_cluster, RETURNING_READS[case], [LOOKUP, OVERWRITE]) == []


@pytest.mark.parametrize("reads", RETURNING_READS.values(), ids=RETURNING_READS)
def test_sole_writer_has_no_conflict_after_returning(start_cluster, reads):
    editor, _ = connect_two_clients(start_cluster, SETUP)
    increment = "UPDATE stock SET quantity = quantity + 1"
    for statement in [increment, *reads, increment, "UPDATE stock SET quantity = 3", OVERWRITE]:
        editor.execute(statement)
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize("value", ASSIGNED_VALUES.values(), ids=ASSIGNED_VALUES)
def test_lost_update_is_listed_if_the_value_reads_another_column(start_cluster, value):
    update = f"UPDATE stock SET quantity = {value} WHERE id = 1"
    assert list_conflicts_after(start_cluster, [LOOKUP], [update]) == EXPECTED_CONFLICTS


@pytest.mark.parametrize("query", WINDOW_READS.values(), ids=WINDOW_READS)
def test_lost_update_is_listed_after_a_window_function(start_cluster, query):
    statements = ["SELECT * FROM stock WHERE name = 'milk'", OVERWRITE]
    assert list_conflicts_after(start_cluster, [query], statements) == EXPECTED_CONFLICTS


@pytest.mark.parametrize("read", [RETURNING, LOOKUP], ids=["returning", "control_select"])
def test_lost_update_of_a_partial_copy_is_listed(start_cluster, read):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, read)
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    statement = "COPY stock (id, quantity) FROM STDIN (FORMAT csv, ON_CONFLICT update)"
    with editor.cursor().copy(statement) as stream:
        stream.write("1,9\n")
    assert fetch_lost_values(editor) == EXPECTED_CONFLICTS
