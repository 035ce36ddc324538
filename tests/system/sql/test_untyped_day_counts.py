"""A date plus an untyped operand that may be a number of days is refused, as in PostgreSQL."""

import datetime

import pytest
from support.cluster import fetch_value, start_small_cluster
from support.connections import capture_error, get_sqlstate
from support.upgrades import start_previous_cluster, upgrade_nodes

SETUP = """CREATE TABLE orders (id int PRIMARY KEY, due_date date);
    INSERT INTO orders VALUES (1, '2026-01-02')"""
UPDATE = "UPDATE orders SET due_date = {} WHERE id = 1"


def test_untyped_number_is_not_added_as_seconds(start_cluster):
    connection = start_small_cluster(start_cluster, SETUP, node_count=1).connect()
    for statement in (UPDATE, "SELECT {} FROM orders"):
        for expression, parameters in [
            ("due_date + %s", ["7"]),
            ("due_date + '7'", None),
            ("' -7' + due_date", None),
        ]:
            error = capture_error(connection, statement.format(expression), parameters)
            assert error and error.sqlstate == "42725", (statement, expression)
    connection.execute(UPDATE.format("due_date + %s::int"), ["7"])
    connection.execute(UPDATE.format("due_date + %s"), [7])
    connection.execute(UPDATE.format("due_date + %s"), [datetime.timedelta(days=1)])
    connection.execute(UPDATE.format("due_date + '1 day'"))
    assert fetch_value(connection, "SELECT due_date FROM orders") == datetime.date(2026, 1, 18)


@pytest.mark.upgrade
def test_stored_definitions_with_an_untyped_number_work_after_an_upgrade(start_cluster):
    cluster = start_previous_cluster(
        start_cluster,
        """CREATE TABLE orders (id int PRIMARY KEY, day date, due date DEFAULT current_date + '30',
            CHECK (due <= ('30') + day))""",
        "CREATE VIEW dues AS SELECT day + '30' AS due FROM orders",
        "CREATE VIEW qualified_dues AS SELECT day OPERATOR(pg_catalog.+) '30' AS due FROM orders",
        "CREATE MATERIALIZED VIEW last_due AS SELECT max(day + '30') AS due FROM orders",
        "CREATE FUNCTION add_term(day date) RETURNS timestamp LANGUAGE sql RETURN day + '30'",
        "CREATE FUNCTION get_due(day date) RETURNS timestamp LANGUAGE sql AS $$ SELECT day + '30' $$",
        node_count=1,
    )
    upgrade_nodes(cluster, 0)
    connection = cluster.connect()
    connection.execute("INSERT INTO orders (id, day) VALUES (1, '2999-01-01')")
    connection.execute("UPDATE orders SET due = day")
    assert get_sqlstate(connection, "UPDATE orders SET due = day + 1") == "23514"
    for query in [
        "TABLE dues",
        "TABLE qualified_dues",
        "TABLE last_due",
        "SELECT add_term(day) FROM orders",
        "SELECT get_due(day) FROM orders",
    ]:
        assert fetch_value(connection, query).isoformat() == "2999-01-01T00:00:30", query


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a stored definition adds seconds")
def test_new_default_with_an_untyped_number_is_refused(start_cluster):
    statement = "CREATE TABLE orders (id int PRIMARY KEY, due date DEFAULT current_date + '30')"
    assert get_sqlstate(start_cluster(1).connect(), statement) == "42725"
