"""The conflicts of a table stay in system.conflicts after its TRUNCATE or DROP, and after its purge."""

import subprocess

import pytest
from conftest import fetch_rows, fetch_value, get_binary_path
from test_definitions import connect_across_partition, heal_partition, run_until_visible

CONFLICT_QUERY = "SELECT * FROM system.conflicts ORDER BY conflict_id"
CREATION = "CREATE TABLE {} (id int PRIMARY KEY, note text)"


def add_conflicts(connection, table_name, conflict_count, lost_note="lost"):
    for note in (lost_note, "kept"):
        run_until_visible(
            connection,
            f"INSERT INTO {table_name} SELECT generate_series(1, {conflict_count}), '{note}'",
        )


def record_warnings(connection):
    warnings = []
    connection.add_notice_handler(
        lambda notice: notice.severity == "WARNING" and warnings.append(notice.message_primary)
    )
    return warnings


@pytest.mark.parametrize("distribution", ["", "DISTRIBUTED REPLICATED"], ids=["hash", "replicated"])
def test_each_conflict_is_listed_once_after_reloads_and_a_restart(start_cluster, distribution):
    cluster = start_cluster(node_count=5, memory_mib=256)
    cluster.run_statements(
        "CREATE SCHEMA shop",
        f"{CREATION.format('shop.items')} {distribution}",
        CREATION.format("other"),
    )
    connection = cluster.connect()
    add_conflicts(connection, "other", 3)
    removals = [
        "TRUNCATE shop.items",
        "BEGIN; TRUNCATE other; ROLLBACK; TRUNCATE shop.items; TRUNCATE shop.items",
        "DROP SCHEMA shop CASCADE",
    ]
    for load_count, removal in enumerate(removals, 1):
        add_conflicts(connection, "shop.items", 50)
        expected = fetch_rows(connection, CONFLICT_QUERY)
        assert len(expected) == 3 + 50 * load_count
        run_until_visible(connection, removal)
        assert fetch_rows(connection, CONFLICT_QUERY) == expected
    cluster.restart_nodes()
    connection = cluster.connect()
    assert fetch_rows(connection, CONFLICT_QUERY) == expected
    connection.execute("PURGE system.recycle_bin")
    cluster.restart_nodes()
    connection = cluster.connect()
    assert fetch_rows(connection, CONFLICT_QUERY) == expected
    query = "SELECT * FROM system.conflicts WHERE conflict_id = %s"
    assert all(fetch_rows(connection, query, row[:1]) == [row] for row in expected[:10])
    deletion = connection.execute("DELETE FROM system.conflicts WHERE table_name = 'shop.items'")
    assert deletion.rowcount == 150
    assert fetch_value(connection, "SELECT count(*) FROM system.conflicts") == 3


def test_conflict_is_listed_once_after_a_truncate_on_both_sides(start_cluster):
    setup = f"{CREATION.format('items')}; INSERT INTO items VALUES (1, 'lost'), (1, 'kept')"
    cluster, first, second = connect_across_partition(start_cluster, setup)
    [conflict] = fetch_rows(first, CONFLICT_QUERY)
    for connection in (first, second):
        connection.execute("TRUNCATE items")
        assert fetch_rows(connection, CONFLICT_QUERY) == [conflict]
    heal_partition(cluster, first, second)
    assert fetch_rows(first, CONFLICT_QUERY) == [conflict]


def test_vacuum_erases_a_deleted_conflict_of_a_dropped_table(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        CREATION.format("items"),
        "INSERT INTO items VALUES (0, 'other note'), (1, 'lost note'), (1, 'kept')",
        "DROP TABLE items",
        "PURGE system.recycle_bin",
    )
    partition_ids = fetch_rows(cluster.connect(), "SELECT partition_id FROM system.replicas")

    def export_replicas():
        cluster.run_command("stop")
        directory = cluster.nodes[0]["data_directory"]
        command = [get_binary_path(), "replica", "export", "--data-dir", directory, "--partition"]
        return b"".join(subprocess.check_output([*command, str(row[0])]) for row in partition_ids)

    export = export_replicas()
    assert b"lost note" in export and b"other note" not in export
    cluster.start_nodes()
    cluster.run_statements("DELETE FROM system.conflicts", "VACUUM")
    assert b"lost note" not in export_replicas()


def test_conflicts_beyond_the_memory_of_a_commit_stay_after_a_truncate(start_cluster):
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    connection.execute(CREATION.format("items"))
    add_conflicts(connection, "items", 4000, "x" * 10_000)
    warnings = record_warnings(connection)
    for statement in ["TRUNCATE items", "VACUUM"]:
        connection.execute(statement)
        assert fetch_value(connection, "SELECT count(*) FROM system.conflicts") == 4000
    (warning,) = warnings
    assert 'values of removed rows stay in the conflicts of "items"' in warning
    assert fetch_rows(connection, "TABLE system.recycle_bin") == []


def test_conflicts_beyond_the_size_limit_stay_after_a_truncate(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute(CREATION.format("items"))
    add_conflicts(connection, "items", 1000, "x" * 10_000)
    connection.execute("TRUNCATE items")
    assert fetch_value(connection, "SELECT count(*) FROM system.conflicts") == 1000
