"""A VACUUM after both sides of a partition have inserted a deleted key, and one side has expired it."""

import pytest
from conftest import fetch_rows, wait_until
from test_definitions import connect_across_partition, heal_partition, run_until_visible

SETUP = (
    "CREATE TABLE carts (id int PRIMARY KEY, day date NOT NULL); "
    "ALTER TABLE carts SET (retention_column = day, retention_period = '1 year')"
)


@pytest.mark.parametrize("deleted_id", [7, 8], ids=["reused_key", "control"])
def test_vacuum_changes_no_row_after_an_expiry_across_a_partition(start_cluster, deleted_id):
    def start_cluster_with_deletion():
        cluster = start_cluster()
        cluster.run_statements(
            SETUP,
            f"INSERT INTO carts VALUES ({deleted_id}, current_date)",
            f"DELETE FROM carts WHERE id = {deleted_id}",
        )
        return cluster

    cluster, majority, cut_off = connect_across_partition(start_cluster_with_deletion, "SELECT 1")
    cut_off.execute("INSERT INTO carts VALUES (7, current_date)")
    majority.execute("INSERT INTO carts VALUES (7, '2000-01-01')")
    wait_until(lambda: not fetch_rows(majority, "TABLE carts"), 60, "the row has expired")
    heal_partition(cluster, majority, cut_off)
    run_until_visible(majority, "SELECT 1")
    expected_rows = fetch_rows(majority, "TABLE carts")
    run_until_visible(majority, "VACUUM")
    assert fetch_rows(majority, "TABLE carts") == expected_rows


def test_vacuum_changes_no_row_after_a_deletion_that_the_expiry_has_not_seen(start_cluster):
    def start_cluster_with_row():
        cluster = start_cluster()
        cluster.run_statements(SETUP, "INSERT INTO carts VALUES (7, current_date)")
        return cluster

    cluster, majority, cut_off = connect_across_partition(start_cluster_with_row, "SELECT 1")
    cut_off.execute("DELETE FROM carts WHERE id = 7")
    cut_off.execute("INSERT INTO carts VALUES (7, current_date)")
    majority.execute("INSERT INTO carts VALUES (7, '2000-01-01')")
    wait_until(lambda: not fetch_rows(majority, "TABLE carts"), 60, "the row has expired")
    heal_partition(cluster, majority, cut_off)
    run_until_visible(majority, "SELECT 1")
    expected_rows = fetch_rows(majority, "TABLE carts")
    run_until_visible(majority, "VACUUM")
    assert fetch_rows(majority, "TABLE carts") == expected_rows
