"""Valid writes that depend on DDL whose only copy was destroyed."""

import shutil
import time

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until

STATEMENTS = [
    "CREATE TABLE created (id int PRIMARY KEY)",
    "TRUNCATE truncated",
    "ALTER TABLE extended ADD COLUMN price int",
]


@pytest.fixture
def connections(start_cluster):
    """The session that has written after the void DDL, and an independent one."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE truncated (id int PRIMARY KEY)",
        "INSERT INTO truncated VALUES (1)",
        "CREATE TABLE extended (id int PRIMARY KEY)",
        "CREATE TABLE narrowed (id int PRIMARY KEY, price int NOT NULL)",
    )
    cluster.partition_nodes(0)
    isolated_writer, writer = cluster.connect(0), cluster.connect(1)
    isolated_writer.execute("; ".join([*STATEMENTS, "ALTER TABLE narrowed DROP COLUMN price"]))
    token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute(
        "INSERT INTO created VALUES (2); INSERT INTO truncated VALUES (2);"
        "INSERT INTO extended VALUES (2, 5); INSERT INTO narrowed VALUES (2)"
    )
    cluster.kill_nodes(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    for index in (1, 2):
        reader = cluster.connect(index)
        reader.execute("SET rumordb.session_token = ''")
        wait_until(lambda reader=reader: fetch_rows(reader, "SELECT * FROM extended") == [(2,)], 60)
    return writer, reader


def test_writes_that_depend_on_void_ddl_stay_conflicts_after_equal_ddl(connections):
    writer, reader = connections
    with pytest.raises(psycopg.Error, match="which was lost"):
        writer.execute("SELECT * FROM created")
    with pytest.raises(psycopg.errors.UndefinedTable):
        writer.execute("SELECT * FROM created")
    conflict_query = "SELECT table_name, kind FROM system.conflicts ORDER BY table_name"
    expected_conflicts = [
        ("created", "dropped_table"),
        ("extended", "dropped_column"),
        ("truncated", "dropped_table"),
    ]
    assert fetch_rows(reader, conflict_query) == expected_conflicts
    assert fetch_rows(reader, "SELECT * FROM truncated") == [(1,)]

    for statement in STATEMENTS:
        reader.execute(statement)
    tables = ("created", "truncated", "extended")
    assert [fetch_rows(reader, f"SELECT * FROM {name}") for name in tables] == [[], [], [(2, None)]]
    assert fetch_rows(reader, conflict_query) == expected_conflicts


def test_update_by_key_repairs_a_row_after_a_void_drop_column(connections):
    _, reader = connections
    reader.execute("UPDATE narrowed SET price = 3 WHERE id = 2")
    assert fetch_rows(reader, "SELECT * FROM narrowed") == [(2, 3)]


def test_row_without_a_required_value_is_readable_after_a_void_drop_column(connections):
    _, reader = connections
    assert fetch_rows(reader, "SELECT * FROM narrowed") == [(2, None)]
    assert fetch_rows(reader, "SELECT id FROM narrowed WHERE price IS NULL") == [(2,)]


def test_drop_column_that_follows_its_dependent_insert_leaves_no_conflict(start_cluster):
    """The column is nullable for as long as only the insert has arrived."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE narrowed (id int PRIMARY KEY, price int NOT NULL)")
    cluster.partition_nodes(0)
    isolated_writer, writer = cluster.connect(0), cluster.connect(1)
    isolated_writer.execute("ALTER TABLE narrowed DROP COLUMN price")
    token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO narrowed VALUES (2)")
    time.sleep(4)
    cluster.heal_partition()
    writer.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(writer, "SELECT * FROM narrowed") == [(2,)]
    assert fetch_rows(writer, "SELECT kind FROM system.conflicts") == []
