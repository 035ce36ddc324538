"""Transactions whose cut the replicas can no longer read."""

import psycopg
import pytest
from conftest import fetch_value, wait_until
from test_retention import count_down_nodes
from test_storage import connect_session, write_backlog


def test_transaction_that_missed_a_vacuum_succeeds_when_it_is_repeated(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stores (id int PRIMARY KEY)",
        "CREATE TABLE stock (id int PRIMARY KEY)",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO stock SELECT generate_series(1, 100)",
    )
    writer, reader = connect_session(cluster, 0), connect_session(cluster, 1)
    reader.execute("BEGIN; SELECT count(*) FROM stores")
    cluster.partition_nodes(1)
    wait_until(lambda: count_down_nodes(writer) == 1)
    write_backlog(cluster, 0)
    writer.execute("DELETE FROM stock WHERE id > 50")
    writer.execute("VACUUM")
    cluster.heal_partition()
    observer = connect_session(cluster, 1)
    wait_until(lambda: count_down_nodes(observer) == 0)
    wait_until(lambda: fetch_value(observer, "SELECT count(*) FROM stock") == 50, 120)
    with pytest.raises(psycopg.errors.SerializationFailure, match="erased or expired"):
        reader.execute("SELECT count(*) FROM stock")
    reader.execute("ROLLBACK; BEGIN; SELECT count(*) FROM stores")
    assert fetch_value(reader, "SELECT count(*) FROM stock") == 50


def test_transaction_from_before_a_discarded_truncate_succeeds_when_it_is_repeated(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY)", "INSERT INTO stock VALUES (1)"
    )
    reader, query = connect_session(cluster), "SELECT count(*) FROM stock"
    reader.execute(f"BEGIN; {query}")
    cluster.run_statements("TRUNCATE stock")
    with pytest.raises(psycopg.errors.SerializationFailure, match="dropped or truncated"):
        wait_until(lambda: fetch_value(reader, query) != 1, 120)
    reader.execute("ROLLBACK")
    assert fetch_value(reader, query) == 0
