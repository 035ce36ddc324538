"""Side effects of the rule for late writes, and of policies and reloads across an upgrade."""

import os
import shutil
from pathlib import Path

import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_conflict_archive import record_warnings
from test_creations_during_upgrades import CREATE_EVENTS, POLICY
from test_definitions import (
    connect_across_partition,
    connect_two_clients,
    fetch_lost_values,
    heal_partition,
    pass_token,
    run_until_visible,
)
from test_full_replica import start_cluster_with_small_disks  # noqa: F401
from test_late_write_copies import DELETION, FILLED_SETUP
from test_membership import connect_with_token, poll_until
from test_rotation_scripts import COPY, DROP, LATE_ROW_CONFLICTS, ROTATION
from test_upgrade import assert_rows_at_all_nodes, start_previous_cluster, upgrade_nodes

CUSTOMER_COLUMNS = "(id int PRIMARY KEY, email text)"
SELECT_POLICY = "SELECT reloptions FROM pg_class WHERE relname = 'events'"


def connect_after_all_writes(cluster, *writers):
    """Open a connection to n0 that has read nothing, and whose token holds those of `writers`."""
    connection = connect_with_token(cluster, 0)
    for writer in writers:
        pass_token(writer, connection)
    return connection


@pytest.mark.upgrade
@pytest.mark.parametrize("is_cut_off", [True, False], ids=["cut_off", "control"])
def test_table_without_a_policy_keeps_its_rows_after_an_upgrade(start_cluster, is_cut_off):
    """A node that is upgraded while it is cut off does not know the versions of its peers."""
    cluster = start_previous_cluster(start_cluster)
    if is_cut_off:
        cluster.partition_nodes(0)
        cluster.restart_nodes(0)
    else:
        upgrade_nodes(cluster, 0)
    connect_with_token(cluster, 1).execute(f"{CREATE_EVENTS} WITH {POLICY}")
    writer = connect_with_token(cluster, 0)
    writer.execute(CREATE_EVENTS)
    writer.execute("INSERT INTO events VALUES (1, '2000-01-01')")
    cluster.heal_partition()
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(
        cluster, "SELECT kind FROM system.conflicts", [("concurrent_alteration",)]
    )
    assert_rows_at_all_nodes(cluster, SELECT_POLICY, [(None,)])
    assert_rows_at_all_nodes(cluster, "SELECT id FROM events", [(1,)])


@pytest.mark.upgrade
@pytest.mark.parametrize("renaming_index", [1, 0], ids=["older_rename", "control"])
def test_row_from_before_a_rename_during_an_upgrade_is_listed(start_cluster, renaming_index):
    """Only n0 is upgraded, so the writer and the job cannot see each other."""
    cluster = start_previous_cluster(start_cluster, FILLED_SETUP)
    upgrade_nodes(cluster, 0)
    writer = connect_with_token(cluster, 1 - renaming_index)
    job = connect_with_token(cluster, renaming_index)
    writer.execute("INSERT INTO orders VALUES (2)")
    job.execute(ROTATION)
    job.execute(COPY)
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, "TABLE old_orders ORDER BY 1", [(1,), (2,)])
    assert_rows_at_all_nodes(cluster, "TABLE archive", [(1,)])
    cleanup = connect_with_token(cluster, 0)
    cleanup.execute(DROP)
    assert fetch_lost_values(cleanup) == LATE_ROW_CONFLICTS


@pytest.mark.upgrade
@pytest.mark.parametrize("has_drop", [True, False], ids=["unrelated_drop", "control"])
def test_plain_creation_at_an_older_node_keeps_a_load(start_cluster, has_drop):
    cluster = start_previous_cluster(start_cluster, "CREATE TABLE scratch (id int)")
    upgrade_nodes(cluster, 0)
    definition = "prices (id int PRIMARY KEY)"
    connect_with_token(cluster, 0).execute(
        f"DROP TABLE IF EXISTS prices; CREATE TABLE {definition}; INSERT INTO prices VALUES (1)"
    )
    older = connect_with_token(cluster, 1)
    if has_drop:
        older.execute("DROP TABLE scratch")
    older.execute(f"CREATE TABLE IF NOT EXISTS {definition}")
    older.execute("INSERT INTO prices VALUES (2)")
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(
        cluster,
        "SELECT count(*) + (SELECT count(*) FROM system.conflicts) FROM prices",
        [(2,)],
    )
    assert (1,) in fetch_rows(connect_with_token(cluster, 0), "TABLE prices")


@pytest.mark.upgrade
@pytest.mark.parametrize("altering_index", [1, 0], ids=["older", "control"])
def test_policy_after_equal_creations_survives_an_upgrade(start_cluster, altering_index):
    cluster = start_previous_cluster(start_cluster)
    upgrade_nodes(cluster, 0)
    for index in (0, 1):
        connection = connect_with_token(cluster, index)
        connection.execute(CREATE_EVENTS)
        if index == altering_index:
            connection.execute(f"ALTER TABLE events SET {POLICY}")
        connection.execute(f"INSERT INTO events VALUES ({index}, current_date)")
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, "SELECT count(*) FROM events", [(2,)])
    assert fetch_value(connect_with_token(cluster, 0), SELECT_POLICY) is not None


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
    cleanup.execute(f"{DELETION} WHERE id < 0; DELETE FROM customers WHERE email = 'a'")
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
        run_until_visible(job, DELETION)
    else:
        job.execute("BEGIN; DELETE FROM orders")
        run_until_visible(writer, update)
        run_until_visible(job, "COMMIT")
    assert [kind for kind, _ in fetch_lost_values(job)] == [
        "late_write" if is_renamed else "concurrent_delete"
    ]
    job.execute(f"ALTER TABLE {table} SET (retention_column = day, retention_period = '1 s')")
    assert poll_until(lambda: fetch_lost_values(job), [], 30) == []


@pytest.mark.load_sensitive
@pytest.mark.parametrize("is_late", [True, False], ids=["late_rows", "control"])
def test_renamed_table_can_be_dropped_on_a_full_disk(start_cluster_with_small_disks, is_late):  # noqa: F811
    cluster = start_cluster_with_small_disks(1, [0])
    job, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    writer.execute("BEGIN" if is_late else "SELECT 1")
    for index in range(6):
        writer.execute("INSERT INTO blobs VALUES (%s, %s)", [index, os.urandom(1 << 20)])
    run_until_visible(job, "ALTER TABLE blobs RENAME TO old_blobs")
    job.execute("SELECT count(*) FROM old_blobs")
    run_until_visible(writer, "COMMIT")
    directory = Path(cluster.nodes[0]["data_directory"])
    (directory / "other_file").write_bytes(bytes(shutil.disk_usage(directory).free - (4 << 20)))
    job.execute("DROP TABLE old_blobs")
    wait_until(lambda: not fetch_rows(job, "SELECT 1 FROM pg_class WHERE relname = 'old_blobs'"))
