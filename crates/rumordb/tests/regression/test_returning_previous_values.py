"""Lost updates after a `RETURNING` clause that shows the previous value of a column."""

import pytest
from test_conflict_and_repair_gaps import DECREMENT, OTHER_WRITE, OVERWRITE, SETUP
from test_definitions import connect_two_clients, fetch_lost_values, run_until_visible

VIEW = "CREATE VIEW stock_levels AS SELECT id AS item_id, quantity AS units FROM stock"


def assert_lost_update_is_listed(start_cluster, statement):
    """`statement` decrements the quantity, and its first result column is the previous value."""
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; {VIEW}")
    assert [row[0] for row in editor.execute(statement)] == [10]
    editor.execute("CALL rumordb.wait_until_visible()")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 5})]


@pytest.mark.parametrize(
    "subquery",
    [
        "SELECT previous.quantity FROM stock previous WHERE previous.id = stock.id",
        "SELECT units FROM stock_levels WHERE item_id = stock.id",
        "SELECT quantity FROM stock previous WHERE previous.id = stock.id",
    ],
    ids=["table_alias", "view", "control"],
)
def test_lost_update_is_listed_after_returning_a_subquery(start_cluster, subquery):
    assert_lost_update_is_listed(start_cluster, f"{DECREMENT} RETURNING ({subquery})")


@pytest.mark.parametrize(
    "select_list",
    ["previous.quantity", "previous.quantity, stock.quantity"],
    ids=["previous_value", "control"],
)
def test_lost_update_is_listed_after_returning_a_self_join(start_cluster, select_list):
    statement = f"""UPDATE stock SET quantity = stock.quantity - 1 FROM stock previous
                    WHERE stock.id = 1 AND previous.id = stock.id RETURNING {select_list}"""
    assert_lost_update_is_listed(start_cluster, statement)
