"""Adding, draining and restarting nodes."""

import ipaddress
import os
import shutil
import signal
import socket
import threading
import time
import tomllib
from contextlib import suppress

import psycopg
import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_node_paths,
    is_ready,
    run_admin,
    run_rumordb,
    wait_until,
)
from support.connections import connect_with_token, poll_until
from support.datasets import CREATE_SALE_IDS
from support.lost_nodes import count_sales
from support.network_faults import block_link
from support.node_states import count_nodes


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


@pytest.mark.parametrize("is_reused", [True, False], ids=["reused_host", "control_new_host"])
def test_new_node_starts_on_the_host_of_a_drained_node(start_cluster, spawn_node, is_reused):
    """The installation copies the directory of n4 over that of the host, as `cp -rT` does."""
    cluster = start_cluster(4, memory_mib=256)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)")
    run_rumordb("admin", "remove-node", "--dsn", cluster.nodes[0]["dsn"], "n3")
    time.sleep(1)
    cluster.kill_nodes(3)
    shutil.rmtree(cluster.nodes[3]["data_directory"])
    host_directory = get_node_paths(cluster, 3)[0].parent
    if not is_reused:
        host_directory = host_directory.with_name("new_host")
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    [node] = [node for node in cluster.nodes if node["name"] == "n4"]
    config_path, log_path = get_node_paths(cluster, 4)
    shutil.copytree(config_path.parent, host_directory, dirs_exist_ok=True)
    process = spawn_node(host_directory / "node.toml", log_path)
    wait_until(lambda: process.poll() is not None or is_ready(node), 60, "n4 is ready")
    assert process.returncode is None, log_path.read_text()


@pytest.mark.parametrize("is_drained", [True, pytest.param(False, id="control")])
def test_commits_apply_when_the_earlier_disk_of_a_removed_node_returns(
    start_cluster, spawn_node, tmp_path, is_drained
):
    """n3 restarts on an empty disk, and is then drained, or in the control removed as dead."""
    cluster = start_cluster(4, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    node, remove_node = cluster.nodes[3], ("admin", "remove-node", "--dsn", cluster.nodes[0]["dsn"])
    cluster.partition_nodes(3)
    connect_with_token(cluster, 3).execute("INSERT INTO sales SELECT generate_series(1, 100)")
    cluster.kill_nodes(3)
    shutil.move(node["data_directory"], tmp_path / "earlier_disk")
    cluster.heal_partition()
    cluster.start_nodes()
    wait_until(lambda: is_ready(node), description="n3 is ready")
    if is_drained:
        run_rumordb(*remove_node, "n3")
    cluster.kill_nodes(3)
    wait_until(lambda: count_nodes(cluster, 0, "up") == 3, description="n3 is not up")
    wait_until(lambda: run_rumordb(*remove_node, "--dead", "n3", check=False).returncode == 0)

    shutil.rmtree(node["data_directory"])
    shutil.move(tmp_path / "earlier_disk", node["data_directory"])
    config_path, log_path = get_node_paths(cluster, 3)
    spawn_node(config_path, log_path)
    row_count = poll_until(lambda: count_sales(cluster, 0), 100, 45)
    conflicts = fetch_rows(connect_with_token(cluster, 0), "SELECT kind FROM system.conflicts")
    assert row_count == 100, (conflicts, log_path.read_text().splitlines()[-1])


@pytest.mark.parametrize("is_drained", [True, pytest.param(False, id="control")])
def test_write_that_a_removed_node_acknowledges_on_an_earlier_disk_applies(
    start_cluster, spawn_node, tmp_path, is_drained
):
    """n3 starts behind a partition, on a snapshot of its disk from before its removal."""
    cluster = start_cluster(4, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    node, remove_node = cluster.nodes[3], ("admin", "remove-node", "--dsn", cluster.nodes[0]["dsn"])
    cluster.kill_nodes(3)
    shutil.copytree(node["data_directory"], tmp_path / "snapshot")
    if is_drained:
        cluster.start_nodes()
        run_rumordb(*remove_node, "n3")
        cluster.kill_nodes(3)
    wait_until(lambda: run_rumordb(*remove_node, "--dead", "n3", check=False).returncode == 0)

    shutil.rmtree(node["data_directory"])
    shutil.move(tmp_path / "snapshot", node["data_directory"])
    cluster.partition_nodes(3)
    spawn_node(*get_node_paths(cluster, 3))
    wait_until(lambda: is_ready(node), description="n3 is ready")
    connect_with_token(cluster, 3).execute("INSERT INTO sales VALUES (1)")
    cluster.heal_partition()
    assert poll_until(lambda: count_sales(cluster, 0), 1, 30) == 1


def test_drained_nodes_on_erased_disks_do_not_form_an_empty_cluster(start_cluster, spawn_node):
    """n0, n1 and n2 start with the configuration of the first layout, which lists only them."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    config_texts = [get_node_paths(cluster, index)[0].read_text() for index in range(3)]
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 3)
    cluster.run_command("start")
    run_rumordb("admin", "remove-node", "--dsn", cluster.nodes[3]["dsn"], "n0", "n1", "n2")
    cluster.kill_nodes(0, 1, 2)
    processes = []
    for index, config_text in enumerate(config_texts):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        get_node_paths(cluster, index)[0].write_text(config_text)
        processes.append(spawn_node(*get_node_paths(cluster, index)))
    for index, process in enumerate(processes):
        wait_until(lambda p=process, i=index: p.poll() is not None or is_ready(cluster.nodes[i]))
        assert process.returncode == 1, f"n{index} serves an empty database"
        assert "was removed from its cluster" in get_node_paths(cluster, index)[1].read_text()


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
    cluster.run_statements(CREATE_SALE_IDS)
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


@pytest.mark.parametrize("is_link_blocked", [True, pytest.param(False, id="control")])
def test_drain_ends_behind_one_broken_link(start_cluster, is_link_blocked):
    """A drain ends if the draining node reaches all nodes but one of its successors, which all others reach."""
    cluster = start_cluster(6, memory_mib=256)  # n3 takes over the replicas of n0.
    cluster.run_statements("CREATE TABLE sales AS SELECT generate_series(1, 1000) AS id")
    if is_link_blocked:
        block_link(cluster, 0, 3)
    run_admin(cluster, "remove-node", "n0", timeout_seconds=60)
