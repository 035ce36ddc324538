"""A lost update after a reload is listed, also if an own increment and a table copy follow the reload."""

import pytest
from support.cluster import fetch_rows
from support.connections import connect_with_token, pass_token

READ_STATEMENTS = {
    "returning": "UPDATE stock SET sale_count = sale_count + 1 WHERE id = 1 RETURNING quantity",
    "lookup": "SELECT quantity FROM stock WHERE id = 1",
    "scan": "SELECT * FROM stock",
}


@pytest.mark.xfail_cases(
    "returning-increment_copy", strict=True, raises=AssertionError, reason="500 is not listed"
)
@pytest.mark.parametrize("steps", ["increment_copy", "increment", "copy"])
@pytest.mark.parametrize("read_kind", READ_STATEMENTS)
def test_lost_update_after_a_reload_and_a_copy_is_listed(start_cluster, read_kind, steps):
    cluster = start_cluster(node_count=1, memory_mib=512)
    editor, other = (connect_with_token(cluster, 0) for _ in range(2))

    def run_other_statement(statement):
        pass_token(editor, other)
        other.execute(statement)
        pass_token(other, editor)

    run_other_statement("CREATE TABLE stock (id int PRIMARY KEY, quantity int, sale_count int)")
    run_other_statement("INSERT INTO stock VALUES (1, 10, 0)")
    assert len(fetch_rows(editor, READ_STATEMENTS[read_kind])) == 1
    run_other_statement("TRUNCATE stock; INSERT INTO stock VALUES (1, 500, 0)")
    if "increment" in steps:
        editor.execute("UPDATE stock SET sale_count = sale_count + 1 WHERE id = 1")
    if "copy" in steps:
        run_other_statement("ALTER TABLE stock ALTER quantity TYPE bigint")
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert "500" in str(fetch_rows(editor, "SELECT lost_values FROM system.conflicts"))
