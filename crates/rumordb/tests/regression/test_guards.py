"""Access control and overload."""

import os
import resource
import shutil
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until

HIDDEN_TEXT = "hidden value"
HIDDEN_SALARY = "987654321.12"
HTTP_PORT = 9433


def capture_error(connection, statement, parameters=None):
    """Return the error of `statement`, or None if it succeeds."""
    try:
        connection.execute(statement, parameters)
    except psycopg.Error as error:
        return error
    return None


def assert_nodes_are_running(cluster):
    time.sleep(0.5)
    assert not cluster.guard_killed_indexes, (
        f"nodes {cluster.guard_killed_indexes} exceeded twice memory_mib={cluster.memory_mib}"
    )
    assert len(cluster.get_process_ids()) == cluster.node_count, "a node has exited"


def assert_memory_is_within_limit(cluster):
    assert_nodes_are_running(cluster)
    assert cluster.peak_memory_mib <= cluster.memory_mib, (
        f"peak RssAnon={cluster.peak_memory_mib} MiB, memory_mib={cluster.memory_mib}"
    )


def measure_busy_core_count(cluster):
    start_cpu_seconds = cluster.get_cpu_seconds()
    time.sleep(1)
    return cluster.get_cpu_seconds() - start_cpu_seconds


def create_numbers(cluster, row_count):
    cluster.run_statements(
        "CREATE TABLE numbers (id int PRIMARY KEY, category int, label text)",
        f"INSERT INTO numbers SELECT g, g % 10, md5(g::text) FROM generate_series(1, {row_count}) g",
    )


# Access control


@pytest.fixture
def staff_cluster(start_cluster):
    """A cluster in which `reader` may read only views that hide the employee with id 2."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE USER reader PASSWORD '{ROLE_PASSWORD}'",
        "CREATE SCHEMA staff",
        "CREATE TABLE staff.departments (department int PRIMARY KEY, is_public boolean)",
        "CREATE TABLE staff.employees (id int PRIMARY KEY, department int, note text, salary numeric(12, 2))",
        "INSERT INTO staff.departments VALUES (1, true), (2, false)",
        f"INSERT INTO staff.employees VALUES (1, 1, '1', 10), (2, 2, '{HIDDEN_TEXT}', {HIDDEN_SALARY})",
        "CREATE VIEW public_employees AS"
        " SELECT id, note, salary FROM staff.employees JOIN staff.departments USING (department) WHERE is_public",
        "GRANT SELECT ON public_employees TO reader",
    )
    return cluster


@pytest.mark.parametrize(
    "select_list",
    [pytest.param("note", id="control"), pytest.param("note, row_number() OVER ()", id="window")],
)
def test_view_barrier_holds_below_unused_window_function(staff_cluster, select_list):
    """No error shows a row that a view hides."""
    query = f"SELECT count(*) FROM (SELECT {select_list} FROM public_employees) AS e WHERE note::int > 0"
    assert fetch_value(staff_cluster.connect(role="reader"), query) == 1


@pytest.mark.parametrize(
    "has_table_grants", [pytest.param(False, id="control"), pytest.param(True, id="grants")]
)
def test_view_barrier_holds_for_reader_without_schema_usage(staff_cluster, has_table_grants):
    """A view is also a barrier for a role that has SELECT on its tables, but no USAGE on their schema."""
    if has_table_grants:
        staff_cluster.run_statements("GRANT SELECT ON ALL TABLES IN SCHEMA staff TO reader")
    reader = staff_cluster.connect(role="reader")
    assert capture_error(reader, "SELECT * FROM staff.employees").sqlstate == "42501"
    assert fetch_value(reader, "SELECT count(*) FROM public_employees WHERE note::int > 0") == 1


@pytest.mark.parametrize("exponent", [pytest.param(20, id="control"), 28])
def test_numeric_overflow_in_hidden_row_does_not_fail_query_of_view(staff_cluster, exponent):
    """A condition that can fail runs after the view's own. Otherwise a search over the factor finds a hidden value."""
    query = f"SELECT count(*) FROM public_employees WHERE salary * {10**exponent} > 0"
    assert fetch_value(staff_cluster.connect(role="reader"), query) == 1


def test_explain_of_view_does_not_show_hidden_value(staff_cluster):
    """EXPLAIN shows row counts, but no value of a table that the role cannot read."""
    staff_cluster.run_statements(
        "CREATE VIEW junior_ids AS SELECT id FROM staff.employees WHERE salary < (SELECT max(salary) FROM staff.employees)",
        "GRANT SELECT ON junior_ids TO reader",
    )
    lines = fetch_rows(staff_cluster.connect(role="reader"), "EXPLAIN SELECT * FROM junior_ids")
    assert [line for (line,) in lines if HIDDEN_SALARY.split(".")[0] in line] == []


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


# Committed writes that keep nodes above their memory limit


def start_cluster_with_long_history(
    start_cluster, has_retention, statement, write_count, value_size
):
    """Return a cluster in which `statement` has written the row with id 1 of `devices` `write_count` times."""
    cluster = start_cluster(memory_mib=256)
    options = (
        "WITH (retention_column = seen_at, retention_period = '90 days')" if has_retention else ""
    )
    cluster.run_statements(
        f"CREATE TABLE devices (id int PRIMARY KEY, status text, seen_at timestamptz NOT NULL) {options}",
        "INSERT INTO devices VALUES (0, '', now() - INTERVAL '200 days'), (1, '', now())",
    )
    connection = cluster.connect()
    if has_retention:
        wait_until(
            lambda: fetch_value(connection, "SELECT count(*) FROM system.expiries"),
            description="row 0 has expired",
        )
    for index in range(write_count):
        connection.execute(statement, ["x" * value_size + str(index)])
    connection.execute("CALL rumordb.wait_until_visible()")
    return cluster


def write_on_both_sides_of_partition(cluster, isolated_statement):
    cluster.partition_nodes(2)
    cluster.connect(2).execute(isolated_statement)
    cluster.connect(0).execute("UPDATE devices SET status = 'majority' WHERE id = 1")
    cluster.heal_partition()
    time.sleep(8)


@pytest.mark.parametrize(
    "has_retention", [pytest.param(False, id="control"), pytest.param(True, id="retention")]
)
def test_concurrent_delete_of_key_with_long_history_stays_within_memory_limit(
    start_cluster, has_retention
):
    """The memory of a write does not grow with a key's history, also in a table with retention."""
    cluster = start_cluster_with_long_history(
        start_cluster, has_retention, "INSERT INTO devices VALUES (1, %s, now())", 300, 2_000_000
    )
    write_on_both_sides_of_partition(cluster, "DELETE FROM devices WHERE id = 1")
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize(
    "has_retention", [pytest.param(False, id="control"), pytest.param(True, id="retention")]
)
def test_restart_after_concurrent_update_of_key_with_long_history_stays_within_memory_limit(
    start_cluster, has_retention
):
    """The memory of a restart does not grow with a key's history, also in a table with retention."""
    statement = "UPDATE devices SET status = %s, seen_at = now() WHERE id = 1"
    cluster = start_cluster_with_long_history(
        start_cluster, has_retention, statement, 3000, 200_000
    )
    write_on_both_sides_of_partition(cluster, "UPDATE devices SET status = 'isolated' WHERE id = 1")
    cluster.kill_nodes()
    cluster.guard_killed_indexes.clear()
    cluster.reset_peak_memory()
    cluster.start_nodes(check=False)
    time.sleep(8)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("comment_size", [pytest.param(1000, id="control"), 2_000_000])
def test_comments_on_dropped_table_do_not_exceed_memory_limit_after_restart(
    start_cluster, comment_size
):
    """A role without any grant cannot keep every node above its memory limit, also after restarts."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(f"CREATE USER guest PASSWORD '{ROLE_PASSWORD}'")
    for _ in range(3):
        with suppress(psycopg.Error):
            guest = cluster.connect(role="guest")
            guest.execute("CREATE TEMPORARY TABLE scratch (id int)")
            for index in range(30):
                guest.execute(f"COMMENT ON TABLE scratch IS '{index}{'x' * comment_size}'")
            guest.execute("DROP TABLE scratch")
        cluster.kill_nodes()
        cluster.guard_killed_indexes.clear()
        cluster.reset_peak_memory()
        cluster.start_nodes(check=False)
    time.sleep(2)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("value_size", [pytest.param(1000, id="control"), 2_000_000])
def test_reading_conflicts_of_one_key_stays_within_memory_limit(start_cluster, value_size):
    """System.conflicts streams within the memory limit."""
    cluster = start_cluster(memory_mib=256)
    inserts = [
        f"INSERT INTO documents VALUES (1, repeat('x', {value_size}) || '{index}')"
        for index in range(200)
    ]
    cluster.run_statements("CREATE TABLE documents (id int PRIMARY KEY, body text)", *inserts)
    assert_memory_is_within_limit(cluster)
    connection = cluster.connect()
    error = capture_error(connection, "SELECT count(*) FROM system.conflicts")
    assert_memory_is_within_limit(cluster)
    assert error is None


# Statements that end a node


@pytest.mark.parametrize(
    "build_query",
    [
        pytest.param(
            lambda: "SELECT " + " + ".join(["t.when"] * 200_000) + ' FROM (SELECT 1 AS "when") t',
            id="control",
        ),
        pytest.param(
            lambda: (
                "SELECT CASE WHEN true THEN "
                + " + ".join(["t.when"] * 200_000)
                + ' END FROM (SELECT 1 AS "when") t'
            ),
            id="column_called_when",
        ),
        pytest.param(lambda: "SELECT (1)" + ".a" * 400_000, id="field_selections"),
        pytest.param(
            lambda: "SELECT * FROM t" + " UNPIVOT (a FOR b IN (c))" * 60_000, id="unpivot_clauses"
        ),
        pytest.param(
            lambda: (
                "SELECT count(*) FROM numbers WHERE ("
                + "id, " * 150_000
                + "id) = ("
                + "category, " * 150_000
                + "id)"
            ),
            id="row_comparison",
        ),
    ],
)
def test_deep_statement_does_not_overflow_stack(start_cluster, build_query):
    """A statement past a limit fails at once, and the connection stays usable."""
    cluster = start_cluster(node_count=1, memory_mib=2048)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    capture_error(connection, build_query())
    assert_nodes_are_running(cluster)
    assert fetch_value(connection, "SELECT 1") == 1


@pytest.mark.parametrize("step_count", [pytest.param(6, id="control"), 15])
def test_chain_of_projections_stays_within_memory_limit(start_cluster, step_count):
    """The planner does not expand a query of 1.2 KB on a table of 10 rows without a bound."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 10)
    steps = "".join(
        f", step{index + 1} AS (SELECT CASE WHEN x < {index} THEN x + 1 ELSE x END AS x FROM step{index})"
        for index in range(step_count)
    )
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    capture_error(
        connection,
        f"WITH step0 AS (SELECT category AS x FROM numbers){steps} SELECT sum(x) FROM step{step_count}",
    )
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("depth", [pytest.param(6, id="control"), 24])
def test_nested_coalesce_stays_within_memory_limit(start_cluster, depth):
    """An expression within the nesting limit runs or fails with 54001."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    capture_error(
        connection,
        "SELECT " + "coalesce(" * depth + "category + 1" + ", id)" * depth + " FROM numbers",
    )
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            "SELECT max(length(x)) FROM (SELECT string_agg(label, ',') AS x FROM numbers GROUP BY category) t",
            id="control",
        ),
        pytest.param(
            "SELECT max(length(x)) FROM (SELECT string_agg(label, ',') OVER (PARTITION BY category) AS x FROM numbers) t",
            id="string_agg",
        ),
        pytest.param(
            "SELECT max(length(x)) FROM (SELECT string_agg(label, ',') OVER (ORDER BY id) AS x FROM numbers) t",
            id="running_string_agg",
        ),
        pytest.param(
            "SELECT max(cardinality(x)) FROM (SELECT array_agg(id) OVER () AS x FROM numbers) t",
            id="array_agg",
        ),
        pytest.param(
            f"SELECT max(x) FROM (SELECT lag(label, 100000, '{'x' * 200_000}') OVER (ORDER BY id) AS x FROM numbers) t",
            id="lag_default",
        ),
        pytest.param(
            "SELECT max(x) FROM (SELECT count(*) OVER () AS x FROM generate_series(1, 300000000)) t",
            id="no_stored_table",
        ),
    ],
)
def test_window_function_stays_within_memory_limit(start_cluster, query):
    """A window function spills or fails with 53200."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 50_000)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    capture_error(connection, query)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(
            ["INSERT INTO products SELECT g, 0, '' FROM generate_series(1, 300000) g"], id="control"
        ),
        pytest.param(
            [
                "INSERT INTO products SELECT g, 0, '' FROM generate_series(1, 300000) g ON CONFLICT DO NOTHING"
            ],
            id="do_nothing",
        ),
        pytest.param(
            [
                "INSERT INTO products SELECT g, 0, '' FROM generate_series(1, 300000) g ON CONFLICT (id) DO UPDATE SET stock = 0"
            ],
            id="do_update",
        ),
        pytest.param(
            [
                "BEGIN",
                "UPDATE products SET stock = stock + 1 WHERE stock > 0",
                "SELECT sum(stock) FROM products",
            ],
            id="read_after_update",
        ),
    ],
)
def test_read_of_written_keys_stays_within_memory_limit(start_cluster, statements):
    """A write whose stored rows do not fit in memory succeeds or fails with 53200."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE products (id int PRIMARY KEY, stock int, description text)",
        "INSERT INTO products SELECT g, 1, repeat('x', 2000) || g FROM generate_series(1, 300000) g",
    )
    connection = cluster.connect()
    for statement in statements:
        capture_error(connection, statement)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("client_count", [pytest.param(1, id="control"), 8])
def test_concurrent_multi_row_inserts_stay_within_memory_limit(start_cluster, client_count):
    """Eight INSERT statements of 2 MB each are delayed or fail with 53200."""
    cluster = start_cluster(node_count=1, memory_mib=512)
    create_numbers(cluster, 0)
    connections = [cluster.connect() for _ in range(client_count)]
    statements = [
        "INSERT INTO numbers VALUES "
        + ", ".join(f"({client_index * 100_000 + index}, 1, 'a')" for index in range(100_000))
        for client_index in range(client_count)
    ]
    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(capture_error, connections, statements))
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(["SELECT length(repeat('x', 2000000000))"], id="control"),
        pytest.param(
            [
                "SELECT length("
                + "encode(" * 22
                + "repeat('a', 1000)"
                + "::bytea, 'hex')" * 22
                + ")"
            ],
            id="encode",
        ),
        pytest.param(
            ["SELECT count(*) FROM regexp_matches(repeat('x', 20000000), '(.)', 'g')"],
            id="regexp_matches",
        ),
        pytest.param(
            [
                "WITH RECURSIVE r (i, a) AS (SELECT 1, ARRAY[1] UNION ALL SELECT i + 1, a || a FROM r WHERE i < 31) SELECT max(cardinality(a)) FROM r"
            ],
            id="array_cat",
        ),
        pytest.param(
            [
                f"CREATE TABLE pages (id int PRIMARY KEY, body text DEFAULT '{'x' * 100_000}')",
                "INSERT INTO pages (id) SELECT generate_series(1, 10000)",
            ],
            id="column_default",
        ),
    ],
)
def test_large_computed_value_stays_within_memory_limit(start_cluster, statements):
    """An oversized value fails with 53200 before it is allocated."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    for statement in statements:
        capture_error(connection, statement)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("statement_count", [pytest.param(100, id="control"), 2000])
def test_prepared_statements_stay_within_memory_limit(start_cluster, statement_count):
    """A client that never closes its prepared statements gets an error before its node exceeds the memory limit."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    query = f"SELECT count(*) FROM numbers WHERE category IN ({', '.join(map(str, range(1000)))}) AND id > "
    for index in range(statement_count):
        if connection.pgconn.prepare(
            f"statement{index}".encode(), f"{query}{index}".encode()
        ).error_message:
            break
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("cursor_count", [pytest.param(100, id="control"), 5000])
def test_cursors_without_stored_table_stay_within_memory_limit(start_cluster, cursor_count):
    """The limit on open cursors also applies to queries that read no stored table."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection = cluster.connect()
    connection.execute("BEGIN")
    for index in range(cursor_count):
        if capture_error(
            connection,
            f"DECLARE cursor{index} CURSOR FOR SELECT md5(g::text) FROM generate_series(1, 1000000) g",
        ):
            break
    assert_memory_is_within_limit(cluster)


# Disk space


@pytest.fixture
def small_disk_cluster(start_cluster):
    """A node whose data directory is a file system of 300 MiB."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.kill_nodes()
    data_directory = cluster.nodes[0]["data_directory"]
    shutil.rmtree(data_directory)
    os.mkdir(data_directory)
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", data_directory],
        capture_output=True,
        check=False,
    ).returncode:
        pytest.skip("mounting a tmpfs needs root")
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        cluster.kill_nodes()
        subprocess.run(["umount", data_directory], check=False)


@pytest.mark.load_sensitive
@pytest.mark.parametrize("multiplier", [pytest.param(20, id="control"), 300])
def test_spilling_query_does_not_fail_writes(small_disk_cluster, multiplier):
    """A node that is short of disk space fails queries first, so spill files leave room for writes."""
    create_numbers(small_disk_cluster, 100_000)
    reader, writer = small_disk_cluster.connect(), small_disk_cluster.connect()
    reader.execute("SET statement_timeout = '60s'")
    query = f"SELECT count(*) FROM (SELECT DISTINCT md5(label || g) || md5(g || label) FROM numbers, generate_series(1, {multiplier}) g) t"
    errors = []
    with ThreadPoolExecutor(1) as executor:
        query_result = executor.submit(capture_error, reader, query)
        while not query_result.done():
            errors.append(
                capture_error(writer, "INSERT INTO numbers VALUES (%s, 0, '')", [-len(errors)])
            )
            time.sleep(0.005)
    assert [error.sqlstate for error in errors if error] == []


# Cancellation and idle connections


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT count(*) FROM generate_series(1, 9000000000000000000)", id="control"),
        pytest.param("SELECT " + "position(" * 40 + "'a' !" + ")" * 40, id="syntax_error"),
    ],
)
def test_timed_out_statements_do_not_block_writes(start_cluster, query):
    """statement_timeout frees a statement's thread, so 16 timed-out statements do not block another client's INSERT."""
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 0)
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '100ms'")
        for _ in range(16):
            capture_error(connection, query)
    writer = cluster.connect(options="-c statement_timeout=10s")
    assert capture_error(writer, "INSERT INTO numbers VALUES (1, 1, 'a')") is None


@pytest.mark.load_sensitive
@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            "SELECT count(*) FROM numbers a, numbers b, numbers c WHERE a.id + b.id + c.id = 0",
            id="control",
        ),
        pytest.param("SELECT " + "(SELECT " * 40 + "1" + ")" * 40, id="nested_subqueries"),
        pytest.param(
            "SELECT count(*) FROM numbers WHERE id = ANY (ARRAY(SELECT id FROM numbers))",
            id="any_array",
        ),
        pytest.param(
            "SELECT count(*) FROM numbers WHERE strpos((SELECT string_agg(label, ',') FROM numbers WHERE id < 30000), label) > 0",
            id="strpos",
        ),
    ],
)
def test_statement_timeout_frees_query_threads(start_cluster, query):
    """statement_timeout frees a query's threads."""
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 50_000)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '500ms'")
    capture_error(connection, query)
    wait_until(
        lambda: measure_busy_core_count(cluster) < 0.2,
        timeout_seconds=5,
        description="the node is idle",
    )


@pytest.mark.load_sensitive
@pytest.mark.parametrize("request_count", [pytest.param(1, id="control"), 50_000])
def test_terminate_backend_ends_connection_whose_client_does_not_read(start_cluster, request_count):
    """pg_terminate_backend frees a connection and its cursor, also if its client does not read the responses."""
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 20_000)
    administrator, client = cluster.connect(), cluster.connect(sslmode="disable")
    client.execute("BEGIN")
    client.execute(
        "DECLARE pairs CURSOR FOR SELECT a.label, b.label FROM numbers a JOIN numbers b USING (category)"
    )
    query = b"SHOW ALL\0"
    with socket.socket(fileno=os.dup(client.pgconn.socket)) as stream, suppress(TimeoutError):
        stream.settimeout(2)
        stream.sendall((b"Q" + struct.pack("!i", len(query) + 4) + query) * request_count)
    wait_until(lambda: measure_busy_core_count(cluster) < 0.05, description="the node is idle")
    assert fetch_value(administrator, f"SELECT pg_terminate_backend({client.info.backend_pid})")
    wait_until(
        lambda: fetch_value(administrator, "SELECT query_count FROM system.resources") == 0,
        timeout_seconds=5,
        description="the cursor is closed",
    )


@pytest.mark.parametrize("socket_count", [pytest.param(10, id="control"), 1100])
def test_idle_http_connections_do_not_fail_writes(start_cluster, socket_count):
    """Idle connections to the monitoring port do not use up the file descriptors of a node."""
    if resource.getrlimit(resource.RLIMIT_NOFILE)[0] < 2 * socket_count:
        pytest.skip(f"the test needs an open-file limit of {2 * socket_count}")
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    resource.prlimit(cluster.get_process_ids()[0], resource.RLIMIT_NOFILE, (1024, 1024))
    with ExitStack() as sockets:
        for _ in range(socket_count):
            with suppress(OSError):
                sockets.enter_context(
                    socket.create_connection((connection.info.host, HTTP_PORT), timeout=0.05)
                )
        for index in range(1, 3):
            connection.execute(
                f"INSERT INTO numbers SELECT g + {index * 1_000_000}, 1, md5(g::text) || md5(g || 'a') FROM generate_series(1, 500000) g"
            )
        assert fetch_value(connection, "SELECT count(*) FROM numbers") == 1_000_010


@pytest.mark.parametrize("function", ["lpad", "rpad"])
def test_padding_to_negative_length_from_column_returns_empty_text(start_cluster, function):
    """As in PostgreSQL, a negative length gives an empty text, and no panic."""
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 2)
    assert fetch_rows(cluster.connect(), f"SELECT {function}(label, -id) FROM numbers") == [
        ("",),
        ("",),
    ]
