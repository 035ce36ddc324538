"""`rumordb load`, `export`, `backup` and `restore` with a SeaweedFS server on the loopback interface."""

import gzip
import json
import os
import subprocess

import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet
import pytest
from support.cluster import fetch_rows, fetch_value, get_dsn, run_rumordb, wait_until
from support.loading import load_file, write_random_rows

ACCESS_KEY, SECRET_KEY, ENDPOINT = "test-key", "test-secret", "http://127.0.0.1:8333"
CHECKSUM_QUERY = "SELECT count(*), sum(id), sum(value % 1000003) FROM {}"


@pytest.fixture
def storage(tmp_path, monkeypatch):
    """Start a server with the bucket `lake`, point the environment at it, and yield a client."""
    directory = tmp_path / "storage"
    run_rumordb("init", "--output-dir", directory, "127.0.0.1=storage")  # For its certificates.
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    for name in [
        name for name in os.environ if name.upper().endswith("_PROXY") or name.startswith("AWS_")
    ]:
        monkeypatch.delenv(name)
    for name, value in {
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_ENDPOINT_URL": ENDPOINT,
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",  # For the SDK in PyArrow.
    }.items():
        monkeypatch.setenv(name, value)
    # The server creates sockets with fixed names in /tmp, so it gets its own. That can hide its binary.
    script = (
        'exec 3<"$(command -v weed)" && mount --bind . /tmp && cd /tmp && exec /proc/self/fd/3 "$@"'
    )
    arguments = [
        *["unshare", "--mount", "sh", "-c", script],
        *["weed", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=/tmp"],
        *["-master.telemetry=false", "-master.volumeSizeLimitMB=64"],
        *["-volume.max=100", "-volume.minFreeSpace=0"],
        *["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"],
        *["-s3.port.https=8443", "-s3.cert.file=n0/node.crt", "-s3.key.file=n0/node.key"],
    ]
    with (directory / "log").open("w") as log:
        server = subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log)
    client = pyarrow.fs.S3FileSystem(
        access_key=ACCESS_KEY,
        secret_key=SECRET_KEY,
        endpoint_override=ENDPOINT,
        region="us-east-1",
        allow_bucket_creation=True,
    )

    def is_writable():
        assert server.poll() is None, (directory / "log").read_text()
        try:
            client.create_dir("lake")
            write_object(client, "lake/probe", b"1")
        except OSError:
            return False
        return True

    try:
        wait_until(is_writable, 120, "the storage accepts an object")
        yield client
    finally:
        server.kill()
        server.wait()


def write_object(storage, path, contents):
    with storage.open_output_stream(path, compression=None) as stream:
        stream.write(contents)


def count_bytes(storage, path):
    entries = storage.get_file_info(pyarrow.fs.FileSelector(path, recursive=True))
    return sum(entry.size for entry in entries if entry.is_file)


def test_objects_are_loaded_and_exported(start_cluster, storage, tmp_path):
    cluster = start_cluster(3, memory_mib=1024)
    cluster.run_statements(
        "CREATE TABLE sales (id bigint PRIMARY KEY, value bigint, region text)",
        "CREATE TABLE copies (LIKE sales)",
    )
    write_random_rows(tmp_path / "rows.parquet", 600_000)
    contents = (tmp_path / "rows.parquet").read_bytes()
    storage.create_dir("lake/sales/region=south")
    write_object(storage, "lake/sales/region=north%2Feast ä/0.parquet", contents)
    write_object(storage, "lake/sales/region=south/0.csv.gz", gzip.compress(b"id,value\n-1,5\n"))
    write_object(storage, "lake/sales/_SUCCESS", b"")
    write_object(storage, "lake/sales-old/0.csv", b"id,value,region\n-2,6,west\n")
    for url in ["s3://lake/sales", "s3://lake/sales-old/0.csv"]:
        result = load_file(cluster, "sales", url)
        assert result.returncode == 0, result.stderr
    query = "SELECT region, count(*) FROM sales GROUP BY 1 ORDER BY 1"
    expected = [("north/east ä", 600_000), ("south", 1), ("west", 1)]
    assert fetch_rows(cluster.connect(), query) == expected

    storage.create_dir("lake/export")
    arguments = ["export", "--dsn", get_dsn(cluster), "--table", "sales", "s3://lake/export/"]
    run_rumordb(*arguments)
    assert "is not empty" in run_rumordb(*arguments, check=False).stderr
    actual = pyarrow.dataset.dataset("lake/export", filesystem=storage).to_table().sort_by("id")
    expected = pyarrow.parquet.read_table(tmp_path / "rows.parquet")
    assert actual["value"][2:].equals(expected["value"])
    assert load_file(cluster, "copies", "s3://lake/export").stdout.startswith("loaded 600002 rows")


def test_backups_are_incremental_and_restore(start_cluster, storage, tmp_path):
    source, target = start_cluster(1, memory_mib=1024), start_cluster(3, memory_mib=1024)
    source.run_statements(
        "CREATE TABLE sales (id bigint PRIMARY KEY, value bigint)",
        # Its file needs a multipart upload.
        "CREATE TABLE images (id int PRIMARY KEY, data bytea)",
    )
    write_random_rows(tmp_path / "rows.parquet", 500_000)
    assert load_file(source, "sales", tmp_path / "rows.parquet").returncode == 0
    image = os.urandom(12 << 20)
    source.connect().execute("INSERT INTO images VALUES (1, %b)", [image])
    dsn, target_dsn = get_dsn(source), get_dsn(target)
    run_rumordb("backup", "--dsn", dsn, "s3://lake/back ups/100% monday")
    source.run_statements("INSERT INTO sales VALUES (-1, 1)")
    urls = ["s3://lake/back ups/100% monday", "s3://lake/back ups/tuesday"]
    assert "in earlier ones" in run_rumordb("backup", "--dsn", dsn, "--base", *urls).stdout
    assert count_bytes(storage, "lake/back ups/tuesday") < len(image)

    run_rumordb("restore", "--dsn", target_dsn, urls[1])
    run_rumordb("restore", "--dsn", target_dsn, "--table", "sales", "--as", "monday", urls[0])
    connection, query = target.connect(), CHECKSUM_QUERY.format("sales")
    assert fetch_rows(connection, query) == fetch_rows(source.connect(), query)
    assert fetch_value(connection, "SELECT data FROM images") == image
    assert fetch_value(connection, "SELECT count(*) FROM monday") == 500_000

    write_object(storage, "lake/back ups/100% monday/tables/sales/0.parquet", b"damage")
    arguments = ["--dsn", target_dsn, "--table", "sales", "--as", "damaged", urls[0]]
    assert "the backup is damaged" in run_rumordb("restore", *arguments, check=False).stderr


def test_errors_name_their_cause(start_cluster, storage, monkeypatch, tmp_path):
    cluster = start_cluster(1)
    cluster.run_statements("CREATE TABLE sales (id int)")
    monkeypatch.chdir(tmp_path)

    def run_failing_command(*arguments):
        result = run_rumordb(*arguments, "--dsn", get_dsn(cluster), check=False)
        assert result.returncode == 1
        assert SECRET_KEY not in result.stderr
        print(result.stderr)
        return result.stderr

    assert "no such file" in run_failing_command("load", "--table", "sales", "s3://lake/missing")
    assert "not a complete backup" in run_failing_command("restore", "s3://lake/missing")
    assert "NoSuchBucket" in run_failing_command("backup", "s3://missing/monday")
    assert "names no bucket" in run_failing_command("backup", "s3://")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "SignatureDoesNotMatch" in run_failing_command("backup", "s3://lake/monday")
    # An empty key is still an explicit one for the client, which then has no other source to ask.
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "")
    assert "has no credentials" in run_failing_command("backup", "s3://lake/monday")
    assert not (tmp_path / "s3:").exists()


def test_certificate_of_the_server_is_verified(start_cluster, storage, monkeypatch, tmp_path):
    cluster = start_cluster(1)
    monkeypatch.delenv("AWS_ALLOW_HTTP")
    monkeypatch.delenv("SSL_CERT_DIR", raising=False)
    monkeypatch.setenv("AWS_ENDPOINT_URL", "https://127.0.0.1:8443")
    arguments = ["export", "--dsn", get_dsn(cluster), "--query", "SELECT 1", "s3://lake/export"]
    monkeypatch.setenv("SSL_CERT_FILE", str(cluster.directory / "config/n0/authority.crt"))
    result = run_rumordb(*arguments, check=False)
    assert "certificate" in result.stderr
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "storage/n0/authority.crt"))
    run_rumordb(*arguments)
    assert count_bytes(storage, "lake/export") > 0
