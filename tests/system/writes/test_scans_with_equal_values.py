"""Lost updates after a scan without the key, which returns only other rows."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = """
    CREATE TABLE stock (id int PRIMARY KEY, name text, unit text, quantity int);
    CREATE TABLE orders (order_id int PRIMARY KEY, id int);
    INSERT INTO stock VALUES (1, 'tea', 'kg', 10), (2, 'rice', 'kg', 50), (3, 'milk', 'litre', 7);
    INSERT INTO orders VALUES (1, 2)"""
# Each query returns only row 2. Except in the controls, row 1 has the same value in that column.
QUERIES = {
    "limit": "SELECT unit FROM stock ORDER BY name LIMIT 1 OFFSET 1",
    "join": "SELECT unit FROM stock JOIN orders USING (id) WHERE order_id = 1",
    "subquery": "SELECT unit FROM stock WHERE id IN (SELECT id FROM orders)",
    "written_column": "SELECT quantity FROM stock JOIN orders USING (id) WHERE order_id = 1",
    "control_with_key": "SELECT id, unit FROM stock JOIN orders USING (id) WHERE order_id = 1",
    "control_with_other_value": "SELECT name FROM stock JOIN orders USING (id) WHERE order_id = 1",
}
FILTERED_QUERY = "SELECT name, quantity FROM stock WHERE name = 'rice'"
TRANSACTIONS = {
    "after_write": ["INSERT INTO stock VALUES (4, 'salt', 'g', 1)", FILTERED_QUERY],
    "control": [FILTERED_QUERY, "INSERT INTO stock VALUES (4, 'salt', 'g', 1)"],
}


def list_lost_values(start_cluster, statements, query="SELECT quantity FROM stock WHERE id = 1"):
    """Run `statements` in one transaction, between another client's write and its overwrite."""
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(query)
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    for statement in ("BEGIN", *statements, "COMMIT"):
        editor.execute(statement)
    run_until_visible(editor, "UPDATE stock SET quantity = 9 WHERE id = 1")
    return fetch_lost_values(editor)


@pytest.mark.parametrize("query", QUERIES.values(), ids=QUERIES)
def test_lost_update_is_listed_after_a_scan_of_another_row(start_cluster, query):
    assert list_lost_values(start_cluster, [query]) == [("concurrent_update", {"quantity": 50})]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="neither result shows which row it has"
)
def test_lost_update_is_listed_between_two_scans_without_the_key(start_cluster):
    query = "SELECT quantity FROM stock ORDER BY id LIMIT 1"
    lost_values = list_lost_values(start_cluster, [QUERIES["written_column"]], query)
    assert lost_values == [("concurrent_update", {"quantity": 50})]


@pytest.mark.parametrize("statements", TRANSACTIONS.values(), ids=TRANSACTIONS)
def test_lost_update_is_listed_after_a_scan_whose_condition_excludes_the_row(
    start_cluster, statements
):
    assert list_lost_values(start_cluster, statements) == [("concurrent_update", {"quantity": 50})]
