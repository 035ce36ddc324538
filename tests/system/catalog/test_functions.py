"""Functions in the language SQL, with roles, drivers and backups. sql_functions.slt compares them with PostgreSQL."""

import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, get_dsn, run_rumordb
from support.connections import capture_error

SETUP = """CREATE TABLE salaries (id int PRIMARY KEY, amount int);
    INSERT INTO salaries VALUES (1, 10), (2, 20);
    CREATE SCHEMA reports;
    CREATE FUNCTION reports.double_amount(amount int) RETURNS int LANGUAGE sql RETURN 2 * amount;
    CREATE FUNCTION list_salaries(minimum int) RETURNS TABLE (amount int) LANGUAGE sql
    AS 'SELECT amount FROM salaries WHERE amount >= $1';
    SET search_path TO reports, public;
    CREATE VIEW public.doubled AS SELECT double_amount(amount) FROM list_salaries(20);
    RESET search_path"""


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(SETUP)
    cluster.run_statements(f"CREATE ROLE analyst LOGIN PASSWORD '{ROLE_PASSWORD}'")
    return cluster


def test_body_reads_with_the_privileges_of_the_session(cluster):
    analyst = cluster.connect(role="analyst")
    cluster.run_statements("GRANT SELECT ON doubled TO analyst")
    for statement in [
        "SELECT * FROM list_salaries(0)",
        "TABLE doubled",
        "SELECT reports.double_amount(1)",
        "DROP FUNCTION list_salaries",
    ]:
        assert capture_error(analyst, statement).sqlstate == "42501", statement
    cluster.run_statements("GRANT SELECT ON salaries TO analyst")
    assert fetch_rows(analyst, "TABLE doubled") == [(40,)]


def test_function_with_a_builtin_name_affects_no_call_of_the_builtin(cluster):
    cluster.run_statements(
        "CREATE FUNCTION lower() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT id FROM salaries'"
    )
    assert fetch_value(cluster.connect(role="analyst"), "SELECT lower('A')") == "a"


def test_prepared_statement_calls_the_replacement(cluster):
    connection = cluster.connect()
    query = "SELECT reports.double_amount(%s), amount FROM list_salaries(%s)"
    assert connection.execute(query, ["4", "20"], prepare=True).fetchall() == [(8, 20)]
    cluster.run_statements(
        "CREATE OR REPLACE FUNCTION reports.double_amount(amount int) RETURNS int "
        "LANGUAGE sql RETURN amount + amount + 1"
    )
    assert connection.execute(query, ["4", "20"], prepare=True).fetchall() == [(9, 20)]


def test_backup_keeps_functions(cluster, start_cluster, tmp_path):
    target = start_cluster(node_count=1)
    run_rumordb("backup", "--dsn", get_dsn(cluster), tmp_path / "backup")
    run_rumordb("restore", "--dsn", get_dsn(target), tmp_path / "backup")
    target.restart_nodes()
    assert fetch_rows(target.connect(), "TABLE doubled") == [(40,)]


def test_nested_calls_that_double_are_refused(cluster):
    connection = cluster.connect()
    connection.execute("CREATE FUNCTION level_0(a int) RETURNS int LANGUAGE sql RETURN a + a")
    errors = (
        capture_error(
            connection,
            f"CREATE FUNCTION level_{level + 1}(a int) RETURNS int LANGUAGE sql "
            f"RETURN level_{level}(level_{level}(a))",
        )
        for level in range(20)
    )
    assert next(error for error in errors if error).sqlstate == "54001"
