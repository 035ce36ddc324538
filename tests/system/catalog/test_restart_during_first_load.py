"""The restart of another node does not fail the check of a staged first load."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from support.cluster import fetch_value, wait_until
from support.connections import capture_error, connect_session
from support.network_faults import delay_region_links
from support.node_states import wait_for_down_nodes

# The rows exceed one commit at memory_mib=256, so they are staged.
ROW_COUNT = 45_000
ATTEMPT_COUNT = 3
# It widens the interval between the requests that add and renew the fence.
ROUND_TRIP_SECONDS = 0.15


def test_first_load_commits_during_the_restart_of_another_node(start_cluster):
    cluster, states = start_cluster(4, memory_mib=256), []
    for attempt in range(ATTEMPT_COUNT):
        loader, table = connect_session(cluster, 0), f"sales_{attempt}"
        wait_for_down_nodes(loader, 0)
        loader.execute(
            f"BEGIN; CREATE TABLE {table} (id int PRIMARY KEY, note text); "
            f"INSERT INTO {table} SELECT id, repeat('x', 1024) FROM generate_series(1, {ROW_COUNT}) id"
        )
        with delay_region_links(cluster, ROUND_TRIP_SECONDS), ThreadPoolExecutor() as pool:
            os.kill(cluster.get_process_ids()[2], signal.SIGTERM)
            commit = pool.submit(capture_error, loader, "COMMIT")
            wait_until(lambda: 2 not in cluster.get_process_ids())
            cluster.restart_nodes(2)
            error = commit.result()
        states.append(error and error.sqlstate)
        if not error:
            assert fetch_value(loader, f"SELECT count(*) FROM {table}") == ROW_COUNT
    # A mirror that has missed the fence refuses the commit, whose outcome is then unknown.
    assert None in states and set(states) <= {None, "40003"}, states
