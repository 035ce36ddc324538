"""A backup or load that succeeds is whole, and a restore loads exactly one backup."""

import hashlib
import json
import os
import shutil
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psycopg
import pyarrow
import pyarrow.parquet
import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_dsn,
    run_rumordb,
)
from support.loading import restore_backup, write_backup


def check_incremental_backup_restores(start_cluster, tmp_path, last_name):
    source, parent = start_cluster(1), tmp_path / "backups"
    source.run_statements("CREATE TABLE items (item_id int PRIMARY KEY)")
    write_backup(source, parent / "sunday")
    source.run_statements("INSERT INTO items SELECT generate_series(1, 100)")
    write_backup(source, parent / "monday", "--base", parent / "sunday")
    write_backup(source, parent / "tuesday", "--base", parent / "monday")
    shutil.rmtree(parent / "monday")
    if (
        write_backup(
            source, parent / last_name, "--base", parent / "tuesday", check=False
        ).returncode
        != 0
    ):
        assert not (parent / last_name / "manifest.json").exists()
        return
    target = start_cluster(1)
    restore_backup(target, parent / last_name)
    assert fetch_value(target.connect(), "SELECT count(*) FROM items") == 100


def test_incremental_backup_with_a_reused_name_restores(start_cluster, tmp_path):
    check_incremental_backup_restores(start_cluster, tmp_path, "monday")


def test_incremental_backup_with_a_reused_name_restores_control(start_cluster, tmp_path):
    check_incremental_backup_restores(start_cluster, tmp_path, "wednesday")


TOTAL_STOCK_QUERY = (
    "SELECT (SELECT sum(quantity) FROM a_stock) + (SELECT sum(quantity) FROM z_stock)"
)


def write_backups_around_a_transfer(cluster, tmp_path):
    """Write the backups `first` and `second`. Between them, one transaction moves stock and keeps the total at 20,000."""
    for name in ["a_stock", "z_stock"]:
        cluster.run_statements(
            f"CREATE TABLE {name} (item_id int PRIMARY KEY, quantity int)",
            f"INSERT INTO {name} SELECT generate_series(1, 100), 100",
        )
    write_backup(cluster, tmp_path / "first")
    cluster.run_statements(
        "BEGIN; UPDATE a_stock SET quantity = quantity - 10; UPDATE z_stock SET quantity = quantity + 10; COMMIT"
    )
    write_backup(cluster, tmp_path / "second")


@contextmanager
def serve_objects(find_directory):
    """Serve s3://backups/monday from the directory that `find_directory(key)` returns, with the ETags and ranges of S3."""

    class ObjectHandler(BaseHTTPRequestHandler):
        def send_object(self):
            key = self.path.removeprefix("/backups/monday/")
            contents = (find_directory(key) / key).read_bytes()
            etag, status, headers = (
                f'"{hashlib.md5(contents).hexdigest()}"',
                200,
                {"Last-Modified": self.date_time_string()},
            )
            if self.headers.get("If-Match", etag) != etag:
                status, contents = 412, b""
            elif "Range" in self.headers:
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
                headers["Content-Range"] = f"bytes {first}-{last}/{len(contents)}"
                status, contents = 206, contents[first : last + 1]
            self.send_response(status)
            for name, value in {**headers, "ETag": etag, "Content-Length": len(contents)}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(contents if self.command == "GET" else b"")

        do_GET = do_HEAD = send_object

        def log_message(self, *arguments):
            pass

    with (
        ThreadingHTTPServer(("127.0.0.1", 0), ObjectHandler) as server,
        pytest.MonkeyPatch.context() as patch,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name in [
            name
            for name in os.environ
            if name.startswith("AWS_") or name.upper().endswith("_PROXY")
        ]:
            patch.delenv(name)
        for name, value in {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "test-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret",
            "AWS_ALLOW_HTTP": "true",
        }.items():
            patch.setenv(name, value)
        yield
        server.shutdown()


def check_restore_holds_one_cut(start_cluster, tmp_path, is_replaced):
    write_backups_around_a_transfer(start_cluster(1), tmp_path)
    target = start_cluster(1)
    reader = target.connect()

    def find_directory(key):
        """The second backup replaces the first once the restore has loaded `a_stock`."""
        with suppress(psycopg.errors.UndefinedTable):
            if is_replaced and fetch_value(reader, "SELECT count(*) FROM a_stock") == 100:
                return tmp_path / "second"
        return tmp_path / "first"

    with serve_objects(find_directory):
        result = run_rumordb(
            "restore", "--dsn", get_dsn(target), "s3://backups/monday", check=not is_replaced
        )
    assert result.returncode != 0 or fetch_value(reader, TOTAL_STOCK_QUERY) == 20_000, result.stdout


def test_restore_stops_if_its_objects_are_replaced(start_cluster, tmp_path):
    check_restore_holds_one_cut(start_cluster, tmp_path, is_replaced=True)


def test_restore_stops_if_its_objects_are_replaced_control(start_cluster, tmp_path):
    check_restore_holds_one_cut(start_cluster, tmp_path, is_replaced=False)


def check_accepted_array_restores(
    start_cluster,
    tmp_path,
    time_zone,
    statement="INSERT INTO prices VALUES (2, '{0001-01-01, 2027-01-01}')",
):
    source = start_cluster(1)
    source.run_statements(
        "CREATE TABLE prices (item_id int PRIMARY KEY, changed_at timestamptz[])",
        "INSERT INTO prices VALUES (1, '{}')",
    )
    writer = source.connect()
    writer.execute(f"SET TimeZone = '{time_zone}'")
    with suppress(
        psycopg.DataError, psycopg.NotSupportedError
    ):  # A refusal of the value is correct too.
        writer.execute(statement)
    query = "SELECT item_id, changed_at::text FROM prices ORDER BY 1"
    write_backup(source, tmp_path / "backup")
    target = start_cluster(1)
    restore_backup(target, tmp_path / "backup")
    assert fetch_rows(target.connect(), query) == fetch_rows(source.connect(), query)


def test_backup_of_an_array_with_the_first_day_restores(start_cluster, tmp_path):
    check_accepted_array_restores(start_cluster, tmp_path, "Europe/Helsinki")


def test_backup_of_an_array_with_the_first_day_restores_control(start_cluster, tmp_path):
    check_accepted_array_restores(start_cluster, tmp_path, "UTC")


def check_refused_load_stores_nothing(start_cluster, tmp_path, column_type, build_value):
    cluster = start_cluster(1)
    cluster.run_statements(
        f"CREATE TABLE prices (item_id int, changed_on {column_type}, note text)"
    )
    # The files have different columns, so each is a chunk.
    first_path, second_path = tmp_path / "0.parquet", tmp_path / "1.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"item_id": [1], "note": ["valid"]}), first_path)
    pyarrow.parquet.write_table(
        pyarrow.table(
            {"item_id": [2], "changed_on": build_value(pyarrow.array([-800_000], pyarrow.date32()))}
        ),
        second_path,
    )
    result = run_rumordb(
        "load",
        "--dsn",
        get_dsn(cluster),
        "--table",
        "prices",
        "--connections",
        1,
        first_path,
        second_path,
        check=False,
    )
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM prices") == (
        0 if result.returncode else 2
    ), result.stderr


def test_load_of_an_array_with_a_date_out_of_range_stores_nothing(start_cluster, tmp_path):
    check_refused_load_stores_nothing(
        start_cluster,
        tmp_path,
        "date[]",
        lambda dates: pyarrow.ListArray.from_arrays([0, 1], dates),
    )


def test_load_of_an_array_with_a_date_out_of_range_stores_nothing_control(start_cluster, tmp_path):
    check_refused_load_stores_nothing(start_cluster, tmp_path, "date", lambda dates: dates)


def check_backup_stays_within_memory_limit(
    start_cluster, tmp_path, column_count, row_count, node_count=3, memory_mib=256
):
    cluster = start_cluster(node_count, memory_mib=memory_mib)
    columns = ", ".join(f"c{index} int" for index in range(column_count))
    values = ", ".join(f"id + {index}" for index in range(column_count))
    batch_size = row_count // 30
    inserts = [
        f"INSERT INTO features SELECT id, {values} FROM generate_series({start + 1}, {start + batch_size}) id"
        for start in range(0, row_count, batch_size)
    ]
    cluster.run_statements(f"CREATE TABLE features (id int PRIMARY KEY, {columns})", *inserts)
    if node_count == 3:
        # One of the two remaining nodes exports two partitions.
        cluster.kill_nodes(2)
    time.sleep(8)
    cluster.reset_peak_memory()
    assert cluster.peak_memory_mib < memory_mib * 3 // 4
    result = write_backup(cluster, tmp_path / "backup", check=False)
    assert cluster.peak_memory_mib <= memory_mib
    assert result.returncode == 0 or "53200" in result.stderr, result.stderr


def test_backup_of_a_wide_table_stays_within_the_memory_limit(start_cluster, tmp_path):
    check_backup_stays_within_memory_limit(
        start_cluster, tmp_path, column_count=1500, row_count=9000
    )


def test_backup_of_a_wide_table_stays_within_the_memory_limit_control(start_cluster, tmp_path):
    check_backup_stays_within_memory_limit(
        start_cluster, tmp_path, column_count=50, row_count=270_000
    )


def check_backup_succeeds_after_a_rename(start_cluster, tmp_path, quoted_name):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE ROLE analyst LOGIN PASSWORD 'test-password'",
        "CREATE SCHEMA analytics AUTHORIZATION analyst",
    )
    analyst = cluster.connect(role="analyst")
    analyst.execute("CREATE TABLE analytics.screens (size int CHECK (size > 0))")
    with suppress(psycopg.NotSupportedError):  # A refusal of the name is correct too.
        analyst.execute(f"ALTER TABLE analytics.screens RENAME size TO {quoted_name}")
    analyst.execute("CALL rumordb.wait_until_visible()")
    write_backup(cluster, tmp_path / "backup")
    analyst.execute("INSERT INTO analytics.screens VALUES (1)")


def test_backup_succeeds_after_a_rename_to_a_name_with_two_quotes(start_cluster, tmp_path):
    check_backup_succeeds_after_a_rename(start_cluster, tmp_path, '"size in """""')


def test_backup_succeeds_after_a_rename_to_a_name_with_two_quotes_control(start_cluster, tmp_path):
    check_backup_succeeds_after_a_rename(start_cluster, tmp_path, '"size in """')


def check_unknown_key_is_reported(start_cluster, tmp_path, key):
    cluster = start_cluster(1)
    cluster.run_statements("CREATE TABLE items (item_id int, label text)")
    path = tmp_path / "items.jsonl"
    path.write_text(json.dumps({"item_id": 1, key: "tea"}) + "\n")
    result = run_rumordb("load", "--dsn", get_dsn(cluster), "--table", "items", path, check=False)
    assert result.returncode != 0, (
        f"the value of the key {key!r} was dropped: {fetch_rows(cluster.connect(), 'TABLE items')}"
    )


def test_load_refuses_an_empty_json_key(start_cluster, tmp_path):
    check_unknown_key_is_reported(start_cluster, tmp_path, "")


def test_load_refuses_an_empty_json_key_control(start_cluster, tmp_path):
    check_unknown_key_is_reported(start_cluster, tmp_path, "title")


def test_definition_with_quotes_and_a_time_keeps_its_meaning(start_cluster):
    """The time gets an offset, so the definition is formatted again."""
    connection = start_cluster(1).connect()
    connection.execute("SET TimeZone = 'Europe/Helsinki'")
    expression = r"""CASE WHEN now() > TIMESTAMPTZ '2020-01-01' THEN 'a''''b\''c' END"""
    connection.execute(f'CREATE VIEW labels AS SELECT {expression} AS "a""""b\\""c"')
    connection.execute(f"CREATE TABLE items (id int, label text DEFAULT {expression})")
    connection.execute("INSERT INTO items VALUES (1)")
    assert fetch_rows(connection, 'SELECT "a""""b\\""c", label FROM labels, items') == [
        (r"a''b\'c", r"a''b\'c")
    ]
