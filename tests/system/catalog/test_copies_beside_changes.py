"""A table copy neither loses nor undoes another change of its table."""

import time

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.conflicts import count_matching_conflicts
from support.large_writes import (
    LARGE_ROW_COUNT,
    NOTE,
    SMALL_ROW_COUNT,
    is_refused,
    publish_writes,
    start_clients,
)


def count_kept_rows(connection, table_name, condition):
    """Return the rows with `condition` in `table_name` and its `_conflict_` tables, plus the conflicts that list a row."""
    names = fetch_rows(
        connection,
        f"SELECT relname FROM pg_class WHERE relkind = 'r' AND relname LIKE '{table_name}%'",
    )
    stored_count = sum(
        fetch_value(connection, f'SELECT count(*) FROM "{name}" WHERE {condition}')
        for (name,) in names
    )
    return stored_count + count_matching_conflicts(
        connection, "kind IN ('dropped_table', 'late_write')"
    )


def check_creation_beside_equal_table(start_cluster, alteration):
    _, migrator, till, _ = start_clients(start_cluster)
    migrator.execute(
        f"BEGIN; CREATE TABLE sales (id int, amount int); INSERT INTO sales VALUES (0, 0); {alteration}"
    )
    till.execute("CREATE TABLE IF NOT EXISTS sales (id int, amount int)")
    till.execute("INSERT INTO sales SELECT id, 5 FROM generate_series(1, 50) id")
    publish_writes(till)
    is_refused(migrator, "COMMIT", ("40001", "55006", "42P07"))
    publish_writes(migrator)
    assert count_kept_rows(till, "sales", "id > 0") >= 50, (
        "the acknowledged rows are in no table and in no conflict"
    )


@pytest.mark.xfail(strict=True, reason="the copy drops the equal table")
def test_new_table_that_gets_a_primary_key_keeps_the_rows_of_an_equal_table(start_cluster):
    check_creation_beside_equal_table(start_cluster, "ALTER TABLE sales ADD PRIMARY KEY (id)")


def test_new_table_that_gets_a_primary_key_keeps_the_rows_of_an_equal_table_control(start_cluster):
    check_creation_beside_equal_table(start_cluster, "ALTER TABLE sales ADD COLUMN label text")


def check_truncate_beside_alteration(start_cluster, alteration):
    _, migrator, job, _ = start_clients(start_cluster)
    migrator.execute(
        "CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices SELECT id, id FROM generate_series(1, 100) id"
    )
    publish_writes(migrator)
    job.execute("BEGIN; TRUNCATE prices")
    is_refused(migrator, alteration)
    publish_writes(migrator)
    if is_refused(job, "COMMIT"):
        return
    publish_writes(job)
    row_count = fetch_value(job, "SELECT count(*) FROM prices")
    assert row_count == 0 or count_matching_conflicts(job) > 0, (
        f"after its committed TRUNCATE the connection reads {row_count} rows, and no conflict is listed"
    )


@pytest.mark.xfail(strict=True, reason="the statement applies to the replaced table")
def test_committed_truncate_empties_a_table_that_alter_table_has_copied(start_cluster):
    check_truncate_beside_alteration(start_cluster, "ALTER TABLE prices ALTER amount TYPE bigint")


def test_committed_truncate_empties_a_table_that_alter_table_has_copied_control(start_cluster):
    check_truncate_beside_alteration(start_cluster, "ALTER TABLE prices ADD COLUMN label text")


def check_overwritten_row_is_listed(start_cluster, separator):
    _, migrator, other, _ = start_clients(start_cluster)
    other.execute(
        "CREATE TABLE customers (id int PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'first customer')"
    )
    publish_writes(other)
    statements = f"BEGIN; INSERT INTO customers VALUES (1, 'placeholder'); {separator} ALTER TABLE customers ALTER name SET NOT NULL; COMMIT"
    is_refused(migrator, statements, ("40001", "55006", "23505", "0A000"))
    publish_writes(migrator)
    name = fetch_value(other, "SELECT name FROM customers WHERE id = 1")
    assert (
        name == "first customer"
        or count_matching_conflicts(other, "lost_values LIKE '%first customer%'") > 0
    ), "the overwritten row is in neither the table nor system.conflicts"


@pytest.mark.xfail(strict=True, reason="the copy discards the earlier writes")
def test_insert_before_a_table_copy_lists_the_row_that_it_replaces(start_cluster):
    check_overwritten_row_is_listed(start_cluster, "")


def test_insert_before_a_table_copy_lists_the_row_that_it_replaces_control(start_cluster):
    check_overwritten_row_is_listed(start_cluster, "COMMIT; BEGIN;")


def check_expired_rows_stay_expired(start_cluster, row_count):
    _, updater, reader, _ = start_clients(start_cluster)
    updater.execute(
        "CREATE TABLE events (id int PRIMARY KEY, note text, created_at timestamptz NOT NULL); "
        f"INSERT INTO events SELECT id, {NOTE}, now() + interval '1 day' FROM generate_series(1, {row_count}) id"
    )
    updater.execute(
        "ALTER TABLE events SET (retention_column = created_at, retention_period = '15 seconds')"
    )
    updater.execute(
        "INSERT INTO events SELECT -id, 'short-lived', now() FROM generate_series(1, 10) id"
    )
    publish_writes(updater)
    updater.execute("BEGIN; UPDATE events SET note = reverse(note) WHERE id > 0")
    query = "SELECT count(*) FROM events WHERE id < 0"
    wait_until(lambda: fetch_value(reader, query) == 0, 60, "the short-lived rows have expired")
    # Without this statement the rows return too, but only until the next expiry.
    reader.execute("ALTER TABLE events SET (retention_period = '1 year')")
    is_refused(updater, "COMMIT")
    publish_writes(updater)
    time.sleep(3)
    assert fetch_value(reader, query) == 0, "expired rows have returned"


@pytest.mark.xfail(strict=True, reason="the copy lacks the retention bound")
def test_table_copy_returns_no_expired_row(start_cluster):
    check_expired_rows_stay_expired(start_cluster, LARGE_ROW_COUNT)


def test_table_copy_returns_no_expired_row_control(start_cluster):
    check_expired_rows_stay_expired(start_cluster, SMALL_ROW_COUNT)
