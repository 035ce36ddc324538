"""A write stays within the memory limit, however much wider the table's rows are than its input."""

from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_value
from support.connections import try_statement
from support.resources import assert_memory_is_within_limit

ROW_COUNT, WIDE_COLUMN_COUNT = 20_000, 1500
NEW_IDS = f"SELECT generate_series({ROW_COUNT + 1}, {2 * ROW_COUNT})"


def start_cluster_with_table(start_cluster, column_count):
    cluster = start_cluster(1, memory_mib=256)
    columns = ", ".join(f"c{index} int" for index in range(column_count))
    cluster.run_statements(
        f"CREATE TABLE features (id int PRIMARY KEY, {columns})",
        f"INSERT INTO features (id) SELECT generate_series(1, {ROW_COUNT})",
    )
    assert_memory_is_within_limit(cluster)
    return cluster


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("UPDATE features SET c1 = 1 RETURNING id", id="update_returning"),
        pytest.param("DELETE FROM features RETURNING *", id="delete_returning"),
        pytest.param(f"INSERT INTO features (id) {NEW_IDS} ON CONFLICT DO NOTHING", id="upsert"),
        pytest.param("UPDATE features SET id = id + 100000", id="key_change"),
        pytest.param(f"INSERT INTO features (id) {NEW_IDS} RETURNING id", id="insert_returning"),
        pytest.param("UPDATE features SET c1 = 1", id="control"),
    ],
)
def test_write_to_a_wide_table_stays_within_memory_limit(start_cluster, statement):
    cluster = start_cluster_with_table(start_cluster, WIDE_COLUMN_COUNT)
    try_statement(cluster.connect(), statement)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("column_count", [WIDE_COLUMN_COUNT, 10], ids=["wide", "control"])
def test_copy_of_one_column_stays_within_memory_limit(start_cluster, column_count):
    cluster = start_cluster_with_table(start_cluster, column_count)
    cursor = cluster.connect().cursor()
    with suppress(psycopg.Error), cursor.copy("COPY features (id) FROM STDIN") as copy:
        copy.write("".join(f"{1_000_000 + index}\n" for index in range(100_000)))
    assert_memory_is_within_limit(cluster)


def test_insert_of_few_wide_rows_stays_within_memory_limit(start_cluster):
    cluster = start_cluster_with_table(start_cluster, WIDE_COLUMN_COUNT)
    connection = cluster.connect()
    connection.execute("INSERT INTO features (id) SELECT -generate_series(1, 5000)")
    assert fetch_value(connection, "SELECT count(*) FROM features") == ROW_COUNT + 5000
    assert_memory_is_within_limit(cluster)


def test_partial_load_of_a_wide_table_stays_within_memory_limit(start_cluster):
    cluster = start_cluster_with_table(start_cluster, WIDE_COLUMN_COUNT)
    statement = "COPY features (id, c0) FROM STDIN (ON_CONFLICT update)"
    with suppress(psycopg.errors.OutOfMemory), cluster.connect().cursor().copy(statement) as copy:
        copy.write("".join(f"{-index}\t1\n" for index in range(20_000)))
    assert_memory_is_within_limit(cluster)


def test_values_with_long_defaults_stay_within_memory_limit(start_cluster):
    cluster = start_cluster(1, memory_mib=256)
    columns = ", ".join(f"c{index} text DEFAULT '{'x' * 1900}'" for index in range(60))
    cluster.run_statements(f"CREATE TABLE letters (id int PRIMARY KEY, {columns})")
    rows = ", ".join(f"({key})" for key in range(9000))
    with pytest.raises(psycopg.errors.OutOfMemory):
        cluster.connect().execute(f"INSERT INTO letters (id) VALUES {rows}")
    assert_memory_is_within_limit(cluster)


def test_export_with_a_long_null_string_stays_within_memory_limit(start_cluster):
    cluster, null_text = start_cluster(1, memory_mib=256), "x" * 100_000
    statement = f"COPY (SELECT NULL FROM generate_series(1, 8000)) TO STDOUT (NULL '{null_text}')"
    with cluster.connect().cursor().copy(statement) as copy:
        assert sum(map(len, copy)) == 8000 * (len(null_text) + 1)
    assert_memory_is_within_limit(cluster)
