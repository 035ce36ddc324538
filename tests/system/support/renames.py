"""Scripts that swap or rotate tables."""

import pytest

from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

# An open transaction combines the definitions after a migration with the rows before it.

MIGRATIONS = {
    "reload": "TRUNCATE items; INSERT INTO items VALUES (1, 10), (2, 20)",
    "table_swap": "CREATE TABLE new_items (id int PRIMARY KEY, stock int); INSERT INTO new_items SELECT * FROM items; "
    "ALTER TABLE items RENAME TO old_items; ALTER TABLE new_items RENAME TO items",
    "column_copy": "ALTER TABLE items ADD COLUMN new_stock bigint; UPDATE items SET new_stock = stock; "
    "ALTER TABLE items DROP COLUMN stock; ALTER TABLE items RENAME COLUMN new_stock TO stock",
    "without_ddl": "DELETE FROM items; INSERT INTO items VALUES (1, 10), (2, 20)",
}
CREATE_ORDER_IDS = "CREATE TABLE orders (id int PRIMARY KEY)"
ROTATION_SETUP = f"{CREATE_ORDER_IDS}; CREATE TABLE archive (id int); CREATE TABLE job_log (id int)"
FILLED_ROTATION_SETUP = f"{ROTATION_SETUP}; INSERT INTO orders VALUES (1)"
DELETE_OLD_ORDERS = "DELETE FROM old_orders"
COUNT_ARCHIVE = "SELECT count(*) FROM archive"
ROTATION = f"ALTER TABLE orders RENAME TO old_orders; {CREATE_ORDER_IDS}"
SWAP = (
    "CREATE TABLE new_orders (id int PRIMARY KEY); ALTER TABLE orders RENAME TO old_orders; "
    "ALTER TABLE new_orders RENAME TO orders"
)
ARCHIVE_OLD_ORDERS = "INSERT INTO archive SELECT * FROM old_orders"
DROP_OLD_ORDERS = "DROP TABLE old_orders"
LATE_ROW_CONFLICTS = [("late_write", {"id": 2})]
CREATE_STAGING = "CREATE TABLE staging (id int PRIMARY KEY, cents int)"
with_early_query = pytest.mark.parametrize(
    "has_early_query", [True, False], ids=["early_query", "control"]
)
STAGING_SETUP = (
    "CREATE TABLE prices (cents int PRIMARY KEY); INSERT INTO prices VALUES (100); "
    "CREATE TABLE staging (cents int PRIMARY KEY); INSERT INTO staging VALUES (200)"
)
PUBLICATION = (
    "DROP TABLE prices; ALTER TABLE staging RENAME TO prices; "
    "CREATE TABLE staging (cents int PRIMARY KEY)"
)
TWO_TABLE_SETUP = (
    "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY)"
)
TWO_TABLE_ROTATION = f"ALTER TABLE orders RENAME TO old_orders; ALTER TABLE lines RENAME TO old_lines; {TWO_TABLE_SETUP}"


def rotate_beside_writer(job, writer, statements, removal=DROP_OLD_ORDERS):
    """Commit row 2 between `statements` and `removal`, and return the conflicts."""
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    for statement in statements:
        run_until_visible(job, statement)
    run_until_visible(writer, "COMMIT")
    run_until_visible(job, removal)
    assert (2,) not in fetch_rows(job, "SELECT id FROM archive UNION SELECT id FROM orders")
    return fetch_lost_values(job)


def publish_prices(start_cluster, has_early_query):
    """Rename `staging` to `prices` and create it again. Return two connections."""
    job, other = connect_two_clients(start_cluster, CREATE_STAGING)
    run_until_visible(other, "INSERT INTO staging SELECT i, 1 FROM generate_series(1, 200) s (i)")
    run_until_visible(other, f"ALTER TABLE staging RENAME TO prices; {CREATE_STAGING}")
    if has_early_query:
        assert fetch_value(job, "SELECT count(*) FROM prices") == 200
    return job, other
