"""The time since which a notice says that an answer may lack writes."""

import re
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import psycopg
import pytest
from conftest import wait_until
from test_membership import connect_with_token, count_nodes
from test_storage import restart_with_clock_offset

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
