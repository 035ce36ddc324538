"""Rows that a cut-off node has published by a rename, while the other side removes them for good."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values
from support.network_faults import connect_across_partition, heal_partition

SETUP = "CREATE TABLE items (id int PRIMARY KEY, note text); INSERT INTO items VALUES (1, 'a')"
STATEMENTS = {
    "erasure": ["DELETE FROM items", "VACUUM"],
    "purge": ["TRUNCATE items", "PURGE system.recycle_bin"],
    "deletion_control": ["DELETE FROM items"],
    "truncation_control": ["TRUNCATE items"],
}


@pytest.mark.xfail_cases(
    "erasure",
    "purge",
    strict=True,
    raises=AssertionError,
    reason="neither waits for the cut-off node",
)
@pytest.mark.parametrize("statements", STATEMENTS.values(), ids=STATEMENTS)
def test_published_row_stays_or_is_listed_with_its_values(start_cluster, statements):
    cluster, cleaner, publisher = connect_across_partition(start_cluster, SETUP)
    publisher.execute("ALTER TABLE items RENAME TO published_items")
    for statement in statements:
        cleaner.execute(statement)
    heal_partition(cluster, cleaner, publisher)
    notes = [note for (note,) in fetch_rows(cleaner, "SELECT note FROM published_items")]
    notes += [values.get("note") for _, values in fetch_lost_values(cleaner)]
    assert "a" in notes
