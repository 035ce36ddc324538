"""A cut-off node creates an equal table between the revocation of a first load's fence and its replacement."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from support.cluster import fetch_rows, pause_node, wait_until
from support.connections import WAIT_UNTIL_VISIBLE, capture_error, connect_session
from support.network_faults import block_links, delay_region_links
from support.node_states import wait_for_down_nodes

ROUND_TRIP_SECONDS = 0.5
# A stall can move the pause out of the interval between the addition and the renewal of the fence.
ATTEMPT_COUNT = 3
CREATE_TABLE = "CREATE TABLE {} (id int PRIMARY KEY, note text)"


def stage_load(loader, table):
    wait_for_down_nodes(loader, 0)
    loader.execute(
        f"BEGIN; {CREATE_TABLE.format(table)};"
        f" INSERT INTO {table} SELECT id, repeat('x', 1024) FROM generate_series(1, 45000) id"
    )


def run_concurrent_creations(cluster, loader, writer, table):
    """Return the errors of the commits of `loader` and `writer`, which both create `table`."""
    stage_load(loader, table)
    with ThreadPoolExecutor() as pool, ExitStack() as partition:
        with ExitStack() as loader_pause:
            with delay_region_links(cluster, ROUND_TRIP_SECONDS):
                commit = pool.submit(capture_error, loader, "COMMIT")
                # The fence is added at once, and renewed after 2 round trips.
                time.sleep(1.2 * ROUND_TRIP_SECONDS)
                loader_pause.enter_context(pause_node(cluster, 0))
                time.sleep(ROUND_TRIP_SECONDS)
            partition.enter_context(block_links(cluster, [2], [0, 1]))
            write_error = capture_error(
                writer, f"{CREATE_TABLE.format(table)}; INSERT INTO {table} VALUES (0, 'kept')"
            )
            time.sleep(3)  # Node 1 revokes the fence of the paused node.
        load_error = commit.result()
    wait_for_down_nodes(writer, 0)
    wait_until(
        lambda: not any(capture_error(each, WAIT_UNTIL_VISIBLE) for each in (loader, writer))
    )
    return load_error, write_error


def test_load_fails_if_a_node_misses_the_replacement_of_its_fence(start_cluster):
    cluster, outcomes = start_cluster(3, memory_mib=256), []
    loader, writer = connect_session(cluster, 0), connect_session(cluster, 2)
    # The first commit opens the peer connections, so that the next ones have a known schedule.
    stage_load(loader, "warmup")
    capture_error(loader, "COMMIT")
    for attempt in range(ATTEMPT_COUNT):
        table = f"sales_{attempt}"
        load_error, write_error = run_concurrent_creations(cluster, loader, writer, table)
        outcomes.append((load_error, write_error))
        if load_error and load_error.sqlstate == "40001" and not write_error:
            break
    else:
        raise AssertionError(f"no load has failed with 40001: outcomes={outcomes}")
    wait_until(lambda: not capture_error(writer, f"SELECT count(*) FROM {table}"))
    assert fetch_rows(writer, f"SELECT id, note FROM {table}") == [(0, "kept")]
