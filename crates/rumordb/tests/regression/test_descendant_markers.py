"""The `*` after a table name, which PostgreSQL 15 accepts only where descendants can be included."""

import psycopg
import pytest

VALID_STATEMENTS = [
    "TABLE items *",
    "SELECT * FROM items * a JOIN public.items * b USING (id), (TABLE items *) c",
    "INSERT INTO items TABLE items *",
    "CREATE TABLE copies AS TABLE items *",
    "UPDATE items * SET id = id * -1",
    "DELETE FROM items * USING copies *",
    "ALTER TABLE items * ADD COLUMN price int",
    "TRUNCATE TABLE items *, copies *",
    "TRUNCATE items *",
]

INVALID_STATEMENTS = [
    "CREATE TABLE zz * (a int)",
    "CREATE TEMP TABLE zz * (a int)",
    "CREATE TABLE zz * AS SELECT 1",
    "CREATE TABLE IF * NOT EXISTS zz (a int)",
    "SELECT 1 INTO TABLE zz *",
    "DROP TABLE items *",
    "COMMENT ON TABLE items * IS 'stock'",
    "GRANT SELECT ON TABLE items * TO PUBLIC",
    "REVOKE SELECT ON items FROM PUBLIC *",
    "TRUNCATE TABLE * items",
    "SELECT * FROM generate_series * (1, 2)",
    "SELECT * FROM public * .items",
    "SELECT * FROM ONLY * items",
    "SELECT * FROM items, LATERAL * generate_series(1, 2)",
    "SELECT 1 AS table WHERE * true",
]


def test_descendant_marker_is_accepted_only_where_postgresql_accepts_it(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE items (id int)")
    for statement in INVALID_STATEMENTS:
        with pytest.raises(psycopg.errors.SyntaxError):
            connection.execute(statement)
            pytest.fail(f"accepted: {statement}")
    for statement in VALID_STATEMENTS:
        connection.execute(statement)
