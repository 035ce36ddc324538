"""A restore through a node of the previous release loads the conflicts, or says that it does not."""

import pytest
from support.cluster import fetch_value, get_dsn, run_rumordb
from support.upgrades import start_previous_cluster, upgrade_nodes

pytestmark = pytest.mark.upgrade


@pytest.mark.parametrize("node_index", [1, 0], ids=["previous", "control"])
def test_restore_keeps_the_conflicts_or_fails(start_cluster, tmp_path, node_index):
    source = start_cluster(1, memory_mib=256)
    source.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, price int)",
        "INSERT INTO items VALUES (1, 10)",
        "INSERT INTO items VALUES (1, 20)",
    )
    run_rumordb("backup", "--dsn", get_dsn(source), tmp_path / "backup")
    target = start_previous_cluster(start_cluster, "CREATE TABLE markers (marker int)")
    upgrade_nodes(target, 0)
    dsn = get_dsn(target, node_index)
    result = run_rumordb("restore", "--dsn", dsn, tmp_path / "backup", check=False)
    conflict_count = fetch_value(target.connect(0), "SELECT count(*) FROM system.conflicts")
    assert conflict_count == 1 or result.returncode != 0, result.stdout
    if result.returncode != 0:
        assert "nothing was restored" in result.stderr and "upgrade the nodes" in result.stderr
