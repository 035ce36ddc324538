"""Materialized views, which are always current and whose aggregates the nodes keep."""

import re
from datetime import date

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value
from support.compaction import wait_for_compaction
from support.loading import back_up_and_restore

SALE_COUNT = 600_000
TOTALS_QUERY = """SELECT region, sum(quantity) AS quantity, count(*) AS sale_count
                  FROM sales JOIN stores USING (store_id) GROUP BY 1"""


def run_with_notices(connection, statement):
    notices = []

    def add_notice(notice):
        notices.append(notice.message_primary)

    connection.add_notice_handler(add_notice)
    connection.execute(statement)
    connection.remove_notice_handler(add_notice)
    return notices


def create_plain_roles(cluster, *roles):
    cluster.run_statements(
        *(f"CREATE ROLE {role} LOGIN PASSWORD '{ROLE_PASSWORD}'" for role in roles)
    )


def assert_fails(connection, statement, sqlstate, message=None):
    with pytest.raises(psycopg.Error, match=message) as error:
        connection.execute(statement)
    assert error.value.sqlstate == sqlstate


def count_scanned_rows(connection, query):
    connection.execute(query)
    return fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")


def test_view_is_current_and_reads_kept_aggregates(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stores (store_id int PRIMARY KEY, region text)",
        "CREATE TABLE sales (id int PRIMARY KEY, store_id int, quantity int)",
        "INSERT INTO stores SELECT id, 'r' || id % 2 FROM generate_series(0, 9) id",
        f"INSERT INTO sales SELECT id, id % 10, 2 FROM generate_series(1, {SALE_COUNT}) id",
    )
    wait_for_compaction(cluster)
    connection, half = cluster.connect(), SALE_COUNT // 2
    [notice] = run_with_notices(connection, f"CREATE MATERIALIZED VIEW totals AS {TOTALS_QUERY}")
    assert 'is always current, and no snapshot; the nodes can keep aggregates of "sales"' in notice
    assert int(re.search(r"now scans (\d+) rows$", notice)[1]) < 1000
    for query in ("TABLE totals", "TABLE totals ORDER BY 2 LIMIT 1", TOTALS_QUERY):
        assert count_scanned_rows(connection, query) < 1000

    connection.execute("INSERT INTO sales VALUES (0, 0, 5); DELETE FROM sales WHERE id = 1")
    expected_rows = [("r0", 2 * half + 5, half + 1), ("r1", 2 * half - 2, half - 1)]
    assert fetch_rows(connection, "TABLE totals ORDER BY 1") == expected_rows
    with connection.transaction(force_rollback=True):
        connection.execute("DELETE FROM stores WHERE region = 'r1'")
        assert fetch_rows(connection, "TABLE totals") == expected_rows[:1]

    cluster.restart_nodes(0)
    connection = cluster.connect()
    connection.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY totals")
    assert count_scanned_rows(connection, "TABLE totals") < 1000
    assert fetch_rows(connection, "TABLE totals ORDER BY 1") == expected_rows


def test_notice_names_the_tables_that_each_read_scans(shared_connection):
    statement = "CREATE MATERIALIZED VIEW IF NOT EXISTS last_ids (id) AS SELECT id FROM events WHERE id > 198"
    [notice] = run_with_notices(shared_connection, statement)
    assert notice.endswith('no snapshot; each read computes it from the rows of "events"')
    assert run_with_notices(shared_connection, statement) == [
        'relation "last_ids" already exists, skipping'
    ]
    assert fetch_rows(shared_connection, "TABLE last_ids ORDER BY id") == [(199,), (200,)]


@pytest.mark.parametrize(
    "definition",
    [
        "AS SELECT now()",
        "AS SELECT id FROM events WHERE current_date > '2020-01-01'",
        "AS SELECT 'today'::date",
        "AS SELECT current_user",
        "AS SELECT current_setting('TimeZone')",
        "AS SELECT set_config('TimeZone', 'UTC', false)",
        "AS SELECT id FROM events WHERE id IN (SELECT id FROM events ORDER BY random() LIMIT 1)",
        "AS WITH sample AS MATERIALIZED (SELECT random() AS x) SELECT a.x FROM sample a, sample b",
        "AS SELECT gen_random_uuid()",
        "AS TABLE scratch",
        "AS TABLE volatile_view",
        "AS SELECT 1 WITH NO DATA",
        "WITH (fillfactor = 50) AS SELECT 1",
    ],
)
def test_definition_that_cannot_stay_current_is_refused(shared_connection, definition):
    shared_connection.execute(
        "CREATE TEMPORARY TABLE scratch (id int); "
        "CREATE OR REPLACE VIEW volatile_view AS SELECT random() AS x"
    )
    statement = f"CREATE MATERIALIZED VIEW refused {definition}"
    assert_fails(shared_connection, statement, "0A000", "materialized view")


def test_statements_distinguish_it_from_a_view_and_a_table(shared_connection):
    connection = shared_connection
    connection.execute(
        """CREATE SCHEMA reports; CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
           CREATE VIEW plain AS TABLE items; CREATE MATERIALIZED VIEW first AS SELECT id FROM items WITH DATA"""
    )
    for statement in (
        "DROP VIEW first",
        "DROP TABLE first",
        "DROP MATERIALIZED VIEW plain",
        "DROP MATERIALIZED VIEW items",
        "REFRESH MATERIALIZED VIEW plain",
        "ALTER VIEW first RENAME TO other",
        "ALTER MATERIALIZED VIEW plain RENAME TO other",
        "COMMENT ON VIEW first IS 'text'",
        "CREATE OR REPLACE VIEW first AS TABLE items",
        "INSERT INTO first VALUES (2)",
        "DELETE FROM first",
        "TRUNCATE first",
    ):
        assert_fails(connection, statement, "42809")
    assert_fails(connection, "CREATE MATERIALIZED VIEW plain AS SELECT 1", "42P07")
    assert_fails(connection, "REFRESH MATERIALIZED VIEW missing", "42P01")
    assert_fails(connection, "REFRESH MATERIALIZED VIEW first WITH NO DATA", "0A000")
    assert_fails(connection, "CREATE INDEX ON first (id)", "0A000")
    connection.execute(
        """ALTER MATERIALIZED VIEW first RENAME TO second; ALTER MATERIALIZED VIEW second SET SCHEMA reports;
           COMMENT ON MATERIALIZED VIEW reports.second IS 'ids'; DROP VIEW plain;
           ALTER TABLE items RENAME TO products; ANALYZE reports.second"""
    )
    query = "SELECT matviewname, matviewowner, ispopulated, definition FROM pg_matviews WHERE schemaname = 'reports'"
    [(*fields, definition)] = fetch_rows(connection, query)
    assert fields == ["second", "rumordb", True]
    assert (
        fetch_rows(connection, definition)
        == fetch_rows(connection, "TABLE reports.second")
        == [(1,)]
    )
    query = (
        "SELECT relkind, obj_description(oid, 'pg_class') FROM pg_class WHERE relname = 'second'"
    )
    assert fetch_rows(connection, query) == [("m", "ids")]
    assert fetch_rows(connection, "SELECT 1 FROM pg_views WHERE viewname = 'second'") == []
    assert_fails(connection, "DROP TABLE products", "2BP01", 'materialized view "reports.second"')
    connection.execute(
        "DROP MATERIALIZED VIEW IF EXISTS reports.second, missing; DROP TABLE products"
    )


def test_readers_share_its_privileges_and_time_zone_also_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    create_plain_roles(cluster, "analyst", "stranger")
    cluster.run_statements(
        "CREATE SCHEMA private",
        "CREATE TABLE private.visits (id int PRIMARY KEY, visited_at timestamptz)",
        "INSERT INTO private.visits VALUES (1, '2026-03-01 23:00+00')",
        "CREATE VIEW invoked WITH (security_invoker = true) AS TABLE private.visits",
        "CREATE FUNCTION list_ids() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT id FROM private.visits'",
        "SET TimeZone = 'Europe/Helsinki'",
        """CREATE MATERIALIZED VIEW days AS SELECT visited_at::date AS day, max(visited_at) AS last_time
           FROM invoked JOIN list_ids() USING (id) GROUP BY 1""",
        "GRANT SELECT ON days, invoked TO analyst",
    )
    restored = start_cluster(node_count=1)
    back_up_and_restore(cluster, restored, tmp_path / "backup")
    for current in (cluster, restored):
        analyst = current.connect(role="analyst")
        query = "SELECT day, last_time::date FROM days"
        assert fetch_rows(analyst, query) == [(date(2026, 3, 2), date(2026, 3, 1))]
        assert fetch_rows(analyst, "SELECT matviewname FROM pg_matviews") == [("days",)]
        for statement in (
            "SELECT 1 FROM days, invoked",
            "SELECT 1 FROM days, list_ids()",
            "REFRESH MATERIALIZED VIEW days",
            "DROP MATERIALIZED VIEW days",
        ):
            assert_fails(analyst, statement, "42501")
        assert_fails(current.connect(role="stranger"), "TABLE days", "42501")


def test_dbt_builds_a_materialized_view_twice_and_replaces_it(start_cluster, dbt_project):
    cluster = start_cluster()
    create_plain_roles(cluster, "analyst")
    cluster.run_statements("CREATE TABLE sales AS SELECT 1 AS store_id, 2 AS quantity")
    model = """{{ config(materialized='materialized_view', grants={'select': ['analyst']}) }}
               SELECT store_id, %s(quantity) AS quantity FROM %s GROUP BY 1"""
    dbt_project.write_file("models/facts.sql", "{{ config(materialized='table') }} TABLE sales")
    dbt_project.write_file("models/live.sql", model % ("sum", "sales"))
    dbt_project.write_file("models/rebuilt.sql", model % ("sum", "{{ ref('facts') }}"))
    query = "SELECT live.quantity, rebuilt.quantity FROM live, rebuilt"
    assert dbt_project.run_build(cluster.nodes[0])
    cluster.run_statements("INSERT INTO sales VALUES (1, 3)")
    analyst = cluster.connect(1, role="analyst")
    assert fetch_rows(analyst, query) == [(5, 2)]
    assert dbt_project.run_build(cluster.nodes[0])
    cluster.run_statements()
    assert fetch_rows(analyst, query) == [(5, 5)]
    dbt_project.write_file("models/live.sql", model % ("max", "sales"))
    assert dbt_project.run_build(cluster.nodes[0], "--full-refresh")
    cluster.run_statements()
    assert fetch_rows(analyst, query) == [(3, 5)]
    query = "SELECT matviewname FROM pg_matviews ORDER BY 1"
    assert fetch_rows(analyst, query) == [("live",), ("rebuilt",)]


def test_replaced_inner_view_cannot_add_current_user(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE VIEW names AS SELECT 'fixed'::text AS name")
    connection.execute("CREATE MATERIALIZED VIEW kept_names AS SELECT name FROM names")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("CREATE OR REPLACE VIEW names AS SELECT current_user::text AS name")
        connection.execute("SELECT name FROM kept_names")
