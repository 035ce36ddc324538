"""Sizes that loads and restores cannot handle, misread intervals, and values that VACUUM keeps."""

import os
import time
from datetime import timedelta

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_backup import back_up_and_restore, load_file
from test_membership import connect_with_token
from test_retention_faults import find_files, run_vacuum
from test_upgrade import start_previous_cluster, upgrade_nodes


@pytest.mark.parametrize("separator", [",", "."], ids=["comma", "control"])
def test_load_reads_or_refuses_the_fraction_of_an_interval(start_cluster, tmp_path, separator):
    cluster, path = start_cluster(node_count=1), tmp_path / "calls.csv"
    cluster.run_statements("CREATE TABLE calls (id int PRIMARY KEY, duration interval)")
    path.write_text(f"id;duration\n1;00:01:30{separator}500\n")
    options = ["--decimal-separator", "comma"] if separator == "," else []
    result = load_file(cluster, "calls", path, *options)
    expected_rows = [(timedelta(seconds=90.5),)] if result.returncode == 0 else []
    assert fetch_rows(cluster.connect(), "SELECT duration FROM calls") == expected_rows


@pytest.mark.parametrize("is_discarded", [True, False], ids=["discarded", "control"])
def test_vacuum_erases_a_row_that_was_deleted_before_a_truncate(start_cluster, is_discarded):
    """The replica discards the truncated table a minute after its purge."""
    cluster, value = start_cluster(node_count=1), os.urandom(24)
    connection = cluster.connect()
    connection.execute("CREATE TABLE customers (id int PRIMARY KEY, address bytea)")
    connection.execute("INSERT INTO customers VALUES (1, %s)", [value])
    connection.execute("DELETE FROM customers WHERE id = 1")
    connection.execute("TRUNCATE customers")
    if is_discarded:
        connection.execute("PURGE system.recycle_bin")
        time.sleep(70)
    warnings = run_vacuum(connection)
    cluster.kill_nodes()
    assert warnings or find_files(cluster, value) == []


@pytest.mark.upgrade
@pytest.mark.parametrize("assignment", ["used_at = now()", "count = 1"], ids=["time", "control"])
def test_deletion_during_an_upgrade_has_seen_the_writes_of_its_token(start_cluster, assignment):
    """The deleting transaction also updates a table with a retention policy."""
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE TABLE customers (id int PRIMARY KEY, address text)",
        "CREATE TABLE carts (id int PRIMARY KEY, used_at timestamptz NOT NULL, count int)"
        " WITH (retention_column = used_at, retention_period = '1 year')",
        "INSERT INTO carts VALUES (1, now())",
    )
    upgrade_nodes(cluster, 0)
    upgraded, previous = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    query = "SELECT 1 FROM system.nodes WHERE state = 'down'"
    wait_until(lambda: len(fetch_rows(upgraded, query)) == 2)
    previous.execute("INSERT INTO customers VALUES (1, 'Main Street')")
    token = fetch_value(previous, "SHOW rumordb.session_token")
    upgraded.execute(f"SET rumordb.session_token = '{token}'")
    upgraded.execute(
        f"DELETE FROM customers WHERE id = 1; UPDATE carts SET {assignment} WHERE id = 1"
    )
    upgrade_nodes(cluster, 1, 2)
    upgraded.execute("CALL rumordb.wait_until_visible()")
    assert not run_vacuum(upgraded)
    query = "SELECT kind, lost_values FROM system.conflicts WHERE table_name = 'customers'"
    assert fetch_rows(upgraded, query) == []


@pytest.mark.parametrize("update_count", [7, 2], ids=["above_the_limit", "control"])
def test_backup_of_a_grown_row_restores(start_cluster, tmp_path, update_count):
    """Each update sets less than the limit of 32 MiB divided by the 8 `bytea` columns."""
    source, target = (start_cluster(node_count=1, memory_mib=256) for _ in range(2))
    columns = ", ".join(f"page_{index} bytea" for index in range(8))
    connection = source.connect()
    connection.execute(f"CREATE TABLE scans (id int PRIMARY KEY, {columns})")
    connection.execute("INSERT INTO scans (id, page_0) VALUES (1, %b)", [os.urandom(15_000_000)])
    for index in range(1, update_count + 1):
        try:
            statement = f"UPDATE scans SET page_{index} = %b WHERE id = 1"
            connection.execute(statement, [os.urandom(3_000_000)])
        except psycopg.errors.ProgramLimitExceeded:
            break
    back_up_and_restore(source, target, tmp_path / "backup")
    assert fetch_rows(target.connect(), "SELECT id FROM scans") == [(1,)]


def load_prices(cluster, path, row_count):
    """Load the price 2 for the ids from 1 to `row_count` into `items`, and check the result."""
    path.write_text("id,price\n" + "".join(f"{id},2\n" for id in range(1, row_count + 1)))
    result = load_file(cluster, "items", path, "--connections", 1)
    assert result.returncode == 0, result.stderr
    assert fetch_value(cluster.connect(), "SELECT sum(price) FROM items") == 2 * row_count


@pytest.mark.parametrize("column_count", [60, 1], ids=["wide_table", "control"])
def test_load_of_some_columns_fills_a_table_with_many_others(start_cluster, tmp_path, column_count):
    cluster = start_cluster(node_count=1, memory_mib=256)
    columns = ", ".join(f"attribute_{index} int" for index in range(column_count))
    cluster.run_statements(f"CREATE TABLE items (id int PRIMARY KEY, price int, {columns})")
    load_prices(cluster, tmp_path / "prices.csv", 100_000)


@pytest.mark.parametrize("repeat_count", [1250, 10], ids=["long_texts", "control"])
def test_price_list_updates_rows_with_other_large_values(start_cluster, tmp_path, repeat_count):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int, description text)",
        *(
            f"INSERT INTO items SELECT id, 1, repeat(md5(id::text), {repeat_count})"
            f" FROM generate_series({start + 1}, {start + 500}) id"
            for start in range(0, 3000, 500)
        ),
    )
    load_prices(cluster, tmp_path / "prices.csv", 3000)


@pytest.mark.parametrize("table_count", [30, 2], ids=["many_tables", "control"])
def test_grants_stay_within_the_memory_limit(start_cluster, table_count):
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection, roles = cluster.connect(), [f"store_{index}" for index in range(1400)]
    connection.execute("; ".join(f"CREATE ROLE {role}" for role in roles))
    for index in range(table_count):
        try:
            connection.execute(f"CREATE TABLE sales_{index} (id int)")
            connection.execute(
                f"GRANT SELECT, INSERT, UPDATE, DELETE ON sales_{index} TO {', '.join(roles)}"
            )
        except (psycopg.errors.ProgramLimitExceeded, psycopg.errors.OutOfMemory):
            break
    assert cluster.peak_memory_mib <= cluster.memory_mib
