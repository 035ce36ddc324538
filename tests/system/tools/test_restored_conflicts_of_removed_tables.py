"""The restored conflict of a removed table belongs to no row of a later table with that name."""

import pytest
from support.cluster import fetch_rows
from support.erasure import run_vacuum
from support.loading import back_up_and_restore

CREATE_CUSTOMERS = "CREATE TABLE customers (id int PRIMARY KEY, address text)"
REMOVALS = {"truncate": "TRUNCATE customers", "drop": f"DROP TABLE customers; {CREATE_CUSTOMERS}"}
with_removals = pytest.mark.parametrize("removal", REMOVALS)
with_restore = pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "control"])


def connect_after_removal(start_cluster, tmp_path, removal, is_restored):
    """The removed customer 1 has a conflict, and another customer has since received that id."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        CREATE_CUSTOMERS,
        "INSERT INTO customers VALUES (1, 'first')",
        "INSERT INTO customers VALUES (1, 'second')",
        REMOVALS[removal],
        "INSERT INTO customers VALUES (1, 'other customer'), (2, 'third customer')",
    )
    if is_restored:
        source, cluster = cluster, start_cluster(1, memory_mib=256)
        back_up_and_restore(source, cluster, tmp_path / "backup")
    return cluster.connect()


@with_removals
@with_restore
def test_vacuum_warns_about_the_conflict_of_a_removed_table(
    start_cluster, tmp_path, is_restored, removal
):
    connection = connect_after_removal(start_cluster, tmp_path, removal, is_restored)
    connection.execute("DELETE FROM customers WHERE id = 2")
    assert ['"customers"' in warning for warning in run_vacuum(connection)] == [True]


@with_removals
@with_restore
def test_erasure_keeps_the_conflict_of_a_removed_table(
    start_cluster, tmp_path, is_restored, removal
):
    connection = connect_after_removal(start_cluster, tmp_path, removal, is_restored)
    connection.execute("DELETE FROM customers WHERE id = 1")
    run_vacuum(connection)
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == [("duplicate_key",)]
