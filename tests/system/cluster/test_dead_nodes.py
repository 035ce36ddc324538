"""The removal of dead nodes, and their return."""

import ipaddress
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_binary_path,
    get_node_paths,
    run_admin,
    run_in_new_session,
    run_rumordb,
    wait_until,
)
from support.connections import connect_with_token, poll_until
from support.datasets import CREATE_SALE_IDS
from support.lost_nodes import (
    IMPORT_MESSAGE,
    count_sales,
    import_dead_node_log,
    remove_dead_nodes,
    start_with_partial_commit,
)
from support.network_faults import block_link
from support.node_states import count_nodes


@pytest.mark.parametrize("cut_off_indexes", [(0, 1, 3), pytest.param((0, 3), id="control")])
def test_dead_nodes_can_be_removed_after_a_partial_commit(start_cluster, cut_off_indexes):
    """Each partition has two running replicas, whose only backlog is a commit of the dead nodes."""
    cluster = start_with_partial_commit(
        start_cluster, "INSERT INTO sales SELECT generate_series(101, 200)", cut_off_indexes
    )
    time.sleep(10)
    exit_status = poll_until(
        lambda: remove_dead_nodes(cluster, 7, (0, 3), "--no-wait").returncode, 0, 40
    )
    assert exit_status == 0


@pytest.mark.parametrize("is_sealed", [True, pytest.param(False, id="control")])
def test_commits_that_a_returned_dead_node_mirrored_apply(start_cluster, spawn_node, is_sealed):
    cluster = start_cluster(node_count=6, memory_mib=256)
    directory = cluster.directory
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    cluster.partition_nodes(2, 5)
    time.sleep(6)
    writer = cluster.connect(2)
    writer.execute("SET rumordb.session_token = ''")
    for key in range(1, 11):
        writer.execute(f"INSERT INTO sales VALUES ({key})")
    if is_sealed:
        # A commit that depends on the others makes the cluster seal their origin.
        other = cluster.connect(0)
        token = fetch_value(writer, "SHOW rumordb.session_token")
        other.execute(f"SET rumordb.session_token = '{token}'")
        other.execute("INSERT INTO sales VALUES (99)")
    cluster.kill_nodes(2, 5)
    cluster.heal_partition()
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    spawn_node(directory / "config/n2/node.toml", directory / "logs/n2.log")
    time.sleep(6)
    run_rumordb("admin", "remove-node", "--data-dir", directory, "--dead", "n5")
    time.sleep(10)
    log_path = directory / "logs/returned.log"
    spawn_node(directory / "config/n5/node.toml", log_path)
    wait_until(lambda: "the cluster has all commits" in log_path.read_text(), 90)
    time.sleep(5)
    reader = cluster.connect(1)
    reader.execute("SET rumordb.session_token = ''")
    assert fetch_value(reader, "SELECT count(*) FROM sales WHERE id <= 10") == 10


@pytest.mark.parametrize(
    "third_replica", ["lagging", "empty", pytest.param("current", id="control")]
)
def test_dead_removal_keeps_the_last_complete_replica(start_cluster, spawn_node, third_replica):
    """`--dead` refuses the only nodes that hold a partition's rows, or their intact disks supply them on return."""
    cluster = start_cluster(6, memory_mib=256)  # n0, n1 and n2 store the same partitions.
    cluster.run_statements(CREATE_SALE_IDS)
    if third_replica == "lagging":
        cluster.kill_nodes(2)
        wait_until(lambda: count_nodes(cluster, 3, "down") == 1, description="n2 is down")
    cluster.run_statements("INSERT INTO sales SELECT generate_series(1, 100)", index=3)
    time.sleep(4)  # The logs release the commit.
    cluster.kill_nodes(0, 1, 2)
    if third_replica == "empty":
        shutil.rmtree(cluster.nodes[2]["data_directory"])
    spawn_node(*get_node_paths(cluster, 2))
    time.sleep(5)
    wait_until(lambda: count_nodes(cluster, 3, "down") == 2, description="only n0 and n1 are down")
    result = remove_dead_nodes(cluster, 3, (0, 1), "--no-wait")
    time.sleep(2)
    for index in (0, 1):
        spawn_node(*get_node_paths(cluster, index))
    assert poll_until(lambda: count_sales(cluster, 3), 100, 40) == 100, (
        f"remove-node --dead exited with {result.returncode}"
    )


@pytest.mark.parametrize("dead_indexes", [(0, 1), pytest.param((0,), id="control")])
def test_returned_dead_nodes_hand_over_commits_that_only_their_replicas_hold(
    start_cluster, spawn_node, dead_indexes
):
    """Each write of a returned dead node applies or is a conflict, also if its log has released the write."""
    cluster = start_cluster(3, memory_mib=256)
    run_rumordb(
        "admin", "add-node", "--data-dir", cluster.directory, "--count", 2, "--region", "r2"
    )
    cluster.run_command("start")
    run_rumordb(
        "admin", "status", "--data-dir", cluster.directory, "--wait"
    )  # n0 and n1 each store every partition.
    cluster.run_statements(CREATE_SALE_IDS)
    cluster.partition_nodes(*dead_indexes)
    wait_until(
        lambda: count_nodes(cluster, 2, "down") == len(dead_indexes),
        description=f"nodes {dead_indexes} are cut off",
    )
    connect_with_token(cluster, 0).execute("INSERT INTO sales SELECT generate_series(1, 100)")
    time.sleep(6)
    remove_dead_nodes(cluster, 2, dead_indexes)
    cluster.heal_partition()
    query = "SELECT (SELECT count(*) FROM sales) + (SELECT count(*) FROM system.conflicts)"
    connection = connect_with_token(cluster, 2)
    assert poll_until(lambda: fetch_value(connection, query), 100, 30) == 100


@pytest.mark.parametrize("is_sequential", [True, pytest.param(False, id="control")])
def test_dead_nodes_that_return_one_at_a_time_keep_their_writes(
    start_cluster, spawn_node, is_sequential
):
    """The writes of a region that was removed as dead apply on its return, if no member waited for them."""
    cluster, indexes = start_cluster(9, memory_mib=256), (2, 5, 8)
    cluster.run_statements(CREATE_SALE_IDS)
    cluster.partition_nodes(*indexes)
    wait_until(lambda: count_nodes(cluster, 2, "down") == 6, description="region r2 is cut off")
    connections = {index: connect_with_token(cluster, index) for index in indexes}
    for round_index in range(10):
        for index, connection in connections.items():
            connection.execute("INSERT INTO sales VALUES (%s)", [100 * round_index + index])
            connection.execute("SELECT count(*) FROM sales")
        time.sleep(0.4)
    cluster.kill_nodes(*indexes)
    cluster.heal_partition()
    assert remove_dead_nodes(cluster, 0, indexes).returncode == 0
    for index in indexes:
        config_path, log_path = get_node_paths(cluster, index)
        spawn_node(config_path, log_path)
        if is_sequential:
            poll_until(lambda log_path=log_path: IMPORT_MESSAGE in log_path.read_text(), True, 20)
    row_count = poll_until(lambda: count_sales(cluster, 0), 30, 15)
    conflicts = fetch_rows(
        connect_with_token(cluster, 0), "SELECT kind, count(*) FROM system.conflicts GROUP BY kind"
    )
    assert (row_count, conflicts) == (30, [])


@pytest.mark.parametrize("is_sealed", [True, pytest.param(False, id="control")])
def test_transaction_of_a_returned_dead_node_applies_whole_or_not_at_all(
    start_cluster, spawn_node, is_sealed
):
    """A void transaction that truncates and refills a table must not apply its TRUNCATE alone."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(
        CREATE_SALE_IDS,
        "CREATE TABLE prices (id int PRIMARY KEY, price int)",
        "INSERT INTO prices SELECT id, 1 FROM generate_series(1, 100) AS id",
    )
    transaction = "BEGIN; TRUNCATE prices; INSERT INTO prices SELECT id, 2 FROM generate_series(1, 100) AS id; COMMIT"
    import_dead_node_log(cluster, spawn_node, transaction, is_sealed)
    reader, deadline = connect_with_token(cluster, 0), time.monotonic() + 20
    while time.monotonic() < deadline:
        assert fetch_rows(reader, "SELECT count(*), sum(price) FROM prices") in (
            [(100, 100)],
            [(100, 200)],
        )
        time.sleep(0.5)


@pytest.mark.parametrize("is_sealed", [True, pytest.param(False, id="control")])
def test_vacuum_ends_after_the_import_of_a_void_commit(start_cluster, spawn_node, is_sealed):
    """VACUUM returns, and the deleted value leaves the members' files, also if a log has held a void commit."""
    cluster, value = start_cluster(3, memory_mib=256), "value-that-must-be-erased"
    cluster.run_statements(CREATE_SALE_IDS, "CREATE TABLE notes (id int PRIMARY KEY, note text)")
    import_dead_node_log(cluster, spawn_node, "INSERT INTO sales VALUES (3)", is_sealed)
    cluster.run_statements(
        f"INSERT INTO notes VALUES (1, '{value}')", "DELETE FROM notes WHERE id = 1"
    )
    connection = cluster.connect(0)
    connection.execute("SET statement_timeout = '45s'")
    connection.execute("VACUUM")
    paths = [
        path for node in cluster.nodes[:2] for path in Path(node["data_directory"]).rglob("*.log")
    ]
    assert [path for path in paths if value.encode() in path.read_bytes()] == []


@pytest.mark.parametrize("has_new_address", [True, pytest.param(False, id="control")])
def test_dead_node_hands_over_its_log_from_another_address(
    start_cluster, spawn_node, has_new_address
):
    """The disk of a dead node, started on another machine that reaches the cluster, hands over its writes."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    cluster.partition_nodes(2)
    wait_until(lambda: count_nodes(cluster, 2, "down") == 2, description="n2 is cut off")
    connect_with_token(cluster, 2).execute("INSERT INTO sales VALUES (1)")
    cluster.kill_nodes(2)
    cluster.heal_partition()
    assert remove_dead_nodes(cluster, 0, [2]).returncode == 0
    config_path, log_path = get_node_paths(cluster, 2)
    if has_new_address:
        address = ipaddress.ip_address(cluster.nodes[2]["address"]) + 100
        config_path.write_text(f'listen_address = "{address}"\n{config_path.read_text()}')
    spawn_node(config_path, log_path)
    assert poll_until(lambda: count_sales(cluster, 0), 1, 20) == 1


@pytest.mark.parametrize("is_draining", [True, pytest.param(False, id="control")])
def test_dead_removal_returns_while_another_node_drains(start_cluster, is_draining):
    """`remove-node --dead` ends, with a result or an error, if the death leaves too few nodes for a pending drain."""
    cluster = start_cluster(4, memory_mib=256)
    dsn = cluster.nodes[0]["dsn"]
    cluster.kill_nodes(1)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 1, description="n1 is down")
    if is_draining:
        run_rumordb("admin", "remove-node", "--dsn", dsn, "--no-wait", "n3", check=False)
    run_rumordb(
        "admin", "remove-node", "--dsn", dsn, "--dead", "n1", check=False, timeout_seconds=30
    )


@pytest.mark.parametrize("is_healed_first", [False, pytest.param(True, id="control")])
def test_heal_reconnects_a_local_node_that_was_removed_as_dead(
    start_cluster, spawn_node, is_healed_first
):
    """After `cluster heal`, a node that was cut off and removed with `--data-dir --dead` hands over its writes."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    cluster.partition_nodes(2)
    wait_until(
        lambda: count_nodes(cluster, 2, "down") == count_nodes(cluster, 0, "up") == 2,
        description="n2 is cut off",
    )
    connect_with_token(cluster, 2).execute("INSERT INTO sales VALUES (1)")
    cluster.kill_nodes(2)
    if is_healed_first:
        cluster.heal_partition()
    run_rumordb("admin", "remove-node", "--data-dir", cluster.directory, "--dead", "n2")
    cluster.heal_partition()
    spawn_node(*get_node_paths(cluster, 2))
    assert poll_until(lambda: count_sales(cluster, 0), 1, 15) == 1


@pytest.mark.parametrize("delay_seconds", [0, pytest.param(2, id="control")])
def test_concurrent_dead_removals_keep_one_replica(start_cluster, spawn_node, delay_seconds):
    """Two `--dead` commands at different nodes must not together remove the last replica of a partition."""
    cluster = start_cluster(9, memory_mib=256)  # n0, n1 and n2 store the same partitions.
    cluster.run_statements(
        CREATE_SALE_IDS, "INSERT INTO sales SELECT generate_series(1, 100)", index=3
    )
    time.sleep(3)  # The logs release the commit.
    cluster.kill_nodes(0, 1, 2)
    wait_until(
        lambda: count_nodes(cluster, 3, "down") == count_nodes(cluster, 7, "down") == 3,
        description="n0, n1 and n2 are down",
    )
    with ThreadPoolExecutor() as executor:
        first_removal = executor.submit(remove_dead_nodes, cluster, 3, (0, 1), "--no-wait")
        time.sleep(delay_seconds)
        exit_statuses = [
            remove_dead_nodes(cluster, 7, [2], "--no-wait").returncode,
            first_removal.result().returncode,
        ]
    time.sleep(1)
    for index in (0, 1, 2):
        spawn_node(*get_node_paths(cluster, index))
    assert poll_until(lambda: count_sales(cluster, 3), 100, 30) == 100, (
        f"exit_statuses={exit_statuses}"
    )


@pytest.mark.parametrize("coordinator_index", [0, pytest.param(2, id="control")])
def test_dead_removal_is_refused_behind_one_broken_link(start_cluster, coordinator_index):
    """`--dead` is refused for a node that serves clients and reaches a majority, whichever node takes the command."""
    cluster = start_cluster(3, memory_mib=256)
    block_link(cluster, 0, 1)
    connection = connect_with_token(cluster, 0)

    def is_peer_down():
        connection.execute(
            "SELECT * FROM system.replicas"
        )  # A failure is detected only on a link that is in use.
        return fetch_value(connection, "SELECT state FROM system.nodes WHERE node = 'n1'") == "down"

    wait_until(is_peer_down, description="n0 lists n1 as down")
    assert (
        fetch_value(
            connect_with_token(cluster, 2), "SELECT count(*) FROM system.nodes WHERE state = 'up'"
        )
        == 3
    )
    result = run_rumordb(
        "admin",
        "remove-node",
        "--dsn",
        cluster.nodes[coordinator_index]["dsn"],
        "--dead",
        "n1",
        check=False,
    )
    assert result.returncode != 0, result.stdout


@pytest.mark.parametrize(
    "steps",
    [
        pytest.param(("trust", "issue", "revoke"), id="rotated"),
        pytest.param(("trust",), id="control"),
    ],
)
def test_dead_node_that_returns_after_a_certificate_rotation_refuses_writes(start_cluster, steps):
    """A node that was removed as dead and exchanges heartbeats with the members acknowledges no further write."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    dsn, config_directory = cluster.nodes[2]["dsn"], cluster.directory / "config"
    host_directory = shutil.copytree(
        config_directory / "n2", cluster.directory / "host" / "n2"
    )  # The files on n2's machine.
    cluster.kill_nodes(2)
    wait_until(
        lambda: run_admin(cluster, "remove-node", "--dead", "n2", check=False).returncode == 0,
        description="n2 is removed",
    )
    for step in steps:
        run_rumordb("admin", "rotate-certificates", "--config-dir", config_directory, step)
        cluster.run_command("stop")
        cluster.run_command("start")
    with run_in_new_session("node", "--config", host_directory / "node.toml"):
        time.sleep(20)
        with (
            pytest.raises(psycopg.OperationalError),
            psycopg.connect(dsn, autocommit=True) as connection,
        ):
            connection.execute("INSERT INTO sales VALUES (1)")


@pytest.mark.parametrize("is_last_record", [False, True])
def test_export_fails_at_a_damaged_log_but_not_at_a_torn_one(start_cluster, is_last_record):
    cluster = start_cluster(1)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    for sale_id in range(10):
        cluster.run_statements(f"INSERT INTO sales VALUES ({sale_id})")
    cluster.kill_nodes()
    data_directory = Path(cluster.nodes[0]["data_directory"])
    [log_path] = data_directory.glob("storage/*.log")
    contents = bytearray(log_path.read_bytes())
    contents[-1 if is_last_record else len(contents) // 2] ^= 1
    log_path.write_bytes(contents)
    result = subprocess.run(
        [get_binary_path(), "replica", "export", "--data-dir", data_directory, "--partition", "0"],
        capture_output=True,
        check=False,
    )
    assert (result.returncode == 0) == is_last_record
    assert (b"is damaged" in result.stderr) != is_last_record
