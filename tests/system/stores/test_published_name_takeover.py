"""The late commit of an ordinary role does not replace the table or the filter of a publication."""

import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import create_ordinary_role, try_statement
from support.stores import SHOP_SETUP, insert_sales, start_store, wait_for_rows, wait_until_complete

CREATE_SALES = SHOP_SETUP[0]
CREATE_FILTER = "CREATE FUNCTION is_own(store_id int) RETURNS boolean LANGUAGE sql RETURN "


@pytest.mark.parametrize(
    ("statement", "end"),
    [
        pytest.param(f"{CREATE_SALES}; GRANT INSERT ON sales TO PUBLIC", "COMMIT", id="table"),
        pytest.param(CREATE_FILTER + "true", "COMMIT", id="function"),
        pytest.param(CREATE_SALES, "ROLLBACK", id="control"),
    ],
)
def test_open_transaction_cannot_take_a_published_name(start_cluster, add_store, statement, end):
    cluster = start_cluster(1)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements("GRANT CREATE ON SCHEMA public TO analyst")
    analyst.execute("BEGIN")
    analyst.execute(statement)
    cluster.run_statements(
        CREATE_SALES,
        CREATE_FILTER + "store_id = 17",
        "CREATE PUBLICATION shop FOR TABLE sales WHERE (is_own(store_id))",
    )
    store = add_store(cluster, tables="sales")
    till = start_store(store)
    insert_sales(till, [1])
    store.wait_until_forwarded()
    try_statement(analyst, end)
    store.wait_for_copy_updates(2, timeout_seconds=15)
    insert_sales(till, [2])
    store.wait_until_forwarded(15)
    assert try_statement(analyst, "SELECT sale_id FROM sales") != [(2,)]
    assert fetch_rows(cluster.connect(), "SELECT sale_id FROM sales ORDER BY 1") == [(1,), (2,)]


@pytest.mark.parametrize("change", ["ALTER TABLE sales RENAME TO lines", "DROP TABLE sales"])
def test_open_transaction_cannot_take_a_vacated_name(start_cluster, change):
    cluster = start_cluster(1, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements("GRANT CREATE ON SCHEMA public TO analyst")
    analyst.execute(f"BEGIN; {CREATE_SALES}")
    cluster.run_statements(CREATE_SALES, "CREATE PUBLICATION shop FOR TABLE sales", change)
    assert try_statement(analyst, "COMMIT").sqlstate == "42501"


def test_commit_ignores_a_discarded_creation(start_cluster):
    cluster = start_cluster(1, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements("GRANT CREATE ON SCHEMA public TO analyst")
    analyst.execute(f"BEGIN; SAVEPOINT start; {CREATE_SALES}; ROLLBACK TO start")
    analyst.execute("CREATE TABLE notes (id int)")
    cluster.run_statements(CREATE_SALES, "CREATE PUBLICATION shop FOR TABLE sales")
    analyst.execute("COMMIT")
    assert fetch_rows(analyst, "TABLE notes") == []


def test_creation_at_a_cut_off_node_does_not_receive_the_sales(start_cluster, add_store):
    cluster = start_cluster(3, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "GRANT CREATE ON SCHEMA public TO analyst",
        "CREATE TABLE items (item_id int PRIMARY KEY)",
        "CREATE PUBLICATION shop FOR TABLE items",
    )
    store, office = add_store(cluster, tables="items"), cluster.connect(2)
    store.set_links(2)
    cluster.partition_nodes(0)
    office.execute(f"{CREATE_SALES}; GRANT INSERT ON sales TO store_17")
    office.execute("ALTER PUBLICATION shop SET TABLE sales")
    analyst.execute(f"{CREATE_SALES}; GRANT INSERT ON sales TO PUBLIC")
    cluster.heal_partition()
    wait_for_rows(office, "SELECT kind FROM system.conflicts", [("duplicate_table",)])
    till = start_store(store)
    insert_sales(till, [1])
    store.wait_until_forwarded()
    wait_until_complete(office)
    assert fetch_rows(office, "SELECT sale_id FROM sales") == []
    name = fetch_value(
        office, "SELECT tablename FROM pg_tables WHERE tablename LIKE 'sales_conflict%'"
    )
    assert fetch_rows(office, f"SELECT sale_id FROM {name}") == [(1,)]


@pytest.mark.xfail(strict=True, reason="a filter finds its function by the name")
def test_function_of_a_cut_off_node_does_not_stop_the_stores(start_cluster, add_store):
    cluster = start_cluster(3, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "GRANT CREATE ON SCHEMA public TO analyst",
        CREATE_SALES,
        "CREATE PUBLICATION shop FOR TABLE sales",
    )
    store, office = add_store(cluster, tables="sales"), cluster.connect(2)
    till = start_store(store)
    store.set_links(2)
    cluster.partition_nodes(0)
    office.execute(CREATE_FILTER + "store_id = 17")
    office.execute("ALTER PUBLICATION shop SET TABLE sales WHERE (is_own(store_id))")
    analyst.execute(CREATE_FILTER + "true")
    cluster.heal_partition()
    wait_for_rows(office, "SELECT kind FROM system.conflicts", [("duplicate_table",)])
    insert_sales(till, [1])
    store.wait_until_forwarded(15)
