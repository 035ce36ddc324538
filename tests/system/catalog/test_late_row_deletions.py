"""Deleting a row that was written under the former name of its table lists a conflict."""

import pytest
from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_lost_values
from support.connections import (
    connect_as_own_client,
    connect_separate_client,
    connect_two_clients,
    pass_token,
    run_until_visible,
)
from support.datasets import FILLED_SETUP
from support.network_faults import connect_across_partition, heal_partition
from support.renames import (
    ARCHIVE_OLD_ORDERS,
    DELETE_OLD_ORDERS,
    DROP_OLD_ORDERS,
    FILLED_ROTATION_SETUP,
    LATE_ROW_CONFLICTS,
    ROTATION,
    rotate_beside_writer,
)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param([DELETE_OLD_ORDERS], id="delete"),
        pytest.param(
            [f"{DELETE_OLD_ORDERS} WHERE id < 2", DELETE_OLD_ORDERS], id="delete_in_batches"
        ),
        pytest.param(
            ["ALTER TABLE old_orders RENAME TO done", "DROP TABLE done"], id="second_rename"
        ),
    ],
)
def test_late_row_is_listed_by_a_connection_without_a_read(start_cluster, statements):
    cluster = start_cluster()
    cluster.run_statements(FILLED_ROTATION_SETUP)
    job, writer, cleanup = [connect_as_own_client(cluster, index)[0] for index in range(3)]
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    run_until_visible(job, ARCHIVE_OLD_ORDERS)
    run_until_visible(writer, "COMMIT")
    pass_token(job, cleanup)
    for statement in statements:
        cleanup.execute(statement, prepare=True)
    assert fetch_lost_values(cleanup) == LATE_ROW_CONFLICTS


def test_deletion_lists_only_the_late_rows_that_it_deletes(start_cluster):
    job, writer = connect_two_clients(start_cluster, FILLED_ROTATION_SETUP)
    assert (
        rotate_beside_writer(
            job, writer, [ROTATION, ARCHIVE_OLD_ORDERS], f"{DELETE_OLD_ORDERS} WHERE id < 2"
        )
        == []
    )
    run_until_visible(job, DELETE_OLD_ORDERS)
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS
    run_until_visible(job, "DELETE FROM system.conflicts")
    run_until_visible(job, "INSERT INTO old_orders VALUES (2)")
    run_until_visible(job, DELETE_OLD_ORDERS)
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize(
    "transfer",
    [f"{ARCHIVE_OLD_ORDERS}; {DELETE_OLD_ORDERS}", f"{DELETE_OLD_ORDERS} RETURNING *"],
    ids=["copy", "returning"],
)
def test_deletion_lists_a_late_row_that_its_transaction_has_copied(start_cluster, transfer):
    job, writer = connect_two_clients(start_cluster, FILLED_ROTATION_SETUP)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    run_until_visible(job, transfer)
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, transfer)
    assert fetch_rows(job, "TABLE old_orders") == []
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize("removal", [DELETE_OLD_ORDERS, DROP_OLD_ORDERS], ids=["delete", "drop"])
def test_late_update_is_listed_without_the_later_writes_of_its_node(start_cluster, removal):
    job, writer = connect_two_clients(
        start_cluster,
        "CREATE TABLE orders (code text, id int, cents numeric, PRIMARY KEY (id, code)); "
        "INSERT INTO orders VALUES ('a', 1, 1), ('b', 2, 2)",
    )
    writer.execute("BEGIN; UPDATE orders SET cents = 7 WHERE (id, code) = (1, 'a')")
    run_until_visible(job, ROTATION)
    job.execute("TABLE old_orders")
    run_until_visible(writer, "COMMIT")
    run_until_visible(writer, "INSERT INTO old_orders VALUES ('c', 3, 3)")
    run_until_visible(job, removal)
    assert [values["cents"] for _, values in fetch_lost_values(job)] == [7]


@pytest.mark.parametrize("removal", [DELETE_OLD_ORDERS, DROP_OLD_ORDERS], ids=["delete", "drop"])
def test_large_late_rows_are_listed_before_and_after_a_vacuum(start_cluster, removal):
    job, writer = connect_two_clients(
        start_cluster, "CREATE TABLE orders (id int PRIMARY KEY, note text)"
    )
    writer.execute(
        "BEGIN; INSERT INTO orders SELECT i, repeat('x', 10000) FROM generate_series(1, 1000) s (i)"
    )
    run_until_visible(job, ROTATION)
    job.execute("TABLE old_orders")
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, removal)
    query = "SELECT count(*), sum(length(lost_values) / 10000) FROM system.conflicts"
    assert fetch_rows(job, query) == [(1000, 1000)]
    job.execute("VACUUM")
    assert fetch_rows(job, query) == [(1000, 1000)]


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(["SELECT count(*) FROM old_orders", DROP_OLD_ORDERS], id="count"),
        pytest.param([DELETE_OLD_ORDERS], id="delete"),
        pytest.param([DROP_OLD_ORDERS], id="control"),
    ],
)
def test_row_from_before_the_rename_is_listed_if_another_connection_has_made_the_copy(
    start_cluster, statements
):
    cluster, job, writer = connect_across_partition(start_cluster, FILLED_ROTATION_SETUP)
    writer.execute("INSERT INTO orders VALUES (2)")
    job.execute(ROTATION)
    job.execute(ARCHIVE_OLD_ORDERS)
    heal_partition(cluster, job, writer)
    cleanup, _ = connect_as_own_client(cluster, 0)
    pass_token(job, cleanup)
    for statement in statements:
        run_until_visible(cleanup, statement)
    assert [values for _, values in fetch_lost_values(cleanup)] == [{"id": 2}]


@pytest.mark.parametrize("has_read", [True, False], ids=["earlier_reads", "no_read"])
def test_deletion_lists_a_late_row_whatever_its_connection_has_read(start_cluster, has_read):
    """The connection has made no copy. Only the first of its two reads lacks the row."""
    job, writer = connect_two_clients(start_cluster, FILLED_ROTATION_SETUP)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    if has_read:
        assert fetch_value(job, "SELECT count(*) FROM old_orders") == 1
    run_until_visible(writer, "COMMIT")
    pass_token(writer, job)
    if has_read:
        assert fetch_value(job, "SELECT count(*) FROM old_orders") == 2
    assert job.execute(f"{DELETE_OLD_ORDERS} WHERE id > 1").rowcount == 1
    assert fetch_lost_values(job) == LATE_ROW_CONFLICTS


def test_deletion_after_a_copy_lists_no_row_of_another_table(start_cluster):
    """The commit of the late rows also writes `customers`."""
    job, writer = connect_two_clients(
        start_cluster,
        "CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (0, ''); "
        "CREATE TABLE archive (id int); CREATE TABLE customers (id int PRIMARY KEY)",
    )
    writer.execute(
        "BEGIN; INSERT INTO customers VALUES (1); "
        "INSERT INTO orders SELECT i, repeat('x', 10000) FROM generate_series(1, 1000) s (i)"
    )
    run_until_visible(job, ROTATION)
    run_until_visible(job, "INSERT INTO archive SELECT id FROM old_orders")
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, f"{DELETE_OLD_ORDERS} WHERE id < 1; DELETE FROM customers")
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("has_deletion", [True, False], ids=["deleted_first", "control"])
def test_drop_lists_a_late_row_once(start_cluster, has_deletion):
    job, writer = connect_two_clients(start_cluster, FILLED_ROTATION_SETUP)
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    run_until_visible(job, ARCHIVE_OLD_ORDERS)
    run_until_visible(writer, "COMMIT")
    if has_deletion:
        run_until_visible(job, DELETE_OLD_ORDERS)
    run_until_visible(job, DROP_OLD_ORDERS)
    assert [values for _, values in fetch_lost_values(job)] == [{"id": 2}]


@pytest.mark.parametrize("has_log_entry", [True, False], ids=["log_entry", "control"])
def test_late_row_is_listed_by_a_deletion_that_writes_another_table(start_cluster, has_log_entry):
    job, writer = connect_two_clients(start_cluster, f"{FILLED_SETUP}; CREATE TABLE runs (id int)")
    removal = "DELETE FROM old_orders" + "; INSERT INTO runs VALUES (1)" * has_log_entry
    assert rotate_beside_writer(job, writer, [ROTATION, ARCHIVE_OLD_ORDERS], removal)


@pytest.mark.parametrize("has_write", [True, False], ids=["new_name_write", "control"])
def test_late_row_is_listed_by_a_drop_without_a_copy(start_cluster, has_write):
    cluster = start_cluster()
    cluster.run_statements(FILLED_SETUP)
    job, writer, cleanup = (connect_separate_client(cluster, index) for index in (0, 1, 0))
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    if has_write:
        run_until_visible(job, "INSERT INTO old_orders VALUES (3)")
    run_until_visible(job, ARCHIVE_OLD_ORDERS)
    run_until_visible(writer, "COMMIT")
    pass_token(job, cleanup)
    run_until_visible(cleanup, DROP_OLD_ORDERS)
    assert ("late_write", 2) in [(kind, row["id"]) for kind, row in fetch_lost_values(cleanup)]
