"""An input of a UNION that returns no rows replaces no earlier query."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values

SECOND_INPUTS = {
    "parameter": ("SELECT id, quantity FROM stock WHERE id = 1 AND %s = 'all'", ["new"]),
    "time": ("SELECT id, quantity FROM stock WHERE id = 1 AND now() < '2000-01-01'", None),
    "cross_join": ("SELECT id, quantity FROM stock CROSS JOIN campaigns WHERE id = 1", None),
    "control_row_condition": ("SELECT id, quantity FROM stock WHERE id = 1 AND quantity < 0", None),
}


@pytest.mark.parametrize("case", SECOND_INPUTS)
def test_lost_update_is_listed_after_union_without_its_row(start_cluster, case):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "CREATE TABLE campaigns (name text PRIMARY KEY)",
        "INSERT INTO stock VALUES (1, 10), (2, 20)",
    )
    editor, other = cluster.connect(), cluster.connect()
    assert fetch_rows(editor, "SELECT quantity FROM stock WHERE id = 1") == [(10,)]
    other.execute("UPDATE stock SET quantity = 50 WHERE id = 1")
    second_input, parameters = SECOND_INPUTS[case]
    query = f"SELECT id, quantity FROM stock WHERE id = 2 UNION ALL {second_input}"
    assert fetch_rows(editor, query, parameters) == [(2, 20)]
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]
