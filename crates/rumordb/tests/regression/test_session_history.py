"""The earlier queries of a session do not harm its later statements."""

import time

import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_outage_side_effects import connect_observer, wait_for_down_nodes


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=6, memory_mib=256, thread_count=1)


@pytest.mark.parametrize(
    "query", ["SELECT count(*) FROM pg_type", "SELECT 1"], ids=["pg_type", "control"]
)
def test_session_keeps_reading_after_a_catalog_query_and_showing_its_token(cluster, query):
    """n1 and n4 are up and store every partition. n1 has missed a write to another table."""
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY); CREATE TABLE sales (id int)",
        "INSERT INTO stock SELECT generate_series(1, 20)",
    )
    time.sleep(2)
    cluster.kill_nodes(1)
    wait_for_down_nodes(cluster, 4, 1)
    writer = connect_observer(cluster, 0)
    writer.execute("INSERT INTO sales SELECT generate_series(1, 20)")
    writer.execute("CALL rumordb.wait_until_visible()")
    time.sleep(2)
    cluster.partition_nodes(1, 4)
    cluster.start_nodes(check=False)
    reader = connect_observer(cluster, 4)
    node_query = "SELECT node, state FROM system.nodes WHERE state <> 'down' ORDER BY node"
    wait_until(lambda: fetch_rows(reader, node_query) == [("n1", "up"), ("n4", "up")])
    assert fetch_value(reader, "SELECT count(*) FROM stock") == 20
    reader.execute(query)
    reader.execute("SHOW rumordb.session_token")
    assert fetch_value(reader, "SELECT count(*) FROM stock") == 20


@pytest.mark.parametrize(
    ("query", "keys"),
    [
        pytest.param("SELECT count(*) FROM stock", "2", id="unchanged_row"),
        pytest.param("SELECT count(*) FROM stock", "1, 2", id="beside_a_lost_update"),
        pytest.param("SELECT 1", "1, 2", id="control"),
    ],
)
def test_connection_does_not_conflict_with_itself_after_a_computed_update(
    start_cluster, query, keys
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 10), (2, 10)",
    )
    connection = cluster.connect()
    connection.execute(query)
    cluster.run_statements("UPDATE stock SET quantity = quantity + 7 WHERE id = 1")
    connection.execute("UPDATE stock SET quantity = greatest(quantity - 1, 0) WHERE id IN (1, 2)")
    connection.execute(f"UPDATE stock SET quantity = 50 WHERE id IN ({keys})")
    assert ('{"id": 2}',) not in fetch_rows(connection, "SELECT primary_key FROM system.conflicts")


@pytest.mark.parametrize(
    "query", ["SELECT * FROM items WHERE id = 2", "SELECT 1"], ids=["selected", "control"]
)
def test_insert_beside_a_lost_update_has_seen_an_earlier_deletion(start_cluster, query):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "INSERT INTO items VALUES (1, 10), (2, 20)",
    )
    connection = cluster.connect()
    connection.execute(query)
    cluster.run_statements("DELETE FROM items", "INSERT INTO items VALUES (2, 21)")
    connection.execute("DELETE FROM items; INSERT INTO items VALUES (1, 12), (2, 22)")
    assert fetch_rows(connection, "TABLE items ORDER BY id") == [(1, 12), (2, 22)]
    assert ('{"id": 1}',) not in fetch_rows(connection, "SELECT primary_key FROM system.conflicts")
