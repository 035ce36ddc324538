"""The order of the elements of arrays and other ordered aggregates, and their memory.

Each expected result is that of PostgreSQL 15, unless the test accepts SQLSTATE 0A000.
"""

import pytest
from support.cluster import fetch_rows, fetch_value
from support.datasets import REFERENCE_COUNTS, REGION_SUBQUERY, fetch_references

TAGS = "unnest(string_to_array(tags, ',')) tag"
ORDERED_SOURCE_QUERIES = {
    "array_subquery": (
        "SELECT ARRAY(SELECT upper(tag) FROM unnest(string_to_array(tags, ',')) tag) FROM items",
        ["Z", "A", "M"],
    ),
    "string_agg": (
        "SELECT (SELECT string_agg(tag, ' ') FROM unnest(string_to_array(tags, ',')) tag) FROM items",
        "z a m",
    ),
    "first_element": (
        "SELECT (SELECT tag FROM unnest(string_to_array(tags, ',')) tag LIMIT 1) FROM items",
        "z",
    ),
    "values": (
        "SELECT array_agg(name) FROM (VALUES ('low'), ('medium'), ('high')) levels (name)",
        ["low", "medium", "high"],
    ),
    "series": ("SELECT array_agg(n) FROM generate_series(3, 1, -1) n", [3, 2, 1]),
}


@pytest.mark.parametrize("order", ["ORDER BY index", ""], ids=["control", "unsorted"])
def test_correlated_array_over_a_table_keeps_the_order_of_unnest(events_connection, order):
    ordinality = "WITH ORDINALITY tags (tag, index)" if order else "tag"
    query = f"""SELECT id, ARRAY(SELECT tag FROM events e, unnest(string_to_array(e.value, ',')) {ordinality}
                                 WHERE e.id = events.id {order})
                FROM events ORDER BY id"""
    assert fetch_rows(events_connection, query) == [(1, ["3"]), (2, ["z", "a", "m"]), (3, ["2"])]


def test_correlated_limit_over_a_table_returns_the_first_elements(cluster_events_connection):
    elements = (
        "SELECT tag FROM events e, unnest(string_to_array(e.value, ',')) tag WHERE e.id = events.id"
    )
    query = (
        f"SELECT ({elements} LIMIT 1), ARRAY({elements} LIMIT 2) FROM events WHERE kind = 'list'"
    )
    assert fetch_rows(cluster_events_connection, query) == [("z", ["z", "a"])] * 3


def test_sort_keeps_the_elements_of_equal_rows_adjacent(cluster_events_connection):
    for source in ["events", "(SELECT kind, value FROM events) copy"]:
        query = f"SELECT unnest(string_to_array(value, ',')) FROM {source} WHERE kind = 'list' ORDER BY kind"
        assert (
            "".join(tag for (tag,) in fetch_rows(cluster_events_connection, query)) == "zam" * 3
        ), source


def test_long_list_of_lateral_values_needs_no_more_memory_than_its_result(
    cluster_events_connection,
):
    cluster_events_connection.execute(
        "CREATE TABLE sales AS SELECT generate_series(1, 500000) AS id"
    )
    for source in ["LATERAL (VALUES (id * 0 + 3), (1), (2), (0))", "unnest(ARRAY[3, 1, 2, 0])"]:
        query = f"""SELECT string_agg(digit::text, '') = repeat('3120', 500000)
                    FROM sales, {source} digits (digit)"""
        assert fetch_value(cluster_events_connection, query), source


def test_long_list_of_a_union_of_series_needs_no_more_memory_than_its_result(
    cluster_events_connection,
):
    query = """SELECT string_agg((n % 4)::text, '') = repeat('1230', 500000) || repeat('0321', 500000)
               FROM (SELECT generate_series(1, 2000000) n UNION ALL SELECT generate_series(2000000, 1, -1)) numbers"""
    assert fetch_value(cluster_events_connection, query)


@pytest.mark.xfail_cases("series", reason="a known issue")
@pytest.mark.parametrize(
    "source", ["generate_series(1, 20) steps (n)", "steps"], ids=["series", "control"]
)
def test_grouped_list_over_a_product_fits_in_memory(parallel_events_connection, source):
    parallel_events_connection.execute("CREATE TABLE sales (id int PRIMARY KEY)")
    parallel_events_connection.execute("INSERT INTO sales SELECT generate_series(1, 300000)")
    parallel_events_connection.execute("CREATE TABLE steps AS SELECT generate_series(1, 20) AS n")
    query = f"SELECT length(string_agg((n % 10)::text, '')) FROM sales, {source} GROUP BY id % 2"
    assert fetch_rows(parallel_events_connection, query) == [(3_000_000,)] * 2


SECOND_AGGREGATES = pytest.mark.parametrize(
    "second_aggregate",
    ["array_agg(tag ORDER BY tag)", "array_agg(DISTINCT tag)", "max(tag)"],
    ids=["sorted", "distinct", "control"],
)


@SECOND_AGGREGATES
def test_references_have_equal_lists_beside_another_aggregate(tags_connection, second_aggregate):
    """The query reads `summary` from only one of the references."""
    query = f"""WITH lists AS (
                    SELECT list, summary FROM items, LATERAL (
                        SELECT array_agg(tag) AS list, {second_aggregate} AS summary FROM {TAGS}) aggregated)
                SELECT count(a.summary) FROM lists a JOIN lists b USING (list)"""
    assert fetch_value(tags_connection, query) == 1


@SECOND_AGGREGATES
def test_correlated_count_reads_a_list_beside_another_aggregate(tags_connection, second_aggregate):
    query = f"""SELECT summary, (SELECT count(*) FROM items WHERE id < cardinality(list))
                FROM (SELECT array_agg(tag) AS list, {second_aggregate} AS summary
                      FROM unnest(ARRAY['z', 'a', 'm']) tag) aggregated"""
    assert [row_count for _, row_count in fetch_rows(tags_connection, query)] == [1]


@REFERENCE_COUNTS
@pytest.mark.parametrize(
    ("subquery", "expected_array"),
    [
        (f"SELECT tag FROM {TAGS} LIMIT 2", ["z", "a"]),
        (f"SELECT upper(name) FROM unnest(ARRAY(SELECT tag FROM {TAGS})) name", ["Z", "A", "M"]),
        ("SELECT n FROM generate_series(3, 1, -1) n WHERE n > id", [3, 2]),
    ],
    ids=["limit", "nested_array", "series"],
)
def test_correlated_array_keeps_the_order_of_its_source(
    tags_connection, subquery, expected_array, reference_count
):
    rows = fetch_references(
        tags_connection, f"SELECT ARRAY({subquery}) FROM items", reference_count
    )
    assert rows == [(expected_array,)] * reference_count


@pytest.mark.parametrize(
    "source",
    ["(VALUES (id + 3), (id), (id + 2), (id + 1))", "unnest(ARRAY[id + 3, id, id + 2, id + 1])"],
    ids=["values", "control"],
)
def test_array_keeps_the_order_of_correlated_values(tags_connection, source):
    query = f"SELECT ARRAY(SELECT n FROM {source} numbers (n)) FROM items"
    assert [fetch_value(tags_connection, query) for _ in range(50)] == [[4, 1, 3, 2]] * 50


STORE_SOURCES = {
    "control": "SELECT * FROM stores",
    "limit": "SELECT * FROM stores ORDER BY id LIMIT 2",
    "distinct": "SELECT DISTINCT tags FROM stores",
    "union": "SELECT tags FROM stores WHERE id = 1 UNION ALL SELECT tags FROM stores WHERE id = 2",
}


@pytest.mark.parametrize("source", STORE_SOURCES)
def test_list_keeps_the_elements_of_one_row_adjacent(stores_connection, source):
    query = f"""SELECT string_agg(tag, '')
                FROM ({STORE_SOURCES[source]}) chosen LEFT JOIN LATERAL {TAGS} ON true"""
    assert fetch_value(stores_connection, query) in ("zamyb", "ybzam")


@pytest.mark.parametrize(
    "rank",
    [pytest.param("1", id="control"), pytest.param("rank() OVER (ORDER BY tags)", id="window")],
)
def test_list_above_a_window_keeps_the_elements_of_one_row_adjacent(stores_connection, rank):
    query = f"""SELECT string_agg(tag, '') FROM (
                    SELECT {TAGS} FROM (
                        SELECT tags, {rank} AS rank FROM (VALUES ('y,b'), ('z,a,m')) lists (tags)) ranked
                    WHERE rank < 3) elements"""
    assert fetch_value(stores_connection, query) == "ybzam"


@pytest.mark.parametrize(
    "source",
    [
        pytest.param("SELECT 1", id="control"),
        pytest.param("SELECT max(id) FROM stores", id="table"),
    ],
)
def test_correlated_query_with_two_references_keeps_the_order_of_unnest(stores_connection, source):
    query = f"""SELECT (WITH numbered AS (SELECT tag, row_number() OVER () AS n FROM {TAGS}, ({source}) one_row)
                        SELECT tag FROM numbered WHERE n = (SELECT max(n) FROM numbered))
                FROM stores ORDER BY id"""
    assert fetch_rows(stores_connection, query) == [("m",), ("b",)]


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
def test_list_of_a_lateral_join_needs_no_more_memory_than_its_result(stores_connection, join):
    """The result has 4 MB."""
    stores_connection.execute("CREATE TABLE sales (id int PRIMARY KEY, quantity int)")
    stores_connection.execute("INSERT INTO sales SELECT generate_series(1, 20000), 200")
    query = f"""SELECT length(string_agg((n % 10)::text, ''))
                FROM sales {join} LATERAL generate_series(1, quantity) n ON true"""
    assert fetch_value(stores_connection, query) == 4_000_000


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


def test_lists_keep_the_order_of_their_source(sales_connection):
    expected_rows = {
        f"SELECT ARRAY(SELECT tag FROM {TAGS} OFFSET 1) FROM stores": [(["a", "m"],), (["b"],)],
        f"SELECT (SELECT tag FROM {TAGS} LIMIT 1 OFFSET 1) FROM stores": [("a",), ("b",)],
        f"SELECT string_agg(tag, '') FROM stores, {TAGS}": [("zamyb",)],
        "SELECT array_agg(n) FROM (SELECT 3 AS n UNION ALL SELECT 1 UNION ALL SELECT 2) numbers": [
            ([3, 1, 2],)
        ],
        "SELECT array_agg(n), array_agg(n ORDER BY n) FROM unnest(ARRAY[3, 1, 2]) n": [
            ([3, 1, 2], [1, 2, 3])
        ],
    }
    for body, rows in expected_rows.items():
        query = f"WITH lists AS ({body}) SELECT * FROM lists UNION ALL SELECT * FROM lists"
        assert sorted(fetch_rows(sales_connection, query)) == sorted(rows * 2), body


@pytest.mark.parametrize(
    "source",
    [f"LEFT JOIN LATERAL {TAGS} ON true", f", LATERAL (SELECT tag FROM {TAGS} LIMIT 3) first_tags"],
    ids=["left_join", "limit"],
)
def test_list_of_a_lateral_join_keeps_the_order_of_unnest(sales_connection, source):
    query = f"SELECT string_agg(tag, '') FROM stores {source} GROUP BY store_id ORDER BY store_id"
    assert fetch_rows(sales_connection, query) == [("zam",), ("yb",)]


def test_returning_with_a_subquery_keeps_the_order_of_values(sales_connection):
    sale_ids = [100 + index * 37 % 50 for index in range(50)]
    values = ", ".join(f"({sale_id}, {sale_id % 3}, 0)" for sale_id in sale_ids)
    rows = fetch_rows(
        sales_connection, f"INSERT INTO sales VALUES {values} RETURNING *, {REGION_SUBQUERY}"
    )
    regions = [None, "north", "south"]
    assert rows == [(sale_id, sale_id % 3, 0, regions[sale_id % 3]) for sale_id in sale_ids]


def test_unnest_in_parts_keeps_the_elements_of_unequal_arrays(sales_connection):
    """Each element is repeated with the array `ids` of 20 KB, so one row exceeds a slice."""
    query = """SELECT count(*), sum(id * ordinality), count(letter), min(least(id, cardinality(ids)))
               FROM (SELECT array_agg(n) AS ids FROM generate_series(1, 5000) n) lists,
                    unnest(ids, string_to_array(repeat('a', ids[77]), NULL), NULL::int[])
                    WITH ORDINALITY elements (id, letter)"""
    assert fetch_rows(sales_connection, query) == [(5000, sum(n * n for n in range(5001)), 77, 1)]


def test_sorted_lists_of_many_groups_have_the_order_of_their_keys(sales_connection):
    """Each group has rows on several nodes. With one row for each group, partial aggregation is skipped."""
    row_count = 300_000
    sales_connection.execute(
        f"""CREATE TABLE events AS SELECT n AS id, nullif(n % 7, 3) AS rank, nullif(n % 11, 0)::text AS tag
            FROM generate_series(1, {row_count}) n"""
    )
    rows = fetch_rows(sales_connection, "SELECT id, rank, tag FROM events ORDER BY rank DESC, id")
    for group_count in (5, 50_000, row_count):
        groups = {}
        for row in rows:
            groups.setdefault(row[0] % group_count, []).append(row)
        expected_rows = [
            (
                key,
                [tag for _, _, tag in members],
                [event_id for event_id, rank, _ in members if rank == 1] or None,
                ",".join(tag for _, _, tag in sorted(members) if tag) or None,
            )
            for key, members in sorted(groups.items())
        ]
        query = f"""SELECT id % {group_count}, array_agg(tag ORDER BY rank DESC, id),
                           array_agg(id ORDER BY id) FILTER (WHERE rank = 1), string_agg(tag, ',' ORDER BY id)
                    FROM events GROUP BY 1 ORDER BY 1"""
        assert fetch_rows(sales_connection, query) == expected_rows, group_count


def test_correlated_filter_keeps_the_order_of_a_constant_series(sales_connection):
    sales_connection.execute("INSERT INTO sales SELECT generate_series(10, 50000), 1, 0")
    query = "SELECT ARRAY(SELECT n FROM generate_series(1, 3) n WHERE n <> -sale_id) FROM sales"
    assert {tuple(row[0]) for row in fetch_rows(sales_connection, query)} == {(1, 2, 3)}


@REFERENCE_COUNTS
def test_aggregates_keep_the_order_of_unnest_values_and_series(tags_connection, reference_count):
    actual_rows, expected_rows = {}, {}
    for name, (body, expected_value) in ORDERED_SOURCE_QUERIES.items():
        actual_rows[name] = fetch_references(tags_connection, body, reference_count)
        expected_rows[name] = [(expected_value,)] * reference_count
    assert actual_rows == expected_rows


@pytest.mark.parametrize(
    "source",
    ["unnest(ARRAY(SELECT n FROM unnest(ARRAY[3, 1, 2]) n))", "unnest(ARRAY[3, 1, 2])"],
    ids=["array_subquery", "control_array_literal"],
)
def test_ordinality_follows_the_order_of_an_array(tags_connection, source):
    query = f"SELECT value FROM {source} WITH ORDINALITY e (value, index) ORDER BY index"
    assert fetch_rows(tags_connection, query) == [(3,), (1,), (2,)]


def test_references_to_many_unnested_arrays_keep_their_order(tags_connection):
    tags_connection.execute(
        """INSERT INTO items SELECT n, 'z,' || n || repeat(',m,a', 1 + n % 20)
           FROM generate_series(2, 50000) n"""
    )
    query = """WITH joined AS (
                   SELECT tags, (SELECT string_agg(tag, ',') FROM unnest(string_to_array(tags, ',')) tag) AS list
                   FROM items)
               SELECT count(*) FROM joined a JOIN joined b USING (list) WHERE a.tags = list"""
    assert [fetch_value(tags_connection, query) for _ in range(5)] == [50_000] * 5


@REFERENCE_COUNTS
@pytest.mark.parametrize(
    "body",
    [
        "SELECT string_agg(tag, ' ') FROM items, unnest(string_to_array(tags, ',')) tag GROUP BY id",
        "SELECT DISTINCT string_agg(tag, ' ') OVER () FROM unnest(ARRAY['z', 'a', 'm']) tag",
    ],
    ids=["join", "window"],
)
def test_joins_and_windows_keep_the_order_of_unnest(tags_connection, body, reference_count):
    assert (
        fetch_references(tags_connection, body, reference_count) == [("z a m",)] * reference_count
    )
