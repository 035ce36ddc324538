"""A write of a value that its connection has read from a RETURNING clause."""

import pytest
from conftest import fetch_value
from test_definitions import (
    connect_as_own_client,
    connect_two_clients,
    fetch_lost_values,
    run_until_visible,
)

SETUP = (
    "CREATE TABLE stock (id int PRIMARY KEY, quantity int, note text); "
    "CREATE TABLE other (id int PRIMARY KEY); INSERT INTO stock VALUES (1, 10), (2, 10)"
)
DECREMENT = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1 RETURNING quantity"
OTHER_WRITE = "UPDATE stock SET quantity = 5 WHERE id = 1"
OVERWRITE = "UPDATE stock SET quantity = 8 WHERE id = 1"
LOST_UPDATE = [("concurrent_update", {"quantity": 5})]


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(DECREMENT, id="increment"),
        pytest.param(f"BEGIN; {DECREMENT}; COMMIT", id="transaction"),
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
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, statement)
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_value(editor, "SELECT quantity FROM stock WHERE id = 1") == 8
    assert fetch_lost_values(editor) == LOST_UPDATE


def test_lost_update_is_listed_after_unrelated_statements_at_another_node(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(SETUP)
    editor, other = [connect_as_own_client(cluster, index)[0] for index in (0, 1)]
    editor.execute(DECREMENT)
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
        pytest.param([DECREMENT, OVERWRITE], id="returning"),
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
        pytest.param([f"BEGIN; {DECREMENT}; {OVERWRITE}; COMMIT"], id="transaction"),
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
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, DECREMENT)
    run_until_visible(other, OTHER_WRITE)
    for statement in statements:
        editor.execute(statement)
    assert fetch_lost_values(editor) == []


def test_own_writes_of_a_returned_value_are_no_conflict(start_cluster):
    editor, other = connect_two_clients(start_cluster, SETUP)
    for write in [
        OTHER_WRITE,
        "UPDATE stock SET quantity = quantity + 3",
        "UPDATE stock SET quantity = quantity * 2",
        f"{DECREMENT}; UPDATE stock SET quantity = quantity * 2; UPDATE stock SET quantity = quantity + 1",
        "DELETE FROM stock; INSERT INTO stock VALUES (1, 20)",
        "DELETE FROM stock; INSERT INTO stock SELECT i, 30 FROM generate_series(1, 50000) i",
    ]:
        editor.execute(DECREMENT)
        run_until_visible(editor, write)
        run_until_visible(other, "UPDATE stock SET note = 'a' WHERE id = 1")
        editor.execute(OVERWRITE)
        assert fetch_lost_values(editor) == [], write


def test_pool_that_assigns_constants_with_returning_has_no_conflict(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(SETUP)
    pool = [cluster.connect(), cluster.connect()]
    pool[1].execute("INSERT INTO stock VALUES (3, 10) RETURNING id")
    for index in range(6):
        pool[index % 2].execute("UPDATE stock SET quantity = %s WHERE id = 3 RETURNING *", [index])
    assert fetch_lost_values(pool[0]) == []


def test_deletion_lists_a_value_that_has_changed_since_it_was_returned(start_cluster):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, DECREMENT)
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
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, DECREMENT)
    run_until_visible(other, OTHER_WRITE)
    editor.execute(statement)
    assert fetch_lost_values(editor) == LOST_UPDATE


@pytest.mark.parametrize(("is_other_write_first", "lost_quantity"), [(True, 10), (False, 5)])
def test_lost_update_of_a_returned_value_is_listed_after_an_own_computed_write(
    start_cluster, is_other_write_first, lost_quantity
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, DECREMENT)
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
