"""A connection at a cut-off node that sets its own token, and overwrites hundreds of its own values."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_with_token, pass_token
from support.network_faults import heal_cluster, partition_cluster

KEY_COUNT = 600
CONDITION = f"id IN ({', '.join(map(str, range(KEY_COUNT)))})"
INSERT = "INSERT INTO items VALUES " + ", ".join(f"({key}, 6)" for key in range(KEY_COUNT))


@pytest.mark.parametrize("sets_token", [True, False], ids=["own_token", "control"])
def test_own_token_adds_no_false_conflict(start_cluster, sets_token):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
    )
    observer = connect_with_token(cluster, 1)
    writer, other = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    partition_cluster(cluster, [0], other, observer)
    for index in range(8):
        other.execute(f"INSERT INTO sales VALUES ({index})")
        writer.execute(f"INSERT INTO sales VALUES ({100 + index})")
    writer.execute(INSERT)
    if sets_token:
        pass_token(writer, writer)
    writer.execute(f"UPDATE items SET price = 7 WHERE {CONDITION}")
    heal_cluster(cluster, writer, other)
    assert len(fetch_lost_values(observer)) == 0
