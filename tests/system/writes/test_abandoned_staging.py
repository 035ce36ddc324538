"""Staged rows that no commit has adopted cause no conflict."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import count_conflicts_by_kind
from support.large_writes import connect_client

# A commit holds 32 MiB, which 5,000 notes of 8 KiB exceed.
MEMORY_MIB = 256


@pytest.mark.parametrize("row_count", [5000, 50], ids=["large", "control"])
def test_drop_column_after_a_rolled_back_update_lists_no_conflict(start_cluster, row_count):
    client = connect_client(start_cluster(node_count=1, memory_mib=MEMORY_MIB), 0)
    client.execute("CREATE TABLE customers (id int PRIMARY KEY, note text, phone text)")
    client.execute(f"INSERT INTO customers (id) SELECT generate_series(1, {row_count})")
    client.execute("BEGIN; UPDATE customers SET note = repeat(md5(id::text), 256); ROLLBACK")
    client.execute("INSERT INTO customers VALUES (0, '', '555-0100')")
    assert fetch_rows(client, "SELECT phone FROM customers WHERE id = 0") == [("555-0100",)]
    client.execute("ALTER TABLE customers DROP COLUMN phone")
    assert count_conflicts_by_kind(client) == {}
