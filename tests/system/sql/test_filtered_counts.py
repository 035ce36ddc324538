"""The partial aggregates of a count that depends on a dimension."""

from support.cluster import fetch_rows, fetch_value
from support.compaction import wait_for_compaction


def assert_aggregate_is_kept(cluster, aggregate, expected_value):
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, category text, price numeric(10, 2))",
        "INSERT INTO items SELECT i, 'category-' || i % 5, i % 50 FROM generate_series(0, 999) i",
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id int, store_id int)",
        "INSERT INTO sales SELECT i, i % 1000, i / 1000 % 10 FROM generate_series(0, 999999) i",
    )
    wait_for_compaction(cluster)
    connection = cluster.connect(prepare_threshold=None)
    scanned_row_counts = []
    for _ in range(12):
        rows = fetch_rows(
            connection,
            f"SELECT store_id, {aggregate} FROM sales JOIN items USING (item_id) GROUP BY 1",
        )
        assert sorted(rows) == [(store_id, expected_value) for store_id in range(10)]
        scanned_row_counts.append(
            fetch_value(connection, "SELECT sum(rows_scanned)::bigint FROM system.last_query")
        )
    panic_count = sum(
        path.read_text().count("panicked at") for path in (cluster.directory / "logs").iterdir()
    )
    assert (panic_count, min(scanned_row_counts) < 100000) == (0, True), (
        f"rows_scanned of each run: {scanned_row_counts}"
    )


def test_count_with_a_filter_on_a_dimension_is_kept_without_a_panic(default_cluster):
    assert_aggregate_is_kept(
        default_cluster, "count(*) FILTER (WHERE category = 'category-1')", 20000
    )


def test_count_with_a_filter_on_a_dimension_is_kept_without_a_panic_control(default_cluster):
    assert_aggregate_is_kept(
        default_cluster, "sum(CASE WHEN category = 'category-1' THEN 1 ELSE 0 END)", 20000
    )
