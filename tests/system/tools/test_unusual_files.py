"""The tools read replaced, damaged and unusual files whole or not at all, and write durable ones."""

import fcntl
import hashlib
import http.server
import json
import os
import shutil
import struct
import subprocess
import threading
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_binary_path,
    run_rumordb,
)

needs_loop_device = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("mkfs.ext4") or not os.path.exists("/dev/loop-control"),
    reason="needs root, mkfs.ext4 and a loop device",
)


@contextmanager
def serve_bucket(directory, replacement_directory):
    """Serve `directory` as s3://backups/latest, and yield the environment of a client.

    With `replacement_directory`, each Parquet object gets the contents and the ETag of that directory's file once it
    has been downloaded.
    """
    downloaded_paths = set()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def send_object(self):
            path = self.path.removeprefix("/backups/latest/")
            is_replaced = (
                replacement_directory and path in downloaded_paths and path.endswith(".parquet")
            )
            body = ((replacement_directory if is_replaced else directory) / path).read_bytes()
            status, headers = (
                200,
                {
                    "ETag": f'"{hashlib.md5(body).hexdigest()}"',
                    "Last-Modified": self.date_time_string(),
                },
            )
            if self.headers.get("If-Match", headers["ETag"]) != headers["ETag"]:
                status, body = 412, b""
            elif "Range" in self.headers:
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
                headers["Content-Range"] = f"bytes {first}-{last}/{len(body)}"
                status, body = 206, body[first : last + 1]
            self.send_response(status)
            for name, value in {**headers, "Content-Length": len(body)}.items():
                self.send_header(name, value)
            self.end_headers()
            if self.command == "GET":
                downloaded_paths.add(path)
                self.wfile.write(body)

        do_GET = do_HEAD = send_object

        def log_message(self, *arguments):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield {
                "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
                "AWS_ALLOW_HTTP": "true",
                "AWS_ACCESS_KEY_ID": "dummy",
                "AWS_SECRET_ACCESS_KEY": "dummy",
                "AWS_REGION": "us-east-1",
            }
        finally:
            server.shutdown()


def write_two_backups(cluster, directory, *statements):
    """Write the backups `monday`, with all prices 1, and `tuesday`, with all prices 2. Then drop `items`."""
    dsn = cluster.nodes[0]["dsn"]
    cluster.run_statements(
        *statements,
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "INSERT INTO items SELECT id, 1 FROM generate_series(1, 1000) id",
    )
    run_rumordb("backup", "--dsn", dsn, directory / "monday")
    cluster.run_statements("UPDATE items SET price = 2")
    run_rumordb("backup", "--dsn", dsn, directory / "tuesday")
    cluster.run_statements("DROP TABLE items")


def check_restore_from_bucket(cluster, directory, replaces_objects):
    write_two_backups(cluster, directory)
    with serve_bucket(
        directory / "monday", directory / "tuesday" if replaces_objects else None
    ) as environment:
        command = [
            get_binary_path(),
            "restore",
            "--dsn",
            cluster.nodes[0]["dsn"],
            "s3://backups/latest",
        ]
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=120, check=False
        )
    assert replaces_objects or result.returncode == 0, result.stderr
    if result.returncode == 0:
        assert fetch_rows(
            cluster.connect(), "SELECT price, count(*) FROM items GROUP BY price"
        ) == [(1, 1000)]


def test_restore_stops_if_an_object_is_replaced(start_cluster, tmp_path):
    check_restore_from_bucket(start_cluster(1), tmp_path, replaces_objects=True)


def test_restore_stops_if_an_object_is_replaced_control(start_cluster, tmp_path):
    check_restore_from_bucket(start_cluster(1), tmp_path, replaces_objects=False)


def check_load_of_damaged_page(cluster, directory, has_checksums):
    """Load a good file and one whose compressed page is damaged. The load must fail and store nothing."""
    cluster.run_statements("CREATE TABLE sales (id bigint NOT NULL, quantity bigint)")
    for name, row_count in [("a.parquet", 1_000_000), ("b.parquet", 1000)]:
        table = pa.table(
            {
                "id": pa.array(range(row_count), pa.int64()),
                "quantity": pa.array(range(row_count), pa.int64()),
            }
        )
        pq.write_table(
            table, directory / name, use_dictionary=False, write_page_checksum=has_checksums
        )
    chunk = pq.read_metadata(directory / "b.parquet").row_group(0).column(1)
    with open(directory / "b.parquet", "r+b") as file:
        file.seek(chunk.data_page_offset + chunk.total_compressed_size // 2)
        file.write(b"\xff" * 512)
    result = run_rumordb(
        "load",
        "--dsn",
        cluster.nodes[0]["dsn"],
        "--table",
        "sales",
        "--connections",
        1,
        directory / "a.parquet",
        directory / "b.parquet",
        check=False,
    )
    assert result.returncode != 0
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM sales") == 0, result.stderr


def test_undecodable_parquet_page_leaves_the_table_unchanged(start_cluster, tmp_path):
    """PyArrow, DuckDB and Polars write no page checksums by default."""
    check_load_of_damaged_page(start_cluster(1), tmp_path, has_checksums=False)


def test_undecodable_parquet_page_leaves_the_table_unchanged_control(start_cluster, tmp_path):
    check_load_of_damaged_page(start_cluster(1), tmp_path, has_checksums=True)


def check_load_of_delta_table(cluster, directory, pattern):
    """Load the paths of `pattern` in a Delta table whose log has removed the file with sale 2."""
    cluster.run_statements("CREATE TABLE sales (id bigint, region text)")
    for path in ["lake/_delta_log", "lake/region=north"]:
        (directory / path).mkdir(parents=True)
    pq.write_table(pa.table({"id": [1, 2]}), directory / "lake/region=north/part-0.parquet")
    pq.write_table(pa.table({"id": [1]}), directory / "lake/region=north/part-1.parquet")
    commits = [
        [{"add": {"path": "region=north/part-0.parquet"}}],
        [
            {"remove": {"path": "region=north/part-0.parquet"}},
            {"add": {"path": "region=north/part-1.parquet"}},
        ],
    ]
    for version, actions in enumerate(commits):
        (directory / f"lake/_delta_log/{version:020}.json").write_text(
            "\n".join(map(json.dumps, actions))
        )
    result = run_rumordb(
        "load",
        "--dsn",
        cluster.nodes[0]["dsn"],
        "--table",
        "sales",
        *directory.glob(pattern),
        check=False,
    )
    assert fetch_rows(cluster.connect(), "SELECT id FROM sales ORDER BY id") == (
        [] if result.returncode else [(1,)]
    )


def test_partition_directory_of_a_delta_table_is_refused(start_cluster, tmp_path):
    check_load_of_delta_table(start_cluster(1), tmp_path, "lake/region=north")


def test_partition_directory_of_a_delta_table_is_refused_control(start_cluster, tmp_path):
    check_load_of_delta_table(start_cluster(1), tmp_path, "lake")


def check_export_after_power_loss(cluster, directory, syncs_directory):
    """Export to an ext4 file system, and discard what it has not made durable when the command returns."""
    ext4_ioc_shutdown, no_log_flush = 0x8004587D, 2
    cluster.run_statements(
        "CREATE TABLE sales AS SELECT generate_series(1, 1000) AS id", "CREATE TABLE copy (id int)"
    )
    dsn, image, mount_point = cluster.nodes[0]["dsn"], directory / "disk.img", directory / "disk"
    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "32M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    try:
        run_rumordb("export", "--dsn", dsn, "--table", "sales", mount_point / "sales")
        descriptor = os.open(mount_point / "sales", os.O_RDONLY)
        if syncs_directory:
            os.fsync(descriptor)
        fcntl.ioctl(descriptor, ext4_ioc_shutdown, struct.pack("I", no_log_flush))
        os.close(descriptor)
        subprocess.run(["umount", mount_point], check=True)
        subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
        run_rumordb("load", "--dsn", dsn, "--table", "copy", mount_point / "sales")
    finally:
        subprocess.run(["umount", mount_point], check=False)
        image.unlink()
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM copy") == 1000


@needs_loop_device
def test_finished_export_is_complete_after_a_power_loss(start_cluster, tmp_path):
    check_export_after_power_loss(start_cluster(1), tmp_path, syncs_directory=False)


@needs_loop_device
def test_finished_export_is_complete_after_a_power_loss_control(start_cluster, tmp_path):
    check_export_after_power_loss(start_cluster(1), tmp_path, syncs_directory=True)


def check_load_of_binary_text(cluster, directory, arrow_type):
    cluster.run_statements("CREATE TABLE stores (country text)")
    pq.write_table(
        pa.table({"country": pa.array([b"FI"], arrow_type)}),
        directory / "stores.parquet",
        store_schema=False,
    )
    result = run_rumordb(
        "load",
        "--dsn",
        cluster.nodes[0]["dsn"],
        "--table",
        "stores",
        directory / "stores.parquet",
        check=False,
    )
    assert fetch_rows(cluster.connect(), "SELECT country FROM stores") == (
        [] if result.returncode else [("FI",)]
    )


def test_fixed_length_bytes_are_not_loaded_as_hex_digits(start_cluster, tmp_path):
    check_load_of_binary_text(start_cluster(1), tmp_path, pa.binary(2))


def test_fixed_length_bytes_are_not_loaded_as_hex_digits_control(start_cluster, tmp_path):
    check_load_of_binary_text(start_cluster(1), tmp_path, pa.binary())
