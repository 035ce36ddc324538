"""A transaction that began before an erasure commits a rename of its table."""

import time

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_session
from support.erasure import run_vacuum


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="the erased row becomes a late_write"
)
def test_erased_value_is_not_listed_after_the_rename(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, note text)",
        "INSERT INTO customers VALUES (1, 'secret'), (2, 'other')",
    )
    migrator, cleaner = connect_session(cluster, 0), connect_session(cluster, 1)
    migrator.execute(
        "BEGIN; SELECT count(*) FROM customers; ALTER TABLE customers RENAME TO clients"
    )
    cleaner.execute("DELETE FROM customers WHERE note = 'secret'")
    run_vacuum(cleaner)
    migrator.execute("COMMIT")
    time.sleep(8)  # Exceeds the interval of the rounds that copy missed renames.
    assert "secret" not in str(fetch_lost_values(cleaner))
