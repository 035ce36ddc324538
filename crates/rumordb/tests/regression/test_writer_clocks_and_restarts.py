"""A transaction at a node that restarts while reconciling, and writes beside a single cut-off node with a fast clock."""

import os
import subprocess
import time
from contextlib import contextmanager

import pytest
from conftest import fetch_rows
from test_history import needs_nftables
from test_lost_commits import fetch_rows_or_sqlstate
from test_membership import connect_with_token, poll_until
from test_outage_limits import check_last_update_wins, start_with_fast_first_node
from test_storage import restart_with_clock_offset
from test_upserts_and_clocks import (
    fetch_conflicts,
    heal_cluster,
    partition_cluster,
    wait_for_down_nodes,
)


@contextmanager
def limit_outgoing_bandwidth(cluster, index):
    """Limit the peer connections from node `index` to 300 kB/s."""
    table = f"rumordb_uplink_{os.getpid()}"
    rule = (
        f"ip saddr {cluster.nodes[index]['address']} tcp dport != 5433 tcp sport != 5433 "
        "ip length > 2000 limit rate over 300 kbytes/second drop"
    )
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    subprocess.run(["nft", f"table ip {table} {{ {chain}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


@contextmanager
def reconcile_backlog(start_cluster, has_restart, last_statement):
    """Yield a cluster in which only n2 has its backlog. With `has_restart`, n0 has restarted since the heal."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE receipts (id int PRIMARY KEY, body bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "CREATE TABLE stock (id int PRIMARY KEY)",
    )
    observer, writer = connect_with_token(cluster, 1), connect_with_token(cluster, 2)
    partition_cluster(cluster, [2], writer, observer)
    for receipt_id in range(300):
        writer.execute("INSERT INTO receipts VALUES (%s, %b)", (receipt_id, os.urandom(200_000)))
    writer.execute(last_statement)
    with limit_outgoing_bandwidth(cluster, 2):
        cluster.heal_partition()
        wait_for_down_nodes(observer, 0)
        time.sleep(8)  # n0 stores the joint frontier.
        if has_restart:
            cluster.restart_nodes(0)
            time.sleep(3)  # n2 confirms its replicas to n0.
        yield cluster


@needs_nftables
@pytest.mark.parametrize("has_restart", [True, False], ids=["restart", "control"])
def test_transaction_stays_independent_of_a_backlog_that_its_node_has_not_shown(
    start_cluster, has_restart
):
    """The link of n2 fails again. The client uses only n0 and has no token."""
    with reconcile_backlog(start_cluster, has_restart, "SELECT 1") as cluster:
        observer = connect_with_token(cluster, 1)
        with cluster.connect(0, autocommit=False) as connection:
            assert fetch_rows(connection, "TABLE sales") == []
            connection.execute("INSERT INTO sales VALUES (1)")
        cluster.partition_nodes(2)
        wait_for_down_nodes(observer, 1)
        own_rows = fetch_rows_or_sqlstate(cluster.connect(0), "TABLE sales")
        other_rows = poll_until(lambda: fetch_rows_or_sqlstate(observer, "TABLE sales"), [(1,)], 10)
    assert (own_rows, other_rows) == ([(1,)], [(1,)])


@needs_nftables
@pytest.mark.parametrize("has_restart", [True, False], ids=["restart", "control"])
def test_transaction_reads_a_table_that_a_backlog_truncates(start_cluster, has_restart):
    with reconcile_backlog(start_cluster, has_restart, "TRUNCATE stock") as cluster:
        connection = connect_with_token(cluster, 0)
        connection.execute("BEGIN")
        assert fetch_rows(connection, "TABLE sales") == []
        assert fetch_rows_or_sqlstate(connection, "TABLE stock") == []


@pytest.mark.parametrize("offset_seconds", [86_400, 0], ids=["clocks_were_ahead", "control"])
def test_writes_of_a_client_keep_their_order_after_most_clocks_were_corrected(
    start_cluster, offset_seconds
):
    """n1 and n2 take no write while their clocks are ahead."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY, state text)")
    writer = connect_with_token(cluster, 0)
    for index in (1, 2):
        restart_with_clock_offset(cluster, index, offset_seconds)
    wait_for_down_nodes(writer, 0)
    time.sleep(1)  # n0 receives the times of its peers.
    writer.execute("INSERT INTO orders VALUES (1, 'new')")
    for index in (1, 2):
        cluster.restart_nodes(index)
        wait_for_down_nodes(writer, 0)
    writer.execute("CALL rumordb.wait_until_visible()")
    first, second = cluster.connect(0), cluster.connect(1)
    partition_cluster(cluster, [0], first, second)
    for _ in range(10):
        first.execute("UPDATE orders SET state = 'packed' WHERE id = 1")
    check_last_update_wins(cluster, first, second)


@pytest.mark.parametrize("offset_seconds", [86_400, 0], ids=["clock_ahead", "control"])
def test_insert_over_a_deletion_is_listed_beside_a_cut_off_node_with_a_fast_clock(
    start_cluster, offset_seconds
):
    """The inserting client also writes at n0. The deletion and the insert are on the majority side."""
    cluster = start_with_fast_first_node(start_cluster, offset_seconds)
    first, inserter = cluster.connect(0), cluster.connect(1)
    deleter = connect_with_token(cluster, 2)
    for marker_id, connection in enumerate((first, inserter), 2):
        connection.execute("INSERT INTO orders VALUES (%s, 'new')", [marker_id])
        connection.execute("CALL rumordb.wait_until_visible()")
    partition_cluster(cluster, [0], first, deleter)
    time.sleep(12)
    assert deleter.execute("DELETE FROM orders WHERE id = 1").rowcount == 1
    inserter.execute("INSERT INTO orders VALUES (1, 'again')")
    heal_cluster(cluster, first, inserter, deleter)
    assert fetch_conflicts(deleter), fetch_rows(deleter, "TABLE orders")


@pytest.mark.parametrize("idle_seconds", [35, 0], ids=["idle_client", "control"])
def test_write_follows_that_of_a_returning_client_at_a_cut_off_node_with_a_fast_clock(
    start_cluster, idle_seconds
):
    """The client has written at n0 `idle_seconds` before the partition, in a connection that it has closed."""
    cluster = start_with_fast_first_node(start_cluster, 86_400)
    cluster.run_statements("UPDATE orders SET state = 'packed' WHERE id = 1")
    first, second = cluster.connect(0), cluster.connect(1)
    time.sleep(idle_seconds)
    assert fetch_rows(second, "SELECT state FROM orders") == [("packed",)]
    partition_cluster(cluster, [0], connect_with_token(cluster, 0), connect_with_token(cluster, 1))
    check_last_update_wins(cluster, first, second)


def test_write_follows_that_of_its_client_at_a_fast_node_that_restarts_behind_a_partition(
    start_cluster,
):
    """The other nodes have seen the process of n0 exit before the partition."""
    cluster = start_with_fast_first_node(start_cluster, 60)
    observer = connect_with_token(cluster, 1)
    cluster.kill_nodes(0)
    wait_for_down_nodes(observer, 1)
    cluster.partition_nodes(0)
    restart_with_clock_offset(cluster, 0, 60)
    time.sleep(2)  # n1 notices that the machine no longer refuses connections.
    check_last_update_wins(cluster, cluster.connect(0), cluster.connect(1))
