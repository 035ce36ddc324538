"""Limits of clocks, hidden writes, damaged replicas and query availability during outages."""

import os
import time

import pytest
from conftest import fetch_rows, wait_until
from test_clients import connect_as_own_client
from test_definitions import connect_across_partition, pass_token
from test_interrupted_reconciliation import fail_node_after_heal
from test_lost_commits import fetch_rows_or_sqlstate
from test_membership import connect_with_token, get_node_paths, is_ready, poll_until
from test_silent_writers import start_with_unreachable_writer
from test_storage import restart_with_clock_offset
from test_token_ddl import SETUP
from test_upserts_and_clocks import (
    fetch_conflicts,
    heal_cluster,
    partition_cluster,
    wait_for_down_nodes,
)


def start_with_fast_first_node(start_cluster, offset_seconds):
    """The clock of n0 is `offset_seconds` ahead, and n0 has taken no write."""
    cluster = start_cluster(memory_mib=256)
    restart_with_clock_offset(cluster, 0, offset_seconds)
    wait_for_down_nodes(connect_with_token(cluster, 1), 0)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, state text)",
        "INSERT INTO orders VALUES (1, 'new')",
        index=1,
    )
    return cluster


def check_last_update_wins(cluster, first, second):
    first.execute("UPDATE orders SET state = 'paid' WHERE id = 1")
    second.execute("UPDATE orders SET state = 'shipped' WHERE id = 1")
    heal_cluster(cluster, first, second)
    assert fetch_rows(second, "SELECT state FROM orders") == [("shipped",)], fetch_conflicts(second)


@pytest.mark.parametrize(
    ("is_known", "offset_seconds"),
    [(False, 86_400), (False, 60), (True, 86_400)],
    ids=["first_write", "small_offset", "known_client"],
)
def test_write_follows_that_of_its_client_at_a_cut_off_node_with_a_fast_clock(
    start_cluster, is_known, offset_seconds
):
    """With `is_known`, the client has written at n0 before the partition."""
    cluster = start_with_fast_first_node(start_cluster, offset_seconds)
    first, second = cluster.connect(0), cluster.connect(1)
    if is_known:
        first.execute("UPDATE orders SET state = 'packed' WHERE id = 1")
        first.execute("CALL rumordb.wait_until_visible()")
    partition_cluster(cluster, [0], first, second)
    check_last_update_wins(cluster, first, second)


def test_write_follows_that_of_its_client_after_a_restart_of_all_nodes_on_its_side(
    start_cluster, spawn_node
):
    cluster = start_with_fast_first_node(start_cluster, 86_400)
    first = cluster.connect(0)
    first.execute("UPDATE orders SET state = 'packed' WHERE id = 1")
    first.execute("CALL rumordb.wait_until_visible()")
    partition_cluster(cluster, [0], first, connect_with_token(cluster, 1))
    cluster.kill_nodes(1, 2)
    for index in (1, 2):
        spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: is_ready(cluster.nodes[1]) and is_ready(cluster.nodes[2]), 90)
    check_last_update_wins(cluster, first, cluster.connect(1))


def test_node_with_a_clock_in_1970_reaches_its_peers(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY, state text)")
    restart_with_clock_offset(cluster, 1, 60 - int(time.time()))
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    wait_for_down_nodes(first, 0)
    first.execute("INSERT INTO orders VALUES (1, 'new')")
    wait_until(lambda: fetch_rows(second, "TABLE orders"))
    check_last_update_wins(cluster, second, second)
    assert fetch_rows(first, "TABLE orders") == [(1, "shipped")]


def test_write_is_visible_while_an_earlier_node_of_its_client_is_cut_off(start_cluster):
    """The client has no write behind the partition."""
    cluster, connection = start_with_unreachable_writer(start_cluster, 0, 3)
    connection.execute("INSERT INTO orders VALUES (2)")
    observer, query = connect_with_token(cluster, 1), "SELECT count(*) FROM orders"
    assert poll_until(lambda: fetch_rows(observer, query), [(2,)], 10) == [(2,)]


def test_client_reads_while_its_node_and_an_unrelated_one_are_cut_off(start_cluster):
    """n3, the mirror of n0, is reachable."""
    _, connection = start_with_unreachable_writer(start_cluster, 0, 5)
    assert fetch_rows_or_sqlstate(connection, "TABLE orders") == [(1,)]


def test_local_client_keeps_reading_after_a_grant_with_a_token_from_the_other_side(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, SETUP)
    first.execute("INSERT INTO scratch VALUES (1)")
    pass_token(first, second)
    second.execute("GRANT SELECT ON sales TO analyst")
    local_client = connect_as_own_client(cluster, 2)[0]
    local_client.execute("GRANT INSERT ON sales TO analyst")
    assert fetch_rows_or_sqlstate(local_client, "SELECT count(*) FROM feed") == [(1,)]


def test_last_write_of_a_second_failed_node_is_visible_beside_an_unreachable_backlog(start_cluster):
    cluster = start_cluster(node_count=6)
    fail_node_after_heal(cluster, "kill", is_interrupted=True)
    connect_with_token(cluster, 1).execute("INSERT INTO orders VALUES (1, 'new')")
    cluster.kill_nodes(1)
    observer, query = connect_with_token(cluster, 0), "SELECT id FROM orders"
    assert poll_until(lambda: fetch_rows_or_sqlstate(observer, query), [(1,)], 20) == [(1,)]


def test_replicas_with_damaged_manifests_are_combined(start_cluster):
    """Each copy of a manifest has a flipped bit at another offset, and all other files are intact."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE files (payload bytea)")
    for _ in range(3):
        cluster.connect().execute("INSERT INTO files VALUES (%b)", [os.urandom(1 << 20)])
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.run_statements("INSERT INTO files VALUES ('logged')")
    time.sleep(2)  # The commit logs release it.
    cluster.kill_nodes()
    for index in range(3):
        [path] = cluster.directory.glob(f"n{index}/storage/manifest*")
        contents = bytearray(path.read_bytes())
        contents[len(contents) * (index + 1) // 4] ^= 1
        path.write_bytes(contents)
    cluster.start_nodes(timeout_seconds=20)
    reader, query = connect_with_token(cluster, 0), "SELECT count(*) FROM files"
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, query), [(4,)], 15) == [(4,)]
