"""Reads across a large change stay within the memory limit."""

import time

from support.cluster import fetch_value
from support.resources import assert_memory_is_within_limit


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
    assert reader.execute(query).fetchone() == (row_count, 0)
    assert_memory_is_within_limit(cluster)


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
    query = "SELECT sum(rumordb_sign * price) FROM rumordb.changes('items', %s)"
    assert fetch_value(connection, query, [cut]) == changed_row_count
    assert_memory_is_within_limit(cluster)


def test_changes_of_many_rows_stay_within_memory_limit(start_cluster):
    check_changes(start_cluster, changed_row_count=600_000)


def test_changes_of_many_rows_stay_within_memory_limit_control(start_cluster):
    check_changes(start_cluster, changed_row_count=50_000)


def test_changes_of_many_rewritten_rows_have_each_row_once(start_cluster):
    """Each key has two operations in different segments, and those of the odd keys restore the row."""
    cluster, row_count = start_cluster(node_count=1, memory_mib=128), 300_000
    connection = cluster.connect()
    connection.execute("CREATE TABLE items (item_id bigint PRIMARY KEY, price int, label text)")
    connection.execute(
        f"INSERT INTO items SELECT id, 0, md5(id::text) FROM generate_series(1, {row_count}) id"
    )
    cut = fetch_value(connection, "SELECT rumordb.current_cut()")
    for price in ["1", "2 - 2 * (item_id % 2)"]:
        for start in range(0, row_count, 25_000):
            connection.execute(
                f"UPDATE items SET price = {price} WHERE item_id BETWEEN {start + 1} AND {start + 25_000}"
            )
    query = """SELECT rumordb_sign, price, count(*), sum(item_id) FROM rumordb.changes('items', %s)
        WHERE label = md5(item_id::text) GROUP BY 1, 2 ORDER BY 1"""
    totals = (row_count // 2, sum(range(2, row_count + 1, 2)))
    assert connection.execute(query, [cut]).fetchall() == [(-1, 0, *totals), (1, 2, *totals)]
    assert_memory_is_within_limit(cluster)
