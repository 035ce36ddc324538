"""Writes by key at a node whose readable frontier has fallen back behind rows that its queries have shown."""

import os
import subprocess
from collections import defaultdict
from contextlib import contextmanager

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_history import needs_nftables
from test_interrupted_reconciliation import connect_with_token, count_down_nodes

ORDER_COUNT = 16


@contextmanager
def limit_incoming_bandwidth(cluster, index):
    """Limit the peer connections to node `index` to 300 kB/s."""
    table = f"rumordb_link_{os.getpid()}"
    rule = (
        f"ip daddr {cluster.nodes[index]['address']} tcp dport != 5433 tcp sport != 5433 "
        "ip length > 2000 limit rate over 300 kbytes/second drop"
    )
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    subprocess.run(["nft", f"table ip {table} {{ {chain}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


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
