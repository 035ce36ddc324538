"""Statements and backups that must not fail with 53200, because they fit into memory."""

import signal
import subprocess
import time

import pytest
from conftest import fetch_value, get_binary_path, run_rumordb, wait_until


@pytest.mark.parametrize("short_row_count", [100_000, 0], ids=["small_mean", "control"])
def test_aggregate_reads_adjacent_values_of_10_kib(start_cluster, short_row_count):
    """A vector of these values has 40 MiB."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE notes (store int, id int, note text, PRIMARY KEY (store, id)) DISTRIBUTED BY (store)",
        f"INSERT INTO notes SELECT n, n, '' FROM generate_series(1, {short_row_count}) n",
        *(
            f"""INSERT INTO notes SELECT 0, n, repeat(md5(n::text), 320)
                FROM generate_series({start}, {start + 199}) n"""
            for start in range(0, 16_000, 200)
        ),
    )
    for _ in range(3):
        time.sleep(4)
        length = fetch_value(cluster.connect(), "SELECT sum(length(note)) FROM notes")
        assert length == 16_000 * 10_240
    assert cluster.peak_memory_mib <= 256


@pytest.mark.parametrize("paused_count", [2, 1], ids=["all_permits", "control"])
def test_backup_succeeds_beside_paused_backups(start_cluster, tmp_path, paused_count):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int, receipt text)",
        *["INSERT INTO sales SELECT n, md5(random()::text) FROM generate_series(1, 50000) n"] * 40,
    )
    arguments, processes = ["backup", "--dsn", cluster.nodes[0]["dsn"]], []
    try:
        for index in range(paused_count):
            directory = tmp_path / f"paused{index}"
            processes.append(subprocess.Popen([get_binary_path(), *arguments, directory]))
            wait_until(lambda directory=directory: list(directory.glob("tables/*/*")))
            processes[-1].send_signal(signal.SIGSTOP)
        time.sleep(32)
        run_rumordb(*arguments, tmp_path / "backup")
    finally:
        for process in processes:
            process.kill()
            process.wait()
