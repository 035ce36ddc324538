"""Subqueries, frames, modes and set operations on a cluster without faults.

Each expected result is that of PostgreSQL 15, unless the test expects SQLSTATE 0A000.
"""

from datetime import timedelta

import psycopg
import pytest
from conftest import fetch_rows, fetch_value

TAGS = "unnest(string_to_array(tags, ',')) tag"
REGION = "(SELECT region FROM stores WHERE store_id = sales.store_id)"
FIRST_AMOUNT = "(SELECT amount FROM sales WHERE store_id = {} ORDER BY sale_id LIMIT 1)"


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE stores (store_id int PRIMARY KEY, region text, tags text)",
        "INSERT INTO stores VALUES (1, 'north', 'z,a,m'), (2, 'south', 'y,b')",
        "CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int, amount int)",
        "INSERT INTO sales VALUES (1, 1, 5), (2, 1, 7), (3, 2, 10)",
    )
    return cluster.connect()


def test_lists_keep_the_order_of_their_source(connection):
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
        assert sorted(fetch_rows(connection, query)) == sorted(rows * 2), body


@pytest.mark.parametrize(
    "source",
    [f"LEFT JOIN LATERAL {TAGS} ON true", f", LATERAL (SELECT tag FROM {TAGS} LIMIT 3) first_tags"],
    ids=["left_join", "limit"],
)
def test_list_of_a_lateral_join_keeps_the_order_of_unnest(connection, source):
    query = f"SELECT string_agg(tag, '') FROM stores {source} GROUP BY store_id ORDER BY store_id"
    assert fetch_rows(connection, query) == [("zam",), ("yb",)]


def test_returning_with_a_subquery_keeps_the_order_of_values(connection):
    sale_ids = [100 + index * 37 % 50 for index in range(50)]
    values = ", ".join(f"({sale_id}, {sale_id % 3}, 0)" for sale_id in sale_ids)
    rows = fetch_rows(connection, f"INSERT INTO sales VALUES {values} RETURNING *, {REGION}")
    regions = [None, "north", "south"]
    assert rows == [(sale_id, sale_id % 3, 0, regions[sale_id % 3]) for sale_id in sale_ids]


def test_references_to_a_correlated_query_choose_the_same_ties(connection):
    """The first reference reads `amount`, and so has another plan than the second."""
    for start in range(10, 80_000, 20_000):
        connection.execute(
            f"INSERT INTO sales SELECT n, 1 + n % 2, 0 FROM generate_series({start}, {start + 19_999}) n"
        )
    for body in [
        "SELECT * FROM sales WHERE store_id = stores.store_id ORDER BY amount LIMIT 1",
        "SELECT DISTINCT ON (store_id) * FROM sales WHERE store_id = stores.store_id",
    ]:
        query = f"""SELECT count(amount) FROM stores, LATERAL (
                        WITH chosen AS ({body})
                        SELECT a.amount FROM chosen a JOIN chosen b USING (sale_id)) pairs"""
        assert [fetch_value(connection, query) for _ in range(20)] == [2] * 20, body


def test_references_to_a_volatile_query_of_a_recursion_have_equal_values(connection):
    query = """WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 5),
                              sample AS (SELECT random() AS value FROM numbers)
               SELECT count(*) FROM sample a JOIN sample b USING (value)"""
    assert fetch_value(connection, query) == 5


def test_keys_repeat_a_select_item_with_a_subquery(connection):
    expected_rows = {
        f"SELECT DISTINCT {REGION} FROM sales ORDER BY {REGION} DESC": [("south",), ("north",)],
        f"SELECT {REGION}, count(*) FROM sales GROUP BY 1 HAVING {REGION} < 's'": [("north", 2)],
        f"SELECT {REGION}, count(*) FROM sales GROUP BY ROLLUP ({REGION}) ORDER BY {REGION}": [
            ("north", 2),
            ("south", 1),
            (None, 3),
        ],
    }
    assert {query: fetch_rows(connection, query) for query in expected_rows} == expected_rows


def test_subquery_of_an_ungrouped_column_is_a_grouping_error(connection):
    with pytest.raises(psycopg.errors.GroupingError):
        connection.execute(f"SELECT {REGION} FROM sales GROUP BY amount")


def test_correlated_aggregate_reads_a_correlated_subquery(connection):
    query = f"""SELECT (SELECT max({FIRST_AMOUNT.format("s.store_id")}) FROM stores s
                        WHERE s.store_id = stores.store_id) FROM stores ORDER BY store_id"""
    assert fetch_rows(connection, query) == [(5,), (10,)]


def test_outer_aggregate_of_a_subquery_is_refused(connection):
    """PostgreSQL aggregates `stores`, and returns one row."""
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="an aggregate of a subquery"):
        connection.execute(
            f"SELECT (SELECT max({FIRST_AMOUNT.format('stores.store_id')})) FROM stores"
        )


def test_infinite_frame_offset_includes_an_infinite_key(connection):
    query = """SELECT count(*) OVER (ORDER BY x {}) FROM unnest('{{-inf,1,inf,NaN}}'::float8[]) x
               ORDER BY x"""
    expected_counts = {
        "DESC RANGE 'Infinity' PRECEDING": [3, 2, 1, 1],
        "RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING": [3, 3, 3, 1],
        "RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING": [3, 1, 1, 1],
    }
    for frame, counts in expected_counts.items():
        assert [row[0] for row in fetch_rows(connection, query.format(frame))] == counts, frame
    with pytest.raises(psycopg.errors.InvalidPrecedingOrFollowingSize):
        connection.execute(query.format("RANGE 'NaN' PRECEDING"))


def test_union_keeps_the_padding_of_its_left_query(connection):
    query = "SELECT region::char(7) FROM stores UNION SELECT region::varchar FROM stores ORDER BY 1"
    assert [fetch_rows(connection, query) for _ in range(20)] == [[("north  ",), ("south  ",)]] * 20


def test_returning_of_a_joined_write_has_a_named_argument(connection):
    statement = """UPDATE stores SET region = 'east' FROM sales
                   WHERE sale_id = 3 AND stores.store_id = sales.store_id
                   RETURNING make_interval(days => amount, hours => stores.store_id)"""
    assert fetch_value(connection, statement) == timedelta(days=10, hours=2)


def test_unnest_in_parts_keeps_the_elements_of_unequal_arrays(connection):
    """Each element is repeated with the array `ids` of 20 KB, so one row exceeds a slice."""
    query = """SELECT count(*), sum(id * ordinality), count(letter), min(least(id, cardinality(ids)))
               FROM (SELECT array_agg(n) AS ids FROM generate_series(1, 5000) n) lists,
                    unnest(ids, string_to_array(repeat('a', ids[77]), NULL), NULL::int[])
                    WITH ORDINALITY elements (id, letter)"""
    assert fetch_rows(connection, query) == [(5000, sum(n * n for n in range(5001)), 77, 1)]


def test_mode_of_texts_in_a_large_table(connection):
    """In each store, NULL is the most frequent value, and the texts '1' and '2' tie after it."""
    connection.execute("DELETE FROM sales")
    connection.execute(
        """INSERT INTO sales SELECT n, n % 2, CASE n / 2 % 10 WHEN 0 THEN n WHEN 1 THEN 1 WHEN 2 THEN 2 END
           FROM generate_series(100, 200099) n"""
    )
    connection.execute("CALL rumordb.wait_until_visible()")
    mode = "mode() WITHIN GROUP (ORDER BY amount::text {})"
    expected_rows = {
        mode.format("ASC"): ("1",),
        f"{mode.format('DESC')}, count(*)": ("2", 100_000),
        f"{mode.format('ASC')}, {mode.format('DESC')}": ("1", "2"),
        f"{mode.format('ASC')} FILTER (WHERE amount < 0)": (None,),
    }
    for items, row in expected_rows.items():
        assert (
            fetch_rows(connection, f"SELECT {items} FROM sales GROUP BY store_id") == [row] * 2
        ), items


def test_cut_off_node_returns_no_expression_of_an_unread_column(start_cluster):
    """Node 0 holds half of the partitions, so it cannot read all 50 keys."""
    cluster = start_cluster(6)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int, note text)",
        "INSERT INTO stock SELECT generate_series(1, 50), 10, 'old'",
    )
    connection = cluster.connect()
    cluster.partition_nodes(0)
    keys = list(range(1, 51))
    update = "UPDATE stock SET note = 'new' WHERE id = ANY (%s) RETURNING "
    assert fetch_rows(connection, update + "upper(note)", [keys]) == [("NEW",)] * 50
    with pytest.raises(psycopg.Error) as error:
        connection.execute(update + "quantity + 1", [keys])
    assert error.value.sqlstate == "58R01"


def test_cut_off_node_accepts_an_upsert_that_returns_a_constant(start_cluster):
    cluster = start_cluster(6)
    cluster.run_statements("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    connection = cluster.connect()
    cluster.partition_nodes(0)
    statement = """INSERT INTO stock SELECT generate_series(1, 50), 10
                   ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity RETURNING 1"""
    assert fetch_rows(connection, statement) == [(1,)] * 50
    with pytest.raises(psycopg.Error) as error:
        connection.execute(
            statement.replace("excluded.quantity", "stock.quantity + 1") + " + quantity"
        )
    assert error.value.sqlstate == "58R01"


def test_references_to_a_correlated_query_share_an_uncorrelated_limit(connection):
    """The first reference reads `amount`, and so has another plan than the second."""
    for start in range(10, 80_000, 20_000):
        connection.execute(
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
        assert [fetch_value(connection, query.format(*parts)) for _ in range(20)] == [2] * 20, parts


def test_view_option_without_a_value_is_true(connection):
    connection.execute(
        "CREATE VIEW regions WITH (security_barrier, security_invoker) AS TABLE stores"
    )
    query = "SELECT reloptions FROM pg_class WHERE relname = 'regions'"
    assert "security_invoker=true" in fetch_value(connection, query)
    assert fetch_value(connection, "SELECT count(*) FROM regions") == 2


def test_check_option_and_drop_owned_are_refused(connection):
    for clause in ["WITH CHECK OPTION", "WITH LOCAL CHECK OPTION", "WITH CASCADED CHECK OPTION"]:
        for source in ["stores", "stores s", "stores WHERE store_id > 1"]:
            with pytest.raises(psycopg.errors.FeatureNotSupported, match=clause):
                connection.execute(f"CREATE VIEW regions AS SELECT region FROM {source} {clause}")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="DROP OWNED"):
        connection.execute("DROP OWNED BY current_user")


def test_sorted_lists_of_many_groups_have_the_order_of_their_keys(connection):
    """Each group has rows on several nodes. With one row for each group, partial aggregation is skipped."""
    row_count = 300_000
    connection.execute(
        f"""CREATE TABLE events AS SELECT n AS id, nullif(n % 7, 3) AS rank, nullif(n % 11, 0)::text AS tag
            FROM generate_series(1, {row_count}) n"""
    )
    rows = fetch_rows(connection, "SELECT id, rank, tag FROM events ORDER BY rank DESC, id")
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
        assert fetch_rows(connection, query) == expected_rows, group_count


def test_correlated_filter_keeps_the_order_of_a_constant_series(connection):
    connection.execute("INSERT INTO sales SELECT generate_series(10, 50000), 1, 0")
    query = "SELECT ARRAY(SELECT n FROM generate_series(1, 3) n WHERE n <> -sale_id) FROM sales"
    assert {tuple(row[0]) for row in fetch_rows(connection, query)} == {(1, 2, 3)}
