"""A join that repeats the long values of a small table stays within the memory limit."""

from collections import Counter

import pytest
from support.cluster import fetch_value
from support.connections import try_statement
from support.resources import assert_memory_is_within_limit

JOIN = "FROM sales JOIN items USING (item_id)"


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(f"SELECT sale_id, description {JOIN} LIMIT 3", id="projection"),
        pytest.param(f"SELECT sum(strpos(description, sale_id::text)) {JOIN}", id="expression"),
        pytest.param(f"SELECT sum(daily_prices[1 + sale_id % 100]) {JOIN}", id="array_element"),
        pytest.param(
            f"SELECT count(*) {JOIN} WHERE strpos(description, sale_id::text) > 0", id="filter"
        ),
        pytest.param(
            f"SELECT description, sale_id % 5000, count(*) {JOIN} GROUP BY 1, 2 LIMIT 3",
            id="groups",
        ),
        pytest.param(
            "SELECT sale_id, (SELECT description FROM items WHERE items.item_id = sales.item_id) FROM sales LIMIT 3",
            id="subquery",
        ),
        pytest.param(f"SELECT description, count(*) {JOIN} GROUP BY 1", id="control_group_key"),
    ],
)
def test_join_with_long_dimension_values_stays_within_memory_limit(start_cluster, query):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, description text, daily_prices int[])",
        """INSERT INTO items SELECT n, repeat('x', 100000) || n, ARRAY(SELECT generate_series(1, 20000))
           FROM generate_series(0, 9) n""",
        "CREATE TABLE sales (sale_id int PRIMARY KEY, item_id int)",
        "INSERT INTO sales SELECT n, n % 10 FROM generate_series(1, 200000) n",
    )
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '10s'")
    result = try_statement(connection, query)
    assert_memory_is_within_limit(cluster)
    assert isinstance(result, list) or result.sqlstate == "57014", result


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
def test_slices_of_a_join_with_long_values_have_all_rows(start_cluster, join):
    """Item 0 has no row, item 1 has NULL, and each other has two descriptions of different lengths."""
    cluster, sale_count = start_cluster(1, memory_mib=256), 12_000
    cluster.run_statements(
        "CREATE TABLE items (item_id int, version int, description text, PRIMARY KEY (item_id, version))",
        """INSERT INTO items SELECT n, version, repeat(n::text, n * version * 2000)
           FROM generate_series(2, 9) n, generate_series(1, 2) version""",
        "INSERT INTO items VALUES (1, 1, NULL)",
        "CREATE TABLE sales (sale_id int PRIMARY KEY, item_id int)",
        f"INSERT INTO sales SELECT n, n % 10 FROM generate_series(1, {sale_count}) n",
    )
    lengths = {0: [None] if join == "LEFT JOIN" else [], 1: [None]}
    lengths |= {item: [item * 2000, item * 4000] for item in range(2, 10)}
    expected_rows = [
        (sale, length) for sale in range(1, sale_count + 1) for length in lengths[sale % 10]
    ]
    connection, source = cluster.connect(), f"FROM sales {join} items USING (item_id)"
    for clauses in [source, f"{source} GROUP BY 1, 2"]:
        rows = connection.cursor().stream(f"SELECT sale_id, description {clauses}")
        assert Counter((sale, text and len(text)) for sale, text in rows) == Counter(expected_rows)
    sizes = [length + len(str(sale)) for sale, length in expected_rows if length]
    size = "octet_length(description || sale_id)"
    for _ in range(3):
        assert fetch_value(connection, f"SELECT sum({size}) {source}") == sum(sizes)
        count = fetch_value(connection, f"SELECT count(*) {source} WHERE {size} % 2 = 1")
        assert count == sum(size % 2 for size in sizes)
    assert_memory_is_within_limit(cluster)
