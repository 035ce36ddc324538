"""A scan replaces an earlier read of a row only if it has returned that row."""

import pytest
from test_definitions import connect_two_clients, fetch_lost_values, run_until_visible

SETUP = """
    CREATE TABLE stock (store text, id int, quantity int, PRIMARY KEY (store, id));
    CREATE TABLE orders (order_id int PRIMARY KEY, id int);
    CREATE VIEW levels AS SELECT quantity AS units, id AS item_id, store FROM stock;
    INSERT INTO orders VALUES (1, 1), (2, 2)"""
RESET = "DELETE FROM stock; INSERT INTO stock VALUES ('a', 1, 10), ('a', 2, 10), ('a', 3, 10)"
FIRST_ROW = "store = 'a' AND id = 1"
FIRST_READS = {
    "lookup": f"SELECT * FROM stock WHERE {FIRST_ROW}",
    "limit": f"SELECT * FROM stock WHERE {FIRST_ROW} LIMIT 21",
    "table": "TABLE stock",
    "no_key": "SELECT quantity FROM stock",
    "returning": f"UPDATE stock SET quantity = quantity - 1 WHERE {FIRST_ROW} RETURNING quantity",
}
# Each returns the row whose id is the parameter.
SCANS = [
    "SELECT * FROM stock WHERE id = {}",
    "SELECT s.quantity, s.id AS item, s.store FROM stock s WHERE id = {} LIMIT 1",
    "SELECT * FROM levels WHERE item_id = {}",
    "SELECT * FROM stock ORDER BY abs(id - {}) LIMIT 1",
    "SELECT stock.* FROM orders JOIN stock ON stock.id = orders.id WHERE order_id = {}",
    "DECLARE rows CURSOR FOR SELECT * FROM stock WHERE id = {}; FETCH ALL FROM rows",
]
LOST_UPDATE = [("concurrent_update", {"quantity": 50})]


def list_lost_values(clients, first_read, statements):
    """Another session writes the first row between `first_read` and `statements`."""
    editor, other = clients
    editor.execute(f"TRUNCATE stock; {RESET}")
    run_until_visible(editor, "DELETE FROM system.conflicts")
    run_until_visible(editor, first_read)
    run_until_visible(other, f"UPDATE stock SET quantity = 50 WHERE {FIRST_ROW}")
    for statement in statements:
        editor.execute(statement)
    editor.execute(f"UPDATE stock SET quantity = 9 WHERE {FIRST_ROW}; COMMIT")
    return fetch_lost_values(editor)


@pytest.mark.parametrize("first_read", FIRST_READS.values(), ids=FIRST_READS)
def test_scan_replaces_only_the_reads_of_its_rows(start_cluster, first_read):
    clients = connect_two_clients(start_cluster, SETUP)
    for scan in SCANS:
        for row_id, expected in [(1, []), (2, LOST_UPDATE)]:
            statement = f"BEGIN; {scan.format(row_id)}; COMMIT"
            assert list_lost_values(clients, first_read, [statement]) == expected, statement


def test_scan_after_a_write_of_its_transaction_replaces_only_the_reads_of_its_rows(start_cluster):
    clients = connect_two_clients(start_cluster, SETUP)
    write = "BEGIN; UPDATE stock SET quantity = 0 WHERE store = 'a' AND id = 3"
    for row_id, expected in [(1, []), (2, LOST_UPDATE)]:
        assert (
            list_lost_values(clients, "TABLE stock", [write, SCANS[0].format(row_id)]) == expected
        )


@pytest.mark.parametrize("first_read", FIRST_READS.values(), ids=FIRST_READS)
def test_read_of_the_current_value_replaces_an_earlier_read(start_cluster, first_read):
    clients = connect_two_clients(start_cluster, SETUP)
    for statements in [
        ["SELECT *, (SELECT quantity FROM stock WHERE id = 1) FROM stock WHERE id = 2"],
        ["SELECT stock.* FROM stock, generate_series(1, 2000)"],
        [SCANS[0].format(1), *[SCANS[0].format(2)] * 70],
    ]:
        assert list_lost_values(clients, first_read, statements) == [], statements[0]


@pytest.mark.parametrize("columns", ["quantity", "*"], ids=["no_key", "control"])
def test_lost_update_is_listed_after_a_scan_of_values_of_other_rows(start_cluster, columns):
    clients = connect_two_clients(start_cluster, SETUP)
    scan = f"SELECT {columns} FROM stock WHERE id > 1"
    assert list_lost_values(clients, FIRST_READS["lookup"], [scan]) == LOST_UPDATE
