"""Host names that a test defines."""

import os
import socket

import pytest

from support.cluster import run_program


@pytest.fixture
def hosts_file(tmp_path):
    """The path of a file that replaces /etc/hosts in the mount namespace of the test."""
    if os.geteuid() != 0 or len(socket.if_nameindex()) > 1:
        pytest.skip("needs root, and the namespaces of tests/system/isolated-python")
    path = tmp_path / "hosts"
    path.write_text("127.0.0.1 localhost\n")
    run_program("mount", "--bind", path, "/etc/hosts")
    yield path
    run_program("umount", "/etc/hosts")
