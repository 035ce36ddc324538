"""Reads across a large change stay within the memory limit."""

import time

import psycopg
import pytest
from support.cluster import fetch_value
from support.resources import OUT_OF_MEMORY, assert_memory_is_within_limit


def create_wide_items(connection, row_count):
    """Create the table `items`, whose rows have about 650 bytes."""
    description = " || ".join(f"md5((id * 100 + {index})::text)" for index in range(20))
    connection.execute(
        "CREATE TABLE items (item_id bigint PRIMARY KEY, price int, description text)"
    )
    for start in range(0, row_count, 25_000):
        connection.execute(
            f"INSERT INTO items SELECT id, 0, {description} FROM generate_series({start + 1}, {start + 25_000}) id"
        )
    connection.execute("CALL rumordb.wait_until_visible()")


def raise_prices(connection, row_count):
    for start in range(0, row_count, 50_000):
        connection.execute(
            f"UPDATE items SET price = price + 1 WHERE item_id BETWEEN {start + 1} AND {start + 50_000}"
        )
    connection.execute("CALL rumordb.wait_until_visible()")


def check_read_at_old_cut(start_cluster, delay_seconds):
    cluster, row_count = start_cluster(node_count=1, memory_mib=256, thread_count=2), 1_500_000
    writer, reader = cluster.connect(), cluster.connect()
    create_wide_items(writer, row_count)
    query = "SELECT count(*), sum(price) FROM items"
    reader.execute("BEGIN")
    assert reader.execute(query).fetchone() == (row_count, 0)
    raise_prices(writer, row_count)
    time.sleep(delay_seconds)
    cluster.reset_peak_memory()
    try:
        assert reader.execute(query).fetchone() == (row_count, 0)
    except psycopg.Error as error:
        assert error.sqlstate == OUT_OF_MEMORY or cluster.guard_killed_indexes, error
    assert_memory_is_within_limit(cluster)


@pytest.mark.xfail(strict=True, reason="all changed rows are held in memory")
def test_read_at_old_cut_stays_within_memory_limit(start_cluster):
    check_read_at_old_cut(start_cluster, delay_seconds=70)


def test_read_at_old_cut_stays_within_memory_limit_control(start_cluster):
    check_read_at_old_cut(start_cluster, delay_seconds=0)


def check_changes(start_cluster, changed_row_count):
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection = cluster.connect()
    create_wide_items(connection, row_count=600_000)
    cut = fetch_value(connection, "SELECT rumordb.current_cut()")
    raise_prices(connection, changed_row_count)
    cluster.reset_peak_memory()
    try:
        query = "SELECT sum(rumordb_sign * price) FROM rumordb.changes('items', %s)"
        assert fetch_value(connection, query, [cut]) == changed_row_count
    except psycopg.Error as error:
        assert error.sqlstate == OUT_OF_MEMORY or cluster.guard_killed_indexes, error
    assert_memory_is_within_limit(cluster)


@pytest.mark.xfail(strict=True, reason="all changed rows are held in memory")
def test_changes_of_many_rows_stay_within_memory_limit(start_cluster):
    check_changes(start_cluster, changed_row_count=600_000)


def test_changes_of_many_rows_stay_within_memory_limit_control(start_cluster):
    check_changes(start_cluster, changed_row_count=50_000)
