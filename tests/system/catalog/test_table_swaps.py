"""Renames that replace a table, beside concurrent writes and DDL."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from psycopg.errors import SerializationFailure
from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_lost_values, run_interleaved
from support.connections import (
    connect_as_own_client,
    connect_two_clients,
    pass_token,
    run_until_visible,
)
from support.datasets import CREATE_ITEMS, SELECT_ITEMS, start_with_items_and_archive
from support.network_faults import connect_across_partition, heal_partition
from support.renames import (
    COUNT_ARCHIVE,
    MIGRATIONS,
    PUBLICATION,
    ROTATION_SETUP,
    STAGING_SETUP,
    TWO_TABLE_ROTATION,
    TWO_TABLE_SETUP,
)

BUILD = [
    "CREATE TABLE staging (id int PRIMARY KEY, stock int)",
    "INSERT INTO staging SELECT * FROM items",
]
SWAP = ["DROP TABLE items", "ALTER TABLE staging RENAME TO items"]


@pytest.fixture
def cluster(start_cluster):
    return start_with_items_and_archive(start_cluster)


def publish_across_partition(start_cluster, cleanup, is_cleanup_last):
    cluster, first, second = connect_across_partition(start_cluster, STAGING_SETUP)
    first.execute(PUBLICATION if is_cleanup_last else cleanup)
    second.execute(cleanup if is_cleanup_last else PUBLICATION)
    heal_partition(cluster, first, second)
    return first


@pytest.mark.parametrize("is_one_transaction", [True, False], ids=["one_transaction", "control"])
def test_drop_does_not_conflict_with_the_rename_of_its_session(start_cluster, is_one_transaction):
    job, _ = connect_two_clients(
        start_cluster, "CREATE TABLE sales (id int); CREATE TABLE archive (id int)"
    )
    job.execute("INSERT INTO sales VALUES (1)")
    statements = [
        "ALTER TABLE sales RENAME TO old_sales",
        "CREATE TABLE sales (id int)",
        "INSERT INTO archive SELECT * FROM old_sales",
    ]
    for statement in ["; ".join(statements)] if is_one_transaction else statements:
        job.execute(statement)
    run_until_visible(job, "DROP TABLE old_sales")
    assert fetch_rows(job, "SELECT kind FROM system.conflicts") == []


@pytest.mark.parametrize("migration", ["reload", "table_swap"])
def test_write_that_spans_a_table_and_its_replacement_fails(start_cluster, migration):
    writer, migrator = connect_two_clients(start_cluster, CREATE_ITEMS)
    for earlier_statement, statement in [
        (SELECT_ITEMS, "DELETE FROM items WHERE id = 1"),
        (SELECT_ITEMS, "UPDATE items SET stock = 0 WHERE stock > 0"),
        (SELECT_ITEMS, "UPDATE items SET stock = 0 WHERE id = 1 RETURNING *"),
        (SELECT_ITEMS, "INSERT INTO items VALUES (1, 0) ON CONFLICT DO NOTHING"),
        (SELECT_ITEMS, "INSERT INTO items SELECT id + 2, stock FROM items"),
        ("DELETE FROM items", "INSERT INTO items VALUES (3, 30)"),
    ]:
        writer.execute(f"BEGIN; {earlier_statement}")
        run_until_visible(migrator, f"DROP TABLE IF EXISTS old_items; {MIGRATIONS[migration]}")
        with pytest.raises(psycopg.errors.SerializationFailure, match='"items"'):
            writer.execute(statement)
        writer.execute("ROLLBACK")


@pytest.mark.parametrize("first_statement", ["SELECT 1", SELECT_ITEMS])
def test_reload_does_not_append_to_the_table_of_a_concurrent_swap(start_cluster, first_statement):
    loader, migrator = connect_two_clients(start_cluster, CREATE_ITEMS)
    loader.execute(f"BEGIN; {first_statement}; TRUNCATE items")
    run_until_visible(migrator, MIGRATIONS["table_swap"])
    with pytest.raises(psycopg.errors.SerializationFailure):
        loader.execute("INSERT INTO items VALUES (3, 30)")


def test_slow_swap_does_not_replace_a_table_by_a_dropped_one(start_cluster):
    slow_job, fast_job = connect_two_clients(start_cluster, CREATE_ITEMS)
    creation = (
        "CREATE TABLE staging (id int PRIMARY KEY, stock int); INSERT INTO staging VALUES (3, 30)"
    )
    swap = "DROP TABLE items; ALTER TABLE staging RENAME TO items"
    slow_job.execute(f"BEGIN; {creation}")
    for _ in range(2):
        run_until_visible(fast_job, f"{creation}; {swap}")
    with pytest.raises(psycopg.errors.SerializationFailure):
        slow_job.execute(f"{swap}; COMMIT")
    assert fetch_rows(fast_job, SELECT_ITEMS) == [(3, 30)]


@pytest.mark.parametrize("swap_count", [0, 1, 2])
def test_table_exists_after_overlapping_swaps(cluster, swap_count):
    """A slow run of a job that rebuilds a table overlaps `swap_count` other runs. Each run leaves the table."""
    connection, _ = run_interleaved(
        cluster, BUILD, ["BEGIN", *BUILD, *SWAP, "COMMIT"] * swap_count, SWAP
    )
    assert fetch_rows(connection, "SELECT * FROM items") == [(1, 1)]


@pytest.mark.parametrize("has_read", [False, True])
def test_inserts_of_a_transaction_do_not_span_a_table_swap(cluster, has_read):
    """Both inserts of a transaction are in the table or neither is, also if it has read nothing."""
    swap = [
        "BEGIN",
        *BUILD,
        "ALTER TABLE items RENAME TO old_items",
        "ALTER TABLE staging RENAME TO items",
        "COMMIT",
    ]
    connection, _ = run_interleaved(
        cluster,
        [COUNT_ARCHIVE] * has_read + ["INSERT INTO items VALUES (5, 5)"],
        swap,
        ["INSERT INTO items VALUES (6, 6)"],
    )
    assert fetch_value(connection, "SELECT count(*) FROM items WHERE id IN (5, 6)") in (0, 2)


@pytest.mark.parametrize("is_drop_separate", [True, False], ids=["separate_drop", "control"])
def test_publication_of_a_dropped_staging_table_fails(start_cluster, is_drop_separate):
    job, cleanup = connect_two_clients(
        start_cluster, f"{ROTATION_SETUP}; CREATE TABLE staging (id int)"
    )
    statements = ["DROP TABLE orders", "BEGIN"]
    for statement in statements if is_drop_separate else reversed(statements):
        job.execute(statement)
    job.execute("ALTER TABLE staging RENAME TO orders")
    run_until_visible(cleanup, "DROP TABLE IF EXISTS staging")
    with pytest.raises(SerializationFailure):
        job.execute("COMMIT")


CLEANUPS = [
    pytest.param("TRUNCATE staging", id="truncate"),
    pytest.param("DROP TABLE IF EXISTS staging", id="drop"),
]


@pytest.mark.parametrize("is_cleanup_last", [False, True])
@pytest.mark.parametrize("cleanup", CLEANUPS)
def test_later_of_a_publication_and_a_cleanup_fails(start_cluster, cleanup, is_cleanup_last):
    first, second = connect_two_clients(start_cluster, STAGING_SETUP)
    earlier, later = (PUBLICATION, cleanup) if is_cleanup_last else (cleanup, PUBLICATION)
    first.execute(f"BEGIN; {later}")
    run_until_visible(second, earlier)
    with pytest.raises(SerializationFailure):
        first.execute("COMMIT")
    assert fetch_value(first, "TABLE prices") == (200 if is_cleanup_last else 100)


def test_cleanup_that_was_rolled_back_does_not_fail_the_commit(start_cluster):
    first, second = connect_two_clients(start_cluster, STAGING_SETUP)
    first.execute("BEGIN; SAVEPOINT start; TRUNCATE staging; ROLLBACK TO start")
    run_until_visible(second, PUBLICATION)
    first.execute("TRUNCATE staging; COMMIT")
    assert fetch_value(first, "TABLE prices") == 200
    run_until_visible(first, "TRUNCATE prices")
    run_until_visible(second, "ALTER TABLE prices RENAME TO old_prices")
    assert fetch_lost_values(first) == []


@pytest.mark.parametrize(
    "deletion",
    ["DELETE FROM staging", "DELETE FROM staging WHERE cents > 0"],
    ids=["all", "filter"],
)
@pytest.mark.parametrize("is_deletion_last", [False, True])
def test_later_of_a_publication_and_a_deletion_fails(start_cluster, deletion, is_deletion_last):
    first, second = connect_two_clients(start_cluster, STAGING_SETUP)
    earlier, later = (PUBLICATION, deletion) if is_deletion_last else (deletion, PUBLICATION)
    first.execute(f"BEGIN; {later}")
    run_until_visible(second, earlier)
    with pytest.raises(SerializationFailure):
        first.execute("COMMIT")
    assert fetch_value(first, "TABLE prices") == (200 if is_deletion_last else 100)


def test_deletion_just_after_a_publication_keeps_the_published_rows(start_cluster):
    """The node of the deletion receives the publication before its readable cut includes it."""
    cluster = start_cluster()
    cluster.run_statements(STAGING_SETUP)
    publisher, cleaner = [connect_as_own_client(cluster, 0)[0] for _ in range(2)]
    with ThreadPoolExecutor(1) as executor:
        for index in range(20):
            run_until_visible(publisher, f"INSERT INTO staging VALUES ({1000 + index})")
            publication = executor.submit(
                publisher.execute, f"{PUBLICATION}; COMMENT ON TABLE prices IS '{index}'"
            )
            while fetch_value(cleaner, "SELECT obj_description('prices'::regclass)") != str(index):
                pass
            with suppress(SerializationFailure):
                run_until_visible(cleaner, "DELETE FROM staging")
            publication.result()
            assert (1000 + index,) in fetch_rows(publisher, "TABLE prices")


@pytest.mark.parametrize(
    ("statements", "expected_rows"),
    [
        pytest.param("DELETE FROM staging WHERE cents = 200", [], id="by_key"),
        pytest.param("DELETE FROM staging WHERE cents < 0", [(200,)], id="no_rows"),
        pytest.param(
            "SAVEPOINT start; DELETE FROM staging; ROLLBACK TO start", [(200,)], id="savepoint"
        ),
    ],
)
def test_other_deletions_commit_after_a_rename(start_cluster, statements, expected_rows):
    first, second = connect_two_clients(start_cluster, STAGING_SETUP)
    first.execute(f"BEGIN; {statements}")
    run_until_visible(second, "ALTER TABLE staging RENAME TO renamed")
    first.execute("COMMIT")
    assert fetch_rows(first, "TABLE renamed") == expected_rows


def test_deletion_commits_with_its_own_rename_and_beside_other_ddl(start_cluster):
    first, second = connect_two_clients(start_cluster, STAGING_SETUP)
    first.execute("BEGIN; DELETE FROM prices; ALTER TABLE prices RENAME TO old_prices")
    first.execute("ALTER TABLE staging RENAME TO prices; DELETE FROM prices")
    run_until_visible(second, "ALTER TABLE staging ADD note text")
    first.execute("COMMIT")
    assert fetch_rows(first, "SELECT cents FROM prices UNION ALL TABLE old_prices") == []


@pytest.mark.load_sensitive
def test_deletion_beside_an_unreadable_rename_commits_after_a_timeout(start_cluster):
    """The rename at the cut-off node depends on a write of the other side, so no cut includes it."""
    cluster, majority, cleaner = connect_across_partition(start_cluster, STAGING_SETUP)
    publisher, _ = connect_as_own_client(cluster, 2)
    cleaner.execute("BEGIN; DELETE FROM staging")
    majority.execute("INSERT INTO prices VALUES (101)")
    pass_token(majority, publisher)
    publisher.execute("ALTER TABLE staging RENAME TO renamed")
    start_time = time.monotonic()
    cleaner.execute("COMMIT")
    assert time.monotonic() - start_time >= 0.35
    heal_partition(cluster, majority, cleaner)
    pass_token(publisher, majority)
    assert fetch_rows(majority, "TABLE renamed") == []


@pytest.mark.parametrize(
    ("write", "expected_rows"),
    [
        pytest.param("INSERT INTO staging VALUES (201)", [(200,), (201,)], id="insert"),
        pytest.param("DELETE FROM staging; INSERT INTO staging VALUES (201)", [(201,)], id="mixed"),
    ],
)
def test_publication_commits_beside_other_writes(start_cluster, write, expected_rows):
    first, second = connect_two_clients(start_cluster, STAGING_SETUP)
    first.execute(f"BEGIN; {PUBLICATION}")
    run_until_visible(second, write)
    first.execute("COMMIT")
    assert fetch_rows(first, "TABLE prices ORDER BY 1") == expected_rows


def test_publication_commits_after_an_earlier_deletion(start_cluster):
    first, second = connect_two_clients(start_cluster, STAGING_SETUP)
    second.execute("DELETE FROM staging WHERE cents > 0")
    first.execute(f"BEGIN; {PUBLICATION}")
    run_until_visible(second, "SELECT 1")
    first.execute("COMMIT")


@pytest.mark.parametrize("is_cleanup_last", [False, True])
def test_truncate_of_a_concurrently_renamed_table_is_a_conflict(start_cluster, is_cleanup_last):
    connection = publish_across_partition(start_cluster, "TRUNCATE staging", is_cleanup_last)
    assert fetch_lost_values(connection) == [
        ("concurrent_alteration", {"name": "prices"}),
        ("late_write", {"cents": 200}),
    ]


@pytest.mark.parametrize("cleanup", CLEANUPS)
def test_cleanup_behind_a_partition_keeps_the_published_rows(start_cluster, cleanup):
    connection = publish_across_partition(start_cluster, cleanup, True)
    assert ("late_write", {"cents": 200}) in fetch_lost_values(connection)
    query = "SELECT recycled_name FROM system.recycle_bin"
    tables = [fetch_rows(connection, f"TABLE {name}") for (name,) in fetch_rows(connection, query)]
    assert sorted(tables) == [[(100,)], [(200,)]]


@pytest.mark.parametrize("is_deletion_last", [False, True])
def test_deletion_behind_a_partition_keeps_the_published_rows(start_cluster, is_deletion_last):
    connection = publish_across_partition(start_cluster, "DELETE FROM staging", is_deletion_last)
    connection.execute("VACUUM")
    [(kind, lost_values)] = fetch_lost_values(connection)
    assert (kind, lost_values) == ("late_write", {"cents": 200})
    connection.execute("INSERT INTO prices VALUES (%(cents)s)", lost_values)
    assert fetch_rows(connection, "TABLE prices") == [(200,)]


@pytest.mark.parametrize(
    "swap", [TWO_TABLE_ROTATION, "TRUNCATE orders, lines"], ids=["rename", "truncate"]
)
@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO lines VALUES (2)",
        "ALTER TABLE orders ADD note text; INSERT INTO orders VALUES (2)",
    ],
    ids=["second_table", "own_alteration"],
)
def test_transaction_does_not_span_a_swap_of_two_tables(start_cluster, swap, write):
    job, writer = connect_two_clients(
        start_cluster, f"{TWO_TABLE_SETUP}; CREATE TABLE other (id int)"
    )
    writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
    run_until_visible(job, swap)
    writer.execute("INSERT INTO other VALUES (1)")
    with pytest.raises(SerializationFailure):
        writer.execute(write)
