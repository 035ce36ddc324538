"""Which earlier reads a scan replaces as the source of a write."""

import time

import pytest
from support.cluster import fetch_value
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, connect_with_token, run_until_visible

STORE_STOCK_SETUP = """
    CREATE TABLE stock (store text, id int, quantity int, PRIMARY KEY (store, id));
    CREATE TABLE orders (order_id int PRIMARY KEY, id int);
    CREATE VIEW levels AS SELECT quantity AS units, id AS item_id, store FROM stock;
    INSERT INTO orders VALUES (1, 1), (2, 2)"""
RESET = "DELETE FROM stock; INSERT INTO stock VALUES ('a', 1, 10), ('a', 2, 10), ('a', 3, 10)"
FIRST_ROW = "store = 'a' AND id = 1"
# Each returns the row whose id is the parameter.
SCANS = [
    "SELECT * FROM stock WHERE id = {}",
    "SELECT s.quantity, s.id AS item, s.store FROM stock s WHERE id = {} LIMIT 1",
    "SELECT * FROM levels WHERE item_id = {}",
    "SELECT * FROM stock ORDER BY abs(id - {}) LIMIT 1",
    "SELECT stock.* FROM orders JOIN stock ON stock.id = orders.id WHERE order_id = {}",
    "DECLARE rows CURSOR FOR SELECT * FROM stock WHERE id = {}; FETCH ALL FROM rows",
]
LOST_UPDATE = [("concurrent_update", {"quantity": 50})]
NAMED_STOCK_SETUP = """
    CREATE TABLE stock (id int PRIMARY KEY, name text, quantity int, reserved int);
    CREATE TABLE orders (id int PRIMARY KEY, total int);
    INSERT INTO stock SELECT i, 'item' || i, 10, 0 FROM generate_series(1, 20) i;
    INSERT INTO orders VALUES (1, 1)"""
# A read of an unreachable row is abandoned after 0.35 s.
MIN_WAIT_SECONDS = 0.3


def list_lost_values(clients, first_read, statements):
    """Another session writes the first row between `first_read` and `statements`."""
    editor, other = clients
    editor.execute(f"TRUNCATE stock; {RESET}")
    run_until_visible(editor, "DELETE FROM system.conflicts")
    run_until_visible(editor, first_read)
    run_until_visible(other, f"UPDATE stock SET quantity = 50 WHERE {FIRST_ROW}")
    for statement in statements:
        editor.execute(statement)
    editor.execute(f"UPDATE stock SET quantity = 9 WHERE {FIRST_ROW}; COMMIT")
    return fetch_lost_values(editor)


def list_lost_values_after_query(
    start_cluster, statements, query="SELECT * FROM stock WHERE name = 'item1'"
):
    """Another session writes row 1 between `query` and `statements`, which an update of it follows."""
    editor, other = connect_two_clients(start_cluster, NAMED_STOCK_SETUP)
    editor.execute(query)
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    for statement in statements:
        editor.execute(statement)
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1; COMMIT")
    return fetch_lost_values(editor)


@pytest.mark.parametrize(
    "scan",
    [
        "SELECT *, (SELECT quantity FROM stock WHERE id = {}) FROM stock WHERE id = 2",
        "SELECT quantity + 1 FROM stock WHERE id IN ({}, 7) AND random() < 2 LIMIT 5",
        "SELECT quantity + 1 FROM stock WHERE id IN (SELECT id FROM orders WHERE order_id = {})",
    ],
    ids=["two_scans", "sample", "subquery"],
)
def test_scan_that_may_have_omitted_a_row_replaces_no_earlier_read(start_cluster, scan):
    """Nothing shows whether it has returned the row, so a false conflict is preferred to a missing one."""
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    for row_id in [1, 2]:
        statements = [scan.format(row_id)]
        assert list_lost_values(clients, FIRST_READS["lookup"], statements) == LOST_UPDATE


SOURCE_QUERIES = {
    "lookup": "SELECT * FROM stock WHERE id = 1",
    "keyed_scan": "SELECT * FROM stock WHERE name = 'item1'",
    "full_scan": "SELECT quantity FROM stock",
}
OTHER_STATEMENTS = {
    "write_and_query": [
        "SELECT * FROM stock WHERE id = 2",
        "UPDATE stock SET quantity = 9 WHERE id = 2",
        "SELECT * FROM stock WHERE id = 3",
    ],
    "other_column": ["UPDATE stock SET reserved = 1 WHERE id = 1", "TABLE orders"],
    "own_increment": ["UPDATE stock SET reserved = reserved + 1 WHERE id = 1", "TABLE orders"],
    "lookups": [f"SELECT * FROM stock WHERE id = {key}" for key in range(2, 1300)],
    "scans": ["SELECT * FROM stock WHERE name = 'item2'"] * 70,
}


@pytest.mark.parametrize("statements", OTHER_STATEMENTS.values(), ids=OTHER_STATEMENTS)
@pytest.mark.parametrize("query", SOURCE_QUERIES.values(), ids=SOURCE_QUERIES)
def test_no_limit_of_read_tracking_hides_a_lost_update(start_cluster, query, statements):
    assert list_lost_values_after_query(start_cluster, statements, query) == LOST_UPDATE


@pytest.mark.parametrize("query", SOURCE_QUERIES.values(), ids=SOURCE_QUERIES)
def test_own_writes_long_after_a_query_are_no_conflicts(start_cluster, query):
    editor, _ = connect_two_clients(start_cluster, NAMED_STOCK_SETUP)
    editor.execute(query)
    for value in ["quantity + 1", "7", "8", "quantity * 2", "quantity - 1", "9"]:
        editor.execute(f"UPDATE stock SET quantity = {value} WHERE id = 1")
        editor.execute("TABLE orders")
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize("table_count", [32, 24], ids=["many_tables", "control"])
def test_lost_update_is_listed_after_earlier_scans_of_many_tables(start_cluster, table_count):
    """The lost update follows its query after four other queries."""
    tables = [f"report_{index}" for index in range(table_count)]
    creations = [f"CREATE TABLE {table} (id int PRIMARY KEY, total int)" for table in tables]
    editor, other = connect_two_clients(start_cluster, "; ".join([NAMED_STOCK_SETUP, *creations]))
    for table in tables * 4:
        editor.execute(f"SELECT * FROM {table} WHERE total > 0")
    editor.execute("SELECT * FROM stock WHERE name = 'item1'")
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    for key in range(2, 6):
        editor.execute(f"SELECT * FROM stock WHERE name = 'item{key}'")
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]


FIRST_READS = {
    "lookup": f"SELECT * FROM stock WHERE {FIRST_ROW}",
    "limit": f"SELECT * FROM stock WHERE {FIRST_ROW} LIMIT 21",
    "table": "TABLE stock",
    "no_key": "SELECT quantity FROM stock",
    "returning": f"UPDATE stock SET quantity = quantity - 1 WHERE {FIRST_ROW} RETURNING quantity",
}


@pytest.mark.parametrize("first_read", FIRST_READS.values(), ids=FIRST_READS)
def test_scan_replaces_only_the_reads_of_its_rows(start_cluster, first_read):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    for scan in SCANS:
        for row_id, expected in [(1, []), (2, LOST_UPDATE)]:
            statement = f"BEGIN; {scan.format(row_id)}; COMMIT"
            assert list_lost_values(clients, first_read, [statement]) == expected, statement


def test_scan_after_a_write_of_its_transaction_replaces_only_the_reads_of_its_rows(start_cluster):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    write = "BEGIN; UPDATE stock SET quantity = 0 WHERE store = 'a' AND id = 3"
    for row_id, expected in [(1, []), (2, LOST_UPDATE)]:
        assert (
            list_lost_values(clients, "TABLE stock", [write, SCANS[0].format(row_id)]) == expected
        )


@pytest.mark.parametrize("first_read", FIRST_READS.values(), ids=FIRST_READS)
def test_read_of_the_current_value_replaces_an_earlier_read(start_cluster, first_read):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    for statements in [
        ["SELECT stock.* FROM stock, generate_series(1, 2000)"],
        [SCANS[0].format(1), *[SCANS[0].format(2)] * 70],
    ]:
        assert list_lost_values(clients, first_read, statements) == [], statements[0]


@pytest.mark.parametrize("columns", ["quantity", "*"], ids=["no_key", "control"])
def test_lost_update_is_listed_after_a_scan_of_values_of_other_rows(start_cluster, columns):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    scan = f"SELECT {columns} FROM stock WHERE id > 1"
    assert list_lost_values(clients, FIRST_READS["lookup"], [scan]) == LOST_UPDATE


# Each returns the row whose id is the parameter, without its key or among over 1,024 rows.
CONDITIONAL_SCANS = [
    "SELECT quantity FROM stock WHERE id = {}",
    "SELECT quantity + 1 FROM stock s WHERE coalesce(s.id, 0) IN ({}, 7)",
    "SELECT units FROM levels WHERE upper(store) || item_id = 'A{}'",
    "SELECT quantity FROM orders JOIN stock USING (id) WHERE stock.id = {} AND store = 'a'",
    "SELECT (SELECT quantity FROM stock WHERE id = {})",
    "SELECT quantity FROM stock WHERE store = 'a' AND {} = id LIMIT 1",
    "SELECT stock.* FROM stock, generate_series(1, 2000) WHERE id = {}",
    "DECLARE rows CURSOR FOR SELECT quantity FROM stock WHERE id = {}; FETCH ALL FROM rows",
]
# These do too, but another row with an equal quantity would give the same result.
AMBIGUOUS_SCANS = [
    "SELECT quantity FROM orders JOIN stock USING (id) WHERE stock.id = {} AND order_id > 0",
    "SELECT quantity FROM stock ORDER BY abs(id - {}) LIMIT 1",
    "SELECT quantity FROM orders JOIN stock USING (id) WHERE order_id = {}",
]


@pytest.mark.parametrize(
    "first_read",
    [*FIRST_READS.values(), CONDITIONAL_SCANS[0].format(1)],
    ids=[*FIRST_READS, "condition"],
)
def test_scan_replaces_only_the_reads_of_the_rows_that_satisfy_its_condition(
    start_cluster, first_read
):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    for scan in CONDITIONAL_SCANS:
        for row_id, expected in [(1, []), (2, LOST_UPDATE)]:
            statement = f"BEGIN; {scan.format(row_id)}; COMMIT"
            assert list_lost_values(clients, first_read, [statement]) == expected, statement
    for scan in AMBIGUOUS_SCANS:
        for row_id in [1, 2]:
            statement = f"BEGIN; {scan.format(row_id)}; COMMIT"
            assert list_lost_values(clients, first_read, [statement]) == LOST_UPDATE, statement


@pytest.mark.parametrize("scan", AMBIGUOUS_SCANS, ids=["filtered_join", "limit", "join"])
def test_ambiguous_scan_replaces_an_earlier_run_of_itself(start_cluster, scan):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    for row_id, expected in [(1, []), (2, LOST_UPDATE)]:
        assert list_lost_values(clients, scan.format(1), [scan.format(row_id)]) == expected


@pytest.mark.parametrize(
    ("first_quantity", "second_quantity", "expected"),
    [(10, 10, LOST_UPDATE), (10, 50, []), (50, 10, [])],
    ids=["first_returns_row", "both_return_row", "neither_returns_row"],
)
def test_condition_of_a_scan_applies_to_the_row_at_its_cut(
    start_cluster, first_quantity, second_quantity, expected
):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    scan = "SELECT quantity FROM stock WHERE quantity = {}"
    scans = [scan.format(second_quantity)]
    assert list_lost_values(clients, scan.format(first_quantity), scans) == expected


def test_condition_that_fails_on_the_written_row_does_not_fail_the_write(start_cluster):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    scan = "SELECT units FROM (SELECT id, quantity AS units FROM stock ORDER BY id DESC LIMIT 1) s WHERE 6 / (id - 1) > 0"
    assert list_lost_values(clients, FIRST_READS["lookup"], [scan]) == LOST_UPDATE


def test_scan_of_an_own_increment_replaces_an_earlier_read(start_cluster):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    increment = f"BEGIN; UPDATE stock SET quantity = quantity + 1 WHERE {FIRST_ROW}"
    statements = [increment, CONDITIONAL_SCANS[0].format(1)]
    assert list_lost_values(clients, FIRST_READS["lookup"], statements) == []


@pytest.mark.parametrize(
    ("columns", "row_count"),
    [("quantity + 1", 1), ("stock.*", 2000), ("quantity", 1)],
    ids=["expression", "many_rows", "control"],
)
def test_scan_with_a_limit_hides_no_lost_update(start_cluster, columns, row_count):
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    source = "stock, generate_series(1, 2000)"
    scan = f"SELECT {columns} FROM {source} ORDER BY id DESC LIMIT {row_count}"
    assert list_lost_values(clients, FIRST_READS["lookup"], [scan]) == LOST_UPDATE
    assert fetch_value(clients[0], f"SELECT quantity FROM stock WHERE {FIRST_ROW}") == 9
    assert list_lost_values(clients, f"BEGIN; {FIRST_READS['lookup']}", [scan]) == LOST_UPDATE


def test_scan_of_a_value_of_any_type_replaces_an_earlier_read(start_cluster):
    values = {
        "boolean": "true",
        "smallint": "1",
        "real": "0.1",
        "numeric": "1.50",
        "numeric(8, 2)": "1.5",
        "char(5)": "a",
        "varchar(5)": "a ",
        "bytea": "a",
        "uuid": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
        "date": "2020-01-01",
        "time": "10:00",
        "timestamptz": "2020-01-01",
        "interval": "1 month",
    }
    clients = connect_two_clients(start_cluster, STORE_STOCK_SETUP)
    for index, (column_type, value) in enumerate(values.items()):
        addition = f"ALTER TABLE stock ADD COLUMN value{index} {column_type} DEFAULT '{value}'"
        run_until_visible(clients[0], addition)
        scan = f"SELECT quantity, value{index} FROM stock WHERE value{index} = '{value}'"
        assert list_lost_values(clients, FIRST_READS["lookup"], [scan]) == [], column_type


@pytest.mark.parametrize("columns", ["quantity", "id, quantity"], ids=["no_key", "control"])
def test_scan_whose_condition_holds_after_an_own_increment_replaces_an_earlier_read(
    start_cluster, columns
):
    statements = [
        "BEGIN; UPDATE stock SET reserved = reserved + 1 WHERE id = 1",
        f"SELECT {columns} FROM stock WHERE reserved > 0",
    ]
    assert list_lost_values_after_query(start_cluster, statements) == []


@pytest.mark.parametrize(
    ("columns", "first_statement"),
    [("quantity", ""), ("quantity", "BEGIN;"), ("id, quantity", "")],
    ids=["no_key", "one_transaction", "control"],
)
def test_scan_of_other_rows_after_a_write_of_its_table_hides_no_lost_update(
    start_cluster, columns, first_statement
):
    statements = [
        "BEGIN; UPDATE stock SET reserved = reserved + 1 WHERE id = 3",
        f"SELECT {columns} FROM stock WHERE id > 1",
    ]
    query = f"{first_statement} SELECT * FROM stock WHERE name = 'item1'"
    assert list_lost_values_after_query(start_cluster, statements, query) == LOST_UPDATE


@pytest.mark.parametrize("scan_count", [40, 20], ids=["many_scans", "control"])
def test_lost_update_is_listed_after_scans_of_another_table(start_cluster, scan_count):
    scans = ["SELECT total FROM orders WHERE total > 0"] * scan_count
    assert list_lost_values_after_query(start_cluster, [*scans, "SELECT count(*) FROM stock"]) == [
        ("concurrent_update", {"quantity": 50})
    ]


def test_lost_update_is_listed_after_scans_that_follow_a_write_of_their_transaction(start_cluster):
    statements = [
        "BEGIN; UPDATE stock SET quantity = 0 WHERE id = 3",
        *["SELECT total FROM orders WHERE total > 0"] * 40,
        "SELECT * FROM stock WHERE id > 1",
    ]
    lost_values = list_lost_values_after_query(start_cluster, statements, "TABLE stock")
    assert lost_values == [("concurrent_update", {"quantity": 50})]


@pytest.mark.load_sensitive
@pytest.mark.parametrize("columns", ["quantity", "id, quantity"], ids=["no_key", "control"])
def test_transaction_after_scans_does_not_wait_for_each_unreachable_row(start_cluster, columns):
    cluster, wait_count = start_cluster(node_count=6, memory_mib=256), 0
    cluster.run_statements(NAMED_STOCK_SETUP)
    connection = connect_with_token(cluster, 0)
    for _ in range(2):
        connection.execute(f"SELECT {columns} FROM stock WHERE quantity > 0")
    cluster.partition_nodes(0)
    with connection.transaction():
        for key in range(1, 21):
            start_time = time.monotonic()
            connection.execute("UPDATE stock SET quantity = 5 WHERE id = %s", [key])
            wait_count += time.monotonic() - start_time >= MIN_WAIT_SECONDS
    assert wait_count <= 3
