"""`RETURNING`: its results, and the lost updates of the values that it has returned."""

from datetime import timedelta

import pytest
from support.cluster import fetch_value
from support.conflicts import fetch_lost_values
from support.connections import connect_as_own_client, connect_two_clients, run_until_visible
from support.datasets import CREATE_TOTALS, DECREMENT, OTHER_WRITE, OVERWRITE, STOCK_WITH_NOTE_SETUP

TWO_ROW_SETUP = (
    "CREATE TABLE stock (id int PRIMARY KEY, quantity int, note text); "
    "CREATE TABLE other (id int PRIMARY KEY); INSERT INTO stock VALUES (1, 10), (2, 10)"
)
RETURNING_DECREMENT = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1 RETURNING quantity"
LOST_UPDATE = [("concurrent_update", {"quantity": 5})]
VIEW = "CREATE VIEW stock_levels AS SELECT id AS item_id, quantity AS units FROM stock"


def assert_lost_update_is_listed(start_cluster, statement):
    """`statement` decrements the quantity, and its first result column is the previous value."""
    editor, other = connect_two_clients(start_cluster, f"{STOCK_WITH_NOTE_SETUP}; {VIEW}")
    assert [row[0] for row in editor.execute(statement)] == [10]
    editor.execute("CALL rumordb.wait_until_visible()")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 5})]


def test_wildcard_of_the_updated_table_has_all_its_columns(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute(f"{CREATE_TOTALS}; INSERT INTO totals VALUES (1, 5, 7)")
    for subquery, expected in [
        ("SELECT count(*) FROM (SELECT totals.*) z NATURAL JOIN (SELECT 20 AS returned) y", 0),
        ("SELECT z.returned FROM (SELECT totals.*) z", 7),
    ]:
        connection.execute(f"UPDATE totals SET sold = ({subquery}) WHERE id = 1")
        assert fetch_value(connection, "SELECT sold FROM totals") == expected


@pytest.mark.parametrize("expression", ["1", "id::text", "id"], ids=["constant", "cast", "control"])
def test_value_that_returning_has_not_shown_is_no_conflict(start_cluster, expression):
    editor, other = connect_two_clients(start_cluster, STOCK_WITH_NOTE_SETUP)
    run_until_visible(editor, f"UPDATE stock SET note = 'a' WHERE id = 1 RETURNING {expression}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize("items", ["quantity + 0", "1, *", "(SELECT stock.quantity)"])
def test_value_that_returning_has_shown_in_an_expression_is_listed(start_cluster, items):
    editor, other = connect_two_clients(start_cluster, STOCK_WITH_NOTE_SETUP)
    run_until_visible(editor, f"{DECREMENT} RETURNING {items}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 5})]


@pytest.mark.parametrize(
    "select_list", ["stock.*", "id, quantity, note"], ids=["wildcard", "control"]
)
def test_lost_update_is_listed_after_a_row_subquery_in_returning(start_cluster, select_list):
    editor, other = connect_two_clients(start_cluster, STOCK_WITH_NOTE_SETUP)
    run_until_visible(editor, f"{DECREMENT} RETURNING (1, 9, 'first') IN (SELECT {select_list})")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 5})]


@pytest.mark.parametrize(
    "expression",
    ["(SELECT count(*) FROM orders)", "EXISTS (SELECT FROM orders)"],
    ids=["scalar_subquery", "control"],
)
def test_returning_subquery_of_another_table_causes_no_conflict(start_cluster, expression):
    editor, other = connect_two_clients(
        start_cluster, f"CREATE TABLE orders (order_id int PRIMARY KEY); {STOCK_WITH_NOTE_SETUP}"
    )
    run_until_visible(editor, f"UPDATE stock SET note = 'a' WHERE id = 1 RETURNING {expression}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(RETURNING_DECREMENT, id="increment"),
        pytest.param(f"BEGIN; {RETURNING_DECREMENT}; COMMIT", id="transaction"),
        pytest.param("UPDATE stock SET note = 'a' WHERE id = 1 RETURNING *", id="other_column"),
        pytest.param("UPDATE stock SET quantity = quantity * 2 RETURNING quantity + 0", id="scan"),
        pytest.param(
            "DELETE FROM stock; INSERT INTO stock VALUES (1, 10) RETURNING quantity", id="insert"
        ),
        pytest.param(
            "INSERT INTO stock VALUES (1, 1) ON CONFLICT (id) "
            "DO UPDATE SET quantity = stock.quantity + 1 RETURNING quantity",
            id="upsert",
        ),
    ],
)
def test_lost_update_of_a_returned_value_is_listed(start_cluster, statement):
    editor, other = connect_two_clients(start_cluster, TWO_ROW_SETUP)
    run_until_visible(editor, statement)
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_value(editor, "SELECT quantity FROM stock WHERE id = 1") == 8
    assert fetch_lost_values(editor) == LOST_UPDATE


def test_lost_update_is_listed_after_unrelated_statements_at_another_node(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(TWO_ROW_SETUP)
    editor, other = [connect_as_own_client(cluster, index)[0] for index in (0, 1)]
    editor.execute(RETURNING_DECREMENT)
    editor.execute("INSERT INTO other VALUES (1)")
    editor.execute("TABLE other")
    editor.execute("SELECT * FROM stock WHERE id = 2")
    run_until_visible(editor, "UPDATE stock SET note = 'a' WHERE id = 1")
    run_until_visible(other, OTHER_WRITE)
    editor.execute("SELECT count(*) FROM other")
    editor.execute(f"BEGIN; {OVERWRITE}; ROLLBACK")
    editor.execute(f"BEGIN; {OVERWRITE}; SELECT * FROM stock WHERE id = 1; COMMIT")
    assert fetch_lost_values(editor) == LOST_UPDATE


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(["SELECT * FROM stock WHERE id = 1", OVERWRITE], id="lookup"),
        pytest.param(["TABLE stock", OVERWRITE], id="scan"),
        pytest.param([RETURNING_DECREMENT, OVERWRITE], id="returning"),
        pytest.param(
            ["UPDATE stock SET quantity = quantity * 2, note = 'a' WHERE id = 1"], id="mixed"
        ),
        pytest.param(
            [
                (
                    "INSERT INTO stock VALUES (1, 1) ON CONFLICT (id) "
                    "DO UPDATE SET quantity = greatest(stock.quantity, excluded.quantity)"
                )
            ],
            id="computed_upsert",
        ),
        pytest.param([f"BEGIN; {RETURNING_DECREMENT}; {OVERWRITE}; COMMIT"], id="transaction"),
        pytest.param(["UPDATE stock SET quantity = quantity * 2 WHERE id = 1"], id="computed"),
        pytest.param(["UPDATE stock SET note = 'a' WHERE id = 1"], id="other_column"),
        pytest.param(
            [
                f"BEGIN; SAVEPOINT start; {OVERWRITE}; ROLLBACK TO start",
                "UPDATE stock SET quantity = quantity * 2 WHERE id = 1; COMMIT",
            ],
            id="savepoint",
        ),
    ],
)
def test_write_that_does_not_use_an_outdated_value_is_no_conflict(start_cluster, statements):
    editor, other = connect_two_clients(start_cluster, TWO_ROW_SETUP)
    run_until_visible(editor, RETURNING_DECREMENT)
    run_until_visible(other, OTHER_WRITE)
    for statement in statements:
        editor.execute(statement)
    assert fetch_lost_values(editor) == []


def test_own_writes_of_a_returned_value_are_no_conflict(start_cluster):
    editor, other = connect_two_clients(start_cluster, TWO_ROW_SETUP)
    for write in [
        OTHER_WRITE,
        "UPDATE stock SET quantity = quantity + 3",
        "UPDATE stock SET quantity = quantity * 2",
        f"{RETURNING_DECREMENT}; UPDATE stock SET quantity = quantity * 2; UPDATE stock SET quantity = quantity + 1",
        "DELETE FROM stock; INSERT INTO stock VALUES (1, 20)",
        "DELETE FROM stock; INSERT INTO stock SELECT i, 30 FROM generate_series(1, 50000) i",
    ]:
        editor.execute(RETURNING_DECREMENT)
        run_until_visible(editor, write)
        run_until_visible(other, "UPDATE stock SET note = 'a' WHERE id = 1")
        editor.execute(OVERWRITE)
        assert fetch_lost_values(editor) == [], write


def test_pool_that_assigns_constants_with_returning_has_no_conflict(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(TWO_ROW_SETUP)
    pool = [cluster.connect(), cluster.connect()]
    pool[1].execute("INSERT INTO stock VALUES (3, 10) RETURNING id")
    for index in range(6):
        pool[index % 2].execute("UPDATE stock SET quantity = %s WHERE id = 3 RETURNING *", [index])
    assert fetch_lost_values(pool[0]) == []


def test_deletion_lists_a_value_that_has_changed_since_it_was_returned(start_cluster):
    editor, other = connect_two_clients(start_cluster, TWO_ROW_SETUP)
    run_until_visible(editor, RETURNING_DECREMENT)
    run_until_visible(other, OTHER_WRITE)
    editor.execute("DELETE FROM stock WHERE id = 1")
    assert [values["quantity"] for _, values in fetch_lost_values(editor)] == [5]


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE stock SET quantity = new.quantity FROM (VALUES (1, 8)) new (id, quantity) WHERE stock.id = new.id",
        "UPDATE stock SET quantity = CASE id WHEN 1 THEN 8 END WHERE id IN (1)",
        f"UPDATE stock SET note = concat(note, 'a') WHERE id = 1 RETURNING note; COMMIT; {OVERWRITE}",
    ],
    ids=["values", "case", "other_returned_column"],
)
def test_lost_update_of_a_returned_value_is_listed_for_each_form_of_a_write(
    start_cluster, statement
):
    editor, other = connect_two_clients(start_cluster, TWO_ROW_SETUP)
    run_until_visible(editor, RETURNING_DECREMENT)
    run_until_visible(other, OTHER_WRITE)
    editor.execute(statement)
    assert fetch_lost_values(editor) == LOST_UPDATE


@pytest.mark.parametrize(("is_other_write_first", "lost_quantity"), [(True, 10), (False, 5)])
def test_lost_update_of_a_returned_value_is_listed_after_an_own_computed_write(
    start_cluster, is_other_write_first, lost_quantity
):
    editor, other = connect_two_clients(start_cluster, TWO_ROW_SETUP)
    run_until_visible(editor, RETURNING_DECREMENT)
    writes = [(editor, "UPDATE stock SET quantity = quantity * 2"), (other, OTHER_WRITE)]
    for connection, statement in reversed(writes) if is_other_write_first else writes:
        run_until_visible(connection, statement)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": lost_quantity})]


def test_returned_values_of_each_type_are_equal_to_the_stored_ones(start_cluster):
    """The other session writes an equal row, which a judgement at the earlier cut would list."""
    values = {
        "char(5)": "'a '",
        "varchar(5)": "'a'",
        "bytea": "'a'",
        "real": "0.1",
        "float8": "'-0'",
        "numeric": "1.50",
        "numeric(6, 2)": "1.005",
        "timestamptz": "'2020-01-01 01:02:03.7'",
        "interval": "'1 month 30 hours'",
        "uuid": "'00000000-0000-0000-0000-000000000001'",
        "boolean": "NULL",
    }
    columns = ", ".join(f"c{index} {name}" for index, name in enumerate(values))
    editor, other = connect_two_clients(
        start_cluster, f"CREATE TABLE items (id int PRIMARY KEY, {columns})"
    )
    run_until_visible(
        editor, f"INSERT INTO items VALUES (1, {', '.join(values.values())}) RETURNING *"
    )
    run_until_visible(other, "UPDATE items SET c0 = c0")
    editor.execute("DELETE FROM items WHERE id = 1")
    assert fetch_lost_values(editor) == []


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
    editor, other = connect_two_clients(start_cluster, f"{STOCK_WITH_NOTE_SETUP}; {VIEW}")
    run_until_visible(editor, f"UPDATE stock SET note = 'second' {clauses}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize(
    "column",
    [pytest.param("row_index", id="control"), pytest.param("row index", id="internal_name")],
)
def test_returning_has_an_expression_beside_any_column_name(stores_connection, column):
    stores_connection.execute(f'CREATE TABLE imports (id int PRIMARY KEY, "{column}" int)')
    assert fetch_value(stores_connection, "INSERT INTO imports VALUES (1, 5) RETURNING id + 1") == 2


def test_returning_of_a_joined_write_has_a_named_argument(sales_connection):
    statement = """UPDATE stores SET region = 'east' FROM sales
                   WHERE sale_id = 3 AND stores.store_id = sales.store_id
                   RETURNING make_interval(days => amount, hours => stores.store_id)"""
    assert fetch_value(sales_connection, statement) == timedelta(days=10, hours=2)
