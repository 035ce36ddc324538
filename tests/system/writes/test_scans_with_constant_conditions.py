"""A scan whose constant condition is false replaces no earlier query."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values

FILTER = "FROM stock WHERE id >= 1 AND %s = 'all'"
QUERIES = {
    "expression": f"SELECT quantity * 2 {FILTER}",
    "subquery": f"SELECT (SELECT quantity {FILTER})",
    "control_column": f"SELECT quantity {FILTER}",
}


@pytest.mark.parametrize("case", QUERIES)
def test_lost_update_is_listed_after_scan_without_rows(start_cluster, case):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)", "INSERT INTO stock VALUES (1, 10)"
    )
    editor, other = cluster.connect(), cluster.connect()
    assert fetch_rows(editor, "SELECT quantity FROM stock WHERE id = 1") == [(10,)]
    other.execute("UPDATE stock SET quantity = 50 WHERE id = 1")
    assert fetch_rows(editor, QUERIES[case], ["new"]) in ([], [(None,)])
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]


def test_lost_update_is_listed_after_scan_with_two_large_conditions(start_cluster):
    """For some `key_count`, each condition fits into the size limit of a scan and both do not."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)", "INSERT INTO stock VALUES (1, 10)"
    )
    editor, other = cluster.connect(), cluster.connect()
    for key_count in (30, 45, 70, 100, 150, 220):
        editor.execute("SELECT quantity FROM stock WHERE id = 1")
        other.execute(f"UPDATE stock SET quantity = {key_count} WHERE id = 1")
        keys = ", ".join(map(str, range(2, 2 + key_count)))
        rows = f"SELECT * FROM stock WHERE id IN ({keys})"
        query = f"SELECT quantity * 2 FROM ({rows}) s WHERE id IN (1, {keys})"
        assert fetch_rows(editor, query) == []
        editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
        assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": key_count})]
        other.execute("DELETE FROM system.conflicts")
