"""Reads at a node whose disk hangs or is damaged, a VACUUM beside a joining node, a bulk insert and a notice."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
import test_slow_devices
from conftest import fetch_value, run_rumordb
from test_history import block_links, connect_with_notices, needs_nftables
from test_lost_commits import fetch_rows_or_sqlstate
from test_membership import connect_with_token, get_node_paths
from test_regressed_frontier import limit_incoming_bandwidth
from test_retention_faults import find_files
from test_slow_devices import freeze_disk, mount_disk  # noqa: F401
from test_upserts_and_clocks import fetch_conflicts, wait_for_down_nodes

needs_loop_devices = test_slow_devices.pytestmark
DISTRIBUTIONS = pytest.mark.parametrize(
    "distribution", ["DISTRIBUTED REPLICATED", ""], ids=["replicated", "control_hash"]
)


@needs_loop_devices
@DISTRIBUTIONS
def test_scan_at_a_node_with_a_hung_disk_uses_another_replica(
    start_cluster,
    mount_disk,  # noqa: F811
    distribution,
):
    """A pool writes at n0 and reads at n2, before n2 has detected that its disk hangs."""
    cluster = start_cluster(memory_mib=256)
    directory = mount_disk(cluster, 2)
    cluster.run_statements(f"CREATE TABLE stores (id int PRIMARY KEY) {distribution}")
    writer, reader = cluster.connect(0), cluster.connect(2)
    time.sleep(3)  # No node is suspected after the restart.
    with freeze_disk(directory):
        writer.execute("INSERT INTO stores VALUES (1)")
        assert fetch_rows_or_sqlstate(reader, "SELECT id FROM stores") == [(1,)]


@DISTRIBUTIONS
def test_scan_of_a_damaged_page_continues_at_another_replica(start_cluster, distribution):
    cluster, generator = start_cluster(memory_mib=256), random.Random(1)
    cluster.run_statements(f"CREATE TABLE files (id int PRIMARY KEY, payload bytea) {distribution}")
    payloads, writer = [generator.randbytes(64) for _ in range(20_000)], cluster.connect()
    with writer.cursor().copy("COPY files FROM STDIN") as copy:
        for row in enumerate(payloads):
            copy.write_row(row)
    writer.execute("CALL rumordb.wait_until_visible()")
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.run_command("stop")
    cluster.start_nodes()
    time.sleep(5)  # n0 has verified its segments.
    paths = Path(cluster.nodes[0]["data_directory"]).glob("storage/*.segment")
    paths = [path for path in paths if payloads[5000] in path.read_bytes()]
    assert paths
    for path in paths:
        with open(path, "r+b") as file:
            file.seek(file.read().index(payloads[5000]))
            file.write(bytes(64))
    query = "SELECT count(DISTINCT payload) FROM files"
    assert fetch_rows_or_sqlstate(connect_with_token(cluster, 0), query) == [(20_000,)]


@needs_loop_devices
@pytest.mark.parametrize(
    "query",
    ["SELECT count(*) FROM sales", "SELECT count(*) FROM pg_class WHERE relname = 'sales'"],
    ids=["table", "catalog"],
)
@pytest.mark.parametrize("has_ddl", [True, False], ids=["ddl", "control"])
def test_query_at_a_node_with_a_hung_disk_follows_ddl(
    start_cluster,
    mount_disk,  # noqa: F811
    has_ddl,
    query,
):
    cluster = start_cluster(memory_mib=256)
    directory = mount_disk(cluster, 2)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    writer, reader = cluster.connect(0), cluster.connect(2)
    reader.execute("SET statement_timeout = '15s'")
    time.sleep(3)  # No node is suspected after the restart.
    with freeze_disk(directory):
        writer.execute("INSERT INTO sales VALUES (1)")
        time.sleep(5)  # n2 has detected that it cannot write its disk.
        if has_ddl:
            writer.execute("ALTER TABLE sales ADD COLUMN note text")
        assert fetch_rows_or_sqlstate(reader, query) == [(1,)]


@needs_nftables
@pytest.mark.parametrize("is_node_added", [True, False], ids=["added_node", "control"])
def test_vacuum_warns_about_an_unreachable_node(start_cluster, spawn_node, is_node_added):
    """VACUUM waits for n3, which copies its replicas over a slow link. n0 does not reach n2."""
    cluster, secret = start_cluster(memory_mib=256), os.urandom(32)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, secret bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
        "INSERT INTO sales SELECT id, md5(id::text) FROM generate_series(1, 600000) AS id",
    )
    operator, notices = connect_with_notices(cluster, 0, has_token=True)
    observer, reader = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    # The padding keeps compression from changing the bytes of `secret`.
    padded_secret = os.urandom(5000) + secret + os.urandom(5000)
    operator.execute("INSERT INTO customers VALUES (1, %s)", [padded_secret])
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    with ThreadPoolExecutor() as pool, ExitStack() as faults:
        with limit_incoming_bandwidth(cluster, 3):
            spawn_node(*get_node_paths(cluster, 3))
            time.sleep(4)
            # This transaction delays the erasure until the link is blocked.
            reader.execute("BEGIN; SELECT count(*) FROM customers")
            operator.execute("DELETE FROM customers")
            notices.clear()
            vacuum = pool.submit(operator.execute, "VACUUM")
            time.sleep(3)
            faults.enter_context(block_links(cluster, [0], [2]))
            reader.execute("COMMIT")
            wait_for_down_nodes(observer, 1)
            time.sleep(2.5)
            if is_node_added:
                run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
                spawn_node(*get_node_paths(cluster, 4))
                time.sleep(2)
        vacuum.result()
        assert notices or find_files(cluster, secret) == []


@pytest.mark.parametrize("row_count", [10_000, 9_999], ids=["blocks", "control"])
def test_bulk_insert_does_not_conflict_with_a_deletion_of_its_connection(start_cluster, row_count):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY)",
        "CREATE TABLE jobs (id int PRIMARY KEY, state text)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "INSERT INTO items SELECT generate_series(1, 100)",
        "INSERT INTO jobs VALUES (1, 'new')",
    )
    loader, store = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    loader.execute("SELECT state FROM jobs WHERE id = 1")
    store.execute("INSERT INTO sales VALUES (1)")
    loader.execute("DELETE FROM items")
    with loader.transaction():
        loader.execute(f"INSERT INTO items SELECT generate_series(1, {row_count})")
        loader.execute("UPDATE jobs SET state = 'done' WHERE id = 1")
    assert fetch_conflicts(loader) == []


@pytest.mark.parametrize("is_first", [False, True], ids=["second_statement", "control_first"])
def test_read_that_misses_a_write_of_its_client_has_a_notice(start_cluster, is_first):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)", "CREATE TABLE items (id int PRIMARY KEY)"
    )
    writer, (reader, notices) = cluster.connect(2), connect_with_notices(cluster, 0)
    cluster.partition_nodes(2)
    writer.execute("INSERT INTO sales VALUES (1)")
    reader.execute("BEGIN")
    if not is_first:
        reader.execute("INSERT INTO items VALUES (1) ON CONFLICT DO NOTHING")
    notices.clear()
    row_count = fetch_value(reader, "SELECT count(*) FROM sales")
    assert row_count == 1 or any("this client's latest writes" in notice for notice in notices)
