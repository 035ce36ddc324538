"""DDL of another client beside an open transaction."""

from contextlib import suppress

import psycopg
import pytest
from conftest import fetch_value


def connect_two_clients(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.create_roles("writer")
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, unused int)",
        "CREATE TABLE staging (id int PRIMARY KEY, unused int)",
    )
    return cluster, cluster.connect(role="writer")


@pytest.mark.parametrize("table_name", ["sales", pytest.param("staging", id="control")])
def test_inserts_succeed_beside_the_drop_of_an_unused_column(start_cluster, table_name):
    cluster, writer = connect_two_clients(start_cluster)
    writer.execute("BEGIN; INSERT INTO sales (id) VALUES (1)")
    cluster.run_statements(f"ALTER TABLE {table_name} DROP COLUMN unused")
    writer.execute("INSERT INTO sales (id) VALUES (2); COMMIT")
    assert fetch_value(writer, "SELECT count(*) FROM sales") == 2


@pytest.mark.parametrize(
    ("column_type", "row_count"),
    [("int", 50_000), ("timestamptz DEFAULT now()", 1), pytest.param("int", 1, id="control")],
)
def test_transaction_counts_its_rows_beside_a_new_column(start_cluster, column_type, row_count):
    cluster, writer = connect_two_clients(start_cluster)
    writer.execute("BEGIN; SELECT count(*) FROM sales")
    cluster.run_statements(f"ALTER TABLE sales ADD COLUMN added {column_type}")
    writer.execute(f"INSERT INTO sales (id) SELECT generate_series(1, {row_count})")
    assert fetch_value(writer, "SELECT count(*) FROM sales") == row_count


@pytest.mark.parametrize(
    "statement",
    [
        "SAVEPOINT attempt; ROLLBACK TO attempt",
        "CREATE TEMPORARY TABLE scratch (id int)",
        pytest.param("SAVEPOINT attempt", id="control"),
    ],
)
def test_inserts_do_not_span_a_swap_after_an_unrelated_statement(start_cluster, statement):
    cluster, writer = connect_two_clients(start_cluster)
    writer.execute(f"BEGIN; INSERT INTO sales VALUES (1); {statement}")
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO old_sales; ALTER TABLE staging RENAME TO sales"
    )
    with suppress(psycopg.errors.SerializationFailure):
        writer.execute("INSERT INTO sales VALUES (2)")
    writer.execute("COMMIT")
    assert fetch_value(writer, "SELECT count(*) FROM sales") in (0, 2)


def test_drop_of_an_uncommitted_table_keeps_or_lists_the_row_of_an_equal_one(start_cluster):
    cluster, writer = connect_two_clients(start_cluster)
    statement = "CREATE TABLE returns (id int PRIMARY KEY)"
    writer.execute(f"BEGIN; {statement}")
    cluster.run_statements(statement, "INSERT INTO returns VALUES (1)")
    writer.execute("DROP TABLE returns; COMMIT")
    assert fetch_value(writer, "SELECT to_regclass('returns') IS NOT NULL") or fetch_value(
        writer, "SELECT count(*) FROM system.conflicts"
    )


def test_overlapping_first_loads_of_a_table_without_a_key_count_once(start_cluster):
    cluster, writer = connect_two_clients(start_cluster)
    job = "DROP TABLE IF EXISTS report; CREATE TABLE report (total int); INSERT INTO report VALUES (30)"
    writer.execute(f"BEGIN; {job}")
    cluster.run_statements(job)
    with suppress(psycopg.errors.SerializationFailure):
        writer.execute("COMMIT")
    assert fetch_value(writer, "SELECT sum(total) FROM report") == 30
