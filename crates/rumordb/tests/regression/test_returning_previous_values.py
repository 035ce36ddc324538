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


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE stock SET quantity = quantity - 1 FROM stock_levels WHERE item_id = id RETURNING units",
        (
            "UPDATE stock SET quantity = quantity - 1 FROM (SELECT id AS item_id, quantity AS units FROM stock) previous"
            " WHERE item_id = id RETURNING units"
        ),
        (
            "WITH previous AS (SELECT * FROM stock) UPDATE stock SET quantity = stock.quantity - 1 FROM previous"
            " WHERE previous.id = stock.id RETURNING previous.quantity"
        ),
        (
            "INSERT INTO stock VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET quantity = stock.quantity - 1"
            " RETURNING (SELECT b FROM stock previous (a, b) WHERE a = stock.id)"
        ),
    ],
    ids=["joined_view", "joined_subquery", "common_table", "column_aliases"],
)
def test_lost_update_is_listed_after_returning_a_renamed_column(start_cluster, statement):
    assert_lost_update_is_listed(start_cluster, statement)


@pytest.mark.parametrize(
    "clauses",
    [
        "RETURNING (SELECT count(*) FROM stock)",
        "RETURNING (SELECT max(previous.note) FROM stock previous)",
        "FROM stock previous WHERE previous.id = stock.id RETURNING previous.note",
        "FROM stock_levels WHERE item_id = id RETURNING id",
    ],
    ids=["count", "subquery", "self_join", "view"],
)
def test_column_that_another_reference_has_not_returned_is_no_conflict(start_cluster, clauses):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; {VIEW}")
    run_until_visible(editor, f"UPDATE stock SET note = 'second' {clauses}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == []
