"""The actions of `ALTER`, and their order."""

import contextlib
import itertools

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value

SET_DEFAULT, DROP_DEFAULT = "ALTER quantity SET DEFAULT 5", "ALTER quantity DROP DEFAULT"


def run_alteration(connection, columns, actions):
    """Return the values of `quantity` in a row from before `actions` and in a new one, or the SQLSTATE."""
    with connection.transaction(force_rollback=True):
        connection.execute(f"CREATE TABLE stock (id int{columns}); INSERT INTO stock VALUES (1)")
        try:
            connection.execute(f"ALTER TABLE stock {', '.join(actions)}")
        except psycopg.Error as error:
            return error.sqlstate
        connection.execute("INSERT INTO stock VALUES (2)")
        return [
            value for (value,) in fetch_rows(connection, "SELECT quantity FROM stock ORDER BY id")
        ]


def test_result_does_not_depend_on_the_written_order(start_cluster):
    connection = start_cluster(node_count=1).connect(prepare_threshold=None)
    existing_column = ", quantity int DEFAULT 1"
    for columns, actions, expected in [
        ("", ["ADD quantity int DEFAULT 2", SET_DEFAULT, "ADD note text"], [2, 5]),
        ("", ["ADD quantity int DEFAULT 2", DROP_DEFAULT], "42703"),
        ("", ["ADD quantity text", "ALTER quantity TYPE text"], "42703"),
        ("", ["ADD quantity int", "DROP IF EXISTS quantity", SET_DEFAULT], [None, 5]),
        (existing_column, ["DROP quantity", "ADD quantity int DEFAULT 2", SET_DEFAULT], [2, 5]),
        (existing_column, [SET_DEFAULT, DROP_DEFAULT], [1, 5]),
        (existing_column, [SET_DEFAULT, "DROP quantity"], "42703"),
    ]:
        for permutation in itertools.permutations(actions):
            assert run_alteration(connection, columns, permutation) == expected, permutation


def test_one_statement_replaces_the_only_column_or_the_retention_column(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        """CREATE TABLE events (created_on date NOT NULL)
               WITH (retention_column = created_on, retention_period = '1 year');
           ALTER TABLE events ADD sold_on date NOT NULL DEFAULT '2100-01-01',
               SET (retention_column = sold_on), DROP created_on"""
    )
    assert [column.name for column in connection.execute("TABLE events").description] == ["sold_on"]


@pytest.mark.parametrize(
    "action", ["RENAME TO renamed", "SET (security_invoker = true)"], ids=["control", "option"]
)
def test_alter_view_succeeds_or_is_unsupported(events_connection, action):
    events_connection.execute("CREATE VIEW kinds AS SELECT kind FROM events")
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        events_connection.execute(f"ALTER VIEW kinds {action}")


@pytest.mark.parametrize(
    "actions",
    [
        "ADD value text DEFAULT 'new', DROP value, ALTER kind DROP DEFAULT",
        "ADD value text DEFAULT 'new', ALTER value DROP DEFAULT, DROP value",
    ],
    ids=["control", "same_column"],
)
def test_alter_table_drops_a_default_before_it_adds_a_column(parallel_events_connection, actions):
    parallel_events_connection.execute(f"ALTER TABLE events {actions}")
    assert (
        fetch_value(
            parallel_events_connection, "INSERT INTO events (id) VALUES (4) RETURNING value"
        )
        == "new"
    )


@pytest.mark.parametrize("is_drop_first", [False, True], ids=["drop_last", "control"])
def test_alter_table_drops_a_column_before_it_adds_one(item_sales_connection, is_drop_first):
    actions = ["ADD COLUMN IF NOT EXISTS item int DEFAULT 0", "DROP COLUMN item"]
    item_sales_connection.execute(
        f"ALTER TABLE sales {', '.join(sorted(actions, reverse=is_drop_first))}"
    )
    assert fetch_rows(item_sales_connection, "SELECT * FROM sales WHERE id = 1") == [
        (1, "north", 0)
    ]


def test_alter_table_drops_a_default_before_it_sets_one(item_sales_connection):
    item_sales_connection.execute(
        "ALTER TABLE sales ALTER item SET DEFAULT 2, ALTER item DROP DEFAULT"
    )
    assert fetch_rows(item_sales_connection, "INSERT INTO sales VALUES (5) RETURNING item") == [
        (2,)
    ]


@pytest.mark.parametrize(
    "actions",
    [
        "ALTER quantity SET DEFAULT 5, DROP quantity, ADD quantity int",
        "DROP quantity, ADD quantity int, ALTER quantity SET DEFAULT 5",
    ],
    ids=["default_first", "control"],
)
def test_alter_table_sets_a_default_after_it_replaces_the_column(start_cluster, actions):
    """PostgreSQL 15 runs drops, then additions, then SET DEFAULT."""
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    connection.execute(f"ALTER TABLE stock {actions}")
    assert fetch_rows(connection, "INSERT INTO stock VALUES (1) RETURNING quantity") == [(5,)]
