"""Price changes that begin before a large view has the slopes of all keys."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.large_views import (
    ITEM_COUNT,
    POPULAR_ITEM_COUNT,
    QUERY,
    SALE_COUNT,
    count_scanned_rows,
    start_shop,
    sum_metrics,
)

ANALYST_COUNT = 8


def count_discards(node):
    return sum_metrics(node, 'discarded_aggregates_total{reason="(?:replaced|uncorrectable)"}')


def build_partial_aggregates(cluster, connection):
    """Run QUERY until it has built partial aggregates, which have then served no query. Return their number."""

    def count_partial_aggregates():
        count_scanned_rows(connection, QUERY)
        return sum_metrics(cluster.nodes[0], "partial_aggregates")

    return wait_until(count_partial_aggregates, 120, "a query has built partial aggregates")


def test_search_that_costs_more_than_the_build_becomes_the_only_further_build(start_cluster):
    cluster = start_shop(start_cluster)
    connection = cluster.connect()
    build_partial_aggregates(cluster, connection)
    connection.execute(
        f"UPDATE items SET price = price + 1 WHERE item_id < 1009 * {POPULAR_ITEM_COUNT // 10}"
    )
    assert count_scanned_rows(connection, QUERY) == SALE_COUNT
    connection.execute("UPDATE items SET price = price + 1 WHERE item_id % 1000 = 50")
    assert count_scanned_rows(connection, QUERY) == 0


@pytest.mark.parametrize("key_count", [POPULAR_ITEM_COUNT, ITEM_COUNT], ids=["popular", "any"])
def test_concurrent_queries_share_one_replacement(start_cluster, key_count):
    cluster = start_shop(start_cluster)
    writer, node, numbers = cluster.connect(), cluster.nodes[0], itertools.count()
    segment_count, has_ended = build_partial_aggregates(cluster, writer), threading.Event()

    def change_price():
        item_id = 1009 * (next(numbers) * 7919 % key_count)
        writer.execute(f"UPDATE items SET price = price + 1 WHERE item_id = {item_id}")

    def run_analyst():
        connection, row_count = cluster.connect(), 0
        while not has_ended.is_set():
            fetch_rows(connection, QUERY)
            row_count += fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")
        return row_count

    def reads_no_sales():
        for _ in range(10):
            change_price()
        return count_discards(node) >= segment_count and count_scanned_rows(writer, QUERY) == 0

    change_price()
    with ThreadPoolExecutor(ANALYST_COUNT) as pool:
        analysts = [pool.submit(run_analyst) for _ in range(ANALYST_COUNT)]
        try:
            wait_until(reads_no_sales, 120, "a change of prices reads no sales")
        finally:
            has_ended.set()
    assert sum(analyst.result() for analyst in analysts) < 1.1 * SALE_COUNT
    assert count_discards(node) == segment_count
    assert list(cluster.directory.glob("n*/derived/*.index")) == []
