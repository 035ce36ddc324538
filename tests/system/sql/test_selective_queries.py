"""Queries that select few rows of a large table: their answers, the rows that they read, indexes and cached plans."""

import random
import time
from datetime import datetime, timedelta

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_with_token, run_until_visible
from support.upgrades import RELEASE_0_2, start_previous_cluster, upgrade_nodes

SALE_COUNT, ITEM_COUNT = 1_200_000, 30_000
START_TIME = datetime(2026, 1, 1)
JOIN = "sales s JOIN items i USING (item_id)"
# Each has another encoding: a dictionary of integers or of texts, offsets of up to 32 bits or of more, or byte pages.
SALES_COLUMNS = """sale_id bigint PRIMARY KEY, item_id int, customer_id bigint, coupon text, receipt text,
                   card bigint, sold_at timestamp, quantity int"""
SALES_VALUES = f"""n, n * 7919 % {ITEM_COUNT + 50}, nullif(n * 104729 % 90001, 5), 'coupon ' || n * 31 % 5003,
                   'receipt ' || n, n * 6700417 % 1000000007 * 1000003,
                   TIMESTAMP '{START_TIME}' + n * INTERVAL '1 second', nullif(n % 7, 0)"""


def insert_sales(connection, first_id, row_count):
    for start in range(first_id, first_id + row_count, 200_000):
        end = min(start + 200_000, first_id + row_count) - 1
        connection.execute(
            f"INSERT INTO sales SELECT {SALES_VALUES} FROM generate_series({start}::bigint, {end}) n"
        )


def create_shop(cluster, sale_count=SALE_COUNT):
    connection = connect_with_token(cluster, 0)
    connection.execute(f"CREATE TABLE sales ({SALES_COLUMNS})")
    connection.execute("CREATE TABLE items (item_id int PRIMARY KEY, brand text, price int)")
    connection.execute(
        f"INSERT INTO items SELECT n, 'brand ' || n % 9000, n % 100 FROM generate_series(1, {ITEM_COUNT}) n"
    )
    insert_sales(connection, 0, sale_count)
    connection.execute("CALL rumordb.wait_until_visible()")
    return connection


def count_scanned_rows(connection, query):
    connection.execute(query)
    return fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")


def explain_query(connection, query, options=""):
    return "\n".join(line for (line,) in fetch_rows(connection, f"EXPLAIN {options} {query}"))


def draw_condition(generator):
    """Return a condition on `sales` that few rows satisfy. Some have the sales that the test changes."""
    number = generator.choice([generator.randrange(40), generator.randrange(SALE_COUNT + 100)])
    start = START_TIME + timedelta(seconds=number)
    item_ids = ", ".join(str((number + step) * 7919 % (ITEM_COUNT + 50)) for step in range(20))
    return generator.choice(
        [
            f"s.item_id = {number * 7919 % (ITEM_COUNT + 50)}",
            f"s.item_id IN ({item_ids})",
            f"s.customer_id = {number * 104729 % 90001}",
            f"s.customer_id IN (5, {number * 104729 % 90001}, -1)",
            f"s.coupon = 'coupon {number * 31 % 5003}' AND s.quantity > 2",
            f"s.receipt = 'receipt {number}'",
            f"s.card = {number * 6700417 % 1000000007 * 1000003}",
            f"s.sale_id IN ({number}, {number + 1})",
            f"s.sale_id >= {number} AND s.sale_id < {number + 30}",
            f"s.quantity = 1 AND s.sold_at > '{start}' AND s.sold_at <= '{start + timedelta(minutes=20)}'",
            f"s.channel = 'till' AND s.customer_id = {number * 104729 % 90001}",
        ]
    )


def compare_with_scans(connection, generator, query_count):
    """Assert that selective queries equal the same with a condition that no scan can search for."""
    queries = [
        "SELECT * FROM sales s WHERE {} ORDER BY sale_id",
        f"SELECT sale_id, receipt, brand, price FROM {JOIN} WHERE {{}} ORDER BY 1",
        f"SELECT quantity, count(*), sum(price) FROM {JOIN} WHERE {{}} AND price > 9 GROUP BY 1 ORDER BY 1",
        "SELECT count(*), count(brand), count(DISTINCT customer_id) FROM sales s LEFT JOIN items USING (item_id) WHERE {}",
    ]
    for _ in range(query_count):
        query, condition = generator.choice(queries), draw_condition(generator)
        opaque_condition = f"CASE WHEN {condition} THEN s.sale_id ELSE -1 END >= 0"
        expected_rows = fetch_rows(connection, query.format(opaque_condition))
        assert fetch_rows(connection, query.format(condition)) == expected_rows, condition


def test_selective_queries_equal_scans_under_writes_with_indexes_and_after_a_node_fails(
    start_cluster,
):
    cluster, generator = start_cluster(6, memory_mib=1024), random.Random(34)
    connection = create_shop(cluster)
    connection.execute("ALTER TABLE sales ADD COLUMN channel text DEFAULT 'till'")
    compare_with_scans(connection, generator, 40)

    for column in ["item_id", "customer_id, coupon", "receipt", "card"]:
        connection.execute(f"CREATE INDEX ON sales ({column})")
    query = "SELECT quantity FROM sales WHERE receipt = 'receipt 700000'"
    wait_until(lambda: count_scanned_rows(connection, query) < SALE_COUNT / 4, 120)
    old_reader = connect_with_token(cluster, 0)
    old_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    old_query = f"SELECT sale_id, customer_id, price FROM {JOIN} WHERE sale_id < 40 ORDER BY 1"
    old_rows = fetch_rows(old_reader, old_query)
    connection.execute("DELETE FROM sales WHERE sale_id < 10")
    connection.execute(
        "UPDATE sales SET customer_id = 14728, item_id = 7919 WHERE sale_id BETWEEN 10 AND 19"
    )
    connection.execute("UPDATE items SET price = price + 1 WHERE item_id % 50 = 19")
    connection.execute("DELETE FROM items WHERE item_id % 50 = 38")
    insert_sales(connection, SALE_COUNT, 100)
    compare_with_scans(connection, generator, 40)
    assert fetch_rows(old_reader, old_query) == old_rows

    with connection.transaction(force_rollback=True):
        connection.execute("UPDATE sales SET customer_id = 29456 WHERE sale_id BETWEEN 20 AND 29")
        compare_with_scans(connection, generator, 10)
    connection.execute("CALL rumordb.wait_until_visible()")
    cluster.kill_nodes(3)
    compare_with_scans(connection, generator, 20)


def test_selective_join_reads_few_rows_on_the_nodes_of_one_region(start_cluster):
    cluster = start_cluster(6, memory_mib=1024)
    connection = create_shop(cluster)
    basket = f"SELECT sale_id, brand FROM {JOIN} WHERE sale_id >= 500001 AND sale_id < 500011"
    regions = """SELECT count(DISTINCT region) FROM system.last_query JOIN system.nodes USING (node)
                  WHERE rows_scanned > 0"""
    plan = explain_query(connection, basket)
    assert "selective scan" in plan and "fused scan of sales" in plan, plan
    assert count_scanned_rows(connection, basket) < SALE_COUNT / 10
    # A task moves to another region if its node seems slow.
    wait_until(lambda: connection.execute(basket) and fetch_value(connection, regions) == 1)

    by_key = f"SELECT brand FROM {JOIN} WHERE sale_id = 500001"
    assert "on all 6 partitions" not in explain_query(connection, by_key)
    assert fetch_rows(connection, by_key) == [
        (f"brand {500001 * 7919 % (ITEM_COUNT + 50) % 9000}",)
    ]


def test_keys_of_a_small_input_restrict_the_scans_of_large_tables(start_cluster):
    cluster = start_cluster(3, memory_mib=1024)
    connection = create_shop(cluster, 600_000)
    cluster.run_statements(
        "CREATE TABLE customers (customer_id int PRIMARY KEY, email text, age int)",
        "INSERT INTO customers SELECT n, 'email ' || n, n % 90 FROM generate_series(0, 199999) n",
        "CREATE TABLE receipts (receipt text PRIMARY KEY, total int)",
        "INSERT INTO receipts SELECT 'receipt ' || 2 * n, n FROM generate_series(0, 199999) n",
    )
    connection = cluster.connect()
    scanning = cluster.connect()
    scanning.execute("SET rumordb.join_strategy = shuffle")
    customer = "customers c {} sales s USING (customer_id)"
    restricted_queries = [
        f"SELECT sale_id, age FROM {customer.format('JOIN')} WHERE email = 'email 14728'",
        f"SELECT count(*), sum(quantity) FROM {customer.format('JOIN')} WHERE email = 'absent'",
        f"SELECT email, sale_id FROM {customer.format('LEFT JOIN')} WHERE email IN ('email 5', 'email 7')",
        f"""SELECT sale_id, total FROM {customer.format("JOIN")} LEFT JOIN receipts USING (receipt)
            WHERE email = 'email 29456'""",
        "SELECT sale_id, total FROM sales JOIN receipts USING (receipt) WHERE sale_id BETWEEN 1000 AND 1020",
        "SELECT sale_id FROM sales WHERE customer_id IN (SELECT customer_id FROM customers WHERE email = 'email 9')",
        """SELECT email FROM customers c WHERE email IN ('email 5', 'email 7', 'email 150000')
           AND NOT EXISTS (SELECT FROM sales s WHERE s.customer_id = c.customer_id)""",
        """SELECT email, (SELECT count(*) FROM sales s WHERE s.customer_id = c.customer_id)
           FROM customers c WHERE email IN ('email 5', 'email 14728', 'email 150000')""",
        """SELECT email, coupon, total FROM customers JOIN
           (SELECT coupon, customer_id, sum(quantity) AS total FROM sales GROUP BY 1, 2) t USING (customer_id)
           WHERE email = 'email 14728'""",
    ]
    other_queries = [
        """SELECT email, total FROM customers c JOIN
           (SELECT customer_id, count(*) AS total FROM sales GROUP BY ROLLUP (1)) t
           ON c.customer_id = coalesce(t.customer_id, 7) WHERE email = 'email 7'""",
        "SELECT count(*), count(email) FROM sales s LEFT JOIN customers c ON s.customer_id = c.customer_id AND email = 'email 7'",
        "SELECT count(*) FROM sales FULL JOIN (SELECT * FROM customers WHERE email = 'email 7') c USING (customer_id)",
        "SELECT count(*) FROM sales WHERE customer_id NOT IN (SELECT customer_id FROM customers WHERE email = 'email 7')",
        """SELECT count(*) FROM sales s JOIN (SELECT customer_id FROM sales WHERE sale_id = 0 OR quantity IS NULL AND sale_id = 7) t
           ON s.customer_id IS NOT DISTINCT FROM t.customer_id""",
    ]
    for query in restricted_queries + other_queries:
        expected_rows = sorted(fetch_rows(scanning, query), key=repr)
        assert sorted(fetch_rows(connection, query), key=repr) == expected_rows, query
    for query in restricted_queries:
        assert "evaluated during planning" in explain_query(connection, query), query

    with connection.transaction(force_rollback=True):
        connection.execute("UPDATE customers SET email = 'absent' WHERE customer_id = 14728")
        assert fetch_rows(connection, restricted_queries[0]) == []
        assert fetch_rows(connection, restricted_queries[1])[0][0] > 0


def test_first_rows_of_many_matches_equal_those_of_a_scan(start_cluster):
    connection = create_shop(start_cluster(3, memory_mib=1024))
    connection.execute("UPDATE sales SET sold_at = NULL WHERE sale_id % 100000 < 300")
    connection.execute(f"DELETE FROM sales WHERE sale_id > {SALE_COUNT - 9000} AND quantity > 2")
    condition = f"item_id IN ({', '.join(map(str, range(100, 400)))})"
    for other_condition in ["true", "quantity % 7 = 2", "sale_id % 1000000 < 50000"]:
        for ordering in ["sold_at DESC", "sold_at DESC NULLS LAST", "sold_at", "quantity DESC"]:
            query = f"SELECT * FROM sales WHERE {{}} AND {other_condition} ORDER BY {ordering}, sale_id LIMIT 15"
            opaque_condition = f"CASE WHEN {condition} THEN sale_id ELSE -1 END >= 0"
            expected_rows = fetch_rows(connection, query.format(opaque_condition))
            assert len(expected_rows) == 15
            assert fetch_rows(connection, query.format(condition)) == expected_rows, query


def test_repeated_searches_build_an_index(start_cluster):
    connection = create_shop(start_cluster(1), 200_000)
    query = "SELECT sum(quantity) FROM sales WHERE customer_id = 14728"
    assert count_scanned_rows(connection, query) > 100_000
    expected_rows = fetch_rows(connection, query)
    wait_until(lambda: count_scanned_rows(connection, query) < 50_000, 120)
    assert fetch_rows(connection, query) == expected_rows


CREATE_CARDS = (
    "CREATE TABLE cards (id int PRIMARY KEY, old_code bigint, new_code bigint)",
    "INSERT INTO cards SELECT n, n * 7919 % 50021, n * 7919 % 50021 FROM generate_series(1::bigint, 200000) n",
)


def has_index(connection, column_name):
    """Search so few rows of `cards`, and so rarely, that polling builds no index within two minutes."""
    time.sleep(0.4)
    query = f"SELECT id FROM cards WHERE {column_name} = 7919 AND id < 4000"
    return count_scanned_rows(connection, query) < 1000


@pytest.mark.upgrade
def test_index_of_an_earlier_release_is_built_only_after_reindex(start_cluster):
    create_table, insert_rows = CREATE_CARDS
    statements = (create_table, "CREATE INDEX old_index ON cards (old_code)")
    cluster = start_previous_cluster(start_cluster, *statements, node_count=1, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    connection = cluster.connect()
    connection.execute(insert_rows)
    connection.execute("CREATE INDEX new_index ON cards (new_code)")
    wait_until(lambda: has_index(connection, "new_code"), 120)
    assert not has_index(connection, "old_code")
    connection.execute("REINDEX INDEX old_index")
    wait_until(lambda: has_index(connection, "old_code"), 120)


def test_declared_index_is_built_in_the_background_also_after_a_restart(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(*CREATE_CARDS, "CREATE INDEX ON cards (new_code)")
    for _ in range(2):
        connection = cluster.connect()
        wait_until(lambda connection=connection: has_index(connection, "new_code"), 120)
        assert not has_index(connection, "old_code")
        cluster.restart_nodes(0)


def test_reindex_checks_its_target_and_the_owner(start_cluster):
    cluster = start_cluster(1)
    cluster.create_roles("clerk")
    cluster.run_statements(
        "ALTER ROLE clerk NOSUPERUSER",
        "CREATE TABLE cards (id int PRIMARY KEY, code int)",
        "CREATE INDEX by_code ON cards (code)",
    )
    connection, clerk = cluster.connect(), cluster.connect(role="clerk")
    for target in [
        "INDEX by_code",
        "TABLE CONCURRENTLY public.cards",
        "(VERBOSE) SCHEMA public",
        "DATABASE",
    ]:
        assert connection.execute(f"REINDEX {target}").statusmessage == "REINDEX"
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            clerk.execute(f"REINDEX {target}")
    for target, expected_sqlstate in [
        ("INDEX absent", "42P01"),
        ("TABLE absent", "42P01"),
        ("SCHEMA absent", "3F000"),
        ("DATABASE other", "0A000"),
        ("SYSTEM", "0A000"),
        ("cards", "42601"),
    ]:
        with pytest.raises(psycopg.Error) as error:
            connection.execute(f"REINDEX {target}")
        assert error.value.sqlstate == expected_sqlstate, target


def test_cached_plan_takes_new_literals_and_follows_definitions_settings_and_privileges(
    start_cluster,
):
    cluster = start_cluster(1)
    cluster.create_roles("clerk")
    cluster.run_statements(
        "ALTER ROLE clerk NOSUPERUSER",
        "CREATE TABLE events (id int PRIMARY KEY, kind int, happened_at timestamptz)",
        "INSERT INTO events SELECT n, n % 3, TIMESTAMPTZ '2026-01-01 00:00Z' + n * INTERVAL '1 hour' FROM generate_series(0, 47) n",
        "GRANT SELECT ON events TO clerk",
    )
    connection, clerk = cluster.connect(), cluster.connect(role="clerk")
    template = "SELECT count(*) FROM events WHERE id >= {} AND id < {} AND kind <> {} AND happened_at < '2026-01-02'"
    for low, high, kind in [
        (1, 9, 0),
        (2, 30, 1),
        (0, 5, 2),
        (9, 9, 0),
        (7, 3, 1),
        (-5, 99, 7),
        (4, 4, 4),
    ]:
        expected_count = sum(low <= n < high and n % 3 != kind for n in range(24))
        assert fetch_value(clerk, template.format(low, high, kind)) == expected_count
    query = template.format(0, 99, 7)
    assert "with a cached plan" in explain_query(connection, query, "ANALYZE")

    clerk.execute("SET TIME ZONE 'Asia/Tokyo'")
    assert fetch_value(clerk, query) == 15
    run_until_visible(connection, "REVOKE SELECT ON events FROM clerk")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        clerk.execute(query)
    with connection.transaction(force_rollback=True):
        connection.execute("DELETE FROM events WHERE id = 1")
        assert fetch_value(connection, query) == 23
    connection.execute("TRUNCATE events")
    assert fetch_value(connection, query) == 0
    connection.execute("DROP TABLE events")
    connection.execute(
        "CREATE TABLE events (id int PRIMARY KEY, kind int, happened_at timestamptz)"
    )
    connection.execute("INSERT INTO events VALUES (1, 1, '2025-01-01')")
    assert fetch_value(connection, query) == 1


def test_join_is_fused_with_few_sales_for_each_item(start_cluster):
    connection = start_cluster(1, memory_mib=1024).connect()
    connection.execute("CREATE TABLE items (item_id bigint PRIMARY KEY, price int)")
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint)")
    connection.execute(
        "INSERT INTO items SELECT n * 1000003, 2 FROM generate_series(0::bigint, 50020) n"
    )
    connection.execute(
        "INSERT INTO sales SELECT n, n * 7919 % 50021 * 1000003 FROM generate_series(1::bigint, 200000) n"
    )
    query = "SELECT sum(price) FROM sales JOIN items USING (item_id)"
    wait_until(lambda: "semi-join with items" in explain_query(connection, query), 120)
    assert fetch_value(connection, query) == 400_000


@pytest.mark.load_sensitive
def test_join_right_after_the_first_insert_is_planned_with_its_rows(start_cluster):
    connection = start_cluster(3).connect()
    connection.execute("CREATE TABLE numbers (id bigint PRIMARY KEY)")
    connection.execute("INSERT INTO numbers SELECT * FROM generate_series(1, 1500)")
    assert "estimated output: 1500 rows" in explain_query(
        connection, "SELECT * FROM numbers a, numbers b"
    )


def test_frequent_selective_joins_are_exact_while_the_dimension_changes(start_cluster):
    """After some dozen queries the joins use cached columns, which have more brands than a query returns."""
    connection, generator = create_shop(start_cluster(), 400_000), random.Random(1)
    brands = {item_id: f"brand {item_id % 9000}" for item_id in range(1, ITEM_COUNT + 1)}
    query = "SELECT sale_id, upper(brand) FROM sales s LEFT JOIN items i USING (item_id)"
    for step in range(400):
        first_id = generator.randrange(40) * 9000
        item_ids = {n: n * 7919 % (ITEM_COUNT + 50) for n in range(first_id, first_id + 8)}
        item_id = generator.choice(list(item_ids.values()))
        if step % 7 == 0:
            connection.execute(f"DELETE FROM items WHERE item_id = {item_id}")
            brands.pop(item_id, None)
        elif step % 3 == 0:
            brands[item_id] = generator.choice([f"new brand {step}", None])
            connection.execute("INSERT INTO items VALUES (%s, %s, 1)", [item_id, brands[item_id]])
        rows = fetch_rows(
            connection, f"{query} WHERE sale_id BETWEEN {first_id} AND {first_id + 7} ORDER BY 1"
        )
        expected = [(n, brands.get(key) and brands[key].upper()) for n, key in item_ids.items()]
        assert rows == expected, step
