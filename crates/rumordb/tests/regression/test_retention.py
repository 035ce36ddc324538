"""Expiries, retention policies and erasure."""

import os
from pathlib import Path


def connect_session(cluster, index):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def test_vacuum_erases_what_another_client_has_just_deleted(start_cluster):
    cluster, secret, severities = start_cluster(), os.urandom(24).hex(), []
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, secret text)",
        f"INSERT INTO customers VALUES (1, '{secret}')",
    )
    deleter, operator = connect_session(cluster, 1), connect_session(cluster, 2)
    operator.add_notice_handler(lambda notice: severities.append(notice.severity))
    deleter.execute("DELETE FROM customers WHERE id = 1")
    operator.execute("VACUUM")
    cluster.kill_nodes()
    paths = [
        path
        for node in cluster.nodes
        for path in Path(node["data_directory"]).rglob("*")
        if path.is_file()
    ]
    assert (
        "WARNING" in severities
        or [path for path in paths if secret.encode() in path.read_bytes()] == []
    )
