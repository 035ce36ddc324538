"""Table swaps, rotations and reload scripts beside concurrent statements."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from conftest import fetch_rows, fetch_value
from psycopg.errors import SerializationFailure
from test_definitions import (
    connect_across_partition,
    connect_as_own_client,
    connect_two_clients,
    fetch_lost_values,
    heal_partition,
    pass_token,
    run_until_visible,
)

STAGING_SETUP = (
    "CREATE TABLE prices (cents int PRIMARY KEY); INSERT INTO prices VALUES (100); "
    "CREATE TABLE staging (cents int PRIMARY KEY); INSERT INTO staging VALUES (200)"
)
PUBLICATION = (
    "DROP TABLE prices; ALTER TABLE staging RENAME TO prices; "
    "CREATE TABLE staging (cents int PRIMARY KEY)"
)
CLEANUPS = [
    pytest.param("TRUNCATE staging", id="truncate"),
    pytest.param("DROP TABLE IF EXISTS staging", id="drop"),
]
ORDER_SETUP = "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY)"
ROTATION = (
    f"ALTER TABLE orders RENAME TO old_orders; ALTER TABLE lines RENAME TO old_lines; {ORDER_SETUP}"
)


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


def publish_across_partition(start_cluster, cleanup, is_cleanup_last):
    cluster, first, second = connect_across_partition(start_cluster, STAGING_SETUP)
    first.execute(PUBLICATION if is_cleanup_last else cleanup)
    second.execute(cleanup if is_cleanup_last else PUBLICATION)
    heal_partition(cluster, first, second)
    return first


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


@pytest.mark.parametrize("swap", [ROTATION, "TRUNCATE orders, lines"], ids=["rename", "truncate"])
@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO lines VALUES (2)",
        "ALTER TABLE orders ADD note text; INSERT INTO orders VALUES (2)",
    ],
    ids=["second_table", "own_alteration"],
)
def test_transaction_does_not_span_a_swap_of_two_tables(start_cluster, swap, write):
    job, writer = connect_two_clients(start_cluster, f"{ORDER_SETUP}; CREATE TABLE other (id int)")
    writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
    run_until_visible(job, swap)
    writer.execute("INSERT INTO other VALUES (1)")
    with pytest.raises(SerializationFailure):
        writer.execute(write)


@pytest.mark.parametrize("removal", ["DROP TABLE", "TRUNCATE"])
def test_row_that_commits_after_the_copy_of_a_rotated_table_is_listed(start_cluster, removal):
    job, writer = connect_two_clients(
        start_cluster,
        f"{ORDER_SETUP}; CREATE TABLE archive (id int); INSERT INTO orders VALUES (1)",
    )
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    job.execute("INSERT INTO archive SELECT * FROM old_orders")
    run_until_visible(writer, "COMMIT")
    job.execute(f"{removal} old_orders")
    assert fetch_rows(job, "TABLE archive") == [(1,)]
    assert fetch_lost_values(job) == [("late_write", {"id": 2})]


def test_reload_script_on_both_sides_of_a_partition_counts_once(start_cluster):
    cluster, first, second = connect_across_partition(
        start_cluster, "CREATE TABLE existing (cents int); CREATE TABLE rotated (cents int)"
    )
    expected_totals = {"existing": 30, "absent": 30, "rotated": 60}
    for connection in (first, second):
        connection.execute("DROP TABLE IF EXISTS existing, absent")
        connection.execute("ALTER TABLE rotated RENAME TO old_rotated")
        for name in expected_totals:
            connection.execute(f"CREATE TABLE {name} (cents int)")
            connection.execute(f"INSERT INTO {name} VALUES (30)")
    heal_partition(cluster, first, second)
    for name, total in expected_totals.items():
        assert fetch_value(first, f"SELECT sum(cents) FROM {name}") == total, name
    conflicts = [(kind, values["cents"]) for kind, values in fetch_lost_values(first)]
    assert conflicts == [("dropped_table", 30)] * 2


def test_insert_of_the_default_beside_the_drop_of_an_added_column_is_listed(start_cluster):
    migration, writer = connect_two_clients(
        start_cluster, "CREATE TABLE items (id int PRIMARY KEY)"
    )
    writer.execute("BEGIN; INSERT INTO items VALUES (1)")
    run_until_visible(migration, "ALTER TABLE items ADD pack_size int NOT NULL DEFAULT 1")
    migration.execute("BEGIN; ALTER TABLE items DROP pack_size")
    run_until_visible(writer, "COMMIT; INSERT INTO items VALUES (2, 1)")
    run_until_visible(migration, "COMMIT; INSERT INTO items VALUES (3)")
    assert fetch_rows(writer, "SELECT kind, primary_key, lost_values FROM system.conflicts") == [
        ("dropped_column", '{"id": 2}', '{"pack_size": 1}')
    ]
