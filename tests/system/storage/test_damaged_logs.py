"""Damage in a log removes no record that is intact there or at another replica."""

import os
import time
from pathlib import Path

import psycopg
import pytest
from support.conflicts import count_conflicts_by_kind
from support.connections import (
    WAIT_UNTIL_VISIBLE,
    connect_with_token,
    count_visible_rows,
    fetch_rows_or_sqlstate,
    poll_until,
)


def check_damaged_logs_are_combined(cluster, damage_offsets, stopped_indexes=()):
    """`damage_offsets` maps a node index to the offset of a flipped bit, as a fraction of the size of its storage log.

    The nodes `stopped_indexes` are down during the writes."""
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, receipt bytea)")
    if stopped_indexes:
        cluster.kill_nodes(*stopped_indexes)
        time.sleep(3)
    connection = connect_with_token(cluster, 0)
    for row_id in range(100):
        connection.execute("INSERT INTO sales VALUES (%s, %s)", (row_id, os.urandom(16)))
        time.sleep(0.02)
    connection.execute(WAIT_UNTIL_VISIBLE)
    cluster.kill_nodes()
    for index, fraction in damage_offsets.items():
        logs = Path(cluster.nodes[index]["data_directory"]).glob("storage/*.log")
        log = max(logs, key=lambda path: path.stat().st_size)
        contents = bytearray(log.read_bytes())
        assert len(contents) > 3_000, "a checkpoint has replaced the log"
        contents[int(len(contents) * fraction)] ^= 1
        log.write_bytes(contents)
    cluster.start_nodes(check=False)
    deadline = time.monotonic() + 90
    while True:
        try:
            assert count_visible_rows(connect_with_token(cluster, 0), "sales") == 100
            return
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)


def test_replicas_with_damage_in_different_log_records_repair_each_other(start_cluster):
    check_damaged_logs_are_combined(start_cluster(), {0: 0.2, 1: 0.4, 2: 0.6})


def test_replicas_with_damage_in_different_log_records_repair_each_other_control(start_cluster):
    check_damaged_logs_are_combined(start_cluster(), {0: 0.2, 1: 0.4})


def zero_end_of_commit_log(cluster, index):
    log = max(Path(cluster.nodes[index]["data_directory"]).glob("log/live/*.log"))
    with log.open("r+b") as file:
        file.seek(max(0, len(file.read().rstrip(b"\0")) - 4096))
        file.write(bytes(4096))


def check_damaged_commit_logs_hide_no_rows(cluster, damaged_indexes):
    """Zero the last 4,096 used bytes of the newest commit log file of the nodes `damaged_indexes`."""
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, amount int)")
    connection = connect_with_token(cluster, 0)
    for row_id in range(300):
        connection.execute("INSERT INTO sales VALUES (%s, 1)", (row_id,))
    connection.execute(WAIT_UNTIL_VISIBLE)
    assert count_visible_rows(connection, "sales") == 300
    time.sleep(16)  # An answer without a notice has all writes of this age.
    cluster.run_command("stop")
    for index in damaged_indexes:
        zero_end_of_commit_log(cluster, index)
    cluster.start_nodes(check=False)
    deadline, answers = time.monotonic() + 45, []
    while time.monotonic() < deadline:
        notices = []
        try:
            with cluster.connect(0) as connection:
                connection.add_notice_handler(
                    lambda notice, notices=notices: notices.append(notice.message_primary)
                )
                row_count, conflicts = (
                    count_visible_rows(connection, "sales"),
                    count_conflicts_by_kind(connection),
                )
        except psycopg.OperationalError:
            return  # A node that refuses to start or to answer gives no wrong answer.
        if row_count == 300:
            break
        if not notices:
            answers.append((row_count, conflicts))
        time.sleep(3)
    assert not answers, f"answers without a notice, as (row_count, conflicts): {answers}"


def test_damaged_commit_logs_hide_no_replicated_rows(start_cluster):
    check_damaged_commit_logs_hide_no_rows(start_cluster(), [0, 1, 2])


def test_damaged_commit_logs_hide_no_replicated_rows_control(start_cluster):
    check_damaged_commit_logs_hide_no_rows(start_cluster(), [0])


def test_two_replicas_with_damaged_logs_repair_each_other(start_cluster):
    check_damaged_logs_are_combined(start_cluster(), {0: 0.3, 1: 0.6}, stopped_indexes=[2])


def test_damaged_commit_log_of_a_single_node_hides_no_stored_rows(start_cluster):
    check_damaged_commit_logs_hide_no_rows(start_cluster(node_count=1), [0])


@pytest.mark.parametrize("node_count", [1, 3])
def test_damaged_commit_logs_hide_no_rows_that_were_just_published(start_cluster, node_count):
    check_published_rows_survive_damaged_logs(start_cluster, node_count, [])


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="last_checkpoint is not synchronized"
)
def test_damaged_commit_logs_hide_no_published_rows_after_a_power_loss(start_cluster):
    check_published_rows_survive_damaged_logs(start_cluster, 3, ["last_checkpoint"])


def check_published_rows_survive_damaged_logs(start_cluster, node_count, lost_file_names):
    cluster = start_cluster(node_count=node_count, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    writer = connect_with_token(cluster, 0)
    for row_id in range(100):
        writer.execute("INSERT INTO sales VALUES (%s)", (row_id,))
    writer.execute(WAIT_UNTIL_VISIBLE)
    cluster.kill_nodes()
    for index in range(node_count):
        zero_end_of_commit_log(cluster, index)
        for name in lost_file_names:
            next(Path(cluster.nodes[index]["data_directory"]).rglob(name)).write_bytes(b"")
    cluster.start_nodes()
    reader, query = connect_with_token(cluster, 0), "SELECT count(*) FROM sales"
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, query), [(100,)], 20) == [(100,)]
    assert not count_conflicts_by_kind(reader)
