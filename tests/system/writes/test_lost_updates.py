"""Each lost update is listed as a conflict."""

import pytest
from support.cluster import fetch_rows, fetch_value
from support.conflicts import CONFLICT_QUERY, count_conflicts, fetch_lost_values, list_conflicts
from support.connections import connect_two_clients, run_all_until_visible, run_until_visible
from support.datasets import CREATE_TOTALS, DECREMENT, OTHER_WRITE, OVERWRITE, STOCK_WITH_NOTE_SETUP

SELECT_QUANTITY = "SELECT quantity FROM stock WHERE id = 1"


# A lost update is not listed.


def count_conflicts_after_lost_update(start_cluster, statement):
    """Two connections select the quantity 10. One writes 8, and then the other runs `statement`, which writes 9."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, store int, quantity int)",
        "INSERT INTO stock VALUES (1, 7, 10)",
        "CREATE TABLE requests (id int PRIMARY KEY)",
    )
    first_connection, second_connection = cluster.connect(), cluster.connect()
    for connection in (first_connection, second_connection):
        assert fetch_value(connection, "SELECT quantity FROM stock WHERE id = 1") == 10
    first_connection.execute("UPDATE stock SET quantity = 8 WHERE id = 1")
    second_connection.execute(statement)
    assert fetch_value(second_connection, "SELECT quantity FROM stock") == 9
    return count_conflicts(second_connection)


@pytest.fixture
def connections(start_cluster):
    """Two autocommit connections of different roles at different nodes."""
    cluster = start_cluster()
    cluster.create_roles("first_role", "second_role")
    return cluster.connect(0, "first_role"), cluster.connect(1, "second_role")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE stock SET quantity = 9 WHERE id = 1 AND store = 7",
        "BEGIN; INSERT INTO requests VALUES (1) ON CONFLICT DO NOTHING; UPDATE stock SET quantity = 9 WHERE id = 1; COMMIT",
    ],
    ids=["predicate_on_another_column", "beside_on_conflict_do_nothing"],
)
def test_write_of_a_selected_row_lists_the_value_that_it_has_not_seen(start_cluster, statement):
    """A write is judged against the cut at which its connection selected the row, also within one pool."""
    assert count_conflicts_after_lost_update(start_cluster, statement) == 1


def test_control_write_by_key_of_a_selected_row_lists_the_value_that_it_has_not_seen(start_cluster):
    """A control, with a statement by key."""
    assert (
        count_conflicts_after_lost_update(
            start_cluster, "UPDATE stock SET quantity = 9 WHERE id = 1"
        )
        == 1
    )


@pytest.mark.parametrize(
    "values",
    [["9"], ["coalesce(9, sold)"], ["CASE WHEN id = 1 THEN 9 ELSE sold END"], ["sold + 1", "9"]],
    ids=["constant", "coalesce", "case", "after_own_increment"],
)
def test_constant_in_any_spelling_lists_the_value_that_it_has_not_seen(start_cluster, values):
    """The client has selected 10 and writes 9, over the 8 of another connection."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(CREATE_TOTALS, "INSERT INTO totals VALUES (1, 10)")
    connection = cluster.connect()
    connection.execute("SELECT sold FROM totals WHERE id = 1")
    cluster.run_statements("UPDATE totals SET sold = 8 WHERE id = 1")
    for value in values:
        connection.execute(f"UPDATE totals SET sold = {value} WHERE id = 1")
    assert fetch_rows(connection, CONFLICT_QUERY)


@pytest.mark.parametrize(
    ("value", "later_query"),
    [
        ("9", "SELECT * FROM totals WHERE id = 1"),
        ("9", "SELECT sum(sold) FROM totals"),
        ("(SELECT sold FROM (VALUES (1, 9)) v (i, sold) WHERE i = id)", "SELECT 1"),
    ],
)
def test_query_after_a_write_does_not_hide_its_conflict(start_cluster, value, later_query):
    cluster = start_cluster()
    cluster.run_statements(CREATE_TOTALS, "INSERT INTO totals VALUES (1, 10, 0), (2, 10, 0)")
    connection = cluster.connect()
    connection.execute("SELECT sold FROM totals WHERE id = 1")
    cluster.run_statements("UPDATE totals SET sold = 3 WHERE id = 1", index=1)
    with connection.transaction():
        connection.execute(f"UPDATE totals SET sold = {value} WHERE id = 1")
        connection.execute(later_query)
        connection.execute("SELECT sold FROM totals WHERE id = 2")
    # The last query is the source of the second write. The first overwrites an own value.
    cluster.run_statements("UPDATE totals SET sold = 4 WHERE id = 2", index=1)
    connection.execute("UPDATE totals SET sold = 8 WHERE id = 1")
    connection.execute("UPDATE totals SET sold = 9 WHERE id = 2")
    assert sorted(fetch_rows(connection, CONFLICT_QUERY)) == [
        ("concurrent_update", '{"sold": 3}'),
        ("concurrent_update", '{"sold": 4}'),
    ]


@pytest.mark.parametrize(
    "query", ["SELECT count(*) FROM totals", "SELECT * FROM totals WHERE id = 1"]
)
def test_deletion_of_a_row_that_is_newer_than_a_query_is_no_conflict(start_cluster, query):
    cluster = start_cluster()
    cluster.run_statements(CREATE_TOTALS)
    connection = cluster.connect()
    connection.execute(query)
    cluster.run_statements("INSERT INTO totals VALUES (1, 10, 0)")
    assert fetch_rows(connection, "DELETE FROM totals WHERE id = 1 RETURNING sold") == [(10,)]
    assert fetch_rows(connection, CONFLICT_QUERY) == []
    connection.execute("INSERT INTO totals VALUES (1, 10, 0)")
    connection.execute(query)
    cluster.run_statements("UPDATE totals SET sold = 3 WHERE id = 1")
    connection.execute("DELETE FROM totals WHERE id = 1")
    assert [kind for kind, _ in fetch_rows(connection, CONFLICT_QUERY)] == ["concurrent_delete"]


@pytest.mark.parametrize(
    "reload",
    [
        "TRUNCATE totals; INSERT INTO totals VALUES (1, 3, 0)",
        (
            f"{CREATE_TOTALS.replace('totals', 'staged')}; INSERT INTO staged VALUES (1, 3, 0); "
            "DROP TABLE totals; ALTER TABLE staged RENAME TO totals"
        ),
    ],
    ids=["truncate", "swap"],
)
@pytest.mark.parametrize("is_own_reload", [False, True])
def test_write_of_a_row_that_was_selected_before_a_reload(start_cluster, reload, is_own_reload):
    cluster = start_cluster()
    cluster.run_statements(CREATE_TOTALS, "INSERT INTO totals VALUES (1, 10, 0)")
    connection = cluster.connect()
    connection.execute("SELECT sold FROM totals WHERE id = 1")
    connection.execute(reload) if is_own_reload else cluster.run_statements(reload, index=1)
    connection.execute("UPDATE totals SET sold = 9 WHERE id = 1")
    expected = [] if is_own_reload else [("concurrent_update", '{"sold": 3}')]
    assert fetch_rows(connection, CONFLICT_QUERY) == expected
    assert fetch_value(connection, "SELECT sold FROM totals") == 9


with_read_statement = pytest.mark.parametrize(
    "read_statement",
    [f"{DECREMENT} RETURNING quantity", f"{DECREMENT}; {SELECT_QUANTITY}"],
    ids=["returning", "control"],
)


@with_read_statement
def test_lost_update_is_listed_if_it_precedes_the_commit_of_the_read(start_cluster, read_statement):
    editor, other = connect_two_clients(start_cluster, STOCK_WITH_NOTE_SETUP)
    editor.execute(f"BEGIN; {read_statement}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute("COMMIT")
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 4})]


@with_read_statement
def test_lost_update_is_listed_after_an_own_increment(start_cluster, read_statement):
    editor, other = connect_two_clients(start_cluster, STOCK_WITH_NOTE_SETUP)
    run_until_visible(editor, read_statement)
    run_until_visible(other, OTHER_WRITE)
    editor.execute(DECREMENT)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 4})]


@with_read_statement
def test_own_value_is_not_listed_beside_a_lost_update(start_cluster, read_statement):
    editor, other = connect_two_clients(start_cluster, STOCK_WITH_NOTE_SETUP)
    editor.execute(read_statement)
    run_until_visible(editor, "UPDATE stock SET note = 'second' WHERE id = 1")
    run_until_visible(other, OTHER_WRITE)
    editor.execute("UPDATE stock SET quantity = 8, note = 'third' WHERE id = 1")
    assert all("note" not in values for _, values in fetch_lost_values(editor))


@pytest.mark.parametrize(
    "query", ["SELECT * FROM items WHERE id = 2", "SELECT 1"], ids=["selected", "control"]
)
def test_insert_beside_a_lost_update_has_seen_an_earlier_deletion(start_cluster, query):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "INSERT INTO items VALUES (1, 10), (2, 20)",
    )
    connection = cluster.connect()
    connection.execute(query)
    cluster.run_statements("DELETE FROM items", "INSERT INTO items VALUES (2, 21)")
    connection.execute("DELETE FROM items; INSERT INTO items VALUES (1, 12), (2, 22)")
    assert fetch_rows(connection, "TABLE items ORDER BY id") == [(1, 12), (2, 22)]
    assert ('{"id": 1}',) not in fetch_rows(connection, "SELECT primary_key FROM system.conflicts")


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
    run_all_until_visible(
        second,
        f"CREATE TABLE accounts (id int PRIMARY KEY, balance {column_type})",
        "INSERT INTO accounts VALUES (1, 10)",
    )
    assert fetch_value(first, "SELECT balance FROM accounts WHERE id = 1") == 10
    run_all_until_visible(first, f"UPDATE accounts SET balance = {expression} WHERE id = 1")
    run_all_until_visible(second, "UPDATE accounts SET balance = balance + 100 WHERE id = 1")
    run_all_until_visible(first, "UPDATE accounts SET balance = 20 WHERE id = 1")
    assert list_conflicts(first)


@pytest.mark.parametrize(
    "query", ["SELECT * FROM stock WHERE id > 1", "SELECT 1"], ids=["other_rows", "control"]
)
def test_lost_update_is_listed_after_a_scan_that_omits_its_row(connections, query):
    first, second = connections
    run_all_until_visible(
        second,
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 10), (2, 10)",
    )
    first.execute("SELECT * FROM stock WHERE id = 1")
    run_all_until_visible(second, "UPDATE stock SET quantity = 50 WHERE id = 1")
    run_all_until_visible(first, query, "UPDATE stock SET quantity = 9 WHERE id = 1")
    assert list_conflicts(first)


def test_write_of_a_selected_row_is_a_conflict_only_if_another_connection_has_changed_it(
    start_cluster,
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE events (id int PRIMARY KEY, quantity int)")
    update = "UPDATE {table} SET quantity = 9 WHERE id = 1"
    sequences = [
        ["DELETE FROM {table} WHERE label = 'tea'"],
        ["UPDATE {table} SET quantity = 9, label = upper(label) WHERE id = 1"],
        ["UPDATE {table} SET label = 'chai' WHERE id = 1", update],
        ["INSERT INTO events SELECT id, quantity FROM {table}", update],
        ["INSERT INTO events SELECT generate_series(10, 20000), 0", update],
        [
            "INSERT INTO {table} SELECT generate_series(10, 20000), 'mate', 0",
            "UPDATE {table} SET label = 'chai'",
            "UPDATE {table} SET label = 'cocoa', quantity = 9",
        ],
        [
            "INSERT INTO {table} VALUES (2, 'mate', 1)",
            "UPDATE {table} SET quantity = 9 WHERE id IN (1, 2)",
        ],
    ]
    for index, statements in enumerate(sequences):
        for is_changed in (False, True):
            table, connection = f"stock_{index}_{int(is_changed)}", cluster.connect()
            connection.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, label text, quantity int)"
            )
            connection.execute(f"INSERT INTO {table} VALUES (1, 'tea', 10)")
            connection.execute(f"SELECT * FROM {table}")
            if is_changed:
                cluster.connect().execute(f"UPDATE {table} SET quantity = 8 WHERE id = 1")
            for statement in statements:
                connection.execute(statement.format(table=table))
            conflicts = fetch_rows(
                connection,
                "SELECT lost_values FROM system.conflicts WHERE table_name = %s",
                [table],
            )
            if is_changed:
                assert any('"quantity": 8' in lost_values for (lost_values,) in conflicts), (
                    statements
                )
            else:
                assert conflicts == [], statements
