"""Queries of the rows that their own transaction has written, as in dbt's incremental models."""

import pytest
from support.cluster import fetch_value


@pytest.mark.xfail_cases(
    "600000", strict=True, reason="a query needs more memory for unstaged writes than their commit"
)
@pytest.mark.parametrize("row_count", [20_000, 600_000, 1_500_000])
def test_transaction_reads_its_update(start_cluster, row_count):
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    connection.execute(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); "
        f"INSERT INTO stock SELECT id, 0 FROM generate_series(1, {row_count}) id"
    )
    with connection.transaction():
        connection.execute("UPDATE stock SET quantity = quantity + 1")
        assert fetch_value(connection, "SELECT sum(quantity) FROM stock") == row_count
