"""Random star queries under each value of `rumordb.partial_aggregates`, compared at one cut.

The tables are large enough for the default value to keep partial aggregates. `STAR_SEED` selects
other queries and writes.
"""

import os
import random
import re
from collections import Counter
from datetime import datetime, timedelta

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_with_token
from support.erasure import run_vacuum

SALE_COUNT, ITEM_COUNT, STORE_COUNT, DAY_COUNT = 600_000, 3000, 24, 40
# A quarter of the sales belong to this many items.
POPULAR_ITEM_COUNT = 6
START_TIME = datetime(2026, 1, 1)
QUERY_COUNT = 8
# `{n}` is a number from 1 to 9 and `{day}` a date. Both vary between the runs of one query.
KEYS = [
    *["st.region", "i.category", "s.channel"] * 2,
    "upper(i.category)",
    "coalesce(st.region, 'unknown') || '/' || s.channel",
    "s.store_id",
    "s.till_id",
    "s.quantity",
    "s.discount",
    "i.maker_id",
    "i.is_food",
    "i.price IS NULL",
    "CASE WHEN i.price < 30 THEN 'low' WHEN i.price < 70 THEN 'high' END",
    "st.opened_on",
    "date_trunc('week', s.sold_at)",
    "s.sold_at::date",
    "to_char(s.sold_at, 'Dy')",
]
AMOUNTS = [
    *["s.quantity * i.price - s.discount - 0.0{n}"] * 4,
    "s.quantity * i.price * 1.{n}",
    "s.quantity * (i.price - i.cost)",
    "i.price * i.price",
    "s.quantity * i.price * st.rate",
    "CASE WHEN s.channel = 'web' THEN i.price ELSE s.discount END",
    "coalesce(i.price, 3)",
    "s.quantity",
    "s.till_id",
]
AGGREGATES = [*["sum(@)"] * 6, "avg(@)", "count(@)", "count(*)", "count(i.category)", "max(@)"]
FILTERS = [
    "i.category = 'category {n}'",
    "i.category LIKE '%{n}'",
    "i.category IS NULL",
    "st.region IN ('region {n}', 'region 0')",
    "s.channel <> 'web'",
    "s.till_id > {n} * 1000003",
    "s.quantity >= {n} / 2",
    "i.price > 10",
    "s.sold_at >= '{day}'",
    "s.sold_at < '{day} 13:30'",
    "s.sale_id >= {n} * 9000",
    "EXISTS (SELECT 1 FROM items x WHERE x.item_id = s.item_id AND x.is_food)",
    "NOT EXISTS (SELECT 1 FROM stores x WHERE x.store_id = s.store_id AND x.rate > 1.1)",
]
JOINS = {"i": "items i ON i.item_id = s.item_id", "st": "stores st ON st.store_id = s.store_id"}


def build_sales_insert(first_id, row_count):
    return f"""
        INSERT INTO sales (sale_id, item_id, store_id, till_id, channel, sold_at, quantity, discount)
        SELECT n, CASE WHEN n % 4 = 0 THEN n / 4 % {POPULAR_ITEM_COUNT}
                       ELSE nullif(n * 7919 % {ITEM_COUNT + 20}, 33) END,
               nullif(n * 17 % {STORE_COUNT + 1}, 5), nullif(1000003 * (n % 11), 0),
               (ARRAY['web', 'till', '', NULL, 'téléphone'])[1 + n % 5],
               TIMESTAMP '{START_TIME}' + n % {SALE_COUNT} * {DAY_COUNT * 86400} / {SALE_COUNT} * INTERVAL '1 second',
               nullif(n % 7, 0), nullif(n % 13, 1) / 10.0
        FROM generate_series({first_id}::bigint, {first_id + row_count - 1}) n
        ON CONFLICT DO NOTHING"""


def draw_template(generator):
    keys = list(dict.fromkeys(generator.sample(KEYS, generator.choice([0, 1, 1, 2, 2]))))
    measures = [
        generator.choice(AGGREGATES).replace("@", generator.choice(AMOUNTS))
        for _ in range(generator.choice([1, 1, 2, 3]))
    ]
    columns = ", ".join(f"{column} AS c{index}" for index, column in enumerate(keys + measures))
    filters = " AND ".join(generator.sample(FILTERS, generator.choice([0, 1, 1, 2]))) or "true"
    joins = " ".join(
        f"{generator.choice(['JOIN', 'JOIN', 'LEFT JOIN'])} {source}"
        for alias, source in JOINS.items()
        if re.search(rf"\b{alias}\.", f"{columns} {filters}")
    )
    positions = ", ".join(str(index + 1) for index in range(len(keys))) or "()"
    return f"SELECT {columns} FROM sales s {joins} WHERE {filters} GROUP BY {positions}"


def draw_write(generator):
    sale_id, number = generator.randrange(SALE_COUNT), generator.randrange(12)
    item_id = generator.randrange(generator.choice([POPULAR_ITEM_COUNT, 40]))
    item, store = (
        f"WHERE item_id = {item_id}",
        f"WHERE store_id = {generator.randrange(STORE_COUNT)}",
    )
    sales = f"WHERE sale_id BETWEEN {sale_id} AND {sale_id + number}"
    return generator.choice(
        [
            *[f"UPDATE items SET price = {number}.5 * 7 {item}"] * 8,
            f"UPDATE items SET price = price + 1, cost = {number} {item}",
            f"UPDATE items SET price = NULL {item}",
            f"UPDATE items SET category = nullif('category {number}', 'category 0') {item}",
            f"UPDATE items SET is_food = NOT is_food, maker_id = {number} * 70001 {item}",
            f"DELETE FROM items {item}",
            f"INSERT INTO items (item_id, category, price) VALUES ({item_id}, '', 5) ON CONFLICT DO NOTHING",
            f"UPDATE stores SET region = nullif('region {number}', 'region 0') {store}",
            f"UPDATE stores SET rate = 1 + {number} / 50.0 {store}",
            *[f"DELETE FROM sales {sales}"] * 2,
            f"UPDATE sales SET quantity = nullif({number}, 0), item_id = {item_id} {sales}",
            f"UPDATE sales SET channel = nullif('channel {number}', 'channel 0') {sales}",
            *[build_sales_insert(SALE_COUNT + sale_id, generator.choice([3, 400, 9000]))] * 3,
        ]
    )


class StarComparison:
    """Repeats some random queries between random writes."""

    def __init__(self, cluster, name):
        self.generator = random.Random(f"{name} {os.environ.get('STAR_SEED', '1')}")
        self.templates = [draw_template(self.generator) for _ in range(QUERY_COUNT)]
        self.connection = connect_with_token(cluster, 0)
        # By setting, the number of runs that have read less than half of the rows of their scan.
        self.served_counts = Counter()
        self.connection.execute(
            f"""CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint, store_id int, till_id bigint,
                    channel text, sold_at timestamp NOT NULL, quantity int, discount numeric(6, 2));
                CREATE TABLE items (item_id bigint PRIMARY KEY, category text, maker_id bigint, is_food boolean,
                    price numeric(10, 2), cost numeric(10, 2));
                CREATE TABLE stores (store_id int PRIMARY KEY, region text, opened_on date, rate numeric(3, 2));
                INSERT INTO items
                SELECT n, 'category ' || nullif(n % 10, 9), nullif(n % 6, 0) * 70001, nullif(n % 3, 0) = 1,
                       nullif(n % 100, 17), n % 31
                FROM generate_series(0, {ITEM_COUNT}) n;
                INSERT INTO stores SELECT n, 'region ' || nullif(n % 5, 4), DATE '2001-01-01' + nullif(n % 4, 0) * 999,
                       1 + n % 9 / 50.0
                FROM generate_series(1, {STORE_COUNT}) n"""
        )
        for first_id in range(0, SALE_COUNT, SALE_COUNT // 2):
            self.connection.execute(build_sales_insert(first_id, SALE_COUNT // 2))
        self.connection.execute("CALL rumordb.wait_until_visible()")

    def compare_settings(self, template):
        day = START_TIME + timedelta(days=self.generator.randrange(DAY_COUNT))
        query = template.format(n=self.generator.randint(1, 9), day=day.date())
        results = {}
        with self.connection.transaction():
            for setting in ("DEFAULT", "always", "off"):
                self.connection.execute(f"SET LOCAL rumordb.partial_aggregates TO {setting}")
                results[setting] = (
                    Counter(fetch_rows(self.connection, query)),
                    fetch_value(
                        self.connection,
                        "SELECT coalesce(sum(rows_scanned), 0) FROM system.last_query",
                    ),
                )
        expected_rows, scanned_row_count = results.pop("off")
        for setting, (rows, row_count) in results.items():
            assert rows == expected_rows, f"{setting}: {query}"
            self.served_counts[setting] += row_count < scanned_row_count / 2

    def run_round(self):
        """Return whether both settings have been served by partial aggregates."""
        for _ in range(4):
            self.connection.execute(draw_write(self.generator))
        for template in self.templates:
            self.compare_settings(template)
        return min(self.served_counts.values()) >= QUERY_COUNT

    def run_until_served(self):
        self.served_counts.clear()
        wait_until(self.run_round, 240, "partial aggregates serve both settings")


@pytest.mark.parametrize("node_count", [1, 3])
def test_settings_agree_under_writes_and_restarts(start_cluster, node_count):
    cluster = start_cluster(node_count, memory_mib=1024)
    comparison = StarComparison(cluster, f"writes on {node_count}")
    for _ in range(3):
        comparison.run_until_served()
    comparison.connection.execute("CALL rumordb.wait_until_visible()")
    cluster.restart_nodes(node_count - 1)
    comparison.connection = connect_with_token(cluster, 0)
    comparison.run_until_served()


def test_settings_agree_after_erasures_and_an_expiry(start_cluster):
    comparison = StarComparison(start_cluster(1, memory_mib=1024), "erasures")
    connection = comparison.connection
    comparison.run_until_served()
    connection.execute("DELETE FROM items WHERE category = 'category 7'")
    run_vacuum(connection)
    comparison.run_until_served()
    retention_days = (datetime.now() - START_TIME).days - DAY_COUNT // 4
    connection.execute(
        f"ALTER TABLE sales SET (retention_column = sold_at, retention_period = '{retention_days} days')"
    )

    def has_expired():
        comparison.run_round()
        return fetch_value(connection, "SELECT min(sold_at) FROM sales") > START_TIME + timedelta(5)

    wait_until(has_expired, 120, "the oldest sales have expired")
    comparison.run_until_served()
    run_vacuum(connection)
    comparison.run_until_served()


def test_settings_agree_after_ddl(start_cluster):
    comparison = StarComparison(start_cluster(1, memory_mib=1024), "ddl")
    for statement in [
        "ALTER TABLE items DROP COLUMN cost; ALTER TABLE items ADD COLUMN cost numeric(10, 2) DEFAULT 3",
        "ALTER TABLE sales DROP COLUMN channel; ALTER TABLE sales ADD COLUMN channel text DEFAULT 'web'",
        "ALTER TABLE items RENAME price TO old; ALTER TABLE items RENAME cost TO price; ALTER TABLE items RENAME old TO cost",
        "TRUNCATE stores; INSERT INTO stores SELECT n, 'other ' || n % 3 FROM generate_series(1, 20) n",
        "VACUUM FULL items",
    ]:
        comparison.run_until_served()
        comparison.connection.execute(statement)
    comparison.run_until_served()
