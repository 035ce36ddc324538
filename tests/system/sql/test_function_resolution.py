"""A call runs the function that its author meant."""

import psycopg
import pytest
from support.connections import execute_unless_unsupported


def assert_defined_function_is_called(connection, name, definition, arguments, expected_values):
    connection.execute("CREATE TABLE customers (id int PRIMARY KEY, born_on date, points int)")
    connection.execute("INSERT INTO customers VALUES (1, '1990-05-17', 7), (2, '2001-11-30', 0)")
    if execute_unless_unsupported(connection, f"CREATE FUNCTION {name} {definition}"):
        cursor = execute_unless_unsupported(
            connection, f"SELECT {name}({arguments})::text FROM customers ORDER BY 1"
        )
        assert cursor is None or [row[0] for row in cursor] == expected_values


AGE_FUNCTION = (
    "(born_on date) RETURNS int LANGUAGE sql RETURN 2030 - extract(year FROM born_on)::int",
    "born_on",
    ["29", "40"],
)


MAXIMUM_FUNCTION = (
    "(a int, b int) RETURNS int LANGUAGE sql RETURN greatest(a, b)",
    "id, points",
    ["2", "7"],
)


def test_defined_function_with_exact_types_precedes_a_builtin_that_needs_a_cast(
    unprepared_connection,
):
    assert_defined_function_is_called(unprepared_connection, "age", *AGE_FUNCTION)


def test_defined_function_with_exact_types_precedes_a_builtin_that_needs_a_cast_control(
    unprepared_connection,
):
    assert_defined_function_is_called(unprepared_connection, "compute_age", *AGE_FUNCTION)


def test_defined_function_precedes_an_aggregate_that_postgresql_lacks(unprepared_connection):
    assert_defined_function_is_called(unprepared_connection, "max_by", *MAXIMUM_FUNCTION)


def test_defined_function_precedes_an_aggregate_that_postgresql_lacks_control(
    unprepared_connection,
):
    assert_defined_function_is_called(unprepared_connection, "choose_maximum", *MAXIMUM_FUNCTION)


def assert_tied_extremes(connection, type_name):
    connection.execute(f"CREATE TABLE scores (id int PRIMARY KEY, day int, score {type_name})")
    connection.execute("INSERT INTO scores VALUES (1, 1, '9'), (2, 1, '10')")
    cursor = execute_unless_unsupported(
        connection, "SELECT max_by(score, day)::text, min_by(score, day)::text FROM scores"
    )
    assert cursor is None or cursor.fetchall() == [("10", "9")]


def test_max_by_breaks_ties_by_the_order_of_jsonb(unprepared_connection):
    assert_tied_extremes(unprepared_connection, "jsonb")


def test_max_by_breaks_ties_by_the_order_of_jsonb_control(unprepared_connection):
    assert_tied_extremes(unprepared_connection, "int")


@pytest.mark.parametrize(
    "signature",
    [
        "date_trunc(text, date)",
        "to_char(date, text)",
        "log(int)",
        "median(int)",
        "quote_json(text)",
        "trunc(a int, b text DEFAULT '')",
    ],
)
def test_function_that_a_builtin_would_hide_is_refused(shared_connection, signature):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="built-in function"):
        shared_connection.execute(f"CREATE FUNCTION {signature} RETURNS int LANGUAGE sql RETURN 7")


def test_function_with_other_parameters_than_a_builtin_is_called(unprepared_connection):
    unprepared_connection.execute(
        "CREATE FUNCTION lower(a int, b int) RETURNS int LANGUAGE sql RETURN least(a, b)"
    )
    assert unprepared_connection.execute("SELECT lower(3, 2), lower('A')").fetchall() == [(2, "a")]


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.FeatureNotSupported,
    reason="the refusal of a built-in signature applies to every schema",
)
def test_function_with_a_builtin_signature_is_called_by_its_schema(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE SCHEMA util")
    connection.execute("CREATE FUNCTION util.age(date) RETURNS int LANGUAGE sql RETURN 7")
    assert connection.execute("SELECT util.age(DATE '2000-01-01')").fetchall() == [(7,)]


@pytest.mark.parametrize(
    ("signature", "call"),
    [
        ("log(text)", "log('100')"),
        ("abs(varchar)", "abs('100')"),
        ("round(text, int)", "round('1.25', 1)"),
        ("power(text, text)", "power('2', '3')"),
        ("sqrt(a text, b int DEFAULT 1)", "sqrt('4')"),
        ("to_timestamp(text)", "to_timestamp('20240101')"),
        ("sign(char)", "sign('1')"),
        ("isfinite(text)", "isfinite('2024-01-01')"),
        ("array_length(text, int)", "array_length('{1}', 1)"),
        ("jsonb_typeof(text)", "jsonb_typeof('1')"),
        ("sum(text)", "sum('1')"),
    ],
)
def test_untyped_literal_selects_a_defined_function_of_text(unprepared_connection, signature, call):
    definition = f"CREATE FUNCTION {signature} RETURNS int LANGUAGE sql RETURN 7"
    if execute_unless_unsupported(unprepared_connection, definition):
        assert unprepared_connection.execute(f"SELECT {call}").fetchall() == [(7,)]


def test_function_of_text_with_the_name_of_a_builtin_is_called(unprepared_connection):
    unprepared_connection.execute(
        "CREATE FUNCTION sqrt(text, text) RETURNS int LANGUAGE sql RETURN 7"
    )
    assert unprepared_connection.execute("SELECT sqrt('4', '9'), sqrt('4')").fetchall() == [(7, 2)]
