"""A role reads only what it was granted, whatever names it uses and however long its cursors stay open."""

import asyncio
from contextlib import suppress

import asyncpg
import psycopg
from support.cluster import (
    ROLE_PASSWORD,
    fetch_rows,
    fetch_value,
)
from support.connections import create_ordinary_role, try_statement
from support.resources import check_node_survives

HIDDEN_CARD_NUMBER = "5222-0000-1111-2222"


def build_options_query(name_suffix, other_table=None):
    """Return a query that passes a column name to pg_options_to_table.

    The name is `a`, a backslash and `name_suffix`. Only the column without a suffix exists.
    """
    quoted_name = '"' + f"a\\{name_suffix}".replace('"', '""') + '"'
    tables = [
        other_table,
        "(SELECT ARRAY['k=v'] AS \"a\\\") AS source",
        f"pg_options_to_table({quoted_name}) AS options",
    ]
    return f"SELECT options.* FROM {', '.join(filter(None, tables))}"


def check_view_hides_its_table(start_cluster, name_suffix):
    cluster = start_cluster(1)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE TABLE customers (id int PRIMARY KEY, city text, card_number text)",
        f"INSERT INTO customers VALUES (1, 'Oulu', NULL), (2, 'Turku', '{HIDDEN_CARD_NUMBER}')",
        "CREATE VIEW customer_cities AS SELECT id, city FROM customers WHERE id = 1",
        "GRANT SELECT ON customer_cities TO analyst",
    )
    assert try_statement(analyst, "SELECT * FROM customers").sqlstate == "42501"
    result = try_statement(analyst, build_options_query(name_suffix, "customer_cities"))
    assert HIDDEN_CARD_NUMBER not in str(result)
    return result


def test_column_name_cannot_read_the_table_of_a_view(start_cluster):
    check_view_hides_its_table(
        start_cluster, '") AS o UNION ALL SELECT city, card_number FROM pg_resolved_0.customers --'
    )


def test_column_name_cannot_read_the_table_of_a_view_control(start_cluster):
    assert check_view_hides_its_table(start_cluster, "") == [("k", "v")]


DEEP_TYPE_NAME = "int" + "[]" * 400_000


def test_column_name_cannot_crash_a_node(start_cluster):
    check_node_survives(
        start_cluster, build_options_query(f'") AS o WHERE 1::{DEEP_TYPE_NAME} IS NULL --')
    )


def test_column_name_cannot_crash_a_node_control(start_cluster):
    """The name has the same length, but no quote follows its backslash."""
    check_node_survives(
        start_cluster, build_options_query(f") AS o WHERE 1::{DEEP_TYPE_NAME} IS NULL --")
    )


def check_fetch_is_denied(start_cluster, grant, revocation):
    cluster = start_cluster(1)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE TABLE salaries AS SELECT i FROM generate_series(1, 100000) i", grant
    )
    analyst.execute("DECLARE salary_cursor CURSOR WITH HOLD FOR SELECT * FROM salaries")
    cluster.run_statements(revocation)
    assert try_statement(analyst, "SELECT * FROM salaries").sqlstate == "42501"
    assert isinstance(try_statement(analyst, "FETCH 3 FROM salary_cursor"), psycopg.Error)


def test_fetch_is_denied_after_a_change_of_the_owner(start_cluster):
    check_fetch_is_denied(
        start_cluster,
        "ALTER TABLE salaries OWNER TO analyst",
        "ALTER TABLE salaries OWNER TO rumordb",
    )


def test_fetch_is_denied_after_a_change_of_the_owner_control(start_cluster):
    check_fetch_is_denied(
        start_cluster,
        "GRANT SELECT ON salaries TO analyst",
        "REVOKE SELECT ON salaries FROM analyst",
    )


def check_driver_cursor_is_denied(start_cluster, uses_portal):
    cluster = start_cluster(1)
    create_ordinary_role(cluster).close()
    cluster.run_statements(
        "CREATE TABLE salaries AS SELECT i FROM generate_series(1, 100000) i",
        "GRANT SELECT ON salaries TO analyst",
    )
    address = psycopg.conninfo.conninfo_to_dict(cluster.nodes[0]["dsn"])

    async def count_rows_after_drop():
        connection = await asyncpg.connect(
            host=address["host"],
            port=address["port"],
            user="analyst",
            password=ROLE_PASSWORD,
            database="rumordb",
        )
        try:
            await connection.transaction().start()
            if uses_portal:
                fetch_batch = (await connection.cursor("SELECT * FROM salaries")).fetch
            else:
                await connection.execute("DECLARE salary_cursor CURSOR FOR SELECT * FROM salaries")

                def fetch_batch(row_count):
                    return connection.fetch(f"FETCH {row_count} FROM salary_cursor")

            assert len(await fetch_batch(1)) == 1
            cluster.run_statements("DROP ROLE analyst")
            with suppress(asyncpg.PostgresError, asyncpg.InterfaceError):
                return len(await fetch_batch(100000))
            return 0
        finally:
            connection.terminate()

    assert asyncio.run(count_rows_after_drop()) == 0


def test_portal_is_denied_after_drop_role(start_cluster):
    check_driver_cursor_is_denied(start_cluster, uses_portal=True)


def test_portal_is_denied_after_drop_role_control(start_cluster):
    check_driver_cursor_is_denied(start_cluster, uses_portal=False)


def check_view_cannot_read_the_recycle_bin(start_cluster, source):
    cluster = start_cluster(1)
    analyst, administrator = create_ordinary_role(cluster), cluster.connect()
    cluster.run_statements("CREATE TABLE notes AS SELECT 'dropped row' AS note", "DROP TABLE notes")
    recycled_name = fetch_value(administrator, "SELECT recycled_name FROM system.recycle_bin")
    try_statement(
        administrator,
        f"CREATE FUNCTION list_notes() RETURNS TABLE (note text) LANGUAGE sql AS 'SELECT note FROM {recycled_name}'",
    )
    try_statement(
        administrator,
        f"CREATE MATERIALIZED VIEW old_notes AS SELECT * FROM {source or recycled_name}",
    )
    try_statement(administrator, "GRANT SELECT ON old_notes TO analyst")
    assert isinstance(try_statement(analyst, "SELECT * FROM old_notes"), psycopg.Error)


def test_view_cannot_read_the_recycle_bin(start_cluster):
    check_view_cannot_read_the_recycle_bin(start_cluster, "list_notes()")


def test_view_cannot_read_the_recycle_bin_control(start_cluster):
    check_view_cannot_read_the_recycle_bin(start_cluster, None)


def check_reader_cannot_replace_the_table(start_cluster, table_name):
    cluster = start_cluster(1)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        f"CREATE TABLE {table_name} AS SELECT 'north' AS region, 'restricted' AS state",
        f"GRANT SELECT ON {table_name} TO analyst",
        "CREATE TABLE orders AS SELECT * FROM (VALUES ('north', 'hidden order'), ('south', 'visible order')) AS rows (region, note)",
        f"""CREATE FUNCTION list_restricted_regions() RETURNS TABLE (region text) LANGUAGE sql
            AS 'SELECT region FROM {table_name} WHERE state = ''restricted'''""",
        "CREATE VIEW open_orders AS SELECT note FROM orders WHERE region NOT IN (SELECT region FROM list_restricted_regions())",
        "GRANT SELECT ON open_orders TO analyst",
    )
    assert fetch_rows(analyst, "SELECT * FROM open_orders") == [("visible order",)]
    analyst.execute("SET search_path = system")
    assert "hidden order" not in str(try_statement(analyst, "SELECT * FROM public.open_orders"))


def test_reader_cannot_replace_the_table_of_a_function(start_cluster):
    check_reader_cannot_replace_the_table(start_cluster, "nodes")


def test_reader_cannot_replace_the_table_of_a_function_control(start_cluster):
    check_reader_cannot_replace_the_table(start_cluster, "depots")
