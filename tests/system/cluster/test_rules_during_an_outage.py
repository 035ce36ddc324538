"""A node on a new disk must use the conflict rules of this release, also while another member is down."""

import shutil
from pathlib import Path

import pytest
from support.cluster import fetch_rows, fetch_value, is_ready, run_admin, wait_until
from support.connections import connect_session, run_all_until_visible
from support.upgrades import use_previous_release

SETUP = (
    "CREATE TABLE totals (id int PRIMARY KEY, amount int)",
    "INSERT INTO totals VALUES (1, 10)",
)
LIST_KINDS = "SELECT kind FROM system.conflicts"


def wait_for_upgrade_markers(cluster, node_count):
    directories = [Path(node["data_directory"]) for node in cluster.nodes[:node_count]]
    wait_until(lambda: all(any(path.glob("members_have_protocol_*")) for path in directories), 60)


def start_one_node(cluster, spawn_node, index):
    name = f"n{index}"
    spawn_node(
        cluster.directory / "config" / name / "node.toml",
        cluster.directory / "logs" / f"{name}.log",
    )
    wait_until(lambda: is_ready(cluster.nodes[index]), 90, f"{name} is ready")


def add_node_during_outage(cluster, spawn_node, is_outage_first):
    """Add n4. n3 fails and is suspended before that if `is_outage_first`, and otherwise afterwards."""

    def suspend_node():
        cluster.kill_nodes(3)
        wait_until(
            lambda: run_admin(cluster, "suspend-node", "n3", check=False).returncode == 0, 60
        )
        run_admin(cluster, "status", "--wait")

    wait_for_upgrade_markers(cluster, 4)
    if is_outage_first:
        suspend_node()
    run_admin(cluster, "add-node", "--count", 1)
    start_one_node(cluster, spawn_node, 4)
    run_admin(cluster, "status", "--wait")
    if not is_outage_first:
        suspend_node()


def insert_equal_rows(cluster, index):
    """Two clients find no total with id 2, and each creates it with its own sale of 5."""
    clients = [connect_session(cluster, index) for _ in range(2)]
    for client in clients:
        client.execute("BEGIN")
        assert fetch_rows(client, "SELECT amount FROM totals WHERE id = 2") == []
        client.execute("INSERT INTO totals VALUES (2, 5)")
    for client in clients:
        run_all_until_visible(client, "COMMIT")
    assert fetch_value(clients[0], "SELECT amount FROM totals WHERE id = 2") == 5
    return clients[0]


def increment_beside_null(cluster, index):
    """One client increments the total with id 1, while another sets it to NULL."""
    first, second = (connect_session(cluster, index) for _ in range(2))
    second.execute("BEGIN")
    second.execute("UPDATE totals SET amount = amount + 5 WHERE id = 1")
    run_all_until_visible(first, "UPDATE totals SET amount = NULL WHERE id = 1")
    run_all_until_visible(second, "COMMIT")
    return second


with_writes = pytest.mark.parametrize(
    "run_writes, expected_kind",
    [(insert_equal_rows, "duplicate_key"), (increment_beside_null, "failed_increment")],
    ids=["equal_inserts", "increment"],
)


@with_writes
@pytest.mark.parametrize("is_outage_first", [True, False], ids=["fault", "control"])
def test_node_added_during_an_outage_lists_conflicts(
    start_cluster, spawn_node, is_outage_first, run_writes, expected_kind
):
    cluster = start_cluster(node_count=4, memory_mib=256, thread_count=1)
    cluster.run_statements(*SETUP)
    add_node_during_outage(cluster, spawn_node, is_outage_first)
    assert fetch_rows(run_writes(cluster, 4), LIST_KINDS) == [(expected_kind,)]


@with_writes
@pytest.mark.parametrize("is_disk_replaced", [True, False], ids=["fault", "control"])
def test_node_with_a_disk_replaced_during_an_outage_lists_conflicts(
    start_cluster, spawn_node, is_disk_replaced, run_writes, expected_kind
):
    cluster = start_cluster(memory_mib=256, thread_count=1)
    cluster.run_statements(*SETUP)
    wait_for_upgrade_markers(cluster, 3)
    cluster.kill_nodes(1, 2)
    if is_disk_replaced:
        shutil.rmtree(cluster.nodes[1]["data_directory"])
    start_one_node(cluster, spawn_node, 1)
    assert fetch_rows(run_writes(cluster, 1), LIST_KINDS) == [(expected_kind,)]


@pytest.mark.upgrade
def test_replacement_with_the_previous_release_is_refused_until_it_is_upgraded(start_cluster):
    cluster = start_cluster(memory_mib=256, thread_count=1)
    cluster.run_statements(*SETUP)
    wait_for_upgrade_markers(cluster, 3)
    insert_equal_rows(cluster, 0)
    cluster.kill_nodes(2)
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    with use_previous_release():
        cluster.start_nodes(check=False)
    log_path = cluster.directory / "logs/n0.log"
    wait_until(lambda: "has protocol version 8" in log_path.read_text(), 60)
    assert not is_ready(cluster.nodes[2])
    assert fetch_rows(connect_session(cluster, 0), LIST_KINDS) == [("duplicate_key",)]
    cluster.kill_nodes(2)
    cluster.start_nodes()
    assert fetch_rows(connect_session(cluster, 2), LIST_KINDS) == [("duplicate_key",)]
