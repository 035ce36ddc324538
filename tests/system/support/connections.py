"""Connections with their own session token or notice handler, and statements that wait."""

import asyncio
import time
from contextlib import suppress

import asyncpg
import psycopg
import sqlalchemy

from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until

WAIT_UNTIL_VISIBLE = "CALL rumordb.wait_until_visible()"
FEATURE_NOT_SUPPORTED = "0A000"


def count_rows(cluster, table_name, index=0):
    with cluster.connect(index) as connection:
        return fetch_value(connection, f"SELECT count(*) FROM {table_name}")


def connect_as_own_client(cluster, index):
    """Open a connection with its own session token. Return it with the list that receives its notices."""
    connection, notices = cluster.connect(index), []
    connection.execute("SET rumordb.session_token = ''")
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    return connection, notices


def record_warnings(connection):
    warnings = []
    connection.add_notice_handler(
        lambda notice: notice.severity == "WARNING" and warnings.append(notice.message_primary)
    )
    return warnings


def run_until_visible(connection, statement):
    connection.execute(statement)
    connection.execute("CALL rumordb.wait_until_visible()")


def connect_two_clients(start_cluster, setup):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(setup)
    return [connect_as_own_client(cluster, 0)[0] for _ in range(2)]


def pass_token(source, target):
    target.execute(
        f"SET rumordb.session_token = '{fetch_value(source, 'SHOW rumordb.session_token')}'"
    )


def run_with_asyncpg(cluster, run_requests):
    """Return the result of the coroutine function `run_requests` for a new asyncpg connection."""

    async def run_session():
        connection = await asyncpg.connect(cluster.nodes[0]["dsn"])
        try:
            return await run_requests(connection)
        finally:
            await connection.close()

    return asyncio.run(run_session())


def capture_error(connection, statement, parameters=None):
    """Return the error of `statement`, or None if it succeeds."""
    try:
        connection.execute(statement, parameters)
    except psycopg.Error as error:
        return error
    return None


def connect_with_notices(cluster, index, role=None, has_token=False):
    """Return a connection, and the list that receives its notices."""
    connection, notices = cluster.connect(index, role), []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    if has_token:
        connection.execute("SET rumordb.session_token = ''")
    return connection, notices


def connect_with_token(cluster, index, token=""):
    connection = cluster.connect(index)
    connection.execute(f"SET rumordb.session_token = '{token}'")
    return connection


def fetch_rows_or_sqlstate(connection, query):
    try:
        return fetch_rows(connection, query)
    except psycopg.DatabaseError as error:
        return error.sqlstate


def poll_until(get_value, expected_value, timeout_seconds):
    """Return the first result of `get_value` that equals `expected_value`, or the last one after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while (value := get_value()) != expected_value and time.monotonic() < deadline:
        time.sleep(0.5)
    return value


def format_token_statement(connection):
    return f"SET rumordb.session_token = '{fetch_value(connection, 'SHOW rumordb.session_token')}'"


def create_engine(cluster, index, role, setup_statement="SELECT 1"):
    def open_connection():
        connection = cluster.connect(index, role)
        connection.execute(setup_statement)
        connection.autocommit = False
        return connection

    return sqlalchemy.create_engine("postgresql+psycopg://", creator=open_connection)


def connect_observer(cluster, index):
    observer = cluster.connect(index)
    observer.execute("SET rumordb.session_token = ''")
    return observer


def try_connect(cluster, index):
    try:
        return cluster.connect(index)
    except psycopg.OperationalError:
        return None


def assert_rows_or_refusal(connection, query, expected_rows):
    """Accept `expected_rows`, or the refusal of `query` with 0A000."""
    try:
        rows = fetch_rows(connection, query)
    except psycopg.Error as error:
        assert error.sqlstate == FEATURE_NOT_SUPPORTED, error
    else:
        assert rows == expected_rows


def connect_session(cluster, index=0, role=None):
    """Open a connection that is a client of its own."""
    connection = cluster.connect(index, role=role)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def run_all_until_visible(connection, *statements):
    for statement in (*statements, "CALL rumordb.wait_until_visible()"):
        connection.execute(statement)


def connect_separate_client(cluster, index):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def create_ordinary_role(cluster, name="analyst"):
    """Create the role `name` without privileges, and return a connection of it."""
    cluster.run_statements(f"CREATE USER {name} PASSWORD '{ROLE_PASSWORD}'")
    return cluster.connect(role=name)


def try_statement(connection, statement):
    """Return the rows of `statement`, or the psycopg.Error that it raises."""
    try:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else []
    except psycopg.Error as error:
        return error


def poll_predicate(predicate, timeout_seconds):
    """Return whether `predicate` becomes true within `timeout_seconds`."""
    with suppress(AssertionError):
        return wait_until(predicate, timeout_seconds)
    return False


def connect_to_process(process, dsn, log_path):
    def try_connect():
        assert process.poll() is None, f"the process has exited: {log_path.read_text()[-300:]}"
        with suppress(psycopg.OperationalError):
            return psycopg.connect(dsn, autocommit=True, connect_timeout=5)

    return wait_until(try_connect, 40, "the process accepts a connection")


def execute_unless_unsupported(connection, statement, parameters=None):
    """Return the cursor of `statement`, or None if it fails with 0A000, which is a correct outcome."""
    try:
        return connection.execute(statement, parameters)
    except psycopg.errors.FeatureNotSupported:
        return None


def get_sqlstate(connection, statement):
    """Return the SQLSTATE with which `statement` fails, or None if it succeeds."""
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def count_visible_rows(connection, table):
    return fetch_value(connection, f"SELECT count(*) FROM {table}")
