"""The writes after the crash of a node that commits a table copy stay in their table."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import fetch_value, wait_until
from support.connections import capture_error
from support.large_writes import connect_client, publish_writes
from support.node_states import wait_for_down_nodes

ATTEMPT_COUNT = 12


def fetch_alteration_state(connection):
    query = (
        "SELECT is_nullable, column_default FROM information_schema.columns "
        "WHERE table_name = 'sales' AND column_name = 'quantity'"
    )
    return connection.execute(query).fetchone()


@pytest.mark.xfail_cases(
    "copy", strict=False, raises=AssertionError, reason="the copy applies after the restart"
)
@pytest.mark.parametrize("constraint", ["NOT NULL", "DEFAULT"], ids=["copy", "control"])
def test_inserts_during_the_outage_of_a_copying_node_stay(start_cluster, constraint):
    """The delay of the crash converges on the time at which the commit reaches the node's log."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, quantity int)")
    writer, delay_seconds = connect_client(cluster, 1), 0.01
    for attempt in range(ATTEMPT_COUNT if constraint == "NOT NULL" else 3):
        migrator = connect_client(cluster, 0)
        wait_until(
            lambda migrator=migrator: (
                fetch_value(migrator, "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 3
            )
        )
        state = fetch_alteration_state(migrator)
        if constraint == "DEFAULT":
            action = f"SET DEFAULT {attempt}"
        else:
            action = "SET NOT NULL" if state[0] == "YES" else "DROP NOT NULL"
        migrator.execute(f"BEGIN; ALTER TABLE sales ALTER quantity {action}")
        process_id = cluster.get_process_ids()[0]
        with ThreadPoolExecutor() as pool:
            pool.submit(capture_error, migrator, "COMMIT")
            time.sleep(delay_seconds)
            os.kill(process_id, signal.SIGKILL)
        wait_for_down_nodes(writer, 1)
        writer.execute("INSERT INTO sales VALUES (%s, 1)", [attempt])
        cluster.restart_nodes(0)
        wait_for_down_nodes(writer, 0)
        time.sleep(2)
        publish_writes(writer)
        assert fetch_value(writer, "SELECT count(*) FROM sales") == attempt + 1
        delay_seconds *= 1.25 if fetch_alteration_state(writer) == state else 0.7
