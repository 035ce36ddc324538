"""Dumps that move between PostgreSQL and a cluster."""

import subprocess
from decimal import Decimal

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.programs import (
    find_program,
    run_pg_dump,
)


def copy_database(source_dsn, target_dsn):
    """Run `pg_dump --no-owner --no-privileges source_dsn | psql target_dsn`, and return the CompletedProcess of psql."""
    dump = run_pg_dump(source_dsn, "--no-owner", "--no-privileges")
    assert dump.returncode == 0, dump.stderr
    result = subprocess.run(
        [find_program("psql"), "-X", target_dsn],
        input=dump.stdout,
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )
    print(f"psql exited with {result.returncode}:\n{result.stderr}")
    return result


def import_database(source_dsn, target_dsn):
    """Run the import of docs/schemas.md, and return the CompletedProcess of pg_restore."""
    dump = subprocess.check_output([find_program("pg_dump"), "--format=custom", source_dsn])
    options = ["--no-owner", "--no-privileges", "--dbname", target_dsn]
    return subprocess.run(
        [find_program("pg_restore"), *options],
        input=dump,
        capture_output=True,
        timeout=120,
        check=False,
    )


def check_import_keeps_supported_tables(start_cluster, postgres_dsn, time_type):
    cluster = start_cluster(1)
    with psycopg.connect(postgres_dsn, autocommit=True) as source:
        source.execute(f"""
            CREATE TABLE audit (id int PRIMARY KEY, logged_at {time_type}); INSERT INTO audit VALUES (1, '2026-01-01');
            CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 10);
            CREATE TABLE sales (id int PRIMARY KEY); INSERT INTO sales SELECT generate_series(1, 100)""")
    result = import_database(postgres_dsn, cluster.nodes[0]["dsn"])
    assert (result.returncode == 0) == (time_type == "timestamp"), result.stderr
    assert fetch_rows(
        cluster.connect(), "SELECT (SELECT count(*) FROM items), (SELECT count(*) FROM sales)"
    ) == [(10, 100)]


def test_import_keeps_the_rows_of_tables_after_a_refused_one(start_cluster, postgres_dsn):
    check_import_keeps_supported_tables(start_cluster, postgres_dsn, "timestamp(3)")


def test_import_keeps_the_rows_of_tables_after_a_refused_one_control(start_cluster, postgres_dsn):
    check_import_keeps_supported_tables(start_cluster, postgres_dsn, "timestamp")


@pytest.mark.parametrize(
    ("refused_copy", "expected_error"),
    [
        ("COPY public.audit (id) FROM stdin", "does not exist"),
        ("COPY items FROM STDIN WITH (unknown_option)", "unknown_option"),
        ("BEGIN; SELECT 1 / 0; COPY items FROM stdin", "current transaction is aborted"),
        ("COPY items FROM stdin", "invalid input syntax"),
    ],
    ids=["missing_table", "option", "failed_transaction", "control"],
)
def test_psql_skips_the_rows_of_a_refused_copy(start_cluster, refused_copy, expected_error):
    cluster = start_cluster(1)
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY)")
    script = f"{refused_copy};\nit's a row\n\\.\nROLLBACK;\nCOPY items FROM stdin;\n1\n2\n\\.\n"
    result = subprocess.run(
        [find_program("psql"), "-X", cluster.nodes[0]["dsn"]],
        input=script,
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )
    assert expected_error in result.stderr
    assert fetch_rows(cluster.connect(), "SELECT id FROM items ORDER BY id") == [(1,), (2,)]


def test_plain_dump_keeps_the_rows_of_tables_after_a_refused_one(start_cluster, postgres_dsn):
    cluster = start_cluster(1)
    with psycopg.connect(postgres_dsn, autocommit=True) as source:
        source.execute("""
            CREATE TABLE audit AS SELECT point(n, n) AS position FROM generate_series(1, 100000) n;
            CREATE TABLE items AS SELECT generate_series(1, 10) AS id""")
    assert 'audit" does not exist' in copy_database(postgres_dsn, cluster.nodes[0]["dsn"]).stderr
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM items") == 10


def check_increment_under_range_check(start_cluster, postgres_dsn, is_imported):
    cluster = start_cluster(1)
    setup = "CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(10, 2) CHECK (balance >= 0)); INSERT INTO accounts VALUES (1, 10)"
    with psycopg.connect(
        postgres_dsn if is_imported else cluster.nodes[0]["dsn"], autocommit=True
    ) as source:
        source.execute(setup)
    if is_imported:
        assert import_database(postgres_dsn, cluster.nodes[0]["dsn"]).stderr == b""
    connection = cluster.connect()
    connection.execute("UPDATE accounts SET balance = balance - 1 WHERE id = 1")
    assert fetch_value(connection, "SELECT balance FROM accounts") == Decimal(9)


def test_imported_range_check_allows_increments(start_cluster, postgres_dsn):
    check_increment_under_range_check(start_cluster, postgres_dsn, is_imported=True)


def test_imported_range_check_allows_increments_control(start_cluster, postgres_dsn):
    check_increment_under_range_check(start_cluster, postgres_dsn, is_imported=False)


def check_foreign_update(start_cluster, postgres_dsn, value):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, updated_at timestamptz)",
        "INSERT INTO items VALUES (1, NULL)",
    )
    remote = psycopg.conninfo.conninfo_to_dict(cluster.nodes[0]["dsn"])
    with psycopg.connect(postgres_dsn, autocommit=True) as local:
        local.execute(f"""CREATE EXTENSION postgres_fdw;
            CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{remote["host"]}', port '{remote["port"]}', dbname 'rumordb');
            CREATE USER MAPPING FOR CURRENT_USER SERVER remote OPTIONS (user '{remote["user"]}', password '{remote["password"]}');
            IMPORT FOREIGN SCHEMA public FROM SERVER remote INTO public""")
        assert local.execute(f"UPDATE items SET updated_at = {value} WHERE id = 1").rowcount == 1
    assert fetch_value(cluster.connect(), "SELECT count(updated_at) FROM items") == 1


@pytest.mark.xfail(strict=True, reason="postgres_fdw needs the column ctid")
def test_postgres_fdw_updates_a_row_with_the_current_time(start_cluster, postgres_dsn):
    check_foreign_update(start_cluster, postgres_dsn, "now()")


def test_postgres_fdw_updates_a_row_with_the_current_time_control(start_cluster, postgres_dsn):
    check_foreign_update(start_cluster, postgres_dsn, "'2026-01-01'")


def check_view_is_restored(start_cluster, postgres_dsn, query):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "INSERT INTO items VALUES (1, 5), (2, 7)",
        f"CREATE VIEW report AS {query}",
    )
    copy_database(cluster.nodes[0]["dsn"], postgres_dsn)
    with psycopg.connect(postgres_dsn) as target:
        assert fetch_rows(target, "SELECT * FROM report ORDER BY 1") == fetch_rows(
            cluster.connect(), "SELECT * FROM report ORDER BY 1"
        )


WINDOW_QUERY = "SELECT id, sum(price) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING {}) AS total FROM items"


def test_dumped_view_with_a_frame_exclusion_is_restored(start_cluster, postgres_dsn):
    check_view_is_restored(start_cluster, postgres_dsn, WINDOW_QUERY.format("EXCLUDE CURRENT ROW"))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, sum(price) OVER (ROWS BETWEEN (1) PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE TIES) FROM items WHERE id = 1",
        "SELECT id, sum(price) OVER w FROM items WINDOW w AS (PARTITION BY id > 0 ORDER BY id DESC, price GROUPS 1 PRECEDING EXCLUDE GROUP)",
        "SELECT id, count(*) FROM items GROUP BY DISTINCT ROLLUP (id), ROLLUP (id)",
        "SELECT shared.id FROM items a JOIN items b USING (id, price) AS shared",
        """SELECT id, price AS "EXCLUDE TIES", ', "USING AS", a)' AS label FROM items""",
    ],
    ids=["unordered_frame", "named_window", "distinct_grouping", "join_alias", "control"],
)
def test_dumped_view_with_a_rewritten_clause_is_restored(start_cluster, postgres_dsn, query):
    check_view_is_restored(start_cluster, postgres_dsn, query)


def test_dumped_view_with_a_frame_exclusion_is_restored_control(start_cluster, postgres_dsn):
    check_view_is_restored(start_cluster, postgres_dsn, WINDOW_QUERY.format(""))


@pytest.mark.xfail(strict=True, reason="the view does not depend on the constraint")
def test_dumped_view_that_groups_by_a_primary_key_is_restored(start_cluster, postgres_dsn):
    check_view_is_restored(
        start_cluster, postgres_dsn, "SELECT id, price, count(*) FROM items GROUP BY id"
    )


def test_dumped_view_that_groups_by_a_primary_key_is_restored_control(start_cluster, postgres_dsn):
    check_view_is_restored(
        start_cluster, postgres_dsn, "SELECT id, price, count(*) FROM items GROUP BY id, price"
    )
