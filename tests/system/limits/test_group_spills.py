"""A grouping whose groups exceed the memory of a node spills them, and does not fail."""

from support.cluster import fetch_rows
from support.resources import assert_memory_is_within_limit

BATCH_ROW_COUNT = 250_000
BATCH_COUNT = 24
ROW_COUNT = BATCH_COUNT * BATCH_ROW_COUNT


def test_unique_groups_spill_on_small_nodes(start_cluster):
    """Each pair of sales forms one group, by integer keys or by a text key."""
    cluster = start_cluster(node_count=3, memory_mib=256)
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE sales (id bigint PRIMARY KEY, item_id bigint, customer_id bigint)"
    )
    for start in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        connection.execute(
            "INSERT INTO sales SELECT g, g / 2 % 50021 * 1000003, g / 2 % 99991 * 1000033 "
            f"FROM generate_series({start}::bigint, {start + BATCH_ROW_COUNT - 1}) g"
        )
    for keys in ["item_id, customer_id", "'item-' || item_id, customer_id"]:
        query = f"SELECT n, count(*) FROM (SELECT count(*) AS n FROM sales GROUP BY {keys}) t GROUP BY 1"
        assert fetch_rows(connection, query) == [(2, ROW_COUNT // 2)], keys
    assert_memory_is_within_limit(cluster)
