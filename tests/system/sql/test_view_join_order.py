"""Coordinators that order the joins of a query differently use the same partial aggregates."""

from support.cluster import fetch_rows, fetch_value, wait_until
from support.compaction import wait_for_compaction
from support.connections import connect_with_token
from support.large_views import count_scanned_rows

NODE_COUNT, SALE_COUNT, STORE_COUNT = 6, 1_200_000, 9
QUERY = """SELECT st.region, sum(s.quantity * i.price)
           FROM sales s JOIN items i USING (item_id) JOIN stores st USING (store_id) GROUP BY 1 ORDER BY 1"""


def test_first_query_of_a_coordinator_with_another_join_order_builds_nothing(start_cluster):
    """The two replica sets have different shares of the few stores, so one expects their join to remove sales."""
    cluster = start_cluster(node_count=NODE_COUNT)
    cluster.run_statements(
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id int, store_id int, quantity int)",
        "CREATE TABLE items (item_id int PRIMARY KEY, price numeric(10, 2))",
        "CREATE TABLE stores (store_id int PRIMARY KEY, region int)",
        "INSERT INTO items SELECT n, n % 100 FROM generate_series(0, 1999) n",
        f"INSERT INTO stores SELECT n, n % 4 FROM generate_series(0, {STORE_COUNT - 1}) n",
        *(
            f"INSERT INTO sales SELECT n, n % 1000, n % {STORE_COUNT}, n % 7 FROM generate_series({start} + 1, {start + 300_000}) n"
            for start in range(0, SALE_COUNT, 300_000)
        ),
        "VACUUM",
    )
    wait_for_compaction(cluster)
    connections = {}
    for index in range(NODE_COUNT):
        connection = connect_with_token(cluster, index)
        assert fetch_value(connection, "SELECT count(*) FROM sales") == SALE_COUNT
        lines = [line for (line,) in fetch_rows(connection, f"EXPLAIN {QUERY}")]
        scan = next(line for line in lines if "fused scan" in line)
        connections[scan.index("items") < scan.index("stores")] = connection
    assert len(connections) == 2, "expected both orders of the joins"
    wait_until(
        lambda: count_scanned_rows(connections[True], QUERY) < SALE_COUNT / 10,
        120,
        "partial aggregates serve the first order",
    )
    # A late task can be repeated on a standby that has not yet built them, but a second view reads all sales.
    assert count_scanned_rows(connections[False], QUERY) < SALE_COUNT
