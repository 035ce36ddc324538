"""The size and the erasure of the conflicts that a restore loads."""

import pytest
from support.cluster import fetch_rows, fetch_value, get_dsn, run_rumordb
from support.connections import record_warnings
from support.loading import back_up_and_restore, write_backup


def check_backup_with_a_conflict_restores(start_cluster, tmp_path, byte_count):
    source, target = start_cluster(1, memory_mib=1024), start_cluster(1, memory_mib=1024)
    source.run_statements(
        "CREATE TABLE scans (id int PRIMARY KEY, image bytea)",
        "CREATE VIEW sizes AS SELECT length(image) FROM scans",
        f"INSERT INTO scans VALUES (1, repeat('x', {byte_count})::bytea)",
        f"INSERT INTO scans VALUES (1, repeat('y', {byte_count})::bytea)",
    )
    write_backup(source, tmp_path / "backup")
    result = run_rumordb("restore", "--dsn", get_dsn(target), tmp_path / "backup", check=False)
    assert result.returncode == 0, result.stderr
    assert fetch_value(target.connect(), "TABLE sizes") == byte_count
    conflict_count = fetch_value(target.connect(), "SELECT count(*) FROM system.conflicts")
    assert conflict_count + result.stderr.count("is not restored") == 1
    assert conflict_count == (byte_count < 2_000_000)


def test_backup_with_a_large_conflict_restores(start_cluster, tmp_path):
    check_backup_with_a_conflict_restores(start_cluster, tmp_path, 17_000_000)


def test_backup_with_a_large_conflict_restores_control(start_cluster, tmp_path):
    check_backup_with_a_conflict_restores(start_cluster, tmp_path, 1_000_000)


def connect_to_customers(start_cluster, tmp_path, is_restored):
    """Connect to a cluster in which customer 1 has a conflict, and customer 2 has none."""
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, address text)",
        "INSERT INTO customers VALUES (1, 'first'), (2, 'other')",
        "INSERT INTO customers VALUES (1, 'second')",
    )
    if is_restored:
        source, cluster = cluster, start_cluster(1)
        back_up_and_restore(source, cluster, tmp_path / "backup")
    return cluster.connect()


def build_cases(reason):
    marker = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return [pytest.param(True, id="restored", marks=marker), pytest.param(False, id="control")]


@pytest.mark.parametrize(
    "is_restored", build_cases("An erasure does not remove a restored conflict.")
)
def test_erasure_removes_the_conflict_of_its_row(start_cluster, tmp_path, is_restored):
    connection = connect_to_customers(start_cluster, tmp_path, is_restored)
    connection.execute("DELETE FROM customers WHERE id = 1")
    connection.execute("VACUUM")
    assert fetch_rows(connection, "TABLE system.conflicts") == []


@pytest.mark.parametrize(
    "is_restored", build_cases("A restored conflict counts as one of a removed row.")
)
def test_vacuum_does_not_warn_about_the_conflict_of_a_live_row(
    start_cluster, tmp_path, is_restored
):
    connection = connect_to_customers(start_cluster, tmp_path, is_restored)
    warnings = record_warnings(connection)
    connection.execute("DELETE FROM customers WHERE id = 2")
    connection.execute("VACUUM")
    assert warnings == []
