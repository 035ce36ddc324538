"""A client without a token reads and orders its writes at all nodes."""

import os
import signal
import time

import pytest
from support.cluster import fetch_rows, start_small_cluster
from support.connections import WAIT_UNTIL_VISIBLE, connect_with_token, fetch_rows_or_sqlstate
from support.datasets import CREATE_ITEM_PRICES
from support.network_faults import block_links, needs_nftables
from support.node_states import wait_for_unavailable_count

# It exceeds the 30 s for which a mirror counts a client as active.
IDLE_SECONDS = 33


def open_idle_pool(start_cluster, node_count=3):
    """Return a cluster, and connections of one role to n0 and n1. The first has written IDLE_SECONDS ago."""
    cluster = start_small_cluster(start_cluster, CREATE_ITEM_PRICES, node_count=node_count)
    cluster.create_roles("application")
    writer, reader = (cluster.connect(index, "application") for index in range(2))
    writer.execute("INSERT INTO items VALUES (0, 5)")
    for _ in range(IDLE_SECONDS):
        assert fetch_rows(reader, "TABLE items") == [(0, 5)]
        time.sleep(1)
    return cluster, writer, reader


def check_reads_of_an_idle_pool(start_cluster, is_paused):
    cluster, writer, reader = open_idle_pool(start_cluster)
    if is_paused:
        process_id = cluster.get_process_ids()[0]
        os.kill(process_id, signal.SIGSTOP)
        fetch_rows_or_sqlstate(
            reader, "SELECT price FROM items WHERE id = 0"
        )  # It waits about 0.25 s for n0.
        os.kill(process_id, signal.SIGCONT)
    time.sleep(5)
    notices, missing_keys = [], []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    for key in range(1, 51):
        writer.execute(f"INSERT INTO items VALUES ({key}, 5)")
        if not fetch_rows(reader, f"SELECT price FROM items WHERE id = {key}"):
            missing_keys.append(key)
    assert not missing_keys, (
        f"{len(missing_keys)} of 50 reads miss the preceding write of their client, with notices={notices}"
    )


def test_pool_reads_its_writes_after_a_short_pause_of_an_idle_node(start_cluster):
    """All nodes are up and connected during the 50 writes and reads."""
    check_reads_of_an_idle_pool(start_cluster, is_paused=True)


def test_pool_reads_its_writes_after_a_short_pause_of_an_idle_node_control(start_cluster):
    check_reads_of_an_idle_pool(start_cluster, is_paused=False)


@needs_nftables
@pytest.mark.parametrize("is_idle", [False, True], ids=["first_commit", "idle_connection"])
def test_pool_keeps_its_writes_in_order_behind_a_partial_partition(start_cluster, is_idle):
    """n5 reaches only n3. Each pool writes step 1 at n5, and then reads it and writes step 2 at n6."""
    roles = [f"pool{number}" for number in range(8)]
    creation = "CREATE TABLE steps (pool text, step int, PRIMARY KEY (pool, step))"
    cluster = start_small_cluster(start_cluster, creation, node_count=7)
    cluster.create_roles(*roles)
    pools = {role: [cluster.connect(index, role) for index in (5, 6)] for role in roles}
    insert, query = (
        "INSERT INTO steps VALUES (%s, %s)",
        "SELECT count(*) FROM steps WHERE step = 1 AND pool = '{}'",
    )
    if is_idle:
        for role, (first, _) in pools.items():
            first.execute(insert, [role, 0])
        time.sleep(IDLE_SECONDS)
    observer = connect_with_token(cluster, 6)
    with block_links(cluster, [5], [0, 1, 2, 4, 6]):
        if is_idle:
            for role, (_, second) in pools.items():
                fetch_rows_or_sqlstate(second, query.format(role))
        for role, (first, second) in pools.items():
            first.execute(insert, [role, 1])
            second.execute(insert, [role, 2])
            with cluster.connect(6, role) as reader:
                assert fetch_rows_or_sqlstate(reader, query.format(role)) in ([(1,)], "58R01")
            gaps = "SELECT pool FROM steps WHERE step > 0 GROUP BY pool HAVING min(step) = 2"
            assert fetch_rows_or_sqlstate(observer, gaps) in ([], "58R01")


def check_write_order_of_deferred_clients(start_cluster, client_count):
    roles = [f"till{number}" for number in range(client_count)]
    cluster = start_small_cluster(
        start_cluster,
        "CREATE TABLE steps (till int, step int, PRIMARY KEY (till, step))",
        node_count=6,
    )
    cluster.create_roles(*roles)
    first_connections = [cluster.connect(0, role) for role in roles]
    for number, connection in enumerate(first_connections):
        connection.execute(f"INSERT INTO steps VALUES ({number}, 1)")
    first_connections[-1].execute(WAIT_UNTIL_VISIBLE)
    cluster.partition_nodes(0, 3)
    wait_for_unavailable_count(cluster, 1, 2)
    for number, role in enumerate(roles):
        first_connections[number].execute(f"INSERT INTO steps VALUES ({number}, 2)")
        reader = cluster.connect(1, role)
        reader.execute(f"INSERT INTO steps VALUES ({number}, 3)")
    # The error of a read on this connection recommends this statement.
    reader.execute("SET rumordb.session_token = ''")
    query = f"SELECT till FROM steps WHERE till <> {client_count - 1} GROUP BY till HAVING count(*) <> max(step)"
    assert fetch_rows_or_sqlstate(reader, query) in ([], "58R01"), (
        "another client's step 3 is visible without its step 2"
    )


def test_deferred_writes_of_many_clients_become_visible_in_order(start_cluster):
    check_write_order_of_deferred_clients(start_cluster, client_count=17)


def test_deferred_writes_of_many_clients_become_visible_in_order_control(start_cluster):
    check_write_order_of_deferred_clients(start_cluster, client_count=16)


def check_write_order_of_a_copy(start_cluster, is_in_transaction_block):
    cluster = start_small_cluster(
        start_cluster, "CREATE TABLE steps (step int PRIMARY KEY)", node_count=6
    )
    cluster.create_roles("application")
    first_connection, second_connection = (
        cluster.connect(index, "application") for index in range(2)
    )
    first_connection.execute("INSERT INTO steps VALUES (1)")
    first_connection.execute(WAIT_UNTIL_VISIBLE)
    if is_in_transaction_block:
        second_connection.execute("BEGIN")
    with second_connection.cursor().copy("COPY steps FROM STDIN") as copy:
        cluster.partition_nodes(0, 3)
        wait_for_unavailable_count(cluster, 1, 2)
        first_connection.execute("INSERT INTO steps VALUES (2)")
        copy.write_row([3])
    if is_in_transaction_block:
        second_connection.execute("COMMIT")
    time.sleep(5)
    assert fetch_rows(connect_with_token(cluster, 1), "TABLE steps ORDER BY step") == [(1,)]


def test_copy_follows_a_write_that_was_acknowledged_before_its_rows_were_sent(start_cluster):
    check_write_order_of_a_copy(start_cluster, is_in_transaction_block=False)


def test_copy_follows_a_write_that_was_acknowledged_before_its_rows_were_sent_control(
    start_cluster,
):
    check_write_order_of_a_copy(start_cluster, is_in_transaction_block=True)
