"""After a crash, saved partial aggregates leave few keys to look up, but no block has any of them."""

import threading
from concurrent.futures import ThreadPoolExecutor

from support.cluster import fetch_rows, wait_until
from support.compaction import wait_for_compaction
from support.large_views import count_scanned_rows
from support.metrics import fetch_metric

ITEM_COUNT, SALE_COUNT, ROWS_PER_INSERT, NEW_SALE_COUNT = 800_000, 2_000_000, 200_000, 6000
ANALYST_COUNT = 48
QUERY = """SELECT s.quantity, sum(i.price), sum(i.cost)
           FROM sales s JOIN items i USING (item_id) GROUP BY 1 ORDER BY 1"""


def build_sales_insert(start, row_count):
    return f"""INSERT INTO sales SELECT n, n * 7919 % {ITEM_COUNT}, n % 5
               FROM generate_series({start}::bigint, {start + row_count - 1}) n"""


def test_concurrent_joins_do_not_each_hold_the_rows_of_the_dimension(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=512)
    cluster.run_statements(
        "CREATE TABLE items (item_id bigint PRIMARY KEY, price numeric(10, 2), cost numeric(10, 2))",
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint, quantity int)",
        *(
            f"INSERT INTO items SELECT n, n % 9973, n % 997 FROM generate_series({start}, {start + ROWS_PER_INSERT - 1}) n"
            for start in range(0, ITEM_COUNT, ROWS_PER_INSERT)
        ),
        *(
            build_sales_insert(start, ROWS_PER_INSERT)
            for start in range(0, SALE_COUNT, ROWS_PER_INSERT)
        ),
        "VACUUM",
    )
    wait_for_compaction(cluster)
    connection = cluster.connect()
    wait_until(
        lambda: (
            count_scanned_rows(connection, QUERY) == 0
            and fetch_metric(cluster, 0, "saved_aggregates")
            == fetch_metric(cluster, 0, "partial_aggregates")
        ),
        180,
        "all partial aggregates are saved",
    )
    connection.execute(build_sales_insert(SALE_COUNT, NEW_SALE_COUNT))
    expected = fetch_rows(connection, QUERY)
    cluster.kill_nodes(0)
    cluster.start_nodes()
    barrier = threading.Barrier(ANALYST_COUNT, timeout=120)

    def run_query(connection):
        barrier.wait()
        return fetch_rows(connection, QUERY)

    with ThreadPoolExecutor(ANALYST_COUNT) as pool:
        answers = pool.map(run_query, [cluster.connect() for _ in range(ANALYST_COUNT)])
        assert list(answers) == [expected] * ANALYST_COUNT
