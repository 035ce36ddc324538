"""The limits of remembered scans and of grants, the order of ALTER TABLE actions, and VACUUM beside COPY."""

import itertools
import threading
import time
from contextlib import suppress

import psycopg
import pytest
from conftest import fetch_rows
from test_definitions import connect_two_clients, fetch_lost_values, run_until_visible
from test_history import connect_with_notices
from test_scans_without_keys import SETUP
from test_vacuum_on_small_disks import (
    copy_events,
    create_events,
    limit_free_space,
    small_cluster,  # noqa: F401
)

ROLES = [f"store_{index}" for index in range(1400)]
ALL_TABLES = "ALL TABLES IN SCHEMA public"


@pytest.mark.parametrize("table_count", [32, 24], ids=["many_tables", "control"])
def test_lost_update_is_listed_after_earlier_scans_of_many_tables(start_cluster, table_count):
    """The lost update follows its query after four other queries."""
    tables = [f"report_{index}" for index in range(table_count)]
    creations = [f"CREATE TABLE {table} (id int PRIMARY KEY, total int)" for table in tables]
    editor, other = connect_two_clients(start_cluster, "; ".join([SETUP, *creations]))
    for table in tables * 4:
        editor.execute(f"SELECT * FROM {table} WHERE total > 0")
    editor.execute("SELECT * FROM stock WHERE name = 'item1'")
    run_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1")
    for key in range(2, 6):
        editor.execute(f"SELECT * FROM stock WHERE name = 'item{key}'")
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]


def create_roles_and_tables(cluster, table_count):
    """Create `ROLES` and `table_count` tables, and return a superuser's connection."""
    connection = cluster.connect()
    connection.execute("; ".join(f"CREATE ROLE {role}" for role in ROLES))
    connection.execute("ALTER ROLE store_7 LOGIN PASSWORD 'secret'")
    connection.execute(
        "; ".join(f"CREATE TABLE sales_{index} (id int)" for index in range(table_count))
    )
    return connection


def revoke_all_privileges(connection):
    for start in range(0, len(ROLES), 200):
        grantees = ", ".join(ROLES[start : start + 200])
        connection.execute(f"REVOKE ALL ON {ALL_TABLES} FROM {grantees}")


@pytest.mark.parametrize("has_new_table", [True, False], ids=["new_table", "control"])
def test_privilege_script_keeps_the_access_of_its_roles_beside_a_new_table(
    start_cluster, has_new_table
):
    """The script grants table by table, and stops at its first error."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection, roles = create_roles_and_tables(cluster, 4), ", ".join(ROLES)
    tables = [f"sales_{index}" for index in range(4)]
    for run_index in range(2):
        if run_index > 0 and has_new_table:
            connection.execute("CREATE TABLE returns (id int)")
            tables.insert(0, "returns")
        with suppress(psycopg.errors.ProgramLimitExceeded):
            revoke_all_privileges(connection)
            for table in tables:
                connection.execute(f"GRANT SELECT ON {table} TO {roles}")
    assert fetch_rows(cluster.connect(user="store_7", password="secret"), "TABLE sales_0") == []


@pytest.mark.parametrize("has_revocation", [True, False], ids=["revocation", "control"])
def test_privilege_script_replaces_a_grant_to_public(start_cluster, has_revocation):
    """No role of `ROLES` has had a privilege of its own before the script."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection, roles = create_roles_and_tables(cluster, 8), ", ".join(ROLES)
    connection.execute(f"GRANT SELECT, INSERT ON {ALL_TABLES} TO PUBLIC")
    with suppress(psycopg.errors.ProgramLimitExceeded):
        if has_revocation:
            revoke_all_privileges(connection)
        connection.execute(f"REVOKE ALL ON {ALL_TABLES} FROM PUBLIC")
        connection.execute(f"GRANT SELECT, INSERT ON {ALL_TABLES} TO {roles}")
    assert fetch_rows(cluster.connect(user="store_7", password="secret"), "TABLE sales_0") == []


@pytest.mark.parametrize("has_revocation", [True, False], ids=["revocation", "control"])
def test_large_grant_with_one_revoked_privilege_stays_within_the_memory_limit(
    start_cluster, has_revocation
):
    cluster = start_cluster(memory_mib=256)
    connection = create_roles_and_tables(cluster, 28)
    connection.execute("GRANT SELECT ON sales_0 TO store_7")
    if has_revocation:
        connection.execute("REVOKE SELECT ON sales_0 FROM store_7")
    with suppress(psycopg.errors.ProgramLimitExceeded):
        connection.execute(f"GRANT SELECT, INSERT ON {ALL_TABLES} TO {', '.join(ROLES)}")
    time.sleep(3)  # The replicas apply the commit.
    assert cluster.peak_memory_mib <= 256


@pytest.mark.parametrize(
    "actions",
    [
        "ALTER quantity SET DEFAULT 5, DROP quantity, ADD quantity int",
        "DROP quantity, ADD quantity int, ALTER quantity SET DEFAULT 5",
    ],
    ids=["default_first", "control"],
)
def test_alter_table_sets_a_default_after_it_replaces_the_column(start_cluster, actions):
    """PostgreSQL 15 runs drops, then additions, then SET DEFAULT."""
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    connection.execute(f"ALTER TABLE stock {actions}")
    assert fetch_rows(connection, "INSERT INTO stock VALUES (1) RETURNING quantity") == [(5,)]


@pytest.mark.load_sensitive
@pytest.mark.parametrize("free_mib", [100, pytest.param(256, id="control")])
def test_vacuum_finishes_beside_small_copies(small_cluster, free_mib):  # noqa: F811
    """No table has a retention policy. The reserve is 32 MiB."""
    connection, notices = connect_with_notices(small_cluster, 0, has_token=True)
    for table in ("events", "uploads"):
        create_events(connection, table)
    copy_events(connection, "events", range(1100), "2100-01-01")
    limit_free_space(small_cluster, free_mib)
    writer, is_stopped = small_cluster.connect(), threading.Event()

    def copy_uploads():
        for first_id in itertools.count(step=2):
            if is_stopped.wait(0.05):
                return
            copy_events(writer, "uploads", [first_id, first_id + 1], "2100-01-01")

    thread = threading.Thread(target=copy_uploads)
    thread.start()
    try:
        connection.execute("DELETE FROM events WHERE id = 1")
        connection.execute("VACUUM")
    finally:
        is_stopped.set()
        thread.join()
    assert notices == []
