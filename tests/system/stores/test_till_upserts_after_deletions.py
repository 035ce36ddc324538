"""An upsert that restores a row which was deleted after its query is listed."""

import pytest
from support.cluster import fetch_rows, wait_until
from support.conflicts import count_conflicts_by_kind
from support.stores import start_editing_shop

KEY = "store_id = 17 AND item_id = 1"
UPSERT = """INSERT INTO stock VALUES (17, 1, 99)
    ON CONFLICT (store_id, item_id) DO UPDATE SET quantity = 99"""


def count_conflicts(store, office):
    store.wait_until_forwarded()
    office.execute("CALL rumordb.wait_until_visible()")
    return count_conflicts_by_kind(office)


@pytest.mark.parametrize("case", ["till", "forwarded_till", "office", "control_cluster"])
def test_upsert_over_unseen_deletion_is_listed(start_cluster, add_store, case):
    cluster, store, office, _ = start_editing_shop(start_cluster, add_store)
    is_cluster = case == "control_cluster"
    connect, schema = (cluster.connect, "public") if is_cluster else (store.connect, "local")
    editor, observer = connect(), connect()
    query = f"SELECT quantity FROM {schema}.stock WHERE {KEY}"
    assert fetch_rows(editor, query) == [(100,)]
    (office if case == "office" else observer).execute(f"DELETE FROM stock WHERE {KEY}")
    wait_until(lambda: not fetch_rows(observer, query))
    if case == "forwarded_till":
        store.wait_until_forwarded()
    editor.execute(UPSERT)
    wait_until(lambda: fetch_rows(office, query.replace("local.", "")) == [(99,)])
    assert count_conflicts(store, office) == {"insert_after_delete": 1}


@pytest.mark.parametrize("case", ["own_deletion", "later_query", "no_query"])
def test_upsert_that_has_not_missed_a_deletion_is_no_conflict(start_cluster, add_store, case):
    _, store, office, _ = start_editing_shop(start_cluster, add_store)
    editor, other = store.connect(), store.connect()
    query = f"SELECT quantity FROM local.stock WHERE {KEY}"
    if case != "no_query":
        editor.execute(query)
    (editor if case == "own_deletion" else other).execute(f"DELETE FROM stock WHERE {KEY}")
    store.wait_until_forwarded()
    if case == "later_query":
        assert fetch_rows(editor, query) == []
    editor.execute(UPSERT)
    wait_until(lambda: fetch_rows(office, query.replace("local.", "")) == [(99,)])
    assert count_conflicts(store, office) == {}
