"""A store reads and writes only the rows of its filter, which only a superuser can change."""

import time
import tomllib

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import create_ordinary_role, poll_predicate, try_statement
from support.stores import Store


@pytest.fixture
def start_till(start_store):
    """A function that starts a store with the publication `shop`, and returns a till's connection.

    With `gateway_index`, that node is the store's only gateway.
    """

    def create_till(cluster, *grants, store_id=17, gateway_index=None):
        store = start_store(cluster, *grants, store_id=store_id)
        if gateway_index is not None:
            store.set_links(gateway_index)
            address = store.links[gateway_index].address
            wait_until(lambda: store.get_status()[1] == address, 60, f"{address} is the gateway")
        return store.connect()

    return create_till


def wait_until_forwarded(till):
    wait_until(
        lambda: fetch_value(till, "SELECT pending_count FROM system.outbox") == 0,
        60,
        "pending_count is 0",
    )


def check_store_cannot_update_a_foreign_row(start_cluster, start_till, column_type, condition):
    cluster = start_cluster(3)
    administrator = cluster.connect()
    cluster.run_statements(
        f"CREATE TABLE orders (id int PRIMARY KEY, store_id {column_type}, note text)"
    )
    result = try_statement(
        administrator, f"CREATE PUBLICATION shop FOR TABLE orders WHERE ({condition})"
    )
    if isinstance(result, psycopg.errors.FeatureNotSupported):
        return
    first_till = start_till(cluster, "INSERT, UPDATE ON orders", store_id=17, gateway_index=0)
    second_till = start_till(cluster, "INSERT, UPDATE ON orders", store_id=18, gateway_index=2)
    cluster.partition_nodes(2)
    first_till.execute("INSERT INTO orders VALUES (1, '17', 'written by 17')")
    wait_until(
        lambda: fetch_rows(administrator, "SELECT * FROM orders"), 30, "n0 has the row of store 17"
    )
    time.sleep(1)
    second_till.execute("INSERT INTO orders VALUES (1, '18', 'written by 18')")
    second_till.execute("UPDATE orders SET note = 'updated by 18' WHERE id = 1")
    time.sleep(8)
    cluster.heal_partition()
    wait_until_forwarded(second_till)
    time.sleep(3)
    assert fetch_rows(administrator, "SELECT store_id::int, note FROM orders") == [
        (17, "written by 17")
    ]


def test_store_cannot_update_the_row_of_another_store(start_cluster, start_till):
    check_store_cannot_update_a_foreign_row(
        start_cluster, start_till, "numeric(6, 0)", "store_id = current_store()"
    )


def test_store_cannot_update_the_row_of_another_store_under_an_in_list(start_cluster, start_till):
    condition = "store_id IN (current_store(), 0)"
    check_store_cannot_update_a_foreign_row(start_cluster, start_till, "int", condition)


def test_store_cannot_update_the_row_of_another_store_control(start_cluster, start_till):
    check_store_cannot_update_a_foreign_row(
        start_cluster, start_till, "int", "store_id = current_store()"
    )


def check_store_role_runs_no_sql(start_cluster, tmp_path, statements):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY)", "CREATE PUBLICATION shop FOR TABLE items"
    )
    Store(cluster, tmp_path / "store17", 17, "shop").close()
    password = tomllib.loads((tmp_path / "store17" / "store.toml").read_text())["gateway_password"]
    connection = cluster.connect(user="store_17", password=password)
    results = [try_statement(connection, statement) for statement in statements]
    assert 0 in cluster.get_process_ids(), "the node's process has exited"
    assert "PostgreSQL 15" not in str(results[-1])


def test_role_of_a_store_evaluates_no_expression(start_cluster, tmp_path):
    check_store_role_runs_no_sql(
        start_cluster,
        tmp_path,
        ["PREPARE probe (int) AS SELECT $1", "EXECUTE probe (version()::int)"],
    )


def test_role_of_a_store_evaluates_no_expression_control(start_cluster, tmp_path):
    check_store_role_runs_no_sql(start_cluster, tmp_path, ["SELECT version()::int"])


def check_store_keeps_its_filter(start_cluster, start_till, schema_name):
    cluster = start_cluster(1)
    analyst, administrator = create_ordinary_role(cluster), cluster.connect()
    cluster.run_statements(
        "GRANT CREATE ON DATABASE rumordb TO analyst",
        "CREATE TABLE sales (id int PRIMARY KEY, store_id int, note text)",
        "INSERT INTO sales VALUES (1, 17, 'own'), (2, 18, 'other')",
        "CREATE FUNCTION is_own_row(row_store int, this_store int) RETURNS boolean LANGUAGE sql RETURN row_store = this_store",
    )
    result = try_statement(
        administrator,
        "CREATE PUBLICATION shop FOR TABLE sales WHERE (is_own_row(store_id, current_store()))",
    )
    if isinstance(result, psycopg.errors.FeatureNotSupported):
        return
    till = start_till(cluster, "UPDATE, DELETE ON sales")
    assert fetch_rows(till, "SELECT id FROM local.sales") == [(1,)]
    try_statement(analyst, f"CREATE SCHEMA {schema_name}")
    try_statement(
        analyst,
        f"CREATE FUNCTION {schema_name}.is_own_row(a int, b int) RETURNS boolean LANGUAGE sql RETURN true",
    )
    cluster.run_statements("UPDATE sales SET note = 'changed'")
    wait_until(
        lambda: fetch_value(till, "SELECT note FROM local.sales WHERE id = 1") == "changed",
        30,
        "the store has the update",
    )
    local_store_ids = fetch_rows(till, "SELECT store_id FROM local.sales ORDER BY 1")
    till.execute("DELETE FROM sales")
    wait_until_forwarded(till)
    other_row_count = fetch_value(administrator, "SELECT count(*) FROM sales WHERE store_id = 18")
    assert (local_store_ids, other_row_count) == ([(17,)], 1)


def test_ordinary_role_cannot_replace_the_function_of_a_filter(start_cluster, start_till):
    check_store_keeps_its_filter(start_cluster, start_till, "rumordb")


def test_ordinary_role_cannot_replace_the_function_of_a_filter_control(start_cluster, start_till):
    check_store_keeps_its_filter(start_cluster, start_till, "analytics")


RECENT_CONDITION = "sold_at > now() - interval '7 days'"


def start_shop_with_time_filter(start_cluster, start_till, condition):
    """Return connections to the cluster and the store, or None if CREATE PUBLICATION refuses `condition` with 0A000."""
    cluster = start_cluster(1)
    administrator = cluster.connect()
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, store_id int, sold_at timestamptz)",
        f"CREATE FUNCTION is_recent(sold_at timestamptz) RETURNS boolean LANGUAGE sql RETURN {RECENT_CONDITION}",
    )
    result = try_statement(
        administrator,
        f"CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store() AND {condition})",
    )
    if isinstance(result, psycopg.errors.FeatureNotSupported):
        return None
    return administrator, start_till(cluster, "INSERT ON sales")


def check_late_sale_is_accepted(start_cluster, start_till, condition):
    if not (connections := start_shop_with_time_filter(start_cluster, start_till, condition)):
        return
    administrator, till = connections
    # This is the row that a store forwards after an outage of 8 days.
    till.execute("INSERT INTO sales VALUES (1, 17, now() - interval '8 days')")
    wait_until_forwarded(till)
    assert fetch_rows(administrator, "SELECT error_code, reason FROM system.store_rejections") == []
    assert fetch_rows(administrator, "SELECT id FROM sales") == [(1,)]


def test_late_sale_is_accepted_if_a_function_reads_the_time(start_cluster, start_till):
    check_late_sale_is_accepted(start_cluster, start_till, "is_recent(sold_at)")


def test_late_sale_is_accepted_if_a_function_reads_the_time_control(start_cluster, start_till):
    check_late_sale_is_accepted(start_cluster, start_till, RECENT_CONDITION)


def check_deletion_reaches_the_store(start_cluster, start_till, condition):
    if not (connections := start_shop_with_time_filter(start_cluster, start_till, condition)):
        return
    administrator, till = connections
    administrator.execute(
        "INSERT INTO sales VALUES (1, 17, now() - interval '7 days' + interval '12 seconds')"
    )
    wait_until(
        lambda: fetch_rows(till, "SELECT id FROM local.sales") == [(1,)], 10, "the store has sale 1"
    )
    wait_until(
        lambda: not fetch_value(administrator, f"SELECT {RECENT_CONDITION} FROM sales"),
        30,
        "sale 1 is 7 days old",
    )
    administrator.execute(
        "BEGIN; DELETE FROM sales WHERE id = 1; INSERT INTO sales VALUES (2, 17, now()); COMMIT"
    )
    wait_until(
        lambda: (2,) in fetch_rows(till, "SELECT id FROM local.sales"), 30, "the store has sale 2"
    )
    assert fetch_rows(till, "SELECT id FROM local.sales ORDER BY 1") == [(2,)]


def test_deletion_reaches_the_store_if_a_function_reads_the_time(start_cluster, start_till):
    check_deletion_reaches_the_store(start_cluster, start_till, "is_recent(sold_at)")


def test_deletion_reaches_the_store_if_a_function_reads_the_time_control(start_cluster, start_till):
    check_deletion_reaches_the_store(start_cluster, start_till, RECENT_CONDITION)


def check_publication_needs_a_superuser(start_cluster, start_till, schema_name):
    cluster = start_cluster(1)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "GRANT CREATE ON DATABASE rumordb TO analyst",
        "CREATE TABLE items (id int PRIMARY KEY)",
        "CREATE TABLE salaries (id int PRIMARY KEY, amount int)",
        "INSERT INTO salaries VALUES (1, 98765)",
    )
    for statement in [
        f"CREATE SCHEMA {schema_name}",
        f"CREATE TABLE {schema_name}.publications (name text PRIMARY KEY, tables text NOT NULL) DISTRIBUTED REPLICATED",
        f"CREATE TABLE {schema_name}.subscriptions (store_id int PRIMARY KEY, publication text NOT NULL) DISTRIBUTED REPLICATED",
        f"""CREATE TABLE {schema_name}.receipts (store_id int, boot_id bigint, connection_id bigint, applied_sequence bigint NOT NULL,
            replicated_sequence bigint NOT NULL, unreplicated_commits bytea NOT NULL, complete_until timestamptz,
            PRIMARY KEY (store_id, boot_id, connection_id)) DISTRIBUTED BY (store_id)""",
        f"""CREATE TABLE {schema_name}.store_rejections (store_id int, boot_id bigint, sequence bigint, rejected_at timestamptz NOT NULL,
            error_code text NOT NULL, reason text NOT NULL, is_applied boolean NOT NULL, statements text NOT NULL,
            PRIMARY KEY (store_id, boot_id, sequence))""",
    ]:
        try_statement(analyst, statement)
    if isinstance(
        try_statement(cluster.connect(), "CREATE PUBLICATION shop FOR TABLE items"), psycopg.Error
    ):
        return
    till = start_till(cluster)
    try_statement(
        analyst,
        "UPDATE rumordb_stores.publications SET tables = replace(tables, 'items', 'salaries')",
    )
    has_salaries = poll_predicate(
        lambda: try_statement(till, "SELECT amount FROM local.salaries") == [(98765,)], 10
    )
    can_read_rejections = not isinstance(
        try_statement(analyst, "SELECT * FROM system.store_rejections"), psycopg.Error
    )
    assert (has_salaries, can_read_rejections) == (False, False)


def test_ordinary_role_cannot_change_a_publication(start_cluster, start_till):
    check_publication_needs_a_superuser(start_cluster, start_till, "rumordb_stores")


def test_ordinary_role_cannot_change_a_publication_control(start_cluster, start_till):
    check_publication_needs_a_superuser(start_cluster, start_till, "analytics")
