"""A table copy between a query and a later write neither hides a lost update nor invents one."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values
from support.connections import run_all_until_visible, run_until_visible
from support.large_writes import connect_client, is_refused

SET_NOT_NULL = "ALTER TABLE stock ALTER quantity SET NOT NULL"
COPIES = {
    "alter": SET_NOT_NULL,
    "vacuum": "VACUUM FULL stock",
    "control": "ALTER TABLE stock ALTER quantity SET DEFAULT 0",
}
CREATE_STOCK = "CREATE TABLE stock (id int PRIMARY KEY, quantity int)"
CREATE_KEYLESS_STOCK = CREATE_STOCK.replace(" PRIMARY KEY", "")
RENAME_TABLE = "ALTER TABLE stock RENAME TO inventory"
# The table, its migration, and the target of a later update.
MIGRATIONS = {
    "copy": (CREATE_STOCK, [SET_NOT_NULL], "stock"),
    "two_copies": (
        CREATE_STOCK,
        [SET_NOT_NULL, "ALTER TABLE stock ALTER quantity TYPE bigint"],
        "stock",
    ),
    "copy_and_rename": (CREATE_STOCK, [SET_NOT_NULL, RENAME_TABLE], "inventory"),
    "rename_and_copy": (
        CREATE_STOCK,
        [RENAME_TABLE, SET_NOT_NULL.replace("stock", "inventory")],
        "inventory",
    ),
    "copy_and_set_schema": (
        CREATE_STOCK,
        [SET_NOT_NULL, "CREATE SCHEMA shop", "ALTER TABLE stock SET SCHEMA shop"],
        "shop.stock",
    ),
    "copy_and_key_rename": (
        CREATE_STOCK,
        [SET_NOT_NULL, "ALTER TABLE stock RENAME id TO item_id"],
        "stock",
    ),
    "bigint_key": (CREATE_STOCK, ["ALTER TABLE stock ALTER id TYPE bigint"], "stock"),
    "scaled_key": (CREATE_STOCK, ["ALTER TABLE stock ALTER id TYPE numeric(20,2)"], "stock"),
    "no_key": (CREATE_KEYLESS_STOCK, [SET_NOT_NULL], "stock"),
    "added_key": (CREATE_KEYLESS_STOCK, ["ALTER TABLE stock ADD PRIMARY KEY (id)"], "stock"),
    "control_rename": (CREATE_STOCK, [RENAME_TABLE], "inventory"),
    "control_no_key": (CREATE_KEYLESS_STOCK, [], "stock"),
}
with_migrations = pytest.mark.parametrize(
    ("creation", "migration", "target"), MIGRATIONS.values(), ids=MIGRATIONS
)


def start_with_selected_row(start_cluster, creation=CREATE_STOCK):
    """Return a client that has selected the only row of `stock`, and another client."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(creation, "INSERT INTO stock VALUES (1, 10)")
    editor, other = connect_client(cluster, 0), connect_client(cluster, 0)
    assert fetch_rows(editor, "SELECT quantity FROM stock WHERE id = 1") == [(10,)]
    return editor, other


@pytest.mark.parametrize("statement", COPIES.values(), ids=COPIES)
def test_lost_update_is_listed_after_an_own_copy(start_cluster, statement):
    editor, other = start_with_selected_row(start_cluster)
    run_until_visible(other, "UPDATE stock SET quantity = 777 WHERE id = 1")
    editor.execute(statement)
    if not is_refused(editor, "UPDATE stock SET quantity = 9 WHERE id = 1"):
        assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 777})]


@pytest.mark.parametrize("statement", COPIES.values(), ids=COPIES)
def test_overwriting_a_selected_value_is_no_conflict_after_a_copy(start_cluster, statement):
    editor, other = start_with_selected_row(start_cluster)
    run_until_visible(other, statement)
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize(
    "statement", ["INSERT INTO stock VALUES (2, 20)", "SELECT 1"], ids=["own_insert", "control"]
)
def test_migration_of_the_only_writer_is_not_refused(start_cluster, statement):
    editor, _ = start_with_selected_row(start_cluster)
    editor.execute(statement)
    migration = f"BEGIN; {SET_NOT_NULL}; UPDATE stock SET quantity = 0 WHERE id = 1; COMMIT"
    assert not is_refused(editor, migration)


@pytest.mark.parametrize(
    "statement", ["VACUUM FULL stock", "SELECT 1"], ids=["two_copies", "control"]
)
def test_lost_update_in_a_migration_is_listed_after_another_copy(start_cluster, statement):
    editor, other = start_with_selected_row(start_cluster)
    run_until_visible(other, "UPDATE stock SET quantity = 777 WHERE id = 1")
    run_until_visible(other, statement)
    migration = f"BEGIN; {SET_NOT_NULL}; UPDATE stock SET quantity = 9 WHERE id = 1; COMMIT"
    if not is_refused(editor, migration):
        assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 777})]


@pytest.mark.parametrize("row_count", [5000, 50], ids=["large", "control"])
def test_lost_update_is_listed_after_a_backfill_of_another_column(start_cluster, row_count):
    """A commit holds 32 MiB, which 5,000 notes of 8 KiB exceed."""
    editor, other = start_with_selected_row(start_cluster)
    other.execute("ALTER TABLE stock ADD note text")
    other.execute(f"INSERT INTO stock (id) SELECT generate_series(2, {row_count})")
    run_until_visible(other, "UPDATE stock SET quantity = 777 WHERE id = 1")
    backfill = "UPDATE stock SET note = repeat(md5(id::text), 256)"
    if is_refused(editor, backfill):
        editor.execute(backfill)
    if not is_refused(editor, "UPDATE stock SET quantity = 9 WHERE id = 1"):
        assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 777})]


@with_migrations
@pytest.mark.parametrize("is_update_first", [True, False], ids=["update_first", "migration_first"])
def test_lost_update_across_a_migration_is_listed(
    start_cluster, creation, migration, target, is_update_first
):
    editor, other = start_with_selected_row(start_cluster, creation)
    update = f"UPDATE {'stock' if is_update_first else target} SET quantity = 50"
    run_all_until_visible(
        other, *([update, *migration] if is_update_first else [*migration, update])
    )
    editor.execute(f"UPDATE {target} SET quantity = 9")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]


@with_migrations
@pytest.mark.parametrize("is_own_migration", [True, False], ids=["own", "foreign"])
def test_overwriting_own_values_after_a_migration_is_no_conflict(
    start_cluster, creation, migration, target, is_own_migration
):
    editor, other = start_with_selected_row(start_cluster, creation)
    run_until_visible(editor, "UPDATE stock SET quantity = 30")
    run_all_until_visible(editor if is_own_migration else other, *migration)
    for quantity in [8, 0]:
        editor.execute(f"UPDATE {target} SET quantity = {quantity}")
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize("value", ["quantity + 1", "quantity * 2"])
def test_overwriting_an_own_computed_value_after_a_copy_is_no_conflict(start_cluster, value):
    editor, other = start_with_selected_row(start_cluster)
    run_until_visible(editor, f"UPDATE stock SET quantity = {value} WHERE id = 1")
    run_until_visible(other, SET_NOT_NULL)
    editor.execute("UPDATE stock SET quantity = 8 WHERE id = 1")
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize("creation", [CREATE_STOCK, CREATE_KEYLESS_STOCK], ids=["key", "no_key"])
@pytest.mark.parametrize(
    ("statement", "lost_count"),
    [
        ("SELECT count(*) FROM stock", 1),
        ("SELECT * FROM stock WHERE id > 1", 1),
        ("SELECT quantity + 1 FROM stock LIMIT 0", 1),
        ("INSERT INTO stock VALUES (2, 20)", 1),
        ("TABLE stock", 0),
    ],
    ids=["count", "other_rows", "limit", "insert", "same_row"],
)
def test_only_a_query_of_the_row_replaces_a_query_before_a_copy(
    start_cluster, creation, statement, lost_count
):
    editor, other = start_with_selected_row(start_cluster, creation)
    run_all_until_visible(other, "UPDATE stock SET quantity = 50 WHERE id = 1", SET_NOT_NULL)
    editor.execute(statement)
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})] * lost_count


def test_migration_after_a_write_to_an_own_copy_hides_no_lost_update(start_cluster):
    editor, other = start_with_selected_row(start_cluster)
    run_until_visible(other, "UPDATE stock SET quantity = 777 WHERE id = 1")
    run_all_until_visible(editor, SET_NOT_NULL, "INSERT INTO stock VALUES (2, 20)")
    migration = "ALTER TABLE stock ALTER quantity TYPE bigint; UPDATE stock SET quantity = 9"
    assert is_refused(editor, migration)


def test_migration_of_a_recreated_table_is_not_refused(start_cluster):
    editor, _ = start_with_selected_row(start_cluster)
    run_all_until_visible(editor, SET_NOT_NULL, "DROP TABLE stock", CREATE_STOCK)
    assert not is_refused(editor, f"BEGIN; {SET_NOT_NULL}; UPDATE stock SET quantity = 1; COMMIT")


@pytest.mark.parametrize("creation", [CREATE_STOCK, CREATE_KEYLESS_STOCK], ids=["key", "no_key"])
@pytest.mark.parametrize(
    ("write", "query", "lost_count"),
    [
        ("UPDATE stock SET quantity = 50", "SELECT 1", 1),
        ("UPDATE stock SET quantity = 50", "SELECT * FROM stock WHERE id = 1", 0),
        ("UPDATE stock SET quantity = 50", "TABLE stock", 0),
        ("SELECT 1", "SELECT 1", 0),
    ],
    ids=["lost_update", "later_lookup", "later_scan", "no_write"],
)
def test_returned_value_counts_after_a_copy(start_cluster, creation, write, query, lost_count):
    editor, other = start_with_selected_row(start_cluster, creation)
    editor.execute("DISCARD ALL")
    run_until_visible(editor, "UPDATE stock SET quantity = quantity + 1 RETURNING quantity")
    run_all_until_visible(other, write, SET_NOT_NULL)
    editor.execute(query)
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})] * lost_count
