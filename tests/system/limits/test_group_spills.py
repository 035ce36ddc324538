"""A grouping or sort whose rows exceed the memory of a node spills them, and does not fail."""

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


def test_groups_of_long_computed_texts_spill_on_a_very_small_node(start_cluster):
    """The operators leave room for the 4 MB of text that the scan computes for one batch."""
    cluster = start_cluster(node_count=1, memory_mib=192)
    cluster.run_statements("CREATE TABLE sales AS SELECT generate_series(1, 300000) AS id")
    query = "SELECT length(mode() WITHIN GROUP (ORDER BY repeat(md5(id::text), 30))) FROM sales"
    for _ in range(2):
        assert fetch_rows(cluster.connect(), query) == [(960,)]
    assert_memory_is_within_limit(cluster)


def test_sort_takes_the_memory_of_a_finished_exchange(start_cluster):
    """The first stage's stored output and the sorts together exceed the query memory."""
    row_count, customer_count = 6_000_000, 500_000
    cluster = start_cluster(node_count=2, memory_mib=192)
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE sales (id bigint PRIMARY KEY, customer_id bigint, a bigint, b bigint, tag text)"
    )
    for start in range(0, row_count, 100_000):
        connection.execute(
            f"INSERT INTO sales SELECT g, g % {customer_count}, g * g * 48271, g * g * 16807, 'tag ' || g % 5 "
            f"FROM generate_series({start}::bigint, {start + 99_999}) g"
        )
    query = """SELECT count(*) FROM (SELECT lag(tag) OVER (PARTITION BY customer_id ORDER BY a, b, id) AS tag
               FROM sales) t WHERE tag IS NULL"""
    assert fetch_rows(connection, query) == [(customer_count,)]
    assert_memory_is_within_limit(cluster)
