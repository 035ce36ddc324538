"""Nodes whose wall clock is wrong."""

import glob
import os
import subprocess
import time

import pytest

from support.cluster import fetch_rows, get_binary_path
from support.conflicts import fetch_conflicts
from support.connections import connect_separate_client, connect_with_token
from support.network_faults import heal_cluster
from support.node_states import wait_for_down_nodes

CLOCK_CORRECTIONS = pytest.mark.parametrize(
    ("offset_seconds", "fault"),
    [
        pytest.param(86_400, "kill", id="clock_was_ahead"),
        pytest.param(86_400, "shutdown", id="shutdown"),
        pytest.param(86_400, "power_loss", id="power_loss"),
        pytest.param(86_400, "partition", id="two_silent_nodes"),
        pytest.param(86_400, "write", id="write"),
        pytest.param(0, "kill", id="control_correct_clock"),
    ],
)
CLOCK_OFFSETS = pytest.mark.parametrize(
    "offset_seconds", [60, 0], ids=["clock_ahead", "control_correct_clock"]
)


def start_with_corrected_clock(start_cluster, offset_seconds, fault):
    """The clock of n2 is `offset_seconds` ahead. n0 takes a write while n2 is stopped for the correction.

    The machine of n2 stops answering after the kill for the `fault` "shutdown", and before it for "power_loss".
    For "partition", n0 reaches no node. Only for "write" does n2 take a write."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, state text)", "CREATE TABLE markers (id int)"
    )
    restart_with_clock_offset(cluster, 2, offset_seconds)
    writer = connect_with_token(cluster, 0)
    wait_for_down_nodes(writer, 0)
    writer.execute("INSERT INTO markers VALUES (0)")
    writer.execute("CALL rumordb.wait_until_visible()")
    if fault == "write":
        statements = "INSERT INTO markers VALUES (0); CALL rumordb.wait_until_visible()"
        connect_with_token(cluster, 2).execute(statements)
    if fault == "power_loss":
        cluster.partition_nodes(2)
    if fault == "partition":
        cluster.partition_nodes(0)
    cluster.kill_nodes(2)
    wait_for_down_nodes(writer, 2 if fault == "partition" else 1)
    if fault == "shutdown":
        cluster.partition_nodes(2)
        time.sleep(2)  # n0 notices that the machine no longer refuses connections.
    writer.execute("INSERT INTO markers VALUES (0)")
    cluster.run_command("heal", check=False)
    cluster.start_nodes()
    wait_for_down_nodes(writer, 0)
    writer.execute("CALL rumordb.wait_until_visible()")
    return cluster


def check_last_update_wins(cluster, first, second):
    first.execute("UPDATE orders SET state = 'paid' WHERE id = 1")
    second.execute("UPDATE orders SET state = 'shipped' WHERE id = 1")
    heal_cluster(cluster, first, second)
    assert fetch_rows(second, "SELECT state FROM orders") == [("shipped",)], fetch_conflicts(second)


def restart_with_clock_offset(cluster, index, offset_seconds):
    """Restart node `index` with a wall clock that is `offset_seconds` ahead."""
    restart_with_faketime(cluster, index, {"FAKETIME": f"{offset_seconds:+}s"})


def restart_with_faketime(cluster, index, variables):
    """Restart node `index` with libfaketime, which the environment `variables` configure."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    cluster.kill_nodes(index)
    environment = {
        **os.environ,
        "LD_PRELOAD": libraries[0],
        **variables,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    command = [
        get_binary_path(),
        "cluster",
        "start",
        "--data-dir",
        str(cluster.directory),
        *map(str, cluster.start_options),
    ]
    subprocess.run(command, env=environment, check=True, capture_output=True, timeout=120)


def start_stock_with_clock_offset(start_cluster, offset_seconds):
    """Return a cluster with one row in `stock` and a clock offset at n0, and separate clients at n0 and n1."""
    cluster = start_cluster()
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 100)",
        index=1,
    )
    return cluster, connect_separate_client(cluster, 0), connect_separate_client(cluster, 1)
