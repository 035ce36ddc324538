"""A role reads and changes only what its privileges allow."""

from contextlib import suppress

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value
from support.connections import WAIT_UNTIL_VISIBLE, capture_error
from support.datasets import start_with_items_and_archive
from support.resources import create_numbers


@pytest.fixture
def cluster(start_cluster):
    return start_with_items_and_archive(start_cluster)


def test_commit_does_not_take_over_a_schema_of_another_role(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE USER builder PASSWORD '{ROLE_PASSWORD}'",
        "GRANT CREATE ON DATABASE rumordb TO builder",
    )
    builder = cluster.connect(role="builder")
    builder.execute("BEGIN; CREATE SCHEMA finance")
    cluster.run_statements("CREATE SCHEMA finance")
    with pytest.raises(psycopg.errors.DuplicateSchema):
        builder.execute("COMMIT")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        builder.execute("DROP SCHEMA finance")


def test_view_reads_system_table_with_privileges_of_its_owner(staff_cluster):
    """A view reads with its owner's privileges, so a superuser can publish a part of system.conflicts."""
    staff_cluster.run_statements(
        "CREATE VIEW conflict_kinds AS SELECT kind FROM system.conflicts",
        "GRANT SELECT ON conflict_kinds TO reader",
    )
    assert fetch_rows(staff_cluster.connect(role="reader"), "SELECT * FROM conflict_kinds") == []


@pytest.mark.parametrize(
    "statement",
    ["INSERT INTO ledger VALUES (1)", "GRANT ALL ON ledger TO builder", "DROP TABLE ledger"],
)
@pytest.mark.parametrize(
    "first_statement",
    [
        pytest.param("SELECT 1", id="control"),
        pytest.param("CREATE TEMPORARY TABLE scratch (id int)", id="ddl"),
    ],
)
def test_former_owner_has_no_privileges_in_open_transaction(
    start_cluster, first_statement, statement
):
    """Ownership is checked at each execution, also in a transaction that has run DDL."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE USER builder PASSWORD '{ROLE_PASSWORD}'",
        "CREATE TABLE ledger (id int PRIMARY KEY)",
        "ALTER TABLE ledger OWNER TO builder",
    )
    builder = cluster.connect(role="builder")
    for earlier_statement in ("BEGIN", first_statement, "SELECT count(*) FROM ledger"):
        builder.execute(earlier_statement)
    cluster.run_statements("ALTER TABLE ledger OWNER TO rumordb")
    error = capture_error(builder, statement)
    assert error is not None and error.sqlstate == "42501"


@pytest.mark.parametrize(
    "first_statement",
    [
        pytest.param("SELECT 1", id="control"),
        pytest.param("CREATE TEMPORARY TABLE scratch (id int)", id="ddl"),
    ],
)
def test_create_schema_does_not_take_over_schema_that_exists_at_its_node(
    start_cluster, first_statement
):
    """CREATE on the database does not let a role drop the tables in a schema that a superuser created earlier."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE USER builder PASSWORD '{ROLE_PASSWORD}'",
        "GRANT CREATE ON DATABASE rumordb TO builder",
    )
    builder = cluster.connect(role="builder")
    builder.execute("BEGIN")
    builder.execute(first_statement)
    cluster.run_statements(
        "CREATE SCHEMA finance", "CREATE TABLE finance.payroll AS SELECT 1 AS id"
    )
    for statement in ("CREATE SCHEMA finance", "COMMIT", "DROP TABLE finance.payroll"):
        capture_error(builder, statement)
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM finance.payroll") == 1


@pytest.mark.parametrize(
    "template",
    [
        pytest.param("SET rumordb.session_token = '{}'", id="control"),
        pytest.param("SELECT set_config('rumordb.session_token', '{}', false)", id="set_config"),
    ],
)
def test_session_token_is_not_in_query_history(start_cluster, template):
    """No token is in system.query_history or pg_stat_activity."""
    cluster = start_cluster(node_count=1)
    connection = cluster.connect()
    token = fetch_value(connection, "SHOW rumordb.session_token")
    connection.execute(template.format(token))
    texts = fetch_rows(
        cluster.connect(),
        "SELECT query FROM system.query_history UNION ALL SELECT query FROM pg_stat_activity",
    )
    assert [text for (text,) in texts if token in (text or "")] == []


@pytest.mark.parametrize("created_name", ["ledger", "control"])
@pytest.mark.parametrize("statement", ["SELECT * FROM ledger", "DROP TABLE ledger"])
def test_former_owner_gains_no_access_through_an_equal_uncommitted_table(
    cluster, statement, created_name
):
    """A role has an open CREATE TABLE. The equal table that it has committed elsewhere gets another owner and a row."""
    cluster.run_statements(
        f"CREATE ROLE builder LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "GRANT CREATE ON SCHEMA public TO builder",
    )
    connection = cluster.connect(role="builder")
    connection.execute(f"BEGIN; CREATE TABLE {created_name} (id int PRIMARY KEY)")
    cluster.connect(role="builder").execute("CREATE TABLE ledger (id int PRIMARY KEY)")
    cluster.run_statements("ALTER TABLE ledger OWNER TO other", "INSERT INTO ledger VALUES (42)")
    with suppress(psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure):
        cursor = connection.execute(statement)
        assert cursor.description is None or cursor.fetchall() == []
        connection.execute("COMMIT")
        connection.execute(WAIT_UNTIL_VISIBLE)
    assert fetch_rows(cluster.connect(), "SELECT * FROM ledger") == [(42,)]


def test_invoker_view_inside_another_view_needs_the_privileges_of_the_reader(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(
        f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'",
        "CREATE TABLE salaries (id int PRIMARY KEY, amount int)",
        "INSERT INTO salaries VALUES (1, 100)",
        "CREATE VIEW invoker_view WITH (security_invoker = true) AS SELECT * FROM salaries",
        "CREATE VIEW outer_view AS SELECT * FROM invoker_view",
        "GRANT SELECT ON outer_view TO analyst",
    )
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.connect(role="analyst").execute("SELECT * FROM outer_view")
    cluster.run_statements("GRANT SELECT ON salaries TO analyst")
    assert fetch_rows(cluster.connect(role="analyst"), "SELECT * FROM outer_view") == [(1, 100)]


@pytest.mark.parametrize("statement", ["REVOKE SELECT ON numbers FROM reader", "DROP ROLE reader"])
def test_fetch_needs_privileges_of_its_query(start_cluster, statement):
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 10)
    cluster.run_statements(
        f"CREATE USER reader PASSWORD '{ROLE_PASSWORD}'", "GRANT SELECT ON numbers TO reader"
    )
    reader = cluster.connect(role="reader")
    reader.execute("BEGIN; DECLARE ids CURSOR FOR SELECT id FROM numbers ORDER BY id")
    assert fetch_value(reader, "FETCH ids") == 1
    cluster.run_statements(statement)
    assert capture_error(reader, "FETCH ids").sqlstate == "42501"


def test_default_cannot_signal_connections(start_cluster):
    connection = start_cluster(node_count=1).connect()
    assert (
        capture_error(
            connection, "CREATE TABLE t (id int, is_sent boolean DEFAULT pg_terminate_backend(1))"
        ).sqlstate
        == "0A000"
    )


def test_query_history_has_no_password_or_token_of_any_statement(start_cluster):
    connection = start_cluster(node_count=1).connect()
    token = fetch_value(connection, "SHOW rumordb.session_token")
    capture_error(connection, "EXPLAIN CREATE ROLE r PASSWORD 'secret'")
    texts = fetch_rows(
        connection,
        f"SELECT query FROM system.query_history UNION ALL SELECT query FROM system.queries WHERE query <> '{token}'",
    )
    assert len(texts) >= 2
    assert [text for (text,) in texts if token in text or "secret" in text] == []


def test_role_cannot_take_name_in_another_schema(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE USER builder PASSWORD '{ROLE_PASSWORD}'",
        "GRANT CREATE ON SCHEMA public TO builder",
    )
    builder = cluster.connect(role="builder")
    builder.execute('CREATE TABLE "finance.a" (id int)')
    cluster.run_statements("CREATE SCHEMA finance")
    for statement in [
        'CREATE TABLE "finance.b" (id int)',
        'CREATE INDEX "finance.b" ON "finance.a" (id)',
        'ALTER TABLE "finance.a" RENAME TO "finance.b"',
    ]:
        assert capture_error(builder, statement).sqlstate == "42501"
    assert (
        capture_error(cluster.connect(), "CREATE TABLE IF NOT EXISTS finance.a (id int)").sqlstate
        == "42P07"
    )
