"""The order of writes while clocks are fast, slow or corrected."""

import os
import re
import signal
import time
from datetime import UTC, datetime, timedelta

import pytest
from support.clocks import (
    CLOCK_CORRECTIONS,
    CLOCK_OFFSETS,
    check_last_update_wins,
    restart_with_clock_offset,
    restart_with_faketime,
    start_with_corrected_clock,
)
from support.cluster import fetch_rows, fetch_value, get_node_paths, is_ready, wait_until
from support.conflicts import fetch_conflicts
from support.connections import (
    connect_separate_client,
    connect_session,
    connect_with_token,
    run_until_visible,
)
from support.network_faults import block_links, heal_cluster, needs_nftables, partition_cluster
from support.node_states import wait_for_down_nodes

HOUR = timedelta(hours=1)


def restart_with_settable_clock(cluster, index, directory):
    """Restart node `index`, and return a function that sets the offset of its wall clock in seconds."""
    path = directory / f"clock_offset_{index}"

    def set_clock_offset(offset_seconds):
        path.with_suffix(".new").write_text(f"{offset_seconds:+}s")
        path.with_suffix(".new").replace(path)

    set_clock_offset(0)
    variables = {"FAKETIME_TIMESTAMP_FILE": str(path), "FAKETIME_CACHE_DURATION": "1"}
    restart_with_faketime(cluster, index, variables)
    return set_clock_offset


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


@needs_nftables
@pytest.mark.parametrize(
    ("offset_seconds", "pause_seconds"),
    [(5, 2), (0.2, 2), (5, 0), (0, 2)],
    ids=["skew_5_s", "skew_200_ms", "control_no_pause", "control_no_skew"],
)
def test_deferred_delete_follows_its_insert_after_a_delayed_clock_report(
    start_cluster, offset_seconds, pause_seconds
):
    """n1 is stopped for `pause_seconds` while n0, whose clock is `offset_seconds` ahead, announces a client."""
    cluster = start_cluster(node_count=6, memory_mib=256, thread_count=1)
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.create_roles("shop", "announced")
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (0)"
    )
    inserter, other = cluster.connect(0), connect_session(cluster, 3, "shop")
    deleter, announced = cluster.connect(1), cluster.connect(0, "announced")
    deleter.execute("INSERT INTO orders VALUES (6)")  # Its DELETE then needs no announcement.
    process_id = cluster.get_process_ids()[1]
    if pause_seconds:
        os.kill(process_id, signal.SIGSTOP)
    announced.execute("INSERT INTO orders VALUES (5)")
    with block_links(cluster, [0, 3], [1, 2, 4, 5]):
        time.sleep(pause_seconds)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(7)  # Each side reports the other as down.
        other.execute("INSERT INTO orders VALUES (7)")
        wait_until(lambda: fetch_rows(other, "SELECT * FROM orders WHERE id = 7"))
        inserter.execute("INSERT INTO orders VALUES (1)")
        assert deleter.execute("DELETE FROM orders WHERE id = 1").rowcount == 1
    time.sleep(8)  # The connections recover.
    for connection in (deleter, inserter):
        connection.execute("CALL rumordb.wait_until_visible()")
    conflicts = fetch_rows(deleter, "SELECT kind FROM system.conflicts")
    assert fetch_rows(deleter, "SELECT * FROM orders WHERE id = 1") == [], conflicts


def test_insert_over_a_recent_deletion_is_listed_after_a_jump(start_cluster, tmp_path):
    """The clock of n0 jumps between a deletion that n0 lacks and its insert, before any node is down."""
    cluster = start_cluster(memory_mib=256)
    set_clock_offset = restart_with_settable_clock(cluster, 0, tmp_path)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY)", "INSERT INTO stock VALUES (1)", index=1
    )
    inserter, deleter = (connect_separate_client(cluster, index) for index in (0, 1))
    inserter.execute("INSERT INTO stock VALUES (2)")
    inserter.execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(0)
    assert deleter.execute("DELETE FROM stock WHERE id = 1").rowcount == 1
    set_clock_offset(86_400)
    wait_until(lambda: fetch_value(inserter, "SELECT now()") > datetime.now(UTC) + HOUR)
    inserter.execute("INSERT INTO stock VALUES (1)")
    heal_cluster(cluster, inserter, deleter)
    assert [kind for kind, _ in fetch_conflicts(deleter)] == ["insert_after_delete"]


@pytest.mark.parametrize("is_corrected", [True, False], ids=["corrected", "still_ahead"])
def test_now_and_retention_keep_wall_time_beside_a_fast_clock(start_cluster, is_corrected):
    cluster = start_cluster(memory_mib=256)
    restart_with_clock_offset(cluster, 2, 86_400)
    cluster.run_statements("CREATE TABLE markers (id int)", index=2)
    if is_corrected:
        cluster.restart_nodes(2)
    connection = connect_separate_client(cluster, 0)
    connection.execute(
        "CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz NOT NULL DEFAULT now())"
    )
    start_time = datetime.now(UTC)
    connection.execute("INSERT INTO events (id) VALUES (1)")
    assert start_time <= fetch_value(connection, "SELECT created_at FROM events")
    assert fetch_value(connection, "SELECT now()") <= datetime.now(UTC)
    connection.execute("INSERT INTO events VALUES (2, now() - interval '2 hours')")
    connection.execute(
        "ALTER TABLE events SET (retention_column = created_at, retention_period = '10 minutes')"
    )
    wait_until(lambda: not fetch_rows(connection, "SELECT * FROM events WHERE id = 2"), 90)
    assert fetch_rows(connection, "SELECT id FROM events") == [(1,)]


def test_notice_and_lag_keep_wall_time_after_a_clock_was_corrected(start_cluster):
    """The timestamps are a day ahead. Neither time may be off by that, in either direction."""
    cluster = start_cluster(memory_mib=256)
    restart_with_clock_offset(cluster, 2, 86_400)
    cluster.restart_nodes(2)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)")
    reader, notices = connect_separate_client(cluster, 0), []
    time.sleep(16)  # The jump leaves the 15 s that a notice subtracts.
    partition_time = datetime.now(UTC)
    partition_cluster(cluster, [1], connect_separate_client(cluster, 1), reader)
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_rows(reader, "TABLE orders") == []
    [time_text] = re.findall(r"region r1 since (.*?) UTC", "\n".join(notices))
    notice_time = datetime.fromisoformat(time_text).replace(tzinfo=UTC)
    assert partition_time - HOUR < notice_time <= partition_time
    assert 15 <= fetch_value(reader, "SELECT max(lag_seconds) FROM system.replication_lag") < 3600


@CLOCK_CORRECTIONS
def test_writes_of_a_client_keep_their_order_after_a_clock_was_corrected(
    start_cluster, offset_seconds, fault
):
    cluster = start_with_corrected_clock(start_cluster, offset_seconds, fault)
    first, second = cluster.connect(0), cluster.connect(1)
    second.execute("INSERT INTO orders VALUES (1, 'new')")
    second.execute("CALL rumordb.wait_until_visible()")
    partition_cluster(cluster, [0], first, second)
    for marker_id in range(10):
        first.execute(f"INSERT INTO markers VALUES ({marker_id})")
    first.execute("UPDATE orders SET state = 'paid' WHERE id = 1")
    time.sleep(1)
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


@pytest.mark.parametrize("offset_seconds", [60, 0], ids=["clock_ahead", "control_correct_clock"])
def test_insert_overrides_an_old_deletion_of_a_node_with_a_fast_clock(
    start_cluster, offset_seconds
):
    """An insert has seen a deletion that has been visible for over 10 s, so no wrong clock lets that win."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, label text)")
    restart_with_clock_offset(cluster, 1, offset_seconds)
    inserter, deleter = connect_session(cluster, 0), connect_session(cluster, 1)
    inserter.execute("INSERT INTO items VALUES (1, 'first')")
    inserter.execute("CALL rumordb.wait_until_visible()")
    assert deleter.execute("DELETE FROM items WHERE id = 1").rowcount == 1
    deleter.execute("CALL rumordb.wait_until_visible()")
    time.sleep(12)
    inserter.execute("INSERT INTO items VALUES (1, 'second')")
    assert fetch_rows(inserter, "SELECT label FROM items") == [("second",)]


@CLOCK_OFFSETS
def test_deferred_delete_follows_its_insert_beside_a_third_clock(start_cluster, offset_seconds):
    """The client writes at n0 and n1, whose clocks are correct. Another client writes at n3."""
    cluster = start_cluster(node_count=6)
    restart_with_clock_offset(cluster, 3, offset_seconds)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE markers (id int)"
    )
    inserter, deleter = cluster.connect(0), cluster.connect(1)
    deleter.execute("INSERT INTO orders VALUES (0)")
    deleter.execute("CALL rumordb.wait_until_visible()")
    partition_cluster(cluster, [0, 3], inserter, deleter)
    connect_separate_client(cluster, 3).execute("INSERT INTO markers VALUES (1)")
    observer = connect_separate_client(cluster, 0)
    wait_until(lambda: fetch_value(observer, "SELECT count(*) FROM markers"))
    inserter.execute("INSERT INTO orders VALUES (1)")
    assert deleter.execute("DELETE FROM orders WHERE id = 1").rowcount == 1
    heal_cluster(cluster, inserter, deleter)
    rows = fetch_rows(deleter, "SELECT * FROM orders WHERE id = 1")
    assert rows == [], f"conflicts={fetch_conflicts(deleter)}"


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
