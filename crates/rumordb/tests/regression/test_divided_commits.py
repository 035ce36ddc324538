"""Loads and restores that divide their commits, the limit of grants, and row copies in an upgrade."""

import hashlib
import os

import psycopg
import pytest
from conftest import fetch_rows, fetch_value
from test_backup import back_up_and_restore, load_file


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["primary_key", "hidden_key"])
def test_restore_keeps_each_value_of_a_row_above_the_commit_limit(start_cluster, tmp_path, key):
    source, target = (start_cluster(node_count=1, memory_mib=256) for _ in range(2))
    pages = [f"page_{index}" for index in range(6)]
    columns = ", ".join(f"{page} bytea NOT NULL DEFAULT 'a' CHECK ({page} <> '')" for page in pages)
    connection = source.connect()
    connection.execute(f"CREATE TABLE scans (id int {key}, title text, note text, {columns})")
    connection.execute("INSERT INTO scans (id, title) SELECT generate_series(1, 100), 'title'")
    values = [os.urandom(size) for size in [15_000_000] + [3_900_000] * 5]
    for page, value in zip(pages, values, strict=True):
        connection.execute(f"UPDATE scans SET {page} = %b WHERE id = 50", [value])
    back_up_and_restore(source, target, tmp_path / "backup")
    connection = target.connect()
    query = "SELECT count(*), sum(id), count(title), count(note) FROM scans"
    assert fetch_rows(connection, query) == [(100, 5050, 100, 0)]
    for page, value in zip(pages, values, strict=True):
        digest = fetch_value(connection, f"SELECT md5({page}) FROM scans WHERE id = 50")
        assert digest == hashlib.md5(value).hexdigest()
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == []


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["primary_key", "hidden_key"])
def test_load_with_large_defaults_stores_each_row_once(start_cluster, tmp_path, key):
    """The defaults take 64 MB, and the limit of a commit is 32 MiB."""
    cluster, path = start_cluster(node_count=1, memory_mib=256), tmp_path / "items.csv"
    cluster.run_statements(
        f"CREATE TABLE items (id int {key}, price int, note text DEFAULT '{'x' * 8000}')"
    )
    path.write_text("id,price\n" + "".join(f"{id},2\n" for id in range(8000)))
    result = load_file(cluster, "items", path)
    assert result.returncode == 0, result.stderr
    query = "SELECT count(*), count(DISTINCT id), min(length(note)) FROM items"
    assert fetch_rows(cluster.connect(), query) == [(8000, 8000, 8000)]


def test_load_divides_a_chunk_whose_defaults_exceed_the_commit_limit(start_cluster, tmp_path):
    """The random defaults take 51 MB, and the table has no key that would hide a repeated row."""
    cluster, path = start_cluster(node_count=1, memory_mib=256), tmp_path / "items.csv"
    columns = ", ".join(f"tag_{index} uuid DEFAULT gen_random_uuid()" for index in range(3))
    cluster.run_statements(f"CREATE TABLE items (id int, {columns})")
    path.write_text("id\n" + "".join(f"{id}\n" for id in range(800_000)))
    result = load_file(cluster, "items", path)
    assert result.returncode == 0, result.stderr
    query = "SELECT count(*), sum(id) FROM items"
    assert fetch_rows(cluster.connect(), query) == [(800_000, sum(range(800_000)))]


def test_limit_of_grants_admits_small_and_repeated_grants_and_revocations(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection, roles = cluster.connect(), [f"store_{index}" for index in range(1400)]
    connection.execute("; ".join(f"CREATE ROLE {role}" for role in roles))
    privileges, grantees = "SELECT, INSERT, UPDATE, DELETE", ", ".join(roles)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        for index in range(30):
            connection.execute(f"CREATE TABLE sales_{index} (id int)")
            connection.execute(f"GRANT {privileges} ON sales_{index} TO {grantees}")
    assert index >= 10
    connection.execute(f"GRANT {privileges} ON sales_0 TO {grantees}")
    connection.execute(f"REVOKE {privileges} ON sales_1 FROM {grantees}")
    connection.execute(
        "CREATE ROLE new_store; GRANT ALL ON ALL TABLES IN SCHEMA public TO new_store"
    )
    target = start_cluster(node_count=1, memory_mib=256)
    back_up_and_restore(cluster, target, tmp_path / "backup")
    for node in (cluster, target):
        node.run_statements("ALTER ROLE store_7 LOGIN PASSWORD 'secret'")
        store = node.connect(user="store_7", password="secret")
        assert fetch_rows(store, "TABLE sales_0") == []
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            store.execute("TABLE sales_1")
        assert node.peak_memory_mib <= node.memory_mib
