"""Only a related table replaces a renamed published table, also in the DDL before an upgrade."""

import pytest
from support.cluster import fetch_rows
from support.connections import capture_error, create_ordinary_role
from support.loading import back_up_and_restore
from support.shops import REJECTIONS, read_items, start_shop
from support.stores import list_sale_ids, wait_until_complete
from support.upgrades import upgrade_nodes, use_previous_release


@pytest.mark.parametrize("name", ["products", pytest.param("unused", id="control")])
@pytest.mark.parametrize("is_partitioned", [False, True])
def test_concurrent_creation_does_not_replace_a_renamed_table(
    start_cluster, start_store, is_partitioned, name
):
    cluster, store, office, till = start_shop(
        start_cluster, start_store, node_count=3 if is_partitioned else 1, memory_mib=256
    )
    analyst = create_ordinary_role(cluster)
    cluster.run_statements("GRANT CREATE ON SCHEMA public TO analyst")
    creation = f"CREATE TABLE {name} (item_id int PRIMARY KEY, price int); INSERT INTO {name} VALUES (1, 1)"
    if is_partitioned:
        store.set_links(2)
        cluster.partition_nodes(0)
        office.execute("ALTER TABLE items RENAME TO products")
        analyst.execute(creation)
        cluster.heal_partition()
    else:
        analyst.execute(f"BEGIN; {creation}")
        office.execute("ALTER TABLE items RENAME TO products")
        analyst.execute("COMMIT")
    store.wait_for_copy_updates(6)
    assert fetch_rows(till, "SELECT * FROM local.items ORDER BY 1") == [(1, 10), (2, 20), (3, 30)]


@pytest.mark.parametrize(
    "creation",
    [
        "CREATE TABLE lines (sale_id bigint PRIMARY KEY); ALTER TABLE lines ADD tax int",
        "CREATE TABLE lines (sale_id bigint PRIMARY KEY, tax int)",
    ],
    ids=["added_column", "control"],
)
def test_successor_is_chosen_by_its_committed_columns(start_cluster, start_store, creation):
    cluster, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17)")
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO lines", f"ALTER TABLE lines RENAME TO sale_lines; {creation}"
    )
    store.set_links(0)
    store.wait_until_forwarded()
    wait_until_complete(office)
    assert (list_sale_ids(office, "sale_lines"), fetch_rows(office, REJECTIONS)) == ([1], [])


@pytest.mark.upgrade
@pytest.mark.parametrize("name", ["sales", pytest.param("unused", id="control")])
def test_upgrade_keeps_the_table_after_a_scratch_table(start_cluster, start_store, name):
    with use_previous_release():
        cluster, store, office, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO lines",
        f"CREATE TABLE {name} (id int PRIMARY KEY)",
        f"DROP TABLE {name}",
    )
    store.set_links(0)
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    wait_until_complete(office)
    assert list_sale_ids(office, "lines") == [1]
    store.set_links()
    till.execute("INSERT INTO sales VALUES (2, 17)")
    upgrade_nodes(cluster, 0)
    store.set_links(0)
    store.wait_until_forwarded()
    office = cluster.connect()
    wait_until_complete(office)
    assert (list_sale_ids(office, "lines"), fetch_rows(office, REJECTIONS)) == ([1, 2], [])


@pytest.mark.upgrade
@pytest.mark.parametrize("name", ["items", pytest.param("unused", id="control")])
def test_upgrade_publishes_no_table_that_had_the_name_within_a_swap(
    start_cluster, start_store, name
):
    with use_previous_release():
        cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    cluster.run_statements(
        "ALTER TABLE items RENAME TO products",
        "CREATE TABLE salaries (employee text PRIMARY KEY, salary int)",
        "CREATE TABLE next_salaries (LIKE salaries INCLUDING ALL)",
        "INSERT INTO salaries VALUES ('Ann', 90000)",
        f"ALTER TABLE salaries RENAME TO {name}; ALTER TABLE next_salaries RENAME TO salaries;"
        f"ALTER TABLE {name} RENAME TO next_salaries",
    )
    store.set_links(0)
    query, expected_rows = "SELECT * FROM local.items ORDER BY 1", [(1, 10), (2, 20), (3, 30)]
    store.wait_for_copy_updates(3)
    assert fetch_rows(till, query) == expected_rows, "before the upgrade"
    upgrade_nodes(cluster, 0)
    store.wait_for_copy_updates(4)
    assert fetch_rows(till, query) == expected_rows


ITEM_ROWS = [(1, 10), (2, 20), (3, 30)]
RENAME_ITEMS = "ALTER TABLE items RENAME TO products"
PASS_THROUGH_NAME = (
    "CREATE TABLE items (employee text PRIMARY KEY, salary int)",
    "ALTER TABLE items RENAME TO salaries",
    "INSERT INTO salaries VALUES ('Ann', 90000)",
)
SCRATCH_COPY = ("CREATE TABLE items (LIKE products INCLUDING ALL)", "DROP TABLE items")
ROTATION = f"""{RENAME_ITEMS}; CREATE TABLE items (LIKE products INCLUDING ALL);
    INSERT INTO items VALUES (4, 40)"""


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        pytest.param([RENAME_ITEMS, *PASS_THROUGH_NAME], ITEM_ROWS, id="renamed"),
        pytest.param([RENAME_ITEMS, *SCRATCH_COPY], ITEM_ROWS, id="scratch_copy"),
        pytest.param(
            [
                RENAME_ITEMS,
                *PASS_THROUGH_NAME,
                "ALTER TABLE salaries RENAME TO archive; CREATE TABLE salaries (LIKE archive)",
            ],
            ITEM_ROWS,
            id="rotated_scratch_table",
        ),
        pytest.param(["DROP TABLE items", *PASS_THROUGH_NAME], "42P01", id="dropped"),
        pytest.param(
            [ROTATION, "ALTER TABLE items RENAME TO prices", *PASS_THROUGH_NAME],
            [(4, 40)],
            id="rotated",
        ),
        pytest.param([ROTATION, "DROP TABLE items"], "42P01", id="dropped_successor"),
        pytest.param(
            [
                """ALTER TABLE items RENAME TO staging; ALTER PUBLICATION shop SET TABLE staging;
                ALTER TABLE staging RENAME TO products""",
            ],
            ITEM_ROWS,
            id="listed_under_a_temporary_name",
        ),
    ],
)
def test_table_that_gives_up_the_published_name_is_not_published(
    start_cluster, start_store, statements, expected
):
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    cluster.run_statements(*statements)
    store.set_links(0)
    assert read_items(store, till) == expected


def test_published_name_stays_reserved_after_a_scratch_table(start_cluster, start_store):
    cluster, _, _, _ = start_shop(start_cluster, start_store, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements("GRANT CREATE ON SCHEMA public TO analyst", RENAME_ITEMS, *SCRATCH_COPY)
    assert getattr(capture_error(analyst, PASS_THROUGH_NAME[0]), "sqlstate", None) == "42501"


def test_restore_keeps_the_table_after_a_reuse_of_its_name(start_cluster, start_store, tmp_path):
    source, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    source.run_statements(RENAME_ITEMS, *PASS_THROUGH_NAME)
    target = start_cluster(1, memory_mib=256)
    back_up_and_restore(source, target, tmp_path / "backup")
    store.set_gateways(target)
    store.set_links(0)
    assert read_items(store, till) == ITEM_ROWS


RESTORE = "restore"
HISTORIES_WITH_RESTORES = {
    "before_the_rename": ([RESTORE, RENAME_ITEMS, *PASS_THROUGH_NAME], ITEM_ROWS),
    "within_the_reuse": (
        [RENAME_ITEMS, PASS_THROUGH_NAME[0], RESTORE, *PASS_THROUGH_NAME[1:]],
        ITEM_ROWS,
    ),
    "twice": ([RENAME_ITEMS, RESTORE, *PASS_THROUGH_NAME, RESTORE], ITEM_ROWS),
    "within_a_scratch_copy": ([RENAME_ITEMS, SCRATCH_COPY[0], RESTORE, SCRATCH_COPY[1]], ITEM_ROWS),
    "after_a_scratch_copy": (
        [
            RENAME_ITEMS,
            *SCRATCH_COPY,
            RESTORE,
            SCRATCH_COPY[0],
            "ALTER TABLE items RENAME TO prices",
        ],
        [],
    ),
    "before_a_view": (
        ["DROP TABLE items", RESTORE, "CREATE VIEW items AS SELECT 1 AS one"],
        "42P01",
    ),
    "after_a_drop": (["DROP TABLE items", *PASS_THROUGH_NAME, RESTORE], "42P01"),
}


@pytest.mark.parametrize("history", HISTORIES_WITH_RESTORES)
def test_restore_does_not_change_the_published_table(start_cluster, start_store, tmp_path, history):
    statements, expected = HISTORIES_WITH_RESTORES[history]
    cluster, store, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    store.set_links()
    for index, statement in enumerate(statements):
        if statement == RESTORE:
            source, cluster = cluster, start_cluster(1, memory_mib=256)
            back_up_and_restore(source, cluster, tmp_path / f"backup{index}")
        else:
            cluster.run_statements(statement)
    store.set_gateways(cluster)
    store.set_links(0)
    assert read_items(store, till) == expected
