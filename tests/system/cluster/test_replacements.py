"""Reads and removals while nodes are added or replaced."""

import os
import shutil
import signal
import time

import psycopg
import pytest
from support.backlogs import (
    CREATE_SALES_TABLE,
    start_nodes,
    wait_for_replication,
)
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_node_paths,
    run_admin_at_node,
    wait_until,
)
from support.compaction import wait_for_compaction, wait_for_standby_aggregates
from support.connections import get_sqlstate
from support.large_writes import connect_client
from support.node_states import wait_for_down_count


def start_with_lagging_replica(start_cluster):
    """Return a cluster of six nodes and a connection to n0. Only n0 and n1 have the 1,000 sales of partitions 0 to 2.

    Their third replica, n2, is stopped, and the commit logs have released those sales.
    """
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(CREATE_SALES_TABLE)
    time.sleep(2)
    writer = connect_client(cluster, 0)
    cluster.kill_nodes(2)
    wait_for_down_count(writer, 1)
    writer.execute("INSERT INTO sales SELECT generate_series(1, 1000)")
    writer.execute("CALL rumordb.wait_until_visible()")
    wait_for_replication(writer, 5)
    time.sleep(2)
    return cluster, writer


def check_dead_removal_is_refused(cluster, *names):
    observer = connect_client(cluster, 3)
    time.sleep(5)
    result = run_admin_at_node(
        cluster, "remove-node", "--dead", "--no-wait", *names, index=3, check=False
    )
    if result.returncode == 0:
        time.sleep(20)
        roles = fetch_rows(observer, "SELECT node, role, phase FROM system.layout ORDER BY node")
        sqlstate = get_sqlstate(observer, "SELECT count(*) FROM sales")
        row_count = sqlstate or fetch_value(observer, "SELECT count(*) FROM sales")
        assert row_count in (1000, 1001), (
            f"the removal of {names} was accepted; count(*) = {row_count}; layout: {roles}"
        )
    else:
        assert "last replica" in result.stderr


def check_removal_of_both_replicas(start_cluster, spawn_node, has_unreplicated_commit):
    cluster, writer = start_with_lagging_replica(start_cluster)
    cluster.kill_nodes(1)
    wait_for_down_count(writer, 2)
    if has_unreplicated_commit:
        writer.execute("INSERT INTO sales VALUES (0)")
    time.sleep(3)
    cluster.kill_nodes(0)
    spawn_node(*get_node_paths(cluster, 2))
    wait_for_down_count(connect_client(cluster, 3), 2)
    check_dead_removal_is_refused(cluster, "n0", "n1")


def test_dead_removal_is_refused_for_the_last_complete_replica(start_cluster, spawn_node):
    check_removal_of_both_replicas(start_cluster, spawn_node, has_unreplicated_commit=True)


def test_dead_removal_is_refused_for_the_last_complete_replica_control(start_cluster, spawn_node):
    check_removal_of_both_replicas(start_cluster, spawn_node, has_unreplicated_commit=False)


def check_reads_after_a_machine_failure(start_cluster, adds_node):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALES_TABLE)
    cluster.connect(2).execute("INSERT INTO sales VALUES (1)")
    pool, observer = cluster.connect(0), connect_client(cluster, 1)
    time.sleep(2)
    # Like a machine that has failed, a paused process is silent and refuses no connection.
    os.kill(cluster.get_process_ids()[2], signal.SIGSTOP)
    wait_for_down_count(observer, 1)
    time.sleep(12)
    assert fetch_value(pool, "SELECT count(*) FROM sales") == 1
    if adds_node:
        run_admin_at_node(cluster, "add-node")
    time.sleep(6)

    pool.execute("INSERT INTO sales VALUES (2)")
    sqlstate = get_sqlstate(pool, "SELECT count(*) FROM sales")
    time.sleep(3)
    visible_count = fetch_value(observer, "SELECT count(*) FROM sales")
    assert (sqlstate, visible_count) == (None, 2)


@pytest.mark.xfail(strict=False, reason="a known issue")
def test_client_without_a_token_reads_after_a_replacement_is_added(start_cluster):
    check_reads_after_a_machine_failure(start_cluster, adds_node=True)


def test_client_without_a_token_reads_after_a_replacement_is_added_control(start_cluster):
    check_reads_after_a_machine_failure(start_cluster, adds_node=False)


def check_staleness_after_an_addition(start_cluster, starts_node):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALES_TABLE)
    dashboard = connect_client(cluster, 0)
    dashboard.execute("SET rumordb.max_staleness = '30s'")
    run_admin_at_node(cluster, "add-node")
    if starts_node:
        start_nodes(cluster)
    time.sleep(20)
    assert fetch_value(dashboard, "SELECT count(*) FROM sales") == 0


def test_max_staleness_fails_no_query_after_an_addition(start_cluster):
    check_staleness_after_an_addition(start_cluster, starts_node=False)


def test_max_staleness_fails_no_query_after_an_addition_control(start_cluster):
    check_staleness_after_an_addition(start_cluster, starts_node=True)


def check_row_count(start_cluster, spawn_node, has_empty_disk):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(CREATE_SALES_TABLE, "INSERT INTO sales SELECT generate_series(1, 1000)")
    time.sleep(2)
    cluster.kill_nodes(0, 1, 2)
    if has_empty_disk:
        shutil.rmtree(cluster.nodes[2]["data_directory"])
    spawn_node(*get_node_paths(cluster, 2))
    time.sleep(6)
    observer = connect_client(cluster, 3)
    wait_for_down_count(observer, 2)
    observer.notices.clear()
    try:
        row_count = fetch_value(
            observer, "SELECT row_count FROM system.tables WHERE table_name = 'sales'"
        )
    except psycopg.Error as error:
        assert error.sqlstate == "58R01"
    else:
        assert row_count in (1000, None) or observer.notices, (
            f"row_count = {row_count}, with no notice"
        )


def test_row_count_is_exact_or_fails_beside_a_replaced_disk(start_cluster, spawn_node):
    check_row_count(start_cluster, spawn_node, has_empty_disk=True)


def test_row_count_is_exact_or_fails_beside_a_replaced_disk_control(start_cluster, spawn_node):
    check_row_count(start_cluster, spawn_node, has_empty_disk=False)


def check_standby_aggregates(start_cluster, is_grown):
    cluster = start_cluster(node_count=3 if is_grown else 6)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, store_id int, quantity int)")
    if is_grown:
        run_admin_at_node(cluster, "add-node", "--count", 3)
        start_nodes(cluster)
        run_admin_at_node(cluster, "status", "--wait")
    dashboard = connect_client(cluster, 0)
    for first_id in range(0, 1_500_000, 500_000):
        dashboard.execute(
            f"INSERT INTO sales SELECT id, id % 10, 1 FROM generate_series({first_id}, {first_id + 499_999}) id"
        )
    wait_for_compaction(cluster)

    def count_scanned_rows():
        dashboard.execute("SELECT store_id, sum(quantity) FROM sales GROUP BY 1")
        return fetch_value(dashboard, "SELECT sum(rows_scanned) FROM system.last_query")

    for sale_id in range(1, 13):
        dashboard.execute("INSERT INTO sales VALUES (%s, 1, 1)", [-sale_id])
        count_scanned_rows()
        time.sleep(1.5)
    wait_for_standby_aggregates(cluster, lambda: count_scanned_rows() < 1000)

    cluster.kill_nodes(4)
    wait_for_down_count(dashboard, 1)
    scanned_row_count = count_scanned_rows()
    panic_lines = [
        line
        for path in cluster.directory.glob("logs/*.log")
        for line in path.read_text().splitlines()
        if "panicked" in line
    ]
    assert scanned_row_count < 1000 and not panic_lines, (
        f"rows_scanned = {scanned_row_count} after n4 has failed; log: {panic_lines[:1]}"
    )


def test_standby_replicas_keep_partial_aggregates_after_growth(start_cluster):
    check_standby_aggregates(start_cluster, is_grown=True)


def test_standby_replicas_keep_partial_aggregates_after_growth_control(start_cluster):
    check_standby_aggregates(start_cluster, is_grown=False)


def test_rows_expire_beside_as_many_unstarted_nodes(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz NOT NULL)"
        " WITH (retention_column = created_at, retention_period = '10 seconds')"
    )
    run_admin_at_node(cluster, "add-node", "--count", 3)
    connection = connect_client(cluster, 0)
    wait_for_down_count(connection, 3)
    connection.execute("INSERT INTO events VALUES (1, now())")
    wait_until(lambda: fetch_value(connection, "SELECT count(*) FROM events") == 0, 60)
