"""The loss of the last file of an outbox is reported."""

import pytest
from support.cluster import fetch_rows
from support.shops import start_shop
from support.stores import wait_for_rows

UNAPPLIED = pytest.param(
    False, marks=pytest.mark.xfail(strict=True, reason="no other file knows of the entry")
)


@pytest.mark.parametrize("is_applied", [True, UNAPPLIED])
def test_sale_in_a_zeroed_last_file_is_rejected(start_cluster, start_store, is_applied):
    _, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    applied_path = store.data_directory / "local_copy.applied"
    earlier_contents = applied_path.read_bytes()
    till.execute("INSERT INTO sales VALUES (1, 17)")
    assert fetch_rows(till, "SELECT sale_id FROM local.sales") == [(1,)]
    store.kill()
    if not is_applied:
        applied_path.write_bytes(earlier_contents)
    path = max(store.data_directory.glob("outbox/0*"))
    path.write_bytes(bytes(path.stat().st_size))
    store.set_links(0)
    till = store.start()
    till.execute("INSERT INTO sales VALUES (2, 17)")
    store.wait_until_forwarded()
    assert fetch_rows(office, "SELECT error_code FROM system.store_rejections") == [("XX001",)]
    wait_for_rows(till, "SELECT sale_id FROM local.sales", [(2,)])
