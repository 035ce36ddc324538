"""At a cut-off node, a connection does not conflict with one of its last 1,000 writes."""

import pytest
from support.cluster import fetch_rows
from support.connections import connect_with_token
from support.network_faults import heal_cluster, partition_cluster

ROUND_COUNT = 200


@pytest.mark.parametrize("line_count", [1, 99])
def test_deletion_of_a_recent_own_insert_is_no_conflict(start_cluster, line_count):
    cluster = start_cluster(node_count=6, memory_mib=384, thread_count=1)
    till, other, outer = (connect_with_token(cluster, index) for index in (0, 0, 3))
    till.execute(
        "CREATE TABLE carts (id int PRIMARY KEY, total int);"
        "CREATE TABLE lines (id int PRIMARY KEY); CREATE TABLE visits (id int PRIMARY KEY)"
    )
    heal_cluster(cluster, till)
    partition_cluster(cluster, [0], till, outer)
    for cart_id in range(ROUND_COUNT):
        other.execute(f"INSERT INTO visits VALUES ({cart_id})")
        till.execute(f"INSERT INTO carts VALUES ({cart_id}, 1)")
        lines = ", ".join(f"({100 * cart_id + index})" for index in range(line_count))
        till.execute(f"INSERT INTO lines VALUES {lines}")
        till.execute(f"INSERT INTO visits VALUES ({ROUND_COUNT + cart_id})")
        till.execute(f"DELETE FROM carts WHERE id = {cart_id}")
    heal_cluster(cluster, till, other)
    assert fetch_rows(till, "SELECT count(*) FROM carts") == [(0,)]
    assert fetch_rows(till, "SELECT kind, lost_values FROM system.conflicts") == []
