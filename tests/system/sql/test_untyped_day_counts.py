"""A date plus an untyped operand that may be a number of days is refused, as in PostgreSQL."""

import datetime

from support.cluster import fetch_value, start_small_cluster
from support.connections import capture_error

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
