"""What idle connections remember of their reads and writes stays within the memory limit."""

import pytest
from support.cluster import fetch_value
from support.conflicts import fetch_lost_values
from support.resources import assert_memory_is_within_limit

# A node of 256 MiB accepts about 1,700 connections.
CONNECTION_COUNT, ROW_COUNT = 600, 1000


def build_statements(first_id):
    ids = f"generate_series({first_id}, {first_id + ROW_COUNT - 1})"
    insert = f"INSERT INTO orders SELECT n, 1 FROM {ids} n"
    condition = f"id BETWEEN {first_id} AND {first_id + ROW_COUNT - 1}"
    return {
        "returning": f"{insert} RETURNING *",
        "updates": f"{insert}; COMMIT; SELECT * FROM orders WHERE {condition}; COMMIT; UPDATE orders SET quantity = 1 WHERE {condition}",
    }


@pytest.mark.parametrize(
    ("kind", "is_closed"),
    [("returning", False), ("updates", False), ("returning", True)],
    ids=["returning", "updates", "control_closed"],
)
def test_idle_connections_stay_within_memory_limit(start_cluster, kind, is_closed):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY, quantity int)")
    for first_id in range(0, CONNECTION_COUNT * ROW_COUNT, ROW_COUNT):
        connection = cluster.connect()
        connection.execute(build_statements(first_id)[kind])
        if is_closed:
            connection.close()
    assert_memory_is_within_limit(cluster)
    assert fetch_value(cluster.connect(), "SELECT count(DISTINCT quantity) FROM orders") == 1


def test_exhausted_budget_hides_no_lost_update(start_cluster):
    """The read sets of the first connections take the whole budget."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, quantity int)",
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 1000), 10",
    )
    for first_id in range(0, 300 * ROW_COUNT, ROW_COUNT):
        cluster.connect().execute(build_statements(first_id)["returning"])
    other = cluster.connect()
    reads = [
        [f"SELECT * FROM stock WHERE id = {key}" for key in range(1, 1000)],
        [f"SELECT * FROM stock WHERE id >= {key}" for key in range(1, 20)],
        ["UPDATE stock SET quantity = quantity + 1 RETURNING *"],
    ]
    for statements in reads:
        editor = cluster.connect()
        for statement in statements:
            editor.execute(statement)
        other.execute("UPDATE stock SET quantity = 50 WHERE id IN (1, 2)")
        editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
        editor.execute("SELECT * FROM stock WHERE id = 2")
        editor.execute("UPDATE stock SET quantity = 49 WHERE id = 2")
        assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]
        other.execute("DELETE FROM system.conflicts")
