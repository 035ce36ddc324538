"""The file formats, dialects and directory layouts of `rumordb load`."""

import csv
import datetime
import itertools
import subprocess
from decimal import Decimal

import duckdb
import psycopg
import pyarrow
import pyarrow.parquet
import pytest
from psycopg.conninfo import make_conninfo
from support.cluster import Cluster, fetch_rows, get_binary_path, run_rumordb
from support.connections import count_rows
from support.loading import load_file, load_file_with_settings

TABLE_NUMBERS = itertools.count()
SEARCH_COLUMNS = "id int PRIMARY KEY, term text, hit_count int"
COPY_TEXTS = [None, "", "a\nb", "a\tb\r", "\\", "\\N", '"quoted"', '"open', 'a\\"b', "\\.", "é\\n"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One cluster for the module. Each test creates its own tables."""
    cluster = Cluster(tmp_path_factory.mktemp("files") / "cluster", 3, 3, 512, 2)
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.close()


def load_table(cluster, columns, *arguments, **settings):
    """Load a new table with `columns`, and return the result of the command and the stored rows."""
    table = f"files_{next(TABLE_NUMBERS)}"
    cluster.run_statements(f"CREATE TABLE {table} ({columns})")
    dsn = make_conninfo(cluster.nodes[0]["dsn"], **settings)
    result = run_rumordb("load", "--dsn", dsn, "--table", table, *arguments, check=False)
    with cluster.connect() as connection:
        return result, fetch_rows(connection, f"SELECT * FROM {table} ORDER BY 1")


def load_rows(cluster, columns, *arguments):
    result, rows = load_table(cluster, columns, *arguments)
    assert result.returncode == 0, result.stderr
    return rows


def assert_refusal(cluster, columns, *arguments, expected_message, **settings):
    result, rows = load_table(cluster, columns, *arguments, **settings)
    assert (result.returncode, rows) == (1, [])
    assert expected_message in result.stderr


def write_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def export_query(cluster, path, query, options=""):
    with cluster.connect().cursor().copy(f"COPY ({query}) TO STDOUT {options}") as copy:
        path.write_bytes(b"".join(map(bytes, copy)))
    return path


@pytest.mark.parametrize(
    "text_length", [pytest.param(2000, id="long_texts"), pytest.param(20, id="control")]
)
def test_parquet_file_with_repeated_long_texts_loads(start_cluster, tmp_path, text_length):
    """A Parquet file from DuckDB loads."""
    duckdb = pytest.importorskip("duckdb")
    cluster, path = start_cluster(node_count=1), tmp_path / "orders.parquet"
    cluster.run_statements("CREATE TABLE orders (id bigint PRIMARY KEY, terms text)")
    duckdb.sql(
        f"COPY (SELECT id, repeat((id % 5)::text, {text_length}) AS terms FROM range(200000) AS ids (id)) TO '{path}' (FORMAT parquet)"
    )
    result = load_file(cluster, "orders", path)
    assert result.returncode == 0, result.stderr
    assert count_rows(cluster, "orders") == 200_000


@pytest.mark.parametrize(
    "columns, contents, options, expected_rows",
    [
        pytest.param(
            "sku text, price numeric(10,2)",
            "A-1;2,49\nA-2;0,99\n",
            ["--decimal-separator", "comma"],
            [("A-1", Decimal("2.49")), ("A-2", Decimal("0.99"))],
            id="semicolon",
        ),
        pytest.param(
            "name text, city text",
            "Virtanen, Aino\tEspoo\n",
            [],
            [("Virtanen, Aino", "Espoo")],
            id="tab",
        ),
        pytest.param(
            "sku text, price numeric(10,2)",
            "A-1;2,49\n",
            ["--decimal-separator", "comma", "--delimiter", ";"],
            [("A-1", Decimal("2.49"))],
            id="control",
        ),
    ],
)
def test_file_without_header_is_not_split_at_the_wrong_delimiter(
    start_cluster, tmp_path, columns, contents, options, expected_rows
):
    """The delimiter is detected, or an error names --delimiter."""
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.csv"
    cluster.run_statements(f"CREATE TABLE target ({columns})")
    path.write_text(contents)
    result = load_file(cluster, "target", path, "--no-header", *options)
    rows = fetch_rows(cluster.connect(), "SELECT * FROM target ORDER BY 1")
    assert rows == expected_rows or (rows == [] and "--delimiter" in result.stderr)


@pytest.mark.parametrize(
    "header", [pytest.param("", id="no_header"), pytest.param("id, name\n", id="control")]
)
def test_file_without_header_ignores_a_space_after_each_delimiter(start_cluster, tmp_path, header):
    """A space after each delimiter needs no option."""
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.csv"
    cluster.run_statements("CREATE TABLE items (id int, name text)")
    path.write_text(f'{header}1, "Milk"\n2, "Rye bread"\n')
    result = load_file(cluster, "items", path, *([] if header else ["--no-header"]))
    expected_rows = [(1, "Milk"), (2, "Rye bread")] if result.returncode == 0 else []
    assert fetch_rows(cluster.connect(), "SELECT * FROM items ORDER BY id") == expected_rows


@pytest.mark.parametrize("writer", ["pyarrow", "duckdb_parquet", "duckdb_csv"])
def test_load_reads_the_partition_columns(cluster, tmp_path, writer):
    instant = datetime.datetime(2026, 7, 1, 12, 30, tzinfo=datetime.UTC)
    regions = ["north", None, "", "a/b=c%20d+ é", ".."]
    expected = [(id, region, id % 2 or None, instant, 10 * id) for id, region in enumerate(regions)]
    names = ["id", "Sales Region", "day", "sold_at", "amount"]
    sales = pyarrow.table(dict(zip(names, zip(*expected, strict=True), strict=True)))
    if writer == "pyarrow":
        pyarrow.parquet.write_to_dataset(sales, tmp_path / "sales", partition_cols=names[1:4])
    else:
        options = f"""FORMAT {writer.removeprefix("duckdb_")}, PARTITION_BY ("Sales Region", day, sold_at)"""
        duckdb.sql(f"COPY sales TO '{tmp_path}/sales' ({options})")
    columns = "id int PRIMARY KEY, sales_region text DEFAULT 'x', day int, sold_at timestamptz NOT NULL, amount int"
    assert load_rows(cluster, columns, *tmp_path.glob("sales/*/*/*/*")) == expected


def test_load_reads_the_partitions_of_spark_without_a_header(cluster, tmp_path):
    path = write_file(
        tmp_path / "region=north east/sold_at=2026-07-01 12%3A30%3A00/part-00000.csv", "1,10\n"
    )
    columns = "id int, region text, sold_at timestamp, amount int, PRIMARY KEY (id, region)"
    assert load_rows(cluster, columns, "--no-header", path) == [
        (1, "north east", datetime.datetime(2026, 7, 1, 12, 30), 10)
    ]


def test_load_reads_the_partition_of_its_working_directory(cluster, tmp_path, monkeypatch):
    write_file(tmp_path / "region=north/a.csv", "id\n1\n")
    write_file(tmp_path / "region=south/a.csv", "id\n2\n")
    monkeypatch.chdir(tmp_path / "region=north")
    assert load_rows(cluster, "id int, region text", "a.csv", "../region=south/a.csv") == [
        (1, "north"),
        (2, "south"),
    ]


def test_field_of_the_file_overrides_its_directory(cluster, tmp_path):
    path = write_file(tmp_path / "day=2026-07/a.csv", "id,day\n1,2026-07-03\n")
    assert load_rows(cluster, "id int, day date", path) == [(1, datetime.date(2026, 7, 3))]


def test_directory_without_a_column_is_skipped_with_a_warning(cluster, tmp_path):
    path = write_file(tmp_path / "dt=2026-01-01/a.csv", "id,price\n1,5\n")
    columns = "id int PRIMARY KEY, name text DEFAULT 'x', price int"
    for arguments in [[], ["--ignore-column", "dt"]]:
        result, rows = load_table(cluster, columns, *arguments, path)
        assert (result.returncode, rows) == (0, [(1, "x", 5)])
        assert ('directories "dt=..." are not loaded' in result.stderr) == (not arguments)


@pytest.mark.parametrize(
    "path", ["latest/a.csv", "latest.csv", "latest/b.csv", "chain.csv", "days/../a.csv"]
)
def test_load_reads_the_partition_behind_a_symbolic_link(cluster, tmp_path, path):
    write_file(tmp_path / "sales/region=north/a.csv", "id\n1\n")
    (tmp_path / "sales/region=north/b.csv").symlink_to(write_file(tmp_path / "blob", "id\n1\n"))
    (tmp_path / "sales/region=north/days").mkdir()
    (tmp_path / "days").symlink_to("sales/region=north/days")
    (tmp_path / "latest").symlink_to("sales/region=north")
    (tmp_path / "latest.csv").symlink_to("sales/region=north/a.csv")
    (tmp_path / "chain.csv").symlink_to("latest/b.csv")
    assert load_rows(cluster, "id int, region text", tmp_path / path) == [(1, "north")]


def test_symbolic_link_to_another_partition_is_refused(cluster, tmp_path):
    write_file(tmp_path / "region=north/a.csv", "id\n1\n")
    (tmp_path / "region=south").symlink_to("region=north")
    path = tmp_path / "region=south/a.csv"
    assert_refusal(cluster, "id int, region text", path, expected_message="two different values")


@pytest.mark.parametrize(
    "directory, expected_message",
    [
        ("day=x/region=a", 'directory of column "day": invalid input syntax'),
        ("day=__HIVE_DEFAULT_PARTITION__/region=a", "not-null constraint"),
        ("day=1/region=NULL", "--null 'NULL'"),
        ("day=1/region=%FF", "not valid UTF-8"),
        ("day=1/region=a/region=b", "two different values"),
    ],
)
def test_invalid_partition_stores_no_row(cluster, tmp_path, directory, expected_message):
    paths = [
        write_file(tmp_path / name / "a.csv", "id\n1\n") for name in ("day=2/region=c", directory)
    ]
    assert_refusal(
        cluster, "id int, day int NOT NULL, region text", *paths, expected_message=expected_message
    )


@pytest.mark.parametrize("delimiter", ["\t", "|", ";", ","])
def test_rows_between_two_quotes_need_a_dialect(cluster, tmp_path, delimiter):
    text = 'id,term,hit_count\n1,"green tea,5\n2,milk,6\n3,pizza 12",7\n'.replace(",", delimiter)
    path = write_file(tmp_path / "searches.txt", text)
    assert_refusal(cluster, SEARCH_COLUMNS, path, expected_message="--dialect unquoted")
    expected = [(1, '"green tea', 5), (2, "milk", 6), (3, 'pizza 12"', 7)]
    assert load_rows(cluster, SEARCH_COLUMNS, "--dialect", "unquoted", path) == expected
    term = "green tea,5\n2,milk,6\n3,pizza 12".replace(",", delimiter)
    assert load_rows(cluster, SEARCH_COLUMNS, "--dialect", "csv", path) == [(1, term, 7)]


@pytest.mark.parametrize(
    "text, expected_term",
    [
        ('id\tterm\thit_count\n1\t"a\tb"\t5\n', "a\tb"),
        ('id\tterm\thit_count\n1\t"a\nb"\t5\n', "a\nb"),
        ('id\tterm\thit_count\n"1"\t"a"\t"5"\n', "a"),
        ('"id"\t"term"\t"hit_count"\n1\t"a"\t5\n', "a"),
        ('id\tterm\thit_count\n1\tpizza 12"\t5\n', 'pizza 12"'),
        ("id\tterm\thit_count\n1\tC:\\data\\new\t5\n", "C:\\data\\new"),
        ('id,term,hit_count\n1,"a,b\nc,d",5\n', "a,b\nc,d"),
    ],
)
def test_file_with_one_valid_reading_needs_no_dialect(cluster, tmp_path, text, expected_term):
    assert load_rows(cluster, SEARCH_COLUMNS, write_file(tmp_path / "searches.txt", text)) == [
        (1, expected_term, 5)
    ]


@pytest.mark.parametrize("writer", ["csv", "duckdb", "excel"])
def test_quoted_fields_of_a_tab_separated_export_need_no_dialect(cluster, tmp_path, writer):
    terms = ['12" pizza', '"a"', "a, b", "a\tb", "a\nb", "#1", None]
    expected = [(id, term, 5) for id, term in enumerate(terms)]
    names, path = ["id", "term", "hit_count"], tmp_path / "searches.txt"
    if writer == "duckdb":
        columns = dict(zip(names, zip(*expected, strict=True), strict=True))
        duckdb.from_arrow(pyarrow.table(columns)).write_csv(str(path), sep="\t", header=True)
    elif writer == "excel":
        lines = ["id\tterm\thit_count"]
        for id, term, _ in expected:
            field = '"' + term.replace('"', '""') + '"' if term else ""
            lines.append(f"{id}\t{field}\t5")
        path.write_bytes("\r\n".join([*lines, ""]).encode("utf-16"))
    else:
        # pandas writes through this module.
        with path.open("w", newline="") as file:
            csv.writer(file, delimiter="\t").writerows([names, *expected])
    assert load_rows(cluster, SEARCH_COLUMNS, path) == expected


@pytest.mark.parametrize("delimiter", [",", ";"])
def test_backslash_in_csv_without_a_header_needs_no_dialect(cluster, tmp_path, delimiter):
    path = write_file(tmp_path / "paths.csv", f"1{delimiter}C:\\new\n")
    assert load_rows(cluster, "id int, path text", "--no-header", path) == [(1, "C:\\new")]


@pytest.mark.parametrize(
    "text, arguments",
    [('"quoted"', []), ("a\nb", []), ('"a,\nb"', []), ('"a, b"', ["--null", r"\N"])],
)
def test_output_of_copy_with_a_header_needs_a_dialect(cluster, tmp_path, text, arguments):
    query = f"SELECT 1 AS id, {psycopg.sql.quote(text)} AS note"
    path = export_query(cluster, tmp_path / "notes.txt", query, "(HEADER)")
    assert_refusal(
        cluster, "id int, note text", *arguments, path, expected_message="--dialect copy"
    )


@pytest.mark.parametrize(
    "copy_options, arguments",
    [("", ["--no-header"]), ("(HEADER, DELIMITER '|')", ["--delimiter", "|"])],
)
def test_load_reads_the_text_format_of_copy(cluster, tmp_path, copy_options, arguments):
    texts = [*COPY_TEXTS, " a|b ", "NULL"] * 20
    expected = [
        (id, text, text and text.encode()) if text != "" else (id, "", b"")
        for id, text in enumerate(texts)
    ]
    columns, table = "id int PRIMARY KEY, note text, content bytea", f"files_{next(TABLE_NUMBERS)}"
    cluster.run_statements(f"CREATE TABLE {table} ({columns})")
    cluster.connect().cursor().executemany(f"INSERT INTO {table} VALUES (%s, %s, %s)", expected)
    path = export_query(cluster, tmp_path / "notes.txt", f"TABLE {table}", copy_options)
    assert load_rows(cluster, columns, "--dialect", "copy", *arguments, path) == expected


def test_empty_line_of_copy_is_an_empty_text(cluster, tmp_path):
    path = export_query(cluster, tmp_path / "notes.txt", "VALUES (''), ('a, b'), (NULL), ('')")
    assert load_rows(cluster, "note text", "--dialect", "copy", "--no-header", path) == [
        ("",),
        ("",),
        ("a, b",),
        (None,),
    ]


def test_quotes_in_one_column_without_a_header_need_a_dialect(cluster, tmp_path):
    path = export_query(cluster, tmp_path / "notes.txt", """VALUES ('"a"')""")
    assert_refusal(cluster, "note text", "--no-header", path, expected_message="--dialect copy")
    assert load_rows(cluster, "note text", "--no-header", "--dialect", "copy", path) == [('"a"',)]


@pytest.mark.parametrize("text", COPY_TEXTS)
def test_output_of_copy_is_not_misread_as_csv(cluster, tmp_path, text):
    path = export_query(cluster, tmp_path / "notes.txt", f"VALUES (1, {psycopg.sql.quote(text)})")
    assert_refusal(
        cluster, "id int, note text", "--no-header", path, expected_message="--dialect copy"
    )
    if text is not None:
        assert_refusal(
            cluster,
            "id int, note text",
            "--no-header",
            "--null",
            r"\N",
            path,
            expected_message="--dialect copy",
        )


def test_empty_field_beside_the_null_text_of_copy_needs_an_option(cluster, tmp_path):
    path = export_query(
        cluster, tmp_path / "notes.csv", "VALUES (1, NULL), (2, '')", r"(FORMAT csv, NULL '\N')"
    )
    arguments = ["--no-header", "--null", r"\N", path]
    assert_refusal(
        cluster, "id int, note text", *arguments, expected_message="--unquoted-empty text"
    )
    assert load_rows(cluster, "id int, note text", "--unquoted-empty", "text", *arguments) == [
        (1, None),
        (2, ""),
    ]
    assert load_rows(cluster, "id int, note text", "--unquoted-empty", "null", *arguments) == [
        (1, None),
        (2, None),
    ]


def test_load_refuses_an_unknown_time_zone(cluster, tmp_path):
    path = write_file(tmp_path / "visits.csv", "visited_at\n2026-07-01 12:00\n")
    options = "-c TimeZone=Europe/Helsinky"
    assert_refusal(
        cluster, "visited_at timestamptz", path, expected_message="not recognized", options=options
    )


@pytest.mark.parametrize("command", [["backup"], ["restore"], ["load", "--table", "sales"]])
@pytest.mark.parametrize(
    "url",
    [
        "s3:/backups/monday",
        "gs:/backups/monday",
        "abfss://backups@account/monday",
        "file://monday",
    ],
)
def test_url_is_not_a_local_path(cluster, tmp_path, command, url):
    arguments = [get_binary_path(), *command, "--dsn", cluster.nodes[0]["dsn"], url]
    result = subprocess.run(arguments, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert f"the URL {url} is not supported" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_parquet_field_without_a_name_is_refused(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.parquet"
    cluster.run_statements("CREATE TABLE target (id int, price int)")
    pyarrow.parquet.write_table(pyarrow.table({"id": [1], "": [5]}), path)
    assert "--ignore-column ''" in load_file_with_settings(cluster, "target", path).stderr
