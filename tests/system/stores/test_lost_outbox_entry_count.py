"""Each entry at the lost end of an outbox is listed as rejected."""

import pytest
from support.cluster import fetch_value
from support.shops import start_shop
from support.stores import list_sale_ids


@pytest.mark.parametrize("lost_count", [1, 5])
def test_each_lost_entry_is_rejected(start_cluster, start_store, lost_count):
    _, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (0, 17)")
    path = max(store.data_directory.glob("outbox/0*"))
    first_frame = path.read_bytes()
    for index in range(lost_count):
        till.execute("INSERT INTO sales VALUES (%s, 17)", [index + 1])
    assert len(list_sale_ids(till, "local.sales")) == lost_count + 1
    store.kill()
    path.write_bytes(first_frame)
    store.start()
    store.set_links(0)
    store.wait_until_forwarded()
    assert fetch_value(office, "SELECT count(*) FROM system.store_rejections") == lost_count
