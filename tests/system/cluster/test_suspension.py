"""The suspension of nodes that are down, the rebuild of their replicas, and their return."""

import os
import shutil
import time
from pathlib import Path

from support.cluster import fetch_rows, fetch_value, get_node_paths, is_ready, run_admin, wait_until
from support.connections import connect_with_token, fetch_rows_or_sqlstate
from support.erasure import find_files
from support.node_states import wait_for_equal_digests, wait_for_node_state

CREATE_SALES = (
    "CREATE TABLE sales (id int PRIMARY KEY, note text)",
    "INSERT INTO sales SELECT id, 'first' FROM generate_series(1, 1000) id",
)
TIMEOUT_SECONDS = 3


def shorten_suspension_timeout(cluster):
    cluster.run_command("stop")
    for path in cluster.directory.rglob("node.toml"):
        path.write_text(f"suspend_after_minutes = {TIMEOUT_SECONDS / 60}\n" + path.read_text())
    cluster.start_nodes()


def fetch_member(connection, name):
    query = "SELECT role, phase, partition_count FROM system.layout WHERE node = %s"
    return fetch_rows(connection, query, [name])[0]


def wait_for_rebuild(connection, name):
    wait_until(
        lambda: fetch_member(connection, name) == ("suspended", "stable", 0),
        90,
        f"the replicas of {name} are rebuilt",
    )


def suspend_node(cluster, connection, index):
    wait_for_node_state(connection, f"n{index}", "down")
    run_admin(cluster, "suspend-node", "--dsn", cluster.nodes[0]["dsn"], f"n{index}")
    wait_for_rebuild(connection, f"n{index}")


def wait_for_return(cluster, connection, index):
    wait_until(
        lambda: (
            fetch_member(connection, f"n{index}")[:2] == ("active", "stable")
            and is_ready(cluster.nodes[index])
        ),
        90,
        f"n{index} serves again",
    )
    cluster.run_statements(index=index)
    wait_for_equal_digests(connection)


def test_replicas_of_a_stopped_node_are_rebuilt_without_an_operator(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    shorten_suspension_timeout(cluster)
    cluster.run_statements(*CREATE_SALES)
    connection = connect_with_token(cluster, 0)
    query = "SELECT node FROM system.stored_replicas WHERE partition_id = 5 ORDER BY 1"
    assert fetch_rows(connection, query) == [("n3",), ("n4",), ("n5",)]
    cluster.kill_nodes(5)
    wait_for_rebuild(connection, "n5")
    wait_for_equal_digests(connection)

    cluster.kill_nodes(3, 4)
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 1000


def test_suspended_node_returns_with_its_unsent_writes(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    shorten_suspension_timeout(cluster)
    cluster.run_statements(*CREATE_SALES)
    majority, isolated = connect_with_token(cluster, 0), connect_with_token(cluster, 5)
    replica_query = "SELECT node, partition_id FROM system.stored_replicas ORDER BY 1, 2"
    first_replicas = fetch_rows(majority, replica_query)
    cluster.partition_nodes(5)
    isolated.execute("INSERT INTO sales SELECT id, 'early' FROM generate_series(1001, 1100) id")
    wait_for_rebuild(majority, "n5")
    isolated.execute("INSERT INTO sales SELECT id, 'late' FROM generate_series(1101, 1200) id")
    majority.execute("INSERT INTO sales SELECT id, 'other' FROM generate_series(1201, 1300) id")
    notices = []
    majority.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_value(majority, "SELECT count(*) FROM sales") == 1100
    assert any("node n5 is unreachable" in notice for notice in notices)

    cluster.heal_partition()
    wait_for_return(cluster, majority, 5)
    for connection in (majority, isolated):
        assert fetch_value(connection, "SELECT count(*) FROM sales") == 1300
    assert fetch_rows(majority, "SELECT * FROM system.conflicts") == []
    wait_until(lambda: fetch_rows(majority, replica_query) == first_replicas)


def test_returning_node_takes_writes_before_it_has_replicas(start_cluster):
    """The stopped node n4 keeps the layout change of the return from finishing."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(*CREATE_SALES)
    majority = connect_with_token(cluster, 0)
    cluster.partition_nodes(5)
    suspend_node(cluster, majority, 5)
    majority.execute("CREATE TABLE returns (id int PRIMARY KEY, amount int)")
    cluster.kill_nodes(4)
    cluster.heal_partition()
    wait_until(lambda: not is_ready(cluster.nodes[5]), 60, "n5 has learned of its suspension")

    returning = cluster.connect(5)
    returning.execute("INSERT INTO sales VALUES (1001, 'new')")
    returning.execute("UPDATE sales SET note = 'changed' WHERE id = 1")
    returning.execute("DELETE FROM sales WHERE id = 2")
    returning.execute("INSERT INTO returns VALUES (1, 5)")
    returning.execute("INSERT INTO returns VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET amount = 6")
    with returning.cursor().copy("COPY returns FROM STDIN") as copy:
        copy.write_row((2, 7))
    assert fetch_rows_or_sqlstate(returning, "SELECT count(*) FROM sales") == "58R01"

    cluster.start_nodes()
    wait_for_return(cluster, majority, 5)
    query = "SELECT id, note FROM sales WHERE id IN (1, 2, 1001) ORDER BY id"
    assert fetch_rows(returning, query) == [(1, "changed"), (1001, "new")]
    assert fetch_rows(returning, "SELECT * FROM returns ORDER BY id") == [(1, 6), (2, 7)]
    assert fetch_rows(returning, "SELECT * FROM system.conflicts") == []


def test_region_cut_suspends_nobody(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    shorten_suspension_timeout(cluster)
    connections = [connect_with_token(cluster, index) for index in (0, 2)]
    cluster.partition_nodes(2, 5)
    wait_for_node_state(connections[0], "n2", "down")
    time.sleep(5 * TIMEOUT_SECONDS)
    for connection in connections:
        query = "SELECT DISTINCT role, phase FROM system.layout"
        assert fetch_rows(connection, query) == [("active", "stable")]


def test_suspension_waits_for_disk_space(start_cluster_with_small_disks):
    cluster = start_cluster_with_small_disks(6, [2])
    shorten_suspension_timeout(cluster)
    connection = connect_with_token(cluster, 0)
    with connection.cursor().copy("COPY sales FROM STDIN") as copy:
        for row_id in range(1000):
            copy.write_row((row_id, os.urandom(4096)))
    connection.execute("CALL rumordb.wait_until_visible()")
    other_file = Path(cluster.nodes[2]["data_directory"]) / "other_file"
    other_file.write_bytes(bytes(shutil.disk_usage(other_file.parent).free - (20 << 20)))
    cluster.kill_nodes(5)
    wait_for_node_state(connection, "n5", "down")
    time.sleep(5 * TIMEOUT_SECONDS)
    assert fetch_member(connection, "n5") == ("active", "stable", 3)

    other_file.unlink()
    wait_for_rebuild(connection, "n5")


def test_nodes_are_added_and_drained_while_one_is_suspended(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(*CREATE_SALES)
    connection = connect_with_token(cluster, 0)
    cluster.partition_nodes(5)
    suspend_node(cluster, connection, 5)
    dsn_options = ("--dsn", cluster.nodes[0]["dsn"])
    run_admin(cluster, "add-node", *dsn_options, "--count", 1)
    cluster.kill_nodes(5)
    cluster.heal_partition()
    cluster.partition_nodes(5)
    cluster.run_command("start")
    run_admin(cluster, "status", *dsn_options, "--wait")
    run_admin(cluster, "remove-node", *dsn_options, "n3")
    assert fetch_member(connection, "n3") == ("removed", "stable", 0)
    assert fetch_member(connection, "n6")[2] > 0
    assert fetch_member(connection, "n5") == ("suspended", "stable", 0)
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 1000


def test_suspend_node_refuses_a_running_node_and_a_lower_redundancy(start_cluster):
    cluster = start_cluster(node_count=3, memory_mib=256)
    result = run_admin(cluster, "suspend-node", "n2", check=False)
    assert result.returncode != 0 and "cannot suspend node n2: it is up" in result.stderr
    cluster.kill_nodes(2)
    wait_for_node_state(cluster.connect(0), "n2", "down")
    result = run_admin(cluster, "suspend-node", "--dsn", cluster.nodes[0]["dsn"], "n2", check=False)
    assert result.returncode != 0 and "fewer than 3 active nodes" in result.stderr


def test_suspended_node_blocks_the_purge_of_a_table_that_it_writes(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(*CREATE_SALES)
    majority, isolated = connect_with_token(cluster, 0), connect_with_token(cluster, 5)
    cluster.partition_nodes(5)
    suspend_node(cluster, majority, 5)
    majority.execute("DROP TABLE sales")
    majority.execute("VACUUM")
    assert fetch_value(majority, "SELECT count(*) FROM system.recycle_bin") == 1
    isolated.execute("INSERT INTO sales VALUES (1001, 'late')")

    cluster.heal_partition()
    wait_for_return(cluster, majority, 5)
    majority.execute("VACUUM")
    assert fetch_value(majority, "SELECT count(*) FROM system.recycle_bin") == 0
    assert fetch_rows(majority, "SELECT kind FROM system.conflicts") == [("dropped_table",)]


def test_erasure_reaches_a_suspended_node_when_it_returns(start_cluster):
    cluster, secret = start_cluster(node_count=6, memory_mib=256), os.urandom(16)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, data bytea) DISTRIBUTED REPLICATED",
        f"INSERT INTO customers VALUES (1, '\\x{secret.hex()}')",
    )
    connection, warnings = connect_with_token(cluster, 0), []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    cluster.kill_nodes(5)
    suspend_node(cluster, connection, 5)
    connection.execute("DELETE FROM customers WHERE id = 1")
    connection.execute("VACUUM")
    assert any("1 of 6 nodes keep the deleted values" in warning for warning in warnings), warnings
    assert {name.split("/")[0] for name in find_files(cluster, secret)} == {"n5"}

    cluster.start_nodes()
    wait_for_return(cluster, connection, 5)
    assert fetch_rows(cluster.connect(5), "SELECT * FROM customers") == []
    connection.execute("VACUUM")
    wait_until(lambda: not find_files(cluster, secret), description="no file has the value")


def test_removal_of_a_suspended_node_ends_its_notice(start_cluster):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(*CREATE_SALES)
    connection = connect_with_token(cluster, 0)
    cluster.kill_nodes(5)
    suspend_node(cluster, connection, 5)
    run_admin(cluster, "remove-node", "--dsn", cluster.nodes[0]["dsn"], "--dead", "n5")
    query = "SELECT max(lag_seconds) FROM system.replication_lag"
    wait_until(lambda: fetch_value(connection, query) == 0)
    assert fetch_member(connection, "n5") == ("dead", "stable", 0)


def test_new_cluster_takes_ddl_after_the_late_start_of_a_suspended_node(start_cluster, spawn_node):
    cluster = start_cluster(node_count=6, memory_mib=256)
    shorten_suspension_timeout(cluster)
    cluster.kill_nodes()
    for node in cluster.nodes:
        shutil.rmtree(node["data_directory"])
    for index in range(5):
        spawn_node(*get_node_paths(cluster, index))
    log_paths = [get_node_paths(cluster, index)[1] for index in range(5)]
    wait_until(lambda: any("suspending a node" in path.read_text() for path in log_paths), 60)

    spawn_node(*get_node_paths(cluster, 5))
    wait_until(lambda: all(map(is_ready, cluster.nodes)), 90, "all nodes are ready")
    cluster.run_statements(*CREATE_SALES)
    wait_for_return(cluster, cluster.connect(0), 5)
    assert fetch_value(cluster.connect(5), "SELECT count(*) FROM sales") == 1000
