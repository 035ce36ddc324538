"""Repeated aggregations: the rows that they read, and their answers beside a scan at the same cut."""

import itertools
import random
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.compaction import wait_for_compaction
from support.connections import connect_with_token, run_until_visible
from support.erasure import find_files, run_vacuum
from support.network_faults import heal_cluster, partition_cluster

ITEM_COUNT, STORE_COUNT, DAY_COUNT = 5000, 30, 40
LARGE_SALE_COUNT, SMALL_SALE_COUNT = 900_000, 30_000
START_TIME = datetime(2026, 1, 1)
STAR = "sales s JOIN items i USING (item_id) JOIN stores st USING (store_id)"
MAIN_QUERY = f"""SELECT st.region, date_trunc('week', s.sold_at), sum(s.quantity * i.price - s.discount)
                 FROM {STAR} GROUP BY 1, 2"""


def insert_sales(connection, first_id, row_count, sale_count):
    for start in range(first_id, first_id + row_count, 300_000):
        end = min(start + 300_000, first_id + row_count) - 1
        connection.execute(
            f"""INSERT INTO sales (sale_id, item_id, store_id, sold_at, quantity, discount)
                SELECT n, nullif(n * 7919 % {ITEM_COUNT + 20}, 3), n * 17 % {STORE_COUNT + 1},
                       TIMESTAMP '{START_TIME}' + n * {DAY_COUNT * 86400} / {sale_count} * INTERVAL '1 second',
                       nullif(n % 7, 0), n % 13 / 10.0
                FROM generate_series({start}::bigint, {end}) n"""
        )


def create_shop(cluster, sale_count):
    connection = connect_with_token(cluster, 0)
    connection.execute(
        f"""CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint, store_id int, sold_at timestamp NOT NULL,
                                quantity int, discount numeric(6, 2));
            CREATE TABLE items (item_id bigint PRIMARY KEY, category text, price numeric(10, 2));
            CREATE TABLE stores (store_id int PRIMARY KEY, region text);
            INSERT INTO items SELECT n, 'category ' || n % 9, nullif(n % 100, 0) FROM generate_series(1, {ITEM_COUNT}) n;
            INSERT INTO stores SELECT n, 'region ' || n % 4 FROM generate_series(1, {STORE_COUNT}) n"""
    )
    insert_sales(connection, 0, sale_count, sale_count)
    connection.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(connection, MAIN_QUERY)
    return connection


def compare_with_scan(connection, query, setting="always"):
    """Assert that `query` has the answer of a scan at the same cut, and return that answer."""
    with connection.transaction():
        connection.execute("SET LOCAL rumordb.partial_aggregates = off")
        expected_rows = sorted(fetch_rows(connection, query), key=repr)
        connection.execute(f"SET LOCAL rumordb.partial_aggregates = {setting}")
        assert sorted(fetch_rows(connection, query), key=repr) == expected_rows, query
    return expected_rows


def count_scanned_rows(connection, query):
    connection.execute(query)
    return fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")


def count_partial_aggregates(node):
    with urllib.request.urlopen(f"http://{node['http_address']}/metrics") as reply:
        return int(
            re.search(r"^rumordb_partial_aggregates (\d+)", reply.read().decode(), re.MULTILINE)[1]
        )


def draw_query(generator):
    """Return one of a few star queries, with random literals."""
    time = START_TIME + timedelta(days=generator.randrange(DAY_COUNT))
    category, store_id = f"category {generator.randrange(11)}", generator.randrange(STORE_COUNT)
    return generator.choice(
        [
            MAIN_QUERY,
            f"SELECT region, count(*), avg(price * 1.{store_id} - 2) FROM {STAR} WHERE category = '{category}' GROUP BY 1",
            f"SELECT category, sum(quantity) FROM {STAR} WHERE sold_at >= '{time}' GROUP BY 1",
            f"SELECT sum(price), count(price) FROM {STAR} WHERE sold_at < '{time + timedelta(minutes=7)}'",
            f"SELECT max(price), min(sold_at) FROM {STAR} WHERE s.store_id <> {store_id}",
            "SELECT category, count(*), sum(price) FROM sales LEFT JOIN items USING (item_id) GROUP BY 1",
        ]
    )


def draw_write(generator):
    sale_id, item_id = generator.randrange(SMALL_SALE_COUNT), generator.randrange(30)
    number = generator.randrange(12)
    return generator.choice(
        [
            f"UPDATE items SET price = price + {number} WHERE item_id = {item_id}",
            f"UPDATE items SET price = NULL WHERE item_id = {item_id}",
            f"UPDATE items SET category = 'category {number}' WHERE item_id = {item_id}",
            f"DELETE FROM items WHERE item_id = {item_id}",
            f"INSERT INTO items VALUES ({item_id}, 'category {number}', 5) ON CONFLICT DO NOTHING",
            f"UPDATE stores SET region = 'region {number}' WHERE store_id = {item_id}",
            f"DELETE FROM sales WHERE sale_id BETWEEN {sale_id} AND {sale_id + number}",
            f"UPDATE sales SET quantity = {number}, item_id = {item_id} WHERE sale_id = {sale_id}",
            f"INSERT INTO sales VALUES ({sale_id}, {item_id}, 1, '{START_TIME}', 2, 0) ON CONFLICT DO NOTHING",
        ]
    )


def check_random_steps(connections, generator, step_count):
    for _ in range(step_count):
        for _ in range(3):
            generator.choice(connections).execute(draw_write(generator))
        for query in (MAIN_QUERY, draw_query(generator)):
            compare_with_scan(generator.choice(connections), query)


def test_repeated_query_reads_its_changes_whatever_its_literals(start_cluster):
    cluster = start_cluster(memory_mib=1024)
    connection = create_shop(cluster, LARGE_SALE_COUNT)
    generator, numbers = random.Random(1), itertools.count(1)
    templates = [
        MAIN_QUERY.replace("s.discount", "s.discount - {0}.25"),
        f"SELECT region, avg(price) FROM {STAR} WHERE category = 'category {{0}}' GROUP BY 1",
        (
            f"SELECT region, sum(price) FROM {STAR} "
            f"WHERE sold_at >= '2026-01-03' AND sold_at < TIMESTAMP '2026-02-01' + INTERVAL '{{0}} days' GROUP BY 1"
        ),
    ]
    for template in templates:

        def reads_few_rows(template=template):
            connection.execute(
                f"UPDATE items SET price = {generator.randrange(99)} WHERE item_id = 7"
            )
            connection.execute(f"DELETE FROM sales WHERE sale_id = {generator.randrange(9999)}")
            query = template.format(next(numbers))
            row_count = count_scanned_rows(connection, query)
            compare_with_scan(connection, query, "on")
            return row_count < LARGE_SALE_COUNT / 10

        wait_until(reads_few_rows, 120, "the query reads a tenth of the sales")
    wait_until(
        lambda: (
            count_scanned_rows(connection, MAIN_QUERY) < LARGE_SALE_COUNT
            and any(map(count_partial_aggregates, cluster.nodes))
        ),
        description="the metric counts partial aggregates",
    )
    connection.execute("SET rumordb.partial_aggregates = off")
    assert count_scanned_rows(connection, MAIN_QUERY) > LARGE_SALE_COUNT * 0.99


def test_answers_equal_a_scan_under_writes_restarts_and_a_network_partition(start_cluster):
    cluster, generator = start_cluster(), random.Random(2)
    first = create_shop(cluster, SMALL_SALE_COUNT)
    cluster.create_roles("second")
    second = cluster.connect(2, role="second")
    second.execute("SET rumordb.session_token = ''")
    check_random_steps([first, second], generator, 15)
    partition_cluster(cluster, [2], second, first)
    check_random_steps([first, second], generator, 15)
    heal_cluster(cluster, first, second)
    check_random_steps([first, second], generator, 10)
    cluster.restart_nodes(1)
    check_random_steps([first, second], generator, 10)


def test_open_transaction_keeps_its_answer_and_sees_its_own_writes(start_cluster):
    cluster, generator = start_cluster(), random.Random(3)
    writer = create_shop(cluster, SMALL_SALE_COUNT)
    reader = connect_with_token(cluster, 1)
    with reader.transaction():
        expected_rows = compare_with_scan(reader, MAIN_QUERY)
        for _ in range(5):
            check_random_steps([writer], generator, 2)
            assert compare_with_scan(reader, MAIN_QUERY) == expected_rows
        reader.execute("UPDATE items SET price = 1000 WHERE item_id = 77")
        assert compare_with_scan(reader, MAIN_QUERY) != expected_rows
        raise psycopg.Rollback


def test_answers_equal_a_scan_after_ddl_expiry_and_erasure(start_cluster):
    cluster, generator = start_cluster(), random.Random(4)
    connection = create_shop(cluster, SMALL_SALE_COUNT)
    secret = "category that is erased"
    connection.execute(f"INSERT INTO items VALUES ({ITEM_COUNT + 1}, '{secret}', 1)")
    by_category = f"SELECT category, count(*) FROM {STAR} GROUP BY 1"
    assert secret in dict(compare_with_scan(connection, by_category))
    connection.execute(f"DELETE FROM items WHERE item_id = {ITEM_COUNT + 1}")
    run_vacuum(connection)
    assert secret not in dict(compare_with_scan(connection, by_category))
    assert not find_files(cluster, secret.encode())
    retention_days = (datetime.now() - START_TIME).days - DAY_COUNT // 2
    check_random_steps([connection], generator, 2)
    connection.execute(
        f"ALTER TABLE sales SET (retention_column = sold_at, retention_period = '{retention_days} days')"
    )
    wait_until(
        lambda: (
            sum(dict(compare_with_scan(connection, by_category)).values()) < SMALL_SALE_COUNT * 0.6
        ),
        90,
        "half of the sales have expired",
    )
    for statement in [
        "VACUUM",
        "ALTER TABLE items DROP COLUMN price; ALTER TABLE items ADD COLUMN price numeric(10, 2) DEFAULT 3",
        "ALTER TABLE sales DROP COLUMN discount; ALTER TABLE sales ADD COLUMN discount numeric(6, 2) DEFAULT 1",
        "TRUNCATE stores; INSERT INTO stores SELECT n, 'other ' || n % 3 FROM generate_series(1, 20) n",
        "VACUUM FULL items",
        "TRUNCATE items",
    ]:
        check_random_steps([connection], generator, 2)
        connection.execute(statement)
        compare_with_scan(connection, MAIN_QUERY)


def test_role_without_privilege_gets_no_kept_answer(start_cluster):
    cluster = start_cluster()
    connection = create_shop(cluster, SMALL_SALE_COUNT)
    connection.execute(f"CREATE ROLE analyst LOGIN PASSWORD '{ROLE_PASSWORD}'")
    run_until_visible(connection, "GRANT SELECT ON sales, items, stores TO analyst")
    analyst = cluster.connect(0, role="analyst")
    assert compare_with_scan(analyst, MAIN_QUERY) == compare_with_scan(connection, MAIN_QUERY)
    run_until_visible(connection, "REVOKE SELECT ON items FROM analyst")
    analyst.execute("SET rumordb.partial_aggregates = always")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        analyst.execute(MAIN_QUERY)


def test_sparse_integer_keys_keep_their_values(start_cluster):
    """A segment stores such a column as codes of a dictionary."""
    connection = start_cluster(1).connect()
    connection.execute(
        """CREATE TABLE sales (id bigint PRIMARY KEY, store_id bigint, amount bigint NOT NULL);
           INSERT INTO sales SELECT n, nullif(1000003 * (n % 1400), 0), n FROM generate_series(1::bigint, 3000) n"""
    )
    queries = [
        "SELECT store_id, count(*), sum(amount) FROM sales GROUP BY 1 ORDER BY 1",
        "SELECT count(*), sum(amount) FROM sales WHERE store_id > 700002100",
    ]
    for deletion in ("id = 0", "id % 50 = 1"):
        connection.execute(f"DELETE FROM sales WHERE {deletion}")
        connection.execute("SET rumordb.partial_aggregates = off")
        expected = [fetch_rows(connection, query) for query in queries]
        connection.execute("SET rumordb.partial_aggregates = always")
        for _ in range(3):
            assert [fetch_rows(connection, query) for query in queries] == expected


def test_first_change_of_popular_prices_reads_none_of_their_sales(start_cluster):
    cluster = start_cluster(1, memory_mib=1024)
    connection = create_shop(cluster, LARGE_SALE_COUNT)
    wait_for_compaction(cluster)
    remainders = iter(range(10))

    def is_served():
        return count_scanned_rows(connection, MAIN_QUERY) < LARGE_SALE_COUNT / 50

    def is_served_after_changes():
        """Change a tenth of the prices, each for the first time. A merge can make this fail."""
        wait_until(is_served, 120)
        connection.execute(f"DELETE FROM sales WHERE sale_id % 9001 = {next(remainders)}")
        connection.execute(
            f"UPDATE items SET price = price + 1.25 WHERE item_id % 10 = {next(remainders)}"
        )
        was_served = is_served()
        compare_with_scan(connection, MAIN_QUERY, "on")
        return was_served

    wait_until(is_served_after_changes, 240)


def test_concurrent_first_queries_share_one_build(start_cluster):
    cluster, query_count = start_cluster(1, memory_mib=1024), 24
    create_shop(cluster, LARGE_SALE_COUNT)
    wait_for_compaction(cluster)
    query = f"SELECT category, sum(quantity * price) FROM {STAR} GROUP BY 1"
    connections = [cluster.connect() for _ in range(query_count)]
    with ThreadPoolExecutor(query_count) as executor:
        row_counts = executor.map(count_scanned_rows, connections, [query] * query_count)
        # One query scans and one builds.
        assert sum(row_counts) < LARGE_SALE_COUNT * query_count / 3
    compare_with_scan(connections[0], query, "on")
