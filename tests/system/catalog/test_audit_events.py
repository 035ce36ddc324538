"""The audit log has each denial and change, and no password."""

import json
import time
from pathlib import Path

import pytest
from support.cluster import fetch_value
from support.connections import create_ordinary_role, poll_predicate, try_statement
from support.erasure import find_files


def check_audit_log_has_no_password(start_cluster, password_token):
    cluster = start_cluster(1)
    try_statement(cluster.connect(), f"CREATE USER analyst PASSWORD {password_token}")
    time.sleep(1)
    assert find_files(cluster, b"correct_horse_battery") == []


def test_audit_log_has_no_password(start_cluster):
    check_audit_log_has_no_password(start_cluster, '"correct_horse_battery"')


def test_audit_log_has_no_password_control(start_cluster):
    check_audit_log_has_no_password(start_cluster, "'correct_horse_battery'")


def read_audit_records(cluster, file_name):
    path = Path(cluster.nodes[0]["data_directory"]) / "audit" / file_name
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def check_denial_is_audited(start_cluster, statement):
    cluster = start_cluster(1)
    analyst, administrator = create_ordinary_role(cluster), cluster.connect()
    cluster.run_statements("CREATE TABLE salaries (id int PRIMARY KEY)")
    assert (
        try_statement(analyst, statement.format(process_id=administrator.info.backend_pid)).sqlstate
        == "42501"
    )
    assert poll_predicate(
        lambda: any(
            record["event"] == "denied" for record in read_audit_records(cluster, "access.jsonl")
        ),
        5,
    )


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT pg_terminate_backend({process_id})",
        "COPY salaries FROM 'salaries.csv'",
        "DELETE FROM system.nodes",
    ],
    ids=["signal", "server_file", "system_table"],
)
def test_denial_is_audited(start_cluster, statement):
    check_denial_is_audited(start_cluster, statement)


def test_denial_is_audited_control(start_cluster):
    check_denial_is_audited(start_cluster, "SELECT * FROM salaries")


def list_audited_commands(start_cluster, role):
    cluster = start_cluster(1)
    analyst = create_ordinary_role(cluster)
    try_statement(analyst if role == "analyst" else cluster.connect(), "VACUUM")
    return [
        record
        for record in read_audit_records(cluster, "changes.jsonl")
        if record["event"] == "command" and "error" not in record
    ]


def test_refused_vacuum_is_not_audited_as_a_success(start_cluster):
    assert list_audited_commands(start_cluster, "analyst") == []


def test_refused_vacuum_is_not_audited_as_a_success_control(start_cluster):
    assert len(list_audited_commands(start_cluster, "rumordb")) == 1


def check_conflict_deletion_is_audited(start_cluster, conflict_count):
    cluster = start_cluster(1, memory_mib=1024)
    administrator = cluster.connect()
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, price int)")
    for price in (1, 2):
        cluster.run_statements(
            f"INSERT INTO items SELECT i, {price} FROM generate_series(1, {conflict_count}) i"
        )
    assert administrator.execute("DELETE FROM system.conflicts").rowcount == conflict_count
    assert fetch_value(administrator, "SELECT count(*) FROM system.conflicts") == 0
    assert any(
        "system.conflicts" in record.get("statement", "")
        for record in read_audit_records(cluster, "changes.jsonl")
    )


def test_large_deletion_of_conflicts_is_audited(start_cluster):
    check_conflict_deletion_is_audited(start_cluster, 100_001)


def test_large_deletion_of_conflicts_is_audited_control(start_cluster):
    check_conflict_deletion_is_audited(start_cluster, 100_000)
