"""A store sells although a file of its outbox cannot be read."""

import json
import os
import signal
import socket
import subprocess
import time
from contextlib import contextmanager, suppress

from support.cluster import fetch_value, get_binary_path, run_rumordb, wait_until
from support.connections import connect_to_process


def build_read_error_command(path):
    """Return the prefix of a command whose reads of the file `path` fail with EIO, as those of a bad sector do."""
    return [
        "strace",
        "-f",
        "-qq",
        "-o",
        os.devnull,
        "-P",
        str(path),
        "-e",
        "trace=read,pread64",
        "-e",
        "inject=read,pread64:error=EIO",
    ]


@contextmanager
def run_process(command, log_path):
    """Run `command` in a process group of its own, and send SIGKILL to that group at the end."""
    with open(log_path, "a") as log:
        process = subprocess.Popen(list(map(str, command)), stderr=log, start_new_session=True)
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        time.sleep(0.5)


def add_store(cluster, directory):
    """Create store 17 with the table `sales`. Return the command that starts it and the dsn of its tills."""
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, store_id int NOT NULL, receipt text)",
        "CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store())",
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    run_rumordb(
        "admin",
        "add-store",
        "--data-dir",
        cluster.directory,
        "--id",
        17,
        "--publication",
        "shop",
        "--output-dir",
        directory,
        "--listen",
        f"127.0.0.1:{port}",
    )
    cluster.run_statements("GRANT INSERT ON sales TO store_17")
    return [get_binary_path(), "store", "--config", directory / "store.toml"], json.loads(
        (directory / "store.json").read_text()
    )["dsn"]


def insert_offline_sales(cluster, till, directory):
    """Stop `cluster`, and insert sales 0 to 99. Return the first outbox file, which holds fewer than 50 of them."""
    cluster.kill_nodes()
    for sale_id in range(100):
        till.execute("INSERT INTO sales VALUES (%s, 17, %s)", (sale_id, os.urandom(8000).hex()))
    paths = sorted(path for path in directory.rglob("outbox/*") if path.stat().st_size > 100_000)
    assert len(paths) >= 3
    return paths[0]


def wait_for_later_sales(cluster):
    connection = cluster.connect()
    wait_until(
        lambda: fetch_value(connection, "SELECT count(*) FROM sales WHERE id >= 50") == 50,
        40,
        "sales 50 to 99 have arrived",
    )


def check_store_restart(cluster, directory, is_unreadable):
    """Damage the first outbox file. The store must start, and forward the sales of its other files."""
    (command, dsn), log_path = add_store(cluster, directory / "store"), directory / "store.log"
    with run_process(command, log_path) as store:
        path = insert_offline_sales(
            cluster, connect_to_process(store, dsn, log_path), directory / "store"
        )
    if not is_unreadable:
        path.write_bytes(os.urandom(path.stat().st_size))
    cluster.start_nodes()
    with run_process(
        [*(build_read_error_command(path) if is_unreadable else []), *command], log_path
    ) as store:
        connect_to_process(store, dsn, log_path).execute("INSERT INTO sales VALUES (-1, 17, '')")
        wait_for_later_sales(cluster)


def test_store_starts_with_an_unreadable_outbox_file(start_cluster, tmp_path):
    check_store_restart(start_cluster(1), tmp_path, is_unreadable=True)


def test_store_starts_with_an_unreadable_outbox_file_control(start_cluster, tmp_path):
    """The same file returns wrong bytes instead of EIO."""
    check_store_restart(start_cluster(1), tmp_path, is_unreadable=False)
