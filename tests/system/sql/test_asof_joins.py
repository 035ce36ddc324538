"""ASOF JOIN, which PostgreSQL lacks, against a search for the nearest row."""

import operator
import random

import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import capture_error

# The comparison of the sale's time with the price's, its mirror image, and the choice of the nearest.
COMPARISONS = {
    ">=": (operator.ge, "<=", max),
    ">": (operator.gt, "<", max),
    "<=": (operator.le, ">=", min),
    "<": (operator.lt, ">", min),
}
JOIN = "sales ASOF JOIN prices MATCH_CONDITION (sold_at >= valid_from) USING (item_id)"


def generate_rows(generator, row_count):
    """Return rows of an id, an item and a time. They have NULLs, and equal times for one item."""
    return [
        (row_id, generator.choice([None, *range(20)]), generator.choice([None, *range(40)]))
        for row_id in range(row_count)
    ]


@pytest.fixture
def tables(start_cluster):
    """A connection, and the rows of `sales` and of `prices`."""
    connection, generator = start_cluster(node_count=6).connect(), random.Random(1)
    connection.execute(
        "CREATE TABLE sales (sale_id int PRIMARY KEY, item_id bigint, sold_at numeric(6, 2)); "
        "CREATE TABLE prices (price_id int PRIMARY KEY, item_id int, valid_from int)"
    )
    sales, prices = generate_rows(generator, 2000), generate_rows(generator, 200)
    for table, rows in [("sales", sales), ("prices", prices)]:
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
    return connection, sales, prices


def find_nearest_time(sale, prices, symbol, has_key):
    compare, _, choose = COMPARISONS[symbol]
    _, item_id, sold_at = sale
    if sold_at is None or (has_key and item_id is None):
        return None
    times = [
        time for _, key, time in prices if time is not None and (key == item_id or not has_key)
    ]
    return choose((time for time in times if compare(sold_at, time)), default=None)


def test_each_left_row_gets_the_nearest_right_row(tables):
    connection, sales, prices = tables
    for symbol, (_, mirrored_symbol, _) in COMPARISONS.items():
        for condition, constraint in [
            (f"sold_at {symbol} valid_from", "USING (item_id)"),
            (f"valid_from {mirrored_symbol} sold_at", "ON prices.item_id + 0 = sales.item_id"),
            (f"sold_at {symbol} valid_from", ""),
        ]:
            join = f"sales ASOF JOIN prices MATCH_CONDITION ({condition}) {constraint}"
            expected = [find_nearest_time(sale, prices, symbol, bool(constraint)) for sale in sales]
            rows = fetch_rows(connection, f"SELECT valid_from FROM {join} ORDER BY sale_id")
            assert [time for (time,) in rows] == expected, join


def test_filter_and_view_apply_after_the_match(tables):
    connection, sales, prices = tables
    connection.execute(f"CREATE VIEW priced AS SELECT * FROM {JOIN}")
    assert len(connection.execute("TABLE priced").description) == 5
    expected_count = sum(
        (find_nearest_time(sale, prices, ">=", True) or 99) <= 10 and sale[1] < 5 for sale in sales
    )
    query = "SELECT count(*) FROM priced WHERE valid_from BETWEEN %s AND %s AND item_id < 5"
    assert fetch_value(connection, query, [1, 10]) == expected_count


def test_date_matches_a_timestamp(tables):
    query = """SELECT rate FROM (VALUES (timestamptz '2024-01-02 00:00'), ('2024-01-01 23:59')) s (sold_at)
        ASOF JOIN (VALUES (date '2024-01-01', 1), ('2024-01-02', 2)) r (day, rate)
        MATCH_CONDITION (sold_at >= day) ORDER BY sold_at"""
    assert fetch_rows(tables[0], query) == [(1,), (2,)]


def test_other_conditions_are_refused(tables):
    for conditions, sqlstate in [
        ("(sold_at = valid_from)", "42601"),
        ("(sold_at >= valid_from) ON sale_id < price_id", "42601"),
        ("(sold_at >= sale_id)", "42703"),
        ("(sold_at::float8 >= valid_from)", "0A000"),
        ("(sold_at >= (random() * valid_from)::int)", "0A000"),
        ("(max(sold_at) >= valid_from)", "42803"),
    ]:
        query = f"SELECT 1 FROM sales ASOF JOIN prices MATCH_CONDITION {conditions}"
        assert capture_error(tables[0], query).sqlstate == sqlstate, query
