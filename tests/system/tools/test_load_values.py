"""A load or `COPY` stores each value exactly, or fails."""

import datetime
from datetime import timedelta

import psycopg
import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import pytest
from support.cluster import fetch_rows, fetch_value, run_rumordb
from support.loading import load_file, load_file_with_settings


def test_copy_stores_the_rows_of_postgresql_or_fails(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE notes (note text)")

    def copy_notes(encoding, chunks):
        try:
            with connection.transaction(force_rollback=True):
                with connection.cursor().copy(f"COPY notes FROM STDIN (FORMAT {encoding})") as copy:
                    for chunk in chunks:
                        copy.write(chunk)
                return sorted(note for (note,) in fetch_rows(connection, "TABLE notes"))
        except psycopg.DataError as error:
            return error.sqlstate

    for encoding, data, expected in [
        ("text", "a\\.\nb\n", "22P04"),
        ("text", "a\\.b\n", "22P04"),
        ("text", "a\\\\.\n\\.\nb\n", ["a\\."]),
        ("text", "a\\\r\nb\\\r", ["a\r", "b\r"]),
        ("text", "a\\\\\r\n\\.\r\n", ["a\\"]),
        ("csv", "a\n\\.", ["\\.", "a"]),
        ("csv", "\\.\r", []),
        ("csv", "a\\.\n\\.\nb\n", ["a\\."]),
    ]:
        for chunks in ([data], list(data)):
            assert copy_notes(encoding, chunks) == expected, chunks


def test_load_does_not_round_a_float_between_two_shortest_texts(start_cluster, tmp_path):
    cluster, path = start_cluster(1), tmp_path / "values.parquet"
    cases = [
        ("float32", 2097152.25, 1, None),
        ("float32", -2097152.75, 1, None),
        ("float64", 2**50 + 0.25, 1, None),
        ("float32", 2097152.25, 2, "2097152.25"),
        ("float32", 2097152.5, 1, "2097152.5"),
        ("float32", 524288.1, 1, "524288.1"),
        ("float32", 12345.67, 2, "12345.67"),
        ("float32", 1.5e-7, 8, "0.00000015"),
    ]
    for index, (float_type, value, scale, expected) in enumerate(cases):
        cluster.run_statements(f"CREATE TABLE t{index} (value numeric(20,{scale}))")
        pyarrow.parquet.write_table(
            pyarrow.table({"value": pyarrow.array([value], float_type)}), path
        )
        arguments = ("--dsn", cluster.nodes[0]["dsn"], "--table", f"t{index}", path)
        result = run_rumordb("load", *arguments, check=expected is not None)
        rows = fetch_rows(cluster.connect(), f"SELECT value::text FROM t{index}")
        assert rows == ([(expected,)] if expected else [])
        assert expected or "--allow-lossy" in result.stderr


def test_load_does_not_truncate_the_trailing_spaces_of_a_varchar(start_cluster, tmp_path):
    cluster = start_cluster(1)
    csv_path, parquet_path = tmp_path / "codes.csv", tmp_path / "codes.parquet"
    csv_path.write_text('code\n"äb  "\n', encoding="utf-8")
    pyarrow.parquet.write_table(pyarrow.table({"code": ["äb  "]}), parquet_path)
    cases = [
        ("varchar(3)", [], None),
        ("varchar(3)", ["--allow-lossy"], "äb "),
        ("varchar(4)", [], "äb  "),
        ("char(3)", [], "äb "),
    ]
    for column_type, options, expected in cases:
        for path in (csv_path, parquet_path):
            cluster.run_statements("DROP TABLE IF EXISTS t", f"CREATE TABLE t (code {column_type})")
            arguments = ("--dsn", cluster.nodes[0]["dsn"], "--table", "t", *options, path)
            result = run_rumordb("load", *arguments, check=expected is not None)
            assert fetch_rows(cluster.connect(), "TABLE t") == ([(expected,)] if expected else [])
            assert expected or ("22001" in result.stderr and "--allow-lossy" in result.stderr)


@pytest.mark.parametrize(
    "unit, write_options",
    [
        pytest.param("ns", {"coerce_timestamps": "us"}, id="coerced_to_microseconds"),
        pytest.param("s", {}, id="seconds"),
        pytest.param("us", {}, id="control"),
    ],
)
def test_zoned_timestamp_with_converted_unit_is_not_shifted(
    start_cluster, tmp_path, unit, write_options
):
    """A TIMESTAMP column refuses a zone other than UTC, or stores the local time."""
    cluster, path = start_cluster(node_count=1), tmp_path / "sales.parquet"
    cluster.run_statements("CREATE TABLE sales (sold_at timestamp)")
    instant = datetime.datetime(2025, 12, 31, 22, 30, tzinfo=datetime.UTC)
    table = pyarrow.table(
        {"sold_at": pyarrow.array([instant], pyarrow.timestamp(unit, "Europe/Helsinki"))}
    )
    pyarrow.parquet.write_table(table, path, **write_options)
    assert pyarrow.parquet.read_schema(path).field("sold_at").type.tz == "Europe/Helsinki"
    result = load_file(cluster, "sales", path)
    expected_rows = [(datetime.datetime(2026, 1, 1, 0, 30),)] if result.returncode == 0 else []
    assert fetch_rows(cluster.connect(), "SELECT sold_at FROM sales") == expected_rows


@pytest.mark.parametrize(
    "column_type, contents",
    [
        pytest.param("interval", b"value\n1.01 years\n", id="fraction_of_a_month"),
        pytest.param("interval", b"value\n1.5 microseconds\n", id="fraction_of_a_microsecond"),
        pytest.param("text", "value\nMilk".encode("utf-16")[:-1], id="truncated_utf16"),
        pytest.param("interval", b"value\n0.0000015 seconds\n", id="control"),
    ],
)
def test_value_that_cannot_be_stored_exactly_is_refused(
    start_cluster, tmp_path, column_type, contents
):
    """No value is rounded or replaced without --allow-lossy."""
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.csv"
    cluster.run_statements(f"CREATE TABLE target (value {column_type})")
    path.write_bytes(contents)
    result = load_file(cluster, "target", path)
    assert result.returncode != 0, fetch_rows(cluster.connect(), "SELECT value::text FROM target")


def test_parquet_value_that_is_converted_through_its_text_is_exact(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=1), tmp_path / "values.parquet"

    def build_dates(day):
        return pyarrow.array([day, 2**31 - 1], pyarrow.date32())

    large_real = pyarrow.array([2.0**31], pyarrow.float32())
    cases = [
        ("date", build_dates(-3_000_000), None),
        ("date", build_dates(-800_000), "0222-09-04 BC"),
        ("date", build_dates(-719_163), "0001-12-31 BC"),
        ("date", build_dates(3_000_000), "10183-09-21"),
        (
            "timestamp",
            pyarrow.array([-800_000 * 86_400_000_000 + 500, 2**63 - 1], pyarrow.timestamp("us")),
            "0222-09-04 00:00:00.0005 BC",
        ),
        (
            "timestamp",
            pyarrow.array([-3_000_000 * 86_400_000_000, 2**63 - 1], pyarrow.timestamp("us")),
            None,
        ),
        ("integer", large_real, None),
        ("numeric(20,0)", large_real, "2147483648"),
        ("numeric(20,0)", pyarrow.array([2.0**60]), str(2**60)),
        ("numeric(20,1)", pyarrow.array([0.1, 3.0], pyarrow.float32()), "0.1"),
    ]
    for index, (column_type, values, expected) in enumerate(cases):
        cluster.run_statements(f"CREATE TABLE t{index} (value {column_type})")
        pyarrow.parquet.write_table(pyarrow.table({"value": values}), path)
        result = load_file(cluster, f"t{index}", path)
        assert (result.returncode == 0) == (expected is not None), result.stderr
        assert fetch_value(cluster.connect(), f"SELECT min(value)::text FROM t{index}") == expected


@pytest.mark.parametrize("file_name", ["sales.csv", "sales.parquet"])
def test_load_reads_a_local_time_in_the_zone_of_its_connection_string(
    start_cluster, tmp_path, file_name
):
    cluster, path = start_cluster(node_count=1), tmp_path / file_name
    cluster.run_statements("CREATE TABLE sales (sold_at timestamptz, paid_at timestamptz)")
    noon = datetime.datetime(2026, 1, 5, 12, tzinfo=datetime.UTC)
    if path.suffix == ".csv":
        path.write_text("sold_at,paid_at\n2026-01-05 12:00,2026-01-05 12:00Z\n")
    else:
        table = pyarrow.table({"sold_at": [noon.replace(tzinfo=None)], "paid_at": [noon]})
        pyarrow.parquet.write_table(table, path)
    result = load_file_with_settings(cluster, "sales", path, options="-c TimeZone=Europe/Helsinki")
    assert result.returncode == 0, result.stderr
    assert fetch_rows(cluster.connect(), "SELECT * FROM sales") == [(noon.replace(hour=10), noon)]


@pytest.mark.parametrize(
    "column_type, value", [("timestamp", "2026-04-03+02"), ("text NOT NULL", "\\N")]
)
def test_value_that_the_column_cannot_hold_is_refused(start_cluster, tmp_path, column_type, value):
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.csv"
    cluster.run_statements(f"CREATE TABLE target (value {column_type})")
    path.write_text(f"value\n{value}\n")
    assert "pass --" in load_file_with_settings(cluster, "target", path).stderr


def test_int96_instant_does_not_depend_on_the_time_zone_of_the_load(start_cluster, tmp_path):
    """The file has UTC instants as INT96 and no Arrow schema, which is the layout of Spark's files."""
    cluster, path = start_cluster(node_count=1), tmp_path / "events.parquet"
    cluster.run_statements("CREATE TABLE events (sold_at timestamptz)")
    table = pyarrow.table({"sold_at": pyarrow.array([0], pyarrow.timestamp("us", "UTC"))})
    pyarrow.parquet.write_table(
        table, path, use_deprecated_int96_timestamps=True, store_schema=False
    )
    result = load_file_with_settings(cluster, "events", path, options="-c TimeZone=Europe/Helsinki")
    assert result.returncode == 0, result.stderr
    assert fetch_value(cluster.connect(), "SELECT sold_at FROM events").timestamp() == 0


@pytest.mark.parametrize("separator", [",", "."], ids=["comma", "control"])
def test_load_reads_or_refuses_the_fraction_of_an_interval(start_cluster, tmp_path, separator):
    cluster, path = start_cluster(node_count=1), tmp_path / "calls.csv"
    cluster.run_statements("CREATE TABLE calls (id int PRIMARY KEY, duration interval)")
    path.write_text(f"id;duration\n1;00:01:30{separator}500\n")
    options = ["--decimal-separator", "comma"] if separator == "," else []
    result = load_file(cluster, "calls", path, *options)
    expected_rows = [(timedelta(seconds=90.5),)] if result.returncode == 0 else []
    assert fetch_rows(cluster.connect(), "SELECT duration FROM calls") == expected_rows
