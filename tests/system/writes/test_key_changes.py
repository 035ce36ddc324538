"""Updates of a primary key beside concurrent writes."""

import pytest
from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_lost_values, list_conflicts, run_concurrently
from support.connections import connect_two_clients, run_all_until_visible, run_until_visible
from support.datasets import VISITORS_SETUP
from support.renames import ROTATION_SETUP


@pytest.fixture
def connections(start_cluster):
    """Two autocommit connections of different roles at different nodes."""
    cluster = start_cluster()
    cluster.create_roles("first_role", "second_role")
    return cluster.connect(0, "first_role"), cluster.connect(1, "second_role")


@pytest.mark.parametrize("is_insert_last", [True, False], ids=["insert_last", "control"])
def test_key_change_beside_an_equal_insert_is_listed(start_cluster, is_insert_last):
    first, second = connect_two_clients(
        start_cluster,
        "CREATE TABLE stock (store int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 5)",
    )
    statements = ["UPDATE stock SET store = 3 WHERE store = 1", "INSERT INTO stock VALUES (3, 5)"]
    earlier, later = statements if is_insert_last else reversed(statements)
    first.execute(f"BEGIN; {later}")
    run_until_visible(second, earlier)
    run_until_visible(first, "COMMIT")
    assert fetch_rows(first, "TABLE stock") == [(3, 5)]
    assert fetch_lost_values(first)


@pytest.mark.parametrize("is_concurrent", [True, False], ids=["concurrent", "control"])
def test_equal_key_changes_of_one_row_are_no_duplicate_key(start_cluster, is_concurrent):
    first, second = connect_two_clients(
        start_cluster, f"{ROTATION_SETUP}; INSERT INTO orders VALUES (1)"
    )
    statement = "UPDATE orders SET id = 3 WHERE id = 1"
    first.execute(f"BEGIN; {statement}")
    if not is_concurrent:
        run_until_visible(first, "COMMIT")
    run_until_visible(second, statement)
    run_until_visible(first, "COMMIT")
    assert fetch_rows(first, "TABLE orders") == [(3,)]
    assert "duplicate_key" not in [kind for kind, _ in fetch_lost_values(first)]


@pytest.mark.parametrize("quantity", [1, 2], ids=["equal_values", "control"])
def test_key_change_onto_an_existing_key_lists_the_replaced_row(connections, quantity):
    connection, _ = connections
    run_all_until_visible(
        connection,
        "CREATE TABLE stock (store int, item int, quantity int, PRIMARY KEY (store, item))",
        f"INSERT INTO stock VALUES (1, 7, 1), (2, 7, {quantity})",
        "UPDATE stock SET store = 2 WHERE store = 1",
    )
    total = fetch_value(connection, "SELECT sum(quantity) FROM stock")
    assert total == 1 + quantity or list_conflicts(connection)


def test_concurrent_key_changes_onto_one_key_list_the_replaced_row(connections):
    first, second = connections
    run_all_until_visible(
        first,
        "CREATE TABLE stock (store int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (0, 5), (1, 5)",
        "UPDATE stock SET store = store + 1",
    )
    assert list_conflicts(first) == []
    first.execute("BEGIN; UPDATE stock SET store = 3 WHERE store = 1")
    run_all_until_visible(second, "UPDATE stock SET store = 3 WHERE store = 2")
    run_all_until_visible(first, "COMMIT")
    assert fetch_rows(first, "SELECT * FROM stock") == [(3, 5)]
    assert [kind for kind, *_ in list_conflicts(first)] == ["duplicate_key"]


@pytest.mark.parametrize(
    ("later_statement", "expected_kinds"),
    [
        ("INSERT INTO visitors VALUES (3, 'old', 100) ON CONFLICT DO NOTHING", ["skipped_insert"]),
        ("UPDATE visitors SET id = 3 WHERE id = 2", ["duplicate_key"]),
        ("UPDATE visitors SET id = 3 WHERE id = 1", ["concurrent_key_change"]),
    ],
    ids=["do_nothing", "other_old_key", "equal_old_key"],
)
def test_equal_row_beside_a_key_change_is_a_duplicate_unless_it_is_the_same_row(
    start_cluster, later_statement, expected_kinds
):
    setup = f"{VISITORS_SETUP}, (2, 'old', 100)"
    change = "UPDATE visitors SET id = 3 WHERE id = 1"
    _, conflicts = run_concurrently(start_cluster, setup, change, later_statement)
    assert [kind for kind, _ in conflicts] == expected_kinds


def test_equal_row_after_a_key_change_is_a_conflict_only_without_do_nothing(start_cluster):
    connection, _ = connect_two_clients(start_cluster, VISITORS_SETUP)
    run_until_visible(connection, "UPDATE visitors SET id = 3 WHERE id = 1")
    insert = "INSERT INTO visitors VALUES (3, 'old', 100)"
    run_until_visible(connection, f"{insert} ON CONFLICT DO NOTHING")
    assert fetch_lost_values(connection) == []
    run_until_visible(connection, insert)
    assert [kind for kind, _ in fetch_lost_values(connection)] == ["duplicate_key"]
