"""The effects of a scan without the primary key on the later writes of its connection."""

import time

import pytest
from test_definitions import connect_two_clients, fetch_lost_values, run_until_visible
from test_membership import connect_with_token

SETUP = """
    CREATE TABLE stock (id int PRIMARY KEY, name text, quantity int, reserved int);
    CREATE TABLE orders (id int PRIMARY KEY, total int);
    INSERT INTO stock SELECT i, 'item' || i, 10, 0 FROM generate_series(1, 20) i;
    INSERT INTO orders VALUES (1, 1)"""
# A read of an unreachable row is abandoned after 0.35 s.
MIN_WAIT_SECONDS = 0.3


def list_lost_values(start_cluster, statements, query="SELECT * FROM stock WHERE name = 'item1'"):
    """Another session writes row 1 between `query` and `statements`, which an update of it follows."""
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(query)
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    for statement in statements:
        editor.execute(statement)
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1; COMMIT")
    return fetch_lost_values(editor)


@pytest.mark.parametrize("columns", ["quantity", "id, quantity"], ids=["no_key", "control"])
def test_scan_whose_condition_holds_after_an_own_increment_replaces_an_earlier_read(
    start_cluster, columns
):
    statements = [
        "BEGIN; UPDATE stock SET reserved = reserved + 1 WHERE id = 1",
        f"SELECT {columns} FROM stock WHERE reserved > 0",
    ]
    assert list_lost_values(start_cluster, statements) == []


@pytest.mark.parametrize(
    ("columns", "first_statement", "is_listed"),
    [("quantity", "", False), ("quantity", "BEGIN;", True), ("id, quantity", "", True)],
    ids=["no_key", "one_transaction", "control"],
)
def test_scan_after_a_write_of_its_table_omits_an_earlier_read_only_by_its_key(
    start_cluster, columns, first_statement, is_listed
):
    statements = [
        "BEGIN; UPDATE stock SET reserved = reserved + 1 WHERE id = 3",
        f"SELECT {columns} FROM stock WHERE id > 1",
    ]
    query = f"{first_statement} SELECT * FROM stock WHERE name = 'item1'"
    expected = [("concurrent_update", {"quantity": 50})] if is_listed else []
    assert list_lost_values(start_cluster, statements, query) == expected


@pytest.mark.parametrize("scan_count", [40, 20], ids=["many_scans", "control"])
def test_lost_update_is_listed_after_scans_of_another_table(start_cluster, scan_count):
    scans = ["SELECT total FROM orders WHERE total > 0"] * scan_count
    assert list_lost_values(start_cluster, [*scans, "SELECT count(*) FROM stock"]) == [
        ("concurrent_update", {"quantity": 50})
    ]


def test_lost_update_is_listed_after_scans_that_follow_a_write_of_their_transaction(start_cluster):
    statements = [
        "BEGIN; UPDATE stock SET quantity = 0 WHERE id = 3",
        *["SELECT total FROM orders WHERE total > 0"] * 40,
        "SELECT * FROM stock WHERE id > 1",
    ]
    lost_values = list_lost_values(start_cluster, statements, "TABLE stock")
    assert lost_values == [("concurrent_update", {"quantity": 50})]


@pytest.mark.load_sensitive
@pytest.mark.parametrize("columns", ["quantity", "id, quantity"], ids=["no_key", "control"])
def test_transaction_after_scans_does_not_wait_for_each_unreachable_row(start_cluster, columns):
    cluster, wait_count = start_cluster(node_count=6, memory_mib=256), 0
    cluster.run_statements(SETUP)
    connection = connect_with_token(cluster, 0)
    for _ in range(2):
        connection.execute(f"SELECT {columns} FROM stock WHERE quantity > 0")
    cluster.partition_nodes(0)
    with connection.transaction():
        for key in range(1, 21):
            start_time = time.monotonic()
            connection.execute("UPDATE stock SET quantity = 5 WHERE id = %s", [key])
            wait_count += time.monotonic() - start_time >= MIN_WAIT_SECONDS
    assert wait_count <= 3
