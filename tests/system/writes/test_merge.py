"""MERGE beside other sessions, with parameters and with privileges. merge.slt compares it with PostgreSQL."""

from support.cluster import ROLE_PASSWORD, fetch_rows
from support.connections import WAIT_UNTIL_VISIBLE, capture_error, connect_two_clients

SETUP = "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10)"
MERGE = """MERGE INTO stock USING (VALUES (1, 2), (2, 3)) delivery (id, amount) ON stock.id = delivery.id
    WHEN MATCHED THEN UPDATE SET quantity = quantity + amount
    WHEN NOT MATCHED THEN INSERT VALUES (id, %s)"""


def test_concurrent_increments_count_and_a_lost_insert_is_a_conflict(start_cluster):
    first, second = connect_two_clients(start_cluster, SETUP)
    with second.transaction():
        assert second.execute(MERGE, [7]).statusmessage == "MERGE 2"
        first.execute(MERGE, [5])
        first.execute(WAIT_UNTIL_VISIBLE)
    assert fetch_rows(second, "TABLE stock ORDER BY id") == [(1, 14), (2, 7)]
    assert fetch_rows(second, "SELECT kind FROM system.conflicts") == [("duplicate_key",)]


def test_each_action_needs_its_privilege(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(SETUP, f"CREATE ROLE clerk LOGIN PASSWORD '{ROLE_PASSWORD}'")
    clerk = cluster.connect(role="clerk")
    for privileges in ["SELECT, UPDATE", "SELECT, INSERT", "INSERT, UPDATE"]:
        cluster.run_statements(
            f"REVOKE ALL ON stock FROM clerk; GRANT {privileges} ON stock TO clerk"
        )
        assert capture_error(clerk, MERGE, [1]).sqlstate == "42501"
    cluster.run_statements("GRANT SELECT ON stock TO clerk")
    assert clerk.execute(MERGE, [1]).rowcount == 2


def test_merge_with_a_limited_source_increments_by_a_subquery(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        SETUP,
        "CREATE TABLE deliveries (id int PRIMARY KEY, amount int)",
        "INSERT INTO deliveries VALUES (1, 2), (2, 3), (3, 4)",
        """MERGE INTO stock USING (SELECT id FROM deliveries ORDER BY id LIMIT 2) d ON stock.id = d.id
        WHEN MATCHED THEN UPDATE SET quantity = quantity + (SELECT max(amount) FROM deliveries)
        WHEN NOT MATCHED THEN INSERT VALUES (d.id, 0)""",
    )
    assert fetch_rows(cluster.connect(), "TABLE stock ORDER BY id") == [(1, 14), (2, 0)]
