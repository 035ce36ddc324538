"""A query of the catalog can list DDL that no cut includes yet. The session must not then find its names undefined."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import connect_session, fetch_rows_or_sqlstate, pass_token
from support.network_faults import connect_across_partition

SETUP = "CREATE TABLE items (id int PRIMARY KEY); CREATE TABLE notes (id int); INSERT INTO items VALUES (1)"
CREATE_SALES = "CREATE TABLE sales (id int PRIMARY KEY); INSERT INTO sales VALUES (7)"
FIND_SALES = "SELECT to_regclass('sales') IS NOT NULL"


def commit_unreadable_ddl(start_cluster, statement):
    """Commit `statement` at the cut-off node n2, with a dependency on a commit of n0. Return the cluster."""
    cluster, first, second = connect_across_partition(start_cluster, SETUP)
    first.execute("INSERT INTO notes VALUES (1)")
    pass_token(first, second)
    second.execute(statement)
    return cluster


@pytest.mark.parametrize(
    ("statement", "catalog_query", "query", "unlisted_sqlstate"),
    [
        (CREATE_SALES, FIND_SALES, "SELECT id FROM sales", "42P01"),
        (
            "ALTER TABLE items ADD price int DEFAULT 7",
            "SELECT count(*) FROM information_schema.columns WHERE column_name = 'price'",
            "SELECT price FROM items",
            "42703",
        ),
    ],
    ids=["table", "column"],
)
def test_query_of_a_listed_name_waits_for_its_ddl(
    start_cluster, statement, catalog_query, query, unlisted_sqlstate
):
    cluster = commit_unreadable_ddl(start_cluster, statement)
    reader = connect_session(cluster, 2)
    assert fetch_rows_or_sqlstate(reader, query) == unlisted_sqlstate
    assert fetch_value(reader, catalog_query)
    reader.execute("SHOW rumordb.session_token")
    assert fetch_rows_or_sqlstate(reader, query) == "58R01"
    assert fetch_rows(reader, "SELECT id FROM items") == [(1,)]
    assert fetch_rows_or_sqlstate(reader, "TABLE returns") == "42P01"

    def fetch_after_heal():
        for _ in range(10):
            if (result := fetch_rows_or_sqlstate(reader, query)) != "58R01":
                break
        return result

    with ThreadPoolExecutor() as pool:
        result = pool.submit(fetch_after_heal)
        cluster.heal_partition()
        assert result.result() == [(7,)]


def test_transaction_does_not_find_its_listed_table_undefined(start_cluster):
    reader = connect_session(commit_unreadable_ddl(start_cluster, CREATE_SALES), 2)
    reader.execute("BEGIN")
    assert fetch_value(reader, FIND_SALES)
    assert fetch_rows_or_sqlstate(reader, "TABLE sales") == "58R01"
