"""`rumordb load` with the settings and privileges of its connection string, and with large rows."""

import datetime
import os
import shutil
import signal
import threading
import time
from pathlib import Path

import duckdb
import psycopg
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


@pytest.mark.parametrize(
    "column_type, value", [("timestamp", "2026-04-03+02"), ("text NOT NULL", "\\N")]
)
def test_value_that_the_column_cannot_hold_is_refused(start_cluster, tmp_path, column_type, value):
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.csv"
    cluster.run_statements(f"CREATE TABLE target (value {column_type})")
    path.write_text(f"value\n{value}\n")
    assert "pass --" in load_file(cluster, "target", path).stderr


def test_parquet_field_without_a_name_is_refused(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.parquet"
    cluster.run_statements("CREATE TABLE target (id int, price int)")
    pyarrow.parquet.write_table(pyarrow.table({"id": [1], "": [5]}), path)
    assert "--ignore-column ''" in load_file(cluster, "target", path).stderr


def test_commit_that_a_paused_node_reads_after_the_idle_timeout_has_no_effect(start_cluster):
    """The loader relies on that timeout before it sends a chunk to another node."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    connection, process_id = cluster.connect(), cluster.get_process_ids()[0]
    connection.execute("SET idle_in_transaction_session_timeout = 1000")
    connection.execute("BEGIN; INSERT INTO sales VALUES (1)")
    time.sleep(0.3)
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(1.5)
    threading.Timer(0.5, os.kill, [process_id, signal.SIGCONT]).start()
    with pytest.raises(psycopg.Error):
        connection.execute("COMMIT")
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM sales") == 0


def test_backup_of_commit_629d09a_restores(start_cluster, tmp_path):
    """That release could write this backup of version 1, but not restore it."""
    cluster = start_cluster(node_count=1)
    shutil.unpack_archive(Path(__file__).with_name("backup-629d09a.tar.gz"), tmp_path)
    run_rumordb("restore", "--dsn", cluster.nodes[0]["dsn"], tmp_path / "backup")
    analyst = cluster.connect(role="analyst")
    rows = fetch_rows(analyst, "SELECT id, price, valid_until::text FROM shop.current_prices")
    assert rows == [(1, 5, "infinity")]
    assert fetch_value(analyst, "SELECT col_description('shop.prices'::regclass, 2)") == "in cents"


def test_int96_instant_does_not_depend_on_the_time_zone_of_the_load(start_cluster, tmp_path):
    """The file has UTC instants as INT96 and no Arrow schema, which is the layout of Spark's files."""
    cluster, path = start_cluster(node_count=1), tmp_path / "events.parquet"
    cluster.run_statements("CREATE TABLE events (sold_at timestamptz)")
    table = pyarrow.table({"sold_at": pyarrow.array([0], pyarrow.timestamp("us", "UTC"))})
    pyarrow.parquet.write_table(
        table, path, use_deprecated_int96_timestamps=True, store_schema=False
    )
    result = load_file(cluster, "events", path, options="-c TimeZone=Europe/Helsinki")
    assert result.returncode == 0, result.stderr
    assert fetch_value(cluster.connect(), "SELECT sold_at FROM events").timestamp() == 0
