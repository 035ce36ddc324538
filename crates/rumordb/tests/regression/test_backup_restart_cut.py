"""The cut of a backup that starts again, if the first node to return is a lagging one."""

import time

import pyarrow.parquet
import pytest
from conftest import wait_until
from test_membership import count_nodes, get_node_paths
from test_operations import run_in_background


@pytest.mark.parametrize("is_cut_lost", [True, pytest.param(False, id="control")])
def test_successful_backup_holds_the_writes_before_its_start(
    start_cluster, spawn_node, tmp_path, is_cut_lost
):
    """The backup starts at n0 while n2 catches up. With `is_cut_lost`, all nodes crash and n2 returns first."""
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.create_roles("shop")
    writer = cluster.connect(0, "shop")
    writer.execute("CREATE TABLE sales (id int PRIMARY KEY, note text)")
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(2)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 1)
    for first_id in range(0, 1_500_000, 100_000):
        writer.execute(
            "INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text) "
            f"FROM generate_series({first_id}, {first_id + 99_999}) AS id"
        )
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.heal_partition()
    wait_until(lambda: count_nodes(cluster, 0, "up") == 3)
    dsn = cluster.nodes[0]["dsn"]
    with run_in_background("backup", "--dsn", dsn, "--connections", 1, directory) as process:
        while process.poll() is None and not (directory / "tables/sales/0.parquet").exists():
            time.sleep(0.001)
        if is_cut_lost:
            cluster.kill_nodes()
            spawn_node(*get_node_paths(cluster, 2))
        output, _ = process.communicate(timeout=200)
    print(output)
    assert is_cut_lost or process.returncode == 0
    if process.returncode == 0:
        paths = directory.glob("tables/sales/*.parquet")
        assert sum(pyarrow.parquet.read_metadata(path).num_rows for path in paths) == 1_500_000
