"""A renamed table stays published after the drop of a scratch table, also across a restore."""

import pytest
from support.cluster import fetch_rows
from support.loading import back_up_and_restore, restore_backup, write_backup
from support.shops import REJECTIONS, start_shop
from support.stores import list_sale_ids, wait_for_rows, wait_until_complete
from support.upgrades import use_previous_release

RENAME = ("ALTER TABLE sales RENAME TO lines",)
SCRATCH_TABLE = ("CREATE TABLE sales (LIKE lines INCLUDING ALL)", "DROP TABLE sales")


@pytest.mark.parametrize(
    ("source_statements", "target_statements"),
    [
        pytest.param((), RENAME + SCRATCH_TABLE, id="both_after_restore"),
        pytest.param(RENAME, SCRATCH_TABLE, id="scratch_table_after_restore"),
        pytest.param(RENAME + SCRATCH_TABLE, (), id="both_before_backup"),
        pytest.param((), RENAME, id="control"),
    ],
)
def test_sale_reaches_the_renamed_table(
    start_cluster, start_store, tmp_path, source_statements, target_statements
):
    source, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    source.run_statements(*source_statements)
    target = start_cluster(1, memory_mib=256)
    back_up_and_restore(source, target, tmp_path / "backup")
    target.run_statements(*target_statements)
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.set_gateways(target)
    store.set_links(0)
    store.wait_until_forwarded()
    office = target.connect()
    wait_until_complete(office)
    assert (list_sale_ids(office, "lines"), fetch_rows(office, REJECTIONS)) == ([1], [])


@pytest.mark.upgrade
def test_renamed_table_stays_published_after_a_backup_of_the_previous_release(
    start_cluster, start_store, tmp_path
):
    with use_previous_release():
        source, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
        store.set_links()
        source.run_statements("ALTER TABLE items ADD label text")
        write_backup(source, tmp_path / "backup")
    target = start_cluster(1, memory_mib=256)
    restore_backup(target, tmp_path / "backup")
    target.run_statements(
        "ALTER TABLE items RENAME TO products",
        "CREATE TABLE items (LIKE products)",
        "DROP TABLE items",
    )
    target.run_statements("UPDATE products SET price = 11 WHERE item_id = 1")
    store.set_gateways(target)
    store.set_links(0)
    wait_for_rows(till, "SELECT price FROM local.items WHERE item_id = 1", [(11,)], 60)
