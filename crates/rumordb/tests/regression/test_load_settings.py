"""`rumordb load` with the settings and privileges of its connection string, and with large rows."""

import datetime

import duckdb
import pyarrow
import pyarrow.parquet
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, run_rumordb
from psycopg.conninfo import make_conninfo


def load_file(cluster, table_name, path, **settings):
    dsn = make_conninfo(cluster.nodes[0]["dsn"], **settings)
    return run_rumordb("load", "--dsn", dsn, "--table", table_name, path, check=False)


def test_load_follows_the_search_path_of_its_connection_string(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=1), tmp_path / "prices.csv"
    cluster.run_statements(
        "CREATE SCHEMA staging",
        "CREATE TABLE staging.prices (id int PRIMARY KEY, price int)",
        "CREATE TABLE public.prices (id int PRIMARY KEY, price int)",
    )
    path.write_text("id,price\n1,5\n")
    result = load_file(cluster, "prices", path, options="-c search_path=staging,public")
    assert result.returncode == 0, result.stderr
    assert fetch_rows(cluster.connect(), "SELECT * FROM staging.prices") == [(1, 5)]
    assert fetch_rows(cluster.connect(), "SELECT * FROM public.prices") == []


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
    result = load_file(cluster, "sales", path, options="-c TimeZone=Europe/Helsinki")
    assert result.returncode == 0, result.stderr
    assert fetch_rows(cluster.connect(), "SELECT * FROM sales") == [(noon.replace(hour=10), noon)]


@pytest.mark.parametrize("privileges", ["INSERT", "INSERT, SELECT"])
def test_price_list_of_a_role_without_update_is_refused(start_cluster, tmp_path, privileges):
    cluster, path = start_cluster(node_count=1), tmp_path / "prices.csv"
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, name text, price int)",
        "INSERT INTO items VALUES (1, 'Milk', 1)",
        f"CREATE ROLE till LOGIN PASSWORD '{ROLE_PASSWORD}'",
        f"GRANT {privileges} ON items TO till",
    )
    path.write_text("id,price\n1,5\n")
    assert "42501" in load_file(cluster, "items", path, user="till", password=ROLE_PASSWORD).stderr
    path.write_text("id,price\n2,5\n")
    assert load_file(cluster, "items", path, user="till", password=ROLE_PASSWORD).returncode == 0
    rows = fetch_rows(cluster.connect(), "SELECT * FROM items ORDER BY id")
    assert rows == [(1, "Milk", 1), (2, None, 5)]


def test_update_with_texts_far_larger_than_their_pages_changes_every_row(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=1), tmp_path / "terms.parquet"
    cluster.run_statements(
        "CREATE TABLE items (id bigint PRIMARY KEY, price int, terms text)",
        "INSERT INTO items SELECT id, 1, 'old' FROM generate_series(0, 39999) AS id",
    )
    query = "SELECT id, repeat((id % 5)::text, 2500) AS terms FROM range(40000) AS ids (id)"
    duckdb.sql(query).write_parquet(str(path))
    result = load_file(cluster, "items", path)
    assert "loaded 40000 rows" in result.stdout, result.stderr
    query = "SELECT count(*) FROM items WHERE terms = repeat((id % 5)::text, 2500)"
    assert fetch_value(cluster.connect(), query) == 40_000


def test_backup_has_a_version_that_the_first_release_refuses(start_cluster, tmp_path):
    """Release 0.1.0 reads version 1, and ignores owners, comments and the sources of views."""
    cluster = start_cluster(node_count=1)
    run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], tmp_path / "backup")
    assert '"version": 2' in (tmp_path / "backup" / "manifest.json").read_text()
