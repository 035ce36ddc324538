"""A publication keeps its table when an unrelated table takes a name that it has passed through."""

import pytest
from support.cluster import fetch_rows
from support.connections import capture_error, create_ordinary_role
from support.shops import REJECTIONS, start_shop
from support.stores import list_sale_ids, wait_for_rows, wait_until_complete


def test_sale_arrives_after_the_reuse_of_an_intermediate_name(start_cluster, start_store):
    cluster, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17)")
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO staging",
        "ALTER TABLE staging RENAME TO sale_lines",
        "CREATE TABLE staging (sale_id bigint PRIMARY KEY, store_id int)",
    )
    store.set_links(0)
    store.wait_until_forwarded()
    wait_until_complete(office)
    assert (list_sale_ids(office, "sale_lines"), fetch_rows(office, REJECTIONS)) == ([1], [])


def test_store_reads_no_table_with_an_intermediate_name(start_cluster, start_store):
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    cluster.run_statements(
        "ALTER TABLE items RENAME TO staging",
        "ALTER TABLE staging RENAME TO products",
        "CREATE TABLE staging (employee text PRIMARY KEY, salary int)",
        "INSERT INTO staging VALUES ('Ada', 5000)",
    )
    store.wait_for_copy_updates(4)
    assert fetch_rows(till, "SELECT * FROM local.items ORDER BY 1") == [(1, 10), (2, 20), (3, 30)]


def test_store_reads_no_table_with_the_name_of_a_dropped_one(start_cluster, start_store):
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    cluster.run_statements(
        "ALTER TABLE items RENAME TO staging",
        "DROP TABLE staging",
        "CREATE TABLE staging (employee text PRIMARY KEY, salary int)",
        "INSERT INTO staging VALUES ('Ada', 5000)",
    )
    store.wait_for_copy_updates(4)
    assert getattr(capture_error(till, "SELECT * FROM local.items"), "sqlstate", None) == "42P01"


def test_sale_follows_the_rotation_of_a_renamed_table(start_cluster, start_store):
    cluster, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO sale_lines",
        "CREATE TABLE next_lines (LIKE sale_lines INCLUDING ALL)",
        "ALTER TABLE next_lines ADD discount int",
        "GRANT INSERT ON next_lines TO store_17",
        "ALTER TABLE sale_lines RENAME TO old_lines; ALTER TABLE next_lines RENAME TO sale_lines",
    )
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    assert (list_sale_ids(office, "sale_lines"), list_sale_ids(office, "old_lines")) == ([1], [])


def test_renamed_table_stays_published_after_a_copy_that_drops_a_column(start_cluster, start_store):
    cluster, _, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO sale_lines",
        "ALTER TABLE sale_lines DROP note, ALTER quantity TYPE bigint",
        "INSERT INTO sale_lines VALUES (1, 17)",
    )
    wait_for_rows(till, "SELECT sale_id FROM local.sales", [(1,)])


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE items (item_id int PRIMARY KEY, price int)",
        "CREATE TABLE items AS SELECT 1 AS item_id, 1 AS price",
        "CREATE TABLE prices (item_id int PRIMARY KEY, price int); ALTER TABLE prices RENAME TO items",
    ],
    ids=["create", "create_as", "rename"],
)
def test_ordinary_role_does_not_replace_a_renamed_table(start_cluster, start_store, statement):
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "GRANT CREATE ON SCHEMA public TO analyst", "ALTER TABLE items RENAME TO products"
    )
    assert getattr(capture_error(analyst, statement), "sqlstate", None) == "42501"
    store.wait_for_copy_updates(4)
    assert fetch_rows(till, "SELECT count(*) FROM local.items") == [(3,)]
    cluster.run_statements("ALTER PUBLICATION shop SET TABLE products")
    analyst.execute(statement)
    store.wait_for_copy_updates(4)
    assert fetch_rows(till, "SELECT count(*) FROM local.items") == [(3,)]


def test_ordinary_role_rotates_its_published_table(start_cluster, start_store):
    cluster, _, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "GRANT CREATE ON SCHEMA public TO analyst", "ALTER TABLE items OWNER TO analyst"
    )
    analyst.execute("ALTER TABLE items RENAME TO old_items")
    analyst.execute("CREATE TABLE items (item_id int PRIMARY KEY, price int)")
    analyst.execute("INSERT INTO items VALUES (4, 40)")
    wait_for_rows(till, "SELECT * FROM local.items", [(4, 40)])
