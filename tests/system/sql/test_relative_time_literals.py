"""The literal `'now'` in a stored definition, which PostgreSQL evaluates once, at its creation."""

import psycopg
import pytest
from support.cluster import fetch_value
from support.connections import FEATURE_NOT_SUPPORTED, capture_error
from support.upgrades import start_previous_cluster, upgrade_nodes


def count_later_rows_in_view(start_cluster, format_bound):
    """Create a view of the rows up to `format_bound(current time)`, and then insert a later row.

    Return the row count of the view, or the SQLSTATE with which its creation has failed.
    """
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz)")
    bound = format_bound(fetch_value(connection, "SELECT now()::text"))
    statement = f"CREATE VIEW earlier_sales AS SELECT * FROM sales WHERE sold_at <= '{bound}'"
    if error := capture_error(connection, statement):
        return error.sqlstate
    connection.execute("INSERT INTO sales VALUES (1, now())")
    return fetch_value(connection, "SELECT count(*) FROM earlier_sales")


def test_view_fixes_or_refuses_the_literal_now(start_cluster):
    assert count_later_rows_in_view(start_cluster, lambda _: "now") in (0, FEATURE_NOT_SUPPORTED)


def test_view_with_an_absolute_time_control(start_cluster):
    assert count_later_rows_in_view(start_cluster, lambda time_text: time_text) == 0


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE VIEW recent AS SELECT DATE 'Today'",
        "CREATE VIEW recent AS SELECT $$tomorrow$$::timestamp",
        "CREATE VIEW recent AS SELECT (SELECT current_date IN ('yesterday', '2024-01-01'))",
        "CREATE VIEW recent AS SELECT '{today}'::date[]",
        "CREATE VIEW recent AS SELECT '{NULL, \"Now\"}'::timestamptz[]",
        "CREATE VIEW recent AS SELECT DATE '2026-01-01' = ANY ('{today,yesterday}')",
        "CREATE VIEW recent AS SELECT ARRAY[DATE 'today']",
        "CREATE TABLE recent (day date CHECK (day = ANY ('{today}')))",
        "CREATE TABLE recent (days date[] DEFAULT '{today}'::date[])",
        "CREATE FUNCTION get_days() RETURNS date[] LANGUAGE sql RETURN '{today}'::date[]",
        "CREATE TABLE recent (day date DEFAULT 'today'::date + 1)",
        "CREATE TABLE recent (day date CHECK (day <= 'today'))",
        "CREATE FUNCTION get_day() RETURNS date LANGUAGE sql RETURN 'today'",
        "CREATE FUNCTION get_day(day date DEFAULT 'today') RETURNS date LANGUAGE sql AS 'SELECT day'",
    ],
)
def test_definition_refuses_a_relative_literal(shared_connection, statement):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        shared_connection.execute(statement)


def test_definition_accepts_a_relative_word_that_is_no_literal_of_a_time(unprepared_connection):
    """PostgreSQL evaluates the cast of a text, and a string body, at each use."""
    unprepared_connection.execute("""
        CREATE TABLE sales (day date DEFAULT 'now'::text::date + 0, label text DEFAULT 'today');
        CREATE FUNCTION get_day() RETURNS date LANGUAGE sql AS $$SELECT DATE 'today'$$;
        CREATE VIEW labels AS SELECT CASE WHEN day >= get_day() - 1 THEN 'today' END AS label, count(*)
            FROM sales GROUP BY CASE WHEN day >= get_day() - 1 THEN 'today' END""")
    unprepared_connection.execute("INSERT INTO sales DEFAULT VALUES")
    assert unprepared_connection.execute("TABLE labels").fetchall() == [("today", 1)]


def test_definition_accepts_a_relative_word_in_a_text_array(unprepared_connection):
    unprepared_connection.execute(
        "CREATE VIEW labels AS SELECT '{today}'::text[] AS labels, 'now' = ANY ('{now}') AS is_now"
    )
    assert unprepared_connection.execute("TABLE labels").fetchall() == [(["today"], True)]


@pytest.mark.upgrade
def test_relative_literal_of_an_older_view_does_not_refuse_a_label(start_cluster):
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE VIEW days AS SELECT DATE 'today' AS day, DATE 'todaY' AS other_day",
        node_count=1,
    )
    upgrade_nodes(cluster, 0)
    connection = cluster.connect()
    connection.execute("""
        CREATE VIEW labels AS SELECT *, 'today' AS label, '{today}'::text[] AS labels FROM days;
        CREATE VIEW groups AS SELECT 'today' || day AS label FROM days GROUP BY 'today' || day""")
    rows = connection.execute("SELECT label, labels FROM labels").fetchall()
    assert rows == [("today", ["today"])]
    for condition in ["day = 'today'", "day = 'TODAY'", "day = ANY ('{today}')"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"CREATE VIEW recent AS SELECT 'today' FROM days WHERE {condition}")
