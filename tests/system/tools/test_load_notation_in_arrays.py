"""`rumordb load` applies the date order, the decimal separator and the time zone once to each value."""

import json

import pyarrow
import pyarrow.parquet
import pytest
from psycopg.conninfo import make_conninfo
from support.cluster import fetch_rows, get_dsn, run_rumordb
from support.loading import load_file

# Each case has a type, the text in the file, and the expected value.
DAY_FIRST_CASES = [
    ("date", "03/04/2026", "2026-04-03"),
    ("timestamp", "03.04.2026 10:00", "2026-04-03 10:00"),
    ("timestamptz", "03-04-2026 10:00", "2026-04-03 07:00+00"),
    ("timestamptz", "03/04/2026 10:00+01", "2026-04-03 09:00+00"),
    ("real", "1.234,5", "1234.5"),
    ("float8", "1,234", "1.234"),
    ("int", "1.234,0", "1234"),
    ("text", "03/04/2026 1,5", "03/04/2026 1,5"),
]
NOTATIONS = {
    "dmy": ("dmy", "comma", DAY_FIRST_CASES),
    "day_above_12": ("dmy", "comma", [("date", "25/04/2026", "2026-04-25")]),
    "mdy": ("mdy", "point", [("date", "03/04/2026", "2026-03-04"), ("float8", "1,234", "1234")]),
}


def write_row(path, row):
    if path.suffix == ".jsonl":
        path.write_text(json.dumps(row) + "\n")
    elif path.suffix == ".parquet":
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), path)
    else:
        texts = [
            f'{{"{value[0]}",NULL}}' if isinstance(value, list) else value for value in row.values()
        ]
        fields = ['"' + text.replace('"', '""') + '"' for text in texts]
        path.write_text(";".join(row) + "\n" + ";".join(fields) + "\n")


@pytest.mark.parametrize("extension", ["jsonl", "csv", "parquet"])
@pytest.mark.parametrize(("date_order", "separator", "cases"), NOTATIONS.values(), ids=NOTATIONS)
def test_options_apply_once(start_cluster, tmp_path, extension, date_order, separator, cases):
    row, definitions, expected_values = {}, [], []
    for index, (column_type, text, expected_text) in enumerate(cases):
        scalar = f"'{expected_text}'::{column_type}"
        for name, suffix, value, expected_value in [
            (f"scalar_{index}", "", text, scalar),
            (f"list_{index}", "[]", [text, None], f"ARRAY[{scalar}, NULL]"),
            (f"literal_{index}", "[]", f'{{"{text}"}}', f"ARRAY[{scalar}]"),
        ]:
            row[name] = value
            definitions.append(f"{name} {column_type}{suffix}")
            expected_values.append(expected_value)
    cluster, path = start_cluster(1, memory_mib=256), tmp_path / f"samples.{extension}"
    cluster.run_statements(f"CREATE TABLE samples ({', '.join(definitions)})")
    write_row(path, row)
    dsn = make_conninfo(get_dsn(cluster), options="-c TimeZone=Europe/Helsinki")
    options = ["--date-order", date_order, "--decimal-separator", separator]
    run_rumordb("load", "--dsn", dsn, "--table", "samples", *options, path)
    connection = cluster.connect()
    expected_rows = fetch_rows(connection, f"SELECT {', '.join(expected_values)}")
    assert fetch_rows(connection, "TABLE samples") == expected_rows


@pytest.mark.parametrize("extension", ["jsonl", "parquet"])
def test_nested_arrays_are_refused(start_cluster, tmp_path, extension):
    cluster, path = start_cluster(1, memory_mib=256), tmp_path / f"samples.{extension}"
    cluster.run_statements("CREATE TABLE samples (days date[], amounts float8[])")
    for row in [{"days": [["03/04/2026"]]}, {"amounts": [["1,5"]]}, {"amounts": [[1.5]]}]:
        write_row(path, row)
        options = ["--date-order", "dmy", "--decimal-separator", "comma"]
        result = load_file(cluster, "samples", path, *options)
        assert result.returncode != 0
        assert f'column "{next(iter(row))}"' in result.stderr
    assert fetch_rows(cluster.connect(), "TABLE samples") == []


@pytest.mark.parametrize("column_type", ["text[]", "int[]"])
def test_json_object_is_refused_as_an_array(start_cluster, tmp_path, column_type):
    cluster, path = start_cluster(1, memory_mib=256), tmp_path / "samples.jsonl"
    cluster.run_statements(f"CREATE TABLE samples (tags {column_type})")
    write_row(path, {"tags": {}})
    result = load_file(cluster, "samples", path)
    assert result.returncode != 0
    assert "an object is not a value of type" in result.stderr
    for value in ([], "{}"):
        write_row(path, {"tags": value})
        assert load_file(cluster, "samples", path).returncode == 0
    assert fetch_rows(cluster.connect(), "TABLE samples") == [([],), ([],)]
