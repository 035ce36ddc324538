"""A wall clock that is behind at one node does not shorten the period of the recycle bin."""

import time

import pytest
from support.clocks import restart_with_clock_offset
from support.cluster import fetch_rows
from support.connections import connect_with_token, run_until_visible
from support.node_states import wait_for_down_count

SELECT_RECYCLED_NAMES = "SELECT recycled_name FROM system.recycle_bin"


@pytest.mark.parametrize(
    ("offset_seconds", "is_node_down"),
    [
        pytest.param(
            -2 * 86_400,
            True,
            id="slow_clock_and_outage",
        ),
        pytest.param(-2 * 86_400, False, id="control_without_outage"),
        pytest.param(0, True, id="control_correct_clock"),
    ],
)
def test_slow_clock_of_one_node_keeps_the_recycle_bin(start_cluster, offset_seconds, is_node_down):
    """The clock of n2 has `offset_seconds`. n0, whose clock is correct, truncates a table while n1 is down."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY)",
        "INSERT INTO items SELECT generate_series(1, 100)",
    )
    restart_with_clock_offset(cluster, 2, offset_seconds)
    connection = connect_with_token(cluster, 0)
    wait_for_down_count(connection, 0)
    if is_node_down:
        cluster.kill_nodes(1)
        wait_for_down_count(connection, 1)
    run_until_visible(connection, "TRUNCATE items")
    [recycled_name] = fetch_rows(connection, SELECT_RECYCLED_NAMES)
    time.sleep(10)
    cluster.start_nodes()
    time.sleep(20)
    assert fetch_rows(connection, SELECT_RECYCLED_NAMES) == [recycled_name]
