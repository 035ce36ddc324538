"""A table copy neither loses nor undoes another change of its table."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.conflicts import count_matching_conflicts, fetch_lost_values
from support.large_writes import (
    LARGE_ROW_COUNT,
    NOTE,
    SMALL_ROW_COUNT,
    is_refused,
    publish_writes,
    start_clients,
)
from support.network_faults import (
    connect_across_partition,
    drop_packets,
    heal_cluster,
    heal_partition,
    partition_cluster,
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


def test_table_copy_returns_no_expired_row(start_cluster):
    check_expired_rows_stay_expired(start_cluster, LARGE_ROW_COUNT)


def test_table_copy_returns_no_expired_row_control(start_cluster):
    check_expired_rows_stay_expired(start_cluster, SMALL_ROW_COUNT)


@pytest.mark.parametrize(
    "ending", ["SELECT 1", "DROP TABLE sales CASCADE"], ids=["kept", "dropped"]
)
def test_setup_script_at_a_cut_off_node_keeps_the_rows_of_the_other_side(start_cluster, ending):
    cluster, till, migrator = connect_across_partition(start_cluster, "CREATE ROLE reader")
    migrator.execute(
        "CREATE TABLE sales (id int, amount int); INSERT INTO sales VALUES (0, 0); "
        "GRANT SELECT ON sales TO reader; CREATE VIEW totals AS SELECT count(*) FROM sales; "
        f"ALTER TABLE sales ADD PRIMARY KEY (id); ALTER TABLE sales ALTER amount SET NOT NULL; {ending}"
    )
    if ending == "SELECT 1":
        query = "SELECT has_table_privilege('reader', 'sales', 'select'), count FROM totals"
        assert fetch_rows(migrator, query) == [(True, 1)]
    till.execute(
        "CREATE TABLE sales (id int, amount int); INSERT INTO sales SELECT generate_series(1, 50)"
    )
    heal_partition(cluster, till, migrator)
    assert fetch_value(till, "SELECT count(*) FROM sales") == 50
    assert count_kept_rows(till, "sales", "true") == 50 + (ending == "SELECT 1")


def test_insert_between_two_table_copies_lists_the_row_that_it_replaces(start_cluster):
    _, migrator, _, _ = start_clients(start_cluster)
    migrator.execute(
        "CREATE TABLE customers (id int PRIMARY KEY, name text, age int); "
        "INSERT INTO customers VALUES (1, 'first'), (2, 'second')"
    )
    migrator.execute(
        "INSERT INTO customers VALUES (1, 'before'); ALTER TABLE customers ALTER name SET NOT NULL; "
        "INSERT INTO customers VALUES (2, 'between'); ALTER TABLE customers ALTER age TYPE bigint"
    )
    assert fetch_rows(migrator, "SELECT name FROM customers ORDER BY id") == [
        ("before",),
        ("between",),
    ]
    for statement in ("SELECT 1", "VACUUM"):
        migrator.execute(statement)
        conflicts = [(kind, lost["name"]) for kind, lost in fetch_lost_values(migrator)]
        assert conflicts == [("duplicate_key", "first"), ("duplicate_key", "second")]


def test_simultaneous_equal_copies_leave_one_table(start_cluster):
    _, *connections = start_clients(start_cluster)
    connections[0].execute("CREATE TABLE prices AS SELECT generate_series(1, 100) AS amount")
    for action in ["SET", "DROP"] * 3:
        publish_writes(*connections)
        for connection in connections:
            connection.execute(f"BEGIN; ALTER TABLE prices ALTER amount {action} NOT NULL")
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda connection: is_refused(connection, "COMMIT"), connections))
        publish_writes(*connections)
        assert count_kept_rows(connections[0], "prices", "true") == 100


@pytest.mark.parametrize(
    "statement, listed_statement",
    [
        ("TRUNCATE sales", "TRUNCATE"),
        ("DROP TABLE sales", "DROP TABLE"),
        (
            "ALTER TABLE sales SET (retention_column = day, retention_period = '9 years')",
            "ALTER TABLE SET",
        ),
    ],
    ids=["truncate", "drop", "retention"],
)
def test_ddl_at_a_node_that_lacks_the_copy_is_listed(start_cluster, statement, listed_statement):
    """Only small packets reach n2, so it answers the requests of the copy, but does not receive its commit."""
    cluster, migrator, _, job = start_clients(start_cluster)
    comment = os.urandom(100_000).hex()
    migrator.execute(
        "CREATE TABLE sales (id int, day date NOT NULL); INSERT INTO sales VALUES (1, current_date)"
    )
    publish_writes(migrator)
    migrator.execute(
        f"BEGIN; ALTER TABLE sales ALTER id TYPE bigint; COMMENT ON TABLE sales IS '{comment}'"
    )
    with drop_packets(f"ip daddr {cluster.nodes[2]['address']} tcp sport != 5433 ip length > 8000"):
        migrator.execute("COMMIT")
        partition_cluster(cluster, [2], job, migrator)
    job.execute(statement)
    heal_cluster(cluster, job, migrator)
    [(kind, values)] = fetch_lost_values(migrator)
    assert (kind, values["statement"]) == ("concurrent_alteration", listed_statement)
