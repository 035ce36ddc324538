"""The recycle bin of dropped and truncated tables."""

import os
import shutil
import time
from pathlib import Path

import pytest
from psycopg import errors
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.conflicts import add_conflicts, fetch_lost_values
from support.connections import connect_with_token, record_warnings, run_until_visible
from support.network_faults import connect_across_partition, heal_partition
from support.node_states import wait_for_down_nodes, wait_for_equal_digests, wait_for_node_state
from support.renames import PUBLICATION, STAGING_SETUP

SETUP = "CREATE TABLE items (id int PRIMARY KEY, note text); INSERT INTO items VALUES (1, 'a'), (2, 'b')"
ROWS = [(1, "a"), (2, "b")]
LISTING = "SELECT table_name, statement, row_count FROM system.recycle_bin"


def fetch_recycled_name(connection, table_name):
    query = "SELECT recycled_name FROM system.recycle_bin WHERE table_name = %s"
    return fetch_value(connection, query, [table_name])


def is_stored(cluster, value, indexes=None):
    """Return whether a file of the nodes `indexes` (default: all) holds the bytes `value`."""

    def read_file(path):
        try:
            return path.read_bytes()
        except (FileNotFoundError, IsADirectoryError):
            return b""

    nodes = [node for index, node in enumerate(cluster.nodes) if not indexes or index in indexes]
    paths = (path for node in nodes for path in Path(node["data_directory"]).rglob("*"))
    return any(value in read_file(path) for path in paths)


@pytest.mark.parametrize("distribution", ["", "DISTRIBUTED REPLICATED"], ids=["hash", "replicated"])
@pytest.mark.parametrize("statement", ["TRUNCATE", "DROP TABLE"])
def test_removed_rows_can_be_restored_after_a_restart(start_cluster, statement, distribution):
    cluster = start_cluster()
    definition = f"items (id int PRIMARY KEY, note text) {distribution}"
    cluster.run_statements(
        f"CREATE TABLE {definition}; INSERT INTO items VALUES (1, 'a'), (2, 'x'), (3, 'c')",
        "UPDATE items SET note = 'b' WHERE id = 2; DELETE FROM items WHERE id = 3",
        f"{statement} items",
        f"CREATE TABLE IF NOT EXISTS {definition}",
    )
    cluster.restart_nodes()
    connection = cluster.connect(1)
    assert fetch_rows(connection, LISTING) == [("items", statement, 2)]
    assert fetch_value(connection, "SELECT now() - removed_at < '5 min' FROM system.recycle_bin")
    name = fetch_recycled_name(connection, "items")
    assert fetch_value(connection, f"SELECT note FROM {name} WHERE id = 2") == "b"
    assert fetch_rows(connection, "TABLE items") == []
    connection.execute(f"INSERT INTO items SELECT * FROM {name}")
    assert (
        fetch_rows(
            connection, f"SELECT id, items.note FROM items JOIN {name} USING (id) ORDER BY 1"
        )
        == ROWS
    )
    assert fetch_lost_values(connection) == []


def test_each_generation_has_the_columns_of_its_removal(start_cluster):
    connection = start_cluster(node_count=1).connect()
    for statement in [
        SETUP,
        "TRUNCATE items; ALTER TABLE items DROP note; INSERT INTO items VALUES (3)",
        "CREATE SCHEMA shop; ALTER TABLE items SET SCHEMA shop",
        "DROP SCHEMA shop CASCADE",
    ]:
        connection.execute(statement)
    for table_name, expected_rows in [("items", ROWS), ("shop.items", [(3,)])]:
        name = fetch_recycled_name(connection, table_name)
        assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == expected_rows


def test_temporary_tables_views_and_uncommitted_tables_skip_the_bin(start_cluster):
    connection = start_cluster(node_count=1).connect()
    for statement in [
        SETUP,
        "CREATE TEMPORARY TABLE scratch AS TABLE items; CREATE VIEW listing AS TABLE items",
        "TRUNCATE scratch",
        "DROP TABLE scratch; DROP VIEW listing",
        "CREATE TABLE transient AS TABLE items; DROP TABLE transient",
        "BEGIN; DROP TABLE items; ROLLBACK",
    ]:
        connection.execute(statement)
    assert fetch_rows(connection, LISTING) == []


def test_recycled_table_is_read_only(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute(SETUP)
    connection.execute("DROP TABLE items")
    name = fetch_recycled_name(connection, "items")
    for statement in [
        f"INSERT INTO {name} VALUES (3)",
        f"UPDATE {name} SET note = ''",
        f"DELETE FROM {name} WHERE id = 1",
        f"TRUNCATE {name}",
        f"DROP TABLE {name}",
        f"ALTER TABLE {name} RENAME TO items",
        f"CREATE INDEX ON {name} (note)",
        f"GRANT SELECT ON {name} TO PUBLIC",
    ]:
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(statement)
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute(f"CREATE VIEW listing AS TABLE {name}")
    with pytest.raises(errors.UndefinedTable):
        connection.execute("PURGE items")
    with pytest.raises(errors.ActiveSqlTransaction), connection.transaction():
        connection.execute(f"PURGE {name}")
    assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == ROWS


def test_only_the_owner_at_the_removal_reads_and_purges_a_table(start_cluster):
    cluster = start_cluster(node_count=1)
    roles = ["owner", "cleaner", "successor"]
    cluster.run_statements(
        *(f"CREATE ROLE {role} LOGIN PASSWORD '{ROLE_PASSWORD}'" for role in roles),
        SETUP,
        "ALTER TABLE items OWNER TO owner; GRANT TRUNCATE ON items TO cleaner",
    )
    owner, cleaner, successor = (cluster.connect(0, role) for role in roles)
    run_until_visible(cleaner, "TRUNCATE items")
    cluster.run_statements("ALTER TABLE items OWNER TO successor; GRANT SELECT ON items TO PUBLIC")
    name = fetch_recycled_name(owner, "items")
    for connection in (cleaner, successor):
        assert fetch_rows(connection, LISTING) == []
        for statement in [f"TABLE {name}", f"SELECT * FROM {name} WHERE id = 1", f"PURGE {name}"]:
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute(statement)
        connection.execute("PURGE system.recycle_bin")
    assert fetch_rows(owner, f"TABLE {name} ORDER BY 1") == ROWS
    owner.execute(f"PURGE {name}")
    with pytest.raises(errors.UndefinedTable):
        owner.execute(f"TABLE {name}")
    assert fetch_rows(cluster.connect(), LISTING) == []
    assert fetch_lost_values(cluster.connect()) == []


def test_vacuum_removes_the_recycled_rows_from_all_files(start_cluster):
    cluster, value = start_cluster(), os.urandom(32)
    connection = cluster.connect()
    warnings = record_warnings(connection)
    connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, data bytea)")
    connection.execute("INSERT INTO blobs VALUES (1, %s)", [value])
    run_until_visible(connection, "TRUNCATE blobs")
    assert is_stored(cluster, value)
    connection.execute("VACUUM")
    assert (warnings, fetch_rows(connection, LISTING)) == ([], [])
    assert not is_stored(cluster, value)


def test_vacuum_erases_a_deleted_row_of_a_recycled_table_while_a_node_is_down(start_cluster):
    cluster, values = start_cluster(), [os.urandom(32), os.urandom(32)]
    connection = cluster.connect()
    connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, data bytea)")
    connection.execute("INSERT INTO blobs VALUES (1, %s), (2, %s)", values)
    run_until_visible(connection, "DELETE FROM blobs WHERE id = 1")
    cluster.kill_nodes(2)
    wait_for_node_state(connection, "n2", "down")
    connection.execute("DROP TABLE blobs")
    warnings = record_warnings(connection)
    connection.execute("VACUUM")
    assert any("system.recycle_bin" in warning and "n2" in warning for warning in warnings)
    assert not is_stored(cluster, values[0], [0, 1])
    name = fetch_recycled_name(connection, "blobs")
    assert fetch_rows(connection, f"TABLE {name}") == [(2, values[1])]


def test_purge_waits_for_a_rename_at_a_cut_off_node(start_cluster):
    cluster, majority, minority = connect_across_partition(start_cluster, STAGING_SETUP)
    minority.execute(PUBLICATION)
    majority.execute("TRUNCATE staging")
    majority.execute("VACUUM")
    assert fetch_rows(majority, LISTING) == [("staging", "TRUNCATE", 1)]
    heal_partition(cluster, majority, minority)
    conflicts = fetch_rows(majority, "TABLE system.conflicts ORDER BY 1")
    assert ("late_write", {"cents": 200}) in fetch_lost_values(majority)
    majority.execute("VACUUM")
    assert fetch_rows(majority, LISTING) == []
    assert fetch_rows(majority, "TABLE system.conflicts ORDER BY 1") == conflicts
    wait_for_equal_digests(majority)


def test_purge_beside_a_cut_off_node_is_recorded_and_keeps_its_writes(start_cluster):
    cluster, majority, minority = connect_across_partition(start_cluster, SETUP)
    minority.execute("INSERT INTO items VALUES (3, 'c')")
    majority.execute("DROP TABLE items")
    majority.execute("PURGE system.recycle_bin")
    assert fetch_rows(majority, LISTING) == []
    heal_partition(cluster, majority, minority)
    assert fetch_lost_values(majority) == [
        ("dropped_table", {"id": 3, "note": "c"}),
        ("forced_purge", {"reason": "operator", "blocking_nodes": "n2"}),
    ]
    wait_for_equal_digests(majority)


def test_empty_disk_receives_the_recycled_rows_and_their_conflicts(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(SETUP, "INSERT INTO items VALUES (1, 'x'), (1, 'a')", "DROP TABLE items")
    expected_conflicts = fetch_lost_values(cluster.connect())
    assert len(expected_conflicts) == 2
    for index in range(3):
        cluster.kill_nodes(index)
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        cluster.start_nodes()
        connection = cluster.connect(index)
        wait_for_node_state(connection, f"n{index}", "up")
        wait_for_equal_digests(connection)
    name = fetch_recycled_name(connection, "items")
    assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == ROWS
    assert fetch_lost_values(connection) == expected_conflicts


@pytest.mark.load_sensitive
@pytest.mark.parametrize("other_file_mib", [0, 8])
def test_short_disk_space_purges_the_oldest_tables(start_cluster_with_small_disks, other_file_mib):
    """The disk has 64 MiB, and its reserve is 8 MiB. It does not become full.

    With the other file, the space is ample for `items` only once the logs of `blobs` are removed.
    """
    cluster = start_cluster_with_small_disks(1, [0])
    connection = cluster.connect()
    (Path(cluster.nodes[0]["data_directory"]) / "other_file").write_bytes(
        bytes(other_file_mib << 20)
    )
    for index in range(12):
        connection.execute("INSERT INTO blobs VALUES (%s, %b)", [index, os.urandom(1 << 20)])
    connection.execute(SETUP)
    connection.execute("TRUNCATE blobs")
    connection.execute("TRUNCATE items")
    wait_until(lambda: fetch_rows(connection, LISTING) == [("items", "TRUNCATE", 2)])
    time.sleep(5)
    assert fetch_rows(connection, LISTING) == [("items", "TRUNCATE", 2)]
    assert fetch_lost_values(connection) == []


def test_small_tables_beyond_the_share_of_memory_are_purged_oldest_first(start_cluster):
    """The share is at most 16 MiB, and the tables have 24 MiB."""
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, data bytea)")
    for index in range(500):
        connection.execute("INSERT INTO blobs VALUES (%s, %b)", [index, os.urandom(48 << 10)])
        connection.execute("TRUNCATE blobs")
    query = "SELECT recycled_name FROM system.recycle_bin ORDER BY removed_at"
    wait_until(lambda: len(fetch_rows(connection, query)) < 340)
    names = [name for (name,) in fetch_rows(connection, query)]
    assert fetch_value(connection, f"SELECT id FROM {names[-100]}") == 400


@pytest.mark.parametrize("is_node_down", [False, True], ids=["confirmed", "forced"])
def test_full_disk_purges_the_bin(start_cluster_with_small_disks, is_node_down):
    cluster = start_cluster_with_small_disks(3, [1])
    connection = cluster.connect()
    connection.execute("CREATE TABLE items (id int PRIMARY KEY, note text)")
    add_conflicts(connection, "items", 3)
    if is_node_down:
        cluster.kill_nodes(2)
        wait_for_node_state(connection, "n2", "down")
    run_until_visible(connection, "TRUNCATE items")
    assert fetch_rows(connection, LISTING) == [("items", "TRUNCATE", 3)]
    directory = Path(cluster.nodes[1]["data_directory"])
    (directory / "other_file").write_bytes(bytes(shutil.disk_usage(directory).free - (12 << 20)))
    wait_until(lambda: not fetch_rows(connection, LISTING), 60, "the bin is empty")
    connection.execute("SET rumordb.session_token = ''")
    expected_kinds = ["duplicate_key"] * 3 + ["forced_purge"] * is_node_down
    wait_until(lambda: [kind for kind, _ in fetch_lost_values(connection)] == expected_kinds)


def test_node_that_has_blocked_a_vacuum_is_named(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE notes (id int)", "INSERT INTO notes VALUES (1)")
    connection = connect_with_token(cluster, 0)
    cluster.kill_nodes(2)
    wait_for_down_nodes(connection, 1)
    connection.execute("DROP TABLE notes")
    warnings = record_warnings(connection)
    connection.execute("VACUUM")
    assert any("system.recycle_bin stay: nodes n2" in warning for warning in warnings)
    time.sleep(5)
    assert fetch_rows(connection, "SELECT node FROM system.nodes WHERE blocks_purge") == [("n2",)]
