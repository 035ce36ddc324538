"""A local copy equals a cut of its publication after DDL, restores and reloads."""

import signal
import subprocess
import time

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, run_rumordb, wait_until
from support.shops import REJECTIONS, TABLES, start_shop
from support.stores import list_sale_ids


def check_local_copy_follows_statements(start_cluster, start_store, statements, table):
    cluster, store, office, till = start_shop(start_cluster, start_store)
    store.set_links()
    cluster.run_statements(*statements)
    store.set_links(0)
    store.wait_for_copy_updates()
    assert fetch_rows(till, "SELECT * FROM local.items ORDER BY 1") == fetch_rows(
        office, f"SELECT * FROM {table} ORDER BY 1"
    )


def test_local_copy_omits_deleted_row_of_renamed_table(start_cluster, start_store):
    statements = ["DELETE FROM items WHERE item_id = 2", "ALTER TABLE items RENAME TO products"]
    check_local_copy_follows_statements(start_cluster, start_store, statements, "products")


def test_local_copy_omits_deleted_row_of_renamed_table_control(start_cluster, start_store):
    check_local_copy_follows_statements(
        start_cluster, start_store, ["DELETE FROM items WHERE item_id = 2"], "items"
    )


def check_store_continues_after_restore(start_cluster, start_store, backup_directory, table):
    cluster, store, _, till = start_shop(start_cluster, start_store)
    if table != "sales":
        cluster.run_statements(f"ALTER TABLE sales RENAME TO {table}")
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    restored = start_cluster(1)
    run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], backup_directory)
    run_rumordb("restore", "--dsn", restored.nodes[0]["dsn"], backup_directory)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (2, 17)")
    store.set_gateways(restored)
    store.set_links(0)
    store.wait_until_forwarded()
    office = restored.connect()
    assert (list_sale_ids(office, table), fetch_rows(office, REJECTIONS)) == ([1, 2], [])


def test_restored_cluster_keeps_renamed_table_published(start_cluster, start_store, tmp_path):
    check_store_continues_after_restore(
        start_cluster, start_store, tmp_path / "backup", "sale_lines"
    )


def test_restored_cluster_keeps_renamed_table_published_control(
    start_cluster, start_store, tmp_path
):
    check_store_continues_after_restore(start_cluster, start_store, tmp_path / "backup", "sales")


def check_sale_applies_to_renamed_table(start_cluster, start_store, view_name):
    cluster, store, office, till = start_shop(start_cluster, start_store)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17)")
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO sale_lines",
        f"CREATE VIEW {view_name} AS SELECT * FROM sale_lines",
    )
    store.set_links(0)
    store.wait_until_forwarded()
    assert (list_sale_ids(office, "sale_lines"), fetch_rows(office, REJECTIONS)) == ([1], [])


def test_view_with_former_name_keeps_table_published(start_cluster, start_store):
    check_sale_applies_to_renamed_table(start_cluster, start_store, "sales")


def test_view_with_former_name_keeps_table_published_control(start_cluster, start_store):
    check_sale_applies_to_renamed_table(start_cluster, start_store, "all_sales")


def check_late_sale_is_accepted(start_cluster, start_store, condition):
    setup = (
        "CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int, pickup_store_id int, sold_at timestamptz)",
        "CREATE FUNCTION is_recent(moment timestamptz) RETURNS boolean LANGUAGE sql RETURN moment > now() - interval '3 seconds'",
        f"CREATE PUBLICATION shop FOR TABLE sales WHERE ({condition})",
    )
    _, store, office, till = start_shop(start_cluster, start_store, 1, setup, ["INSERT ON sales"])
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17, 0, now())")
    time.sleep(4)
    store.set_links(0)
    store.wait_until_forwarded()
    assert (list_sale_ids(office), fetch_rows(office, REJECTIONS)) == ([1], [])


def test_late_sale_is_accepted_with_time_inside_or(start_cluster, start_store):
    condition = "store_id = current_store() AND sold_at > now() - interval '3 seconds' OR pickup_store_id = current_store()"
    check_late_sale_is_accepted(start_cluster, start_store, condition)


def test_late_sale_is_accepted_with_time_inside_or_control(start_cluster, start_store):
    condition = "(store_id = current_store() OR pickup_store_id = current_store()) AND sold_at > now() - interval '3 seconds'"
    check_late_sale_is_accepted(start_cluster, start_store, condition)


def check_local_copy_follows_new_filter(start_cluster, start_store, statement):
    setup = (
        "CREATE TABLE prices (item_id int PRIMARY KEY, zone int, price int)",
        "INSERT INTO prices VALUES (1, 1, 10), (2, 2, 20)",
        "CREATE FUNCTION get_zone(store_id int) RETURNS int LANGUAGE sql RETURN 1",
        "CREATE PUBLICATION shop FOR TABLE prices WHERE (zone = get_zone(current_store()))",
    )
    cluster, store, _, till = start_shop(start_cluster, start_store, 1, setup, [])
    expected_rows = [(2, 2, 21)]
    try:
        cluster.run_statements(statement)
    except psycopg.errors.DependentObjectsStillExist:
        expected_rows = [(1, 1, 11)]
    cluster.run_statements("UPDATE prices SET price = price + 1")
    store.wait_for_copy_updates()
    assert fetch_rows(till, "SELECT * FROM local.prices ORDER BY 1") == expected_rows


def test_local_copy_follows_replaced_function_of_filter(start_cluster, start_store):
    statement = (
        "CREATE OR REPLACE FUNCTION get_zone(store_id int) RETURNS int LANGUAGE sql RETURN 2"
    )
    check_local_copy_follows_new_filter(start_cluster, start_store, statement)


def test_local_copy_follows_replaced_function_of_filter_control(start_cluster, start_store):
    check_local_copy_follows_new_filter(
        start_cluster, start_store, "ALTER PUBLICATION shop SET TABLE prices WHERE (zone = 2)"
    )


def check_local_copy_loads_many_rows(start_cluster, start_store, condition):
    setup = (*TABLES, f"CREATE PUBLICATION shop FOR TABLE sales WHERE ({condition})")
    _cluster, store, office, till = start_shop(
        start_cluster, start_store, 1, setup, [], memory_mib=256
    )
    store.set_links()
    for first_id in range(0, 50_000, 2500):
        office.execute(
            f"INSERT INTO sales SELECT id, 17, 1, repeat(md5(id::text), 60) FROM generate_series({first_id}, {first_id + 2499}) AS id"
        )
    store.set_links(0)
    store.wait_for_copy_updates(2, 60)
    assert fetch_value(till, "SELECT count(*) FROM local.sales") == 50_000


def test_local_copy_loads_many_rows_of_its_store(start_cluster, start_store):
    check_local_copy_loads_many_rows(start_cluster, start_store, "store_id = current_store()")


def test_local_copy_loads_many_rows_of_its_store_control(start_cluster, start_store):
    check_local_copy_loads_many_rows(start_cluster, start_store, "store_id = 17")


def check_layout_changes_beside_store(start_cluster, start_store, is_reloading):
    cluster, store, office, _ = start_shop(start_cluster, start_store, 3)
    if is_reloading:
        store.set_links()
        for first_id in range(10, 1_500_000, 500_000):
            office.execute(
                f"INSERT INTO items SELECT id, id FROM generate_series({first_id}, {first_id + 499_999}) AS id"
            )
        office.execute("ALTER TABLE items ADD COLUMN name text")
        cluster.run_statements()
        store.set_links(0)
        query = "SELECT count(*) FROM system.queries WHERE query LIKE '%rumordb_' || 'sign%items%'"
        wait_until(lambda: fetch_value(office, query), 60, "the store reloads items")
    store.process.send_signal(signal.SIGSTOP)
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 1)
    cluster.run_command("start", "--memory-mib", 512, "--threads", 2)
    try:
        run_rumordb(
            "admin", "status", "--data-dir", cluster.directory, "--wait", timeout_seconds=90
        )
    except subprocess.TimeoutExpired:
        pytest.fail(
            "after 90 s: " + run_rumordb("admin", "status", "--data-dir", cluster.directory).stdout
        )


def test_paused_reload_blocks_no_layout_change(start_cluster, start_store):
    check_layout_changes_beside_store(start_cluster, start_store, is_reloading=True)


def test_paused_reload_blocks_no_layout_change_control(start_cluster, start_store):
    check_layout_changes_beside_store(start_cluster, start_store, is_reloading=False)


def check_changes_omit_own_statement(start_cluster, statement):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY)", "INSERT INTO items VALUES (1)"
    )
    office = cluster.connect()
    cut = fetch_value(office, "SELECT rumordb.current_cut()")
    office.execute("INSERT INTO items VALUES (2)")
    try:
        with office.transaction():
            office.execute(statement)
            assert fetch_rows(office, "SELECT * FROM rumordb.changes('items', %s)", [cut]) == [
                (2, 1)
            ]
    except psycopg.Error as error:
        assert error.sqlstate in ("72000", "0A000")


def test_changes_omit_truncate_of_own_transaction(start_cluster):
    check_changes_omit_own_statement(start_cluster, "TRUNCATE items")


def test_changes_omit_truncate_of_own_transaction_control(start_cluster):
    check_changes_omit_own_statement(start_cluster, "DELETE FROM items")
