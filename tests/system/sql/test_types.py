"""Casts, comparisons and functions of each data type.

Each expected result is that of PostgreSQL 15, unless the test accepts SQLSTATE 0A000.
"""

from decimal import Decimal

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.resources import create_numbers


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


@pytest.fixture(scope="module")
def products(shared_cluster):
    shared_cluster.run_statements(
        "CREATE TABLE products (id int PRIMARY KEY, rate real, name varchar(5), code char(3), serial_number bigint, weight float8)",
        "INSERT INTO products VALUES (1, 0.1, 'a', 'b', 9007199254740993, 0), (2, 1.5, 'a ', 'b', 1, 0), (3, 0.3, 'b', 'b', 2, 0)",
    )


@pytest.mark.parametrize(
    "expression",
    ["1e-50::float8::numeric", "100 * weight::numeric", "sum(weight::numeric)", "weight::numeric"],
    ids=["constant", "product", "sum", "control"],
)
def test_tiny_float_rounds_to_zero(start_cluster, expression):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE scores AS SELECT exp(-100::float8) AS weight")
    assert fetch_value(cluster.connect(), f"SELECT round({expression}, 2) FROM scores") == 0


def test_rounding_of_tiny_floats_is_exact_or_fails(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE scores (id int PRIMARY KEY, weight float8)",
        "INSERT INTO scores VALUES (1, 0.005), (2, -1e-50), (3, 0.126), (4, NULL), (5, 0)",
    )
    connection = cluster.connect()
    for query, expected in [
        ("round(id * weight::numeric * 0.5, 3) FROM scores ORDER BY id", "0.003 0 0.189 NULL 0"),
        ("round(sum(weight::numeric), 2) FROM scores", "0.13"),
        ("round(sum(weight::numeric) FILTER (WHERE id IN (1, 5)), 2) FROM scores", "0.01"),
        ("round(sum(weight::numeric), 2) FROM scores GROUP BY id ORDER BY id", "0.01 0 0.13 NULL 0"),
        ("round(weight::numeric, 2) FROM scores WHERE id = 3 GROUP BY weight::numeric", "0.13"),
        ("round(2 * weight::numeric, 2) FROM scores WHERE id = 3 GROUP BY 2 * weight::numeric", "0.25"),
        ("count(*) FROM scores WHERE id = 3 GROUP BY weight::numeric HAVING weight::numeric > 0", "1"),
        ("count(*) FROM scores GROUP BY round(2 * weight::numeric, 0) ORDER BY 1", "1 4"),
    ]:  # fmt: skip
        rows = [(None if text == "NULL" else Decimal(text),) for text in expected.split()]
        assert fetch_rows(connection, f"SELECT {query}") == rows, query
    # PostgreSQL's results depend on digits that a NUMERIC cannot hold here.
    for query in [
        "round(sum(weight::numeric), 2) FROM scores WHERE id < 3",
        "round(1e25 * weight::numeric * 1e25, 2) FROM scores WHERE id = 2",
        "floor(2 * weight::numeric) FROM scores WHERE id = 2",
        "1e-50::float8::numeric",
    ]:
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            connection.execute(f"SELECT {query}")


@pytest.mark.parametrize("time_zone", ["Europe/Helsinki", pytest.param("UTC", id="control")])
def test_timestamptz_epoch_does_not_depend_on_the_time_zone(start_cluster, time_zone):
    """The input 'epoch' is 1970-01-01 00:00 UTC."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(f"SET TimeZone = '{time_zone}'")
    connection.execute("CREATE TABLE watermarks (id int PRIMARY KEY, loaded_until timestamptz)")
    connection.execute("INSERT INTO watermarks VALUES (1, 'epoch')")
    assert fetch_value(connection, "SELECT extract(epoch FROM loaded_until) FROM watermarks") == 0


@pytest.mark.parametrize(
    "text",
    [pytest.param("2026-01-05 03:30:00 PM +02:00", id="control"), "2026-01-05 03:30:00 PM+02:00"],
)
def test_offset_directly_after_pm_is_not_a_posix_zone(cluster, text):
    """PM followed by an offset without a space means the afternoon and an ISO offset."""
    connection = cluster.connect()
    connection.execute("CREATE TABLE sales (sold_at timestamptz, local_time timestamp)")
    with connection.cursor().copy("COPY sales FROM STDIN") as copy:
        copy.write_row((text, text))
    assert fetch_rows(connection, "SELECT sold_at::text, local_time::text FROM sales") == [
        ("2026-01-05 13:30:00+00", "2026-01-05 15:30:00")
    ]


@pytest.mark.parametrize("function", ["lpad", "rpad"])
def test_padding_to_negative_length_from_column_returns_empty_text(start_cluster, function):
    """As in PostgreSQL, a negative length gives an empty text, and no panic."""
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 2)
    assert fetch_rows(cluster.connect(), f"SELECT {function}(label, -id) FROM numbers") == [
        ("",),
        ("",),
    ]


@pytest.mark.parametrize("text", ["P1D1D", "P2D"], ids=["repeated", "control"])
def test_iso_interval_adds_the_amounts_of_a_unit(parallel_events_connection, text):
    assert fetch_value(parallel_events_connection, f"SELECT '{text}'::interval::text") == "2 days"


def test_comparison_does_not_round_long_numeric(start_cluster):
    connection = start_cluster(1).connect()
    assert fetch_value(connection, f"SELECT 0.1 = 0.1{'0' * 48}1") is False


@pytest.mark.xfail_cases(
    "stored_quotient", "stored_trailing_zeros", reason="a known issue", strict=True
)
@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        pytest.param("SELECT floor(1 / 3.0 / 2 * 6)", 1, id="quotient_of_a_quotient"),
        pytest.param(
            "CREATE TABLE rates (rate numeric); INSERT INTO rates VALUES (1 / 3.0) RETURNING rate = 1 / 3.0",
            True,
            id="stored_quotient",
        ),
        pytest.param(
            "CREATE TABLE rates (rate numeric); INSERT INTO rates VALUES (100000.00000000000000);"
            "SELECT rate / 3 = 33333.33333333333333 FROM rates",
            True,
            id="stored_trailing_zeros",
        ),
        pytest.param(f"SELECT 1 AS {'a' * 70} ORDER BY {'a' * 63}", 1, id="long_name"),
        pytest.param(
            "SELECT (n, row_number() OVER ()) IN (SELECT 1, 1) FROM generate_series(1, 1) n",
            True,
            id="window_before_in",
        ),
        pytest.param(
            "SELECT count(*) FROM pg_namespace * WHERE nspname = 'public'", 1, id="descendants"
        ),
    ],
)
def test_rare_statement_has_the_result_of_postgresql(start_cluster, statements, expected):
    cursor = start_cluster(1).connect().execute(statements)
    while cursor.nextset():
        pass
    assert cursor.fetchall() == [(expected,)]


@pytest.mark.xfail(reason="a known issue", strict=True)
def test_constant_that_no_row_evaluates_raises_its_error(start_cluster):
    with pytest.raises(psycopg.errors.DivisionByZero):
        start_cluster(1).connect().execute("SELECT 1 / 0 FROM generate_series(1, 2) n WHERE n > 2")


@pytest.mark.parametrize("constraint", ["PRIMARY KEY", "NOT NULL"], ids=["key", "control"])
def test_string_in_a_list_of_timestamps_keeps_its_time(item_sales_connection, constraint):
    item_sales_connection.execute(f"CREATE TABLE days (day date {constraint})")
    item_sales_connection.execute("INSERT INTO days VALUES ('2026-01-01')")
    deletion = "DELETE FROM days WHERE day IN ('2026-01-01 10:00', timestamp '2020-01-01')"
    assert item_sales_connection.execute(deletion).rowcount == 0


def test_string_in_a_list_of_instants_keeps_its_offset(item_sales_connection):
    item_sales_connection.execute("CREATE TABLE times (moment timestamp PRIMARY KEY)")
    item_sales_connection.execute(
        "INSERT INTO times VALUES ('2026-01-01 05:00'), ('2026-01-01 10:00')"
    )
    deletion = "DELETE FROM times WHERE moment IN ('2026-01-01 10:00+05', now())"
    assert fetch_rows(item_sales_connection, f"{deletion} RETURNING moment::text") == [
        ("2026-01-01 05:00:00",)
    ]


@pytest.mark.parametrize(
    "text", ["00:01:30,500", "1,000 days 02:00:00", "1 day 1 day", "1-2 3 mons"]
)
def test_interval_with_a_repeated_unit_is_refused(item_sales_connection, text):
    with pytest.raises(psycopg.errors.InvalidDatetimeFormat):
        item_sales_connection.execute(f"SELECT '{text}'::interval")


@pytest.mark.parametrize("row_count", [100_000, pytest.param(200, id="control_small_table")])
def test_comparison_of_a_product_with_infinity_sees_nan(start_cluster, row_count):
    """0 * Infinity is NaN, which is greater than Infinity, in a stored table of any size."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE readings (id int PRIMARY KEY, n int)",
        f"INSERT INTO readings SELECT id, id - {row_count // 2} FROM generate_series(1, {row_count}) id",
    )
    query = (
        "SELECT n * 'Infinity'::float8 <= 'Infinity', count(*) FROM readings GROUP BY 1 ORDER BY 1"
    )
    assert fetch_rows(cluster.connect(), query) == [(False, 1), (True, row_count - 1)]


@pytest.mark.parametrize(
    "condition, expected_ids",
    [
        pytest.param("rate IN (0.1, 1.5)", [1, 2], id="real_in"),
        pytest.param("rate NOT IN (0.1, 1.5)", [3], id="real_not_in"),
        pytest.param("name IN (code, 'a ')", [2, 3], id="varchar_in_char_and_literal"),
        pytest.param(
            "serial_number IN (9007199254740992, weight)", [], id="bigint_in_bigint_and_float"
        ),
        pytest.param("rate = ANY ('{0.1, 1.5}')", [1, 2], id="control_real_any"),
        pytest.param("name = code OR name = 'a '", [2, 3], id="control_varchar_or"),
        pytest.param(
            "serial_number = 9007199254740992 OR serial_number = weight", [], id="control_bigint_or"
        ),
    ],
)
def test_in_list_resolves_types_as_postgresql(shared_connection, products, condition, expected_ids):
    """The constants of an IN list get their common type with the operand, and each column is compared separately."""
    assert [
        id
        for (id,) in fetch_rows(
            shared_connection, f"SELECT id FROM products WHERE {condition} ORDER BY id"
        )
    ] == expected_ids


@pytest.mark.parametrize(
    "table_name, condition",
    [
        pytest.param("rates_by_list", "rate NOT IN (0.1, 0.2)", id="not_in"),
        pytest.param("rates_by_array", "rate <> ALL ('{0.1, 0.2}')", id="control_not_equal_all"),
    ],
)
def test_delete_keeps_real_values_of_not_in_list(shared_connection, table_name, condition):
    """DELETE with NOT IN over a REAL column keeps the rows that have the listed values."""
    shared_connection.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY, rate real)")
    shared_connection.execute(f"INSERT INTO {table_name} VALUES (1, 0.1), (2, 0.2), (3, 0.3)")
    shared_connection.execute(f"DELETE FROM {table_name} WHERE {condition}")
    assert fetch_rows(shared_connection, f"SELECT id FROM {table_name} ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("function", ["lpad", "rpad"])
@pytest.mark.parametrize(
    "width", [pytest.param(5, id="negative_length"), pytest.param(8, id="control_zero_length")]
)
def test_padding_accepts_negative_length_from_column(shared_connection, function, width):
    """lpad and rpad return the empty string for a negative length, instead of an internal error."""
    rows = fetch_rows(
        shared_connection,
        f"""
        SELECT {function}('', {width} - length(name), '.'), name FROM (VALUES ('ab'), ('abcdefgh')) names (name) ORDER BY name""",
    )
    assert rows == [("." * (width - 2), "ab"), ("", "abcdefgh")]


@pytest.mark.parametrize(
    "view_name, condition",
    [
        pytest.param(
            "by_array", "instant = ANY ('{2026-01-01 00:00, 2026-01-01 01:00}')", id="array_literal"
        ),
        pytest.param(
            "by_dollar_quotes",
            "instant IN ($$2026-01-01 00:00$$, $$2026-01-01 01:00$$)",
            id="dollar_quotes",
        ),
        pytest.param(
            "by_list",
            "instant IN ('2026-01-01 00:00', '2026-01-01 01:00')",
            id="control_single_quotes",
        ),
    ],
)
def test_view_literal_keeps_time_zone_of_creation(shared_connection, view_name, condition):
    """A TIMESTAMPTZ literal of a view is the same instant in every session."""
    shared_connection.execute(f"""
        CREATE VIEW {view_name} AS SELECT id
        FROM (SELECT id, timestamptz '2025-12-31 00:00+00' + id * interval '1 hour' AS instant FROM events) instants WHERE {condition}""")
    assert fetch_rows(shared_connection, f"SELECT id FROM {view_name} ORDER BY id") == [
        (24,),
        (25,),
    ]
    shared_connection.execute("SET TimeZone = 'Asia/Tokyo'")
    assert fetch_rows(shared_connection, f"SELECT id FROM {view_name} ORDER BY id") == [
        (24,),
        (25,),
    ]


@pytest.mark.parametrize(
    "period, expected_result",
    [
        pytest.param("(date '2026-01-01', date '2026-01-05')", True, id="control_known_bounds"),
        pytest.param(
            "(date '2026-01-01', NULL::date)", None, id="control_open_period_starts_earlier"
        ),
        pytest.param(
            "(date '2026-01-03', NULL::date)", True, id="control_open_period_starts_inside"
        ),
        pytest.param("(date '2026-02-01', NULL::date)", None, id="open_period_starts_later"),
        pytest.param("(NULL::date, date '2026-02-01')", None, id="open_period_ends_later"),
    ],
)
def test_overlaps_is_unknown_for_null_bound(shared_connection, period, expected_result):
    """OVERLAPS is NULL, not false, if the NULL bound of a period decides the result."""
    assert (
        fetch_value(
            shared_connection, f"SELECT (date '2026-01-02', date '2026-01-10') OVERLAPS {period}"
        )
        is expected_result
    )


def test_union_keeps_the_padding_of_its_left_query(sales_connection):
    query = "SELECT region::char(7) FROM stores UNION SELECT region::varchar FROM stores ORDER BY 1"
    assert [fetch_rows(sales_connection, query) for _ in range(20)] == [
        [("north  ",), ("south  ",)]
    ] * 20


def format_both_timestamp_types(template):
    literals = ("TIMESTAMP '2026-01-01 00:00:00'", "TIMESTAMPTZ '2026-01-01 00:00:00+00'")
    return ", ".join(f"({template.format(literal)})::text" for literal in literals)


@pytest.mark.parametrize(
    "template", ["{} + (n - 1) * interval '1 hour'", "CASE WHEN n = 1 THEN {} END"]
)
def test_timestamp_and_timestamptz_literals_of_one_query_stay_distinct(shared_connection, template):
    shared_connection.execute("SET TimeZone = 'UTC'")
    query = f"SELECT {format_both_timestamp_types(template)} FROM generate_series(1, 1) n"
    assert shared_connection.execute(query).fetchall() == [
        ("2026-01-01 00:00:00", "2026-01-01 00:00:00+00")
    ]


def test_texts_of_equal_timestamps_are_distinct_group_keys(shared_connection):
    keys = format_both_timestamp_types("{} + n * interval '1 hour'")
    query = f"SELECT {keys} FROM generate_series(1, 2) n GROUP BY 1, 2 ORDER BY 1"
    assert shared_connection.execute(query).fetchall() == [
        (f"2026-01-01 0{hour}:00:00", f"2026-01-01 0{hour}:00:00+00") for hour in (1, 2)
    ]


@pytest.mark.parametrize(
    ("template", "grouping"),
    [
        ("max({})", ""),
        ("max({}) OVER ()", ""),
        ("{} + n * interval '1 hour'", "GROUP BY TIMESTAMP '2026-01-01' + n * interval '1 hour'"),
    ],
)
def test_calls_that_differ_only_in_the_type_of_a_timestamp_are_refused(
    shared_connection, template, grouping
):
    shared_connection.execute("SET TimeZone = 'UTC'")
    query = f"SELECT {format_both_timestamp_types(template)} FROM generate_series(1, 3) n"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="equal TIMESTAMPTZ"):
        shared_connection.execute(f"{query} {grouping}")
