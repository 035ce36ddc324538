"""The range of transactions that a restored cluster reports as missing."""

import pytest
from support.cluster import fetch_rows
from support.loading import restore_backup, write_backup
from support.stores import insert_sales, list_sale_ids, start_shop, wait_until_complete


@pytest.mark.parametrize("has_restart", [False, True], ids=["no_restart", "restart"])
def test_gap_omits_the_restored_transactions(start_cluster, add_store, tmp_path, has_restart):
    cluster, store, _, till = start_shop(start_cluster, add_store)

    def forward_sale(sale_id):
        insert_sales(till, [sale_id])
        store.wait_until_forwarded()

    forward_sale(1)
    forward_sale(2)
    write_backup(cluster, tmp_path / "backup")
    if has_restart:
        store.kill()
        till = store.start()
    forward_sale(3)
    store.wait_until_released(3)
    cluster.kill_nodes()
    restored = start_cluster(node_count=1)
    restore_backup(restored, tmp_path / "backup")
    store.set_gateways(restored)
    office = restored.connect()
    wait_until_complete(office)
    assert list_sale_ids(office) == [1, 2]
    [(reason,)] = fetch_rows(office, "SELECT reason FROM system.store_rejections")
    assert reason.startswith("transactions 3 to 3 ")
