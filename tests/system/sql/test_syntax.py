"""Rare syntax is read as PostgreSQL reads it, or refused.

Each expected result is that of PostgreSQL 15, unless the test accepts SQLSTATE 0A000.
"""

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import assert_rows_or_refusal

VALID_STATEMENTS = [
    "TABLE items *",
    "SELECT * FROM items * a JOIN public.items * b USING (id), (TABLE items *) c",
    "INSERT INTO items TABLE items *",
    "CREATE TABLE copies AS TABLE items *",
    "UPDATE items * SET id = id * -1",
    "DELETE FROM items * USING copies *",
    "ALTER TABLE items * ADD COLUMN price int",
    "TRUNCATE TABLE items *, copies *",
    "TRUNCATE items *",
]
INVALID_STATEMENTS = [
    "CREATE TABLE zz * (a int)",
    "CREATE TEMP TABLE zz * (a int)",
    "CREATE TABLE zz * AS SELECT 1",
    "CREATE TABLE IF * NOT EXISTS zz (a int)",
    "SELECT 1 INTO TABLE zz *",
    "DROP TABLE items *",
    "COMMENT ON TABLE items * IS 'stock'",
    "GRANT SELECT ON TABLE items * TO PUBLIC",
    "REVOKE SELECT ON items FROM PUBLIC *",
    "TRUNCATE TABLE * items",
    "SELECT * FROM generate_series * (1, 2)",
    "SELECT * FROM public * .items",
    "SELECT * FROM ONLY * items",
    "SELECT * FROM items, LATERAL * generate_series(1, 2)",
    "SELECT 1 AS table WHERE * true",
]


def test_descendant_marker_is_accepted_only_where_postgresql_accepts_it(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE items (id int)")
    for statement in INVALID_STATEMENTS:
        with pytest.raises(psycopg.errors.SyntaxError):
            connection.execute(statement)
            pytest.fail(f"accepted: {statement}")
    for statement in VALID_STATEMENTS:
        connection.execute(statement)


def test_long_column_names_that_differ_after_63_bytes_stay_distinct(cluster_events_connection):
    prefix = "a" * 63
    query = f"SELECT {prefix}y, {prefix}x FROM (SELECT 1 AS {prefix}x, 2 AS {prefix}y) names"
    assert fetch_rows(cluster_events_connection, query) == [(2, 1)]


@pytest.mark.parametrize(
    "expression, expected_text",
    [
        pytest.param("trim(LEADING FROM '0100', '0')", "100", id="leading_from_with_comma"),
        pytest.param("trim(TRAILING '0100', '0')", "01", id="trailing_with_comma"),
        pytest.param("trim(LEADING '0' FROM '0100')", "100", id="control_standard_syntax"),
    ],
)
def test_trim_with_comma_keeps_its_side(shared_connection, expression, expected_text):
    """trim with LEADING or TRAILING removes characters from one side only."""
    assert_rows_or_refusal(shared_connection, f"SELECT {expression}", [(expected_text,)])


@pytest.mark.parametrize(
    "query, expected_ids",
    [
        pytest.param(
            "(SELECT id FROM events ORDER BY id LIMIT 3) OFFSET 2",
            [3, 4, 5],
            id="limit_then_offset",
        ),
        pytest.param(
            "(SELECT id FROM events LIMIT 3) ORDER BY id DESC",
            [200, 199, 198],
            id="limit_then_order",
        ),
        pytest.param(
            "(SELECT id FROM events ORDER BY id OFFSET 2) LIMIT 3",
            [3, 4, 5],
            id="control_offset_then_limit",
        ),
    ],
)
def test_clauses_after_parentheses_belong_to_query(shared_connection, query, expected_ids):
    """ORDER BY, LIMIT and OFFSET after a parenthesized query are clauses of that query."""
    assert_rows_or_refusal(shared_connection, query, [(id,) for id in expected_ids])


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("'first '\n'second'", id="continued_literal"),
        pytest.param("'first ' ||\n'second'", id="control_concatenation"),
    ],
)
def test_string_literal_continues_after_newline(shared_connection, expression):
    """Two string literals that are separated by a newline are one literal, and not a literal with an alias."""
    assert_rows_or_refusal(shared_connection, f"SELECT {expression}", [("first second",)])


def test_view_option_without_a_value_is_true(sales_connection):
    sales_connection.execute(
        "CREATE VIEW regions WITH (security_barrier, security_invoker) AS TABLE stores"
    )
    query = "SELECT reloptions FROM pg_class WHERE relname = 'regions'"
    assert "security_invoker=true" in fetch_value(sales_connection, query)
    assert fetch_value(sales_connection, "SELECT count(*) FROM regions") == 2


def test_check_option_and_drop_owned_are_refused(sales_connection):
    for clause in ["WITH CHECK OPTION", "WITH LOCAL CHECK OPTION", "WITH CASCADED CHECK OPTION"]:
        for source in ["stores", "stores s", "stores WHERE store_id > 1"]:
            with pytest.raises(psycopg.errors.FeatureNotSupported, match=clause):
                sales_connection.execute(
                    f"CREATE VIEW regions AS SELECT region FROM {source} {clause}"
                )
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="DROP OWNED"):
        sales_connection.execute("DROP OWNED BY current_user")
