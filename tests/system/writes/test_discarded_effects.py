"""An acknowledged operation takes effect or is listed as a conflict."""

import pytest
from support.cluster import fetch_rows, fetch_value, start_small_cluster
from support.conflicts import assert_value_is_current_or_listed, list_lost_values
from support.connections import WAIT_UNTIL_VISIBLE, connect_with_token
from support.datasets import CREATE_ITEM_PRICES
from support.network_faults import cut_off_last_node
from support.node_states import wait_for_unavailable_count

CREATE_STOCK = "CREATE TABLE stock (id int PRIMARY KEY, name text, quantity int)"


def heal_cluster(cluster, *writers):
    """Heal the network partition, and wait until every node shows the commits of `writers`."""
    cluster.heal_partition()
    for index in range(cluster.node_count):
        wait_for_unavailable_count(cluster, index, 0)
    for writer in writers:
        writer.execute(WAIT_UNTIL_VISIBLE)


def check_insert_after_an_ineffective_update(start_cluster, is_update_concurrent):
    cluster = start_small_cluster(
        start_cluster, CREATE_ITEM_PRICES, "INSERT INTO items VALUES (1, 5)"
    )
    inserter, updater, remote_inserter = (connect_with_token(cluster, index) for index in range(3))
    cut_off_last_node(cluster)
    if is_update_concurrent:
        updater.execute("BEGIN; UPDATE items SET price = 9 WHERE id = 1")
    inserter.execute("DELETE FROM items WHERE id = 1")
    remote_inserter.execute("INSERT INTO items VALUES (1, 4)")
    if is_update_concurrent:
        updater.execute("COMMIT")
        updater.execute(WAIT_UNTIL_VISIBLE)
    assert inserter.execute("INSERT INTO items VALUES (1, 6) ON CONFLICT DO NOTHING").rowcount == 1
    assert fetch_rows(inserter, "TABLE items") == [(1, 6)]
    heal_cluster(cluster, inserter, updater, remote_inserter)
    assert_value_is_current_or_listed(inserter, "items", "price", 1, 6)


def test_insert_after_an_ineffective_update_is_kept_or_listed(start_cluster):
    """The UPDATE finds its row deleted, until an earlier INSERT arrives from the cut-off node."""
    check_insert_after_an_ineffective_update(start_cluster, is_update_concurrent=True)


def test_insert_after_an_ineffective_update_is_kept_or_listed_control(start_cluster):
    check_insert_after_an_ineffective_update(start_cluster, is_update_concurrent=False)


def check_concurrent_merges(start_cluster, amounts):
    cluster = start_small_cluster(start_cluster, CREATE_STOCK)
    writers = [connect_with_token(cluster, index) for index in range(2)]
    for writer, amount in zip(writers, amounts, strict=False):
        writer.execute(f"""BEGIN; MERGE INTO stock USING (VALUES (1, {amount})) AS delivery (id, quantity) ON stock.id = delivery.id
            WHEN MATCHED THEN UPDATE SET quantity = stock.quantity + delivery.quantity
            WHEN NOT MATCHED THEN INSERT (id, quantity) VALUES (delivery.id, delivery.quantity)""")
    for writer in writers:
        writer.execute("COMMIT")
        writer.execute(WAIT_UNTIL_VISIBLE)
    quantity, lost_quantities = (
        fetch_value(writers[0], "SELECT quantity FROM stock"),
        list_lost_values(writers[0], "quantity"),
    )
    assert quantity == sum(amounts) or lost_quantities, (
        f"deliveries of {amounts} give quantity={quantity}, and system.conflicts is empty"
    )


def test_concurrent_merges_of_a_new_key_count_or_are_listed(start_cluster):
    check_concurrent_merges(start_cluster, amounts=[3, 3])


def test_concurrent_merges_of_a_new_key_count_or_are_listed_control(start_cluster):
    check_concurrent_merges(start_cluster, amounts=[3, 4])


def check_upserted_increment(start_cluster, initial_quantity):
    cluster = start_small_cluster(start_cluster, CREATE_STOCK)
    till, office = (connect_with_token(cluster, index) for index in range(2))
    till.execute("BEGIN")
    upsert = """INSERT INTO stock (id, quantity) VALUES (1, 5)
        ON CONFLICT (id) DO UPDATE SET quantity = stock.quantity + excluded.quantity RETURNING quantity"""
    assert fetch_value(till, upsert) == 5
    office.execute(f"INSERT INTO stock VALUES (1, 'tea', {initial_quantity})")
    office.execute(WAIT_UNTIL_VISIBLE)
    till.execute("COMMIT")
    assert_value_is_current_or_listed(till, "stock", "quantity", 1, 5)


def test_upserted_increment_beside_a_concurrent_null_counts_or_is_listed(start_cluster):
    check_upserted_increment(start_cluster, initial_quantity="NULL")


def test_upserted_increment_beside_a_concurrent_null_counts_or_is_listed_control(start_cluster):
    check_upserted_increment(start_cluster, initial_quantity=0)


@pytest.mark.parametrize(
    "read",
    ["UPDATE stock SET quantity = quantity + 1 WHERE id = 1", "SELECT * FROM stock WHERE id = 1"],
)
def test_equal_inserts_after_reads_of_no_row_are_listed(start_cluster, read):
    cluster = start_small_cluster(start_cluster, CREATE_STOCK)
    writers = [connect_with_token(cluster, index) for index in range(2)]
    for writer in writers:
        writer.execute(f"BEGIN; {read}; INSERT INTO stock VALUES (1, 'tea', 1)")
    for writer in writers:
        writer.execute(f"COMMIT; {WAIT_UNTIL_VISIBLE}")
    assert list_lost_values(writers[0], "quantity") == [1]


@pytest.mark.parametrize(
    ("first", "second", "lost_value"),
    [("NULL", "level + 5", 5), ("'NaN'", "level + 5", 5), ("level + 5", "level + 'Infinity'", 15)],
)
def test_increment_beside_a_value_that_is_not_finite_is_listed(
    start_cluster, first, second, lost_value
):
    creation = "CREATE TABLE tanks (id int PRIMARY KEY, level float8)"
    cluster = start_small_cluster(start_cluster, creation, "INSERT INTO tanks VALUES (1, 10)")
    writers = [connect_with_token(cluster, index) for index in range(2)]
    for writer, value in zip(writers, [first, second], strict=True):
        writer.execute(f"BEGIN; UPDATE tanks SET level = {value} WHERE id = 1")
    for writer in writers:
        writer.execute(f"COMMIT; {WAIT_UNTIL_VISIBLE}")
    assert list_lost_values(writers[0], "level") == [lost_value]


def test_assignment_of_a_failed_increment_stays_listed_after_a_late_delivery(start_cluster):
    """The reservation fails in the cut of the last update, and applies once the delivery has arrived."""
    creation = (
        "CREATE TABLE stock (id int PRIMARY KEY, name text, quantity int CHECK (quantity >= 0))"
    )
    cluster = start_small_cluster(
        start_cluster, creation, "INSERT INTO stock VALUES (1, 'tea', 10)"
    )
    seller, reserver, supplier = (connect_with_token(cluster, index) for index in range(3))
    cut_off_last_node(cluster)
    supplier.execute("UPDATE stock SET quantity = quantity + 20 WHERE id = 1")
    reserver.execute(
        "BEGIN; UPDATE stock SET quantity = quantity - 8, name = 'reserved' WHERE id = 1"
    )
    seller.execute(f"UPDATE stock SET quantity = quantity - 8 WHERE id = 1; {WAIT_UNTIL_VISIBLE}")
    reserver.execute(f"COMMIT; {WAIT_UNTIL_VISIBLE}")
    assert fetch_rows(seller, "TABLE stock") == [(1, "tea", 2)]
    seller.execute("UPDATE stock SET name = 'chai' WHERE id = 1")
    heal_cluster(cluster, seller, supplier)
    assert fetch_rows(seller, "TABLE stock") == [(1, "chai", 14)]
    assert list_lost_values(seller, "name") == ["reserved"]
