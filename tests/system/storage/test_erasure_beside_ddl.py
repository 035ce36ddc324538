"""Erasure beside a concurrent `DROP TABLE`, `TRUNCATE` or rename."""

import json
import os
import subprocess

import pytest
from support.cluster import fetch_rows, get_binary_path, wait_until
from support.conflicts import fetch_lost_values
from support.connections import connect_with_token, pass_token, poll_until, record_warnings
from support.erasure import find_files, run_vacuum
from support.network_faults import connect_across_partition, heal_partition
from support.node_states import wait_for_node_state

SETUP = "CREATE TABLE items (id int PRIMARY KEY, note text); INSERT INTO items VALUES (1, 'a')"
UPDATE = "UPDATE items SET note = 'secret' WHERE id = 1"
DELETE = "DELETE FROM items WHERE id = 1"
DELETE_OTHER_ROW = "DELETE FROM published_items WHERE id = 2"
REMOVALS = {"truncate": "TRUNCATE items", "drop": "DROP TABLE items"}
SELECT_DIVERGENT_PARTITIONS = """
    SELECT partition_id FROM system.replicas
    GROUP BY partition_id HAVING count(*) < 3 OR count(DISTINCT digest) > 1"""


def run_concurrently(cluster, earlier_statement, later_statement):
    """Commit the two statements at n0 in this order. Neither sees the other."""
    earlier, later = (connect_with_token(cluster, 0) for _ in range(2))
    with later.transaction():
        later.execute(later_statement)
        earlier.execute(earlier_statement)
    later.execute("CALL rumordb.wait_until_visible()")


def export_replicas(cluster, index):
    """Stop node `index`, and return the canonical bytes of all its replicas."""
    query = "SELECT DISTINCT partition_id FROM system.replicas"
    partition_ids = fetch_rows(connect_with_token(cluster, index), query)
    cluster.kill_nodes(index)
    directory = cluster.nodes[index]["data_directory"]
    command = [get_binary_path(), "replica", "export", "--data-dir", directory, "--partition"]
    return b"".join(
        subprocess.check_output([*command, str(partition_id)]) for (partition_id,) in partition_ids
    )


@pytest.mark.parametrize("has_vacuum", [True, False], ids=["vacuum", "control"])
def test_deletion_lists_the_rows_that_a_cut_off_node_has_published(start_cluster, has_vacuum):
    """After an erasure before the arrival of the rename, n2 supplies the values. Later ones change nothing."""
    cluster, cleaner, publisher = connect_across_partition(start_cluster, SETUP)
    publisher.execute("ALTER TABLE items RENAME TO published_items")
    cleaner.execute("DELETE FROM items")
    if has_vacuum:
        cleaner.execute("VACUUM")
    heal_partition(cluster, cleaner, publisher)
    assert fetch_rows(cleaner, "SELECT note FROM published_items") == []
    assert [kind for kind, _ in fetch_lost_values(cleaner)] == ["late_write"]
    wait_until(lambda: fetch_lost_values(cleaner) == [("late_write", {"id": 1, "note": "a"})])
    query = "SELECT conflict_id, primary_key::text, lost_values::text FROM system.conflicts"
    expected_conflicts = fetch_rows(cleaner, query)
    assert json.loads(expected_conflicts[0][1]) == {"id": 1}
    pass_token(cleaner, publisher)
    assert fetch_rows(publisher, query) == expected_conflicts
    for statement in ["SELECT 1", "INSERT INTO published_items VALUES (2, 'b')", DELETE_OTHER_ROW]:
        cleaner.execute(statement)
        cleaner.execute("VACUUM")
        assert fetch_rows(cleaner, query) == expected_conflicts
    cleaner.execute("DROP TABLE published_items")
    assert fetch_rows(cleaner, query) == expected_conflicts
    cleaner.execute("VACUUM")
    assert fetch_rows(cleaner, query) == expected_conflicts


@pytest.mark.parametrize("vacuum_time", ["before_heal", "after_heal", "after_resolution"])
def test_deleted_conflict_of_a_late_deletion_does_not_return(start_cluster, vacuum_time):
    cluster, cleaner, publisher = connect_across_partition(start_cluster, SETUP)
    publisher.execute("ALTER TABLE items RENAME TO published_items")
    cleaner.execute("DELETE FROM items")
    if vacuum_time == "before_heal":
        cleaner.execute("VACUUM")
    heal_partition(cluster, cleaner, publisher)
    if vacuum_time == "after_heal":
        cleaner.execute("VACUUM")
    assert cleaner.execute("DELETE FROM system.conflicts").rowcount == 1
    cleaner.execute("VACUUM")
    assert fetch_lost_values(cleaner) == []


@pytest.mark.parametrize("removal", REMOVALS.values(), ids=REMOVALS)
def test_vacuum_warns_about_the_values_of_a_dropped_table_conflict(start_cluster, removal):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(SETUP)
    run_concurrently(cluster, removal, UPDATE)
    connection = connect_with_token(cluster, 0)
    warnings = record_warnings(connection)
    connection.execute("VACUUM")
    assert fetch_lost_values(connection) == [("dropped_table", {"note": "secret"})]
    assert warnings


@pytest.mark.parametrize("is_seen", [False, True], ids=["unseen", "control"])
def test_replicas_converge_after_an_erasure_beside_a_truncate(start_cluster, is_seen):
    """The replicas of n2 have the lost update. Unless `is_seen`, the cut of its TRUNCATE does not."""
    cluster = start_cluster()
    cluster.run_statements(SETUP)
    eraser, remover = (connect_with_token(cluster, index) for index in (0, 2))
    remover.execute("BEGIN")
    if not is_seen:
        remover.execute("SELECT count(*) FROM items")
    run_concurrently(cluster, UPDATE, DELETE)
    cluster.partition_nodes(2)
    wait_for_node_state(eraser, "n2", "down")
    remover.execute("TRUNCATE items; COMMIT")
    eraser.execute("VACUUM")
    heal_partition(cluster, eraser, remover)
    assert poll_until(lambda: fetch_rows(eraser, SELECT_DIVERGENT_PARTITIONS), [], 120) == []


@pytest.mark.parametrize("removal", REMOVALS.values(), ids=REMOVALS)
def test_vacuum_erases_a_deleted_dropped_table_conflict(start_cluster, removal):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(SETUP)
    run_concurrently(cluster, removal, UPDATE)
    cluster.run_statements("VACUUM", "DELETE FROM system.conflicts", "VACUUM")
    assert fetch_lost_values(cluster.connect()) == []
    assert b"secret" not in export_replicas(cluster, 0)


def test_vacuum_removes_only_the_deleted_dropped_table_conflicts_from_all_files(start_cluster):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, secret bytea)")
    # Compression leaves long random values unchanged.
    secrets = [os.urandom(100_000) for _ in range(3)]
    rows = ", ".join(f"({index}, '\\x{secret.hex()}')" for index, secret in enumerate(secrets))
    run_concurrently(cluster, "TRUNCATE items", f"INSERT INTO items VALUES {rows}")
    connection = connect_with_token(cluster, 1)
    query = "SELECT conflict_id, lost_values::text FROM system.conflicts ORDER BY primary_key::text"
    assert len(run_vacuum(connection)) == 1
    conflicts = fetch_rows(connection, query)
    assert len(conflicts) == len(secrets)
    for index, secret in enumerate(secrets):
        pattern = secret[50_000:50_032]
        assert find_files(cluster, pattern)
        conflict_id, _ = conflicts[index]
        connection.execute("DELETE FROM system.conflicts WHERE conflict_id = %s", [conflict_id])
        remaining_conflicts = conflicts[index + 1 :]
        assert len(run_vacuum(connection)) == (1 if remaining_conflicts else 0)
        assert fetch_rows(connection, query) == remaining_conflicts
        assert find_files(cluster, pattern) == []
    assert poll_until(lambda: fetch_rows(connection, SELECT_DIVERGENT_PARTITIONS), [], 120) == []


@pytest.mark.parametrize("statement", ["VACUUM", "VACUUM FULL items"], ids=["control", "full"])
def test_vacuum_full_erases_the_hashes_of_a_deleted_key(start_cluster, statement):
    """The marker and the conflict id of an integer key store that key, which an export has as a varint."""
    key, encoded_key = 0x0FFF_FFFF_FFFF_FF80, b"\x80\xfe" + b"\xff" * 6 + b"\x1f"
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id bigint PRIMARY KEY, note text)",
        f"INSERT INTO items VALUES ({key}, 'a')",
    )
    condition = f"WHERE id = {key}"
    run_concurrently(
        cluster, f"UPDATE items SET note = 'b' {condition}", f"DELETE FROM items {condition}"
    )
    connection = connect_with_token(cluster, 0)
    assert len(run_vacuum(connection)) == 1
    assert connection.execute("DELETE FROM system.conflicts").rowcount == 1
    assert run_vacuum(connection, statement) == []
    assert fetch_lost_values(connection) == []
    assert (encoded_key in export_replicas(cluster, 0)) == (statement == "VACUUM")


@pytest.mark.parametrize("statement", ["VACUUM", "VACUUM FULL items"])
def test_conflict_of_an_expired_row_does_not_return_with_a_vacuum(start_cluster, statement):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, note text, day date NOT NULL)",
        "INSERT INTO items VALUES (1, 'a', '2000-01-01'), (2, 'b', '2000-01-01')",
    )
    run_concurrently(cluster, DELETE, UPDATE)
    connection = cluster.connect()
    assert fetch_lost_values(connection) == [("missing_row", {"note": "secret"})]
    connection.execute("ALTER TABLE items SET (retention_column = day, retention_period = '1 day')")
    wait_until(lambda: not fetch_lost_values(connection), description="the conflict is purged")
    for _ in range(2):
        assert len(run_vacuum(connection, statement)) == (statement == "VACUUM")
        assert fetch_lost_values(connection) == []
    assert (b"secret" in export_replicas(cluster, 0)) == (statement == "VACUUM")
