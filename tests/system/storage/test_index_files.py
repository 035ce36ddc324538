"""Indexes on disk: they need no memory, outlast a crash, and are removed with what they are derived from."""

import random
import shutil
import time
from contextlib import suppress
from pathlib import Path

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.disk_faults import limit_free_space
from support.erasure import run_vacuum

ROW_COUNT, ROWS_PER_INSERT = 300_000, 100_000
CODE_COUNT = 50_021
# `code` has a dictionary, and the other columns have none.
CARD_VALUES = f"n, n * 7919 % {CODE_COUNT}, n * 6700417 % 1000000007, 'label ' || n"
INDEXED_COLUMNS = ("code", "serial", "label")


def create_cards(cluster, row_count=ROW_COUNT):
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE cards (id int PRIMARY KEY, code bigint, serial bigint, label text)"
    )
    for start in range(0, row_count, ROWS_PER_INSERT):
        connection.execute(
            f"INSERT INTO cards SELECT {CARD_VALUES} "
            f"FROM generate_series({start}::bigint, {start + ROWS_PER_INSERT - 1}) n"
        )
    return connection


def create_indexes(connection):
    for column in INDEXED_COLUMNS:
        connection.execute(f"CREATE INDEX by_{column} ON cards ({column})")
    wait_until(lambda: uses_indexes(connection), 120)


def build_conditions(number):
    return [
        f"code = {number * 7919 % CODE_COUNT}",
        f"serial = {number * 6700417 % 1000000007}",
        f"label = 'label {number}'",
    ]


def count_scanned_rows(connection, condition):
    connection.execute(f"SELECT id FROM cards WHERE {condition}")
    return fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")


def uses_indexes(connection):
    return all(count_scanned_rows(connection, one) < 1000 for one in build_conditions(77))


def compare_with_scans(connection, generator):
    for _ in range(5):
        for condition in build_conditions(generator.randrange(ROW_COUNT)):
            query = "SELECT * FROM cards WHERE {} ORDER BY id"
            opaque_condition = f"CASE WHEN {condition} THEN id ELSE -1 END >= 0"
            expected_rows = fetch_rows(connection, query.format(opaque_condition))
            assert fetch_rows(connection, query.format(condition)) == expected_rows, condition


def get_derived_directory(cluster):
    return Path(cluster.nodes[0]["data_directory"], "derived")


def list_index_files(cluster):
    return sorted(get_derived_directory(cluster).glob("*.index*"))


def list_orphans(cluster):
    storage_directory = get_derived_directory(cluster).with_name("storage")
    return [
        path
        for path in list_index_files(cluster)
        if not (storage_directory / f"{path.name.split('-')[0]}.segment").exists()
    ]


def start_indexed_cluster(start_cluster):
    """Start a node whose rows are in one segment file, which a restart does not merge again."""
    cluster = start_cluster(1)
    connection = create_cards(cluster)
    storage_directory = get_derived_directory(cluster).with_name("storage")
    create_indexes(connection)

    def is_checkpointed():
        names = [path.name for path in storage_directory.iterdir()]
        suffixes = [Path(name).suffix for name in names]
        connection.execute("VACUUM")
        return suffixes.count(".segment") == 1 and ".log" not in suffixes

    wait_until(is_checkpointed, 120)
    wait_until(lambda: uses_indexes(connection) and len(list_index_files(cluster)) == 3, 120)
    return cluster


def test_indexes_that_exceed_the_caches_serve_all_rows(start_cluster):
    connection = create_cards(start_cluster(1, memory_mib=256), 3_000_000)
    create_indexes(connection)
    compare_with_scans(connection, random.Random(1))


def test_first_query_after_a_crash_uses_the_same_files(start_cluster):
    cluster = start_indexed_cluster(start_cluster)
    times = {path: path.stat().st_mtime_ns for path in list_index_files(cluster)}
    cluster.kill_nodes()
    for name in ["999999999999-1.index", f"{next(iter(times)).name}.tmp"]:
        (get_derived_directory(cluster) / name).write_bytes(b"left by a crash")
    cluster.start_nodes()
    connection = cluster.connect()
    assert uses_indexes(connection)
    compare_with_scans(connection, random.Random(2))
    assert {path: path.stat().st_mtime_ns for path in list_index_files(cluster)} == times


def zero_pages(paths):
    for path in paths:
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size * 9 // 10))


def truncate_files(paths):
    for path in paths:
        with path.open("r+b") as file:
            file.truncate(path.stat().st_size // 20)


def exchange_contents(paths):
    contents = [path.read_bytes() for path in paths]
    for path, content in zip(paths, contents[1:] + contents[:1], strict=True):
        path.write_bytes(content)


def remove_directory(paths):
    shutil.rmtree(paths[0].parent)


def test_damaged_indexes_change_no_answer_and_are_built_again(start_cluster):
    cluster, generator = start_indexed_cluster(start_cluster), random.Random(3)
    contents = {path: path.read_bytes() for path in list_index_files(cluster)}

    def is_repaired():
        compare_with_scans(connection, generator)
        try:
            return all(path.read_bytes() == content for path, content in contents.items())
        except FileNotFoundError:
            return False

    for damage_files in [zero_pages, truncate_files, exchange_contents, remove_directory]:
        for is_stopped in [True, False] if damage_files != remove_directory else [True]:
            if is_stopped:
                cluster.kill_nodes()
            damage_files(list(contents))
            cluster.start_nodes()
            connection = cluster.connect()
            wait_until(is_repaired, 120)


def test_erasure_removes_the_indexes_of_its_segments_before_it_returns(start_cluster):
    cluster = start_indexed_cluster(start_cluster)
    connection, old_paths = cluster.connect(), list_index_files(cluster)
    connection.execute("DELETE FROM cards WHERE label = 'label 78'")
    assert run_vacuum(connection) == []
    assert not any(path.exists() for path in old_paths)
    wait_until(lambda: uses_indexes(connection), 120)
    compare_with_scans(connection, random.Random(4))


@pytest.mark.parametrize(
    ("statements", "expected_count"),
    [
        (["DROP INDEX by_code"], 2),
        (["ALTER TABLE cards DROP COLUMN label"], 2),
        (["DROP TABLE cards", "PURGE system.recycle_bin", "VACUUM"], 0),
    ],
    ids=["index", "column", "table"],
)
def test_ddl_removes_the_files(start_cluster, statements, expected_count):
    cluster = start_indexed_cluster(start_cluster)
    cluster.run_statements(*statements)
    wait_until(lambda: len(list_index_files(cluster)) == expected_count, 120)
    assert list_orphans(cluster) == []


@pytest.mark.parametrize("removes_directory", [False, True], ids=["files", "directory"])
def test_files_that_are_deleted_beside_a_node_are_closed_and_built_again(
    start_cluster, removes_directory
):
    cluster = start_indexed_cluster(start_cluster)
    connection, paths = cluster.connect(), list_index_files(cluster)
    assert uses_indexes(connection)
    for path in paths:
        path.unlink()
    if removes_directory:
        shutil.rmtree(paths[0].parent, ignore_errors=True)
    process_id = cluster.get_process_ids()[0]

    def has_deleted_file():
        targets = []
        for path in Path(f"/proc/{process_id}/fd").iterdir():
            with suppress(FileNotFoundError):
                targets.append(str(path.readlink()))
        return any(target.endswith(".index (deleted)") for target in targets)

    wait_until(
        lambda: not has_deleted_file() and len(list_index_files(cluster)) >= len(INDEXED_COLUMNS),
        60,
    )
    compare_with_scans(connection, random.Random(6))


def test_indexes_give_way_before_the_recycle_bin_and_return_with_the_space(small_cluster):
    cluster = small_cluster
    connection = create_cards(cluster)
    cluster.run_statements("CREATE TABLE old (id int PRIMARY KEY)", "INSERT INTO old VALUES (1)")
    cluster.run_statements("DROP TABLE old")
    connection.execute("CREATE INDEX ON cards (code)")
    wait_until(lambda: list_index_files(cluster), 120)
    limit_free_space(cluster, 150)
    wait_until(lambda: not list_index_files(cluster), 120)
    compare_with_scans(connection, random.Random(5))
    assert fetch_value(connection, "SELECT count(*) FROM system.recycle_bin") == 1
    (cluster.directory / "other_file").unlink()
    wait_until(lambda: list_index_files(cluster), 120)


def test_repeated_searches_index_the_segments_that_they_do_not_read(start_cluster):
    connection = create_cards(start_cluster(1), 3_000_000)
    for _ in range(40):
        connection.execute("SELECT id FROM cards WHERE serial = 5 AND id < 1000000")

    def has_index():
        """Search so few rows, and so rarely, that polling builds no index of their segment."""
        time.sleep(1)
        return count_scanned_rows(connection, "serial = 5 AND id > 2998000") < 1000

    wait_until(has_index, 120)
