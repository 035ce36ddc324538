"""A lost update of a column that is renamed, and whose table is copied, after its query."""

import pytest
from support.conflicts import list_lost_values
from support.connections import connect_two_clients, run_all_until_visible

SETUP = """CREATE TABLE stock (id int PRIMARY KEY, quantity int, label text);
    INSERT INTO stock VALUES (1, 10, 'tea')"""
RENAME, COPY = (
    "ALTER TABLE stock RENAME quantity TO amount",
    "ALTER TABLE stock ALTER id TYPE bigint",
)
MIGRATIONS = {
    "rename_and_copy": ([RENAME, COPY], "amount"),
    "copy_and_rename": ([COPY, RENAME], "amount"),
    "rename": ([RENAME], "amount"),
    "copy": ([COPY], "quantity"),
}


@pytest.mark.parametrize(("statements", "column"), MIGRATIONS.values(), ids=MIGRATIONS)
def test_lost_update_is_listed_after_a_migration(start_cluster, statements, column):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("SELECT quantity FROM stock WHERE id = 1")
    run_all_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1", *statements)
    editor.execute("SELECT label FROM stock WHERE id = 1")
    editor.execute(f"UPDATE stock SET {column} = 9 WHERE id = 1")
    assert list_lost_values(editor, column) == [50]
