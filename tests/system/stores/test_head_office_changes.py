"""Stores keep selling into the right table while the head office changes tables and filters."""

import time

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, run_rumordb, wait_until

SALES_TABLE = """CREATE TABLE sales (store_id int, sale_id int, amount numeric(10, 2), pickup_store_id int,
    sold_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (store_id, sale_id))"""


SALES_PUBLICATION = "CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store())"


REJECTIONS_QUERY = "SELECT error_code, reason FROM system.store_rejections"


ROTATION = [
    "ALTER TABLE sales RENAME TO sales_archive",
    "CREATE TABLE sales (LIKE sales_archive INCLUDING ALL)",
    "GRANT INSERT ON sales TO store_1",
]


@pytest.fixture
def start_shop(start_cluster, start_store):
    """A function that runs `setup`, starts store 1, and returns the cluster, the store, and connections to both."""

    def create_shop(setup=(SALES_TABLE, SALES_PUBLICATION), table="sales", privileges="INSERT"):
        cluster = start_cluster(thread_count=1)
        cluster.run_statements(*setup)
        store = start_store(cluster, f"{privileges} ON {table}", store_id=1)
        till = store.connect()
        wait_for_local_copy(till)
        return cluster, store, cluster.connect(), till

    return create_shop


def wait_for_local_copy(till):
    """Wait until the store has updated its local copy three times, so that the copy has all earlier commits."""
    for _ in range(3):
        start_time = fetch_value(till, "SELECT now()")
        wait_until(
            lambda start_time=start_time: fetch_value(
                till, "SELECT copy_updated_at > %s FROM system.outbox", (start_time,)
            ),
            60,
            "the store updates its local copy",
        )


def wait_for_forwarding(office, till):
    """Wait until system.stores reports that the cluster has all acknowledged transactions of the store."""
    start_time = fetch_value(till, "SELECT now()")
    wait_until(
        lambda: fetch_value(office, "SELECT complete_until > %s FROM system.stores", (start_time,)),
        60,
        "complete_until of the store passes its last sale",
    )


def disconnect_store(cluster, till):
    """Keep the store from forwarding, as a failed link does."""
    cluster.run_statements("ALTER ROLE store_1 NOLOGIN")
    wait_until(
        lambda: fetch_value(till, "SELECT error FROM system.outbox"),
        description="the store is disconnected",
    )


def reconnect_store(cluster, office, till):
    cluster.run_statements("ALTER ROLE store_1 LOGIN")
    wait_for_forwarding(office, till)


def insert_sale(till, sale_id):
    till.execute("INSERT INTO sales (store_id, sale_id, amount) VALUES (1, %s, 9.90)", (sale_id,))


def list_sale_ids(office, table):
    return [sale_id for (sale_id,) in fetch_rows(office, f"SELECT sale_id FROM {table} ORDER BY 1")]


def check_sale_follows_rename(start_shop, is_rotated):
    cluster, _, office, till = start_shop()
    if is_rotated:
        cluster.run_statements("; ".join(ROTATION))
        wait_for_local_copy(till)
    insert_sale(till, 1)
    wait_for_forwarding(office, till)
    assert list_sale_ids(office, "sales") == [1]

    cluster.run_statements("ALTER TABLE sales RENAME TO sale_lines")
    insert_sale(till, 2)
    wait_for_forwarding(office, till)
    actual = {
        "sale_lines": list_sale_ids(office, "sale_lines"),
        "sales_archive": list_sale_ids(office, "sales_archive") if is_rotated else [],
        "rejections": fetch_rows(office, REJECTIONS_QUERY),
        "conflicts": fetch_rows(office, "SELECT kind FROM system.conflicts"),
    }
    assert actual == {"sale_lines": [1, 2], "sales_archive": [], "rejections": [], "conflicts": []}


def test_store_sale_follows_the_rename_of_a_rotated_table(start_shop):
    check_sale_follows_rename(start_shop, is_rotated=True)


def test_store_sale_follows_the_rename_of_a_rotated_table_control(start_shop):
    check_sale_follows_rename(start_shop, is_rotated=False)


def check_delete_beside_key_change(start_shop, primary_key):
    table = f"CREATE TABLE sales (store_id int, sale_id int, amount numeric(10, 2), PRIMARY KEY ({primary_key}))"
    setup = [table, "INSERT INTO sales VALUES (1, 1, 9.90)", SALES_PUBLICATION]
    cluster, _, office, till = start_shop(setup, privileges="INSERT, DELETE")
    disconnect_store(cluster, till)
    assert till.execute("DELETE FROM sales WHERE sale_id = 1").rowcount == 1
    cluster.run_statements("UPDATE sales SET sale_id = 1001 WHERE sale_id = 1")
    reconnect_store(cluster, office, till)
    is_applied = list_sale_ids(office, "sales") == []
    records = fetch_rows(office, "SELECT kind FROM system.conflicts") + fetch_rows(
        office, REJECTIONS_QUERY
    )
    assert is_applied or records, (
        "the acknowledged DELETE is neither applied, listed as a conflict nor rejected"
    )


def test_store_delete_beside_a_key_change_is_listed(start_shop):
    check_delete_beside_key_change(start_shop, "sale_id")


def test_store_delete_beside_a_key_change_is_listed_control(start_shop):
    check_delete_beside_key_change(start_shop, "store_id, sale_id")


def check_offline_sale_applies(start_shop, migration):
    cluster, _, office, till = start_shop()
    disconnect_store(cluster, till)
    insert_sale(till, 1)
    cluster.run_statements(migration)
    reconnect_store(cluster, office, till)
    assert (list_sale_ids(office, "sale_lines"), fetch_rows(office, REJECTIONS_QUERY)) == ([1], [])
    wait_for_local_copy(till)
    insert_sale(till, 2)


def test_store_sells_after_a_rename_with_a_compatibility_view(start_shop):
    check_offline_sale_applies(
        start_shop,
        "ALTER TABLE sales RENAME TO sale_lines; CREATE VIEW sales AS SELECT * FROM sale_lines",
    )


def test_store_sells_after_a_rename_with_a_compatibility_view_control(start_shop):
    check_offline_sale_applies(
        start_shop,
        "ALTER TABLE sales RENAME TO sale_lines; CREATE VIEW sales_view AS SELECT * FROM sale_lines",
    )


def check_store_continues_after_restore(start_cluster, start_shop, table):
    cluster, store, office, till = start_shop()
    if table != "sales":
        cluster.run_statements(f"ALTER TABLE sales RENAME TO {table}")
    insert_sale(till, 1)
    wait_for_forwarding(office, till)
    assert list_sale_ids(office, table) == [1]
    backup_directory = cluster.directory.parent / "backup"
    run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], backup_directory)
    new_cluster = start_cluster(thread_count=1)
    cluster.kill_nodes()
    insert_sale(till, 2)

    run_rumordb("restore", "--dsn", new_cluster.nodes[0]["dsn"], backup_directory)
    store.kill()
    store.set_gateways(new_cluster)
    office, till = new_cluster.connect(), store.start()
    wait_for_forwarding(office, till)
    assert (list_sale_ids(office, table), fetch_rows(office, REJECTIONS_QUERY)) == ([1, 2], [])
    wait_for_local_copy(till)
    insert_sale(till, 3)


def test_store_continues_after_the_restore_of_a_renamed_table(start_cluster, start_shop):
    check_store_continues_after_restore(start_cluster, start_shop, "sale_lines")


def test_store_continues_after_the_restore_of_a_renamed_table_control(start_cluster, start_shop):
    check_store_continues_after_restore(start_cluster, start_shop, "sales")


def check_filter_time_zone(start_shop, literal):
    condition = f"sold_at >= '{literal}'"
    setup = [
        "SET TimeZone = 'Europe/Helsinki'",
        SALES_TABLE,
        "INSERT INTO sales (store_id, sale_id, sold_at) VALUES (1, 1, '2027-01-01 00:30'), (1, 2, '2027-01-01 12:00')",
        f"CREATE VIEW this_year AS SELECT * FROM sales WHERE {condition}",
        f"CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store() AND {condition})",
    ]
    try:
        _, _, office, till = start_shop(setup)
    except psycopg.errors.FeatureNotSupported:
        assert "+" not in literal, "only a literal without an offset may be refused"
        return
    till.execute(
        "INSERT INTO sales (store_id, sale_id, sold_at) VALUES (1, 3, '2027-01-01 01:00+02')"
    )
    wait_for_forwarding(office, till)
    wait_for_local_copy(till)
    actual = (
        list_sale_ids(office, "this_year"),
        list_sale_ids(till, "local.sales"),
        fetch_rows(office, REJECTIONS_QUERY),
    )
    assert actual == ([1, 2, 3], [1, 2, 3], [])


def test_filter_literal_has_the_time_zone_of_its_session(start_shop):
    check_filter_time_zone(start_shop, "2027-01-01 00:00")


def test_filter_literal_has_the_time_zone_of_its_session_control(start_shop):
    check_filter_time_zone(start_shop, "2027-01-01 00:00+02")


RECENT_CONDITION = "sold_at > now() - interval '5 seconds'"


def check_late_sale_applies(start_shop, publication_filter, setup=(), may_be_refused=True):
    publication = f"CREATE PUBLICATION shop FOR TABLE sales WHERE ({publication_filter})"
    try:
        cluster, _, office, till = start_shop([SALES_TABLE, *setup, publication])
    except psycopg.errors.FeatureNotSupported:
        assert may_be_refused, f"the filter {publication_filter} must be supported"
        return
    disconnect_store(cluster, till)
    insert_sale(till, 1)
    time.sleep(6)
    reconnect_store(cluster, office, till)
    assert (list_sale_ids(office, "sales"), fetch_rows(office, REJECTIONS_QUERY)) == ([1], [])


def test_late_sale_applies_with_a_time_condition_below_or(start_shop):
    check_late_sale_applies(
        start_shop,
        f"(store_id = current_store() AND {RECENT_CONDITION}) OR pickup_store_id = current_store()",
    )


def test_late_sale_applies_with_a_time_condition_below_or_control(start_shop):
    check_late_sale_applies(
        start_shop,
        f"(store_id = current_store() OR pickup_store_id = current_store()) AND {RECENT_CONDITION}",
        may_be_refused=False,
    )


def check_copy_follows_filter(start_shop, change):
    setup = [
        "CREATE TABLE items (item_id int PRIMARY KEY, category text)",
        "INSERT INTO items VALUES (1, 'tea'), (2, 'wine')",
        "CREATE FUNCTION is_listed(category text) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN category = 'tea'",
        "CREATE PUBLICATION shop FOR TABLE items WHERE (is_listed(category))",
    ]
    try:
        cluster, _, _, till = start_shop(setup, "items", "SELECT")
        cluster.run_statements(change)
    except (psycopg.errors.FeatureNotSupported, psycopg.errors.DependentObjectsStillExist):
        return
    cluster.run_statements("INSERT INTO items VALUES (3, 'wine')")
    wait_for_local_copy(till)
    # Under the former function the copy is [1], and under the new one [1, 2, 3].
    assert fetch_rows(till, "SELECT item_id FROM local.items ORDER BY 1") in (
        [(1,)],
        [(1,), (2,), (3,)],
    )


def test_local_copy_follows_a_replaced_filter_function(start_shop):
    check_copy_follows_filter(
        start_shop,
        "CREATE OR REPLACE FUNCTION is_listed(category text) RETURNS boolean LANGUAGE sql "
        "IMMUTABLE RETURN category IN ('tea', 'wine')",
    )


def test_local_copy_follows_a_replaced_filter_function_control(start_shop):
    check_copy_follows_filter(
        start_shop, "ALTER PUBLICATION shop SET TABLE items WHERE (category IN ('tea', 'wine'))"
    )


def check_absent_row_insert(start_shop, is_rejected):
    setup = [
        "CREATE TABLE stock (store_id int, item_id int, quantity int, PRIMARY KEY (store_id, item_id))",
        "CREATE PUBLICATION shop FOR TABLE stock WHERE (store_id = current_store())",
    ]
    cluster, _, office, till = start_shop(setup, "stock", "INSERT, UPDATE")
    disconnect_store(cluster, till)
    with till.transaction():
        till.execute("INSERT INTO stock VALUES (1, 7, 0) ON CONFLICT DO NOTHING")
        till.execute("UPDATE stock SET quantity = quantity - 2 WHERE store_id = 1 AND item_id = 7")
    cluster.run_statements("INSERT INTO stock VALUES (1, 7, 50)")
    if is_rejected:
        cluster.run_statements("REVOKE UPDATE ON stock FROM store_1")
    reconnect_store(cluster, office, till)
    rejections = fetch_rows(
        office,
        "SELECT statements FROM system.store_rejections WHERE NOT is_applied ORDER BY sequence",
    )
    assert len(rejections) == is_rejected
    for (statements,) in rejections:
        office.execute(statements)
    assert fetch_value(office, "SELECT quantity FROM stock") == 48


def test_repeated_rejection_keeps_on_conflict_do_nothing(start_shop):
    check_absent_row_insert(start_shop, is_rejected=True)


def test_repeated_rejection_keeps_on_conflict_do_nothing_control(start_shop):
    check_absent_row_insert(start_shop, is_rejected=False)
