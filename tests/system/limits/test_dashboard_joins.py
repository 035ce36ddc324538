"""The resources of two kinds of dashboard join: a few sales by a key range, and the sales of one category."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value
from support.compaction import wait_for_compaction

ITEM_COUNT, SALE_COUNT, ROWS_PER_INSERT = 800_000, 2_000_000, 200_000
CATEGORY_COUNT = 200
ANALYST_COUNT = 32
SALES_WITH_ITEMS = "sales s JOIN items i USING (item_id)"


def start_loaded_cluster(start_cluster, node_count):
    """Start a cluster in which the bounds of `sale_id` in each vector span almost all sales."""
    cluster = start_cluster(node_count=node_count, memory_mib=512)
    cluster.run_statements(
        "CREATE TABLE items (item_id bigint PRIMARY KEY, category int, price int)",
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint)",
        *(
            f"""INSERT INTO items SELECT n, n % {CATEGORY_COUNT}, n % 9973
                FROM generate_series({start}, {start + ROWS_PER_INSERT - 1}) n"""
            for start in range(0, ITEM_COUNT, ROWS_PER_INSERT)
        ),
        *(
            f"""INSERT INTO sales SELECT n * 7919 % {SALE_COUNT}, n * 7919 % {SALE_COUNT} % {ITEM_COUNT}
                FROM generate_series({start}::bigint, {start + ROWS_PER_INSERT - 1}) n"""
            for start in range(0, SALE_COUNT, ROWS_PER_INSERT)
        ),
        "VACUUM",
    )
    wait_for_compaction(cluster)
    return cluster


def test_join_of_a_key_range_reserves_memory_only_for_its_rows(start_cluster):
    cluster = start_loaded_cluster(start_cluster, node_count=1)
    cluster.run_statements(
        f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'",
        "GRANT SELECT ON sales, items TO analyst",
        "ALTER ROLE analyst SET rumordb.max_memory_percent = 1",
    )
    analyst = cluster.connect(role="analyst")
    for first_id in (0, 1_234_567, SALE_COUNT - 10):
        query = f"""SELECT s.sale_id, i.price FROM {SALES_WITH_ITEMS}
                    WHERE s.sale_id >= {first_id} AND s.sale_id < {first_id + 10} ORDER BY 1"""
        expected = [(n, n % ITEM_COUNT % 9973) for n in range(first_id, first_id + 10)]
        assert fetch_rows(analyst, query) == expected
    # About half of the vectors then have few enough selected rows to be deferred, so batches are not in row order.
    sale_count = 78_000
    query = f"""SELECT s.sale_id, i.price FROM sales s JOIN items i ON i.item_id = s.item_id + 1
                WHERE s.sale_id < {sale_count} ORDER BY 1"""
    assert fetch_rows(cluster.connect(), query) == [(n, (n + 1) % 9973) for n in range(sale_count)]


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="each cold query fetches its own dimension rows"
)
def test_cold_joins_with_different_filters_do_not_each_fetch_dimension_rows(start_cluster):
    cluster = start_loaded_cluster(start_cluster, node_count=4)
    barrier = threading.Barrier(ANALYST_COUNT, timeout=120)
    # Each fetched row has more than 4 bytes. A query without a fetch sends about 2 kB.
    min_fetch_byte_count = 4 * ITEM_COUNT // CATEGORY_COUNT

    def measure_sent_bytes(category, connection):
        # A query also takes this path if the build of its partial aggregates fails.
        connection.execute("SET rumordb.partial_aggregates = off")
        barrier.wait()
        connection.execute(
            f"SELECT sum(i.price) FROM {SALES_WITH_ITEMS} WHERE i.category = {category}"
        )
        return fetch_value(connection, "SELECT sum(bytes_sent) FROM system.last_query")

    with ThreadPoolExecutor(ANALYST_COUNT) as pool:
        connections = [cluster.connect() for _ in range(ANALYST_COUNT)]
        byte_counts = list(pool.map(measure_sent_bytes, range(ANALYST_COUNT), connections))
    fetch_count = sum(byte_count >= min_fetch_byte_count for byte_count in byte_counts)
    assert fetch_count <= ANALYST_COUNT // 4, byte_counts
