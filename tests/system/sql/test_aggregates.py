"""Aggregates and groupings.

Each expected result is that of PostgreSQL 15, unless the test accepts SQLSTATE 0A000.
"""

from collections import Counter
from contextlib import suppress
from datetime import timedelta

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import assert_rows_or_refusal


@pytest.fixture(scope="module")
def order_histogram(shared_cluster):
    """Create `orders`, and return {orders of a customer: number of such customers}."""
    row_count = 100_000
    shared_cluster.run_statements(
        "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint)",
        f"INSERT INTO orders SELECT id, id * id % 30030 FROM generate_series(1::bigint, {row_count}) id",
    )
    return Counter(Counter(id * id % 30030 for id in range(1, row_count + 1)).values())


def test_group_key_keeps_sign_of_zero(start_cluster):
    query = "SELECT y::text FROM (VALUES ('-0'::float8), ('-0')) readings (y) GROUP BY y"
    assert fetch_value(start_cluster(1).connect(), query) == "-0"


@pytest.mark.parametrize("retry_count", [0, 4], ids=["first_attempt", "retries"])
def test_mode_of_many_distinct_texts_spills(start_cluster, retry_count):
    """Without spilling, every attempt fails with 53200."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales AS SELECT generate_series(1, 300000) AS id")
    query = "SELECT length(mode() WITHIN GROUP (ORDER BY repeat(md5(id::text), 30))) FROM sales"
    for _ in range(retry_count):
        with suppress(psycopg.errors.OutOfMemory):
            assert fetch_value(cluster.connect(), query) == 960
            return
    assert fetch_value(cluster.connect(), query) == 960


@pytest.mark.parametrize(
    "columns", ["rank() OVER totals, item", "item, rank() OVER totals"], ids=["rank", "control"]
)
def test_equal_ranks_of_groups_are_sorted_by_the_second_key(item_sales_connection, columns):
    """Each of the 50 items has one sale, and so the rank 1."""
    item_sales_connection.execute(
        "INSERT INTO sales SELECT n, 'west', n FROM generate_series(11, 60) n"
    )
    query = f"""SELECT {columns}, count(*) FROM sales WHERE region = 'west' GROUP BY item
                WINDOW totals AS (ORDER BY count(*) DESC) ORDER BY rank, item DESC LIMIT 3"""
    assert [max(row) for row in fetch_rows(item_sales_connection, query)] == [60, 59, 58]


@pytest.mark.parametrize(
    "source", ["sales", "generate_series(1, 60) sales (item)"], ids=["table", "series"]
)
@pytest.mark.parametrize("limit", ["", "LIMIT 3", "LIMIT 2000"])
def test_sorted_groups_are_sorted_again_by_a_second_key(item_sales_connection, source, limit):
    item_sales_connection.execute(
        "INSERT INTO sales SELECT n, 'west', n FROM generate_series(11, 60) n"
    )
    query = f"""SELECT * FROM (SELECT count(*), item FROM {source} WHERE item > 10 GROUP BY item
                               ORDER BY 1 LIMIT 100) groups ORDER BY 1, 2 DESC {limit}"""
    expected_rows = [(1, item) for item in range(60, 10, -1)]
    assert (
        fetch_rows(item_sales_connection, query)
        == expected_rows[: 3 if limit == "LIMIT 3" else None]
    )


@pytest.mark.parametrize(
    "last_step",
    [pytest.param("step3", id="three_steps"), pytest.param("step2", id="control_two_steps")],
)
def test_shared_aggregate_keeps_columns_apart(shared_connection, order_histogram, last_step):
    """Two aggregates over one histogram, one of them through a chain of CTEs, each read their own column."""
    rows = fetch_rows(
        shared_connection,
        f"""
        WITH histogram AS (SELECT order_count, count(*) AS customer_count
                           FROM (SELECT customer_id, count(*) AS order_count FROM orders GROUP BY customer_id) customers
                           GROUP BY order_count),
             step1 AS (SELECT order_count, customer_count, customer_count * 2 AS weight FROM histogram),
             step2 AS (SELECT order_count, customer_count, weight + weight AS weight FROM step1),
             step3 AS (SELECT order_count, customer_count, weight + weight AS weight FROM step2)
        SELECT * FROM (SELECT sum(order_count) FROM histogram) first_sums,
                      (SELECT sum(customer_count), sum(weight) FROM {last_step}) second_sums""",
    )
    customer_count = sum(order_histogram.values())
    assert rows == [
        (sum(order_histogram), customer_count, customer_count * (8 if last_step == "step3" else 4))
    ]


@pytest.mark.parametrize(
    "aggregate, expected_value",
    [
        pytest.param("sum(DISTINCT duration)", timedelta(days=5), id="sum"),
        pytest.param("avg(DISTINCT duration)", timedelta(days=2, hours=12), id="avg"),
        pytest.param("count(DISTINCT ARRAY[duration])", 2, id="count_of_arrays"),
        pytest.param("count(DISTINCT duration)", 2, id="control_count"),
    ],
)
def test_distinct_aggregate_merges_equal_intervals(shared_connection, aggregate, expected_value):
    """'1 day' and '24 hours' are equal, so DISTINCT keeps one of them."""
    query = f"SELECT {aggregate} FROM (VALUES (interval '1 day'), ('24 hours'), ('4 days')) durations (duration)"
    assert_rows_or_refusal(shared_connection, query, [(expected_value,)])


def test_sum_of_reals_rounds_a_tie_to_even(start_cluster):
    """real + real is the IEEE 754 sum, as in PostgreSQL."""
    connection = start_cluster(node_count=1).connect()
    assert fetch_value(connection, "SELECT (32.1::real + (-2.13)::real)::text") == "29.969997"


def test_mode_of_texts_in_a_large_table(sales_connection):
    """In each store, NULL is the most frequent value, and the texts '1' and '2' tie after it."""
    sales_connection.execute("DELETE FROM sales")
    sales_connection.execute(
        """INSERT INTO sales SELECT n, n % 2, CASE n / 2 % 10 WHEN 0 THEN n WHEN 1 THEN 1 WHEN 2 THEN 2 END
           FROM generate_series(100, 200099) n"""
    )
    sales_connection.execute("CALL rumordb.wait_until_visible()")
    mode = "mode() WITHIN GROUP (ORDER BY amount::text {})"
    expected_rows = {
        mode.format("ASC"): ("1",),
        f"{mode.format('DESC')}, count(*)": ("2", 100_000),
        f"{mode.format('ASC')}, {mode.format('DESC')}": ("1", "2"),
        f"{mode.format('ASC')} FILTER (WHERE amount < 0)": (None,),
    }
    for items, row in expected_rows.items():
        assert (
            fetch_rows(sales_connection, f"SELECT {items} FROM sales GROUP BY store_id")
            == [row] * 2
        ), items
