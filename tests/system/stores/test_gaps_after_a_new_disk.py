"""A restored cluster lists the sales that it lacks, also of a store whose disk was once replaced."""

import shutil

import pytest
from support.cluster import fetch_rows
from support.loading import restore_backup, write_backup
from support.shops import start_shop
from support.stores import list_sale_ids, wait_until_complete


@pytest.mark.parametrize(
    "is_disk_replaced",
    [pytest.param(True, id="new_disk"), pytest.param(False, id="control")],
)
def test_restored_cluster_lists_the_gap_of_a_store(
    start_cluster, start_store, tmp_path, is_disk_replaced
):
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    for sale_id in range(10):
        till.execute(f"INSERT INTO sales VALUES ({sale_id}, 17)")
    store.wait_until_forwarded()
    store.kill()
    if is_disk_replaced:
        shutil.rmtree(store.data_directory)
    till = store.start()
    store.wait_for_copy_updates(2)
    write_backup(cluster, tmp_path / "backup")
    till.execute("INSERT INTO sales VALUES (20, 17)")
    store.wait_until_forwarded()
    store.wait_for_copy_updates(4)
    cluster.kill_nodes()
    store.kill()
    store.start().execute("INSERT INTO sales VALUES (30, 17)")
    restored = start_cluster(1, memory_mib=256)
    restore_backup(restored, tmp_path / "backup")
    store.set_gateways(restored)
    store.wait_until_forwarded()
    office = restored.connect()
    wait_until_complete(office)
    error_codes = fetch_rows(office, "SELECT error_code FROM system.store_rejections")
    assert 20 in list_sale_ids(office) or error_codes == [("58R01",)]


def test_restored_cluster_lists_no_gap_if_it_has_all_sales(start_cluster, start_store, tmp_path):
    cluster, store, _, _ = start_shop(start_cluster, start_store, memory_mib=256)
    for sale_id in range(2):
        store.connect().execute(f"INSERT INTO sales VALUES ({sale_id}, 17)")
        store.wait_until_forwarded()
        store.wait_for_copy_updates(3)
        store.kill()
        store.start()
    write_backup(cluster, tmp_path / "backup")
    cluster.kill_nodes()
    restored = start_cluster(1, memory_mib=256)
    restore_backup(restored, tmp_path / "backup")
    store.set_gateways(restored)
    office = restored.connect()
    wait_until_complete(office)
    assert list_sale_ids(office) == [0, 1]
    assert fetch_rows(office, "TABLE system.store_rejections") == []
