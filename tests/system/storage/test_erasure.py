"""`VACUUM` erases deleted values, and keeps those that conflicts list."""

import json
import os
import shutil
import threading
import time
from pathlib import Path

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.conflicts import fetch_lost_values, list_lost_values
from support.connections import (
    connect_session,
    connect_two_clients,
    connect_with_notices,
    connect_with_token,
    run_until_visible,
)
from support.datasets import STOCK_SETUP
from support.erasure import find_files, run_vacuum
from support.lost_nodes import remove_dead_nodes
from support.node_states import wait_for_equal_digests

CREATION = "CREATE TABLE customers (id int PRIMARY KEY, secret bytea, visits int DEFAULT 0)"
INSERT = "INSERT INTO customers VALUES (%s, %s)"
UPDATE = "UPDATE customers SET secret = %s WHERE id = %s"
CONFLICT_WARNING = 'values of removed rows stay in the conflicts of "customers"'


def list_conflicts(connection):
    query = "SELECT kind, lost_values FROM system.conflicts ORDER BY 1, 2"
    return [(kind, json.loads(values)) for kind, values in fetch_rows(connection, query)]


def format_bytes(value):
    return f"\\x{value.hex()}"


def assert_conflict_warning(connection):
    (warning,) = run_vacuum(connection)
    assert CONFLICT_WARNING in warning


def start_with_customer(start_cluster, secret):
    """Return a cluster with one customer, and connections to n0 and to n2, which is cut off."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATION)
    office, store = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    office.execute(INSERT, (1, secret))
    office.execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(2)
    return cluster, office, store


def heal_and_publish(cluster, *connections):
    cluster.heal_partition()
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    for connection in connections:
        wait_until(lambda connection=connection: fetch_value(connection, query) == 3)
        connection.execute("CALL rumordb.wait_until_visible()")


def list_files_with_text(cluster, text):
    """Stop the nodes, and return the files in their data directories that contain `text`."""
    cluster.kill_nodes()
    paths = [path for node in cluster.nodes for path in Path(node["data_directory"]).rglob("*")]
    return [path for path in paths if path.is_file() and text.encode() in path.read_bytes()]


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO stock VALUES (1, 99) ON CONFLICT (id) DO UPDATE SET quantity = 50",
        "UPDATE stock SET quantity = 50 WHERE id = 1",
    ],
    ids=["upsert", "control"],
)
def test_erasure_lists_only_the_assignment_of_a_concurrent_write(start_cluster, write):
    deleter, other = connect_two_clients(start_cluster, STOCK_SETUP)
    deleter.execute("SELECT * FROM stock WHERE id = 1")
    run_until_visible(other, write)
    deleter.execute("DELETE FROM stock WHERE id = 1")
    deleter.execute("VACUUM")
    assert fetch_lost_values(deleter) == [("missing_row", {"quantity": 50})]


def test_deleted_row_does_not_return_with_an_old_disk_after_a_vacuum(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY)", "INSERT INTO customers VALUES (1), (2)"
    )
    directory = cluster.nodes[2]["data_directory"]
    cluster.kill_nodes(2)
    shutil.copytree(directory, tmp_path / "old")
    cluster.start_nodes()
    connection = connect_session(cluster)
    wait_for_equal_digests(connection)
    cluster.run_statements("DELETE FROM customers WHERE id = 1", "VACUUM")
    cluster.kill_nodes(2)
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "old", directory)
    cluster.start_nodes()
    reader = connect_session(cluster, 2)
    connection.execute("INSERT INTO customers VALUES (3)")
    wait_until(lambda: fetch_rows(reader, "SELECT id FROM customers WHERE id = 3"), 60)
    assert fetch_rows(reader, "SELECT id FROM customers WHERE id = 1") == []
    wait_for_equal_digests(connection)


@pytest.mark.parametrize(
    "statement",
    ["UPDATE customers SET secret = NULL", "ALTER TABLE customers DROP secret"],
    ids=["overwritten", "dropped_column"],
)
def test_vacuum_erases_the_unreadable_values_of_a_live_row(start_cluster, statement):
    cluster, secret = start_cluster(node_count=1), os.urandom(32)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, secret bytea)",
        f"INSERT INTO customers VALUES (1, '\\x{secret.hex()}')",
        statement,
        "VACUUM FULL customers",
    )
    cluster.kill_nodes()
    assert find_files(cluster, secret) == []


@pytest.mark.parametrize("is_late", [False, True], ids=["before_vacuum", "after_vacuum"])
def test_lost_write_stays_listed_until_its_conflict_is_deleted(start_cluster, is_late):
    deleted, lost = os.urandom(32), os.urandom(32)
    cluster, office, store = start_with_customer(start_cluster, deleted)
    store.execute(UPDATE, (lost, 1))
    office.execute("DELETE FROM customers WHERE id = 1")
    if is_late:
        assert run_vacuum(office)
        assert not [path for path in find_files(cluster, deleted) if not path.startswith("n2")]
    heal_and_publish(cluster, store, office)
    for _ in range(2):
        assert_conflict_warning(office)
        assert list_conflicts(office) == [("missing_row", {"secret": format_bytes(lost)})]
        assert find_files(cluster, deleted) == []
    office.execute("DELETE FROM system.conflicts")
    assert run_vacuum(office) == []
    assert (list_conflicts(office), find_files(cluster, lost)) == ([], [])
    query = "SELECT DISTINCT partition_id, digest FROM system.replicas"
    partition_count = len({partition for partition, _ in fetch_rows(office, query)})
    wait_until(lambda: len(fetch_rows(office, query)) == partition_count)


@pytest.mark.parametrize("distribution", ["", "DISTRIBUTED REPLICATED"], ids=["hash", "replicated"])
@pytest.mark.parametrize("statement", ["TRUNCATE", "DROP TABLE"])
def test_replicas_converge_after_a_removal_beside_the_erasure_of_a_lost_write(
    start_cluster, statement, distribution
):
    """The removal at n2 has seen the deletion, and not the update that n0 and n1 erase."""
    cluster, lost = start_cluster(memory_mib=256), os.urandom(32)
    cluster.run_statements(f"{CREATION} {distribution}", "INSERT INTO customers VALUES (1)")
    updater, deleter, remover = (connect_with_token(cluster, index) for index in range(3))
    cluster.partition_nodes(0)
    updater.execute(UPDATE, (lost, 1))
    deleter.execute("DELETE FROM customers WHERE id = 1")
    wait_until(lambda: fetch_rows(remover, "SELECT id FROM customers") == [])
    cluster.partition_nodes(2)
    remover.execute(f"{statement} customers")
    wait_until(lambda: list_conflicts(deleter))
    wait_until(lambda: CONFLICT_WARNING in " ".join(run_vacuum(deleter)))
    heal_and_publish(cluster, remover, updater, deleter)
    for is_purged in False, True:
        if is_purged:
            assert_conflict_warning(deleter)
        wait_for_equal_digests(deleter)
        for connection in updater, deleter, remover:
            assert list_conflicts(connection) == [("missing_row", {"secret": format_bytes(lost)})]


def test_each_lost_increment_is_listed(start_cluster):
    cluster, office, store = start_with_customer(start_cluster, b"secret")
    for amount in range(1, 6):
        store.execute("UPDATE customers SET visits = visits + %s WHERE id = 1", (amount,))
    office.execute("DELETE FROM customers WHERE id = 1")
    heal_and_publish(cluster, store, office)
    assert_conflict_warning(office)
    assert list_conflicts(office) == [("missing_row", {"visits": n}) for n in range(1, 6)]


@pytest.mark.parametrize("increment_count", [0, 1, 2, 5])
@pytest.mark.parametrize(
    "statements",
    [
        "DELETE FROM stock WHERE id = 1",
        "UPDATE stock SET quantity = quantity + 0 WHERE id = 1; DELETE FROM stock WHERE id = 1",
        "UPDATE stock SET quantity = 7 WHERE id = 1; DELETE FROM stock WHERE id = 1",
    ],
    ids=["deletion", "increment_and_deletion", "assignment_and_deletion"],
)
def test_lost_assignment_stays_listed_after_increments(start_cluster, statements, increment_count):
    """The assignment of 400 is overwritten by its own writer, so it is in no conflict."""
    deleter, writer = connect_two_clients(start_cluster, STOCK_SETUP)
    deleter.execute(f"BEGIN; {statements}")
    for value in ["400", "quantity + 3", "500", *["quantity + 1"] * increment_count]:
        run_until_visible(writer, f"UPDATE stock SET quantity = {value} WHERE id = 1")
    run_until_visible(deleter, "COMMIT")
    assert list_lost_values(deleter, "quantity") == [500 + increment_count]
    deleter.execute("VACUUM")
    assert sorted(list_lost_values(deleter, "quantity")) == [1] * increment_count + [500]


def test_deleted_conflict_does_not_return_with_a_vacuum(start_cluster):
    lost = os.urandom(32)
    cluster, office, store = start_with_customer(start_cluster, b"secret")
    store.execute(UPDATE, (lost, 1))
    office.execute("DELETE FROM customers WHERE id = 1")
    heal_and_publish(cluster, store, office)
    assert office.execute("DELETE FROM system.conflicts").rowcount == 1
    assert run_vacuum(office) == []
    assert (list_conflicts(office), find_files(cluster, lost)) == ([], [])


def test_vacuum_warns_about_an_update_after_the_deletion_until_a_vacuum_full(start_cluster):
    lost = os.urandom(32)
    cluster, office, store = start_with_customer(start_cluster, b"secret")
    office.execute("DELETE FROM customers WHERE id = 1")
    store.execute(UPDATE, (lost, 1))
    heal_and_publish(cluster, store, office)
    assert_conflict_warning(office)
    assert office.execute("DELETE FROM system.conflicts").rowcount == 1
    assert_conflict_warning(office)
    assert run_vacuum(office, "VACUUM FULL customers") == []
    assert find_files(cluster, lost) == []


def test_lost_writes_of_several_commits_of_copies_are_all_listed(start_cluster):
    cluster, office, store = start_with_customer(start_cluster, b"secret")
    insert = "INSERT INTO customers SELECT n, '\\x{}' FROM generate_series(2, 20001) AS n"
    office.execute(insert.format("00"))
    store.execute(insert.format("ab" * 100))
    office.execute("DELETE FROM customers")
    heal_and_publish(cluster, store, office)
    assert_conflict_warning(office)
    query = "SELECT kind, lost_values LIKE '%abab%', count(*) FROM system.conflicts GROUP BY 1, 2"
    assert fetch_rows(office, query) == [("concurrent_delete", True, 20000)]


def test_vacuum_warns_about_a_deleted_late_row(start_cluster):
    """n2 inserts under the former name of the table, so no copy of the table may have the row."""
    late = os.urandom(32)
    cluster, office, store = start_with_customer(start_cluster, b"secret")
    office.execute("ALTER TABLE customers RENAME TO former_customers")
    store.execute(INSERT, (2, late))
    heal_and_publish(cluster, store, office)
    assert office.execute("DELETE FROM former_customers").rowcount == 2
    expected = [("late_write", {"id": 2, "secret": format_bytes(late), "visits": 0})]
    assert list_conflicts(office) == expected
    (warning,) = run_vacuum(office)
    assert 'the conflicts of "former_customers"' in warning
    assert list_conflicts(office) == expected
    office.execute("DELETE FROM system.conflicts")
    assert (run_vacuum(office), find_files(cluster, late)) == ([], [])


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["declared_key", "generated_key"])
def test_vacuum_full_keeps_rows_and_definitions(start_cluster, key):
    cluster = start_cluster(memory_mib=256)
    name = '"Shop"."Odd ""name"'
    cluster.run_statements(
        'CREATE SCHEMA "Shop"',
        f"CREATE TABLE {name} (id int {key}, obsolete text NOT NULL, price numeric(10, 2) CHECK (price >= 0),"
        " weight real, label varchar(5), sold_at timestamptz, span interval, token uuid DEFAULT gen_random_uuid())",
        f"INSERT INTO {name} SELECT n, 'old', n / 7.0, '-0', 'ä', now(), '1 mon 3 s' FROM generate_series(1, 20000) n",
        f"ALTER TABLE {name} DROP obsolete",
        f"ALTER TABLE {name} ADD note text DEFAULT 'added'",
        f"UPDATE {name} SET weight = 'NaN', label = NULL WHERE id < 10",
        f"DELETE FROM {name} WHERE id > 19000",
        f"CREATE VIEW prices AS SELECT sum(price) FROM {name}",
        f"CREATE ROLE clerk LOGIN PASSWORD '{ROLE_PASSWORD}'",
        'GRANT USAGE ON SCHEMA "Shop" TO clerk',
        f"GRANT SELECT ON {name} TO clerk",
    )
    connection = cluster.connect()
    queries = [
        f"SELECT id, price, weight::text, label, sold_at, span::text, token, note FROM {name} ORDER BY id",
        "TABLE prices",
        "TABLE system.conflicts",
        "TABLE system.recycle_bin",
    ]
    expected = [fetch_rows(connection, query) for query in queries]
    assert run_vacuum(connection, f"VACUUM (ANALYZE, FULL) {name}") == []
    for index in range(3):
        assert [fetch_rows(cluster.connect(index), query) for query in queries] == expected
    assert fetch_value(cluster.connect(role="clerk"), f"SELECT count(*) FROM {name}") == 19000
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute(f"INSERT INTO {name} (id, price) VALUES (0, -1)")


def test_vacuum_full_refuses_what_it_cannot_do(start_cluster):
    _, office, _ = start_with_customer(start_cluster, b"secret")
    office.execute("VACUUM (FULL false)")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="without a table"):
        office.execute("VACUUM FULL")
    with pytest.raises(psycopg.Error, match="needs every node to be up"):
        office.execute("VACUUM FULL customers")
    with pytest.raises(psycopg.errors.ActiveSqlTransaction), office.transaction():
        office.execute("VACUUM FULL customers")
    assert fetch_rows(office, "SELECT id FROM customers") == [(1,)]
    assert fetch_rows(office, "SELECT table_name FROM system.recycle_bin") == []


@pytest.mark.parametrize(
    "write",
    ["INSERT INTO customers VALUES (-{})", "DELETE FROM customers WHERE id = {}"],
    ids=["insert", "delete"],
)
def test_vacuum_full_fails_beside_a_writer_and_loses_no_write(start_cluster, write):
    cluster, row_count = start_cluster(), 300_000
    cluster.run_statements(
        CREATION, f"INSERT INTO customers SELECT generate_series(1, {row_count})"
    )
    writer, has_finished, write_count = connect_with_token(cluster, 1), threading.Event(), 0

    def write_rows():
        nonlocal write_count
        while not has_finished.is_set():
            write_count += writer.execute(write.format(write_count + 1)).rowcount

    thread = threading.Thread(target=write_rows)
    thread.start()
    try:
        wait_until(lambda: write_count > 0)
        with pytest.raises(psycopg.errors.ObjectInUse):
            cluster.connect().execute("VACUUM FULL customers")
    finally:
        has_finished.set()
        thread.join()
    assert abs(fetch_value(writer, "SELECT count(*) FROM customers") - row_count) == write_count
    assert list_conflicts(writer) == []


@pytest.mark.parametrize("is_removed", [False, True], ids=["returns", "removed"])
def test_vacuum_warns_while_the_only_replica_of_a_region_is_down(start_cluster, is_removed):
    """Among four nodes in two regions, n3 has the only replica of some partition in its region."""
    cluster, secret = start_cluster(4, region_count=2, memory_mib=256), os.urandom(32)
    cluster.run_statements(CREATION)
    cluster.kill_nodes(3)
    office = connect_with_token(cluster, 0)
    office.execute(INSERT, (1, secret))
    office.execute("DELETE FROM customers WHERE id = 1")
    (warning,) = run_vacuum(office)
    assert "two reachable replicas, in different regions" in warning
    assert find_files(cluster, secret)
    if is_removed:
        remove_dead_nodes(cluster, 0, [3]).check_returncode()
    else:
        cluster.start_nodes()
    wait_until(lambda: not find_files(cluster, secret), 120)
    assert run_vacuum(office) == []


@pytest.mark.parametrize("is_resent", [True, False], ids=["resent", "control"])
def test_vacuum_does_not_list_the_values_of_a_resent_and_deleted_row(start_cluster, is_resent):
    """The first INSERT commits at the cut-off n2. The client resends it to n0, and deletes the row there."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, email text)")
    first, failover, warnings = cluster.connect(2), cluster.connect(0), []
    for connection in (first, failover):
        connection.execute("SET rumordb.session_token = ''")
    insert = "INSERT INTO customers VALUES (1, 'ann@example.com')"
    cluster.partition_nodes(2)
    if is_resent:
        first.execute(insert)
    first.execute("INSERT INTO customers VALUES (2, 'bob@example.com')")
    failover.execute(insert)
    assert failover.execute("DELETE FROM customers WHERE id = 1").rowcount == 1
    cluster.heal_partition()
    wait_until(lambda: fetch_rows(failover, "SELECT id FROM customers") == [(2,)])
    conflict_query = "SELECT kind, lost_values FROM system.conflicts"
    assert fetch_rows(failover, conflict_query) == []
    failover.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    failover.execute("VACUUM")
    assert warnings == []
    assert fetch_rows(failover, conflict_query) == []


def test_vacuum_erases_what_another_client_has_just_deleted(start_cluster):
    cluster, secret, severities = start_cluster(), os.urandom(24).hex(), []
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, secret text)",
        f"INSERT INTO customers VALUES (1, '{secret}')",
    )
    deleter, operator = connect_session(cluster, 1), connect_session(cluster, 2)
    operator.add_notice_handler(lambda notice: severities.append(notice.severity))
    deleter.execute("DELETE FROM customers WHERE id = 1")
    operator.execute("VACUUM")
    assert "WARNING" in severities or list_files_with_text(cluster, secret) == []


def test_vacuum_erases_the_key_of_a_deleted_row(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE customers (id text PRIMARY KEY)",
        "INSERT INTO customers VALUES ('Ada')",
        "DELETE FROM customers",
        "VACUUM FULL customers",
    )
    assert fetch_value(cluster.connect(), "SELECT pg_table_size('customers')") == 0


def test_conflicts_keep_their_ids_when_earlier_operations_of_their_commit_are_erased(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY, price int)")
    inserts = [f"INSERT INTO stock VALUES (1, {price})" for price in range(5)]
    connection.execute(";".join([*inserts[:2], "DELETE FROM stock WHERE id = 1", *inserts[2:]]))
    query = "SELECT lost_values, conflict_id FROM system.conflicts"
    ids = dict(fetch_rows(connection, query))
    assert len(set(ids.values())) == 3
    del ids['{"id": 1, "price": 0}']
    connection.execute("VACUUM")
    assert dict(fetch_rows(connection, query)) == ids


@pytest.mark.parametrize("is_log_damaged", [True, False], ids=["void_commit", "control"])
def test_vacuum_erases_the_void_copy_of_a_deleted_row_or_warns(start_cluster, is_log_damaged):
    """An insert becomes void and is repeated. After a DELETE and a VACUUM without a warning, no file has its value."""
    cluster, marker, secret = start_cluster(), os.urandom(32), os.urandom(32)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, secret bytea)")
    connection, insert = connect_with_token(cluster, 0), "INSERT INTO customers VALUES (%s, %s)"
    cluster.partition_nodes(0)
    connection.execute(insert, (1, marker))
    connection.execute(insert, (2, secret))
    cluster.kill_nodes(0)
    for name in find_files(cluster, marker) if is_log_damaged else []:
        path = cluster.directory / name
        path.write_bytes(path.read_bytes().replace(marker, marker[::-1]))
    cluster.heal_partition()
    cluster.start_nodes()
    if is_log_damaged:
        wait_until(
            lambda: "its later commits are void" in (cluster.directory / "logs/n0.log").read_text(),
            90,
        )
    time.sleep(5)
    connection = connect_with_token(cluster, 1)
    connection.execute(insert, (2, secret))
    connection.execute("DELETE FROM customers WHERE id = 2")
    warnings = run_vacuum(connection)
    assert warnings or fetch_rows(connection, "SELECT kind FROM system.conflicts") == []
    cluster.kill_nodes()
    assert warnings or find_files(cluster, secret) == []


@pytest.mark.parametrize("is_discarded", [True, False], ids=["discarded", "control"])
def test_vacuum_erases_a_row_that_was_deleted_before_a_truncate(start_cluster, is_discarded):
    """The replica discards the truncated table a minute after its purge."""
    cluster, value = start_cluster(node_count=1), os.urandom(24)
    connection = cluster.connect()
    connection.execute("CREATE TABLE customers (id int PRIMARY KEY, address bytea)")
    connection.execute("INSERT INTO customers VALUES (1, %s)", [value])
    connection.execute("DELETE FROM customers WHERE id = 1")
    connection.execute("TRUNCATE customers")
    if is_discarded:
        connection.execute("PURGE system.recycle_bin")
        time.sleep(70)
    warnings = run_vacuum(connection)
    cluster.kill_nodes()
    assert warnings or find_files(cluster, value) == []


@pytest.mark.parametrize("is_concurrent", [True, False], ids=["concurrent", "control"])
def test_replicas_list_lost_values_in_one_order(start_cluster, is_concurrent):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY)")
    additions = [f"ALTER TABLE items ADD COLUMN {column} int" for column in ("x", "y")]
    if not is_concurrent:
        cluster.run_statements(*additions)
    connections = [connect_with_notices(cluster, index, has_token=True)[0] for index in (0, 1)]
    cluster.partition_nodes(0)
    for connection, addition, column in zip(connections, additions, ("x", "y"), strict=True):
        if is_concurrent:
            connection.execute(addition)
        connection.execute(f"INSERT INTO items (id, {column}) VALUES (7, 1)")
    cluster.heal_partition()
    count_query, texts = "SELECT count(*) FROM system.conflicts", set()
    for index in (0, 1):
        connection, _ = connect_with_notices(cluster, index, has_token=True)
        wait_until(lambda reader=connection: fetch_value(reader, count_query) == 1, 60)
        # An isolated node reads its own replica.
        cluster.partition_nodes(index)
        time.sleep(5)
        texts.add(fetch_value(connection, "SELECT lost_values FROM system.conflicts"))
        cluster.heal_partition()
    assert len(texts) == 1, texts
