"""The return of a disk with void commits must not end the other nodes."""

import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from conftest import fetch_value, run_rumordb, wait_until

LOST_INDEX = 4


@pytest.mark.parametrize("has_dependent_write", [True, False], ids=["dependent_write", "control"])
@pytest.mark.parametrize("procedure", ["dead_node", "replaced_disk"])
def test_return_of_void_commits_ends_no_other_node(
    start_cluster, spawn_node, procedure, has_dependent_write
):
    cluster = start_cluster(node_count=5, memory_mib=512)
    cluster.run_statements("CREATE TABLE sales (id uuid PRIMARY KEY DEFAULT gen_random_uuid())")
    insert, log_directory = "INSERT INTO sales DEFAULT VALUES", cluster.directory / "logs"
    store = cluster.connect(LOST_INDEX)
    store.execute("SET rumordb.session_token = ''")
    cluster.partition_nodes(LOST_INDEX)
    for _ in range(300):
        store.execute(insert)
    token = fetch_value(store, "SHOW rumordb.session_token") if has_dependent_write else ""
    data_directory = Path(cluster.nodes[LOST_INDEX]["data_directory"])
    cluster.kill_nodes(LOST_INDEX)
    cluster.heal_partition()
    for index in range(3):  # The store fails over with its token.
        cluster.connect(index).execute(f"SET rumordb.session_token = '{token}'; {insert}")

    if procedure == "dead_node":
        time.sleep(5)  # The members detect that the node is down.
        run_rumordb("admin", "remove-node", "--data-dir", cluster.directory, "--dead", "n4")
    else:
        data_directory.rename(cluster.directory / "earlier_disk")
        cluster.start_nodes()
    reader = cluster.connect(0)
    reader.execute("SET rumordb.session_token = ''")
    wait_until(lambda: fetch_value(reader, "SELECT count(*) FROM sales") == 3, 90)

    # The earlier disk lacks these rows, so the stable frontier lags after its return.
    reader.execute("INSERT INTO sales SELECT gen_random_uuid() FROM generate_series(1, 500000)")
    stop_event = threading.Event()

    def write_with_token():
        connections, token = [cluster.connect(index) for index in range(3)], ""
        while not stop_event.wait(0.002):
            for connection in connections:
                with suppress(psycopg.OperationalError):
                    connection.execute(f"SET rumordb.session_token = '{token}'; {insert}")
                    token = fetch_value(connection, "SHOW rumordb.session_token")

    with ThreadPoolExecutor() as executor:
        executor.submit(write_with_token)
        try:
            time.sleep(2)
            if procedure == "replaced_disk":
                cluster.kill_nodes(LOST_INDEX)
                shutil.rmtree(data_directory)
                (cluster.directory / "earlier_disk").rename(data_directory)
            spawn_node(cluster.directory / "config/n4/node.toml", log_directory / "n4.log")
            # A short stall of one member widens the interval before the commits are stable.
            os.kill(cluster.get_process_ids()[3], signal.SIGSTOP)
            time.sleep(2.5)
            os.kill(cluster.get_process_ids()[3], signal.SIGCONT)
            time.sleep(8)
        finally:
            stop_event.set()
    panics = [
        f"{path.name}: {line}"
        for path in sorted(log_directory.iterdir())
        for line in path.read_text().splitlines()
        if "panicked" in line
    ]
    assert panics == []
    assert {0, 1, 2} <= set(cluster.get_process_ids())
