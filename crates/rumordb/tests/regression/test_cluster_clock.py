"""The cluster clock: delayed readings, steps of running clocks, and what keeps wall time."""

import os
import re
import signal
import time
from datetime import UTC, datetime, timedelta

import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_history import block_links, needs_nftables
from test_outage_limits import check_last_update_wins
from test_storage import connect_session, restart_with_clock_offset, restart_with_faketime
from test_upgrade import start_previous_cluster, upgrade_nodes, use_previous_release
from test_upserts_and_clocks import (
    connect_separate_client,
    fetch_conflicts,
    heal_cluster,
    partition_cluster,
    wait_for_down_nodes,
)

HOUR = timedelta(hours=1)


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


@pytest.mark.upgrade
def test_writes_keep_their_order_after_an_upgrade_with_timestamps_that_are_ahead(start_cluster):
    """The previous release has no clock file, so each upgraded node starts from the stored timestamps."""
    cluster = start_previous_cluster(
        start_cluster, "CREATE TABLE orders (id int PRIMARY KEY, state text)"
    )
    with use_previous_release():
        restart_with_clock_offset(cluster, 2, 86_400)
        cluster.run_statements("INSERT INTO orders VALUES (1, 'new')", index=2)
        cluster.restart_nodes(2)
    for index in range(3):
        upgrade_nodes(cluster, index)
    first, second = cluster.connect(0), cluster.connect(1)
    wait_for_down_nodes(first, 0)
    partition_cluster(cluster, [0], first, second)
    for _ in range(10):
        first.execute("UPDATE orders SET state = 'packed' WHERE id = 1")
    check_last_update_wins(cluster, first, second)
