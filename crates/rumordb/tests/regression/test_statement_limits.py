"""Statements that expand while they are planned or computed return their answer, or fail before they end a node."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from test_guards import (
    assert_memory_is_within_limit,
    capture_error,
    create_numbers,
    measure_busy_core_count,
)


def test_long_chains_of_common_tables_return_their_answers(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    for expression, clause, expected in [
        ("x + x", "", 45 << 25),
        ("coalesce(x, 1)", "", 45),
        ("CASE WHEN x < 20 THEN x + 1 ELSE x END", "WHERE x > 0", 180),
        ("CASE WHEN x < 20 THEN x + 1 ELSE x END", "GROUP BY 1", 20),
        ("CASE WHEN x < 20 THEN x + 1 ELSE x END", "LIMIT 7", 140),
    ]:
        steps = "".join(
            f", s{index + 1} AS (SELECT {expression} AS x FROM s{index} {clause})"
            for index in range(25)
        )
        assert (
            fetch_value(
                connection,
                f"WITH s0 AS (SELECT category AS x FROM numbers){steps} SELECT sum(x) FROM s25 WHERE x > 0",
            )
            == expected
        )
    assert (
        fetch_value(
            connection,
            "SELECT sum("
            + "coalesce(" * 40
            + "nullif(category, 0)"
            + ", id)" * 40
            + ") FROM numbers",
        )
        == 55
    )
    assert (
        capture_error(
            connection,
            "SELECT " + "coalesce(" * 40 + "category" + " + 1, id)" * 40 + " FROM numbers",
        ).sqlstate
        == "54001"
    )
    assert_memory_is_within_limit(cluster)


def test_keyword_used_as_name_does_not_hide_deep_expression(start_cluster):
    connection = start_cluster(node_count=1, memory_mib=1024).connect()
    for operand in ["when", "1::when", "1 COLLATE when"]:
        assert (
            capture_error(
                connection, f"SELECT CASE WHEN true THEN {' + '.join([operand] * 100_000)} END"
            ).sqlstate
            == "54001"
        )


@pytest.mark.load_sensitive
def test_cancellation_frees_query_threads_when_all_are_busy(start_cluster):
    cluster = start_cluster(node_count=1)
    create_numbers(cluster, 50_000)
    connections = [cluster.connect(options="-c statement_timeout=1s") for _ in range(3)]
    with ThreadPoolExecutor(3) as executor:
        list(
            executor.map(
                capture_error,
                connections,
                ["SELECT count(*) FROM numbers WHERE id = ANY (ARRAY(SELECT id FROM numbers))"] * 3,
            )
        )
    wait_until(
        lambda: measure_busy_core_count(cluster) < 0.2,
        timeout_seconds=10,
        description="the node is idle",
    )


@pytest.mark.parametrize(
    "call",
    [
        "string_agg(label, ',') FILTER (WHERE id < 500) OVER ()",
        "first_value(CASE WHEN id = 1 THEN ARRAY[repeat(label, 1000)] END) OVER (ORDER BY id)",
    ],
)
def test_window_function_that_copies_one_large_value_stays_within_memory_limit(start_cluster, call):
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 50_000)
    error = capture_error(
        cluster.connect(), f"SELECT count(x) FROM (SELECT {call} AS x FROM numbers) t"
    )
    assert_memory_is_within_limit(cluster)
    assert error is None or error.sqlstate == "53200"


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


def test_concurrent_multi_row_inserts_all_succeed(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=512)
    create_numbers(cluster, 0)

    def insert_rows(first_id):
        cluster.connect().execute(
            "INSERT INTO numbers VALUES "
            + ", ".join(f"({first_id + index}, 1, 'a')" for index in range(50_000))
        )

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(insert_rows, range(0, 800_000, 50_000)))
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM numbers") == 800_000
    assert_memory_is_within_limit(cluster)


def test_writes_by_key_do_not_hold_unused_columns(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE products (id int PRIMARY KEY, stock int, description text NOT NULL)",
        "INSERT INTO products SELECT g, 1, repeat('x', 20000) || g FROM generate_series(1, 20000) g",
    )
    connection = cluster.connect()
    insertion = "INSERT INTO products SELECT g, 0, '' FROM generate_series(1, 20001) g ON CONFLICT"
    assert connection.execute(f"{insertion} DO NOTHING").rowcount == 1
    assert connection.execute(f"{insertion} (id) DO UPDATE SET stock = 7").rowcount == 20001
    with connection.transaction():
        connection.execute(
            "UPDATE products SET stock = stock + 1 WHERE id = 1; UPDATE products SET stock = stock + 1 WHERE id = 1"
        )
        assert fetch_rows(
            connection, "SELECT stock, length(description) FROM products WHERE id = 1"
        ) == [(9, 20001)]
    assert (
        connection.execute("DELETE FROM products WHERE id = ANY(%s)", [list(range(20000))]).rowcount
        == 19999
    )
    assert_memory_is_within_limit(cluster)


def test_role_that_fills_catalog_does_not_stop_ddl_of_others(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        *(f"CREATE USER {role} PASSWORD '{ROLE_PASSWORD}'" for role in ["guest", "builder"]),
        "GRANT CREATE ON SCHEMA public TO builder",
    )
    guest = cluster.connect(role="guest")
    guest.execute("CREATE TEMPORARY TABLE scratch (id int)")
    for size in [2_000_000, 200_000, 20_000, 2000]:
        errors = [
            capture_error(guest, f"COMMENT ON TABLE scratch IS '{index}{'x' * size}'")
            for index in range(12)
        ]
        assert errors[-1].sqlstate == "54000"
    guest.execute("GRANT ALL ON scratch TO builder; REVOKE ALL ON scratch FROM builder")
    guest.execute("DROP TABLE scratch; CREATE TEMPORARY TABLE scratch (id int)")
    cluster.connect(role="builder").execute(
        f"CREATE TABLE notes (body text DEFAULT '{'x' * 10_000}')"
    )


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


def test_connections_that_prepare_the_same_statements_share_their_memory(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 1)
    items = ", ".join(f"n.label AS c{index}" for index in range(40))
    for connection in [cluster.connect() for _ in range(50)]:
        for index in range(80):
            query = f"SELECT {items}, id AS id{index} FROM numbers n WHERE id = $1"
            assert not connection.pgconn.prepare(f"s{index}".encode(), query.encode()).error_message


@pytest.mark.load_sensitive
def test_window_over_whole_partition_runs_if_it_fits_in_process(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=512)
    create_numbers(cluster, 2_000_000)
    # The merge of the new rows starts after a second, and takes memory too.
    for _ in range(3):
        wait_until(lambda: measure_busy_core_count(cluster) < 0.05, description="the node is idle")
    query = "SELECT max(w), count(label) FROM (SELECT label, ntile(4) OVER (ORDER BY category, id) AS w FROM numbers) t"
    assert fetch_rows(cluster.connect(), query) == [(4, 2_000_000)]


def test_query_after_update_of_wide_rows_stays_within_memory_limit(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=512)
    cluster.run_statements(
        "CREATE TABLE pages (id int PRIMARY KEY, rank int, body text)",
        "INSERT INTO pages SELECT g, 1, repeat(md5(g::text), 150) FROM generate_series(1, 25000) g",
    )
    error = capture_error(
        cluster.connect(), "BEGIN; UPDATE pages SET rank = 3; SELECT sum(rank) FROM pages"
    )
    assert_memory_is_within_limit(cluster)
    assert error is None or error.sqlstate == "53200"
