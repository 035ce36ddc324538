"""VACUUM merges the blocks of other tables that share a log with an erased value."""

import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import psycopg
import pytest
from support.cluster import wait_until
from support.connections import capture_error
from support.disk_faults import limit_free_space
from support.erasure import run_vacuum


def try_large_insert(connection, row_id):
    """Return False for 53100. A pause of 1 s in the load starts a merge, which can use the reserve."""
    try:
        connection.execute("INSERT INTO uploads VALUES (%s, %s)", [row_id, os.urandom(100 << 10)])
    except psycopg.errors.DiskFull:
        return False
    return True


def vacuum_beside_inserts(cluster, free_mib, statement):
    """Return the warnings of `statement` beside 70 MB of unmerged blocks, and the errors of small inserts."""
    cluster.run_statements(
        "CREATE TABLE uploads (id int PRIMARY KEY, data bytea)",
        "CREATE TABLE customers (id int PRIMARY KEY)",
    )
    limit_free_space(cluster, free_mib)
    connection, writer, is_stopped = cluster.connect(), cluster.connect(), threading.Event()
    connection.execute("INSERT INTO customers VALUES (1), (2)")
    for row_id in range(700):
        is_stopped.wait(0.008)
        wait_until(partial(try_large_insert, writer, row_id), 120, "the disk has room for a row")

    def insert_small_rows():
        errors = []
        for row_id in itertools.count(1000):
            if is_stopped.wait(0.02):
                return [error for error in errors if error]
            statement = f"INSERT INTO uploads VALUES ({row_id}, '{os.urandom(2000).hex()}')"
            errors.append(capture_error(writer, statement))

    with ThreadPoolExecutor() as pool:
        errors = pool.submit(insert_small_rows)
        try:
            is_stopped.wait(5)  # The commit log releases the large rows.
            connection.execute("DELETE FROM customers WHERE id = 1")
            warnings = run_vacuum(connection, statement)
            is_stopped.wait(3)
        finally:
            is_stopped.set()
    return warnings, errors.result()


@pytest.mark.load_sensitive
@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="an ordinary merge can use the reserve"
)
@pytest.mark.parametrize("statement", ["VACUUM", "SELECT 1"], ids=["vacuum", "control"])
def test_vacuum_of_a_small_table_refuses_no_insert(small_cluster, statement):
    """About 80 MiB are free, and the reserve is 32 MiB. In the control, only a pause of the inserts starts a merge."""
    _, errors = vacuum_beside_inserts(small_cluster, 160, statement)
    assert errors == []


@pytest.mark.load_sensitive
def test_vacuum_of_a_small_table_finishes_without_room_for_all_blocks(small_cluster):
    warnings, _ = vacuum_beside_inserts(small_cluster, 140, "VACUUM")
    assert warnings == []
