"""Concurrent aggregations that share one execution: their answers, their cuts and their work."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest
from support.cluster import fetch_rows, fetch_value, pause_node, wait_until
from support.connections import connect_with_token

NODE_COUNT, SALE_COUNT = 9, 120_000
REGION_INDEXES = (0, 3, 6)
JOIN = "sales s JOIN items i USING (item_id)"
AMOUNT = "s.quantity * i.price"
# Each has one parameter, which only changes the literal terms and factors of its sums.
QUERIES = [
    f"SELECT i.category, sum({AMOUNT} - {{0}}), count(*) FROM {JOIN} GROUP BY 1",
    f"SELECT s.store_id, avg({AMOUNT} * {{0}} + 1), min(s.quantity), max(i.price) FROM {JOIN} GROUP BY 1",
    f"SELECT sum({{0}} - {AMOUNT}), sum(s.quantity * {{0}}), count({AMOUNT} + {{0}}) FROM {JOIN}",
    f"SELECT count(*), sum({AMOUNT} + {{0}}) FROM {JOIN} WHERE {AMOUNT} < 0",
    f"SELECT i.category, s.store_id, sum({AMOUNT} + {{0}}) FROM {JOIN} GROUP BY ROLLUP (1, 2) HAVING count(*) > 9",
    f"SELECT s.quantity, sum({AMOUNT} - {{0}}), max(i.category) FROM {JOIN} GROUP BY 1",
]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT)
    cluster.run_statements(
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint, store_id int, quantity int)",
        "CREATE TABLE items (item_id bigint PRIMARY KEY, category text, price numeric(10, 2))",
        "INSERT INTO items SELECT n, 'category ' || nullif(n % 9, 0), nullif(n % 100, 0) FROM generate_series(1, 500) n",
        f"INSERT INTO sales SELECT n, n * 7919 % 520, nullif(n % 11, 0), nullif(n % 7, 0) FROM generate_series(1, {SALE_COUNT}) n",
        "CALL rumordb.wait_until_visible()",
    )
    return cluster


def compare_with_scan(connection, query):
    """Assert that `query` has the answer of a scan at its cut, and return the number of nodes that worked for it."""
    with connection.transaction():
        connection.execute("SET LOCAL rumordb.partial_aggregates = always")
        rows = sorted(fetch_rows(connection, query), key=repr)
        node_count = fetch_value(
            connection, "SELECT count(*) FROM system.last_query WHERE cpu_seconds > 0"
        )
        connection.execute("SET LOCAL rumordb.partial_aggregates = off")
        assert rows == sorted(fetch_rows(connection, query), key=repr), query
    return node_count


@pytest.mark.parametrize("has_writes", [False, True], ids=["idle", "writes"])
def test_concurrent_queries_share_executions_and_equal_a_scan_at_their_cuts(cluster, has_writes):
    connections = [connect_with_token(cluster, index) for index in REGION_INDEXES * 3]
    writer, sequence = connect_with_token(cluster, 1), itertools.count(1)
    barrier = threading.Barrier(len(connections), timeout=60)

    def run_query(connection, query):
        barrier.wait()
        return compare_with_scan(connection, query.format(Decimal(next(sequence) % 89 + 10) / 10))

    def run_round(query):
        node_counts = pool.map(run_query, connections, itertools.repeat(query))
        for number in itertools.islice(sequence, 3 if has_writes else 0):
            writer.execute(f"UPDATE items SET price = {number} WHERE item_id = {number % 500}")
            writer.execute(f"INSERT INTO sales VALUES ({SALE_COUNT + number}, 1, 1, 1)")
        return min(node_counts) == 1

    with ThreadPoolExecutor(len(connections)) as pool:
        for query in QUERIES:
            wait_until(
                lambda query=query: run_round(query),
                timeout_seconds=120,
                description=f"only its coordinator works for one of: {query}",
            )


def test_repeated_query_reads_the_writes_of_its_session(cluster):
    connection = connect_with_token(cluster, 0)
    query = f"SELECT sum(s.quantity * i.price - 0.5) FROM {JOIN}"
    expected = fetch_value(connection, query)
    for number in range(1, 20):
        connection.execute(f"INSERT INTO sales VALUES ({SALE_COUNT + number}, 1, 1, 1)")
        expected += Decimal("0.5")
        assert [fetch_value(connection, query) for _ in range(3)] == [expected] * 3


def test_repeated_query_survives_the_pause_and_the_loss_of_each_possible_delegate(cluster):
    query = QUERIES[0].format("0.5")
    connections = {index: connect_with_token(cluster, index) for index in REGION_INDEXES}
    for connection in connections.values():
        expected = sorted(fetch_rows(connection, query), key=repr)
    for index, next_index in zip(REGION_INDEXES, (3, 6, 0), strict=True):
        with pause_node(cluster, index):
            assert sorted(fetch_rows(connections[next_index], query), key=repr) == expected
    for index in REGION_INDEXES[:2]:
        cluster.kill_nodes(index)
        assert sorted(fetch_rows(connections[REGION_INDEXES[2]], query), key=repr) == expected


def test_all_coordinators_join_the_dimensions_in_the_same_order(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT)
    cluster.run_statements(
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id int, store_id int)",
        "CREATE TABLE items (item_id int PRIMARY KEY, price int)",
        "CREATE TABLE stores (store_id int PRIMARY KEY, region int)",
        "INSERT INTO items SELECT n, n % 100 FROM generate_series(0, 5999) n",
        "INSERT INTO stores SELECT n, n % 4 FROM generate_series(0, 5002) n",
        "INSERT INTO sales SELECT n, n % 6000, n % 5003 FROM generate_series(1, 300000) n",
        "CALL rumordb.wait_until_visible()",
    )
    query = f"EXPLAIN SELECT region, sum(price) FROM {JOIN} JOIN stores USING (store_id) GROUP BY 1"
    scans = {
        next(line for (line,) in fetch_rows(cluster.connect(index), query) if "fused scan" in line)
        for index in range(NODE_COUNT)
    }
    assert len(scans) == 1, scans


def test_first_queries_of_other_coordinators_share_the_executions_of_a_known_scan(cluster):
    """A coordinator's first query used to run by itself, so a large cluster shared nothing for minutes."""
    connections = [connect_with_token(cluster, index) for index in REGION_INDEXES * 2]
    barrier, thresholds = threading.Barrier(4, timeout=60), itertools.count()

    def run_query(connection, query):
        barrier.wait()
        return compare_with_scan(connection, query)

    def shares_first_query():
        query = f"SELECT sum({AMOUNT}) FROM {JOIN} WHERE s.store_id <> {next(thresholds)}"
        compare_with_scan(connections[0], query)
        node_counts = pool.map(
            run_query, [connections[index] for index in (1, 2, 0, 3)], [query] * 4
        )
        return 1 in list(node_counts)[:2]

    with ThreadPoolExecutor(4) as pool:
        wait_until(shares_first_query, 120, "a coordinator's first query has shared an execution")


def test_sessions_that_write_share_executions_and_read_their_writes(cluster):
    """The sessions are too many to get their own executions in turn before their writes are visible."""
    connections = [connect_with_token(cluster, index) for index in REGION_INDEXES * 16]
    barrier, sale_ids = (
        threading.Barrier(len(connections), timeout=60),
        itertools.count(SALE_COUNT + 1),
    )
    query = (
        f"SELECT s.store_id, count(*), sum({AMOUNT}) FROM {JOIN} WHERE s.store_id >= 100 GROUP BY 1"
    )
    sale_counts = [0] * len(connections)

    def write_and_query(index):
        connection = connections[index]
        barrier.wait()
        connection.execute(f"INSERT INTO sales VALUES ({next(sale_ids)}, 1, {100 + index}, 1)")
        sale_counts[index] += 1
        assert (100 + index, sale_counts[index], sale_counts[index]) in fetch_rows(
            connection, query
        )
        return fetch_value(
            connection, "SELECT count(*) FROM system.last_query WHERE cpu_seconds > 0"
        )

    def count_shared_queries():
        return list(pool.map(write_and_query, range(len(connections)))).count(1)

    with ThreadPoolExecutor(len(connections)) as pool:
        wait_until(
            lambda: min(count_shared_queries() for _ in range(2)) >= len(connections) // 3,
            120,
            "a third of the queries share an execution in two consecutive rounds",
        )
