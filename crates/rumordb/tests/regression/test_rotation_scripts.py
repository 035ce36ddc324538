"""Rotation and reload scripts whose statements commit one by one."""

import pytest
from conftest import fetch_rows
from psycopg.errors import SerializationFailure
from test_definitions import (
    connect_across_partition,
    connect_two_clients,
    fetch_lost_values,
    heal_partition,
    run_until_visible,
)

CREATION = "CREATE TABLE orders (id int PRIMARY KEY)"
SETUP = f"{CREATION}; CREATE TABLE archive (id int); CREATE TABLE job_log (id int)"
ROTATION = f"ALTER TABLE orders RENAME TO old_orders; {CREATION}"
SWAP = (
    "CREATE TABLE new_orders (id int PRIMARY KEY); ALTER TABLE orders RENAME TO old_orders; "
    "ALTER TABLE new_orders RENAME TO orders"
)
COPY = "INSERT INTO archive SELECT * FROM old_orders"
DROP = "DROP TABLE old_orders"
LATE_ROW_CONFLICTS = [("late_write", {"id": 2})]


def rotate_beside_writer(job, writer, statements, removal=DROP):
    """Commit row 2 between `statements` and `removal`, and return the conflicts."""
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    for statement in statements:
        run_until_visible(job, statement)
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, removal)
    assert (2,) not in fetch_rows(job, "SELECT id FROM archive UNION SELECT id FROM orders")
    return fetch_lost_values(job)


@pytest.mark.parametrize("earlier_run_count", [1, 0], ids=["second_run", "control"])
def test_every_run_of_a_swap_lists_a_late_row(start_cluster, earlier_run_count):
    job, writer = connect_two_clients(start_cluster, SETUP)
    for statement in [SWAP, COPY, DROP] * earlier_run_count + ["INSERT INTO orders VALUES (1)"]:
        run_until_visible(job, statement)
    assert rotate_beside_writer(job, writer, [SWAP, COPY]) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize("is_empty", [True, False], ids=["empty_copy", "control"])
def test_late_row_is_listed_after_a_copy_of_no_rows(start_cluster, is_empty):
    job, writer = connect_two_clients(start_cluster, SETUP)
    if not is_empty:
        run_until_visible(job, "INSERT INTO orders VALUES (1)")
    assert rotate_beside_writer(job, writer, [ROTATION, COPY]) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize(
    ("statements", "removal"),
    [
        ([f"INSERT INTO archive SELECT * FROM orders; {ROTATION}"], DROP),
        ([ROTATION, f"{COPY}; DELETE FROM old_orders"], DROP),
        ([ROTATION, COPY], f"BEGIN; SELECT count(*) FROM pg_class; {DROP}; COMMIT"),
        ([ROTATION, COPY, "INSERT INTO job_log VALUES (1)"], DROP),
        ([ROTATION, "TABLE old_orders"], DROP),
        ([ROTATION, COPY], f"BEGIN; {DROP}; COMMIT"),
    ],
    ids=[
        "copy_before_rename",
        "copy_and_delete",
        "catalog_query",
        "log_entry",
        "export",
        "control",
    ],
)
def test_late_row_is_listed_by_each_form_of_a_rotation(start_cluster, statements, removal):
    job, writer = connect_two_clients(start_cluster, f"{SETUP}; INSERT INTO orders VALUES (1)")
    assert rotate_beside_writer(job, writer, statements, removal) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize(
    "statements", [[f"{ROTATION}; {COPY}"], [ROTATION, COPY]], ids=["one_commit", "control"]
)
def test_rotation_of_a_single_connection_is_no_conflict(start_cluster, statements):
    job, _ = connect_two_clients(start_cluster, f"{SETUP}; INSERT INTO orders VALUES (1)")
    for statement in [*statements, DROP]:
        run_until_visible(job, statement)
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("has_copy", [True, False], ids=["after_copy", "control"])
def test_drop_of_a_rotated_table_keeps_its_conflicts_after_a_vacuum(start_cluster, has_copy):
    job, other = connect_two_clients(start_cluster, f"{SETUP}; ALTER TABLE orders ADD cents int")
    run_until_visible(job, "INSERT INTO orders SELECT i, 1 FROM generate_series(1, 200) s (i)")
    run_until_visible(job, "INSERT INTO orders VALUES (1, 7)")
    run_until_visible(job, ROTATION)
    if has_copy:
        run_until_visible(job, "INSERT INTO archive SELECT id FROM old_orders")
    run_until_visible(other, "DELETE FROM old_orders WHERE id > 1")
    run_until_visible(other, "VACUUM")
    run_until_visible(job, DROP)
    assert ("duplicate_key", {"id": 1, "cents": 1}) in fetch_lost_values(job)


@pytest.mark.parametrize("has_earlier_drop", [True, False], ids=["earlier_drop", "control"])
def test_rotation_on_both_sides_keeps_the_rows_of_both(start_cluster, has_earlier_drop):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    heal_partition(cluster, first, second)
    if has_earlier_drop:
        run_until_visible(first, "DROP TABLE IF EXISTS sales")
    cluster.run_statements("CREATE TABLE sales (cents int)")
    run_until_visible(first, "INSERT INTO sales VALUES (1)")
    cluster.partition_nodes(2)
    for connection, cents in ((first, 10), (second, 20)):
        connection.execute("ALTER TABLE sales RENAME TO old_sales; CREATE TABLE sales (cents int)")
        connection.execute(f"INSERT INTO sales VALUES ({cents})")
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "TABLE sales ORDER BY 1") == [(10,), (20,)], fetch_lost_values(first)


@pytest.mark.parametrize("has_drop", [True, False], ids=["drop", "control"])
def test_setup_script_keeps_the_rows_of_a_concurrent_if_not_exists(start_cluster, has_drop):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    if has_drop:
        first.execute("DROP TABLE IF EXISTS sales")
    first.execute("CREATE TABLE sales (cents int)")
    second.execute("CREATE TABLE IF NOT EXISTS sales (cents int)")
    second.execute("INSERT INTO sales VALUES (20)")
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "TABLE sales") == [(20,)], fetch_lost_values(first)


@pytest.mark.parametrize("is_insert_last", [True, False], ids=["insert_last", "control"])
def test_key_change_beside_an_equal_insert_is_listed(start_cluster, is_insert_last):
    first, second = connect_two_clients(
        start_cluster,
        "CREATE TABLE stock (store int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 5)",
    )
    statements = ["UPDATE stock SET store = 3 WHERE store = 1", "INSERT INTO stock VALUES (3, 5)"]
    earlier, later = statements if is_insert_last else reversed(statements)
    first.execute(f"BEGIN; {later}")
    run_until_visible(second, earlier)
    run_until_visible(first, "COMMIT")
    assert fetch_rows(first, "TABLE stock") == [(3, 5)]
    assert fetch_lost_values(first)


@pytest.mark.parametrize("is_drop_separate", [True, False], ids=["separate_drop", "control"])
def test_publication_of_a_dropped_staging_table_fails(start_cluster, is_drop_separate):
    job, cleanup = connect_two_clients(start_cluster, f"{SETUP}; CREATE TABLE staging (id int)")
    statements = ["DROP TABLE orders", "BEGIN"]
    for statement in statements if is_drop_separate else reversed(statements):
        job.execute(statement)
    job.execute("ALTER TABLE staging RENAME TO orders")
    run_until_visible(cleanup, "DROP TABLE IF EXISTS staging")
    with pytest.raises(SerializationFailure):
        job.execute("COMMIT")


@pytest.mark.parametrize("is_concurrent", [True, False], ids=["concurrent", "control"])
def test_equal_key_changes_of_one_row_are_no_duplicate_key(start_cluster, is_concurrent):
    first, second = connect_two_clients(start_cluster, f"{SETUP}; INSERT INTO orders VALUES (1)")
    statement = "UPDATE orders SET id = 3 WHERE id = 1"
    first.execute(f"BEGIN; {statement}")
    if not is_concurrent:
        run_until_visible(first, "COMMIT")
    run_until_visible(second, statement)
    run_until_visible(first, "COMMIT")
    assert fetch_rows(first, "TABLE orders") == [(3,)]
    assert "duplicate_key" not in [kind for kind, _ in fetch_lost_values(first)]
