"""Expiries, retention policies and erasure."""

import os
from pathlib import Path

from conftest import fetch_rows, fetch_value, wait_until
from test_storage import connect_session, write_backlog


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
    assert "WARNING" in severities or list_files_with_text(cluster, secret) == []


def test_vacuum_erases_the_key_of_a_deleted_row(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE customers (id text PRIMARY KEY)",
        "INSERT INTO customers VALUES ('Ada')",
        "DELETE FROM customers",
        "VACUUM FULL customers",
    )
    assert fetch_value(cluster.connect(), "SELECT pg_table_size('customers')") == 0


def test_node_that_missed_a_vacuum_answers_queries_while_it_catches_up(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY)",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO stock SELECT generate_series(1, 100)",
    )
    writer, reader = connect_session(cluster, 0), connect_session(cluster, 1)
    cluster.partition_nodes(1)
    wait_until(lambda: count_down_nodes(writer) == 1)
    write_backlog(cluster, 0, 192)
    writer.execute("DELETE FROM stock WHERE id > 50")
    writer.execute("VACUUM")
    cluster.heal_partition()
    wait_until(lambda: count_down_nodes(reader) == 0)
    wait_until(lambda: fetch_value(reader, "SELECT count(*) FROM stock") == 50, 120)


def count_down_nodes(connection):
    return fetch_value(connection, "SELECT count(*) FROM system.nodes WHERE state = 'down'")


def list_files_with_text(cluster, text):
    """Stop the nodes, and return the files in their data directories that contain `text`."""
    cluster.kill_nodes()
    paths = [path for node in cluster.nodes for path in Path(node["data_directory"]).rglob("*")]
    return [path for path in paths if path.is_file() and text.encode() in path.read_bytes()]


def test_conflicts_keep_their_ids_when_earlier_operations_of_their_commit_are_erased(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY, price int)")
    inserts = [f"INSERT INTO stock VALUES (1, {price})" for price in range(5)]
    connection.execute(";".join([*inserts[:2], "DELETE FROM stock WHERE id = 1", *inserts[2:]]))
    query = "SELECT lost_values, conflict_id FROM system.conflicts"
    ids = dict(fetch_rows(connection, query))
    assert len(set(ids.values())) == 3
    del ids['{"id": 1, "price": 0}']
    connection.execute("VACUUM")
    assert dict(fetch_rows(connection, query)) == ids
