"""Lost and damaged disks beside commits that not all partitions hold twice."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, run_rumordb, wait_until
from test_lost_commits import fetch_rows_or_sqlstate, isolate_last_node
from test_membership import (
    CREATE_TABLE,
    connect_with_token,
    count_nodes,
    count_sales,
    is_ready,
    poll_until,
    use_near_mirrors,
)
from test_retention_faults import find_files, run_vacuum

DISCARD_DELAY_SECONDS = 70


def start_with_sales(start_cluster):
    """Nine nodes in three regions. Each of n0 to n2, n3 to n5 and n6 to n8 is a replica set."""
    cluster = start_cluster(9, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz NOT NULL)",
        "INSERT INTO sales SELECT id, '2000-01-01' FROM generate_series(1, 100) id",
    )
    time.sleep(3)  # The logs release the commit.
    return cluster


def destroy_directories(cluster, killed_indexes, directories):
    """Kill the nodes, remove `directories` of the cluster, heal the partition, and wait for a seal."""
    cluster.kill_nodes(*killed_indexes)
    for directory in directories:
        shutil.rmtree(cluster.directory / directory)
    cluster.heal_partition()
    cluster.start_nodes()
    log_path = cluster.directory / "logs/n0.log"
    wait_until(lambda: "its later commits are void" in log_path.read_text(), 90)
    time.sleep(5)


@pytest.mark.parametrize("is_purged", [True, False], ids=["purged", "recycled"])
def test_void_reload_does_not_empty_a_table_at_its_own_node(start_cluster, is_purged):
    """n0 keeps its replicas. Its log is lost, and so are the other disks of its region."""
    cluster = start_with_sales(start_cluster)
    cluster.partition_nodes(0, 3, 6)
    writer = connect_with_token(cluster, 0)
    writer.execute("BEGIN; TRUNCATE sales; INSERT INTO sales VALUES (101, now()); COMMIT")
    wait_until(lambda: count_sales(cluster, 0) == 1)
    if is_purged:
        writer.execute("PURGE system.recycle_bin")
    time.sleep(DISCARD_DELAY_SECONDS)
    destroy_directories(cluster, (0, 3, 6), ("n0/log", "n3", "n6"))
    assert [poll_until(lambda i=i: count_sales(cluster, i), 100, 20) for i in (0, 1)] == [100] * 2


def test_table_is_readable_after_a_void_expiry(start_cluster):
    """The majority has only the replica n6 of one set. It is lost with the logs of n0 and n3.

    The replicas n1 and n4 have had the expiry, and must still have the rows.
    """
    cluster = start_with_sales(start_cluster)
    use_near_mirrors(cluster)  # Otherwise n1 has the expiry in its log.
    cluster.partition_nodes(0, 1, 3, 4, 6)
    connect_with_token(cluster, 0).execute(
        "ALTER TABLE sales SET (retention_column = sold_at, retention_period = '1 year')"
    )
    wait_until(lambda: count_sales(cluster, 1) == 0, 60)
    time.sleep(DISCARD_DELAY_SECONDS)
    destroy_directories(cluster, (0, 3, 6), ("n0", "n3", "n6"))
    assert poll_until(lambda: count_sales(cluster, 1), 100, 20) == 100
    cluster.partition_nodes(1, 4, 7)
    wait_until(lambda: count_nodes(cluster, 1, "down") == 6)
    assert count_sales(cluster, 1) == 100


def test_replaced_disk_is_ready_while_a_commit_waits_for_a_cut_off_node(start_cluster):
    """Once n1 is ready it has a copy of that commit."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    isolate_last_node(cluster)
    isolated_writer, writer = connect_with_token(cluster, 2), cluster.connect(0)
    isolated_writer.execute("INSERT INTO sales VALUES (1)")
    token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO sales VALUES (2)")
    cluster.kill_nodes(1)
    shutil.rmtree(cluster.nodes[1]["data_directory"])
    cluster.start_nodes(check=False)
    wait_until(lambda: is_ready(cluster.nodes[1]), 40, "n1 is ready")
    held_commits = fetch_value(connect_with_token(cluster, 1), "SHOW rumordb.held_commits")
    origin = json.loads(fetch_value(writer, "SHOW rumordb.last_commit"))["origin"]
    assert all(origin in vector for vector in json.loads(held_commits)["replicas"].values())


@pytest.mark.parametrize("name", ["identity.json", "identity-copy.json"])
def test_node_with_a_damaged_identity_keeps_its_unmirrored_commits(start_cluster, name):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(CREATE_TABLE, "INSERT INTO sales VALUES (1)")
    cluster.kill_nodes()
    path = Path(cluster.nodes[0]["data_directory"]) / name
    contents = path.read_bytes()
    path.write_bytes(contents.replace(b'"node":0', b'"node":1'))
    assert path.read_bytes() != contents
    cluster.start_nodes()
    assert fetch_rows(cluster.connect(), "TABLE sales") == [(1,)]
    assert path.read_bytes() == contents


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "running"])
def test_damaged_frame_of_a_cut_off_node_loses_no_commit(start_cluster, is_restarted):
    """Half of the partitions are on nodes that n0 does not reach."""
    cluster, marker = start_cluster(6, memory_mib=256), os.urandom(32)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, payload bytea)")
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 5)
    writer = connect_with_token(cluster, 0)
    for batch in range(5):
        rows = ", ".join(f"({20 * batch + index}, NULL)" for index in range(1, 20))
        payload = marker if batch == 1 else b""
        writer.execute(f"INSERT INTO sales VALUES ({20 * batch}, %s), {rows}", [payload])
    time.sleep(2)
    if is_restarted:
        cluster.kill_nodes(0)
    [path] = [p for p in (cluster.directory / "n0/log/live").iterdir() if marker in p.read_bytes()]
    with path.open("r+b") as log_file:
        log_file.seek(path.read_bytes().index(marker))
        log_file.write(bytes(len(marker)))
    cluster.heal_partition()
    cluster.start_nodes()
    assert poll_until(lambda: count_sales(cluster, 1), 100, 40) == 100


@pytest.mark.parametrize("is_sealed", [True, pytest.param(False, id="control")])
def test_commits_that_a_returned_dead_node_mirrored_apply(start_cluster, spawn_node, is_sealed):
    cluster = start_cluster(node_count=6, memory_mib=256)
    directory = cluster.directory
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    cluster.partition_nodes(2, 5)
    time.sleep(6)
    writer = cluster.connect(2)
    writer.execute("SET rumordb.session_token = ''")
    for key in range(1, 11):
        writer.execute(f"INSERT INTO sales VALUES ({key})")
    if is_sealed:
        # A commit that depends on the others makes the cluster seal their origin.
        other = cluster.connect(0)
        token = fetch_value(writer, "SHOW rumordb.session_token")
        other.execute(f"SET rumordb.session_token = '{token}'")
        other.execute("INSERT INTO sales VALUES (99)")
    cluster.kill_nodes(2, 5)
    cluster.heal_partition()
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    spawn_node(directory / "config/n2/node.toml", directory / "logs/n2.log")
    time.sleep(6)
    run_rumordb("admin", "remove-node", "--data-dir", directory, "--dead", "n5")
    time.sleep(10)
    log_path = directory / "logs/returned.log"
    spawn_node(directory / "config/n5/node.toml", log_path)
    wait_until(lambda: "the cluster has all commits" in log_path.read_text(), 90)
    time.sleep(5)
    reader = cluster.connect(1)
    reader.execute("SET rumordb.session_token = ''")
    assert fetch_value(reader, "SELECT count(*) FROM sales WHERE id <= 10") == 10


@pytest.mark.load_sensitive
def test_void_reload_does_not_empty_a_table_after_a_full_disk(start_cluster):
    """As at its own node, but the disk of n0 is full, so n0 discards the old rows at once."""
    cluster = start_with_sales(start_cluster)
    directory, copy = cluster.directory / "n0", cluster.directory / "copy"
    cluster.kill_nodes(0)
    directory.rename(copy)
    directory.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory]
    if subprocess.run(mount, check=False).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    try:
        shutil.copytree(copy, directory, dirs_exist_ok=True)
        cluster.start_nodes()
        cluster.partition_nodes(0, 3, 6)
        connect_with_token(cluster, 0).execute(
            "BEGIN; TRUNCATE sales; INSERT INTO sales VALUES (101, now()); COMMIT"
        )
        wait_until(lambda: count_sales(cluster, 0) == 1)
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (24 << 20)))
        time.sleep(DISCARD_DELAY_SECONDS)
        destroy_directories(cluster, (0, 3, 6), ("n0/log", "n3", "n6"))
        (directory / "filler").unlink()
        time.sleep(5)
        assert poll_until(lambda: count_sales(cluster, 0), 100, 60) == 100
        cluster.kill_nodes(1, 2)  # Only the replaced replicas of n0 remain of its set.
        assert poll_until(lambda: count_sales(cluster, 0), 100, 30) == 100
    finally:
        cluster.kill_nodes()
        subprocess.run(["umount", directory], check=True)


def replace_in_files(cluster, index, marker):
    """Overwrite each occurrence of the bytes `marker` in the files of node `index`."""
    names = [name for name in find_files(cluster, marker) if name.startswith(f"n{index}/")]
    assert names
    for path in (cluster.directory / name for name in names):
        path.write_bytes(path.read_bytes().replace(marker, bytes(len(marker))))


def test_vacuum_erases_the_values_of_void_commits_from_the_log(start_cluster):
    """Both copies of the first commit are damaged, so the second is void. It is repeated and deleted."""
    cluster, marker, secret = start_cluster(memory_mib=256), os.urandom(32), os.urandom(32)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, secret bytea)")
    writer, insert = connect_with_token(cluster, 0), "INSERT INTO customers VALUES (%s, %s)"
    cluster.partition_nodes(0)
    writer.execute(insert, (1, marker))
    writer.execute(insert, (2, secret))
    cluster.kill_nodes(0)
    replace_in_files(cluster, 0, marker)
    destroy_directories(cluster, [0], ["n0/storage"])
    writer = connect_with_token(cluster, 1)
    writer.execute(insert, (2, secret))
    writer.execute("DELETE FROM customers WHERE id = 2")
    (warning,) = run_vacuum(writer)
    assert "nodes n0, until `rumordb admin discard-void-commits`" in warning
    assert find_files(cluster, secret)

    run_rumordb("admin", "discard-void-commits", "--data-dir", cluster.directory, "n0")
    assert find_files(cluster, secret) == []
    assert run_vacuum(writer) == []
    cluster.restart_nodes(0)
    cluster.run_statements("INSERT INTO customers VALUES (3)")
    assert run_vacuum(writer) == []
    assert fetch_rows(writer, "SELECT id FROM customers") == [(3,)]
    cluster.kill_nodes()
    assert find_files(cluster, secret) == []


def test_discard_of_void_commits_keeps_valid_ones_and_refuses_bad_calls(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY)")
    cluster.run_statements(f"CREATE ROLE clerk LOGIN PASSWORD '{ROLE_PASSWORD}'")
    call = "CALL rumordb.discard_void_commits('{}')"
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.connect(role="clerk").execute(call.format("n0"))
    writer = connect_with_token(cluster, 0)
    with pytest.raises(psycopg.errors.UndefinedObject, match='node "n9"'):
        writer.execute(call.format("n9"))
    cluster.partition_nodes(0)
    writer.execute("INSERT INTO customers VALUES (1)")
    writer.execute(call.format("n0"))
    with pytest.raises(psycopg.Error, match="cannot discard the void commits of node n1"):
        writer.execute(call.format("n1"))
    cluster.kill_nodes(0)
    cluster.heal_partition()
    cluster.start_nodes()
    reader = connect_with_token(cluster, 1)
    wait_until(lambda: fetch_rows(reader, "TABLE customers") == [(1,)])


def test_replicas_that_are_damaged_in_different_pages_are_combined(start_cluster):
    cluster, payloads = start_cluster(memory_mib=256), [os.urandom(1 << 20) for _ in range(3)]
    cluster.run_statements(
        "CREATE TABLE files (owner int, id int, payload bytea, PRIMARY KEY (owner, id))"
        " DISTRIBUTED BY (owner)"
    )
    writer = cluster.connect()
    for index, payload in enumerate(payloads):
        writer.execute("INSERT INTO files VALUES (0, %s, %b)", (index, payload))
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.kill_nodes()
    for index, payload in enumerate(payloads):
        replace_in_files(cluster, index, payload[1000:1032])
    cluster.start_nodes()
    reader, query = connect_with_token(cluster, 0), "SELECT count(DISTINCT payload) FROM files"
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, query), [(3,)], 15) == [(3,)]


@pytest.mark.parametrize(
    ("has_dependency", "indexes"),
    [
        pytest.param(True, (1, 0), id="mirror_then_writer"),
        pytest.param(True, (0, 1), id="writer_then_mirror"),
        pytest.param(False, (1, 0), id="control"),
    ],
)
def test_sequential_disk_replacements_lose_no_commit(start_cluster, has_dependency, indexes):
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_TABLE)
    isolate_last_node(cluster)
    isolated_writer, writer = connect_with_token(cluster, 2), connect_with_token(cluster, 0)
    isolated_writer.execute("INSERT INTO sales VALUES (0)")
    if has_dependency:
        token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
        writer.execute(f"SET rumordb.session_token = '{token}'")
    for key in range(1, 11):
        writer.execute(f"INSERT INTO sales VALUES ({key})")
    for index in indexes:
        cluster.kill_nodes(index)
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        cluster.start_nodes(check=False)
        if not poll_until(lambda index=index: is_ready(cluster.nodes[index]), True, 20):
            break
        time.sleep(5)
    cluster.heal_partition()
    row_count = poll_until(lambda: count_sales(cluster, 1), 11, 30)
    conflicts = fetch_rows(
        connect_with_token(cluster, 1), "SELECT kind, count(*) FROM system.conflicts GROUP BY 1"
    )
    assert (row_count, conflicts) == (11, [])


@pytest.mark.load_sensitive
@pytest.mark.parametrize("subject", ["copies", "row_count"])
def test_cut_off_node_accepts_130_mb_on_a_disk_of_300_mib(start_cluster, subject):
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, payload bytea)")
    cluster.kill_nodes(0)
    directory = cluster.nodes[0]["data_directory"]
    shutil.move(directory, f"{directory}.saved")
    os.mkdir(directory)
    mount = ["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory]
    if subprocess.run(mount, check=False).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    try:
        shutil.copytree(f"{directory}.saved", directory, dirs_exist_ok=True)
        cluster.start_nodes()
        time.sleep(2)
        cluster.partition_nodes(0)
        time.sleep(4)
        writer, row_count, error_count = connect_with_token(cluster, 0), 0, 0
        while row_count < 130_000 and error_count < 8:
            try:
                with writer.cursor().copy("COPY sales FROM STDIN (FORMAT binary)") as copy:
                    copy.set_types(["int4", "bytea"])
                    for key in range(row_count, row_count + 200):
                        copy.write_row((key, os.urandom(1000)))
                row_count += 200
            except psycopg.errors.DiskFull:
                error_count += 1
                time.sleep(1)
        copies = Path(directory, "log/bulk")
        wait_until(lambda: len(list(copies.iterdir())) <= 2, description="the copies are removed")
        assert subject == "copies" or row_count == 130_000
    finally:
        cluster.kill_nodes()
        subprocess.run(["umount", directory], check=True)
