"""A write of a selected row after another connection has replaced its table."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_all_until_visible

SETUP = "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10)"
RELOADS = {
    "swap": """CREATE TABLE staging (id int PRIMARY KEY, quantity int); INSERT INTO staging VALUES (1, {});
        DROP TABLE stock; ALTER TABLE staging RENAME TO stock""",
    "truncate": "TRUNCATE stock; INSERT INTO stock VALUES (1, {})",
}


@pytest.mark.parametrize("new_quantity", [10, 50])
@pytest.mark.parametrize("reload", RELOADS.values(), ids=RELOADS)
def test_only_a_changed_value_is_listed(start_cluster, reload, new_quantity):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("SELECT quantity FROM stock WHERE id = 1")
    run_all_until_visible(other, reload.format(new_quantity))
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    expected_conflicts = [("concurrent_update", {"quantity": 50})] if new_quantity == 50 else []
    assert fetch_lost_values(editor) == expected_conflicts
