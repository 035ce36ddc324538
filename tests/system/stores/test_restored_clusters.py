"""Stores continue with a restored cluster, and each transaction counts once."""

import shutil
import time
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import capture_error
from support.loading import restore_backup, write_backup
from support.stores import (
    insert_sales,
    list_sale_ids,
    start_editing_shop,
    start_shop,
    wait_for_rows,
    wait_until_complete,
)


def get_sqlstate(connection, statement):
    return getattr(capture_error(connection, statement), "sqlstate", None)


def poll_rows(connection, query, expected_rows, timeout_seconds):
    """Return the result of `query` once it equals `expected_rows`, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while (rows := fetch_rows(connection, query)) != expected_rows and time.monotonic() < deadline:
        time.sleep(0.2)
    return rows


def start_selling_store(cluster, start_store):
    """Publish a new table `sales`, start a store, and wait until that has forwarded sale 1."""
    cluster.run_statements(
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, store_id int NOT NULL, amount int)",
        "CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store())",
    )
    store = start_store(cluster, "INSERT ON sales")
    store.connect().execute("INSERT INTO sales VALUES (1, 17, 100)")
    store.wait_until_forwarded()
    wait_for_rows(cluster.connect(), "SELECT count(*) FROM sales", [(1,)])
    return store


def insert_offline_sale(store):
    """Insert sale 2 while no gateway runs, and stop the store."""
    store.kill()
    store.start().execute("INSERT INTO sales VALUES (2, 17, 200)")
    store.kill()


def retire_origins(cluster):
    """Restart the cluster four times, with a write at each node before each restart, and wait until cuts use a base."""
    cluster.run_statements("CREATE TABLE markers (marker int)")

    def measure_cut_length():
        with cluster.connect() as connection:
            return len(fetch_value(connection, "SELECT rumordb.current_cut()"))

    max_length = 0
    for _ in range(4):
        for index in range(cluster.node_count):
            cluster.run_statements("INSERT INTO markers VALUES (1)", index=index)
        max_length = max(max_length, measure_cut_length())
        cluster.restart_nodes()
    deadline = time.monotonic() + 40
    while measure_cut_length() > 0.8 * max_length and time.monotonic() < deadline:
        time.sleep(0.5)


def erase_cluster_and_restore(cluster, backup_directory):
    """Start the stopped `cluster` on empty disks with its own configuration and keys, and restore the backup."""
    for node in cluster.nodes:
        shutil.rmtree(node["data_directory"])
    cluster.start_nodes()
    restore_backup(cluster, backup_directory)


def check_store_continues_after_a_restore(
    start_cluster, start_store, tmp_path, has_retired_origins
):
    cluster = start_cluster(3, memory_mib=256)
    if has_retired_origins:
        retire_origins(cluster)
    store = start_selling_store(cluster, start_store)
    write_backup(cluster, tmp_path / "backup")
    cut = fetch_value(cluster.connect(), "SELECT rumordb.current_cut()")
    cluster.kill_nodes()
    till, expected = store.connect(), [(1,), (2,)]
    till.execute("INSERT INTO sales VALUES (2, 17, 200)")
    erase_cluster_and_restore(cluster, tmp_path / "backup")
    actual = poll_rows(cluster.connect(), "SELECT sale_id FROM sales ORDER BY 1", expected, 90)
    assert actual == expected, fetch_rows(till, "SELECT pending_count, error FROM system.outbox")
    office, query = cluster.connect(), f"SELECT * FROM rumordb.changes('sales', '{cut}')"
    wait_until(lambda: get_sqlstate(office, query) == "72000", 60, "the former cut is outdated")
    assert get_sqlstate(office, f"SET rumordb.session_token = '{cut}'") in (None, "22023")


def test_store_continues_after_a_restore_with_the_same_keys(start_cluster, start_store, tmp_path):
    check_store_continues_after_a_restore(
        start_cluster, start_store, tmp_path, has_retired_origins=True
    )


def test_store_continues_after_a_restore_with_the_same_keys_control(
    start_cluster, start_store, tmp_path
):
    check_store_continues_after_a_restore(
        start_cluster, start_store, tmp_path, has_retired_origins=False
    )


def sell_until_power_loss(cluster, store):
    """Let `store` commit sales for 4 s, each of which decrements the stock, and kill it. Return the number of sales."""
    cluster.run_statements(
        "CREATE TABLE stock (store_id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (17, 0)",
        "GRANT UPDATE ON stock TO store_17",
        "ALTER PUBLICATION shop SET TABLE sales WHERE (store_id = current_store()), stock WHERE (store_id = current_store())",
    )
    till = store.connect()

    def is_stock_editable():
        with suppress(psycopg.DatabaseError):
            return till.execute("UPDATE stock SET quantity = -1 WHERE store_id = 17").rowcount == 1

    wait_until(is_stock_editable, 60, "the store can update the stock")
    sale_count, deadline = 1, time.monotonic() + 4
    while time.monotonic() < deadline:
        sale_count += 1
        till.execute(
            f"BEGIN; INSERT INTO sales VALUES ({sale_count}, 17, 100); UPDATE stock SET quantity = quantity - 1 WHERE store_id = 17; COMMIT"
        )
        time.sleep(0.02)
    store.kill()
    time.sleep(3)
    return sale_count


def restore_and_forward_outbox(start_cluster, source, store, tmp_path, keeps_keys):
    """Back up and restore `source`, start the stopped `store`, and return a connection once its outbox is empty."""
    write_backup(source, tmp_path / "backup")
    source.kill_nodes()
    if keeps_keys:
        target = source
        erase_cluster_and_restore(target, tmp_path / "backup")
    else:
        target = start_cluster(3, memory_mib=256)
        restore_backup(target, tmp_path / "backup")
    store.set_gateways(target)
    till = store.start()
    wait_until(
        lambda: fetch_value(till, "SELECT pending_count = 0 FROM system.outbox"),
        90,
        "the outbox is forwarded",
    )
    time.sleep(3)
    return target.connect()


def check_store_transactions_count_once(start_cluster, start_store, tmp_path, keeps_keys):
    source = start_cluster(3, memory_mib=256)
    store = start_selling_store(source, start_store)
    sale_count = sell_until_power_loss(source, store)
    office = restore_and_forward_outbox(start_cluster, source, store, tmp_path, keeps_keys)
    assert fetch_rows(office, "SELECT (SELECT count(*) FROM sales), -quantity FROM stock") == [
        (sale_count, sale_count)
    ]


def test_store_transactions_count_once_after_a_restore_with_the_same_keys(
    start_cluster, start_store, tmp_path
):
    check_store_transactions_count_once(start_cluster, start_store, tmp_path, keeps_keys=True)


def test_store_transactions_count_once_after_a_restore_with_the_same_keys_control(
    start_cluster, start_store, tmp_path
):
    check_store_transactions_count_once(start_cluster, start_store, tmp_path, keeps_keys=False)


def forward_sale_after_ddl(start_cluster, start_store, tmp_path, statements, is_restored):
    """Run `statements` while the store is offline, let it forward sale 2, and return a connection to the cluster."""
    source = start_cluster(1)
    store = start_selling_store(source, start_store)
    store.kill()
    source.run_statements(*statements)
    write_backup(source, tmp_path / "backup")
    source.kill_nodes()
    insert_offline_sale(store)
    if is_restored:
        target = start_cluster(1)
        restore_backup(target, tmp_path / "backup")
    else:
        target = source
        target.start_nodes()
    store.set_gateways(target)
    till = store.start()
    wait_until(
        lambda: fetch_value(till, "SELECT pending_count = 0 FROM system.outbox"),
        60,
        "sale 2 is forwarded",
    )
    return target.connect()


def check_renamed_table_stays_published(
    start_cluster,
    start_store,
    tmp_path,
    is_restored,
    statement="ALTER TABLE sales RENAME TO receipts",
    table_name="receipts",
):
    office = forward_sale_after_ddl(start_cluster, start_store, tmp_path, [statement], is_restored)
    actual = poll_rows(office, f"SELECT sale_id FROM {table_name} ORDER BY 1", [(1,), (2,)], 10)
    assert actual == [(1,), (2,)], fetch_rows(
        office, "SELECT error_code, reason FROM system.store_rejections"
    )


def test_renamed_table_stays_published_after_a_restore(start_cluster, start_store, tmp_path):
    check_renamed_table_stays_published(start_cluster, start_store, tmp_path, is_restored=True)


def test_renamed_table_stays_published_after_a_restore_control(
    start_cluster, start_store, tmp_path
):
    check_renamed_table_stays_published(start_cluster, start_store, tmp_path, is_restored=False)


def check_sale_reaches_its_renamed_column(start_cluster, start_store, tmp_path, is_restored):
    statements = [
        "ALTER TABLE sales RENAME amount TO amount_in_cents",
        "ALTER TABLE sales ADD COLUMN amount int",
    ]
    office = forward_sale_after_ddl(start_cluster, start_store, tmp_path, statements, is_restored)
    actual = poll_rows(
        office, "SELECT amount_in_cents, amount FROM sales WHERE sale_id = 2", [(200, None)], 10
    )
    is_rejected = (
        actual == [] and fetch_value(office, "SELECT count(*) FROM system.store_rejections") == 1
    )
    assert actual == [(200, None)] or is_rejected


def test_offline_sale_reaches_its_renamed_column_after_a_restore(
    start_cluster, start_store, tmp_path
):
    check_sale_reaches_its_renamed_column(start_cluster, start_store, tmp_path, is_restored=True)


def test_offline_sale_reaches_its_renamed_column_after_a_restore_control(
    start_cluster, start_store, tmp_path
):
    check_sale_reaches_its_renamed_column(start_cluster, start_store, tmp_path, is_restored=False)


@pytest.mark.parametrize("keeps_keys", [False, True], ids=["new_keys", "same_keys"])
def test_restored_cluster_lists_the_sales_that_it_lacks(
    start_cluster, start_store, tmp_path, keeps_keys
):
    cluster = start_cluster(1)
    store = start_selling_store(cluster, start_store)
    write_backup(cluster, tmp_path / "backup")
    till = store.connect()
    for sale_id in (2, 3):
        till.execute(f"INSERT INTO sales VALUES ({sale_id}, 17, 100)")
    store.wait_until_released(3)
    cluster.kill_nodes()
    till.execute("INSERT INTO sales VALUES (4, 17, 100)")
    if keeps_keys:
        erase_cluster_and_restore(cluster, tmp_path / "backup")
    else:
        cluster = start_cluster(1)
        restore_backup(cluster, tmp_path / "backup")
        store.set_gateways(cluster)
    office = cluster.connect()
    wait_for_rows(office, "SELECT sale_id FROM sales ORDER BY 1", [(1,), (4,)])
    query = "SELECT store_id, error_code, left(reason, 19) FROM system.store_rejections"
    assert fetch_rows(office, query) == [(17, "58R01", "transactions 2 to 3")]


@pytest.mark.parametrize("has_gap", [True, False], ids=["gap", "complete_backup"])
def test_restore_into_the_same_cluster_lists_the_discarded_sales(
    start_cluster, add_store, tmp_path, has_gap
):
    cluster, store, _, till = start_shop(start_cluster, add_store)
    insert_sales(till, [1])
    store.wait_until_forwarded()
    wait_until_complete(cluster.connect())
    write_backup(cluster, tmp_path / "backup")
    if has_gap:
        insert_sales(till, [2])
        store.wait_until_released(2)
    store.set_links()
    insert_sales(till, [3])
    cluster.run_statements(
        """DROP TABLE sales, payments, items, rumordb_stores.receipts, rumordb_stores.publications,
            rumordb_stores.subscriptions, rumordb_stores.store_rejections CASCADE""",
        "DROP ROLE store_17",
    )
    restore_backup(cluster, tmp_path / "backup")
    store.set_links(0)
    office = cluster.connect()
    wait_until_complete(office)
    assert list_sale_ids(office) == [1, 3]
    query = "SELECT error_code, left(reason, 19) FROM system.store_rejections"
    assert fetch_rows(office, query) == [("58R01", "transactions 2 to 2")] * has_gap


def test_running_store_resends_the_replicated_sales_that_it_still_has(
    start_cluster, add_store, tmp_path
):
    cluster, store, _, till = start_shop(start_cluster, add_store)
    insert_sales(till, [1])
    store.wait_until_released(1)
    write_backup(cluster, tmp_path / "backup")
    # A broken filter stops the updates of the local copy, so the outbox releases nothing.
    cluster.run_statements("ALTER TABLE payments DROP store_id")
    wait_for_rows(till, "SELECT error IS NOT NULL FROM system.outbox", [(True,)])
    insert_sales(till, [2])
    store.wait_until_forwarded()
    cluster.kill_nodes()
    restored = start_cluster(1)
    restore_backup(restored, tmp_path / "backup")
    store.set_gateways(restored)
    office = restored.connect()
    wait_until_complete(office)
    assert list_sale_ids(office) == [1, 2]
    assert fetch_rows(office, "TABLE system.store_rejections") == []


def test_increment_counts_once_after_a_restore_that_lacks_a_boot(
    start_cluster, add_store, tmp_path
):
    cluster, store, _, till = start_editing_shop(start_cluster, add_store)
    update = "UPDATE stock SET quantity = quantity - 10 WHERE item_id = 1"
    write_backup(cluster, tmp_path / "backup")
    store.set_links()
    till.execute(update)
    store.kill()
    till = store.start()
    # A broken filter stops the updates of the local copy, so the outbox releases nothing.
    cluster.run_statements("ALTER TABLE payments DROP store_id")
    store.set_links(0)
    store.wait_until_forwarded()
    cluster.kill_nodes()
    restored = start_cluster(1)
    restore_backup(restored, tmp_path / "backup")
    store.set_gateways(restored)
    till.execute(update)
    store.wait_until_released(2)
    query = "SELECT quantity FROM {}stock WHERE store_id = 17 AND item_id = 1"
    assert fetch_rows(till, query.format("local.")) == [(80,)]
    wait_for_rows(restored.connect(), query.format(""), [(80,)])
