"""What an old disk or a late write does once the replicas have discarded the history of its key."""

import os
import shutil

import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from test_retention import count_down_nodes
from test_retention_faults import find_files
from test_retention_model import wait_for_equal_digests
from test_storage import connect_session


def test_deleted_row_does_not_return_with_an_old_disk_after_a_vacuum(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY)", "INSERT INTO customers VALUES (1), (2)"
    )
    directory = cluster.nodes[2]["data_directory"]
    cluster.kill_nodes(2)
    shutil.copytree(directory, tmp_path / "old")
    cluster.start_nodes()
    connection = connect_session(cluster)
    wait_for_equal_digests(connection)
    cluster.run_statements("DELETE FROM customers WHERE id = 1", "VACUUM")
    cluster.kill_nodes(2)
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "old", directory)
    cluster.start_nodes()
    reader = connect_session(cluster, 2)
    connection.execute("INSERT INTO customers VALUES (3)")
    wait_until(lambda: fetch_rows(reader, "SELECT id FROM customers WHERE id = 3"), 60)
    assert fetch_rows(reader, "SELECT id FROM customers WHERE id = 1") == []
    wait_for_equal_digests(connection)


def test_skipped_insert_stays_skipped_when_the_other_side_expires_the_row(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE carts (id int PRIMARY KEY, changed_at timestamptz NOT NULL)",
        f"CREATE ROLE store LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "GRANT SELECT, INSERT ON carts TO store",
        "INSERT INTO carts VALUES (1, '2000-01-01'), (2, '2000-01-01')",
    )
    owner, isolated = connect_session(cluster), connect_session(cluster, 2)
    store = connect_session(cluster, 2, role="store")
    cluster.partition_nodes(2)
    wait_until(lambda: count_down_nodes(owner) == 1)
    store.execute("INSERT INTO carts VALUES (1, now())")
    assert fetch_rows(store, "SELECT id FROM carts WHERE changed_at > '2001-01-01'") == []
    assert not isolated.execute(
        "INSERT INTO carts VALUES (2, now()) ON CONFLICT DO NOTHING"
    ).rowcount
    owner.execute(
        "ALTER TABLE carts SET (retention_column = changed_at, retention_period = '1 day')"
    )
    wait_until(lambda: fetch_value(owner, "SELECT count(*) FROM carts") == 0, 60)
    cluster.heal_partition()
    isolated.execute("CALL rumordb.wait_until_visible()")
    wait_until(
        lambda: not fetch_rows(store, "SELECT id FROM carts WHERE changed_at < '2001-01-01'")
    )
    wait_for_equal_digests(owner)
    assert fetch_rows(store, "SELECT id FROM carts") == []


@pytest.mark.parametrize(
    "statement",
    ["UPDATE customers SET secret = NULL", "ALTER TABLE customers DROP secret"],
    ids=["overwritten", "dropped_column"],
)
def test_vacuum_erases_the_unreadable_values_of_a_live_row(start_cluster, statement):
    cluster, secret = start_cluster(node_count=1), os.urandom(32)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, secret bytea)",
        f"INSERT INTO customers VALUES (1, '\\x{secret.hex()}')",
        statement,
        "VACUUM FULL customers",
    )
    cluster.kill_nodes()
    assert find_files(cluster, secret) == []
