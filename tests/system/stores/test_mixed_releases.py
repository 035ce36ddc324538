"""A store and its gateway can have adjacent releases, and an upgraded store keeps its data."""

from contextlib import nullcontext

import pytest
from support.cluster import fetch_rows
from support.stores import (
    STOCK_SETUP,
    count_problems,
    insert_sales,
    list_sale_ids,
    start_store,
    wait_for_rows,
)
from support.upgrades import use_previous_release

pytestmark = pytest.mark.upgrade

STOCK = "SELECT item_id, quantity, label FROM {}stock WHERE store_id = 17 ORDER BY 1"


def use_release(is_previous):
    return use_previous_release() if is_previous else nullcontext()


@pytest.mark.parametrize("previous_part", ["gateway", "store", "first_boot"])
def test_offline_writes_arrive_between_releases(start_cluster, add_store, previous_part):
    with use_release(previous_part == "gateway"):
        cluster = start_cluster(1)
        cluster.run_statements(*STOCK_SETUP)
        store = add_store(cluster, tables="sales, stock")
    cluster.run_statements("GRANT UPDATE, DELETE ON stock TO store_17")
    with use_release(previous_part != "gateway"):
        till = start_store(store)
    store.set_links()
    for sale_id in (1, 2):
        insert_sales(till, [sale_id])
        till.execute("UPDATE stock SET quantity = quantity - 1 WHERE item_id = 1")
        till.execute("""INSERT INTO stock VALUES (17, 4, 5, 'new')
            ON CONFLICT (store_id, item_id) DO UPDATE SET label = 'newer'""")
        assert list_sale_ids(till, "local.sales") == list(range(1, sale_id + 1))
        store.kill()
        with use_release(previous_part == "store"):
            till = store.start()
    expected_rows = [(1, 98, "tea"), (2, 100, "milk"), (3, 100, "rice"), (4, 5, "newer")]
    assert fetch_rows(till, STOCK.format("local.")) == expected_rows
    store.set_links(0)
    store.wait_until_forwarded()
    office = cluster.connect()
    assert (list_sale_ids(office), fetch_rows(office, STOCK.format(""))) == ([1, 2], expected_rows)
    assert count_problems(office) == (0, 0)
    office.execute("DELETE FROM stock WHERE item_id > 1")
    wait_for_rows(till, STOCK.format("local."), expected_rows[:1])
