"""Adding, removing and replacing nodes."""

import ipaddress
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, run_rumordb, wait_until

CREATE_TABLE = "CREATE TABLE sales (id bigint PRIMARY KEY)"
IMPORT_MESSAGE = "the cluster has all commits of its log"


def get_node_paths(cluster, index):
    """Return the paths of the node.toml and of the log of node `index`."""
    return (
        cluster.directory / "config" / f"n{index}" / "node.toml",
        cluster.directory / "logs" / f"n{index}.log",
    )


def is_ready(node):
    try:
        return (
            urllib.request.urlopen(f"http://{node['http_address']}/ready", timeout=2).status == 200
        )
    except OSError:
        return False


def connect_with_token(cluster, index):
    """Open a connection that is a client of its own."""
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def use_near_mirrors(cluster):
    """Restart all nodes with the setting that omits the copy in another region."""
    cluster.run_command("stop")
    for path in cluster.directory.rglob("node.toml"):
        path.write_text('mirror = "near"\n' + path.read_text())
    cluster.start_nodes()


def count_sales(cluster, index):
    """Return the row count of `sales` at node `index`, or the error message."""
    try:
        with connect_with_token(cluster, index) as connection:
            return fetch_value(connection, "SELECT count(*) FROM sales")
    except psycopg.Error as error:
        return str(error)


def poll_until(get_value, expected_value, timeout_seconds):
    """Return the first result of `get_value` that equals `expected_value`, or the last one after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while (value := get_value()) != expected_value and time.monotonic() < deadline:
        time.sleep(0.5)
    return value


def count_nodes(cluster, index, state):
    with cluster.connect(index) as connection:
        return fetch_value(
            connection, "SELECT count(*) FROM system.nodes WHERE state = %s", [state]
        )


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


@pytest.mark.parametrize("delay_seconds", [0, pytest.param(15, id="control")])
def test_replacing_each_disk_after_ready_keeps_an_acknowledged_update(
    start_cluster, spawn_node, delay_seconds
):
    """Once a mirror with a replaced disk reports ready, each acknowledged write has a second copy again."""
    cluster, row_count = start_cluster(3, memory_mib=1024), 1_000_000
    cluster.run_statements(
        "CREATE TABLE stock (id bigint PRIMARY KEY, quantity int)",
        f"INSERT INTO stock SELECT id, 0 FROM generate_series(1, {row_count}) AS id",
    )
    cluster.connect(0).execute("UPDATE stock SET quantity = quantity + 1")
    for index in (1, 0):  # n1 is the mirror of n0.
        node = cluster.nodes[index]
        cluster.kill_nodes(index)
        shutil.rmtree(node["data_directory"])
        spawn_node(*get_node_paths(cluster, index))
        wait_until(lambda node=node: is_ready(node), 60, f"n{index} is ready")
        time.sleep(delay_seconds * index)
    connection = connect_with_token(cluster, 2)
    assert (
        poll_until(
            lambda: fetch_value(connection, "SELECT sum(quantity) FROM stock"), row_count, 40
        )
        == row_count
    )


@pytest.mark.parametrize(
    "third_replica", ["lagging", "empty", pytest.param("current", id="control")]
)
def test_dead_removal_keeps_the_last_complete_replica(start_cluster, spawn_node, third_replica):
    """`--dead` refuses the only nodes that hold a partition's rows, or their intact disks supply them on return."""
    cluster = start_cluster(6, memory_mib=256)  # n0, n1 and n2 store the same partitions.
    cluster.run_statements(CREATE_TABLE)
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
    cluster.run_statements(CREATE_TABLE)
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
    cluster.run_statements(CREATE_TABLE)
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


@pytest.mark.parametrize("is_disk_lost", [True, pytest.param(False, id="control")])
def test_growth_of_one_node_ends_after_its_disk_is_replaced(
    start_cluster, spawn_node, is_disk_lost
):
    """The first node loses its disk after a joining node has copied all rows. The cluster serves them again."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(CREATE_TABLE, "INSERT INTO sales SELECT generate_series(1, 100)")
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 2)
    spawn_node(*get_node_paths(cluster, 1))
    connection = cluster.connect(0)
    query = "SELECT sum(row_count) FROM system.stored_replicas WHERE node = 'n1'"
    wait_until(lambda: fetch_value(connection, query) == 100, description="n1 has copied all rows")
    time.sleep(2)
    cluster.kill_nodes(0)
    if is_disk_lost:
        shutil.rmtree(cluster.nodes[0]["data_directory"])
    for index in (0, 2):
        spawn_node(*get_node_paths(cluster, index))
    assert poll_until(lambda: count_sales(cluster, 1), 100, 40) == 100


@pytest.mark.parametrize("protocols", ["tcp", pytest.param("tcp, udp", id="control")])
def test_answer_has_a_notice_while_tcp_to_a_node_is_dropped(start_cluster, protocols):
    """An answer that lacks a 20 s old write of an unreachable node has a notice, also if UDP heartbeats pass."""
    if os.geteuid() != 0 or not shutil.which("nft"):
        pytest.skip("the test needs root and nft")
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    writer, reader, notices = connect_with_token(cluster, 2), connect_with_token(cluster, 0), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    time.sleep(2)
    address, table_name = cluster.nodes[2]["address"], f"rumordb_test_{os.getpid()}"
    peer_port = tomllib.loads(get_node_paths(cluster, 2)[0].read_text())["nodes"][2]["peer_port"]
    rules = [
        f"ip {address_field} {address} meta l4proto {{ {protocols} }} th {port_field} {peer_port} drop"
        for address_field in ("saddr", "daddr")
        for port_field in ("sport", "dport")
    ]
    chain = "\n".join(["type filter hook input priority 0;", *rules])
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip {table_name} {{\nchain input {{\n{chain}\n}}\n}}\n",
        text=True,
        check=True,
    )
    try:
        writer.execute("INSERT INTO sales VALUES (1)")
        time.sleep(20)
        row_count = fetch_value(reader, "SELECT count(*) FROM sales")
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table_name], check=True)
    assert row_count == 1 or any("region r2" in notice for notice in notices), (
        f"row_count={row_count}, notices={notices}"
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


@pytest.mark.parametrize("is_sealed", [True, pytest.param(False, id="control")])
def test_transaction_of_a_returned_dead_node_applies_whole_or_not_at_all(
    start_cluster, spawn_node, is_sealed
):
    """A void transaction that truncates and refills a table must not apply its TRUNCATE alone."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(
        CREATE_TABLE,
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
    cluster.run_statements(CREATE_TABLE, "CREATE TABLE notes (id int PRIMARY KEY, note text)")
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
    cluster.run_statements(CREATE_TABLE)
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


@pytest.mark.parametrize("is_partitioned", [True, pytest.param(False, id="control")])
def test_additions_on_both_sides_of_a_partition_get_different_ids(
    start_cluster, tmp_path, is_partitioned
):
    """Each `add-node` that succeeds takes effect, also if two operators run it on the two sides of a partition."""
    cluster = start_cluster(3, memory_mib=256)
    if is_partitioned:
        cluster.partition_nodes(2)
    added_hosts = set()
    for index in (0, 2):
        directory, host = (
            tmp_path / f"operator{index}",
            str(ipaddress.ip_address(cluster.nodes[index]["address"]) + 100),
        )
        shutil.copytree(cluster.directory / "config", directory)
        shutil.copy(cluster.directory / "cluster.json", directory)
        arguments = [
            "--config-dir",
            directory,
            "--dsn",
            cluster.nodes[index]["dsn"],
            f"{host}=r{index}",
        ]
        if run_rumordb("admin", "add-node", *arguments, check=False).returncode == 0:
            added_hosts.add(host)
        time.sleep(2)
    cluster.heal_partition()
    connection = cluster.connect(1)

    def list_missing_hosts():
        return added_hosts - {
            host for (host,) in fetch_rows(connection, "SELECT host FROM system.nodes")
        }

    time.sleep(5)
    assert poll_until(list_missing_hosts, set(), 15) == set()


@pytest.mark.parametrize("delay_seconds", [0, pytest.param(15, id="control")])
def test_rolling_restart_of_two_nodes_fails_no_query(start_cluster, spawn_node, delay_seconds):
    """After n0 reports ready and n1 stops, a session at n0 reads what it wrote at n1 while n0 was stopped."""
    cluster, row_count = start_cluster(2, memory_mib=1024), 1_000_000
    cluster.run_statements(
        "CREATE TABLE stock (id bigint PRIMARY KEY, quantity int)",
        f"INSERT INTO stock SELECT id, 0 FROM generate_series(1, {row_count}) AS id",
    )

    def terminate_node(index):
        os.kill(cluster.nodes[index]["pid"], signal.SIGTERM)
        wait_until(
            lambda: index not in cluster.get_process_ids(), description=f"n{index} has stopped"
        )

    terminate_node(0)
    with connect_with_token(cluster, 1) as writer:
        writer.execute("UPDATE stock SET quantity = quantity + 1")
        token = fetch_value(writer, "SHOW rumordb.session_token")
    spawn_node(*get_node_paths(cluster, 0))
    wait_until(lambda: is_ready(cluster.nodes[0]), 60, "n0 is ready")
    time.sleep(delay_seconds)
    terminate_node(1)
    reader = cluster.connect(0)
    reader.execute(f"SET rumordb.session_token = '{token}'")
    assert fetch_value(reader, "SELECT sum(quantity) FROM stock") == row_count


@pytest.fixture
def start_slow_link():
    """A function that forwards a new TCP and UDP port to `target`, and returns that port and a list with one byte count.

    The TCP data from `target` is counted, and limited to `bytes_per_second` over all connections.
    """
    sockets = []

    def start_thread(function, *arguments):
        def run_until_error():
            with suppress(OSError):
                function(*arguments)

        threading.Thread(target=run_until_error, daemon=True).start()

    def start_proxy(target, bytes_per_second):
        listener, datagram_socket = (
            socket.create_server((target[0], 0)),
            socket.socket(type=socket.SOCK_DGRAM),
        )
        datagram_socket.bind(listener.getsockname())
        sockets.extend([listener, datagram_socket])
        link_lock, byte_counts = threading.Lock(), [0]

        def copy_stream(source, destination, is_limited):
            while data := source.recv(8192):
                if is_limited:
                    with link_lock:
                        byte_counts[0] += len(data)
                        time.sleep(len(data) / bytes_per_second)
                    time.sleep(0)  # Another connection can take the lock.
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)

        def accept_connections():
            while client := listener.accept()[0]:
                server = socket.create_connection(target)
                sockets.extend([client, server])
                start_thread(copy_stream, client, server, False)
                start_thread(copy_stream, server, client, True)

        def forward_datagrams():
            while datagram := datagram_socket.recv(65536):
                datagram_socket.sendto(datagram, target)

        start_thread(accept_connections)
        start_thread(forward_datagrams)
        return listener.getsockname()[1], byte_counts

    yield start_proxy
    for open_socket in sockets:
        open_socket.close()


@pytest.mark.parametrize("commit_count", [1, pytest.param(100, id="control")])
def test_refill_over_a_slow_link_transfers_each_row_once(
    start_cluster, spawn_node, start_slow_link, commit_count
):
    """A replaced disk refills within 2 minutes, and rows cross a link once, also those of one large commit."""
    cluster, row_count, mbit_per_second = start_cluster(3, memory_mib=1024), 500_000, 2
    step = row_count // commit_count
    cluster.run_statements(
        "CREATE TABLE notes (id bigint PRIMARY KEY, note text)",
        *(
            f"INSERT INTO notes SELECT id, md5(id::text) || md5((-id)::text) FROM generate_series({first_id}, {first_id + step - 1}) AS id"
            for first_id in range(0, row_count, step)
        ),
    )
    stored_size = fetch_value(
        cluster.connect(0), "SELECT stored_bytes FROM system.replication WHERE node = 'n0'"
    )
    node, (config_path, log_path), link_byte_counts = (
        cluster.nodes[1],
        get_node_paths(cluster, 1),
        [],
    )
    cluster.kill_nodes(1)
    shutil.rmtree(node["data_directory"])
    settings, *entries = config_path.read_text().split("[[nodes]]")
    for index in (0, 2):
        member = tomllib.loads(entries[index])
        port, byte_counts = start_slow_link(
            (member["host"], member["peer_port"]), mbit_per_second * 125_000
        )
        entries[index] = entries[index].replace(
            f"peer_port = {member['peer_port']}", f"peer_port = {port}"
        )
        link_byte_counts.append(byte_counts)
    config_path.write_text(
        "[[nodes]]".join([f"region_link_mbit_per_second = {mbit_per_second}\n{settings}", *entries])
    )
    spawn_node(config_path, log_path)

    def count_transferred_bytes():
        return sum(byte_counts[0] for byte_counts in link_byte_counts)

    wait_until(
        lambda: is_ready(node) or count_transferred_bytes() > 2 * stored_size, 120, "n1 is ready"
    )
    assert is_ready(node), (
        f"n1 is not ready after {count_transferred_bytes()} bytes, stored_bytes={stored_size}"
    )


@pytest.mark.parametrize("is_old_process_running", [True, pytest.param(False, id="control")])
def test_node_that_runs_on_two_machines_is_detected(
    start_cluster, spawn_node, tmp_path, is_old_process_running
):
    """If a node was moved and its old process still runs, a write there is refused, becomes visible or causes a notice."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    old_address = cluster.nodes[2]["address"]
    old_setting, new_setting = (
        f'host = "{old_address}"',
        f'host = "{ipaddress.ip_address(old_address) + 100}"',
    )
    config_path = (
        shutil.copytree(get_node_paths(cluster, 2)[0].parent, tmp_path / "new_machine")
        / "node.toml"
    )
    config_path.write_text(
        config_path.read_text().replace(old_setting, new_setting).replace('"../../n2"', '"data"')
    )
    cluster.kill_nodes(*(0, 1) if is_old_process_running else (0, 1, 2))
    spawn_node(config_path, tmp_path / "new_machine.log")
    for index in (0, 1):
        config_path, log_path = get_node_paths(cluster, index)
        config_path.write_text(config_path.read_text().replace(old_setting, new_setting))
        spawn_node(config_path, log_path)
    time.sleep(10)
    try:
        connect_with_token(cluster, 2).execute("INSERT INTO sales VALUES (1)")
    except psycopg.OperationalError:
        return
    time.sleep(20)
    reader, notices = connect_with_token(cluster, 0), []
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_value(reader, "SELECT count(*) FROM sales") == 1 or notices


@pytest.mark.parametrize("down_indexes", [(0, 1), pytest.param((0,), id="control")])
def test_vacuum_warns_while_a_partition_has_one_reachable_replica(start_cluster, down_indexes):
    """If a partition has fewer than two reachable replicas, VACUUM returns with a warning."""
    cluster, notices = start_cluster(6, memory_mib=256), []
    cluster.run_statements(
        CREATE_TABLE,
        "INSERT INTO sales SELECT generate_series(1, 100)",
        "DELETE FROM sales WHERE id < 50",
    )
    cluster.kill_nodes(*down_indexes)
    wait_until(
        lambda: count_nodes(cluster, 3, "down") == len(down_indexes),
        description=f"nodes {down_indexes} are down",
    )
    connection = cluster.connect(3)
    connection.add_notice_handler(lambda notice: notices.append(notice.severity))
    connection.execute("SET statement_timeout = '45s'")
    connection.execute("VACUUM")
    assert "WARNING" in notices


@pytest.mark.parametrize(
    "signal_number",
    [pytest.param(signal.SIGTERM, id="sigterm"), pytest.param(signal.SIGKILL, id="control")],
)
def test_rolling_restart_fails_no_query_of_system_replicas(
    start_cluster, spawn_node, signal_number
):
    """While other nodes restart one at a time, no query of `system.replicas` fails."""
    cluster, errors, is_stopped = start_cluster(3, memory_mib=256), [], threading.Event()

    def repeat_query(connection):
        while not is_stopped.is_set():
            try:
                connection.execute("SELECT * FROM system.replicas")
            except psycopg.Error as error:
                errors.append(f"{error.sqlstate}: {error}")
                is_stopped.set()

    cluster.kill_nodes(0)
    process = spawn_node(*get_node_paths(cluster, 0))
    threads = [threading.Thread(target=repeat_query, args=[cluster.connect(2)]) for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        for _ in range(40):
            wait_until(lambda: is_ready(cluster.nodes[0]), description="n0 is ready")
            if is_stopped.wait(0.3):
                break
            process.send_signal(signal_number)
            process.wait(30)
            process = spawn_node(*get_node_paths(cluster, 0))
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()
    assert errors == []


@pytest.mark.parametrize("is_healed_first", [False, pytest.param(True, id="control")])
def test_heal_reconnects_a_local_node_that_was_removed_as_dead(
    start_cluster, spawn_node, is_healed_first
):
    """After `cluster heal`, a node that was cut off and removed with `--data-dir --dead` hands over its writes."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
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
        CREATE_TABLE, "INSERT INTO sales SELECT generate_series(1, 100)", index=3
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
