"""False conflicts from queries that have not returned the written row."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = """
    CREATE TABLE stock (id int PRIMARY KEY, name text, quantity int);
    INSERT INTO stock SELECT i, 'item' || i, 10 FROM generate_series(1, 20) i"""
UPDATE = "UPDATE stock SET quantity = {} WHERE id = 1"
OTHER_ROW_QUERIES = {
    "condition": "SELECT quantity FROM stock WHERE name = 'item2'",
    "limit": "SELECT name FROM stock WHERE id = 2 LIMIT 1",
    "exists": "SELECT EXISTS (SELECT FROM stock WHERE id = 2)",
    "control": "SELECT id, quantity FROM stock WHERE name = 'item2'",
}


@pytest.mark.parametrize("query", OTHER_ROW_QUERIES.values(), ids=OTHER_ROW_QUERIES)
def test_query_of_another_row_after_a_write_is_no_source_of_the_next_write(start_cluster, query):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, f"BEGIN; {UPDATE.format(8)}; {query}; COMMIT")
    run_until_visible(other, UPDATE.format(50))
    run_until_visible(editor, UPDATE.format(9))
    assert fetch_lost_values(editor) == []


@pytest.mark.xfail_cases(
    "upsert",
    strict=True,
    raises=AssertionError,
    reason="the commit has the cut of the earlier lookup, which lacks the insert",
)
@pytest.mark.parametrize(
    "action",
    ["DO UPDATE SET quantity = excluded.quantity", "DO NOTHING"],
    ids=["upsert", "control"],
)
def test_equal_upsert_of_a_row_that_its_transaction_has_counted_is_no_conflict(
    start_cluster, action
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    insert = "INSERT INTO stock VALUES (99, 'item99', 1)"
    editor.execute("SELECT quantity FROM stock WHERE id = 99")
    run_until_visible(other, insert)
    with editor.transaction():
        assert fetch_rows(editor, "SELECT count(*) FROM stock WHERE id = 99") == [(1,)]
        editor.execute(f"{insert} ON CONFLICT (id) {action}")
    assert fetch_lost_values(editor) == []
