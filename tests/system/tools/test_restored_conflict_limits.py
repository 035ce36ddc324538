"""The size and the erasure of the conflicts that a restore loads."""

import os

import pytest
from support.cluster import fetch_rows, fetch_value, get_dsn, run_rumordb, wait_until
from support.connections import record_warnings
from support.erasure import find_files, run_vacuum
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
        "CREATE TABLE customers (id int PRIMARY KEY, address text, day date NOT NULL DEFAULT '2000-01-01')",
        "INSERT INTO customers VALUES (1, 'first'), (2, 'other')",
        "INSERT INTO customers VALUES (1, 'second')",
    )
    if is_restored:
        source, cluster = cluster, start_cluster(1)
        back_up_and_restore(source, cluster, tmp_path / "backup")
    return cluster.connect()


@pytest.mark.xfail_cases(
    "restored",
    strict=True,
    raises=AssertionError,
    reason="an erasure does not remove a restored conflict",
)
@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "control"])
def test_erasure_removes_the_conflict_of_its_row(start_cluster, tmp_path, is_restored):
    connection = connect_to_customers(start_cluster, tmp_path, is_restored)
    connection.execute("DELETE FROM customers WHERE id = 1")
    connection.execute("VACUUM")
    assert fetch_rows(connection, "TABLE system.conflicts") == []


@pytest.mark.xfail_cases(
    "restored",
    strict=True,
    raises=AssertionError,
    reason="a restored conflict counts as one of a removed row",
)
@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "control"])
def test_vacuum_does_not_warn_about_the_conflict_of_a_live_row(
    start_cluster, tmp_path, is_restored
):
    connection = connect_to_customers(start_cluster, tmp_path, is_restored)
    warnings = record_warnings(connection)
    connection.execute("DELETE FROM customers WHERE id = 2")
    connection.execute("VACUUM")
    assert warnings == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restored conflict names no row")
def test_erasures_remove_only_the_restored_conflicts_of_deleted_rows(start_cluster, tmp_path):
    source, cluster = start_cluster(1), start_cluster(4)
    secrets = [os.urandom(24).hex() for _ in range(3)]
    source.run_statements(
        "CREATE SCHEMA shop",
        "CREATE TABLE shop.visits (name text, day date, note text, PRIMARY KEY (day, name))",
        "CREATE TABLE dropped (id int PRIMARY KEY, note text)",
        "INSERT INTO dropped VALUES (1, 'first')",
        "INSERT INTO dropped VALUES (1, 'second')",
        "TRUNCATE dropped",
    )
    for index, secret in enumerate(secrets):
        for note in (secret, "second"):
            source.run_statements(
                f"INSERT INTO shop.visits VALUES ('n\"{index}', '2026-01-02', '{note}')"
            )
    back_up_and_restore(source, cluster, tmp_path / "backup")
    connection = cluster.connect()
    query = "SELECT lost_values::jsonb ->> 'note' FROM system.conflicts"
    assert find_files(cluster, secrets[0].encode())
    # The first erasure copies the conflict of the second.
    for index in range(2):
        connection.execute("DELETE FROM shop.visits WHERE name = %s", [f'n"{index}'])
        connection.execute("INSERT INTO shop.visits VALUES (%s, '2026-01-02')", [f'n"{index}'])
        [warning] = run_vacuum(connection)
        assert '"dropped"' in warning and "visits" not in warning
        notes = {note for (note,) in fetch_rows(connection, query)}
        assert notes == {"first", *secrets[index + 1 :]}
        assert find_files(cluster, secrets[index].encode()) == []


@pytest.mark.xfail_cases("restored", reason="a known issue")
@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "control"])
def test_conflict_expires_with_its_row(start_cluster, tmp_path, is_restored):
    connection = connect_to_customers(start_cluster, tmp_path, is_restored)
    connection.execute(
        "ALTER TABLE customers SET (retention_column = day, retention_period = '1 day')"
    )
    wait_until(lambda: fetch_value(connection, "SELECT count(*) FROM customers") == 0)
    connection.execute("VACUUM")
    assert fetch_rows(connection, "TABLE system.conflicts") == []
