"""Small, frozen and damaged disks."""

import os
import shutil
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from support.cluster import run_program
from support.erasure import find_files

DISTRIBUTIONS = pytest.mark.parametrize(
    "distribution", ["DISTRIBUTED REPLICATED", ""], ids=["replicated", "control_hash"]
)
needs_loop_devices = pytest.mark.skipif(
    os.geteuid() != 0
    or not all(map(shutil.which, ["fsfreeze", "mkfs.ext4", "tc"]))
    or len(socket.if_nameindex()) > 1
    or not all(map(os.path.exists, ["/dev/loop-control", "/dev/net/tun"])),
    reason="needs root, fsfreeze, mkfs.ext4, tc, loop and TUN devices, and a network namespace with only the loopback device",
)


@pytest.fixture
def start_cluster_with_small_disks(start_cluster, tmp_path):
    """A function that starts a cluster in which the nodes `indexes` have disks of 64 MiB."""
    mounts = []

    def create_cluster(node_count, indexes):
        cluster = start_cluster(node_count=node_count, memory_mib=256)
        cluster.kill_nodes()
        for index in indexes:
            directory = cluster.nodes[index]["data_directory"]
            copy = shutil.copytree(directory, tmp_path / f"copy{index}")
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True
            )
            mounts.append((cluster, directory))
            shutil.copytree(copy, directory, dirs_exist_ok=True)
        cluster.start_nodes()
        cluster.run_statements(
            "CREATE TABLE blobs (id int PRIMARY KEY, data bytea)",
            "CREATE TABLE sales (id int PRIMARY KEY, data bytea)",
        )
        return cluster

    yield create_cluster
    for cluster, directory in mounts:
        cluster.kill_nodes()
        subprocess.run(["umount", directory], check=True)


# Disk space


@pytest.fixture
def small_disk_cluster(start_cluster):
    """A node whose data directory is a file system of 300 MiB."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.kill_nodes()
    data_directory = cluster.nodes[0]["data_directory"]
    shutil.rmtree(data_directory)
    os.mkdir(data_directory)
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", data_directory],
        capture_output=True,
        check=False,
    ).returncode:
        pytest.skip("mounting a tmpfs needs root")
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.kill_nodes()
        subprocess.run(["umount", data_directory], check=False)


def replace_in_files(cluster, index, marker):
    """Overwrite each occurrence of the bytes `marker` in the files of node `index`."""
    names = [name for name in find_files(cluster, marker) if name.startswith(f"n{index}/")]
    assert names
    for path in (cluster.directory / name for name in names):
        path.write_bytes(path.read_bytes().replace(marker, bytes(len(marker))))


@pytest.fixture
def start_cluster_with_small_disk(start_cluster, tmp_path):
    """A function that starts three nodes, of which node `index` stores its data on a tmpfs of 64 MiB."""
    mounts = []

    def create_cluster(index):
        cluster = start_cluster()
        cluster.run_command("stop")
        data_directory = Path(cluster.nodes[index]["data_directory"])
        shutil.move(data_directory, tmp_path / "copy")
        data_directory.mkdir()
        if (
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data_directory], check=False
            ).returncode
            != 0
        ):
            pytest.skip("mounting a tmpfs needs root")
        mounts.append((cluster, data_directory))
        shutil.copytree(tmp_path / "copy", data_directory, dirs_exist_ok=True)
        cluster.start_nodes()
        return cluster, data_directory

    yield create_cluster
    for cluster, data_directory in mounts:
        cluster.kill_nodes()
        subprocess.run(["umount", data_directory], check=True)


@pytest.fixture
def mount_disk(tmp_path, start_cluster):
    """A function that moves the data directory of node `index` to a new ext4 file system, and returns that directory."""
    mounts = []

    def mount_data_directory(cluster, index):
        directory, image = cluster.nodes[index]["data_directory"], tmp_path / f"disk{index}.img"
        cluster.run_command("stop")
        run_program("mkfs.ext4", "-d", directory, image, "300M")
        run_program("mount", "-o", "loop", image, directory)
        mounts.append((cluster, directory))
        image.unlink()
        cluster.start_nodes()
        return directory

    yield mount_data_directory
    for cluster, directory in mounts:
        cluster.kill_nodes()
        run_program("umount", directory)


@contextmanager
def freeze_disk(directory):
    """Block all writes to the file system that is mounted at `directory`."""
    assert os.path.ismount(directory)
    run_program("fsfreeze", "--freeze", directory)
    try:
        yield
    finally:
        run_program("fsfreeze", "--unfreeze", directory)


@pytest.fixture
def small_cluster(start_cluster, tmp_path):
    """One node with a disk of 256 MiB, of which 32 MiB are reserved."""
    directory = tmp_path / "cluster0"
    directory.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory]
    if subprocess.run(mount, check=False).returncode:
        pytest.skip("mounting a tmpfs needs root")
    cluster = start_cluster(node_count=1)
    yield cluster
    cluster.kill_nodes()
    subprocess.run(["umount", "--lazy", directory], check=True)


def create_events(connection, table):
    connection.execute(
        f"CREATE TABLE {table} (id int PRIMARY KEY, seen_at timestamptz NOT NULL, data bytea)"
    )


def copy_events(connection, table, ids, seen_at):
    """Insert rows of 4 KiB. Nine in ten have the time `seen_at`, and the others do not expire."""
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for row_id in ids:
            copy.write_row((row_id, seen_at if row_id % 10 else "2100-01-01", os.urandom(4096)))


def limit_free_space(cluster, free_mib):
    byte_count = shutil.disk_usage(cluster.directory).free - (free_mib << 20)
    (cluster.directory / "other_file").write_bytes(bytes(max(0, byte_count)))
