"""Acknowledged values that must be either in their table or in system.conflicts."""

import pytest
from conftest import fetch_rows, fetch_value


@pytest.fixture
def connections(start_cluster):
    """Two autocommit connections of different roles at different nodes."""
    cluster = start_cluster()
    cluster.create_roles("first_role", "second_role")
    return cluster.connect(0, "first_role"), cluster.connect(1, "second_role")


def run_until_visible(connection, *statements):
    for statement in (*statements, "CALL rumordb.wait_until_visible()"):
        connection.execute(statement)


def list_conflicts(connection):
    return fetch_rows(connection, "SELECT kind, primary_key, lost_values FROM system.conflicts")


@pytest.mark.parametrize("quantity", [1, 2], ids=["equal_values", "control"])
def test_key_change_onto_an_existing_key_lists_the_replaced_row(connections, quantity):
    connection, _ = connections
    run_until_visible(
        connection,
        "CREATE TABLE stock (store int, item int, quantity int, PRIMARY KEY (store, item))",
        f"INSERT INTO stock VALUES (1, 7, 1), (2, 7, {quantity})",
        "UPDATE stock SET store = 2 WHERE store = 1",
    )
    total = fetch_value(connection, "SELECT sum(quantity) FROM stock")
    assert total == 1 + quantity or list_conflicts(connection)


@pytest.mark.parametrize("other_quantity", [0, 1], ids=["zero_divisor", "control"])
def test_upsert_increment_counts_beside_a_new_row_whose_assignment_would_fail(
    connections, other_quantity
):
    first, second = connections
    run_until_visible(
        first, "CREATE TABLE totals (id int PRIMARY KEY, quantity int, cents int, last_price int)"
    )
    upsert = """INSERT INTO totals VALUES {} ON CONFLICT (id) DO UPDATE
        SET quantity = totals.quantity + coalesce(EXCLUDED.quantity, 0),
            last_price = EXCLUDED.cents / EXCLUDED.quantity"""
    first.execute("BEGIN")
    first.execute(upsert.format(f"(1, 2, 10, 5), (2, {other_quantity}, 0, 0)"))
    run_until_visible(second, upsert.format("(1, 2, 10, 5)"))
    run_until_visible(first, "COMMIT")
    quantity = fetch_value(first, "SELECT quantity FROM totals WHERE id = 1")
    assert quantity == 4, f"conflicts: {list_conflicts(first)}"


@pytest.mark.parametrize(
    ("column_type", "expression"),
    [
        pytest.param("double precision", "balance + 1", id="float_increment"),
        pytest.param("int", "coalesce(balance, 0) + 1", id="coalesce"),
        pytest.param("int", "greatest(balance - 1, 0)", id="greatest"),
        pytest.param("int", "balance + 1", id="control"),
    ],
)
def test_lost_update_is_listed_after_an_own_computed_write(connections, column_type, expression):
    first, second = connections
    run_until_visible(
        second,
        f"CREATE TABLE accounts (id int PRIMARY KEY, balance {column_type})",
        "INSERT INTO accounts VALUES (1, 10)",
    )
    assert fetch_value(first, "SELECT balance FROM accounts WHERE id = 1") == 10
    run_until_visible(first, f"UPDATE accounts SET balance = {expression} WHERE id = 1")
    run_until_visible(second, "UPDATE accounts SET balance = balance + 100 WHERE id = 1")
    run_until_visible(first, "UPDATE accounts SET balance = 20 WHERE id = 1")
    assert list_conflicts(first)


@pytest.mark.parametrize("clause", ["ON CONFLICT DO NOTHING", ""], ids=["do_nothing", "control"])
def test_upsert_of_a_key_that_was_selected_as_absent_lists_the_concurrent_row(connections, clause):
    first, second = connections
    run_until_visible(
        second,
        "CREATE TABLE balances (id int PRIMARY KEY, cents int)",
        "CREATE TABLE requests (id int PRIMARY KEY)",
    )
    assert fetch_rows(first, "SELECT cents FROM balances WHERE id = 1") == []
    run_until_visible(second, "INSERT INTO balances VALUES (1, 50)")
    run_until_visible(
        first,
        "BEGIN",
        f"INSERT INTO requests VALUES (1) {clause}",
        "INSERT INTO balances VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET cents = EXCLUDED.cents",
        "COMMIT",
    )
    assert list_conflicts(first)


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO totals VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET quantity = 55",
        "UPDATE totals SET quantity = 55 WHERE id = 1",
    ],
    ids=["upsert", "control"],
)
def test_write_beside_a_truncate_is_listed_with_its_assigned_value(connections, statement):
    job, writer = connections
    run_until_visible(
        job,
        "CREATE TABLE totals (id int PRIMARY KEY, quantity int)",
        "INSERT INTO totals VALUES (1, 9)",
    )
    with writer.transaction():
        writer.execute(statement)
        run_until_visible(job, "TRUNCATE totals")
    assert '"quantity": 55' in str(list_conflicts(writer))


def test_concurrent_key_changes_onto_one_key_list_the_replaced_row(connections):
    first, second = connections
    run_until_visible(
        first,
        "CREATE TABLE stock (store int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (0, 5), (1, 5)",
        "UPDATE stock SET store = store + 1",
    )
    assert list_conflicts(first) == []
    first.execute("BEGIN; UPDATE stock SET store = 3 WHERE store = 1")
    run_until_visible(second, "UPDATE stock SET store = 3 WHERE store = 2")
    run_until_visible(first, "COMMIT")
    assert fetch_rows(first, "SELECT * FROM stock") == [(3, 5)]
    assert [kind for kind, *_ in list_conflicts(first)] == ["duplicate_key"]


@pytest.mark.parametrize(
    "query", ["SELECT * FROM stock WHERE id > 1", "SELECT 1"], ids=["other_rows", "control"]
)
def test_lost_update_is_listed_after_a_scan_that_omits_its_row(connections, query):
    first, second = connections
    run_until_visible(
        second,
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 10), (2, 10)",
    )
    first.execute("SELECT * FROM stock WHERE id = 1")
    run_until_visible(second, "UPDATE stock SET quantity = 50 WHERE id = 1")
    run_until_visible(first, query, "UPDATE stock SET quantity = 9 WHERE id = 1")
    assert list_conflicts(first)


@pytest.mark.parametrize(
    "statement", ["INSERT INTO archive VALUES (9)", "SELECT 1"], ids=["other_commit", "control"]
)
def test_row_that_a_copy_has_missed_is_listed_by_a_later_drop(connections, statement):
    job, writer = connections
    run_until_visible(
        job, "CREATE TABLE inbox (id int PRIMARY KEY)", "CREATE TABLE archive (id int PRIMARY KEY)"
    )
    writer.execute("BEGIN; INSERT INTO inbox VALUES (1)")
    run_until_visible(job, "ALTER TABLE inbox RENAME TO old_inbox; CREATE TABLE inbox (id int)")
    job.execute("INSERT INTO archive SELECT * FROM old_inbox")
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, statement, "DROP TABLE old_inbox")
    assert list_conflicts(job)
