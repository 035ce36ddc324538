"""Extreme values pass each way in and out, and arrays convert as in PostgreSQL. RUMORDB_SEED_COUNT adds seeds."""

import itertools
import os
import random

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, get_dsn, run_rumordb
from support.loading import back_up_and_restore, load_file

SEEDS = range(int(os.environ.get("RUMORDB_SEED_COUNT", "1")))
TIME_ZONES = ["UTC", "Europe/Helsinki", "America/Los_Angeles", "Pacific/Kiritimati", "Asia/Kolkata"]
DATES = ["0001-01-01", "1582-10-10", "9999-12-31", "10000-01-01", "infinity", "-infinity"]
TIMESTAMPS = [
    *DATES,
    "0044-03-15 12:00:00 BC",
    "2026-03-29 03:30",
    "2026-10-25 03:30",
    "2026-06-02 01:00",
    "9999-12-31 23:59:59.999999",
]
FLOATS = ["0.1", "2.5", "-0", "1e-40", "3.4e38", "NaN", "Infinity", "-Infinity"]
TEXTS = ["", " a ", "NULL", '"', "\\", "\\N", "{,}", "a\vb\v", "\t\r\n", "é😀"]
TEXTS_BY_TYPE = {
    "bool": ["t", "f"],
    "int2": ["-32768", "32767", "0"],
    "int4": ["-2147483648", "2147483647", "16777217", "1"],
    "int8": ["-9223372036854775808", "9223372036854775807", "9007199254740993", "1"],
    "float4": FLOATS,
    "float8": [*FLOATS, "5e-324", "1.7976931348623157e308"],
    "text": TEXTS,
    "varchar": TEXTS,
    "bytea": ["", "\\x00", "\\x5c22ff"],
    "uuid": ["00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff"],
    "date": [*DATES, "0001-12-31 BC", "4714-11-24 BC"],
    "time": ["00:00", "23:59:59.999999", "24:00"],
    "timestamp": TIMESTAMPS,
    "timestamptz": TIMESTAMPS,
}
CONVERTIBLE_TYPES = [
    *itertools.permutations(["int2", "int4", "int8", "float4", "float8"], 2),
    *itertools.permutations(["date", "timestamp", "timestamptz"], 2),
    *((name, "text") for name in TEXTS_BY_TYPE if name != "text"),
]
ASSIGNMENTS = [
    "INSERT INTO pairs (id, target) SELECT 2, source FROM pairs",
    "UPDATE pairs SET target = source",
    "INSERT INTO pairs SELECT id, source FROM pairs ON CONFLICT (id) DO UPDATE SET target = EXCLUDED.source",
    "MERGE INTO pairs USING pairs AS other ON pairs.id = other.id + 1 WHEN NOT MATCHED THEN INSERT (id, target) VALUES (2, other.source)",
    "UPDATE pairs SET target = ARRAY[source[1], source[2], NULL]",
]


def choose_array(generator, type_name):
    elements = generator.choices([None, *TEXTS_BY_TYPE[type_name]], k=generator.randrange(4))
    quoted = [
        "NULL" if text is None else '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'
        for text in elements
    ]
    return "{" + ",".join(quoted) + "}"


@pytest.mark.parametrize("seed", SEEDS)
def test_extreme_values_survive_each_copy(start_cluster, postgres_dsn, tmp_path, seed):
    generator = random.Random(seed)
    cluster, reference = start_cluster(1), psycopg.connect(postgres_dsn, autocommit=True)
    connection = cluster.connect()
    columns = [f"{name}_value {name}, {name}_array {name}[]" for name in TEXTS_BY_TYPE]
    for each in [connection, reference]:
        each.execute(f"CREATE TABLE samples (id int PRIMARY KEY, {', '.join(columns)})")
    for row_id in range(40):
        values, zone = [str(row_id)], generator.choice(TIME_ZONES)
        for name, texts in TEXTS_BY_TYPE.items():
            values += [generator.choice(texts), choose_array(generator, name)]
        for each in [connection, reference]:
            each.execute(f"SET TimeZone = '{zone}'")
            each.execute(f"INSERT INTO samples VALUES ({', '.join(['%s'] * len(values))})", values)

    def copy_rows(each, table_name, copy_format="text"):
        statement = (
            f"COPY (SELECT * FROM {table_name} ORDER BY id) TO STDOUT (FORMAT {copy_format})"
        )
        with each.cursor().copy(statement) as copy:
            return b"".join(copy)

    expected = copy_rows(reference, "samples")
    assert copy_rows(connection, "samples") == expected
    table_names = ["by_text", "by_csv", "by_binary", "by_arrow", "by_query", "by_export", "by_load"]
    for name in table_names:
        connection.execute(f"CREATE TABLE {name} (LIKE samples INCLUDING ALL)")
    for copy_format in ["text", "csv", "binary", "arrow"]:
        data = copy_rows(connection, "samples", copy_format)
        with connection.cursor().copy(
            f"COPY by_{copy_format} FROM STDIN (FORMAT {copy_format})"
        ) as copy:
            copy.write(data)
    connection.execute("INSERT INTO by_query SELECT * FROM samples")
    run_rumordb("export", "--dsn", get_dsn(cluster), "--table", "samples", tmp_path / "export")
    (tmp_path / "samples.tsv").write_bytes(expected)
    for result in [
        load_file(cluster, "by_export", tmp_path / "export"),
        load_file(cluster, "by_load", tmp_path / "samples.tsv", "--dialect", "copy", "--no-header"),
    ]:
        assert result.returncode == 0, result.stderr
    restored_cluster = start_cluster(1)
    back_up_and_restore(cluster, restored_cluster, tmp_path / "backup")
    restored = restored_cluster.connect()
    restored.execute(f"SET TimeZone = '{zone}'")
    for each, name in itertools.product([connection, restored], ["samples", *table_names]):
        assert copy_rows(each, name).splitlines() == expected.splitlines(), name


@pytest.mark.parametrize("seed", SEEDS)
def test_assigned_arrays_convert_as_in_postgresql(start_cluster, postgres_dsn, seed):
    generator = random.Random(seed)
    connections = [start_cluster(1).connect(), psycopg.connect(postgres_dsn, autocommit=True)]

    def assign_array(connection, source, target, array, zone, statement):
        connection.execute(f"SET TimeZone = '{zone}'")
        connection.execute("DROP TABLE IF EXISTS pairs")
        connection.execute(
            f"CREATE TABLE pairs (id int PRIMARY KEY, source {source}[], target {target})"
        )
        connection.execute("INSERT INTO pairs VALUES (1, %s)", [array])
        try:
            connection.execute(statement)
        except psycopg.DataError:
            return "out of range"
        return fetch_rows(connection, "SELECT target::text FROM pairs ORDER BY id")

    for source, target in CONVERTIBLE_TYPES * 2:
        case = (
            source,
            generator.choice(["text", "text[]"]) if target == "text" else f"{target}[]",
            choose_array(generator, source),
            generator.choice(TIME_ZONES),
            generator.choice(ASSIGNMENTS),
        )
        actual, expected = (assign_array(connection, *case) for connection in connections)
        assert actual == expected, case


def test_instant_after_the_last_day_is_no_element(unprepared_connection):
    unprepared_connection.execute("CREATE TABLE visits (times timestamptz[])")
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
        unprepared_connection.execute("""INSERT INTO visits VALUES ('{"262142-12-31 23:00-05"}')""")
    assert fetch_value(unprepared_connection, "SELECT count(*) FROM visits") == 0
