"""Several references to one subquery return the same rows.

Each expected result is that of PostgreSQL 15, unless the test accepts SQLSTATE 0A000.
"""

import time

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value

STORE_COUNT = 200
SALE_COUNT = 200_000
# Each commit is a segment, and the threads of a scan read the segments in a varying order.
SALES_PER_COMMIT = 50_000
# The copies differ in the order in which rows arrive from the nodes, so one run can be correct.
RUN_COUNT = 200
TIME_LIMIT_SECONDS = 15
WINDOW = "PARTITION BY store_id ORDER BY day"
ORDER_DEPENDENT_ITEMS = {
    "global_float_sum": "sum(amount::float8) OVER ()",
    "running_float_sum": "sum(amount::float8) OVER (ORDER BY day)",
    "moving_float_average": f"avg(amount::float8) OVER ({WINDOW} GROUPS 1 PRECEDING)",
    "nth_value": f"nth_value(sale_id, 2) OVER ({WINDOW})",
    "first_peer": f"first_value(sale_id) OVER ({WINDOW} RANGE CURRENT ROW)",
    "lag_with_range_frame": f"lag(sale_id) OVER ({WINDOW} RANGE interval '1 day' PRECEDING)",
    "string_agg": f"md5(string_agg(sale_id::text, ',') OVER ({WINDOW}))",
    "array_agg": "(array_agg(sale_id) OVER (PARTITION BY store_id))[1]",
}


def build_walk(where_clause=""):
    return f"""WITH RECURSIVE walk (n, value) AS (
                   SELECT 1, 0::float8 UNION ALL SELECT n + 1, random() FROM walk {where_clause})"""


@pytest.fixture
def daily_sales_connection(start_cluster):
    """A connection to a cluster in which each store has 250 sales on each of 4 days."""
    cluster = start_cluster(node_count=4, region_count=2, memory_mib=1024)
    cluster.run_statements(
        "CREATE TABLE stores (store_id int PRIMARY KEY, region text)",
        f"INSERT INTO stores SELECT n, 'r' || n % 7 FROM generate_series(1, {STORE_COUNT}) n",
        """CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int, day date,
                               amount numeric(10, 2))""",
        *(
            f"""INSERT INTO sales
                SELECT n, 1 + n % {STORE_COUNT}, date '2024-01-01' + n / {STORE_COUNT} % 4, 1 + n % 997 / 7.0
                FROM generate_series({start + 1}, {start + SALES_PER_COMMIT}) n"""
            for start in range(0, SALE_COUNT, SALES_PER_COMMIT)
        ),
    )
    return cluster.connect()


def assert_repeated_value(connection, query, expected_value):
    """Run `query` RUN_COUNT times, or for TIME_LIMIT_SECONDS, and check each result."""
    deadline = time.monotonic() + TIME_LIMIT_SECONDS
    for run_index in range(RUN_COUNT):
        value = fetch_value(connection, query)
        assert value == expected_value, (
            f"run {run_index} has returned {value}, expected {expected_value}"
        )
        if time.monotonic() > deadline:
            break


def test_limits_end_a_volatile_recursion_with_a_condition(cluster_events_connection):
    queries = [
        """SELECT n FROM (SELECT * FROM walk LIMIT 4) a
           JOIN (SELECT * FROM walk LIMIT 9 OFFSET 1) b USING (n, value) WHERE n % 2 = 0""",
        """, steps AS (SELECT * FROM walk WHERE n % 2 = 0 LIMIT 2)
           SELECT n FROM steps a JOIN steps b USING (n, value)""",
    ]
    for query in queries:
        assert sorted(fetch_rows(cluster_events_connection, build_walk("WHERE n > 0") + query)) == [
            (2,),
            (4,),
        ], query


def test_references_to_an_endless_volatile_recursion_are_equal_or_refused(
    cluster_events_connection,
):
    walk = build_walk()
    query = "SELECT count(*) FROM (SELECT * FROM walk {} LIMIT 4) a JOIN (SELECT * FROM walk LIMIT 9) b USING (n, value)"
    assert fetch_value(cluster_events_connection, walk + query.format("")) == 4
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        cluster_events_connection.execute(walk + query.format("WHERE n > 1"))


TIED_ORDERS = [
    pytest.param("day DESC, sale_id", id="control"),
    pytest.param("day DESC", id="ties"),
]


@pytest.mark.parametrize("order", TIED_ORDERS)
def test_references_to_a_distinct_on_query_have_equal_rows(daily_sales_connection, order):
    query = f"""WITH latest AS (SELECT DISTINCT ON (store_id) store_id, sale_id FROM sales
                                ORDER BY store_id, {order})
                SELECT count(*) FROM latest a JOIN latest b USING (sale_id) WHERE a.store_id > 0"""
    assert_repeated_value(daily_sales_connection, query, STORE_COUNT)


@pytest.mark.parametrize("order", TIED_ORDERS)
def test_lateral_aggregate_keeps_the_rows_of_distinct_on(daily_sales_connection, order):
    query = f"""SELECT count(*)
                FROM (SELECT DISTINCT ON (store_id) store_id, sale_id FROM sales
                      ORDER BY store_id, {order}) latest,
                     LATERAL (SELECT count(*) FROM stores WHERE store_id < latest.sale_id) counts"""
    assert_repeated_value(daily_sales_connection, query, STORE_COUNT)


@pytest.mark.parametrize("order", TIED_ORDERS)
def test_lateral_aggregate_keeps_the_rows_of_a_lateral_limit(daily_sales_connection, order):
    query = f"""SELECT count(*) FROM stores,
                LATERAL (SELECT sale_id FROM sales WHERE sales.store_id = stores.store_id
                         ORDER BY {order} LIMIT 1) latest,
                LATERAL (SELECT count(*) FROM stores s WHERE s.store_id < latest.sale_id) counts"""
    assert_repeated_value(daily_sales_connection, query, STORE_COUNT)


@pytest.mark.parametrize("order", TIED_ORDERS)
def test_references_to_a_scalar_subquery_with_a_limit_have_equal_values(
    daily_sales_connection, order
):
    query = f"""WITH latest AS (
                    SELECT store_id, (SELECT sale_id FROM sales WHERE sales.store_id = stores.store_id
                                      ORDER BY {order} LIMIT 1) AS sale_id FROM stores)
                SELECT count(*) FROM latest a JOIN latest b USING (sale_id) WHERE a.store_id > 0"""
    assert_repeated_value(daily_sales_connection, query, STORE_COUNT)


@pytest.mark.parametrize(
    "other_item",
    [
        pytest.param("store_id", id="control"),
        pytest.param("(SELECT region FROM stores WHERE store_id = sales.store_id)", id="subquery"),
        pytest.param("generate_series(1, 1)", id="set_returning_function"),
    ],
)
def test_references_to_a_row_number_have_equal_values(daily_sales_connection, other_item):
    query = f"""WITH numbered AS (SELECT sale_id, {other_item} AS other,
                                         row_number() OVER (ORDER BY day) AS number FROM sales)
                SELECT count(*) FROM numbered a JOIN numbered b USING (sale_id, number)
                WHERE a.sale_id > 0"""
    assert_repeated_value(daily_sales_connection, query, SALE_COUNT)


@pytest.mark.parametrize("order", TIED_ORDERS)
def test_references_to_the_last_value_of_a_range_frame_have_equal_values(
    daily_sales_connection, order
):
    query = f"""WITH marked AS (
                    SELECT sale_id, last_value(sale_id) OVER (PARTITION BY store_id ORDER BY {order}) AS last_id
                    FROM sales)
                SELECT count(*) FROM marked a JOIN marked b USING (sale_id, last_id) WHERE a.sale_id > 0"""
    assert_repeated_value(daily_sales_connection, query, SALE_COUNT)


@pytest.mark.parametrize(
    "order", [pytest.param("ORDER BY sale_id", id="control"), pytest.param("", id="unordered")]
)
def test_correlated_subquery_reads_the_result_of_array_agg(daily_sales_connection, order):
    query = f"""SELECT count(*)
                FROM (SELECT store_id, array_agg(sale_id {order}) AS ids FROM sales
                      WHERE sale_id % 9 = 0 GROUP BY store_id) lists
                WHERE EXISTS (SELECT 1 FROM unnest(ids) id WHERE id > 0)"""
    assert_repeated_value(daily_sales_connection, query, STORE_COUNT)


@pytest.mark.parametrize(
    "order", [pytest.param("ORDER BY sale_id", id="control"), pytest.param("", id="unordered")]
)
def test_references_to_a_string_agg_have_equal_values(daily_sales_connection, order):
    query = f"""WITH lists AS (SELECT store_id, string_agg(sale_id::text, ',' {order}) AS ids
                               FROM sales WHERE sale_id % 9 = 0 GROUP BY store_id)
                SELECT count(*) FROM lists a JOIN lists b USING (ids) WHERE a.store_id > 0"""
    assert_repeated_value(daily_sales_connection, query, STORE_COUNT)


@pytest.mark.parametrize(
    "value_type", [pytest.param("numeric(10, 2)", id="control"), pytest.param("float8", id="float")]
)
def test_correlated_count_over_a_window_sum_is_not_null(daily_sales_connection, value_type):
    query = f"""SELECT count((SELECT count(*) FROM stores WHERE store_id < total))
                FROM (SELECT sum(amount::{value_type}) OVER (PARTITION BY store_id) AS total
                      FROM sales) totals"""
    assert_repeated_value(daily_sales_connection, query, SALE_COUNT)


@pytest.mark.parametrize(
    "is_repeated", [pytest.param(False, id="control"), pytest.param(True, id="repeated")]
)
@pytest.mark.parametrize(
    "key",
    [
        pytest.param(
            "CASE WHEN amount > (SELECT avg(amount) FROM sales) THEN 'high' ELSE 'low' END",
            id="uncorrelated",
        ),
        pytest.param("(SELECT region FROM stores WHERE store_id = sales.store_id)", id="by_key"),
        pytest.param(
            "EXISTS (SELECT 1 FROM stores WHERE store_id = sales.store_id AND region = 'north')",
            id="exists",
        ),
    ],
)
def test_group_by_repeats_a_select_item_with_a_subquery(start_cluster, key, is_repeated):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stores (store_id int PRIMARY KEY, region text)",
        "INSERT INTO stores VALUES (1, 'north'), (2, 'south')",
        "CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int, amount int)",
        "INSERT INTO sales VALUES (1, 1, 1), (2, 1, 1), (3, 2, 10)",
    )
    query = f"SELECT {key}, count(*) FROM sales GROUP BY {key if is_repeated else 1} ORDER BY 2"
    assert [row[1] for row in fetch_rows(cluster.connect(), query)] == [1, 2]


@pytest.mark.parametrize(
    "value", [pytest.param("0.5", id="control"), pytest.param("random()", id="volatile")]
)
def test_references_to_a_volatile_query_have_equal_values(start_cluster, value):
    query = f"""WITH RECURSIVE sample (n, value) AS (
                    SELECT 1, 0::float8 UNION ALL SELECT n + 1, {value} FROM sample WHERE n < 5)
                SELECT count(*) FROM sample a JOIN sample b USING (n, value)"""
    assert fetch_value(start_cluster(node_count=1).connect(), query) == 5


def test_second_reference_to_a_correlated_volatile_query_is_refused(start_cluster):
    """PostgreSQL returns 5 for all three queries."""
    connection = start_cluster(node_count=1).connect()
    query = """SELECT count(*) FROM generate_series(1, 5) n,
               LATERAL (WITH sample AS (SELECT {} AS value, n) SELECT 1 FROM sample a {}) pairs"""
    second_reference = "JOIN sample b USING (value)"
    assert fetch_value(connection, query.format("0.5", second_reference)) == 5
    assert fetch_value(connection, query.format("random()", "")) == 5
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="WITH query sample"):
        connection.execute(query.format("random()", second_reference))


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT max(id) FROM lists, unnest(ids) id", id="control"),
        pytest.param("SELECT (SELECT max(id) FROM unnest(ids) id) FROM lists", id="subquery"),
        pytest.param(
            "SELECT max(least(id, cardinality(ids))) FROM lists, unnest(ids) id", id="join"
        ),
    ],
)
def test_unnest_of_an_outer_array_stays_within_the_memory_limit(start_cluster, query):
    """The array has 200 KB. PostgreSQL takes about 30 ms for the query with the subquery."""
    connection = start_cluster(node_count=1, memory_mib=1024).connect()
    connection.execute("SET statement_timeout = '20s'")
    lists = "SELECT array_agg(n ORDER BY n) AS ids FROM generate_series(1, 50000) n"
    assert fetch_value(connection, f"WITH lists AS ({lists}) {query}") == 50_000


def test_references_to_order_dependent_window_functions_have_equal_values(daily_sales_connection):
    for name, item in ORDER_DEPENDENT_ITEMS.items():
        query = f"""WITH marked AS (SELECT sale_id, {item} AS value FROM sales WHERE sale_id % 9 = 0)
                    SELECT count(*) FROM (SELECT * FROM marked EXCEPT ALL SELECT * FROM marked) d"""
        assert [fetch_value(daily_sales_connection, query) for _ in range(5)] == [0] * 5, name


def test_added_sort_keys_keep_the_results_that_do_not_depend_on_ties(daily_sales_connection):
    frames = [
        "",
        "RANGE CURRENT ROW",
        "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
        "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
        "RANGE BETWEEN UNBOUNDED PRECEDING AND interval '1 day' PRECEDING",
        "DESC RANGE BETWEEN interval '1 day' PRECEDING AND interval '1 day' FOLLOWING",
        "GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
    ]
    bodies = [
        f"""SELECT sale_id, sum(sale_id::float8) FILTER (WHERE sale_id % 2 = 0) OVER w,
                   avg(sale_id::real) OVER w, first_value(day) OVER w, last_value(day) OVER w,
                   nth_value(day, 3) OVER w, rank() OVER w, cardinality(array_agg(amount) OVER w),
                   length(string_agg(sale_id::text, ',') OVER w)
            FROM sales WHERE sale_id < 2000 WINDOW w AS ({WINDOW} {frame})"""
        for frame in frames
    ] + [
        """SELECT store_id, grouping(store_id), length(string_agg(sale_id::text, ',')),
                  cardinality(array_agg(10 / (sale_id % 3)) FILTER (WHERE sale_id % 3 > 0)),
                  length(string_agg(day::text, '' ORDER BY amount)), mode() WITHIN GROUP (ORDER BY day)
           FROM sales WHERE sale_id < 2000 GROUP BY ROLLUP (store_id)""",
        """SELECT store_id, (SELECT length(string_agg(day::text, ',')) + count(*) FROM sales
                             WHERE sale_id < 100 AND sales.store_id = stores.store_id) FROM stores""",
    ]
    for body in bodies:
        expected_rows = sorted(fetch_rows(daily_sales_connection, body) * 2, key=str)
        column_names = ", ".join(f"c{index}" for index in range(len(expected_rows[0])))
        query = f"WITH d ({column_names}) AS ({body}) SELECT * FROM d UNION ALL SELECT * FROM d"
        assert sorted(fetch_rows(daily_sales_connection, query), key=str) == expected_rows, body


def test_references_to_a_large_global_float_sum_have_equal_values(daily_sales_connection):
    """The input is large enough for the planner to divide a window without partition keys."""
    query = """WITH totals AS (SELECT sale_id, n, sum(amount::float8 * n) OVER () AS total
                               FROM sales, generate_series(1, 5) n)
               SELECT count(*) FROM totals a JOIN totals b USING (sale_id, n, total)"""
    assert [fetch_value(daily_sales_connection, query) for _ in range(5)] == [5 * SALE_COUNT] * 5


def test_arrays_of_one_aggregate_keep_corresponding_elements(daily_sales_connection):
    query = """WITH lists AS (SELECT array_agg(sale_id) AS ids, array_agg(-sale_id) AS negated_ids
                              FROM sales WHERE sale_id % 9 = 0 GROUP BY store_id)
               SELECT count(*) FROM lists a JOIN lists b USING (ids) WHERE a.ids[1] = -b.negated_ids[1]"""
    assert fetch_value(daily_sales_connection, query) == STORE_COUNT


@pytest.mark.parametrize(
    "key", [pytest.param("id", id="control"), pytest.param("random()", id="volatile")]
)
def test_correlated_query_with_two_references_reads_an_uncorrelated_sample(stores_connection, key):
    query = f"""WITH sample AS (SELECT id FROM stores ORDER BY {key} LIMIT 2)
                SELECT (WITH earlier AS (SELECT id FROM sample WHERE sample.id <= stores.id)
                        SELECT count(*) FROM earlier WHERE id < (SELECT max(id) FROM earlier))
                FROM stores ORDER BY id"""
    assert fetch_rows(stores_connection, query) == [(0,), (1,)]


@pytest.mark.parametrize(
    "value", [pytest.param("0.5", id="control"), pytest.param("random()", id="volatile")]
)
def test_limit_ends_a_recursion_below_two_references(stores_connection, value):
    stores_connection.execute("SET statement_timeout = '5s'")
    query = f"""WITH RECURSIVE walk (n, value) AS (SELECT 1, 0::float8 UNION ALL SELECT n + 1, {value} FROM walk),
                               steps AS (SELECT * FROM walk LIMIT 3)
                SELECT n FROM steps WHERE n = (SELECT max(n) FROM steps)"""
    assert fetch_value(stores_connection, query) == 3


def test_references_to_a_correlated_query_choose_the_same_ties(sales_connection):
    """The first reference reads `amount`, and so has another plan than the second."""
    for start in range(10, 80_000, 20_000):
        sales_connection.execute(
            f"INSERT INTO sales SELECT n, 1 + n % 2, 0 FROM generate_series({start}, {start + 19_999}) n"
        )
    for body in [
        "SELECT * FROM sales WHERE store_id = stores.store_id ORDER BY amount LIMIT 1",
        "SELECT DISTINCT ON (store_id) * FROM sales WHERE store_id = stores.store_id",
    ]:
        query = f"""SELECT count(amount) FROM stores, LATERAL (
                        WITH chosen AS ({body})
                        SELECT a.amount FROM chosen a JOIN chosen b USING (sale_id)) pairs"""
        assert [fetch_value(sales_connection, query) for _ in range(20)] == [2] * 20, body


def test_references_to_a_volatile_query_of_a_recursion_have_equal_values(sales_connection):
    query = """WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 5),
                              sample AS (SELECT random() AS value FROM numbers)
               SELECT count(*) FROM sample a JOIN sample b USING (value)"""
    assert fetch_value(sales_connection, query) == 5


def test_references_to_a_correlated_query_share_an_uncorrelated_limit(sales_connection):
    """The first reference reads `amount`, and so has another plan than the second."""
    for start in range(10, 80_000, 20_000):
        sales_connection.execute(
            f"INSERT INTO sales SELECT n, 1 + n % 2, 0 FROM generate_series({start}, {start + 19_999}) n"
        )
    query = """{} SELECT count(amount) FROM stores, LATERAL (
                   WITH chosen AS (SELECT * FROM {} WHERE sale_id > stores.store_id - 5)
                   SELECT a.amount FROM chosen a JOIN chosen b USING (sale_id) {}) pairs"""
    sample = "(SELECT * FROM sales ORDER BY amount LIMIT 1)"
    for parts in [
        ("", f"{sample} sample", ""),
        ("", "(SELECT * FROM sales LIMIT 1) sample", ""),
        ("", "(SELECT DISTINCT ON (amount) * FROM sales WHERE amount = 0) sample", ""),
        (
            "",
            "(SELECT *, row_number() OVER () AS n FROM sales) sample",
            "WHERE a.n = 5 AND b.n = 5",
        ),
        (f"WITH sample AS {sample}", "sample", "WHERE sale_id IN (SELECT sale_id FROM sample)"),
    ]:
        assert [fetch_value(sales_connection, query.format(*parts)) for _ in range(20)] == [
            2
        ] * 20, parts
