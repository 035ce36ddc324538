"""A lost update after a reload is listed, also if a schema change and an own increment precede the reload."""

import pytest
from support.cluster import fetch_rows
from support.connections import connect_with_token, pass_token

SCHEMA_CHANGES = {
    "none": None,
    "set_not_null": "ALTER TABLE stock ALTER label SET NOT NULL",
    "add_column": "ALTER TABLE stock ADD COLUMN note text",
    "table_copy": "ALTER TABLE stock ALTER quantity TYPE bigint",
}


@pytest.mark.parametrize("has_increment", [True, False], ids=["increment", "no_increment"])
@pytest.mark.parametrize("schema_change", SCHEMA_CHANGES)
def test_lost_update_after_a_reload_is_listed(start_cluster, schema_change, has_increment):
    cluster = start_cluster(node_count=1, memory_mib=512)
    editor, other = (connect_with_token(cluster, 0) for _ in range(2))

    def run_other_statement(statement):
        pass_token(editor, other)
        other.execute(statement)
        pass_token(other, editor)

    run_other_statement("CREATE TABLE stock (id int PRIMARY KEY, quantity int, label text)")
    run_other_statement("INSERT INTO stock VALUES (1, 10, 'tea')")
    assert fetch_rows(editor, "SELECT quantity FROM stock WHERE id = 1") == [(10,)]
    if SCHEMA_CHANGES[schema_change]:
        run_other_statement(SCHEMA_CHANGES[schema_change])
    if has_increment:
        editor.execute("UPDATE stock SET quantity = quantity + 1 WHERE id = 1")
    run_other_statement(
        "TRUNCATE stock; INSERT INTO stock (id, quantity, label) VALUES (1, 500, 'tea')"
    )
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert "500" in str(fetch_rows(editor, "SELECT lost_values FROM system.conflicts"))
