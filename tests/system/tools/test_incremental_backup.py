"""`rumordb backup --base` and `rumordb restore --table`."""

import json
import shutil

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, get_dsn, run_rumordb, wait_until
from support.loading import load_file, write_random_rows

CHECKSUM_QUERY = "SELECT count(*), sum(id), sum(value % 1000003) FROM sales"


def read_file_sizes(directory):
    """Return the total size of a backup's own files, and that of its files in earlier backups."""
    files = json.loads((directory / "manifest.json").read_text())["backup"]["files"]
    return [
        sum(file["byte_count"] for file in files if file["path"].startswith("..") == is_reused)
        for is_reused in [False, True]
    ]


def start_source(start_cluster, tmp_path):
    """Return a cluster with a table `sales`, and write a full backup `monday` once its merges have ended."""
    source = start_cluster(1, memory_mib=1024)
    source.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, value bigint)")
    write_random_rows(tmp_path / "rows.parquet", 1_000_000)
    assert load_file(source, "sales", tmp_path / "rows.parquet").returncode == 0
    source.run_statements("VACUUM sales")
    dsn, monday, probe = get_dsn(source), tmp_path / "backups/monday", tmp_path / "backups/probe"

    def is_repeatable():
        shutil.rmtree(monday, ignore_errors=True)
        run_rumordb("backup", "--dsn", dsn, monday)
        run_rumordb("backup", "--dsn", dsn, "--base", monday, probe)
        is_unchanged = not list(probe.glob("increments/*/*"))
        shutil.rmtree(probe)
        return is_unchanged

    def has_merged_segment():
        """Loaded rows stay in the log for a second, during which two backups can be equal."""
        return any(path.stat().st_size > 5 << 20 for path in source.directory.rglob("*.segment"))

    wait_until(has_merged_segment, 60)
    wait_until(is_repeatable, 60)
    return source


def test_incremental_backups_store_only_changes_and_restore(start_cluster, tmp_path):
    source, target = start_source(start_cluster, tmp_path), start_cluster(3)
    backups, dsn = tmp_path / "backups", get_dsn(source)
    source.run_statements(
        "INSERT INTO sales VALUES (-1, 1)", "CREATE TABLE items AS SELECT 7 AS id"
    )
    run_rumordb("backup", "--dsn", dsn, "--base", backups / "monday", backups / "tuesday")
    own_size, reused_size = read_file_sizes(backups / "tuesday")
    assert own_size < reused_size / 20
    assert not (backups / "tuesday/tables").exists()
    expected = {"tuesday": fetch_rows(source.connect(), CHECKSUM_QUERY)}
    source.run_statements(
        "DELETE FROM sales WHERE id = 5", "UPDATE sales SET value = 0 WHERE id = 6"
    )
    run_rumordb("backup", "--dsn", dsn, "--base", backups / "tuesday", backups / "wednesday")
    expected["wednesday"] = fetch_rows(source.connect(), CHECKSUM_QUERY)

    moved = backups.rename(tmp_path / "moved")
    for name, rows in expected.items():
        run_rumordb("restore", "--dsn", get_dsn(target), moved / name)
        assert fetch_rows(target.connect(), CHECKSUM_QUERY) == rows
        assert fetch_rows(target.connect(), "SELECT * FROM items") == [(7,)]
        target.run_statements("DROP TABLE sales, items")
    shutil.rmtree(moved / "monday")
    result = run_rumordb("restore", "--dsn", get_dsn(target), moved / "tuesday", check=False)
    assert "the backup is damaged" in result.stderr
    assert "monday" in result.stderr
    assert fetch_rows(target.connect(), "SELECT * FROM system.tables") == []


def test_damaged_file_of_the_base_is_stored_again(start_cluster, tmp_path):
    source, backups = start_source(start_cluster, tmp_path), tmp_path / "backups"
    arguments = ["backup", "--dsn", get_dsn(source), "--base", backups / "monday"]
    result = run_rumordb(*arguments, tmp_path / "elsewhere", check=False)
    assert "must be in the same parent directory" in result.stderr
    path = max(backups.glob("monday/tables/sales/*"), key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.write(b"XXXX")
    assert "is stored again" in run_rumordb(*arguments, backups / "tuesday").stderr
    target = start_cluster(1, memory_mib=1024)
    run_rumordb("restore", "--dsn", get_dsn(target), backups / "tuesday")
    expected = fetch_rows(source.connect(), CHECKSUM_QUERY)
    assert fetch_rows(target.connect(), CHECKSUM_QUERY) == expected


def test_one_table_is_restored_into_the_live_cluster(start_cluster, tmp_path):
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.run_statements(
        "CREATE SCHEMA retail",
        'CREATE TABLE retail."Promotions" (id int PRIMARY KEY, discount int DEFAULT 5 CHECK (discount > 0))',
        'CREATE INDEX by_discount ON retail."Promotions" (discount)',
        'INSERT INTO retail."Promotions" VALUES (1, 10), (2, 20)',
        "CREATE TABLE notes AS SELECT 'a' AS note",
        f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'",
        "GRANT USAGE ON SCHEMA retail TO analyst",
        "GRANT SELECT ON ALL TABLES IN SCHEMA retail TO analyst",
    )
    run_rumordb("backup", "--dsn", get_dsn(cluster), directory)
    shutil.rmtree(directory / "tables/notes")
    cluster.run_statements('DELETE FROM retail."Promotions" WHERE id = 1')

    def restore_table(name, *options):
        arguments = ["--dsn", get_dsn(cluster), "--table", name, *options, directory]
        return run_rumordb("restore", *arguments, check=False)

    assert "its tables are: notes, retail.Promotions" in restore_table("missing").stderr
    assert "nothing was restored" in restore_table('retail."Promotions"').stderr
    result = restore_table('retail."Promotions"', "--as", "recovery.promotions")
    assert result.stdout.startswith("restored 2 rows of 1 tables"), result.stderr
    connection = cluster.connect()
    connection.execute("INSERT INTO recovery.promotions (id) VALUES (3)")
    rows = fetch_rows(connection, "SELECT * FROM recovery.promotions ORDER BY id")
    assert rows == [(1, 10), (2, 20), (3, 5)]
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("INSERT INTO recovery.promotions VALUES (4, 0)")

    cluster.run_statements('DROP TABLE retail."Promotions"')
    assert restore_table("retail.Promotions").returncode == 0
    assert fetch_rows(connection, 'SELECT count(*) FROM retail."Promotions"') == [(2,)]
    query = "SELECT tablename FROM pg_indexes WHERE indexname = 'by_discount'"
    assert fetch_rows(connection, query) == [("Promotions",)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.connect(role="analyst").execute('SELECT * FROM retail."Promotions"')
