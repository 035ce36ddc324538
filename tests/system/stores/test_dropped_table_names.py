"""Only a superuser or the owner of a dropped published table can give its name to another table."""

import pytest
from support.connections import capture_error, create_ordinary_role
from support.loading import back_up_and_restore
from support.shops import PUBLICATION, TABLES, start_shop
from support.stores import wait_for_rows

CREATE_ITEMS = "CREATE TABLE items (item_id int PRIMARY KEY, price int)"
TAKEOVERS = (
    CREATE_ITEMS,
    "CREATE TABLE items AS SELECT 1 AS item_id, 1 AS price",
    "CREATE TABLE prices (item_id int PRIMARY KEY); ALTER TABLE prices RENAME TO items",
    "CREATE TABLE own.items (item_id int PRIMARY KEY); ALTER TABLE own.items SET SCHEMA public",
)


def create_analyst(cluster):
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE SCHEMA own", "GRANT USAGE, CREATE ON SCHEMA public, own TO analyst"
    )
    return analyst


def get_sqlstate(connection, statement):
    return getattr(capture_error(connection, statement), "sqlstate", None)


@pytest.mark.parametrize("history", ["drop", "rename_and_drop", "drop_and_restore"])
def test_ordinary_role_does_not_replace_a_dropped_table(start_cluster, tmp_path, history):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(*TABLES, PUBLICATION)
    if history == "rename_and_drop":
        cluster.run_statements("ALTER TABLE items RENAME TO products", "DROP TABLE products")
    else:
        cluster.run_statements("DROP TABLE items")
    if history == "drop_and_restore":
        source, cluster = cluster, start_cluster(1, memory_mib=256)
        back_up_and_restore(source, cluster, tmp_path / "backup")
    analyst = create_analyst(cluster)
    assert [get_sqlstate(analyst, statement) for statement in TAKEOVERS] == ["42501"] * len(
        TAKEOVERS
    )
    analyst.execute("CREATE TEMPORARY TABLE items (item_id int); DROP TABLE items")
    cluster.run_statements("ALTER PUBLICATION shop SET TABLE sales")
    analyst.execute(CREATE_ITEMS)


@pytest.mark.parametrize("is_atomic", [False, True])
def test_owner_drops_and_creates_its_published_table(start_cluster, start_store, is_atomic):
    cluster, _, _, till = start_shop(start_cluster, start_store, memory_mib=256)
    analyst = create_analyst(cluster)
    cluster.run_statements("ALTER TABLE items OWNER TO analyst")
    for price in (40, 50):
        statements = ["DROP TABLE items", CREATE_ITEMS, f"INSERT INTO items VALUES (4, {price})"]
        for statement in ["; ".join(statements)] if is_atomic else statements:
            analyst.execute(statement)
        wait_for_rows(till, "SELECT * FROM local.items", [(4, price)])


def test_cut_off_node_creates_only_unpublished_tables(start_cluster):
    cluster = start_cluster(5, memory_mib=256)
    cluster.run_statements(*TABLES, PUBLICATION, "DROP TABLE items")
    analyst = create_analyst(cluster)
    cluster.partition_nodes(0)
    analyst.execute("CREATE TABLE prices (item_id int PRIMARY KEY)")
    assert get_sqlstate(analyst, CREATE_ITEMS) == "42501"
