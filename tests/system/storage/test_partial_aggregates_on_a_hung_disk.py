"""A repeated aggregation must not wait for the hung disk of a node whose partitions have other replicas."""

import pytest
from support.cluster import fetch_rows
from support.connections import connect_session, fetch_rows_or_sqlstate
from support.disk_faults import freeze_disk

QUERY = """SELECT i.category, sum({term})
           FROM sales s JOIN items i USING (item_id) GROUP BY 1 ORDER BY 1"""


@pytest.mark.parametrize(
    ("setting", "term"),
    [
        ("on", "s.quantity * i.price"),
        ("always", "s.quantity * i.price"),
        ("on", "s.quantity"),
        ("off", "s.quantity * i.price"),
    ],
    ids=["slopes", "forced_slopes", "control_without_slopes", "control_scan"],
)
def test_repeated_aggregation_returns(start_cluster, mount_disk, setting, term):
    query = QUERY.format(term=term)
    cluster = start_cluster(3, memory_mib=256, thread_count=1)
    directory = mount_disk(cluster, 0)
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, category text, price numeric(10, 2))",
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int, quantity int)",
        "INSERT INTO items SELECT n, 'category ' || n % 7, n % 11 FROM generate_series(1, 2000) n",
        "INSERT INTO sales SELECT n, 1 + n % 2000, n % 5 FROM generate_series(1, 600000) n",
    )
    connection = connect_session(cluster, 0)
    connection.execute("SET statement_timeout = '12s'")
    connection.execute("SET rumordb.partial_aggregates = off")
    expected_rows = fetch_rows(connection, query)
    connection.execute(f"SET rumordb.partial_aggregates = {setting}")
    with freeze_disk(directory):
        for _ in range(4):
            assert fetch_rows_or_sqlstate(connection, query) == expected_rows
