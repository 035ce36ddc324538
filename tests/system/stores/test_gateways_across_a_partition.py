"""Two gateways that cannot reach each other take transactions of stores."""

import os
import shutil
import threading

import pytest
from support.cluster import fetch_rows
from support.conflicts import count_conflicts_by_kind
from support.connections import (
    connect_with_token,
    poll_predicate,
    record_warnings,
    run_all_until_visible,
)
from support.shops import REJECTIONS, TABLES, start_shop
from support.stores import list_sale_ids, wait_for_rows, wait_until_complete


def start_partitioned_shop(start_cluster, start_store, **options):
    """Return the cluster, its store at the cut-off node n0, connections to both sides, and a till's."""
    cluster, store, _, till = start_shop(start_cluster, start_store, 3, **options)
    minority, majority = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    wait_until_complete(majority)
    cluster.partition_nodes(0)
    wait_for_rows(minority, "SELECT count(*) FROM system.nodes WHERE state = 'down'", [(2,)])
    return cluster, store, minority, majority, till


def heal_partition(cluster, minority, majority):
    minority.execute("INSERT INTO items VALUES (100, 1)")
    cluster.heal_partition()
    wait_for_rows(majority, "SELECT price FROM items WHERE item_id = 100", [(1,)])


def format_sales(row_count):
    """Return an INSERT that reads no table, with the ids from 1 to `row_count`."""
    return "INSERT INTO sales VALUES " + ", ".join(f"({id + 1}, 17)" for id in range(row_count))


STOCK_UPDATE = "UPDATE stock SET quantity = quantity - 1 WHERE item_id = 1"
SALE_STATEMENTS = {
    "one_row": format_sales(1),
    "do_nothing": format_sales(1) + " ON CONFLICT DO NOTHING",
    "with_edit": f"{format_sales(1)}; {STOCK_UPDATE}",
    "blocks": format_sales(10_000),
}


@pytest.mark.parametrize("statement", SALE_STATEMENTS.values(), ids=SALE_STATEMENTS)
def test_second_copy_restores_no_deleted_sale(start_cluster, start_store, statement):
    cluster, store, minority, majority, till = start_partitioned_shop(start_cluster, start_store)
    till.execute(statement)
    till.execute("INSERT INTO sales VALUES (0, 17)")
    wait_for_rows(minority, "SELECT sale_id FROM sales WHERE sale_id = 0", [(0,)])
    deleted_count = minority.execute("DELETE FROM sales WHERE sale_id > 0").rowcount
    store.set_links(1)
    store.wait_until_forwarded()
    heal_partition(cluster, minority, majority)
    wait_until_complete(majority)
    assert list_sale_ids(majority) == [0]
    assert count_conflicts_by_kind(majority) == {"skipped_insert": deleted_count}
    wait_for_rows(till, "SELECT sale_id FROM local.sales", [(0,)])


def test_erasure_warns_about_the_second_copy_of_a_deleted_sale(start_cluster, start_store):
    cluster, store, minority, majority, till = start_partitioned_shop(start_cluster, start_store)
    till.execute(format_sales(1))
    wait_for_rows(minority, "SELECT sale_id FROM sales", [(1,)])
    minority.execute("DELETE FROM sales")
    store.set_links(1)
    store.wait_until_forwarded()
    heal_partition(cluster, minority, majority)
    wait_until_complete(majority)
    warnings = record_warnings(majority)
    majority.execute("VACUUM")
    assert any("sales" in warning for warning in warnings), warnings
    cluster.restart_nodes(2)
    office = connect_with_token(cluster, 2)
    wait_until_complete(office)
    assert list_sale_ids(office) == []


@pytest.mark.parametrize("case", ["one_row", "with_edit"])
def test_new_connection_inserts_a_key_whose_deletion_is_visible(start_cluster, start_store, case):
    _, store, office, till = start_shop(start_cluster, start_store)
    store.set_links()
    till.execute(SALE_STATEMENTS[case])
    run_all_until_visible(office, "INSERT INTO sales VALUES (1, 17, 5)", "DELETE FROM sales")
    store.set_links(0)
    store.wait_until_forwarded()
    wait_for_rows(office, "SELECT sale_id, quantity FROM sales", [(1, 1)])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a table with only inserts has no stamps"
)
def test_second_copy_of_an_insert_after_a_read_is_no_conflict(start_cluster, start_store):
    cluster, store, minority, majority, till = start_partitioned_shop(start_cluster, start_store)
    till.execute("INSERT INTO sales SELECT count(*), 17 FROM local.sales")
    wait_for_rows(minority, "SELECT sale_id FROM sales", [(0,)])
    store.set_links(1)
    store.wait_until_forwarded()
    heal_partition(cluster, minority, majority)
    assert fetch_rows(majority, "SELECT kind FROM system.conflicts") == []


@pytest.mark.parametrize("order", ["applied_first", "rejected_first", "restart"])
def test_transaction_is_not_both_applied_and_rejected(start_cluster, start_store, order):
    cluster, store, minority, majority, till = start_partitioned_shop(start_cluster, start_store)
    store.set_links()
    with till.transaction():
        till.execute("INSERT INTO sales VALUES (1, 17, 1, %s)", [os.urandom(4000).hex()])
        till.execute("INSERT INTO payments VALUES (1, 17, 50)")
    majority.execute("REVOKE INSERT ON payments FROM store_17")
    outcomes = [(0, minority, "payments"), (1, majority, "system.store_rejections")]
    for gateway, connection, table in reversed(outcomes) if order == "rejected_first" else outcomes:
        # The store gets no receipt, and so sends the transaction to both gateways.
        store.kill()
        store.set_links(gateway)
        store.links[gateway].large_request = threading.Event()
        store.start()
        wait_for_rows(connection, f"SELECT count(*) FROM {table}", [(1,)])
    if order == "restart":
        cluster.restart_nodes(0)
        minority = connect_with_token(cluster, 0)
    store.set_links()
    heal_partition(cluster, minority, majority)
    wait_for_rows(majority, REJECTIONS, [], 15 if order == "restart" else 120)
    assert list_sale_ids(majority, "payments") == [1]


def test_restart_keeps_a_rejection_between_applied_transactions(start_cluster, start_store):
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    for table in ("sales", "payments", "sales", "payments"):
        till.execute(f"INSERT INTO {table} SELECT count(*), 17 FROM local.sales")
    cluster.run_statements("REVOKE INSERT ON payments FROM store_17")
    store.set_links(0)
    wait_for_rows(cluster.connect(), "SELECT count(*) FROM system.store_rejections", [(2,)])
    store.kill()
    cluster.restart_nodes(0)
    office = cluster.connect()
    assert not poll_predicate(lambda: len(fetch_rows(office, REJECTIONS)) != 2, 5)


@pytest.mark.xfail(strict=True, reason="the replay of a deletion has no condition on the owner")
def test_deletion_does_not_reach_a_concurrent_row_of_another_store(start_cluster, start_store):
    cluster, store, minority, majority, till = start_partitioned_shop(
        start_cluster, start_store, grants=["INSERT, DELETE ON sales"]
    )
    majority.execute("INSERT INTO sales VALUES (1, 18)")
    till.execute("INSERT INTO sales VALUES (1, 17), (2, 17); DELETE FROM sales WHERE sale_id = 1")
    wait_for_rows(minority, "SELECT sale_id FROM sales", [(2,)])
    heal_partition(cluster, minority, majority)
    store.wait_until_forwarded()
    wait_until_complete(majority)
    assert fetch_rows(majority, "SELECT store_id FROM sales WHERE sale_id = 1") == [(18,)]


@pytest.mark.xfail(strict=False, reason="an old disk does not know its later transactions")
def test_sale_after_an_old_disk_is_not_visible_before_an_earlier_one(
    start_cluster, start_store, tmp_path
):
    _, store, minority, _, _ = start_partitioned_shop(start_cluster, start_store)
    store.kill()
    old_disk = shutil.copytree(store.data_directory, tmp_path / "old_disk")
    store.set_links(1)
    store.start().execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    store.kill()
    shutil.rmtree(store.data_directory)
    shutil.copytree(old_disk, store.data_directory)
    store.set_links(0)
    store.start().execute("INSERT INTO sales VALUES (2, 17)")
    assert not poll_predicate(lambda: list_sale_ids(minority) == [2], 30)


def test_update_of_many_owners_does_not_reach_a_concurrent_row(start_cluster, start_store):
    publication = """CREATE PUBLICATION shop FOR TABLE items,
        sales WHERE (current_store() IN (store_id, quantity))"""
    cluster, store, minority, majority, till = start_partitioned_shop(
        start_cluster, start_store, setup=(*TABLES, publication), grants=["INSERT, UPDATE ON sales"]
    )
    majority.execute("INSERT INTO sales VALUES (1, 18, 1, 'written by 18')")
    till.execute("INSERT INTO sales SELECT id, 17, id FROM generate_series(1, 1100) AS id")
    till.execute("UPDATE sales SET note = 'updated by 17'")
    wait_for_rows(minority, "SELECT count(note) FROM sales", [(1100,)])
    heal_partition(cluster, minority, majority)
    store.wait_until_forwarded()
    wait_until_complete(majority)
    query = "SELECT store_id, note FROM sales WHERE sale_id = 1"
    assert fetch_rows(majority, query) == [(18, "written by 18")]
