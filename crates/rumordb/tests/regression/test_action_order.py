"""The order in which the actions of one ALTER TABLE run. Each expected result is that of PostgreSQL 15."""

import itertools

import psycopg
from conftest import fetch_rows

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
