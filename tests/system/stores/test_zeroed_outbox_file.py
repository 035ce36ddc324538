"""The loss of the last file of an outbox is reported."""

import pytest
from support.cluster import fetch_rows
from support.connections import fetch_rows_or_sqlstate
from support.shops import start_shop
from support.stores import list_sale_ids, wait_for_rows


@pytest.mark.parametrize("is_applied", [True, False])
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


def insert_two_offline_sales(store, till):
    """Return the path of the last outbox file, and its contents after the first sale."""
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17)")
    path = max(store.data_directory.glob("outbox/0*"))
    first_frame = path.read_bytes()
    till.execute("INSERT INTO sales VALUES (2, 17)")
    assert list_sale_ids(till, "local.sales") == [1, 2]
    return path, first_frame


@pytest.mark.parametrize("damage", ["zeroed", "truncated", "missing"])
def test_sale_at_the_lost_end_of_the_outbox_is_rejected(start_cluster, start_store, damage):
    _, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    path, first_frame = insert_two_offline_sales(store, till)
    store.kill()
    if damage == "missing":
        path.unlink()
    else:
        byte_count = path.stat().st_size if damage == "zeroed" else 0
        path.write_bytes(first_frame.ljust(byte_count, b"\0"))
    till = store.start()
    till.execute("INSERT INTO sales VALUES (3, 17)")
    assert fetch_rows_or_sqlstate(till, "SELECT sale_id FROM local.sales") == "55000"
    store.set_links(0)
    store.wait_until_forwarded()
    lost_sequences = [1, 2] if damage == "missing" else [2]
    query = "SELECT sequence, error_code FROM system.store_rejections ORDER BY 1"
    assert fetch_rows(office, query) == [(sequence, "XX001") for sequence in lost_sequences]
    expected_rows = [(3,)] if damage == "missing" else [(1,), (3,)]
    for connection, table in [(office, "sales"), (till, "local.sales")]:
        wait_for_rows(connection, f"SELECT sale_id FROM {table} ORDER BY 1", expected_rows)


def test_forwarded_sale_at_the_lost_end_of_the_outbox_is_not_rejected(start_cluster, start_store):
    _, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    path, first_frame = insert_two_offline_sales(store, till)
    store.set_links(0)
    store.wait_until_forwarded()
    store.kill()
    for other_path in store.data_directory.glob("outbox/0*"):
        other_path.unlink()
    path.write_bytes(first_frame)
    till = store.start()
    till.execute("INSERT INTO sales VALUES (3, 17)")
    store.wait_until_forwarded()
    for connection, table in [(office, "sales"), (till, "local.sales")]:
        wait_for_rows(connection, f"SELECT sale_id FROM {table} ORDER BY 1", [(1,), (2,), (3,)])
    assert fetch_rows(office, "SELECT error_code FROM system.store_rejections") == []
