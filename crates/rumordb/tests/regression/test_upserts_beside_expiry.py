"""A cut-off node raises the time of a row that the other side then expires."""

import time

import pytest
from conftest import fetch_rows, wait_until

UPSERT = (
    "INSERT INTO accounts VALUES (1, 1, '2100-01-01') ON CONFLICT (id) "
    "DO UPDATE SET points = accounts.points + 1, used_at = EXCLUDED.used_at"
)
UPDATE = "UPDATE accounts SET points = points + 1, used_at = '2100-01-01' WHERE id = 1"


@pytest.mark.parametrize("statement", [UPSERT, UPDATE], ids=["upsert", "control_update"])
def test_row_that_is_refreshed_before_it_is_due_keeps_its_values_or_has_a_conflict(
    start_cluster, statement
):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE accounts (id int PRIMARY KEY, points int, used_at timestamptz NOT NULL) "
        "WITH (retention_column = used_at, retention_period = '10 seconds')",
        "INSERT INTO accounts VALUES (1, 100, now())",
    )
    store, reader = cluster.connect(2), cluster.connect(0)
    for connection in (store, reader):
        connection.execute("SET rumordb.session_token = ''")
    query = "SELECT points FROM accounts WHERE id = 1"
    cluster.partition_nodes(2)
    store.execute(statement)
    store.execute("INSERT INTO accounts VALUES (2, 0, '2100-01-01')")
    assert fetch_rows(store, query) == [(101,)]
    wait_until(lambda: not fetch_rows(reader, query), description="n0 has expired the row")
    cluster.heal_partition()
    wait_until(lambda: fetch_rows(reader, "SELECT * FROM accounts WHERE id = 2"))
    time.sleep(2)
    rows, conflicts = fetch_rows(store, query), fetch_rows(store, "SELECT * FROM system.conflicts")
    assert rows == [(101,)] or conflicts
