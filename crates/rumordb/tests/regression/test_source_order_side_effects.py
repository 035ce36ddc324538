"""Side effects of the sort keys that keep the order of `unnest`, and of the checks for copied `WITH` queries.

Each expected result is that of PostgreSQL 15.
"""

import pytest
from conftest import fetch_rows, fetch_value

TAGS = "unnest(string_to_array(tags, ',')) tag"


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stores (id int PRIMARY KEY, tags text)",
        "INSERT INTO stores VALUES (1, 'z,a,m'), (2, 'y,b')",
    )
    return cluster.connect()


STORE_SOURCES = {
    "control": "SELECT * FROM stores",
    "limit": "SELECT * FROM stores ORDER BY id LIMIT 2",
    "distinct": "SELECT DISTINCT tags FROM stores",
    "union": "SELECT tags FROM stores WHERE id = 1 UNION ALL SELECT tags FROM stores WHERE id = 2",
}


@pytest.mark.parametrize("source", STORE_SOURCES)
def test_list_keeps_the_elements_of_one_row_adjacent(connection, source):
    query = f"""SELECT string_agg(tag, '')
                FROM ({STORE_SOURCES[source]}) chosen LEFT JOIN LATERAL {TAGS} ON true"""
    assert fetch_value(connection, query) in ("zamyb", "ybzam")


@pytest.mark.parametrize(
    "rank",
    [pytest.param("1", id="control"), pytest.param("rank() OVER (ORDER BY tags)", id="window")],
)
def test_list_above_a_window_keeps_the_elements_of_one_row_adjacent(connection, rank):
    query = f"""SELECT string_agg(tag, '') FROM (
                    SELECT {TAGS} FROM (
                        SELECT tags, {rank} AS rank FROM (VALUES ('y,b'), ('z,a,m')) lists (tags)) ranked
                    WHERE rank < 3) elements"""
    assert fetch_value(connection, query) == "ybzam"


@pytest.mark.parametrize(
    "source",
    [
        pytest.param("SELECT 1", id="control"),
        pytest.param("SELECT max(id) FROM stores", id="table"),
    ],
)
def test_correlated_query_with_two_references_keeps_the_order_of_unnest(connection, source):
    query = f"""SELECT (WITH numbered AS (SELECT tag, row_number() OVER () AS n FROM {TAGS}, ({source}) one_row)
                        SELECT tag FROM numbered WHERE n = (SELECT max(n) FROM numbered))
                FROM stores ORDER BY id"""
    assert fetch_rows(connection, query) == [("m",), ("b",)]


@pytest.mark.parametrize(
    "source",
    [
        pytest.param("unnest(string_to_array(tags, ',')) tag", id="control"),
        pytest.param("unnest(ARRAY['z', 'a', 'm']) tag", id="constant"),
    ],
)
def test_list_of_a_join_with_a_constant_array_keeps_its_order(start_cluster, source):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE stores (id int PRIMARY KEY, tags text)",
        "INSERT INTO stores SELECT generate_series(1, 30), 'z,a,m'",
    )
    query = f"SELECT string_agg(tag, '') FROM stores, {source} GROUP BY id"
    assert fetch_rows(cluster.connect(), query) == [("zam",)] * 30


@pytest.mark.parametrize(
    "join", [pytest.param("JOIN", id="control"), pytest.param("LEFT JOIN", id="left_join")]
)
def test_list_of_a_lateral_join_needs_no_more_memory_than_its_result(connection, join):
    """The result has 4 MB."""
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, quantity int)")
    connection.execute("INSERT INTO sales SELECT generate_series(1, 20000), 200")
    query = f"""SELECT length(string_agg((n % 10)::text, ''))
                FROM sales {join} LATERAL generate_series(1, quantity) n ON true"""
    assert fetch_value(connection, query) == 4_000_000


@pytest.mark.load_sensitive
@pytest.mark.parametrize(
    "item",
    [pytest.param("max(k)", id="control"), pytest.param("cardinality(array_agg(k))", id="list")],
)
def test_lists_of_many_groups_take_at_most_10_times_the_cpu_time_of_a_count(start_cluster, item):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    connection = cluster.connect()

    def measure_cpu_seconds(item):
        start_seconds = cluster.get_cpu_seconds()
        connection.execute(
            f"""SELECT sum(value) FROM (
                    SELECT {item} AS value
                    FROM generate_series(1, 300000) n, LATERAL (VALUES (n), (1)) pairs (k) GROUP BY n) lists"""
        )
        return cluster.get_cpu_seconds() - start_seconds

    assert measure_cpu_seconds(item) < 10 * max(measure_cpu_seconds("count(k)"), 0.1)


@pytest.mark.parametrize(
    "key", [pytest.param("id", id="control"), pytest.param("random()", id="volatile")]
)
def test_correlated_query_with_two_references_reads_an_uncorrelated_sample(connection, key):
    query = f"""WITH sample AS (SELECT id FROM stores ORDER BY {key} LIMIT 2)
                SELECT (WITH earlier AS (SELECT id FROM sample WHERE sample.id <= stores.id)
                        SELECT count(*) FROM earlier WHERE id < (SELECT max(id) FROM earlier))
                FROM stores ORDER BY id"""
    assert fetch_rows(connection, query) == [(0,), (1,)]


@pytest.mark.parametrize(
    "store_id", [pytest.param("1", id="control"), pytest.param("stores.id", id="correlated")]
)
def test_aggregate_has_a_subquery_of_a_correlated_query(connection, store_id):
    query = f"""SELECT (WITH chosen AS (SELECT id FROM stores other WHERE other.id = {store_id})
                        SELECT count(*) FILTER (WHERE EXISTS (SELECT FROM chosen)) FROM generate_series(1, 3))
                FROM stores"""
    assert fetch_rows(connection, query) == [(3,), (3,)]


@pytest.mark.parametrize(
    "value", [pytest.param("0.5", id="control"), pytest.param("random()", id="volatile")]
)
def test_limit_ends_a_recursion_below_two_references(connection, value):
    connection.execute("SET statement_timeout = '5s'")
    query = f"""WITH RECURSIVE walk (n, value) AS (SELECT 1, 0::float8 UNION ALL SELECT n + 1, {value} FROM walk),
                               steps AS (SELECT * FROM walk LIMIT 3)
                SELECT n FROM steps WHERE n = (SELECT max(n) FROM steps)"""
    assert fetch_value(connection, query) == 3


@pytest.mark.parametrize(
    "column",
    [pytest.param("row_index", id="control"), pytest.param("row index", id="internal_name")],
)
def test_returning_has_an_expression_beside_any_column_name(connection, column):
    connection.execute(f'CREATE TABLE imports (id int PRIMARY KEY, "{column}" int)')
    assert fetch_value(connection, "INSERT INTO imports VALUES (1, 5) RETURNING id + 1") == 2
