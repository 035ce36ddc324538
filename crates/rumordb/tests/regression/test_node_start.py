"""The start of a node."""

import socket
import subprocess
import threading

from conftest import get_binary_path


def test_start_waits_for_a_port_that_is_about_to_be_released(start_cluster):
    """A killed process keeps its sockets for longer than the lock of its data directory."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.kill_nodes()
    host, port = cluster.nodes[0]["http_address"].split(":")
    threading.Timer(1, socket.create_server((host, int(port))).close).start()
    config_path = cluster.directory / "config" / "n0" / "node.toml"
    command = [get_binary_path(), "node", "--config", config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        is_serving = any("serving SQL" in line for line in process.stderr)
        process.kill()
    assert is_serving
