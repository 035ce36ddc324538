"""Clients of a pool that set their tokens with SET LOCAL, and write rows that their node cannot read."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_with_token
from support.network_faults import heal_cluster, partition_cluster

KEY_COUNT = 20
CONDITION = f"id IN ({', '.join(map(str, range(KEY_COUNT)))})"
INSERT = "INSERT INTO items VALUES " + ", ".join(f"({key}, 6)" for key in range(KEY_COUNT))


def run_with_local_token(connection, statement):
    connection.execute(f"BEGIN; SET LOCAL rumordb.session_token = ''; {statement}; COMMIT")


@pytest.mark.parametrize("connection_count", [1, 2], ids=["same_connection", "control"])
def test_unread_value_of_the_previous_client_is_listed(start_cluster, connection_count):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
    )
    observer, last_writer = connect_with_token(cluster, 1), connect_with_token(cluster, 0)
    partition_cluster(cluster, [0], last_writer, observer)
    pool = [cluster.connect(0) for _ in range(connection_count)]
    run_with_local_token(pool[0], INSERT)
    # The token of the second client then covers the earlier commits of the origin.
    pool[-1].execute("BEGIN; SET LOCAL rumordb.session_token = ''; INSERT INTO sales VALUES (1)")
    pool[-1].execute("COMMIT")
    [token] = pool[-1].execute("SHOW rumordb.session_token").fetchone()
    pool[-1].execute(
        f"BEGIN; SET LOCAL rumordb.session_token = '{token}';"
        f"UPDATE items SET price = 7 WHERE {CONDITION}; COMMIT"
    )
    last_writer.execute("INSERT INTO sales VALUES (2)")
    heal_cluster(cluster, last_writer)
    assert [values["price"] for _, values in fetch_lost_values(observer)] == [6] * KEY_COUNT
