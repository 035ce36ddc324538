"""Scripts that rename a table, copy its rows and remove it, beside its writers."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values
from support.connections import (
    connect_two_clients,
    connect_with_token,
    pass_token,
    poll_until,
    record_warnings,
    run_until_visible,
)
from support.datasets import FILLED_SETUP
from support.network_faults import connect_across_partition, heal_partition
from support.renames import (
    ARCHIVE_OLD_ORDERS,
    DELETE_OLD_ORDERS,
    DROP_OLD_ORDERS,
    LATE_ROW_CONFLICTS,
    ROTATION,
    ROTATION_SETUP,
    SWAP,
    TWO_TABLE_ROTATION,
    TWO_TABLE_SETUP,
    rotate_beside_writer,
)
from support.upgrades import assert_rows_at_all_nodes

CREATE_STAGING = (
    "CREATE TABLE staging (id int PRIMARY KEY, cents int); INSERT INTO staging VALUES (1, 100)"
)
PUBLICATION = "ALTER TABLE staging RENAME TO prices"
CUSTOMER_COLUMNS = "(id int PRIMARY KEY, email text)"


def connect_after_all_writes(cluster, *writers):
    """Open a connection to n0 that has read nothing, and whose token holds those of `writers`."""
    connection = connect_with_token(cluster, 0)
    for writer in writers:
        pass_token(writer, connection)
    return connection


@pytest.mark.parametrize("earlier_run_count", [1, 0], ids=["second_run", "control"])
def test_every_run_of_a_swap_lists_a_late_row(start_cluster, earlier_run_count):
    job, writer = connect_two_clients(start_cluster, ROTATION_SETUP)
    for statement in [SWAP, ARCHIVE_OLD_ORDERS, DROP_OLD_ORDERS] * earlier_run_count + [
        "INSERT INTO orders VALUES (1)"
    ]:
        run_until_visible(job, statement)
    assert rotate_beside_writer(job, writer, [SWAP, ARCHIVE_OLD_ORDERS]) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize("is_empty", [True, False], ids=["empty_copy", "control"])
def test_late_row_is_listed_after_a_copy_of_no_rows(start_cluster, is_empty):
    job, writer = connect_two_clients(start_cluster, ROTATION_SETUP)
    if not is_empty:
        run_until_visible(job, "INSERT INTO orders VALUES (1)")
    assert rotate_beside_writer(job, writer, [ROTATION, ARCHIVE_OLD_ORDERS]) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize(
    ("statements", "removal"),
    [
        ([f"INSERT INTO archive SELECT * FROM orders; {ROTATION}"], DROP_OLD_ORDERS),
        ([ROTATION, f"{ARCHIVE_OLD_ORDERS}; DELETE FROM old_orders"], DROP_OLD_ORDERS),
        (
            [ROTATION, ARCHIVE_OLD_ORDERS],
            f"BEGIN; SELECT count(*) FROM pg_class; {DROP_OLD_ORDERS}; COMMIT",
        ),
        ([ROTATION, ARCHIVE_OLD_ORDERS, "INSERT INTO job_log VALUES (1)"], DROP_OLD_ORDERS),
        ([ROTATION, "TABLE old_orders"], DROP_OLD_ORDERS),
        ([ROTATION, ARCHIVE_OLD_ORDERS], f"BEGIN; {DROP_OLD_ORDERS}; COMMIT"),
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
    job, writer = connect_two_clients(
        start_cluster, f"{ROTATION_SETUP}; INSERT INTO orders VALUES (1)"
    )
    assert rotate_beside_writer(job, writer, statements, removal) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize(
    "statements",
    [[f"{ROTATION}; {ARCHIVE_OLD_ORDERS}"], [ROTATION, ARCHIVE_OLD_ORDERS]],
    ids=["one_commit", "control"],
)
def test_rotation_of_a_single_connection_is_no_conflict(start_cluster, statements):
    job, _ = connect_two_clients(start_cluster, f"{ROTATION_SETUP}; INSERT INTO orders VALUES (1)")
    for statement in [*statements, DROP_OLD_ORDERS]:
        run_until_visible(job, statement)
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("has_copy", [True, False], ids=["after_copy", "control"])
def test_drop_of_a_rotated_table_keeps_its_conflicts_after_a_vacuum(start_cluster, has_copy):
    job, other = connect_two_clients(
        start_cluster, f"{ROTATION_SETUP}; ALTER TABLE orders ADD cents int"
    )
    run_until_visible(job, "INSERT INTO orders SELECT i, 1 FROM generate_series(1, 200) s (i)")
    run_until_visible(job, "INSERT INTO orders VALUES (1, 7)")
    run_until_visible(job, ROTATION)
    if has_copy:
        run_until_visible(job, "INSERT INTO archive SELECT id FROM old_orders")
    run_until_visible(other, "DELETE FROM old_orders WHERE id > 1")
    run_until_visible(other, "VACUUM")
    run_until_visible(job, DROP_OLD_ORDERS)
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


@pytest.mark.parametrize("is_one_connection", [False, True], ids=["new_connections", "control"])
def test_row_that_was_not_yet_visible_to_the_copy_is_listed(start_cluster, is_one_connection):
    """Each insert is acknowledged at n1 before the swap starts at n0. There is no fault."""
    cluster = start_cluster()
    cluster.run_statements(ROTATION_SETUP)
    cluster.create_roles("store")
    writer = cluster.connect(1, "store")
    for order_id in range(5):
        jobs = (
            [cluster.connect()] * 3 if is_one_connection else [cluster.connect() for _ in range(3)]
        )
        writer.execute(f"INSERT INTO orders VALUES ({order_id})")
        jobs[0].execute(SWAP)
        jobs[1].execute(ARCHIVE_OLD_ORDERS)
        run_until_visible(writer, "SELECT 1")
        run_until_visible(jobs[2], DROP_OLD_ORDERS)
    stored_ids = [id for (id,) in fetch_rows(writer, "TABLE archive UNION ALL TABLE orders")]
    listed_ids = [values["id"] for _, values in fetch_lost_values(writer)]
    assert set(stored_ids + listed_ids) == set(range(5))


@pytest.mark.parametrize(
    "removal",
    ["TRUNCATE old_orders; ALTER TABLE old_orders RENAME TO new_orders", "TRUNCATE old_orders"],
    ids=["rename", "control"],
)
def test_late_row_is_listed_if_the_truncated_table_is_reused(start_cluster, removal):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    assert (
        rotate_beside_writer(job, writer, [SWAP, ARCHIVE_OLD_ORDERS], removal) == LATE_ROW_CONFLICTS
    )


@pytest.mark.parametrize("row_count", [20_000, 100], ids=["large", "control"])
def test_late_row_is_listed_if_the_job_updates_the_table_before_the_copy(start_cluster, row_count):
    job, writer = connect_two_clients(
        start_cluster,
        f"{ROTATION_SETUP}; ALTER TABLE orders ADD cents int; "
        f"INSERT INTO orders SELECT 10 + generate_series(1, {row_count})",
    )
    statements = [
        ROTATION,
        "UPDATE old_orders SET cents = 0 WHERE cents IS NULL",
        "INSERT INTO archive SELECT id FROM old_orders",
    ]
    conflicts = rotate_beside_writer(job, writer, statements)
    assert [values["id"] for _, values in conflicts] == [2]


@pytest.mark.parametrize("has_drop", [True, False], ids=["earlier_drop", "control"])
def test_rotation_commits_beside_a_deletion_from_the_live_table(start_cluster, has_drop):
    job, consumer = connect_two_clients(start_cluster, FILLED_SETUP)
    if has_drop:
        job.execute("DROP TABLE IF EXISTS old_orders")
    job.execute(f"BEGIN; {ROTATION}")
    run_until_visible(consumer, "DELETE FROM orders WHERE id = 1")
    job.execute("COMMIT")


@pytest.mark.parametrize("query", ["BEGIN; TABLE job_log", "BEGIN"], ids=["earlier_cut", "control"])
def test_inserts_under_the_new_name_are_no_conflicts_of_a_truncate(start_cluster, query):
    job, writer = connect_two_clients(start_cluster, f"{ROTATION_SETUP}; {CREATE_STAGING}")
    writer.execute(query)
    run_until_visible(job, PUBLICATION)
    job.execute("SELECT count(*) FROM prices")
    writer.execute("INSERT INTO prices VALUES (2, 200); COMMIT")
    for price_id in range(3, 6):
        run_until_visible(writer, f"INSERT INTO prices VALUES ({price_id}, 300)")
    job.execute("BEGIN; INSERT INTO archive SELECT id FROM prices; TRUNCATE prices; COMMIT")
    assert len(fetch_rows(job, "TABLE archive")) == 5
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("query", ["TABLE staging", "SELECT 1"], ids=["selected", "control"])
def test_update_under_the_new_name_is_no_conflict_of_a_truncate(start_cluster, query):
    job, writer = connect_two_clients(start_cluster, CREATE_STAGING)
    writer.execute(query)
    run_until_visible(job, PUBLICATION)
    run_until_visible(writer, "UPDATE prices SET cents = 200 WHERE id = 1")
    run_until_visible(job, "TRUNCATE prices")
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("statement", [ROTATION, "SELECT 1"], ids=["rotation", "control"])
def test_late_writer_does_not_conflict_with_a_value_that_it_has_read(start_cluster, statement):
    job, writer = connect_two_clients(start_cluster, f"{ROTATION_SETUP}; {CREATE_STAGING}")
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, statement)
    run_until_visible(job, "UPDATE staging SET cents = 200 WHERE id = 1")
    assert fetch_rows(writer, "SELECT cents FROM staging WHERE id = 1") == [(200,)]
    run_until_visible(writer, "UPDATE staging SET cents = 300 WHERE id = 1; COMMIT")
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("is_name_reused", [True, False], ids=["reused_name", "control"])
@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(["DELETE FROM customers WHERE email = 'a'", "VACUUM"], id="erasure"),
        pytest.param(["ALTER TABLE customers RENAME TO backup", "DROP TABLE backup"], id="swap"),
    ],
)
def test_removal_lists_the_rows_that_a_rename_has_published_unseen(
    start_cluster, statements, is_name_reused
):
    """The rename publishes a load that it has not seen, and nothing copies the table."""
    creation = f"CREATE TABLE staging {CUSTOMER_COLUMNS}"
    cluster, job, loader = connect_across_partition(start_cluster, creation)
    loader.execute("INSERT INTO staging VALUES (1, 'a'), (2, 'b')")
    job.execute("ALTER TABLE staging RENAME TO customers")
    if is_name_reused:
        job.execute(creation)
    heal_partition(cluster, job, loader)
    assert_rows_at_all_nodes(cluster, "SELECT count(*) FROM customers", [(2,)])
    cleanup = connect_after_all_writes(cluster, job, loader)
    warnings = record_warnings(cleanup)
    for statement in statements:
        cleanup.execute(statement)
    expected_ids = [1] if "VACUUM" in statements else [1, 2]
    # The conflict keeps the deleted values, so VACUUM must not report their erasure.
    assert len(warnings) == statements.count("VACUUM")
    assert all('stay in the conflicts of "customers"' in warning for warning in warnings)
    conflicts = [(kind, values["id"]) for kind, values in fetch_lost_values(cleanup)]
    assert conflicts == [("late_write", id) for id in expected_ids]


@pytest.mark.parametrize("row_count", [250, 20], ids=["over_8_mib", "control"])
def test_deletion_of_a_renamed_table_lists_no_row_of_another(start_cluster, row_count):
    cluster, job, writer = connect_across_partition(
        start_cluster,
        "CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (-1, ''); "
        f"CREATE TABLE customers {CUSTOMER_COLUMNS}",
    )
    job.execute(ROTATION)
    for index in range(row_count):
        writer.execute("INSERT INTO orders VALUES (%s, repeat('x', 50000))", [index])
    writer.execute("INSERT INTO customers VALUES (1, 'a')")
    heal_partition(cluster, job, writer)
    assert_rows_at_all_nodes(cluster, "SELECT count(*) FROM customers", [(1,)])
    cleanup = connect_after_all_writes(cluster, job, writer)
    cleanup.execute(f"{DELETE_OLD_ORDERS} WHERE id < 0; DELETE FROM customers WHERE email = 'a'")
    assert fetch_lost_values(cleanup) == []


@pytest.mark.parametrize("is_renamed", [True, False], ids=["late_write", "control"])
def test_conflict_of_a_deletion_expires_with_its_row(start_cluster, is_renamed):
    """The control has a conflict from an ordinary concurrent update."""
    job, writer = connect_two_clients(
        start_cluster,
        "CREATE TABLE orders (id int PRIMARY KEY, note text, day date NOT NULL); "
        "CREATE TABLE archive (id int); INSERT INTO orders VALUES (1, 'a', '2000-01-01')",
    )
    table, update = "old_orders" if is_renamed else "orders", "UPDATE orders SET note = 'b'"
    if is_renamed:
        writer.execute(f"BEGIN; {update}")
        run_until_visible(job, ROTATION)
        run_until_visible(job, "INSERT INTO archive SELECT id FROM old_orders")
        run_until_visible(writer, "COMMIT")
        run_until_visible(job, DELETE_OLD_ORDERS)
    else:
        job.execute("BEGIN; DELETE FROM orders")
        run_until_visible(writer, update)
        run_until_visible(job, "COMMIT")
    assert [kind for kind, _ in fetch_lost_values(job)] == [
        "late_write" if is_renamed else "concurrent_delete"
    ]
    job.execute(f"ALTER TABLE {table} SET (retention_column = day, retention_period = '1 s')")
    assert poll_until(lambda: fetch_lost_values(job), [], 30) == []


@pytest.mark.parametrize("removal", ["DROP TABLE", "TRUNCATE"])
def test_row_that_commits_after_the_copy_of_a_rotated_table_is_listed(start_cluster, removal):
    job, writer = connect_two_clients(
        start_cluster,
        f"{TWO_TABLE_SETUP}; CREATE TABLE archive (id int); INSERT INTO orders VALUES (1)",
    )
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, TWO_TABLE_ROTATION)
    job.execute("INSERT INTO archive SELECT * FROM old_orders")
    run_until_visible(writer, "COMMIT")
    job.execute(f"{removal} old_orders")
    assert fetch_rows(job, "TABLE archive") == [(1,)]
    assert fetch_lost_values(job) == [("late_write", {"id": 2})]
