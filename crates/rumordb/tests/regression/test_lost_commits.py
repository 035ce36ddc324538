"""Void commits, duplicate processes and clients without a token, combined with restarts and upgrades."""

import ipaddress
import shutil
import time

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, run_rumordb, wait_until
from test_membership import (
    CREATE_TABLE,
    connect_with_token,
    count_nodes,
    count_sales,
    get_node_paths,
    is_ready,
    poll_until,
    remove_dead_nodes,
    use_near_mirrors,
)

DATA_UNAVAILABLE = "58R01"


def restart_node(cluster, spawn_node, index):
    node = cluster.nodes[index]
    cluster.kill_nodes(index)
    spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: is_ready(node), description=f"n{index} is ready")


def fetch_rows_or_sqlstate(connection, query):
    try:
        return fetch_rows(connection, query)
    except psycopg.DatabaseError as error:
        return error.sqlstate


def isolate_last_node(cluster):
    """Cut off n2 of three nodes, without any statement of a client that has no token."""
    cluster.partition_nodes(2)
    observer = connect_with_token(cluster, 2)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(lambda: fetch_value(observer, query) == 2, description="n2 is cut off")


@pytest.mark.parametrize(
    "restart_time", ["before_partition", "during_partition", pytest.param(None, id="control")]
)
def test_restarted_node_knows_where_a_client_writes(start_cluster, spawn_node, restart_time):
    """A pool has an open connection that has written at n0. Its read at n2 reflects its writes or fails."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    writer = cluster.connect(0)
    writer.execute("INSERT INTO sales VALUES (1)")
    writer.execute("CALL rumordb.wait_until_visible()")
    if restart_time == "before_partition":
        restart_node(cluster, spawn_node, 2)
    for _ in range(10):
        writer.execute("INSERT INTO sales VALUES (1)")
        time.sleep(1)
    isolate_last_node(cluster)
    writer.execute("INSERT INTO sales VALUES (2)")
    if restart_time == "during_partition":
        restart_node(cluster, spawn_node, 2)
    reader = cluster.connect(2)
    result = fetch_rows_or_sqlstate(reader, "SELECT id FROM sales ORDER BY id")
    deleted_count = reader.execute("DELETE FROM sales WHERE id = 2").rowcount
    assert (result, deleted_count) in (([(1,), (2,)], 1), (DATA_UNAVAILABLE, 1))


@pytest.mark.parametrize("is_partitioned", [True, pytest.param(False, id="control")])
def test_pool_does_not_miss_its_table_behind_a_partition(start_cluster, is_partitioned):
    """The node at which the client is known to write is silent with its mirror, so an unknown name proves nothing."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    if is_partitioned:
        isolate_last_node(cluster)
    cluster.connect(0).execute("CREATE TABLE staging (id int PRIMARY KEY)")
    result = fetch_rows_or_sqlstate(cluster.connect(2), "SELECT * FROM staging")
    assert result in ([], DATA_UNAVAILABLE)


@pytest.mark.parametrize("is_restarted", [True, pytest.param(False, id="control")])
def test_mirror_answers_for_a_killed_node_after_a_restart_of_the_reader(
    start_cluster, spawn_node, is_restarted
):
    """n5 had been down for 18 s when the client wrote at n0, and the mirror of n0 answers."""
    cluster = start_cluster(6, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    cluster.kill_nodes(5)
    time.sleep(18)
    cluster.connect(0).execute("INSERT INTO sales VALUES (1)")
    cluster.kill_nodes(0)
    if is_restarted:
        restart_node(cluster, spawn_node, 1)
    wait_until(lambda: count_nodes(cluster, 1, "down") == 2, description="n0 and n5 are down")
    time.sleep(15)
    assert fetch_rows_or_sqlstate(cluster.connect(1), "SELECT id FROM sales") == [(1,)]


def start_second_process(cluster, spawn_node, directory):
    """Start n2 at a new address on an empty disk, and the stopped n0 and n1 with that address."""
    old_address = cluster.nodes[2]["address"]
    hosts = f'host = "{old_address}"', f'host = "{ipaddress.ip_address(old_address) + 100}"'
    path = shutil.copytree(get_node_paths(cluster, 2)[0].parent, directory) / "node.toml"
    path.write_text(path.read_text().replace(*hosts).replace('"../../n2"', '"data"'))
    process = spawn_node(path, directory / "node.log")
    for index in (0, 1):
        config_path, log_path = get_node_paths(cluster, index)
        config_path.write_text(config_path.read_text().replace(*hosts))
        spawn_node(config_path, log_path)
    wait_until(
        lambda: "also runs at another address" in str(count_sales(cluster, 2)),
        description="the old process of n2 refuses clients",
    )
    return process


@pytest.mark.parametrize("is_transaction_open", [True, pytest.param(False, id="control")])
def test_superseded_process_acknowledges_no_commit(
    start_cluster, spawn_node, tmp_path, is_transaction_open
):
    """A process that knows that its writes reach no peer refuses them, also in an open transaction."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    writer = connect_with_token(cluster, 2)
    if is_transaction_open:
        writer.execute("BEGIN; INSERT INTO sales VALUES (1)")
    cluster.kill_nodes(0, 1)
    start_second_process(cluster, spawn_node, tmp_path / "new_machine")
    with pytest.raises(psycopg.OperationalError):
        writer.execute("COMMIT" if is_transaction_open else "INSERT INTO sales VALUES (1)")


@pytest.mark.parametrize("has_dependent_write", [True, pytest.param(False, id="control")])
def test_disk_of_a_superseded_process_recovers_its_writes(
    start_cluster, spawn_node, tmp_path, has_dependent_write
):
    """The documented recovery also works if the refused client has moved to another node with its token."""
    cluster, directory = start_cluster(3, memory_mib=256), tmp_path / "new_machine"
    cluster.run_statements(CREATE_TABLE)
    writer = connect_with_token(cluster, 2)
    cluster.kill_nodes(0, 1)
    writer.execute("INSERT INTO sales VALUES (1)")
    token = fetch_value(writer, "SHOW rumordb.session_token") if has_dependent_write else ""
    process = start_second_process(cluster, spawn_node, directory)
    failover_writer = cluster.connect(0)
    failover_writer.execute(f"SET rumordb.session_token = '{token}'")
    failover_writer.execute("INSERT INTO sales VALUES (2)")
    cluster.kill_nodes(2)
    wait_until(lambda: count_sales(cluster, 1) == 1, 40, "the write at n0 is visible")
    process.kill()
    process.wait()
    shutil.rmtree(directory / "data")
    shutil.move(cluster.nodes[2]["data_directory"], directory / "data")
    spawn_node(directory / "node.toml", directory / "node.log")
    assert poll_until(lambda: count_sales(cluster, 0), 2, 30) == 2


@pytest.mark.parametrize("is_disk_lost", [True, pytest.param(False, id="control")])
def test_backup_is_restorable_after_a_void_varchar_extension(start_cluster, tmp_path, is_disk_lost):
    """A valid insert has used the length that only a void ALTER TABLE allowed."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, code varchar(3))")
    isolate_last_node(cluster)
    isolated_writer, writer = connect_with_token(cluster, 2), cluster.connect(0)
    isolated_writer.execute("ALTER TABLE sales ALTER code TYPE varchar(30)")
    token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO sales VALUES (1, 'abcdefghij'), (2, 'a')")
    cluster.kill_nodes(2)
    if is_disk_lost:
        shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    wait_until(lambda: count_sales(cluster, 1) in (1, 2), 60, "the insert is visible")
    run_rumordb("backup", "--dsn", cluster.nodes[1]["dsn"], tmp_path / "backup")
    target = start_cluster(1, memory_mib=256)
    run_rumordb("restore", "--dsn", target.nodes[0]["dsn"], tmp_path / "backup")


def start_with_partial_commit(start_cluster, statements, cut_off_indexes=(0, 1, 3)):
    """Commit `statements` at n0 of nine nodes during a short partition, and kill n0 and its mirror n3.

    `sales` had 100 rows. If n1 is in `cut_off_indexes`, its replicas keep their part of the commit.
    """
    cluster = start_cluster(9, memory_mib=256)
    use_near_mirrors(cluster)  # Otherwise n1 has the whole commit in its log.
    cluster.run_statements(CREATE_TABLE, "INSERT INTO sales SELECT generate_series(1, 100)")
    time.sleep(3)  # The logs release the commit.
    writer = connect_with_token(cluster, 0)
    writer.execute(f"BEGIN; {statements}")
    cluster.partition_nodes(*cut_off_indexes)
    time.sleep(6)  # Every node detects the partition.
    writer.execute("COMMIT")
    time.sleep(3)
    cluster.kill_nodes(0, 3)
    cluster.heal_partition()
    return cluster


def replace_disks_and_wait_for_seal(cluster):
    for index in (0, 3):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
    cluster.start_nodes()
    reader = connect_with_token(cluster, 7)
    query = "SELECT DISTINCT kind FROM system.conflicts"
    wait_until(lambda: fetch_rows_or_sqlstate(reader, query) == [("lost_commit",)], 40)
    return reader


@pytest.mark.parametrize("outage_seconds", [70, pytest.param(10, id="control")])
def test_void_reload_does_not_empty_a_table_after_a_long_outage(start_cluster, outage_seconds):
    """Each partition has a replica with all old rows, so the void TRUNCATE must not apply alone."""
    cluster = start_with_partial_commit(
        start_cluster, "TRUNCATE sales; INSERT INTO sales SELECT generate_series(101, 200)"
    )
    time.sleep(outage_seconds)
    assert count_sales(cluster, 7) == 100
    replace_disks_and_wait_for_seal(cluster)
    time.sleep(5)
    assert count_sales(cluster, 7) == 100


@pytest.mark.parametrize("cut_off_indexes", [(0, 1, 3), pytest.param((0, 3), id="control")])
def test_dead_nodes_can_be_removed_after_a_partial_commit(start_cluster, cut_off_indexes):
    """Each partition has two running replicas, whose only backlog is a commit of the dead nodes."""
    cluster = start_with_partial_commit(
        start_cluster, "INSERT INTO sales SELECT generate_series(101, 200)", cut_off_indexes
    )
    time.sleep(10)
    exit_status = poll_until(
        lambda: remove_dead_nodes(cluster, 7, (0, 3), "--no-wait").returncode, 0, 40
    )
    assert exit_status == 0


@pytest.mark.parametrize("waits_for_digests", [False, pytest.param(True, id="control")])
def test_replacing_each_disk_after_ready_keeps_lost_commits(start_cluster, waits_for_digests):
    """Once a node with a replaced disk is ready, its replicas hold the rows of void commits too."""
    cluster = start_with_partial_commit(
        start_cluster, "INSERT INTO sales SELECT generate_series(101, 200)"
    )
    reader = replace_disks_and_wait_for_seal(cluster)
    digest_query = (
        "SELECT 1 FROM system.replicas GROUP BY partition_id HAVING count(DISTINCT digest) > 1"
    )
    wait_until(lambda: not fetch_rows(reader, digest_query), 40, "the replicas have converged")
    query = "SELECT count(*) FROM system.conflicts"
    conflict_count = fetch_value(reader, query)
    for index in (2, 1, 0):
        cluster.kill_nodes(index)
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        cluster.start_nodes()
        wait_until(lambda index=index: is_ready(cluster.nodes[index]))
        if waits_for_digests:
            wait_until(
                lambda: not fetch_rows(reader, digest_query), 90, "the replicas have converged"
            )
    assert poll_until(lambda: fetch_value(reader, query), conflict_count, 35) == conflict_count
