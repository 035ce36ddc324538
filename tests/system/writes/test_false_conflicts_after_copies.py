"""A table is copied between a query and an update, and no other connection writes its rows."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = """
    CREATE TABLE stock (id int {}, quantity int, reserved int);
    INSERT INTO stock VALUES (1, 10, 0), (2, 10, 0)"""
COPY = "ALTER TABLE stock ALTER reserved TYPE bigint"
SECOND_COPY = "ALTER TABLE stock ALTER id TYPE bigint"
ADD_COLUMN = "ALTER TABLE stock ADD price int DEFAULT 3"
NUMERIC_COPY = "ALTER TABLE stock ALTER quantity TYPE numeric(14, 2)"
# The key constraint, the statements between the query and the update, and the updated column.
CASES = {
    "two_keyless_copies": ("", [COPY, SECOND_COPY], "quantity"),
    "added_column": ("PRIMARY KEY", [ADD_COLUMN, COPY], "price"),
    "numeric_type": ("PRIMARY KEY", [NUMERIC_COPY], "quantity"),
    "control_one_keyless_copy": ("", [COPY], "quantity"),
    "control_two_copies": ("PRIMARY KEY", [COPY, SECOND_COPY], "quantity"),
    "control_added_column": ("PRIMARY KEY", [ADD_COLUMN], "price"),
}


@pytest.mark.xfail_cases(
    "two_keyless_copies",
    strict=True,
    raises=AssertionError,
    reason="the comparison with the source of the copy finds a difference that no write has made",
)
@pytest.mark.parametrize(("constraint", "statements", "column"), CASES.values(), ids=CASES)
def test_update_after_a_copy_without_another_writer_is_no_conflict(
    start_cluster, constraint, statements, column
):
    editor, _ = connect_two_clients(start_cluster, SETUP.format(constraint))
    editor.execute("SELECT * FROM stock WHERE id = 1")
    for statement in statements:
        run_until_visible(editor, statement)
    run_until_visible(editor, f"UPDATE stock SET {column} = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == []
