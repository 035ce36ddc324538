"""A cursor is denied to the former owner of its table, also after the table is dropped."""

import asyncpg
import pytest
from support.connections import create_ordinary_role, get_sqlstate, run_with_asyncpg


def get_fetch_sqlstate(start_cluster, *statements):
    cluster = start_cluster(node_count=1)
    connection = create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE TABLE cards AS SELECT generate_series(1, 9) AS id",
        "ALTER TABLE cards OWNER TO analyst",
    )
    connection.execute("DECLARE export CURSOR WITH HOLD FOR SELECT * FROM cards")
    cluster.run_statements("ALTER TABLE cards OWNER TO rumordb", *statements)
    return get_sqlstate(connection, "FETCH 1 FROM export")


def test_fetch_is_denied_to_the_former_owner_of_a_dropped_table(start_cluster):
    assert get_fetch_sqlstate(start_cluster, "DROP TABLE cards") == "42501"


def test_fetch_is_denied_to_the_former_owner_of_a_dropped_table_control(start_cluster):
    assert get_fetch_sqlstate(start_cluster) == "42501"


def test_owner_fetches_from_its_dropped_table(start_cluster):
    statements = ["ALTER TABLE cards OWNER TO analyst", "DROP TABLE cards"]
    assert get_fetch_sqlstate(start_cluster, *statements) is None


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a purged table has the owner of the DECLARE"
)
def test_fetch_is_denied_to_the_former_owner_of_a_purged_table(start_cluster):
    assert (
        get_fetch_sqlstate(start_cluster, "DROP TABLE cards", "PURGE system.recycle_bin") == "42501"
    )


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only the reads of a portal are checked again"
)
def test_portal_of_an_insert_is_denied_after_a_revoke(start_cluster):
    cluster = start_cluster(node_count=1)
    create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE TABLE cards (id int PRIMARY KEY)", "GRANT ALL ON cards TO analyst"
    )

    async def fetch_inserted_rows(connection):
        await connection.execute("SET ROLE analyst")
        await connection.transaction().start()
        portal = await connection.cursor(
            "INSERT INTO cards SELECT generate_series(1, 9) RETURNING *"
        )
        await portal.fetch(1)
        cluster.run_statements("REVOKE ALL ON cards FROM analyst")
        with pytest.raises(asyncpg.InsufficientPrivilegeError):
            await portal.fetch(1)

    run_with_asyncpg(cluster, fetch_inserted_rows)
