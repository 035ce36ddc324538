"""Queries and writes of large values stay within the memory limit."""

import os
import time
from contextlib import suppress

import duckdb
import psycopg
import pytest
from support.cluster import fetch_value
from support.connections import capture_error, connect_separate_client, connect_with_token
from support.loading import back_up_and_restore, load_file_with_settings
from support.resources import assert_memory_is_within_limit, create_numbers


def load_large_notes(start_cluster, short_row_count):
    """Return a node of 256 MiB with 1,200 adjacent notes of 256 KiB, and `short_row_count` empty ones."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE notes (store int, id int, note text, PRIMARY KEY (store, id)) DISTRIBUTED BY (store)",
        f"INSERT INTO notes SELECT n, n, '' FROM generate_series(1, {short_row_count}) n",
        *(
            f"""INSERT INTO notes SELECT 0, n, repeat(md5(n::text), 8192)
                FROM generate_series({start}, {start + 9}) n"""
            for start in range(0, 1200, 10)
        ),
    )
    return cluster


def check_note_lengths(cluster, source):
    """Repeat the query while compaction merges the segments."""
    for _ in range(4):
        query = f"SELECT sum(length(note)) FROM {source}"
        assert fetch_value(cluster.connect(), query) == 1200 << 18
        time.sleep(1)
    assert cluster.peak_memory_mib <= 256


def test_update_with_texts_far_larger_than_their_pages_changes_every_row(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=1), tmp_path / "terms.parquet"
    cluster.run_statements(
        "CREATE TABLE items (id bigint PRIMARY KEY, price int, terms text)",
        "INSERT INTO items SELECT id, 1, 'old' FROM generate_series(0, 39999) AS id",
    )
    query = "SELECT id, repeat((id % 5)::text, 2500) AS terms FROM range(40000) AS ids (id)"
    duckdb.sql(query).write_parquet(str(path))
    result = load_file_with_settings(cluster, "items", path)
    assert "loaded 40000 rows" in result.stdout, result.stderr
    query = "SELECT count(*) FROM items WHERE terms = repeat((id % 5)::text, 2500)"
    assert fetch_value(cluster.connect(), query) == 40_000


@pytest.mark.parametrize("short_row_count", [100_000, 0], ids=["small_mean", "control"])
def test_aggregate_reads_adjacent_values_of_10_kib(start_cluster, short_row_count):
    """A vector of these values has 40 MiB."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE notes (store int, id int, note text, PRIMARY KEY (store, id)) DISTRIBUTED BY (store)",
        f"INSERT INTO notes SELECT n, n, '' FROM generate_series(1, {short_row_count}) n",
        *(
            f"""INSERT INTO notes SELECT 0, n, repeat(md5(n::text), 320)
                FROM generate_series({start}, {start + 199}) n"""
            for start in range(0, 16_000, 200)
        ),
    )
    for _ in range(3):
        time.sleep(4)
        length = fetch_value(cluster.connect(), "SELECT sum(length(note)) FROM notes")
        assert length == 16_000 * 10_240
    assert cluster.peak_memory_mib <= 256


@pytest.mark.parametrize("short_row_count", [20_000, 300_000], ids=["large_mean", "small_mean"])
def test_aggregate_of_large_values_reads_all_of_them(start_cluster, short_row_count):
    check_note_lengths(load_large_notes(start_cluster, short_row_count), "notes")


def test_slices_of_large_values_pass_filters_and_joins(start_cluster):
    cluster = load_large_notes(start_cluster, 300_000)
    cluster.run_statements(
        "CREATE TABLE tags (id int, tag int)",
        "INSERT INTO tags SELECT id, tag FROM generate_series(0, 1199) id, generate_series(1, 2) tag",
    )
    connection = cluster.connect()
    connection.execute("CALL rumordb.wait_until_visible()")
    expected_values = {
        "SELECT sum(id) FROM notes WHERE length(note) > id + 261544 AND id >= 0": sum(range(600)),
        "SELECT sum(length(note) * tag) FROM notes JOIN tags USING (id)": 3600 << 18,
    }
    for query, expected_value in expected_values.items():
        assert fetch_value(connection, query) == expected_value, query
    assert cluster.peak_memory_mib <= 256


def test_distinct_aggregate_reads_adjacent_large_values(start_cluster):
    query = "SELECT count(DISTINCT length(note) + id) FROM notes WHERE id <= 1199 AND store = 0"
    assert fetch_value(load_large_notes(start_cluster, 300_000).connect(), query) == 1200


@pytest.mark.xfail(reason="a known issue")
def test_window_reads_adjacent_large_values(start_cluster):
    query = "SELECT sum(size) FROM (SELECT max(length(note)) OVER (PARTITION BY id) AS size FROM notes) sizes"
    assert fetch_value(load_large_notes(start_cluster, 300_000).connect(), query) == 2399 << 18


def test_plain_scan_divides_a_batch_of_adjacent_large_values(start_cluster):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    with cluster.connect().cursor().copy("COPY notes FROM STDIN") as copy:
        for key in range(100_000):
            copy.write_row((key, f"{key:08}" * 32768 if key < 1200 else ""))
    check_note_lengths(cluster, "(SELECT note FROM notes LIMIT 999999) t")


def test_fused_scan_of_adjacent_large_values_stays_within_memory_limit(start_cluster):
    cluster = load_large_notes(start_cluster, 300_000)
    with suppress(psycopg.errors.OutOfMemory):
        assert fetch_value(cluster.connect(), "SELECT sum(length(note)) FROM notes") == 1200 << 18
    assert cluster.peak_memory_mib <= 256


@pytest.mark.xfail_cases("one_row", reason="a known issue")
@pytest.mark.parametrize("row_count", [1, 16], ids=["one_row", "control"])
def test_concurrent_updates_of_large_values_stay_within_the_memory_limit(start_cluster, row_count):
    """Each of 16 transactions has read the empty row, and sets another column to 10 MB."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    columns = [f"page_{index}" for index in range(16)]
    cluster.run_statements(
        f"CREATE TABLE documents (id int PRIMARY KEY, {' text, '.join(columns)} text)",
        f"INSERT INTO documents (id) SELECT generate_series(0, {row_count - 1})",
    )
    connections = [connect_separate_client(cluster, 0) for _ in columns]
    for connection in connections:
        connection.execute("BEGIN; SELECT count(*) FROM documents")
    with suppress(psycopg.OperationalError):
        for index, (connection, column) in enumerate(zip(connections, columns, strict=True)):
            connection.execute(
                f"UPDATE documents SET {column} = %s WHERE id = {index % row_count}",
                [os.urandom(5_000_000).hex()],
            )
            connection.execute("COMMIT")
        connections[-1].execute("SELECT length(page_0) FROM documents WHERE id = 0")
    assert cluster.peak_memory_mib <= cluster.memory_mib


@pytest.mark.parametrize(
    "call",
    [
        "string_agg(label, ',') FILTER (WHERE id < 500) OVER ()",
        "first_value(CASE WHEN id = 1 THEN ARRAY[repeat(label, 1000)] END) OVER (ORDER BY id)",
    ],
)
def test_window_function_that_copies_one_large_value_stays_within_memory_limit(start_cluster, call):
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 50_000)
    error = capture_error(
        cluster.connect(), f"SELECT count(x) FROM (SELECT {call} AS x FROM numbers) t"
    )
    assert_memory_is_within_limit(cluster)
    assert error is None or error.sqlstate == "53200"


def test_query_after_update_of_wide_rows_stays_within_memory_limit(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=512)
    cluster.run_statements(
        "CREATE TABLE pages (id int PRIMARY KEY, rank int, body text)",
        "INSERT INTO pages SELECT g, 1, repeat(md5(g::text), 150) FROM generate_series(1, 25000) g",
    )
    error = capture_error(
        cluster.connect(), "BEGIN; UPDATE pages SET rank = 3; SELECT sum(rank) FROM pages"
    )
    assert_memory_is_within_limit(cluster)
    assert error is None or error.sqlstate == "53200"


@pytest.mark.parametrize("row_count", [1, 12], ids=["one_row", "control"])
def test_updates_of_large_values_stay_within_the_memory_limit(start_cluster, row_count):
    """Each of 12 statements sets another column to 10 MB. A statement may be refused."""
    cluster = start_cluster(memory_mib=256)
    columns = [f"page_{index}" for index in range(12)]
    cluster.run_statements(
        f"CREATE TABLE documents (id int PRIMARY KEY, {' text, '.join(columns)} text)",
        f"INSERT INTO documents (id) SELECT generate_series(0, {row_count - 1})",
    )
    connection = connect_with_token(cluster, 0)
    for index, column in enumerate(columns):
        with suppress(psycopg.OperationalError):
            connection.execute(
                f"UPDATE documents SET {column} = %s WHERE id = {index % row_count}",
                [os.urandom(5_000_000).hex()],
            )
    assert cluster.peak_memory_mib <= cluster.memory_mib


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE documents SET {0} = repeat('x', 10000000) WHERE id = 1",
        "UPDATE documents SET {0} = repeat('x', 10000000)",
        (
            "INSERT INTO documents (id, {0}) VALUES (1, repeat('x', 10000000)) "
            "ON CONFLICT (id) DO UPDATE SET {0} = excluded.{0}"
        ),
    ],
    ids=["by_key", "scan", "upsert"],
)
def test_row_grows_up_to_an_eighth_of_the_memory_limit(start_cluster, statement):
    """Three values of 10 MB fit in 32 MiB and can be replaced. A fourth fits once one is removed."""
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    connection.execute(
        "CREATE TABLE documents (id int PRIMARY KEY, a text, b text, c text, d text)"
    )
    connection.execute("INSERT INTO documents (id) VALUES (1)")
    for column in "abca":
        connection.execute(statement.format(column))
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="too big"):
        connection.execute(statement.format("d"))
    connection.execute("UPDATE documents SET a = NULL WHERE id = 1")
    assert connection.execute(statement.format("d")).rowcount == 1


@pytest.mark.xfail(reason="a known issue")
def test_backup_of_grown_rows_stays_within_the_memory_limit(start_cluster, tmp_path):
    """Each of two rows grows to 54 MB."""
    source, target = (start_cluster(node_count=1, memory_mib=256) for _ in range(2))
    columns, connection = ", ".join(f"page_{index} bytea" for index in range(8)), source.connect()
    connection.execute(f"CREATE TABLE scans (id int PRIMARY KEY, {columns})")
    for key in range(2):
        connection.execute("INSERT INTO scans VALUES (%s, %b)", [key, os.urandom(27_000_000)])
        for index in range(1, 8):
            statement = f"UPDATE scans SET page_{index} = %b WHERE id = {key}"
            connection.execute(statement, [os.urandom(3_900_000)])
    back_up_and_restore(source, target, tmp_path / "backup")
    assert_memory_is_within_limit(source)
    assert_memory_is_within_limit(target)
