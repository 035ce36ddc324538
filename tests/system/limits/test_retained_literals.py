"""The constants of finished aggregations do not keep the memory of a node."""

import time

import pytest
from support.cluster import fetch_value
from support.connections import create_ordinary_role, try_statement
from support.resources import assert_memory_is_within_limit

ROW_COUNT, QUERY_COUNT = 300_000, 100


@pytest.mark.parametrize("setting", ["on", "off"], ids=["partial_aggregates", "control"])
def test_node_recovers_after_aggregations_with_long_constants(start_cluster, setting):
    cluster = start_cluster(1, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int, quantity int, channel text)",
        f"INSERT INTO sales SELECT n, n % 20000, 1, 'c' || n % 5 FROM generate_series(1, {ROW_COUNT}) n",
        "GRANT SELECT ON sales TO analyst",
    )
    analyst.execute(f"SET rumordb.partial_aggregates = {setting}")
    for index in range(QUERY_COUNT):
        constant = f"repeat('x', {1_000_000 + index})"
        try_statement(
            analyst,
            f"SELECT channel, sum(CASE WHEN channel = {constant} THEN 0 ELSE quantity END) FROM sales GROUP BY 1",
        )
    analyst.close()
    time.sleep(3)
    assert cluster.get_memory_mib()[0] < cluster.memory_mib // 2
    assert fetch_value(cluster.connect(), "SELECT count(DISTINCT item_id) FROM sales") == 20000
    assert_memory_is_within_limit(cluster)
