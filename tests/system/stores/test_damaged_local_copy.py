"""An offline store sells, and answers correctly or not at all, with a damaged file of its local copy."""

import pytest
from support.cluster import fetch_rows
from support.connections import fetch_rows_or_sqlstate
from support.shops import start_shop
from support.stores import wait_for_rows

QUANTITY = "SELECT sum(quantity) FROM local.stock"


def kill_store_after_offline_edit(start_cluster, start_store):
    _, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    store.wait_for_copy_updates(2)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (2, 17)")
    till.execute("UPDATE stock SET quantity = quantity - 1")
    assert fetch_rows(till, QUANTITY) == [(297,)]
    store.kill()
    return store


@pytest.mark.parametrize("is_damaged", [True, False])
def test_store_reads_its_edit_with_a_damaged_commit_log(start_cluster, start_store, is_damaged):
    store = kill_store_after_offline_edit(start_cluster, start_store)
    path = max(store.data_directory.glob("local_copy/log/live/*.log"))
    contents = bytearray(path.read_bytes())
    contents[len(contents.rstrip(b"\0")) - 20] ^= is_damaged
    path.write_bytes(contents)
    till = store.start()
    assert fetch_rows_or_sqlstate(till, QUANTITY) in [[(297,)], *["55000"] * is_damaged]
    store.set_links(0)
    wait_for_rows(till, QUANTITY, [(297,)])


def test_store_sells_with_an_empty_storage_log(start_cluster, start_store):
    store = kill_store_after_offline_edit(start_cluster, start_store)
    max(store.data_directory.glob("local_copy/storage/*.log")).write_bytes(b"")
    till = store.start()
    till.execute("INSERT INTO sales VALUES (3, 17)")
    store.set_links(0)
    wait_for_rows(till, "SELECT sale_id FROM local.sales ORDER BY 1", [(1,), (2,), (3,)])
