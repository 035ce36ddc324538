"""A write of a row that its connection has selected long before."""

import time

import pytest
from conftest import fetch_rows


@pytest.mark.parametrize(("row_count", "delay_seconds"), [(1000, 0), (2, 61)])
def test_lost_update_is_listed_after_many_queries_or_a_delay(
    start_cluster, row_count, delay_seconds
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        f"INSERT INTO stock SELECT id, 10 FROM generate_series(1, {row_count}) id",
    )
    editor, other = cluster.connect(), cluster.connect()
    other.execute("UPDATE stock SET quantity = 7 WHERE id = 2")
    for key in range(1, row_count + 1):
        editor.execute("SELECT quantity FROM stock WHERE id = %s", [key])
    other.execute("UPDATE stock SET quantity = 8 WHERE id = 1")
    time.sleep(delay_seconds)
    for key in [2, 1]:
        editor.execute("UPDATE stock SET quantity = 9 WHERE id = %s", [key])
    conflicts = fetch_rows(editor, "SELECT primary_key, lost_values FROM system.conflicts")
    assert conflicts == [('{"id": 1}', '{"quantity": 8}')]
