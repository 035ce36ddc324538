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


def test_fetch_is_denied_to_the_former_owner_of_a_purged_table(start_cluster):
    assert (
        get_fetch_sqlstate(start_cluster, "DROP TABLE cards", "PURGE system.recycle_bin") == "42501"
    )


@pytest.mark.parametrize(
    "replacement", ["SELECT 1", "TRUNCATE cards", "ALTER TABLE cards ADD PRIMARY KEY (id)"]
)
@pytest.mark.parametrize(("last_owner", "expected"), [("analyst", None), ("rumordb", "42501")])
def test_last_owner_of_a_purged_table_decides(start_cluster, replacement, last_owner, expected):
    statements = [
        "ALTER TABLE cards OWNER TO analyst",
        replacement,
        f"ALTER TABLE cards OWNER TO {last_owner}",
        "DROP TABLE cards",
        "PURGE system.recycle_bin",
    ]
    assert get_fetch_sqlstate(start_cluster, *statements) == expected


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO cards SELECT generate_series(11, 19)",
        "INSERT INTO cards VALUES (11), (12)",
        "UPDATE cards SET points = 1 WHERE id IN (1, 2)",
        "DELETE FROM cards WHERE id IN (1, 2)",
    ],
)
def test_portal_of_a_write_is_denied_after_a_revoke(start_cluster, write):
    cluster = start_cluster(node_count=1)
    create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE TABLE cards (id int PRIMARY KEY, points int)",
        "INSERT INTO cards VALUES (1), (2)",
        "GRANT ALL ON cards TO analyst",
    )

    async def fetch_inserted_rows(connection):
        await connection.execute("SET ROLE analyst")
        await connection.transaction().start()
        portal = await connection.cursor(f"{write} RETURNING *")
        await portal.fetch(1)
        cluster.run_statements("REVOKE ALL ON cards FROM analyst")
        with pytest.raises(asyncpg.InsufficientPrivilegeError):
            await portal.fetch(1)

    run_with_asyncpg(cluster, fetch_inserted_rows)
