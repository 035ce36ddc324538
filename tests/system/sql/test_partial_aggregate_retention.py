"""Partial aggregates outlast faults and unrelated DDL. The cases count scanned rows, not time."""

import operator
import time
from contextlib import suppress

import psycopg
from support.cluster import fetch_rows, fetch_value, wait_until
from support.compaction import wait_for_compaction, wait_for_standby_aggregates
from support.metrics import fetch_metric

QUERY = "SELECT s.store_id, sum(s.quantity * i.price) FROM sales s JOIN items i USING (item_id) GROUP BY 1"


MAX_SCANNED_ROW_COUNT = 20_000
# A build of all partial aggregates scans twice this many rows. Compaction may rewrite a quarter of them.
MAX_REBUILT_ROW_COUNT = 1_000_000
UNIFORM_ITEM_ID = "1 + n % 100000"
# The items up to 3,000 have about five sales each.
SKEWED_ITEM_ID = "CASE WHEN n % 128 = 0 THEN 1 + n / 128 % 3000 ELSE 3001 + n % 5000 END"


def connect_client(cluster, index=0):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def count_scanned_rows(connection):
    connection.execute(QUERY)
    return fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")


def count_discards(cluster, reason):
    return fetch_metric(cluster, 0, f'discarded_aggregates_total{{reason="{reason}"}}')


def assert_answer_equals_scan(connection):
    rows = sorted(fetch_rows(connection, QUERY))
    with connection.transaction():
        connection.execute("SET LOCAL rumordb.partial_aggregates = off")
        assert rows == sorted(fetch_rows(connection, QUERY))


def start_cold_cluster(start_cluster, node_count=6, item_id=UNIFORM_ITEM_ID):
    """Return a cluster with the tables of QUERY. Of six nodes, n0 and n3 form a region."""
    cluster = start_cluster(
        node_count=node_count, memory_mib=400, thread_count=1, region_count=min(node_count, 3)
    )
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, price numeric(10, 2))",
        "CREATE TABLE sales (id bigint PRIMARY KEY, item_id int, store_id int, quantity int)",
        "CREATE TABLE notes (id bigint PRIMARY KEY)",
        "INSERT INTO items SELECT n, 1 FROM generate_series(1, 100000) n",
        *(
            f"INSERT INTO sales SELECT n, {item_id}, n % 7, 1 FROM generate_series({start + 1}, {start + 500_000}) n"
            for start in range(0, 2_000_000, 500_000)
        ),
    )
    wait_for_compaction(cluster)
    return cluster


def start_warm_cluster(start_cluster):
    """Return six nodes whose replicas, standbys included, have the partial aggregates of QUERY."""
    cluster = start_cold_cluster(start_cluster)
    analyst = connect_client(cluster)
    for _ in range(20):
        count_scanned_rows(analyst)
        time.sleep(1)
    wait_for_standby_aggregates(
        cluster, lambda: count_scanned_rows(analyst) <= MAX_SCANNED_ROW_COUNT, operator.eq
    )
    return cluster


def count_scanned_rows_after_a_heal(start_cluster, kills_node):
    cluster = start_warm_cluster(start_cluster)
    if kills_node:
        cluster.kill_nodes(3)
        time.sleep(4)
    cluster.partition_nodes(0, 3)
    writer = connect_client(cluster)
    for note_id in range(8):
        writer.execute("INSERT INTO notes VALUES (%s)", (note_id,))
        with suppress(psycopg.Error):
            connect_client(cluster).execute(QUERY)
        time.sleep(1)
    cluster.heal_partition()
    counts = []

    def record_query():
        with suppress(psycopg.Error):
            counts.append(count_scanned_rows(writer))
        return len(counts) >= 5

    wait_until(record_query, 60, "five queries have succeeded")
    assert count_discards(cluster, "uncorrectable") == 0
    return max(counts)


def test_partial_aggregates_survive_a_region_cut_beside_a_dead_node(start_cluster):
    assert count_scanned_rows_after_a_heal(start_cluster, kills_node=True) <= MAX_SCANNED_ROW_COUNT


def test_partial_aggregates_survive_a_region_cut_control(start_cluster):
    assert count_scanned_rows_after_a_heal(start_cluster, kills_node=False) <= MAX_SCANNED_ROW_COUNT


def count_scanned_rows_after_a_new_column(start_cluster, table):
    analyst = connect_client(start_warm_cluster(start_cluster))
    analyst.execute(f"ALTER TABLE {table} ADD COLUMN till int")
    return count_scanned_rows(analyst)


def test_partial_aggregates_survive_an_unused_column(start_cluster):
    assert count_scanned_rows_after_a_new_column(start_cluster, "sales") <= MAX_SCANNED_ROW_COUNT


def test_partial_aggregates_survive_an_unused_column_control(start_cluster):
    assert count_scanned_rows_after_a_new_column(start_cluster, "notes") <= MAX_SCANNED_ROW_COUNT


def start_warm_node(start_cluster, item_id=UNIFORM_ITEM_ID):
    """Return one node that has the partial aggregates of QUERY, and a connection to it."""
    cluster = start_cold_cluster(start_cluster, node_count=1, item_id=item_id)
    analyst = connect_client(cluster)
    wait_until(lambda: count_scanned_rows(analyst) <= MAX_SCANNED_ROW_COUNT, 60)
    return cluster, analyst


def test_only_changes_of_read_columns_rebuild_partial_aggregates(start_cluster):
    _, analyst = start_warm_node(start_cluster)
    for statement in (
        "ALTER TABLE items ADD COLUMN brand text DEFAULT 'none'",
        "ALTER TABLE sales ADD COLUMN till int DEFAULT 7",
        "ALTER TABLE sales RENAME COLUMN till TO till_id",
        "UPDATE sales SET till_id = 8, quantity = 3 WHERE id = 5",
        "ALTER TABLE sales DROP COLUMN till_id",
        "UPDATE items SET price = 2, brand = 'other' WHERE item_id = 9",
        "ALTER TABLE items DROP COLUMN brand",
    ):
        analyst.execute(statement)
        assert count_scanned_rows(analyst) <= MAX_REBUILT_ROW_COUNT, statement
        assert_answer_equals_scan(analyst)
    for table, column, definition in (
        ("sales", "quantity", "int"),
        ("items", "price", "numeric(10, 2)"),
    ):
        analyst.execute(f"ALTER TABLE {table} DROP COLUMN {column}")
        analyst.execute(f"ALTER TABLE {table} ADD COLUMN {column} {definition} DEFAULT 5")
        for _ in range(3):
            assert_answer_equals_scan(analyst)


def test_bulk_change_of_a_dimension_is_counted_and_rebuilds(start_cluster):
    cluster, analyst = start_warm_node(start_cluster)
    analyst.execute("UPDATE items SET price = item_id % 9 WHERE item_id <= 50000")
    assert_answer_equals_scan(analyst)
    wait_until(lambda: count_scanned_rows(analyst) <= MAX_SCANNED_ROW_COUNT, 60)
    assert count_discards(cluster, "uncorrectable") > 0
    assert fetch_metric(cluster, 0, "background_panics_total") == 0


def test_no_query_waits_for_the_slopes_of_unpopular_items(start_cluster):
    _, analyst = start_warm_node(start_cluster, item_id=SKEWED_ITEM_ID)
    counts = []

    def change_prices_and_query():
        analyst.execute("UPDATE items SET price = price + 1 WHERE item_id <= 3000")
        counts.append(count_scanned_rows(analyst))
        return counts[-3:] == [0] * 3

    wait_until(change_prices_and_query, 120, "price changes read no sales")
    assert 0 < max(counts) <= MAX_REBUILT_ROW_COUNT, counts
    assert_answer_equals_scan(analyst)
