"""Expressions that differ only in a TIMESTAMP and an equal TIMESTAMPTZ literal have different texts."""

from itertools import product

import psycopg
import pytest
from support.connections import fetch_rows_or_sqlstate

QUERIES = {
    "comparison": (
        "SELECT count(*) FROM events WHERE {local} = {zoned}",
        [(0,)],
    ),
    "group_key": (
        "SELECT {zoned} FROM events GROUP BY id, {local}",
        [("2024-01-01 01:00:00+00",)],
    ),
}


def check_query(start_cluster, case, local_date):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
    connection.execute("SET TimeZone = 'UTC'")
    template, expected_rows = QUERIES[case]
    query = template.format(
        local=f"(TIMESTAMP '{local_date}' + id * INTERVAL '1 hour')::text",
        zoned="(TIMESTAMPTZ '2024-01-01' + id * INTERVAL '1 hour')::text",
    )
    assert fetch_rows_or_sqlstate(connection, query) in (expected_rows, "0A000")


@pytest.mark.parametrize("case", QUERIES)
def test_equal_timestamp_expressions_stay_distinct(start_cluster, case):
    check_query(start_cluster, case, "2024-01-01")


@pytest.mark.parametrize("case", QUERIES)
def test_equal_timestamp_expressions_stay_distinct_control(start_cluster, case):
    check_query(start_cluster, case, "2024-01-02")


OPERANDS = [
    "({} + id * INTERVAL '1 hour')",
    "(CASE WHEN id > 0 THEN {} END)",
    "(ARRAY[{}])[id]",
    "(SELECT {} WHERE id = 1)",
    "date_trunc('day', {} + id * INTERVAL '1 hour')",
]
CONVERSIONS = [
    "{}::text",
    "{}::varchar(40)",
    "concat({})",
    "({} || ''::text)",
    "to_jsonb({})::text",
    "ARRAY[{}]::text",
    "ARRAY[{}]::text[]",
    "array_to_string(ARRAY[{}], ',')",
    "to_char({}, 'HH24 TZ')",
]
STATEMENTS = [
    "SELECT {local} = {zoned}, {local} IS DISTINCT FROM {zoned} FROM events",
    "SELECT CASE WHEN id = 1 THEN {zoned} ELSE {local} END, nullif({local}, {zoned}) FROM events",
    "SELECT {zoned} FROM events GROUP BY id, {local}",
    "SELECT {zoned} FROM events GROUP BY id, {local_operand}",
    "SELECT {local} FROM events GROUP BY id, {zoned_operand}",
    "SELECT {local}, {zoned} FROM events GROUP BY 1, 2",
    "SELECT max({local}), max({zoned}) FROM events",
    "SELECT unnest(ARRAY[{local_operand}])::text, unnest(ARRAY[{zoned_operand}])::text FROM events",
    "SELECT {zoned_operand}::text FROM events ORDER BY {local_operand}",
    "SELECT max({local}) OVER (), max({zoned}) OVER () FROM events",
    "SELECT a, b FROM events, LATERAL (SELECT {local} AS a) l, LATERAL (SELECT {zoned} AS b) z",
    "SELECT {local} FROM events UNION SELECT {zoned} FROM events ORDER BY 1",
    "SELECT DISTINCT {local}, {zoned} FROM events",
    "SELECT count(*) FROM events WHERE {local} IN ({zoned}, {zoned})",
]


def test_texts_of_equal_timestamps_are_those_of_postgresql(start_cluster, postgres_dsn):
    with psycopg.connect(postgres_dsn, autocommit=True) as reference:
        connections = [reference, start_cluster(1).connect()]
        for connection in connections:
            connection.execute("SET TimeZone = 'UTC'; CREATE TABLE events (id int PRIMARY KEY)")
            connection.execute("INSERT INTO events VALUES (1)")
        differences = []
        for operand, conversion, statement in product(OPERANDS, CONVERSIONS, STATEMENTS):
            local, zoned = (
                operand.format(f"{type_name} '2024-01-01'")
                for type_name in ["TIMESTAMP", "TIMESTAMPTZ"]
            )
            query = statement.format(
                local=conversion.format(local),
                zoned=conversion.format(zoned),
                local_operand=local,
                zoned_operand=zoned,
            )
            expected, actual = (fetch_rows_or_sqlstate(each, query) for each in connections)
            may_be_refused = "operand}" in statement and "ORDER BY" not in statement
            if actual != expected and not (actual == "0A000" and may_be_refused):
                differences.append((query, expected, actual))
    assert not differences, "\n".join(map(str, differences[:20]))
