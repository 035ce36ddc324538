"""Lost updates of a value that the `RETURNING` clause of a write to another table has shown."""

import pytest
from support.cluster import fetch_value
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = """CREATE TABLE stock (id int PRIMARY KEY, quantity int, label text);
    CREATE TABLE orders (id int PRIMARY KEY, item_id int, state text);
    INSERT INTO stock VALUES (1, 10, 'tea'); INSERT INTO orders VALUES (1, 1, 'open')"""
STATEMENTS = {
    "update_from": "UPDATE orders SET state = 'taken' FROM stock WHERE stock.id = item_id RETURNING stock.quantity",
    "delete_using": "DELETE FROM orders USING stock WHERE stock.id = item_id RETURNING stock.quantity",
    "subquery": "INSERT INTO orders VALUES (2, 1) RETURNING (SELECT quantity FROM stock WHERE id = 1)",
    "control": "UPDATE stock SET label = state FROM orders WHERE stock.id = item_id RETURNING stock.quantity",
}


@pytest.mark.parametrize("statement", STATEMENTS.values(), ids=STATEMENTS)
def test_lost_update_of_a_returned_value_is_listed(start_cluster, statement):
    editor, other = connect_two_clients(start_cluster, SETUP)
    quantity = fetch_value(editor, statement)
    editor.execute("CALL rumordb.wait_until_visible()")
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    editor.execute(f"UPDATE stock SET quantity = {quantity - 1} WHERE id = 1")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]
