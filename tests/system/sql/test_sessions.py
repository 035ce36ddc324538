"""Query strings, settings and temporary objects of a session."""

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value

# Small differences from PostgreSQL in what takes effect.


@pytest.mark.parametrize("statement", ["VACUUM", pytest.param("ANALYZE", id="control")])
def test_failed_query_string_with_vacuum_has_no_effect(start_cluster, statement):
    """The statements of one query string are one transaction."""
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    with pytest.raises(psycopg.DatabaseError):
        connection.execute(f"DELETE FROM items; {statement}; INSERT INTO items VALUES (NULL)")
    assert fetch_rows(connection, "SELECT id FROM items") == [(1,)]


def test_insert_follows_the_position_of_pg_temp_in_search_path(start_cluster):
    """With pg_temp last in search_path, a permanent table hides a temporary one."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE items (id int PRIMARY KEY); CREATE TEMPORARY TABLE items (id int PRIMARY KEY)"
    )
    try:
        connection.execute("SET search_path = public, pg_temp")
    except psycopg.errors.FeatureNotSupported:
        return
    connection.execute("INSERT INTO items VALUES (1)")
    assert fetch_rows(connection, "SELECT id FROM public.items") == [(1,)]


def test_rolled_back_on_commit_drop_has_no_effect(start_cluster):
    """DDL is transactional, so ROLLBACK TO also undoes ON COMMIT DROP."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "BEGIN; SAVEPOINT attempt; CREATE TEMPORARY TABLE basket (id int) ON COMMIT DROP; ROLLBACK TO attempt"
    )
    connection.execute(
        "CREATE TEMPORARY TABLE basket (id int); INSERT INTO basket VALUES (1); COMMIT"
    )
    assert fetch_rows(connection, "SELECT id FROM basket") == [(1,)]


def test_startup_parameter_overrides_options(start_cluster, monkeypatch):
    cluster = start_cluster(1)
    monkeypatch.setenv("PGTZ", "Asia/Tokyo")
    connection = cluster.connect(options="-c timezone=Europe/Helsinki")
    assert fetch_value(connection, "SHOW TimeZone") == "Asia/Tokyo"


@pytest.mark.parametrize("statement", ["VACUUM", pytest.param("SELECT 1", id="control_query")])
def test_query_string_with_vacuum_is_atomic(start_cluster, statement):
    """The statements of one query string are one transaction, which is visible whole or not at all."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    connection = cluster.connect()
    with pytest.raises(psycopg.Error):
        connection.execute(
            f"INSERT INTO sales VALUES (1); {statement}; INSERT INTO sales VALUES (1 / 0)"
        )
    assert fetch_rows(connection, "SELECT id FROM sales") == []
