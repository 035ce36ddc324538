"""Statements whose results depend on what their session or node has recorded about earlier ones."""

import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_definitions import (
    connect_across_partition,
    connect_two_clients,
    fetch_lost_values,
    run_until_visible,
)
from test_membership import count_nodes, get_node_paths, is_ready
from test_operations import run_in_background
from test_storage import connect_session, restart_with_clock_offset

CREATE_STAGING = "CREATE TABLE staging (id int PRIMARY KEY, cents int)"
CREATE_SALES = "CREATE TABLE sales (cents int)"
DROP_SALES = "DROP TABLE IF EXISTS sales"
INSERT_SALE = "INSERT INTO sales VALUES (1)"
with_early_query = pytest.mark.parametrize(
    "has_early_query", [True, False], ids=["early_query", "control"]
)


def publish_prices(start_cluster, has_early_query):
    """Rename `staging` to `prices` and create it again. Return two connections."""
    job, other = connect_two_clients(start_cluster, CREATE_STAGING)
    run_until_visible(other, "INSERT INTO staging SELECT i, 1 FROM generate_series(1, 200) s (i)")
    run_until_visible(other, f"ALTER TABLE staging RENAME TO prices; {CREATE_STAGING}")
    if has_early_query:
        assert fetch_value(job, "SELECT count(*) FROM prices") == 200
    return job, other


@with_early_query
def test_truncate_keeps_the_conflicts_of_a_renamed_table(start_cluster, has_early_query):
    job, other = publish_prices(start_cluster, has_early_query)
    run_until_visible(other, "INSERT INTO prices VALUES (1, 7)")
    expected = [("duplicate_key", {"id": 1, "cents": 1})]
    assert fetch_lost_values(other) == expected
    run_until_visible(job, "TRUNCATE prices")
    assert fetch_lost_values(job) == expected


def test_truncate_keeps_the_conflicts_that_follow_a_copy(start_cluster):
    job, other = publish_prices(start_cluster, has_early_query=False)
    run_until_visible(job, "INSERT INTO staging SELECT * FROM prices")
    run_until_visible(other, "INSERT INTO prices VALUES (1, 7)")
    run_until_visible(job, "TRUNCATE prices")
    assert ("duplicate_key", {"id": 1, "cents": 1}) in fetch_lost_values(job)


@with_early_query
@pytest.mark.parametrize(
    "removal", ["TRUNCATE prices", "ALTER TABLE prices DROP cents"], ids=["truncate", "drop_column"]
)
def test_removal_of_selected_rows_is_no_conflict(start_cluster, removal, has_early_query):
    job, other = publish_prices(start_cluster, has_early_query)
    run_until_visible(other, "INSERT INTO prices SELECT i, 1 FROM generate_series(201, 300) s (i)")
    assert len(fetch_rows(job, "TABLE prices")) == 300
    run_until_visible(job, removal)
    assert fetch_rows(job, "SELECT kind, count(*) FROM system.conflicts GROUP BY kind") == []


@pytest.mark.parametrize("is_drop_separate", [True, False], ids=["separate_drop", "control"])
def test_reload_replaces_a_load_that_precedes_its_commit(start_cluster, is_drop_separate):
    first, second = connect_two_clients(start_cluster, CREATE_SALES)
    run_until_visible(second, DROP_SALES)
    statements = [DROP_SALES, "BEGIN"] if is_drop_separate else ["BEGIN", DROP_SALES]
    for statement in [*statements, CREATE_SALES]:
        first.execute(statement)
    for statement in (CREATE_SALES, INSERT_SALE):
        run_until_visible(second, statement)
    for statement in ("COMMIT", INSERT_SALE):
        run_until_visible(first, statement)
    assert fetch_rows(first, "TABLE sales") == [(1,)], fetch_lost_values(first)


@pytest.mark.parametrize("is_one_transaction", [False, True], ids=["autocommit", "control"])
def test_simultaneous_reloads_leave_the_rows_of_one(start_cluster, is_one_transaction):
    """PostgreSQL fails one of two overlapping CREATE TABLE statements. Both DROP statements precede
    them, because the rows also add up in PostgreSQL if one run drops the empty table of the other.
    """
    connections = connect_two_clients(start_cluster, CREATE_SALES)
    barrier = threading.Barrier(2, timeout=120)
    statements = [DROP_SALES, CREATE_SALES, INSERT_SALE]

    def reload_table(connection):
        barrier.wait()
        with suppress(psycopg.ProgrammingError, psycopg.errors.SerializationFailure):
            for statement in ["; ".join(statements)] if is_one_transaction else statements:
                connection.execute(statement)
                if statement == DROP_SALES:
                    barrier.wait()
        connection.execute("CALL rumordb.wait_until_visible()")

    for _ in range(20):
        run_until_visible(connections[0], DROP_SALES)
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(reload_table, connections))
        assert len(fetch_rows(connections[0], "TABLE sales")) <= 1


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT count(*) FROM pg_tables WHERE tablename = 'sales'", id="pg_tables"),
        pytest.param("SELECT count(*) FROM system.tables WHERE table_name = 'sales'", id="tables"),
        pytest.param(
            "SELECT count(*) FROM system.columns WHERE table_name = 'sales'", id="control"
        ),
    ],
)
def test_token_covers_a_table_that_its_session_has_listed(start_cluster, query):
    cluster, writer, cut_off_reader = connect_across_partition(start_cluster, CREATE_STAGING)
    run_until_visible(writer, CREATE_SALES)
    reader = connect_session(cluster, 1)
    assert fetch_value(reader, query) == 1
    token = fetch_value(reader, "SHOW rumordb.session_token")
    cut_off_reader.execute(f"SET rumordb.session_token = '{token}'")
    try:
        assert fetch_value(cut_off_reader, query) == 1
    except psycopg.Error as error:
        assert error.sqlstate == "58R01"


@pytest.mark.parametrize("source", ["id", "items.id"], ids=["unqualified", "control"])
def test_cut_off_node_accepts_a_joined_update_that_assigns_the_key_to_itself(start_cluster, source):
    cluster = start_cluster(node_count=6, memory_mib=256, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, quantity int)",
        "INSERT INTO items SELECT i, 0 FROM generate_series(1, 6) s (i)",
    )
    connection = connect_session(cluster, 0)
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 5)
    cursor = connection.execute(
        f"UPDATE items SET id = {source}, quantity = quantity + 1"
        " FROM (VALUES (1), (2), (3), (4), (5), (6)) sold (item_id) WHERE item_id = id"
    )
    assert cursor.rowcount == 6


@pytest.mark.parametrize("cause", ["other_node", "restart", "control"])
def test_deferred_delete_follows_its_insert_beside_a_fast_clock(start_cluster, spawn_node, cause):
    """`other_node`: n0 has read a commit of n3, which is ahead. `restart`: n0 is ahead, and n1 restarts."""
    cluster = start_cluster(node_count=6, memory_mib=256, thread_count=1)
    restart_with_clock_offset(cluster, 3 if cause == "other_node" else 0, 5)
    cluster.create_roles("shop")
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (0)"
    )
    inserter, other = cluster.connect(0), connect_session(cluster, 3, "shop")
    deleter = cluster.connect(1)
    deleter.execute("TABLE orders")
    cluster.partition_nodes(0, 3)
    time.sleep(6)  # Each side reports the other as down.
    if cause == "restart":
        cluster.kill_nodes(1)
        spawn_node(*get_node_paths(cluster, 1))
        wait_until(lambda: is_ready(cluster.nodes[1]), 60)
        deleter = cluster.connect(1)
        time.sleep(5)
    other.execute("INSERT INTO orders VALUES (7)")
    wait_until(lambda: fetch_rows(inserter, "SELECT * FROM orders WHERE id = 7"))
    inserter.execute("INSERT INTO orders VALUES (1)")
    assert deleter.execute("DELETE FROM orders WHERE id = 1").rowcount == 1
    cluster.heal_partition()
    for connection in (deleter, inserter):
        connection.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(deleter, "SELECT * FROM orders WHERE id = 1") == []


@pytest.mark.parametrize("has_void_commit", [True, False], ids=["void_commit", "control"])
def test_backup_succeeds_after_the_loss_of_the_disk_of_its_node(
    start_cluster, tmp_path, has_void_commit
):
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
        "INSERT INTO sales SELECT id, md5(id::text) FROM generate_series(1, 400000) id",
    )
    time.sleep(3)  # All replicas receive the rows.
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2)
    if has_void_commit:
        cluster.connect(0).execute("UPDATE sales SET note = 'paid' WHERE id = 1")
    dsn = cluster.nodes[0]["dsn"]
    with run_in_background("backup", "--dsn", dsn, "--connections", 1, directory) as process:
        while process.poll() is None and not (directory / "tables/sales/0.parquet").exists():
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)
        cluster.kill_nodes()
        cluster.heal_partition()
        shutil.rmtree(cluster.nodes[0]["data_directory"])
        cluster.start_nodes()
        process.send_signal(signal.SIGCONT)
        output, _ = process.communicate(timeout=35)
    assert process.returncode == 0, output


@pytest.mark.parametrize("changed_id", [1, 2], ids=["other_column", "control"])
def test_connection_does_not_conflict_with_its_computed_value(start_cluster, changed_id):
    connection, other = connect_two_clients(
        start_cluster,
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int, reserved int);"
        "INSERT INTO stock VALUES (1, 10, 10), (2, 10, 10)",
    )
    connection.execute("TABLE stock")
    run_until_visible(other, f"UPDATE stock SET quantity = quantity + 7 WHERE id = {changed_id}")
    connection.execute(
        "UPDATE stock SET quantity = greatest(quantity - 1, 0), reserved = greatest(reserved - 1, 0)"
        " WHERE id IN (1, 2)"
    )
    run_until_visible(connection, "UPDATE stock SET reserved = 50 WHERE id = 1")
    assert fetch_lost_values(connection) == []
