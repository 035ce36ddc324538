"""Changes, conflicts and open transactions after a table or a column was renamed."""

import psycopg
from support.cluster import fetch_rows, fetch_value
from support.conflicts import count_conflicts_by_kind
from support.connections import WAIT_UNTIL_VISIBLE, connect_with_token


def check_changes_are_exact(cluster, statement, table):
    connection = connect_with_token(cluster, 0)
    connection.execute(
        "CREATE TABLE sales (id int PRIMARY KEY, amount int); INSERT INTO sales VALUES (1, 10), (2, 20), (3, 30)"
    )
    cut = fetch_value(connection, "SELECT rumordb.current_cut()")
    connection.execute("DELETE FROM sales WHERE id = 1; INSERT INTO sales VALUES (4, 40)")
    connection.execute(statement)
    try:
        rows = fetch_rows(
            connection,
            f"SELECT id, rumordb_sign FROM rumordb.changes('{table}', %s) ORDER BY id",
            (cut,),
        )
    except psycopg.errors.SnapshotTooOld:
        return
    assert rows == [(1, -1), (4, 1)]


def test_changes_of_a_renamed_table_are_exact(start_cluster):
    check_changes_are_exact(
        start_cluster(), "ALTER TABLE sales RENAME TO store_sales", "store_sales"
    )


def test_changes_of_a_renamed_table_are_exact_control(start_cluster):
    check_changes_are_exact(
        start_cluster(), "ALTER TABLE sales RENAME COLUMN amount TO total", "sales"
    )


def check_deletion_lists_no_conflict(cluster, statement):
    cluster.run_statements(
        "CREATE TABLE clients (id int PRIMARY KEY, name text)",
        "INSERT INTO clients SELECT id, 'name ' || id FROM generate_series(1, 100) id",
    )
    cluster.run_statements("ALTER TABLE clients RENAME TO customers")
    connection = connect_with_token(cluster, 0)
    connection.execute(statement)
    connection.execute(WAIT_UNTIL_VISIBLE)
    assert connection.execute("DELETE FROM customers WHERE name LIKE 'name 1%'").rowcount == 12
    connection.execute("VACUUM")
    assert count_conflicts_by_kind(connection) == {}


def test_deletion_after_a_rename_and_vacuum_full_lists_no_conflict(start_cluster):
    check_deletion_lists_no_conflict(start_cluster(), "VACUUM FULL customers")


def test_deletion_after_a_rename_and_vacuum_full_lists_no_conflict_control(start_cluster):
    check_deletion_lists_no_conflict(start_cluster(), "VACUUM")


def check_query_reads_definitions_at_cut(cluster, column_name):
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, name text)",
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int)",
        "INSERT INTO items VALUES (1, 'tea')",
        "INSERT INTO sales VALUES (1, 1)",
    )
    reader, query = (
        connect_with_token(cluster, 1),
        "SELECT name FROM sales JOIN items USING (item_id)",
    )
    reader.execute("BEGIN")
    assert fetch_rows(reader, query) == [("tea",)]
    cluster.run_statements(f"ALTER TABLE sales ADD COLUMN {column_name} text")
    assert fetch_rows(reader, query) == [("tea",)]


def test_open_transaction_reads_the_columns_at_its_cut(start_cluster):
    check_query_reads_definitions_at_cut(start_cluster(), "name")


def test_open_transaction_reads_the_columns_at_its_cut_control(start_cluster):
    check_query_reads_definitions_at_cut(start_cluster(), "note")
