"""The forms of `ALTER TABLE` that copy a table, beside writers, network partitions and backups."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.conflicts import count_conflicts_by_kind
from support.connections import capture_error, connect_with_token, pass_token, run_until_visible
from support.loading import back_up_and_restore
from support.network_faults import connect_across_partition, heal_partition

SETUP = "CREATE TABLE sales (id int, quantity int); INSERT INTO sales VALUES (1, 1), (2, 2)"
ADD_KEY = "ALTER TABLE sales ADD PRIMARY KEY (id)"
COUNT_KEYS = "SELECT count(*) FROM pg_constraint WHERE contype = 'p'"


def fetch_sales(connection):
    return fetch_rows(connection, "SELECT id, quantity FROM sales ORDER BY id")


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO sales VALUES (3, 3)",
        "UPDATE sales SET quantity = quantity + 1",
        "DELETE FROM sales WHERE id = 1",
        "TRUNCATE sales",
        "ALTER TABLE sales ADD note text",
        "ALTER TABLE sales ALTER quantity SET DEFAULT 1",
        "CREATE VIEW totals AS SELECT sum(quantity) FROM sales",
    ],
    ids=["insert", "update", "delete", "truncate", "add_column", "set_default", "create_view"],
)
def test_commit_fails_if_the_copy_lacks_a_write(start_cluster, statement):
    cluster = start_cluster()
    cluster.run_statements(SETUP)
    migration, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    migration.execute(f"BEGIN; {ADD_KEY}")
    writer.execute(statement)
    expected = fetch_sales(writer)
    with pytest.raises(psycopg.errors.ObjectInUse):
        migration.execute("COMMIT")
    assert fetch_value(migration, COUNT_KEYS) == 0
    migration.execute(ADD_KEY)
    assert fetch_sales(migration) == expected
    assert fetch_rows(migration, "TABLE system.conflicts") == []


@pytest.mark.parametrize("copy", [ADD_KEY, "VACUUM FULL sales"], ids=["alter", "vacuum"])
def test_write_of_an_open_transaction_fails_and_can_be_repeated(start_cluster, copy):
    cluster = start_cluster()
    cluster.run_statements(SETUP)
    migration, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    writer.execute("BEGIN; INSERT INTO sales VALUES (3, 3)")
    run_until_visible(migration, copy)
    with pytest.raises(psycopg.errors.SerializationFailure):
        writer.execute("COMMIT")
    assert fetch_sales(writer) == [(1, 1), (2, 2)]
    writer.execute("INSERT INTO sales VALUES (3, 3)")
    assert fetch_sales(writer) == [(1, 1), (2, 2), (3, 3)]
    assert count_conflicts_by_kind(writer) == {}


def test_autocommit_writes_beside_repeated_copies_all_apply(start_cluster):
    """The writers pause for random times, so some copies succeed and some writes meet their commits."""
    cluster = start_cluster()
    cluster.run_statements(SETUP, ADD_KEY)
    migration, has_finished = connect_with_token(cluster, 0), threading.Event()

    def write_rows(index):
        writer, generator, write_count = connect_with_token(cluster, index), random.Random(index), 0
        while not has_finished.wait(generator.uniform(0, max_pause_seconds)):
            write_count += 1
            writer.execute("INSERT INTO sales VALUES (%s, 0)", [-10 * write_count - index])
            assert writer.execute("UPDATE sales SET quantity = quantity + 1 WHERE id = 1").rowcount
        writer.execute("CALL rumordb.wait_until_visible()")
        return write_count

    max_pause_seconds = 2
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write_rows, index) for index in range(3)]
        try:
            for action in ["SET", "DROP"] * 5:
                statement = f"ALTER TABLE sales ALTER quantity {action} NOT NULL"
                while error := capture_error(migration, statement):
                    assert error.sqlstate == "55006", error
                    max_pause_seconds *= 1.05
        finally:
            has_finished.set()
    write_count = sum(writer.result() for writer in writers)
    query = "SELECT count(*), sum(quantity) FROM sales"
    assert fetch_rows(migration, query) == [(2 + write_count, 3 + write_count)]
    assert count_conflicts_by_kind(migration) == {}


def test_each_insert_of_a_busy_writer_is_stored_or_listed(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(SETUP)
    writer, has_finished, row_count = connect_with_token(cluster, 1), threading.Event(), 2

    def insert_rows():
        nonlocal row_count
        while not has_finished.is_set():
            row_count += writer.execute(
                "INSERT INTO sales VALUES (%s, 0)", [row_count + 1]
            ).rowcount

    migration, thread = connect_with_token(cluster, 0), threading.Thread(target=insert_rows)
    thread.start()
    try:
        wait_until(lambda: row_count > 2)
        with suppress(psycopg.errors.ObjectInUse):
            migration.execute(ADD_KEY)
    finally:
        has_finished.set()
        thread.join()
    pass_token(migration, writer)
    assert len(fetch_sales(writer)) + sum(count_conflicts_by_kind(writer).values()) == row_count


def test_statement_fails_during_a_partition_and_later_copies_both_sides(start_cluster):
    cluster, majority, minority = connect_across_partition(start_cluster, SETUP)
    minority.execute("INSERT INTO sales VALUES (3, 3)")
    for connection in (majority, minority):
        with pytest.raises(psycopg.Error) as failure:
            connection.execute(ADD_KEY)
        assert failure.value.sqlstate == "58R01"
    # No other node can have written a table of the same transaction.
    majority.execute("CREATE TABLE tills (id int); ALTER TABLE tills ADD PRIMARY KEY (id)")
    heal_partition(cluster, majority, minority)
    wait_until(lambda: len(fetch_sales(majority)) == 3)
    majority.execute(ADD_KEY)
    majority.execute("INSERT INTO sales VALUES (3, 3)")
    assert fetch_sales(majority) == [(1, 1), (2, 2), (3, 3)]


def test_only_the_owner_adds_a_key_and_views_of_others_keep_their_privileges(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(
        SETUP,
        *(f"CREATE ROLE {role} LOGIN PASSWORD '{ROLE_PASSWORD}'" for role in ("owner", "clerk")),
        "ALTER TABLE sales OWNER TO owner",
        "CREATE VIEW totals AS SELECT sum(quantity) FROM sales",
        "GRANT SELECT ON totals TO clerk",
    )
    owner, clerk = cluster.connect(role="owner"), cluster.connect(role="clerk")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        clerk.execute(ADD_KEY)
    run_until_visible(owner, ADD_KEY)
    assert fetch_value(clerk, "TABLE totals") == 3
    for connection, statement in [
        (clerk, "TABLE sales"),
        (clerk, "CREATE TEMPORARY TABLE copied (LIKE sales)"),
        (owner, "TABLE totals"),
    ]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(statement)


def test_new_definition_survives_a_vacuum_a_restart_and_a_backup(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster(1)
    source.run_statements(
        "CREATE TABLE sales (id int NOT NULL, quantity int, sold_at timestamptz NOT NULL DEFAULT now())"
        " WITH (retention_column = sold_at, retention_period = '90 days') DISTRIBUTED BY (id)",
        "INSERT INTO sales VALUES (1, 1), (2, 2)",
        "CREATE ROLE reader; GRANT SELECT ON sales TO reader",
        "ALTER TABLE sales ALTER quantity TYPE bigint",
        "CREATE VIEW totals AS SELECT sum(quantity) FROM sales",
        ADD_KEY,
        "VACUUM",
    )
    source.restart_nodes(0, 1, 2)
    back_up_and_restore(source, target, tmp_path / "backup")
    for cluster in (source, target):
        connection = cluster.connect()
        connection.execute(
            "INSERT INTO sales VALUES (2, 0), (3, 5000000000) ON CONFLICT DO NOTHING"
        )
        assert fetch_value(connection, "TABLE totals") == 5_000_000_003
        query = """SELECT reloptions, has_table_privilege('reader', oid, 'select')
                   FROM pg_class WHERE relname = 'sales'"""
        options = ["retention_column=sold_at", "retention_period=90 days"]
        assert fetch_rows(connection, query) == [(options, True)]
        assert fetch_rows(connection, "TABLE system.conflicts") == []
