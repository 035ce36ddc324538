"""An upsert that restores a row which was deleted after its query is listed."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import count_conflicts_by_kind
from support.stores import start_editing_shop

KEY = "store_id = 17 AND item_id = 1"
UPSERT = """INSERT INTO stock VALUES (17, 1, 99)
    ON CONFLICT (store_id, item_id) DO UPDATE SET quantity = 99"""


@pytest.mark.xfail_cases("till", strict=True, reason="the undone deletion is not listed")
@pytest.mark.parametrize("case", ["till", "control_cluster"])
def test_upsert_over_unseen_deletion_is_listed(start_cluster, add_store, case):
    cluster, store, office, _ = start_editing_shop(start_cluster, add_store)
    connect, schema = (store.connect, "local") if case == "till" else (cluster.connect, "public")
    editor, other = connect(), connect()
    assert fetch_rows(editor, f"SELECT quantity FROM {schema}.stock WHERE {KEY}") == [(100,)]
    other.execute(f"DELETE FROM stock WHERE {KEY}")
    editor.execute(UPSERT)
    store.wait_until_forwarded()
    office.execute("CALL rumordb.wait_until_visible()")
    assert count_conflicts_by_kind(office) == {"insert_after_delete": 1}
