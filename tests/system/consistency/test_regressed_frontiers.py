"""Sessions that have read commits that are no longer readable."""

import os
import time
from collections import defaultdict
from contextlib import contextmanager

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_with_token, fetch_rows_or_sqlstate
from support.network_faults import limit_incoming_bandwidth, needs_nftables
from support.node_states import count_down_nodes, wait_for_down_nodes

ORDER_COUNT = 16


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


def find_replica_set_without_first_node(cluster):
    """Return the indexes of a replica set that lacks n0, with the node in the region of n0 first."""
    replica_sets, nodes = defaultdict(list), cluster.nodes
    for partition_id, name in fetch_rows(
        cluster.connect(), "SELECT partition_id, node FROM system.replicas"
    ):
        replica_sets[partition_id].append(int(name[1:]))
    indexes = next(indexes for indexes in replica_sets.values() if 0 not in indexes)
    return sorted(indexes, key=lambda index: nodes[index]["region"] != nodes[0]["region"])


def count_orders(cluster):
    """Return the row count at n0, or None if the query began before n0 left a frontier without a holder."""
    with connect_with_token(cluster, 0) as connection:
        try:
            return fetch_value(connection, "SELECT count(*) FROM orders")
        except psycopg.Error as error:
            if error.sqlstate != "58R01":
                raise
            return None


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
def test_write_that_returns_a_shown_row_succeeds_in_the_second_attempt(start_cluster):
    """The first read of the first attempt fixes a cut without the row."""
    with regress_frontier(start_cluster, 1) as cluster:
        connection, results = connect_with_token(cluster, 0), []
        for key in [100, 1, 1]:
            connection.execute("BEGIN; SELECT count(*) FROM stores")
            deletion = f"DELETE FROM orders WHERE id = {key} RETURNING state"
            results.append(fetch_rows_or_sqlstate(connection, deletion))
            connection.execute("COMMIT")
        assert results == [[], "40001", [("new",)]]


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


@needs_nftables
@pytest.mark.parametrize("killed_count", [1, 2], ids=["one_holder", "no_holder"])
def test_write_by_key_of_a_shown_row_applies_or_is_listed(start_cluster, killed_count):
    """One replica lags, and `killed_count` others of its set fail after n0 has shown the orders."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, state text)",
        "CREATE TABLE receipts (id int PRIMARY KEY, body bytea)",
    )
    *holder_indexes, lagging_index = find_replica_set_without_first_node(cluster)
    observer, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    with limit_incoming_bandwidth(cluster, lagging_index):
        for receipt_id in range(400):
            writer.execute(
                "INSERT INTO receipts VALUES (%s, %b)", (receipt_id, os.urandom(200_000))
            )
        writer.execute(f"INSERT INTO orders SELECT generate_series(1, {ORDER_COUNT}), 'new'")
        wait_until(lambda: count_orders(cluster) == ORDER_COUNT, 60, "n0 shows the orders")
        cluster.kill_nodes(*holder_indexes[:killed_count])
        wait_until(lambda: count_down_nodes(observer) == killed_count)
        wait_until(lambda: count_orders(cluster) == 0, 30, "the readable frontier falls back")
        row_counts = {
            key: connect_with_token(cluster, 0)
            .execute(f"UPDATE orders SET state = 'paid' WHERE id = {key}")
            .rowcount
            for key in range(1, ORDER_COUNT + 2)
        }
    cluster.start_nodes()
    updated_keys = [(key,) for key, row_count in row_counts.items() if row_count]
    skipped_count = ORDER_COUNT - len(updated_keys)

    def fetch_outcome():
        with connect_with_token(cluster, 0) as connection:
            return (
                fetch_rows(connection, "SELECT id FROM orders WHERE state = 'paid' ORDER BY id"),
                fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts"),
            )

    assert row_counts[ORDER_COUNT + 1] == 0
    assert updated_keys
    assert (skipped_count > 0) == (killed_count == 2)
    expected = (updated_keys, [("skipped_update", '{"state": "paid"}')] * skipped_count)
    wait_until(lambda: fetch_outcome() == expected, 120, f"the outcome is {expected}")
