"""Rows that a cut-off node has published by a rename, while the other side removes them for good."""

import pytest
from support.cluster import fetch_rows, wait_until
from support.conflicts import fetch_lost_values
from support.connections import connect_with_token
from support.network_faults import (
    connect_across_partition,
    heal_cluster,
    heal_partition,
    partition_cluster,
)
from support.node_states import fetch_unequal_partitions

SETUP = (
    "CREATE TABLE items (id int PRIMARY KEY, note text); "
    "INSERT INTO items SELECT id, 'note ' || id FROM generate_series(1, 100) id"
)
NOTES = sorted(f"note {row_id}" for row_id in range(1, 101))
STATEMENTS = {
    "erasure": ["DELETE FROM items", "VACUUM"],
    "purge": ["TRUNCATE items", "PURGE system.recycle_bin"],
    "drop_and_purge": ["DROP TABLE items", "PURGE system.recycle_bin", "VACUUM"],
    "deletion_control": ["DELETE FROM items"],
    "truncation_control": ["TRUNCATE items"],
}


def fetch_listed_notes(connection):
    return sorted(values["note"] for _, values in fetch_lost_values(connection) if "note" in values)


@pytest.mark.parametrize("statements", STATEMENTS.values(), ids=STATEMENTS)
def test_published_rows_are_listed_with_their_values(start_cluster, statements):
    cluster, cleaner, publisher = connect_across_partition(start_cluster, SETUP)
    publisher.execute("ALTER TABLE items RENAME TO published_items")
    for statement in statements:
        cleaner.execute(statement)
    heal_partition(cluster, cleaner, publisher)
    wait_until(lambda: fetch_listed_notes(cleaner) == NOTES, description="all rows are listed")
    cleaner.execute("VACUUM")
    assert fetch_listed_notes(cleaner) == NOTES
    wait_until(lambda: not fetch_unequal_partitions(cleaner), description="the replicas are equal")
    cleaner.execute("DELETE FROM system.conflicts")
    cleaner.execute("VACUUM")
    cluster.restart_nodes(2)
    publisher = cluster.connect(2)
    publisher.execute("VACUUM")
    assert fetch_lost_values(publisher) == []


@pytest.mark.xfail_cases(
    "values", strict=False, raises=AssertionError, reason="no replica of the rows is cut off"
)
@pytest.mark.parametrize("needs_values", [True, False], ids=["values", "keys"])
def test_erased_rows_without_a_cut_off_replica_are_listed(start_cluster, needs_values):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(SETUP)
    cleaner, publisher = connect_with_token(cluster, 0), connect_with_token(cluster, 5)
    partition_cluster(cluster, [5], publisher, cleaner)
    publisher.execute("ALTER TABLE items RENAME TO published_items")
    for statement in STATEMENTS["erasure"]:
        cleaner.execute(statement)
    heal_cluster(cluster, cleaner, publisher)
    wait_until(lambda: fetch_listed_notes(cleaner), description="the rows of n5 are listed")
    cleaner.execute("VACUUM")
    query = "SELECT (primary_key::jsonb ->> 'id')::int FROM system.conflicts ORDER BY 1"
    assert fetch_rows(cleaner, query) == [(row_id,) for row_id in range(1, 101)]
    assert not needs_values or fetch_listed_notes(cleaner) == NOTES
