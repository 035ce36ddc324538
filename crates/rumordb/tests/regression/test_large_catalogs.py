"""Catalogs with much text, a long history, or definitions of an earlier release."""

import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value
from test_backup import back_up_and_restore
from test_membership import connect_with_token
from test_upgrade import COMMIT_629D09A, start_previous_cluster, use_previous_release


def test_backup_with_a_catalog_above_the_message_limit_restores(start_cluster, tmp_path):
    """JSON needs six bytes for each control character, so the comments take 72 MB."""
    source, target = (start_cluster(node_count=1, memory_mib=1024) for _ in range(2))
    source.run_statements(
        "CREATE SCHEMA shop; CREATE ROLE analyst",
        *(
            f"CREATE TABLE shop.t{index} (id int); COMMENT ON TABLE shop.t{index} IS '{chr(1) * 500_000}'"
            for index in range(24)
        ),
        "CREATE VIEW shop.ids AS TABLE shop.t0; GRANT SELECT ON shop.ids TO analyst; INSERT INTO shop.t0 VALUES (1)",
    )
    back_up_and_restore(source, target, tmp_path / "backup")
    connection = target.connect()
    assert (
        fetch_value(
            connection,
            "SELECT sum(length(description)) FROM pg_description WHERE classoid = 'pg_class'::regclass",
        )
        == 12_000_000
    )
    assert fetch_rows(connection, "TABLE shop.ids") == [(1,)]
    assert (
        fetch_value(
            connection,
            "SELECT count(*) FROM information_schema.table_privileges WHERE grantee = 'analyst'",
        )
        == 1
    )


@pytest.mark.parametrize(
    "has_own_commit",
    [pytest.param(False, id="one_transaction"), pytest.param(True, id="separate_transactions")],
)
def test_dropped_tables_do_not_count_towards_the_catalog_limit(start_cluster, has_own_commit):
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    creation = f"CREATE TEMPORARY TABLE scratch (note text DEFAULT '{'x' * 500_000}')"
    for _ in range(100):
        for statement in (
            [creation, "DROP TABLE scratch"] if has_own_commit else [f"{creation} ON COMMIT DROP"]
        ):
            connection.execute(statement)
    assert fetch_value(connection, "SELECT to_regclass('scratch')") is None


@pytest.mark.upgrade
def test_definition_of_an_earlier_view_has_its_permuted_column_list(start_cluster):
    views = {
        "single": "(cost, price) AS SELECT * FROM items",
        "joined": "(rebate, price, cost) AS SELECT * FROM items, rebates",
        "plain": "AS SELECT * FROM items",
    }
    with use_previous_release(COMMIT_629D09A):
        cluster = start_cluster(node_count=1)
        cluster.run_statements(
            "CREATE TABLE items (price int, cost int); CREATE TABLE rebates (rebate int)",
            "INSERT INTO items VALUES (3, 2); INSERT INTO rebates VALUES (1)",
            *(f"CREATE VIEW {name} {definition}" for name, definition in views.items()),
        )
    cluster.restart_nodes()
    connection = cluster.connect()
    for name in views:
        definition = fetch_value(connection, f"SELECT pg_get_viewdef('{name}'::regclass)")
        connection.execute(f"CREATE VIEW copy_{name} AS {definition}")
        query = "SELECT price, cost FROM {}"
        assert fetch_rows(connection, query.format(f"copy_{name}")) == fetch_rows(
            connection, query.format(name)
        )
    assert definition == " SELECT * FROM items;"


@pytest.mark.upgrade
@pytest.mark.parametrize(
    "removal", ["DROP VIEW report", "ALTER VIEW report RENAME TO unused"], ids=["drop", "rename"]
)
def test_upgrade_keeps_the_grants_of_a_losing_replacement_of_a_view(start_cluster, removal):
    cluster = start_previous_cluster(
        start_cluster, "CREATE VIEW report AS SELECT 0 AS x", node_count=1, release=COMMIT_629D09A
    )
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    first.execute("BEGIN; CREATE OR REPLACE VIEW report AS SELECT 1 AS x")
    second.execute("CREATE OR REPLACE VIEW report AS SELECT 2 AS x")
    first.execute("COMMIT")
    loser = fetch_value(first, "SELECT viewname FROM pg_views WHERE viewname ~ '_conflict_'")
    first.execute(f"{removal}; ALTER VIEW {loser} RENAME TO report")
    first.execute(f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'")
    first.execute("GRANT SELECT ON report TO analyst; CREATE VIEW summary AS TABLE report")
    summary_rows = fetch_rows(first, "TABLE summary")
    cluster.restart_nodes()
    assert fetch_rows(cluster.connect(), "TABLE summary") == summary_rows
    assert fetch_rows(cluster.connect(role="analyst"), "TABLE report") == [(2,)]
