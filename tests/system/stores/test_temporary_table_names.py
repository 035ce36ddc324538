"""A published table passes through a temporary name that another table has before or afterwards."""

import pytest
from support.cluster import fetch_rows
from support.shops import REJECTIONS, start_shop
from support.stores import list_sale_ids, wait_until_complete
from support.upgrades import upgrade_nodes, use_previous_release

SWAP_SUCCESSOR = (
    "CREATE TABLE successor (LIKE sales INCLUDING ALL)",
    "GRANT INSERT ON successor TO store_17",
    "ALTER TABLE sales RENAME TO archive",
    "ALTER TABLE successor RENAME TO sales",
)


def forward_sale(start_cluster, start_store, *statements):
    """Run `statements` while the store has a pending sale, and return a connection to the cluster."""
    cluster, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17, 5)")
    cluster.run_statements(*statements)
    store.set_links(0)
    store.wait_until_forwarded()
    wait_until_complete(office)
    return office


def check_swap_of_other_tables(start_cluster, start_store, temporary_name):
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    cluster.run_statements(
        "ALTER TABLE items RENAME TO swapped",
        "ALTER TABLE swapped RENAME TO products",
        "CREATE TABLE costs (item_id int PRIMARY KEY, price int, supplier text)",
        "CREATE TABLE next_costs (LIKE costs INCLUDING ALL)",
        "INSERT INTO costs VALUES (1, 4, 'Acme')",
        f"ALTER TABLE costs RENAME TO {temporary_name}",
        "ALTER TABLE next_costs RENAME TO costs",
        f"ALTER TABLE {temporary_name} RENAME TO next_costs",
    )
    store.wait_for_copy_updates(4)
    assert fetch_rows(till, "SELECT * FROM local.items ORDER BY 1") == [(1, 10), (2, 20), (3, 30)]


def test_swap_of_other_tables_keeps_the_published_table(start_cluster, start_store):
    check_swap_of_other_tables(start_cluster, start_store, "swapped")


def test_swap_of_other_tables_keeps_the_published_table_control(start_cluster, start_store):
    check_swap_of_other_tables(start_cluster, start_store, "unused")


def check_rename_after_a_swap(start_cluster, start_store, dropped_name):
    office = forward_sale(
        start_cluster,
        start_store,
        f"CREATE TABLE {dropped_name} (id int PRIMARY KEY)",
        f"DROP TABLE {dropped_name}",
        *SWAP_SUCCESSOR,
        "ALTER TABLE sales RENAME quantity TO unit_count",
        "ALTER TABLE sales ADD COLUMN quantity int",
        "ALTER TABLE sales RENAME TO sale_lines",
    )
    assert (list_sale_ids(office, "archive"), fetch_rows(office, REJECTIONS)) == ([], [])
    assert fetch_rows(office, "SELECT unit_count, quantity FROM sale_lines") == [(5, None)]


def test_sale_keeps_its_column_after_a_rename_to_a_reused_name(start_cluster, start_store):
    check_rename_after_a_swap(start_cluster, start_store, "sale_lines")


def test_sale_keeps_its_column_after_a_rename_to_a_reused_name_control(start_cluster, start_store):
    check_rename_after_a_swap(start_cluster, start_store, "unused")


def list_scratch_statements(scratch_name):
    return (
        "ALTER TABLE sales RENAME TO staging",
        "ALTER TABLE staging RENAME TO sale_lines",
        f"CREATE TABLE {scratch_name} (LIKE sale_lines INCLUDING ALL)",
        f"DROP TABLE {scratch_name}",
    )


SCRATCH_NAMES = ["staging", "unused"]


@pytest.mark.parametrize("scratch_name", SCRATCH_NAMES)
def test_sale_arrives_after_a_dropped_scratch_table(start_cluster, start_store, scratch_name):
    office = forward_sale(start_cluster, start_store, *list_scratch_statements(scratch_name))
    assert (list_sale_ids(office, "sale_lines"), fetch_rows(office, REJECTIONS)) == ([1], [])


@pytest.mark.upgrade
@pytest.mark.parametrize("scratch_name", SCRATCH_NAMES)
def test_upgrade_keeps_the_published_table(start_cluster, start_store, scratch_name):
    with use_previous_release():
        cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    cluster.run_statements(*list_scratch_statements(scratch_name))
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    upgrade_nodes(cluster, 0)
    till.execute("INSERT INTO sales VALUES (2, 17)")
    store.wait_until_forwarded()
    office = cluster.connect()
    wait_until_complete(office)
    assert (list_sale_ids(office, "sale_lines"), fetch_rows(office, REJECTIONS)) == ([1, 2], [])


@pytest.mark.parametrize("is_extended", [True, False])
@pytest.mark.parametrize(
    "removal",
    ["DROP TABLE sale_lines", "ALTER TABLE sale_lines RENAME TO abandoned"],
    ids=["dropped", "renamed"],
)
def test_sale_arrives_after_a_reverted_swap(start_cluster, start_store, removal, is_extended):
    office = forward_sale(
        start_cluster,
        start_store,
        "ALTER TABLE sales RENAME TO sale_lines",
        "CREATE TABLE successor (LIKE sale_lines INCLUDING ALL)",
        *["ALTER TABLE successor ADD discount int"] * is_extended,
        "GRANT INSERT ON successor TO store_17",
        "ALTER TABLE sale_lines RENAME TO archive; ALTER TABLE successor RENAME TO sale_lines",
        f"{removal}; ALTER TABLE archive RENAME TO sale_lines",
    )
    assert (list_sale_ids(office, "sale_lines"), fetch_rows(office, REJECTIONS)) == ([1], [])


@pytest.mark.parametrize("first_index", [0, 1])
def test_sale_arrives_after_a_scratch_table_in_one_transaction(
    start_cluster, start_store, first_index
):
    statements = list_scratch_statements("staging")
    office = forward_sale(
        start_cluster, start_store, *statements[:first_index], ";".join(statements[first_index:])
    )
    assert (list_sale_ids(office, "sale_lines"), fetch_rows(office, REJECTIONS)) == ([1], [])


def test_sale_follows_the_name_when_two_renamed_tables_exchange_theirs(start_cluster, start_store):
    office = forward_sale(
        start_cluster,
        start_store,
        "ALTER TABLE sales RENAME TO blue",
        "CREATE TABLE successor (LIKE blue INCLUDING ALL)",
        "GRANT INSERT ON successor TO store_17",
        "ALTER TABLE successor RENAME TO green",
        "ALTER TABLE blue RENAME TO swapped; ALTER TABLE green RENAME TO blue;"
        "ALTER TABLE swapped RENAME TO green",
    )
    assert (list_sale_ids(office, "blue"), list_sale_ids(office, "green")) == ([1], [])


def test_sale_stays_with_a_renamed_table_whose_name_a_later_commit_reuses(
    start_cluster, start_store
):
    office = forward_sale(start_cluster, start_store, *list_scratch_statements("staging")[:3])
    assert (list_sale_ids(office, "sale_lines"), list_sale_ids(office, "staging")) == ([1], [])
