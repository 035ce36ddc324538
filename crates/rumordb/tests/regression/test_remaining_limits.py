"""Late rows of a rotation, a deletion at a slow clock, and a row that grows through concurrent updates."""

import os
import time
from contextlib import suppress

import psycopg
import pytest
from conftest import fetch_rows
from test_definitions import connect_two_clients, fetch_lost_values, pass_token, run_until_visible
from test_late_writers import FILLED_SETUP
from test_rotation_scripts import COPY, DROP, ROTATION, rotate_beside_writer
from test_storage import restart_with_clock_offset
from test_upserts_and_clocks import (
    connect_separate_client,
    fetch_conflicts,
    heal_cluster,
)


@pytest.mark.parametrize("has_log_entry", [True, False], ids=["log_entry", "control"])
def test_late_row_is_listed_by_a_deletion_that_writes_another_table(start_cluster, has_log_entry):
    job, writer = connect_two_clients(start_cluster, f"{FILLED_SETUP}; CREATE TABLE runs (id int)")
    removal = "DELETE FROM old_orders" + "; INSERT INTO runs VALUES (1)" * has_log_entry
    assert rotate_beside_writer(job, writer, [ROTATION, COPY], removal)


@pytest.mark.parametrize("has_write", [True, False], ids=["new_name_write", "control"])
def test_late_row_is_listed_by_a_drop_without_a_copy(start_cluster, has_write):
    cluster = start_cluster()
    cluster.run_statements(FILLED_SETUP)
    job, writer, cleanup = (connect_separate_client(cluster, index) for index in (0, 1, 0))
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, ROTATION)
    if has_write:
        run_until_visible(job, "INSERT INTO old_orders VALUES (3)")
    run_until_visible(job, COPY)
    run_until_visible(writer, "COMMIT")
    pass_token(job, cleanup)
    run_until_visible(cleanup, DROP)
    assert ("late_write", 2) in [(kind, row["id"]) for kind, row in fetch_lost_values(cleanup)]


@pytest.mark.parametrize(
    ("node_count", "offset_seconds"),
    [(3, -60), (2, -60), (3, 0)],
    ids=["clock_behind", "two_nodes", "control"],
)
def test_insert_over_a_deletion_at_a_slow_clock_is_listed(
    start_cluster, node_count, offset_seconds
):
    """The insert follows the deletion at once, and its connection has inserted before."""
    cluster = start_cluster(node_count, memory_mib=256)
    restart_with_clock_offset(cluster, 1, offset_seconds)
    cluster.run_statements("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    inserter, deleter = (connect_separate_client(cluster, index) for index in (0, 1))
    inserter.execute("INSERT INTO stock VALUES (1, 100)")
    inserter.execute("CALL rumordb.wait_until_visible()")
    time.sleep(12)
    assert deleter.execute("DELETE FROM stock WHERE id = 1").rowcount == 1
    inserter.execute("INSERT INTO stock VALUES (1, 5)")
    for connection in (inserter, deleter):
        connection.execute("CALL rumordb.wait_until_visible()")
    assert fetch_conflicts(deleter), fetch_rows(deleter, "TABLE stock")


@pytest.mark.parametrize("offset_seconds", [-60, 0], ids=["clock_behind", "control"])
def test_insert_over_a_deletion_at_a_slow_clock_without_peers_is_listed(
    start_cluster, offset_seconds
):
    """The deleting node has started behind a partition, so it has no estimate of another clock."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    inserter = connect_separate_client(cluster, 0)
    run_until_visible(inserter, "INSERT INTO stock VALUES (1, 100)")
    time.sleep(12)
    cluster.partition_nodes(1)
    inserter.execute("INSERT INTO stock VALUES (1, 5)")
    restart_with_clock_offset(cluster, 1, offset_seconds)
    deleter = connect_separate_client(cluster, 1)
    assert deleter.execute("DELETE FROM stock WHERE id = 1").rowcount == 1
    heal_cluster(cluster, inserter, deleter)
    assert fetch_conflicts(deleter), fetch_rows(deleter, "TABLE stock")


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
