"""Dead nodes, replaced disks and the commits that they lose."""

import json
import shutil
import time

import psycopg

from support.cluster import fetch_value, get_node_paths, run_rumordb, use_near_mirrors, wait_until
from support.connections import connect_with_token, fetch_rows_or_sqlstate
from support.datasets import CREATE_SALE_IDS
from support.node_states import count_nodes

IMPORT_MESSAGE = "the cluster has all commits of its log"
SETUP_ATTEMPT_COUNT = 5


def start_with_partial_commit(start_cluster, statements, cut_off_indexes=(0, 1, 3)):
    """Commit `statements` at n0 of nine nodes during a short partition, and kill n0 and its mirror n3.

    `sales` had 100 rows. If n1 is in `cut_off_indexes`, its replicas keep their part of the commit.
    """
    for _ in range(SETUP_ATTEMPT_COUNT):
        cluster = start_with_cut_off_commit(start_cluster, statements, cut_off_indexes)
        # If n3 replies 8 ms late, n0 also sends the commit to the log of n1, and it cannot become void.
        held_commits = fetch_value(connect_with_token(cluster, 1), "SHOW rumordb.held_commits")
        if not json.loads(held_commits)["log"]:
            cluster.kill_nodes(0, 3)
            cluster.heal_partition()
            return cluster
        cluster.kill_nodes()
    raise AssertionError(f"n1 mirrored the commit in each of {SETUP_ATTEMPT_COUNT} clusters")


def start_with_cut_off_commit(start_cluster, statements, cut_off_indexes):
    cluster = start_cluster(9, memory_mib=256)
    use_near_mirrors(cluster)  # Otherwise n1 has the whole commit in its log.
    cluster.run_statements(CREATE_SALE_IDS, "INSERT INTO sales SELECT generate_series(1, 100)")
    time.sleep(3)  # The logs release the commit.
    writer = connect_with_token(cluster, 0)
    writer.execute(f"BEGIN; {statements}")
    cluster.partition_nodes(*cut_off_indexes)
    time.sleep(6)  # Every node detects the partition.
    writer.execute("COMMIT")
    time.sleep(3)
    return cluster


def replace_disks_and_wait_for_seal(cluster):
    for index in (0, 3):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
    cluster.start_nodes()
    reader = connect_with_token(cluster, 7)
    query = "SELECT DISTINCT kind FROM system.conflicts"
    wait_until(lambda: fetch_rows_or_sqlstate(reader, query) == [("lost_commit",)], 40)
    return reader


def count_sales(cluster, index):
    """Return the row count of `sales` at node `index`, or the error message."""
    try:
        with connect_with_token(cluster, index) as connection:
            return fetch_value(connection, "SELECT count(*) FROM sales")
    except psycopg.Error as error:
        return str(error)


def remove_dead_nodes(cluster, coordinator_index, indexes, *options):
    """Run `remove-node --dead` without changing the cluster's files, and return its CompletedProcess."""
    names = [f"n{index}" for index in indexes]
    return run_rumordb(
        "admin",
        "remove-node",
        "--dsn",
        cluster.nodes[coordinator_index]["dsn"],
        "--dead",
        *options,
        *names,
        check=False,
    )


def import_dead_node_log(cluster, spawn_node, statement, is_sealed):
    """Run `statement` at n2 while it is cut off, remove n2 as dead, and start it again until its log is imported.

    With `is_sealed`, a write at n0 depends on an earlier commit of n2, so that `statement` becomes void.
    """
    cluster.partition_nodes(2)
    wait_until(lambda: count_nodes(cluster, 2, "down") == 2, description="n2 is cut off")
    writer = connect_with_token(cluster, 2)
    writer.execute("INSERT INTO sales VALUES (1)")
    token = fetch_value(writer, "SHOW rumordb.session_token") if is_sealed else ""
    writer.execute(statement)
    failover_writer = cluster.connect(0)
    failover_writer.execute(f"SET rumordb.session_token = '{token}'")
    failover_writer.execute("INSERT INTO sales VALUES (2)")
    cluster.kill_nodes(2)
    cluster.heal_partition()
    assert remove_dead_nodes(cluster, 0, [2]).returncode == 0
    wait_until(lambda: count_sales(cluster, 1) == 1, 40, "the write at n0 is visible")
    config_path, log_path = get_node_paths(cluster, 2)
    spawn_node(config_path, log_path)
    wait_until(lambda: IMPORT_MESSAGE in log_path.read_text(), 40, "the log of n2 is imported")


def restore_first_config(cluster, index, config_text):
    """Make node `index` a replaced machine: it has the node.toml `config_text`, and no list of added members."""
    config_path = get_node_paths(cluster, index)[0]
    config_path.write_text(config_text)
    config_path.with_name("cluster_has_grown").unlink(missing_ok=True)
