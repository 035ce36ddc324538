"""Lost updates across two transactions of a connection that exceeds a limit of its read tracking."""

import time

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, pass_token, run_until_visible

SETUP = """CREATE TABLE stock (id int PRIMARY KEY, quantity int DEFAULT 10);
    INSERT INTO stock (id) SELECT generate_series(1, 6000)"""
OTHER_WRITE = "UPDATE stock SET quantity = 50 WHERE id = 1"
OVERWRITE = "UPDATE stock SET quantity = 9 WHERE id = 1"
DECREMENT = "UPDATE stock SET quantity = quantity - 1 WHERE {} RETURNING quantity"
LOST_UPDATE = [("concurrent_update", {"quantity": 50})]
RELOADS = {
    "truncate": "TRUNCATE stock; INSERT INTO stock VALUES (1, {})",
    "swap": """CREATE TABLE next_stock (id int PRIMARY KEY, quantity int);
        INSERT INTO next_stock VALUES (1, {});
        ALTER TABLE stock RENAME TO old_stock; ALTER TABLE next_stock RENAME TO stock""",
}


def run_lookups(connection, keys):
    for key in keys:
        connection.execute("SELECT quantity FROM stock WHERE id = %s", [key])


def run_other_statement(editor, other, statement):
    pass_token(editor, other)
    other.execute(statement)
    pass_token(other, editor)


@pytest.mark.parametrize("table_count", [400, 100], ids=["over_limit", "control"])
def test_lost_update_is_listed_after_queries_of_many_tables(start_cluster, table_count):
    names = [f"shelf_{index}" for index in range(table_count)]
    tables = "".join(f"; CREATE TABLE {name} (id int PRIMARY KEY)" for name in names)
    editor, other = connect_two_clients(start_cluster, SETUP + tables)
    run_lookups(editor, [1, 2])
    for name in names:
        editor.execute(f"SELECT * FROM {name} WHERE id = 1")
    for key in range(2, 1200):  # These evict all earlier lookups.
        editor.execute(f"SELECT * FROM {names[-1]} WHERE id = %s", [key])
    run_other_statement(editor, other, OTHER_WRITE)
    for quantity in (9, 8, 7):
        editor.execute("UPDATE stock SET quantity = %s WHERE id IN (1, 2)", [quantity])
        editor.execute(f"SELECT * FROM {names[0]} WHERE id = 1")
    assert fetch_lost_values(editor) == LOST_UPDATE


@pytest.mark.xfail_cases(
    "delete", strict=True, raises=AssertionError, reason="a false conflict would prevent an erasure"
)
@pytest.mark.parametrize(
    ("write", "lookup_count"),
    [
        (f"{OVERWRITE} OR id = 6000", 1200),
        ("DELETE FROM stock WHERE id = 1", 1200),
        (OVERWRITE, 100),
    ],
    ids=["update", "delete", "control"],
)
def test_lost_update_is_listed_after_many_lookups_and_a_vacuum_full(
    start_cluster, write, lookup_count
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_lookups(editor, range(1, lookup_count))
    editor.execute("UPDATE stock SET quantity = quantity + 1 WHERE id = 5000")
    run_lookups(editor, [2])
    run_other_statement(editor, other, OTHER_WRITE)
    run_other_statement(editor, other, "VACUUM FULL stock")
    editor.execute(write)
    assert [values["quantity"] for _, values in fetch_lost_values(editor)] == [50]


@pytest.mark.xfail_cases(
    "equal_value", strict=True, raises=AssertionError, reason="the middle query is not compared"
)
@pytest.mark.parametrize(
    ("first_write", "row_count"),
    [
        ("DELETE FROM stock WHERE id = 1", 6000),
        (OTHER_WRITE, 6000),
        (OTHER_WRITE, 10),
    ],
    ids=["missing_row", "equal_value", "control"],
)
def test_large_write_lists_a_lost_update_of_a_query_between_others(
    start_cluster, first_write, row_count
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    upsert = "INSERT INTO stock VALUES (1, 20) ON CONFLICT (id) DO UPDATE SET quantity = 20"
    for write in (first_write, upsert, OTHER_WRITE):
        run_other_statement(editor, other, write)
        editor.execute("SELECT sum(quantity) FROM stock")
    editor.execute(f"UPDATE stock SET quantity = 9 WHERE id <= {row_count}")
    assert fetch_lost_values(editor) == LOST_UPDATE


@pytest.mark.xfail_cases(
    "many_commits", "many_rows", strict=True, raises=AssertionError, reason="the value is forgotten"
)
@pytest.mark.parametrize(
    ("statements", "delay_seconds"),
    [
        ([DECREMENT.format("id = 2")] * 32, 0),
        ([DECREMENT.format("id BETWEEN 2 AND 2000")], 0),
        ([], 61),
        ([DECREMENT.format("id = 2")] * 31, 0),
    ],
    ids=["many_commits", "many_rows", "delay", "control"],
)
def test_lost_update_of_a_returned_value_is_listed_after_other_statements(
    start_cluster, statements, delay_seconds
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    for statement in [DECREMENT.format("id = 1"), *statements]:
        editor.execute(statement)
    time.sleep(delay_seconds)
    run_other_statement(editor, other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == LOST_UPDATE


@pytest.mark.xfail_cases(
    "over_limit",
    strict=True,
    raises=AssertionError,
    reason="the queries of the table are forgotten",
)
@pytest.mark.parametrize("row_count", [20_000, 1000], ids=["over_limit", "control"])
def test_lost_update_is_listed_after_writes_of_many_rows(start_cluster, row_count):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_lookups(editor, [1])
    editor.execute(f"INSERT INTO stock (id) SELECT 6000 + generate_series(1, {row_count})")
    editor.execute("UPDATE stock SET quantity = 1 WHERE id > 6000")
    run_lookups(editor, [2])
    run_other_statement(editor, other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == LOST_UPDATE


@pytest.mark.parametrize("reload", RELOADS.values(), ids=RELOADS)
@pytest.mark.parametrize("clause", ["", "DISTRIBUTED REPLICATED"], ids=["hash", "replicated"])
def test_returned_value_counts_for_the_row_of_a_reloaded_table(start_cluster, clause, reload):
    editor, other = connect_two_clients(start_cluster, "SELECT 1")
    for quantity, later_query, expected in [
        (50, "SELECT 1", LOST_UPDATE),
        (9, "SELECT 1", []),
        (50, "SELECT quantity FROM stock WHERE id = 1", []),
        (50, "TABLE stock", []),
    ]:
        editor.execute("DISCARD ALL")
        for statement in [
            "DROP TABLE IF EXISTS stock, old_stock",
            f"CREATE TABLE stock (id int PRIMARY KEY, quantity int) {clause}",
            "INSERT INTO stock VALUES (1, 10); DELETE FROM system.conflicts",
        ]:
            run_until_visible(other, statement)
        editor.execute(DECREMENT.format("id = 1"))
        run_other_statement(editor, other, reload.format(quantity))
        editor.execute(later_query)
        for new_quantity in (8, 7):
            editor.execute("UPDATE stock SET quantity = %s WHERE id = 1", [new_quantity])
        assert fetch_lost_values(editor) == expected, (quantity, later_query)


def test_returned_value_still_counts_for_the_table_that_a_swap_has_renamed(start_cluster):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(DECREMENT.format("id = 1"))
    run_other_statement(editor, other, OTHER_WRITE)
    run_other_statement(editor, other, RELOADS["swap"].format(9))
    editor.execute(OVERWRITE)
    editor.execute(OVERWRITE.replace("stock", "old_stock"))
    assert fetch_lost_values(editor) == LOST_UPDATE
