"""A scan of a table's copy replaces a query of its source only if it has selected the row."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import list_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = """CREATE TABLE stock (id int PRIMARY KEY, quantity int, shelf int);
INSERT INTO stock SELECT id, id, id FROM generate_series(1, 8) id"""
COPY_STATEMENT = "ALTER TABLE stock ALTER shelf SET NOT NULL"
CONCURRENT_UPDATE = "UPDATE stock SET quantity = 900 WHERE id = 1"
UNSELECTING_SCANS = {
    "count": "SELECT count(*) FROM stock",
    "other_rows": "SELECT * FROM stock WHERE shelf > 5",
    "limit": "SELECT quantity FROM stock ORDER BY id DESC LIMIT 1",
}


def list_lost_quantities(start_cluster, other_statements, scan):
    """Select row 1, let another client run `other_statements`, run `scan`, and overwrite the row twice."""
    client, other = connect_two_clients(start_cluster, SETUP)
    assert fetch_rows(client, "SELECT quantity FROM stock WHERE id = 1") == [(1,)]
    for statement in other_statements:
        run_until_visible(other, statement)
    for quantity in (2, 3):
        client.execute(scan)
        run_until_visible(client, f"UPDATE stock SET quantity = {quantity} WHERE id = 1")
    return list_lost_values(client, "quantity")


@pytest.mark.parametrize("scan", UNSELECTING_SCANS.values(), ids=UNSELECTING_SCANS)
@pytest.mark.parametrize(
    ("other_statements", "expected_values"),
    [
        ([CONCURRENT_UPDATE, COPY_STATEMENT], [900]),
        ([COPY_STATEMENT, CONCURRENT_UPDATE], [900]),
        ([COPY_STATEMENT], []),
    ],
    ids=["update_before_copy", "update_after_copy", "no_update"],
)
def test_scan_without_the_row_keeps_its_query(
    start_cluster, scan, other_statements, expected_values
):
    assert list_lost_quantities(start_cluster, other_statements, scan) == expected_values


def test_scan_with_the_row_replaces_its_query(start_cluster):
    other_statements = [CONCURRENT_UPDATE, COPY_STATEMENT]
    assert list_lost_quantities(start_cluster, other_statements, "SELECT * FROM stock") == []
