"""The types and values of statement parameters."""

import datetime
from decimal import Decimal

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import run_with_asyncpg


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def run_with_text_parameters(connection, query, values, type_oids=None):
    """Return the first row of `query` as texts, or its SQLSTATE. Without `type_oids` no type is declared."""
    result = connection.pgconn.exec_params(
        query.encode(), [value.encode() for value in values], type_oids
    )
    if sqlstate := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE):
        return sqlstate.decode()
    return [result.get_value(0, index).decode() for index in range(result.nfields)]


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE sales SET price = $1, is_changed = price <> $1 WHERE id = 1",
        "UPDATE sales SET price = $1, is_changed = price <> $1 AND $1 > 0 WHERE id = 1",
        "UPDATE sales SET sold_at = $1, latest = greatest(latest, $1), day = $1::date WHERE id = 1",
    ],
    ids=["two_uses", "number", "timestamp"],
)
def test_third_use_of_a_parameter_does_not_contradict_its_type(start_cluster, statement):
    """PostgreSQL accepts these, because the second use has fixed the type before the third."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE sales (id int PRIMARY KEY, price numeric(8, 2), is_changed boolean, "
        "sold_at timestamp, latest timestamp, day date)"
    )
    assert connection.pgconn.prepare(b"", statement.encode()).error_message == b""


@pytest.mark.parametrize("is_exact_column_first", [pytest.param(True, id="control"), False])
@pytest.mark.parametrize(
    "exact_type, derived_type, value",
    [
        ("timestamp", "date", datetime.datetime(2026, 1, 1, 15, 30)),
        ("numeric", "int", Decimal("2.75")),
    ],
)
def test_repeated_parameter_has_the_type_of_its_first_use(
    cluster, exact_type, derived_type, value, is_exact_column_first
):
    """The order of a table's columns does not decide the type of a parameter that an INSERT uses twice."""
    columns = [f"exact {exact_type}", f"derived {derived_type}"]
    cluster.run_statements(
        f"CREATE TABLE sales ({', '.join(columns if is_exact_column_first else reversed(columns))})"
    )

    async def store_value(connection):
        await connection.execute(
            f"INSERT INTO sales (exact, derived) VALUES ($1::{exact_type}, $1::{derived_type})",
            value,
        )
        return await connection.fetchval("SELECT exact FROM sales")

    assert run_with_asyncpg(cluster, store_value) == value


@pytest.mark.parametrize("day_parameter", [pytest.param("%(copy)s", id="control"), "%(cutoff)s"])
def test_cast_in_set_does_not_truncate_the_parameter_in_where(cluster, day_parameter):
    """The WHERE clause of an UPDATE decides the type of a parameter before its SET clause does."""
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamp, closed_on date)",
        "INSERT INTO sales VALUES (1, '2026-01-01 10:00')",
    )
    statement = f"UPDATE sales SET closed_on = {day_parameter}::date WHERE sold_at <= %(cutoff)s"
    assert (
        cluster.connect()
        .execute(statement, {"cutoff": "2026-01-01 18:00", "copy": "2026-01-01 18:00"})
        .rowcount
        == 1
    )


@pytest.mark.parametrize("placeholder", [pytest.param("%b", id="control"), "%s", "%s::text"])
def test_set_config_accepts_an_undeclared_parameter(cluster, placeholder):
    """set_config takes a parameter whose type the client leaves to the server. psycopg declares only a binary string."""
    assert (
        fetch_value(
            cluster.connect(),
            f"SELECT set_config('TimeZone', {placeholder}, false)",
            ["Asia/Tokyo"],
        )
        == "Asia/Tokyo"
    )


@pytest.mark.parametrize("placeholder", [pytest.param("%s::timestamptz", id="control"), "%s"])
@pytest.mark.parametrize(
    "expression, expected",
    [
        ("date({})", datetime.date(2026, 1, 2)),
        ("age({}, timestamptz '2026-01-02 00:00+00')", datetime.timedelta(hours=4)),
        ("(date '2026-01-02', date '2026-01-03') OVERLAPS (date '2026-01-01', {})", True),
    ],
    ids=["date", "age", "overlaps"],
)
def test_undeclared_argument_of_a_temporal_function_keeps_its_offset(
    cluster, expression, expected, placeholder
):
    """An undeclared argument of date, age or OVERLAPS is a TIMESTAMPTZ, as in PostgreSQL."""
    assert (
        fetch_value(
            cluster.connect(),
            "SELECT " + expression.format(placeholder),
            ["2026-01-01T23:00:00-05:00"],
        )
        == expected
    )


@pytest.mark.parametrize(
    ("query", "value", "expected"),
    [
        pytest.param("SELECT substring('abc', $1, $1)", "1", "0A000", id="substring"),
        pytest.param(
            "SELECT (price * $1)::int FROM sales GROUP BY price * $1", "2", ["5"], id="group_key"
        ),
        pytest.param(
            "SELECT $1::date, $1 - $1, count(*) FROM sales WHERE sold_at <= $1",
            "2026-01-01 12:00",
            ["2026-01-01", "0", "0"],
            id="first_use",
        ),
        pytest.param("SELECT round($1, 1)::text", "1.25", ["1.3"], id="round"),
    ],
)
def test_undeclared_parameter_has_the_type_of_postgresql(start_cluster, query, value, expected):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE sales (price numeric(10, 2), sold_at timestamp)")
    connection.execute("INSERT INTO sales VALUES (2.5, '2026-01-01 10:00')")
    assert run_with_text_parameters(connection, query, [value]) == expected


@pytest.mark.parametrize(
    ("condition", "type_oid", "expected"),
    [
        pytest.param("code = ANY ($1)", 1014, ["500"], id="bpchar"),
        pytest.param("id > ALL ($1)", 1007, "54001", id="comparison"),
    ],
)
def test_long_array_parameter_stays_within_memory_limit(
    start_cluster, condition, type_oid, expected
):
    cluster = start_cluster(1, memory_mib=256)
    connection = cluster.connect()
    connection.execute("CREATE TABLE items (id int PRIMARY KEY, code char(8))")
    connection.execute("INSERT INTO items SELECT n, n FROM generate_series(0, 999) n")
    array = "{" + ",".join(f'"{number} "' for number in range(500, 600_000)) + "}"
    query = f"SELECT count(*) FROM items WHERE {condition}"
    assert run_with_text_parameters(connection, query, [array], [type_oid]) == expected
    assert cluster.peak_memory_mib <= 256


@pytest.mark.parametrize("expression", ["abs(-4)", pytest.param("4", id="control_literal")])
def test_parameter_without_a_value_is_an_error(start_cluster, expression):
    """`$1` in a simple query is 42P02. It must not take the value of another assignment."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int, stock int)",
        "INSERT INTO items VALUES (1, 100, 0)",
    )
    connection = cluster.connect()
    result = connection.pgconn.exec_(
        f"UPDATE items SET price = $1, stock = {expression} WHERE id = 1".encode()
    )
    assert fetch_rows(connection, "SELECT price FROM items") == [(100,)]
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"42P02"
