"""`rumordb export`, and `rumordb load` of a directory."""

import io

import duckdb
import pyarrow.ipc
import pyarrow.parquet
import pytest
from psycopg.conninfo import make_conninfo
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, get_dsn, run_rumordb
from support.loading import load_file

COLUMNS = """id int PRIMARY KEY, flag bool, small smallint, ratio real, amount numeric(12, 2), plain numeric,
    name text, code char(3), data bytea, token uuid, day date, opens time, local timestamp,
    instant timestamptz, period interval"""
ROWS = """(1, true, -3, 'NaN', 12.50, 0.125, 'a "b"\nc', 'x', '\\x00ff', gen_random_uuid(), 'infinity', '09:30',
    '2026-01-02 03:04:05.000006', '2026-01-02 03:04+02', '-1 month 2 days 0.000003 s')"""


def export_rows(cluster, *arguments, dsn=None):
    return run_rumordb("export", "--dsn", dsn or get_dsn(cluster), *arguments, check=False)


def test_exported_values_of_each_type_load_again(start_cluster, tmp_path):
    cluster, directory = start_cluster(3), tmp_path / "export"
    cluster.run_statements(
        "CREATE SCHEMA retail",
        f'CREATE TABLE retail."All Types" ({COLUMNS})',
        f"CREATE TABLE copies ({COLUMNS})",
        f'INSERT INTO retail."All Types" VALUES {ROWS}',
        'INSERT INTO retail."All Types" (id) VALUES (2)',
    )
    result = export_rows(cluster, "--table", 'retail."All Types"', directory)
    assert result.stdout.startswith("exported 2 rows to 1 files"), result.stderr
    assert load_file(cluster, "copies", directory).returncode == 0
    texts = []
    for name in ['retail."All Types"', "copies"]:
        with cluster.connect().cursor().copy(f"COPY {name} TO STDOUT") as copy:
            texts.append(sorted(map(bytes, copy)))
    assert len(texts[0]) == 2
    assert texts[0] == texts[1]


def test_files_of_a_large_result_are_in_the_order_of_the_query(start_cluster, tmp_path):
    cluster, directory = start_cluster(1, memory_mib=1024), tmp_path / "export"
    query = "SELECT id, repeat('x', 500) AS note FROM generate_series(1, 300000) AS id ORDER BY id DESC; "
    assert export_rows(cluster, "--query", query, directory).returncode == 0
    paths = sorted(directory.iterdir())
    assert [path.name for path in paths] == [f"part-00000{index}.parquet" for index in range(3)]
    ids = pyarrow.parquet.read_table(paths, columns=["id"])["id"].to_pylist()
    assert ids == list(range(300000, 0, -1))


def test_computed_columns_and_empty_results_are_readable(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE sales AS SELECT id, 1.25::numeric(8, 2) AS price FROM generate_series(1, 4) AS id",
        "CREATE VIEW totals AS SELECT sum(price), avg(id), count(*), NULL AS note, 'a' AS tag FROM sales",
    )
    assert export_rows(cluster, "--table", "totals", tmp_path / "totals").returncode == 0
    assert duckdb.sql(f"FROM '{tmp_path}/totals/*.parquet'").fetchall() == [(5, 2.5, 4, None, "a")]
    query = "SELECT * FROM sales WHERE false -- no rows"
    assert export_rows(cluster, "--query", query, tmp_path / "empty").returncode == 0
    table = pyarrow.parquet.read_table(tmp_path / "empty")
    assert (table.num_rows, table.column_names) == (0, ["id", "price"])
    with cluster.connect().cursor().copy("COPY totals TO STDOUT (FORMAT arrow)") as copy:
        stream = io.BytesIO(b"".join(copy))
    assert pyarrow.ipc.open_stream(stream).read_all()["count"].to_pylist() == [4]


def test_failed_export_leaves_no_file(start_cluster, tmp_path):
    cluster, directory = start_cluster(1, memory_mib=1024), tmp_path / "export"
    cluster.run_statements(
        "CREATE TABLE sales (id int)", f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'"
    )
    dsn = make_conninfo(get_dsn(cluster), user="analyst", password=ROLE_PASSWORD)
    late_error = (
        "SELECT repeat(id::text, 100), 1 / (id - 290000) FROM generate_series(1, 300000) AS id"
    )
    for arguments, expected in [
        (["--table", "sales"], "42501"),
        (["--table", "missing"], "42P01"),
        (["--query", "SELECT 1 AS id, 2 AS id"], 'several columns are called "id"'),
        (["--query", late_error], "22012"),
    ]:
        result = export_rows(cluster, *arguments, directory, dsn=dsn)
        assert (result.returncode, expected in result.stderr) == (1, True), result.stderr
        assert list(directory.glob("*")) == []
    (directory / "notes.txt").write_text("kept")
    assert "is not empty" in export_rows(cluster, "--table", "sales", directory).stderr
    assert [path.name for path in directory.iterdir()] == ["notes.txt"]


def test_directory_loads_its_partitions_and_skips_markers(start_cluster, tmp_path):
    cluster, directory = start_cluster(1), tmp_path / "sales"
    cluster.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, day int, note text)")
    duckdb.sql(
        "COPY (SELECT range AS id, range % 2 AS day, 'a' AS note FROM range(4)) "
        f"TO '{directory}' (FORMAT parquet, PARTITION_BY (day))"
    )
    (directory / "_temporary").mkdir()
    for name, text in [
        ("_SUCCESS", "{}"),
        (".part-0.crc", "crc"),
        ("_temporary/rows.csv", "id,day,note\n9,9,b\n"),
        ("day=1/empty.csv", ""),
        ("day=1/late.csv", "id,note\n5,a\n"),
    ]:
        (directory / name).write_text(text)
    result = load_file(cluster, "sales", directory)
    assert "_temporary is not loaded" in result.stderr
    rows = fetch_rows(cluster.connect(), "SELECT id, day FROM sales ORDER BY id")
    assert rows == [(0, 0), (1, 1), (2, 0), (3, 1), (5, 1)]


@pytest.mark.parametrize(
    ("name", "expected"), [("_delta_log/0.json", "0A000"), ("_INCOMPLETE", "is incomplete")]
)
def test_directory_with_other_rows_than_its_data_set_is_refused(
    start_cluster, tmp_path, name, expected
):
    cluster, directory = start_cluster(1), tmp_path / "sales"
    cluster.run_statements("CREATE TABLE sales (id int)")
    (directory / name).parent.mkdir(parents=True)
    assert "no directory with data files" in load_file(cluster, "sales", directory).stderr
    (directory / name).touch()
    (directory / "0.csv").write_text("id\n1\n")
    assert expected in load_file(cluster, "sales", directory).stderr
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM sales") == 0


@pytest.mark.xfail_cases("quotient", strict=True, reason="the file's type has 16 decimal places")
@pytest.mark.parametrize(
    "expression", ["sum(price) / 7", "round(sum(price) / 7, 6)"], ids=["quotient", "control"]
)
def test_ratio_below_one_is_exported(start_cluster, tmp_path, expression):
    cluster, directory = start_cluster(1), tmp_path / "export"
    cluster.run_statements("CREATE TABLE items AS SELECT 3::numeric(10, 2) AS price")
    result = export_rows(cluster, "--query", f"SELECT {expression} AS ratio FROM items", directory)
    assert result.returncode == 0, result.stderr
    [row] = pyarrow.parquet.read_table(directory).to_pylist()
    assert float(row["ratio"]) == pytest.approx(3 / 7, abs=1e-6)
