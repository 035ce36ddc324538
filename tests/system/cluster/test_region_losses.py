"""An acknowledged write survives its region, whatever the roles and settings of the nodes."""

import shutil
import time
import urllib.request

import pytest
from support.backlogs import (
    CREATE_BACKLOG_TABLE,
    CREATE_SALES_TABLE,
    SALE_COUNT,
    SLOW_LINK_SETTING,
    apply_setting,
    insert_backlog_rows,
    start_nodes,
)
from support.cluster import fetch_rows, fetch_value, run_admin_at_node, wait_until
from support.connections import fetch_rows_or_sqlstate
from support.large_writes import connect_client
from support.node_states import wait_for_down_count


def get_remote_mirror_metric(cluster, index):
    """Return the value of rumordb_remote_mirror_suspended at node `index`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(
        f"http://{cluster.nodes[index]['address']}:9433/metrics", timeout=5
    ) as response:
        lines = response.read().decode().splitlines()
    [line] = [line for line in lines if line.startswith("rumordb_remote_mirror_suspended ")]
    return int(line.split()[1])


def erase_disks(cluster, *indexes):
    cluster.kill_nodes(*indexes)
    for index in indexes:
        shutil.rmtree(cluster.nodes[index]["data_directory"])


def check_writes_survive_region(cluster):
    """Write at n0 during a partition of r0 (n0 and n3) and after its heal, and then destroy r0.

    The partition must exist already.
    """
    writer = connect_client(cluster, 0)
    wait_for_down_count(writer, 4)
    insert_backlog_rows(writer)
    cluster.heal_partition()
    wait_for_down_count(writer, 0)
    wait_for_down_count(connect_client(cluster, 1), 0)
    time.sleep(1)
    wait_until(lambda: get_remote_mirror_metric(cluster, 0) == 0, 60, "n0 reports a remote mirror")

    # This session has not read or written the backlog, so its commits do not depend on that.
    till, protected_ids = connect_client(cluster, 0), set()
    for sale_id in range(SALE_COUNT):
        was_protected = get_remote_mirror_metric(cluster, 0) == 0
        till.execute("INSERT INTO sales VALUES (%s)", [sale_id])
        time.sleep(0.2)
        if was_protected and get_remote_mirror_metric(cluster, 0) == 0:
            protected_ids.add(sale_id)

    erase_disks(cluster, 0, 3)
    start_nodes(cluster)
    deadline, found_ids = time.monotonic() + 60, set()
    while not protected_ids <= found_ids and time.monotonic() < deadline:
        time.sleep(1)
        with connect_client(cluster, 1) as reader:
            found_ids = {sale_id for (sale_id,) in fetch_rows(reader, "SELECT id FROM sales")}
    conflicts = fetch_rows(
        connect_client(cluster, 1), "SELECT kind FROM system.conflicts WHERE table_name = 'sales'"
    )
    assert protected_ids <= found_ids, (
        f"lost sales {sorted(protected_ids - found_ids)}; their conflicts: {conflicts}"
    )


def start_growing_cluster(start_cluster):
    """Return a cluster of three nodes in three regions, to which n3, n4 and n5 are added and not yet started."""
    cluster = start_cluster(memory_mib=256)
    apply_setting(cluster, SLOW_LINK_SETTING)
    cluster.run_statements(CREATE_SALES_TABLE, CREATE_BACKLOG_TABLE)
    run_admin_at_node(cluster, "add-node", "--count", 3)
    return cluster


def test_write_survives_its_region_while_nodes_join(start_cluster):
    cluster = start_growing_cluster(start_cluster)
    cluster.partition_nodes(0, 3)
    start_nodes(cluster)
    check_writes_survive_region(cluster)


def test_write_survives_its_region_while_nodes_join_control(start_cluster):
    cluster = start_growing_cluster(start_cluster)
    start_nodes(cluster)
    run_admin_at_node(cluster, "status", "--wait")
    cluster.partition_nodes(0, 3)
    check_writes_survive_region(cluster)


def check_writes_with_remote_mirror_survive(start_cluster, near_mirror_indexes):
    """Write at n0, whose `mirror` is "remote", while n3 is down, and destroy region r0 (n0 and n2) 8 s later."""
    cluster = start_cluster(node_count=4, region_count=2, memory_mib=256)
    cluster.run_command("stop")
    for index in near_mirror_indexes:
        path = cluster.directory / "config" / f"n{index}" / "node.toml"
        path.write_text(f'mirror = "near"\n{path.read_text()}')
    start_nodes(cluster)
    cluster.run_statements(CREATE_SALES_TABLE)
    time.sleep(2)
    writer = connect_client(cluster, 0)
    cluster.kill_nodes(3)
    wait_for_down_count(writer, 1)
    time.sleep(3)
    protected_ids = set()
    for sale_id in range(100):
        was_protected = get_remote_mirror_metric(cluster, 0) == 0
        writer.execute("INSERT INTO sales VALUES (%s)", [sale_id])
        if was_protected and get_remote_mirror_metric(cluster, 0) == 0:
            protected_ids.add(sale_id)
    time.sleep(8)

    erase_disks(cluster, 0, 2)
    start_nodes(cluster)
    deadline, found_ids, notices = time.monotonic() + 60, set(), []
    while not protected_ids <= found_ids and time.monotonic() < deadline:
        time.sleep(1)
        with connect_client(cluster, 1) as reader:
            found_ids, notices = (
                {sale_id for (sale_id,) in fetch_rows(reader, "SELECT id FROM sales")},
                reader.notices,
            )
    stored_row_count = fetch_value(
        connect_client(cluster, 1), "SELECT row_count FROM system.tables WHERE table_name = 'sales'"
    )
    assert protected_ids <= found_ids, (
        f"{len(found_ids)} of 100 sales are visible, and {stored_row_count} are stored; notices: {notices}"
    )


def test_write_survives_its_region_beside_nodes_with_near_mirrors(start_cluster):
    check_writes_with_remote_mirror_survive(start_cluster, near_mirror_indexes=[1, 3])


def test_write_survives_its_region_beside_nodes_with_near_mirrors_control(start_cluster):
    check_writes_with_remote_mirror_survive(start_cluster, near_mirror_indexes=[])


def check_recovery_from_region_loss(start_cluster, mirror):
    """Destroy r0 (n0 and n2) while n1 pulls a backlog from it. The backlog may be lost, but nothing else."""
    cluster = start_cluster(node_count=3, region_count=2, memory_mib=256)
    apply_setting(cluster, f'mirror = "{mirror}"\n{SLOW_LINK_SETTING}')
    cluster.run_statements(CREATE_SALES_TABLE, CREATE_BACKLOG_TABLE)
    time.sleep(2)
    loader = connect_client(cluster, 0)
    cluster.partition_nodes(1)
    wait_for_down_count(loader, 1)
    insert_backlog_rows(loader)
    time.sleep(2)
    cluster.heal_partition()
    time.sleep(6)
    survivor = connect_client(cluster, 1)
    survivor.execute("SELECT count(*) FROM sales")
    survivor.execute("INSERT INTO sales VALUES (1)")
    time.sleep(1)

    erase_disks(cluster, 0, 2)
    start_nodes(cluster)
    time.sleep(10)
    connect_client(cluster, 0).execute("INSERT INTO sales VALUES (2)")
    deadline, rows = time.monotonic() + 120, []
    while rows != [(1,), (2,)] and time.monotonic() < deadline:
        time.sleep(1)
        with connect_client(cluster, 1) as reader:
            rows = fetch_rows(reader, "SELECT id FROM sales ORDER BY id")
    states = fetch_rows(
        connect_client(cluster, 1), "SELECT node, state FROM system.nodes ORDER BY node"
    )
    assert rows == [(1,), (2,)], (
        f"sale 1 was made in the surviving region, and sale 2 after the repair; rows: {rows}; nodes: {states}"
    )


def test_cluster_recovers_from_a_region_loss_with_near_mirrors(start_cluster):
    check_recovery_from_region_loss(start_cluster, mirror="near")


def test_cluster_recovers_from_a_region_loss_with_near_mirrors_control(start_cluster):
    check_recovery_from_region_loss(start_cluster, mirror="remote")


@pytest.mark.parametrize("mirror", ["remote", "near"])
def test_writes_without_a_remote_mirror_get_a_remote_copy_later(start_cluster, mirror):
    """Region r1 is n1 and n3. While n3 is down and n1 is cut off, n0 writes. Region r0 is destroyed after the heal."""
    cluster = start_cluster(node_count=4, region_count=2, memory_mib=256)
    apply_setting(cluster, f'mirror = "{mirror}"')
    cluster.run_statements(CREATE_SALES_TABLE)
    writer = connect_client(cluster, 0)
    cluster.kill_nodes(3)
    cluster.partition_nodes(1)
    wait_for_down_count(writer, 2)
    writer.execute("INSERT INTO sales SELECT generate_series(1, 100)")
    time.sleep(3)
    query = "SELECT unreplicated_commits FROM system.replication WHERE node = 'n0'"
    assert fetch_value(writer, query) > 0
    cluster.heal_partition()
    wait_until(lambda: fetch_value(writer, query) == 0, 60, "region r1 has a copy")

    erase_disks(cluster, 0, 2)
    start_nodes(cluster)
    reader, query = connect_client(cluster, 1), "SELECT count(*) FROM sales"
    wait_until(lambda: fetch_rows_or_sqlstate(reader, query) == [(100,)], 60, "all rows are read")
