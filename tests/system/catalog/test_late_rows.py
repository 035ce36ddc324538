"""Rows that commit under the former name of a renamed table are stored or listed."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg.errors import DuplicateTable
from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_lost_values, list_conflicts
from support.connections import (
    connect_as_own_client,
    connect_two_clients,
    pass_token,
    run_all_until_visible,
    run_until_visible,
)
from support.datasets import FILLED_SETUP
from support.network_faults import connect_across_partition, heal_partition
from support.renames import (
    ARCHIVE_OLD_ORDERS,
    DROP_OLD_ORDERS,
    LATE_ROW_CONFLICTS,
    ROTATION,
    ROTATION_SETUP,
    SWAP,
    rotate_beside_writer,
)
from support.upgrades import COMMIT_629D09A, start_previous_cluster, upgrade_nodes

SWAP_SETUP = "; ".join(
    f"CREATE TABLE {name} (id int PRIMARY KEY)"
    for name in ("orders", "lines", "new_orders", "new_lines", "archive", "job_log")
)
SWAP_TEMPLATE = "ALTER TABLE {0} RENAME TO old_{0}; ALTER TABLE new_{0} RENAME TO {0}"
LOG_ROW_COUNT = "INSERT INTO job_log SELECT count(*) FROM {}"


@pytest.fixture
def connections(start_cluster):
    """Two autocommit connections of different roles at different nodes."""
    cluster = start_cluster()
    cluster.create_roles("first_role", "second_role")
    return cluster.connect(0, "first_role"), cluster.connect(1, "second_role")


@pytest.mark.parametrize("has_token", [True, False], ids=["token", "no_token"])
@pytest.mark.parametrize("rotation", [ROTATION, SWAP], ids=["rotation", "swap"])
def test_late_row_is_listed_if_each_step_has_its_own_connection(start_cluster, rotation, has_token):
    cluster = start_cluster()
    cluster.run_statements(FILLED_SETUP)
    writer = connect_as_own_client(cluster, 1)[0] if has_token else cluster.connect(1)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    cluster.run_statements(rotation)
    cluster.run_statements(ARCHIVE_OLD_ORDERS, index=2)
    run_until_visible(writer, "COMMIT")
    cluster.run_statements(DROP_OLD_ORDERS)
    assert fetch_lost_values(cluster.connect()) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize(
    "statement",
    ["SELECT count(*) FROM old_orders", "TABLE old_orders", "COMMENT ON TABLE old_orders IS 'old'"],
    ids=["count", "scan", "comment"],
)
def test_late_row_is_listed_after_a_further_statement(start_cluster, statement):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    run_until_visible(job, ARCHIVE_OLD_ORDERS)
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, statement)
    run_until_visible(job, DROP_OLD_ORDERS)
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


def test_row_that_commits_during_the_rotating_transaction_is_the_only_conflict(start_cluster):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    job.execute(f"BEGIN; {ROTATION}; {ARCHIVE_OLD_ORDERS}")
    run_until_visible(writer, "INSERT INTO orders VALUES (2)")
    run_until_visible(job, "COMMIT")
    run_until_visible(job, DROP_OLD_ORDERS)
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


def test_late_row_that_the_copy_has_read_is_listed_too(start_cluster):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, ARCHIVE_OLD_ORDERS)
    run_until_visible(job, DROP_OLD_ORDERS)
    assert fetch_rows(job, "TABLE archive ORDER BY 1") == [(1,), (2,)]
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize("has_query", [True, False], ids=["query", "late_writer"])
def test_rows_under_the_new_name_are_no_conflicts(start_cluster, has_query):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    writer.execute("BEGIN" if has_query else "BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, "ALTER TABLE orders RENAME TO sales")
    if has_query:
        run_until_visible(job, "INSERT INTO archive TABLE sales")
    run_until_visible(writer, "COMMIT")
    run_until_visible(writer, "INSERT INTO sales VALUES (3)")
    run_until_visible(job, "TRUNCATE sales")
    assert fetch_lost_values(job) == ([] if has_query else LATE_ROW_CONFLICTS)


def test_removal_of_a_table_in_use_under_its_new_name_lists_only_the_late_row(start_cluster):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, "ALTER TABLE orders RENAME TO sales")
    job.execute("TABLE sales")
    run_until_visible(writer, "COMMIT")
    for start in range(100, 20_000, 1000):
        writer.execute(f"INSERT INTO sales SELECT generate_series({start}, {start + 999})")
    run_until_visible(writer, "SELECT 1")
    run_until_visible(job, "TRUNCATE sales")
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


def test_row_of_a_cut_off_writer_is_listed_by_a_drop_after_the_heal(start_cluster):
    cluster, job, writer = connect_across_partition(start_cluster, FILLED_SETUP)
    writer.execute("INSERT INTO orders VALUES (2)")
    job.execute(ROTATION)
    job.execute("TABLE old_orders")
    heal_partition(cluster, job, writer)
    run_until_visible(job, DROP_OLD_ORDERS)
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize(("writer_count", "swap_count"), [(3, 5), (1, 30)])
def test_each_row_of_continuous_writers_is_stored_or_listed(
    start_cluster, writer_count, swap_count
):
    cluster = start_cluster()
    cluster.run_statements(ROTATION_SETUP)
    job, _ = connect_as_own_client(cluster, 0)
    is_finished, ids = threading.Event(), itertools.count()

    def insert_rows(index):
        writer, _ = connect_as_own_client(cluster, index)
        while not is_finished.is_set():
            writer.execute("BEGIN")
            writer.execute(f"INSERT INTO orders VALUES ({next(ids)})")
            is_finished.wait(0.1 * index)
            writer.execute("COMMIT")
        run_until_visible(writer, "SELECT 1")

    ids_before_swaps = set()
    with ThreadPoolExecutor(3) as executor:
        writes = executor.map(insert_rows, range(writer_count))
        try:
            for statement in [
                SWAP,
                ARCHIVE_OLD_ORDERS,
                "SELECT count(*) FROM old_orders",
                DROP_OLD_ORDERS,
            ] * swap_count:
                if statement == SWAP:
                    ids_before_swaps.update(id for (id,) in fetch_rows(job, "TABLE orders"))
                run_until_visible(job, statement)
        finally:
            is_finished.set()
        list(writes)
    stored_ids = [id for (id,) in fetch_rows(job, "TABLE archive UNION ALL TABLE orders")]
    listed_ids = [values["id"] for _, values in fetch_lost_values(job)]
    assert len(set(stored_ids)) == len(stored_ids) and len(set(listed_ids)) == len(listed_ids)
    assert set(stored_ids + listed_ids) == set(range(next(ids)))
    # Only a row that the rename has not seen may be both stored and listed.
    current_ids = {id for (id,) in fetch_rows(job, "TABLE orders")}
    assert ids_before_swaps and (ids_before_swaps | current_ids).isdisjoint(listed_ids)


def test_reload_whose_creation_has_lost_fails_at_its_first_write(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, "CREATE TABLE sales (id int)")
    for connection in (first, second):
        connection.execute("DROP TABLE sales")
        connection.execute("CREATE TABLE sales (id int)")
    heal_partition(cluster, first, second)
    with pytest.raises(DuplicateTable):
        first.execute("INSERT INTO sales VALUES (1)")
    pass_token(first, second)
    second.execute("INSERT INTO sales VALUES (1)")
    assert fetch_value(second, "SELECT count(*) FROM sales") == 1


def test_reload_writes_after_its_own_truncations(start_cluster):
    job, _ = connect_two_clients(start_cluster, "CREATE TABLE sales (id int)")
    job.execute("DROP TABLE sales; CREATE TABLE sales (id int); TRUNCATE sales; TRUNCATE sales")
    job.execute("INSERT INTO sales VALUES (1)")
    assert fetch_rows(job, "TABLE sales") == [(1,)]


def test_late_row_is_listed_by_a_deletion_after_the_copy(start_cluster):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    assert rotate_beside_writer(
        job, writer, [ROTATION, ARCHIVE_OLD_ORDERS], "DELETE FROM old_orders"
    )


@pytest.mark.parametrize("delay_seconds", [0, 11], ids=["recent_row", "old_row"])
def test_row_of_a_cut_off_writer_is_listed_by_a_drop_of_another_connection(
    start_cluster, delay_seconds
):
    cluster, job, writer = connect_across_partition(start_cluster, FILLED_SETUP)
    writer.execute("INSERT INTO orders VALUES (2)")
    time.sleep(delay_seconds)
    job.execute(ROTATION)
    job.execute(ARCHIVE_OLD_ORDERS)
    heal_partition(cluster, job, writer)
    cleanup, _ = connect_as_own_client(cluster, 0)
    pass_token(job, cleanup)
    run_until_visible(cleanup, DROP_OLD_ORDERS)
    assert fetch_lost_values(cleanup) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize("copy", [ARCHIVE_OLD_ORDERS, "TABLE old_orders"], ids=["copy", "export"])
def test_late_row_is_listed_after_a_large_write_under_the_new_name(start_cluster, copy):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    large_write = "INSERT INTO old_orders SELECT generate_series(100, 20000)"
    statements = [ROTATION, "SELECT count(*) FROM old_orders", large_write, copy]
    assert rotate_beside_writer(job, writer, statements) == LATE_ROW_CONFLICTS


def test_late_row_is_listed_after_a_large_write_that_follows_the_copy(start_cluster):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    large_write = "INSERT INTO old_orders SELECT generate_series(100, 20000)"
    assert (
        rotate_beside_writer(job, writer, [ROTATION, ARCHIVE_OLD_ORDERS, large_write])
        == LATE_ROW_CONFLICTS
    )


def test_late_row_of_a_transaction_with_ddl_is_listed(start_cluster):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    writer.execute("BEGIN; CREATE TABLE report (id int)")
    assert rotate_beside_writer(job, writer, [ROTATION, ARCHIVE_OLD_ORDERS]) == LATE_ROW_CONFLICTS


def test_deletion_of_copied_rows_lists_only_the_late_row(start_cluster):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, ARCHIVE_OLD_ORDERS)
    run_until_visible(writer, "INSERT INTO old_orders VALUES (3)")
    run_until_visible(job, "DELETE FROM old_orders")
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize("has_ddl", [False, True], ids=["rows", "rows_and_ddl"])
def test_write_under_the_new_name_after_an_earlier_read_is_not_late(start_cluster, has_ddl):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    writer.execute("BEGIN; TABLE job_log")
    run_until_visible(job, "ALTER TABLE orders RENAME TO sales")
    job.execute("TABLE sales")
    writer.execute("INSERT INTO sales VALUES (2)")
    if has_ddl:
        writer.execute("CREATE TABLE report (id int)")
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, "TRUNCATE sales")
    assert fetch_lost_values(job) == []


def test_late_writer_has_seen_what_it_reads_after_the_rename(start_cluster):
    job, writer = connect_two_clients(
        start_cluster,
        f"{ROTATION_SETUP}; CREATE TABLE stock (id int PRIMARY KEY, quantity int); "
        "INSERT INTO stock VALUES (1, 1)",
    )
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    for statement in [ROTATION, ARCHIVE_OLD_ORDERS, "UPDATE stock SET quantity = 5 WHERE id = 1"]:
        run_until_visible(job, statement)
    assert fetch_value(writer, "SELECT quantity FROM stock WHERE id = 1") == 5
    writer.execute("UPDATE stock SET quantity = 6 WHERE id = 1")
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, DROP_OLD_ORDERS)
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize("is_drop_separate", [True, False], ids=["separate_drop", "one_commit"])
def test_rotation_commits_beside_a_deletion_of_some_rows(start_cluster, is_drop_separate):
    job, writer = connect_two_clients(
        start_cluster,
        f"{ROTATION_SETUP}; INSERT INTO orders VALUES (1), (2); CREATE TABLE old_orders (id int)",
    )
    statements = [DROP_OLD_ORDERS, "BEGIN"]
    for statement in statements if is_drop_separate else reversed(statements):
        job.execute(statement)
    job.execute(ROTATION)
    run_until_visible(writer, "DELETE FROM orders WHERE id < 2")
    job.execute("COMMIT")
    assert fetch_rows(job, "TABLE old_orders") == [(2,)]


def test_row_that_was_visible_before_the_rename_is_no_conflict(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(ROTATION_SETUP)
    job, writer, cleanup = [connect_as_own_client(cluster, index)[0] for index in range(3)]
    run_until_visible(writer, "INSERT INTO orders VALUES (1)")
    run_until_visible(job, ROTATION)
    run_until_visible(cleanup, DROP_OLD_ORDERS)
    assert fetch_lost_values(cleanup) == []


def test_each_autocommit_row_is_stored_or_listed_if_each_step_has_its_own_connection(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(ROTATION_SETUP)
    is_finished, ids = threading.Event(), itertools.count()

    def insert_rows(index):
        writer, _ = connect_as_own_client(cluster, index)
        while not is_finished.wait(0.002):
            writer.execute(f"INSERT INTO orders VALUES ({next(ids)})")
        run_until_visible(writer, "SELECT 1")

    with ThreadPoolExecutor(2) as executor:
        writes = executor.map(insert_rows, [1, 2])
        try:
            for statement in [SWAP, ARCHIVE_OLD_ORDERS, DROP_OLD_ORDERS] * 8:
                with cluster.connect() as job:
                    job.execute(statement)
                time.sleep(0 if statement == SWAP else 0.2)
        finally:
            is_finished.set()
        list(writes)
    reader = cluster.connect()
    run_until_visible(reader, "SELECT 1")
    stored_ids = {id for (id,) in fetch_rows(reader, "TABLE archive UNION ALL TABLE orders")}
    listed_ids = {values["id"] for _, values in fetch_lost_values(reader)}
    assert stored_ids | listed_ids == set(range(next(ids)))


@pytest.mark.parametrize("is_one_commit", [True, False], ids=["one_commit", "control"])
def test_late_row_is_listed_if_its_transaction_writes_another_swapped_table(
    start_cluster, is_one_commit
):
    job, writer = connect_two_clients(start_cluster, SWAP_SETUP)
    writer.execute("BEGIN; TABLE job_log; INSERT INTO orders VALUES (2)")
    swaps = [SWAP_TEMPLATE.format("orders"), SWAP_TEMPLATE.format("lines")]
    for statement in ["; ".join(swaps)] if is_one_commit else swaps:
        run_until_visible(job, statement)
    run_until_visible(job, "INSERT INTO archive TABLE old_orders")
    writer.execute("INSERT INTO old_lines VALUES (3)")
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, "DROP TABLE old_orders")
    assert fetch_rows(job, "TABLE archive UNION ALL TABLE orders") == []
    assert fetch_lost_values(job) == [("late_write", {"id": 2})]


@pytest.mark.parametrize("is_late", [True, False], ids=["late_write", "control"])
@pytest.mark.parametrize(
    ("removal", "batch_count"),
    [
        pytest.param("DELETE FROM sales WHERE id >= 100", 5, id="delete"),
        pytest.param("TRUNCATE sales", 120, id="truncate"),
    ],
)
def test_removal_lists_no_row_that_its_session_has_inserted_and_read(
    start_cluster, removal, batch_count, is_late
):
    """The table stays in use under its new name. Only row 2 may be listed."""
    job, writer = connect_two_clients(start_cluster, SWAP_SETUP)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    if not is_late:
        run_until_visible(writer, "COMMIT")
    run_until_visible(job, "ALTER TABLE orders RENAME TO sales")
    run_until_visible(job, LOG_ROW_COUNT.format("sales"))
    if is_late:
        run_until_visible(writer, "COMMIT")
    for start in range(100, 100 * (batch_count + 1), 100):
        job.execute(f"INSERT INTO sales SELECT generate_series({start}, {start + 99})")
    assert len(fetch_rows(job, "TABLE sales")) == 100 * batch_count + 1
    run_until_visible(job, removal)
    query = """SELECT count(*) FROM system.conflicts WHERE lost_values <> '{"id": 2}'"""
    assert fetch_value(job, query) == 0


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(["ALTER TABLE old_orders RENAME TO done", "DROP TABLE done"], id="rename"),
        pytest.param([LOG_ROW_COUNT.format("old_orders"), "DELETE FROM old_orders"], id="count"),
        pytest.param(
            ["DELETE FROM old_orders WHERE id < 2", "DELETE FROM old_orders"], id="batches"
        ),
        pytest.param(["DROP TABLE old_orders"], id="control_drop"),
        pytest.param(["DELETE FROM old_orders"], id="control_delete"),
    ],
)
def test_late_row_is_listed_after_a_statement_between_the_copy_and_the_removal(
    start_cluster, statements
):
    job, writer = connect_two_clients(start_cluster, f"{SWAP_SETUP}; INSERT INTO orders VALUES (1)")
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, SWAP_TEMPLATE.format("orders"))
    run_until_visible(job, "INSERT INTO archive TABLE old_orders")
    run_until_visible(writer, "COMMIT")
    for statement in statements:
        run_until_visible(job, statement)
    assert [values for _, values in fetch_lost_values(job)] == [{"id": 2}]


@pytest.mark.xfail_cases("before", reason="a known issue")
@pytest.mark.upgrade
@pytest.mark.parametrize("is_renamed_before_upgrade", [True, False], ids=["before", "control"])
def test_truncate_lists_no_row_that_was_visible_before_a_rename(
    start_cluster, is_renamed_before_upgrade
):
    cluster = start_previous_cluster(start_cluster, SWAP_SETUP, release=COMMIT_629D09A)
    if not is_renamed_before_upgrade:
        upgrade_nodes(cluster, 0, 1, 2)
    run_until_visible(connect_as_own_client(cluster, 1)[0], "INSERT INTO orders VALUES (1)")
    run_until_visible(connect_as_own_client(cluster, 0)[0], "ALTER TABLE orders RENAME TO sales")
    if is_renamed_before_upgrade:
        upgrade_nodes(cluster, 0, 1, 2)
    job, _ = connect_as_own_client(cluster, 0)
    run_until_visible(job, "TRUNCATE sales")
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize(
    "statement", ["INSERT INTO archive VALUES (9)", "SELECT 1"], ids=["other_commit", "control"]
)
def test_row_that_a_copy_has_missed_is_listed_by_a_later_drop(connections, statement):
    job, writer = connections
    run_all_until_visible(
        job, "CREATE TABLE inbox (id int PRIMARY KEY)", "CREATE TABLE archive (id int PRIMARY KEY)"
    )
    writer.execute("BEGIN; INSERT INTO inbox VALUES (1)")
    run_all_until_visible(job, "ALTER TABLE inbox RENAME TO old_inbox; CREATE TABLE inbox (id int)")
    job.execute("INSERT INTO archive SELECT * FROM old_inbox")
    run_all_until_visible(writer, "COMMIT")
    run_all_until_visible(job, statement, "DROP TABLE old_inbox")
    assert list_conflicts(job)
