"""Two transactions that each find a counter to be missing and insert equal rows, at least one at a store."""

import pytest
from support.cluster import fetch_value
from support.conflicts import count_conflicts
from support.stores import start_store

LOOKUP = "SELECT total FROM {}counters WHERE id = 2"
INSERT = "INSERT INTO counters VALUES (2, 1)"
STATEMENTS = {
    "insert": INSERT,
    "upsert": f"{INSERT} ON CONFLICT (id) DO UPDATE SET total = excluded.total",
    "control": f"{INSERT} ON CONFLICT (id) DO UPDATE SET total = counters.total + 1",
}


@pytest.mark.xfail_cases(
    "insert",
    "upsert",
    strict=True,
    raises=AssertionError,
    reason="a store does not forward that its transaction has found a row to be missing",
)
@pytest.mark.parametrize("statement", STATEMENTS.values(), ids=STATEMENTS)
def test_equal_inserts_of_two_stores_after_a_missing_row_count_or_are_listed(
    start_cluster, add_store, statement
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, total int)",
        "CREATE PUBLICATION shop FOR TABLE counters",
    )
    stores = [add_store(cluster, store_id=store_id, tables="counters") for store_id in (17, 18)]
    cluster.run_statements("GRANT UPDATE ON counters TO store_17, store_18")
    for store in stores:
        till = start_store(store)
        store.set_links()
        with till.transaction():
            assert till.execute(LOOKUP.format("local.")).fetchall() == []
            till.execute(statement)
    for store in stores:
        store.set_links(0)
        store.wait_until_forwarded()
    office = cluster.connect()
    conflict_count = count_conflicts(office)
    assert fetch_value(office, LOOKUP.format("")) + conflict_count == 2
