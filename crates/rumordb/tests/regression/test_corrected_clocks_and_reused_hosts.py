"""A corrected clock, the host of a drained node, similar names in `--ignore-column`, and a regressed frontier."""

import os
import re
import shutil
import time
from contextlib import contextmanager
from datetime import UTC, datetime

import pytest
from conftest import fetch_rows, run_rumordb, wait_until
from test_history import needs_nftables
from test_lost_commits import fetch_rows_or_sqlstate
from test_membership import connect_with_token, get_node_paths, is_ready
from test_regressed_frontier import (
    count_orders,
    find_replica_set_without_first_node,
    limit_incoming_bandwidth,
)
from test_storage import restart_with_clock_offset
from test_upserts_and_clocks import (
    fetch_conflicts,
    heal_cluster,
    partition_cluster,
    wait_for_down_nodes,
)

CLOCK_OFFSETS = pytest.mark.parametrize(
    ("offset_seconds", "fault"),
    [
        pytest.param(86_400, "kill", id="clock_was_ahead"),
        pytest.param(86_400, "shutdown", id="shutdown"),
        pytest.param(86_400, "power_loss", id="power_loss"),
        pytest.param(86_400, "partition", id="two_silent_nodes"),
        pytest.param(86_400, "write", id="write"),
        pytest.param(0, "kill", id="control_correct_clock"),
    ],
)


@pytest.mark.parametrize(
    "ignored_name", ["Price %", "Margin %"], ids=["similar_name", "control_other_name"]
)
def test_load_stores_a_column_beside_a_similar_ignored_name(start_cluster, tmp_path, ignored_name):
    """Only the first file has the ignored field. Both have the field `price`."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, label text, price int)")
    paths = [tmp_path / "north.csv", tmp_path / "south.csv"]
    paths[0].write_text(f"id,label,price,{ignored_name}\n1,tea,5,10\n")
    paths[1].write_text("id,label,price\n2,chai,7\n")
    dsn = cluster.nodes[0]["dsn"]
    run_rumordb("load", "--dsn", dsn, "--table", "items", "--ignore-column", ignored_name, *paths)
    rows = fetch_rows(cluster.connect(), "SELECT * FROM items ORDER BY id")
    assert rows == [(1, "tea", 5), (2, "chai", 7)]


def start_with_corrected_clock(start_cluster, offset_seconds, fault):
    """The clock of n2 is `offset_seconds` ahead. n0 takes a write while n2 is stopped for the correction.

    The machine of n2 stops answering after the kill for the `fault` "shutdown", and before it for "power_loss".
    For "partition", n0 reaches no node. Only for "write" does n2 take a write."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, state text)", "CREATE TABLE markers (id int)"
    )
    restart_with_clock_offset(cluster, 2, offset_seconds)
    writer = connect_with_token(cluster, 0)
    wait_for_down_nodes(writer, 0)
    writer.execute("INSERT INTO markers VALUES (0)")
    writer.execute("CALL rumordb.wait_until_visible()")
    if fault == "write":
        statements = "INSERT INTO markers VALUES (0); CALL rumordb.wait_until_visible()"
        connect_with_token(cluster, 2).execute(statements)
    if fault == "power_loss":
        cluster.partition_nodes(2)
    if fault == "partition":
        cluster.partition_nodes(0)
    cluster.kill_nodes(2)
    wait_for_down_nodes(writer, 2 if fault == "partition" else 1)
    if fault == "shutdown":
        cluster.partition_nodes(2)
        time.sleep(2)  # n0 notices that the machine no longer refuses connections.
    writer.execute("INSERT INTO markers VALUES (0)")
    cluster.run_command("heal", check=False)
    cluster.start_nodes()
    wait_for_down_nodes(writer, 0)
    writer.execute("CALL rumordb.wait_until_visible()")
    return cluster


@CLOCK_OFFSETS
def test_writes_of_a_client_keep_their_order_after_a_clock_was_corrected(
    start_cluster, offset_seconds, fault
):
    cluster = start_with_corrected_clock(start_cluster, offset_seconds, fault)
    first, second = cluster.connect(0), cluster.connect(1)
    second.execute("INSERT INTO orders VALUES (1, 'new')")
    second.execute("CALL rumordb.wait_until_visible()")
    partition_cluster(cluster, [0], first, second)
    for marker_id in range(10):
        first.execute(f"INSERT INTO markers VALUES ({marker_id})")
    first.execute("UPDATE orders SET state = 'paid' WHERE id = 1")
    time.sleep(1)
    second.execute("UPDATE orders SET state = 'shipped' WHERE id = 1")
    heal_cluster(cluster, first, second)
    assert fetch_rows(second, "SELECT state FROM orders") == [("shipped",)], fetch_conflicts(second)


@CLOCK_OFFSETS
def test_notice_time_precedes_a_missing_write_after_a_clock_was_corrected(
    start_cluster, offset_seconds, fault
):
    """The reader's node restarts 20 s after the missing write."""
    cluster = start_with_corrected_clock(start_cluster, offset_seconds, fault)
    writer = connect_with_token(cluster, 0)
    cluster.kill_nodes(1)
    writer.execute("INSERT INTO orders VALUES (1, 'new')")
    write_time, notices = datetime.now(UTC), []
    cluster.partition_nodes(1)
    time.sleep(20)
    cluster.start_nodes()
    reader = connect_with_token(cluster, 1)
    reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert fetch_rows(reader, "SELECT * FROM orders") == []
    [time_text] = re.findall(r"region r0 since (.*?) UTC", "\n".join(notices))
    assert datetime.fromisoformat(time_text).replace(tzinfo=UTC) <= write_time, notices


@pytest.mark.parametrize("is_reused", [True, False], ids=["reused_host", "control_new_host"])
def test_new_node_starts_on_the_host_of_a_drained_node(start_cluster, spawn_node, is_reused):
    """The installation copies the directory of n4 over that of the host, as `cp -rT` does."""
    cluster = start_cluster(4, memory_mib=256)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)")
    run_rumordb("admin", "remove-node", "--dsn", cluster.nodes[0]["dsn"], "n3")
    time.sleep(1)
    cluster.kill_nodes(3)
    shutil.rmtree(cluster.nodes[3]["data_directory"])
    host_directory = get_node_paths(cluster, 3)[0].parent
    if not is_reused:
        host_directory = host_directory.with_name("new_host")
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    [node] = [node for node in cluster.nodes if node["name"] == "n4"]
    config_path, log_path = get_node_paths(cluster, 4)
    shutil.copytree(config_path.parent, host_directory, dirs_exist_ok=True)
    process = spawn_node(host_directory / "node.toml", log_path)
    wait_until(lambda: process.poll() is not None or is_ready(node), 60, "n4 is ready")
    assert process.returncode is None, log_path.read_text()


@contextmanager
def regress_frontier(start_cluster, killed_count):
    """Yield a cluster whose n0 has shown the orders 1 to 16, and now omits them.

    One replica lags, and `killed_count` others of its set are down."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, state text)",
        "CREATE TABLE receipts (id int PRIMARY KEY, body bytea)",
        "CREATE TABLE stores AS SELECT generate_series(1, 50) AS id",
    )
    *holder_indexes, lagging_index = find_replica_set_without_first_node(cluster)
    observer, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    with limit_incoming_bandwidth(cluster, lagging_index):
        for receipt_id in range(400):
            writer.execute(
                "INSERT INTO receipts VALUES (%s, %b)", (receipt_id, os.urandom(200_000))
            )
        writer.execute("INSERT INTO orders SELECT generate_series(1, 16), 'new'")
        wait_until(lambda: count_orders(cluster) == 16, 60, "n0 shows the orders")
        cluster.kill_nodes(*holder_indexes[:killed_count])
        wait_for_down_nodes(observer, killed_count)
        wait_until(lambda: count_orders(cluster) == 0, 30, "the readable frontier falls back")
        yield cluster


@needs_nftables
@pytest.mark.parametrize("is_first", [False, True], ids=["second_statement", "control"])
def test_update_in_a_transaction_finds_a_shown_row(start_cluster, is_first):
    """A reachable replica has the row."""
    with regress_frontier(start_cluster, 1) as cluster:
        connection = connect_with_token(cluster, 0)
        connection.execute("BEGIN")
        if not is_first:
            connection.execute("SELECT count(*) FROM stores")
        assert connection.execute("UPDATE orders SET state = 'paid' WHERE id = 1").rowcount == 1


@needs_nftables
@pytest.mark.parametrize("has_deletion", [True, False], ids=["absent_key", "control"])
def test_session_reads_after_a_deletion_of_no_row(start_cluster, has_deletion):
    with regress_frontier(start_cluster, 2) as cluster:
        connection = connect_with_token(cluster, 0)
        if has_deletion:
            assert connection.execute("DELETE FROM orders WHERE id = 100").rowcount == 0
        assert fetch_rows_or_sqlstate(connection, "SELECT count(*) FROM stores") == [(50,)]


@needs_nftables
def test_transaction_reads_and_updates_all_shown_rows(start_cluster):
    """Its first statement writes a key without a row."""
    with regress_frontier(start_cluster, 1) as cluster:
        connection = connect_with_token(cluster, 0)
        connection.execute("BEGIN")
        assert connection.execute("DELETE FROM orders WHERE id = 100").rowcount == 0
        for key in range(1, 17):
            statement = "UPDATE orders SET state = 'paid' WHERE id = %s"
            assert connection.execute(statement, [key]).rowcount == 1
        connection.execute("COMMIT")
        query = "SELECT state, count(*) FROM orders GROUP BY state"
        assert fetch_rows(connection, query) == [("paid", 16)]


@needs_nftables
@pytest.mark.parametrize(
    ("statement", "store_count"),
    [("DELETE FROM orders WHERE id = %s", 50), ("INSERT INTO stores VALUES (%s)", 66)],
    ids=["absent_keys", "inserts"],
)
def test_session_reads_after_writes_beside_commits_without_a_replica(
    start_cluster, statement, store_count
):
    """Some of the keys are in the partitions whose only reachable replica lags."""
    with regress_frontier(start_cluster, 2) as cluster:
        connection = connect_with_token(cluster, 0)
        for key in range(100, 116):
            connection.execute(statement, [key])
        query = "SELECT count(*) FROM stores"
        assert fetch_rows_or_sqlstate(connection, query) == [(store_count,)]


@needs_nftables
def test_session_reads_old_rows_after_a_transaction_beside_regressed_commits(start_cluster):
    """The last replica with the regressed commits fails after the transaction."""
    cluster = start_cluster(node_count=6)
    holder_index = find_replica_set_without_first_node(cluster)[1]
    with regress_frontier(lambda **_: cluster, 1):
        observer, connection = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
        query = "SELECT count(*) FROM stores"
        with connection.transaction():
            assert fetch_rows(connection, query) == [(50,)]
        cluster.kill_nodes(holder_index)
        wait_for_down_nodes(observer, 2)
        time.sleep(1)  # n0 chooses its frontiers without that replica.
        assert fetch_rows_or_sqlstate(connection, query) == [(50,)]
