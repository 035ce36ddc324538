"""Staleness notices, and the times that they report."""

import os
import re
import shutil
import time
import tomllib
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import psycopg
import pytest
from support.clocks import (
    CLOCK_CORRECTIONS,
    CLOCK_OFFSETS,
    restart_with_clock_offset,
    start_with_corrected_clock,
)
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_node_paths,
    is_ready,
    run_rumordb,
    wait_until,
)
from support.connections import (
    connect_separate_client,
    connect_session,
    connect_with_notices,
    connect_with_token,
)
from support.datasets import CREATE_SALE_IDS, CREATE_STOCK
from support.network_faults import block_links, drop_packets, needs_nftables, partition_cluster
from support.node_states import count_nodes

CREATE_SALES = "CREATE TABLE sales (id int PRIMARY KEY)"
TOLERANCE = timedelta(minutes=5)


def collect_notice_times(connection):
    """Return a list that receives the time of each later notice on `connection`."""
    notice_times = []

    def record_notice(diagnostic):
        if match := re.search(r"since (\S+ \S+) UTC", diagnostic.message_primary):
            notice_times.append(datetime.fromisoformat(match[1]).replace(tzinfo=UTC))

    connection.add_notice_handler(record_notice)
    return notice_times


@pytest.mark.parametrize("writer_index", [0, 1], ids=["idle_node", "control"])
def test_notice_of_a_restarted_node_has_a_time(start_cluster, spawn_node, writer_index):
    """n1 restarts while n3 has not started. Only in the control has n1 ever taken a write."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS, index=writer_index)
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    wait_until(lambda: count_nodes(cluster, 1, "down") == 1)
    cluster.kill_nodes(1)
    spawn_node(*get_node_paths(cluster, 1))
    wait_until(lambda: is_ready(cluster.nodes[1]))
    reader, notices = connect_with_token(cluster, 1), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_rows(reader, "TABLE sales") == []
    [notice] = [notice for notice in notices if "whether its disk is current" in notice]
    assert "since 1970" not in notice


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="no commit of n2 bounds the time")
def test_notice_about_an_idle_node_has_a_time_after_a_restart(start_cluster, spawn_node):
    """n2 has never taken a write, and is down while n1 restarts."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS, index=1)
    cluster.kill_nodes(1, 2)
    spawn_node(*get_node_paths(cluster, 1))
    wait_until(lambda: is_ready(cluster.nodes[1]) and count_nodes(cluster, 1, "down") == 1)
    reader = connect_with_token(cluster, 1)
    notice_times = collect_notice_times(reader)
    wait_until(lambda: fetch_rows(reader, "TABLE sales") == [] and notice_times)
    assert min(notice_times).year > 1970


@CLOCK_CORRECTIONS
def test_notice_time_precedes_a_missing_write_after_a_clock_was_corrected(
    start_cluster, offset_seconds, fault
):
    """The reader's node restarts 20 s after the missing write."""
    cluster = start_with_corrected_clock(start_cluster, offset_seconds, fault)
    writer = connect_with_token(cluster, 0)
    cluster.kill_nodes(1)
    writer.execute("INSERT INTO orders VALUES (1, 'new')")
    write_time, notices = datetime.now(UTC), []
    cluster.partition_nodes(1)
    time.sleep(20)
    cluster.start_nodes()
    reader = connect_with_token(cluster, 1)
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_rows(reader, "SELECT * FROM orders") == []
    [time_text] = re.findall(r"region r0 since (.*?) UTC", "\n".join(notices))
    assert datetime.fromisoformat(time_text).replace(tzinfo=UTC) <= write_time, notices


def test_reads_of_a_transaction_that_starts_with_a_write_by_key_have_a_staleness_notice(
    start_cluster,
):
    """Each answer lacks a row that the unreachable region r0 has acknowledged 16 s ago."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_STOCK, "INSERT INTO stock VALUES (0, 10)")
    cluster.create_roles("office")
    cluster.partition_nodes(0)
    cluster.connect(0, "office").execute("INSERT INTO stock VALUES (1, 10)")
    time.sleep(16)

    def has_notice(statements):
        connection, notices = connect_with_notices(cluster, 1, has_token=True)
        connection.execute(f"BEGIN; {statements}; ROLLBACK")
        return any("region r0" in notice for notice in notices)

    assert has_notice("SELECT * FROM stock WHERE id = 1"), "the control has no notice"
    transactions = [
        "UPDATE stock SET quantity = 9 WHERE id = 0; SELECT * FROM stock WHERE id = 1",
        "UPDATE stock SET quantity = 9 WHERE id = 1 RETURNING id",
        "DELETE FROM stock WHERE id = 1",
    ]
    assert [statements for statements in transactions if not has_notice(statements)] == []


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restart", "control"])
def test_staleness_notice_starts_before_the_missing_write(start_cluster, is_restarted):
    """The time in the notice precedes each missing write, also if the reading node has restarted during the partition."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_STOCK)
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock VALUES (1, 10)")
    write_time = datetime.now(UTC)
    time.sleep(20)
    if is_restarted:
        cluster.kill_nodes(1)
        cluster.start_nodes(check=False)
    connection, notices = connect_with_notices(cluster, 1, has_token=True)
    wait_until(
        lambda: (
            fetch_value(connection, "SELECT state FROM system.nodes WHERE node = 'n0'") == "down"
        )
    )
    notices.clear()
    assert fetch_rows(connection, "SELECT * FROM stock") == []
    times = re.findall(r"region r0 since (\S+ \S+) UTC", " ".join(notices))
    assert min(map(datetime.fromisoformat, times)).replace(tzinfo=UTC) <= write_time, notices


@needs_nftables
@pytest.mark.parametrize("protocols", ["tcp", "tcp, udp"], ids=["tcp_only", "control"])
def test_answer_has_a_staleness_notice_while_a_firewall_drops_the_connections_of_a_region(
    start_cluster, protocols
):
    """The answer at n1 has the row that r0 acknowledged 16 s ago, or a notice that names r0."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_STOCK)
    with block_links(cluster, [0], [1, 2], protocols):
        cluster.connect(0).execute("INSERT INTO stock VALUES (1, 10)")
        time.sleep(16)
        connection, notices = connect_with_notices(cluster, 1, has_token=True)
        rows = fetch_rows(connection, "SELECT * FROM stock")
    assert rows or any("region r0" in notice for notice in notices), (
        f"rows={rows}, notices={notices}"
    )


@pytest.mark.parametrize("is_disk_lost", [True, False], ids=["lost_disk", "control"])
def test_staleness_notice_names_the_region_of_the_writer(start_cluster, is_disk_lost):
    """The answer at n0 has the row that n1 acknowledged, or a notice that names r1. Its mirror n2 is unreachable."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_STOCK)
    cluster.partition_nodes(0)
    connect_with_notices(cluster, 1, has_token=True)[0].execute("INSERT INTO stock VALUES (1, 10)")
    write_time = time.monotonic()
    cluster.kill_nodes(1)
    if is_disk_lost:
        shutil.rmtree(cluster.nodes[1]["data_directory"])
    cluster.partition_nodes(2)
    cluster.start_nodes(check=False)
    time.sleep(max(0, write_time + 20 - time.monotonic()))
    connection, notices = connect_with_notices(cluster, 0, has_token=True)
    assert fetch_rows(connection, "SELECT * FROM stock") or any(
        "region r1" in notice for notice in notices
    ), notices


@pytest.mark.parametrize("is_first", [False, True], ids=["second_statement", "control_first"])
def test_read_that_misses_a_write_of_its_client_has_a_notice(start_cluster, is_first):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)", "CREATE TABLE items (id int PRIMARY KEY)"
    )
    writer, (reader, notices) = cluster.connect(2), connect_with_notices(cluster, 0)
    cluster.partition_nodes(2)
    writer.execute("INSERT INTO sales VALUES (1)")
    reader.execute("BEGIN")
    if not is_first:
        reader.execute("INSERT INTO items VALUES (1) ON CONFLICT DO NOTHING")
    notices.clear()
    row_count = fetch_value(reader, "SELECT count(*) FROM sales")
    assert row_count == 1 or any("this client's latest writes" in notice for notice in notices)


@pytest.mark.parametrize("protocols", ["tcp", pytest.param("tcp, udp", id="control")])
def test_answer_has_a_notice_while_tcp_to_a_node_is_dropped(start_cluster, protocols):
    """An answer that lacks a 20 s old write of an unreachable node has a notice, also if UDP heartbeats pass."""
    if os.geteuid() != 0 or not shutil.which("nft"):
        pytest.skip("the test needs root and nft")
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    writer, reader, notices = connect_with_token(cluster, 2), connect_with_token(cluster, 0), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    time.sleep(2)
    address = cluster.nodes[2]["address"]
    peer_port = tomllib.loads(get_node_paths(cluster, 2)[0].read_text())["nodes"][2]["peer_port"]
    rules = [
        f"ip {address_field} {address} meta l4proto {{ {protocols} }} th {port_field} {peer_port}"
        for address_field in ("saddr", "daddr")
        for port_field in ("sport", "dport")
    ]
    with drop_packets(*rules):
        writer.execute("INSERT INTO sales VALUES (1)")
        time.sleep(20)
        row_count = fetch_value(reader, "SELECT count(*) FROM sales")
    assert row_count == 1 or any("region r2" in notice for notice in notices), (
        f"row_count={row_count}, notices={notices}"
    )


@pytest.mark.xfail_cases("slow", reason="a known issue")
@pytest.mark.parametrize("offset_seconds", [86_400, -86_400, 0], ids=["fast", "slow", "control"])
def test_notice_has_the_time_of_an_outage_just_after_a_clock_was_set(start_cluster, offset_seconds):
    start_time = datetime.now(UTC)
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALES)
    restart_with_clock_offset(cluster, 2, offset_seconds)
    cluster.run_statements("INSERT INTO sales VALUES (1)", index=2)
    cluster.kill_nodes(2)
    reader = connect_with_token(cluster, 0)
    notice_times = collect_notice_times(reader)
    wait_until(lambda: reader.execute("TABLE sales") and notice_times)
    assert min(notice_times) > start_time - TOLERANCE


@pytest.mark.xfail(reason="a known issue")
def test_notice_has_the_time_of_a_write_that_waits_for_another_node(start_cluster):
    """The first commit of one origin of n0 depends on n2, and a later commit of n0 does not.

    The wrong time lasts only while the regions reconcile, so a run can miss it.
    """
    start_time = datetime.now(UTC)
    cluster = start_cluster(6, memory_mib=256, thread_count=1)
    cluster.run_statements(CREATE_SALES)
    for index in range(6):
        cluster.run_statements(f"INSERT INTO sales VALUES ({index})", index=index)
    source, target = connect_with_token(cluster, 2), connect_with_token(cluster, 0)
    cluster.partition_nodes(0, 3)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 4)
    source.execute("INSERT INTO sales VALUES (10)")
    [(token,)] = source.execute("SHOW rumordb.session_token")
    target.execute(f"SET rumordb.session_token = '{token}'")
    target.execute("INSERT INTO sales VALUES (11)")
    cluster.restart_nodes(0, 3)
    time.sleep(3)  # The next commit of n0 is later by more than the delay of a notice.
    connect_with_token(cluster, 0).execute("INSERT INTO sales VALUES (12)")
    readers = [connect_with_token(cluster, index) for index in range(6)]
    notice_times = [collect_notice_times(reader) for reader in readers]
    cluster.heal_partition()

    def are_all_rows_visible():
        with suppress(psycopg.DatabaseError):
            return [reader.execute("TABLE sales").rowcount for reader in readers] == [9] * 6

    wait_until(are_all_rows_visible, 60)
    assert min(min(times) for times in notice_times if times) > start_time - TOLERANCE


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "control_not_restarted"])
def test_notice_names_the_start_of_a_partition_after_a_restart(start_cluster, is_restarted):
    """The time since which an answer may lack writes is not after a write that it lacks."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY)")
    writer = connect_session(cluster, 2)
    cluster.partition_nodes(2)
    writer.execute("INSERT INTO items VALUES (1)")
    write_time = datetime.now(UTC)
    time.sleep(22)
    if is_restarted:
        cluster.restart_nodes(1)
    time.sleep(6)
    reader, notices = connect_session(cluster, 1), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_value(reader, "SELECT count(*) FROM items") == 0
    times = re.findall(r"region r2 since (\S+ \S+) UTC", "\n".join(notices))
    assert datetime.fromisoformat(min(times) + "+00:00") <= write_time


@CLOCK_OFFSETS
def test_notice_time_precedes_a_missing_write_at_a_fast_clock(start_cluster, offset_seconds):
    cluster = start_cluster()
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)", index=1)
    reader, writer = (connect_separate_client(cluster, index) for index in (0, 1))
    time.sleep(3)  # All nodes report to n0.
    partition_cluster(cluster, [0], reader, writer)
    writer.execute("INSERT INTO orders VALUES (1)")
    write_time, notices = datetime.now(UTC), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_rows(reader, "SELECT * FROM orders") == []
    [time_text] = re.findall(r"region r1 since (.*?) UTC", "\n".join(notices))
    assert datetime.fromisoformat(time_text).replace(tzinfo=UTC) <= write_time, notices
