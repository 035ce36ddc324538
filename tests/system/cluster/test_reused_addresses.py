"""Nodes that get the former IP addresses of other nodes."""

import os
import shutil
import subprocess
import threading
import time
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, get_binary_path, run_rumordb, wait_until
from support.connections import connect_to_process

needs_mount_namespace = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("unshare"), reason="needs root and unshare"
)


class NamedCluster:
    """Nodes from `rumordb init` whose hosts are names. Each node resolves them only through the file `hosts`."""

    def __init__(self, directory, node_count):
        self.directory, self.processes = directory, {}
        self.addresses = [f"127.0.77.{index + 1}" for index in range(node_count)]
        (directory / "nsswitch.conf").write_text("hosts: files\n")
        self.publish_addresses()
        run_rumordb(
            "init",
            "--output-dir",
            directory / "config",
            "--data-dir",
            "data",
            *(f"db{index}.test=r{index % 3}" for index in range(node_count)),
        )
        for path in directory.glob("config/n*/node.toml"):
            path.write_text("memory_limit_mib = 256\nthread_count = 2\n" + path.read_text())

    def publish_addresses(self):
        (self.directory / "hosts").write_text(
            "".join(f"{address} db{index}.test\n" for index, address in enumerate(self.addresses))
        )

    def start_node(self, index):
        script = 'mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec "$@"'
        command = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            script,
            "sh",
            get_binary_path(),
            "node",
            "--config",
            f"config/n{index}/node.toml",
        ]
        with open(self.directory / f"n{index}.log", "a") as log:
            self.processes[index] = subprocess.Popen(command, cwd=self.directory, stderr=log)

    def kill_nodes(self, *indexes):
        for index in indexes:
            self.processes[index].kill()
            self.processes[index].wait()

    def connect(self, index):
        password = (self.directory / "config/n0/password").read_text().strip()
        dsn = f"postgresql://rumordb:{password}@{self.addresses[index]}:5433/rumordb?options=-c%20statement_timeout%3D15s"
        return connect_to_process(self.processes[index], dsn, self.directory / f"n{index}.log")


def check_rejoin_at_new_addresses(directory, node_count, new_addresses, query):
    """Restart n1 and n2 at `new_addresses`, while a client at each node inserts a row and runs `query` every 0.3 s.

    Within 45 s, each node must show a row that each node has acknowledged 10 s or more after the restart.
    """
    cluster, is_stopped, threads = NamedCluster(directory, node_count), threading.Event(), []

    def connect_client(index):
        connection = cluster.connect(index)
        connection.execute("SET rumordb.session_token = ''")
        return connection

    def run_client(index):
        connection = connect_client(index)
        while not is_stopped.wait(0.3):
            with suppress(psycopg.Error):
                connection.execute(
                    "INSERT INTO sales VALUES (%s, %s)",
                    (index, int(time.monotonic() - restart_time)),
                )
                connection.execute(query)

    def count_visible_writers(connection):
        with suppress(psycopg.Error):
            return fetch_value(
                connection, "SELECT count(DISTINCT node) FROM sales WHERE seconds >= 10"
            )

    try:
        start_time = time.monotonic()
        for index in range(node_count):
            cluster.start_node(index)
        connection = cluster.connect(0)
        wait_until(
            lambda: fetch_value(connection, "SELECT bool_and(state = 'up') FROM system.nodes")
        )
        connection.execute("CREATE TABLE sales (node int, seconds int)")
        connection.execute("CALL rumordb.wait_until_visible()")
        cluster.kill_nodes(1, 2)
        time.sleep(4)
        # The other nodes resolve names every 5 s from their start. The restart is 1 s after such a time.
        time.sleep((1 - (time.monotonic() - start_time)) % 5)
        cluster.addresses[1:3] = new_addresses
        cluster.publish_addresses()
        cluster.start_node(1)
        cluster.start_node(2)
        restart_time = time.monotonic()
        threads = [
            threading.Thread(target=run_client, args=(index,)) for index in range(node_count)
        ]
        for thread in threads:
            thread.start()
        readers, expected = (
            [connect_client(index) for index in range(node_count)],
            [node_count] * node_count,
        )
        while (
            actual := list(map(count_visible_writers, readers))
        ) != expected and time.monotonic() < restart_time + 45:
            time.sleep(1)
        assert actual == expected, (
            f"system.nodes at n0: {fetch_rows(readers[0], 'SELECT node, state FROM system.nodes')}"
        )
    finally:
        is_stopped.set()
        cluster.kill_nodes(*cluster.processes)
        for thread in threads:
            thread.join()
        for path in directory.glob("config/n*/data"):
            shutil.rmtree(path)


@needs_mount_namespace
def test_nodes_that_swap_their_addresses_rejoin(tmp_path):
    check_rejoin_at_new_addresses(
        tmp_path, 3, ["127.0.77.3", "127.0.77.2"], "SELECT count(*) FROM pg_stat_activity"
    )


@needs_mount_namespace
def test_nodes_that_swap_their_addresses_rejoin_control(tmp_path):
    check_rejoin_at_new_addresses(
        tmp_path, 3, ["127.0.77.101", "127.0.77.102"], "SELECT count(*) FROM pg_stat_activity"
    )
