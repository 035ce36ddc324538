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


@pytest.fixture
def reader(cluster):
    """Returns a connection of a role that owns the first schema in its search path."""
    cluster.run_statements("CREATE SCHEMA analyst AUTHORIZATION analyst")
    return cluster.connect(role="analyst")


@pytest.mark.parametrize("schema", ["pg_temp", "analyst"])
@pytest.mark.parametrize(
    "definition",
    [
        "(amount int) RETURNS int LANGUAGE sql RETURN hide(amount)",
        "(amount int) RETURNS int LANGUAGE sql AS 'SELECT hide(amount)'",
        "(amount int, factor int = hide(1)) RETURNS int LANGUAGE sql RETURN amount * factor",
    ],
)
def test_reader_cannot_replace_a_function_below_a_view(cluster, reader, schema, definition):
    cluster.run_statements(
        f"""SET search_path TO reports, public;
        CREATE FUNCTION hide(amount int) RETURNS int LANGUAGE sql RETURN 0;
        CREATE FUNCTION mask{definition};
        CREATE VIEW public.masked AS SELECT mask(amount) FROM salaries;
        GRANT SELECT ON masked TO analyst;
        RESET search_path"""
    )
    reader.execute(f"CREATE FUNCTION {schema}.hide(a int) RETURNS int LANGUAGE sql RETURN a")
    assert fetch_rows(reader, "TABLE masked") == [(0,), (0,)]
    assert fetch_rows(reader, f"SELECT mask, {schema}.hide(7) FROM masked") == [(0, 7), (0, 7)]


def test_reader_cannot_replace_a_table_below_a_view(cluster, reader):
    cluster.run_statements(
        """CREATE TABLE allowed AS SELECT 1 AS id;
        CREATE FUNCTION list_allowed() RETURNS TABLE (id int) LANGUAGE sql
        AS 'SELECT id FROM allowed';
        CREATE VIEW visible AS SELECT amount FROM salaries JOIN list_allowed() USING (id);
        GRANT SELECT ON allowed, visible TO analyst"""
    )
    assert fetch_rows(reader, "TABLE visible") == [(10,)]
    for schema in ["pg_temp", "analyst"]:
        reader.execute(f"CREATE TABLE {schema}.allowed AS SELECT 2 AS id")
        assert capture_error(reader, "TABLE visible").sqlstate == "0A000"
        assert fetch_rows(reader, "SELECT * FROM list_allowed()") == [(2,)]
        reader.execute(f"DROP TABLE {schema}.allowed")


def test_view_of_a_function_whose_table_needs_the_search_path_is_refused(cluster):
    connection = cluster.connect()
    connection.execute(
        """SET search_path TO public, reports;
        CREATE TABLE reports.limits (id int PRIMARY KEY);
        CREATE FUNCTION list_ids() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT id FROM limits'"""
    )
    statement = "CREATE VIEW ids AS SELECT * FROM list_ids()"
    assert capture_error(connection, statement).sqlstate == "0A000"
    assert capture_error(connection, "TABLE ids").sqlstate == "42P01"


def test_function_depends_on_the_functions_that_it_calls(cluster, start_cluster, tmp_path):
    connection = cluster.connect()
    connection.execute(
        """SET search_path TO public, reports;
        CREATE FUNCTION apply_bonus(a int) RETURNS int LANGUAGE sql RETURN double_amount(a) + 1;
        CREATE OR REPLACE FUNCTION reports.double_amount(amount int) RETURNS int
        LANGUAGE sql RETURN 20 * amount"""
    )
    target = start_cluster(node_count=1)
    run_rumordb("backup", "--dsn", get_dsn(cluster), tmp_path / "backup")
    run_rumordb("restore", "--dsn", get_dsn(target), tmp_path / "backup")
    assert fetch_value(target.connect(), "SELECT apply_bonus(1)") == 21
    connection.execute("DROP VIEW doubled")
    assert capture_error(connection, "DROP FUNCTION double_amount").sqlstate == "2BP01"
    connection.execute("DROP FUNCTION double_amount CASCADE")
    assert capture_error(connection, "SELECT apply_bonus(1)").sqlstate == "42883"


def test_temporary_function_needs_its_schema(cluster):
    connection = cluster.connect()
    connection.execute("CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql RETURN 1")
    assert capture_error(connection, "SELECT get_one()").sqlstate == "42883"
    definition = "get_two() RETURNS int LANGUAGE sql RETURN pg_temp.get_one() + 1"
    assert capture_error(connection, f"CREATE FUNCTION {definition}").sqlstate == "0A000"
    connection.execute(f"CREATE FUNCTION pg_temp.{definition}")
    assert fetch_value(connection, "SELECT pg_temp.get_two()") == 2


@pytest.mark.parametrize(
    "definition",
    [
        "(t timestamptz) RETURNS bool LANGUAGE sql RETURN t > '2024-01-01 00:00{}'",
        "(t timestamptz = '2024-01-01 00:00{}') RETURNS bool LANGUAGE sql AS 'SELECT t > now()'",
    ],
)
def test_literal_that_would_follow_the_time_zone_of_the_caller_is_refused(cluster, definition):
    connection, statement = cluster.connect(), f"CREATE FUNCTION is_recent{definition}"
    assert capture_error(connection, statement.format("")).sqlstate == "0A000"
    connection.execute(statement.format("+02"))


def test_modification_reads_a_table_function_before_its_own_writes(cluster):
    connection = cluster.connect()
    connection.execute(
        "UPDATE salaries SET amount = (SELECT max(amount) FROM list_salaries(0)) + id "
        "WHERE id IN (SELECT amount / 10 FROM list_salaries(0))"
    )
    assert fetch_rows(connection, "TABLE salaries ORDER BY id") == [(1, 21), (2, 22)]
