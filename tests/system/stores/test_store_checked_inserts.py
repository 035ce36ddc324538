"""Two transactions that each find a counter to be missing and insert equal rows, at least one at a store."""

import pytest
from support.cluster import fetch_value
from support.conflicts import count_conflicts, fetch_lost_values
from support.stores import start_store

LOOKUP = "SELECT total FROM {}counters WHERE id = 2"
INSERT = "INSERT INTO counters VALUES (2, 1)"
STATEMENTS = {
    "insert": INSERT,
    "upsert": f"{INSERT} ON CONFLICT (id) DO UPDATE SET total = excluded.total",
    "control": f"{INSERT} ON CONFLICT (id) DO UPDATE SET total = counters.total + 1",
}
SCAN = "SELECT count(*) FROM local.counters"


def start_counter_cluster(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=512)
    cluster.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, total int)",
        "CREATE PUBLICATION shop FOR TABLE counters",
    )
    return cluster


def start_offline_store(start_cluster, add_store, is_editable):
    cluster = start_counter_cluster(start_cluster)
    store = add_store(cluster, tables="counters")
    if is_editable:
        cluster.run_statements("GRANT UPDATE ON counters TO store_17")
    till = start_store(store)
    store.set_links()
    return store, cluster.connect(), till


def forward_outbox(store, office):
    """Forward the outbox of `store`, and return the conflicts."""
    store.set_links(0)
    store.wait_until_forwarded()
    office.execute("CALL rumordb.wait_until_visible()")
    return fetch_lost_values(office)


@pytest.mark.parametrize("statement", STATEMENTS.values(), ids=STATEMENTS)
def test_equal_inserts_of_two_stores_after_a_missing_row_count_or_are_listed(
    start_cluster, add_store, statement
):
    cluster = start_counter_cluster(start_cluster)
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


@pytest.mark.parametrize("is_editable", [False, True])
def test_equal_inserts_of_two_tills_are_listed(start_cluster, add_store, is_editable):
    store, office, till = start_offline_store(start_cluster, add_store, is_editable)
    tills = [till, store.connect()]
    for statement in ("BEGIN", LOOKUP.format("local."), INSERT, "COMMIT"):
        for connection in tills:
            connection.execute(statement)
    assert forward_outbox(store, office) == [("skipped_insert", {"id": 2, "total": 1})]


@pytest.mark.parametrize("is_editable", [False, True])
@pytest.mark.parametrize("row_count", [1, 5000])
def test_only_the_inserts_after_a_read_are_listed(start_cluster, add_store, is_editable, row_count):
    store, office, till = start_offline_store(start_cluster, add_store, is_editable)
    office.execute("INSERT INTO counters VALUES (1, 1), (2, 1), (3, 1)")
    till.execute("INSERT INTO counters VALUES (1, 1)")
    till.execute(
        f"{SCAN}; {INSERT}; INSERT INTO counters SELECT generate_series(10, {9 + row_count})"
    )
    till.execute("INSERT INTO counters VALUES (3, 1)")
    assert forward_outbox(store, office) == [("skipped_insert", {"id": 2, "total": 1})]
    assert fetch_value(office, "SELECT count(*) FROM counters") == 3 + row_count


def test_upsert_after_a_read_has_seen_the_pending_insert_of_its_store(start_cluster, add_store):
    store, office, till = start_offline_store(start_cluster, add_store, is_editable=True)
    till.execute(INSERT)
    till.execute(f"{SCAN}; {STATEMENTS['upsert']}")
    assert forward_outbox(store, office) == []
