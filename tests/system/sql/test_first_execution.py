"""When a large view gets its partial aggregates and the slopes of all keys."""

from support.cluster import wait_until
from support.large_views import QUERY, STAR, count_scanned_rows, start_shop, sum_metrics


def count_built_aggregates(node):
    """Includes those that a compaction has made obsolete."""
    return sum_metrics(node, r"partial_aggregates|discarded_aggregates_total\S*")


def test_first_execution_builds_only_where_it_fetches_many_keys_and_has_few_groups(start_cluster):
    cluster = start_shop(start_cluster)
    connection, node = cluster.connect(), cluster.nodes[0]
    for query in (
        f"SELECT s.sale_id % 5000, sum(i.cost) FROM {STAR} GROUP BY 1 ORDER BY 1",
        f"SELECT s.store_id, sum(i.weight) FROM {STAR} WHERE s.quantity <> 2 GROUP BY 1 ORDER BY 1",
        "SELECT store_id, sum(quantity) FROM sales GROUP BY 1 ORDER BY 1",
    ):
        count_scanned_rows(connection, query)
        assert count_built_aggregates(node) == 0, query
    count_scanned_rows(connection, QUERY)
    assert count_built_aggregates(node) > 0


def test_large_view_gets_the_slopes_of_all_keys_before_a_price_changes(start_cluster):
    cluster = start_shop(start_cluster)
    connection, node = cluster.connect(), cluster.nodes[0]

    def is_replaced():
        count_scanned_rows(connection, QUERY)
        return sum_metrics(node, 'discarded_aggregates_total{reason="replaced"}') > 0

    def reads_no_sales():
        connection.execute("UPDATE items SET price = price + 1 WHERE item_id % 1000 = 50")
        return count_scanned_rows(connection, QUERY) == 0

    wait_until(is_replaced, 120, "a partial aggregate has been built again")
    wait_until(reads_no_sales, 120, "a change of unpopular prices reads no sales")
