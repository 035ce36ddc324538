"""Updates, deletions and upserts at a store count once, and what they overwrite is listed."""

import os
import shutil
import threading

import pytest
from support.cluster import fetch_rows, fetch_value, pause_node, wait_until
from support.connections import capture_error, connect_with_token
from support.node_states import count_nodes
from support.stores import (
    STOCK_SETUP,
    TIMEOUT_SECONDS,
    count_problems,
    start_editing_shop,
    wait_for_rows,
    wait_until_complete,
)

STOCK = "SELECT item_id, quantity, label FROM {}stock WHERE store_id = 17 ORDER BY 1"
CONFLICTS = (
    """SELECT kind, primary_key::text, lost_values::text FROM system.conflicts ORDER BY 2, 1"""
)
REJECTIONS = "SELECT error_code, is_applied FROM system.store_rejections ORDER BY sequence"


def sell_item(till, item_id, quantity=1):
    statement = "UPDATE stock SET quantity = quantity - %s WHERE store_id = 17 AND item_id = %s"
    assert till.execute(statement, (quantity, item_id)).rowcount == 1


def check_stock(office, till, expected_rows):
    """Wait until the cluster and the local copy have `expected_rows`."""
    wait_until_complete(office)
    assert fetch_rows(office, STOCK.format("")) == expected_rows
    update_time = fetch_value(till, "SELECT now()::text")
    query = f"SELECT copy_updated_at > '{update_time}' FROM system.outbox"
    wait_for_rows(till, query, [(True,)])
    wait_for_rows(till, STOCK.format("local."), expected_rows)


def test_offline_edits_are_read_at_once_and_survive_a_kill(start_cluster, add_store):
    _, store, office, till = start_editing_shop(start_cluster, add_store)
    store.set_links()
    sell_item(till, 1, 3)
    with till.transaction():
        till.execute("UPDATE local.stock SET label = upper(label) WHERE quantity > 50")
        till.execute("DELETE FROM stock WHERE item_id = 2")
        assert fetch_value(till, "SELECT count(*) FROM local.stock") == 2
    with till.transaction(force_rollback=True):
        till.execute("DELETE FROM local.stock")
    upsert = """INSERT INTO stock VALUES (current_store(), %s, 5, 'new') ON CONFLICT (store_id, item_id)
        DO UPDATE SET quantity = stock.quantity + excluded.quantity RETURNING quantity"""
    assert [fetch_value(till, upsert, (item_id,)) for item_id in [3, 4, 4, 2]] == [105, 5, 10, 5]
    expected_rows = [(1, 97, "TEA"), (2, 5, "new"), (3, 105, "RICE"), (4, 10, "new")]
    assert fetch_rows(till, STOCK.format("local.")) == expected_rows
    store.kill()
    till = store.start()
    assert fetch_rows(till, STOCK.format("local.")) == expected_rows
    till.execute("UPDATE stock SET label = 'chai', quantity = 9 WHERE item_id = 1")
    store.set_links(0)
    check_stock(office, till, [(1, 9, "chai"), *expected_rows[1:]])
    assert fetch_rows(office, "SELECT sum(quantity) FROM stock WHERE store_id = 18") == [(300,)]
    assert count_problems(office) == (0, 0)


def test_overwritten_values_are_conflicts(start_cluster, add_store):
    _, store, office, till = start_editing_shop(start_cluster, add_store)
    store.set_links()
    till.execute("UPDATE stock SET label = 'store' WHERE item_id = 1")
    till.execute("DELETE FROM stock WHERE item_id = 2")
    sell_item(till, 3, 60)
    sell_item(till, 1, 10)
    office.execute(
        "UPDATE stock SET label = 'office', quantity = quantity - 50 WHERE store_id = 17"
    )
    store.set_links(0)
    check_stock(office, till, [(1, 40, "store"), (3, 50, "office")])
    conflicts = fetch_rows(office, CONFLICTS)
    assert [kind for kind, _, _ in conflicts] == [
        "concurrent_update",
        "concurrent_delete",
        "failed_increment",
    ]
    assert "office" in conflicts[0][2] and "office" in conflicts[1][2] and "-60" in conflicts[2][2]
    # The store has now seen these values.
    till.execute("UPDATE stock SET label = 'seen'")
    check_stock(office, till, [(1, 40, "seen"), (3, 50, "seen")])
    assert fetch_rows(office, CONFLICTS) == conflicts


def test_increments_do_not_hide_an_unseen_value(start_cluster, add_store):
    _, store, office, till = start_editing_shop(start_cluster, add_store)
    store.set_links()
    office.execute("UPDATE stock SET quantity = 500 WHERE store_id = 17 AND item_id = 1")
    for _ in range(3):
        sell_item(till, 1)
        store.kill()  # The entries of each boot get a commit of their own.
        till = store.start()
    till.execute("UPDATE stock SET quantity = 7 WHERE item_id = 1")
    store.set_links(0)
    wait_until_complete(office)
    [(kind, _, lost_values)] = fetch_rows(office, CONFLICTS)
    assert kind == "concurrent_update" and "497" in lost_values


@pytest.mark.parametrize("event", ["changes", "reload", "restart"])
@pytest.mark.parametrize(
    ("first_edit", "second_edit"),
    [
        ("UPDATE stock SET label = 'first'", "UPDATE stock SET label = 'second'"),
        ("UPDATE stock SET label = 'first'", "DELETE FROM stock"),
        ("DELETE FROM stock", None),
    ],
    ids=["update", "delete", "upsert"],
)
def test_value_that_a_rejected_edit_has_hidden_is_listed(
    start_cluster, add_store, first_edit, second_edit, event
):
    cluster, store, office, till = start_editing_shop(start_cluster, add_store)
    store.links[0].drops_large_requests = True
    with till.transaction():
        till.execute(f"{first_edit} WHERE item_id = 1")
        till.execute("INSERT INTO sales VALUES (1, 17, 1, 1, %s)", (os.urandom(4000).hex(),))
    office.execute("UPDATE stock SET label = 'office' WHERE store_id = 17 AND item_id < 3")
    if event == "reload":
        office.execute("ALTER TABLE stock ADD note text")
        wait_for_rows(till, "SELECT count(note) FROM local.stock", [(0,)])
    wait_for_rows(till, "SELECT item_id FROM local.stock WHERE label = 'office'", [(2,)])
    store.set_links()
    if event == "restart":
        store.kill()
        till = store.start()
    upsert = """INSERT INTO stock VALUES (17, 1, 5, 'second')
        ON CONFLICT (store_id, item_id) DO UPDATE SET label = 'second'"""
    till.execute(f"{second_edit} WHERE item_id = 1" if second_edit else upsert)
    till.execute("UPDATE stock SET label = 'seen' WHERE item_id = 2")
    cluster.run_statements("REVOKE INSERT ON sales FROM store_17")
    store.set_links(0)
    wait_until_complete(office)

    assert fetch_rows(office, REJECTIONS) == [("42501", False)]
    query = """SELECT primary_key::jsonb ->> 'item_id', lost_values::jsonb ->> 'label'
        FROM system.conflicts ORDER BY 2"""
    # An upsert that has found no row at the store also loses the quantity that it has inserted there.
    assert fetch_rows(office, query) == [("1", "office")] + [("1", None)] * (second_edit is None)


def test_lost_update_between_two_tills_is_a_conflict(start_cluster, add_store):
    _, store, office, till = start_editing_shop(start_cluster, add_store)
    store.set_links()
    with till.transaction():
        quantity = fetch_value(till, "SELECT quantity FROM local.stock WHERE item_id = 1")
        sell_item(store.connect(), 1, 30)
        till.execute("UPDATE stock SET quantity = %s WHERE item_id = 1", (quantity - 1,))
    store.set_links(0)
    wait_until_complete(office)
    [(kind, _, lost_values)] = fetch_rows(office, CONFLICTS)
    assert kind == "concurrent_update" and "70" in lost_values


@pytest.mark.parametrize("fault", ["same_gateway", "other_gateway", "killed_store"])
def test_increment_with_a_lost_acknowledgement_counts_once(start_cluster, add_store, fault):
    cluster, store, office, till = start_editing_shop(start_cluster, add_store, node_count=3)
    store.set_links(0)
    store.wait_until_forwarded()
    store.links[0].large_request = threading.Event()
    with till.transaction():
        sell_item(till, 1)
        till.execute("INSERT INTO sales VALUES (1, 17, 1, 1, %s)", (os.urandom(4000).hex(),))
    wait_for_rows(office, "SELECT count(*) FROM sales", [(1,)])
    store.set_links()
    if fault == "killed_store":
        store.kill()
        till = store.start()
    sell_item(till, 1)
    store.set_links(0 if fault == "same_gateway" else 1)
    check_stock(
        connect_with_token(cluster, 2), till, [(1, 98, "tea"), (2, 100, "milk"), (3, 100, "rice")]
    )
    assert count_problems(office) == (0, 0)


@pytest.mark.parametrize("fault", ["partition", "erasure", "lost_disk"])
def test_edits_that_two_gateways_commit_count_once(start_cluster, add_store, fault):
    cluster, store, _, till = start_editing_shop(start_cluster, add_store, node_count=3)
    store.set_links(0)
    store.wait_until_forwarded()
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2, TIMEOUT_SECONDS)
    sell_item(till, 1)
    till.execute("DELETE FROM stock WHERE item_id = 2")
    till.execute("INSERT INTO stock VALUES (17, 2, 5, 'again'), (17, 4, 1, 'gone')")
    wait_for_rows(
        connect_with_token(cluster, 0), "SELECT label FROM stock WHERE item_id = 4", [("gone",)]
    )
    if fault == "lost_disk":
        cluster.kill_nodes(0)
        shutil.rmtree(cluster.nodes[0]["data_directory"])
    store.set_links(1)
    sell_item(till, 2)
    till.execute("DELETE FROM stock WHERE item_id = 4")
    office = connect_with_token(cluster, 2)
    expected_rows = [(1, 99, "tea"), (2, 4, "again"), (3, 100, "rice")]
    wait_for_rows(office, STOCK.format(""), expected_rows)
    cluster.heal_partition()
    cluster.start_nodes()
    wait_for_rows(
        office, "SELECT sum(unreplicated_commits), count(*) FROM system.replication", [(0, 3)]
    )
    if fault == "erasure":
        office.execute("VACUUM")
    check_stock(office, till, expected_rows)
    assert fetch_rows(connect_with_token(cluster, 0), STOCK.format("")) == expected_rows
    assert count_problems(office) == (0, 0)


def test_paused_gateway_repeats_nothing(start_cluster, add_store):
    cluster, store, _, till = start_editing_shop(start_cluster, add_store, node_count=3)
    store.set_links(0)
    store.wait_until_forwarded()
    office = connect_with_token(cluster, 2)
    expected_rows = [(1, 99, "tea"), (2, 100, "milk"), (3, 100, "rice")]
    with pause_node(cluster, 0):
        store.set_links(0, 1)
        # Unless the store already awaits a receipt, its next batch waits in the socket of n0.
        sell_item(till, 1)
        till.execute("INSERT INTO stock VALUES (17, 4, 1, 'gone')")
        wait_for_rows(office, "SELECT count(*) FROM stock WHERE item_id = 4", [(1,)])
        till.execute("DELETE FROM stock WHERE item_id = 4")
        wait_for_rows(office, STOCK.format(""), expected_rows)
    wait_for_rows(
        office, "SELECT sum(unreplicated_commits), count(*) FROM system.replication", [(0, 3)]
    )
    check_stock(office, till, expected_rows)
    assert count_problems(office) == (0, 0)


def test_old_disk_repeats_no_edit_and_lists_what_it_has_forgotten(
    start_cluster, add_store, tmp_path
):
    _, store, office, till = start_editing_shop(start_cluster, add_store)
    store.set_links()
    sell_item(till, 1)
    store.kill()
    old_disk = shutil.copytree(store.data_directory, tmp_path / "old_disk")
    store.set_links(0)
    till = store.start()
    till.execute("UPDATE stock SET quantity = quantity - 10, label = 'forgotten' WHERE item_id = 1")
    wait_until_complete(office)
    store.kill()
    shutil.rmtree(store.data_directory)
    shutil.copytree(old_disk, store.data_directory)
    store.set_links()
    till = store.start()
    sell_item(till, 1, 20)  # It has the sequence of the forgotten edit.
    store.kill()
    till = store.start()
    till.execute("UPDATE stock SET label = 'last' WHERE item_id = 1")
    store.set_links(0)
    check_stock(office, till, [(1, 69, "last"), (2, 100, "milk"), (3, 100, "rice")])
    [(kind, _, lost_values)] = fetch_rows(office, CONFLICTS)
    assert kind == "concurrent_update" and "forgotten" in lost_values


def test_store_refuses_edits_outside_its_privileges_and_filter(start_cluster, add_store):
    _, _, office, till = start_editing_shop(start_cluster, add_store)
    for statement, error_code in [
        ("UPDATE items SET price = 0", "42501"),
        ("DELETE FROM items", "42501"),
        (
            "INSERT INTO stock VALUES (18, 1, 0, '') ON CONFLICT (store_id, item_id) DO UPDATE SET quantity = 0",
            "42501",
        ),
        ("DELETE FROM payments", "0A000"),
        ("UPDATE stock SET item_id = 9 WHERE item_id = 1", "0A000"),
        ("UPDATE stock SET quantity = quantity - 101", "23514"),
    ]:
        assert capture_error(till, statement).sqlstate == error_code, statement
    till.execute("INSERT INTO sales VALUES (1, 17, 1)")
    assert capture_error(till, "UPDATE sales SET store_id = 18").sqlstate == "42501"
    assert till.execute("DELETE FROM stock WHERE store_id = 18 AND item_id = 1").rowcount == 0
    wait_until_complete(office)
    assert fetch_value(office, "SELECT sum(quantity) FROM stock") == 600
    assert count_problems(office) == (0, 0)


def test_gateway_rejects_edits_of_other_rows_and_keeps_them_as_sql(start_cluster, add_store):
    cluster, store, office, till = start_editing_shop(start_cluster, add_store)
    office.execute("INSERT INTO sales VALUES (1, 17, 1), (2, 17, 1), (3, 17, 1)")
    wait_for_rows(till, "SELECT count(*) FROM local.sales", [(3,)])
    store.set_links()
    upsert = "INSERT INTO sales VALUES (4, 17, 1) ON CONFLICT (sale_id) DO UPDATE SET quantity = sales.quantity + 7"
    for statement in [
        "UPDATE sales SET quantity = quantity + 1, note = 'it''s' WHERE sale_id = 1",
        "DELETE FROM sales WHERE sale_id = 2",
        upsert,
        "UPDATE sales SET quantity = 3 WHERE sale_id = 3",
        "INSERT INTO sales VALUES (5, 17, 1); UPDATE sales SET quantity = 5 WHERE sale_id = 5",
        "UPDATE stock SET quantity = 0 WHERE item_id = 1; DELETE FROM stock WHERE item_id = 2",
    ]:
        till.execute(statement)
    cluster.run_statements(
        "UPDATE sales SET store_id = 18 WHERE sale_id < 3",
        "INSERT INTO sales VALUES (4, 18, 1)",
        "REVOKE DELETE ON stock FROM store_17",
    )
    store.set_links(0)
    check_stock(office, till, [(1, 100, "tea"), (2, 100, "milk"), (3, 100, "rice")])
    sales = "SELECT sale_id, quantity, note FROM {} ORDER BY 1"
    assert fetch_rows(office, sales.format("sales")) == [
        (1, 1, None),
        (2, 1, None),
        (3, 3, None),
        (4, 1, None),
        (5, 5, None),
    ]
    assert fetch_rows(till, sales.format("local.sales")) == [(3, 3, None), (5, 5, None)]
    assert fetch_rows(office, REJECTIONS) == [("42501", False)] * 4
    for (statements,) in fetch_rows(office, "SELECT statements FROM system.store_rejections"):
        office.execute(statements)
    assert fetch_rows(office, sales.format("sales")) == [
        (1, 2, "it's"),
        (3, 3, None),
        (4, 8, None),
        (5, 5, None),
    ]
    check_stock(office, till, [(1, 0, "tea"), (3, 100, "rice")])


def test_update_does_not_reach_a_concurrent_row_of_another_store(start_cluster, add_store):
    cluster, store, _, till = start_editing_shop(start_cluster, add_store, node_count=3)
    store.set_links(1)
    store.wait_until_forwarded()
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2, TIMEOUT_SECONDS)
    connect_with_token(cluster, 0).execute("INSERT INTO sales VALUES (1, 18, 1)")
    till.execute("INSERT INTO sales VALUES (1, 17, 1)")
    till.execute("UPDATE sales SET quantity = quantity + 5")
    office = connect_with_token(cluster, 2)
    wait_for_rows(office, "SELECT store_id, quantity FROM sales", [(17, 6)])
    cluster.heal_partition()
    wait_for_rows(office, "SELECT store_id, quantity FROM sales", [(18, 1)])
    assert [row[0] for row in fetch_rows(office, CONFLICTS)] == ["missing_row", "skipped_insert"]
    wait_for_rows(till, "SELECT * FROM local.sales", [])


@pytest.mark.parametrize(
    ("statements", "expected_rows", "expected_conflicts", "expected_rejections"),
    [
        (
            ["ALTER TABLE stock RENAME label TO title", "ALTER TABLE stock ADD label text"],
            [(1, 97, "new", None), (3, 100, "rice", None)],
            [],
            [],
        ),
        (["ALTER TABLE stock DROP label"], [(1, 97), (3, 100)], [], [("42703", True)]),
        (
            ["ALTER TABLE stock ALTER quantity TYPE numeric(12, 2)"],
            [(1, 97, "new"), (3, 100, "rice")],
            ["concurrent_update", "concurrent_delete"],
            [],
        ),
        (["TRUNCATE stock"], [], ["missing_row"], []),
        (["DROP TABLE stock", STOCK_SETUP[0]], [], [], [("42501", False)] * 2),
    ],
    ids=["renamed", "dropped", "copied", "truncated", "replaced"],
)
def test_ddl_while_offline_loses_no_edit(
    start_cluster, add_store, statements, expected_rows, expected_conflicts, expected_rejections
):
    cluster, store, office, till = start_editing_shop(start_cluster, add_store)
    store.set_links()
    till.execute("UPDATE stock SET quantity = quantity - 3, label = 'new' WHERE item_id = 1")
    till.execute("DELETE FROM stock WHERE item_id = 2")
    cluster.run_statements(*statements)
    store.set_links(0)
    wait_until_complete(office)
    rows = fetch_rows(office, "SELECT * FROM stock WHERE store_id = 17 ORDER BY item_id")
    assert [row[1:] for row in rows] == expected_rows
    assert [row[0] for row in fetch_rows(office, CONFLICTS)] == expected_conflicts
    assert fetch_rows(office, REJECTIONS) == expected_rejections
    wait_for_rows(till, "SELECT * FROM local.stock ORDER BY item_id", rows)


def test_store_without_a_copy_refuses_edits(start_cluster, add_store):
    _, store, _, _ = start_editing_shop(start_cluster, add_store)
    store.set_links()
    store.kill()
    shutil.rmtree(store.data_directory / "local_copy")
    till = store.start()
    with till.transaction():
        till.execute("INSERT INTO sales VALUES (1, 17, 1) ON CONFLICT DO NOTHING")
        statement = "DELETE FROM stock WHERE store_id = 17 AND item_id = 1"
        assert capture_error(till, statement).sqlstate == "55000"


def test_receipt_row_is_replaced_so_that_an_erasure_reclaims_it(start_cluster, add_store):
    _, store, office, till = start_editing_shop(start_cluster, add_store)
    other_till = store.connect()
    store.set_links()
    for index in range(260):  # Each lost update needs a commit, and so a receipt.
        with till.transaction():
            till.execute("UPDATE stock SET label = %s WHERE item_id = 1", (str(index),))
            other_till.execute("UPDATE stock SET label = 'lost' WHERE item_id = 1")
    store.set_links(0)
    receipts = "SELECT connection_id FROM rumordb_stores.receipts WHERE applied_sequence > 0"
    first_rows = wait_until(lambda: fetch_rows(office, receipts), TIMEOUT_SECONDS)
    wait_until(lambda: first_rows[0] not in fetch_rows(office, receipts), TIMEOUT_SECONDS)
    office.execute("VACUUM")
    check_stock(office, till, [(1, 100, "259"), (2, 100, "milk"), (3, 100, "rice")])
    assert fetch_rows(office, "SELECT DISTINCT table_name FROM system.conflicts") == [("stock",)]


def test_increment_of_a_real_column_is_rounded_once(start_cluster, add_store):
    setup = (
        "CREATE TABLE weights (id int PRIMARY KEY, weight real)",
        "INSERT INTO weights VALUES (1, 2.675), (2, 2.675)",
        "CREATE PUBLICATION shop FOR TABLE weights",
    )
    _, _, office, till = start_editing_shop(start_cluster, add_store, setup=setup, tables="weights")
    statement = "UPDATE weights SET weight = weight - 2.675 WHERE id = {}"
    office.execute(statement.format(1))
    till.execute(statement.format(2))
    expected_weight = fetch_value(office, "SELECT weight FROM weights WHERE id = 1")
    assert fetch_value(till, "SELECT weight FROM local.weights WHERE id = 2") == expected_weight
