"""The published rows at a store."""

import shutil

import pytest
from support.cluster import fetch_rows, fetch_value, read_process_file, wait_until
from support.connections import capture_error, connect_with_token
from support.network_faults import heal_cluster, partition_cluster
from support.stores import (
    SHOP_SETUP,
    count_problems,
    insert_sales,
    list_sale_ids,
    start_editing_shop,
    start_shop,
    start_store,
    wait_for_rows,
    wait_until_complete,
)

REVENUE = """SELECT item_id, sum(quantity * price) FROM local.sales JOIN local.items USING (item_id)
    GROUP BY item_id ORDER BY item_id"""


def count_reloads(store):
    return (store.directory / "store.log").read_text().count("loaded the local copy")


def test_manager_totals_the_day_offline_and_after_a_restart(start_cluster, add_store):
    setup = [*SHOP_SETUP, "INSERT INTO sales VALUES (1, 17, 1, 2), (2, 18, 1, 100)"]
    _, store, office, till = start_shop(start_cluster, add_store, setup=setup)
    store.set_links()
    manager = store.connect()
    with till.transaction():
        till.execute(
            "INSERT INTO sales SELECT 3, current_store(), item_id FROM local.items WHERE price > 5"
        )
        till.execute("INSERT INTO local.sales VALUES (4, 17, 1, 4)")
        assert fetch_rows(till, REVENUE) == [(1, 15), (2, 10)]
        assert fetch_rows(manager, REVENUE) == [(1, 5)]
    assert (
        till.execute("INSERT INTO sales VALUES (4, 17, 1, 4) ON CONFLICT DO NOTHING").rowcount == 0
    )
    assert fetch_rows(manager, REVENUE) == [(1, 15), (2, 10)]
    store.kill()
    manager = store.start()
    assert fetch_rows(manager, REVENUE) == [(1, 15), (2, 10)]
    office.execute("UPDATE items SET price = 20 WHERE item_id = 2")
    store.set_links(0)
    wait_for_rows(manager, REVENUE, [(1, 15), (2, 20)])
    assert count_reloads(store) == 1


def test_stores_of_one_gateway_get_only_their_own_changes(start_cluster, add_store):
    cluster, first_store, office, first_till = start_shop(start_cluster, add_store, node_count=3)
    second_store = add_store(cluster, 18)
    tills = {17: first_till, 18: start_store(second_store)}
    for statement in [
        "INSERT INTO sales SELECT n, 16 + n % 4, 1 FROM generate_series(1, 1000) AS n",
        "INSERT INTO payments SELECT 1, store_id, 5 FROM sales",
        "UPDATE sales SET quantity = quantity + 1, note = 'checked' WHERE sale_id % 3 = 0",
        "UPDATE sales SET store_id = 35 - store_id WHERE sale_id % 5 = 0",
        "DELETE FROM sales WHERE sale_id % 7 = 0; DELETE FROM payments WHERE store_id = 18",
        "UPDATE sales SET sale_id = -sale_id WHERE sale_id < 20",
    ]:
        office.execute(statement)
        for store_id, till in tills.items():
            for table in ["sales", "payments"]:
                query = f"SELECT * FROM {table} WHERE store_id = {store_id} ORDER BY sale_id"
                wait_for_rows(
                    till, f"SELECT * FROM local.{table} ORDER BY sale_id", fetch_rows(office, query)
                )
    assert count_reloads(first_store) == count_reloads(second_store) == 1


def test_more_stores_than_permits_catch_up_and_reload(start_cluster, add_store):
    """Each store goes offline at a cut of its own. The gateway reads only three such cuts at a time."""
    cluster = start_cluster(1)
    cluster.run_statements(*SHOP_SETUP)
    office, stores = cluster.connect(), [add_store(cluster, store_id) for store_id in range(5)]
    tills = [start_store(store) for store in stores]
    for price, (store, till) in enumerate(zip(stores, tills, strict=True)):
        office.execute(f"INSERT INTO items VALUES ({100 + price}, {price})")
        wait_for_rows(till, "SELECT max(item_id) FROM local.items", [(100 + price,)])
        store.set_links()
    office.execute("DELETE FROM items WHERE item_id IN (1, 102)")
    for store in stores:
        store.set_links(0)
    for reload_count, statement in enumerate(
        ["UPDATE items SET price = price + 1", "ALTER TABLE items ADD note text"], 1
    ):
        office.execute(statement)
        for store, till in zip(stores, tills, strict=True):
            expected_rows = fetch_rows(office, "TABLE items ORDER BY 1")
            wait_for_rows(till, "TABLE local.items ORDER BY 1", expected_rows)
            wait_until(lambda: count_reloads(store) == reload_count)  # noqa: B023


def test_copy_holds_whole_transactions_of_the_cluster(start_cluster, add_store):
    _, _, office, till = start_shop(start_cluster, add_store, node_count=3)
    query = "SELECT (SELECT count(*) FROM local.sales), (SELECT count(*) FROM local.payments)"
    counts, sale_id = set(), 0
    while len(counts) < 4:
        sale_id += 1
        office.execute(
            f"INSERT INTO sales VALUES ({sale_id}, 17, 1); INSERT INTO payments VALUES (1, 17)"
        )
        [(sale_count, payment_count)] = fetch_rows(till, query)
        assert sale_count == payment_count
        counts.add(sale_count)


def test_late_sale_is_forwarded_although_the_filter_omits_it(start_cluster, add_store):
    setup = [
        "CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int, sold_at timestamptz DEFAULT now())",
        """CREATE PUBLICATION shop FOR TABLE
            sales WHERE (store_id = current_store() AND sold_at > now() - interval '7 days')""",
    ]
    _, _, office, till = start_shop(start_cluster, add_store, setup=setup, tables="sales")
    till.execute("INSERT INTO sales VALUES (1, 17, now() - interval '8 days'), (2, 17, DEFAULT)")
    wait_until_complete(office)
    assert list_sale_ids(office) == [1, 2]
    wait_for_rows(till, "SELECT sale_id FROM local.sales", [(2,)])


@pytest.mark.parametrize(
    "statements",
    [
        ["TRUNCATE items", "INSERT INTO items VALUES (5, 1)"],
        ["DELETE FROM items WHERE item_id = 1", "VACUUM"],
        ["INSERT INTO items SELECT n, n FROM generate_series(3, 300000) AS n"],
        ["ALTER TABLE items ADD COLUMN name text DEFAULT 'tea'"],
    ],
    ids=["truncated", "erased", "large", "altered"],
)
def test_reload_keeps_open_transactions_and_pending_sales(start_cluster, add_store, statements):
    cluster, store, office, till = start_shop(start_cluster, add_store)
    store.set_links()
    insert_sales(till, [1])
    cluster.run_statements(*statements)
    reader, query = store.connect(), "SELECT * FROM {} ORDER BY item_id DESC LIMIT 3"
    with till.transaction():
        insert_sales(till, [2])
        store.set_links(0)
        wait_for_rows(
            reader, query.format("local.items"), fetch_rows(office, query.format("items"))
        )
        insert_sales(till, [3])
    assert count_reloads(store) == 2
    assert list_sale_ids(reader, "local.sales") == [1, 2, 3]
    assert fetch_value(reader, "SELECT count(*) FROM local.items") == fetch_value(
        office, "SELECT count(*) FROM items"
    )
    wait_for_rows(office, "SELECT count(*) FROM sales", [(3,)])


@pytest.mark.parametrize("fault", ["removed", "damaged"])
def test_store_without_its_copy_still_sells(start_cluster, add_store, fault):
    _, store, office, till = start_shop(start_cluster, add_store)
    store.set_links()
    insert_sales(till, [1])
    store.kill()
    if fault == "removed":
        shutil.rmtree(store.data_directory / "local_copy")
    else:
        for path in filter(
            lambda path: path.is_file(), (store.data_directory / "local_copy").rglob("*")
        ):
            path.write_bytes(b"damaged" * 100)
    till = store.start()
    insert_sales(till, [2])
    assert capture_error(till, REVENUE).sqlstate == "55000"
    store.set_links(0)
    wait_for_rows(till, REVENUE, [(1, 5)])
    wait_for_rows(office, "SELECT count(*) FROM sales", [(2,)])


def test_copy_follows_a_connected_gateway_after_an_isolated_one(start_cluster, add_store):
    cluster, store, _, till = start_editing_shop(start_cluster, add_store, node_count=3)
    office, isolated = (connect_with_token(cluster, index) for index in (0, 2))
    store.set_links(2)
    wait_for_rows(till, "SELECT gateway FROM system.outbox", [(store.links[2].address,)])
    partition_cluster(cluster, [2], isolated, office)
    isolated.execute("INSERT INTO items VALUES (3, 1)")
    wait_for_rows(till, "SELECT count(*) FROM local.items", [(3,)])
    till.execute("INSERT INTO sales VALUES (1, 17, 1)")
    wait_for_rows(isolated, "SELECT count(*) FROM sales", [(1,)])
    store.set_links(0, 1)
    office.execute("UPDATE items SET price = 9 WHERE item_id = 1")
    query = "SELECT price FROM local.items WHERE item_id = 1"
    wait_for_rows(till, query, [(9,)])
    assert list_sale_ids(till, "local.sales") == [1]
    till.execute("UPDATE stock SET quantity = 7 WHERE item_id = 1")
    insert_sales(till, [2])
    store.wait_until_forwarded()
    wait_for_rows(office, "SELECT count(*) FROM sales", [(2,)])
    heal_cluster(cluster, isolated, office)
    wait_for_rows(till, "SELECT count(*) FROM local.items", [(3,)])
    assert list_sale_ids(till, "local.sales") == [1, 2]
    assert count_problems(office) == (0, 0)


def test_copy_keeps_its_replicated_rows_at_an_isolated_gateway(start_cluster, add_store):
    cluster, store, _, till = start_shop(start_cluster, add_store, node_count=3)
    office, isolated = (connect_with_token(cluster, index) for index in (0, 2))
    store.set_links(0)
    partition_cluster(cluster, [2], isolated, office)
    office.execute("UPDATE items SET price = 9 WHERE item_id = 1")
    query = "SELECT price FROM local.items WHERE item_id = 1"
    wait_for_rows(till, query, [(9,)])
    # The next rounds tell the store that this cut is replicated.
    for price in range(11, 14):
        office.execute("UPDATE items SET price = %s WHERE item_id = 2", (price,))
        wait_for_rows(till, "SELECT price FROM local.items WHERE item_id = 2", [(price,)])
    store.set_links(2)
    has_error = "SELECT error LIKE 'cannot update the local copy%' FROM system.outbox"
    wait_for_rows(till, has_error, [(True,)])
    assert fetch_value(till, query) == 9


@pytest.mark.xfail(reason="a known issue")
def test_resident_size_of_a_store_stays_within_its_memory_limit(start_cluster, add_store):
    """The default `memory_limit_mib` is 128. VmHWM includes the mapped pages of the executable."""
    _, store, _, till = start_shop(start_cluster, add_store)
    store.set_links()
    for first_id in range(0, 50_000, 1000):
        insert_sales(till, range(first_id, first_id + 1000))
    assert fetch_rows(till, REVENUE) == [(1, 125_000)]
    store.set_links(0)
    store.wait_until_forwarded()
    status = read_process_file(store.process.pid, "status")
    peak_mib = int(status.split("VmHWM:")[1].split()[0]) // 1024
    assert peak_mib <= 128, f"peak_mib={peak_mib}"
