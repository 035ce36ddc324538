"""Input of COPY and `rumordb load` that has more than one interpretation."""

import psycopg
import pyarrow
import pyarrow.parquet
from conftest import fetch_rows, run_rumordb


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
