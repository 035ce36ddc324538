"""A publication follows the rename of its table, whichever tables have had that name before."""

import pytest
from support.shops import read_items, start_shop

CREATE_WITH_OTHER_COLUMN = "CREATE TABLE items (item_id int PRIMARY KEY, unit_price int)"
CREATE_WITH_EQUAL_COLUMNS = "CREATE TABLE items (item_id int PRIMARY KEY, price int)"
CREATE_UNRELATED = "CREATE TABLE items (id int PRIMARY KEY, unit_price int)"
ARCHIVE = "ALTER TABLE items RENAME TO items_2024"
ROTATION = (
    "ALTER TABLE items RENAME TO items_2025; CREATE TABLE items (LIKE items_2025 INCLUDING ALL)"
)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(["DROP TABLE items", CREATE_WITH_OTHER_COLUMN], id="dropped_predecessor"),
        pytest.param([ARCHIVE, CREATE_WITH_OTHER_COLUMN, ROTATION], id="later_rotation"),
        pytest.param([ARCHIVE, CREATE_WITH_OTHER_COLUMN], id="archived_predecessor"),
        pytest.param([ARCHIVE, CREATE_UNRELATED, ROTATION], id="rotation_of_an_unrelated_table"),
        pytest.param([ARCHIVE, CREATE_WITH_EQUAL_COLUMNS, ROTATION], id="control"),
    ],
)
def test_store_keeps_its_table_after_a_rename(start_cluster, start_store, statements):
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    cluster.run_statements(*statements, "INSERT INTO items VALUES (1, 99)")
    assert read_items(store, till) == [(1, 99)], "before the rename"
    cluster.run_statements("ALTER TABLE items RENAME TO products")
    assert read_items(store, till) == [(1, 99)]
