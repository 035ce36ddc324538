"""Conflicts that an upgrade or an erasure lists again, or with other values."""

import pytest
import test_upgrade
from conftest import fetch_rows
from test_definitions import connect_two_clients, fetch_lost_values, run_until_visible

SETUP = "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10)"


@pytest.mark.upgrade
@pytest.mark.parametrize(
    "write", ["DELETE FROM stock", "UPDATE stock SET quantity = 0"], ids=["deleted_row", "control"]
)
def test_deleted_conflict_stays_deleted_after_an_upgrade(start_cluster, write):
    duplicate = f"INSERT INTO stock VALUES (1, 11); {write} WHERE id = 1"
    cluster = test_upgrade.start_previous_cluster(
        start_cluster, SETUP, duplicate, node_count=1, release=test_upgrade.COMMIT_629D09A
    )
    assert cluster.connect().execute("DELETE FROM system.conflicts").rowcount == 1
    test_upgrade.upgrade_nodes(cluster, 0)
    assert fetch_rows(cluster.connect(), "TABLE system.conflicts") == []


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO stock VALUES (1, 99) ON CONFLICT (id) DO UPDATE SET quantity = 50",
        "UPDATE stock SET quantity = 50 WHERE id = 1",
    ],
    ids=["upsert", "control"],
)
def test_erasure_lists_only_the_assignment_of_a_concurrent_write(start_cluster, write):
    deleter, other = connect_two_clients(start_cluster, SETUP)
    deleter.execute("SELECT * FROM stock WHERE id = 1")
    run_until_visible(other, write)
    deleter.execute("DELETE FROM stock WHERE id = 1")
    deleter.execute("VACUUM")
    assert fetch_lost_values(deleter) == [("missing_row", {"quantity": 50})]
