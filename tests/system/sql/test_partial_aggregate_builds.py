"""Which queries get partial aggregates, and which ones share them."""

import time

from support.cluster import fetch_rows, fetch_value, read_panic_messages, run_rumordb
from support.compaction import wait_for_compaction, wait_for_standby_aggregates

SALE_COUNT = 2_000_000


ITEM_COUNT = 1_000


MAX_SCANNED_ROW_COUNT = SALE_COUNT // 10


REVENUE_QUERY = "SELECT i.category, sum(s.quantity * i.price) FROM sales s JOIN items i USING (item_id) GROUP BY 1 ORDER BY 1"


def create_sales_tables(cluster):
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, category text NOT NULL, price numeric(10, 2), weight double precision)",
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id int NOT NULL, store_id int NOT NULL, quantity int NOT NULL)",
        f"INSERT INTO items SELECT n, 'category-' || n % 10, n % 50 + 0.25, n % 4 + 1 FROM generate_series(0, {ITEM_COUNT - 1}) n",
        f"INSERT INTO sales SELECT n, n % {ITEM_COUNT}, n % 7, n % 5 + 1 FROM generate_series(1, {SALE_COUNT}) n",
        "VACUUM",
    )
    wait_for_compaction(cluster)


def add_nodes(cluster, node_count):
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", node_count)
    cluster.run_command("start")
    run_rumordb("admin", "status", "--data-dir", cluster.directory, "--wait")


def count_scanned_rows(connection):
    return int(fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query"))


def assert_partial_aggregates_serve_query(cluster, query):
    """Run `query` 8 times on unchanged tables. No run may panic, and the last five must scan under a tenth of `sales`."""
    connection = cluster.connect()
    scanned_row_counts, results = [], []
    for _ in range(8):
        results.append(sorted(fetch_rows(connection, query)))
        scanned_row_counts.append(count_scanned_rows(connection))
        time.sleep(0.2)
    connection.execute("SET rumordb.partial_aggregates = off")
    assert results == [sorted(fetch_rows(connection, query))] * len(results)
    panic_messages = read_panic_messages(cluster.directory / "logs")
    assert not panic_messages and max(scanned_row_counts[-5:]) < MAX_SCANNED_ROW_COUNT, (
        f"{scanned_row_counts=}, {panic_messages[:1]=}"
    )


def assert_standby_replicas_have_partial_aggregates(cluster):
    """Repeat REVENUE_QUERY for 30 s, and kill node 1. No node may panic, and the next run must scan under a tenth of `sales`."""
    connection = cluster.connect()
    expected_rows = fetch_rows(connection, REVENUE_QUERY)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        time.sleep(1)
        assert fetch_rows(connection, REVENUE_QUERY) == expected_rows

    def is_query_served():
        assert fetch_rows(connection, REVENUE_QUERY) == expected_rows
        return count_scanned_rows(connection) < MAX_SCANNED_ROW_COUNT

    wait_for_standby_aggregates(cluster, is_query_served)
    cluster.kill_nodes(1)
    time.sleep(5)
    assert fetch_rows(connection, REVENUE_QUERY) == expected_rows
    scanned_row_count, panic_messages = (
        count_scanned_rows(connection),
        read_panic_messages(cluster.directory / "logs"),
    )
    assert not panic_messages and scanned_row_count < MAX_SCANNED_ROW_COUNT, (
        f"{scanned_row_count=}, {len(panic_messages)=}, {panic_messages[:1]=}"
    )


def test_standby_replicas_build_partial_aggregates_after_partition_split(start_cluster):
    cluster = start_cluster(node_count=3)
    add_nodes(cluster, 3)
    create_sales_tables(cluster)
    assert_standby_replicas_have_partial_aggregates(cluster)


def test_standby_replicas_build_partial_aggregates_after_partition_split_control(start_cluster):
    cluster = start_cluster(node_count=6)
    create_sales_tables(cluster)
    assert_standby_replicas_have_partial_aggregates(cluster)


def test_count_with_dimension_filter_gets_partial_aggregates(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    create_sales_tables(cluster)
    query = "SELECT s.store_id, count(*) FILTER (WHERE i.category = 'category-3') FROM sales s JOIN items i USING (item_id) GROUP BY 1"
    assert_partial_aggregates_serve_query(cluster, query)


def test_count_with_dimension_filter_gets_partial_aggregates_control(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    create_sales_tables(cluster)
    query = "SELECT s.store_id, count(*) FROM sales s JOIN items i USING (item_id) WHERE i.category = 'category-3' GROUP BY 1"
    assert_partial_aggregates_serve_query(cluster, query)


def build_label_query(literal):
    return f"SELECT (CASE WHEN quantity > 2 THEN {literal} END)::text, count(*) FROM sales GROUP BY 1 ORDER BY 1"


def assert_timestamptz_label_after_query(start_cluster, earlier_query):
    """One connection repeats `earlier_query`. A TIMESTAMPTZ literal of another connection must still print with its offset."""
    cluster = start_cluster(node_count=1, memory_mib=1024)
    create_sales_tables(cluster)
    earlier_connection, connection = cluster.connect(), cluster.connect()
    for _ in range(4):
        fetch_rows(earlier_connection, earlier_query)
    connection.execute("SET TIME ZONE 'UTC'")
    rows = fetch_rows(connection, build_label_query("TIMESTAMPTZ '2026-01-01 00:00:00+00'"))
    assert rows == [("2026-01-01 00:00:00+00", SALE_COUNT * 3 // 5), (None, SALE_COUNT * 2 // 5)]


def test_timestamptz_literal_does_not_use_partial_aggregates_of_timestamp_literal(start_cluster):
    assert_timestamptz_label_after_query(
        start_cluster, build_label_query("TIMESTAMP '2026-01-01 00:00:00'")
    )


def test_timestamptz_literal_does_not_use_partial_aggregates_of_timestamp_literal_control(
    start_cluster,
):
    assert_timestamptz_label_after_query(
        start_cluster, build_label_query("TIMESTAMP '2026-01-02 00:00:00'")
    )


def test_floating_point_group_key_gets_partial_aggregates(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    create_sales_tables(cluster)
    assert_partial_aggregates_serve_query(
        cluster, "SELECT i.weight, count(*) FROM sales s JOIN items i USING (item_id) GROUP BY 1"
    )


def test_floating_point_group_key_gets_partial_aggregates_control(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    create_sales_tables(cluster)
    assert_partial_aggregates_serve_query(
        cluster,
        "SELECT i.weight::int, count(*) FROM sales s JOIN items i USING (item_id) GROUP BY 1",
    )


def test_extremes_of_floats_get_exact_partial_aggregates(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    create_sales_tables(cluster)
    cluster.run_statements(
        "UPDATE items SET weight = (ARRAY['-0', 'NaN', '-Infinity', NULL, '-2.5'])[1 + item_id % 5]::float8"
        " WHERE item_id % 10 < 5 OR item_id % 7 = 0"
    )
    for query in (
        "SELECT i.category, min(i.weight)::text, max(i.weight)::text, count(i.weight)",
        "SELECT coalesce(i.weight::text, ''), count(*)",
    ):
        keys = "i.weight" if "coalesce" in query else "i.category"
        assert_partial_aggregates_serve_query(
            cluster, f"{query} FROM sales s JOIN items i USING (item_id) GROUP BY {keys}"
        )


def test_floating_point_group_key_keeps_partial_aggregates_after_a_change(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    create_sales_tables(cluster)
    query = "SELECT i.weight, count(*) FROM sales s JOIN items i USING (item_id) GROUP BY 1"
    assert_partial_aggregates_serve_query(cluster, query)
    connection, scanned_row_counts = cluster.connect(), []
    for item_id in range(5):
        connection.execute(f"UPDATE items SET weight = 9 WHERE item_id = {item_id}")
        connection.execute(query)
        scanned_row_counts.append(count_scanned_rows(connection))
    assert max(scanned_row_counts) < MAX_SCANNED_ROW_COUNT


def test_floating_point_group_key_keeps_the_sign_of_its_zeros(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    create_sales_tables(cluster)
    connection = cluster.connect()
    connection.execute("SET rumordb.partial_aggregates = always")
    query = """SELECT i.weight::text, count(*) FROM sales s JOIN items i USING (item_id)
               WHERE i.item_id < 2 GROUP BY i.weight"""
    for weights, expected in [
        (("-0", "-0"), "-0"),
        (("-0", "0"), "0"),
        (("-0", "-0"), "-0"),
        (("NaN", "-NaN"), "NaN"),
    ]:
        for item_id, weight in enumerate(weights):
            connection.execute(f"UPDATE items SET weight = '{weight}' WHERE item_id = {item_id}")
        for _ in range(2):
            assert fetch_rows(connection, query) == [(expected, 2 * SALE_COUNT // ITEM_COUNT)]
