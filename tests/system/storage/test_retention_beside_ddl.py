"""Retention policies beside table copies and changes of the retention column."""

import time

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.conflicts import count_conflicts_by_kind
from support.connections import WAIT_UNTIL_VISIBLE, connect_with_token, count_visible_rows
from support.network_faults import connect_across_partition, heal_partition

CONCURRENCY_SQLSTATES = {"40001", "55006"}


def try_statement(connection, statement):
    """Return False if `statement` fails with 40001 or 55006, and True if it succeeds."""
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        assert error.sqlstate in CONCURRENCY_SQLSTATES, error
        return False
    return True


def create_events(cluster, period):
    """Create the table `events` with the retention `period`, and insert 100 rows with the current time."""
    cluster.run_statements(
        "CREATE TABLE events (id int PRIMARY KEY, quantity int, created_at timestamptz NOT NULL) "
        f"WITH (retention_column = created_at, retention_period = '{period}')",
        "INSERT INTO events SELECT id, 1, now() FROM generate_series(1, 100) id",
    )


def check_longer_retention_period_applies(cluster, other_statement):
    create_events(cluster, "10 seconds")
    owner, migration = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    owner.execute("BEGIN")
    owner.execute("ALTER TABLE events SET (retention_period = '10 years')")
    try_statement(migration, other_statement)
    migration.execute(WAIT_UNTIL_VISIBLE)
    if not try_statement(owner, "COMMIT"):
        return
    owner.execute(WAIT_UNTIL_VISIBLE)
    assert count_visible_rows(owner, "events") == 100, (
        "the setup took longer than the retention period"
    )
    time.sleep(15)
    options = fetch_value(owner, "SELECT reloptions FROM pg_class WHERE relname = 'events'")
    assert count_visible_rows(owner, "events") == 100, (
        f"reloptions={options}, conflicts={count_conflicts_by_kind(owner)}"
    )


def test_longer_retention_period_applies_beside_a_table_copy(start_cluster):
    check_longer_retention_period_applies(
        start_cluster(), "ALTER TABLE events ALTER COLUMN quantity TYPE bigint"
    )


def test_longer_retention_period_applies_beside_a_table_copy_control(start_cluster):
    check_longer_retention_period_applies(
        start_cluster(), "ALTER TABLE events ALTER COLUMN quantity SET DEFAULT 1"
    )


def check_former_bound_is_closed(cluster, statements):
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, ordered_at timestamptz NOT NULL, closed_at timestamptz NOT NULL) "
        "WITH (retention_column = ordered_at, retention_period = '5 seconds')",
        "INSERT INTO orders VALUES (1, now(), now())",
    )
    owner, reader = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    for statement in ["BEGIN", *statements]:
        owner.execute(statement)
    wait_until(lambda: count_visible_rows(reader, "orders") == 0, description="the row has expired")
    if not try_statement(owner, "COMMIT"):
        return
    owner.execute(WAIT_UNTIL_VISIBLE)
    time.sleep(3)
    owner.execute("INSERT INTO orders VALUES (2, now() - interval '1 day', now())")
    options = fetch_value(owner, "SELECT reloptions FROM pg_class WHERE relname = 'orders'")
    assert fetch_rows(owner, "SELECT id FROM orders") == [(2,)], (
        f"reloptions={options}, conflicts={count_conflicts_by_kind(owner)}"
    )


RESET_POLICY = "ALTER TABLE orders RESET (retention_column, retention_period)"


SET_POLICY = "ALTER TABLE orders SET (retention_column = closed_at, retention_period = '1 year')"


def test_bound_of_a_former_retention_column_hides_no_later_insert(start_cluster):
    check_former_bound_is_closed(start_cluster(), [RESET_POLICY, SET_POLICY])


def test_bound_of_a_former_retention_column_hides_no_later_insert_control(start_cluster):
    check_former_bound_is_closed(start_cluster(), [SET_POLICY])


def check_expired_rows_do_not_return(cluster, statement):
    create_events(cluster, "5 seconds")
    migration, reader = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    migration.execute("BEGIN")
    migration.execute(statement)
    migration.execute("ALTER TABLE events SET (retention_period = '1 year')")
    wait_until(
        lambda: count_visible_rows(reader, "events") == 0, description="the rows have expired"
    )
    try_statement(migration, "COMMIT")
    migration.execute(WAIT_UNTIL_VISIBLE)
    time.sleep(5)
    assert count_visible_rows(reader, "events") == 0


def test_expired_rows_do_not_return_with_a_table_copy(start_cluster):
    check_expired_rows_do_not_return(
        start_cluster(), "ALTER TABLE events ALTER COLUMN quantity SET NOT NULL"
    )


def test_expired_rows_do_not_return_with_a_table_copy_control(start_cluster):
    check_expired_rows_do_not_return(
        start_cluster(), "ALTER TABLE events ALTER COLUMN quantity SET DEFAULT 1"
    )


@pytest.mark.parametrize(
    "copy",
    [
        "VACUUM FULL events",
        "ALTER TABLE events ALTER quantity TYPE bigint",
        (
            "ALTER TABLE events ALTER quantity TYPE bigint; ALTER TABLE events RENAME created_at TO time; "
            "ALTER TABLE events ALTER quantity SET NOT NULL"
        ),
    ],
    ids=["vacuum", "alter", "two_copies"],
)
def test_bound_stays_after_a_table_copy_until_a_truncate(start_cluster, copy):
    cluster = start_cluster()
    create_events(cluster, "1 second")
    connection = connect_with_token(cluster, 0)
    wait_until(lambda: count_visible_rows(connection, "events") == 0)
    connection.execute("ALTER TABLE events SET (retention_period = '1 year')")
    connection.execute("INSERT INTO events VALUES (1, 1, now() + '1 hour')")
    connection.execute(copy)
    insert = "INSERT INTO events VALUES (0, 1, now() - interval '1 day')"
    connection.execute(insert)
    assert fetch_rows(connection, "SELECT id FROM events") == [(1,)]
    assert count_conflicts_by_kind(connection) == {"expired_row": 1}
    connection.execute(f"ALTER TABLE events ALTER quantity TYPE numeric; TRUNCATE events; {insert}")
    assert fetch_rows(connection, "SELECT id FROM events") == [(0,)]


def test_bound_of_a_losing_retention_policy_hides_no_later_insert(start_cluster):
    cluster, majority, minority = connect_across_partition(
        start_cluster,
        "CREATE TABLE orders (id int PRIMARY KEY, ordered_at timestamptz NOT NULL, closed_at timestamptz NOT NULL); "
        "INSERT INTO orders VALUES (1, now(), now())",
    )
    minority.execute(
        "ALTER TABLE orders SET (retention_column = closed_at, retention_period = '1 year')"
    )
    majority.execute(
        "ALTER TABLE orders SET (retention_column = ordered_at, retention_period = '1 second')"
    )
    wait_until(lambda: count_visible_rows(majority, "orders") == 0)
    heal_partition(cluster, majority, minority)
    majority.execute("INSERT INTO orders VALUES (2, now() - interval '1 day', now())")
    assert fetch_rows(majority, "SELECT id FROM orders") == [(2,)]
