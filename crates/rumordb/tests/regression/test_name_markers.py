"""Late writes beside a commit that renames several tables, and removals of rows that follow a late write."""

import pytest
from conftest import fetch_rows, fetch_value
from test_definitions import (
    connect_as_own_client,
    connect_two_clients,
    fetch_lost_values,
    run_until_visible,
)
from test_upgrade import COMMIT_629D09A, start_previous_cluster, upgrade_nodes

SETUP = "; ".join(
    f"CREATE TABLE {name} (id int PRIMARY KEY)"
    for name in ("orders", "lines", "new_orders", "new_lines", "archive", "job_log")
)
SWAP = "ALTER TABLE {0} RENAME TO old_{0}; ALTER TABLE new_{0} RENAME TO {0}"
LOG_ROW_COUNT = "INSERT INTO job_log SELECT count(*) FROM {}"


@pytest.mark.parametrize("is_one_commit", [True, False], ids=["one_commit", "control"])
def test_late_row_is_listed_if_its_transaction_writes_another_swapped_table(
    start_cluster, is_one_commit
):
    job, writer = connect_two_clients(start_cluster, SETUP)
    writer.execute("BEGIN; TABLE job_log; INSERT INTO orders VALUES (2)")
    swaps = [SWAP.format("orders"), SWAP.format("lines")]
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
    job, writer = connect_two_clients(start_cluster, SETUP)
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
    job, writer = connect_two_clients(start_cluster, f"{SETUP}; INSERT INTO orders VALUES (1)")
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, SWAP.format("orders"))
    run_until_visible(job, "INSERT INTO archive TABLE old_orders")
    run_until_visible(writer, "COMMIT")
    for statement in statements:
        run_until_visible(job, statement)
    assert [values for _, values in fetch_lost_values(job)] == [{"id": 2}]


@pytest.mark.upgrade
@pytest.mark.parametrize("is_renamed_before_upgrade", [True, False], ids=["before", "control"])
def test_truncate_lists_no_row_that_was_visible_before_a_rename(
    start_cluster, is_renamed_before_upgrade
):
    cluster = start_previous_cluster(start_cluster, SETUP, release=COMMIT_629D09A)
    if not is_renamed_before_upgrade:
        upgrade_nodes(cluster, 0, 1, 2)
    run_until_visible(connect_as_own_client(cluster, 1)[0], "INSERT INTO orders VALUES (1)")
    run_until_visible(connect_as_own_client(cluster, 0)[0], "ALTER TABLE orders RENAME TO sales")
    if is_renamed_before_upgrade:
        upgrade_nodes(cluster, 0, 1, 2)
    job, _ = connect_as_own_client(cluster, 0)
    run_until_visible(job, "TRUNCATE sales")
    assert fetch_lost_values(job) == []
