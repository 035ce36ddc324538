"""The files of logins, denials and DDL in a node's data directory."""

import json
from pathlib import Path

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_value, get_dsn, run_rumordb, wait_until


def get_audit_directory(cluster):
    return Path(cluster.nodes[0]["data_directory"]) / "audit"


def read_records(cluster, name, *fields):
    """Return `fields` of each complete line of the file `name`."""
    path = get_audit_directory(cluster) / name
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [tuple(map(json.loads(line).get, fields)) for line in lines]


def test_committed_changes_are_recorded_before_a_crash(start_cluster, tmp_path):
    cluster = start_cluster(1)
    connection = cluster.connect()
    connection.execute(f"CREATE USER anna PASSWORD '{ROLE_PASSWORD}'")
    connection.execute("BEGIN; CREATE TABLE rolled_back (id int); ROLLBACK")
    connection.execute("BEGIN; GRANT CREATE ON SCHEMA public TO anna; SAVEPOINT before_drop")
    connection.execute("DROP ROLE anna; ROLLBACK TO before_drop; COMMIT")
    run_rumordb("backup", "--dsn", get_dsn(cluster), tmp_path / "backup")
    connection.execute("SET ROLE anna")
    connection.execute("CREATE TABLE notes AS /* by Bob */ SELECT 'Bob' AS name, 42 AS age")
    connection.execute("INSERT INTO notes VALUES ('Eve', 7)")
    connection.execute("DROP TABLE notes")
    cluster.kill_nodes()
    assert read_records(cluster, "changes.jsonl", "event", "user", "role", "statement") == [
        ("change", "rumordb", None, "CREATE USER anna PASSWORD ?"),
        ("change", "rumordb", None, "GRANT CREATE ON SCHEMA public TO anna"),
        ("command", "rumordb", None, "CALL rumordb.start_backup()"),
        ("change", "rumordb", "anna", "CREATE TABLE notes AS SELECT ? AS name, ? AS age"),
        ("change", "rumordb", "anna", "DROP TABLE notes"),
    ]
    assert (get_audit_directory(cluster) / "changes.jsonl").stat().st_mode & 0o077 == 0


def test_logins_and_denials_are_recorded(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(f"CREATE USER anna PASSWORD '{ROLE_PASSWORD}'")
    for user in ["anna", 'un"known\n']:
        with pytest.raises(psycopg.OperationalError):
            cluster.connect(user=user, password="wrong", sslmode="disable")
    anna = cluster.connect(role="anna")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        anna.execute("ALTER ROLE anna PASSWORD 'new secret'")
    process_id = fetch_value(anna, "SELECT pg_backend_pid()")
    expected = {
        ("login_failed", "anna", None, None, "28P01"),
        ("login_failed", 'un"known\n', None, None, "28P01"),
        ("login", "anna", process_id, None, None),
        ("denied", "anna", process_id, "ALTER ROLE anna PASSWORD ?", "42501"),
    }
    fields = ["event", "user", "pid", "statement", "error"]
    wait_until(lambda: expected <= set(read_records(cluster, "access.jsonl", *fields)))


def test_unwritable_log_stops_no_statement(start_cluster):
    cluster = start_cluster(1)
    path = get_audit_directory(cluster) / "changes.jsonl"
    path.mkdir(parents=True)
    cluster.run_statements("CREATE TABLE unrecorded (id int)")
    path.rmdir()
    cluster.run_statements("DROP TABLE unrecorded")
    records = read_records(cluster, "changes.jsonl", "event", "count")
    assert records == [("records_lost", 1), ("change", None)]
