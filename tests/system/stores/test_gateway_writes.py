"""The gateway applies each transaction of a store once, or lists it."""

import os
import re
import subprocess
import threading
import time
from contextlib import nullcontext
from pathlib import Path

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, pause_node, wait_until
from support.connections import connect_with_token
from support.shops import REJECTIONS, TABLES, start_shop
from support.stores import list_sale_ids, wait_for_rows


def fetch_kept_values(connection, table):
    """Return a text with the rows of `table`, the lost values of all conflicts, and all rejected statements."""
    queries = [
        f"SELECT * FROM {table}",
        "SELECT lost_values FROM system.conflicts",
        "SELECT statements FROM system.store_rejections",
    ]
    return str([fetch_rows(connection, query) for query in queries])


def check_upsert_keeps_unseen_value(start_cluster, start_store, is_row_aged_out):
    setup = (
        "CREATE TABLE visits (store_id int, customer_id int, seen_at timestamptz, note text, PRIMARY KEY (store_id, customer_id))",
        *(
            ["INSERT INTO visits VALUES (17, 1, now() - interval '30 days', 'allergic to nuts')"]
            if is_row_aged_out
            else []
        ),
        "CREATE PUBLICATION shop FOR TABLE visits WHERE (store_id = current_store() AND seen_at > now() - interval '7 days')",
    )
    cluster, store, office, till = start_shop(
        start_cluster, start_store, 1, setup, ["INSERT, UPDATE ON visits"]
    )
    store.set_links()
    if not is_row_aged_out:
        cluster.run_statements("INSERT INTO visits VALUES (17, 1, now(), 'allergic to nuts')")
    with till.transaction():
        assert fetch_rows(till, "SELECT * FROM local.visits") == []
        till.execute("""INSERT INTO visits VALUES (17, 1, now(), 'new customer')
            ON CONFLICT (store_id, customer_id) DO UPDATE SET seen_at = excluded.seen_at, note = excluded.note""")
    store.set_links(0)
    store.wait_until_forwarded()
    assert "allergic to nuts" in fetch_kept_values(office, "visits")


def test_upsert_lists_value_outside_the_time_filter(start_cluster, start_store):
    check_upsert_keeps_unseen_value(start_cluster, start_store, is_row_aged_out=True)


def test_upsert_lists_value_outside_the_time_filter_control(start_cluster, start_store):
    check_upsert_keeps_unseen_value(start_cluster, start_store, is_row_aged_out=False)


def check_upsert_keeps_value_of_other_till(start_cluster, start_store, is_one_batch):
    _, store, office, first_till = start_shop(start_cluster, start_store)
    second_till = store.connect()
    if is_one_batch:
        store.set_links()
    with second_till.transaction():
        second_till.execute("""INSERT INTO stock VALUES (17, 60, 7, 'second till')
            ON CONFLICT (store_id, item_id) DO UPDATE SET quantity = excluded.quantity, label = excluded.label""")
        first_till.execute("INSERT INTO stock VALUES (17, 60, 5, 'first till')")
        if not is_one_batch:
            store.wait_until_forwarded()
    store.set_links(0)
    store.wait_until_forwarded()
    kept_values = fetch_kept_values(office, "stock")
    assert "first till" in kept_values and "second till" in kept_values


def test_upsert_lists_concurrent_insert_of_another_till(start_cluster, start_store):
    check_upsert_keeps_value_of_other_till(start_cluster, start_store, is_one_batch=True)


def test_upsert_lists_concurrent_insert_of_another_till_control(start_cluster, start_store):
    check_upsert_keeps_value_of_other_till(start_cluster, start_store, is_one_batch=False)


def check_delayed_batch_counts_once(start_cluster, start_store, is_delivered):
    cluster, store, office, till = start_shop(start_cluster, start_store, 3)
    store.wait_until_forwarded()
    link = store.links[0]
    link.stalls_at_large_request, link.close_delay_seconds = True, 1
    with till.transaction():
        till.execute("INSERT INTO sales VALUES (1, 17, 1, %s)", [os.urandom(4000).hex()])
        till.execute("INSERT INTO payments VALUES (1, 17, 50)")
    store.wait_until_forwarded()
    assert not link.is_flowing.is_set() and store.get_status()[1] != link.address, (
        "the store has not left n0"
    )
    wait_until(
        lambda: list_sale_ids(office, "payments") == [1], description="the payment is visible"
    )
    cluster.run_statements("VACUUM FULL payments")
    if not is_delivered:
        link.set_state(False)
    link.is_flowing.set()
    time.sleep(6)
    assert list_sale_ids(office, "payments") == [1]


def test_delayed_batch_counts_once(start_cluster, start_store):
    check_delayed_batch_counts_once(start_cluster, start_store, is_delivered=True)


def test_delayed_batch_counts_once_control(start_cluster, start_store):
    check_delayed_batch_counts_once(start_cluster, start_store, is_delivered=False)


def check_sale_after_truncate_applies(start_cluster, start_store, gateway_index):
    cluster, store, office, till = start_shop(start_cluster, start_store, 3)
    store.set_links(1)
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    store.wait_for_copy_updates()
    cluster.partition_nodes(0)
    office.execute("SET rumordb.session_token = ''")
    wait_until(
        lambda: fetch_value(office, "SELECT state FROM system.nodes WHERE node = 'n0'") == "down",
        description="n0 is down",
    )
    office.execute("TRUNCATE sales")
    wait_until(
        lambda: list_sale_ids(till, "local.sales") == [], 60, "the local copy has the TRUNCATE"
    )
    store.set_links(gateway_index)
    till.execute("INSERT INTO sales VALUES (2, 17)")
    time.sleep(8)
    cluster.heal_partition()
    store.set_links(0, 1, 2)
    store.wait_until_forwarded()
    time.sleep(3)
    conflicts = fetch_rows(office, "SELECT kind, lost_values FROM system.conflicts")
    assert list_sale_ids(office) == [2], f"conflicts: {conflicts}"


def test_sale_after_truncate_applies_at_gateway_that_missed_it(start_cluster, start_store):
    check_sale_after_truncate_applies(start_cluster, start_store, gateway_index=0)


def test_sale_after_truncate_applies_at_gateway_that_missed_it_control(start_cluster, start_store):
    check_sale_after_truncate_applies(start_cluster, start_store, gateway_index=2)


def check_rotation_keeps_late_sale(start_cluster, start_store, is_from_store):
    cluster, store, office, till = start_shop(start_cluster, start_store)
    store.set_links()
    writer = till if is_from_store else cluster.connect()
    writer.execute("BEGIN")
    writer.execute("INSERT INTO sales VALUES (1, 17, 1, 'late sale')")
    if is_from_store:
        writer.execute("COMMIT")
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO old_sales", "CREATE TABLE archive AS SELECT * FROM old_sales"
    )
    if not is_from_store:
        writer.execute("COMMIT")
    store.set_links(0)
    store.wait_until_forwarded()
    cluster.run_statements("DROP TABLE old_sales")
    assert "late sale" in fetch_kept_values(office, "archive")


def test_rotation_lists_late_sale_of_store(start_cluster, start_store):
    check_rotation_keeps_late_sale(start_cluster, start_store, is_from_store=True)


def test_rotation_lists_late_sale_of_store_control(start_cluster, start_store):
    check_rotation_keeps_late_sale(start_cluster, start_store, is_from_store=False)


def check_rejection_delays_no_later_sale(start_cluster, start_store, has_ddl):
    publication = "CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store() AND quantity < 100)"
    _cluster, store, office, till = start_shop(
        start_cluster, start_store, 3, (*TABLES, publication), ["INSERT ON sales"]
    )
    store.set_links()
    for sale_id in range(300):
        till.execute(f"INSERT INTO sales VALUES ({sale_id}, 17, {500 if sale_id % 10 == 0 else 1})")
    is_done = threading.Event()

    def create_temporary_tables():
        while has_ddl and not is_done.wait(0.1):
            office.execute("CREATE TEMPORARY TABLE report (id int)")
            office.execute("DROP TABLE report")

    thread = threading.Thread(target=create_temporary_tables)
    thread.start()
    try:
        store.set_links(0, 1, 2)
        store.wait_until_forwarded(45)
    finally:
        is_done.set()
        thread.join()


def test_rejection_beside_temporary_tables_delays_no_later_sale(start_cluster, start_store):
    check_rejection_delays_no_later_sale(start_cluster, start_store, has_ddl=True)


def test_rejection_beside_temporary_tables_delays_no_later_sale_control(start_cluster, start_store):
    check_rejection_delays_no_later_sale(start_cluster, start_store, has_ddl=False)


def check_backlog_arrives_after_added_column(start_cluster, start_store, default_length):
    publication = "CREATE PUBLICATION shop FOR TABLE sales"
    cluster, store, office, till = start_shop(
        start_cluster, start_store, 1, (*TABLES, publication), ["INSERT ON sales"], memory_mib=256
    )
    store.set_links()
    for first_id in range(0, 100_000, 1000):
        till.execute(
            f"INSERT INTO sales SELECT id, 17 FROM generate_series({first_id}, {first_id + 999}) AS id"
        )
    cluster.run_statements(
        f"ALTER TABLE sales ADD COLUMN terms text DEFAULT '{os.urandom(default_length // 2).hex()}'"
    )
    store.set_links(0)
    store.wait_until_forwarded(60)
    assert fetch_value(office, "SELECT count(*) FROM sales") == 100_000


def test_backlog_arrives_after_column_with_long_default(start_cluster, start_store):
    check_backlog_arrives_after_added_column(start_cluster, start_store, default_length=1900)


def test_backlog_arrives_after_column_with_long_default_control(start_cluster, start_store):
    check_backlog_arrives_after_added_column(start_cluster, start_store, default_length=10)


def check_deletion_of_moved_row_is_listed(start_cluster, start_store, primary_key):
    setup = (
        f"CREATE TABLE orders (store_id int, order_id int, PRIMARY KEY ({primary_key}))",
        "INSERT INTO orders VALUES (17, 1)",
        "CREATE PUBLICATION shop FOR TABLE orders WHERE (store_id = current_store())",
    )
    cluster, store, office, till = start_shop(
        start_cluster, start_store, 1, setup, ["DELETE ON orders"]
    )
    store.set_links()
    assert till.execute("DELETE FROM orders WHERE order_id = 1").rowcount == 1
    cluster.run_statements("UPDATE orders SET order_id = 2")
    store.set_links(0)
    store.wait_until_forwarded()
    is_listed = fetch_rows(office, "SELECT kind FROM system.conflicts") or fetch_rows(
        office, REJECTIONS
    )
    assert is_listed or fetch_rows(office, "SELECT * FROM orders") == []


def test_deletion_of_moved_row_is_listed(start_cluster, start_store):
    check_deletion_of_moved_row_is_listed(start_cluster, start_store, "order_id")


def test_deletion_of_moved_row_is_listed_control(start_cluster, start_store):
    check_deletion_of_moved_row_is_listed(start_cluster, start_store, "store_id, order_id")


def check_valid_sale_is_accepted(start_cluster, start_store, time_zone):
    setup = (
        "CREATE TABLE sales (sale_id int PRIMARY KEY, sold_on date, sold_at timestamptz, CHECK (sold_at::date = sold_on))",
        "CREATE PUBLICATION shop FOR TABLE sales",
    )
    _, store, office, till = start_shop(start_cluster, start_store, 1, setup, ["INSERT ON sales"])
    till.execute(f"SET TimeZone = '{time_zone}'")
    till.execute("INSERT INTO sales VALUES (1, '2027-01-02', '2027-01-02 08:00')")
    store.wait_until_forwarded()
    assert (list_sale_ids(office), fetch_rows(office, REJECTIONS)) == ([1], [])


def test_gateway_accepts_sale_that_passes_check_in_its_time_zone(start_cluster, start_store):
    check_valid_sale_is_accepted(start_cluster, start_store, "Asia/Tokyo")


def test_gateway_accepts_sale_that_passes_check_in_its_time_zone_control(
    start_cluster, start_store
):
    check_valid_sale_is_accepted(start_cluster, start_store, "UTC")


@pytest.mark.parametrize(
    "edit", ["DELETE FROM visits", "UPDATE visits SET note = 'corrected'"], ids=["delete", "update"]
)
@pytest.mark.parametrize("conflict_clause", ["", "ON CONFLICT (id) DO UPDATE SET due_at = now()"])
def test_edit_of_own_insert_lists_row_outside_the_time_filter(
    start_cluster, start_store, edit, conflict_clause
):
    setup = (
        "CREATE TABLE visits (id int PRIMARY KEY, due_at timestamptz, note text)",
        "INSERT INTO visits VALUES (1, now() + interval '3 days', 'appointment')",
        "CREATE PUBLICATION shop FOR TABLE visits WHERE (due_at < now() + interval '1 day')",
    )
    grants = ["INSERT, UPDATE, DELETE ON visits"]
    _, store, office, till = start_shop(start_cluster, start_store, 1, setup, grants)
    store.set_links()
    till.execute(
        f"INSERT INTO visits VALUES (1, now(), 'new'), (2, now(), 'new') {conflict_clause}"
    )
    assert till.execute(edit).rowcount == 2
    store.set_links(0)
    store.wait_until_forwarded()
    assert "appointment" in fetch_kept_values(office, "visits")
    assert len(fetch_rows(office, "SELECT DISTINCT primary_key::text FROM system.conflicts")) == 1


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM stock WHERE store_id = 17 AND item_id = 60",
        "UPDATE stock SET label = 'corrected' WHERE store_id = 17 AND item_id = 60",
    ],
    ids=["delete", "update"],
)
def test_edit_lists_concurrent_insert_of_another_till(start_cluster, start_store, statement):
    _, store, office, first_till = start_shop(start_cluster, start_store)
    second_till = store.connect()
    store.set_links()
    with second_till.transaction():
        second_till.execute("INSERT INTO stock VALUES (17, 60, 7, 'second till')")
        second_till.execute(statement)
        first_till.execute("INSERT INTO stock VALUES (17, 60, 5, 'first till')")
    store.set_links(0)
    store.wait_until_forwarded()
    assert "first till" in fetch_kept_values(office, "stock")


@pytest.mark.parametrize("fault", ["link", "pause"])
@pytest.mark.parametrize("statement", ["TRUNCATE sales", "DELETE FROM sales"])
def test_delayed_batch_restores_no_removed_sale(start_cluster, start_store, fault, statement):
    cluster, store, _, till = start_shop(start_cluster, start_store, 3)
    office, link = connect_with_token(cluster, 2), store.links[0]
    store.wait_until_forwarded()
    link.stalls_at_large_request, link.close_delay_seconds = True, 600
    till.execute("INSERT INTO sales VALUES (1, 17, 1, %s)", [os.urandom(4000).hex()])
    wait_until(lambda: not link.is_flowing.is_set(), description="the link has stalled")
    with pause_node(cluster, 0) if fault == "pause" else nullcontext():
        if fault == "pause":
            link.is_flowing.set()
        wait_for_rows(office, "SELECT sale_id FROM sales", [(1,)])
        office.execute(statement)
    link.is_flowing.set()
    time.sleep(8)
    assert list_sale_ids(office) == []
    assert fetch_rows(office, "SELECT kind FROM system.conflicts") == []


def test_sale_waits_for_a_gateway_with_the_table_that_its_till_has_seen(start_cluster, start_store):
    """The DDL is on the side of the minority, so no majority vote reveals it."""
    cluster, store, _, till = start_shop(start_cluster, start_store, 3)
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    store.wait_for_copy_updates()
    cluster.partition_nodes(0)
    office = connect_with_token(cluster, 0)
    wait_for_rows(office, "SELECT count(*) FROM system.nodes WHERE state = 'down'", [(2,)])
    office.execute("TRUNCATE sales")
    wait_for_rows(till, "SELECT sale_id FROM local.sales", [])
    store.set_links(1)
    till.execute("INSERT INTO sales VALUES (2, 17)")
    wait_for_rows(till, "SELECT gateway IS NULL FROM system.outbox", [(True,)])
    time.sleep(6)
    cluster.heal_partition()
    store.wait_until_forwarded()
    wait_for_rows(office, "SELECT sale_id FROM sales", [(2,)], 30)


def test_transaction_that_outgrows_its_gateway_blocks_no_later_one(start_cluster, start_store):
    _, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    till.execute("INSERT INTO sales SELECT id, 17 FROM generate_series(1, 150000) AS id")
    till.execute("INSERT INTO sales VALUES (0, 17)")
    office.execute(f"ALTER TABLE sales ADD COLUMN terms text DEFAULT '{os.urandom(950).hex()}'")
    store.set_links(0)
    store.wait_until_forwarded()
    assert list_sale_ids(office) == [0]
    assert [row[0] for row in fetch_rows(office, REJECTIONS)] == ["54000"]


def test_documented_repetition_deletes_only_the_repeated_rejections(start_cluster, start_store):
    cluster, store, office, till = start_shop(start_cluster, start_store)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17); INSERT INTO payments VALUES (1, 17, 5)")
    till.execute("INSERT INTO sales VALUES (2, 17); UPDATE stock SET label = 'chai'")
    cluster.run_statements(
        "REVOKE INSERT ON sales FROM store_17", "ALTER TABLE stock RENAME label TO title"
    )
    store.set_links(0)
    store.wait_until_forwarded()
    manual = (Path(__file__).parents[3] / "docs/stores.md").read_text()
    script = re.search(r"```sql\n(\\set ON_ERROR_STOP.*?)```", manual, re.DOTALL)[1]
    result = subprocess.run(
        ["psql", "-X", cluster.nodes[0]["dsn"]],
        input=script,
        text=True,
        capture_output=True,
        check=False,
    )
    assert '"label"' in result.stderr
    assert list_sale_ids(office) == list_sale_ids(office, "payments") == [1]
    assert fetch_rows(office, "SELECT sequence FROM system.store_rejections") == [(2,)]


def test_tills_of_one_batch_keep_their_time_zones(start_cluster, start_store):
    setup = (
        "CREATE TABLE sales (sale_id int PRIMARY KEY, sold_on date, sold_at timestamptz, CHECK (sold_at::date = sold_on))",
        "CREATE PUBLICATION shop FOR TABLE sales WHERE (sold_at::date IN ('2027-01-01', '2027-01-03'))",
    )
    _, store, office, till = start_shop(start_cluster, start_store, 1, setup, ["INSERT ON sales"])
    store.set_links()
    insert = "INSERT INTO sales VALUES (%s, '2027-01-02', %s)"
    till.execute("SET TimeZone = 'Asia/Tokyo'")
    till.execute(insert, [1, "2027-01-02 08:00"])
    # The filter keeps its own time zone, in which this sale has another date than the first.
    till.execute(insert, [2, "2027-01-02 12:00"])
    with pytest.raises(psycopg.errors.FeatureNotSupported), till.transaction():
        till.execute(insert, [3, "2027-01-02 08:00"])
        till.execute("SET LOCAL TimeZone = 'UTC'")
        till.execute(insert, [4, "2027-01-02 08:00"])
    till.execute("SET TimeZone = -8")
    till.execute(insert, [5, "2027-01-02 20:00"])
    store.set_links(0)
    store.wait_until_forwarded()
    assert list_sale_ids(office) == [1, 5]
    assert [row[0] for row in fetch_rows(office, REJECTIONS)] == ["42501"]
