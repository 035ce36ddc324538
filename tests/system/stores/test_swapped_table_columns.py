"""Sales and filters find their columns in a table that has taken the published name."""

import pytest
from support.cluster import fetch_rows
from support.loading import restore_backup, write_backup
from support.shops import REJECTIONS, start_shop
from support.stores import wait_until_complete

CREATE_SUCCESSOR = (
    "CREATE TABLE successor (LIKE sales INCLUDING ALL)",
    "GRANT INSERT ON successor TO store_17",
)
SWAP_TABLES = ("ALTER TABLE sales RENAME TO archive", "ALTER TABLE successor RENAME TO sales")


def replace_quantity(table):
    return (
        f"ALTER TABLE {table} RENAME quantity TO old_quantity",
        f"ALTER TABLE {table} ADD COLUMN quantity int",
    )


@pytest.fixture
def forward_sale(start_cluster, start_store, tmp_path):
    """A function that runs `statements` while the store has a pending sale, and forwards that."""

    def run_scenario(*statements, is_restored=False, sale="INSERT INTO sales VALUES (1, 17, 5)"):
        cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
        store.set_links()
        till.execute(sale)
        cluster.run_statements(*statements)
        if is_restored:
            write_backup(cluster, tmp_path / "backup")
            cluster.kill_nodes()
            cluster = start_cluster(1, memory_mib=256)
            restore_backup(cluster, tmp_path / "backup")
            store.set_gateways(cluster)
        store.set_links(0)
        store.wait_until_forwarded()
        office = cluster.connect()
        wait_until_complete(office)
        return store, office

    return run_scenario


@pytest.mark.parametrize("is_copied", [True, False])
def test_sale_reaches_its_column_in_a_copied_successor(forward_sale, is_copied):
    copy = ["ALTER TABLE successor ALTER quantity TYPE bigint"] if is_copied else []
    _, office = forward_sale(*CREATE_SUCCESSOR, *copy, *replace_quantity("successor"), *SWAP_TABLES)
    assert fetch_rows(office, "SELECT quantity, old_quantity FROM sales") == [(5, 1)]


@pytest.mark.parametrize("is_restored", [True, False])
def test_sale_reaches_its_renamed_column_in_a_restored_successor(forward_sale, is_restored):
    _, office = forward_sale(
        *CREATE_SUCCESSOR, *SWAP_TABLES, *replace_quantity("sales"), is_restored=is_restored
    )
    assert fetch_rows(office, "SELECT quantity, old_quantity FROM sales") == [(None, 5)]


@pytest.mark.parametrize("is_renamed", [True, False])
def test_filter_ignores_a_later_rename_in_the_archive(forward_sale, is_renamed):
    rename = ["ALTER TABLE archive RENAME store_id TO pickup_store_id"] if is_renamed else []
    _, office = forward_sale(
        *CREATE_SUCCESSOR, "ALTER TABLE successor ADD pickup_store_id int", *SWAP_TABLES, *rename
    )
    assert fetch_rows(office, REJECTIONS) == []


RENAME_TO_REUSED_NAME = (
    "CREATE TABLE sale_lines (id int PRIMARY KEY)",
    "DROP TABLE sale_lines",
    "ALTER TABLE {} RENAME TO sale_lines",
)
LIST_AGAIN = "ALTER PUBLICATION shop SET TABLE sale_lines WHERE (store_id = current_store())"
SWAPS = {
    "swap": ("sales", *CREATE_SUCCESSOR, *SWAP_TABLES),
    "creation": (
        "sales",
        SWAP_TABLES[0],
        "CREATE TABLE sales (LIKE archive INCLUDING ALL)",
        "GRANT INSERT ON sales TO store_17",
    ),
    "swap_after_a_rename": (
        "lines",
        *CREATE_SUCCESSOR,
        "ALTER TABLE successor RENAME quantity TO first_quantity",
        "ALTER TABLE successor ADD COLUMN quantity int",
        "ALTER TABLE sales RENAME TO lines",
        "ALTER TABLE lines RENAME TO archive; ALTER TABLE successor RENAME TO lines",
    ),
}


@pytest.mark.parametrize("ending", ["none", "listed", "restored"])
@pytest.mark.parametrize("swap", SWAPS)
def test_sale_reaches_its_column_after_a_rename_to_a_reused_name(forward_sale, swap, ending):
    table, *statements = SWAPS[swap]
    _, office = forward_sale(
        *statements,
        *replace_quantity(table),
        *(statement.format(table) for statement in RENAME_TO_REUSED_NAME),
        *([] if ending == "none" else [LIST_AGAIN]),
        is_restored=ending == "restored",
    )
    assert fetch_rows(office, "SELECT quantity, old_quantity FROM sale_lines") == [(None, 5)]


@pytest.mark.parametrize("is_restored", [True, False])
def test_filter_keeps_its_renamed_column_in_a_restored_successor(forward_sale, is_restored):
    store, _ = forward_sale(
        "ALTER TABLE sales RENAME store_id TO shop_id",
        *CREATE_SUCCESSOR,
        *SWAP_TABLES,
        "DROP TABLE archive",
        is_restored=is_restored,
        sale="INSERT INTO payments VALUES (1, 17, 5)",
    )
    store.wait_for_copy_updates(2, timeout_seconds=30)
