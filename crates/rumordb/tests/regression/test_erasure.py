"""What VACUUM lists of the writes that a deletion has not seen, and what VACUUM FULL erases."""

import json
import os
import threading

import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from test_membership import connect_with_token, remove_dead_nodes
from test_retention_faults import find_files, run_vacuum
from test_retention_model import wait_for_equal_digests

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
