"""A backup during which all nodes that hold its cut restart."""

import signal
import time

import pytest
from conftest import fetch_rows, run_rumordb
from test_operations import run_admin, run_in_background


@pytest.mark.parametrize("is_cut_lost", [True, pytest.param(False, id="control")])
def test_backup_restores_after_a_restart_of_all_nodes(start_cluster, tmp_path, is_cut_lost):
    """With `is_cut_lost`, added nodes split the partitions that the backup has yet to read."""
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.run_statements(
        "CREATE TABLE sales AS SELECT id, md5(id::text) FROM generate_series(1, 1500000) AS id"
    )
    dsn = cluster.nodes[0]["dsn"]
    with run_in_background("backup", "--dsn", dsn, "--connections", 1, directory) as process:
        while process.poll() is None and not (directory / "tables/sales/0.parquet").exists():
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)  # The pause stands for the duration of a large backup.
        cluster.restart_nodes()
        if is_cut_lost:
            run_admin(cluster, "add-node", "--count", 3)
            cluster.run_command("start")
            time.sleep(20)
        process.send_signal(signal.SIGCONT)
        output, _ = process.communicate(timeout=120)
        assert process.returncode == 0, output
    assert is_cut_lost or "starting again" not in output
    cluster.kill_nodes()
    target = start_cluster(1)
    run_rumordb("restore", "--dsn", target.nodes[0]["dsn"], directory)
    rows = fetch_rows(target.connect(), "SELECT count(*), sum(id) FROM sales")
    assert rows == [(1_500_000, sum(range(1_500_001)))]
