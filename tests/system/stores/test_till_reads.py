"""A till reads what its store has acknowledged, also offline and after damage."""

import os
import shutil
from contextlib import suppress

import psycopg
from support.cluster import fetch_value
from support.shops import start_shop
from support.stores import list_sale_ids


def check_transaction_reads_acknowledged_sale(start_cluster, start_store, first_query):
    _, _, _, till = start_shop(start_cluster, start_store)
    expected_counts, actual_counts = [1, 2, 3, 4, 5], []
    for sale_id in expected_counts:
        till.execute(f"INSERT INTO sales VALUES ({sale_id}, 17)")
        with till.transaction():
            till.execute(first_query)
            actual_counts.append(fetch_value(till, "SELECT count(*) FROM local.sales"))
    assert actual_counts == expected_counts


def test_transaction_after_catalog_query_reads_acknowledged_sales(start_cluster, start_store):
    check_transaction_reads_acknowledged_sale(
        start_cluster, start_store, "SELECT oid FROM pg_type WHERE typname = 'hstore'"
    )


def test_transaction_after_catalog_query_reads_acknowledged_sales_control(
    start_cluster, start_store
):
    check_transaction_reads_acknowledged_sale(start_cluster, start_store, "SELECT 1")


def check_store_without_copy_gives_no_empty_answer(start_cluster, start_store, insert):
    _, store, _, _ = start_shop(start_cluster, start_store)
    store.set_links()
    store.kill()
    shutil.rmtree(store.directory / "data" / "local_copy")
    till = store.start()
    with suppress(psycopg.errors.ObjectNotInPrerequisiteState), till.transaction():
        till.execute(insert)
        assert fetch_value(till, "SELECT count(*) FROM local.items") == 3


def test_store_without_copy_fails_query_after_do_nothing(start_cluster, start_store):
    check_store_without_copy_gives_no_empty_answer(
        start_cluster, start_store, "INSERT INTO sales VALUES (1, 17) ON CONFLICT DO NOTHING"
    )


def test_store_without_copy_fails_query_after_do_nothing_control(start_cluster, start_store):
    check_store_without_copy_gives_no_empty_answer(
        start_cluster, start_store, "INSERT INTO sales VALUES (1, 17)"
    )


def check_offline_store_answers_after_edit(start_cluster, start_store, photo_length):
    setup = (
        "CREATE TABLE stock (store_id int, item_id int, quantity int, photo text, PRIMARY KEY (store_id, item_id))",
        f"INSERT INTO stock SELECT 17, item_id, 100, repeat(md5(item_id::text), {photo_length // 32}) FROM generate_series(1, 200) AS item_id",
        "CREATE PUBLICATION shop FOR TABLE stock WHERE (store_id = current_store())",
    )
    _, store, _, till = start_shop(
        start_cluster, start_store, 1, setup, ["UPDATE ON stock"], memory_mib=1024
    )
    store.set_links()
    try:
        till.execute("UPDATE stock SET quantity = quantity - 1")
        expected_sum = 200 * 99
    except psycopg.errors.ProgramLimitExceeded:
        expected_sum = 200 * 100
    assert fetch_value(till, "SELECT sum(quantity) FROM local.stock") == expected_sum


def test_offline_store_answers_after_edit_of_wide_rows(start_cluster, start_store):
    check_offline_store_answers_after_edit(start_cluster, start_store, photo_length=100_000)


def test_offline_store_answers_after_edit_of_wide_rows_control(start_cluster, start_store):
    check_offline_store_answers_after_edit(start_cluster, start_store, photo_length=10_000)


def check_acknowledged_date_is_stored(start_cluster, start_store, expression):
    setup = (
        "CREATE TABLE sales (sale_id int PRIMARY KEY, due_date date)",
        "CREATE PUBLICATION shop FOR TABLE sales",
    )
    _, store, office, till = start_shop(start_cluster, start_store, 1, setup, ["INSERT ON sales"])
    try:
        till.execute(f"INSERT INTO sales VALUES (1, {expression})")
    except (psycopg.DataError, psycopg.NotSupportedError):
        return
    local_sale_ids = list_sale_ids(till, "local.sales")
    store.wait_until_forwarded()
    assert (local_sale_ids, list_sale_ids(office)) == ([1], [1])


def test_acknowledged_date_before_year_one_is_stored(start_cluster, start_store):
    check_acknowledged_date_is_stored(start_cluster, start_store, "date '0001-01-01' - 1")


def test_acknowledged_date_before_year_one_is_stored_control(start_cluster, start_store):
    check_acknowledged_date_is_stored(start_cluster, start_store, "date '0001-01-01' + 1")


def check_local_copy_omits_rejected_sale(start_cluster, start_store, is_damaged):
    cluster, store, office, till = start_shop(start_cluster, start_store)
    store.set_links()
    for sale_id in (1, 2, 3):
        till.execute(f"INSERT INTO sales VALUES ({sale_id}, 17, 1, 'marker{sale_id}')")
    assert list_sale_ids(till, "local.sales") == [1, 2, 3]
    store.kill()
    if is_damaged:
        for path in (store.directory / "data" / "outbox").iterdir():
            path.write_bytes(path.read_bytes().replace(b"marker2", b"markerX"))
    else:
        cluster.run_statements("REVOKE INSERT ON sales FROM store_17")
    till = store.start()
    store.set_links(0)
    store.wait_until_forwarded()
    store.wait_for_copy_updates()
    assert list_sale_ids(till, "local.sales") == list_sale_ids(office)


def test_local_copy_omits_damaged_sale(start_cluster, start_store):
    check_local_copy_omits_rejected_sale(start_cluster, start_store, is_damaged=True)


def test_local_copy_omits_damaged_sale_control(start_cluster, start_store):
    check_local_copy_omits_rejected_sale(start_cluster, start_store, is_damaged=False)


def check_offline_store_sells_after_damage(start_cluster, start_store, pattern):
    _, store, _, _ = start_shop(start_cluster, start_store)
    store.set_links()
    store.kill()
    for path in (store.directory / "data").glob(pattern):
        if path.is_file() and (contents := bytearray(path.read_bytes())):
            contents[len(contents) // 2] ^= 1
            path.write_bytes(contents)
    store.start().execute("INSERT INTO sales VALUES (1, 17)")


def test_offline_store_sells_with_damaged_state_file(start_cluster, start_store):
    check_offline_store_sells_after_damage(start_cluster, start_store, "local_copy.state")


def test_offline_store_sells_with_damaged_state_file_control(start_cluster, start_store):
    check_offline_store_sells_after_damage(start_cluster, start_store, "local_copy/**/*")


def check_store_reads_edit_after_restore(start_cluster, start_store, restored_path):
    _, store, _, till = start_shop(start_cluster, start_store)
    increment = "UPDATE stock SET quantity = quantity + %s WHERE store_id = 17 AND item_id = 1"
    query = "SELECT quantity FROM local.stock WHERE store_id = 17 AND item_id = 1"
    source_directory, backup_directory = store.directory / restored_path, store.directory / "backup"
    store.set_links()
    till.execute(increment, [1])
    store.kill()
    shutil.copytree(source_directory, backup_directory)
    till = store.start()
    for _ in range(3):
        till.execute(increment, [10])
    assert fetch_value(till, query) == 131
    store.kill()
    shutil.rmtree(source_directory)
    shutil.copytree(backup_directory, source_directory)
    till = store.start()
    with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        previous_quantity = fetch_value(till, query)
        till.execute(increment, [1000])
        assert fetch_value(till, query) == previous_quantity + 1000


def test_store_reads_edit_after_restore_of_outbox(start_cluster, start_store):
    check_store_reads_edit_after_restore(start_cluster, start_store, "data/outbox")


def test_store_reads_edit_after_restore_of_outbox_control(start_cluster, start_store):
    check_store_reads_edit_after_restore(start_cluster, start_store, "data")


def test_read_and_write_after_catalog_query_lose_no_decrement(start_cluster, start_store):
    _, store, office, till = start_shop(start_cluster, start_store)
    store.set_links()
    till.execute("UPDATE stock SET quantity = quantity - 30 WHERE item_id = 1")
    with till.transaction():
        till.execute("SELECT to_regclass('local.stock')")
        quantity = fetch_value(till, "SELECT quantity FROM local.stock WHERE item_id = 1")
        till.execute("UPDATE stock SET quantity = %s WHERE item_id = 1", [quantity - 1])
    store.set_links(0)
    store.wait_until_forwarded()
    assert fetch_value(office, "SELECT quantity FROM stock WHERE item_id = 1") == 69


def test_offline_store_answers_after_inserts_of_large_rows(start_cluster, start_store):
    _, store, _, till = start_shop(start_cluster, start_store)
    store.set_links()
    insert = "INSERT INTO sales SELECT id, 17, 1, %s FROM generate_series(%s::int, %s::int) AS id"
    for first_id in (0, 20):
        till.execute(insert, [os.urandom(250_000).hex(), first_id, first_id + 19])
    assert fetch_value(till, "SELECT count(*) FROM local.sales") == 40


def test_store_reports_a_damaged_entry_that_its_copy_lacks(start_cluster, start_store):
    _, store, office, till = start_shop(start_cluster, start_store)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17, 1, 'marker1')")
    store.kill()
    for path in (store.data_directory / "outbox").iterdir():
        path.write_bytes(path.read_bytes().replace(b"marker1", b"markerX"))
    list_sale_ids(store.start(), "local.sales")
    assert "transaction 1, whose outbox entry is damaged" in store.get_status()[3]
    store.set_links(0)
    store.wait_until_forwarded()
    store.wait_for_copy_updates()
    assert store.get_status()[3] is None
    assert fetch_value(office, "SELECT error_code FROM system.store_rejections") == "XX001"


def test_offline_store_sells_with_any_one_damaged_file(start_cluster, start_store):
    """Each query is exact, fails, or lacks only a transaction that system.outbox reports."""
    _, store, office, till = start_shop(start_cluster, start_store)
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    store.wait_for_copy_updates()
    store.set_links()
    till.execute("INSERT INTO sales VALUES (2, 17)")
    assert list_sale_ids(till, "local.sales") == [1, 2]
    store.kill()
    backup_directory = store.directory / "backup"
    shutil.copytree(store.data_directory, backup_directory)
    paths = [path for path in sorted(backup_directory.rglob("*")) if path.is_file()]
    for path in paths:
        contents = bytearray(path.read_bytes())
        if not contents.strip(b"\0"):
            continue
        contents[len(contents.rstrip(b"\0")) - 1] ^= 1
        store.kill()
        shutil.rmtree(store.data_directory)
        shutil.copytree(backup_directory, store.data_directory)
        (store.data_directory / path.relative_to(backup_directory)).write_bytes(contents)
        till = store.start()
        till.execute("INSERT INTO sales VALUES (3, 17) ON CONFLICT DO NOTHING")
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            sale_ids = list_sale_ids(till, "local.sales")
            is_reported = "damaged" in (store.get_status()[3] or "")
            assert sale_ids == [1, 2, 3] or (is_reported and sale_ids == [1, 3]), path
    store.set_links(0)
    store.wait_until_forwarded()
    assert 3 in list_sale_ids(office)
