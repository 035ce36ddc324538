"""Conflicts stay listed after their table is truncated or dropped."""

import subprocess

import pytest
from support.cluster import fetch_rows, fetch_value, get_binary_path
from support.conflicts import add_conflicts, fetch_lost_values
from support.connections import record_warnings, run_until_visible
from support.network_faults import connect_across_partition, heal_partition
from support.renames import publish_prices, with_early_query

CONFLICT_QUERY = "SELECT * FROM system.conflicts ORDER BY conflict_id"
CREATION = "CREATE TABLE {} (id int PRIMARY KEY, note text)"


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


@with_early_query
def test_truncate_keeps_the_conflicts_of_a_renamed_table(start_cluster, has_early_query):
    job, other = publish_prices(start_cluster, has_early_query)
    run_until_visible(other, "INSERT INTO prices VALUES (1, 7)")
    expected = [("duplicate_key", {"id": 1, "cents": 1})]
    assert fetch_lost_values(other) == expected
    run_until_visible(job, "TRUNCATE prices")
    assert fetch_lost_values(job) == expected


def test_truncate_keeps_the_conflicts_that_follow_a_copy(start_cluster):
    job, other = publish_prices(start_cluster, has_early_query=False)
    run_until_visible(job, "INSERT INTO staging SELECT * FROM prices")
    run_until_visible(other, "INSERT INTO prices VALUES (1, 7)")
    run_until_visible(job, "TRUNCATE prices")
    assert ("duplicate_key", {"id": 1, "cents": 1}) in fetch_lost_values(job)
