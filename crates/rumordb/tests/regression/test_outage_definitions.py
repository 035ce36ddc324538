"""Deferred DDL, catalog queries and skipped writes during a network partition."""

import shutil
import time

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until
from test_outage_side_effects import connect_observer, run_refused_ddl, wait_for_down_nodes
from test_replaced_disks import try_connect


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=6, memory_mib=256, thread_count=1)


def cut_off_first_region(cluster):
    cluster.partition_nodes(0, 3)
    wait_for_down_nodes(cluster, 1, 2)


def run_ddl_beside_silent_writer(cluster, statement, has_token):
    """Run `statement` at n1, without `has_token` after its refusal, and return the connection that has run it."""
    if not has_token:
        return run_refused_ddl(cluster, 1, cluster.connect(1), statement)
    connection = connect_observer(cluster, 1)
    connection.execute(statement)
    return connection


@pytest.mark.parametrize("store_count", [17, 16], ids=["17_stores", "control"])
def test_rename_keeps_the_write_order_of_other_clients(cluster, store_count):
    roles = [f"store{index}" for index in range(store_count)]
    cluster.create_roles(*roles)
    cluster.run_statements("CREATE TABLE sales (store text, step int); CREATE TABLE draft (id int)")
    insert = "INSERT INTO sales VALUES (%s, %s)"
    for role in roles:
        cluster.connect(0, role).execute(insert, [role, 1])
    time.sleep(2)
    cut_off_first_region(cluster)
    for role in roles:
        cluster.connect(0, role).execute(insert, [role, 2])
        cluster.connect(1, role).execute(insert, [role, 3])
    run_refused_ddl(cluster, 1, cluster.connect(1, roles[-1]), "ALTER TABLE draft RENAME TO report")
    time.sleep(4)
    query = "SELECT store, step FROM sales WHERE step > 1"
    assert fetch_rows(connect_observer(cluster, 2), query) == []
    assert fetch_rows(connect_observer(cluster, 2), "TABLE report") == []


@pytest.mark.parametrize("has_token", [False, True], ids=["deferred", "control"])
def test_table_is_readable_after_create_if_not_exists_beside_deferred_ddl(cluster, has_token):
    cluster.run_statements("CREATE TABLE sales (id int)")
    cut_off_first_region(cluster)
    statement = "CREATE TABLE IF NOT EXISTS migrations (version int PRIMARY KEY)"
    run_ddl_beside_silent_writer(cluster, statement, has_token)
    time.sleep(4)
    other = connect_observer(cluster, 2)
    other.execute(statement)
    assert fetch_rows(other, "TABLE migrations") == []


@pytest.mark.load_sensitive
@pytest.mark.parametrize("has_token", [False, True], ids=["deferred", "control"])
def test_deferred_ddl_does_not_wait_for_its_visibility(cluster, has_token):
    cluster.run_statements("CREATE TABLE sales (id int)")
    cut_off_first_region(cluster)
    connection = connect_observer(cluster, 1) if has_token else cluster.connect(1)
    connection.execute("INSERT INTO sales VALUES (1)")
    if not has_token:
        start_time = time.monotonic()
        connection = run_refused_ddl(cluster, 1, connection, "CREATE TEMP TABLE scratch (id int)")
        assert time.monotonic() - start_time < 10  # The limit for the failure of a read.
    start_time = time.monotonic()
    for index in range(3):
        connection.execute(f"CREATE TEMP TABLE scratch{index} (id int)")
    assert time.monotonic() - start_time < 4


@pytest.mark.parametrize(
    "clauses",
    [
        pytest.param("price = new.price FROM (VALUES (1, 77)) new (id, price) WHERE items.id = new.id", id="values"),
        pytest.param("price = CASE id WHEN 1 THEN 77 END WHERE id IN (1)", id="case"),
        pytest.param("price = 77 WHERE id = 1 AND version = 1", id="version"),
        pytest.param("price = 77 WHERE id = 1", id="control"),
    ],
)  # fmt: skip
def test_skipped_update_lists_its_value(start_cluster, clauses):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, price int, version int)")
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO items VALUES (1, 5, 1)")
    connection = cluster.connect(1)
    connection.execute(f"UPDATE items SET {clauses} RETURNING items.*")  # It must read.
    cluster.heal_partition()
    [(price,)] = wait_until(lambda: fetch_rows(connection, "SELECT price FROM items"))
    conflicts = fetch_rows(connection, "SELECT lost_values FROM system.conflicts")
    assert price == 77 or conflicts == [('{"price": 77}',)], conflicts


@pytest.mark.parametrize("table", ["system.tables", "system.columns", "pg_tables"], ids=["tables", "columns", "control"])  # fmt: skip
def test_replaced_majority_does_not_list_an_empty_catalog(start_cluster, spawn_node, table):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    time.sleep(1)
    cluster.partition_nodes(0)
    cluster.kill_nodes(1, 2)
    for index in (1, 2):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        directory = cluster.directory
        spawn_node(directory / f"config/n{index}/node.toml", directory / f"logs/n{index}.log")
    connection, notices = wait_until(lambda: try_connect(cluster, 2)), []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    try:
        assert fetch_rows(connection, f"SELECT * FROM {table}"), notices
    except psycopg.Error as error:
        assert error.sqlstate == "58R01"


@pytest.mark.parametrize("has_token", [False, True], ids=["deferred", "control"])
def test_writes_after_a_deferred_truncate_survive_the_heal(cluster, has_token):
    cluster.create_roles("store")
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (0, 10)"
    )
    cut_off_first_region(cluster)
    statement = "TRUNCATE stock; INSERT INTO stock VALUES (0, 100)"
    loader = run_ddl_beside_silent_writer(cluster, statement, has_token)
    store = cluster.connect(1, "store")
    for key in range(1, 5):
        time.sleep(5)
        store.execute("UPDATE stock SET quantity = greatest(quantity - 1, 0) WHERE id = 0")
        store.execute(
            f"INSERT INTO stock SELECT {key}, 1 WHERE NOT EXISTS (SELECT 1 FROM stock WHERE id = {key})"
        )
    assert fetch_value(store, "SELECT count(*) FROM stock") == 5
    cluster.heal_partition()
    loader.execute("CALL rumordb.wait_until_visible()")
    conflicts = fetch_rows(store, "SELECT kind, count(*) FROM system.conflicts GROUP BY kind")
    rows = fetch_rows(store, "TABLE stock ORDER BY id")
    assert rows == [(0, 96), (1, 1), (2, 1), (3, 1), (4, 1)], (rows, conflicts)
