"""Joins: their results, memory and cancellation."""

import math
import time
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until

DESCRIPTION_QUERY = (
    "SELECT count(*), sum(price) FROM sales JOIN items USING (item_id) WHERE description LIKE '7%'"
)
VISIT_QUERY = "SELECT count(*) FROM sales JOIN visits USING (customer_id) WHERE quantity < minutes"


def create_described_items(cluster, item_count, description_bytes):
    """Create `items`, each with a distinct description of `description_bytes`, and 10 rows of `sales` for each item."""
    connection = cluster.connect()
    connection.execute("CREATE TABLE items (item_id int PRIMARY KEY, price int, description text)")
    connection.execute("CREATE TABLE sales (sale_id int PRIMARY KEY, item_id int)")
    for start in range(0, item_count, 5000):
        connection.execute(f"""INSERT INTO items SELECT n, 2, n % 10 || repeat(md5(n::text), {description_bytes // 32})
                               FROM generate_series({start}, {start + 4999}) n""")
    for start in range(0, 10 * item_count, 250_000):
        connection.execute(
            f"INSERT INTO sales SELECT n, n % {item_count} FROM generate_series({start}, {start + 249_999}) n"
        )
    connection.execute("CALL rumordb.wait_until_visible()")
    return connection


def create_anonymous_visits(cluster):
    """Customer 0, the anonymous one, has 750 of 3,000,000 sales and 200,000 of 300,000 visits."""
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE sales (sale_id int PRIMARY KEY, customer_id int, quantity int)"
    )
    connection.execute(
        "CREATE TABLE visits (visit_id int PRIMARY KEY, customer_id int, minutes int)"
    )
    for start in range(0, 3_000_000, 500_000):
        connection.execute(f"""INSERT INTO sales SELECT n, CASE WHEN n % 4000 = 0 THEN 0 ELSE 1 + n % 100000 END, n % 5
                               FROM generate_series({start}, {start + 499_999}) n""")
    connection.execute(
        "INSERT INTO visits SELECT n, CASE WHEN n > 100000 THEN 0 ELSE n END, n % 50 FROM generate_series(1, 300000) n"
    )
    connection.execute("CALL rumordb.wait_until_visible()")
    return connection


@pytest.mark.parametrize("join_strategy", ["auto", pytest.param("shuffle", id="control_shuffle")])
def test_join_with_filter_on_long_dimension_text_does_not_run_out_of_memory(
    start_cluster, join_strategy
):
    """An equijoin does not fail with 53200. The filter reads 200 MB of text, but the join needs only keys and prices."""
    connection = create_described_items(
        start_cluster(6, memory_mib=256), item_count=100_000, description_bytes=2048
    )
    connection.execute(f"SET rumordb.join_strategy = {join_strategy}")
    assert fetch_rows(connection, DESCRIPTION_QUERY) == [(100_000, 200_000)]


@pytest.mark.load_sensitive
@pytest.mark.parametrize("join_strategy", ["auto", pytest.param("shuffle", id="control_shuffle")])
def test_nodes_release_memory_after_join_with_filter_on_long_dimension_text(
    start_cluster, join_strategy
):
    """Once the only query has ended, idle nodes do not keep filling their memory with that query's dimension."""
    cluster = start_cluster(6, memory_mib=256)
    connection = create_described_items(cluster, item_count=100_000, description_bytes=2048)
    connection.execute(f"SET rumordb.join_strategy = {join_strategy}")
    with suppress(psycopg.errors.OutOfMemory):
        connection.execute(DESCRIPTION_QUERY)
    connection.close()
    time.sleep(8)
    cluster.reset_peak_memory()
    start_cpu_seconds = cluster.get_cpu_seconds()
    time.sleep(8)
    cpu_seconds = cluster.get_cpu_seconds() - start_cpu_seconds
    assert cluster.peak_memory_mib < 0.75 * cluster.memory_mib and cpu_seconds < 4, (
        f"8 idle seconds used cpu_seconds={cpu_seconds:.1f} and peak_memory_mib={cluster.peak_memory_mib} of {cluster.memory_mib}"
    )


@pytest.mark.parametrize("combiner", ["on", pytest.param("off", id="control_without_combiner")])
def test_aggregate_above_join_distinguishes_negative_zero(start_cluster, combiner):
    """atan2(0, -1) is pi and atan2(-0, -1) is -pi, so each sensor has two groups of 10 rows."""
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE sensors (sensor_id int PRIMARY KEY, x float8)")
    connection.execute(
        "CREATE TABLE readings (reading_id int PRIMARY KEY, sensor_id int, y float8)"
    )
    connection.execute("INSERT INTO sensors SELECT n, -1 FROM generate_series(0, 14999) n")
    connection.execute("""INSERT INTO readings SELECT n, n / 20, round(CASE n % 2 WHEN 0 THEN 0.25 ELSE -0.25 END::float8)
                          FROM generate_series(0, 299999) n""")
    connection.execute("CALL rumordb.wait_until_visible()")
    connection.execute(f"SET rumordb.combiner = {combiner}")
    rows = fetch_rows(
        connection,
        """SELECT sensor_id, atan2(y, x), count(*) FROM readings JOIN sensors USING (sensor_id)
                                     GROUP BY 1, 2 ORDER BY 1, 2""",
    )
    assert rows[:2] == [(0, -math.pi, 10), (0, math.pi, 10)] and len(rows) == 30_000


@pytest.mark.parametrize("join_strategy", ["auto", pytest.param("shuffle", id="control_shuffle")])
def test_join_that_reads_long_dimension_text_does_not_run_out_of_memory(
    start_cluster, join_strategy
):
    """An equijoin spills. The key is a text, so no cached dimension column is involved."""
    connection = start_cluster(6, memory_mib=256).connect()
    connection.execute("CREATE TABLE products (code text PRIMARY KEY, description text)")
    connection.execute("CREATE TABLE sales (sale_id int PRIMARY KEY, code text, quantity int)")
    for start in range(0, 100_000, 5000):
        connection.execute(
            f"INSERT INTO products SELECT 'p' || n, repeat(md5(n::text), 64) FROM generate_series({start}, {start + 4999}) n"
        )
    for start in range(0, 1_000_000, 250_000):
        connection.execute(
            f"INSERT INTO sales SELECT n, 'p' || n % 100000, 3 FROM generate_series({start}, {start + 249_999}) n"
        )
    connection.execute("CALL rumordb.wait_until_visible()")
    connection.execute(f"SET rumordb.join_strategy = {join_strategy}")
    assert (
        fetch_value(
            connection,
            "SELECT sum(length(left(description, quantity))) FROM sales JOIN products USING (code)",
        )
        == 3_000_000
    )


@pytest.mark.parametrize("join_strategy", ["auto", pytest.param("shuffle", id="control_shuffle")])
def test_join_with_heavy_hitter_in_smaller_table_ends_in_seconds(start_cluster, join_strategy):
    """Skew does not turn a join of under one second (with a shuffle) into one of minutes."""
    connection = create_anonymous_visits(start_cluster())
    connection.execute(
        f"SET rumordb.join_strategy = {join_strategy}; SET statement_timeout = '15s'"
    )
    assert fetch_value(connection, VISIT_QUERY) == 149_939_250


@pytest.mark.load_sensitive
@pytest.mark.parametrize("join_strategy", ["auto", pytest.param("shuffle", id="control_shuffle")])
def test_statement_timeout_frees_threads_of_join_with_heavy_hitter(start_cluster, join_strategy):
    """statement_timeout frees the threads of a query on every node."""
    cluster = start_cluster()
    connection = create_anonymous_visits(cluster)
    time.sleep(5)
    connection.execute(
        f"SET rumordb.join_strategy = {join_strategy}; SET statement_timeout = '500ms'"
    )
    with suppress(psycopg.errors.QueryCanceled):
        connection.execute(
            VISIT_QUERY.replace(
                "quantity < minutes", "(quantity * minutes + sale_id) % 7 < minutes"
            )
        )
    time.sleep(2)
    start_cpu_seconds = cluster.get_cpu_seconds()
    time.sleep(3)
    cpu_seconds = cluster.get_cpu_seconds() - start_cpu_seconds
    assert cpu_seconds < 1.5, (
        f"the nodes used cpu_seconds={cpu_seconds:.1f} from 2 s to 5 s after the timeout"
    )


@pytest.mark.parametrize(
    "column_type", ["float8", pytest.param("numeric(20,10)", id="control_numeric")]
)
def test_cursor_returns_no_group_twice_after_node_loss(start_cluster, column_type):
    """Each row counts once across retries. A FETCH may fail with 58R01, but must not succeed with an earlier group."""
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute(
        f"CREATE TABLE sales (sale_id int PRIMARY KEY, item_id int, label text, weight {column_type})"
    )
    for start in range(0, 1_200_000, 200_000):
        connection.execute(f"""INSERT INTO sales SELECT n, n % 300000, md5((n % 300000)::text) || repeat('x', 100), 1.0 / (n + 1)
                               FROM generate_series({start}, {start + 199_999}) n""")
    connection.execute("CALL rumordb.wait_until_visible()")
    connection.execute("BEGIN")
    connection.execute(
        "DECLARE totals CURSOR FOR SELECT item_id, label, sum(weight) FROM sales GROUP BY 1, 2 ORDER BY 1"
    )
    item_ids = [row[0] for row in fetch_rows(connection, "FETCH 10000 FROM totals")]
    cluster.kill_nodes(1)
    try:
        while len(item_ids) < 290_000 and (
            rows := fetch_rows(connection, "FETCH 10000 FROM totals")
        ):
            item_ids += [row[0] for row in rows]
    except psycopg.Error as error:
        assert error.sqlstate == "58R01"
    duplicate_count = len(item_ids) - len(set(item_ids))
    assert duplicate_count == 0, (
        f"successful FETCH statements returned duplicate_count={duplicate_count} of {len(item_ids)} rows"
    )


def test_join_with_grouped_long_texts_does_not_run_out_of_memory(start_cluster):
    connection = start_cluster(6, memory_mib=256).connect()
    connection.execute("CREATE TABLE products (id int PRIMARY KEY, code text, description text)")
    connection.execute("CREATE TABLE sales (sale_id int PRIMARY KEY, code text, quantity int)")
    for start in range(0, 100_000, 5000):
        connection.execute(f"""INSERT INTO products SELECT n, 'p' || n, repeat(md5(n::text), 32)
                               FROM generate_series({start}, {start + 4999}) n""")
    for start in range(0, 1_000_000, 250_000):
        connection.execute(f"""INSERT INTO sales SELECT n, 'p' || n % 100000, 3
                               FROM generate_series({start}, {start + 249_999}) n""")
    connection.execute("CALL rumordb.wait_until_visible()")
    query = """SELECT sum(length(left(description, quantity))) FROM sales
               JOIN (SELECT code, max(description) AS description FROM products GROUP BY 1) grouped USING (code)"""
    assert fetch_value(connection, query) == 3_000_000


def test_first_rows_of_a_join_follow_later_writes(start_cluster):
    """The planner computes these rows from a few candidates, so no plan may keep them."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, label text)",
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int)",
        "INSERT INTO items SELECT g, 'item ' || g FROM generate_series(0, 99) g",
        "INSERT INTO sales SELECT g, g % 100 FROM generate_series(1, 600000) g",
    )
    connection = cluster.connect()
    query = """SELECT s.id, label FROM sales s JOIN items i ON i.id = item_id
               ORDER BY s.id DESC LIMIT 1"""

    def fetch_last_sale():
        return connection.execute(query, prepare=True).fetchone()

    def uses_candidates():
        return "evaluated during planning" in fetch_rows(connection, f"EXPLAIN {query}")[0][0]

    wait_until(uses_candidates)
    assert [fetch_last_sale() for _ in range(8)] == [(600_000, "item 0")] * 8
    connection.execute("INSERT INTO sales VALUES (600001, 7)")
    assert fetch_last_sale() == (600_001, "item 7")
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO sales VALUES (600002, 8)")
        assert fetch_last_sale() == (600_002, "item 8")
    # No candidate has an item now.
    connection.execute("INSERT INTO sales SELECT g, -1 FROM generate_series(700000, 701000) g")
    assert fetch_last_sale() == (600_001, "item 7")


@pytest.mark.parametrize("strategy", ["auto", "semi_join"])
def test_wide_numeric_of_a_dimension_is_a_whole_join_key(start_cluster, strategy):
    """The unscaled amounts of the last two items are multiples of 2^64, and so have the low bits of 0."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE sales (id bigint PRIMARY KEY, item_id bigint)",
        "CREATE TABLE items (id bigint PRIMARY KEY, amount numeric(26, 4))",
        "CREATE TABLE bands (amount numeric(26, 4) PRIMARY KEY) DISTRIBUTED REPLICATED",
        "INSERT INTO sales SELECT g, g % 3 FROM generate_series(1, 9000) g",
        "INSERT INTO items VALUES (0, 0), (1, -9223372036854775808), (2, 1844674407370955.1616)",
        "INSERT INTO bands VALUES (0), (1844674407370955.1616)",
    )
    connection = cluster.connect()
    connection.execute(f"SET rumordb.join_strategy = {strategy}")
    query = """SELECT item_id, count(b.amount), count(*) FILTER (WHERE b.amount > 0) FROM sales
               LEFT JOIN items i ON i.id = item_id LEFT JOIN bands b USING (amount) GROUP BY 1 ORDER BY 1"""
    assert fetch_rows(connection, query) == [(0, 3000, 0), (1, 0, 0), (2, 3000, 3000)]


def test_anti_join_selects_a_null_test_of_the_padded_table(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY); INSERT INTO stock VALUES (1), (2)",
        "CREATE TABLE deliveries (id int PRIMARY KEY, quantity int)",
        "INSERT INTO deliveries VALUES (2, 5)",
    )
    query = """SELECT s.id, d.quantity IS NULL, d.id IS NOT NULL
               FROM stock s LEFT JOIN deliveries d ON d.id = s.id WHERE d.id IS NULL"""
    assert fetch_rows(cluster.connect(), query) == [(1, True, False)]
