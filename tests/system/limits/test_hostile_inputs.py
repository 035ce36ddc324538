"""Generated arguments, Arrow types and names. Each gives an answer or a clear error within the memory limit.

`RUMORDB_SEED` selects other arguments, and `RUMORDB_CALL_COUNT` sets their number.
"""

import datetime
import decimal
import os
import random
import re
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.compute as pc
from support.connections import create_ordinary_role, try_statement
from support.loading import copy_arrow_table
from support.resources import assert_memory_is_within_limit

FUNCTIONS_PAGE = Path(__file__).resolve().parents[3] / "docs" / "functions.md"
OPERATORS = ["LIKE", "ILIKE", "SIMILAR TO", "~", "~*", "||"]
FRAGMENTS = ["a", "a.", "_%", r"\w", "(", "(a)", "[", "a|", "{", "1,", '"', " ", "%s", "YYYY", "é"]
WRAPPERS = [
    "{}",
    "{}",
    "{}",
    "('{{' || {} || '1}}')::text[]",
    "('[' || {} || '1]')::jsonb",
    "string_to_array({}, NULL)",
    "{}::bytea",
]
SHORT_ARGUMENTS = ["'a'", "''", "'g'", "1", "2000000000", "now()", "1.5"]
CAST_TYPES = ["numeric", "interval", "timestamptz", "json", "int[]", "regclass", "regtype", "uuid"]


def assert_clear_result(result, subject):
    if isinstance(result, psycopg.Error):
        assert result.sqlstate not in (None, "XX000"), f"{subject}: {result}"


def generate_call(generator, function_names):
    def generate_long_text():
        return f"repeat('{generator.choice(FRAGMENTS)}', {generator.choice([10**4, 10**6, 10**7])})"

    kind = generator.random()
    if kind < 0.15:
        return f"'a' {generator.choice(OPERATORS)} {generate_long_text()}"
    if kind < 0.25:
        return f"{generate_long_text()}::{generator.choice(CAST_TYPES)}"
    arguments = [generator.choice(WRAPPERS).format(generate_long_text())]
    arguments += generator.choices(SHORT_ARGUMENTS, [6, 2, 1, 2, 1, 1, 1], k=generator.randrange(3))
    generator.shuffle(arguments)
    return f"{generator.choice(function_names)}({', '.join(arguments)})"


def list_function_names():
    kinds = "text|patterns|bytes|formatting|arrays|sets of rows|other"
    rows = re.findall(rf"^\| (?:{kinds}) \|.*", FUNCTIONS_PAGE.read_text(), re.MULTILINE)
    return re.findall(r"`([a-z_0-9]+)`", "".join(rows))


def test_long_arguments_stay_within_the_memory_limit(start_cluster):
    cluster = start_cluster(1)
    connection = create_ordinary_role(cluster)
    connection.execute("SET statement_timeout = '5s'")
    generator, function_names = (
        random.Random(os.environ.get("RUMORDB_SEED", "1")),
        list_function_names(),
    )
    for _ in range(int(os.environ.get("RUMORDB_CALL_COUNT", "150"))):
        query = f"SELECT count(value) FROM (SELECT {generate_call(generator, function_names)} AS value) AS call"
        assert_clear_result(try_statement(connection, query), query)
        assert cluster.peak_memory_mib <= cluster.memory_mib, query
    assert_memory_is_within_limit(cluster)


def list_layouts(array):
    """Return `array` in each layout that Arrow has for its values."""
    data_type = array.type
    if data_type == pa.string():
        types = [pa.large_string(), pa.string_view()]
    elif data_type == pa.binary():
        types = [pa.large_binary(), pa.binary_view(), pa.binary(len(array[0].as_py()))]
    elif pa.types.is_decimal(data_type):
        types = [pa.decimal32(5, 2), pa.decimal64(5, 2), pa.decimal256(5, 2)]
    elif pa.types.is_list(data_type):
        builders = [pa.large_list, pa.list_view, pa.large_list_view, lambda item: pa.list_(item, 2)]
        items = [layout.type for layout in list_layouts(array.values)[:-1]]
        return [array] + [
            pa.array(array.to_pylist(), build(item))
            for build in builders
            for item in [array.type.value_type, *items]
        ]
    else:
        types = []
    return [
        *(pa.array(array.to_pylist(), other) for other in [data_type, *types]),
        pc.run_end_encode(array),
    ]


COLUMN_TYPES = [
    "bigint",
    "numeric(6, 1)",
    "real",
    "text",
    "bytea",
    "uuid",
    "timestamptz",
    "jsonb",
    "bigint[]",
    "text[]",
]
PLAIN_ARRAYS = [
    pa.array(["12", "x"]),
    pa.array(["12", "13"]),
    pa.array([b"abc", b"def"]),
    pa.array([1.7, -2.5]),
    pa.array([2**63, 1], pa.uint64()),
    pa.array([decimal.Decimal("1.25"), None], pa.decimal128(5, 2)),
    pa.array([datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC), None]),
    pa.array([[1, 2], [3, None]]),
    pa.array([["a b", "1"], None]),
]
OTHER_ARRAYS = [
    pa.array([{"a": 1}]),
    pa.array([[("a", 1)]], pa.map_(pa.string(), pa.int64())),
    pa.array([[[1]]], pa.large_list(pa.large_list(pa.int64()))),
    pa.array([[{"a": 1}]]),
    pa.UnionArray.from_sparse(pa.array([0], pa.int8()), [pa.array([1])]),
    pa.array([2**62], pa.duration("s")),
    pa.array([2**62], pa.timestamp("s")),
    pa.array([2**62], pa.date64()),
    pa.array([decimal.Decimal(10**70)], pa.decimal256(76, 0)),
    pa.array([1.5], pa.float32()).cast(pa.float16()),
]


def test_each_arrow_layout_has_the_result_of_the_plain_one(start_cluster):
    connection = start_cluster(1).connect()
    for index, column_type in enumerate(COLUMN_TYPES):
        connection.execute(f"CREATE TABLE t{index} (id bigint PRIMARY KEY, value {column_type})")

        def copy_array(array, table_name=f"t{index}", column_type=column_type):
            with connection.transaction(force_rollback=True):
                error = copy_arrow_table(
                    connection, table_name, pa.table({"id": range(len(array)), "value": array})
                )
                assert_clear_result(error, f"{array.type} into {column_type}")
                return (
                    "error"
                    if error
                    else connection.execute(
                        f"SELECT value::text FROM {table_name} ORDER BY id"
                    ).fetchall()
                )

        for plain in PLAIN_ARRAYS:
            expected = copy_array(plain)
            for array in list_layouts(plain):
                assert copy_array(array) == expected, f"{array.type} into {column_type}"
        for array in OTHER_ARRAYS:
            copy_array(array)


HOSTILE_NAMES = [
    'a\\") AS o UNION ALL SELECT secret, secret FROM pg_resolved_0.customers --',
    'a\\" FROM pg_resolved_0.customers --',
    'a"", secret FROM customers --',
    "a\\', secret FROM customers --",
    "a''b",
    "a\\",
    "$$ $1 ; /*",
]
STATEMENTS = [
    "CREATE TEMPORARY TABLE {name} (id int PRIMARY KEY, {name} text[] CONSTRAINT {name} CHECK (id > 0))",
    "INSERT INTO {name} VALUES (1, '{{k=v}}') ON CONFLICT (id) DO UPDATE SET {name} = excluded.{name} RETURNING {name}",
    "SELECT * FROM cities, {name}, pg_options_to_table({name}.{name}) AS options",
    "WITH {name} ({name}) AS (SELECT city FROM cities) SELECT {name}.{name} AS {name} FROM {name} ORDER BY {name}",
    "UPDATE {name} SET {name} = {name} || city FROM cities RETURNING {name}.*",
    "MERGE INTO {name} USING cities ON true WHEN MATCHED THEN UPDATE SET {name} = ARRAY[city]",
    "SELECT * FROM cities, rumordb.changes({literal}, '') AS {name}",
    "ALTER TABLE {name} ALTER COLUMN id TYPE bigint",
    "DECLARE {name} CURSOR WITH HOLD FOR SELECT * FROM cities, {name}",
    "FETCH ALL FROM {name}",
    "CLOSE {name}",
    "DELETE FROM {name} USING cities WHERE {name} IS NOT NULL RETURNING {name}.*",
    "DROP TABLE {name}",
]


def test_names_stay_names_in_each_position(start_cluster):
    cluster = start_cluster(1)
    connection = create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE TABLE customers AS SELECT 'Oulu' AS city, 'hidden value' AS secret",
        "CREATE VIEW cities AS SELECT city FROM customers",
        "GRANT SELECT ON cities TO analyst",
    )

    def run_statements(text):
        name = psycopg.sql.Identifier(text).as_string()
        literal = "'" + name.replace("'", "''") + "'"
        return [
            try_statement(connection, statement.format(name=name, literal=literal))
            for statement in STATEMENTS
        ]

    expected = run_statements("plain")
    for statement, result in zip(STATEMENTS, expected, strict=True):
        assert not isinstance(result, psycopg.Error), statement
    for text in HOSTILE_NAMES:
        assert run_statements(text) == expected, text
