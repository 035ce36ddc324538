"""A lost update whose connection has written another column of the row in between."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = """CREATE TABLE stock (id int PRIMARY KEY, quantity int, label text);
    INSERT INTO stock SELECT generate_series(1, 10), 10, 'tea'"""
UPDATE_LABEL = "UPDATE stock SET label = 'chai' WHERE id = 1"
SCAN = "SELECT quantity + 1 FROM stock ORDER BY id DESC LIMIT 1"
AGGREGATION = "SELECT count(*) FROM stock"


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param([UPDATE_LABEL, SCAN], id="limit"),
        pytest.param([UPDATE_LABEL, AGGREGATION], id="aggregation"),
        pytest.param([UPDATE_LABEL, "SELECT * FROM stock WHERE id > 5"], id="other_rows"),
        pytest.param([UPDATE_LABEL], id="control_write"),
        pytest.param([SCAN, AGGREGATION], id="control_queries"),
    ],
)
def test_query_without_the_row_hides_no_lost_update(start_cluster, statements):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("SELECT quantity FROM stock WHERE id = 1")
    other.execute("UPDATE stock SET quantity = 7 WHERE id = 1")
    other.execute("CALL rumordb.wait_until_visible()")
    for statement in [*statements, "UPDATE stock SET quantity = 9 WHERE id = 1"]:
        editor.execute(statement)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 7})]


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param([], id="no_write"),
        pytest.param([UPDATE_LABEL], id="other_column"),
        pytest.param(["UPDATE stock SET quantity = quantity + 1 WHERE id = 1"], id="increment"),
    ],
)
@pytest.mark.parametrize("assignments", ["quantity = 9", "quantity = 9, label = 'mate'"])
def test_scan_after_an_own_write_is_the_source_of_that_value(
    start_cluster, statements, assignments
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("SELECT quantity FROM stock WHERE id = 1")
    editor.execute("UPDATE stock SET quantity = 20 WHERE id = 1")
    for statement in ["SELECT quantity + 1 FROM stock ORDER BY id LIMIT 1", *statements]:
        editor.execute(statement)
    editor.execute("CALL rumordb.wait_until_visible()")
    other.execute("UPDATE stock SET quantity = 7 WHERE id = 1")
    other.execute("CALL rumordb.wait_until_visible()")
    editor.execute(f"UPDATE stock SET {assignments} WHERE id = 1")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 7})]


@pytest.mark.parametrize("label", ["'s'", "repeat('s', 300)"], ids=["small", "large"])
@pytest.mark.parametrize("expected_labels", [["mate"], []], ids=["two_writers", "one_writer"])
def test_scan_between_a_constant_and_a_computed_value_remains_its_source(
    start_cluster, label, expected_labels
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute("TABLE stock")
    editor.execute(UPDATE_LABEL)
    editor.execute("SELECT label || '' FROM stock ORDER BY id LIMIT 1")
    run_until_visible(editor, f"UPDATE stock SET label = label || {label} WHERE id = 1")
    for value in expected_labels:
        run_until_visible(other, f"UPDATE stock SET label = '{value}' WHERE id = 1")
    editor.execute(UPDATE_LABEL)
    assert [values["label"] for _, values in fetch_lost_values(editor)] == expected_labels
