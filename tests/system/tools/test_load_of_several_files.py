"""Loads whose files supply different columns, and numbers in a regional notation."""

import pyarrow.parquet
import pytest
from support.cluster import fetch_rows, get_dsn, run_rumordb
from support.loading import load_file
from support.programs import build_role_dsn

ROW_COUNT = 1000


def write_column_file(path, **values):
    texts = ",".join(map(str, values.values()))
    rows = "".join(f"{item_id},{texts}\n" for item_id in range(ROW_COUNT))
    path.write_text(f"item_id,{','.join(values)}\n{rows}")
    return path


def load_items(cluster, *paths):
    arguments = ["--dsn", get_dsn(cluster), "--table", "items", "--connections", 4, *paths]
    return run_rumordb("load", *arguments, check=False)


@pytest.mark.parametrize("constraint", [", CHECK (price >= cost)", ""])
def test_files_with_different_columns_both_apply(start_cluster, tmp_path, constraint):
    """Half of the keys are new."""
    cluster = start_cluster()
    cluster.run_statements(
        f"CREATE TABLE items (item_id int PRIMARY KEY, price int, cost int{constraint})",
        f"INSERT INTO items SELECT i, 100, 50 FROM generate_series(1, {ROW_COUNT // 2}) i",
    )
    result = load_items(
        cluster,
        write_column_file(tmp_path / "prices.csv", price=120),
        write_column_file(tmp_path / "costs.csv", cost=60),
    )
    assert result.returncode == 0, result.stderr
    connection = cluster.connect()
    query = "SELECT price, cost, count(*) FROM items GROUP BY 1, 2"
    assert fetch_rows(connection, query) == [(120, 60, ROW_COUNT)]
    assert fetch_rows(connection, "SELECT * FROM system.conflicts") == []


@pytest.mark.parametrize("other_columns", [{"cost": 60}, {"cost": 60, "stock": 5}])
@pytest.mark.parametrize("other_price", [120, 130])
def test_files_with_different_columns_must_agree(
    start_cluster, tmp_path, other_columns, other_price
):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, price int, cost int, stock int)"
    )
    result = load_items(
        cluster,
        write_column_file(tmp_path / "a.csv", price=120),
        write_column_file(tmp_path / "b.csv", **other_columns, price=other_price),
    )
    rows = fetch_rows(cluster.connect(), "SELECT price, cost, count(*) FROM items GROUP BY 1, 2")
    if other_price == 120:
        assert rows == [(120, 60, ROW_COUNT)], result.stderr
    else:
        assert "21000" in result.stderr
        assert rows == []


@pytest.mark.parametrize(
    ("text", "separator"),
    [("1.5E7", "comma"), ("1,5E7", "point"), ("1.5E+7", "comma"), ("1E1.000", "comma")],
)
def test_exponent_is_no_group_of_digits(start_cluster, tmp_path, text, separator):
    cluster = start_cluster(1)
    cluster.run_statements("CREATE TABLE budgets (id int PRIMARY KEY, amount numeric(14,2))")
    path = tmp_path / "budgets.csv"
    path.write_text(f"id;amount\n1;{text}\n")
    assert "22P02" in load_file(cluster, "budgets", path, "--decimal-separator", separator).stderr
    assert fetch_rows(cluster.connect(), "SELECT amount FROM budgets") == []


def test_load_and_export_follow_the_search_path_of_the_role(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE SCHEMA staging",
        "CREATE TABLE items (item_id int PRIMARY KEY, price int)",
        "CREATE TABLE staging.items (LIKE items INCLUDING ALL)",
        "CREATE ROLE loader SUPERUSER LOGIN PASSWORD 'test-password'",
        "ALTER ROLE loader SET search_path = staging, public",
    )
    arguments = ["--dsn", build_role_dsn(cluster, 0, "loader"), "--table", "items"]
    run_rumordb("load", *arguments, write_column_file(tmp_path / "prices.csv", price=120))
    query = "SELECT (SELECT count(*) FROM public.items), (SELECT count(*) FROM staging.items)"
    assert fetch_rows(cluster.connect(), query) == [(0, ROW_COUNT)]
    run_rumordb("export", *arguments, tmp_path / "export")
    assert pyarrow.parquet.read_table(tmp_path / "export").num_rows == ROW_COUNT


def test_files_of_an_unfinished_export_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_statements("CREATE TABLE items (item_id int PRIMARY KEY, price int)")
    (tmp_path / "export").mkdir()
    (tmp_path / "export/_INCOMPLETE").touch()
    result = load_items(cluster, write_column_file(tmp_path / "export/prices.csv", price=120))
    assert "incomplete" in result.stderr
    assert fetch_rows(cluster.connect(), "TABLE items") == []


def test_json_array_is_no_byte_string(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_statements("CREATE TABLE items (image bytea)")
    (tmp_path / "items.jsonl").write_text('{"image": [1, 2, 3]}\n')
    assert "42804" in load_items(cluster, tmp_path / "items.jsonl").stderr
