"""DDL and catalog queries follow the DDL in the session token."""

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.conflicts import fetch_lost_values
from support.connections import connect_as_own_client, fetch_rows_or_sqlstate, pass_token
from support.network_faults import connect_across_partition, heal_partition

SETUP = (
    "CREATE TABLE sales (id int PRIMARY KEY, note text); CREATE TABLE feed (id int PRIMARY KEY); "
    "CREATE TABLE scratch (id int); CREATE VIEW recent AS SELECT id FROM sales; CREATE ROLE analyst; "
    "INSERT INTO feed VALUES (1)"
)
SELECT_GRANTEES = "SELECT grantee FROM information_schema.table_privileges WHERE table_name = 'sales' AND grantee <> 'rumordb'"


@pytest.mark.xfail(reason="a known issue")
def test_local_client_keeps_reading_after_a_grant_with_a_token_from_the_other_side(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, SETUP)
    first.execute("INSERT INTO scratch VALUES (1)")
    pass_token(first, second)
    second.execute("GRANT SELECT ON sales TO analyst")
    local_client = connect_as_own_client(cluster, 2)[0]
    local_client.execute("GRANT INSERT ON sales TO analyst")
    assert fetch_rows_or_sqlstate(local_client, "SELECT count(*) FROM feed") == [(1,)]


# A token carries neither all of these grants nor this view.
LARGE_DDL = (
    "".join(f"CREATE ROLE till_{index}; " for index in range(100))
    + f"GRANT ALL ON feed, scratch TO {', '.join(f'till_{index}' for index in range(100))}; "
    + f"CREATE VIEW large AS SELECT '{'x' * 40_000}' AS text"
)


@pytest.mark.parametrize(
    "later_ddl", [pytest.param("SELECT 1", id="carried"), pytest.param(LARGE_DDL, id="omitted")]
)
def test_cut_off_node_accepts_ddl_after_that_of_the_token(start_cluster, later_ddl):
    cluster, first, second = connect_across_partition(start_cluster, SETUP)
    for statement in [
        "REVOKE SELECT ON sales FROM analyst",
        "CREATE INDEX by_id ON sales (id); CREATE VIEW ids AS SELECT id FROM sales",
        "DROP INDEX by_id; DROP VIEW ids",
        "TRUNCATE feed; INSERT INTO feed VALUES (2)",
        later_ddl,
    ]:
        first.execute(statement)
    pass_token(first, second)
    for statement in [
        "GRANT SELECT ON sales TO analyst",
        "CREATE ROLE auditor; ALTER ROLE analyst LOGIN",
        "CREATE INDEX by_id ON sales (id); CREATE VIEW ids AS SELECT id FROM sales",
        "DROP VIEW recent; DROP TABLE scratch",
        "TRUNCATE feed; INSERT INTO feed VALUES (3)",
        "ALTER TABLE sales DROP note",
    ]:
        second.execute(statement)
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "TABLE feed") == [(3,)]
    assert fetch_rows(first, SELECT_GRANTEES) == [("analyst",)]
    query = "SELECT relname FROM pg_class WHERE relname IN ('by_id', 'ids', 'recent', 'scratch') ORDER BY 1"
    assert fetch_rows(first, query) == [("by_id",), ("ids",)]
    assert fetch_lost_values(first) == []


def test_catalog_queries_reflect_the_views_and_grants_of_the_token_or_fail(start_cluster):
    _, first, second = connect_across_partition(start_cluster, SETUP)
    first.execute(
        f"CREATE VIEW wide AS SELECT '{'x' * 8000}' AS text; CREATE ROLE auditor; GRANT SELECT ON sales TO auditor"
    )
    queries = [
        "SELECT count(*) = 1 FROM pg_class WHERE relname = 'wide'",
        "SELECT count(*) = 1 FROM information_schema.tables WHERE table_name = 'wide'",
        "SELECT to_regclass('wide') IS NOT NULL",
        "SELECT to_regrole('auditor') IS NOT NULL",
        "SELECT relacl::text LIKE '%auditor=r/%' FROM pg_class WHERE relname = 'sales'",
    ]
    pass_token(first, second)
    assert [fetch_value(second, query) for query in queries] == [True] * len(queries)
    first.execute(LARGE_DDL)
    pass_token(first, second)
    for query in queries:
        with pytest.raises(psycopg.Error) as error:
            second.execute(query)
        assert error.value.sqlstate == "58R01"
    assert fetch_value(second, "SELECT oid FROM pg_type WHERE typname = 'int4'") == 23


def test_owner_writes_to_a_schema_that_only_its_token_has(start_cluster):
    setup = f"CREATE USER builder PASSWORD '{ROLE_PASSWORD}'; GRANT CREATE ON DATABASE rumordb TO builder"
    cluster, _, _ = connect_across_partition(start_cluster, setup)
    first, second = cluster.connect(0, "builder"), cluster.connect(2, "builder")
    first.execute("CREATE SCHEMA shop; CREATE TABLE shop.sales (id int)")
    pass_token(first, second)
    second.execute("INSERT INTO shop.sales VALUES (1); CREATE TABLE shop.returns (id int)")
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "TABLE shop.sales") == [(1,)]


def test_catalog_omits_a_table_that_the_token_has_replaced_while_a_node_is_down(start_cluster):
    cluster = start_cluster()
    cluster.kill_nodes(1)
    first, second = cluster.connect(0), cluster.connect(2)
    first.execute("CREATE TABLE report (id int)")
    query = "SELECT tablename FROM pg_tables WHERE tablename LIKE 'report%'"
    wait_until(lambda: fetch_value(second, "SELECT count(*) FROM report") == 0)
    cluster.partition_nodes(2)
    first.execute("DROP TABLE report; CREATE TABLE report (id int)")
    pass_token(first, second)
    assert fetch_rows(second, query) == [("report",)]


@pytest.mark.parametrize(
    "role_count", [pytest.param(0, id="carried"), pytest.param(1000, id="omitted")]
)
def test_role_ddl_follows_the_replaced_roles_of_the_token_or_fails(start_cluster, role_count):
    setup = f"{SETUP}; CREATE ROLE auditor; CREATE ROLE clerk"
    cluster, first, second = connect_across_partition(start_cluster, setup)
    for statement in [
        "DROP ROLE analyst, auditor",
        "CREATE ROLE analyst; CREATE ROLE auditor; GRANT SELECT ON sales TO analyst",
        "ALTER ROLE clerk PASSWORD 'first'",
        LARGE_DDL + "".join(f"; CREATE ROLE cashier_{index}" for index in range(role_count)),
    ]:
        first.execute(statement)
    pass_token(first, second)
    statements = [
        "REVOKE SELECT ON sales FROM analyst",
        "DROP ROLE auditor",
        "ALTER ROLE clerk PASSWORD 'second'",
    ]
    if role_count:
        for statement in statements:
            with pytest.raises(psycopg.Error) as error:
                second.execute(statement)
            assert error.value.sqlstate == "58R01"
        return
    second.execute("; ".join(statements))
    heal_partition(cluster, first, second)
    assert fetch_rows(first, SELECT_GRANTEES) == []
    assert fetch_rows(first, "SELECT 1 FROM pg_roles WHERE rolname = 'auditor'") == []
    assert fetch_lost_values(first) == []


def test_replacement_of_an_omitted_view_fails(start_cluster):
    _, first, second = connect_across_partition(start_cluster, SETUP)
    first.execute(LARGE_DDL)
    pass_token(first, second)
    with pytest.raises(psycopg.Error) as error:
        second.execute("CREATE OR REPLACE VIEW large AS SELECT 'y' AS text")
    assert error.value.sqlstate == "58R01"


@pytest.mark.xfail(reason="a known issue")
def test_local_client_keeps_reading_after_a_truncate_with_a_token_from_the_other_side(
    start_cluster,
):
    cluster, first, second = connect_across_partition(start_cluster, SETUP)
    first.execute("INSERT INTO scratch VALUES (1)")
    pass_token(first, second)
    second.execute("TRUNCATE sales")
    local_client = connect_as_own_client(cluster, 2)[0]
    local_client.execute("INSERT INTO sales (id) VALUES (1)")
    assert fetch_value(local_client, "SELECT count(*) FROM feed") == 1


def test_cut_off_node_accepts_a_drop_after_the_grants_of_two_tokens(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, SETUP)
    other_first, other_second = [connect_as_own_client(cluster, index)[0] for index in (0, 2)]
    for source, target in [(first, second), (other_first, other_second)]:
        source.execute("INSERT INTO sales (id) VALUES (1)")
        pass_token(source, target)
    for connection in (other_second, second):
        connection.execute("GRANT SELECT ON sales TO analyst")
    second.execute("DROP TABLE scratch")


@pytest.mark.parametrize("has_token", [True, False], ids=["token", "no_token"])
def test_truncate_lists_the_rows_of_a_commit_that_its_session_has_only_inherited(
    start_cluster, has_token
):
    setup = (
        f"{SETUP}; CREATE USER store PASSWORD '{ROLE_PASSWORD}'; GRANT ALL ON sales, feed TO store"
    )
    cluster, first, second = connect_across_partition(start_cluster, setup)
    first.execute("INSERT INTO feed VALUES (2)")
    pass_token(first, second)
    second.execute("ALTER TABLE sales ADD price int")
    store = cluster.connect(2, "store")
    if has_token:
        store.execute("SET rumordb.session_token = ''")
    store.execute("INSERT INTO sales VALUES (1)")
    store.execute("TRUNCATE feed; INSERT INTO feed VALUES (3)")
    heal_partition(cluster, first, second)
    pass_token(store, first)
    assert fetch_rows(first, "TABLE feed") == [(3,)]
    query = "SELECT kind, primary_key FROM system.conflicts"
    assert fetch_rows(first, query) == [("dropped_table", '{"id": 2}')]
