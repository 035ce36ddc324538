"""Large and repeated `GRANT` and `REVOKE` statements."""

import time
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_rows
from support.loading import back_up_and_restore

ROLES = [f"store_{index}" for index in range(1400)]
ALL_TABLES = "ALL TABLES IN SCHEMA public"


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


def test_limit_of_grants_admits_small_and_repeated_grants_and_revocations(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection, roles = cluster.connect(), [f"store_{index}" for index in range(1400)]
    connection.execute("; ".join(f"CREATE ROLE {role}" for role in roles))
    privileges, grantees = "SELECT, INSERT, UPDATE, DELETE", ", ".join(roles)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        for index in range(30):
            connection.execute(f"CREATE TABLE sales_{index} (id int)")
            connection.execute(f"GRANT {privileges} ON sales_{index} TO {grantees}")
    assert index >= 10
    connection.execute(f"GRANT {privileges} ON sales_0 TO {grantees}")
    connection.execute(f"REVOKE {privileges} ON sales_1 FROM {grantees}")
    connection.execute(
        "CREATE ROLE new_store; GRANT ALL ON ALL TABLES IN SCHEMA public TO new_store"
    )
    target = start_cluster(node_count=1, memory_mib=256)
    back_up_and_restore(cluster, target, tmp_path / "backup")
    for node in (cluster, target):
        node.run_statements("ALTER ROLE store_7 LOGIN PASSWORD 'secret'")
        store = node.connect(user="store_7", password="secret")
        assert fetch_rows(store, "TABLE sales_0") == []
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            store.execute("TABLE sales_1")
        assert node.peak_memory_mib <= node.memory_mib


@pytest.mark.parametrize("has_revocation", [True, False], ids=["revocation", "control"])
def test_repeated_privilege_script_keeps_the_access_of_its_roles(start_cluster, has_revocation):
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection, roles = cluster.connect(), [f"store_{index}" for index in range(1400)]
    connection.execute("; ".join(f"CREATE ROLE {role}" for role in roles))
    connection.execute("ALTER ROLE store_7 LOGIN PASSWORD 'secret'")
    connection.execute("; ".join(f"CREATE TABLE sales_{index} (id int)" for index in range(4)))
    tables = "ALL TABLES IN SCHEMA public"
    for _ in range(2):
        with suppress(psycopg.errors.ProgramLimitExceeded):
            for start in range(0, len(roles) * has_revocation, 200):
                connection.execute(
                    f"REVOKE ALL ON {tables} FROM {', '.join(roles[start : start + 200])}"
                )
            connection.execute(f"GRANT SELECT, INSERT ON {tables} TO {', '.join(roles)}")
    store = cluster.connect(user="store_7", password="secret")
    store.execute("INSERT INTO sales_0 VALUES (1)")
    assert fetch_rows(store, "TABLE sales_0") == [(1,)]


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


def test_grant_at_the_limit_restores_revoked_privileges_and_as_many_new_ones(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection, roles = create_roles_and_tables(cluster, 30), ", ".join(ROLES)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        for index in range(1, 30):
            connection.execute(f"GRANT SELECT, INSERT, UPDATE, DELETE ON sales_{index} TO {roles}")
    for table in ["sales_0", "sales_29"]:
        connection.execute(f"REVOKE TRUNCATE, DELETE ON {table} FROM {roles}")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute(f"GRANT ALL ON sales_0 TO {roles}")
    connection.execute(f"GRANT TRUNCATE, DELETE, SELECT, INSERT ON sales_0 TO {roles}")
    assert fetch_rows(cluster.connect(user="store_7", password="secret"), "TABLE sales_0") == []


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
