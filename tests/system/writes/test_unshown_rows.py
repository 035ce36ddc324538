"""Only a statement that has returned a row replaces the earlier query of that row."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_conflicts, list_lost_values
from support.connections import connect_two_clients, run_until_visible, try_statement

SETUP = """CREATE TABLE stock (id int PRIMARY KEY, quantity int, shelf int);
    CREATE TABLE orders (id int PRIMARY KEY, item_id int)"""
RESET = """DROP TABLE IF EXISTS stock_backup; DELETE FROM stock; DELETE FROM orders;
    INSERT INTO stock SELECT g, 10 * g, g FROM generate_series(1, 8) g;
    INSERT INTO orders VALUES (1, 2)"""
LOOKUP = "SELECT quantity FROM stock WHERE id = 1"
UPDATE = "UPDATE stock SET quantity = 9 WHERE id = 1"
REPLACEMENT = "DELETE FROM stock WHERE id = 1; INSERT INTO stock VALUES (1, 9, 1)"
UPSERT = "INSERT INTO stock VALUES (1, {}, 1) ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity"


def list_values_lost_after(clients, statement, write=UPDATE):
    """Another client sets the quantity 7 between a lookup and `statement`, which `write` follows."""
    editor, other = clients
    run_until_visible(other, RESET)
    run_until_visible(other, "DELETE FROM system.conflicts")
    editor.execute("DISCARD ALL")
    assert fetch_rows(editor, LOOKUP) == [(10,)]
    run_until_visible(other, "UPDATE stock SET quantity = 7 WHERE id = 1")
    result = try_statement(editor, statement)
    assert not isinstance(result, Exception) or result.sqlstate == "22012", result
    run_until_visible(editor, write)
    return list_lost_values(editor, "quantity")


def declare_cursor(columns, *fetches):
    declaration = f"DECLARE items CURSOR FOR SELECT {columns} FROM stock ORDER BY id DESC"
    return "; ".join(["BEGIN", declaration, *(f"{fetch} items" for fetch in fetches), "COMMIT"])


STATEMENTS_WITHOUT_THE_ROW = {
    "subquery": [
        "SELECT (SELECT count(*) FROM stock), (SELECT count(*) FROM orders)",
        "SELECT id, (SELECT count(*) FROM stock) FROM orders",
        "SELECT id, (SELECT sum(quantity) FROM stock s WHERE s.id = item_id) FROM orders",
        "SELECT * FROM orders, (SELECT count(*) FROM stock) total",
        "SELECT (SELECT quantity FROM stock ORDER BY id DESC LIMIT 1)",
        "SELECT (SELECT quantity FROM stock WHERE id = 2), (SELECT shelf FROM stock WHERE id = 3)",
        "SELECT EXISTS (SELECT 1 FROM stock)",
        "SELECT 1 FROM stock",
        "SELECT DISTINCT ON (shelf > 0) quantity FROM stock ORDER BY shelf > 0, id DESC",
        "SELECT id FROM orders EXCEPT SELECT quantity FROM stock",
    ],
    "other_columns": [
        "SELECT id FROM stock WHERE id = 1",
        "SELECT shelf FROM stock WHERE id = 1",
        "SELECT id, shelf FROM stock",
        "SELECT shelf FROM stock",
        "SELECT shelf, (SELECT max(quantity) FROM stock) FROM stock",
        "SELECT shelf > 0, quantity + 1 FROM stock ORDER BY id DESC LIMIT 1",
        "BEGIN; UPDATE stock SET shelf = 9 WHERE id = 2; SELECT quantity FROM stock WHERE id > 1; COMMIT",
    ],
    "no_result": [
        "EXPLAIN SELECT * FROM stock",
        "EXPLAIN ANALYZE SELECT * FROM stock",
        "CREATE TABLE stock_backup AS SELECT * FROM stock",
        "CREATE TEMP TABLE stock_copy AS SELECT * FROM stock",
    ],
    "failure": [
        "SELECT 1 / (quantity - quantity) FROM stock",
        "SELECT quantity + 1 / (20000 - g) FROM stock, generate_series(1, 20000) g",
    ],
    "cursor": [
        declare_cursor("*"),
        declare_cursor("quantity"),
        declare_cursor("*", "FETCH 2"),
        declare_cursor("quantity", "FETCH 2"),
        declare_cursor("*", "MOVE ALL", "FETCH ALL"),
    ],
    "control": [
        "SELECT count(*) FROM stock",
        "SELECT quantity FROM stock ORDER BY id DESC LIMIT 1",
        "INSERT INTO orders SELECT id + 10, quantity FROM stock",
    ],
}


@pytest.mark.parametrize(
    "statements", STATEMENTS_WITHOUT_THE_ROW.values(), ids=STATEMENTS_WITHOUT_THE_ROW
)
def test_statement_that_does_not_return_a_row_hides_no_lost_update(start_cluster, statements):
    clients = connect_two_clients(start_cluster, SETUP)
    lost_values = {sql: list_values_lost_after(clients, sql) for sql in statements}
    assert lost_values == {sql: [7] for sql in statements}


def test_statement_that_returns_a_row_replaces_its_earlier_query(start_cluster):
    clients = connect_two_clients(start_cluster, SETUP)
    statements = [
        "SELECT quantity + 1 FROM stock",
        "SELECT DISTINCT quantity FROM stock ORDER BY 1",
        "SELECT *, (SELECT count(*) FROM stock) FROM stock",
        "SELECT quantity, (SELECT count(*) FROM orders) FROM stock",
        "SELECT quantity FROM stock UNION ALL SELECT id FROM orders",
        "WITH items AS (TABLE stock) SELECT quantity, rank() OVER (ORDER BY id) FROM items",
        declare_cursor("*", "FETCH 8"),
        declare_cursor("quantity", "FETCH 2", "FETCH 100"),
        declare_cursor("quantity", "FETCH ALL"),
    ]
    lost_values = {sql: list_values_lost_after(clients, sql) for sql in statements}
    assert lost_values == {sql: [] for sql in statements}


@pytest.mark.parametrize(
    "scan",
    [
        "SELECT * FROM stock WHERE id > 1",
        "SELECT * FROM stock WHERE shelf > 5",
        "SELECT quantity FROM stock WHERE shelf > 5",
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_replacement_after_a_scan_of_other_rows_lists_a_lost_update(start_cluster, scan):
    clients = connect_two_clients(start_cluster, SETUP)
    assert list_values_lost_after(clients, scan, REPLACEMENT) == [7]


@pytest.mark.parametrize(
    "query", ["SELECT count(*) FROM orders", "SELECT 1"], ids=["query", "control"]
)
@pytest.mark.parametrize(
    ("first_write", "second_write"),
    [
        ("DELETE FROM stock WHERE id = 1", UPSERT.format(1)),
        ("UPDATE stock SET shelf = 20 WHERE id = 1", REPLACEMENT),
    ],
    ids=["upsert", "replacement"],
)
def test_insert_after_an_own_write_of_an_unselected_row_is_no_conflict(
    start_cluster, first_write, second_write, query
):
    editor, _ = connect_two_clients(start_cluster, f"{SETUP}; {RESET}")
    for statement in ["SELECT * FROM stock WHERE quantity > 30", first_write, query, second_write]:
        editor.execute(statement)
    assert fetch_conflicts(editor) == []


@pytest.mark.parametrize("has_deletion", [True, False], ids=["deleted", "control"])
def test_scan_whose_condition_excludes_a_deleted_row_hides_no_lost_update(
    start_cluster, has_deletion
):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; {RESET}")
    editor.execute(LOOKUP)
    if has_deletion:
        run_until_visible(other, "DELETE FROM stock WHERE id = 1")
    editor.execute("SELECT quantity FROM stock WHERE id > 1")
    run_until_visible(editor, "UPDATE stock SET quantity = quantity + 1 WHERE id = 2")
    run_until_visible(other, UPSERT.format(7))
    editor.execute("SELECT quantity FROM stock WHERE id = 2")
    run_until_visible(editor, UPDATE)
    assert list_lost_values(editor, "quantity") == [7]


@pytest.mark.parametrize(
    "query", ["SELECT count(*) FROM stock", "SELECT 1"], ids=["count", "control"]
)
def test_aggregate_after_a_reload_hides_no_lost_update(start_cluster, query):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; {RESET}")
    editor.execute(LOOKUP)
    run_until_visible(other, "TRUNCATE stock; INSERT INTO stock VALUES (1, 7, 1)")
    editor.execute(query)
    editor.execute(UPDATE)
    assert list_lost_values(editor, "quantity") == [7]


@pytest.mark.parametrize("shelf", ["5", "shelf * 2"], ids=["constant", "control"])
def test_own_computed_value_beside_another_write_hides_no_lost_update(start_cluster, shelf):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; {RESET}")
    editor.execute(LOOKUP)
    run_until_visible(
        editor,
        f"""UPDATE stock SET quantity = quantity * 2 WHERE id = 1;
            UPDATE stock SET shelf = {shelf} WHERE id = 2""",
    )
    run_until_visible(other, "UPDATE stock SET quantity = 7 WHERE id = 1")
    editor.execute(UPDATE)
    assert list_lost_values(editor, "quantity") == [7]


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE stock SET quantity = quantity * 2, shelf = 5 WHERE id = 1",
        "UPDATE stock SET quantity = quantity * 2 WHERE id = 1; UPDATE stock SET quantity = 5 WHERE id = 2",
        "INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET quantity = stock.quantity * 2",
        "MERGE INTO stock USING orders ON stock.id = orders.id WHEN MATCHED THEN UPDATE SET quantity = quantity * 2",
    ],
    ids=["other_column", "other_row", "upsert", "merge"],
)
@pytest.mark.parametrize("expected_values", [[7], []], ids=["two_writers", "one_writer"])
def test_own_computed_value_keeps_its_query(start_cluster, statement, expected_values):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; {RESET}")
    editor.execute(LOOKUP)
    run_until_visible(editor, statement)
    for value in expected_values:
        run_until_visible(other, f"UPDATE stock SET quantity = {value} WHERE id = 1")
    editor.execute(UPDATE)
    assert list_lost_values(editor, "quantity") == expected_values


@pytest.mark.parametrize("query", [LOOKUP, "TABLE stock"], ids=["lookup", "scan"])
@pytest.mark.parametrize(
    "write", [UPDATE, "DELETE FROM stock WHERE id = 1"], ids=["update", "delete"]
)
@pytest.mark.parametrize(
    ("quantity", "expected_values"), [(7, [7]), (10, [])], ids=["changed", "equal"]
)
def test_write_after_two_reloads_is_compared_with_the_selected_row(
    start_cluster, query, write, quantity, expected_values
):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; {RESET}")
    editor.execute(query)
    for _ in range(2):
        run_until_visible(other, f"TRUNCATE stock; INSERT INTO stock VALUES (1, {quantity}, 1)")
        run_until_visible(editor, "INSERT INTO orders SELECT max(id) + 1, 1 FROM orders")
        editor.execute("SELECT count(*) FROM stock")
    editor.execute(write)
    assert list_lost_values(editor, "quantity") == expected_values


@pytest.mark.parametrize(
    "reload",
    [
        ["TRUNCATE stock", "INSERT INTO stock SELECT generate_series(1, 20000), 7, 1"],
        [
            "CREATE TABLE staged (id int PRIMARY KEY, quantity int, shelf int)",
            "INSERT INTO staged VALUES (1, 7, 1)",
            "ALTER TABLE stock RENAME TO stock_backup; ALTER TABLE staged RENAME TO stock",
        ],
    ],
    ids=["truncate", "swap"],
)
def test_write_after_an_own_reload_is_no_conflict(start_cluster, reload):
    editor, _ = connect_two_clients(start_cluster, f"{SETUP}; {RESET}")
    for statement in [LOOKUP, *reload, "TABLE orders", UPDATE, "DELETE FROM stock WHERE id = 1"]:
        editor.execute(statement)
    assert fetch_conflicts(editor) == []


def test_cursor_counts_for_the_rows_that_it_returns_after_many_other_scans(start_cluster):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; {RESET}")
    editor.execute(
        "BEGIN; DECLARE items CURSOR FOR SELECT * FROM stock ORDER BY id DESC; FETCH 1 items"
    )
    for _ in range(40):
        editor.execute("SELECT * FROM stock WHERE shelf = 2")
    editor.execute("FETCH ALL items; COMMIT")
    editor.execute("INSERT INTO orders VALUES (2, 2)")
    run_until_visible(other, "UPDATE stock SET quantity = 7 WHERE id = 1")
    editor.execute("TABLE orders")
    editor.execute(UPDATE)
    assert list_lost_values(editor, "quantity") == [7]
