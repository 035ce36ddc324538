"""VACUUM returns while storage maintenance has many tables, or frequent expiries."""

import os
import time

from conftest import fetch_value
from test_history import connect_with_notices
from test_retention_faults import find_files


def insert_secret(connection, table):
    """Insert a row with id 0 into `table`, and return bytes that its files hold."""
    secret = os.urandom(32)
    # The padding keeps compression from changing the bytes of `secret`.
    padded_secret = os.urandom(5000) + secret + os.urandom(5000)
    connection.execute(f"INSERT INTO {table} (id, secret) VALUES (0, %s)", [padded_secret])
    return secret


def test_vacuum_returns_after_many_dropped_tables(start_cluster):
    cluster = start_cluster(memory_mib=1024)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, secret bytea)")
    connection, notices = connect_with_notices(cluster, 0, has_token=True)
    secret, tables = insert_secret(connection, "customers"), [f"stage{i}" for i in range(50)]
    load = (
        "CREATE TABLE {0} (id int PRIMARY KEY, note text);"
        "INSERT INTO {0} SELECT id, md5(id::text) FROM generate_series(1, 300) AS id;"
    )
    for _ in range(30):
        connection.execute("".join(map(load.format, tables)), prepare=False)
        connection.execute(
            "".join(map("DELETE FROM {} WHERE id % 5 = 0;".format, tables)), prepare=False
        )
        connection.execute(f"DROP TABLE {', '.join(tables)}")
    connection.execute("DELETE FROM customers")
    connection.execute("CALL rumordb.wait_until_visible()")
    assert find_files(cluster, secret)
    notices.clear()
    connection.execute("SET statement_timeout = '90s'")
    connection.execute("VACUUM")
    assert (notices, find_files(cluster, secret)) == ([], [])


def test_vacuum_returns_during_expiries_beside_refreshed_keys(start_cluster):
    """The negative ids cause one expiry a second. The positive ones have 500 upserts each."""
    cluster = start_cluster(memory_mib=1024)
    cluster.run_statements(
        "CREATE TABLE visits (id int PRIMARY KEY, secret bytea, hit_count int DEFAULT 0,"
        " seen_at timestamptz NOT NULL DEFAULT '2100-01-01')"
        " WITH (retention_column = seen_at, retention_period = '5 s')",
        "INSERT INTO visits (id, seen_at)"
        " SELECT -id, now() + id * interval '0.2 s' FROM generate_series(1, 2500) AS id",
        "INSERT INTO visits (id) SELECT generate_series(1, 2000)",
    )
    connection, notices = connect_with_notices(cluster, 0, has_token=True)
    secret, start_time = insert_secret(connection, "visits"), time.monotonic()
    for _ in range(500):
        connection.execute(
            "INSERT INTO visits (id, seen_at) SELECT id, now() FROM generate_series(1, 2000) AS id"
            " ON CONFLICT (id) DO UPDATE SET hit_count = visits.hit_count + 1"
        )
    # Maintenance applies an expiry 60 s after its commit.
    time.sleep(max(0, start_time + 85 - time.monotonic()))
    connection.execute("DELETE FROM visits WHERE id IN (0, 1)")
    connection.execute("CALL rumordb.wait_until_visible()")
    assert find_files(cluster, secret)
    notices.clear()
    connection.execute("SET statement_timeout = '60s'")
    connection.execute("VACUUM")
    assert (notices, find_files(cluster, secret)) == ([], [])
    assert fetch_value(connection, "SELECT sum(hit_count) FROM visits") == 1999 * 500
