"""With a damaged file of its local copy, a store sells, answers correctly or not at all, and reloads."""

import pytest
from support.cluster import fetch_rows, wait_until
from support.connections import fetch_rows_or_sqlstate
from support.shops import PUBLICATION, TABLES, start_shop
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


def test_store_reloads_a_copy_with_a_damaged_page_once(start_cluster, start_store):
    row_count = 400_000
    insert = f"INSERT INTO stock SELECT 17, id, 100, md5(id::text) FROM generate_series(4, {row_count}) AS id"
    _, store, _, _ = start_shop(start_cluster, start_store, setup=(*TABLES, insert, PUBLICATION))

    def list_segments():
        return list(store.data_directory.rglob("*.segment"))

    def count_reloads():
        return (store.directory / "store.log").read_text().count("loaded the local copy")

    wait_until(list_segments, 120, "the local copy has a segment")
    store.wait_for_copy_updates()
    store.kill()
    for path in list_segments():
        contents = bytearray(path.read_bytes())
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents)
    previous_count = count_reloads()
    query = "SELECT count(*), sum(quantity), max(label), max(item_id) FROM local.stock"
    wait_for_rows(store.start(), query, [(row_count, 100 * row_count, "tea", row_count)])
    store.wait_for_copy_updates()
    assert count_reloads() <= previous_count + 1
